//! Outages that outlast every lease: what a fleet sends meanwhile, and how it comes back.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use super::{CLIENTS, Fleet, USUAL, Udp};

const AT_ONCE: Duration = Duration::from_millis(500);

impl Fleet {
    /// The registry goes with them. 99% must be on time again from `recovery` seconds after their restart.
    /// Returns the share that is, and the handshakes that each client has made by then.
    pub(super) async fn lose_two_regions(&mut self, seconds: usize, recovery: usize) -> (f64, f64) {
        let lost = Vec::from_iter((0..self.nodes.len()).filter(|number| number % 3 != 2));
        let calm = self.run(4, USUAL).await;
        (lost.iter()).for_each(|&number| self.nodes[number].is_dead.store(true, Relaxed));
        self.registry.is_up.send_replace(false);
        let end = self.run(seconds, USUAL).await.end;
        let sent = self.sent(end - 4..end) as f64 / self.sent(calm) as f64;
        self.restart(&lost);
        self.registry.is_up.send_replace(true);
        let before = self.handshakes();
        let after = self.recovery(recovery).await;
        let settling = self.run(20, USUAL).await;
        let settling = self.share(settling).await;
        let handshakes = (self.handshakes() - before) as f64 / self.clients.len() as f64;
        println!(
            "{sent:.2} times the datagrams; then {after:.4} on time, {handshakes:.2} handshakes each"
        );
        assert!(sent < 0.2, "{sent} times the datagrams");
        assert!(
            after > 0.99 && settling > 0.99,
            "{after}, and then {settling}"
        );
        // On average a client has lost two thirds of its four nodes.
        assert!(
            handshakes < 1.2 * 4.0 * 2.0 / 3.0,
            "{handshakes} handshakes each"
        );
        (after, handshakes)
    }

    /// From now.
    async fn stays_late(&mut self) -> Duration {
        let began = Instant::now();
        self.run(10, USUAL).await;
        let late = *self.last_late.lock().unwrap() - began;
        println!("late for {late:?}");
        late
    }

    /// For a known issue, which must get no worse than its row says.
    async fn stays_late_under(&mut self, most_ms: u64) -> Duration {
        let late = self.stays_late().await;
        assert!(
            late.as_millis() < most_ms.into(),
            "it has got worse: {late:?}"
        );
        late
    }

    /// No node knows of it, so none calls back.
    async fn cut_for(&mut self, seconds: usize) {
        self.cut(true);
        self.run(seconds, USUAL).await;
        self.cut(false);
    }

    fn cut(&self, is_cut: bool) {
        self.lose(100 * u32::from(is_cut));
        (self.nodes.iter()).for_each(|node| node.ignores_dials.store(is_cut, Relaxed));
    }

    fn restart(&mut self, numbers: &[usize]) {
        for &number in numbers {
            self.nodes[number] = self.nodes[number].restarted();
        }
        self.registry.list(&self.nodes);
        self.addresses.lock().unwrap().clone_from(&self.nodes);
    }
}

/// The fleet takes a quarter of the nodes' time, so that one region could carry it.
#[tokio::test(start_paused = true)]
async fn two_regions_come_back_in_two_seconds_for_one_handshake_a_lost_node() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.clients.truncate(CLIENTS / 2);
    let (_, handshakes) = fleet.lose_two_regions(20, 2).await;
    assert!(handshakes < 4.0 * 2.0 / 3.0, "{handshakes} handshakes each");
}

/// That was the bound while a crowd's client kept three sessions.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a fourth session costs")]
async fn known_issue_two_regions_come_back_for_more_handshakes_than_with_three_sessions() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.clients.truncate(CLIENTS / 2);
    let (_, handshakes) = fleet.lose_two_regions(20, 2).await;
    assert!(handshakes < 2.4, "a fourth session costs: {handshakes}");
}

#[test]
fn no_straggler_stays_late_after_two_regions_return() {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    async fn on_time(seed: u64) -> f64 {
        let mut fleet = Fleet::settled_from(Udp::Open, seed).await;
        fleet.charge_for_packets(true);
        fleet.clients.truncate(CLIENTS / 2);
        fleet.lose_two_regions(20, 3).await.0
    }
    for seed in 1..=10 {
        let after = on_time(seed);
        assert!(after > 0.9999, "some stay late: {after}, with seed {seed}");
    }
}

