//! Lifetimes and idempotency keys, under a cluster time that hosts control.

mod bin;
mod restores;
mod safeguards;
mod secret;
mod stages;
mod tails;
mod vetoes;

use std::sync::Arc;

use kedge_core::{
    clock::Span,
    error::Code,
    log::{Block, Effect},
    named::KeyChange,
    policy::{Caller, PolicyChange, Quota},
    revise::{Revise, SettingsChange},
    session::{Confirmed, ToNode, ToRegistry},
    view::{Change, Slot, SlotState},
    write::{Action, Condition, Outcome, Write, WriteId},
};
use kedge_node::{
    ClientWrite, Event, Forwarded, HashedWrite, Message, Output, Permit, Reply, Request,
};
use kedge_store::{Tuning, Which};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use kedge_testkit::script::*;

const START: u64 = 1_800_000_000_000;
const DAY: u64 = 86_400_000;

pub struct Scene {
    pub script: Script,
    caller: Caller,
    /// What the writer says the time is.
    clock_ms: Option<u64>,
    /// What the registry says while it is in doubt.
    now: Option<Span>,
    rng: ChaCha20Rng,
}

impl Scene {
    pub fn new() -> Self {
        Self::of(Script::sequencing())
    }

    pub fn of(script: Script) -> Self {
        let mut scene = Self {
            script,
            caller: caller(),
            clock_ms: Some(START),
            now: None,
            rng: ChaCha20Rng::seed_from_u64(0),
        };
        scene.set_time(START);
        scene
    }

    fn set_time(&mut self, time_ms: u64) {
        self.script.stamp.time_ms = time_ms;
        self.confirm();
    }

    fn confirm(&mut self) {
        let id = self.script.await_round();
        let (now, confirmed) = (self.now, self.script.confirmed(id));
        self.script.answer(Confirmed { now, ..confirmed });
    }

    pub fn forward(&mut self, writes: impl IntoIterator<Item = Write>) {
        let (birth, term) = (self.script.stamp.head.height, self.script.stamp.term);
        let hash = |bytes: &[u8]| secret().digest_key().value_hash(bytes);
        let forward = |write: Write| Forwarded {
            ticket: 0,
            job: Some(ClientWrite {
                caller: Arc::new(self.caller.clone()),
                id: WriteId::new(birth, self.clock_ms, &mut self.rng),
                hashed: Arc::new(HashedWrite {
                    request_hash: hash(&kedge_core::wire::encode(&write)),
                    value_hash: hash(write.action.value().map_or(&[], |it| it)),
                    generated: None,
                    write,
                }),
            }),
        };
        let writes = writes.into_iter().map(forward).collect();
        (self.script).hear(
            self.script.process(OTHER),
            Message::Forward { term, writes },
        );
    }

    /// Anchors whatever the node makes for a second, and returns what it applied.
    pub fn run(&mut self) -> Vec<Block> {
        let script = &mut self.script;
        for _ in 0..20 {
            script.pass(5 * MOMENT);
            (script.last_block().iter()).for_each(|block| script.anchor(block));
            script.stamp.time_ms += 1;
            script.tell(ToNode::Notice(script.stamp));
        }
        self.confirm();
        let applied = self
            .script
            .outputs
            .extract_if(.., |it| matches!(it, Output::Applied(_)));
        let block = |output| match output {
            Output::Applied(block) => block,
            _ => unreachable!(),
        };
        applied.map(block).collect()
    }

    pub fn write(&mut self, write: Write) -> Outcome {
        self.forward([write]);
        let blocks = self.run();
        let mut receipts = blocks.iter().flat_map(Block::receipts);
        receipts.next().expect("it is decided").outcome
    }

    /// The date of the newest version that the write makes, if it is decided.
    fn date_of(&mut self, write: Write) -> Option<u64> {
        self.forward([write]);
        let blocks = self.run();
        let record = blocks.iter().flat_map(Block::effects).next()?.record()?;
        Some(1000 * u64::from(record.revisions.last()?.created_s))
    }

    /// The time on which the write's block rests, as the registry is told.
    fn basis_of(&mut self, write: Write) -> Option<u64> {
        self.run();
        self.script.outputs.clear();
        self.write(write);
        self.script.outputs.iter().find_map(|output| match output {
            Output::Registry {
                message:
                    ToRegistry::Carry {
                        lifetimes_from_ms, ..
                    },
                ..
            } => *lifetimes_from_ms,
            _ => None,
        })
    }

    fn permit(&mut self) -> Permit {
        self.script.handle(Event::Request(Request::Confirm {
            token: 0,
            read: true,
            nonces: None,
        }));
        self.confirm();
        let Some(Reply::Confirmed { result, .. }) = self.script.replies().last() else {
            panic!("no permit");
        };
        result.clone().unwrap()
    }

