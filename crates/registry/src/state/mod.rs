//! The replicated state, and the commands that change it.
//!
//! A command is checked when it is applied, whatever its proposer believed. Invariants:
//! - One command makes at most one epoch.
//! - The term rises whenever the sequencer changes, and the sequencer is a member's current process.
//! - Within an era the head only moves along one chain, and an anchored secret never changes.

mod anchors;
mod audit;
mod custody;
mod descent;
mod endings;
mod ends;
mod hearing;
mod heirs;
mod history;
mod judging;
mod log;
mod migration;
mod minimum;
mod orders;
mod past;
mod proposals;
mod records;
mod recovery;
mod regions;
mod revocations;
mod roots;
mod rotation;
mod shares;
mod silent;
mod slots;
mod tenures;
mod terms;
mod testimony;
mod time;
mod unsure;
mod witnessed;
mod words;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

pub use custody::Beginning;
pub(crate) use descent::Leap;
pub(crate) use hearing::served_before_a_founding;
use history::History;
use kedge_consensus::{BadSnapshot, Later, Position, StateMachine};
use kedge_core::{
    audit::AuditHead,
    branches::{Cause, Mark},
    carry::CarriedBlock,
    ended::Ending,
    format::{Format, since_2, since_3},
    ids::{Hash, IncarnationId, NodeId, Nonce},
    log::{Head, Header},
    policy::PolicyChange,
    session::{Anchor, Horizon, Stamp},
    status::Refusal,
    trust::TrustRoot,
    view::{Change, Storers, View},
    wire,
};
pub(crate) use migration::{MIGRATED_GROUP, raising};
pub use orders::Rehearsal;
pub(crate) use orders::{SignedOrder, check_nodes};
use records::{RecordIndex, Volumes};
pub(crate) use recovery::{Adoption, NewBranch, NewMember, Onset, Recovery, Resumption};
use serde::{Deserialize, Serialize};
pub(crate) use terms::Advance;
pub(crate) use testimony::Testimony;
pub(crate) use witnessed::{Footing, WitnessStep};
pub(crate) use words::keep_foreign_revocations;

