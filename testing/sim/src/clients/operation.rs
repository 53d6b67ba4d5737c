//! A client's request, and what becomes of it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_core::{
    branches::{BranchId, Seen},
    error::Error,
    ids::Nonce,
    lease::{Lease, Roster},
    write::{Outcome, Write, WriteId},
};
use kedge_service::history::Changes;
use kedge_store::Page;

pub(super) const CLIENTS: usize = 6;

/// The client that runs it.
pub(crate) const LIBRARY_CLIENT: usize = 3;

/// A plain client that is never revoked.
pub(crate) const PROBE_CLIENT: usize = 0;

pub(crate) struct Operation {
    pub client: usize,
    pub kind: Kind,
    pub started_at: Duration,
    /// The newest version that any client had seen by then.
    pub floor: u64,
    /// The latest cluster time that any answer had gone by.
    pub time_floor_ms: u64,
    /// The earliest of its attempts' `vouched_after`.
    pub vouched_after: Duration,
    pub answer: Option<Served>,

    pub(super) id: Option<WriteId>,
    /// If the real library sent it.
    pub frame: Option<Frame>,
    pub attempts: usize,
    /// Attempts that the nodes said had certainly not applied.
    pub refused: usize,
}

#[derive(Debug, Clone)]
pub(crate) enum Kind {
    Lease(Nonce),
    Derive(String),
    Get(String),
    List(&'static str),
    Write(Write),
    /// One reply of a watch that goes on from this version.
    Watch(&'static str, u64),
}

#[derive(Clone)]
pub(crate) enum Served {
    Lease(Box<(Lease, Arc<Roster>, Option<BranchId>)>),
    Key(Vec<u8>),
    Value(Option<(u64, Bytes)>),
    Page(Page),
    Written(Outcome),
    Changes(Arc<Changes>),
}

pub(crate) enum ClientEvent {
    Tick,
    Library,
    Watch(Frame, &'static str, u64),
    /// Try again, unless there has been another attempt since this many.
    Retry(usize, usize),
    /// With the version that it rests on, if it does not say.
    Answer(usize, Box<Result<Served, Error>>, Option<u64>),
}

/// What a node's service has done with an attempt.
pub(crate) enum Report {
    ReadsBody(usize),
    Answer(usize, Result<Served, Error>, Option<u64>),
}

impl Operation {
    /// Every other plain request does.
    pub fn tells_time(&self, number: usize) -> bool {
        self.id.is_some() || number.is_multiple_of(2)
    }

    /// Whether its client has been told that this write changed nothing.
    pub fn has_failed(&self) -> bool {
        match self.answer {
            Some(Served::Written(
                Outcome::Done { .. } | Outcome::BatchDone(_) | Outcome::Forbidden,
            )) => false,
            Some(_) => true,
            None => self.refused == self.attempts,
        }
    }
}

impl Kind {
    pub(super) fn describe(&self) -> String {
        match self {
            Self::Write(write) => match write.action.removes() {
                true => format!("delete {} {write:?}", write.name),
                false => format!("put {} {write:?}", write.name),
            },
            other => format!("{other:?}"),
        }
    }
}

impl Served {
    pub(super) fn describe(&self) -> String {
        match self {
            Self::Lease(leased) => format!("lease at epoch {}", leased.0.terms.unverified().epoch),
            Self::Key(_) => "a key".to_owned(),
            Self::Value(value) => format!("version {:?}", value.as_ref().map(|it| it.0)),
            Self::Page(page) => format!("{page:?}"),
            Self::Written(outcome) => format!("{outcome:?}"),
            Self::Changes(told) => {
                format!("{} changes through {}", told.changes.len(), told.through)
            }
        }
    }
}

/// Where an operation's answer goes.
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    pub(super) pipe: usize,
    pub(super) id: u64,
    pub(super) epoch: u64,
    pub(super) is_datagram: bool,
    /// With a request for a lease: the most that the library has been given.
    pub(super) seen: Seen,
    pub(super) has_roster: bool,
    /// Of a dated read.
    pub(super) clock_ms: Option<u64>,
}
