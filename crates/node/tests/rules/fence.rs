//! What a fenced node needs before it vouches for its disk, and how it gets out.

mod notes;
mod noting;

use kedge_core::{
    attest::{Attestation, Role},
    ids::Nonce,
    session::{Fenced, ToNode, ToRegistry},
    status::Refusal,
    view::Change,
    write::{Action, Condition, Write},
};
use kedge_node::{Event, Output, Request};
use kedge_testkit::{keys::Keys, script::*};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

fn reports(script: &Script) -> impl Iterator<Item = (u8, &Fenced)> {
    script.outputs.iter().filter_map(|output| match output {
        Output::Registry {
            slot,
            message: ToRegistry::Fenced(fenced),
        } => Some((*slot, &**fenced)),
        _ => None,
    })
}

/// Only the registry checks one.
fn attestation() -> Attestation {
    let keys = Keys::new(3, &mut ChaCha20Rng::seed_from_u64(0));
    let credential = keys.credential(key(9), "a", Role::Node);
    let enclave = keys.enclave(&credential, &keys.release(Default::default()));
    keys.attest(&enclave, Default::default(), Nonce::default())
}

fn pong(script: &mut Script, slot: u8) {
    let (id, nonce, ready) = (0, Nonce::default(), true);
    let message = ToNode::Pong { id, nonce, ready };
    script.handle(Event::Registry { slot, message });
}

#[test]
fn a_fenced_node_asks_for_keys_and_shows_no_disk_until_it_has_them() {
    let mut script = Script::serving();
    (0..3).for_each(|slot| pong(&mut script, slot));
    let attempt = Nonce::default();
    script.tell(ToNode::Fence {
        attempt,
        keeps_all: true,
    });
    script.pass(SECOND);
    assert!(reports(&script).count() > 1 && reports(&script).all(|it| it.1.disk.is_none()));
    assert!((script.outputs.iter()).any(|it| matches!(it, Output::Attest(_))));
    assert!(script.fence().disk.is_some());
}

#[test]
fn a_store_that_was_opened_with_too_few_keys_is_read_again() {
    let mut script = Script::serving();
    let [old_secret, old_view] = ["secret", "view"].map(|it| script.disk.contents()[it].clone());
    script.change(Change::RotateKeys);
    script.confirm();
    script.admit(2);
    (0..3).for_each(|_| script.commit());
    script.confirm();
    script.pass(SECOND);

    script.disk.plant("secret", old_secret);
    script.disk.plant("view", old_view);
    script.reboot();
    script.pass(SECOND);
    script.tell(ToNode::Fence {
        attempt: Nonce::default(),
        keeps_all: true,
    });
    script.admit(2);
    script.pass(SECOND);
    let tips = reports(&script).filter_map(|it| Some(it.1.disk.as_ref()?.tip.clone()));
    let tips = Vec::from_iter(tips);
    assert!(!tips.is_empty() && tips.iter().all(|it| *it == Some(script.header.clone())));
}

#[test]
fn a_store_that_has_read_every_file_stays_open_when_more_keys_come() {
    let mut script = Script::serving();
    script.fence();
    script.is_slow_to_open = true;
    script.admit(2);
    script.outputs.clear();
    script.pass(SECOND);
    assert!(reports(&script).last().unwrap().1.disk.is_some());
}

#[test]
fn a_fenced_node_reports_to_another_replica_than_the_one_that_has_gone() {
    let mut script = Script::serving();
    let message = ToNode::Fence {
        attempt: Nonce::default(),
        keeps_all: true,
    };
    script.handle(Event::Registry { slot: 2, message });
    script.handle(Event::ReplicaUnlinked { slot: 2 });
    for _ in 0..5 {
        pong(&mut script, 0);
        script.pass(SECOND);
    }
    assert!(reports(&script).any(|(slot, _)| slot != 2));
}

#[test]
fn a_damaged_value_hides_no_block_from_a_recovery() {
    let mut script = Script::sequencing();
    let write = Write::new("db", Action::put(vec![7; 9000]), Condition::Always);
    script.handle(Event::Request(Request::Write {
        token: 0,
        caller: caller().into(),
        floor: script.view.epoch,
        id: None,
        write: script.node.gate().take_write(write).unwrap(),
    }));
    script.pass(MOMENT);
    let block = script.last_block().unwrap();
    assert_eq!(block.effects().len(), 1);
    script.anchor(&block);
    script.confirm();
    script.pass(SECOND);

    let files = script.disk.contents();
    let (log, _) = files.iter().max_by_key(|it| it.1.len()).unwrap();
    assert!(script.disk.corrupt(log, 5000));
    script.reboot();
    script.confirm();
    assert_eq!(script.refusal(), Some(Refusal::Copying));
    let tip = script.fence().disk.unwrap().tip;
    assert!(tip.is_some_and(|it| it.version == block.header().version));
}

#[test]
fn a_fenced_node_asks_another_replica_for_keys_when_one_is_silent() {
    let mut script = Script::serving();
    let attempt = Nonce::default();
    script.tell(ToNode::Fence {
        attempt,
        keeps_all: true,
    });
    (0..3).for_each(|slot| pong(&mut script, slot));
    let mut asked = std::collections::BTreeSet::new();
    for _ in 0..20 {
        script.outputs.clear();
        script.handle(Event::Attested(Box::new(attestation())));
        script.pass(SECOND / 2);
        for output in &script.outputs {
            if let Output::Registry {
                slot,
                message: ToRegistry::Register(_),
            } = output
            {
                asked.insert(*slot);
            }
        }
        let Some(&silent) = asked.first() else {
            continue;
        };
        let (slot, message) = (
            (silent + 1) % 3,
            ToNode::Fence {
                attempt,
                keeps_all: true,
            },
        );
        script.handle(Event::Registry { slot, message });
    }
    assert!(asked.len() > 1, "{asked:?}");
}

#[test]
fn a_new_boot_has_run_on_only_once_a_registry_that_is_not_in_doubt_has_confirmed_it() {
    for is_in_doubt in [true, false] {
        let mut script = Script::serving();
        if is_in_doubt {
            script.start_cold(1 << 21);
        }
        script.reboot();
        (0..2).for_each(|_| script.confirm());
        assert_eq!(script.fence().was_paused, is_in_doubt);
    }
}
