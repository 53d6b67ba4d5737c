//! From format 7, what a node whose disk may go with it says to a *steward*, a member that keeps a copy of its audit trail.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{format::since_8, ids::Hash};

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Handover {
    Pieces {
        id: u64,
        /// The sender has found no member that is not [passing](Declined::Passing).
        insists: bool,
        pieces: Vec<Piece>,
    },
    Held {
        id: u64,
        /// How much of each piece's file the steward's disk has. It is empty if the steward was too busy to look.
        held: Result<Vec<u64>, Declined>,
        /// The places of the [checks](Purpose::Check) that failed.
        #[serde(with = "since_8")]
        differing: Vec<u32>,
        /// The latest versions whose records from blocks the steward's own trail has on its disk.
        #[serde(with = "since_8")]
        recorded: Vec<Range<u64>>,
    },
}

/// Of a trail's file, still sealed. One without bytes only asks for the copy's length.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Piece {
    pub name: String,
    pub offset: u64,
    pub bytes: bytes::Bytes,
    #[serde(with = "since_8")]
    pub purpose: Purpose,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Append,
    /// The same, only if there is room to spare. The steward has had this file before.
    Refill,
    /// Whether the copy has this hash from the piece's offset up to `end`.
    Check { end: u64, hash: Hash },
    /// In place of bytes that failed a check.
    Mend,
    /// The node has made room by removing this file, and the steward has what was kept of it.
    Remove,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Declined {
    /// Its own disk may go too.
    Passing,
    Stopping,
    /// It knows of no slot of the sender's.
    Stranger,
    Disk,
}
