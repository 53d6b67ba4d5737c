//! The same fleet with `lease-derives off`, so that each derive waits for a quorum of five replicas.

use std::time::Duration;

use super::{CLIENTS, RATE, Regions, SECOND, region_of, sum};

impl Regions {
    /// By region: a little over the round trip to its third replica.
    fn set_rounds(&self, rounds_ms: [u64; 3]) {
        for node in &self.fleet.nodes {
            node.confirm_in(Duration::from_millis(rounds_ms[region_of(&node.entry)]));
        }
    }
}

/// A client of the middle region can't know of its loss before a check is overdue, and is then too far from any
/// quorum. So each has a late derive or two.
#[tokio::test(start_paused = true)]
async fn a_check_is_not_taken_for_a_sick_node_and_a_frozen_region_still_is() {
    let mut regions = Regions::settled().await;
    regions.set_rounds([69, 69, 84]);
    (regions.fleet.nodes.iter()).for_each(|it| it.turn_leases_off());
    regions.run(10, 1.0).await;
    regions.packets();
    assert_eq!(sum(&regions.run(2, 1.0).await), 0);
    let each = f64::from(regions.packets()) / (4.0 * RATE);
    assert!(each < 2.6, "{each} packets");

    regions.freeze(0, 100 * SECOND);
    regions.set_rounds([0, 144, 144]);
    let late = regions.run(4, 1.0).await;
    assert!(sum(&late) < CLIENTS && late[3] < CLIENTS / 30, "{late:?}");
}
