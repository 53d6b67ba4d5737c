//! The rules that no set disaster reaches, on a state that is fed by hand.

use std::time::Duration;

use kedge_consensus::{Position, StateMachine};
use kedge_core::{
    crypto::SigningKey,
    ids::{IncarnationId, Nonce},
    view::View,
    wire,
    witnesses::{Witness, Witnesses},
};
use kedge_testkit::keys::{Keys, seed};
use kedge_witness::{Claim, Note, Rank, Record, Written};

use super::{Cover, Forecast, Records};
use crate::state::{Command, State, WitnessStep};

const TERM: u64 = (3 << 32) + 5;
const NOW: Duration = Duration::ZERO;

fn id(number: u8) -> IncarnationId {
    IncarnationId([number; 32])
}

fn claim(number: u64) -> Claim {
    let lot = Nonce::default();
    Claim { number, lot }
}

fn step(state: &mut State, index: u64, step: WitnessStep) {
    state.reach(Position { term: TERM, index });
    state.apply(&wire::encode(&Command::Witness(step)));
}

/// It has three witnesses, and has been admitted at index 10 under claim 2.
fn admitted() -> (Keys, State) {
    let keys = Keys::new(3, &mut rand::rng());
    let mut state = State::first(&keys.trust);
    let witness = |number| Witness {
        id: id(number),
        address: "host:1".into(),
    };
    state.reach(Position {
        term: TERM,
        index: 9,
    });
    state.change_witnesses((0..3).map(witness).collect());
    step(&mut state, 10, WitnessStep::Admit(claim(2)));
    (keys, state)
}

/// Two witnesses have stored `claim`, and a note of this rank.
fn records(key: &SigningKey, keys: &Keys, state: &State, claim: Claim, rank: Rank) -> Records {
    let mut records = Records::default();
    let note = Note {
        rank,
        ..state.note().unwrap()
    };
    let note = Some(key.sign(&keys.trust.cluster(), note));
    for number in 0..2 {
        let note = note.clone();
        records.hear(
            id(number),
            Record {
                claim,
                note,
                reads: None,
            },
            NOW,
        );
    }
    records
}

fn rank(number: u64, term: u64, index: u64) -> Rank {
    let claim = claim(number);
    Rank { claim, term, index }
}

#[test]
fn an_entry_is_covered_only_under_its_claim_and_from_the_term_of_its_commit() {
    let (keys, state) = admitted();
    let is_covered = |rank: Rank| {
        let mut cover = Cover::default();
        cover.follow(&state, Some(TERM + 2), NOW);
        let key = keys.root.signing_key();
        cover.settle(&state, &records(&key, &keys, &state, rank.claim, rank));
        cover.confirms(&state)
    };
    assert!(is_covered(rank(2, TERM + 2, 10)));
    assert!(!is_covered(rank(2, TERM + 2, 9)));
    assert!(!is_covered(rank(2, TERM + 1, 11)));
    assert!(!is_covered(rank(3, TERM + 2, 11)));
}

#[test]
fn only_answers_from_after_the_claim_admit() {
    let (keys, state) = admitted();
    let (key, own) = (keys.root.signing_key(), state.witnessed.rank);
    let admits = |stored| records(&key, &keys, &state, claim(stored), own).admit(&state, claim(3));
    assert_eq!([2, 3, 4].map(admits), [false, true, false]);
}

#[test]
fn a_witness_can_invent_no_note() {
    let (keys, state) = admitted();
    let disproves = |key| {
        records(&key, &keys, &state, claim(3), rank(3, TERM, 1)).disprove(&state, &keys.trust)
    };
    assert!(disproves(keys.root.signing_key()));
    assert!(!disproves(SigningKey::from_seed(&seed("witness", 0))));
}

#[test]
fn a_recovery_serves_only_on_a_confirmation_from_after_its_end() {
    let (_, mut state) = admitted();
    let before = state.footing();
    assert!(!state.awaits_witnesses());
    state.resume_witnessed(Some(claim(3)));
    step(&mut state, 11, WitnessStep::Confirm(before));
    assert!(state.awaits_witnesses());
    let after = state.footing();
    step(&mut state, 12, WitnessStep::Confirm(after));
    assert!(!state.awaits_witnesses());
}

#[test]
fn a_view_from_before_the_witnesses_does_not_end_them() {
    let (keys, state) = admitted();
    let mut adopted = View::first(&keys.trust);
    state.keep_later_witnesses(&mut adopted);
    assert_eq!(&adopted.policy.custody.witnesses, state.witnesses());
}

#[test]
fn no_write_is_foretold_past_a_proposal_that_changes_the_rest_of_the_note() {
    let (_, state) = admitted();
    let at = |index| Position { term: TERM, index };
    let written = |version| Written {
        version,
        ..state.witnessed.written.unwrap()
    };
    let mut forecast = Forecast::default();
    for index in 11..14 {
        forecast.note_block(&state, written(index), false);
        if index == 12 {
            forecast.note_proposal(&state, &Command::Witness(WitnessStep::Yield));
        }
        forecast.follow(Some(at(index)), at(10));
    }
    assert_eq!(forecast.through(at(10)), None);
    assert_eq!(forecast.through(at(13)), Some((at(11), written(11))));
    forecast.follow(Some(at(13)), at(12));
    assert_eq!(forecast.through(at(13)), Some((at(13), written(13))));
}

#[test]
fn a_carried_write_is_foretold_only_once_the_sequencers_disk_has_it() {
    let (_, state) = admitted();
    let at = |index| Position { term: TERM, index };
    let mut written = state.witnessed.written.unwrap();
    (written.version, written.block.term) = (1, 7);
    written.block.head.height = 20;
    for (synced, is_told) in [((7, 19), false), ((8, 20), false), ((7, 20), true)] {
        let mut forecast = Forecast::default();
        forecast.note_block(&state, written, true);
        forecast.follow(Some(at(11)), at(10));
        forecast.note_synced(synced.0, synced.1);
        assert_eq!(forecast.through(at(11)).is_some(), is_told, "{synced:?}");
    }
}

#[test]
fn a_change_needs_two_of_each_list() {
    let list = |numbers: [u8; 3]| {
        let address = String::from("host:1");
        Vec::from(numbers.map(id).map(|id| Witness {
            id,
            address: address.clone(),
        }))
    };
    let witnesses = Witnesses {
        members: list([1, 2, 3]),
        former: Some(list([0, 1, 2])),
        ..Witnesses::default()
    };
    let suffice = |numbers: [u8; 2]| witnesses.are_most(|it| numbers.map(id).contains(it));
    assert!(suffice([1, 2]));
    assert!(!suffice([2, 3]));
    assert!(!suffice([0, 1]));
}
