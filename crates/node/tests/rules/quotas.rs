//! What one app may make every node hold.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::{
    error::Code,
    ids::{Hash, Nonce},
    limits::MIN_IDEMPOTENCY_KEYS,
    log::{Effect, Entry},
    named::{KeyChange, Kind},
    policy::{Caller, PolicyChange, Quota},
    revise::{Revise, SettingsChange},
    seats::Seat,
    session::ToNode,
    view::{Change, Slot, SlotState},
    write::{Action, Condition, Outcome, Write, WriteId},
};
use kedge_node::{ClientWrite, Event, Forwarded, HashedWrite, Message, Output, Reply, Request};

use kedge_testkit::script::*;

#[test]
fn an_apps_idempotency_keys_are_limited_and_those_it_has_still_answer() {
    let mut script = Script::sequencing();
    let quota = Quota {
        secrets: 1,
        ..Quota::default()
    };
    script.change_policy(PolicyChange::App(caller().app, quota));
    let keys: Vec<_> = (0..MIN_IDEMPOTENCY_KEYS).collect();
    for keys in keys.chunks(1000) {
        let outcomes = delete_under(&mut script, keys);
        assert!(outcomes.iter().all(|it| *it == Outcome::NotFound));
    }
    assert_eq!(
        delete_under(&mut script, &[0, MIN_IDEMPOTENCY_KEYS]),
        [Outcome::NotFound, Outcome::TooManyIdempotencyKeys]
    );
}

#[test]
fn a_repeated_write_gets_its_first_answer_from_a_cold_disk() {
    let mut script = Script::sequencing();
    let put = || Write {
        idempotency_key: Some("once".into()),
        ..Write::new("name", Action::put("value"), Condition::Absent)
    };
    let first = decide(&mut script, caller(), vec![put()]);
    assert!(matches!(first[..], [Outcome::Done { .. }]));
    script.disk.make_cold(|| ());
    assert_eq!(decide(&mut script, caller(), vec![put()]), first);
}

#[test]
fn when_most_disks_are_short_the_largest_app_is_refused_first_and_deletes_go_on() {
    let mut script = Script::sequencing();
    let small = Caller {
        app: "small".parse().unwrap(),
        ..caller()
    };
    script.change_policy(PolicyChange::App(small.app.clone(), Quota::default()));
    let put = |name| Write::new(name, Action::put(vec![0; 50_000]), Condition::Always);
    let delete = |name| Write::new(name, Action::Delete, Condition::Always);
    let stored = ["a", "b", "c", "d", "d"].map(put);
    decide(&mut script, caller(), stored.into());
    let mut is_done = |short: &[Seat], caller: Caller, write: Write| {
        for seat in [OTHER, SEQUENCER] {
            let room = if short.contains(&seat) {
                100_000
            } else {
                1 << 20
            };
            script.hear(script.process(seat), Message::Room(room));
        }
        script.pass(11 * MOMENT);
        match decide(&mut script, caller, vec![write])[0] {
            Outcome::Done { .. } => true,
            Outcome::DisksFull => false,
            other => panic!("{other:?}"),
        }
    };
    assert!(is_done(&[OTHER], caller(), put("e")));
    let most = [OTHER, SEQUENCER];
    assert!(!is_done(&most, caller(), put("f")));
    assert!(is_done(&most, small, put("f")));
    assert!(is_done(&most, caller(), put("d")));
    for name in ["a", "b", "c"] {
        assert!(is_done(&most, caller(), delete(name)));
    }
    assert!(is_done(&most, caller(), put("f")));
}

#[test]
fn on_full_disks_only_a_write_that_changes_something_gets_its_key_kept() {
    let mut script = Script::sequencing();
    let keyed = |key: &str, action, condition| Write {
        idempotency_key: Some(key.into()),
        ..Write::new("lock", action, condition)
    };
    let take = |key| keyed(key, Action::put("mine"), Condition::Absent);
    let first = decide(&mut script, caller(), vec![take("first"), take("second")]);
    let mut when_full = |write| {
        for seat in [OTHER, SEQUENCER] {
            script.hear(script.process(seat), Message::Room(0));
        }
        script.pass(11 * MOMENT);
        decide(&mut script, caller(), vec![write])[0]
    };
    assert_eq!(when_full(take("third")), Outcome::DisksFull);
    assert_eq!(when_full(take("second")), first[1]);
    let release = || keyed("release", Action::Delete, Condition::Always);
    let released = when_full(release());
    assert!(matches!(released, Outcome::Done { .. }));
    assert_eq!(when_full(release()), released);
}

