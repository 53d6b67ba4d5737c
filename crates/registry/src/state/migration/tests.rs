use std::sync::Arc;

use kedge_consensus::StateMachine;
use kedge_core::{ids::Nonce, trust::Endorsed, view::SecretState, wire};
use kedge_testkit::keys::Keys;

use super::*;
use crate::{
    admin::{Action, Order},
    held::Held,
    state::Command,
};

/// Those that 0.4.0 and 0.5.0 have recorded: on probation, disputed and in recoveries too.
fn old_states() -> impl Iterator<Item = State> {
    let releases = [
        include_str!("../../../tests/releases/0.4.0.txt"),
        include_str!("../../../tests/releases/0.5.0.txt"),
    ];
    let snapshots = releases.into_iter().flat_map(str::lines);
    let snapshots = snapshots.map(|it| hex::decode(it.split(' ').nth(1).unwrap()).unwrap());
    let states = snapshots.map(|it| wire::decode::<State>(&it).unwrap());
    states.filter(|it| !it.blank && !it.broken)
}

fn migrate(state: &mut State) {
    let leap = Leap::new(GROUP, 0, &mut rand::rng());
    state.apply(&wire::encode(&Command::Migrate(leap, Cause::ColdStart)));
}

const GROUP: u64 = 1 << 30;

#[test]
fn every_old_state_reaches_format_6_once_and_keeps_its_head_and_revocations() {
    let mut stages = std::collections::BTreeSet::new();
    for mut state in old_states() {
        let (view, head) = (state.view.clone(), state.head);
        stages.insert((state.is_open(), state.is_on_probation()));
        assert!(state.is_held());
        migrate(&mut state);
        assert_eq!((state.view.format, state.head), (Format::V6, head));
        assert!(!state.is_held() && state.view.keeps_revocations_of(&view));
        let once = state.snapshot();
        assert_eq!(Format(once[0]), Format::V7, "0.6.0 must not take it");
        migrate(&mut state);
        assert!(state.snapshot() == once);
    }
    assert!(stages.len() >= 3, "{stages:?}");
}

#[test]
fn a_migration_uses_no_epoch_that_a_lost_history_has_and_a_cold_start_follows() {
    let serves =
        |it: &State| it.is_open() && matches!(it.view.secret, SecretState::Anchored { .. });
    let states = Vec::from_iter(old_states().filter(serves));
    assert!(states.len() > 100);
    for mut state in states {
        let mut lost = state.stamp(0).mark();
        lost.epoch += 1;
        migrate(&mut state);
        assert!(state.view.has_dropped(&lost) && state.is_on_probation());
        assert!(state.needs_branch(Some(GROUP)));
    }
}

#[test]
fn only_a_raise_from_before_format_6_takes_moved_clients_for_all() {
    let given = [Format::V5, Format::V6].map(|format| {
        let mut view = View::first(&kedge_core::trust::TrustRoot::empty(format));
        Arc::make_mut(&mut view.policy).custody.edit().roots.moved = 1;
        raising(&view, Format::V7).for_each(|change| view.apply(change));
        view.policy.custody.roots.ca_given
    });
    assert_eq!(given, [1, 0]);
}

#[test]
fn only_the_thresholds_raise_to_format_7_orders_a_migration() {
    let mut keys = Keys::new(3, &mut rand::rng());
    keys.trust.charter.format = Format::V5;
    let mut state = State::first(&keys.trust);
    Arc::make_mut(&mut state.view).era = 1;
    let order = |action, era, signers: usize| -> Endorsed<Order> {
        let (nonce, after, basis) = (Nonce::default(), 0, None);
        let order = Order {
            nonce,
            era,
            after,
            action,
            basis,
        };
        keys.sign(order, &keys.admins[..signers])
    };
    let raise = |era, signers| order(Action::RaiseFormat(Format::V7), era, signers);
    let withdrawn = raise(3, 2);
    let admin = keys.admins[2].public();
    state.withdraw(withdrawn.statement.proposal(), &[admin]);
    let passes = |order: &Endorsed<Order>| state.check_order(order, &keys.trust).is_ok();
    assert!(passes(&raise(1, 2)) && passes(&raise(2, 2)));
    for refused in [
        raise(1, 1),
        raise(0, 2),
        withdrawn,
        order(Action::RaiseFormat(Format::V6), 1, 2),
        order(Action::SetMinNodes(3), 1, 2),
    ] {
        assert!(!passes(&refused), "{refused:?}");
    }
}