    /// The names that a list gives, each of which a get finds too.
    fn names(&mut self, known: &[&str]) -> Vec<String> {
        let permit = self.permit();
        let page = permit.list(&self.caller, "", None, 1000).unwrap();
        let names: Vec<_> = page.secrets.into_iter().map(|(name, _)| name).collect();
        for name in known {
            let is_found = permit.get(&self.caller, name, Which::Current).is_ok();
            assert_eq!(is_found, names.iter().any(|it| it == name));
        }
        names
    }
}

fn put(name: &str, ttl_seconds: Option<u32>) -> Write {
    let value = "value".into();
    Write::new(name, Action::Put { value, ttl_seconds }, Condition::Always)
}

fn keyed(key: &str, write: Write) -> Write {
    Write {
        idempotency_key: Some(key.into()),
        ..write
    }
}

/// Enough that an older key may go.
fn newer_keys() -> impl Iterator<Item = Write> {
    (0..Tuning::tiny().kept_keys).map(|n| keyed(&format!("newer-{n}"), put("name", None)))
}

/// What a watch would report.
fn changes(blocks: &[Block]) -> Vec<(&str, bool)> {
    let effects = blocks.iter().flat_map(Block::effects);
    (effects.filter_map(|it| Some((&*it.key().name, it.leaves_secret()?)))).collect()
}

fn erased(blocks: &[Block]) -> Vec<&str> {
    let effects = blocks.iter().flat_map(Block::effects);
    let erasures = effects.filter(|it| !matches!(it, Effect::Put { .. }));
    erasures.map(|it| &*it.key().name).collect()
}

#[test]
fn short_disks_erase_expired_secrets_early_once_a_writers_clock_agrees() {
    const SHORT: u64 = 12_000;
    let is_erased = |room, clock_ms| {
        let mut scene = Scene::new();
        for (name, bytes, ttl_seconds) in [("kept", 50_000, None), ("token", 10_000, Some(1))] {
            let value = vec![0; bytes].into();
            scene.write(Write::new(
                name,
                Action::Put { value, ttl_seconds },
                Condition::Always,
            ));
        }
        scene.set_time(START + 20_000);
        scene.run();
        scene.clock_ms = Some(clock_ms);
        (0..3).any(|_| {
            for seat in [OTHER, SEQUENCER] {
                (scene.script).hear(scene.script.process(seat), Message::Room(room));
            }
            scene.script.pass(11 * MOMENT);
            scene.forward([put("next", None)]);
            erased(&scene.run()) == ["token"]
        })
    };
    assert!(is_erased(SHORT, START + 20_000));
    assert!(!is_erased(0, START + 20_000), "it would not help");
    assert!(!is_erased(1 << 20, START + 20_000));
    assert!(!is_erased(SHORT, START));
}

#[test]
fn a_write_that_short_disks_refused_passes_once_other_secrets_have_expired() {
    let mut scene = Scene::new();
    let token = |name: &str| {
        let (value, ttl_seconds) = (vec![0; 50_000].into(), Some(45));
        Write::new(name, Action::Put { value, ttl_seconds }, Condition::Always)
    };
    scene.write(token("first"));
    let try_another = |scene: &mut Scene| {
        for seat in [OTHER, SEQUENCER] {
            (scene.script).hear(scene.script.process(seat), Message::Room(12_000));
        }
        scene.script.pass(11 * MOMENT);
        scene.write(put("second", None))
    };
    assert!((0..3).all(|_| try_another(&mut scene) == Outcome::DisksFull));
    scene.set_time(START + 60_000);
    scene.clock_ms = Some(START + 60_000);
    assert!((0..3).any(|_| matches!(try_another(&mut scene), Outcome::Done { .. })));
}

#[test]
fn expiries_slow_down_as_the_disks_fill_but_never_stop() {
    let mut scene = Scene::new();
    scene.forward((0..1000).map(|n| put(&n.to_string(), Some(10))));
    scene.run();
    let mut expire_with = |room| {
        for seat in [OTHER, SEQUENCER] {
            (scene.script).hear(scene.script.process(seat), Message::Room(room));
        }
        scene.script.pass(11 * MOMENT);
        scene.set_time(scene.script.stamp.time_ms + 30_000);
        changes(&scene.run()).len()
    };
    let on_full_disks = expire_with(0);
    assert!((1..50).contains(&on_full_disks), "{on_full_disks}");
    assert_eq!(expire_with(8 << 20), 1000 - on_full_disks);
}

