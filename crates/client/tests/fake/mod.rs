//! Stand-ins for key nodes, on real sockets with real TLS and leases, that misbehave on demand.

mod beacon;
mod node;
mod script;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use kedge_client::{Change, Client, Config, Credential, Trust};
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    format::Format,
    ids::{IncarnationId, NodeId, Nonce},
    lease::{Roster, RosterEntry},
    trust::TrustRoot,
};
#[allow(unused_imports)]
pub use node::{LONG_PAGE_BYTES, Mood, Node, Seen};
use parking_lot::Mutex;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, IsCa, KeyPair,
    PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
#[allow(unused_imports)]
pub use script::{Script, Step};
use tokio::net::TcpListener;

pub struct Cluster {
    pub root: TrustRoot,
    pub nodes: Vec<Arc<Node>>,
    pub state: Arc<Mutex<State>>,
    ca: CertifiedIssuer<'static, KeyPair>,
}

/// What the registry and the data log would hold.
pub struct State {
    pub format: Format,
    /// It comes before any node's mood.
    pub script: Script,
    pub epoch: u64,
    pub height: u64,
    pub branch: u64,
    /// The highest version that a client may have seen, if the registry has gone back.
    pub forgot_after: Option<u64>,
    pub roster: Roster,
    pub changes: Vec<Change>,
    /// Write ids born below this height are too old to check.
    pub receipts_from: u64,
    /// What nodes tell a client that has no lease.
    pub directions: Vec<String>,
    /// The app that nodes name for each certificate, if any.
    pub apps: HashMap<Vec<u8>, &'static str>,
    /// That of each attempt at a write which a node has read.
    pub writers: Vec<&'static str>,
    receipts: HashMap<Nonce, u64>,
    registry: SigningKey,
}

impl Cluster {
    /// One node in each of these regions.
    pub async fn start(regions: &[&str]) -> Self {
        Self::begun_at(Format::NEWEST, regions).await
    }

    pub async fn begun_at(format: Format, regions: &[&str]) -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        // For a client that takes this for a later root's CA. No node has that root's signature.
        let signer = kedge_core::roots::signer_uri(&Default::default());
        params.subject_alt_names = vec![rcgen::SanType::URI(signer.try_into().unwrap())];
        let ca = CertifiedIssuer::self_signed(params, new_key()).unwrap();
        let registry = SigningKey::from_seed(&SecretKey::random(&mut rand::rng()));
        let root = TrustRoot {
            registry: registry.public(),
            node_ca: ca.der().to_vec(),
            client_ca: ca.der().to_vec(),
            ..TrustRoot::empty(format)
        };
        let state = State {
            format: Format::NEWEST,
            script: Script::default(),
            epoch: 1,
            height: 10,
            branch: 0,
            forgot_after: None,
            roster: Roster::default(),
            changes: vec![],
            receipts_from: 0,
            directions: vec![],
            apps: HashMap::new(),
            writers: vec![],
            receipts: HashMap::new(),
            registry,
        };
        let state = Arc::new(Mutex::new(state));
        let mut cluster = Self {
            root,
            nodes: vec![],
            state,
            ca,
        };
        for region in regions {
            cluster.add(region).await;
        }
        cluster
    }

    pub async fn add(&mut self, region: &str) -> Arc<Node> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (certificate, key) = self.issue();
        let entry = RosterEntry {
            node: NodeId([self.nodes.len() as u8; 16]),
            incarnation: IncarnationId::of_tls_key(&key.subject_public_key_info()),
            region: region.into(),
            address: listener.local_addr().unwrap().to_string(),
        };
        let node = Node::start(self, entry.clone(), listener, &certificate, &key);
        self.nodes.push(node.clone());
        let mut state = self.state.lock();
        state.roster.0.push(entry);
        state.epoch += 1;
        node
    }

    /// The node itself carries on as if nothing had happened.
    pub fn revoke(&self, node: &Node) {
        let mut state = self.state.lock();
        state.roster.0.retain(|entry| *entry != node.entry);
        state.epoch += 1;
    }

    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[usize::from(id.0[0])]
    }

    pub fn issue(&self) -> (Certificate, KeyPair) {
        let key = new_key();
        let params = CertificateParams::new(["localhost".into()]).unwrap();
        (params.signed_by(&key, &self.ca).unwrap(), key)
    }

    pub fn credential_of(&self, app: &'static str) -> Credential {
        let (certificate, key) = self.issue();
        self.state
            .lock()
            .apps
            .insert(certificate.der().to_vec(), app);
        Credential::from_pem(&(certificate.pem() + &key.serialize_pem())).unwrap()
    }

    pub fn pem(&self) -> String {
        let (certificate, key) = self.issue();
        certificate.pem() + &key.serialize_pem()
    }

    /// In region `a`, with the first node as its only seed, and time enough for a busy machine.
    pub fn config(&self) -> Config {
        let seeds = [self.nodes[0].entry.address.clone()];
        let credential = Credential::from_pem(&self.pem()).unwrap();
        Config {
            region: Some("a".into()),
            timeout: PATIENCE,
            ..Config::new(seeds, Trust::new(&self.root).unwrap(), credential)
        }
    }

    pub fn client(&self) -> Client {
        Client::new(self.config())
    }

    pub fn connections(&self) -> usize {
        self.nodes.iter().map(|node| node.connections()).sum()
    }
}

const PATIENCE: Duration = Duration::from_secs(60);

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn new_key() -> KeyPair {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap()
}
