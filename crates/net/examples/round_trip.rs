//! Times 100-byte messages bounced over one loopback link.
//!
//! `round_trip shared|apart IN_FLIGHT`: whether each end's protocol loop shares its links' thread.

use std::{sync::mpsc as std_mpsc, thread, time::Instant};

use bytes::Bytes;
use kedge_core::ids::{ClusterId, IncarnationId, PublicKey};
use kedge_net::{Badge, BootKey, Charge, Endpoint, Inbox, Lane, Network, Peer};
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle, Runtime},
    sync::mpsc,
};

const MESSAGES: usize = 200_000;

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let (shared, in_flight) = (arguments[1] == "shared", arguments[2].parse().unwrap());
    let (done, finished) = std_mpsc::channel();
    let (_, _, network) = start(shared, done.clone());
    let (id, address, _) = start(shared, done);
    let started = Instant::now();
    for _ in 0..in_flight {
        network.send(id, &address, Lane::Fast, vec![0; 100].into());
    }
    finished.recv().unwrap();
    let each = started.elapsed() / MESSAGES as u32;
    println!("{:?} a round trip, {each:?} between two", each * in_flight);
}

fn start(shared: bool, done: std_mpsc::Sender<()>) -> (IncarnationId, String, Network) {
    let (links, key) = (runtime(), BootKey::generate());
    let (inbox, mut queue) = mpsc::channel(256);
    let endpoint = Endpoint::new(
        &key,
        Badge::Node,
        ClusterId::default(),
        PublicKey::default(),
    );
    let listener = links.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let network = links.block_on(async {
        Network::start(
            endpoint,
            listener,
            usize::MAX,
            Queue(inbox),
            Handle::current(),
        )
    });
    let replies = network.clone();
    let protocol = async move {
        for _ in 0..MESSAGES {
            let (from, message) = queue.recv().await.unwrap();
            replies.reply(from.id, message);
        }
        let _ = done.send(());
    };
    if shared {
        links.spawn(protocol);
    } else {
        thread::spawn(|| runtime().block_on(protocol));
    }
    thread::spawn(move || links.block_on(std::future::pending::<()>()));
    (key.id(), address, network)
}

fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().unwrap()
}

struct Queue(mpsc::Sender<(Peer, Bytes)>);

impl Inbox for Queue {
    const STRANGER_MESSAGE_BYTES: usize = 100;

    async fn deliver(&self, from: Peer, message: &Bytes, _: Charge) {
        let _ = self.0.send((from, Bytes::copy_from_slice(message))).await;
    }
}
