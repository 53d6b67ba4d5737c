//! The first seconds of a region's loss, for a small crowd on roomy networks.

use std::{ops::Range, time::Duration};

use kedge_core::timing::DERIVE_ON_TIME;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Distances, Fleet, ROUND, Regions, SECOND, Tunnel, Udp};

const CLIENTS: usize = 900;
const LOST: usize = 1;

impl Regions {
    /// It has made all its links while these regions were so much farther, each way.
    async fn made_behind(delay: Duration, regions: Range<usize>) -> Self {
        let fleet = Fleet::placed(Udp::Open, 1, (9, 20), Some(Distances::default()));
        let mut crowd = Self { fleet };
        crowd.fleet.nodes.iter().for_each(|it| it.confirm_in(ROUND));
        crowd.delay(delay, regions.clone());
        for _ in 0..CLIENTS {
            crowd.add_client();
            sleep(SECOND / 300).await;
        }
        sleep(10 * SECOND).await;
        crowd.delay(Duration::ZERO, regions);
        crowd
    }

    fn delay(&self, delay: Duration, regions: Range<usize>) {
        for node in regions.flat_map(|region| self.nodes_in(region)) {
            let mut tunnel = Tunnel::new(Duration::from_micros(10), SECOND);
            tunnel.delay = delay;
            *node.tunnel.lock().unwrap() = Some(tunnel);
        }
    }

    /// Each client of that region asks three times, 400 ms apart. Returns the waits in order.
    async fn waits(&self, reads: bool) -> Vec<Duration> {
        let mut waits = JoinSet::new();
        let clients = self.fleet.clients.iter().skip(LOST).step_by(3);
        for client in clients.cycle().take(CLIENTS) {
            let client = client.clone();
            waits.spawn(async move {
                let asked = Instant::now();
                match reads {
                    true => drop(client.get("name").await.unwrap()),
                    false => drop(client.derive("path", "", 32).await.unwrap()),
                }
                asked.elapsed()
            });
            sleep(SECOND * 6 / 5 / CLIENTS as u32).await;
        }
        let mut waits = waits.join_all().await;
        waits.sort();
        waits
    }

    async fn late_in_a_freeze(&self) -> usize {
        self.waits(false).await;
        self.freeze(LOST, 100 * SECOND);
        let waits = self.waits(false).await;
        waits.iter().filter(|it| **it > DERIVE_ON_TIME).count()
    }
}

#[tokio::test(start_paused = true)]
async fn no_derive_is_held_for_a_spare_that_was_timed_while_its_region_was_sick() {
    let crowd = Regions::made_behind(SECOND / 15, LOST..LOST + 1).await;
    assert_eq!(crowd.late_in_a_freeze().await, 0);
}

/// The near one then stops, so only a copy that left in time for the far one can help.
#[tokio::test(start_paused = true)]
async fn refuges_that_were_timed_in_a_rush_are_timed_again() {
    let crowd = Regions::made_behind(SECOND / 10, 0..3).await;
    sleep(35 * SECOND).await;
    crowd.waits(false).await;
    crowd.freeze(0, 100 * SECOND);
    crowd.freeze(LOST, 100 * SECOND);
    let waits = crowd.waits(false).await;
    let typical = waits[CLIENTS * 9 / 10];
    assert!(typical <= DERIVE_ON_TIME, "{typical:?}");
}

/// One slow round at home, a trip to the nearest region, and a round there.
#[tokio::test(start_paused = true)]
async fn a_read_leaves_a_region_that_is_cut_off_after_one_slow_round() {
    let crowd = Regions::made_behind(SECOND / 10, 0..3).await;
    sleep(35 * SECOND).await;
    crowd.cut_off(LOST, 100 * SECOND);
    let p99 = crowd.waits(true).await[CLIENTS * 99 / 100];
    assert!(p99 < SECOND / 2, "{p99:?}");
}
