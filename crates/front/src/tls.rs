//! The client port's handshake: TLS 1.3 with a client certificate, and no resumption.

mod flights;

use std::{
    fmt, io,
    net::IpAddr,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::UNIX_EPOCH,
};

use kedge_core::{
    check_handshake_signatures, frames,
    hello::{Hello, pin_among},
    login::ALPN as LOGIN_ALPN,
    policy::{Caller, Policy},
    trust::TrustRoot,
};
use kedge_service::{Lane, Leasing, refuges};
use rustls::{
    DistinguishedName, ServerConfig, SignatureScheme,
    crypto::{
        CryptoProvider, WebPkiSupportedAlgorithms,
        aws_lc_rs::{self, kx_group},
    },
    pki_types::{CertificateDer, UnixTime},
    server::{
        Acceptor, ClientHello, NoClientAuth, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::SigningKey,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, server::TlsStream};

pub use self::flights::{Finished, Greeting, Judged, Welcomed};
use crate::{
    certificates::Certificates,
    http1, http2, identity, login,
    newcomers::Newcomers,
    socket::{Socket, Stream},
    unjudged,
};

pub struct Tls {
    /// One for each classical key exchange, the cheapest first.
    providers: [Arc<CryptoProvider>; 3],
    pub certificates: Certificates,
    newcomers: Newcomers,
    /// Lets clients ask for the status of a node that has no view yet.
    first_policy: Arc<Policy>,
    registry_ca: Arc<[u8]>,
}

pub struct Accepted {
    pub stream: Box<Stream>,
    pub caller: Caller,
    /// From the library alone.
    pub hello: Option<Hello>,
    /// A new library client's first lease, begun when its hello arrived.
    pub leasing: Option<Leasing>,
}

impl Tls {
    pub fn new(key: Arc<dyn SigningKey>, root: &TrustRoot, newcomers: Newcomers) -> Self {
        let provider = |classical| {
            Arc::new(CryptoProvider {
                kx_groups: vec![classical, kx_group::X25519MLKEM768],
                ..aws_lc_rs::default_provider()
            })
        };
        Self {
            providers: [kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1].map(provider),
            certificates: Certificates::new(key),
            newcomers,
            registry_ca: root.ca_for_clients().into(),
            first_policy: Arc::new(Policy::first(root)),
        }
    }

    /// `None` once a caller without a certificate has had its answer, or one that this node can't judge.
    ///
    /// Nothing dear is done before `turn`, or for a caller that has gone by then, or is turned away.
    pub async fn accept(
        &self,
        stream: TcpStream,
        turn: impl AsyncFnOnce(Option<Hello>) -> io::Result<()>,
        lane: &Lane,
    ) -> io::Result<Option<Accepted>> {
        let from = stream.peer_addr()?.ip().to_canonical();
        let mut start = self.read_hello(Socket::new(stream)).await?;
        let mut hello = start.client_hello().alpn().and_then(Hello::read);
        let pinned = start.client_hello().alpn().and_then(pin_among);
        start.io.awaits_turn = true;
        let turn = self.take_turn(hello, turn, lane);
        let mut leasing = tokio::select! {
            biased;
            () = start.io.closed() => {
                start.io.awaits_turn = false;
                lane.meters.handshakes_shed.fetch_add(1, Relaxed);
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
            leasing = turn => leasing?,
        };
        start.io.awaits_turn = false;
        let verifier = self.verifier(&start.client_hello(), lane);
        let is_login = (start.client_hello().alpn()).is_some_and(|it| it.eq([LOGIN_ALPN]));
        let (judge, protocols): (Arc<dyn ClientCertVerifier>, &[_]) = match is_login {
            true => (Arc::new(NoClientAuth), &[LOGIN_ALPN]),
            false => (verifier.clone(), &[frames::ALPN, http2::ALPN, http1::ALPN]),
        };
        let config = self.config(&start.client_hello(), judge, protocols, lane)?;
        let mut stream = Box::new(start.into_stream(config.into()).await?);
        if is_login {
            match Box::pin(login::serve(&mut stream, from, lane, &self.newcomers)).await? {
                Some(staying) if Box::pin(verifier.knows_holder(&mut stream)).await => {
                    (hello, leasing) = (Some(staying.hello), staying.leasing);
                }
                _ => return Ok(None),
            }
        }
        let Some(mut caller) = verifier.caller.get().cloned() else {
            Box::pin(unjudged::turn_away(stream, refuges(&lane.service.gate))).await?;
            return Ok(None);
        };
        caller.pin(pinned);
        Ok(Some(Accepted {
            stream,
            caller,
            hello,
            leasing,
        }))
    }

    pub async fn read_hello<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<StartHandshake<S>> {
        if self.certificates.is_empty() {
            return Err(io::ErrorKind::NotConnected.into());
        }
        LazyConfigAcceptor::new(Acceptor::default(), socket).await
    }

    /// For Vault's port.
    pub async fn accept_anyone<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        start: StartHandshake<S>,
        lane: &Lane,
    ) -> io::Result<TlsStream<S>> {
        let anyone = Arc::new(NoClientAuth);
        let config = self.config(&start.client_hello(), anyone, &[http1::ALPN], lane)?;
        start.into_stream(config.into()).await
    }

    /// Returns a new library client's first lease, begun.
    async fn take_turn(
        &self,
        hello: Option<Hello>,
        turn: impl AsyncFnOnce(Option<Hello>) -> io::Result<()>,
        lane: &Lane,
    ) -> io::Result<Option<Leasing>> {
        let is_at_beat = match hello {
            Some(hello) => self.newcomers.gather(hello.need, lane).await,
            None => false,
        };
        let begin_lease = || Some(lane.begin_lease(hello?.nonce?));
        // A beat has one round however many join it. Any other round is only for a caller that gets in.
        let leasing = is_at_beat.then(begin_lease).flatten();
        turn(hello).await.map(|()| leasing.or_else(begin_lease))
    }

    fn verifier(&self, hello: &ClientHello<'_>, lane: &Lane) -> Arc<Verifier> {
        let gate = &lane.service.gate;
        let may_refuse =
            gate.is_informed_at(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let policy = (gate.standing().view.as_ref()).map(|view| view.policy.clone());
        Arc::new(Verifier {
            policy: policy.unwrap_or_else(|| self.first_policy.clone()),
            registry_ca: self.registry_ca.clone(),
            time_ms: gate.time_ms(),
            may_refuse,
            algorithms: self.provider_for(hello).signature_verification_algorithms,
            caller: OnceLock::new(),
        })
    }

    /// One for each handshake, since that is how a verifier can say whom it saw.
    fn config(
        &self,
        hello: &ClientHello<'_>,
        verifier: Arc<dyn ClientCertVerifier>,
        protocols: &[&[u8]],
        lane: &Lane,
    ) -> io::Result<ServerConfig> {
        let view = lane.service.gate.standing().view.clone();
        let retired_below = view.map_or(0, |it| it.policy.custody.roots.retired_below);
        let certificate = self.certificates.choose(hello, retired_below);
        let mut config = ServerConfig::builder_with_provider(self.provider_for(hello).clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(certificate.ok_or(io::ErrorKind::NotConnected)?);
        config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
        // A resumed session would skip the verifier.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }

    /// rustls takes the strongest group that both have. Given P-384, it would send most clients back
    /// for a second hello, and then spend more on that than on the rest of the handshake. A
    /// client sends a key share for the group that it lists first, so that is the one to offer.
    fn provider_for(&self, hello: &ClientHello<'_>) -> &Arc<CryptoProvider> {
        let provider = |group| (self.providers.iter()).find(|it| it.kx_groups[0].name() == group);
        let mut offered = hello.named_groups().unwrap_or_default().iter().copied();
        offered.find_map(provider).unwrap_or(&self.providers[0])
    }
}

/// For a handshake that has failed, on a connection or in an opening.
pub fn record_refusal(error: &rustls::Error, from: IpAddr, lane: &Lane) {
    if let rustls::Error::InvalidCertificate(why) = error {
        lane.certificate_refused(from, &why.to_string());
    }
}

struct Verifier {
    policy: Arc<Policy>,
    registry_ca: Arc<[u8]>,
    /// Cluster time, or 0 before the cluster has one.
    time_ms: u64,
    /// Clients take an alert for the cluster's word, so it takes the cluster's present policy and time.
    may_refuse: bool,
    algorithms: WebPkiSupportedAlgorithms,
    /// Only a claim, until the handshake has ended.
    caller: OnceLock<Caller>,
}

impl Verifier {
    /// For a caller that stays after its login. If it is closed instead, it dials again, and then hears why.
    async fn knows_holder(&self, stream: &mut Stream) -> bool {
        if let Ok(leaf) = login::proven_certificate(stream, &self.algorithms).await {
            _ = self.verify_client_cert(&leaf, &[], UnixTime::now());
        }
        self.caller.get().is_some()
    }
}

impl ClientCertVerifier for Verifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        host_time: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        // The host's clock cannot prolong a certificate: each request checks its end in cluster time.
        let time_ms = match self.time_ms {
            0 => host_time.as_secs().saturating_mul(1000),
            time_ms => time_ms,
        };
        let caller = identity::identify(
            (&self.policy, &self.registry_ca),
            leaf,
            intermediates,
            time_ms,
            self.algorithms.all,
        );
        match caller {
            Ok(caller) => _ = self.caller.get_or_init(|| caller),
            Err(why) if self.may_refuse => return Err(why.into()),
            Err(_) => {}
        }
        Ok(ClientCertVerified::assertion())
    }

    check_handshake_signatures!(|verifier| &verifier.algorithms);

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Verifier")
    }
}
