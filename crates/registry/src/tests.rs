//! Checks that no honest group exercises: commands that reach the log although the leader's own
//! check has gone stale, and greetings from processes that are no replicas.

mod ends;

use std::sync::Arc;

use kedge_consensus::StateMachine;
use kedge_core::{
    attest::Role,
    crypto::SigningKey,
    format::Format,
    ids::{Hash, IncarnationId, NodeId, SealKey},
    log::{Head, Header},
    policy::{PolicyChange, ReleaseState},
    seats::Seat,
    session::Anchor,
    trust::ReplicaPass,
    view::{Change, Incarnation, SecretState, Slot, SlotState, Storers, View},
    wire,
};
use kedge_testkit::keys::{Keys, RELEASE, key, seed};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::{
    fellows::Fellows,
    message::{Hello, Pins},
    state::{Command, SlotChanges, State},
};

const SECRET: Hash = Hash([7; 32]);
const ANCHORED: SecretState = SecretState::Anchored {
    generation: 0,
    hash: SECRET,
};

#[test]
fn a_late_drop_of_its_claim_leaves_the_anchored_secret() {
    let claimed = SecretState::Claimed(SECRET);
    for (before, after) in [(ANCHORED, ANCHORED), (claimed, SecretState::Unclaimed)] {
        let mut state = five_members(before);
        apply(&mut state, Command::DropClaim(SECRET));
        assert_eq!(state.view.secret, after);
    }
}

#[test]
fn a_holding_report_counts_only_for_the_current_claim() {
    let mut state = five_members(SecretState::Claimed(SECRET));
    let changes = SlotChanges {
        holding: vec![(process(0), Hash([9; 32])), (process(1), SECRET)],
        ..SlotChanges::default()
    };
    apply(&mut state, Command::Slots(changes));
    assert!(!state.view.slots[&0].holds_claim && state.view.slots[&1].holds_claim);
}

#[test]
fn a_late_anchor_does_not_lower_the_head() {
    let mut state = five_members(ANCHORED);
    let epoch = state.view.epoch;
    for height in [2, 1] {
        anchor(&mut state, height, &[0, 1, 2], epoch);
        assert_eq!(state.head.height, 2);
    }
}

#[test]
fn a_term_extends_the_head_that_its_grant_found() {
    let mut state = five_members(ANCHORED);
    let epoch = state.view.epoch;
    anchor(&mut state, 1, &[0, 1, 2], epoch);
    let (after, sequencer) = (1, Some(process(0)));
    apply(&mut state, Command::Term { after, sequencer });
    for (base, height) in [(Header::genesis().head(), 1), (state.head, 2)] {
        let anchor = Anchor {
            lifetimes_from_ms: None,
            version: None,
            term: 2,
            base,
            ..first_terms_anchor(2, &[0, 1, 2], epoch)
        };
        apply(&mut state, Command::Anchor(process(0), anchor));
        assert_eq!(state.head.height, height);
    }
}

#[test]
fn a_quorum_that_leans_on_leaving_members_does_not_remove_them() {
    let mut state = five_members(ANCHORED);
    for seat in [3, 4] {
        put(&mut state, seat, |slot| slot.leaving = true);
    }
    let epoch = state.view.epoch;
    anchor(&mut state, 1, &[0, 3, 4], epoch);
    assert_eq!((state.head.height, state.view.slots.len()), (1, 5));
    anchor(&mut state, 2, &[0, 1], epoch);
    assert_eq!((state.head.height, state.view.slots.len()), (2, 3));
}

#[test]
fn a_joiner_is_not_promoted_on_an_ack_from_before_its_reboot() {
    let mut state = five_members(ANCHORED);
    let before = state.view.epoch;
    put(&mut state, 5, |slot| slot.state = SlotState::Joining);
    for (height, epoch, is_member) in [(1, before, false), (2, before + 1, true)] {
        anchor(&mut state, height, &[0, 1, 2, 3, 5], epoch);
        assert_eq!(state.head.height, height);
        assert_eq!(state.is_member(&process(5)), is_member);
    }
}