#[test]
fn settings_that_were_refused_drop_no_revision() {
    let mut script = Script::sequencing();
    let revise = |name, revise| Write::new(name, Action::Revise(revise), Condition::Always);
    let add = || {
        let value = vec![0; 50_000].into();
        let follows = None;
        revise("name", Revise::Add { value, follows })
    };
    decide(
        &mut script,
        caller(),
        vec![add(), add(), add(), add(), add()],
    );
    let keep_one = Revise::ConfigureApp(SettingsChange {
        keep: Some(1),
        must_follow: None,
    });
    for (room, write, is_refused) in [(1000, revise("", keep_one), true), (1 << 30, add(), false)] {
        for seat in [OTHER, SEQUENCER] {
            script.hear(script.process(seat), Message::Room(room));
        }
        script.pass(11 * MOMENT);
        let outcomes = decide(&mut script, caller(), vec![write]);
        assert_eq!(outcomes == [Outcome::DisksFull], is_refused);
    }
    let effects = script.outputs.iter().flat_map(|output| match output {
        Output::Applied(block) => block.effects(),
        _ => &[],
    });
    let kept = effects.filter_map(|effect| match effect {
        Effect::Put { record, .. } => Some(record.revisions.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(kept), [6]);
}

#[test]
fn a_put_that_leaves_its_record_encoded_heeds_its_condition_the_quota_and_the_disks() {
    let mut script = Script::sequencing();
    script.stamp.time_ms = 5000;
    let quota = Quota {
        bytes: 100_000,
        ..Quota::default()
    };
    script.change_policy(PolicyChange::App(caller().app, quota));
    let put = |name, len, condition| Write::new(name, Action::put(vec![0; len]), condition);
    decide(
        &mut script,
        caller(),
        vec![put("first", 1, Condition::Always)],
    );
    let start = script.header.version;
    let mut puts = vec![put("a", 100, Condition::Always); 2];
    puts.extend([
        put("a", 100, Condition::Version(start + 2)),
        put("b", 60_000, Condition::Absent),
    ]);
    decide(&mut script, caller(), puts);
    let mut entries = script.outputs.iter().flat_map(|output| match output {
        Output::Applied(block) => block.entries().collect(),
        _ => Vec::new(),
    });
    assert!(entries.all(|it| matches!(it, Entry::Puts(_))));
    drop(entries);

    let refused = vec![
        put("a", 100, Condition::Version(start + 2)),
        put("a", 50_000, Condition::Always),
    ];
    let stale = Outcome::VersionMismatch {
        current: Some(start + 3),
    };
    assert_eq!(
        decide(&mut script, caller(), refused),
        [stale, Outcome::QuotaExceeded]
    );
    for seat in [OTHER, SEQUENCER] {
        script.hear(script.process(seat), Message::Room(1000));
    }
    script.pass(11 * MOMENT);
    let outcomes = decide(
        &mut script,
        caller(),
        vec![put("a", 100, Condition::Always)],
    );
    assert_eq!(outcomes, [Outcome::DisksFull]);
}

#[test]
fn other_secrets_old_versions_get_no_put_refused_and_current_values_still_do() {
    let mut script = Script::sequencing();
    let quota = Quota {
        bytes: 100_000,
        versions: 10,
        ..Quota::default()
    };
    script.change_policy(PolicyChange::App(caller().app, quota));
    let put = |name: String| Write::new(&name, Action::put(vec![0; 10_000]), Condition::Always);
    decide(&mut script, caller(), vec![put("rotated".into()); 10]);
    let puts = (0..10).map(|it| put(it.to_string())).collect();
    let outcomes = decide(&mut script, caller(), puts);
    let refused = outcomes.iter().position(|it| *it == Outcome::QuotaExceeded);
    assert_eq!(refused, Some(9));
}

#[test]
fn old_versions_get_no_put_refused_under_a_lowered_quota() {
    let mut script = Script::sequencing();
    let put = |name, len| Write::new(name, Action::put(vec![0; len]), Condition::Always);
    for (bytes, puts) in [
        (1 << 20, vec![put("a", 10_000); 10]),
        (20_000, vec![put("b", 10)]),
    ] {
        let quota = Quota {
            bytes,
            ..Quota::of_new_app()
        };
        script.change_policy(PolicyChange::App(caller().app, quota));
        assert!(!decide(&mut script, caller(), puts).contains(&Outcome::QuotaExceeded));
    }
}

#[test]
fn labels_and_old_versions_together_take_no_app_past_its_bound() {
    let mut script = Script::sequencing();
    let quota = Quota {
        bytes: 10_000,
        ..Quota::of_new_app()
    };
    script.change_policy(PolicyChange::App(caller().app, quota));
    let write = |name, action| Write::new(name, action, Condition::Always);
    let put = |name, len| write(name, Action::put(vec![0; len]));
    let label = Revise::Configure {
        change: SettingsChange::default(),
        labels: Some(format!(r#"{{"k":"{}"}}"#, "v".repeat(7000)).into()),
        unchanged_since: None,
    };
    let mut writes = vec![write("labelled", Action::Revise(label))];
    writes.extend([put("a", 7000), put("a", 7500), put("a", 0), put("b", 4000)]);
    assert!(!decide(&mut script, caller(), writes).contains(&Outcome::QuotaExceeded));
    let blocks = script.outputs.iter().flat_map(|output| match output {
        Output::Applied(block) => block.effects(),
        _ => &[],
    });
    let records = blocks.filter_map(Effect::record);
    let held = BTreeMap::from_iter(records.map(|it| (&it.key, it.charged_bytes())));
    assert!(held.len() == 3 && held.values().sum::<u64>() <= 17_500);
}

#[test]
fn previous_values_count_in_an_apps_share_of_the_disks() {
    let mut script = Script::sequencing();
    let put = |name, len| Write::new(name, Action::put(vec![0; len]), Condition::Always);
    let hidden = ["a", "b", "c"].map(|name| [put(name, 50_000), put(name, 0)]);
    decide(&mut script, caller(), hidden.concat());
    for seat in [OTHER, SEQUENCER] {
        script.hear(script.process(seat), Message::Room(20_000));
    }
    script.pass(11 * MOMENT);
    assert_eq!(
        decide(&mut script, caller(), vec![put("d", 1)]),
        [Outcome::DisksFull]
    );
}

#[test]
fn a_repeat_whose_first_answer_is_lost_is_refused_at_once() {
    let mut script = Script::sequencing();
    // As the only member, it needs nobody's word to write a value off.
    script.change(Change::Vacate(SEQUENCER));
    let joiner = Slot {
        state: SlotState::Joining,
        ..Slot::clone(&script.view.slots[&OTHER])
    };
    script.change(Change::Slot(OTHER, joiner.into()));
    assert_eq!(delete_under(&mut script, &[0]), [Outcome::NotFound]);
    for name in script
        .disk
        .contents()
        .keys()
        .filter(|it| it.starts_with("log"))
    {
        script.disk.edit(name, |bytes| bytes[8..].fill(0));
    }
    for step in 0..300 {
        script.pass(5 * MOMENT);
        (script.last_block().iter()).for_each(|block| script.anchor(block));
        script.tell(ToNode::Notice(script.stamp));
        if step % 20 == 0 {
            script.confirm();
        }
    }
    script.begin_term(ME);
    assert_eq!(delete_under(&mut script, &[0]), [Outcome::IdTooOld]);

    // A node that makes the id itself tries no more than one other.
    let write = Write {
        idempotency_key: Some("0".into()),
        ..Write::new("name", Action::Delete, Condition::Always)
    };
    script.outputs.clear();
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: caller().into(),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    for _ in 0..50 {
        script.pass(MOMENT);
        (script.last_block().iter()).for_each(|block| script.anchor(block));
        script.tell(ToNode::Notice(script.stamp));
    }
    let is_unknown = |it: &Reply| matches!(it, Reply::Written { result: Err(error), .. } if error.code == Code::OutcomeUnknown);
    assert!(script.replies().any(is_unknown));
}

#[test]
fn a_keyed_rotation_that_found_no_room_applies_once_versions_are_retired() {
    let mut script = Script::sequencing();
    let change = |change| Write::new("k", Action::Key(change), Condition::Always);
    let mut writes = vec![change(KeyChange::Create(Kind::Aes256))];
    writes.resize(1000, change(KeyChange::Rotate));
    decide(&mut script, caller(), writes);
    let keyed = Write {
        idempotency_key: Some("once".into()),
        ..change(KeyChange::Rotate)
    };
    let writes = vec![keyed.clone(), change(KeyChange::Retire(500)), keyed];
    let outcomes = decide(&mut script, caller(), writes);
    let results = outcomes.into_iter().map(|it| it.into_result().is_ok());
    assert_eq!(Vec::from_iter(results), [false, true, true]);
}

/// One delete under each key.
fn delete_under(script: &mut Script, keys: &[u64]) -> Vec<Outcome> {
    let delete = |key: &u64| Write {
        idempotency_key: Some(key.to_string()),
        ..Write::new("name", Action::Delete, Condition::Always)
    };
    decide(script, caller(), keys.iter().map(delete).collect())
}

/// Has the node, as the sequencer, decide these writes.
fn decide(script: &mut Script, caller: Caller, writes: Vec<Write>) -> Vec<Outcome> {
    // A key's lifetime needs cluster time that is moving.
    for _ in 0..2 {
        script.stamp.time_ms += 1;
        script.confirm();
    }
    let (birth, caller) = (script.stamp.head.height, Arc::new(caller));
    let count = writes.len();
    let forward = |(key, write): (u64, Write)| Forwarded {
        ticket: key,
        job: Some(ClientWrite {
            caller: caller.clone(),
            id: WriteId {
                may_be_repeated: false,
                series: None,
                call: None,
                birth,
                nonce: Nonce(Hash::of("id", &(birth, key)).truncated()),
            },
            hashed: Arc::new(HashedWrite {
                request_hash: [0; 16],
                value_hash: [0; 16],
                generated: None,
                write,
            }),
        }),
    };
    let (term, writes) = (script.stamp.term, (0..).zip(writes).map(forward).collect());
    script.outputs.clear();
    script.hear(script.process(OTHER), Message::Forward { term, writes });
    let deadline = script.now + 10 * SECOND;
    loop {
        assert!(script.now < deadline, "they are never decided");
        script.pass(MOMENT);
        (script.last_block().iter()).for_each(|block| script.anchor(block));
        script.tell(ToNode::Notice(script.stamp));
        let receipts = script.outputs.iter().flat_map(|output| match output {
            Output::Applied(block) => block.receipts(),
            _ => &[],
        });
        let outcomes: Vec<_> = receipts.map(|receipt| receipt.outcome).collect();
        if outcomes.len() == count {
            return outcomes;
        }
    }
}

#[test]
fn full_disks_keep_only_so_many_keys_of_deletes_that_free_nothing() {
    let mut script = Script::sequencing();
    let put = Write::new(
        "name",
        Action::Put {
            value: "x".into(),
            ttl_seconds: None,
        },
        Condition::Always,
    );
    let with_room = |script: &mut Script, bytes| {
        for seat in [OTHER, SEQUENCER] {
            script.hear(script.process(seat), Message::Room(bytes));
        }
        script.pass(11 * MOMENT);
    };
    let named = |name: &str, write| Write {
        name: name.into(),
        ..write
    };
    decide(&mut script, caller(), vec![named("there", put)]);
    for keys in Vec::from_iter(0..MIN_IDEMPOTENCY_KEYS).chunks(1000) {
        with_room(&mut script, 0);
        let outcomes = delete_under(&mut script, keys);
        assert!(outcomes.iter().all(|it| *it == Outcome::NotFound));
    }
    let outcomes = delete_under(&mut script, &[0, MIN_IDEMPOTENCY_KEYS]);
    assert_eq!(outcomes, [Outcome::NotFound, Outcome::DisksFull]);
    let frees = Write {
        idempotency_key: Some("frees".into()),
        ..Write::new("there", Action::Delete, Condition::Always)
    };
    let outcomes = decide(&mut script, caller(), vec![frees]);
    assert!(matches!(outcomes[..], [Outcome::Done { .. }]));
    with_room(&mut script, 1 << 30);
    let outcomes = delete_under(&mut script, &[MIN_IDEMPOTENCY_KEYS]);
    assert_eq!(outcomes, [Outcome::NotFound]);
}
