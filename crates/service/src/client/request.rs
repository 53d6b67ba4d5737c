//! What any interface can ask, and what it gets back.

use std::ops::Range;

use bytes::Bytes;
use kedge_core::{
    branches::{BranchId, Seen},
    derive::DeriveRequest,
    error::Error,
    format::Format,
    frames::{Change, Page, RosterUpdate, Which},
    ids::{Hash, Nonce, PublicKey},
    lease::Lease,
    query::{Found, Query},
    write::Outcome,
};

use super::{Unread, Watch, Writing};
use crate::{Leasing, shares::Held};

pub enum Request<'a> {
    /// Whether the node would answer all that this client may ask.
    Ping,
    Status,
    Lease(Box<LeaseRequest>),
    /// One bad request fails them all.
    Derive(&'a [DeriveRequest<'a>]),
    /// Separate requests that arrived together. They share a confirm, but each has its own result.
    DeriveEach(&'a [DeriveRequest<'a>]),
    Get {
        name: &'a str,
        which: Which,
    },
    List {
        prefix: &'a str,
        after: Option<&'a str>,
        limit: u32,
    },
    Query(&'a Query),
    /// A plain client's [`Query::Use`], which may hold plaintext.
    UnreadUses {
        query: Unread<'a, &'a Query>,
        /// The client sends its body only once it is asked for.
        is_held_back: bool,
    },
    /// Taken when it is sent on.
    Write(Option<Box<Writing<'a>>>),
    /// Without `after`, it starts now.
    Watch {
        prefix: &'a str,
        after: Option<u64>,
    },
    /// A watch's next reply.
    Changes(&'a mut Watch),
}

/// The fields are those of [the frame](kedge_core::frames::Request::Lease).
pub struct LeaseRequest {
    pub nonce: Nonce,
    pub roster: Option<Hash>,
    pub signer: Option<PublicKey>,
    pub seen: Seen,
    /// A lease that the client's handshake asked for.
    pub begun: Option<Leasing>,
}

/// Keep a [`Held`] until what it comes with has been dropped. It has room for that as JSON too.
pub enum Answer {
    Pong,
    Status(serde_json::Value),
    /// With the cluster's format.
    Lease(Box<(Lease, RosterUpdate, Format, Option<BranchId>)>),
    /// End to end.
    Keys(Vec<u8>),
    /// With where each request's key lies.
    EachKey(Vec<u8>, Vec<Result<Range<usize>, Error>>),
    Secret {
        version: u64,
        value: Bytes,
    },
    Page(Box<(Page, Held)>),
    Found(Box<(Found, Held)>),
    Written(Outcome),
    Watching(Box<Watch>),
    /// With earlier ones, every change up to version `through`. Empty as a heartbeat.
    Changes {
        changes: Vec<Change>,
        through: u64,
    },
}

pub struct Answered {
    pub result: Result<Answer, Error>,
    /// For a client with a lease: the version that the result rests on, if the result does not say.
    pub reached: Option<u64>,
}

impl From<Error> for Answered {
    fn from(error: Error) -> Self {
        Self {
            result: Err(error),
            reached: None,
        }
    }
}

impl<'a> Request<'a> {
    pub fn write(writing: Writing<'a>) -> Self {
        Self::Write(Some(Box::new(writing)))
    }
}
