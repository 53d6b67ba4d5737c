//! Named keys under a client's lease.

use kedge_core::{
    named::{KeyChange, KeyOp, KeyUse, Kind},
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

#[test]
fn a_version_is_used_only_once_a_majority_has_stored_its_seed() {
    let (mut scene, caller) = (Scene::new(), caller());
    let change = |change| Write::new("k", Action::Key(change), Condition::Always);
    scene.write(change(KeyChange::Create(Kind::Aes256)));
    let script = &mut scene.script;
    let ask = |script: &mut Script| {
        script.outputs.clear();
        let (token, read, nonces) = (0, true, None);
        script.handle(Event::Request(Request::Confirm {
            token,
            read,
            nonces,
        }));
        script.confirm();
    };
    let permit = |script: &Script| {
        script.replies().find_map(|reply| match reply {
            Reply::Confirmed { result, .. } => result.clone().ok(),
            _ => None,
        })
    };
    let uses = [KeyUse::new(KeyOp::Encrypt, "k", "", "")];
    let version = |permit: &Permit| {
        let unlocked = permit.unlock(&caller, &uses, 1).unwrap().remove(0).unwrap();
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(0);
        unlocked.run(&uses[0], rng).unwrap().version
    };
    ask(script);
    let early = permit(script).unwrap();
    script.handle(Event::Request(Request::Write {
        token: 1,
        caller: caller.clone().into(),
        floor: script.view.epoch,
        id: None,
        write: script
            .node
            .gate()
            .take_write(change(KeyChange::Rotate))
            .unwrap(),
    }));
    let block = crate::leaps::await_decision(script);
    script.carry(&block);
    ask(script);
    assert!(script.has_applied(&block) && permit(script).is_none());
    assert_eq!(version(&early), 1);

    script.anchor(&block);
    script.confirm();
    assert_eq!(version(&permit(script).unwrap()), 2);
}
