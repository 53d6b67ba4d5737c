//! Named keys under a client's lease, and beside blocks that only the registry carries.

use std::{
    pin::pin,
    task::{Context, Poll, Waker},
};

use kedge_core::{
    error::{Code, Error},
    frames::Which,
    named::{KeyChange, KeyOp, KeyUse, Kind},
    query::Query,
    session::{Reach, ToNode},
    timing::CONFIRM_PATIENCE,
    write::{Action, Condition, Write},
};

use crate::lifetimes::Scene;
use kedge_node::{Event, Permit, Reply, Request};
use kedge_testkit::script::*;
use rand::SeedableRng;

#[test]
fn a_node_behind_a_clients_lease_unlocks_no_key() {
    let (mut scene, create) = (Scene::new(), Action::Key(KeyChange::Create(Kind::Aes256)));
    let created = scene.write(Write::new("k", create, Condition::Always));
    created.into_result().unwrap();
    let (version, height) = (scene.script.header.version, scene.script.stamp.head.height);
    let (gate, caller) = (scene.script.node.gate(), caller());
    let unlocks = |seen| {
        let keys = gate.leased(&caller, 1, 1, 0).unwrap().unwrap();
        (keys.unlock(&caller, &[KeyUse::new(KeyOp::Encrypt, "k", "", "")], seen)).is_some()
    };
    assert!(unlocks((height, version)));
    assert!(!unlocks((height + 1, version)) && !unlocks((height, version + 1)));
}

fn change(key: &str, change: KeyChange) -> Write {
    Write::new(key, Action::Key(change), Condition::Always)
}

/// A node that has the keys `k` and `other`, and has applied a rotation of `k` that no majority has stored.
fn beside_a_carried_rotation() -> Script {
    rotate_unstored(with_keys(Kind::P256))
}

fn with_keys(kind: Kind) -> Script {
    let mut scene = Scene::new();
    for key in ["k", "other"] {
        let created = scene.write(change(key, KeyChange::Create(kind)));
        created.into_result().unwrap();
    }
    scene.script
}

fn rotate_unstored(mut script: Script) -> Script {
    let write = (script.node.gate()).take_write(change("k", KeyChange::Rotate));
    script.handle(Event::Request(Request::Write {
        token: 1,
        caller: caller().into(),
        floor: script.view.epoch,
        id: None,
        write: write.unwrap(),
    }));
    let block = crate::leaps::await_decision(&mut script);
    script.carry(&block);
    script.confirm();
    assert!(script.has_applied(&block));
    script
}

/// For a read, once the registry has said that a majority remembers the head.
fn permit(script: &mut Script) -> Permit {
    script.tell(ToNode::Reach(Reach {
        id: script.now.as_micros() as u64,
        seats: Default::default(),
        is_for_keys_only: false,
        remembered: Some(script.stamp.head),
    }));
    script.outputs.clear();
    let (token, read, nonces) = (0, true, None);
    script.handle(Event::Request(Request::Confirm {
        token,
        read,
        nonces,
    }));
    script.confirm();
    let permit = script.replies().find_map(|reply| match reply {
        Reply::Confirmed { result, .. } => Some(result.clone()),
        _ => None,
    });
    permit.expect("reads go on").unwrap()
}

/// What a client would get now.
fn shown<T>(permit: &Permit, read: impl Fn(&Permit) -> Result<T, Error>) -> Poll<Result<T, Code>> {
    let permit = permit.clone();
    let found = read(&permit);
    let marked = pin!(permit.marked()).poll(&mut Context::from_waker(Waker::noop()));
    marked.map(|it| it.and(found).map_err(|it| it.code))
}

/// The version that signs.
fn signer(permit: &Permit, key: &str) -> Poll<Result<u32, Code>> {
    version_for(KeyOp::Sign, permit, key)
}

fn version_for(op: KeyOp, permit: &Permit, key: &str) -> Poll<Result<u32, Code>> {
    let uses = [KeyUse::new(op, key, "", "")];
    shown(permit, |permit| {
        let unlocked = permit.unlock(&caller(), &uses, 1)?.remove(0)?;
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(0);
        Ok(unlocked.run(&uses[0], rng)?.version)
    })
}

#[test]
fn a_version_is_used_only_once_a_majority_has_stored_its_seed() {
    for reboots in [false, true] {
        let mut script = beside_a_carried_rotation();
        if reboots {
            script.reboot();
            (0..2).for_each(|_| script.confirm());
        }
        let waiting = permit(&mut script);
        assert_eq!(signer(&waiting, "k"), Poll::Pending);
        let public_keys = |it: &Permit| it.query(&caller(), &Query::Key("k".into()));
        assert!(shown(&waiting, public_keys).is_pending());
        script.pass(CONFIRM_PATIENCE);
        let late = permit(&mut script);
        assert_eq!(signer(&late, "k"), Poll::Ready(Err(Code::Unavailable)));

        script.stamp.stored = script.stamp.head.height;
        script.confirm();
        assert_eq!(signer(&waiting, "k"), Poll::Ready(Ok(2)));
    }
}

#[test]
fn nor_by_a_request_that_was_confirmed_before_the_rotation() {
    for (kind, op) in [(Kind::P256, KeyOp::Sign), (Kind::Aes256, KeyOp::Encrypt)] {
        let mut script = with_keys(kind);
        let early = permit(&mut script);
        let mut script = rotate_unstored(script);
        let used = version_for(op, &early, "k");
        assert!(
            matches!(used, Poll::Pending | Poll::Ready(Ok(1))),
            "{used:?}"
        );
        let later = permit(&mut script);
        assert_eq!(version_for(op, &later, "k"), Poll::Pending);
    }
}

#[test]
fn a_carried_rotation_holds_up_no_other_key_and_no_secret_even_after_a_restart() {
    for reboots in [false, true] {
        let mut script = beside_a_carried_rotation();
        if reboots {
            script.reboot();
            (0..2).for_each(|_| script.confirm());
        }
        for _ in 0..2 {
            let permit = permit(&mut script);
            assert_eq!(signer(&permit, "other"), Poll::Ready(Ok(1)));
            let secret = shown(&permit, |it| it.get(&caller(), "a", Which::Current));
            assert_eq!(secret, Poll::Ready(Err(Code::NotFound)));
            script.pass(CONFIRM_PATIENCE);
        }
    }
}
