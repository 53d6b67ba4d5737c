//! Makes clients of a cluster, each with a certificate of its own.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kedge_client::{Config, Credential, Profile, Trust};
use kedge_core::trust::TrustRoot;
use kedge_server::files::{ClientCaKey, Stored};
use kedge_server::x509::{Ca, ClientGrant};
use rand::seq::IndexedRandom;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

use crate::host::network::Subnet;
use crate::layout::{KeyNode, Manifest, Site};
use crate::{
    caller::{Plain, Protocol},
    instance::Instance,
};

pub struct Access {
    pub nodes: Arc<[KeyNode]>,
    replicas: Vec<Site>,
    subnet: Option<Subnet>,
    root: TrustRoot,
    roots: Arc<RootCertStore>,
    ca: Ca,
}

const LIFETIME: Duration = Duration::from_secs(30 * 86_400);
/// Seeds in the client's own region. As many again follow from other regions, for when its own is cut off.
const SEEDS: usize = 2;

impl Access {
    /// `folder` is one that [`crate::layout::Operator::lay_out`] made.
    pub fn open(folder: &Path) -> Result<Self> {
        let Manifest {
            nodes,
            replicas,
            subnet,
            ..
        } = Manifest::read(folder)?;
        let root = Profile::load(folder.join("admin.toml"))?.trust_root;
        let mut roots = RootCertStore::empty();
        roots.add(root.node_ca.clone().into())?;
        Ok(Self {
            nodes: nodes.into(),
            replicas,
            subnet,
            root,
            roots: Arc::new(roots),
            ca: Ca::for_clients(&ClientCaKey::read(&folder.join("client-ca.key"))?.0),
        })
    }

    /// The instance `iNUMBER` of an app, which may write. `region` is a position and a name.
    pub fn instance(&self, app: &str, number: u32, region: (usize, &str)) -> Result<Instance> {
        let credential = self.ca.issue_client(&ClientGrant {
            is_renewable: false,
            app: app.parse()?,
            instance: format!("i{number}"),
            may_write: true,
            role: None,
            lifetime: LIFETIME,
            secret: None,
        })?;
        Ok(Instance {
            pem: credential.certificate + &credential.key,
            region: region.1.into(),
            source: self.source(region.0, number),
        })
    }

    pub fn source(&self, region: usize, number: u32) -> Option<IpAddr> {
        self.subnet
            .map(|subnet| subnet.client(region, number as usize).into())
    }

    pub fn library(&self, instance: &Instance) -> Result<Config> {
        let rng = &mut rand::rng();
        let is_near = |node: &&KeyNode| node.site.region == instance.region;
        let (near, far): (Vec<_>, Vec<_>) = self.nodes.iter().partition(is_near);
        let seeds = near.sample(rng, SEEDS).chain(far.sample(rng, SEEDS));
        let seeds = seeds.map(|node| node.site.address.clone());
        let replicas = self
            .replicas
            .iter()
            .map(|it| format!("registry@{}", it.address));
        let seeds: Vec<_> = seeds.chain(replicas).collect();
        Ok(Config {
            region: Some(instance.region.clone()),
            source: instance.source,
            ..Config::new(seeds, self.trust()?, Credential::from_pem(&instance.pem)?)
        })
    }

    /// As a new process has it. Clients that shared one would also share the petition key, and the list of nodes.
    pub fn trust(&self) -> Result<Arc<Trust>> {
        Ok(Trust::new(&self.root)?)
    }

    /// A plain HTTP client of these nodes.
    pub fn plain(
        &self,
        instance: &Instance,
        nodes: Arc<[KeyNode]>,
        protocol: Protocol,
    ) -> Result<Plain> {
        let tls = self.tls(instance, protocol)?;
        Ok(Plain::new(tls, protocol, nodes, instance))
    }

    pub fn tls(&self, instance: &Instance, protocol: Protocol) -> Result<Arc<ClientConfig>> {
        client_tls(self.roots.clone(), &instance.pem, protocol)
    }
}

/// TLS 1.3 without resumption. `pem` holds a certificate and its key.
pub fn client_tls(
    roots: Arc<RootCertStore>,
    pem: &str,
    protocol: Protocol,
) -> Result<Arc<ClientConfig>> {
    let chain = vec![CertificateDer::from_pem_slice(pem.as_bytes())?];
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(pem.as_bytes())?)?;
    tls.alpn_protocols = vec![protocol.alpn().into()];
    tls.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(tls))
}
