//! What was read is shown only once a majority has stored its block, and the node's disk has marked that as anchored.

use std::{
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker},
};

use kedge_core::{
    error::{Code, Error},
    frames::Which,
    log::Block,
    named::{KeyChange, KeyOp, KeyUse, Kind},
    query::{Query, Values},
    session::{Reach, ToNode},
    timing::CONFIRM_PATIENCE,
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Permit, Reply, Request};
use kedge_testkit::script::*;

use crate::lifetimes::Scene;

fn put(name: &str) -> Write {
    let (value, ttl_seconds) = ("value".into(), None);
    Write::new(name, Action::Put { value, ttl_seconds }, Condition::Always)
}

fn change_key(change: KeyChange) -> Write {
    Write::new("k", Action::Key(change), Condition::Always)
}

/// A node that has the secrets `a` and `b` and the key `k`, and has applied this write while its disk stands still.
fn after(write: Write) -> (Script, Permit) {
    after_it_is(Script::anchor, write)
}

type Anchoring = fn(&mut Script, &Block);

fn after_it_is(anchor: Anchoring, write: Write) -> (Script, Permit) {
    let mut scene = Scene::new();
    for earlier in [
        put("a"),
        put("b"),
        change_key(KeyChange::Create(Kind::Aes256)),
    ] {
        scene.write(earlier).into_result().unwrap();
    }
    let mut script = scene.script;
    apply(&mut script, anchor, write);
    let (token, read, nonces) = (0, true, None);
    script.handle(Event::Request(Request::Confirm {
        token,
        read,
        nonces,
    }));
    script.confirm();
    let permit = script.replies().find_map(|reply| match reply {
        Reply::Confirmed { result, .. } => result.clone().ok(),
        _ => None,
    });
    (script, permit.unwrap())
}

