//! The client library's protocol: length-prefixed frames inside mutual TLS, on a node's HTTPS port,
//! or in [datagrams](datagram).
//!
//! A frame is a little-endian `u32` length, then that many bytes in the [`wire`] encoding. The
//! client numbers its requests, and replies come in any order. Each request gets exactly one reply,
//! except a watch, which gets replies until an error or a cancel, and a cancel, which gets none.
//! A frame that is too long or does not decode ends the connection. Decoding borrows from the
//! buffer, so a derive allocates nothing.

pub mod datagram;
mod read;

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize, Serializer};

use crate::{
    branches::{BranchId, Seen},
    derive::DeriveRequest,
    error::{Error, Reason},
    format::Format,
    ids::{Hash, NodeId, Nonce},
    lease::{Lease, Roster, RosterEntry},
    query::{Found, Query},
    wire::{self, DecodeError},
    write::{Outcome, Write, WriteId},
};

pub use self::read::Read;
pub use crate::{
    error::LEASE_IS_STALE,
    query::{Change, Listed, Page},
};

pub const ALPN: &[u8] = b"kedge/1";
/// A new client also offers this as a protocol, followed by the nonce of its first lease. It is never
/// chosen. The node fetches that lease during the handshake, and opens with [`Reply::Directions`].
pub const NONCE_ALPN_PREFIX: &[u8] = b"kedge/1 nonce ";
/// The most addresses in [`Reply::Directions`].
pub const MAX_DIRECTIONS: usize = 3;
/// Holds the largest batch: 1,000 paths and contexts of 1 KiB each.
pub const MAX_FRAME_BYTES: usize = 2 << 20;
/// A client sends something at least this often, so a node may close a connection that is silent
/// for several times as long.
pub const KEEPALIVE: Duration = Duration::from_secs(10);
/// A watch gets a reply at least this often.
pub const WATCH_HEARTBEAT: Duration = Duration::from_secs(1);

const PREFIX_BYTES: usize = size_of::<u32>();

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestFrame<'a> {
    pub id: u64,
    /// The epoch of the client's lease, or 0 before it has one. The node answers only from a view
    /// that is at least as new.
    pub epoch: u64,
    #[serde(borrow)]
    pub request: Request<'a>,
    /// A [`RequestId`](crate::trace::RequestId), or empty.
    #[serde(with = "crate::format::since_5")]
    pub request_id: &'a str,
}

