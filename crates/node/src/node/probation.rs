//! A joiner's slot counts against the majority at once, or as soon as it claims to store blocks. So it
//! claims no more than it has shown, and asks for no slot that it could not fill.

use std::time::Duration;

use kedge_core::{status::Refusal, view::SlotState};

use super::Node;

/// A stored block that it leaves unacknowledged for this long shows that it does not keep up.
const ACK_WITHIN: Duration = Duration::from_secs(2);
const HUNG_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Probation {
    /// Whether its last slot was a joiner's.
    is_on: bool,
    acked: Option<u64>,
    /// A height that a majority has stored and this node has not, and since when.
    owed: Option<(u64, Duration)>,
    keeps_up: bool,
    is_unheard: bool,
}

impl Probation {
    pub fn on_ack(&mut self, height: u64) {
        self.acked = Some(height);
    }

    /// Whether it is a joiner on whose acks nobody should count.
    pub fn is_idle(&self) -> bool {
        self.is_on && (!self.keeps_up || self.is_unheard)
    }
}

impl Node {
    pub(super) fn review_probation(&mut self) {
        let (it, stored) = (&mut self.probation, self.knowledge.stamp.stored);
        if self.enrolment.refusal().is_some() || self.cx.seat.is_none() {
            (it.owed, it.keeps_up) = (None, false);
            return;
        }
        let was_idle = it.is_idle();
        it.is_on = !self.cx.is_member();
        let (height, since) = *it.owed.get_or_insert((stored, self.cx.now));
        if it.acked >= Some(height.min(stored)) {
            (it.owed, it.keeps_up) = (None, true);
        } else if self.cx.now >= since + ACK_WITHIN {
            it.keeps_up = false;
        }
        // Its acks are of no use unless they reach the sequencer.
        let state = self.cx.seat.map(|seat| self.cx.view.slots[&seat].state);
        it.is_unheard = state == Some(SlotState::Trial) && !self.reaching.is_heard(self.cx.now);
        if it.is_idle() != was_idle {
            self.rounds.want_report();
        }
    }

    /// Why a joiner that was sent back does not ask again yet. Its disk is tried meanwhile.
    pub(super) fn reason_to_stay_out(&self) -> Option<Refusal> {
        let is_sent_back = self.probation.is_on && self.enrolment.refusal().is_some();
        let secret = (self.secret.as_ref()).filter(|_| is_sent_back && !self.role.is_fenced())?;
        let failed = |error: &kedge_store::DiskError| Refusal::Disk(error.to_string());
        let Some(ledger) = &self.ledger else {
            let state = &self.cx.view.secret;
            let is_opening = state.is_anchored() && secret.deriver(state).is_ok();
            let error = self.opening.error().or(secret.disk_error());
            return error.map(failed).or(is_opening.then_some(Refusal::Opening));
        };
        let is_hung = self.disks.syncing_for(self.cx.now) >= HUNG_AFTER;
        let hung = || is_hung.then(|| Refusal::Disk("a sync does not end".into()));
        ledger.disk_error().map(failed).or_else(hung)
    }
}
