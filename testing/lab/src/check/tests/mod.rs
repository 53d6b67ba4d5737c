//! Each check passes what a correct server can answer, and fails what it cannot.

mod figures;

use kedge_core::ids::NodeId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::record::{Condition, Page, SECOND};
use crate::timeline::Revocation;
use crate::value::Content;

const START: Micros = 1000 * SECOND;
const GET: Request = Request::Get {
    key: 0,
    previous: false,
};
const PREVIOUS: Request = Request::Get {
    key: 0,
    previous: true,
};
const DELETE: Request = Request::Delete {
    key: 0,
    condition: Condition::None,
};
const LIST: Request = Request::List { from: 0 };

fn put(write: u64) -> Request {
    put_if(write, Condition::None)
}

fn put_if(write: u64, condition: Condition) -> Request {
    Request::Put {
        key: 0,
        write,
        condition,
    }
}

fn written(version: u64) -> Answer {
    Answer::Written { version }
}

fn value(version: u64, write: u64) -> Answer {
    Answer::Value {
        version,
        content: Content::Write(write),
    }
}

fn page(entries: &[(u32, u64)], version: u64) -> Answer {
    Answer::Page(Box::new(Page {
        entries: entries.to_vec(),
        more: false,
        version,
    }))
}

fn at(ms: u64, wait_ms: u32, request: Request, answer: Answer) -> Record {
    Record {
        due: START + ms * 1000,
        lag: 0,
        stalled: 0,
        wait: wait_ms * 1000,
        stage: Stage::Measured,
        client: crate::record::ClientKind::Library,
        app: 0,
        region: 0,
        node: 0,
        request,
        answer,
    }
}

fn report(
    records: impl IntoIterator<Item = Record>,
    timeline: &Timeline,
    expect: &[(&str, f64)],
) -> Report {
    let mut checker = Checker::default();
    records.into_iter().for_each(|record| checker.add(record));
    checker.report(
        timeline,
        &expect
            .iter()
            .map(|&(name, bound)| (name.into(), bound))
            .collect(),
    )
}

