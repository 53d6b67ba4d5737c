//! Networks that fill while their nodes' threads have room, and so show only as delay and loss.

use std::{ops::Range, time::Duration};

use super::{CLIENTS, Fleet, USUAL, Udp, nodes::Tunnel};

/// The fleet's packets then take about three quarters of each tunnel, which is about the most that stays on time.
const EACH_PACKET: Duration = Duration::from_micros(250);
const SHALLOW: Duration = Duration::from_millis(15);
const DEEP: Duration = Duration::from_secs(3);
/// Each overload, as a multiple of the capacity.
const TIMES: u32 = 3;

impl Fleet {
    /// With a whole core for each of three nodes.
    async fn behind_tunnels(depth: Duration) -> Self {
        Self::behind_tunnels_from(depth, 1).await
    }

    async fn behind_tunnels_from(depth: Duration, seed: u64) -> Self {
        let mut fleet = Self::sized(Udp::Open, seed, (3, 20));
        fleet.settle().await;
        for node in &fleet.nodes {
            *node.tunnel.lock().unwrap() = Some(Tunnel::new(EACH_PACKET, depth));
        }
        fleet
    }

    async fn used_to_tunnels(depth: Duration) -> Self {
        let mut fleet = Self::behind_tunnels(depth).await;
        assert!(fleet.recovery(9).await > 0.99, "they carry this load");
        fleet
    }

    async fn on_a_longer_way() -> Self {
        let fleet = Self::used_to_tunnels(DEEP).await;
        fleet.change_tunnels(|it| (it.each_packet, it.delay) = (EACH_PACKET / 4, 2 * SHALLOW));
        fleet
    }

    fn change_tunnels(&self, change: impl Fn(&mut Tunnel)) {
        (self.nodes.iter()).for_each(|it| it.tunnel.lock().unwrap().iter_mut().for_each(&change));
    }

    async fn last_share(&self, span: Range<usize>) -> f64 {
        self.share(span.clone()).await;
        self.share(span.end - 8..span.end).await
    }
}

async fn goodput_stays_and_returns(depth: Duration) {
    let mut fleet = Fleet::used_to_tunnels(depth).await;
    fleet.change_tunnels(|it| it.each_packet *= TIMES);
    let span = fleet.run(32, USUAL).await;
    fleet.change_tunnels(|it| it.each_packet = EACH_PACKET / 2);
    let after = fleet.recovery(3).await;
    let goodput = fleet.last_share(span).await * f64::from(TIMES);
    println!("{TIMES} times the network's capacity: a goodput of {goodput:.2}");
    assert!(
        goodput > 0.9 && after > 0.999,
        "{goodput}, and then {after}"
    );
}

#[tokio::test(start_paused = true)]
async fn goodput_stays_behind_a_network_whose_queue_is_seconds_deep() {
    goodput_stays_and_returns(DEEP).await;
}

#[tokio::test(start_paused = true)]
async fn goodput_stays_behind_a_network_that_only_loses_the_excess() {
    goodput_stays_and_returns(SHALLOW).await;
}

#[tokio::test(start_paused = true)]
async fn goodput_stays_when_a_few_busy_clients_fill_a_deep_queue() {
    let mut fleet = Fleet::used_to_tunnels(DEEP).await;
    fleet.clients.truncate(CLIENTS / 3);
    let span = fleet.run(16, 3 * TIMES as usize * USUAL).await;
    let after = fleet.recovery(2).await;
    let goodput = fleet.last_share(span).await * f64::from(TIMES);
    println!("{TIMES} times the requests: a goodput of {goodput:.2}");
    assert!(
        goodput > 0.9 && after > 0.999,
        "{goodput}, and then {after}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_way_that_has_only_got_longer_does_not_keep_a_fleet_paced() {
    let mut fleet = Fleet::on_a_longer_way().await;
    let span = fleet.run(60, USUAL).await;
    let (whole, last) = (
        fleet.share(span.clone()).await,
        fleet.last_share(span).await,
    );
    assert!(whole > 0.9 && last > 0.999, "{whole}, and at last {last}");
}

/// Answers are slower than they were, and hedges would overload the nodes.
#[tokio::test(start_paused = true)]
async fn a_load_that_is_suddenly_near_the_capacity_is_on_time_from_its_start() {
    let mut fleet = Fleet::behind_tunnels(DEEP).await;
    let span = fleet.run(3, USUAL).await;
    let share = fleet.share(span).await;
    assert!(share > 0.99, "{share}");
}

/// It is too short for a node to ask for pauses.
#[tokio::test(start_paused = true)]
async fn clients_that_hear_of_a_queue_share_datagrams_and_stay_on_time() {
    let mut fleet = Fleet::used_to_tunnels(DEEP).await;
    fleet.change_tunnels(|it| it.each_packet = EACH_PACKET / 20);
    let calm = fleet.run(3, 3 * USUAL).await;
    fleet.change_tunnels(|it| it.delay = SHALLOW);
    let span = fleet.run(5, 3 * USUAL).await;
    let sent = fleet.sent(span.end - 3..span.end) as f64 / fleet.sent(calm) as f64;
    let share = fleet.share(span).await;
    assert!(sent < 0.9 && share > 0.999, "{sent} sent, {share} on time");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "most of the goodput is lost")]
async fn known_issue_a_deep_queue_takes_ten_seconds_to_drain() {
    let mut goodput = 0.0;
    for seed in 1..=5 {
        let mut fleet = Fleet::behind_tunnels_from(DEEP, seed).await;
        assert!(fleet.recovery(9).await > 0.99, "they carry this load");
        fleet.change_tunnels(|it| it.each_packet *= TIMES);
        let span = fleet.run(10, USUAL).await;
        goodput += fleet.share(span).await * f64::from(TIMES) / 5.0;
    }
    assert!(goodput > 0.2, "it has got worse: {goodput}");
    assert!(goodput > 0.5, "most of the goodput is lost");
}

/// Only pauses can show that it is no queue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is taken for a jam")]
async fn known_issue_a_longer_way_is_paced_for_some_seconds() {
    let mut fleet = Fleet::on_a_longer_way().await;
    let span = fleet.run(5, USUAL).await;
    let share = fleet.share(span).await;
    assert!(share > 0.5, "it has got worse: {share}");
    assert!(share > 0.99, "it is taken for a jam");
}
