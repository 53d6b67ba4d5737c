//! A few seeds of random disasters. The scripts in `src/rollbacks` pin what each change of the protocol would move here.

use std::{collections::BTreeMap, num::NonZeroUsize};

use kedge_sim::{rollbacks, run_many};

/// Rarer events have scripts.
const KINDS: [&str; 7] = [
    "partings",
    "recoveries, plain",
    "recoveries with a shown loss",
    "admins replaced",
    "nodes added",
    "views saved after a cold start",
    "named keys' versions",
];
const BATCH: u64 = 20;

#[test]
fn no_rounds_of_rollbacks_break_a_promise() {
    let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut last, mut counts) = (None, BTreeMap::<String, u64>::new());
    // Only about one seed in 25 drops a member, so it may take several batches to see that.
    for first in (0..).step_by(BATCH as usize) {
        assert!(first < 10 * BATCH, "{counts:#?}");
        run_many(rollbacks::run, first..first + BATCH, threads.min(8), |it| {
            let seed = it.seed;
            assert_eq!(
                it.violation, None,
                "see `kedge-sim --rollbacks replay {seed}`"
            );
            for (name, count) in &it.counts {
                *counts.entry(name.clone()).or_default() += count;
            }
            last = Some(it);
        });
        let is_seen = |kind: &str| counts.get(kind) > Some(&0);
        assert!(KINDS.into_iter().all(is_seen), "{counts:#?}");
        if is_seen("silent members dropped") {
            break;
        }
    }
    let last = last.expect("some seeds ran");
    assert_eq!(rollbacks::run(last.seed), last);
}

#[test]
fn with_witnesses_only_a_shown_loss_excuses_an_older_answer() {
    let mut counts = BTreeMap::<String, u64>::new();
    run_many(rollbacks::run_with_witnesses, 0..12, 4, |it| {
        let seed = it.seed;
        assert_eq!(
            it.violation, None,
            "see `kedge-sim --rollbacks --witnesses replay {seed}`"
        );
        for (name, count) in it.counts {
            *counts.entry(name).or_default() += count;
        }
    });
    for kind in [
        "witnesses named",
        "witnesses replaced",
        "recoveries with a shown loss",
    ] {
        assert!(counts.contains_key(kind), "{counts:#?}");
    }
}
