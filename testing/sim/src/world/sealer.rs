//! Stands in for the audit trail's threads and files, and gives only their heads. The rest of the anchor's way is real.

use std::time::Duration;

use kedge_core::{
    audit::AuditHead,
    ids::{Hash, IncarnationId, Nonce},
};
use kedge_node::Gate;

/// By the host's clock.
const SEAL_EVERY: Duration = Duration::from_millis(250);
/// In cluster time, after which a read wakes the real one.
const SEALED_WITHIN_MS: u64 = 2000;

pub(super) struct Sealer {
    head: AuditHead,
    pub has_records: bool,
    /// The host's clock and cluster time at the last batch.
    sealed_at: (Duration, u64),
    was_unanchored: bool,
}

impl Sealer {
    pub fn new(boot: &IncarnationId) -> Self {
        let head = AuditHead {
            chain: Nonce(*boot.0.first_chunk().expect("an id is longer")),
            batches: 0,
            records: 0,
            hash: Hash::default(),
        };
        Self {
            head,
            has_records: false,
            sealed_at: Default::default(),
            was_unanchored: true,
        }
    }

    pub fn advance(&mut self, gate: &Gate, now: Duration) {
        let ((at, at_ms), time_ms) = (self.sealed_at, gate.time_ms());
        let is_due = now >= at + SEAL_EVERY || time_ms.abs_diff(at_ms) > SEALED_WITHIN_MS;
        let is_first = self.head.batches == 0;
        if time_ms > 0 && (is_first || (self.has_records && is_due)) {
            self.head.batches += 1;
            self.head.records += u64::from(std::mem::take(&mut self.has_records));
            self.sealed_at = (now, time_ms);
            gate.set_audit_head(self.head);
        }
    }

    /// Whether reads have begun to wait for the anchor since the last call. A boot's first wait does not count.
    pub fn has_stalled(&mut self, gate: &Gate) -> bool {
        let is_unanchored = gate.is_trail_unanchored();
        !std::mem::replace(&mut self.was_unanchored, is_unanchored) && is_unanchored
    }
}