/// Makes this many keyed deletes of a name that is gone, on full disks.
fn delete_nothing(scene: &mut Scene, count: u64) {
    for seat in [OTHER, SEQUENCER] {
        (scene.script).hear(scene.script.process(seat), Message::Room(0));
    }
    scene.script.pass(11 * MOMENT);
    let delete = Write::new("gone", Action::Delete, Condition::Always);
    let time_ms = scene.script.stamp.time_ms;
    scene.clock_ms = Some(time_ms);
    scene.forward((0..count).map(|n| keyed(&format!("{time_ms}-{n}"), delete.clone())));
    let blocks = scene.run();
    let answered = blocks
        .iter()
        .flat_map(Block::receipts)
        .filter(|it| it.outcome == Outcome::NotFound);
    assert_eq!(answered.count() as u64, count, "a delete is refused");
}

#[test]
fn full_disks_take_keyed_deletes_of_nothing_as_fast_as_their_keys_end() {
    let mut scene = Scene::new();
    scene.write(put("name", None));
    for _ in 0..12 {
        delete_nothing(&mut scene, 10_000);
        scene.set_time(scene.script.stamp.time_ms + 300_000);
    }
}

/// A known issue: see docs/reference/known-issues.md. Each needs its key stored.
#[test]
#[should_panic(expected = "a delete is refused")]
fn known_issue_a_flood_of_keyed_deletes_of_nothing_is_refused_on_full_disks() {
    let mut scene = Scene::new();
    scene.write(put("name", None));
    (0..12).for_each(|_| delete_nothing(&mut scene, 10_000));
}

#[test]
fn full_disks_hold_up_no_revival() {
    let mut scene = Scene::new();
    scene.forward((0..1000).map(|n| put(&n.to_string(), Some(3600))));
    scene.run();
    scene.set_time(START + DAY);
    assert_eq!(changes(&scene.run()).len(), 1000);
    for seat in [OTHER, SEQUENCER] {
        (scene.script).hear(scene.script.process(seat), Message::Room(0));
    }
    scene.script.pass(11 * MOMENT);
    scene.set_time(START + 10_000);
    assert_eq!(changes(&scene.run()).len(), 1000);
}

#[test]
fn time_that_is_pushed_ahead_erases_nothing() {
    for clock_ms in [Some(START), None] {
        let mut scene = Scene::new();
        scene.clock_ms = clock_ms;
        scene.write(put("token", Some(3600)));
        let first = scene.write(keyed("once", put("name", None)));

        scene.set_time(START + 31 * DAY);
        assert_eq!(changes(&scene.run()), [("token", false)]);
        scene.write(put("name", None));
        assert_eq!(scene.names(&["token"]), ["name"]);
        assert_eq!(scene.write(keyed("once", put("name", None))), first);

        scene.set_time(START + 10_000);
        assert_eq!(changes(&scene.run()), [("token", true)]);
        assert_eq!(scene.names(&["token"]), ["name", "token"]);
    }
}

#[test]
fn a_writers_clock_erases_what_has_ended_in_its_own_app_and_watchers_hear_nothing() {
    let mut scene = Scene::new();
    let other = Caller {
        app: "other".parse().unwrap(),
        ..caller()
    };
    (scene.script).change_policy(PolicyChange::App(other.app.clone(), Quota::default()));
    scene.script.confirm();
    scene.write(keyed("once", put("brief", Some(60))));
    scene.write(put("lasting", Some(200_000)));
    scene.forward(newer_keys());
    scene.run();
    scene.set_time(START + DAY);

    (scene.caller, scene.clock_ms) = (other, Some(START + 365 * DAY));
    scene.forward([put("name", None)]);
    assert!(erased(&scene.run()).is_empty());

    scene.caller = caller();
    scene.forward([put("name", None)]);
    let blocks = scene.run();
    assert_eq!(erased(&blocks), ["brief"]);
    assert_eq!(changes(&blocks), [("name", true)]);

    scene.clock_ms = Some(START + 365 * DAY + 900_000);
    scene.forward([put("name", None)]);
    assert_eq!(erased(&scene.run())[..1], ["once"]);
}

#[test]
fn a_key_that_began_while_time_was_held_back_lasts_by_its_writers_clock() {
    // Without a `Date` of its own, it has only those of its app's later writes.
    for clock_ms in [Some(START + 41 * DAY), None] {
        let mut scene = Scene::new();
        scene.clock_ms = clock_ms;
        let first = scene.write(keyed("once", put("name", None)));
        scene.clock_ms = Some(START + 41 * DAY);
        scene.set_time(START + 41 * DAY);
        scene.forward(newer_keys());
        scene.run();
        scene.write(put("name", None));
        scene.write(put("name", None));
        scene.clock_ms = clock_ms;
        assert_eq!(scene.write(keyed("once", put("name", None))), first);
    }
}

