//! Overloads that outlast every lease, on machines whose network takes its time before any sieve.

use std::{ops::Range, sync::atomic::Ordering::Relaxed};

use super::{Fleet, USUAL, Udp};

impl Fleet {
    /// It takes about half of the nodes' time.
    async fn on_machines(udp: Udp, has_many_apps: bool) -> Self {
        let fleet = Self::settled(udp).await;
        for node in &fleet.nodes {
            node.pays_for_network.store(true, Relaxed);
            node.has_many_apps.store(has_many_apps, Relaxed);
        }
        fleet
    }

    fn sent(&self, span: Range<usize>) -> usize {
        self.datagrams[span].iter().sum()
    }

    /// Returns the share on time in its last 8 s, and the datagrams then for each one of a calm time.
    async fn overload(&mut self, slowness: u32, seconds: usize) -> (f64, f64) {
        let calm = self.run(8, USUAL).await;
        assert!(
            self.share(calm.clone()).await > 0.999,
            "they carry this load"
        );
        self.slow(slowness);
        let end = self.run(seconds, USUAL).await.end;
        self.slow(1);
        let after = self.recovery(10).await;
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
    let (share, sent) = fleet.overload(3, 24).await;
    assert!(share > 0.45 && sent < 1.25, "{share} on time, {sent} sent");
}

#[tokio::test(start_paused = true)]
async fn clients_that_nobody_answers_send_no_more_than_when_they_are_served() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    let (_, sent) = fleet.overload(12, 24).await;
    assert!(sent < 1.1, "{sent}");
}

/// Receiving what the others ask takes the machines' whole time. The nodes could answer a third.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "most of the capacity is lost")]
async fn known_issue_at_three_times_the_capacity_little_is_on_time_until_the_load_falls() {
    let mut fleet = Fleet::on_machines(Udp::Open, true).await;
    let (share, _) = fleet.overload(6, 24).await;
    assert!(share > 0.25, "most of the capacity is lost: {share}");
}

#[tokio::test(start_paused = true)]
async fn one_apps_clients_are_on_time_again_after_a_minutes_overload() {
    Fleet::on_machines(Udp::Open, false)
        .await
        .overload(6, 60)
        .await;
}

#[tokio::test(start_paused = true)]
async fn clients_on_streams_are_on_time_again_after_a_minutes_overload() {
    Fleet::on_machines(Udp::Blocked, true)
        .await
        .overload(12, 60)
        .await;
}