impl<'a> RequestFrame<'a> {
    pub fn new(id: u64, epoch: u64, request: Request<'a>) -> Self {
        Self {
            id,
            epoch,
            request,
            request_id: "",
        }
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Answered by [`Reply::Keys`], with no confirm.
    Derive(#[serde(borrow)] DeriveRequest<'a>),
    /// Answered by [`Reply::Keys`], with no confirm. One bad request fails them all.
    Batch(#[serde(borrow)] Vec<DeriveRequest<'a>>),
    /// Answered by [`Reply::Lease`]. `roster` is the hash of the one that the client holds.
    Lease {
        nonce: Nonce,
        roster: Option<Hash>,
        /// The [later root](crate::roots::signer_uri) that must sign it.
        #[serde(with = "crate::format::since_4")]
        signer: Option<crate::ids::PublicKey>,
        /// The most that the client has been given under its last lease.
        #[serde(with = "crate::format::since_4")]
        seen: Option<Seen>,
    },
    /// Answered by [`Reply::Secret`].
    Get { name: &'a str, which: Which },
    /// Answered by [`Reply::Page`].
    List {
        prefix: &'a str,
        after: Option<&'a str>,
        limit: u32,
    },
    /// Answered by [`Reply::Written`]. Any error but `OutcomeUnknown` promises that this attempt
    /// was not applied and never will be.
    Write { id: WriteId, write: Write },
    /// Answered by [`Reply::Changes`], the first time at once. Without `after`, it starts now.
    Watch { prefix: &'a str, after: Option<u64> },
    /// Ends the watch that has this frame's id.
    Cancel,
    /// Answered by [`Reply::Status`].
    Status,
    /// Answered at once by [`Reply::Pong`], or by an error if the node would refuse a derive.
    Ping,
    /// Answered by [`Reply::Found`].
    Query(Query),
    /// A read with the client's clock, in Unix seconds, which may [veto](crate::clock) its answer.
    Dated {
        clock_s: u32,
        #[serde(borrow)]
        read: Read<'a>,
    },
    /// The client's clock anew, for all watches on this connection. It has no answer.
    Clock { clock_s: u32 },
}

/// Which of a secret's two values to read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Which {
    Current,
    Previous,
    /// Found only if it is the current or the previous one.
    Version(u64),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyFrame<'a> {
    pub id: u64,
    #[serde(borrow)]
    pub reply: Reply<'a>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply<'a> {
    /// The keys, end to end, in the order asked.
    Keys(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Error(Error),
    /// `roster` leads to the one whose hash the lease names.
    Lease {
        lease: Lease,
        roster: RosterUpdate,
    },
    Secret {
        version: u64,
        #[serde(serialize_with = "as_bytes")]
        value: &'a [u8],
    },
    Page(Page),
    Written(Outcome),
    /// With earlier replies, every change up to version `through`, in order. Empty as a heartbeat.
    Changes {
        changes: Vec<Change>,
        through: u64,
    },
    /// The JSON of `GET /v1/status`. Also unasked, with id 0, ahead of a stream's first reply: only the name of the app
    /// that the node takes it for.
    Status(&'a str),
    Pong,
    /// Unasked, with id 0: the node will stop soon. It still answers, but the client should move.
    GoingAway,
    /// Unasked, with id 0: where else to ask for a first lease, one address for each region. Like
    /// seeds, they are only places to dial, and earn no trust. With a request's id, ahead of its `TooOld`:
    /// the members that have run the longest.
    Directions(Vec<String>),
    Found(Found),
    /// Unasked, with id 0: how long the client's requests
    /// now wait for the node's CPU. It comes ahead of their replies, and not while that stays 0.
    Queue {
        ms: u16,
    },
    /// In place of [`Self::Error`], to a client whose [hello](crate::hello) says that it reads format 5.
    Refused(Error, Option<Reason>),
    /// In place of [`Self::Lease`], likewise. `format` is the cluster's.
    Leased {
        lease: Lease,
        roster: RosterUpdate,
        format: Format,
        /// The one that has the lease's epoch. Older clients could not read it among the signed terms.
        #[serde(with = "crate::format::since_8")]
        branch: Option<BranchId>,
    },
    /// Unasked, with id 0: the version that the next reply rests on. A client of release 0.4.0 gets [`Self::reached`] instead.
    Reached(u64),
    /// Unasked, with id 0, to a client that reads format 5: send this node nothing for so long. 0 calls it back.
    Wait {
        ms: u16,
    },
    /// Likewise: this node is [starved](crate::lag), so prefer another of its region.
    Starved,
    /// Likewise, with each lease: its [spacing](datagram::pacer::spacing), for a time when it does not answer.
    Spacing {
        ms: u16,
    },
    /// Unasked, with id 0, to a client that reads format 8, and whose app has no leases: how long derives now wait here
    /// for a quorum. It comes ahead of all keys, pongs and leases, so one without it says that they don't wait.
    Check {
        ms: u16,
    },
}

impl ReplyFrame<'_> {
    /// What a client does first with a reply. Every error is then a [`Reply::Error`] that has its reason, and every
    /// lease a [`Reply::Leased`], so that a cluster of release 0.4.0 can be refused by its format.
    pub fn normalized(self) -> Self {
        let reply = match self.reply {
            Reply::Refused(error, reason) => Reply::Error(Error { reason, ..error }),
            Reply::Lease { lease, roster } => Reply::Leased {
                lease,
                roster,
                format: Format::V4,
                branch: None,
            },
            other => other,
        };
        Self { reply, ..self }
    }

    /// For a client that reads formats up to this one. Those of release 0.4.0 still read and derive at format 6.
    pub fn for_client(mut self, format: Format) -> Self {
        if let Reply::Leased { branch, .. } = &mut self.reply {
            branch.take_if(|_| format < Format::V8);
        }
        let reply = match (self.reply, format >= Format::V5) {
            (Reply::Error(error @ Error { reason, .. }), true) => Reply::Refused(error, reason),
            (Reply::Leased { lease, roster, .. }, false) => Reply::Lease { lease, roster },
            (Reply::Reached(version), false) => Reply::reached(version),
            (Reply::Found(Found::Key(mut info)), false) => {
                info.state.leases_decrypts = false;
                Reply::Found(Found::Key(info))
            }
            (other, _) => other,
        };
        Self { reply, ..self }
    }
}

impl Reply<'_> {
    /// An empty page, in which release 0.4.0 carries a version.
    pub fn reached(version: u64) -> Self {
        Self::Page(Page {
            secrets: Vec::new(),
            next: None,
            version,
        })
    }
}

/// How to get from the roster that a client holds to a newer one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterUpdate {
    Same,
    Changes {
        put: Vec<RosterEntry>,
        removed: Vec<NodeId>,
    },
    Whole(Roster),
}

impl RosterUpdate {
    pub fn between(old: &Roster, new: &Roster) -> Self {
        let mut gone = by_node(old);
        let mut put = Vec::new();
        for entry in &new.0 {
            if gone.remove(&entry.node) != Some(entry) {
                put.push(entry.clone());
            }
        }
        if put.is_empty() && gone.is_empty() {
            return Self::Same;
        }
        let removed = gone.into_keys().collect();
        Self::Changes { put, removed }
    }

    /// The caller checks the result against its lease.
    pub fn apply(&self, old: &Roster) -> Roster {
        match self {
            Self::Same => old.clone(),
            Self::Whole(roster) => roster.clone(),
            Self::Changes { put, removed } => {
                let mut entries = by_node(old);
                for node in removed {
                    entries.remove(node);
                }
                entries.extend(put.iter().map(|entry| (entry.node, entry)));
                Roster(entries.into_values().cloned().collect())
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("a frame of {0} bytes is over the limit")]
    TooLong(usize),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// Appends a [`RequestFrame`] or a [`ReplyFrame`].
pub fn encode(frame: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; PREFIX_BYTES]);
    *buffer = wire::encode_onto(frame, std::mem::take(buffer));
    let (prefix, body) = buffer[start..].split_at_mut(PREFIX_BYTES);
    prefix.copy_from_slice(&(body.len() as u32).to_le_bytes());
}

/// The first frame of `buffer` and how many bytes it took, or `None` if it has not all arrived.
pub fn decode<'a, T: Deserialize<'a>>(buffer: &'a [u8]) -> Result<Option<(T, usize)>, FrameError> {
    let Some((prefix, rest)) = buffer.split_first_chunk() else {
        return Ok(None);
    };
    let length = u32::from_le_bytes(*prefix) as usize;
    if length > MAX_FRAME_BYTES {
        return Err(FrameError::TooLong(length));
    }
    match rest.get(..length) {
        Some(body) => Ok(Some((wire::decode(body)?, PREFIX_BYTES + length))),
        None => Ok(None),
    }
}

/// The id and the length of the first frame of `buffer`, if it is whole.
pub fn outline(buffer: &[u8]) -> Option<(u64, usize)> {
    let (prefix, rest) = buffer.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*prefix) as usize)?;
    let (id, _) = wire::decode_prefix(body).ok()?;
    Some((id, PREFIX_BYTES + body.len()))
}

fn by_node(roster: &Roster) -> BTreeMap<NodeId, &RosterEntry> {
    roster.0.iter().map(|entry| (entry.node, entry)).collect()
}

/// Serde would otherwise write a slice one byte at a time.
fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{
        error::{Code, LOST_VALUE},
        ids::IncarnationId,
        limits,
    };

    fn roster(nodes: &BTreeMap<u8, u8>) -> Roster {
        let entry = |(&node, &boot): (&u8, &u8)| RosterEntry {
            node: NodeId([node; 16]),
            incarnation: IncarnationId([boot; 32]),
            region: "a".into(),
            address: format!("node{node}:443"),
        };
        Roster(nodes.iter().map(entry).collect())
    }

    #[test]
    fn a_reply_keeps_its_bytes_and_waits_for_its_end() {
        let frame = ReplyFrame {
            id: 7,
            reply: Reply::Keys(b"key"),
        };
        let mut bytes = Vec::new();
        encode(&frame, &mut bytes);
        assert_eq!(bytes, b"\x07\0\0\0\x01\x07\0\x03key");
        for cut in 0..bytes.len() {
            assert!(decode::<ReplyFrame>(&bytes[..cut]) == Ok(None));
        }
        assert!(decode(&bytes) == Ok(Some((frame, bytes.len()))));
    }

    #[test]
    fn the_largest_batch_fits_and_a_longer_frame_is_refused_unread() {
        let text = "x".repeat(limits::MAX_PATH_BYTES);
        let request = DeriveRequest {
            path: &text,
            context: &text,
            length: *limits::KEY_LENGTHS.end(),
            generation: u32::MAX,
        };
        let frame = RequestFrame {
            id: u64::MAX,
            request_id: "",
            epoch: u64::MAX,
            request: Request::Batch(vec![request; limits::MAX_BATCH]),
        };
        let mut bytes = Vec::new();
        encode(&frame, &mut bytes);
        assert!(decode(&bytes) == Ok(Some((frame, bytes.len()))));

        let prefix = (MAX_FRAME_BYTES as u32 + 1).to_le_bytes();
        assert!(decode::<RequestFrame>(&prefix) == Err(FrameError::TooLong(MAX_FRAME_BYTES + 1)));
    }

    #[test]
    fn a_reply_keeps_its_reason_and_has_an_older_form_for_release_0_4_0() {
        let reconnect = Error::new(Code::Forbidden, "it is another app's; connect again");
        let lost = Error::new(Code::Unavailable, format!("\"name\": {LOST_VALUE}"));
        let errors = [
            Error::stale_lease(),
            Error::past_rate("too fast", Duration::from_secs(4)),
            reconnect.because(Reason::Reconnect),
            lost.because(Reason::LostValue),
            Error::new(Code::Overloaded, "busy"),
        ];
        for reply in errors
            .map(Reply::Error)
            .into_iter()
            .chain([Reply::Reached(9)])
        {
            for format in [Format::V4, Format::V5] {
                let frame = ReplyFrame {
                    id: 0,
                    reply: reply.clone(),
                };
                let bytes = wire::encode(&frame.clone().for_client(format));
                let sent: ReplyFrame = wire::decode(&bytes).unwrap();
                let is_old = matches!(sent.reply, Reply::Error(_) | Reply::Page(_));
                assert_eq!(is_old, format == Format::V4);
                assert!(is_old || sent.normalized() == frame);
            }
        }
    }

    proptest! {
        #[test]
        fn an_update_leads_to_the_new_roster(
            old in prop::collection::btree_map(0..8u8, 0..2u8, 0..8),
            new in prop::collection::btree_map(0..8u8, 0..2u8, 0..8),
        ) {
            let (old, new) = (roster(&old), roster(&new));
            prop_assert_eq!(RosterUpdate::between(&old, &new).apply(&old), new);
        }
    }
}
