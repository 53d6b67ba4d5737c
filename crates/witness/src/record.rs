//! What a witness stores, and what changes it. None of it is secret.

use kedge_core::{
    branches::Mark,
    crypto::{Signed, Statement},
    format::Format,
    ids::{Hash, Nonce, PublicKey},
    trust::Succession,
    wire,
    witnesses::Witnesses,
};
use serde::{Deserialize, Serialize};

/// A group's right to write. Groups' own numbers come again after a rollback, so each draws a claim.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    pub number: u64,
    pub lot: Nonce,
}

/// How far the registry's log has come. One with a higher rank has every write and order of a lower one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank {
    pub claim: Claim,
    pub term: u64,
    pub index: u64,
}

/// A block, and the highest version up to there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    pub block: Mark,
    pub version: u64,
}

/// The registry signs it, so a witness can withhold a note, and invent none. All but the rank is for a recovery.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub rank: Rank,
    /// The last block with a write.
    pub written: Written,
    /// Where its last few cold starts went on from, newest first. Older disks know none of their branches.
    #[serde(with = "kedge_core::format::since_8")]
    pub restarts: Vec<Written>,
    /// The era and the epoch of the last order or recovery.
    pub ordered: (u32, u64),
    /// How many entries the admin log has.
    pub actions: u64,
    pub founding: u64,
    /// The hash of the admin set, and a key of it for people to know it by.
    pub admins: (Hash, PublicKey),
    /// For new admins who have yet to run a command, since old disks know nothing of them.
    #[serde(with = "kedge_core::format::since_8")]
    pub line: Option<LineEnd>,
    pub witnesses: Witnesses,
}

/// The last changes of admins, as many as a witness has room for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineEnd {
    /// How many came before them.
    skipped: usize,
    last: Vec<Succession>,
}

impl LineEnd {
    /// The rest of a record can take 2,750 of its 4,096.
    pub const MAX_BYTES: usize = 1200;

    pub fn of(line: &[Succession]) -> Option<Self> {
        let mut bytes = 0;
        let fitting = line.iter().rev().take_while(|it| {
            bytes += wire::encode(it).len();
            bytes <= Self::MAX_BYTES
        });
        let skipped = line.len() - fitting.count();
        let last = line[skipped..].to_vec();
        (!last.is_empty()).then_some(Self { skipped, last })
    }

    /// The whole line, if `known` reaches these and lacks some. It is not verified.
    pub fn extending(&self, known: &[Succession]) -> Option<Vec<Succession>> {
        let start = known.get(..self.skipped)?;
        (known.len() < self.skipped + self.last.len()).then(|| [start, &self.last].concat())
    }
}

impl Note {
    pub const MAX_RESTARTS: usize = 4;
}

impl Statement for Note {
    const LABEL: &'static str = "kedge note for witnesses";
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The highest that it has heard of.
    pub claim: Claim,
    pub note: Option<Signed<Note>>,
    /// The witness's newest format. Only the answer to [`Request::AskFormat`] has it.
    #[serde(with = "kedge_core::format::since_8")]
    pub reads: Option<Format>,
}

/// Each is answered by the [`Record`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    Ask,
    Claim(Claim),
    Note(Box<Signed<Note>>),
    /// A witness of release 0.7.0 can't read this, and so stays silent.
    AskFormat,
}

impl Record {
    pub fn rank(&self) -> Rank {
        (self.note.as_ref()).map_or_else(Rank::default, |it| it.unverified().rank)
    }

    /// Returns whether it has changed.
    pub(crate) fn take(&mut self, request: Request) -> bool {
        match request {
            Request::Claim(claim) if claim > self.claim => self.claim = claim,
            Request::Note(note) => {
                let rank = note.unverified().rank;
                // † A later group has gone on from what this record said then.
                if rank.claim < self.claim || rank <= self.rank() {
                    return false;
                }
                (self.claim, self.note) = (rank.claim, Some(*note));
            }
            Request::Ask | Request::AskFormat | Request::Claim(_) => return false,
        }
        true
    }
}
