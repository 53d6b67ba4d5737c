//! Every model is safe with all its rules on, and has a counterexample with any one of them off.

use kedge_models::{
    Case, anchor, dropping, early, foundings, gaps, genesis, membership, opening, registry, roll,
    rotation, witnesses,
};

#[test]
fn anchoring_is_safe_and_needs_each_rule() {
    check(anchor::cases());
}

#[test]
fn membership_changes_are_safe_and_need_each_rule() {
    check(membership::cases());
}

#[test]
fn dropping_silent_members_is_safe_and_needs_each_rule() {
    check(dropping::cases());
}

#[test]
fn genesis_is_safe_and_needs_each_rule() {
    check(genesis::cases());
    check(genesis::founders::cases());
    check(genesis::restore::cases());
}

#[test]
fn registry_restarts_are_safe_and_need_each_rule() {
    check(registry::cases());
}

#[test]
fn one_round_trip_confirms_are_safe_and_need_each_rule() {
    check(registry::confirm_cases());
}

#[test]
fn checks_without_a_leader_are_safe_and_need_each_rule() {
    check(registry::stand_cases());
}

#[test]
fn early_commits_are_safe_and_need_each_rule() {
    check(early::cases());
}

#[test]
fn rotations_are_safe_and_need_each_rule() {
    check(rotation::cases());
}

#[test]
fn foundings_are_safe_and_need_each_rule() {
    check(foundings::cases());
}

#[test]
fn the_roll_call_keeps_the_guarantee_and_needs_each_rule() {
    check(roll::cases());
}

#[test]
fn the_products_roll_call_awaits_whoever_may_have_a_write() {
    check(roll::whom::cases());
}

#[test]
fn the_roll_calls_short_cuts_need_each_rule_around_them() {
    check(roll::whom::needs());
}

#[test]
fn no_rule_lets_a_restart_do_without_more_members() {
    check(roll::whom::denied_wishes());
}

#[test]
#[should_panic(expected = "whom/twins: an invariant broke")]
fn known_issue_a_process_that_ran_on_vouches_for_its_twin() {
    check(vec![roll::whom::twins()]);
}

#[test]
#[should_panic(expected = "whom/cancelled-excuse: an invariant broke")]
fn known_issue_a_rivals_cancelled_excuse_outlasts_it() {
    check(vec![roll::whom::cancelled_excuse()]);
}

#[test]
fn a_group_that_ran_on_unheard_goes_on_only_on_a_branch() {
    check(gaps::cases());
}

#[test]
fn opening_in_datagrams_is_safe_and_needs_each_rule() {
    check(opening::cases());
}

#[test]
fn witnesses_keep_their_guarantee_and_need_each_rule() {
    check(witnesses::cases());
}

fn check(cases: Vec<Case>) {
    let complaints: Vec<_> = cases
        .iter()
        .filter(|case| !case.large)
        .filter_map(|case| case.run(1).err())
        .collect();
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}
