//! When to open the store, and what to make of reads that fail meanwhile.
//!
//! Storage that is away comes back, and a bad sector does not. Going on without what can't be read mends the second,
//! but only if others have it.

use std::time::Duration;

use kedge_core::log::{Block, Highest};
use kedge_store::{DiskError, Tolerate};

use crate::{context::Context, job::Unopened};

const RETRY: Duration = Duration::from_secs(1);
/// Tries after which a node goes on if a majority stores blocks without it.
const TRIES_WITH_MAJORITY: u32 = 5;
/// Without one, every disk may have bad sectors of its own, and the nodes then pool their records.
const TRIES_ALONE: u32 = 120;
/// A sequencer makes about four while none is anchored.
const MAX_EARLY_BLOCKS: usize = 16;

#[derive(Default)]
pub(crate) struct Opening {
    is_started: bool,
    failure: Option<Failure>,
    /// When a sequencer was last heard, which has the whole anchored state. The registry goes on naming a dead one.
    sequenced_at: Option<Duration>,
    /// Of a file that must be read or written first.
    pub obstacle: Option<DiskError>,
    pub early: EarlyBlocks,
}

/// The empty blocks with which a term has begun while the store opened. The majority may be waiting for this node to
/// store them, and to fetch them would take two round trips.
#[derive(Default)]
pub(crate) struct EarlyBlocks {
    term: u64,
    blocks: Vec<Block>,
}

impl EarlyBlocks {
    pub fn keep(&mut self, term: u64, block: &Block) {
        if std::mem::replace(&mut self.term, term) != term {
            self.blocks.clear();
        }
        let is_new = self.blocks.iter().all(|it| it.head() != block.head());
        if block.is_empty() && is_new && self.blocks.len() < MAX_EARLY_BLOCKS {
            self.blocks.push(block.clone());
        }
    }

    /// None if their term has ended, as if they had come only now.
    pub fn in_term(self, term: u64) -> impl Iterator<Item = Block> {
        self.blocks.into_iter().filter(move |_| self.term == term)
    }
}

struct Failure {
    cause: Unopened,
    retry_at: Duration,
    tries: u32,
    /// The height that a majority had stored at the last one.
    stored: u64,
}

impl Opening {
    pub fn error(&self) -> Option<&DiskError> {
        (self.failure.as_ref().map(|it| &it.cause.error)).or(self.obstacle.as_ref())
    }

    /// `Some` if an open is to start now. `stored` is the height that a majority has stored. A log is `needed` while
    /// it may have the last copy of a write.
    pub fn start(
        &mut self,
        stored: u64,
        is_log_needed: bool,
        cx: &mut Context,
    ) -> Option<Tolerate> {
        if (self.failure.as_ref()).is_some_and(|it| !cx.due(it.retry_at)) {
            return None;
        }
        self.is_started = true;
        let has_whole_peer = self.sequenced_at.is_some_and(|at| cx.now < at + 5 * RETRY);
        Some(match &self.failure {
            // † However long that takes. The store would open without those writes, and deny them.
            Some(it) if is_log_needed && it.cause.highest_stored.is_none() => {
                Tolerate::NoFailedReads
            }
            Some(it) if it.tries >= TRIES_WITH_MAJORITY && stored > it.stored => {
                Tolerate::AllFailedReads
            }
            Some(it) if it.tries >= TRIES_ALONE && has_whole_peer => Tolerate::AllFailedReads,
            Some(it) if it.tries >= TRIES_ALONE => Tolerate::FewFailedReads,
            _ => Tolerate::NoFailedReads,
        })
    }

    pub fn on_failed(&mut self, cause: Unopened, stored: u64, now: Duration) {
        if self.failure.is_none() {
            tracing::warn!("cannot open its data, and tries again: {}", cause.error);
        }
        self.is_started = false;
        self.failure = Some(Failure {
            cause,
            retry_at: now + RETRY,
            tries: (self.failure.as_ref()).map_or(1, |it| it.tries.saturating_add(1)),
            stored,
        });
    }

    /// Whether it would go on without what it can't read, if a majority stored blocks.
    pub fn waits_for_a_majority(&self) -> bool {
        (self.failure.as_ref()).is_some_and(|it| it.tries >= TRIES_WITH_MAJORITY)
    }

    /// Of the log, if that could be read when the store last failed to open.
    pub fn highest_stored(&self) -> Option<Highest> {
        self.failure.as_ref()?.cause.highest_stored
    }

    pub fn on_spread(&mut self, now: Duration) {
        self.sequenced_at = Some(now);
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }
}
