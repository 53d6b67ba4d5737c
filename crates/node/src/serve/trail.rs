//! How far the registry is behind this node's audit trail. A host can cut off unnoticed what the registry lacks.

use std::{collections::VecDeque, sync::atomic::Ordering::SeqCst};

use kedge_core::{audit::AuditHead, clock::Span, format::Format, ids::Nonce};

use crate::context::Context;

/// In cluster time. It takes about a second, and up to two more while the registry's leader is replaced.
const ANCHORED_WITHIN_MS: u64 = 4000;
/// By then the replica that is asked should have named it, and there is still time to go by the others.
const SLOW_AFTER_MS: u64 = 1500;
/// Two replicas' readings of one moment may differ by this, which must not add up.
const JITTER_MS: u64 = 500;
/// The longest between two reports, in cluster time.
const REPORTED_WITHIN_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Trail {
    /// The chain of the last report, and cluster time then.
    reported: (Option<Nonce>, u64),
    /// Heads that the registry is not known to have, each with the time of the first confirm after it.
    /// So an outage ages none that was sealed during it.
    unanchored: VecDeque<(AuditHead, u64)>,
    anchored: Option<AuditHead>,
    /// Whether the registry knows that this process has a trail, or could not have said so.
    is_known: bool,
    elapsed: Elapsed,
}

/// How much time the confirms have shown to pass. While it is in doubt, either end of its span may be the true clock's.
#[derive(Default)]
struct Elapsed {
    ms: u64,
    /// Each end's last reading, and the time that it has counted.
    ends: [(u64, u64); 2],
}

impl Elapsed {
    fn advance(&mut self, readings_ms: [u64; 2]) {
        for ((last_ms, counted_ms), read_ms) in self.ends.iter_mut().zip(readings_ms) {
            *counted_ms = counted_ms.saturating_add(read_ms).saturating_sub(*last_ms);
            (*last_ms, self.ms) = (read_ms, self.ms.max(*counted_ms));
        }
        // An end that stood still or fell is not to hold the count up once it is the true one.
        for (_, counted_ms) in &mut self.ends {
            *counted_ms = self.ms.saturating_sub(JITTER_MS).max(*counted_ms);
        }
    }
}

impl Trail {
    pub fn is_report_due(&self, cx: &Context) -> bool {
        let (chain, time_ms) = self.reported;
        // † Or a host could stop this node's clock, and the registry would never hear of its reads.
        cx.gate.time_ms().abs_diff(time_ms) >= REPORTED_WITHIN_MS
            || cx.gate.audit_head().map(|it| it.chain) != chain
    }

    pub fn on_reported(&mut self, head: Option<AuditHead>, cx: &Context) {
        self.reported = (head.map(|it| it.chain), cx.gate.time_ms());
    }

    /// Whether reads wait for a head that has been sealed.
    pub fn is_awaited(cx: &Context) -> bool {
        cx.gate.is_trail_unanchored() && cx.gate.audit_head().is_some()
    }

    /// Whether every replica should get the reports, since the usual one may be at fault.
    pub fn is_slow(&self) -> bool {
        self.waited_ms() >= SLOW_AFTER_MS
    }

    pub fn is_late(&self) -> bool {
        self.waited_ms() > ANCHORED_WITHIN_MS
    }

    fn waited_ms(&self) -> u64 {
        (self.unanchored.front()).map_or(0, |it| self.elapsed.ms - it.1)
    }

    pub fn on_confirmed(
        &mut self,
        anchored: Option<AuditHead>,
        (time_ms, now): (u64, Option<Span>),
        cx: &Context,
    ) {
        if cx.view.format < Format::V7 {
            (self.is_known, self.unanchored) = (true, VecDeque::new());
            return cx.gate.is_trail_unanchored.store(false, SeqCst);
        }
        // † A log that anchors nothing stops cluster time too.
        let earliest_ms = now.map_or(time_ms, |it| it.earliest_ms);
        // † With one replica silent, the earliest goes by another's clock alone, and its host can slow that.
        let latest_ms = now.map_or(time_ms, |it| it.latest_ms);
        self.elapsed.advance([earliest_ms, latest_ms]);
        let last = self.unanchored.back().map(|it| it.0).or(self.anchored);
        let sealed = cx.gate.audit_head().filter(|it| Some(*it) != last);
        self.unanchored
            .extend(sealed.map(|it| (it, self.elapsed.ms)));
        self.on_anchored(anchored, cx);
    }

    /// Answers may come in any order, and from replicas that are behind.
    pub fn on_anchored(&mut self, anchored: Option<AuditHead>, cx: &Context) {
        if let Some(head) = anchored {
            let head = self.anchored.filter(|it| it.covers(&head)).unwrap_or(head);
            let last_covered = self.unanchored.iter().rposition(|it| head.covers(&it.0));
            self.unanchored.drain(..last_covered.map_or(0, |it| it + 1));
            (self.anchored, self.is_known) = (Some(head), true);
        }
        // † Hosts can keep the reports from the registry's leader, or stop the clock by which it anchors them.
        let is_late = self.is_late();
        // † Or a host could boot a node, read and kill it, and its trail would pass for whole.
        let is_unanchored = is_late || !self.is_known;
        // Clients' threads share its cache line.
        if is_unanchored != cx.gate.is_trail_unanchored() {
            cx.gate.is_trail_unanchored.store(is_unanchored, SeqCst);
        }
    }
}