fn broken(records: impl IntoIterator<Item = Record>) -> Vec<Promise> {
    let report = report(records, &Timeline::default(), &[]);
    assert_eq!(report.undecided_secrets, 0);
    report
        .violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

/// The promises broken by a put of version 1 followed by these requests, one after another.
fn after_a_put(steps: &[(Request, Answer)]) -> Vec<Promise> {
    let steps = [(put(1), written(1))]
        .into_iter()
        .chain(steps.iter().cloned());
    broken(
        steps
            .zip(0..)
            .map(|((request, answer), turn)| at(turn * 10, 5, request, answer)),
    )
}

#[test]
fn wrong_histories_break_the_promise_of_saved_writes() {
    let cases: &[(&str, &[(Request, Answer)])] = &[
        ("stale read", &[(put(2), written(2)), (GET, value(1, 1))]),
        ("lost write", &[(GET, Answer::NotFound)]),
        (
            "back from the dead",
            &[(DELETE, written(2)), (GET, value(1, 1))],
        ),
        (
            "version fell across a delete",
            &[(DELETE, written(5)), (put(2), written(3))],
        ),
        ("version reused", &[(put(2), written(1))]),
        ("wrong value", &[(put(2), written(2)), (GET, value(2, 1))]),
        (
            "refused yet applied",
            &[(put(2), Answer::Refused), (GET, value(2, 2))],
        ),
        (
            "applied twice",
            &[
                (put(2), Answer::Unknown),
                (GET, value(2, 2)),
                (GET, value(3, 2)),
            ],
        ),
        (
            "read from the future",
            &[(GET, value(2, 2)), (put(2), Answer::Unknown)],
        ),
        (
            "unknown write undone",
            &[
                (put(2), Answer::Unknown),
                (GET, value(2, 2)),
                (GET, value(1, 1)),
            ],
        ),
        (
            "stale condition held",
            &[
                (put(2), written(2)),
                (put_if(3, Condition::Version(1)), written(3)),
            ],
        ),
        (
            "true condition failed",
            &[(put_if(2, Condition::Version(1)), Answer::Mismatch)],
        ),
        (
            "created twice",
            &[(put_if(2, Condition::Absent), written(2))],
        ),
        (
            "create failed",
            &[
                (DELETE, written(2)),
                (put_if(2, Condition::Absent), Answer::Mismatch),
            ],
        ),
        (
            "previous lost",
            &[(put(2), written(2)), (PREVIOUS, Answer::NotFound)],
        ),
        (
            "previous too old",
            &[
                (put(2), written(2)),
                (put(3), written(3)),
                (PREVIOUS, value(1, 1)),
            ],
        ),
        (
            "previous kept",
            &[
                (put(2), written(2)),
                (DELETE, written(3)),
                (PREVIOUS, value(1, 1)),
            ],
        ),
        ("list misses a name", &[(LIST, page(&[], 0))]),
        (
            "list shows a deleted name",
            &[(DELETE, written(2)), (LIST, page(&[(0, 1)], 1))],
        ),
        ("list invents a name", &[(LIST, page(&[(0, 1), (7, 2)], 2))]),
        ("list repeats a name", &[(LIST, page(&[(0, 1), (0, 1)], 1))]),
        (
            "watch would miss a write",
            &[(LIST, page(&[(0, 1)], 2)), (put(2), written(2))],
        ),
        (
            "one delete, twice",
            &[
                (DELETE, Answer::Unknown),
                (GET, Answer::NotFound),
                (put(2), written(3)),
                (GET, Answer::NotFound),
            ],
        ),
    ];
    for (name, steps) in cases {
        assert_eq!(after_a_put(steps), [Promise::Saved], "{name}");
    }
}

#[test]
fn a_write_of_unknown_outcome_may_apply_late_or_never() {
    let unknown_put = (put(2), Answer::Unknown);
    assert_eq!(after_a_put(&[unknown_put.clone(), (GET, value(1, 1))]), []);
    assert_eq!(
        after_a_put(&[
            unknown_put.clone(),
            (put(3), written(2)),
            (GET, value(3, 2))
        ]),
        []
    );
    assert_eq!(
        after_a_put(&[unknown_put.clone(), (LIST, page(&[(0, 2)], 2))]),
        []
    );
    assert_eq!(
        after_a_put(&[
            unknown_put,
            (put_if(3, Condition::Version(1)), Answer::Mismatch)
        ]),
        []
    );
    assert_eq!(
        after_a_put(&[
            (DELETE, Answer::Unknown),
            (GET, value(1, 1)),
            (GET, Answer::NotFound)
        ]),
        []
    );
}

#[test]
fn foreign_and_garbled_values_are_caught() {
    let read = |content| {
        after_a_put(&[(
            GET,
            Answer::Value {
                version: 1,
                content,
            },
        )])
    };
    assert_eq!(read(Content::OtherApp(3)), [Promise::Isolation]);
    assert_eq!(read(Content::Garbage), [Promise::Refuse]);
    assert_eq!(
        after_a_put(&[(put(2), Answer::Mismatch)]),
        [Promise::Refuse]
    );
}

#[test]
fn a_key_on_which_every_node_agrees_is_still_checked_against_the_master_secret() {
    let reference = Reference::new(&[1; 32]);
    let violations = |secret: Reference| {
        let key = crate::value::fingerprint(&secret.derive("app-0", "lab/3", "7"));
        let request = Request::Derive {
            path: 3,
            context: 7,
        };
        let mut checker = Checker::new(Some(reference.clone()), 0);
        checker.add(at(0, 1, request, Answer::Key(key.to_le_bytes())));
        checker
            .report(&Timeline::default(), &BTreeMap::new())
            .violation_count
    };
    assert_eq!(violations(reference.clone()), 0);
    assert_eq!(violations(Reference::new(&[2; 32])), 1);
}

#[test]
fn each_derive_has_exactly_one_key_of_its_own() {
    let derive = |app, path, key| Record {
        app,
        ..at(
            0,
            1,
            Request::Derive { path, context: 0 },
            Answer::Key([key; 8]),
        )
    };
    assert_eq!(
        broken([
            derive(0, 0, 1),
            derive(0, 0, 1),
            derive(0, 1, 2),
            derive(1, 0, 3)
        ]),
        []
    );
    assert_eq!(
        broken([derive(0, 0, 1), derive(0, 0, 2)]),
        [Promise::SameKey]
    );
    assert_eq!(
        broken([derive(0, 0, 1), derive(1, 0, 1)]),
        [Promise::Isolation]
    );
}

/// What clients of a correct server record for one hot key, with hundreds of requests in flight during a stall.
fn hot_key(seed: u64, requests: u64) -> Vec<Record> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut current, mut previous, mut last_seen) = (None, None, 0);
    let mut records = Vec::new();
    for turn in 1..=requests {
        let stalled = turn % 5000 > 4500;
        let spread = if stalled { 900 } else { 60 };
        let (before, after) = (rng.random_range(1..spread), rng.random_range(1..spread));
        let request = match rng.random_range(0..200) {
            0..12 => put(turn),
            12..15 if last_seen > 0 => put_if(turn, Condition::Version(last_seen)),
            15 => put_if(turn, Condition::Absent),
            16..18 => DELETE,
            18..20 => PREVIOUS,
            20 => LIST,
            _ => GET,
        };
        let found =
            |slot: Option<u64>| slot.map_or(Answer::NotFound, |version| value(version, version));
        let unknown = stalled && request.is_write() && rng.random_bool(0.5);
        let answer = match request {
            _ if unknown && rng.random_bool(0.5) => Answer::Unknown,
            Request::Put {
                condition: Condition::Version(wanted),
                ..
            } if current != Some(wanted) => Answer::Mismatch,
            Request::Put {
                condition: Condition::Absent,
                ..
            } if current.is_some() => Answer::Mismatch,
            Request::Put { .. } | Request::Delete { .. } => {
                (current, previous) = if request == DELETE {
                    (None, None)
                } else {
                    (Some(turn), current)
                };
                if unknown {
                    Answer::Unknown
                } else {
                    written(turn)
                }
            }
            PREVIOUS => found(previous),
            LIST => page(current.map(|version| (0, version)).as_slice(), turn),
            _ => {
                last_seen = current.unwrap_or(last_seen);
                found(current)
            }
        };
        records.push(at(
            1000 + turn * 4 - before,
            (before + after) as u32,
            request,
            answer,
        ));
    }
    records
}

