//! A process's identity, and the handshake that learns another's.
//!
//! The cluster and the role travel inside the certificate, and the lane in ALPN, so a link can carry messages as soon
//! as TLS is up, without a further round trip.

use std::{io, net::IpAddr, sync::Arc};

use kedge_core::{
    crypto::Signed,
    ids::{ClusterId, IncarnationId, PublicKey},
    trust::ReplicaPass,
    wire,
};
use rcgen::{CertificateParams, CustomExtension, KeyPair, PublicKeyData, SanType};
use rustls::{
    CommonState,
    crypto::aws_lc_rs::sign::any_ecdsa_type,
    pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer},
    server::ParsedCertificate,
    sign::{CertifiedKey, SigningKey},
};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_parser::{extensions::GeneralName, oid_registry::Oid, parse_x509_certificate};

use crate::{
    knock,
    side::Token,
    socket::{self, Socket, tune},
    tls,
};

const BADGE_URI: &str = "kedge-badge:";
/// Under the arc that anyone may use without registering.
const EVIDENCE_OID: &[u64] = &[2, 25, 0x6b_6564_6765, 1];

pub(crate) type Stream = tokio_rustls::TlsStream<Socket>;
/// Rustls would hand over 64 KiB at a time, and each call wakes the receiver. Only a backlog takes this memory.
const WRITE_BYTES: usize = 256 << 10;

/// The P-256 key that a process makes when it boots. Only a witness stores it.
pub struct BootKey(KeyPair);

/// What a process says that it is. Only a replica's claim comes with proof.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Badge {
    Node,
    Replica(Signed<ReplicaPass>),
    Authority,
    Admin,
    Witness,
}

/// A checked [`Badge`]. Anyone may claim any role but `Replica`; it only says which messages to expect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Node,
    Replica { slot: u8 },
    Authority,
    Admin,
    Witness,
}

/// The process at the other end of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Peer {
    pub id: IncarnationId,
    pub role: Role,
}

/// Each lane has its own connection, so that a state copy never queues ahead of a block or an ack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Lane {
    Fast,
    Bulk,
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("it did not answer in time")]
    Silent,
    #[error("it is not a Kedge server's peer port, or speaks another version")]
    NotKedge,
    #[error("it belongs to another cluster; check the trust root")]
    OtherCluster,
    #[error("it claims to be a registry replica, without a valid pass")]
    BadPass,
    #[error("it claims to be one of the cluster's servers, but {0}")]
    Unvetted(String),
    #[error("another process answers there: {:?}", .0.role)]
    Unexpected(Peer),
    #[error("a message of {0} bytes is over the limit")]
    TooLarge(usize),
}

/// Judges a key node or a replica by the evidence that it shows, if any.
type Vet = dyn Fn(&Peer, Option<&[u8]>) -> Result<(), String> + Send + Sync;

/// One process's end of all its links.
#[derive(Clone)]
pub struct Endpoint {
    cluster: ClusterId,
    registry: PublicKey,
    pub(crate) source: Option<IpAddr>,
    vet: Option<Arc<Vet>>,
    acceptor: TlsAcceptor,
    fast: TlsConnector,
    bulk: TlsConnector,
}

impl BootKey {
    pub fn generate() -> Self {
        Self(
            KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
                .expect("the system's random generator works"),
        )
    }

    /// The reverse of [`Self::private_key`].
    pub fn from_pkcs8(der: &[u8]) -> Option<Self> {
        let key = KeyPair::try_from(der).ok();
        key.filter(|it| it.is_compatible(&rcgen::PKCS_ECDSA_P256_SHA256))
            .map(Self)
    }

    pub fn id(&self) -> IncarnationId {
        IncarnationId::of_tls_key(&self.spki())
    }

    /// The DER of its SubjectPublicKeyInfo.
    pub fn spki(&self) -> Vec<u8> {
        self.0.subject_public_key_info()
    }

    pub fn private_key(&self) -> PrivateKeyDer<'static> {
        PrivatePkcs8KeyDer::from(self.0.serialize_der()).into()
    }

    pub fn signer(&self) -> Arc<dyn SigningKey> {
        any_ecdsa_type(&self.private_key()).expect("it is a P-256 key")
    }

    fn certify(
        &self,
        cluster: ClusterId,
        badge: Badge,
        evidence: Option<Vec<u8>>,
    ) -> Result<CertifiedKey, rcgen::Error> {
        let badge = hex::encode(wire::encode(&(cluster, badge)));
        let mut params = CertificateParams::default();
        params.subject_alt_names = vec![SanType::URI(format!("{BADGE_URI}{badge}").try_into()?)];
        let extension = |it| CustomExtension::from_oid_content(EVIDENCE_OID, it);
        params.custom_extensions.extend(evidence.map(extension));
        let certificate = params.self_signed(&self.0)?;
        Ok(CertifiedKey::new(vec![certificate.into()], self.signer()))
    }
}

impl Lane {
    /// The digit is the version of the framing.
    fn protocol(self) -> &'static [u8] {
        match self {
            Self::Fast => b"kedge-link/1",
            Self::Bulk => b"kedge-bulk/1",
        }
    }
}

