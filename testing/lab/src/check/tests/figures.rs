//! The figures in a report, and the expectations that bound them.

use super::*;

#[test]
fn a_window_counts_only_its_own_requests_and_outage() {
    let answer = |turn| match turn {
        100..150 => Answer::Refused,
        _ => written(turn + 1),
    };
    let records = (0..200).map(|turn| at(turn * 100, 50, put(turn), answer(turn)));
    let window = |from, to| crate::timeline::Window {
        what: String::new(),
        from: START + from * SECOND,
        to: START + to * SECOND,
    };
    let timeline = Timeline {
        windows: vec![window(0, 8), window(8, 20)],
        ..Timeline::default()
    };
    let windows = report(records, &timeline, &[]).windows;
    let puts = |window: &super::WindowSummary| {
        let puts = window
            .classes
            .iter()
            .find(|row| row.class == "put")
            .unwrap();
        (puts.requests, puts.answered, window.write_outage_s)
    };
    assert_eq!(puts(&windows[0]), (80, 80, Some(0.05)));
    assert_eq!(puts(&windows[1]), (120, 70, Some(5.05)));
}

#[test]
fn a_starting_clients_derive_has_the_usual_deadline_and_is_counted_apart_too() {
    let derive = |(stage, wait_ms)| {
        let (path, context) = (0, 0);
        let record = at(
            0,
            wait_ms,
            Request::Derive { path, context },
            Answer::Key([0; 8]),
        );
        Record { stage, ..record }
    };
    let stages = [Stage::Measured, Stage::Starting];
    let records = stages.into_iter().flat_map(|it| [(it, 250), (it, 251)]);
    let row = &report(records.map(derive), &Timeline::default(), &[]).classes[0];
    assert_eq!((row.requests, row.on_time, row.late_starting), (4, 2, 1));
}

#[test]
fn an_outage_counts_in_full_and_only_its_time_without_a_majority_is_unavoidable() {
    let answer = |turn| {
        if (100..150).contains(&turn) {
            Answer::Refused
        } else {
            written(turn + 1)
        }
    };
    let records = || (0..200).map(|turn| at(turn * 100, 50, put(turn), answer(turn)));
    let expect = [
        ("min_on_time_share", 0.99),
        ("max_write_outage_s", 2.5),
        ("max_recovery_s", 30.0),
    ];

    let plain = report(records(), &Timeline::default(), &expect);
    assert_eq!(
        (plain.exit_code(), plain.figure("min_on_time_share")),
        (2, Some(0.75))
    );
    assert_eq!(
        (
            plain.figure("max_write_outage_s"),
            plain.figure("max_refused_share")
        ),
        (Some(5.05), Some(0.25))
    );
    assert!(
        plain.waits_csv.contains("\n10,put,10,0,0,,,,0,0,0,0\n"),
        "{}",
        plain.waits_csv
    );

    let down = Span {
        from: START + 10 * SECOND,
        to: Some(START + 12 * SECOND),
    };
    let explained = report(
        records(),
        &Timeline {
            majority_down: vec![down],
            ..Timeline::default()
        },
        &expect,
    );
    assert_eq!((explained.exit_code(), explained.late), (2, 50));
    assert_eq!(explained.avoidable_late, 30);
    let figures = [
        "min_on_time_share",
        "max_avoidable_late_share",
        "put_p99_ms",
        "max_write_outage_s",
        "max_recovery_s",
    ];
    assert_eq!(
        figures.map(|name| explained.figure(name).unwrap()),
        [0.75, 0.15, 2000.0, 3.05, 3.0]
    );
}

#[test]
fn a_leased_derive_is_avoidable_until_its_lease_ends_or_no_node_runs() {
    let avoidable = |second: u64, stage, all_nodes_down: &[Span]| {
        let derive = Request::Derive {
            path: 0,
            context: 0,
        };
        let record = Record {
            stage,
            ..at(second * 1000, 5, derive, Answer::Refused)
        };
        let timeline = Timeline {
            majority_down: vec![Span {
                from: START,
                to: Some(START + 20 * SECOND),
            }],
            all_nodes_down: all_nodes_down.into(),
            ..Timeline::default()
        };
        report([record], &timeline, &[]).avoidable_late == 1
    };
    assert!(avoidable(7, Stage::Measured, &[]));
    assert!(!avoidable(9, Stage::Measured, &[]));
    assert!(avoidable(20, Stage::Measured, &[]));
    assert!(!avoidable(7, Stage::Starting, &[]));
    assert!(!avoidable(
        7,
        Stage::Measured,
        &[Span {
            from: START,
            to: None
        }]
    ));
}