use crate::{admin::ActionRecord, candidate::Candidate, roll_rule::Past};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub view: Arc<View>,
    pub term: u64,
    pub sequencer: Option<IncarnationId>,
    pub head: Head,
    /// The term of the head's block.
    pub head_term: u64,
    /// The highest version that a majority has stored, if the last anchor of this era said.
    #[serde(with = "since_2")]
    pub stored_version: Option<u64>,
    /// The newest blocks up to the head, which no majority is yet known to have stored.
    pub carried: VecDeque<CarriedBlock>,
    /// The head that came with the term.
    base: Head,
    pub time_ms: u64,
    #[serde(with = "kedge_core::format::since_2")]
    pub corrections: time::Corrections,
    /// Processes that lost their slot for good, oldest first.
    departed: VecDeque<(IncarnationId, Refusal)>,
    /// Emptied at genesis.
    dropped_claims: BTreeSet<Hash>,
    pub actions: VecDeque<ActionRecord>,
    /// In the order in which their chains began.
    pub audit_heads: VecDeque<(NodeId, AuditHead)>,
    pub recovery: Option<Recovery>,
    /// Started from no log at all. It must not pass for a new cluster, which would mint a secret.
    pub blank: bool,
    /// It missed a command that it could not read, so it is no longer the group's state.
    pub broken: bool,
    /// The epoch of the last order that cut clients off.
    #[serde(with = "since_2")]
    pub cut_off: u64,
    /// See [`State::is_judged`].
    #[serde(with = "since_2")]
    judged: u64,
    #[serde(with = "since_2")]
    pub volumes: Volumes,
    /// Revocations and restorations since a recovery fell due. They outrank any view that it adopts.
    #[serde(with = "since_2")]
    said_meanwhile: Vec<PolicyChange>,
    #[serde(with = "since_3")]
    withdrawals: proposals::Withdrawals,
    #[serde(with = "kedge_core::format::since_4")]
    shares: shares::Shares,
    #[serde(with = "kedge_core::format::since_4")]
    cut_off_members: slots::CutOffMembers,
    #[serde(with = "kedge_core::format::since_4")]
    pub descent: descent::Descent,
    /// The processes that asked to leave, while no admin has removed their slots too.
    #[serde(with = "kedge_core::format::since_4")]
    leavers: BTreeSet<IncarnationId>,
    /// Those that are not members again, oldest first.
    #[serde(with = "kedge_core::format::since_5")]
    pub dropped: VecDeque<silent::Dropped>,
    /// That of the last anchor's block, if it has no effects.
    #[serde(with = "kedge_core::format::since_6")]
    idle: Option<Box<Header>>,
    /// When each node that has audit heads last lost its slot, or a later time.
    #[serde(with = "kedge_core::format::since_6")]
    trails_ended_ms: BTreeMap<NodeId, u64>,
    /// Those of them that were joiners, and were sent back to waiting.
    #[serde(with = "kedge_core::format::since_6")]
    trails_paused: BTreeSet<NodeId>,
    #[serde(with = "kedge_core::format::since_7")]
    former_minimum: Option<minimum::FormerMinimum>,
    /// By [`Command::Migrate`], which a log may still hold.
    #[serde(with = "kedge_core::format::since_7")]
    pub is_migrated: bool,
    #[serde(with = "kedge_core::format::since_7")]
    pub witnessed: witnessed::Witnessed,
    /// Of the entry in hand.
    #[serde(skip)]
    position: Position,
    #[serde(with = "kedge_core::format::since_7")]
    holders: tenures::Holders,
    #[serde(with = "kedge_core::format::since_8")]
    past: Past,
    /// Whether most members have stored a block since there have been witnesses.
    #[serde(with = "kedge_core::format::since_8")]
    are_witnesses_stored: bool,
    /// Empty unless a recovery is under way.
    #[serde(with = "kedge_core::format::since_8")]
    pub minutes: testimony::Minutes,
    /// By the hash of the CA that each keeps.
    #[serde(with = "kedge_core::format::since_8")]
    pub keepers_heard: Arc<BTreeMap<Hash, kedge_core::policy::Heard>>,
    #[serde(skip)]
    record_index: RecordIndex,
    #[serde(skip)]
    pub history: History,
    #[serde(skip)]
    expected: RefCell<Vec<orders::Expected>>,
    /// What the command in hand has changed so far.
    #[serde(skip)]
    batch: Vec<Change>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    Anchor(IncarnationId, Anchor),
    /// Ends term `after`.
    Term {
        after: u64,
        sequencer: Option<IncarnationId>,
    },
    Slots(SlotChanges),
    Claim(IncarnationId, Hash),
    DropClaim(Hash),
    Genesis(Hash),
    Time(u64),
    Order(Box<SignedOrder>),
    Adopt(Adoption),
    Resume(Box<Resumption>),
    AuditHeads(Vec<(NodeId, AuditHead)>),
    Carry(Carry),
    /// A registry slot has this volume of the admin log on its disk.
    Shelved(u8, Hash),
    Publish(Box<kedge_core::login::Publication>),
    /// Anchors the generation that is being made.
    Generation(u32, Hash),
    Roots(Box<kedge_core::roots::RootChange>),
    /// The first of each new group.
    Branch(Leap, Cause),
    Object(NodeId, Mark),
    /// Ends this term, and lets reads begin without these members' stored writes.
    PassOver(
        u64,
        #[serde(with = "kedge_core::format::since_6")] BTreeSet<NodeId>,
    ),
    /// The only one that this release proposes at format 4 or 5.
    Migrate(Leap, Cause),
    /// It also drops those that have expired.
    EndTokens(Vec<Ending>),
    Witness(WitnessStep),
    /// The group goes on after a time in which most of its slots had no process.
    Gap(Leap),
    /// This term's beginning was committed, and so were the [ends] of all before it.
    SettleEnds(u64),
    /// On probation: a member's block has shown the same.
    VoidTerms(u64, Leap),
    /// What key nodes have told the recovery of this order.
    Minutes(
        Nonce,
        #[serde(with = "kedge_core::format::since_8")] Vec<Testimony>,
    ),
    /// On probation, from format 8: members that have run on vouch for the branch that began in this epoch.
    Vouch(u64),
    /// From format 8: the epochs up to this one were committed, and so are no longer [unsure].
    SettleEpochs(u64),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Carry {
    pub from: IncarnationId,
    pub term: u64,
    pub blocks: Vec<CarriedBlock>,
    /// The highest in the last block.
    #[serde(with = "kedge_core::format::since_4")]
    pub version: Option<u64>,
}

/// Gathered, so that a storm of joins makes few epochs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotChanges {
    pub back_to_waiting: Vec<IncarnationId>,
    pub reboots: Vec<Candidate>,
    pub joins: Vec<Candidate>,
    pub holding: Vec<(IncarnationId, Hash)>,
    pub leaving: Vec<IncarnationId>,
    /// Joiners on trial that have shown that they store blocks.
    #[serde(with = "kedge_core::format::since_4")]
    pub passed: Vec<IncarnationId>,
    /// Members, each with whether it is now silent.
    #[serde(with = "kedge_core::format::since_5")]
    pub silent: Vec<(NodeId, bool)>,
}

