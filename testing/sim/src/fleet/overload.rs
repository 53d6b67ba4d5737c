//! Overloads that outlast every lease, on machines whose network takes its time before any sieve.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use super::{Fleet, USUAL, Udp};

impl Fleet {
    /// It takes about half of the nodes' time.
    pub(super) async fn on_machines(udp: Udp, has_many_apps: bool) -> Self {
        let fleet = Self::settled(udp).await;
        fleet.charge_for_packets(has_many_apps);
        fleet
    }

    pub(super) fn charge_for_packets(&self, has_many_apps: bool) {
        for node in &self.nodes {
            node.pays_for_network.store(true, Relaxed);
            node.has_many_apps.store(has_many_apps, Relaxed);
        }
    }

    pub(super) fn sent(&self, span: Range<usize>) -> usize {
        self.datagrams[span].iter().sum()
    }

    /// The goodput in the first 10 s at so many times the capacity.
    async fn onset(&mut self, times: u32) -> f64 {
        self.run(15, USUAL).await;
        self.slow(2 * times);
        let onset = self.run(10, USUAL).await;
        self.slow(1);
        let goodput = self.share(onset).await * f64::from(times);
        println!("{times} times the capacity: at first a goodput of {goodput:.2}");
        goodput
    }

    /// Returns the share on time in its last 8 s, and the datagrams then for each one of a calm time.
    /// All must be on time again from `recovery` seconds after it.
    async fn overload(&mut self, slowness: u32, seconds: usize, recovery: usize) -> (f64, f64) {
        let calm = self.run(8, USUAL).await;
        assert!(
            self.share(calm.clone()).await > 0.999,
            "they carry this load"
        );
        self.slow(slowness);
        let end = self.run(seconds, USUAL).await.end;
        self.slow(1);
        let after = self.recovery(recovery).await;
        assert!(after > 0.999, "{after} after {slowness} times the work");
        let sent = self.sent(end - 8..end) as f64 / self.sent(calm) as f64;
        let share = self.share(end - 8..end).await;
        println!("{slowness} times the work: {share:.3} on time, {sent:.2} times the datagrams");
        (share, sent)
    }
}

#[tokio::test(start_paused = true)]
async fn at_one_and_a_half_times_the_capacity_most_of_the_goodput_stays() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    let (share, sent) = fleet.overload(3, 24, 2).await;
    assert!(share > 0.6 && sent < 1.0, "{share} on time, {sent} sent");
}

#[tokio::test(start_paused = true)]
async fn clients_that_nobody_answers_send_no_more_than_when_they_are_served() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    let (_, sent) = fleet.overload(12, 24, 2).await;
    assert!(sent < 1.0, "{sent}");
}

/// The fleet takes half of the nodes' time, so they could answer `2 / slowness` of its requests one by one.
#[tokio::test(start_paused = true)]
async fn at_three_and_five_times_the_capacity_goodput_stays_and_all_is_on_time_two_seconds_after() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    for (times, least) in [(3, 0.9), (5, 0.9)] {
        let (share, _) = fleet.overload(2 * times, 24, 2).await;
        let goodput = share * f64::from(times);
        println!("{times} times the capacity: a goodput of {goodput:.2}");
        assert!(goodput > least, "{goodput} at {times} times");
    }
}

#[tokio::test(start_paused = true)]
async fn goodput_stays_in_the_first_ten_seconds_of_an_overload_too() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    for (times, least) in [(3, 0.75), (5, 0.4)] {
        let goodput = fleet.onset(times).await;
        assert!(goodput > least, "{goodput} at {times} times");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "over a quarter of the goodput is lost")]
async fn known_issue_a_sudden_crowd_of_five_times_the_capacity_is_slow_to_be_told() {
    let goodput = Fleet::on_machines(Udp::Open, true).await.onset(5).await;
    assert!(goodput > 0.75, "over a quarter of the goodput is lost");
}

/// On thirty nodes of two cores each, of whose time they take half.
async fn a_quarter_of_a_million_clients() -> Fleet {
    let mut fleet = Fleet::sized(Udp::Open, 1, (30, 42));
    fleet.charge_for_packets(true);
    for _ in 0..20 {
        fleet.grow(12_500);
        fleet.run(1, 0).await;
    }
    fleet.run(20, 0).await;
    fleet
}

#[tokio::test(start_paused = true)]
#[ignore = "it takes over 7 GB and most of an hour"]
async fn a_quarter_of_a_million_clients_keep_their_goodput_at_three_times_the_capacity() {
    let mut fleet = a_quarter_of_a_million_clients().await;
    let (share, _) = fleet.overload(6, 16, 2).await;
    assert!(3.0 * share > 0.9, "{share}");
}

#[tokio::test(start_paused = true)]
#[ignore = "it takes over 7 GB and about an hour"]
async fn a_quarter_of_a_million_clients_come_back_from_an_outage() {
    let mut fleet = a_quarter_of_a_million_clients().await;
    fleet.lose_two_regions(12, 5).await;
}

#[tokio::test(start_paused = true)]
async fn one_apps_clients_keep_their_goodput_and_are_on_time_again_after_a_minutes_overload() {
    let mut fleet = Fleet::on_machines(Udp::Open, false).await;
    let (share, _) = fleet.overload(6, 60, 2).await;
    assert!(3.0 * share > 0.9, "{share}");
}

#[tokio::test(start_paused = true)]
async fn clients_on_streams_are_on_time_again_after_a_minutes_overload() {
    Fleet::on_machines(Udp::Blocked, true)
        .await
        .overload(12, 60, 10)
        .await;
}

/// Only sessions get pauses.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "most of the goodput is lost")]
async fn known_issue_clients_on_streams_lose_their_goodput_far_past_the_capacity() {
    let mut fleet = Fleet::on_machines(Udp::Blocked, true).await;
    let (share, _) = fleet.overload(12, 24, 10).await;
    assert!(6.0 * share > 0.5, "most of the goodput is lost");
}
