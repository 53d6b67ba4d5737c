//! Which slots are *on duty*. Commits and confirms count only those, so a cold start needs only those.
//!
//! Every commit is on as many of them as make a majority of all slots, so one of its disks is honest. That holds for
//! the entry that changes the duty too. So the best log among their answers either has every commit, or names others.
//!
//! Should most slots go back all the same, no second group must form beside one that runs. So a cold start does without
//! a slot only if every commit needs a process that has run on, or if witnesses will check the new group.

use std::ops::{BitAnd, BitOr, Sub};

use serde::{Deserialize, Serialize};

use crate::{Position, Slot};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotSet(u8);

/// A log entry that changes the duty.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shift {
    /// The slots that are off duty from here on.
    pub off: SlotSet,
    /// Those that the admins have declared dead. Under the duty before, they pass for having stored this entry.
    pub dead: SlotSet,
}

/// What a log says of the duty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Duty {
    /// By the last shift that is known to be committed.
    off: SlotSet,
    /// The later ones, each with its index. Any may be committed, or none.
    pending: Vec<(u64, Shift)>,
}

/// What one slot tells a cold start.
pub(crate) struct Answer<'a> {
    pub slot: Slot,
    pub rank: Position,
    pub duty: &'a Duty,
    /// This very process has voted, so its log is no old copy.
    pub has_run_on: bool,
}

/// The slots that a cold start must hear, given these answers. `witnessed` is the rank of a log that has witnesses.
pub(crate) fn needed_by(answers: &[Answer], witnessed: Option<Position>, slots: u8) -> SlotSet {
    let named =
        |best: Option<&Answer>| best.map_or(SlotSet::all(slots), |it| it.duty.needed(slots));
    let best = answers.iter().max_by_key(|it| it.rank);
    // † A later log may have none.
    if best.is_some_and(|it| Some(it.rank) == witnessed) {
        return named(best);
    }
    let survivors = || answers.iter().filter(|it| it.has_run_on);
    // † The best log may be of a lost history, of which the survivors know nothing.
    let known = named(survivors().max_by_key(|it| it.rank));
    // † Old disks may name slots off duty that have since become most of the voters, and run on unheard.
    match (known - survivors().map(|it| it.slot).collect()).is_most(slots) {
        true => SlotSet::all(slots),
        false => known | named(best),
    }
}

impl Duty {
    pub fn without(off: SlotSet) -> Self {
        let pending = Vec::new();
        Self { off, pending }
    }

    pub fn off(&self) -> SlotSet {
        self.off
    }

    pub fn is_settled(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn shift_at(&self, index: u64) -> Option<Shift> {
        (self.pending.iter()).find_map(|&(at, shift)| (at == index).then_some(shift))
    }

    /// The log now ends in an entry with this index.
    pub fn put(&mut self, index: u64, shift: Option<Shift>) {
        self.pending.retain(|&(at, _)| at < index);
        self.pending.extend(shift.map(|it| (index, it)));
    }

    pub fn commit(&mut self, index: u64) {
        for (_, shift) in self.pending.extract_if(.., |&mut (at, _)| at <= index) {
            self.off = shift.off;
        }
    }

    /// Whether an entry may commit once these slots have stored it.
    pub fn is_met_by(&self, mut stored: SlotSet, slots: u8) -> bool {
        for (_, shift) in self.pending.iter().rev() {
            // † Once this one is committed, a cold start hears only the slots that it names.
            if !(stored - shift.off).is_most(slots) {
                return false;
            }
            stored = stored | shift.dead;
        }
        // † A cold start that has not seen the shifts hears only these.
        (stored - self.off).is_most(slots)
    }

    /// The slots that some commit may count.
    pub fn needed(&self, slots: u8) -> SlotSet {
        // † A shift may or may not have been committed, so the slots of both sides answer.
        let off = (self.pending.iter()).fold(self.off, |off, (_, shift)| off & shift.off);
        SlotSet::all(slots) - off
    }

    /// The slots that some commit may not count.
    pub fn maybe_off(&self) -> SlotSet {
        (self.pending.iter()).fold(self.off, |off, (_, shift)| off | shift.off)
    }
}

impl SlotSet {
    pub fn all(slots: u8) -> Self {
        (0..slots).collect()
    }

    pub fn has(self, slot: Slot) -> bool {
        self.0.unbounded_shr(slot.into()) & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn is_most(self, slots: u8) -> bool {
        2 * self.len() > usize::from(slots)
    }

    pub fn to_vec(self) -> Vec<Slot> {
        (0..u8::BITS as Slot).filter(|&it| self.has(it)).collect()
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let bits = slots.into_iter().map(|it| 1u8.unbounded_shl(it.into()));
        Self(bits.fold(0, BitOr::bitor))
    }
}

impl BitOr for SlotSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for SlotSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for SlotSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
