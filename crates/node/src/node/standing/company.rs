//! Proof that this node is one of a majority of key nodes.
//!
//! An anchor shows only that *some* majority stores blocks, and a node that is cut off from its peers
//! still hears of it from the registry. So each anchor must meet news that came down the tree.
//! While no block can be stored, a majority that answers pings will do: see `reaching`.

use std::time::Duration;

use kedge_core::{session::Stamp, timing::MAJORITY_PROOF_FOR};

use crate::{Spread, context::Context, message::HEARD_FOR};

#[derive(Default)]
pub(crate) struct Company {
    /// The era and the stored height that the registry last gave.
    stored: Option<(u32, u64)>,
    /// When the last round that showed no more than that started.
    confirmed_at: Option<Duration>,
    /// When this node last heard that height rise.
    rose_at: Option<Duration>,
    /// A term in which a majority stored a block, and a time before it did.
    anchor: Option<(u64, Duration)>,
    /// A term whose tree reached this node, and when.
    fed: Option<(u64, Duration)>,
    proven_at: Option<Duration>,
    /// No earlier than that. It counts nodes that have yet to check their disks.
    for_keys_at: Option<Duration>,
    /// Rises with each proof, even while the clock stands still.
    pub proofs: u64,
    /// Those of them that this node has made itself, of an anchor, and the time of the last.
    anchors: (u64, Duration),
}

impl Company {
    pub fn on_spread(&mut self, spread: &Spread, is_heard: bool, cx: &Context) {
        // † News that only comes in shows nothing: the sequencer must hear this node too.
        if is_heard {
            self.fed = Some((spread.term, cx.now.saturating_sub(HEARD_FOR)));
        }
    }

    /// `confirmed_at` is when the last answered round started.
    pub fn follow(&mut self, stamp: &Stamp, confirmed_at: Option<Duration>, now: Duration) {
        match self.stored.replace((stamp.era, stamp.stored)) {
            Some((era, _)) if era != stamp.era => {
                (self.anchor, self.proven_at, self.for_keys_at) = (None, None, None)
            }
            Some((_, stored)) if stored < stamp.stored => {
                self.anchor = self.confirmed_at.map(|at| (stamp.term, at));
                self.rose_at = Some(now);
            }
            _ => {}
        }
        self.confirmed_at = confirmed_at;
        // † The tree of an earlier term may be a minority's own.
        if let Some(((term, stored_at), (fed_term, fed_at))) = self.anchor.zip(self.fed)
            && fed_term >= term
        {
            (self.anchor, self.fed) = (None, None);
            self.anchors = (self.anchors.0 + 1, stored_at.min(fed_at));
            self.prove(stored_at.min(fed_at));
        }
    }

    pub fn prove(&mut self, at: Duration) {
        self.proven_at = self.proven_at.max(Some(at));
        self.prove_for_keys(at);
    }

    pub fn prove_for_keys(&mut self, at: Duration) {
        self.for_keys_at = self.for_keys_at.max(Some(at));
        self.proofs += 1;
    }

    /// How many anchors this node has seen, or 0 if the last is from before `since`.
    pub fn anchors_since(&self, since: Duration) -> u64 {
        let (count, at) = self.anchors;
        if at >= since { count } else { 0 }
    }

    /// Whether the log moves, so that it would be proven without any pings.
    pub fn does_log_move(&self, now: Duration) -> bool {
        self.rose_at.is_some_and(|at| now < at + MAJORITY_PROOF_FOR)
    }

    pub fn is_proven(&self, cx: &mut Context) -> bool {
        self.proven_at
            .is_some_and(|at| !cx.due(at + MAJORITY_PROOF_FOR))
    }

    pub fn is_proven_for_keys(&self, cx: &mut Context) -> bool {
        self.for_keys_at
            .is_some_and(|at| !cx.due(at + MAJORITY_PROOF_FOR))
    }

    /// How much longer the proof for keys holds.
    pub fn good_for(&self, now: Duration) -> Duration {
        (self.for_keys_at).map_or(Duration::ZERO, |at| {
            (at + MAJORITY_PROOF_FOR).saturating_sub(now)
        })
    }
}
