//! Replicates a state machine over hosts that can roll back disks, clone processes and stop clocks.
//!
//! A [`Replica`] does no I/O. Feed it with `receive`, `stored`, `propose` and `confirm`; after any batch of those, and
//! at least every [`POLL_INTERVAL`], call `poll` until it returns `None` and act on each [`Event`].

mod api;

use std::time::Duration;

pub use api::*;

/// The longest that a caller should leave between polls.
pub const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What one replica says to another. The link must authenticate the sender and carry a format version.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Message(());

/// The one record of a new cluster's stored log. Give every slot the same, and they start unattended.
pub fn first_record(machine: &impl StateMachine) -> Vec<u8> {
    machine.snapshot()
}

/// One process's share of the group. So far only the interface: it never joins a group.
pub struct Replica<M: StateMachine>(M);

impl<M: StateMachine> Replica<M> {
    /// `records` are the stored ones, in order, up to the first that fails to decrypt. `machine` is the state of a new
    /// cluster; it is replaced by the last state that the records show as committed, which may be stale.
    pub fn new(_config: Config, machine: M, _records: &[Vec<u8>]) -> Result<Self, StartError> {
        Ok(Self(machine))
    }
    /// Takes a message from an authenticated process.
    pub fn receive(&mut self, _now: Duration, _from: Peer, _message: Message) {}
    /// Reports that a write is durable.
    pub fn stored(&mut self, _ticket: Ticket) {}
    /// Ends in `Applied` or `Abandoned`.
    pub fn propose(&mut self, _command: Vec<u8>) -> Result<ProposalId, ProposeError> {
        Err(ProposeError::NotLeader)
    }
    /// Starts a round at the next poll, and retries until `Confirmed`.
    pub fn confirm(&mut self) -> ConfirmId {
        ConfirmId(0)
    }
    /// Runs timers and returns the next event.
    pub fn poll(&mut self, _now: Duration) -> Option<Event<M::Output>> {
        None
    }
    /// Lets this replica run one cold start that needs an admin.
    pub fn authorise(&mut self, _authorisation: Authorisation) -> Result<(), AuthoriseError> {
        Ok(())
    }
    /// Ignores a process from now on.
    pub fn refuse(&mut self, _incarnation: Incarnation) {}
    /// Gives up leading, for good. Stop the process once `leader` names another, or after a second.
    pub fn hand_over(&mut self) {}
    /// The state as of `applied`.
    pub fn machine(&self) -> &M {
        &self.0
    }
    pub fn applied(&self) -> Position {
        Position::default()
    }
    /// The group that this process is in.
    pub fn group(&self) -> Option<u64> {
        None
    }
    /// Whether `propose` can succeed.
    pub fn is_leading(&self) -> bool {
        false
    }
    /// The likely leader, perhaps this process.
    pub fn leader(&self) -> Option<Peer> {
        None
    }
    pub fn status(&self) -> Status {
        Status {
            group: None,
            leader: None,
            applied: self.applied(),
            blocked: None,
            processes: Vec::new(),
        }
    }
}