/// The regions go 14 s apart, and the last loses its majority with the second. Returns the share on time in the 2nd to 5th second after that.
async fn share_while_leases_last(lost: &[&str]) -> f64 {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.clients.truncate(CLIENTS / 4);
    for (turn, region) in lost.iter().enumerate() {
        fleet.run(14 * turn, USUAL).await;
        fleet.stall(|entry| entry.region == *region, 100);
    }
    for node in &fleet.nodes {
        node.confirm_in(Duration::from_millis(85));
        tokio::spawn(node.clone().lose_registry(true, Duration::from_secs(100)));
    }
    let span = fleet.run(5, USUAL).await;
    fleet.share(span.start + 1..span.end).await
}

#[tokio::test(start_paused = true)]
async fn nodes_without_a_majority_give_keys_on_time_while_leases_last() {
    for lost in [&["region-0"][..], &["region-0", "region-1"]] {
        let share = share_while_leases_last(lost).await;
        assert!(share > 0.999, "{share} without {lost:?}");
    }
}

/// Clients that have all but stopped asking must not be the slower for it.
#[tokio::test(start_paused = true)]
async fn a_fleet_falls_quiet_in_a_stall_and_is_on_time_a_second_after_it() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.clients.truncate(CLIENTS / 2);
    for seconds in [3, 10, 30] {
        let calm = fleet.run(20, USUAL).await;
        fleet.stall(|_| true, seconds as u64);
        let end = fleet.run(seconds, USUAL).await.end;
        let after = fleet.recovery(1).await;
        let sent = fleet.sent(end - 1..end) as f64 / fleet.sent(calm.end - 1..calm.end) as f64;
        assert!(after > 0.999, "{after} after {seconds} s");
        assert!(sent < 3.0 / seconds as f64, "{sent} after {seconds} s");
    }
}

/// It takes over half of the nodes' time, so they have little for its dials.
#[tokio::test(start_paused = true)]
async fn a_fleet_near_the_capacity_is_on_time_a_second_after_a_stall() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    for seconds in [3, 10] {
        fleet.run(15, USUAL).await;
        fleet.stall(|_| true, seconds as u64);
        fleet.run(seconds, USUAL).await;
        let after = fleet.recovery(1).await;
        assert!(after > 0.999, "{after} after {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays late")]
async fn known_issue_near_the_capacity_a_long_stall_leaves_a_fleet_late_for_over_half_a_second() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.stall(|_| true, 10);
    fleet.run(10, USUAL).await;
    let late = fleet.stays_late_under(3000).await;
    assert!(late < AT_ONCE, "it stays late for {late:?}");
}

/// With a whole core for each node.
async fn small_fleet(nodes: u8) -> Fleet {
    let mut fleet = Fleet::sized(Udp::Open, 1, (nodes, 20));
    fleet.grow(CLIENTS / 6);
    fleet.run(20, USUAL).await;
    fleet
}

#[tokio::test(start_paused = true)]
async fn a_small_fleet_is_on_time_at_once_after_a_cut_that_its_leases_outlast() {
    let mut fleet = small_fleet(6).await;
    fleet.cut_for(3).await;
    let late = fleet.stays_late().await;
    assert!(late < AT_ONCE, "{late:?}");
}