fn apply(script: &mut Script, anchor: Anchoring, write: Write) {
    script.outputs.clear();
    script.handle(Event::Request(Request::Write {
        token: 1,
        caller: caller().into(),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    let block = crate::leaps::await_decision(script);
    script.held_syncs = Some(Vec::new());
    anchor(script, &block);
    script.confirm();
    assert!(script.has_applied(&block) && !block.is_empty());
}

/// One that was running already, and then that of the mark.
fn finish_all_syncs(script: &mut Script) {
    (0..2).for_each(|_| script.finish_syncs());
}

fn poll(
    wait: Pin<&mut impl Future<Output = Result<(), Error>>>,
    waker: &Waker,
) -> Poll<Result<(), Code>> {
    wait.poll(&mut Context::from_waker(waker))
        .map_err(|it| it.code)
}

fn waits<T>(permit: &Permit, read: impl FnOnce(&Permit) -> T) -> bool {
    let permit = permit.clone();
    read(&permit);
    poll(pin!(permit.marked()), Waker::noop()).is_pending()
}

#[test]
fn only_reads_that_touch_an_unmarked_block_wait() {
    let caller = &caller();
    for write in [put("a"), Write::new("a", Action::Delete, Condition::Always)] {
        let (mut script, permit) = after(write);
        let gate = script.node.gate();
        let history = |name: &str| Query::History {
            name: name.into(),
            values: Values::None,
        };
        let waiting = || {
            let by_name = ["a", "b", "missing"].map(|name| {
                let by_get = waits(&permit, |it| it.get(caller, name, Which::Current));
                assert_eq!(
                    by_get,
                    waits(&permit, |it| it.query(caller, &history(name)))
                );
                by_get
            });
            let by_list = waits(&permit, |it| it.list(caller, "", None, 10));
            assert_eq!(
                by_list,
                poll(pin!(gate.marked()), Waker::noop()).is_pending()
            );
            (by_name, by_list, gate.standing().version())
        };
        let version = script.header.version;
        assert_eq!(waiting(), ([true, false, false], true, Some(version - 1)));
        finish_all_syncs(&mut script);
        assert_eq!(waiting(), ([false; 3], false, Some(version)));
    }
}

#[test]
fn a_write_is_answered_only_once_its_block_is_marked() {
    let (mut script, _) = after(put("a"));
    let is_answered = |script: &Script| {
        (script.replies()).any(|it| matches!(it, Reply::Written { result: Ok(_), .. }))
    };
    script.pass(SECOND);
    assert!(!is_answered(&script));
    finish_all_syncs(&mut script);
    assert!(is_answered(&script));
}

#[test]
fn a_write_that_the_registry_only_carries_is_not_shown() {
    let (mut script, permit) = after_it_is(Script::carry, put("a"));
    finish_all_syncs(&mut script);
    let caller = &caller();
    let waiting = || {
        let get = |name| waits(&permit, |it| it.get(caller, name, Which::Current));
        let list = waits(&permit, |it| it.list(caller, "", None, 10));
        [get("a"), get("b"), list]
    };
    assert_eq!(waiting(), [true, false, true]);
    script.stamp.stored = script.stamp.head.height;
    script.confirm();
    assert_eq!(waiting(), [false; 3]);
}

#[test]
fn a_carried_write_is_shown_once_a_majority_remembers_it_but_not_answered() {
    let (mut script, permit) = after_it_is(Script::carry, put("a"));
    finish_all_syncs(&mut script);
    let head = script.stamp.head;
    let mut earlier = head;
    earlier.height -= 1;
    for remembered in [None, Some(earlier), Some(head)] {
        script.tell(ToNode::Reach(Reach {
            id: script.now.as_micros() as u64,
            seats: Default::default(),
            is_for_keys_only: false,
            remembered,
        }));
        let list = waits(&permit, |it| it.list(&caller(), "", None, 10));
        assert_eq!(list, remembered != Some(head));
    }
    assert!(!(script.replies()).any(|it| matches!(it, Reply::Written { .. })));
}

#[test]
fn a_read_is_woken_by_its_own_mark_although_the_secret_is_written_again() {
    struct Flag(AtomicBool);
    impl Wake for Flag {
        fn wake(self: Arc<Self>) {
            self.0.store(true, SeqCst);
        }
    }
    let (mut script, permit) = after(put("a"));
    permit.get(&caller(), "a", Which::Current).unwrap();
    let woken = Arc::new(Flag(false.into()));
    let (mut wait, waker) = (pin!(permit.marked()), woken.clone().into());
    assert!(poll(wait.as_mut(), &waker).is_pending() && !woken.0.load(SeqCst));

    finish_all_syncs(&mut script);
    script.held_syncs = None;
    apply(&mut script, Script::anchor, put("a"));
    assert!(woken.0.load(SeqCst));
    assert_eq!(poll(wait, &waker), Poll::Ready(Ok(())));
}

#[test]
fn a_read_is_refused_if_no_mark_comes() {
    let (mut script, permit) = after(put("a"));
    permit.get(&caller(), "a", Which::Current).unwrap();
    script.pass(CONFIRM_PATIENCE);
    assert_eq!(
        poll(pin!(permit.marked()), Waker::noop()),
        Poll::Ready(Err(Code::Unavailable))
    );
}

#[test]
fn a_read_from_before_a_pause_is_refused_although_the_word_of_its_block_is_first_to_come() {
    let (mut script, permit) = after_it_is(Script::carry, put("a"));
    finish_all_syncs(&mut script);
    permit.get(&caller(), "a", Which::Current).unwrap();
    script.now += CONFIRM_PATIENCE;
    script.stamp.stored = script.stamp.head.height;
    script.tell(ToNode::Notice(script.stamp));
    assert_eq!(
        poll(pin!(permit.marked()), Waker::noop()),
        Poll::Ready(Err(Code::Unavailable))
    );
    let anew = permit.clone();
    anew.get(&caller(), "a", Which::Current).unwrap();
    assert!(anew.is_marked());
}

#[test]
fn a_read_is_refused_if_its_node_has_stopped_serving_by_the_time_of_its_mark() {
    let (mut script, permit) = after_it_is(Script::carry, put("a"));
    finish_all_syncs(&mut script);
    permit.get(&caller(), "a", Which::Current).unwrap();
    script.handle(Event::Stop { leave: false });
    script.stamp.stored = script.stamp.head.height;
    script.tell(ToNode::Notice(script.stamp));
    assert!(script.refusal().is_some());
    assert_eq!(
        poll(pin!(permit.marked()), Waker::noop()),
        Poll::Ready(Err(Code::Unavailable))
    );
}

#[test]
fn no_lease_unlocks_a_key_whose_change_is_unmarked() {
    let (mut script, permit) = after(change_key(KeyChange::Rotate));
    let (gate, caller) = (script.node.gate(), caller());
    let uses = [KeyUse::new(KeyOp::Encrypt, "k", "", "")];
    let is_held = || {
        let keys = gate.leased(&caller, 1, 1, 0).unwrap().unwrap();
        [
            keys.unlock(&caller, &uses, (0, 0)).is_none(),
            waits(&permit, |it| it.unlock(&caller, &uses, 1)),
        ]
    };
    assert_eq!(is_held(), [true; 2]);
    finish_all_syncs(&mut script);
    assert_eq!(is_held(), [false; 2]);
}

/// How many jobs wait to sync the log, and how many the mark's file alone.
fn syncs(script: &Script) -> (usize, usize) {
    let jobs = script.held_syncs.as_ref().unwrap();
    let of_log = jobs.iter().filter(|it| it.syncs_log()).count();
    (of_log, jobs.len() - of_log)
}

fn anothers_write(script: &Script) -> Block {
    let mut header = child_of(&script.header).header().clone();
    header.version += 1;
    block(header)
}

/// Another node's write is stored, and then applied while the disk stands still.
fn apply_anothers(script: &mut Script) {
    let block = anothers_write(script);
    script.held_syncs = None;
    script.spread(&block);
    script.held_syncs = Some(Vec::new());
    script.anchor(&block);
    script.spread(&block);
    assert!(script.has_applied(&block));
}

#[test]
fn only_in_a_run_of_writes_is_a_mark_held_and_a_read_ends_that() {
    let read = |script: &mut Script| {
        let (token, read, nonces) = (0, true, None);
        script.handle(Event::Request(Request::Confirm {
            token,
            read,
            nonces,
        }));
    };
    for end in [read, |script: &mut Script| script.pass(MOMENT)] {
        let mut script = Script::serving();
        script.pass(MOMENT);
        apply_anothers(&mut script);
        assert_eq!(syncs(&script), (1, 1));
        script.finish_syncs();
        script.now += MOMENT / 4;
        apply_anothers(&mut script);
        assert_eq!(syncs(&script), (0, 0));
        end(&mut script);
        script.finish_syncs();
        let marked = script.node.gate().standing().version();
        assert_eq!(marked, Some(script.header.version));
    }
}

#[test]
fn no_mark_or_ack_counts_before_both_files_are_synced() {
    for first in [0, 1] {
        let mut script = Script::serving();
        script.pass(MOMENT);
        apply_anothers(&mut script);
        script.finish_syncs();
        script.now += MOMENT / 4;
        apply_anothers(&mut script);
        let next = anothers_write(&script);
        script.spread(&next);
        assert_eq!(syncs(&script), (1, 1));
        let counts = |script: &Script| {
            let marked = script.node.gate().standing().version();
            [
                marked == Some(script.header.version),
                script.has_acked(&next),
            ]
        };
        let job = script.held_syncs.as_mut().unwrap().remove(first);
        script.handle(Event::Done(job.run()));
        script.pass(SECOND);
        assert_eq!(counts(&script), [false; 2]);
        script.finish_syncs();
        assert_eq!(counts(&script), [true; 2]);
    }
}

#[test]
fn the_marks_file_waits_for_a_log_that_lacks_its_block() {
    let mut script = Script::serving();
    script.pass(MOMENT);
    script.held_syncs = Some(Vec::new());
    script.spread(&child_of(&script.header));
    script.anchor(&child_of(&script.header));
    let block = anothers_write(&script);
    script.anchor(&block);
    script.spread(&block);
    assert!(script.has_applied(&block));
    script.finish_syncs();

    let before = script.disk.contents();
    assert_eq!(syncs(&script), (1, 0));
    script.finish_syncs();
    let mut files = script.disk.contents().into_iter();
    assert!(files.any(|(name, bytes)| name.starts_with("mark-") && before[&name] != bytes));
}
