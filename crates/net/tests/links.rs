//! Links over real loopback sockets.

use std::{
    collections::HashSet,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    ids::{ClusterId, IncarnationId},
    trust::ReplicaPass,
};
use kedge_net::{
    Badge, BootKey, Charge, Connection, Endpoint, Inbox, Lane, LinkError, Network, Peer, Role,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::mpsc,
    time::{sleep, timeout},
};

const CLUSTER: ClusterId = ClusterId([1; 32]);
const DEADLINE: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(20);
const STRANGER_LIMIT: usize = 1 << 20;

#[tokio::test]
async fn messages_arrive_whole_and_in_order_and_are_answered_on_the_same_link() {
    let (mut a, mut b) = (Server::node().await, Server::node().await);
    b.know(&a);
    let sizes = [0, 1, 16_380, 16_384, 16_385, 3 << 20, 5];
    let body = |size| (0..size).map(|i| (i % 251) as u8).collect::<Vec<_>>();
    for size in sizes {
        a.send(&b, Lane::Fast, body(size));
    }
    for size in sizes {
        assert_eq!(b.receive().await, (a.peer(), body(size)));
    }
    b.network.reply(a.id, "thanks".into());
    assert_eq!(a.receive().await, (b.peer(), b"thanks".to_vec()));
    assert_eq!(a.network.traffic().links, 1);
}

#[tokio::test]
async fn messages_keep_their_order_when_the_large_ones_leave_from_other_threads() {
    let senders = tokio::runtime::Runtime::new().unwrap();
    let (mut a, mut b) = (Server::node().await, Server::node().await);
    a.network = a.network.with_senders_from(0, senders.handle().clone());
    b.know(&a);
    let body = |number: usize| vec![number as u8; [10, 200_000, 20, 30_000, 5000][number % 5]];
    for burst in (0..600).collect::<Vec<_>>().chunks(3) {
        for &number in burst {
            a.send(&b, Lane::Fast, body(number));
            tokio::task::yield_now().await;
        }
        for &number in burst {
            assert!(b.receive().await.1 == body(number));
        }
    }
    senders.shutdown_background();
}

#[tokio::test]
async fn a_strangers_large_message_is_skipped_and_its_next_arrives() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    a.send(&b, Lane::Fast, vec![0; STRANGER_LIMIT + 1]);
    a.send(&b, Lane::Fast, "small");
    assert_eq!(b.receive().await.1, b"small");
    assert_eq!(b.network.traffic().dropped_messages, 1);
}

#[tokio::test]
async fn silent_callers_hold_only_their_part_of_the_files_and_displace_no_handshake() {
    let mut server = Server::with_files(|_| Badge::Node, 30).await;
    let mut slow = TcpStream::connect(&server.address).await.unwrap();
    // The first byte of a TLS handshake.
    slow.write_all(&[22]).await.unwrap();
    // Whoever is accepted after it finds that it has been read.
    let member = Server::node().await;
    member.send(&server, Lane::Fast, "first");
    server.receive().await;
    // From here on no handshake runs out of time.
    tokio::time::pause();
    let mut silent = Vec::new();
    for _ in 0..50 {
        let stream = std::net::TcpStream::connect(&server.address).unwrap();
        stream.set_nonblocking(true).unwrap();
        silent.push(stream);
    }
    let is_open = |it: &std::net::TcpStream| {
        (it.peek(&mut [0])).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    let began = std::time::Instant::now();
    while silent.iter().filter(|it| is_open(it)).count() > 9 {
        assert!(began.elapsed() < DEADLINE);
        tokio::task::yield_now().await;
    }
    assert!(is_open(&slow.into_std().unwrap()));
}

#[tokio::test]
async fn strangers_together_make_a_busy_server_hold_little_and_keep_no_member_out() {
    let (member, mut server) = (Server::node().await, Server::node().await);
    server.know(&member);
    *server.unhandled.lock() = Some(Vec::new());
    let mut strangers = Vec::new();
    for _ in 0..40 {
        let stranger = Server::node().await;
        stranger.send(&server, Lane::Fast, vec![0; STRANGER_LIMIT]);
        strangers.push(stranger);
    }
    // At most one is delivered and 32 wait, so the other links go.
    let (mut delivered, mut closed) = (0, 0);
    while closed < 7 {
        match server.hear().await {
            Heard::Message(..) => delivered += 1,
            Heard::Unlinked(_) => closed += 1,
            Heard::Linked(_) => {}
        }
        assert!(delivered <= 1);
    }
    member.send(&server, Lane::Fast, "member");
    while server.receive().await.0 != member.peer() {
        delivered += 1;
        assert!(delivered <= 1);
    }
    *server.unhandled.lock() = None;
    assert_eq!(server.receive().await.1.len(), STRANGER_LIMIT);
}

#[tokio::test]
async fn a_stuck_bulk_lane_is_bounded_and_does_not_hold_up_the_fast_one() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    b.know(&a);
    a.send(&b, Lane::Bulk, STALL);
    let piece = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..100 {
        a.send(&b, Lane::Bulk, piece.clone());
    }
    a.send(&b, Lane::Fast, "urgent");
    assert_eq!(b.receive().await.1, b"urgent");
    assert!(a.network.traffic().dropped_messages > 50);
}