#[test]
fn a_fault_shows_how_long_requests_stayed_late_and_when_its_nodes_served() {
    let answer = |turn| match turn {
        100..=135 | 190 => Answer::Refused,
        _ => written(turn + 1),
    };
    let records = (0..200).map(|turn| at(turn * 100, 50, put(turn), answer(turn)));
    let timeline = Timeline {
        faults: vec![crate::timeline::Struck {
            what: "pause".into(),
            victims: Vec::new(),
            from: START + 10 * SECOND,
            to: START + 12 * SECOND,
            served: vec![("a".into(), Some(START + 13 * SECOND)), ("b".into(), None)],
        }],
        ..Timeline::default()
    };
    let fault = &report(records, &timeline, &[]).faults[0];
    let [late] = &fault.late[..] else {
        panic!("{fault}")
    };
    assert_eq!((late.during, late.after, late.stayed_late_s), (20, 17, 1.5));
    assert_eq!(fault.write_pause_s, Some(3.65));
    assert_eq!(
        fault.served_after_s,
        [("a".into(), 1.0), ("b".into(), f64::INFINITY)]
    );
}

#[test]
fn a_late_derive_is_answered_but_not_on_time() {
    let late = at(
        0,
        300,
        Request::Derive {
            path: 0,
            context: 0,
        },
        Answer::Key([0; 8]),
    );
    let report = report([late], &Timeline::default(), &[("derive_p99_ms", 80.0)]);
    assert_eq!(
        (
            report.figure("min_on_time_share"),
            report.figure("max_refused_share")
        ),
        (Some(0.0), Some(0.0))
    );
    assert_eq!(report.exit_code(), 2);
}

#[test]
fn a_report_tells_kinds_of_client_apart_and_says_when_the_load_lagged() {
    use crate::record::ClientKind::{Library, Plain};
    let derive = |(client, lag_ms, wait_ms): (_, u32, _)| {
        let (path, context) = (0, 0);
        let record = at(
            0,
            wait_ms,
            Request::Derive { path, context },
            Answer::Key([0; 8]),
        );
        Record {
            client,
            lag: lag_ms * 1000,
            ..record
        }
    };
    let text =
        |requests: [_; 2]| report(requests.map(derive), &Timeline::default(), &[]).to_string();
    let slow_server = text([(Library, 100, 200), (Plain, 1, 300)]);
    assert!(slow_server.contains("Library clients: 100.00000% on time"));
    assert!(slow_server.contains("Plain clients: 0.00000% on time"));
    assert!(!slow_server.contains("LAG"));
    assert!(text([(Library, 100, 300), (Plain, 1, 300)]).contains("LAG DECIDED 1 of"));
}

#[test]
fn machines_that_disagree_on_a_target_still_give_a_report() {
    let seen = |victim: &str| Timeline {
        faults: vec![crate::timeline::Struck {
            what: "kill sequencer".into(),
            victims: vec![victim.into()],
            from: START,
            to: START + SECOND,
            served: Vec::new(),
        }],
        ..Timeline::default()
    };
    let mut timeline = seen("node-1");
    timeline.merge(seen("node-2"));
    let report = report([at(0, 50, put(0), written(1))], &timeline, &[]);
    assert!(report.faults[0].what.contains("disagreed"));
}

#[test]
fn late_requests_are_sorted_by_whose_they_were_and_what_went_on() {
    let refused = [20, 101, 102, 118, 135];
    let record = |turn| match refused.contains(&turn) {
        true => at(turn * 100, 50, put(turn), Answer::Refused),
        false => at(turn * 100, 50, put(turn), written(turn + 1)),
    };
    let mut records = Vec::from_iter((0..200).map(record));
    records[118].stage = Stage::Starting;
    let (from, to) = (START + 10 * SECOND, START + 12 * SECOND);
    let timeline = Timeline {
        faults: vec![crate::timeline::Struck {
            what: "pause".into(),
            victims: Vec::new(),
            from,
            to,
            served: Vec::new(),
        }],
        queues: vec![Span { from, to: Some(to) }],
        ..Timeline::default()
    };
    let report = report(records, &timeline, &[]);
    let causes = (report.causes.iter()).map(|it| (it.clients, it.when, it.late, it.with_queue));
    let expected = [
        ("settled", "before any fault", 1, 0),
        ("settled", "as a fault began", 2, 2),
        ("settled", "after a fault", 1, 0),
        ("new", "during a fault", 1, 1),
    ];
    assert_eq!(Vec::from_iter(causes), expected);
    assert_eq!(report.back_on_time_s, Some(2.0));
}

#[test]
fn a_stall_of_the_load_sets_apart_only_the_requests_whose_allowed_time_it_took() {
    let mut checker = Checker {
        stalls: crate::load::Stalls(vec![(START + SECOND, START + SECOND + 300_000)]),
        ..Checker::default()
    };
    // The first was late before the stall began. It touched the next two, of which one was on time.
    for (ms, wait_ms) in [(500, 900), (900, 5), (1000, 305), (1290, 15), (2000, 5)] {
        let (path, context) = (0, 0);
        let derive = Request::Derive { path, context };
        checker.add(at(ms, wait_ms, derive, Answer::Key([1; 8])));
    }
    let report = checker.report(&Timeline::default(), &BTreeMap::new());
    assert_eq!(report.figure("min_on_time_share"), Some(0.6));
    assert_eq!((report.late, report.late_with_lagging_load), (2, 1));
    assert_eq!(report.requests_with_lagging_load, 2);
    let others = report.on_time_share_without_lagging_load.unwrap();
    assert!((others - 2.0 / 3.0).abs() < 1e-9, "{others}");
}
