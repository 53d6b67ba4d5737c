//! What a key node and a registry replica say to each other.
//!
//! Any message may be lost or repeated, and the node asks again until it sees the effect. A node may
//! talk to any replica, which passes on to the leader what it cannot answer itself.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::branches::TermEnd;
use crate::{
    attest::Attestation,
    branches::Mark,
    carry::CarriedBlock,
    clock::Span,
    crypto::SecretKey,
    format::{since_2, since_3, since_4, since_6},
    foundings::Service,
    handover::Handover,
    ids::{Hash, IncarnationId, NodeId, Nonce},
    keying::Keying,
    lag::Starved,
    lease::Lease,
    log::{Head, Header},
    login::{Petition, Ruling},
    proof::Proof,
    seats::Seats,
    status::{Refusal, Report},
    view::{SignedView, Storers, View, ViewUpdate},
};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToRegistry {
    /// Answered at once by [`ToNode::Pong`], so that a node can find its nearest replica.
    Ping {
        id: u64,
    },
    /// Answered by [`ToNode::Admitted`] or [`ToNode::Denied`]. Repeated every second while waiting,
    /// and again for the keys after a rotation.
    Register(Box<Registration>),
    /// Asks for the registry's state, from a quorum round that starts after this arrives.
    Confirm(Confirm),
    Claim {
        hash: Hash,
    },
    /// The claimed secret is sealed on this node's disk.
    Holding {
        hash: Hash,
    },
    /// From the sequencer. Answered by a [`ToNode::Notice`] once it is decided. The same commit makes
    /// members of the joiners in `storers.whole`, and completes a removal if the storers allow it.
    Anchor(Anchor),
    /// The sequencer gives up its term, and is not to be chosen for a while.
    Resign {
        term: u64,
    },
    /// Removes this node, unless that would leave fewer than `min_nodes`.
    Leave,
    /// Repeated until the node sees a higher era or [`ToNode::Unfence`]. Or an [appeal](Fenced::appeal).
    Fenced(Box<Fenced>),
    /// From the sequencer: anchors the blocks that continue the head, and holds them until an
    /// [`Anchor`] says that they are stored. Answered like an anchor, and never repeated.
    Carry {
        term: u64,
        blocks: Vec<CarriedBlock>,
        /// As in [`Anchor`].
        lifetimes_from_ms: Option<u64>,
        /// The highest in the last block.
        #[serde(with = "since_4")]
        version: Option<u64>,
    },
    /// Answered by [`ToNode::Carried`], after a quorum round.
    FetchCarried,
    /// From a node for which the log does not move. Answered by [`ToNode::Reach`], or not at all.
    Links(Links),
    /// As [`Self::FetchCarried`], but only the blocks above this height.
    FetchCarriedAbove(u64),
    /// Asks for a [`ToNode::Notice`] whenever the head moves, for [`FOLLOW_FOR`].
    Follow,
    /// From a client, at format 3. Answered by [`ToNode::Ruling`], and never repeated.
    Petition(u64, Box<Petition>),
    /// At format 4: the node remembers this, and the registry does not. Repeated for each confirm.
    /// A node that has no slot sends all that it remembers, and the registry decides.
    Object(Mark),
    /// At format 7, from a node that is turned away or fenced. The registry may have forgotten that view.
    Prove(Box<Proof>),
    /// At format 7, for that member.
    Handover(IncarnationId, Handover),
    /// At format 7, with witnesses. Answered by [`ToNode::Witnessed`], once that has a higher version than this.
    AwaitWitnesses(u64),
    /// At format 7, beside each [`Self::Object`] of a node that is offered no view, and so can't date its memory itself.
    ObjectSince(Mark, Service),
    /// At format 8, with witnesses, from the sequencer: its own disk has this term's carried blocks up to that height.
    Synced {
        term: u64,
        height: u64,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Registration {
    /// Carries the nonce of a [`ToNode::Pong`] from this replica, unless the sender has its slot already, or [wants none](NO_SLOT).
    pub attestation: Attestation,
    /// The SubjectPublicKeyInfo behind the incarnation's id.
    pub tls_key: Vec<u8>,
    pub peer_address: String,
    pub client_address: String,
    /// More host names or addresses for its certificate, such as a load balancer's.
    pub names: Vec<String>,
}

/// What a process that was removed or replaced attests to, so that it can still object. No replica gives out this nonce,
/// so none of any release seats that process again.
pub const NO_SLOT: Nonce = Nonce([0; 16]);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Confirm {
    pub id: u64,
    /// The epoch of the node's view, or 0 to ask for the whole view.
    pub epoch: u64,
    /// The root of the clients' nonces that want a lease.
    pub nonces: Option<Hash>,
    pub report: Option<Report>,
    /// Whether it also wants a [`ToNode::Stands`], should the leader be late.
    #[serde(with = "crate::format::since_7")]
    pub takes_stand: bool,
}

/// Bounds on the registry's state, which a quorum can give without its leader. Nothing that was committed before they
/// were asked for lies beyond them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// Exact: that view is committed.
    pub epoch: u64,
    /// It may never be anchored.
    pub height: u64,
    pub time_ms: u64,
}

impl Horizon {
    /// The bounds that cover both.
    pub fn widened(self, other: Self) -> Self {
        Self {
            epoch: self.epoch.max(other.epoch),
            height: self.height.max(other.height),
            time_ms: self.time_ms.max(other.time_ms),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub term: u64,
    /// The head that came with the term. The term's blocks are one chain from it.
    pub base: Head,
    pub head: Head,
    /// The height that the sequencer knows to be anchored already.
    pub known_height: u64,
    pub storers: Storers,
    /// The highest version in the head's block, by which a recovery tells writes from empty blocks.
    #[serde(with = "since_2")]
    pub version: Option<u64>,
    /// The earliest cluster time on which a lifetime or a date rests, in the blocks that this would anchor.
    pub lifetimes_from_ms: Option<u64>,
    /// Of the head's block.
    #[serde(with = "since_2")]
    pub floor: u64,
    /// The head's, if its block has no effects. See [`ToNode::Idle`].
    #[serde(with = "since_6")]
    pub idle: Option<Box<Header>>,
}

/// The registry anchors no lifetime that counts from longer ago than this. So it does not matter what
/// the sequencer's host did to its clock, or to its news of the time.
pub const MAX_LIFETIME_LAG_MS: u64 = 2000;

/// A node's promise to acknowledge no block until this recovery ends, with all that it knows.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Fenced {
    pub attempt: Nonce,
    /// The newest that it has seen, in this boot or an earlier one.
    pub view: Option<SignedView>,
    /// The newest that it has seen in this boot.
    pub stamp: Option<Stamp>,
    /// `None` until it has its keys and has checked its disk.
    pub disk: Option<DiskReport>,
    /// A newer view, of a branch on which no majority is known to have stored a block.
    #[serde(with = "since_4")]
    pub unproven: Option<SignedView>,
    /// Unless its saved view leads to all of its disk's keys.
    #[serde(with = "since_4")]
    pub keying: Option<Keying>,
    /// As [`Links::was_paused`].
    #[serde(with = "crate::format::since_6")]
    pub was_paused: bool,
    /// If its store fails to open, and its log can be read. Or if its folder is behind its note.
    #[serde(with = "crate::format::since_7")]
    pub highest_stored: Option<crate::log::Highest>,
    #[serde(with = "crate::format::since_7")]
    pub served: Option<Service>,
    /// The era and the epoch in its note, if its folder is behind that.
    #[serde(with = "crate::format::since_8")]
    pub noted: Option<crate::branches::Mark>,
}

impl Fenced {
    /// From a node that is turned away, and whose view may show a restoration or a slot since. It names no recovery,
    /// and promises nothing. A replica of release 0.5.0 or earlier takes it for a late answer to one.
    pub fn appeal(view: SignedView) -> Self {
        Self {
            attempt: Nonce::default(),
            view: Some(view),
            stamp: None,
            disk: None,
            unproven: None,
            keying: None,
            highest_stored: None,
            served: None,
            noted: None,
            was_paused: false,
        }
    }

    pub fn is_appeal(&self) -> bool {
        self.attempt == Nonce::default()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The highest block that it has applied. † `tip` extends it, which is how a recovery knows
    /// that nothing is lost; a head that it has only heard of belongs in [`Fenced::stamp`].
    pub anchored: Head,
    /// The highest (term, height) block that it can build from a verified state, anchored or not.
    pub tip: Option<Header>,
    /// Of the last few terms before the tip's on its chain, newest first.
    pub term_ends: Vec<TermEnd>,
    /// The highest version of an applied block. Another chain may have given out those above it too.
    #[serde(with = "since_3")]
    pub applied_version: Option<u64>,
    /// That of `anchored`.
    #[serde(with = "since_4")]
    pub applied: Option<Header>,
    /// In the place of `tip`, if some records are damaged: several such disks may have all between them. Beside it,
    /// the latest stored write that its chain leaves out. `tip` may be only a copy of that, or of its start.
    #[serde(with = "since_4")]
    pub other_tip: Option<Header>,
    /// The newest generation of keys that it was read with.
    #[serde(with = "since_4")]
    pub key_generation: Option<u32>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToNode {
    /// `nonce` stays the same for one node and one boot of the replica. `ready` is false while the
    /// replica cannot confirm, or its links keep breaking.
    Pong {
        id: u64,
        nonce: Nonce,
        ready: bool,
    },
    Admitted(Admission),
    /// The sender of a message has no slot: `Waiting`, `Rejected`, `Revoked`, `Replaced` or
    /// `Removed`, or `Registering` if it should register. Sent only after a quorum round.
    Denied(Refusal),
    Confirmed(Box<Confirmed>),
    /// Committed state, pushed when the term or epoch changes. True, but not proof of freshness.
    Notice(Stamp),
    /// Sent to each attested node that talks to the registry during a recovery.
    Fence {
        attempt: Nonce,
        /// Whether the admins have given up no member's writes.
        #[serde(with = "crate::format::since_7")]
        keeps_all: bool,
    },
    /// That attempt is over, or is not known.
    Unfence {
        attempt: Nonce,
    },
    Carried(Vec<CarriedBlock>),
    Reach(Reach),
    Ruling(u64, Box<Ruling>),
    /// At format 4, in place of a confirm: a node has objected, and only a recovery ends that.
    Disputed,
    /// At format 6, after [`Self::Carried`], while the log stands still: the last block that a majority has stored,
    /// if that has no effects. A node that has its state goes on from it, though all who stored it may be gone.
    Idle(Box<Header>),
    /// At format 7, from that member.
    Handover(IncarnationId, Handover),
    /// At format 7. It also comes unasked while the witnesses are stalled.
    Witnessed(Witnessed),
    /// At format 7, ahead of the answer to that confirm: the view that it named still stands.
    Stands(u64, Horizon),
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Witnessed {
    /// The first epoch of the registry's branch.
    pub branch: u64,
    /// No rollback can lose a write up to this one unnoticed.
    pub version: u64,
    pub are_stalled: bool,
}

pub const FOLLOW_FOR: Duration = Duration::from_millis(1500);

/// The peers that have lately answered a node's pings. It sends this only once it has found the view of `epoch` not
/// behind its memory or its log, so this also answers the registry's roll call.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Links {
    pub id: u64,
    pub epoch: u64,
    pub answered: Seats,
    /// The sender has yet to check its disk against the registry, so it is company only for deriving.
    #[serde(with = "since_3")]
    pub is_unchecked: bool,
    /// It has stood still since the registry was last beyond doubt, and so may have lost its slot unawares.
    #[serde(with = "crate::format::since_6")]
    pub was_paused: bool,
    /// After a cold start: the highest version in the blocks that it has stored above the head. The registry may have
    /// anchored those, and forgotten it. From an unchecked sender it is only a bound, and `None` says nothing.
    #[serde(with = "since_6")]
    pub tail_version: Option<u64>,
    /// The last head that it has heard of, whether or not it could store the block.
    #[serde(with = "crate::format::since_8")]
    pub remembered: Option<Head>,
    /// After a cold start: the term of a block on the head, if that [ends a doubt](crate::branches::Branches::ends_a_doubt).
    #[serde(with = "crate::format::since_8")]
    pub later_term: Option<u64>,
}

/// The nodes' links make one majority with the receiver in it. `seats` are its better linked half.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reach {
    pub id: u64,
    pub seats: Seats,
    /// The majority takes nodes that have yet to check their disks.
    #[serde(with = "since_3")]
    pub is_for_keys_only: bool,
    /// The head, if a majority [remembers](Links::remembered) it.
    #[serde(with = "crate::format::since_8")]
    pub remembered: Option<Head>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Admission {
    /// One for each generation, oldest first.
    pub node_keys: Vec<SecretKey>,
    /// DER, for the client port.
    pub certificate: Vec<u8>,
    /// The same from each [later root](crate::roots), by its number.
    #[serde(with = "crate::format::since_3")]
    pub later: Vec<(u32, Vec<u8>)>,
    /// The view's. A node opens its disk before it has a view.
    #[serde(with = "crate::format::since_4")]
    pub guards: Vec<crate::guard::Guard>,
    /// Or later. A node without a view could not tell what a recovery can read.
    #[serde(with = "since_4")]
    pub is_format_4: bool,
    /// This node's last, for its next audit chain to name.
    #[serde(with = "crate::format::since_5")]
    pub audit_head: Option<crate::audit::AuditHead>,
    /// From the later roots, oldest first.
    #[serde(with = "crate::format::since_6")]
    pub audit_keys: Vec<crate::audit::AuditKey>,
    /// Unless it has no slot, or a recovery is under way.
    #[serde(with = "crate::format::since_7")]
    pub proof: Option<Box<Proof>>,
    /// Of the newest audit key.
    #[serde(with = "crate::format::since_7")]
    pub deposit: Option<Box<crate::crypto::Signed<crate::deposit::Deposit>>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Confirmed {
    pub id: u64,
    pub stamp: Stamp,
    /// Brings the node's view to at least `stamp.epoch`. `None` if the node named that or a later one.
    pub view: Option<ViewUpdate>,
    /// For the root that the node sent, and for the view that `view` leads to.
    pub lease: Option<Lease>,
    /// Unless `stamp.time_ms` is current.
    #[serde(with = "since_4")]
    pub now: Option<Span>,
    #[serde(with = "crate::format::since_5")]
    pub starved: Starved,
    /// After a report: what the log has of the audit chain that it named.
    #[serde(with = "crate::format::since_7")]
    pub audit_head: Option<crate::audit::AuditHead>,
}

/// The registry's state in a few numbers. Within an era, none of epoch, term and height ever falls.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub era: u32,
    pub epoch: u64,
    pub term: u64,
    pub sequencer: Option<IncarnationId>,
    pub head: Head,
    /// The height that a majority has stored. The registry carries the blocks from there to the head.
    pub stored: u64,
    /// Cluster time, at most about a second stale; 0 until a majority has voted.
    pub time_ms: u64,
    /// The slot of the replica that leads, as a hint.
    pub leader: u8,
}

impl Stamp {
    pub fn mark(&self) -> Mark {
        Mark {
            term: self.term,
            head: self.head,
            ..Mark::of_epoch(self.era, self.epoch)
        }
    }

    /// † Whether it is from the node's last boot in this view, or later. An older noted mark may lack what release 0.5.0 stored since.
    pub fn is_of_last_boot(&self, node: &NodeId, view: &View) -> bool {
        let boot = view.seat_of_node(node).and_then(|it| view.incarnation(it));
        boot.is_some_and(|it| it.since_epoch <= self.epoch)
    }

    /// Whether a registry that says this now must have forgotten `seen`.
    pub fn is_behind(&self, seen: &Self) -> bool {
        self.mark().is_behind(&seen.mark())
    }
}
