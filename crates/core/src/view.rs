//! The view: the policy, the registered nodes and the secret's hash, at one epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{
    branches::{BranchId, Branches, Mark, are_near},
    crypto::{Signed, Statement},
    ended::{EndedTokens, Endings},
    format::{Format, since_2, since_4, since_5},
    guard::Guard,
    ids::{Hash, IncarnationId, NodeId, PublicKey, SealKey},
    log::ERA_SHIFT,
    policy::{self, Policy, PolicyChange},
    seats::{Seat, Seats},
    trust::TrustRoot,
};

/// With members in this many regions, those that store a block must span two.
pub const SPANNED_FROM: usize = 3;
/// A node that is forgotten can only make a recovery wait, or an export vaguer.
pub const MAX_VACATED: usize = 256;

/// Cheap to clone. Waiting nodes have no slot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The newest that servers may write and send. It never falls.
    #[serde(with = "since_2")]
    pub format: Format,
    /// Rises with each `recover`.
    pub era: u32,
    /// Rises with each batch of changes, and never falls, not even across eras.
    pub epoch: u64,
    #[serde(serialize_with = "crate::wire::lendable")]
    pub policy: Arc<Policy>,
    pub slots: BTreeMap<Seat, Arc<Slot>>,
    pub secret: SecretState,
    /// The newest generation of per-node keys. Revoking a release raises it.
    pub key_generation: u32,
    #[serde(with = "since_4")]
    pub branches: Branches,
    /// The epoch of the last change to the policy. A history that has been through it has all of this one's orders.
    #[serde(with = "since_5")]
    pub policy_epoch: u64,
    /// The last few nodes to lose their slots, each with the epoch in which it last did.
    #[serde(with = "crate::format::since_6")]
    pub vacated: Vec<(NodeId, u64)>,
    /// Clients change it, so it is no part of the admins' policy.
    #[serde(with = "crate::format::since_7")]
    pub ended_tokens: EndedTokens,
    /// The branch that the last recovery began, unless that was before format 8. Two recoveries can begin one era.
    #[serde(with = "crate::format::since_8")]
    pub last_recovery: Option<BranchId>,
    /// The fewest to which the members of any view of this history could shrink unawares. `None` if that is unknown, as
    /// after a restart for which no running members vouched.
    #[serde(with = "crate::format::since_8")]
    pub fewest_ever: Option<u16>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub node: NodeId,
    pub region: String,
    pub issuer: Option<PublicKey>,
    pub state: SlotState,
    /// A `remove` that names this slot waits for the remaining members' acks.
    pub leaving: bool,
    /// Holds the claimed secret. Means nothing once the secret is anchored.
    pub holds_claim: bool,
    /// `None` after it or its release was revoked; the slot still counts.
    pub incarnation: Option<Incarnation>,
    /// While it leaves: the admins have given up the values that only it may have.
    #[serde(with = "since_4")]
    pub accepts_loss: bool,
    /// The registry no longer hears this member, and [drops](crate::dropping) it if it can be spared.
    #[serde(with = "since_5")]
    pub is_silent: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlotState {
    Joining,
    Member,
    /// A joiner that counts for nothing until an anchor names its ack.
    Trial,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub id: IncarnationId,
    pub seal_key: SealKey,
    pub release: Hash,
    /// `host:port` for other key nodes.
    pub peer_address: String,
    /// `host:port` for clients.
    pub client_address: String,
    /// The first epoch of this process's present stay in this seat.
    pub since_epoch: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SecretState {
    Unclaimed,
    Claimed(Hash),
    Anchored { generation: u32, hash: Hash },
}

impl SecretState {
    pub fn hash(&self) -> Option<Hash> {
        match *self {
            Self::Unclaimed => None,
            Self::Claimed(hash) | Self::Anchored { hash, .. } => Some(hash),
        }
    }

    pub fn is_anchored(&self) -> bool {
        matches!(self, Self::Anchored { .. })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Policy(PolicyChange),
    Slot(Seat, Arc<Slot>),
    Vacate(Seat),
    Secret(SecretState),
    RotateKeys,
    Format(Format),
    EndTokens(Endings),
    /// From format 8.
    FewestEver(Option<u16>),
}

/// The registry's word that a view was its own. Nodes keep it, so that `recover` can trust them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSeal {
    pub epoch: u64,
    pub hash: Hash,
}

impl Statement for ViewSeal {
    const LABEL: &'static str = "kedge view";
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedView {
    pub view: Arc<View>,
    pub seal: Signed<ViewSeal>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewUpdate {
    Whole(SignedView),
    /// One batch for each epoch after `after`.
    Changes {
        after: u64,
        #[serde(serialize_with = "crate::wire::lendable")]
        batches: Vec<Arc<Vec<Change>>>,
        seal: Signed<ViewSeal>,
    },
}

impl ViewUpdate {
    pub fn seal(&self) -> &Signed<ViewSeal> {
        match self {
            Self::Whole(SignedView { seal, .. }) | Self::Changes { seal, .. } => seal,
        }
    }

    /// Whether it has the policy or changes it. Work on it can then grow with the policy.
    pub fn has_policy(&self) -> bool {
        let Self::Changes { batches, .. } = self else {
            return true;
        };
        (batches.iter().flat_map(|it| it.iter())).any(|it| matches!(it, Change::Policy(_)))
    }

    /// `None` if it follows a later view than this. The seal is not checked.
    pub fn applied_to(self, view: &View) -> Option<SignedView> {
        match self {
            Self::Whole(signed) => Some(signed),
            Self::Changes {
                after,
                batches,
                seal,
            } => {
                let had = usize::try_from(view.epoch.checked_sub(after)?).ok()?;
                let mut view = view.clone();
                (batches.iter().skip(had)).for_each(|batch| view.advance(batch));
                let view = Arc::new(view);
                Some(SignedView { view, seal })
            }
        }
    }
}

/// Who has stored a block, by their seats in the view of `epoch`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Storers {
    pub epoch: u64,
    /// Durably hold a verified anchored state, and every block from there through this one.
    pub whole: Seats,
    /// Durably hold every block from an anchored head through this one, but not yet the state.
    pub tail: Seats,
    /// Those of `whole` that go on without some values.
    #[serde(with = "since_4")]
    pub lacking: Seats,
    /// Whether all of those lack the same values.
    #[serde(with = "since_4")]
    pub lack_the_same: bool,
}

impl View {
    pub fn first(root: &TrustRoot) -> Self {
        Self {
            format: root.charter.format.max(Format::OLDEST_REPLAYED),
            era: 0,
            epoch: 1,
            policy: Arc::new(Policy::first(root)),
            slots: BTreeMap::new(),
            secret: SecretState::Unclaimed,
            key_generation: 0,
            branches: Branches::default(),
            policy_epoch: 0,
            vacated: Vec::new(),
            ended_tokens: EndedTokens::default(),
            last_recovery: None,
            fewest_ever: None,
        }
    }

    /// Whether this view's history has parted from `seen`, and no recovery in it has weighed that.
    pub fn has_dropped(&self, seen: &Mark) -> bool {
        // A recovery passes every epoch that it hears of.
        let is_unheard = seen.era < self.era && seen.epoch > self.epoch;
        let is_present = (self.branches.since_epoch()..=self.epoch).contains(&seen.epoch);
        let is_foreign = is_present && self.branches.is_foreign(seen);
        // † A branch that a founding knew may have gone on since, out of the admins' reach.
        let is_later = self.format >= Format::V6 && seen.founding > Some(self.founding());
        seen.era <= self.era
            && (is_unheard || is_foreign || self.branches.has_dropped_if(seen, !is_later))
    }

    /// Whether this view descends from the one of that epoch.
    pub fn has_been_through(&self, epoch: u64) -> bool {
        let is_present = epoch >= self.branches.since_epoch();
        let end = self.branches.end_of(epoch);
        end.or(is_present.then_some(self.epoch)) >= Some(epoch)
    }

    /// `None` for another history's epoch, and at a format that has no room for ids.
    pub fn branch_of(&self, epoch: u64) -> Option<BranchId> {
        let is_known = self.format >= Format::V5 && self.has_been_through(epoch);
        is_known.then(|| self.branches.id_at(epoch))
    }

    /// The reverse of [`Self::has_dropped`], for a view that is known to be no older than `seen`. Another branch's epochs may be the higher.
    pub fn descends_from(&self, seen: &Mark) -> bool {
        seen.epoch <= self.epoch && !self.has_dropped(seen)
    }

    /// † Whether a recovery in this view's history has kept `seen`, or given it up. A higher era alone
    /// shows neither: the recovery may not have heard of it, or the cluster may have gone back since.
    pub fn has_left(&self, seen: &Mark) -> bool {
        seen.era < self.era && !self.has_dropped(seen)
    }

    /// Whether that epoch is of a branch in this view's history, though it may be further on.
    pub fn has_been_on(&self, epoch: u64) -> bool {
        let is_present = (self.branches.since_epoch()..=self.epoch).contains(&epoch);
        is_present || are_near(epoch, self.epoch) || self.branches.end_of(epoch).is_some()
    }

    /// The number of the last [founding](crate::foundings), or 0.
    pub fn founding(&self) -> u64 {
        let numbers = self.branches.foundings().map(|it| it.weighed.founding);
        numbers.max().unwrap_or(0)
    }

    /// The newest root that signs [proofs](crate::proof). There are none before format 7.
    pub fn signing_root(&self) -> Option<u32> {
        let newest = self.policy.custody.roots.signers().next_back();
        (self.format >= Format::V7).then(|| newest.map_or(0, |it| it.0))
    }

    /// This era's writes have higher ones.
    pub fn first_version(&self) -> u64 {
        let starts = self.branches.0.iter().map(|it| it.first_version);
        starts.fold(u64::from(self.era) << ERA_SHIFT, u64::max)
    }

    /// Makes one batch of changes, as one epoch.
    pub fn advance(&mut self, batch: &[Change]) {
        batch.iter().for_each(|change| self.apply(change.clone()));
        self.epoch += 1;
    }

    /// Makes one change of a batch, and leaves the epoch to the caller.
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Policy(change) => self.edit_policy().apply(change),
            Change::Slot(seat, slot) => drop(self.slots.insert(seat, slot)),
            Change::Vacate(seat) => self.vacate(seat),
            Change::Secret(secret) => self.secret = secret,
            Change::RotateKeys => self.key_generation += 1,
            Change::Format(format) => self.raise(format),
            Change::EndTokens(endings) => self.ended_tokens.apply(&endings),
            Change::FewestEver(fewest) => self.fewest_ever = fewest,
        }
    }

    /// For a change in the next epoch.
    pub fn edit_policy(&mut self) -> &mut Policy {
        if self.format >= Format::V5 {
            self.policy_epoch = self.epoch + 1;
        }
        Arc::make_mut(&mut self.policy)
    }

    fn vacate(&mut self, seat: Seat) {
        if let Some(slot) = self.slots.remove(&seat)
            && self.format >= Format::V6
        {
            let vacated = &mut self.vacated;
            vacated.retain(|it| it.0 != slot.node);
            vacated.push((slot.node, self.epoch + 1));
            vacated.drain(..vacated.len().saturating_sub(MAX_VACATED));
        }
    }

    /// A node that was off during the migration may show a recovery a view of any format.
    pub fn seal(&self) -> ViewSeal {
        ViewSeal {
            epoch: self.epoch,
            hash: match self.format {
                Format::BASE => Hash::of("kedge view", self),
                format => policy::digest(format, "kedge view", self),
            },
        }
    }

    /// Makes the digests and indexes now that their first use would, for a thread that no request waits for.
    pub fn index(&self) {
        self.seal();
        self.policy.index();
    }

    /// Adds all that `other` has revoked, unless it was restored since.
    pub fn keep_revocations(&mut self, other: &Self) {
        // With no `..`, so that a new kind of ending is not forgotten here.
        let Self {
            format,
            key_generation,
            policy: _,       // Below, at one format.
            ended_tokens: _, // A recovery ends them all.
            era: _,
            epoch: _,
            slots: _,
            secret: _,
            branches: _,
            policy_epoch: _,
            vacated: _,
            last_recovery: _,
            fewest_ever: _,
        } = *other;
        self.raise(format);
        self.key_generation = self.key_generation.max(key_generation);
        let policy = Arc::make_mut(&mut self.policy);
        let mut other = other.clone();
        other.raise(self.format);
        policy.keep_revocations(&other.policy);
    }

    /// Whether this view knows of all that `older` has revoked.
    pub fn keeps_revocations_of(&self, older: &Self) -> bool {
        let mut merged = self.clone();
        merged.keep_revocations(older);
        merged.policy == self.policy
    }

    /// Who may be a replica now. `None` while no admin or replica has ever left.
    pub fn guard(&self) -> Option<Guard> {
        let policy = &self.policy;
        let guard = Guard {
            key_generation: self.key_generation,
            admins: policy.successions.last().map(|it| it.admins.hash()),
            replicas: policy.replicas.clone(),
            former_replicas: policy.custody.roots.former_replicas.clone(),
        };
        (guard.admins.is_some() || !guard.former_replicas.is_empty()).then_some(guard)
    }

    /// Whether the slot's platform, or its issuer, is revoked.
    pub fn is_banned(&self, slot: &Slot) -> bool {
        self.policy.banned_platforms.contains(&slot.node)
            || (slot.issuer).is_some_and(|key| self.policy.revoked_issuers.contains(&key))
    }

    fn raise(&mut self, format: Format) {
        if self.format == Format::BASE && format > Format::BASE {
            Arc::make_mut(&mut self.policy).raise_to_format_2();
        }
        if self.format < Format::V5 && format >= Format::V5 {
            self.policy_epoch = self.epoch + 1;
            // Never 0, so that each later admin set shows a registry that it has forgotten the raise.
            Arc::make_mut(&mut self.policy).custody.edit().founding = self.founding().max(1);
        }
        if self.format < Format::V7 && format >= Format::V7 {
            Arc::make_mut(&mut self.policy)
                .custody
                .edit()
                .sets_await_orders = true;
        }
        self.format = self.format.max(format);
    }

    pub fn seat_of_node(&self, node: &NodeId) -> Option<Seat> {
        self.slots
            .iter()
            .find(|(_, slot)| slot.node == *node)
            .map(|(&seat, _)| seat)
    }

    pub fn seat_of(&self, id: &IncarnationId) -> Option<Seat> {
        self.incarnations()
            .find(|(_, _, current)| current.id == *id)
            .map(|(seat, ..)| seat)
    }

    pub fn incarnations(&self) -> impl Iterator<Item = (Seat, &Slot, &Incarnation)> {
        self.slots
            .iter()
            .filter_map(|(&seat, slot)| Some((seat, &**slot, slot.incarnation.as_ref()?)))
    }

    pub fn incarnation(&self, seat: Seat) -> Option<&Incarnation> {
        self.slots.get(&seat)?.incarnation.as_ref()
    }

    /// Whether the process now in `seat` is the one that was there at `epoch`.
    pub fn seated_since(&self, seat: Seat, epoch: u64) -> bool {
        epoch <= self.epoch
            && self
                .incarnation(seat)
                .is_some_and(|current| current.since_epoch <= epoch)
    }

    /// Whether a block with these storers may be anchored.
    pub fn is_quorum(&self, storers: &Storers) -> bool {
        self.is_quorum_among(storers, |_| true)
    }

    /// Whether some slots are leaving, and these storers are a quorum of those that remain, with all the data.
    pub fn completes_removal(&self, storers: &Storers) -> bool {
        let mut leavers = self.slots.iter().filter(|(_, slot)| slot.leaving);
        if leavers.clone().next().is_none() {
            return false;
        }
        let lacks_them_too = |seat| {
            storers.lack_the_same
                && storers.lacking.contains(seat)
                && self.seated_since(seat, storers.epoch)
        };
        let mut counted = storers.clone();
        // † One that leaves may have the last copy of a value that the others go on without.
        if !leavers.all(|(&seat, slot)| slot.accepts_loss || lacks_them_too(seat)) {
            let whole = storers.whole.iter();
            counted.whole = whole.filter(|it| !storers.lacking.contains(*it)).collect();
        }
        self.is_quorum_among(&counted, |slot| !slot.leaving)
    }

    fn is_quorum_among(&self, storers: &Storers, counts: impl Fn(&Slot) -> bool) -> bool {
        let (mut slots, mut stored, mut members, mut members_stored) = (0, 0, 0, 0);
        let (mut regions, mut regions_stored) = (BTreeSet::new(), BTreeSet::new());
        let counts = |slot: &Slot| slot.state != SlotState::Trial && counts(slot);
        for (&seat, slot) in self.slots.iter().filter(|(_, slot)| counts(slot)) {
            let member = slot.state == SlotState::Member;
            let acked = storers.whole.contains(seat) || (!member && storers.tail.contains(seat));
            // † An ack from a replaced incarnation says nothing about the disk that is there now.
            let acked = acked && self.seated_since(seat, storers.epoch);
            slots += 1;
            stored += usize::from(acked);
            if member {
                members += 1;
                regions.insert(&slot.region);
                if acked {
                    members_stored += 1;
                    regions_stored.insert(&slot.region);
                }
            }
        }
        2 * stored > slots
            && 2 * members_stored > members
            && (regions.len() < SPANNED_FROM || regions_stored.len() >= 2)
    }
}
