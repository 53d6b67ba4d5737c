//! Runs a few hundred seeds, and checks that the simulator does what it claims.

use std::{collections::BTreeMap, num::NonZeroUsize};

use kedge_sim::{
    run, run_many, run_with_batches,
    scale::{self, Absence, Shock},
};

#[test]
fn no_fault_shows_a_part_of_a_batch_or_applies_one_twice() {
    let mut batches = 0;
    run_many(run_with_batches, 0..60, 4, |report| {
        assert_eq!(report.violation, None, "seed {}", report.seed);
        batches += report.counts["batches"];
    });
    assert!(batches > 1000, "{batches}");
}

#[test]
fn no_seed_breaks_a_promise_and_every_fault_strikes() {
    let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut failures, mut counts) = (Vec::new(), BTreeMap::<String, u64>::new());
    run_many(run, 0..300, threads.min(8), |report| {
        let seed = report.seed;
        failures.extend(report.violation.map(|it| format!("seed {seed}: {it}")));
        for (name, count) in report.counts {
            *counts.entry(name).or_default() += count;
        }
    });
    assert!(
        failures.is_empty(),
        "see `kedge-sim replay SEED`:\n{}",
        failures.join("\n")
    );

    let kinds = |prefix| counts.keys().filter(|it| it.starts_with(prefix)).count();
    assert_eq!((kinds("fault"), kinds("disaster")), (30, 6), "{counts:#?}");
    assert_eq!(kinds("mistake"), 7, "{counts:#?}");
    assert!(counts["losses agreed"] > 0 && counts["library results"] > 3000);
    assert!(counts["members dropped"] > 20, "{counts:#?}");
    assert!(counts["losses in sequence"] > 50, "{counts:#?}");
    assert!(counts["answers"] > 30_000, "{counts:#?}");
    assert!(counts["loans"] > 500, "{counts:#?}");
    assert!(counts["forged secrets"] > 0 && counts["revocations"] > 0);
    assert_eq!(counts["harmed majorities"], 0);
    // About one seed in 70 restarts everything while a retired member has its slot.
    assert!(counts["retired members excused"] <= 15, "{counts:#?}");
    assert_eq!(
        counts["doubts overruled"], 0,
        "a recovery asked for --accept-loss, which about one seed in 100,000 has reason to"
    );
}

#[test]
fn p7_traffic_does_not_grow_with_the_cluster() {
    let [small, large] = [20, 60].map(|nodes| scale::steady(nodes, 200, 0).unwrap());
    assert!(large.busiest_bytes_per_write < 1.5 * small.busiest_bytes_per_write);
    for cluster in [small, large] {
        let median = cluster.idle.median_node;
        assert!(median.bytes_out + median.bytes_in < 5000.0, "{cluster}");
        assert!(cluster.rival_claims_wiped > 0, "{cluster}");
    }
}

#[test]
fn p6_a_storm_of_joins_swamps_nobody() {
    let storm = scale::join_storm(60, 140, 100, 0).unwrap();
    assert!(storm.largest_share <= 0.1, "{storm}");
    assert!(storm.all_hold_secret.as_secs() < 10, "{storm}");
    assert!(storm.all_serving.as_secs() < 30, "{storm}");
    assert!(storm.longest_write_gap.as_secs() < 1, "{storm}");
}

#[test]
fn catching_up_is_bound_by_bytes_and_not_by_round_trips() {
    // Whether the blocks are still kept decides between a replay and a copy.
    for (shock, history_mib) in [
        (Shock::Region, 64),
        (Shock::Region, 1),
        (Shock::Majority, 64),
        (Shock::Wipe, 64),
    ] {
        let absence = Absence {
            shock,
            nodes: 12,
            secrets: 1000,
            missed: 8000,
            history_mib,
            ocean_mbit: None,
            seed: 0,
        };
        let back = scale::catch_up(absence).unwrap();
        let is_copied = shock == Shock::Wipe || history_mib == 1;
        assert_eq!(back.pieces > 0, is_copied, "{absence:?}: {back}");
        assert!(
            back.all_serving.max(back.writes_back).as_secs() < 3,
            "{absence:?}: {back}"
        );
        assert!(back.received_bytes < 20_000_000, "{absence:?}: {back}");
    }
}
