//! Logs whose last entries a leader without a quorum has written. Term 1 has a sequencer.

use std::time::Duration;

use kedge_core::{
    branches::{Cause, Mark},
    session::Links,
};

use super::*;
use crate::{census::Census, state::Leap};

fn leap(group: u64) -> Leap {
    Leap::new(group, 0, &mut ChaCha20Rng::seed_from_u64(group))
}

fn serving() -> State {
    let mut state = five_members(ANCHORED);
    let epoch = state.view.epoch;
    anchor(&mut state, 1, &[0, 1, 2], epoch);
    state
}

fn end_the_term(state: &mut State, sequencer: Option<IncarnationId>) {
    let after = state.term;
    apply(state, Command::Term { after, sequencer });
}

/// The first whose stored blocks the members then propose again.
fn open_after_a_cold_start(mut state: State) -> u64 {
    apply(&mut state, Command::Branch(leap(9), Cause::ColdStart));
    first_open(&state)
}

fn first_open(state: &State) -> u64 {
    let open = state.view.branches.open_terms(state.stored());
    open.map(|it| it.1).min().unwrap()
}

#[test]
fn a_terms_blocks_are_void_only_once_its_end_is_known_to_be_committed() {
    let mut state = serving();
    end_the_term(&mut state, Some(process(1)));
    end_the_term(&mut state, None);
    assert_eq!(open_after_a_cold_start(state.clone()), 1);
    apply(&mut state, Command::SettleEnds(2));
    assert!(open_after_a_cold_start(state.clone()) <= 2);
    apply(&mut state, Command::SettleEnds(3));
    assert_eq!(open_after_a_cold_start(state), 3);
}

#[test]
fn an_epoch_is_sure_only_once_it_is_known_to_be_committed() {
    let mut state = serving();
    let first = state.view.epoch + 1;
    for seat in 2..5 {
        let seen = Mark::of_epoch(0, u64::MAX);
        let node = state.view.slots[&seat].node;
        apply(&mut state, Command::Object(node, seen));
    }
    apply(&mut state, Command::SettleEpochs(first));
    apply(&mut state, Command::Branch(leap(9), Cause::ColdStart));
    let unsure = (0..first + 9).filter(|it| state.is_unsure_epoch(*it));
    assert_eq!(Vec::from_iter(unsure), [first + 1, first + 2]);
}

#[test]
fn a_gap_voids_them_unless_it_may_never_have_been_committed() {
    let mut state = serving();
    apply(&mut state, Command::Branch(leap(1), Cause::ColdStart));
    end_the_term(&mut state, Some(process(0)));
    let (term, base) = (state.term, state.head);
    let anchor = Anchor {
        term,
        base,
        ..first_terms_anchor(2, &[0, 1, 2], state.view.epoch)
    };
    apply(&mut state, Command::Anchor(process(0), anchor));
    apply(&mut state, Command::Gap(leap(1)));
    assert_eq!(first_open(&state), term + 1);
    assert_eq!(open_after_a_cold_start(state.clone()), term);
    let settle = Command::SettleEnds(state.term);
    apply(&mut state, settle);
    assert_eq!(open_after_a_cold_start(state), term + 1);
}

#[test]
fn no_revocation_relies_on_an_unsure_end() {
    for sequencer in [None, Some(process(1))] {
        let mut state = serving();
        let earlier = state.view.epoch;
        put(&mut state, 4, |_| {});
        end_the_term(&mut state, sequencer);
        assert!(state.is_judged(earlier) && !state.is_judged(state.view.epoch));
        apply(&mut state, Command::SettleEnds(2));
        assert!(state.is_judged(state.view.epoch));
    }
}

#[test]
fn a_later_terms_block_voids_them_for_the_rest_of_the_probation() {
    let mut state = serving();
    end_the_term(&mut state, Some(process(1)));
    apply(&mut state, Command::Branch(leap(1), Cause::ColdStart));
    apply(&mut state, Command::VoidTerms(2, leap(1)));
    assert_eq!(first_open(&state), 2);
    let epoch = state.view.epoch;
    apply(&mut state, Command::VoidTerms(2, leap(1)));
    assert_eq!(state.view.epoch, epoch);
    assert_eq!(open_after_a_cold_start(state), 2);
}

#[test]
fn no_tail_leads_until_then() {
    for later_term in [None, Some(2)] {
        let (mut state, mut census, now) = (serving(), Census::default(), Duration::ZERO);
        end_the_term(&mut state, Some(process(1)));
        apply(&mut state, Command::Branch(leap(1), Cause::ColdStart));
        census.follow(&state.view, now);
        for seat in 0..5 {
            let links = Links {
                id: 0,
                epoch: state.view.epoch,
                answered: Default::default(),
                is_unchecked: false,
                was_paused: true,
                tail_version: Some(9 - u64::from(seat)),
                remembered: None,
                later_term: later_term.filter(|_| seat == 1),
            };
            census.record_links(&process(seat), links, now);
        }
        census.review_roll(&state, now);
        let lets_lead = census.tails(&state, now).lets_lead(&NodeId([0; 16]));
        assert_eq!(lets_lead, later_term.is_none());
    }
}

/// Replicas of release 0.7.0 apply the same log.
#[test]
fn format_7_notes_none_of_it() {
    let mut state = serving();
    let view = Arc::make_mut(&mut state.view);
    view.format = Format::V7;
    end_the_term(&mut state, None);
    assert_eq!(open_after_a_cold_start(state), 2);
}
