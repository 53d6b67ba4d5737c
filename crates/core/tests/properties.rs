//! Blocks, leases and the quorum rule, on generated input.

use std::sync::Arc;

use bytes::Bytes;
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    format::Format,
    ids::{AppId, ClusterId, Hash, IncarnationId, NodeId, Nonce, SealKey},
    lease::{Lease, LeaseTerms, MerkleTree, nonce_leaf},
    log::{Block, Effect, Header, Key, Record, ValueRef},
    trust::TrustRoot,
    view::{Incarnation, Slot, SlotState, Storers, View},
};
use proptest::prelude::*;

fn effect() -> impl Strategy<Value = Effect> {
    (
        ".{1,20}",
        any::<u64>(),
        prop::option::of(prop::collection::vec(any::<u8>(), 0..200)),
    )
        .prop_map(|(name, version, value)| {
            let key = Key::secret(AppId([7; 8]), &name);
            let Some(value) = value else {
                return Effect::Delete { key, version };
            };
            let current = ValueRef {
                version,
                len: value.len() as u32,
                hash: [1; 16],
            };
            Effect::Put {
                record: Record::plain(key, current, None, None),
                value: value.into(),
            }
        })
}

/// One slot for each (region, is a member), whose process came at epoch 1.
fn view(slots: &[(u8, bool)]) -> View {
    let root = TrustRoot::empty(Format::NEWEST);
    let mut view = View::first(&root);
    for (seat, &(region, is_member)) in slots.iter().enumerate() {
        let process = Incarnation {
            id: IncarnationId([seat as u8; 32]),
            seal_key: SealKey::default(),
            release: Hash::default(),
            peer_address: String::new(),
            client_address: String::new(),
            since_epoch: 1,
        };
        let state = if is_member {
            SlotState::Member
        } else {
            SlotState::Joining
        };
        let slot = Slot {
            node: NodeId([seat as u8; 16]),
            region: region.to_string(),
            issuer: None,
            state,
            leaving: false,
            holds_claim: false,
            accepts_loss: false,
            is_silent: false,
            incarnation: Some(process),
        };
        view.slots.insert(seat as u16, Arc::new(slot));
    }
    view
}

fn storers(whole: &[u16], tail: &[u16]) -> Storers {
    Storers {
        epoch: 1,
        whole: whole.iter().copied().collect(),
        tail: tail.iter().copied().collect(),
        ..Storers::default()
    }
}

proptest! {
    #[test]
    fn a_block_survives_the_wire_and_no_change_keeps_its_hash(effects in prop::collection::vec(effect(), 0..8), at: prop::sample::Index, flip in 1u8..) {
        let block = Block::new(Header { height: 9, ..Header::genesis() }, effects.clone(), Vec::new());
        let decoded = Block::decode(block.bytes().clone()).unwrap();
        prop_assert_eq!((decoded.head(), decoded.effects()), (block.head(), &effects[..]));

        let mut bytes = block.bytes().to_vec();
        *at.get_mut(&mut bytes) ^= flip;
        prop_assert!(Block::decode(Bytes::from(bytes)).map(|changed| changed.head()) != Ok(block.head()));
    }

    #[test]
    fn a_lease_is_good_for_its_own_nonce_alone(count in 1u8..40, index: prop::sample::Index) {
        let nonces: Vec<_> = (0..count).map(|byte| Nonce([byte; 16])).collect();
        let tree = MerkleTree::new(nonces.iter().map(nonce_leaf).collect()).unwrap();
        let (key, cluster) = (SigningKey::from_seed(&SecretKey::from_bytes([3; 32])), ClusterId([4; 32]));
        let terms = LeaseTerms { nonces: tree.root(), era: 0, epoch: 1, height: 0, roster: Hash::default() };
        let leaf = index.index(nonces.len());
        let lease = Lease { terms: key.sign(&cluster, terms), path: tree.path(leaf), later: Vec::new() };
        prop_assert!(lease.verify(&nonces[leaf], &key.public(), &cluster).is_ok());
        prop_assert!(lease.verify(&Nonce([200; 16]), &key.public(), &cluster).is_err());
        prop_assert!(lease.verify(&nonces[leaf], &key.public(), &ClusterId([5; 32])).is_err());
    }

    #[test]
    fn any_two_quorums_share_a_whole_member(slots in prop::collection::vec((0u8..3, prop::bool::weighted(0.8), [prop::bool::weighted(0.7); 2]), 1..12)) {
        let view = view(&slots.iter().map(|&(region, is_member, _)| (region, is_member)).collect::<Vec<_>>());
        let seats = |side: usize| (0..).zip(&slots).filter(|(_, slot)| slot.2[side]).map(|(seat, _)| seat).collect::<Vec<_>>();
        if view.is_quorum(&storers(&seats(0), &[])) && view.is_quorum(&storers(&seats(1), &[])) {
            prop_assert!(slots.iter().any(|&(_, is_member, sides)| is_member && sides == [true; 2]));
        }
    }
}

#[test]
fn a_block_has_one_first_byte() {
    let block = Block::new(Header::genesis(), Vec::new(), Vec::new());
    let is_read =
        |first: &u8| Block::decode([&[*first], &block.bytes()[1..]].concat().into()).is_ok();
    assert_eq!(
        Vec::from_iter((0..=255).filter(is_read)),
        [block.bytes()[0]]
    );
}

#[test]
fn a_quorum_is_a_majority_of_all_slots_and_of_members() {
    let view = view(&[(0, true), (0, true), (0, true), (0, false), (0, false)]);
    assert!(view.is_quorum(&storers(&[0, 1], &[3])));
    assert!(!view.is_quorum(&storers(&[0, 1], &[])));
    assert!(!view.is_quorum(&storers(&[0], &[3, 4])));
    assert!(
        !view.is_quorum(&storers(&[0], &[1, 3, 4])),
        "a member that is still copying counts for nothing"
    );
}

#[test]
fn a_quorum_of_three_regions_spans_two() {
    let view = view(&[(0, true), (0, true), (0, true), (1, true), (2, true)]);
    assert!(!view.is_quorum(&storers(&[0, 1, 2], &[])));
    assert!(view.is_quorum(&storers(&[0, 1, 3], &[])));
}

#[test]
fn an_ack_dies_with_its_process() {
    let mut view = view(&[(0, true); 3]);
    assert!(view.is_quorum(&storers(&[0, 1], &[])));
    view.epoch = 2;
    Arc::make_mut(view.slots.get_mut(&1).unwrap())
        .incarnation
        .as_mut()
        .unwrap()
        .since_epoch = 2;
    assert!(!view.is_quorum(&storers(&[0, 1], &[])));
}
