//! What a copying store asks of a peer, and the answers.

use std::fmt;

use bytes::Bytes;
use kedge_core::{
    format::{since_2, since_3, since_6},
    log::{Head, Record, ValueRef},
    wire,
};
use serde::{Deserialize, Serialize};

use crate::{
    gap::Lack,
    index::{END, Entry, PackedKey, Summary},
};

/// A record's bytes on the wire for each two revisions, roughly, but for its key.
pub(super) const RECORD_BYTES: usize = 80;

pub fn record_bytes(key: &[u8], entry: &Entry) -> usize {
    key.len() + RECORD_BYTES * entry.held.revisions.len().div_ceil(2).max(1)
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CopyRequest {
    pub(super) id: u64,
    pub(super) wanted: Wanted,
    /// Set at a source that is still copying, and has these ranges already.
    #[serde(skip)]
    pub(super) is_covered: bool,
    /// Set at the asker, for an [`Inquest`](super::Inquest).
    #[serde(skip)]
    pub(super) is_inquest: bool,
    /// For a [`Pool`](super::Pool), which wants the source's records even if it lacks some.
    #[serde(with = "since_3")]
    pub(super) is_pooling: bool,
}

impl CopyRequest {
    pub(super) fn new(id: u64, wanted: Wanted) -> Self {
        Self {
            id,
            wanted,
            is_covered: false,
            is_inquest: false,
            is_pooling: false,
        }
    }

    pub fn is_inquest(&self) -> bool {
        self.is_inquest
    }

    pub fn is_pooling(&self) -> bool {
        self.is_pooling
    }

    pub fn is_for_records(&self) -> bool {
        matches!(self.wanted, Wanted::Ranges(_))
    }

    /// Whether it asks about all keys, as the first of each comparison does.
    pub fn begins_a_pass(&self) -> bool {
        matches!(&self.wanted, Wanted::Ranges(all) if all.iter().any(|it| it.start.is_empty() && it.end == END))
    }

    /// Whether it is only for whole ranges, which a peer that is still copying may have too.
    pub fn is_for_spans(&self) -> bool {
        matches!(&self.wanted, Wanted::Ranges(all) if all.iter().all(|it| it.above == Some(0)))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Wanted {
    Ranges(Vec<Question>),
    Values(Vec<(PackedKey, ValueRef)>),
    /// Format 6's.
    HasEveryRecord,
}

/// About the keys from `start` up to but not including `end`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Question {
    pub start: PackedKey,
    pub end: PackedKey,
    /// How many records a peer last had there.
    pub count: u64,
    /// The asker has so few of them that digests would save nothing.
    pub list: bool,
    /// Asks for a [`Span`] of the records and values whose versions are above this one.
    #[serde(with = "since_2")]
    pub above: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CopyReply {
    pub(super) id: u64,
    pub(super) head: Head,
    pub(super) floor: u64,
    pub(super) given: Given,
    /// The app whose records the source has written off.
    #[serde(with = "since_6")]
    pub(super) lack: Option<Box<Lack>>,
}

/// In the request's order. It stops early when the reply is full.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Given {
    Ranges(Vec<Answer>),
    Values(Vec<Option<Bytes>>),
    HasEveryRecord(bool),
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Answer {
    Parts(Vec<Summary>),
    /// All records from the question's start up to but not including `end`.
    Records {
        records: Vec<Record>,
        end: PackedKey,
    },
    Span(Span),
}

/// Records with their values, from the question's start up to but not including `end`. It is a few
/// runs of bytes, so that only jobs go through its items.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Span {
    pub end: PackedKey,
    /// Encoded, in order.
    #[serde(deserialize_with = "wire::shared")]
    pub records: Bytes,
    /// Those values of each record that were asked for, without gaps.
    #[serde(deserialize_with = "wire::shared")]
    pub values: Bytes,
    /// The positions among those of the ones that the source could not read. Their bytes are zeros.
    pub lacking: Vec<u32>,
}

impl CopyReply {
    /// The source's applied head when it answered.
    pub fn head(&self) -> Head {
        self.head
    }

    /// Whether the source had none of what was asked for.
    pub fn is_empty(&self) -> bool {
        match &self.given {
            Given::Ranges(_) => false,
            Given::Values(values) => values.iter().all(Option::is_none),
            Given::HasEveryRecord(has) => !has,
        }
    }

    /// The longest run of bytes in it, which a sender need not copy.
    pub fn bulk(&self) -> Option<&Bytes> {
        let Given::Ranges(answers) = &self.given else {
            return None;
        };
        let values = answers.iter().filter_map(|answer| match answer {
            Answer::Span(span) => Some(&span.values),
            _ => None,
        });
        values.max_by_key(|it| it.len())
    }

    /// Roughly its size.
    pub fn weight(&self) -> usize {
        let of_answer = |answer: &Answer| match answer {
            Answer::Parts(parts) => 128 * parts.len(),
            Answer::Records { records, .. } => 128 * records.len(),
            Answer::Span(span) => 1024 + span.records.len() + span.values.len(),
        };
        match &self.given {
            Given::Ranges(answers) => answers.iter().map(of_answer).sum(),
            Given::Values(values) => values.iter().flatten().map(|it| it.len() + 8).sum(),
            Given::HasEveryRecord(_) => 1,
        }
    }

    /// The floor epoch of the newest data in the reply.
    pub fn floor(&self) -> u64 {
        self.floor
    }
}

impl fmt::Debug for CopyRequest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.wanted {
            Wanted::Ranges(ranges) => write!(f, "CopyRequest({} ranges)", ranges.len()),
            Wanted::Values(values) => write!(f, "CopyRequest({} values)", values.len()),
            Wanted::HasEveryRecord => write!(f, "CopyRequest(has every record)"),
        }
    }
}

impl fmt::Debug for CopyReply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.given {
            Given::Ranges(ranges) => {
                write!(f, "CopyReply({} ranges at {:?})", ranges.len(), self.head)
            }
            Given::Values(values) => {
                write!(f, "CopyReply({} values at {:?})", values.len(), self.head)
            }
            Given::HasEveryRecord(has) => write!(f, "CopyReply({has} at {:?})", self.head),
        }
    }
}