#[test]
fn a_correct_server_passes_on_a_hot_key() {
    for seed in 0..8 {
        assert_eq!(broken(hot_key(seed, 60_000)), [], "seed {seed}");
    }
}

#[test]
fn one_wrong_answer_on_a_hot_key_is_found() {
    for wrong in [value(0, 0), Answer::NotFound] {
        let mut records = hot_key(1, 60_000);
        // Two reads of one version, one after the other, with the wrong answer between them.
        let same = |pair: &(&Record, &Record)| {
            pair.0.request == GET && matches!(pair.0.answer, Answer::Value { .. })
        };
        let apart = |pair: &(&Record, &Record)| {
            pair.0.answer == pair.1.answer && pair.0.ended() + 3000 < pair.1.due
        };
        let pairs = records[31_000..].iter().zip(&records[31_020..]);
        let (first, _) = pairs
            .filter(same)
            .filter(|pair| pair.1.request == GET)
            .find(apart)
            .unwrap();
        let old = records
            .iter()
            .find(|record| matches!(record.answer, Answer::Value { .. }))
            .unwrap();
        let answer = if wrong == Answer::NotFound {
            wrong
        } else {
            old.answer.clone()
        };
        records.push(Record {
            due: first.ended() + 1000,
            wait: 1000,
            answer,
            ..first.clone()
        });
        assert_eq!(broken(records), [Promise::Saved]);
    }
}

#[test]
fn a_revoked_node_must_fall_silent_within_ten_seconds() {
    let run = |answered_ms, sent_s| {
        let revocation = Revocation {
            node: NodeId([1; 16]),
            last_served: 0,
            acknowledged: START,
            last_sent_to: START + sent_s * SECOND,
        };
        let record = Record {
            node: node_tag(NodeId([1; 16])),
            ..at(answered_ms, 0, GET, Answer::NotFound)
        };
        let report = report(
            [record],
            &Timeline {
                revocations: vec![revocation],
                ..Timeline::default()
            },
            &[],
        );
        (report.exit_code(), report.figure("max_revocation_s"))
    };
    assert_eq!(
        [run(3000, 1), run(11_000, 1), run(0, 12)],
        [(0, Some(3.0)), (1, Some(11.0)), (1, Some(12.0))]
    );
}

#[test]
fn only_the_loads_own_stall_excuses_a_revoked_nodes_slow_answer() {
    let exit_code = |sent_ms, stalled_ms: u32| {
        let revocation = Revocation {
            node: NodeId([1; 16]),
            last_served: 0,
            acknowledged: START,
            last_sent_to: START,
        };
        let record = Record {
            node: node_tag(revocation.node),
            stalled: stalled_ms * 1000,
            ..at(sent_ms, 6000, GET, Answer::NotFound)
        };
        let timeline = Timeline {
            revocations: vec![revocation],
            ..Timeline::default()
        };
        report([record], &timeline, &[]).exit_code()
    };
    assert_eq!(exit_code(7000, 5500), 0);
    assert_eq!(
        [
            exit_code(7000, 0),
            exit_code(7000, 2000),
            exit_code(10_500, 7000)
        ],
        [1; 3]
    );
}