#[tokio::test(start_paused = true)]
async fn a_small_fleet_is_mostly_on_time_at_once_after_a_cut_in_its_own_network() {
    let mut fleet = small_fleet(6).await;
    for seconds in [3, 8, 20] {
        fleet.cut_for(seconds).await;
        let first_second = fleet.run(1, USUAL).await;
        let share = fleet.share(first_second).await;
        assert!(share > 0.85, "{share} after {seconds} s");
        fleet.run(20, USUAL).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays late")]
async fn known_issue_a_few_of_a_small_fleet_are_slow_to_return_after_a_cut_that_outlasts_leases() {
    let mut fleet = small_fleet(6).await;
    for seconds in [8, 9, 20] {
        fleet.cut_for(seconds).await;
        let late = fleet.stays_late_under(1000).await;
        assert!(late < AT_ONCE, "it stays late for {late:?}");
        fleet.run(15, USUAL).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_fleet_is_on_time_within_a_second_of_its_only_nodes_restart() {
    let mut fleet = small_fleet(1).await;
    fleet.nodes[0].is_dead.store(true, Relaxed);
    fleet.run(12, USUAL).await;
    fleet.restart(&[0]);
    let late = fleet.stays_late().await;
    assert!(late < 2 * AT_ONCE, "{late:?}");
}

/// Its requests take every probe, so no ping tells it either.
#[tokio::test(start_paused = true)]
async fn a_client_that_misses_its_calls_back_learns_from_an_answer_that_its_nodes_serve() {
    for seed in 0..10 {
        let mut fleet = Fleet::sized(Udp::Open, seed, (3, 20));
        fleet.grow(20);
        fleet.run(20, 10).await;
        fleet.registry.is_up.send_replace(false);
        fleet.run(10, 10).await;
        (fleet.nodes.iter()).for_each(|it| it.loses_calls.store(true, Relaxed));
        fleet.registry.is_up.send_replace(true);
        let span = fleet.run(6, 10).await;
        let share = fleet.share(span.start + 2..span.end).await;
        assert_eq!(share, 1.0, "seed {seed}");
    }
}

/// It can't tell the cut from an overload, in which more probes would keep its nodes down.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays late")]
async fn known_issue_a_crowd_is_slow_to_return_after_a_cut_in_its_own_network() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    fleet.cut_for(8).await;
    let late = fleet.stays_late_under(7000).await;
    assert!(late < AT_ONCE, "it stays late for {late:?}");
}

/// It can't tell that from an overload either.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays late")]
async fn known_issue_a_crowd_is_slow_to_leave_blocked_udp() {
    let mut fleet = Fleet::sized(Udp::Open, 1, (3, 20));
    fleet.settle().await;
    fleet.lose(100);
    let late = fleet.stays_late().await;
    fleet.stays_late_under(7000).await;
    assert!(late < 4 * AT_ONCE, "it stays late for {late:?}");
}

/// As on hosts that lend a machine's cores to others.
#[tokio::test(start_paused = true)]
async fn nodes_that_each_stop_for_a_moment_every_few_seconds_make_next_to_nobody_late() {
    let mut fleet = Fleet::settled(Udp::Open).await;
    fleet.clients.truncate(CLIENTS / 3);
    let (nodes, mut rng) = (fleet.nodes.clone(), ChaCha8Rng::seed_from_u64(1));
    tokio::spawn(async move {
        loop {
            let stop = Duration::from_millis(rng.random_range(100..300));
            tokio::spawn(nodes[rng.random_range(0..nodes.len())].clone().stall(stop));
            sleep(Duration::from_millis(rng.random_range(300..700))).await;
        }
    });
    let span = fleet.run(30, 2).await;
    let share = fleet.share(span).await;
    assert!(share > 0.9999, "{share}");
}

/// Some clients then have no node that answers, at home or abroad.
async fn silence_a_third(udp: Udp) -> Fleet {
    let mut fleet = Fleet::sized(udp, 1, (12, 1));
    fleet.settle().await;
    let silent = ["node-0", "node-1", "node-2", "node-3"];
    fleet.stall(|entry| silent.contains(&&*entry.address), 100);
    fleet
}

#[tokio::test(start_paused = true)]
async fn clients_whose_own_nodes_fall_silent_together_find_others_in_time() {
    let late = silence_a_third(Udp::Open).await.stays_late().await;
    assert_eq!(late, Duration::ZERO);
}

/// They can't tap, so they take that for a stall of every node, which their dials would make worse.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "some are late")]
async fn known_issue_without_udp_clients_whose_own_nodes_fall_silent_are_slow_to_try_others() {
    let mut fleet = silence_a_third(Udp::Blocked).await;
    let late = fleet.stays_late_under(8000).await;
    fleet.stays_late_under(1).await;
    assert!(late.is_zero(), "some are late for {late:?}");
}

#[tokio::test(start_paused = true)]
async fn a_small_fleet_finds_the_last_node_of_its_region_in_time() {
    for seed in 1..=4 {
        let mut fleet = Fleet::sized(Udp::Open, seed, (15, 20));
        fleet.grow(CLIENTS / 6);
        fleet.run(20, USUAL).await;
        fleet.stall(|entry| entry.node.0[0] < 12, 100);
        assert_eq!(fleet.stays_late().await, Duration::ZERO, "seed {seed}");
    }
}
