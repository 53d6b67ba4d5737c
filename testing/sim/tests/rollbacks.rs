//! A few seeds of random disasters. The scripts in `src/rollbacks` pin what each change of the protocol would move here.

use std::{collections::BTreeMap, num::NonZeroUsize};

use kedge_sim::{rollbacks, run_many};

#[test]
fn no_rounds_of_rollbacks_break_a_promise() {
    let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (mut reports, mut counts) = (Vec::new(), BTreeMap::<String, u64>::new());
    run_many(rollbacks::run, 0..20, threads.min(8), |it| reports.push(it));
    for report in &reports {
        let seed = report.seed;
        assert_eq!(
            report.violation, None,
            "see `kedge-sim --rollbacks replay {seed}`"
        );
        for (name, count) in &report.counts {
            *counts.entry(name.clone()).or_default() += count;
        }
    }
    // Rarer events have scripts.
    for kind in [
        "partings",
        "recoveries, plain",
        "recoveries with a shown loss",
        "admins replaced",
        "nodes added",
        "silent members dropped",
        "views saved after a cold start",
        "named keys' versions",
    ] {
        assert!(counts.get(kind) > Some(&0), "{counts:#?}");
    }
    assert_eq!(rollbacks::run(reports[0].seed), reports[0]);
}
