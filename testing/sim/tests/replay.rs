//! In a process of its own, since `tracing` mutes the lines that an untraced thread reaches first.

use std::io::{Read, Seek};

use kedge_sim::{run, run_many, with_trace};
use tracing::Level;

#[test]
fn a_seed_replays_exactly() {
    let traced = |seed| {
        let mut file = tempfile::tempfile().unwrap();
        let report = with_trace(Level::DEBUG, file.try_clone().unwrap(), || run(seed));
        let mut trace = String::new();
        file.rewind().unwrap();
        file.read_to_string(&mut trace).unwrap();
        (report, trace)
    };
    let mut untraced = Vec::new();
    run_many(run, 0..8, 4, |report| untraced.push(report));
    for report in &untraced {
        let (first, second) = (traced(report.seed), traced(report.seed));
        assert!(first.1.contains("the faults stop") && first.1 == second.1);
        assert_eq!((&first.0, &second.0), (report, report));
    }
    assert_ne!(untraced[0].fingerprint, untraced[1].fingerprint);
}
