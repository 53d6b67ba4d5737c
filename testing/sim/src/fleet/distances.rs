//! The round trips between three regions: 65, 80 and 140 ms.

use std::{collections::HashMap, time::Duration};

use kedge_client::surroundings::Post;
use kedge_core::lease::RosterEntry;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split},
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task,
    time::{Instant, sleep, sleep_until},
};

const ONE_WAY_MS: [[u64; 3]; 3] = [[0, 32, 40], [32, 0, 70], [40, 70, 0]];

/// Each client's region, by its driver's task. It is where the node is that it dials first.
#[derive(Default)]
pub struct Distances(HashMap<task::Id, usize>);

/// With how long it takes one way.
#[derive(Clone, Copy)]
pub struct Way(Option<Duration>, u64);

pub fn region_of(node: &RosterEntry) -> usize {
    usize::from(node.node.0[0] % 3)
}

impl Distances {
    /// For the client that is running.
    pub fn to(distances: &mut Option<Self>, node: &RosterEntry, rng: &mut ChaCha8Rng) -> Way {
        let Some(Self(homes)) = distances else {
            return Way(None, 0);
        };
        let home = *homes.entry(task::id()).or_insert(region_of(node));
        Way(Some(Duration::from_millis(ONE_WAY_MS[home][region_of(node)])), rng.random())
    }
}

impl Way {
    pub async fn after<T>(self, trips: u32, act: impl Future<Output = T>) -> T {
        if let Some(delay) = self.0 {
            sleep(delay * trips).await;
        }
        act.await
    }

    pub fn for_post(self, far: Post) -> Post {
        if self.0.is_none() {
            return far;
        }
        let ((to_node, sent), (to_client, from_node)) = (unbounded_channel(), unbounded_channel());
        self.carry(0, sent, far.to_node);
        self.carry(1, far.from_node, to_client);
        Post { to_node, from_node }
    }

    pub fn for_stream(self, far: DuplexStream) -> DuplexStream {
        if self.0.is_none() {
            return far;
        }
        let (ours, near) = duplex(usize::MAX);
        let (near, far) = (split(near), split(far));
        for (mut from, mut to) in [(near.0, far.1), (far.0, near.1)] {
            let ((send, sent), (deliver, mut delivered)) = (unbounded_channel(), unbounded_channel());
            self.carry(2, sent, deliver);
            tokio::spawn(async move {
                let mut bytes = Vec::new();
                while let Ok(1..) = from.read_buf(&mut bytes).await {
                    _ = send.send(std::mem::take(&mut bytes));
                }
            });
            tokio::spawn(async move {
                while let Some(bytes) = delivered.recv().await {
                    _ = to.write_all(&bytes).await;
                }
                to.shutdown().await
            });
        }
        ours
    }

    fn carry(self, number: u64, mut from: UnboundedReceiver<Vec<u8>>, to: UnboundedSender<Vec<u8>>) {
        let (send, mut on_their_way) = unbounded_channel();
        let mut rng = ChaCha8Rng::seed_from_u64(self.1 ^ number);
        let jitter_ms = super::regions::var("JIT", 2.0);
        tokio::spawn(async move {
            while let Some(bytes) = from.recv().await {
                let mean_ms = if rng.random_ratio(1, 50) { 10.0 * jitter_ms } else { jitter_ms };
                let jitter = Duration::from_secs_f64((-mean_ms * rng.random::<f64>().ln()).min(80.0) / 1000.0);
                _ = send.send((Instant::now() + self.0.unwrap_or_default() + jitter, bytes));
            }
        });
        tokio::spawn(async move {
            while let Some((arrives, bytes)) = on_their_way.recv().await {
                sleep_until(arrives).await;
                _ = to.send(bytes);
            }
        });
    }
}
