//! A replica's log file, and what a process without a slot can say to a replica.

use std::{sync::LazyLock, time::Duration};

use kedge_core::{
    attest::{Attestation, Role},
    ids::{IncarnationId, Nonce},
    session::{Registration, ToNode, ToRegistry},
    wire,
};
use kedge_registry::{Clock, Config, Output, Registry, StartError, admin, first_log};
use kedge_testkit::keys::{Keys, RELEASE, seed};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::new(1, &mut rng()));
static ATTESTATION: LazyLock<Attestation> =
    LazyLock::new(|| attest("replica", Role::Replica { slot: 0 }));
static FIRST_LOG: LazyLock<Vec<u8>> =
    LazyLock::new(|| first_log(&KEYS.trust, &KEYS.root, &seed("sealing", 0), &mut rng()));

pub fn registry_log(file: &[u8]) {
    if let Ok(mut registry) = start(file) {
        run(&mut registry, &mut Clock::default());
    }
}

pub fn log_seeds() -> Vec<Vec<u8>> {
    vec![FIRST_LOG.clone()]
}

/// The replica must give it no keys, and go on confirming.
pub fn stranger(input: &[u8]) {
    let messages = (
        wire::decode(input),
        wire::decode(input),
        wire::decode(input),
    );
    if let (Err(_), Err(_), Err(_)) = messages {
        return;
    }
    let (mut registry, mut clock) = (start(&FIRST_LOG).unwrap(), Clock::default());
    run(&mut registry, &mut clock);
    let from = IncarnationId::of_tls_key(b"node");
    if let Ok(message) = messages.0 {
        registry.receive_node(clock, from, message);
    }
    if let Ok(message) = messages.1 {
        registry.receive_replica(clock, from, message);
    }
    if let Ok(request) = messages.2 {
        registry.receive_admin(clock, from, request);
    }
    for output in run(&mut registry, &mut clock) {
        let is_granted = matches!(
            output,
            Output::Admit(..) | Output::ToNode(_, ToNode::Confirmed(_) | ToNode::Carried(_))
        );
        assert!(!is_granted, "{output:?}");
    }
    assert!(registry.is_ready());
}

pub fn stranger_seeds() -> Vec<Vec<u8>> {
    // Good in all but its nonce.
    let registration = Registration {
        attestation: attest("node", Role::Node),
        tls_key: b"node".into(),
        peer_address: "node:1".into(),
        client_address: "node:2".into(),
        names: vec!["node".into()],
    };
    let (cluster, link) = (KEYS.trust.cluster(), IncarnationId::of_tls_key(b"node"));
    let request = admin::Request {
        id: 1,
        session: admin::Session::new(&KEYS.admins[0], &cluster, link, Vec::new()),
        call: admin::Call::Status,
    };
    vec![
        wire::encode(&ToRegistry::Register(Box::new(registration))),
        wire::encode(&ToRegistry::FetchCarried),
        wire::encode(&request),
    ]
}

fn start(log: &[u8]) -> Result<Registry, StartError> {
    let config = Config {
        trust: KEYS.trust.clone(),
        root: KEYS.root.clone(),
        sealing_key: seed("sealing", 0),
        incarnation: IncarnationId::of_tls_key(b"replica"),
        attestation: ATTESTATION.clone(),
        seed: seed("boot", 0),
    };
    Registry::new(config, log)
}

/// For two seconds, in which a group of one forms and answers.
fn run(registry: &mut Registry, clock: &mut Clock) -> Vec<Output> {
    let mut outputs = Vec::new();
    for _ in 0..100 {
        clock.since_boot += Duration::from_millis(20);
        while let Some(output) = registry.poll(*clock) {
            match output {
                Output::Store(store) => registry.stored(store.ticket),
                other => outputs.push(other),
            }
        }
    }
    outputs
}

fn attest(name: &str, role: Role) -> Attestation {
    let credential = KEYS.credential(seed(name, 0), "a", role);
    let enclave = KEYS.enclave(&credential, &KEYS.release(RELEASE));
    let incarnation = IncarnationId::of_tls_key(name.as_bytes());
    KEYS.attest(&enclave, incarnation, Nonce::default())
}

pub fn rng() -> ChaCha20Rng {
    ChaCha20Rng::seed_from_u64(0)
}
