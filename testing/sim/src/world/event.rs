//! What can happen next, to the world or to a process.

use kedge_core::{attest::Attestation, ids::IncarnationId};
use kedge_node::Done;

use super::ids::Pid;
use crate::clients::ClientEvent;

pub(crate) enum Event {
    Wake(Pid),
    Input(Pid, Input),
    RunJob(Pid, u64),
    Client(ClientEvent),
    AdminTick,
    ToAdmin(Vec<u8>),
    Witness(usize, WitnessInput),
}

pub(crate) enum WitnessInput {
    Request(Pid, Vec<u8>),
    /// In this boot.
    Stored(u64),
}

pub(crate) enum Input {
    Timer,
    Message {
        from: Pid,
        bytes: Vec<u8>,
    },
    /// A planned stop.
    Stop {
        leave: bool,
    },

    Attested(Box<Attestation>),
    Done(Box<Done>),
    /// A client's request.
    Attempt(usize),
    ServiceTimer,
    /// From the service to its node.
    Request(Box<kedge_node::Request>),

    FromAdmin(Vec<u8>),
    FromWitness(IncarnationId, Vec<u8>),
    Linked(IncarnationId),
    Unlinked(Pid),
    Stored,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    /// Its links close, and what it wrote stays.
    Kill,
    PowerLoss,
}
