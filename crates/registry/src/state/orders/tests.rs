//! What the log does with commands that no replica of this release would pass on.

use std::{sync::Arc, time::Duration};

use kedge_consensus::StateMachine;
use kedge_core::{
    format::Format,
    ids::{Hash, Nonce},
    policy::Quota,
    trust::TrustRoot,
};
use kedge_testkit::keys::Keys;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::signed::SignedOrder;
use crate::{
    admin::{Action, Order, Revocation, SetTime, Setting, Settings},
    state::State,
};

fn state_at(format: Format) -> State {
    let mut keys = Keys::new(3, &mut ChaCha20Rng::seed_from_u64(1));
    keys.trust.charter.format = format;
    State::first(&keys.trust)
}

fn by_all(state: &State, action: Action) -> SignedOrder {
    let order = Order {
        nonce: Nonce::default(),
        era: 0,
        after: state.action_count(),
        action,
        basis: None,
    };
    SignedOrder::supposed(order, &state.view)
}

#[test]
fn the_log_asks_for_every_basis_from_format_5() {
    let times = [Format::V4, Format::V5].map(|format| {
        let mut state = state_at(format);
        let (cluster_ms, clock_ms) = (0, 9000);
        state.obey(by_all(
            &state,
            Action::SetTime(SetTime {
                cluster_ms,
                clock_ms,
            }),
        ));
        state.obey(by_all(&state, Action::SetMinNodes(77)));
        assert_ne!(state.view.policy.min_nodes, 77);
        state.time_ms
    });
    assert_eq!(times, [9000, 0]);
}

#[test]
fn a_withdrawal_that_one_signer_repeats_counts_for_the_signers_before() {
    let (mut state, proposal) = (state_at(Format::V4), Hash([1; 32]));
    let admins = state.view.policy.admins.keys.clone();
    let mut first = by_all(&state, Action::Withdraw(proposal));
    first.signers = vec![admins[1]];
    state.obey(first);
    state.obey(by_all(&state, Action::Withdraw(proposal)));
    assert!(state.actions[1].refusal.is_some());
    let have = admins.iter().map(|it| state.has_withdrawn(it, &proposal));
    assert_eq!(Vec::from_iter(have), [true, true, false]);
}

/// The leader has proposed the two in a row, so only the log sees that the plan is outdated.
#[test]
fn the_log_drops_a_plan_from_before_a_revocation() {
    let mut state = state_at(Format::NEWEST);
    let signed = |state: &State, action: Action| {
        let mut signed = by_all(state, action.clone());
        signed.order.basis = Some(state.preview(action).basis);
        signed
    };
    let create = |name: &str| {
        let app = Setting::NewApp(name.parse().unwrap(), Quota::default());
        Action::ApplyPolicy(Settings::new(&[app]))
    };
    state.obey(signed(&state, create("pay")));
    let policy = signed(&state, create("new"));
    state.expect(&policy, Duration::ZERO).unwrap().run();
    let revocation = Action::Revoke(Revocation::App("pay".parse().unwrap()));
    state.obey(signed(&state, revocation));
    state.obey(policy);
    let is_revoked = |name| state.view.policy.apps.get(name).map(|it| it.revoked);
    assert_eq!(["pay", "new"].map(is_revoked), [Some(true), Some(false)]);
}

/// Replicas of release 0.4.0 refused it, and a replay must too.
#[test]
fn at_format_4_no_plain_recovery_follows_a_loss_with_a_later_clock() {
    let begins = [Format::V4, Format::V5].map(|format| {
        let mut state = state_at(format);
        let loss = crate::state::Leap::new(1, 0, &mut rand::rng());
        state.branch(
            state.stamp(0).mark(),
            loss,
            kedge_core::branches::Cause::Loss,
        );
        let branch = &mut Arc::make_mut(&mut state.view).branches.0[0];
        (branch.era, branch.weighed.founding) = (1, 2000);
        let earlier = crate::admin::Recover {
            clock_ms: 1000,
            ..Default::default()
        };
        state.obey(by_all(&state, Action::Recover(earlier)));
        state.recovery.is_some()
    });
    assert_eq!(begins, [false, true]);
}

#[test]
fn a_snapshot_from_before_the_oldest_format_is_refused() {
    for format in Format::all() {
        let trust = TrustRoot::empty(format);
        let (mut stored, mut state) = (State::first(&trust), State::blank(&trust));
        Arc::make_mut(&mut stored.view).format = format;
        assert_eq!(
            state.restore(&stored.snapshot()).is_ok(),
            format >= Format::OLDEST_REPLAYED
        );
        assert!(state.view.format >= Format::OLDEST_REPLAYED);
    }
}

#[test]
fn a_rehearsed_order_leaves_the_same_state_as_one_that_the_log_plans() {
    let new_app = Setting::NewApp("pay".parse().unwrap(), Quota::default());
    let action = Action::ApplyPolicy(Settings::new(&[new_app]));
    let [mut planned, mut rehearsed] = [Format::V5; 2].map(state_at);
    let mut signed = by_all(&planned, action.clone());
    signed.order.basis = Some(planned.preview(action).basis);
    let rehearse = |it: &State| it.expect(&signed, Duration::ZERO).unwrap().run();
    rehearse(&planned);
    assert!(planned.take_rehearsed(&signed).is_some());
    rehearse(&rehearsed);
    planned.obey(signed.clone());
    rehearsed.obey(signed);
    assert!(rehearsed.expected.borrow().is_empty() && rehearsed.view.policy.apps.len() == 1);
    assert!(planned.snapshot() == rehearsed.snapshot());
    assert_eq!(planned.history.newest(1), rehearsed.history.newest(1));
}
