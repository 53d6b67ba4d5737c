//! Whom an admin believes, and about what.

use bytes::Bytes;
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    format::Format,
    trust::{AdminSet, ReplicaPass, TrustRoot},
    wire,
};
use kedge_net::{Badge, BootKey, Charge, Endpoint, Inbox, Network, Peer};
use kedge_registry::admin::{Answer, Call, Denial, Reply, Request};
use kedge_server::admin::Admin;
use tokio::{net::TcpListener, runtime::Handle, sync::mpsc};

struct Callers(mpsc::UnboundedSender<(Peer, Request)>);

impl Inbox for Callers {
    const STRANGER_MESSAGE_BYTES: usize = 1 << 16;

    async fn deliver(&self, from: Peer, bytes: &Bytes, _: Charge) {
        self.0.send((from, wire::decode(bytes).unwrap())).unwrap();
    }
}

fn cluster() -> (SigningKey, TrustRoot) {
    let key = SigningKey::from_seed(&SecretKey::from_bytes([1; 32]));
    let root = TrustRoot {
        admins: AdminSet {
            generation: 0,
            keys: vec![key.public()],
            threshold: 1,
            founding: 0,
            disowns: false,
            awaits_order: false,
        },
        authority: key.public(),
        registry: key.public(),
        ..TrustRoot::empty(Format::NEWEST)
    };
    (key, root)
}

#[tokio::test]
async fn an_admin_believes_only_a_process_with_a_replicas_pass() {
    let (key, root) = cluster();
    let boot = BootKey::generate();
    let (slot, incarnation) = (0, boot.id());
    let pass = key.sign(&root.cluster(), ReplicaPass { slot, incarnation });
    for (badge, is_believed) in [(Badge::Replica(pass), true), (Badge::Node, false)] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let endpoint = Endpoint::new(&boot, badge, root.cluster(), root.registry);
        let (inbox, mut callers) = mpsc::unbounded_channel();
        let network = Network::start(
            endpoint,
            listener,
            usize::MAX,
            Callers(inbox),
            Handle::current(),
        );
        tokio::spawn(async move {
            while let Some((caller, _)) = callers.recv().await {
                let answer = Answer::Refused("no".into());
                network.reply(caller.id, wire::encode(&Reply { id: 0, answer }).into());
            }
        });
        let admin = Admin::new(&root, vec![address], &key, Vec::new());
        assert_eq!(admin.call(Call::Actions).await.is_ok(), is_believed);
    }
}

#[tokio::test]
async fn calls_at_once_each_get_their_own_answer() {
    let ((key, root), boot) = (cluster(), BootKey::generate());
    let (slot, incarnation) = (0, boot.id());
    let badge = Badge::Replica(key.sign(&root.cluster(), ReplicaPass { slot, incarnation }));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let endpoint = Endpoint::new(&boot, badge, root.cluster(), root.registry);
    let (inbox, mut callers) = mpsc::unbounded_channel();
    let network = Network::start(
        endpoint,
        listener,
        usize::MAX,
        Callers(inbox),
        Handle::current(),
    );
    tokio::spawn(async move {
        while let Some(first) = callers.recv().await {
            for (caller, Request { id, call, .. }) in [callers.recv().await.unwrap(), first] {
                let answer = Answer::Refused(format!("{call:?}").into());
                network.reply(caller.id, wire::encode(&Reply { id, answer }).into());
            }
        }
    });
    let admin = Admin::new(&root, vec![address], &key, Vec::new());
    let is_own = async |call: Call| {
        let answer = admin.call(call.clone()).await.unwrap();
        matches!(answer, Answer::Refused(why) if *why == format!("{call:?}"))
    };
    for _ in 0..2 {
        let both = tokio::join!(is_own(Call::Status), is_own(Call::Actions));
        assert_eq!(both, (true, true));
    }
}

#[tokio::test]
async fn a_replica_that_does_not_know_the_key_has_the_last_word_only_if_no_other_answers() {
    let (key, root) = cluster();
    let mut addresses = Vec::new();
    for (slot, why) in [(0, Denial::NoAdmin.to_string()), (1, "judged".into())] {
        let boot = BootKey::generate();
        let incarnation = boot.id();
        let badge = Badge::Replica(key.sign(&root.cluster(), ReplicaPass { slot, incarnation }));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        let endpoint = Endpoint::new(&boot, badge, root.cluster(), root.registry);
        let (inbox, mut callers) = mpsc::unbounded_channel();
        let network = Network::start(
            endpoint,
            listener,
            usize::MAX,
            Callers(inbox),
            Handle::current(),
        );
        tokio::spawn(async move {
            while let Some((caller, _)) = callers.recv().await {
                let answer = Answer::Refused(why.clone().into());
                network.reply(caller.id, wire::encode(&Reply { id: 0, answer }).into());
            }
        });
    }
    for (count, expected) in [(2, "judged"), (1, "not one of the cluster's admins")] {
        let admin = Admin::new(&root, addresses[..count].into(), &key, Vec::new());
        let answer = admin.call(Call::Actions).await.unwrap();
        assert!(matches!(answer, Answer::Refused(why) if why.contains(expected)));
    }
}
