//! The least wait before a key is destroyed, rotations on a period, and deleted secrets that are kept for a time.

use kedge_core::{
    audit::{Verb, WriteRecord},
    named::{DEFAULT_WAIT_SECONDS, KeyRefusal},
    policy::LeastWait,
    query::{Found, Query, Values},
    revise::MAX_KEPT,
};

use super::*;

const DAY_S: u32 = 86_400;

impl Scene {
    pub(super) fn set_safeguards(&mut self, least_wait_s: u32, keep_deleted_s: u32) {
        let quota = Quota {
            min_destroy_wait_s: LeastWait(least_wait_s),
            keep_deleted_s,
            ..Quota::of_new_app()
        };
        let change = PolicyChange::App(self.caller.app.clone(), quota);
        self.script.change_policy(change);
        self.confirm();
    }

    fn with_key() -> Self {
        let mut scene = Self::new();
        scene.done(key(KeyChange::Create(Default::default())));
        scene
    }

    /// All but its newest version are retired.
    fn with_full_key() -> Self {
        let mut scene = Self::with_key();
        for _ in 0..9 {
            scene.forward((0..MAX_KEPT / 9).map(|_| key(KeyChange::Rotate)));
            scene.run();
        }
        scene.done(key(KeyChange::Retire(MAX_KEPT)));
        scene
    }

    /// By the audit trail.
    fn rotations_at(&mut self, time_ms: u64) -> usize {
        self.set_time(time_ms);
        let blocks = [self.run(), self.run()].concat();
        let records = blocks.iter().flat_map(|it| WriteRecord::all(it.audit()));
        records
            .filter(|it| it.verb == Verb::Key(KeyChange::Rotate))
            .count()
    }

    fn done(&mut self, write: Write) -> u64 {
        self.write(write).into_result().unwrap()
    }

    fn has_history(&mut self, values: Values) -> bool {
        let name = "db".into();
        let found = self
            .permit()
            .query(&self.caller, &Query::History { name, values });
        found.unwrap() != Found::History(None)
    }

    fn gives(&mut self, which: Which) -> bool {
        self.permit().get(&self.caller, "db", which).is_ok()
    }
}

fn key(change: KeyChange) -> Write {
    Write::new("key", Action::Key(change), Condition::Always)
}

fn always(action: Action) -> Write {
    Write::new("db", action, Condition::Always)
}

#[test]
fn no_key_is_destroyed_sooner_than_its_apps_least_wait() {
    let mut scene = Scene::with_key();
    let too_short = Outcome::KeyRefused(KeyRefusal::WaitTooShort(DAY_S));
    assert_eq!(scene.write(key(KeyChange::Destroy(DAY_S - 1))), too_short);
    scene.set_safeguards(30 * DAY_S, 0);
    scene.done(key(KeyChange::Destroy(DEFAULT_WAIT_SECONDS)));
    scene.set_clocks(START + 29 * DAY);
    let too_early = Outcome::KeyRefused(KeyRefusal::TooEarly);
    assert_eq!(scene.write(key(KeyChange::Confirm)), too_early);
    scene.set_clocks(START + 31 * DAY);
    scene.done(key(KeyChange::Confirm));
}

#[test]
fn no_writer_dates_a_destruction_before_an_outage() {
    let mut scene = Scene::with_key();
    scene.now = Some(Span {
        earliest_ms: START,
        latest_ms: START + 2 * DAY,
    });
    scene.confirm();
    assert_eq!(
        scene.write(key(KeyChange::Destroy(DAY_S))),
        Outcome::TimeInDoubt
    );
    scene.clock_ms = Some(START + 2 * DAY);
    scene.done(key(KeyChange::Destroy(DAY_S)));
}

#[test]
fn rotations_push_out_no_version_before_the_least_wait() {
    let mut scene = Scene::with_full_key();
    let refused = Outcome::KeyRefused(KeyRefusal::TooManyVersions);
    assert_eq!(scene.write(key(KeyChange::Rotate)), refused);
    scene.set_time(START + 2 * DAY);
    assert_eq!(scene.write(key(KeyChange::Rotate)), refused);
    scene.set_clocks(START + 2 * DAY);
    scene.done(key(KeyChange::Rotate));
}

#[test]
fn a_kept_secret_is_gone_to_reads_and_writes_until_it_is_undeleted() {
    for delete in [Action::Delete, Action::Revise(Revise::Purge)] {
        let mut scene = Scene::new();
        scene.set_safeguards(DAY_S, DAY_S);
        let first = Which::Version(scene.done(put("db", None)));
        scene.done(put("db", None));
        scene.forward([always(delete)]);
        assert_eq!(changes(&scene.run()), [("db", false)]);
        assert!(!scene.gives(Which::Current) && !scene.gives(first));
        assert!(!scene.has_history(Values::All) && scene.has_history(Values::Writers));
        assert_eq!(scene.write(always(Action::Delete)), Outcome::NotFound);
        for revise in [Revise::Purge, Revise::Delete(Some(vec![1, 2]))] {
            assert_eq!(scene.done(always(Action::Revise(revise))), 0);
        }
        scene.forward([always(Action::Revise(Revise::Undelete(vec![2])))]);
        assert_eq!(changes(&scene.run()), [("db", true)]);
        scene.set_clocks(START + 2 * DAY);
        scene.done(put("other", None));
        assert!(scene.gives(Which::Current) && !scene.gives(first));
        scene.done(always(Action::Revise(Revise::Undelete(vec![1]))));
        assert!(scene.gives(first));
    }
}

