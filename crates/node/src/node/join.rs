//! The stages of a node's join.
//!
//! A joiner's slot counts against the majority at once, or as soon as it claims to store blocks. So it
//! claims no more than it has shown, and asks for no slot that it could not fill.

use std::time::Duration;

use kedge_core::{status::Refusal, view::SlotState};

use super::Node;
use crate::opening::Opening;

/// A stored block that it leaves unacknowledged for this long shows that it does not keep up.
const ACK_WITHIN: Duration = Duration::from_secs(2);
const HUNG_AFTER: Duration = Duration::from_secs(1);
/// With a store that does not open. It doubles at each try, since each takes a place in the join window.
const STAY_OUT_FOR: Duration = Duration::from_secs(5);
const MAX_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub(super) struct Join {
    stage: Stage,
    pace: Pace,
    acked: Option<u64>,
    /// How often this process has had a slot again after it was sent back.
    returns: u32,
}

#[derive(Default, PartialEq)]
enum Stage {
    /// It has no slot, and its last one, if any, was a member's.
    #[default]
    Outside,
    /// A joiner on whose acks nobody should count.
    Idle,
    /// A joiner whose acks are in time.
    Storing,
    /// A joiner that has lost its slot.
    SentBack {
        since: Duration,
    },
    Member,
}

/// Whether its acks follow those of the majority.
#[derive(Default)]
struct Pace {
    /// A height that a majority has stored and this node has not, and since when.
    owed: Option<(u64, Duration)>,
    keeps_up: bool,
}

impl Pace {
    fn review(&mut self, acked: Option<u64>, stored: u64, now: Duration) {
        let (height, since) = *self.owed.get_or_insert((stored, now));
        let is_late = now >= since + ACK_WITHIN;
        if acked >= Some(height.min(stored)) {
            (self.owed, self.keeps_up) = (None, !is_late);
        } else if is_late {
            self.keeps_up = false;
        }
    }
}

impl Join {
    pub fn on_ack(&mut self, height: u64) {
        self.acked = Some(height);
    }

    /// While anchors wait for it the stored height stands still, so its pace alone would never show that.
    pub fn on_ack_withheld(&mut self) {
        (self.acked, self.pace) = (None, Pace::default());
    }

    /// Whether it is a joiner on whose acks nobody should count.
    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle | Stage::SentBack { .. })
    }

    fn is_joiner(&self) -> bool {
        !matches!(self.stage, Stage::Outside | Stage::Member)
    }

    fn without_slot(&mut self, now: Duration) {
        self.pace = Pace::default();
        self.stage = match self.stage {
            Stage::Outside | Stage::Member => Stage::Outside,
            Stage::Idle | Stage::Storing => Stage::SentBack { since: now },
            Stage::SentBack { since } => Stage::SentBack { since },
        };
    }

    fn with_slot(&mut self, slot: SlotState, is_heard: bool, stored: u64, now: Duration) {
        self.returns += u32::from(matches!(self.stage, Stage::SentBack { .. }));
        self.pace.review(self.acked, stored, now);
        self.stage = match slot {
            SlotState::Member => Stage::Member,
            // Its acks are of no use unless they reach the sequencer.
            SlotState::Trial if !is_heard => Stage::Idle,
            _ if self.pace.keeps_up => Stage::Storing,
            _ => Stage::Idle,
        };
    }

    fn has_stayed_out(&self, now: Duration) -> bool {
        let pause = STAY_OUT_FOR * (1 << self.returns.min(MAX_DOUBLINGS));
        matches!(self.stage, Stage::SentBack { since } if now >= since + pause)
    }
}

impl Node {
    pub(super) fn review_join(&mut self) {
        let now = self.cx.now;
        let Some(seat) = self.cx.seat.filter(|_| self.enrolment.refusal().is_none()) else {
            return self.join.without_slot(now);
        };
        let (was_idle, is_heard) = (self.join.is_idle(), self.reaching.is_heard(now));
        let slot = self.cx.view.slots[&seat].state;
        self.join
            .with_slot(slot, is_heard, self.knowledge.stamp.stored, now);
        if self.join.is_idle() != was_idle {
            self.rounds.want_report();
        }
    }

    /// Why a joiner that was sent back does not ask again yet. Its disk is tried meanwhile.
    pub(super) fn reason_to_stay_out(&self) -> Option<Refusal> {
        // One that refuses the registry writes nothing, and must go on asking so that it is heard.
        let is_sent_back = self.join.is_joiner()
            && self.enrolment.refusal().is_some()
            && !self.knowledge.is_rolled_back();
        let secret = (self.secret.as_ref()).filter(|_| is_sent_back && !self.role.is_fenced())?;
        let failed = |error: &kedge_store::DiskError| Refusal::Disk(error.to_string());
        let Some(ledger) = self.disk.ledger() else {
            // One that has not begun may lack keys, which only a slot brings.
            let opening = self.disk.opening();
            let is_opening = opening.is_some_and(Opening::is_started);
            let error = opening.and_then(Opening::error).or(secret.disk_error());
            // It may go on without what it can't read, but only with a slot can it learn that others have that.
            if self.join.has_stayed_out(self.cx.now) && error.is_some() {
                return None;
            }
            return error.map(failed).or(is_opening.then_some(Refusal::Opening));
        };
        let is_hung = self.gauges.syncing_for(self.cx.now) >= HUNG_AFTER;
        let hung = || is_hung.then(Refusal::hung_disk);
        ledger.disk_error().map(failed).or_else(hung)
    }
}
