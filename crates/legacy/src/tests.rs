use std::sync::Arc;

use kedge_consensus::StoredLog;
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    format::Format,
    ids::{Hash, Nonce},
    trust::{Endorsed, TrustRoot},
    wire,
};
use kedge_registry::{
    admin::{Action, Order},
    held::Held,
};

use crate::{OldLog, open_log, state::State};

/// A command that a release applied in its simulator or its tests.
struct Recorded {
    name: &'static str,
    before: Vec<u8>,
    command: Vec<u8>,
    /// The hash of the snapshot after it.
    after: &'static str,
}

fn recorded() -> impl Iterator<Item = Recorded> {
    let releases = [
        include_str!("../tests/releases/0.1.0.txt"),
        include_str!("../tests/releases/0.2.0.txt"),
        include_str!("../tests/releases/0.3.0.txt"),
        include_str!("../tests/releases/0.4.0-before-its-raise.txt"),
    ];
    releases.into_iter().flat_map(str::lines).map(|line| {
        let [name, before, command, after] = Vec::from_iter(line.split(' '))[..] else {
            panic!("a line has four words");
        };
        let [before, command] = [before, command].map(|it| hex::decode(it).unwrap());
        Recorded {
            name,
            before,
            command,
            after,
        }
    })
}

fn named(start: &str) -> Recorded {
    recorded().find(|it| it.name.starts_with(start)).unwrap()
}

const PROMISE: u64 = 9;
const TERM: u64 = 5;
const BASE: u64 = 70;

/// As `kedge_consensus` stores a log.
fn log(base: u64, snapshot: &[u8], commands: &[Option<&[u8]>], committed: u64) -> Vec<Vec<u8>> {
    let entries = Vec::from_iter(commands.iter().map(|it| (TERM, it)));
    let log = ((TERM, base), snapshot, entries, base + committed);
    vec![wire::encode(&(0u8, PROMISE, Some(log)))]
}

fn snapshot_of(records: &[Vec<u8>]) -> Vec<u8> {
    StoredLog::load(records).unwrap().unwrap().snapshot().into()
}

#[test]
fn each_command_of_an_earlier_format_does_what_it_did() {
    let mut differing = Vec::new();
    for it in recorded() {
        let mut state = State::decode(&it.before).expect(it.name);
        assert!(wire::encode(&state) == it.before, "{}: the layout", it.name);
        state.apply(&it.command).expect(it.name);
        if Hash::of_bytes(&wire::encode(&state)).to_string() != it.after {
            differing.push(it.name);
        }
    }
    assert_eq!(differing, [""; 0]);
}

#[test]
fn a_raised_log_keeps_what_follows_the_raise_and_is_held_unless_that_is_committed() {
    for crossing in ["RaiseFormat/1to4", "RaiseFormat/3to4"].map(named) {
        let later = Some(&b"a command of format 4"[..]);
        let commands = [None, Some(&crossing.command[..]), later];
        for committed in 0..=3 {
            let mut records = log(BASE, &crossing.before, &commands, committed);
            assert_eq!(open_log(&mut records).unwrap().is_some(), committed < 2);
            let snapshot = snapshot_of(&records);
            assert_eq!(Hash::of_bytes(&snapshot).to_string(), crossing.after);
            let rest = log(BASE + 2, &snapshot, &[later], committed.saturating_sub(2));
            assert!(records == rest);
        }
    }
}

#[test]
fn logs_of_one_rank_migrate_to_the_same_bytes_whatever_each_knows_to_be_committed() {
    let order = named("CreateApps/changed=true,epoch=true");
    let mut after = State::decode(&order.before).unwrap();
    after.apply(&order.command).unwrap();
    let commands = [Some(&order.command[..]), None];
    let logs = [
        log(BASE, &order.before, &commands, 0),
        log(BASE, &order.before, &commands, 2),
        log(BASE + 1, &wire::encode(&after), &[None], 0),
    ];
    after.migrate();
    for mut records in logs {
        assert!(open_log(&mut records).unwrap().is_some());
        assert!(records == log(BASE + 2, &wire::encode(&after), &[], 0));
        assert!(open_log(&mut records).unwrap().is_none());
    }
}

#[test]
fn only_the_thresholds_raise_to_a_later_format_than_4_orders_a_migration() {
    let keys = [1, 2, 3].map(|it| SigningKey::from_seed(&SecretKey::from_bytes([it; 32])));
    let mut trust = TrustRoot::empty(Format::V3);
    trust.admins.keys = vec![keys[0].public(), keys[1].public()];
    trust.admins.threshold = 2;
    let held_with = |admins| {
        let mut state = State::decode(&named("RaiseFormat/3to4").before).unwrap();
        let view = Arc::make_mut(&mut state.view);
        (view.era, Arc::make_mut(&mut view.policy).admins) = (1, admins);
        OldLog(state)
    };
    let order = |action, era, signers: &[usize]| {
        let order = Order {
            nonce: Nonce::default(),
            era,
            after: 0,
            action,
            basis: None,
        };
        let mut order = Endorsed::unsigned(order, Vec::new());
        (signers.iter()).for_each(|&it| order.sign(&keys[it], &trust.cluster()));
        order
    };
    let raise = |era, signers| order(Action::RaiseFormat(Format::NEWEST), era, signers);

    let held = held_with(trust.admins.clone());
    assert_eq!(held.check_order(&raise(1, &[0, 1]), &trust), Ok(()));
    assert_eq!(held.check_order(&raise(2, &[0, 1]), &trust), Ok(()));
    for refused in [
        raise(1, &[0]),
        raise(1, &[0, 2]),
        raise(0, &[0, 1]),
        order(Action::RaiseFormat(Format::V3), 1, &[0, 1]),
        order(Action::SetMinNodes(3), 1, &[0, 1]),
    ] {
        assert!(held.check_order(&refused, &trust).is_err(), "{refused:?}");
    }

    let mut heirs = trust.admins.clone();
    (heirs.generation, heirs.keys[1]) = (1, keys[2].public());
    assert!((held_with(heirs).check_order(&raise(1, &[0, 1]), &trust)).is_err());
}