/// What became of an anchor.
#[derive(Debug)]
pub(crate) struct Decided {
    pub from: IncarnationId,
    /// `None` if it was refused, or only carried.
    pub storers: Option<Storers>,
}

impl State {
    pub fn first(trust: &TrustRoot) -> Self {
        Self::with_view(Arc::new(View::first(trust)))
    }

    fn with_view(view: Arc<View>) -> Self {
        let head = Header::genesis().head();
        Self {
            view,
            term: 0,
            sequencer: None,
            head,
            head_term: 0,
            stored_version: None,
            carried: VecDeque::new(),
            idle: None,
            base: head,
            time_ms: 0,
            corrections: time::Corrections::default(),
            departed: VecDeque::new(),
            dropped_claims: BTreeSet::new(),
            actions: VecDeque::new(),
            audit_heads: VecDeque::new(),
            recovery: None,
            blank: false,
            broken: false,
            cut_off: 0,
            keepers_heard: Arc::default(),
            judged: 0,
            volumes: Volumes::default(),
            said_meanwhile: Vec::new(),
            withdrawals: proposals::Withdrawals::new(),
            shares: shares::Shares::new(),
            cut_off_members: slots::CutOffMembers::new(),
            descent: descent::Descent::default(),
            leavers: BTreeSet::new(),
            dropped: VecDeque::new(),
            trails_ended_ms: BTreeMap::new(),
            trails_paused: BTreeSet::new(),
            former_minimum: None,
            is_migrated: false,
            witnessed: witnessed::Witnessed::default(),
            position: Position::default(),
            holders: Default::default(),
            past: Past::default(),
            are_witnesses_stored: false,
            minutes: Default::default(),
            record_index: RecordIndex::new(),
            history: History::default(),
            expected: RefCell::default(),
            batch: Vec::new(),
        }
    }

    pub fn blank(trust: &TrustRoot) -> Self {
        let mut view = View::first(trust);
        view.format = view.format.max(Format::OLDEST);
        Self {
            blank: true,
            ..Self::with_view(Arc::new(view))
        }
    }

    /// Whether nodes and clients may rely on it.
    pub fn is_open(&self) -> bool {
        !self.blank && !self.broken && self.recovery.is_none() && !self.is_disputed()
    }

    pub fn stamp(&self, leader: u8) -> Stamp {
        Stamp {
            era: self.view.era,
            epoch: self.view.epoch,
            term: self.term,
            sequencer: self.sequencer,
            head: self.head,
            stored: self.stored(),
            time_ms: self.time_ms,
            leader,
        }
    }

    fn execute(&mut self, command: Command) -> Option<Decided> {
        match command {
            Command::Anchor(from, anchor) => {
                let storers = self.anchor(from, &anchor).then_some(anchor.storers);
                return Some(Decided { from, storers });
            }
            Command::Carry(carry) => {
                let from = carry.from;
                self.carry(carry);
                return Some(Decided {
                    from,
                    storers: None,
                });
            }
            Command::Order(order) if self.waits_for_heirs(&order) => {}
            Command::Order(order) => {
                self.obey(*order);
                self.name_last_word();
                self.forget_departures();
            }
            Command::Slots(changes) => self.change_slots(changes),
            Command::Minutes(attempt, said) => self.take_minutes(attempt, said),
            Command::Adopt(adoption) => self.adopt(adoption),
            Command::Resume(resumption) => {
                self.stored_version = None;
                self.with_new_numbers(|it| it.resume(*resumption));
                self.close_minutes();
            }
            Command::AuditHeads(heads) => self.anchor_audit_heads(heads),
            Command::Shelved(slot, name) => self.note_shelved(slot, name),
            Command::Object(node, seen) => self.object(node, seen),
            Command::Migrate(leap, cause) => self.migrate(leap, cause),
            Command::Witness(step) => self.take_witness_step(step),
            Command::Gap(leap) => self.with_new_numbers(|it| it.bridge_gap(leap)),
            Command::Branch(leap, cause) => self.with_new_numbers(|it| it.start_group(leap, cause)),
            Command::SettleEpochs(epoch) => self.settle_epochs(epoch),
            _ if !self.is_open() => {}
            Command::Term { after, sequencer } => self.grant(after, sequencer),
            Command::SettleEnds(term) => self.settle_ends(term),
            Command::Vouch(branch) => self.vouch(branch),
            Command::VoidTerms(term, leap) => {
                self.with_new_numbers(|it| it.void_terms_below(term, leap))
            }
            Command::PassOver(term, members) => self.pass_over(term, members),
            Command::Claim(from, hash) => self.claim(from, hash),
            Command::DropClaim(hash) => self.drop_claim(hash),
            Command::Generation(number, hash) => self.anchor_generation(number, hash),
            Command::Roots(change) => self.change_roots(*change),
            Command::Genesis(hash) => self.anchor_secret(hash),
            Command::Publish(publication) => self.publish(&publication),
            Command::Time(time_ms) => self.move_time(time_ms),
            Command::EndTokens(tokens) => self.end_tokens(tokens),
        }
        None
    }

