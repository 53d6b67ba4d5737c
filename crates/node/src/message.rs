//! What key nodes say to each other. Any message may be lost or repeated.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kedge_core::{
    crypto::Sealed,
    format::{since_2, since_3},
    ids::Nonce,
    limits::MAX_VALUE_BYTES,
    log::{Block, Head, Header},
    policy::Caller,
    seats::Seats,
    wire,
    write::WriteId,
};
use kedge_store::{CopyReply, CopyRequest};
use serde::{Deserialize, Serialize};

use crate::{HashedWrite, Loan, Wanted};

/// The sender's view is the floor of all that it sends: the receiver reads the message only once
/// its own view is as new.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Envelope {
    pub era: u32,
    pub epoch: u64,
    pub message: Message,
}

impl Envelope {
    /// Whether it belongs on a link of its own, so that no write waits behind it.
    pub fn is_bulk(&self) -> bool {
        match &self.message {
            Message::Answer { answer, .. } => matches!(answer, Answer::Piece(_) | Answer::Run(_)),
            Message::Loan { loan, .. } => loan.weight() > MAX_VALUE_BYTES,
            _ => false,
        }
    }

    /// A relay's children all get the one copy of a block, and a span's values are not copied either.
    pub fn encode_in_parts(&self) -> [Bytes; 3] {
        let lent = match &self.message {
            Message::Spread(spread) => spread.block.as_ref().map(Block::bytes),
            Message::Answer {
                answer: Answer::Piece(reply),
                ..
            } => reply.bulk(),
            _ => None,
        };
        match lent {
            Some(lent) => wire::encode_around(self, lent),
            None => [self.encode().into(), Bytes::new(), Bytes::new()],
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        // A buffer that had to grow would copy the values once more.
        let is_large = matches!(
            self.message,
            Message::Forward { .. } | Message::FosteredForward { .. } | Message::Spread(_)
        );
        let capacity = if is_large || self.is_bulk() {
            self.weight()
        } else {
            128
        };
        wire::encode_onto(self, Vec::with_capacity(capacity))
    }

    /// Roughly the memory that it holds, for bounding queues.
    pub fn weight(&self) -> usize {
        256 + match &self.message {
            Message::Forward { writes, .. } | Message::FosteredForward { writes, .. } => {
                writes.iter().map(Forwarded::weight).sum()
            }
            Message::Spread(spread) => spread.block.as_ref().map_or(0, |block| block.bytes().len()),
            Message::Answer { answer, .. } => answer.weight(),
            Message::Borrow { wanted, .. } => wanted.weight(),
            Message::Loan { loan, .. } => loan.weight(),
            _ => 0,
        }
    }
}

/// About the most that an answer has: blocks after a tip, a run of blocks, and a piece of the state.
pub(crate) const ANSWER_BYTES: usize = 4 << 20;
pub(crate) const RUN_BYTES: usize = 1 << 20;
pub(crate) const PIECE_BYTES: usize = 3 << 20;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Message {
    /// To the sequencer of this term, and void in any other. The receipts come back in blocks.
    Forward {
        term: u64,
        writes: Vec<Forwarded>,
    },
    /// The sender's forwards go unanswered: try one too.
    Suspect {
        term: u64,
    },
    Spread(Spread),
    Acks {
        term: u64,
        groups: Vec<AckGroup>,
    },
    Ask {
        id: u64,
        ask: Ask,
    },
    Answer {
        id: u64,
        answer: Answer,
    },
    Ping {
        id: u64,
        /// Asks the receiver, as a foster, for the tree's news after this height.
        wants_news: Option<u64>,
    },
    Pong {
        id: u64,
        /// How many anchors the sender has seen as one of a majority.
        anchors: u64,
        /// How many fosters are between the sender and the tree, if it can take a ward.
        detours: Option<u8>,
    },
    /// Acks that have passed through a foster.
    FosteredAcks {
        term: u64,
        groups: Vec<AckGroup>,
        /// How many nodes have passed them on since.
        hops: u8,
    },
    /// A forward for the receiver to pass on, the way of its acks, after this many hops.
    FosteredForward {
        term: u64,
        writes: Vec<Forwarded>,
        hops: u8,
    },
    /// To the sequencer: the sender's disk is short, and has room for this many bytes.
    Room(u64),
    /// From the sequencer to a far region's first relay: the acks of the sequencer's own region.
    HomeAcks {
        term: u64,
        groups: Vec<AckGroup>,
    },
    /// To the sequencer: the sender holds writes back for want of [`Credit`].
    WantsCredit,
    /// From format 5, like the next: the sender's own state is behind or not whole.
    Borrow {
        id: u64,
        wanted: Arc<Wanted>,
    },
    Loan {
        id: u64,
        loan: Box<Loan>,
    },
    /// From format 7. It is for the audit trail's threads, and never reaches the protocol.
    Trail(kedge_core::stewards::Handover),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Forwarded {
    pub ticket: u64,
    /// `None` only tests that the sequencer listens.
    pub job: Option<ClientWrite>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClientWrite {
    pub caller: Arc<Caller>,
    pub id: WriteId,
    pub hashed: Arc<HashedWrite>,
}

impl Forwarded {
    pub(crate) fn weight(&self) -> usize {
        self.job
            .as_ref()
            .map_or(64, |job| job.hashed.write.weight())
    }
}

/// News from the sequencer, on its way down the relay tree.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Spread {
    pub term: u64,
    pub block: Option<Block>,
    pub anchored: Head,
    /// The height in this term's chain that a majority has stored.
    pub stored: u64,
    pub route: Route,
}

pub(crate) const HEARD_FOR: Duration = Duration::from_millis(500);

/// The part of the tree below the receiver. It travels with each block, so that relays keep no
/// state that could disagree.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The seats that the receiver must reach.
    pub below: Seats,
    /// The seats, anywhere in the tree, that acknowledge in time. Only they relay.
    pub prompt: Seats,
    /// Picks the relays among those.
    pub shuffle: u32,
    /// The seats that the sequencer has heard from in the last [`HEARD_FOR`].
    #[serde(with = "since_2")]
    pub heard: Seats,
    /// How many fosters have passed the news on since it left the tree.
    #[serde(with = "since_2")]
    pub detours: u8,
    /// Under a heavy load, blocks take turns at several more trees, which carry nothing else. 0 is the usual one.
    #[serde(with = "since_2")]
    pub stripe: u8,
    /// The prompt seats that have lately been late. They relay only where nobody else can.
    #[serde(with = "since_2")]
    pub shaky: Seats,
    #[serde(with = "since_3")]
    pub credit: Credit,
}

/// How many bytes of writes the nodes together may have on their way.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    pub window: u32,
    /// These share the window among themselves. Any other seat has the part that it would if all wanted.
    pub wanting: Seats,
}

