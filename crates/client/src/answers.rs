//! What requests return. Each answer names the node that gave it, and none shows a secret in `Debug`.

use std::{fmt, ops::Deref};

use bytes::Bytes;
use kedge_core::{derive::DeriveRequest, frames::Change};
use kedge_core::{
    error::{Code, FailedPart, Reason},
    frames::Listed,
    ids::NodeId,
    revise::Added,
};
use zeroize::Zeroizing;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// Of a write, every code but [`Code::OutcomeUnknown`] means that it was not applied.
    pub code: Code,
    pub message: String,
    /// What a program may need to know besides the code. The message is only for people.
    pub reason: Option<Reason>,
    /// Of a batch, if one of its parts is the cause.
    pub part: Option<Box<FailedPart>>,
    /// The node whose answer this is, if any.
    pub node: Option<NodeId>,
}

impl Error {
    /// Of a login: whether another try would end alike.
    pub(crate) fn is_refusal(&self) -> bool {
        !matches!(self.code, Code::Unavailable | Code::Overloaded)
    }

    pub fn new(code: Code, message: impl Into<String>) -> Self {
        kedge_core::error::Error::new(code, message).into()
    }

    /// How long to wait before asking again, after [`Code::Overloaded`].
    pub fn retry_after(&self) -> Option<std::time::Duration> {
        self.code.retry_after(self.reason)
    }

    /// Whether a read failed because no running node has the value. A write can replace it.
    pub fn is_lost_value(&self) -> bool {
        self.reason == Some(Reason::LostValue)
    }

    /// For a failure that follows a step which was, or may have been, applied.
    #[doc(hidden)]
    pub fn in_doubt(self, before: &str) -> Self {
        Self::new(Code::OutcomeUnknown, format!("{before}: {self}"))
    }

    pub(crate) fn by(mut self, node: NodeId) -> Self {
        self.node = Some(node);
        self
    }
}

impl From<kedge_core::error::Error> for Error {
    fn from(error: kedge_core::error::Error) -> Self {
        Self {
            code: error.code,
            message: error.message,
            reason: error.reason,
            part: error.part,
            node: None,
        }
    }
}

impl From<Error> for kedge_core::error::Error {
    fn from(error: Error) -> Self {
        Self {
            code: error.code,
            message: error.message,
            reason: error.reason,
            part: error.part,
        }
    }
}

/// A derived key, wiped when dropped. It dereferences to its bytes.
#[derive(Clone)]
pub struct Key {
    pub(crate) bytes: Zeroizing<Vec<u8>>,
    pub(crate) length: usize,
    /// That which was named, or the one that was the newest.
    pub generation: u32,
    pub node: NodeId,
}

impl Key {
    /// For [`DeriveRequest::split`](crate::DeriveRequest::split).
    pub fn as_answer(&self) -> &[u8] {
        &self.bytes
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// The keys of a batch, wiped when dropped.
#[derive(Clone)]
pub struct Keys {
    pub(crate) bytes: Zeroizing<Vec<u8>>,
    /// Without their paths and contexts.
    pub(crate) asked: Vec<DeriveRequest<'static>>,
    pub node: NodeId,
}

impl Keys {
    /// A key of the newest generation is followed by its number, in 4 bytes.
    pub fn end_to_end(&self) -> &[u8] {
        &self.bytes
    }

    /// In the order asked.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.with_generations().map(|(key, _)| key)
    }

    pub fn with_generations(&self) -> impl Iterator<Item = (&[u8], u32)> {
        let mut rest = &self.bytes[..];
        (self.asked.iter()).map_while(move |request| request.split(&mut rest))
    }
}

#[derive(Clone)]
pub struct Secret {
    pub value: Bytes,
    pub version: u64,
    pub node: NodeId,
}

#[derive(Debug, Clone, Copy)]
pub struct Written {
    pub version: u64,
    /// From a [`Revise::Add`](kedge_core::revise::Revise::Add).
    pub added: Option<Added>,
    /// From a [batch](crate::Client::write_all).
    pub parts: kedge_core::write::Versions,
    pub node: NodeId,
}

/// Secrets in name order.
#[derive(Clone)]
pub struct Listing {
    pub secrets: Vec<Listed>,
    /// The next page's `after`.
    pub next: Option<String>,
    /// A watch that starts here misses no change that the listing lacks.
    pub version: u64,
    pub node: NodeId,
}

#[derive(Debug, Clone)]
pub struct Status {
    /// As from `GET /v1/status`.
    pub json: String,
    pub node: NodeId,
}

macro_rules! redacted_debug {
    ($($name:ident),*) => {$(
        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut fields = f.debug_struct(stringify!($name));
                fields.field("node", &self.node).finish_non_exhaustive()
            }
        }
    )*};
}

redacted_debug!(Key, Keys, Secret, Listing);

/// With those before it, every change up to version `through`. Empty as a heartbeat.
#[derive(Clone)]
pub struct Changes {
    pub changes: Vec<Change>,
    pub through: u64,
    pub node: NodeId,
}

impl fmt::Debug for Changes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} changes through {}", self.changes.len(), self.through)
    }
}