#[test]
fn a_new_secret_of_that_name_keeps_the_old_values_hidden() {
    let mut scene = Scene::new();
    scene.set_safeguards(DAY_S, DAY_S);
    let first = Which::Version(scene.done(put("db", None)));
    scene.done(put("db", None));
    scene.done(always(Action::Delete));
    let (value, follows) = ("value".into(), Some(0));
    scene.done(always(Action::Revise(Revise::Add { value, follows })));
    assert!(scene.gives(Which::Current) && !scene.gives(first));
    scene.done(always(Action::Revise(Revise::Undelete(vec![1]))));
    assert!(scene.gives(first));
}

#[test]
fn a_kept_secret_is_erased_only_once_both_clocks_have_passed_its_time() {
    let mut scene = Scene::new();
    scene.set_safeguards(DAY_S, 2 * DAY_S);
    scene.done(put("db", None));
    scene.done(always(Action::Delete));
    for (days, clock_days, is_kept) in [(1, 1, true), (3, 1, true), (3, 3, false)] {
        scene.set_time(START + days * DAY);
        scene.clock_ms = Some(START + clock_days * DAY);
        scene.forward([put("other", None)]);
        assert_eq!(
            changes(&[scene.run(), scene.run()].concat()),
            [("other", true)]
        );
        assert_eq!(scene.has_history(Values::Writers), is_kept);
    }
}

#[test]
fn a_key_rotates_once_when_its_period_has_passed_unless_it_is_disabled() {
    let mut scene = Scene::with_key();
    scene.done(key(KeyChange::RotateEvery(2 * DAY_S)));
    for (days, rotations) in [(1, 0), (9, 1), (10, 0), (12, 1)] {
        assert_eq!(scene.rotations_at(START + days * DAY), rotations, "{days}");
    }
    scene.done(key(KeyChange::Disable));
    assert_eq!(scene.rotations_at(START + 20 * DAY), 0);
    scene.forward([key(KeyChange::Enable)]);
    assert_eq!(scene.rotations_at(START + 21 * DAY), 1);
    scene.done(key(KeyChange::RotateEvery(0)));
    assert_eq!(scene.rotations_at(START + 30 * DAY), 0);
}

#[test]
fn the_schedule_drops_a_version_only_once_a_writer_has_told_the_time() {
    let mut scene = Scene::with_full_key();
    scene.done(key(KeyChange::RotateEvery(DAY_S)));
    assert_eq!(scene.rotations_at(START + 2 * DAY), 0);
    scene.clock_ms = Some(START + 2 * DAY);
    scene.done(put("db", None));
    assert_eq!(scene.rotations_at(START + 2 * DAY + 120_000), 1);
}

#[test]
fn a_kept_secret_outlasts_the_lifetime_of_one_that_took_its_name() {
    let delete = || always(Action::Delete);
    for (before, after) in [
        (put("other", None), put("other", None)),
        (put("other", None), put("db", None)),
        (put("other", None), delete()),
        (delete(), put("other", None)),
    ] {
        // An hour later, a write lets expired secrets be erased.
        for later_ms in [60_000, DAY] {
            let mut scene = Scene::new();
            scene.set_safeguards(DAY_S, 7 * DAY_S);
            let first = Which::Version(scene.done(put("db", None)));
            for write in [delete(), put("db", Some(5)), before.clone()] {
                scene.done(write);
            }
            assert!(!scene.has_at(START + later_ms, "db"));
            scene.write(after.clone());
            scene.run();
            assert!(scene.has_history(Values::Writers));
            scene.done(always(Action::Revise(Revise::Undelete(vec![1]))));
            assert!(scene.gives(first));
        }
    }
}

#[test]
fn no_writers_dates_push_out_a_version_after_an_outage() {
    let mut scene = Scene::with_full_key();
    scene.done(key(KeyChange::Retire(0)));
    scene.now = Some(Span {
        earliest_ms: START,
        latest_ms: START + 2 * DAY,
    });
    scene.confirm();
    scene.done(key(KeyChange::Retire(MAX_KEPT)));
    scene.clock_ms = Some(START + 2 * DAY);
    let refused = Outcome::KeyRefused(KeyRefusal::TooManyVersions);
    assert_eq!(scene.write(key(KeyChange::Rotate)), refused);
    scene.now = None;
    scene.set_clocks(START + 2 * DAY);
    assert_eq!(scene.write(key(KeyChange::Rotate)), refused);
}

#[test]
fn the_schedule_goes_by_a_writers_latest_time() {
    let mut scene = Scene::with_full_key();
    scene.set_safeguards(60, 0);
    scene.done(key(KeyChange::RotateEvery(120)));
    assert_eq!(scene.rotations_at(START + 300_000), 0);
    scene.clock_ms = Some(START + 300_000);
    scene.done(put("db", None));
    assert_eq!(scene.rotations_at(START + 420_000), 1);
}
