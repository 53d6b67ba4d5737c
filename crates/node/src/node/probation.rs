//! A joiner's slot counts against the majority at once, or as soon as it claims to store blocks. So it
//! claims no more than it has shown, and asks for no slot that it could not fill.

use std::time::Duration;

use kedge_core::{status::Refusal, view::SlotState};

use super::Node;

/// A stored block that it leaves unacknowledged for this long shows that it does not keep up.
const ACK_WITHIN: Duration = Duration::from_secs(2);
const HUNG_AFTER: Duration = Duration::from_secs(1);
/// With a store that does not open. It doubles at each try, since each takes a place in the join window.
const STAY_OUT_FOR: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(super) struct Probation {
    /// Whether its last slot was a joiner's.
    is_on: bool,
    acked: Option<u64>,
    /// A height that a majority has stored and this node has not, and since when.
    owed: Option<(u64, Duration)>,
    keeps_up: bool,
    is_unheard: bool,
    /// When it lost its slot, and how often it has had one back since this process began.
    out_since: Option<Duration>,
    returns: u32,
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
            if it.is_on {
                it.out_since.get_or_insert(self.cx.now);
            }
            return;
        }
        it.returns += u32::from(it.out_since.take().is_some());
        let was_idle = it.is_idle();
        it.is_on = !self.cx.is_member();
        let (height, since) = *it.owed.get_or_insert((stored, self.cx.now));
        let is_late = self.cx.now >= since + ACK_WITHIN;
        if it.acked >= Some(height.min(stored)) {
            (it.owed, it.keeps_up) = (None, !is_late);
        } else if is_late {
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
        // One that refuses the registry writes nothing, and must go on asking so that it is heard.
        let is_sent_back = self.probation.is_on
            && self.enrolment.refusal().is_some()
            && !self.knowledge.is_rolled_back();
        let secret = (self.secret.as_ref()).filter(|_| is_sent_back && !self.role.is_fenced())?;
        let failed = |error: &kedge_store::DiskError| Refusal::Disk(error.to_string());
        let Some(ledger) = &self.ledger else {
            // One that has not begun may lack keys, which only a slot brings.
            let is_opening = self.opening.is_started();
            let error = self.opening.error().or(secret.disk_error());
            // It may go on without what it can't read, but only with a slot can it learn that others have that.
            let pause = STAY_OUT_FOR * (1 << self.probation.returns.min(MAX_DOUBLINGS));
            let is_time = (self.probation.out_since).is_some_and(|at| self.cx.now >= at + pause);
            if is_time && error.is_some() {
                return None;
            }
            return error.map(failed).or(is_opening.then_some(Refusal::Opening));
        };
        let is_hung = self.disks.syncing_for(self.cx.now) >= HUNG_AFTER;
        let hung = || is_hung.then(|| Refusal::Disk("a sync does not end".into()));
        ledger.disk_error().map(failed).or_else(hung)
    }
}