#[tokio::test]
async fn a_message_never_reaches_another_process_at_the_address() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    a.network.send(
        BootKey::generate().id(),
        &b.address,
        Lane::Fast,
        "for a dead process".into(),
    );
    assert_eq!(b.hear().await, Heard::Linked(a.peer()));
    assert_eq!(b.hear().await, Heard::Unlinked(a.peer()));
    a.network
        .send_to_slot(0, &b.address, "for a replica".into());
    assert_eq!(b.hear().await, Heard::Linked(a.peer()));
    assert_eq!(b.hear().await, Heard::Unlinked(a.peer()));
}

#[tokio::test]
async fn only_the_registrys_pass_for_that_very_key_makes_a_replica() {
    let caller = endpoint(&BootKey::generate(), Badge::Admin);
    let genuine = Server::replica(2).await;
    let connection = Connection::open(&caller, &genuine.address).await.unwrap();
    assert_eq!(
        connection.peer(),
        Peer {
            id: genuine.id,
            role: Role::Replica { slot: 2 }
        }
    );

    let borrowed = Server::start(|_| pass(&registry_key(), 2, genuine.id)).await;
    let forged = Server::start(|id| pass(&signing_key(9), 2, id)).await;
    for impostor in [borrowed, forged] {
        let refused = Connection::open(&caller, &impostor.address).await;
        assert!(matches!(refused, Err(LinkError::BadPass)));
    }
}

#[tokio::test]
async fn what_is_sent_to_a_key_node_goes_only_by_a_link_that_was_vetted() {
    let ((listener, address), (recorder, mut heard)) = (listen().await, mpsc::unbounded_channel());
    let vet =
        |_: &_, shown: Option<&[u8]>| (shown == Some(b"good")).then_some(()).ok_or(String::new());
    let vetting = endpoint(&BootKey::generate(), Badge::Node).vetting(vet);
    let network = Network::start(
        vetting,
        listener,
        usize::MAX,
        Recorder(recorder, Arc::default()),
        Handle::current(),
    );
    let (key, (_silent, nowhere)) = (BootKey::generate(), listen().await);
    let dial = async |badge, shown: &[u8]| {
        let endpoint = Endpoint::showing(
            &key,
            badge,
            Some(shown.into()),
            CLUSTER,
            registry_key().public(),
        );
        Connection::open(&endpoint, &address).await.unwrap()
    };
    assert!(dial(Badge::Node, b"bad").await.receive(9).await.is_err());
    for (badge, first) in [(Badge::Admin, "reply"), (Badge::Node, "secret")] {
        let mut link = dial(badge, b"good").await;
        link.send("hello".into()).await.unwrap();
        receive(&mut heard).await;
        network.send(key.id(), &nowhere, Lane::Fast, "secret".into());
        network.reply(key.id(), "reply".into());
        assert_eq!(link.receive(9).await.unwrap(), first.as_bytes());
    }
}

