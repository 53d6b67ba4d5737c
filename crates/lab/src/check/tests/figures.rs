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
fn an_outage_misses_expectations_unless_the_majority_was_down() {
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
        plain.waits_csv.contains("\n10,put,10,0,0,,,,0,0\n"),
        "{}",
        plain.waits_csv
    );

    let down = Span {
        from: START + 10 * SECOND,
        to: Some(START + 12 * SECOND),
    };
    let excused = report(
        records(),
        &Timeline {
            majority_down: vec![down],
            ..Timeline::default()
        },
        &expect,
    );
    assert_eq!(
        (excused.exit_code(), excused.figure("max_recovery_s")),
        (0, Some(3.0))
    );
    assert_eq!(excused.without_majority.requests, 70);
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
