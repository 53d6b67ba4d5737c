use kedge_core::{
    attest::{Enclave, Role},
    ids::{IncarnationId, Nonce},
};
use kedge_registry::{admin::Action, edit_log};
use kedge_testkit::keys::{Keys, RELEASE, seed};

use super::*;

/// A state of 0.1.0, and its command that replaces a replica.
fn replacement() -> [Vec<u8>; 2] {
    let recorded = include_str!("../../../../legacy/tests/releases/0.1.0.txt");
    let mut lines = recorded.lines();
    let line = lines.find(|it| it.starts_with("ReplaceReplica/changed=true"));
    let words = Vec::from_iter(line.unwrap().split(' '));
    [words[1], words[2]].map(|it| hex::decode(it).unwrap())
}

/// Whether a replica whose log ends in that command hears the replicas from before it, and those from after it.
fn hears(is_committed: bool, has_restarted: bool) -> [bool; 2] {
    let (keys, id) = (Keys::new(3, &mut rand::rng()), IncarnationId([1; 32]));
    let credential = keys.credential(seed("replica", 0), "a", Role::Replica { slot: 0 });
    let enclave = keys.enclave(&credential, &keys.release(RELEASE));
    let config = || Config {
        trust: keys.trust.clone(),
        root: keys.root.clone(),
        sealing_key: enclave.sealing_key(),
        incarnation: id,
        attestation: keys.attest(&enclave, id, Format::NEWEST.in_nonce()),
        seed: seed("boot", 0),
    };
    let ([snapshot, command], folder) = (replacement(), tempfile::tempdir().unwrap());
    // As `kedge_consensus` stores a log.
    let (base, entries) = ((5u64, 70u64), vec![(5u64, Some(command))]);
    let log = (base, &snapshot, entries, base.1 + u64::from(is_committed));
    let (file, ()) = edit_log(&config(), &[], &mut rand::rng(), |records| {
        records.push(wire::encode(&(0u8, 9u64, Some(log))));
        Ok(())
    })
    .unwrap();

    let (mut registry, hold) = open(config(), &file, folder.path()).unwrap();
    if has_restarted {
        let order = Order {
            nonce: Nonce::default(),
            era: 0,
            after: 0,
            action: Action::RaiseFormat(Format::NEWEST),
            basis: None,
        };
        hold.unwrap().save(keys.endorse(order));
        let stored = edit_log(&config(), &file, &mut rand::rng(), kedge_legacy::open_log);
        registry = open(config(), &stored.unwrap().0, folder.path()).unwrap().0;
    }
    assert!(registry.committed_view().is_none());
    let (before, _) = wire::decode_prefix::<kedge_core::view::View>(&snapshot).unwrap();
    [&before, registry.view()].map(|view| {
        let mut slots = (0..).zip(&view.policy.replicas);
        slots.all(|(slot, it)| registry.admits_replica(slot, it))
    })
}

#[test]
fn a_migrated_replica_hears_both_sides_of_a_replacement_unless_that_was_committed() {
    assert_eq!(hears(false, false), [true, true]);
    assert_eq!(hears(true, false), [false, true]);
}

#[test]
fn a_restart_within_the_migration_changes_none_of_that() {
    assert_eq!(hears(false, true), [true, true]);
    assert_eq!(hears(true, true), [false, true]);
}