#[tokio::test]
async fn another_cluster_is_refused() {
    let server = Server::node().await;
    let foreign = Endpoint::new(
        &BootKey::generate(),
        Badge::Node,
        ClusterId([2; 32]),
        registry_key().public(),
    );
    let refused = Connection::open(&foreign, &server.address).await;
    assert!(matches!(refused, Err(LinkError::OtherCluster)));
}

#[tokio::test]
async fn junk_and_silent_connections_keep_nobody_out() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    let _silent = TcpStream::connect(&b.address).await.unwrap();
    let mut junk = TcpStream::connect(&b.address).await.unwrap();
    junk.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _ = timeout(DEADLINE, junk.read_to_end(&mut Vec::new()))
        .await
        .expect("it is closed");
    a.send(&b, Lane::Fast, "hello");
    assert_eq!(b.receive().await.1, b"hello");
}

#[tokio::test]
async fn a_slot_is_reached_again_after_its_process_is_replaced() {
    let (mut node, first) = (Server::node().await, Server::replica(0).await);
    node.network.reach_slot(0, &first.address);
    let old = Peer {
        id: first.id,
        role: Role::Replica { slot: 0 },
    };
    assert_eq!(node.hear().await, Heard::Linked(old));
    drop(first);
    assert_eq!(node.hear().await, Heard::Unlinked(old));

    let mut second = Server::replica(0).await;
    node.network
        .send_to_slot(0, &second.address, "again".into());
    assert_eq!(second.receive().await, (node.peer(), b"again".to_vec()));
}

#[tokio::test]
async fn a_black_holed_link_is_replaced_without_being_closed() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    let path = Path::to(&b.address).await;
    let send = |text: &'static str| a.network.send(b.id, &path.address, Lane::Fast, text.into());
    send("before");
    assert_eq!(receive(&mut b.heard).await.1, b"before");

    path.black_hole();
    let repeat = async {
        loop {
            send("after");
            sleep(RETRY).await;
        }
    };
    tokio::select! {
        (_, message) = receive(&mut b.heard) => assert_eq!(message, b"after"),
        () = repeat => {}
    }
    assert!(
        a.network.traffic().links >= 2,
        "it did not wait for the old link to die"
    );
}

#[tokio::test]
async fn closing_discards_what_waits_for_a_process() {
    let (a, mut b) = (Server::node().await, Server::node().await);
    a.send(&b, Lane::Fast, "queued before the revocation");
    a.network.close(b.id);
    a.send(&b, Lane::Fast, "later");
    assert_eq!(b.receive().await.1, b"later");
}

/// A message whose delivery never ends.
const STALL: &[u8] = b"stall";

#[derive(Debug, PartialEq)]
enum Heard {
    Linked(Peer),
    Message(Peer, Vec<u8>),
    Unlinked(Peer),
}

struct Recorder(
    mpsc::UnboundedSender<Heard>,
    Arc<Mutex<Option<Vec<Charge>>>>,
);

impl Inbox for Recorder {
    const STRANGER_MESSAGE_BYTES: usize = STRANGER_LIMIT;

    async fn deliver(&self, from: Peer, message: &Bytes, charge: Charge) {
        if let Some(unhandled) = &mut *self.1.lock() {
            unhandled.push(charge);
        }
        if message == STALL {
            std::future::pending::<()>().await;
        }
        let _ = self.0.send(Heard::Message(from, message.to_vec()));
    }

    async fn linked(&self, peer: Peer) {
        let _ = self.0.send(Heard::Linked(peer));
    }

