//! Why this process has ended sequencers' terms, for its log and its metrics.

use kedge_core::ids::NodeId;
use strum::VariantNames;

#[derive(Debug, Clone, Copy, PartialEq, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub(super) enum Reason {
    Vacant,
    Resigned,
    CutOff,
    LostWithLeader,
    Silent,
    Slow,
    Stalls,
    Starved,
    FarFromLeader,
}

#[derive(Default)]
pub(crate) struct EndedTerms {
    counts: [u64; Reason::VARIANTS.len()],
    /// A proposal is repeated until it is taken, and counts once.
    last: Option<u64>,
}

impl EndedTerms {
    pub(super) fn note(&mut self, term: u64, reason: Reason, next: Option<NodeId>) {
        tracing::info!(term, ?reason, ?next, "ending a term");
        self.counts[reason as usize] += u64::from(self.last.replace(term) != Some(term));
    }

    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Reason::VARIANTS.iter().copied().zip(self.counts)
    }
}
