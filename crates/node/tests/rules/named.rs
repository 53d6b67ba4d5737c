//! Named keys under a client's lease.

use kedge_core::{
    named::{KeyChange, KeyOp, KeyUse, Kind},
    write::{Action, Condition, Write},
};

use crate::lifetimes::Scene;
use kedge_testkit::script::caller;

#[test]
fn a_node_behind_a_clients_lease_unlocks_no_key() {
    let (mut scene, create) = (Scene::new(), Action::Key(KeyChange::Create(Kind::Aes256)));
    let created = scene.write(Write::new("k", create, Condition::Always));
    let (version, height) = (
        created.into_result().unwrap(),
        scene.script.stamp.head.height,
    );
    let (gate, caller) = (scene.script.node.gate(), caller());
    let unlocks = |seen| {
        let keys = gate.leased(&caller, 1, 1, 0).unwrap().unwrap();
        (keys.unlock(&caller, &[KeyUse::new(KeyOp::Encrypt, "k", "", "")], seen)).is_some()
    };
    assert!(unlocks((height, version)));
    assert!(!unlocks((height + 1, version)) && !unlocks((height, version + 1)));
}