    fn change(&mut self, change: Change) {
        Arc::make_mut(&mut self.view).apply(change.clone());
        self.batch.push(change);
    }

    fn set(&mut self, change: PolicyChange) {
        self.change(Change::Policy(change));
    }

    /// Makes the changes so far one epoch.
    fn close_batch(&mut self) {
        self.settle_silent();
        if !self.batch.is_empty() {
            self.lower_fewest_ever();
            self.next_epoch();
        }
    }

    fn next_epoch(&mut self) {
        Arc::make_mut(&mut self.view).epoch += 1;
        self.note_unsure_epoch();
        self.history.push(std::mem::take(&mut self.batch));
        if self.sequencer.is_some_and(|id| !self.is_member(&id)) {
            self.begin_term(None);
        }
    }
}

impl StateMachine for State {
    type Output = Option<Decided>;

    fn apply(&mut self, command: &[u8]) -> Self::Output {
        let foreseen = cfg!(debug_assertions).then(|| self.horizon_after(command));
        let command = wire::decode::<Command>(command);
        self.broken |= command.is_err();
        let keeps_note = |it: &Command| cfg!(debug_assertions) && !it.terms().alters_note;
        let note = (command.as_ref().is_ok_and(keeps_note)).then(|| self.note());
        let before = (self.view.epoch, self.time_ms == 0);
        let decided = self.execute(command.ok().filter(|_| !self.broken)?);
        self.close_batch();
        if before != (self.view.epoch, self.time_ms == 0) {
            self.settle_tenures();
            self.note_past();
        }
        self.gather_news();
        debug_assert!(
            foreseen.flatten().is_none_or(|bound| {
                self.horizon().is_some_and(|it| it.widened(bound) == bound)
            })
        );
        debug_assert!(
            note.flatten()
                .zip(self.note())
                .is_none_or(|(mut old, new)| {
                    (old.rank, old.written) = (new.rank, new.written);
                    old == new
                })
        );
        decided
    }

    fn reach(&mut self, position: Position) {
        self.enter(position);
    }

    fn is_routine(command: &[u8]) -> bool {
        wire::decode::<Command>(command).is_ok_and(|it| it.terms().is_routine)
    }

    fn horizon(&self) -> Option<Horizon> {
        // † A recovery or a dispute begins without a new epoch.
        (self.is_open() && !self.awaits_witnesses()).then_some(Horizon {
            epoch: self.view.decisive_epoch(),
            height: self.head.height,
            time_ms: self.time_ms,
        })
    }

    fn horizon_after(&self, command: &[u8]) -> Option<Horizon> {
        self.widen(self.horizon()?, &wire::decode(command).ok()?)
    }

    fn knows_duty(&self) -> bool {
        self.view.format >= Format::V7
    }

    fn is_witnessed(&self) -> bool {
        self.witnesses().are_in_force()
    }

    fn snapshot(&self) -> Vec<u8> {
        wire::encode(self)
    }

    fn freeze(&self) -> Later {
        let state = self.clone();
        Later::new(move || state.snapshot())
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), BadSnapshot> {
        let state: Self = wire::decode(snapshot).map_err(|error| BadSnapshot(error.to_string()))?;
        // † Commands had other effects at those formats, so replaying them here would give another state.
        if state.view.format < Format::OLDEST_REPLAYED {
            let format = state.view.format;
            return Err(BadSnapshot(format!(
                "it has format {format}, and must be migrated by `kedge format raise`"
            )));
        }
        *self = state;
        self.index_records();
        // Now, while no node relies on this replica.
        self.view.seal();
        self.view.policy.least_bytes();
        Ok(())
    }

    fn summary(&self) -> Vec<u8> {
        wire::encode(&(!self.broken).then(|| self.stamp(0)))
    }
}
