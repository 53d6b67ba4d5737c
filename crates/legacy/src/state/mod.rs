//! The registry's replicated state at formats 1 to 3, and what each command did to it.
//!
//! This code is frozen, with its faults: a stored log must replay to the state that its replicas had.
//! It never takes a command at format 4. `raise` has what the command that reaches format 4 does.

mod actions;
mod anchors;
mod audit;
mod candidate;
mod custody;
mod destruction;
mod log;
mod orders;
mod proposals;
mod raise;
mod records;
mod recovery;
mod revocations;
mod roles;
mod roots;
mod rotation;
mod slots;
mod time;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use kedge_core::{
    audit::AuditHead,
    branches::{Cause, Mark},
    carry::CarriedBlock,
    format::{Format, since_2, since_3, since_4},
    ids::{Hash, IncarnationId, NodeId},
    log::Head,
    policy::{Expiry, PolicyChange},
    session::{Anchor, Stamp},
    status::Refusal,
    view::{Change, View},
    wire,
};
use kedge_registry::admin::ActionRecord;
use serde::{Deserialize, Serialize};

pub(crate) use self::orders::SignedOrder;
use self::{
    candidate::Candidate,
    raise::{Descent, Shares},
    records::{RecordIndex, Volumes},
    recovery::{Adoption, Recovery, Resumption},
};

#[derive(Serialize, Deserialize)]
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
    #[serde(with = "since_2")]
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
    /// The epoch by which the writers of every later block are judged.
    #[serde(with = "since_2")]
    judged: u64,
    #[serde(with = "since_2")]
    pub volumes: Volumes,
    /// Revocations and restorations since a recovery fell due. They outrank any view that it adopts.
    #[serde(with = "since_2")]
    said_meanwhile: Vec<PolicyChange>,
    #[serde(with = "since_3")]
    withdrawals: proposals::Withdrawals,
    #[serde(with = "since_4")]
    shares: Shares,
    #[serde(with = "since_4")]
    cut_off_members: slots::CutOffMembers,
    #[serde(with = "since_4")]
    pub descent: Descent,
    /// The processes that asked to leave, while no admin has removed their slots too.
    #[serde(with = "since_4")]
    leavers: BTreeSet<IncarnationId>,
    #[serde(skip)]
    record_index: RecordIndex,
    /// Whether the command in hand has changed the view.
    #[serde(skip)]
    has_changed: bool,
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
    Resume(Resumption),
    AuditHeads(Vec<(NodeId, AuditHead)>),
    Carry(Carry),
    /// A registry slot has this volume of the admin log on its disk.
    Shelved(u8, Hash),
    Publish(Box<kedge_core::login::Publication>),
    /// Anchors the generation that is being made.
    Generation(u32, Hash),
    Roots(Box<kedge_core::roots::RootChange>),
    /// Format 4 has it. It is here so that the next one keeps its number.
    Branch([u64; 4], Cause),
    Object(NodeId, Mark),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Carry {
    pub from: IncarnationId,
    pub term: u64,
    pub blocks: Vec<CarriedBlock>,
}

/// Gathered, so that a storm of joins makes few epochs.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotChanges {
    pub back_to_waiting: Vec<IncarnationId>,
    pub reboots: Vec<Candidate>,
    pub joins: Vec<Candidate>,
    pub holding: Vec<(IncarnationId, Hash)>,
    pub leaving: Vec<IncarnationId>,
}

impl State {
    /// Whether nodes and clients may rely on it.
    pub fn is_open(&self) -> bool {
        !self.blank && self.recovery.is_none() && self.descent.objections.is_empty()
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

    fn execute(&mut self, command: Command) {
        match command {
            Command::Anchor(from, anchor) => self.anchor(from, &anchor),
            Command::Carry(carry) => self.carry(carry),
            Command::Order(order) => self.obey(*order),
            Command::Slots(changes) => self.change_slots(changes),
            Command::Adopt(adoption) => self.adopt(adoption),
            Command::Resume(resumption) => {
                self.stored_version = None;
                self.resume(resumption)
            }
            Command::AuditHeads(heads) => self.anchor_audit_heads(heads),
            Command::Shelved(slot, name) => self.note_shelved(slot, name),
            Command::Object(node, seen) => self.object(node, seen),
            _ if !self.is_open() => {}
            Command::Branch(..) => {}
            Command::Term { after, sequencer } => self.grant(after, sequencer),
            Command::Claim(from, hash) => self.claim(from, hash),
            Command::DropClaim(hash) => self.drop_claim(hash),
            Command::Generation(number, hash) => self.anchor_generation(number, hash),
            Command::Roots(change) => self.change_roots(*change),
            Command::Genesis(hash) => self.anchor_secret(hash),
            Command::Publish(publication) => self.publish(&publication),
            Command::Time(time_ms) => self.move_time(time_ms),
        }
    }

    fn change(&mut self, change: Change) {
        Arc::make_mut(&mut self.view).apply(change);
        self.has_changed = true;
    }

    /// Makes the changes so far one epoch.
    fn close_batch(&mut self) {
        if self.has_changed {
            self.next_epoch();
        }
    }

    fn next_epoch(&mut self) {
        Arc::make_mut(&mut self.view).epoch += 1;
        self.has_changed = false;
        if self.sequencer.is_some_and(|id| !self.is_member(&id)) {
            self.begin_term(None);
        }
    }

    pub fn decode(snapshot: &[u8]) -> Result<Self, wire::DecodeError> {
        let mut state: Self = wire::decode(snapshot)?;
        state.index_records();
        Ok(state)
    }

    pub fn apply(&mut self, command: &[u8]) -> Result<(), wire::DecodeError> {
        let hour = Expiry::before(self.time_ms);
        self.execute(wire::decode(command)?);
        if self.view.format < Format::V3 && Expiry::before(self.time_ms) > hour {
            self.lapse_clients(self.time_ms);
        }
        self.close_batch();
        Ok(())
    }
}