#[test]
fn expired_secrets_free_their_quota_and_give_way_oldest_first_by_their_writers_clock() {
    let mut scene = Scene::new();
    let quota = Quota {
        secrets: 2,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    scene.write(put("newer", Some(120)));
    scene.write(put("older", Some(60)));
    assert_eq!(scene.write(put("third", None)), Outcome::QuotaExceeded);
    scene.set_time(START + DAY);
    scene.run();
    scene.forward([put("third", None)]);
    let blocks = scene.run();
    assert_eq!(changes(&blocks), [("third", true)]);
    assert!(erased(&blocks).is_empty());

    scene.clock_ms = Some(START + 200_000);
    scene.forward([put("third", None)]);
    assert_eq!(erased(&scene.run()), ["older"]);
}

#[test]
fn conditions_find_an_expired_secret_absent() {
    let mut scene = Scene::new();
    let when = |condition| Write {
        condition,
        ..put("lock", None)
    };
    let version = scene.write(put("lock", Some(60))).into_result().unwrap();
    scene.set_time(START + DAY);
    scene.clock_ms = Some(START + DAY);
    assert_eq!(
        scene.write(when(Condition::Version(version))),
        Outcome::VersionMismatch { current: None }
    );
    assert!(scene.write(when(Condition::Absent)).into_result().is_ok());
    assert_eq!(scene.names(&["lock"]), ["lock"]);
}

#[test]
fn reads_hide_a_secret_that_the_sequencer_has_not_come_to() {
    let mut scene = Scene::new();
    scene.write(put("token", Some(60)));
    scene.write(put("lasting", Some(200_000)));
    scene.script.begin_term(SEQUENCER);
    scene.set_time(START + DAY);
    assert_eq!(scene.names(&["token"]), ["lasting"]);
}

#[test]
fn a_write_that_finds_a_secret_alive_names_its_end_to_the_registry() {
    let mut scene = Scene::new();
    scene.write(put("lock", Some(60)));
    scene.set_time(START + 62_000);
    let named = scene.basis_of(put("lock", None));
    assert!((START + 60_000..START + 66_000).contains(&named.unwrap()));
}

#[test]
fn expiries_take_turns_by_app() {
    let mut scene = Scene::new();
    let other = Caller {
        app: "other".parse().unwrap(),
        ..caller()
    };
    (scene.script).change_policy(PolicyChange::App(other.app.clone(), Quota::default()));
    scene.script.confirm();
    for batch in 0..6 {
        scene.forward((0..1000).map(|n| put(&format!("{batch}/{n}"), Some(60))));
        scene.run();
    }
    scene.caller = other;
    scene.write(put("token", Some(120)));
    scene.set_time(START + DAY);
    let blocks = scene.run();
    let changes = changes(&blocks);
    assert!(changes.len() > 4000);
    assert!(changes[..2000].contains(&("token", false)));
}

#[test]
fn writers_that_tell_no_time_erase_nothing_and_get_no_more_lifetimes_once_the_room_is_used() {
    let mut scene = Scene::new();
    let quota = Quota {
        secrets: 2,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.clock_ms = None;
    for day in 1..=2 {
        scene.confirm();
        scene.forward(["a", "b"].map(|name| put(&format!("{name}{day}"), Some(60))));
        assert!(erased(&scene.run()).is_empty());
        scene.set_time(START + day * DAY);
        assert_eq!(changes(&scene.run()).len(), 2);
    }
    assert_eq!(scene.write(put("c", Some(60))), Outcome::QuotaExceeded);

    scene.clock_ms = Some(START + 2 * DAY);
    scene.write(put("lasting", None)).into_result().unwrap();
    scene.write(put("c", Some(60))).into_result().unwrap();
}

#[test]
fn a_plain_write_erases_no_key_and_no_secret_however_many_apps_share_the_cluster() {
    let mut scene = Scene::new();
    for number in 0..10_000 {
        let app = format!("app-{number}").parse().unwrap();
        (scene.script).change_policy(PolicyChange::App(app, Quota::default()));
    }
    scene.confirm();
    scene.forward((0..150).map(|n| keyed(&n.to_string(), put(&n.to_string(), Some(3600)))));
    scene.run();
    scene.set_time(START + DAY);
    scene.run();
    scene.clock_ms = None;
    scene.forward([put("unrelated", None)]);
    assert!(erased(&scene.run()).is_empty());
}

#[test]
fn a_lifetime_that_began_while_time_was_held_back_lasts_by_its_writers_clock() {
    let mut scene = Scene::new();
    scene.clock_ms = Some(START + 50_000);
    scene.write(put("token", Some(60)));
    scene.set_time(START + 50_000 + 60_000);
    assert!(changes(&scene.run()).is_empty());
    scene.set_time(START + 50_000 + 64_000);
    assert_eq!(changes(&scene.run()), [("token", false)]);
}

#[test]
fn a_write_waits_for_word_of_the_time_and_is_dated_by_it() {
    let mut scene = Scene::new();
    scene.run();
    scene.script.pass(5 * SECOND);
    (scene.script.last_block().iter()).for_each(|block| scene.script.anchor(block));
    scene.script.tell(ToNode::Notice(scene.script.stamp));
    assert_eq!(scene.date_of(put("name", None)), None);
    scene.set_time(START + DAY);
    let date_ms = scene.date_of(put("name", None)).unwrap();
    assert!((START + DAY..START + DAY + 2000).contains(&date_ms));
}

#[test]
fn a_write_is_not_dated_before_a_suspension() {
    for (slept_s, is_dated) in [(2, true), (5, false)] {
        let mut scene = Scene::new();
        scene.script.node.was_suspended(slept_s * SECOND);
        let date_ms = scene.date_of(put("name", None));
        assert_eq!(date_ms.is_some(), is_dated);
        assert!(date_ms.is_none_or(|it| it >= START + 1000 * u64::from(slept_s)));
    }
}

#[test]
fn word_of_the_time_that_was_asked_for_before_a_suspension_is_that_much_older() {
    let mut scene = Scene::new();
    let id = scene.script.await_round();
    scene.script.node.was_suspended(5 * SECOND);
    let confirmed = scene.script.confirmed(id);
    scene.script.answer(confirmed);
    assert_eq!(scene.date_of(put("name", None)), None);
}

#[test]
fn a_write_names_its_date_to_the_registry() {
    let mut scene = Scene::new();
    scene.write(put("first", None));
    let named = scene.basis_of(put("name", None));
    assert!((START..START + 6000).contains(&named.unwrap()));
}

#[test]
fn dates_do_not_fall_when_cluster_time_lags_what_the_node_had_reckoned() {
    let mut scene = Scene::new();
    scene.set_time(START + 1400);
    let first = scene.date_of(put("first", None)).unwrap();
    scene.set_time(START);
    assert_eq!(scene.date_of(put("second", None)), Some(first));
}

#[test]
fn versions_after_a_correction_do_not_inherit_the_wrong_date() {
    let mut scene = Scene::new();
    scene.set_time(START + DAY);
    scene.write(put("name", None));
    scene.set_time(START);
    assert!(scene.date_of(put("name", None)).unwrap() < START + 2000);
}

#[test]
fn what_ends_while_the_time_is_in_doubt_is_neither_served_nor_called_ended() {
    let mut scene = Scene::new();
    scene.write(put("brief", Some(60)));
    scene.write(put("lasting", Some(200_000)));
    scene.now = Some(Span {
        earliest_ms: START,
        latest_ms: START + DAY,
    });
    let permit = scene.permit();
    let get = |caller: &Caller, name| {
        permit
            .get(caller, name, Which::Current)
            .err()
            .map(|it| it.code)
    };
    assert_eq!(get(&caller(), "lasting"), None);
    assert_eq!(get(&caller(), "brief"), Some(Code::Unavailable));
    let listed = permit.list(&caller(), "", None, 10);
    assert_eq!(listed.unwrap_err().code, Code::Unavailable);
    let short = Caller {
        expires_ms: START + 60_000,
        ..caller()
    };
    assert_eq!(get(&short, "lasting"), Some(Code::Unavailable));
    assert_eq!(
        permit.keys(&short, 1).err().unwrap().code,
        Code::Unavailable
    );

    scene.clock_ms = None;
    assert_eq!(scene.date_of(put("brief", None)), None);
    let refusal = scene.script.node.gate().check_date(None).unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable);
    scene.clock_ms = Some(START + 5_000_000);
    assert_eq!(scene.write(put("brief", None)), Outcome::TimeInDoubt);
    assert_eq!(scene.date_of(put("name", None)), scene.clock_ms);
    scene.caller = short;
    assert_eq!(scene.date_of(put("name", None)), None);
    (scene.caller, scene.clock_ms) = (caller(), None);
    assert_eq!(scene.date_of(put("name", None)), None);

    scene.now = None;
    assert_eq!(scene.names(&["brief"]), ["brief", "lasting", "name"]);
}

#[test]
fn keys_that_began_while_time_was_ahead_go_once_their_app_has_seen_a_window_pass() {
    let mut scene = Scene::new();
    scene.set_time(START + 20 * DAY);
    for batch in 0..3 {
        scene.forward((0..1000).map(|n| keyed(&format!("{batch}/{n}"), put("name", None))));
        scene.run();
    }
    let mut erased_after = |minutes: u64| {
        scene.clock_ms = Some(START + minutes * 60_000);
        scene.set_time(START + minutes * 60_000);
        scene.forward([keyed(&minutes.to_string(), put("name", None))]);
        let blocks = [scene.run(), scene.run()].concat();
        erased(&blocks).len()
    };
    assert_eq!([0, 14, 15].map(&mut erased_after), [0, 0, 3000]);
}

#[test]
fn a_put_neither_erases_nor_shows_a_value_whose_end_its_writer_disputes() {
    for is_writer_right in [true, false] {
        let mut scene = Scene::new();
        scene.write(put("token", Some(3600)));
        scene.set_time(START + DAY);
        scene.run();
        assert_eq!(scene.write(put("token", None)), Outcome::TimeInDoubt);
        if is_writer_right {
            scene.set_time(START + 10_000);
            scene.run();
        } else {
            scene.clock_ms = Some(START + DAY);
            scene.write(put("token", None));
        }
        assert_eq!(scene.names(&["token"]), ["token"]);
        let previous = scene.permit().get(&caller(), "token", Which::Previous);
        assert_eq!(previous.unwrap_err().code, Code::NotFound);
    }
}

#[test]
fn vaults_writes_wait_for_a_secret_that_only_the_servers_clocks_have_ended() {
    let add = Revise::Add {
        value: "value".into(),
        follows: None,
    };
    let configure = Revise::Configure {
        change: SettingsChange::default(),
        labels: None,
        unchanged_since: None,
    };
    let hide = Revise::Delete(None);
    for revise in [configure, add, hide, Revise::Destroy(vec![1])] {
        let write = Write::new("token", Action::Revise(revise), Condition::Always);
        let mut scene = Scene::new();
        scene.write(put("token", Some(3600)));
        scene.set_time(START + DAY);
        scene.run();
        assert_eq!(scene.write(write.clone()), Outcome::TimeInDoubt);
        scene.set_time(START + 60_000);
        scene.run();
        assert_eq!(scene.names(&["token"]), ["token"]);

        scene.set_time(START + DAY);
        scene.run();
        scene.clock_ms = Some(START + DAY);
        assert!(scene.write(write).into_result().is_ok());
    }
}

#[test]
fn a_late_repeat_of_a_keyed_put_brings_back_no_value_that_has_expired() {
    let mut scene = Scene::new();
    scene.write(put("token", Some(70)));
    scene.set_time(START + 80_000);
    scene.run();
    scene.write(keyed("late", put("token", None)));
    let previous = scene.permit().get(&caller(), "token", Which::Previous);
    assert!(previous.is_err());
}

#[test]
fn a_node_without_news_gives_no_key_to_a_certificate_that_may_have_expired_since() {
    let mut scene = Scene::new();
    let gate = scene.script.node.gate();
    let code = |expires_ms| {
        let caller = Caller {
            expires_ms,
            ..caller()
        };
        gate.authorize_derives(&caller).err().map(|it| it.code)
    };
    assert_eq!(code(START + 2000), None);
    scene.script.pass(5 * SECOND);
    assert_eq!(code(START + 2000), Some(Code::Unavailable));
    assert_eq!(code(START + DAY), None);
}

#[test]
fn a_write_that_was_held_until_its_key_was_erased_is_refused_by_any_later_sequencer() {
    let mut scene = with_an_erased_key();
    scene.script.begin_term(ME);
    scene.run();
    assert!(
        scene
            .write(keyed("new", put("name", None)))
            .into_result()
            .is_ok()
    );
    scene.clock_ms = Some(START);
    assert_eq!(
        scene.write(keyed("once", put("name", None))),
        Outcome::IdTooOld
    );
}

/// A key from `START`, and its erasure 40 minutes later.
fn with_an_erased_key() -> Scene {
    let mut scene = Scene::new();
    scene.write(keyed("once", put("name", None)));
    scene.forward(newer_keys());
    scene.run();
    go_on_writing(&mut scene);
    scene
}

fn go_on_writing(scene: &mut Scene) {
    for minutes in [20, 40] {
        scene.clock_ms = Some(START + minutes * 60_000);
        scene.set_time(START + minutes * 60_000);
        scene.write(put("name", None));
    }
    scene.run();
}

#[test]
fn a_held_repeat_with_a_later_date_of_its_own_is_refused_too() {
    let mut scene = with_an_erased_key();
    for seconds in [5, 14 * 60] {
        scene.clock_ms = Some(START + seconds * 1000);
        let outcome = scene.write(keyed("once", put("name", None)));
        assert_eq!(outcome, Outcome::IdTooOld);
    }
}

#[test]
fn keyed_writes_go_on_after_the_time_is_set_back() {
    let mut scene = with_an_erased_key();
    scene.script.begin_term(ME);
    scene.clock_ms = Some(START - DAY);
    scene.set_time(START - DAY);
    scene.run();
    let outcome = scene.write(keyed("new", put("name", None)));
    assert!(outcome.into_result().is_ok());
}

#[test]
fn a_timely_repeat_is_refused_if_its_key_went_while_the_time_was_ahead() {
    let mut scene = with_an_erased_key();
    scene.set_time(START + 30_000);
    scene.run();
    scene.clock_ms = Some(START);
    let outcome = scene.write(keyed("once", put("name", None)));
    assert_eq!(outcome, Outcome::IdTooOld);
    scene.clock_ms = Some(START + 30_000);
    let outcome = scene.write(keyed("new", put("name", None)));
    assert!(outcome.into_result().is_ok());
}

#[test]
fn a_held_repeat_of_one_of_the_newest_keys_is_known_whatever_its_date() {
    let late = |minutes: u64| Some(START + minutes * 60_000);
    for (first_ms, again_ms) in [(None, None), (late(0), late(16)), (late(0), late(40))] {
        let mut scene = Scene::new();
        scene.clock_ms = first_ms;
        let first = scene.write(keyed("once", put("name", None)));
        go_on_writing(&mut scene);
        scene.script.begin_term(ME);
        scene.clock_ms = again_ms;
        assert_eq!(scene.write(keyed("once", put("name", None))), first);
    }
}

/// A write-off may be of an outage, so it must not cost the key.
#[test]
fn a_key_whose_answer_is_lost_gives_up_only_that_answer_once_it_has_ended() {
    let mut scene = Scene::new();
    // As the only member, it needs nobody's word to write a value off.
    let joiner = Slot {
        state: SlotState::Joining,
        ..Slot::clone(&scene.script.view.slots[&OTHER])
    };
    scene.script.change(Change::Slot(OTHER, joiner.into()));
    scene.script.change(Change::Vacate(SEQUENCER));
    scene.confirm();
    scene.write(keyed("once", put("name", None)));
    for name in scene.script.disk.contents().keys() {
        if name.starts_with("log") {
            scene.script.disk.edit(name, |bytes| bytes[8..].fill(0));
        }
    }
    (0..15).for_each(|_| drop(scene.run()));
    let mut changed_after = |minutes: u64| {
        scene.clock_ms = Some(START + minutes * 60_000);
        scene.set_time(START + minutes * 60_000);
        scene.script.begin_term(ME);
        scene.forward([put("other", None)]);
        let blocks = [scene.run(), scene.run()].concat();
        let effects = blocks.iter().flat_map(Block::effects);
        let of_key = effects.filter(|it| &*it.key().name == "once");
        Vec::from_iter(of_key.map(|it| it.record().map(|it| it.values().count())))
    };
    assert_eq!(changed_after(1), []);
    assert_eq!(changed_after(17), [Some(0)]);
    assert_eq!(changed_after(40), []);
    scene.clock_ms = None;
    let repeat = keyed("once", put("name", None));
    assert_eq!(scene.write(repeat), Outcome::IdTooOld);
}

/// Such a write can't be told from a new one. The node that a host held it at refuses it, but an agent does not.
#[test]
#[should_panic(expected = "applied again")]
fn known_issue_an_undated_repeat_applies_again_once_newer_keys_have_taken_its_place() {
    let mut scene = with_an_erased_key();
    scene.clock_ms = None;
    let outcome = scene.write(keyed("once", put("name", None)));
    assert!(outcome == Outcome::IdTooOld, "applied again");
}

#[test]
fn keys_from_a_clock_that_was_ahead_make_room_once_they_are_old() {
    let mut scene = Scene::new();
    let quota = Quota {
        secrets: 1,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.confirm();
    scene.clock_ms = Some(START + 365 * DAY);
    for batch in 0..91 {
        scene.forward((0..1000).map(|n| keyed(&format!("{batch}/{n}"), put("name", None))));
        scene.run();
    }
    let mut erases = |minutes: u64, clock_ms: Option<u64>| {
        scene.script.begin_term(ME);
        scene.clock_ms = clock_ms.or(Some(START + minutes * 60_000));
        scene.set_time(START + minutes * 60_000);
        scene.forward([put("name", None)]);
        !erased(&scene.run()).is_empty()
    };
    assert!(!erases(70, None));
    // It may be the servers' clocks that are wrong.
    assert!(!erases(90, Some(START + 365 * DAY)));
    assert!(erases(90, None));
}

#[test]
fn an_app_whose_clocks_are_all_slow_is_not_taken_for_held() {
    let mut scene = Scene::new();
    for step in 0..6 {
        scene.set_time(START + step * DAY / 8);
        scene.clock_ms = Some(START + step * DAY / 8 - DAY / 24);
        let outcome = scene.write(keyed(&step.to_string(), put("name", None)));
        assert!(outcome.into_result().is_ok());
    }
}

#[test]
fn a_repeat_of_a_write_that_the_quota_refused_passes_once_there_is_room() {
    let mut scene = Scene::new();
    let outcomes = [0, 1].map(|secrets| {
        let quota = Quota {
            secrets,
            ..Quota::default()
        };
        (scene.script).change_policy(PolicyChange::App(caller().app, quota));
        scene.script.confirm();
        scene
            .write(keyed("once", put("name", None)))
            .into_result()
            .is_ok()
    });
    assert_eq!(outcomes, [false, true]);
}

#[test]
fn long_histories_that_expire_together_make_no_large_block() {
    let mut scene = Scene::new();
    let quota = Quota {
        versions: 1000,
        ..Quota::default()
    };
    (scene.script).change_policy(PolicyChange::App(caller().app, quota));
    scene.script.confirm();
    let names = || (0..100).map(|it: u32| it.to_string());
    for _ in 0..16 {
        scene.forward(names().flat_map(|name| vec![put(&name, None); 25]));
        scene.run();
    }
    scene.forward(names().map(|name| put(&name, Some(60))));
    scene.run();
    scene.set_time(START + DAY);
    let blocks = [scene.run(), scene.run()].concat();
    assert_eq!(changes(&blocks).len(), 100);
    let revisions = |block: &Block| -> usize {
        let records = block.effects().iter().filter_map(Effect::record);
        records.map(|it| it.revisions.len()).sum()
    };
    assert_eq!(blocks.iter().map(revisions).sum::<usize>(), 40_100);
    assert!(blocks.iter().all(|it| revisions(it) < 33_000));
}

impl Scene {
    /// The admins set the time back from `from_ms`, and the host's and the writer's clocks say the same.
    fn correct(&mut self, from_ms: u64, to_ms: u64) {
        let mut all = self.script.view.policy.time_corrections.clone();
        all.push(((to_ms / 1000) as u32, (from_ms / 1000) as u32 + 2));
        (self.script).change_policy(PolicyChange::TimeCorrections(all));
        self.set_clocks(to_ms);
        self.run();
    }

    fn set_clocks(&mut self, time_ms: u64) {
        (self.script.unix_ms, self.clock_ms) = (time_ms, Some(time_ms));
        self.set_time(time_ms);
    }

    fn has_at(&mut self, time_ms: u64, name: &str) -> bool {
        self.set_clocks(time_ms);
        self.run();
        self.names(&[name]).iter().any(|it| it == name)
    }
}

#[test]
fn a_wrong_correction_shortens_no_lifetime_even_if_every_clock_agrees() {
    let mut scene = Scene::new();
    scene.write(put("token", Some(3600)));
    scene.correct(START, START - DAY);
    scene.write(put("name", None));
    assert!(scene.has_at(START + 3_600_000, "token"));
}

#[test]
fn a_correction_keeps_an_end_that_a_writer_has_worked_out_by_the_wrong_time() {
    let mut scene = Scene::new();
    scene.set_clocks(START + 20 * DAY);
    // As a rollback puts back the end of a lifetime of 30 days.
    scene.write(put("token", Some(10 * 86_400)));
    scene.correct(START + 20 * DAY, START);
    scene.write(put("name", None));
    assert!(scene.has_at(START + 30 * DAY, "token"));
}

/// A known issue: see docs/internals/time.md. To shorten it would break the two tests above.
#[test]
#[should_panic(expected = "it outlives its ttl")]
fn known_issue_an_undated_lifetime_that_began_while_time_was_ahead_ends_late() {
    let mut scene = Scene::new();
    scene.clock_ms = None;
    scene.set_time(START + DAY);
    scene.write(put("token", Some(60)));
    scene.correct(START + DAY, START);
    scene.write(put("name", None));
    assert!(
        !scene.has_at(START + 120_000, "token"),
        "it outlives its ttl"
    );
}

#[test]
fn only_a_client_that_tells_the_time_ends_a_keys_wait() {
    let mut scene = Scene::new();
    let change = |it| Write::new("key", Action::Key(it), Condition::Always);
    scene.write(change(KeyChange::Create(Default::default())));
    scene.write(change(KeyChange::Destroy(86_400)));
    scene.set_time(START + 2 * DAY);
    for (clock_ms, is_erased) in [
        (None, false),
        (Some(START), false),
        (Some(START + 2 * DAY), true),
    ] {
        scene.clock_ms = clock_ms;
        let outcome = scene.write(change(KeyChange::Confirm));
        assert_eq!(outcome.into_result().is_ok(), is_erased);
    }
}
