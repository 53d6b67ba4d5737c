//! What comes out of a replica.

use kedge_core::session::Horizon;

use crate::{
    Message,
    api::{ConfirmId, Confirmed, Incarnation, Position, ProposalId, Slot, Write},
};

/// What the caller must do or know. The state machine may already be ahead of the event in hand.
#[derive(Debug)]
pub enum Event<Output> {
    /// Send to that process or, without an incarnation, to every known process of the slot. It may be lost.
    Send {
        slot: Slot,
        incarnation: Option<Incarnation>,
        message: Message,
    },
    /// Store a record, then call `stored`. Only one write is outstanding at a time.
    Store(Write),
    /// A command was committed and applied. `proposal` is set on the replica that proposed it.
    Applied {
        position: Position,
        proposal: Option<ProposalId>,
        output: Output,
    },
    /// The state was replaced by a snapshot.
    Restored { position: Position },
    /// This replica stopped leading before the proposal committed. It may still be applied, without its id.
    Abandoned(ProposalId),
    /// Answers every confirm up to and including `id`.
    Confirmed(Confirmed),
    /// For the same, while the leader is late: a quorum's bounds on all that was committed before they were asked for.
    Stood(ConfirmId, Horizon),
    /// This replica has won an election, and its state may still be behind. What it proposes now commits with its
    /// term's first entry, a round trip sooner.
    Elected,
    /// This replica leads, and has applied everything that was committed before.
    StartedLeading { term: u64 },
    /// Follows each `StartedLeading`, after the `Abandoned` events of that term.
    StoppedLeading,
}
