//! What one steward has said of its copy of one file, and what follows from that.

use std::ops::Range;

use rangemap::RangeSet;

/// A steward that has lost parts of a file more often is not one to leave it with.
const MOST_LOSSES: u8 = 3;

#[derive(Default)]
pub struct Held {
    /// `None` until the steward is asked, or asked again.
    pub length: Option<u64>,
    last_length: Option<u64>,
    pub greatest_length: u64,
    /// Of the bytes that it has. A check may find them `damaged`, and those are unchecked again once `mended`.
    pub unchecked: RangeSet<u64>,
    pub damaged: RangeSet<u64>,
    mended: RangeSet<u64>,
    losses: u8,
    /// It has no room to spare, so what it lacks waits for the next review.
    pub is_postponed: bool,
    /// No further piece would make the copy right.
    pub is_beyond_mending: bool,
}

impl Held {
    /// While its node runs, what the steward has only just been sent is not `checked_too`.
    pub fn note_length(&mut self, length: u64, checked_too: bool) {
        let earlier = self.last_length.replace(length);
        let known = earlier.unwrap_or(0);
        if length > known && (checked_too || earlier.is_none()) {
            self.unchecked.insert(known..length);
        }
        if length < known {
            self.unchecked.remove(length..known);
            self.damaged.remove(length..known);
            self.losses = self.losses.saturating_add(1);
            self.is_beyond_mending |= checked_too && self.losses > MOST_LOSSES;
        }
        self.length = Some(length);
        self.greatest_length = length.max(self.greatest_length);
    }

    pub fn note_same(&mut self, range: Range<u64>) {
        self.unchecked.remove(range);
    }

    /// `sound` is what the sender can show to be right in its own file.
    pub fn note_differing(&mut self, range: Range<u64>, sound: &RangeSet<u64>) {
        self.is_beyond_mending |= sound.is_empty() || self.mended.gaps(&range).next().is_none();
        self.unchecked.remove(range.clone());
        self.damaged.insert(range.clone());
        // † The steward may have the only good copy of what is damaged here.
        sound.gaps(&range).for_each(|it| self.damaged.remove(it));
    }

    pub fn note_mended(&mut self, range: Range<u64>) {
        self.damaged.remove(range.clone());
        self.mended.insert(range.clone());
        self.unchecked.insert(range);
    }
}