    async fn unlinked(&self, peer: Peer) {
        let _ = self.0.send(Heard::Unlinked(peer));
    }
}

struct Server {
    id: IncarnationId,
    address: String,
    network: Network,
    heard: mpsc::UnboundedReceiver<Heard>,
    /// While it is `Some`, messages are delivered but do not count as handled.
    unhandled: Arc<Mutex<Option<Vec<Charge>>>>,
}

impl Server {
    async fn node() -> Self {
        Self::start(|_| Badge::Node).await
    }

    async fn replica(slot: u8) -> Self {
        Self::start(|id| pass(&registry_key(), slot, id)).await
    }

    async fn start(badge: impl FnOnce(IncarnationId) -> Badge) -> Self {
        Self::with_files(badge, usize::MAX).await
    }

    async fn with_files(badge: impl FnOnce(IncarnationId) -> Badge, files: usize) -> Self {
        let key = BootKey::generate();
        let (listener, address) = listen().await;
        let (recorder, heard) = mpsc::unbounded_channel();
        let endpoint = endpoint(&key, badge(key.id()));
        let unhandled = Arc::default();
        let recorder = Recorder(recorder, Arc::clone(&unhandled));
        let network = Network::start(endpoint, listener, files, recorder, Handle::current());
        Self {
            id: key.id(),
            address,
            network,
            heard,
            unhandled,
        }
    }

    fn peer(&self) -> Peer {
        Peer {
            id: self.id,
            role: Role::Node,
        }
    }

    fn know(&self, other: &Self) {
        self.network.set_known(HashSet::from([other.id]));
    }

    fn send(&self, to: &Self, lane: Lane, message: impl Into<Bytes>) {
        self.network.send(to.id, &to.address, lane, message.into());
    }

    async fn hear(&mut self) -> Heard {
        timeout(DEADLINE, self.heard.recv()).await.unwrap().unwrap()
    }

    async fn receive(&mut self) -> (Peer, Vec<u8>) {
        receive(&mut self.heard).await
    }
}

async fn receive(heard: &mut mpsc::UnboundedReceiver<Heard>) -> (Peer, Vec<u8>) {
    loop {
        if let Heard::Message(from, body) = timeout(DEADLINE, heard.recv()).await.unwrap().unwrap()
        {
            return (from, body);
        }
    }
}

/// A TCP relay whose open connections can be made to swallow everything.
struct Path {
    address: String,
    generation: Arc<AtomicUsize>,
}

impl Path {
    async fn to(target: &str) -> Self {
        let target: SocketAddr = target.parse().unwrap();
        let (listener, address) = listen().await;
        let path = Self {
            address,
            generation: Arc::default(),
        };
        let generation = path.generation.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let (near_in, near_out) = near.into_split();
                let (far_in, far_out) = TcpStream::connect(target).await.unwrap().into_split();
                for (mut from, mut to) in [(near_in, far_out), (far_in, near_out)] {
                    let (born, generation) = (generation.load(SeqCst), generation.clone());
                    tokio::spawn(async move {
                        let mut buffer = [0; 4096];
                        while let Ok(size @ 1..) = from.read(&mut buffer).await {
                            if generation.load(SeqCst) == born {
                                let _ = to.write_all(&buffer[..size]).await;
                            }
                        }
                    });
                }
            }
        });
        path
    }

    fn black_hole(&self) {
        self.generation.fetch_add(1, SeqCst);
    }
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

fn endpoint(key: &BootKey, badge: Badge) -> Endpoint {
    Endpoint::new(key, badge, CLUSTER, registry_key().public())
}

fn pass(signer: &SigningKey, slot: u8, incarnation: IncarnationId) -> Badge {
    Badge::Replica(signer.sign(&CLUSTER, ReplicaPass { slot, incarnation }))
}

fn registry_key() -> SigningKey {
    signing_key(7)
}

fn signing_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&SecretKey::from_bytes([seed; 32]))
}
