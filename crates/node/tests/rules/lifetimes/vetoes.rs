//! A client's clock may veto an answer about a lifetime, and never decides one.

use kedge_core::{
    error::{Error, Reason},
    named::KeyRefusal,
    query::{Found, Query, Selection, Values},
};

use super::*;

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;
/// Of the secret in [`with_a_lock`], give or take a few seconds.
const END: u64 = START + HOUR;
const VETOED: Result<bool, Option<Reason>> = Err(Some(Reason::ClocksDisagree));

fn with_a_lock(time_ms: u64) -> (Scene, u64) {
    let mut scene = Scene::new();
    scene.write(put("lasting", Some(200_000)));
    let version = scene.write(put("lock", Some(3600))).into_result().unwrap();
    scene.set_time(time_ms);
    (scene, version)
}

/// Whether the secret is there, on which every kind of read must agree.
fn finds(scene: &mut Scene, name: &str, clock_ms: Option<u64>) -> Result<bool, Option<Reason>> {
    let (permit, caller) = (scene.permit().dated(clock_ms), &caller());
    let ask = |query| {
        permit.query(caller, &query).map(|found| match found {
            Found::History(history) => history.is_some(),
            Found::Names(page) => !page.secrets.is_empty(),
            Found::Secrets(page) => !page.secrets.is_empty(),
            _ => unreachable!(),
        })
    };
    let found = [
        match permit.get(caller, name, Which::Current) {
            Err(error) if error.code == Code::NotFound => Ok(false),
            other => other.map(|_| true),
        },
        (permit.list(caller, name, None, 10)).map(|page| !page.secrets.is_empty()),
        ask(Query::History {
            name: name.into(),
            values: Values::All,
        }),
        ask(Query::Names {
            prefix: name.into(),
            after: None,
        }),
        ask(Query::Secrets(Selection::names([name]))),
        ask(Query::Secrets(Selection::prefix(name))),
    ];
    let why = |error: Error| {
        assert_eq!(error.code, Code::Unavailable);
        error.reason
    };
    let found = found.map(|it| it.map_err(why));
    assert_eq!(found, [found[0]; 6]);
    found[0]
}

#[test]
fn a_read_is_refused_only_if_a_secret_ends_between_two_clocks_that_are_far_apart() {
    for (time_ms, clock_ms, expected) in [
        (END + HOUR, Some(START), VETOED),
        (START + MINUTE, Some(END + HOUR), VETOED),
        (END + 40_000, Some(END - 40_000), VETOED),
        (END - 40_000, Some(END + 40_000), VETOED),
        (END + 20_000, Some(END - 20_000), Ok(false)),
        (END - 20_000, Some(END + 20_000), Ok(true)),
        (END + 2 * HOUR, Some(END + HOUR), Ok(false)),
        (START + MINUTE, Some(END - MINUTE), Ok(true)),
        (END + HOUR, None, Ok(false)),
    ] {
        let (mut scene, _) = with_a_lock(time_ms);
        // Before and after the sequencer has come to it.
        for _ in 0..2 {
            assert_eq!(
                finds(&mut scene, "lock", clock_ms),
                expected,
                "{time_ms} {clock_ms:?}"
            );
            assert_eq!(finds(&mut scene, "lasting", clock_ms), Ok(true));
            scene.run();
        }
    }
}

#[test]
fn a_secret_that_a_correction_is_about_to_bring_back_is_not_called_missing() {
    let (mut scene, _) = with_a_lock(END + HOUR);
    scene.run();
    scene.script.begin_term(SEQUENCER);
    scene.set_time(START + MINUTE);
    assert_eq!(finds(&mut scene, "lock", Some(START + MINUTE)), Err(None));
}

#[test]
fn no_write_is_decided_by_a_lifetime_that_its_writers_clock_disputes() {
    for (time_ms, clock_ms) in [(END + HOUR, START), (START + MINUTE, END + HOUR)] {
        let (mut scene, version) = with_a_lock(time_ms);
        scene.clock_ms = Some(clock_ms);
        let when = |condition| Write {
            condition,
            ..put("lock", None)
        };
        let always = |action| Write::new("lock", action, Condition::Always);
        for write in [
            when(Condition::Absent),
            when(Condition::Present),
            when(Condition::Version(version)),
            when(Condition::NoneOf([version, 0, 0, 0])),
            keyed("once", when(Condition::Absent)),
            put("lock", None),
            always(Action::Delete),
            always(Action::Revise(Revise::Purge)),
        ] {
            assert_eq!(scene.write(write), Outcome::TimeInDoubt);
        }
        assert!(scene.has_at(START + 2 * MINUTE, "lock"));

        // The refusal has not used up the key.
        scene.set_time(END + HOUR);
        scene.clock_ms = Some(END + HOUR);
        scene
            .write(keyed("once", when(Condition::Absent)))
            .into_result()
            .unwrap();
    }
}

