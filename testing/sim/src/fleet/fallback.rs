//! UDP passes to some nodes and not to others, while TCP passes to all.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_core::{error::Code, lease::RosterEntry};
use tokio::time::{Instant, sleep};

use super::{CLIENTS, Fleet, ON_TIME, Udp};

const SECOND: Duration = Duration::from_secs(1);

fn is_home(entry: &RosterEntry) -> bool {
    entry.region == "region-0"
}

impl Fleet {
    fn pass_udp_only(&self, passes: impl Fn(&RosterEntry) -> bool) {
        let others = self.nodes.iter().filter(|node| !passes(&node.entry));
        others.for_each(|node| node.loss.store(100, Relaxed));
    }

    /// All in the first region.
    fn grow_at_home(&mut self, count: usize) {
        let before = self.clients.len();
        self.grow(3 * count);
        let new = self.clients.split_off(before);
        let is_at_home = |(number, _): &(usize, _)| number.is_multiple_of(3);
        (self.clients).extend((before..).zip(new).filter(is_at_home).map(|it| it.1));
    }
}

async fn crowd_at_home(nodes: u8, passes: impl Fn(&RosterEntry) -> bool) -> Fleet {
    let mut fleet = Fleet::sized(Udp::Open, 1, (nodes, 20));
    fleet.pass_udp_only(passes);
    fleet.grow_at_home(CLIENTS / 3);
    fleet.run(30, 1).await;
    fleet
}

#[tokio::test(start_paused = true)]
async fn a_crowd_keeps_refuges_where_only_tcp_passes() {
    let mut fleet = crowd_at_home(6, is_home).await;
    // The first had their spares before they were a crowd.
    let _crowd = std::mem::take(&mut fleet.clients);
    fleet.grow_at_home(100);
    fleet.run(10, 2).await;
    fleet.stall(is_home, 100);
    let span = fleet.run(5, 4).await;
    let share = fleet.share(span).await;
    assert!(share > 0.999, "{share}");
}

#[tokio::test(start_paused = true)]
async fn a_crowds_client_without_a_refuge_searches_where_only_tcp_passes() {
    let mut fleet = crowd_at_home(6, is_home).await;
    let _crowd = std::mem::take(&mut fleet.clients);
    let abroad = Vec::from_iter(fleet.nodes.iter().filter(|it| !is_home(&it.entry)).cloned());
    let ignore_dials = |ignores| {
        abroad
            .iter()
            .for_each(|it| it.ignores_dials.store(ignores, Relaxed))
    };
    ignore_dials(true);
    fleet.grow_at_home(20);
    fleet.run(10, 10).await;
    fleet.stall(is_home, 100);
    fleet.run(5, 10).await;
    ignore_dials(false);
    fleet.run(20, 10).await;
    let span = fleet.run(3, 10).await;
    assert_eq!(fleet.share(span).await, 1.0);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_uses_a_node_whose_udp_port_is_closed() {
    let mut fleet = crowd_at_home(6, |entry| entry.address != "node-3").await;
    fleet.run(30, 1).await;
    let _crowd = std::mem::take(&mut fleet.clients);
    let before = fleet.nodes[3].handshakes.load(Relaxed);
    for _ in 0..20 {
        // Its first seed is the other node at home.
        fleet.grow(1);
        let newcomer = fleet.clients.pop().unwrap();
        tokio::spawn(async move {
            while newcomer.derive("path", "", 32).await.is_ok() {
                sleep(SECOND).await;
            }
        });
    }
    sleep(60 * SECOND).await;
    assert!(fleet.nodes[3].handshakes.load(Relaxed) >= before + 20);
}

#[tokio::test(start_paused = true)]
async fn a_new_client_that_is_refused_at_home_dials_abroad() {
    for seed in 0..20 {
        let mut fleet = Fleet::sized(Udp::Open, seed, (3, 20));
        fleet.pass_udp_only(is_home);
        tokio::spawn(fleet.nodes[0].clone().lose_registry(true, 100 * SECOND));
        sleep(30 * SECOND).await;
        fleet.grow(1);
        let began = Instant::now();
        fleet.clients[0].derive("path", "", 32).await.unwrap();
        assert!(
            began.elapsed() < ON_TIME,
            "seed {seed}: {:?}",
            began.elapsed()
        );
    }
}

/// As behind a balancer, which sends the stream that a long write needs to another node.
#[tokio::test(start_paused = true)]
async fn a_long_write_is_in_doubt_only_once_it_has_had_a_stream() {
    for (has_stream, code) in [(false, Code::Unavailable), (true, Code::OutcomeUnknown)] {
        let mut fleet = Fleet::sized(Udp::Open, 1, (1, 20));
        fleet.grow(1);
        sleep(10 * SECOND).await;
        let (node, before) = (fleet.nodes[0].clone(), fleet.handshakes());
        node.is_dead.store(!has_stream, Relaxed);
        // It dies as it takes the stream's first bytes.
        node.slowness.store(1000, Relaxed);
        tokio::spawn(async move {
            while !node.is_dead.load(Relaxed) {
                sleep(Duration::from_millis(1)).await;
                (node.is_dead).fetch_or(node.handshakes.load(Relaxed) > before, Relaxed);
            }
        });
        let error = fleet.clients[0]
            .put("a", vec![0; 60_000])
            .await
            .unwrap_err();
        assert_eq!(error.code, code, "{error}");
    }
}