impl Endpoint {
    /// `registry` is the trust root's key that signs replicas' passes.
    pub fn new(key: &BootKey, badge: Badge, cluster: ClusterId, registry: PublicKey) -> Self {
        Self::showing(key, badge, None, cluster, registry)
    }

    /// Like [`Self::new`], with `evidence` for the peers that vet it.
    pub fn showing(
        key: &BootKey,
        badge: Badge,
        evidence: Option<Vec<u8>>,
        cluster: ClusterId,
        registry: PublicKey,
    ) -> Self {
        let own = Arc::new(
            key.certify(cluster, badge, evidence)
                .expect("hex is a valid URI"),
        );
        Self {
            cluster,
            registry,
            source: None,
            vet: None,
            acceptor: tls::server(&own, &[Lane::Fast.protocol(), Lane::Bulk.protocol()]).into(),
            fast: tls::client(&own, Lane::Fast.protocol()).into(),
            bulk: tls::client(&own, Lane::Bulk.protocol()).into(),
        }
    }

    /// Has no link with a key node or a replica that `vet` refuses.
    pub fn vetting(
        mut self,
        vet: impl Fn(&Peer, Option<&[u8]>) -> Result<(), String> + Send + Sync + 'static,
    ) -> Self {
        self.vet = Some(Arc::new(vet));
        self
    }

    /// Makes outgoing connections come from the listener's address, so that firewalls see one address a process.
    pub fn dialling_from(mut self, listen: IpAddr) -> Self {
        self.source = Some(listen).filter(|ip| !ip.is_unspecified());
        self
    }

    pub(crate) async fn connect(
        &self,
        address: &str,
        lane: Lane,
    ) -> Result<(Stream, Peer), LinkError> {
        let socket = knock::open(address, self.source).await?;
        tune(&socket, lane == Lane::Fast);
        let connector = match lane {
            Lane::Fast => &self.fast,
            Lane::Bulk => &self.bulk,
        };
        let name = socket.peer_addr()?.ip().into();
        let mut stream = connector.connect(name, socket::of(socket)).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let stream = Stream::from(stream);
        let (peer, _) = self.identify(stream.get_ref().1)?;
        Ok((stream, peer))
    }

    pub(crate) async fn accept(
        &self,
        socket: TcpStream,
    ) -> Result<(Stream, Peer, Lane), LinkError> {
        socket.set_nodelay(true)?;
        let mut stream = self.acceptor.accept(socket::of(socket)).await?;
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
        let stream = Stream::from(stream);
        let (peer, lane) = self.identify(stream.get_ref().1)?;
        tune(socket::main(stream.get_ref().0), lane == Lane::Fast);
        Ok((stream, peer, lane))
    }

    fn identify(&self, tls: &CommonState) -> Result<(Peer, Lane), LinkError> {
        let lane = [Lane::Fast, Lane::Bulk]
            .into_iter()
            .find(|lane| tls.alpn_protocol() == Some(lane.protocol()))
            .ok_or(LinkError::NotKedge)?;
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        let (id, cluster, badge, evidence) = certificate
            .and_then(read_certificate)
            .ok_or(LinkError::NotKedge)?;
        if cluster != self.cluster {
            return Err(LinkError::OtherCluster);
        }
        let role = match badge {
            Badge::Node => Role::Node,
            Badge::Authority => Role::Authority,
            Badge::Admin => Role::Admin,
            Badge::Witness => Role::Witness,
            Badge::Replica(pass) => match pass.verify(&self.registry, &self.cluster) {
                Ok(pass) if pass.incarnation == id => Role::Replica { slot: pass.slot },
                _ => return Err(LinkError::BadPass),
            },
        };
        let peer = Peer { id, role };
        if let (Some(vet), Role::Node | Role::Replica { .. }) = (&self.vet, role) {
            vet(&peer, evidence).map_err(LinkError::Unvetted)?;
        }
        Ok((peer, lane))
    }
}

/// The same at both ends.
pub(crate) fn side_token(stream: &Stream) -> Option<Token> {
    let (token, label) = (Token::default(), b"EXPORTER-kedge-side-connections");
    match stream {
        Stream::Client(it) => it.get_ref().1.export_keying_material(token, label, None),
        Stream::Server(it) => it.get_ref().1.export_keying_material(token, label, None),
    }
    .ok()
}

fn read_certificate<'a>(
    der: &'a CertificateDer<'_>,
) -> Option<(IncarnationId, ClusterId, Badge, Option<&'a [u8]>)> {
    // The key comes from the parser that checked the handshake, so the two can't disagree.
    let verified = ParsedCertificate::try_from(der).ok()?;
    let id = IncarnationId::of_tls_key(&verified.subject_public_key_info());
    let (_, certificate) = parse_x509_certificate(der).ok()?;
    let names = certificate.subject_alternative_name().ok()??;
    let GeneralName::URI(uri) = names.value.general_names.first()? else {
        return None;
    };
    let badge = hex::decode(uri.strip_prefix(BADGE_URI)?).ok()?;
    let (cluster, badge) = wire::decode(&badge).ok()?;
    let oid = Oid::from(EVIDENCE_OID).ok()?;
    let evidence = certificate.get_extension_unique(&oid).ok()?;
    Some((id, cluster, badge, evidence.map(|it| it.value)))
}