/// The seats that have stored one block, in the two grades of [`kedge_core::view::Storers`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AckGroup {
    pub head: Head,
    pub whole: Seats,
    pub tail: Seats,
    /// The digest of the values that they go on without.
    #[serde(with = "kedge_core::format::since_4")]
    pub lost: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Ask {
    Secret {
        nonce: Nonce,
    },
    /// The blocks after `tip`, or after `applied` if `tip` is on a dead fork.
    Blocks {
        applied: Head,
        tip: Head,
    },
    /// From a state at `height` or later.
    Piece {
        height: u64,
        request: CopyRequest,
    },
    /// The applied blocks of these heights.
    Run {
        first: u64,
        last: u64,
    },
}

impl Ask {
    /// What a bulk question takes of the asker's window. The others take nothing.
    pub(crate) fn budget(&self) -> usize {
        match self {
            Self::Secret { .. } | Self::Blocks { .. } => 0,
            Self::Piece { .. } => PIECE_BYTES,
            Self::Run { .. } => RUN_BYTES,
        }
    }
}

impl Answer {
    pub(crate) fn weight(&self) -> usize {
        match self {
            Self::Blocks { blocks, .. } | Self::Run(blocks) => {
                blocks.iter().map(|block| 256 + block.bytes().len()).sum()
            }
            Self::Piece(reply) => reply.weight(),
            _ => 0,
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    Secret(Sealed),
    /// One chain, anchored as far as `anchored`.
    Blocks {
        blocks: Vec<Block>,
        anchored: Head,
    },
    /// Blocks cannot bridge the gap: copy the state, starting from this anchored block.
    CopyFrom(Header),
    Piece(CopyReply),
    /// Ask someone else, or again after this long.
    Busy {
        retry_ms: u16,
    },
    Lacking,
    /// From the first height that was asked for. All are anchored.
    Run(Vec<Block>),
}