#[test]
fn a_put_that_depends_on_no_lifetime_is_done_whatever_the_clocks() {
    for (time_ms, clock_ms) in [(END + HOUR, START), (START + MINUTE, END + HOUR)] {
        let (mut scene, _) = with_a_lock(time_ms);
        scene.clock_ms = Some(clock_ms);
        for name in ["lasting", "new"] {
            scene.write(put(name, None)).into_result().unwrap();
            assert_eq!(finds(&mut scene, name, Some(clock_ms)), Ok(true));
        }
    }
}

#[test]
fn a_fast_writer_lengthens_no_lifetime_by_over_a_minute() {
    for (lead_ms, is_done) in [(MINUTE / 2, true), (2 * MINUTE, false), (DAY, false)] {
        for write in [put("token", Some(5)), keyed("once", put("token", Some(5)))] {
            let mut scene = Scene::new();
            scene.clock_ms = Some(START + lead_ms);
            assert_eq!(scene.write(write) != Outcome::TimeInDoubt, is_done);
            scene.set_time(START + MINUTE);
            assert_eq!(finds(&mut scene, "token", None), Ok(false));
        }
    }
}

#[test]
fn nothing_begins_to_last_under_a_date_that_is_older_than_its_retries_may_be() {
    let change = |it| Write::new("key", Action::Key(it), Condition::Always);
    for write in [put("token", Some(5)), change(KeyChange::Destroy(86_400))] {
        for (age_ms, is_keyed, is_done) in [
            (MINUTE / 2, false, true),
            (2 * MINUTE, false, false),
            (14 * MINUTE, true, true),
            (16 * MINUTE, true, false),
        ] {
            let mut scene = Scene::new();
            scene.write(change(KeyChange::Create(Default::default())));
            scene.set_time(START + age_ms);
            let outcome = scene.write(Write {
                idempotency_key: is_keyed.then(|| "once".into()),
                ..write.clone()
            });
            assert_eq!(outcome.into_result().is_ok(), is_done);
            assert_eq!(outcome == Outcome::TimeInDoubt, !is_done);
        }
    }
}

#[test]
fn neither_clock_alone_ends_a_keys_wait() {
    let expected = Outcome::KeyRefused(KeyRefusal::TooEarly);
    for (time_ms, clock_ms) in [(END + HOUR, START), (START + MINUTE, END + HOUR)] {
        let mut scene = Scene::new();
        let change = |it| Write::new("key", Action::Key(it), Condition::Always);
        scene.write(change(KeyChange::Create(Default::default())));
        scene.set_safeguards(3600, 0);
        scene.write(change(KeyChange::Destroy(3600)));
        scene.set_time(time_ms);
        scene.clock_ms = Some(clock_ms);
        assert_eq!(scene.write(change(KeyChange::Confirm)), expected);
    }
}

#[test]
fn the_servers_clocks_alone_free_no_idempotency_key_for_another_write() {
    let mut scene = Scene::new();
    scene.write(keyed("once", put("first", None)));
    scene.set_time(START + HOUR);
    assert_eq!(
        scene.write(keyed("once", put("second", None))),
        Outcome::TimeInDoubt
    );
    scene.clock_ms = Some(START + HOUR);
    scene
        .write(keyed("once", put("second", None)))
        .into_result()
        .unwrap();
}

#[test]
fn a_keyed_write_takes_no_lock_that_only_the_servers_clocks_have_ended() {
    let (mut scene, _) = with_a_lock(END + 5 * MINUTE);
    scene.clock_ms = Some(END - 5 * MINUTE);
    let write = Write {
        condition: Condition::Absent,
        ..keyed("once", put("lock", None))
    };
    assert_eq!(scene.write(write.clone()), Outcome::TimeInDoubt);
}

/// A limit: see docs/internals/time.md. It has the same bytes as a timely repeat under right clocks, which must apply.
#[test]
#[should_panic(expected = "it outlives its ttl")]
fn known_issue_a_keyed_put_with_only_a_date_can_begin_its_lifetime_minutes_ahead() {
    let mut scene = Scene::new();
    scene.set_time(START + 10 * MINUTE);
    scene.write(keyed("once", put("token", Some(5))));
    scene.set_time(START + 2 * MINUTE);
    let found = finds(&mut scene, "token", Some(START + 2 * MINUTE));
    assert!(found != Ok(true), "it outlives its ttl");
}