#[test]
fn a_fellow_needs_its_own_pass_an_allowed_release_and_the_pinned_platform() {
    let keys = keys();
    let (registry, view, id) = (
        keys.root.signing_key(),
        View::first(&keys.trust),
        process(1),
    );
    let hello_from = |release, platform: &str, signer: &SigningKey, incarnation| {
        let credential = keys.credential(seed(platform, 1), "a", Role::Replica { slot: 1 });
        let enclave = keys.enclave(&credential, &keys.release(release));
        let pass = ReplicaPass {
            slot: 1,
            incarnation,
        };
        Hello {
            attestation: keys.attest(&enclave, id, Format::NEWEST.in_nonce()),
            pass: signer.sign(&keys.trust.cluster(), pass),
            pins: Pins::of(&view),
        }
    };
    let hello = |platform, signer: &_, id| hello_from(RELEASE, platform, signer, id);
    let good = hello("replica", &registry, id);
    let is_heard = |hello, view: &View| {
        let mut fellows = Fellows::new(good.clone(), Format::NEWEST);
        // As once most slots run releases that are allowed.
        fellows.evict_revoked(&view.policy);
        let greeted = fellows.greet(id, hello, &keys.trust, &view.policy);
        greeted.is_ok() && fellows.get(&id).is_some()
    };
    assert!(is_heard(good.clone(), &view));
    assert!(!is_heard(hello("replica", &key("stranger", 0), id), &view));
    assert!(!is_heard(hello("replica", &registry, process(2)), &view));
    assert!(!is_heard(hello("unpinned", &registry, id), &view));

    let mut revoked = view.clone();
    let other = Hash([2; 32]);
    let revocation = PolicyChange::Release(other, ReleaseState::Revoked);
    revoked.advance(&[Change::Policy(revocation)]);
    assert!(is_heard(hello_from(other, "replica", &registry, id), &view));
    assert!(!is_heard(
        hello_from(other, "replica", &registry, id),
        &revoked
    ));
}

fn keys() -> Keys {
    Keys::new(3, &mut ChaCha20Rng::seed_from_u64(0))
}

fn process(seat: Seat) -> IncarnationId {
    IncarnationId([seat as u8; 32])
}

/// Seat 0 is the sequencer of term 1.
fn five_members(secret: SecretState) -> State {
    let mut state = State::first(&keys().trust);
    Arc::make_mut(&mut state.view).secret = secret;
    (0..5).for_each(|seat| put(&mut state, seat, |_| {}));
    let (after, sequencer) = (0, Some(process(0)));
    apply(&mut state, Command::Term { after, sequencer });
    state
}

/// Seats a new process, in a new epoch.
fn put(state: &mut State, seat: Seat, edit: fn(&mut Slot)) {
    let mut slot = Slot {
        node: NodeId([seat as u8; 16]),
        region: "a".into(),
        issuer: None,
        state: SlotState::Member,
        leaving: false,
        holds_claim: false,
        accepts_loss: false,
        is_silent: false,
        incarnation: Some(Incarnation {
            id: process(seat),
            seal_key: SealKey::default(),
            release: RELEASE,
            peer_address: String::new(),
            client_address: String::new(),
            since_epoch: state.view.epoch + 1,
        }),
    };
    edit(&mut slot);
    Arc::make_mut(&mut state.view).advance(&[Change::Slot(seat, slot.into())]);
}

fn anchor(state: &mut State, height: u64, seats: &[Seat], epoch: u64) {
    let anchor = first_terms_anchor(height, seats, epoch);
    apply(state, Command::Anchor(process(0), anchor));
}

fn first_terms_anchor(height: u64, seats: &[Seat], epoch: u64) -> Anchor {
    Anchor {
        idle: None,
        floor: epoch,
        lifetimes_from_ms: None,
        version: None,
        known_height: 0,
        term: 1,
        base: Header::genesis().head(),
        head: Head {
            height,
            hash: Hash::of("block", &height),
        },
        storers: Storers {
            epoch,
            whole: seats.iter().copied().collect(),
            ..Storers::default()
        },
    }
}

fn apply(state: &mut State, command: Command) {
    state.apply(&wire::encode(&command));
}

#[test]
fn a_folder_names_a_successor_and_revives_no_former_replica() {
    let (keys, id) = (keys(), process(1));
    let credential = keys.credential(seed("replica", 1), "a", Role::Replica { slot: 1 });
    let enclave = keys.enclave(&credential, &keys.release(RELEASE));
    let (mut view, slot, incarnation) = (View::first(&keys.trust), 1, id);
    let hello = Hello {
        attestation: keys.attest(&enclave, id, Format::NEWEST.in_nonce()),
        pass: (keys.root.signing_key())
            .sign(&keys.trust.cluster(), ReplicaPass { slot, incarnation }),
        pins: Pins::of(&view),
    };
    let (first, other) = (view.policy.replicas.clone(), NodeId([7; 16]));
    let remembered = [&[other], &first[1..]].concat();
    let mut fellows = Fellows::new(hello, Format::NEWEST);
    fellows.remember(remembered.clone(), [].into(), &view);
    assert!(fellows.pinned().eq(&first));
    fellows.remember(remembered.clone(), [first[0]].into(), &view);
    assert!(fellows.pinned().eq(&remembered));
    assert_eq!(fellows.hello.pins.platforms, first);

    let custody = Arc::make_mut(&mut view.policy).custody.edit();
    custody.roots.former_replicas.insert(other);
    fellows.follow(&view);
    assert!(fellows.pinned().eq(&first));
}
