//! The records from blocks that a node which hands its trail over has not put into it yet.
//!
//! Its steward makes the same ones. If every such node handed them over, a write would cost the steward more in a larger cluster.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use kedge_core::wire;
use rangemap::RangeSet;

use crate::{Event, Record};

/// Long enough to find another steward.
const WITHHELD_FOR: Duration = Duration::from_secs(10);
/// They must all fit into the log at once.
const MOST_BYTES: usize = 4 << 20;
/// About as much as the next boot takes from the store's blocks again.
const MARK_EVERY_BYTES: usize = 256 << 10;
/// A trail's versions are broken only by a recovery, a copy or a drop.
const MOST_RANGES: usize = 8;

#[derive(Default)]
pub struct Withheld {
    pub is_on: bool,
    /// Once the trail is closing, nothing turns it on.
    pub has_ended: bool,
    waiting: VecDeque<(Instant, Vec<u8>)>,
    bytes: usize,
    unmarked_bytes: usize,
    /// What stewards have on their disks.
    vouched: RangeSet<u64>,
}

impl Withheld {
    /// `each` gets the records that go into the trail.
    pub fn add(&mut self, record: &Record<'_>, now: Instant, mut each: impl FnMut(&Record<'_>)) {
        if !self.is_on && self.waiting.is_empty() {
            return each(record);
        }
        let encoded = wire::encode(record);
        self.bytes += encoded.len();
        self.waiting.push_back((now, encoded));
        self.release(now, each);
    }

    pub fn note_vouched(&mut self, versions: Vec<Range<u64>>) {
        add_latest(&mut self.vouched, versions);
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn release(&mut self, now: Instant, mut each: impl FnMut(&Record<'_>)) {
        while let Some((since, encoded)) = self.waiting.front() {
            let record: Record<'_> = wire::decode(encoded).expect("it was encoded here");
            let versions = record.versions();
            let through = versions.end.saturating_sub(1);
            // † Only a record that is on a steward's disk may be left out.
            let is_vouched =
                self.vouched.contains(&through) && self.vouched.gaps(&versions).next().is_none();
            let is_passed_over = self.vouched.last().is_some_and(|it| it.end > through);
            let is_late = self.bytes > MOST_BYTES || now.duration_since(*since) >= WITHHELD_FOR;
            if is_vouched {
                self.unmarked_bytes += encoded.len();
                if self.unmarked_bytes >= MARK_EVERY_BYTES {
                    self.unmarked_bytes = 0;
                    each(&mark(record.time_ms, through));
                }
            } else if is_passed_over || is_late || !self.is_on || self.has_ended {
                each(&record);
            } else {
                break;
            }
            self.bytes -= encoded.len();
            self.waiting.pop_front();
        }
    }
}

pub fn add_latest(set: &mut RangeSet<u64>, ranges: impl IntoIterator<Item = Range<u64>>) {
    set.extend(ranges.into_iter().filter(|it| !it.is_empty()));
    while let Some(oldest) = set.first().filter(|_| set.len() > MOST_RANGES) {
        set.remove(oldest.clone());
    }
}

/// Tells the next boot how far this one has got, and accounts for no version.
fn mark(time_ms: u64, through: u64) -> Record<'static> {
    Record {
        time_ms,
        app: "",
        instance: "",
        request_id: "",
        event: Event::Applied {
            after: through,
            through,
            write: None,
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn withholding() -> Withheld {
        Withheld {
            is_on: true,
            ..Withheld::default()
        }
    }

    fn add(withheld: &mut Withheld, versions: Range<u64>, now: Instant) -> Vec<Range<u64>> {
        let mut made = Vec::new();
        for through in versions {
            let event = Event::Applied {
                after: through - 1,
                through,
                write: None,
            };
            let record = Record {
                event,
                ..mark(1, 0)
            };
            withheld.add(&record, now, |it| made.push(it.versions()));
        }
        withheld.release(now, |it| made.push(it.versions()));
        made
    }

    #[test]
    fn only_what_no_steward_has_goes_into_the_trail() {
        let (mut withheld, now) = (withholding(), Instant::now());
        assert_eq!(add(&mut withheld, 1..8, now), []);
        withheld.note_vouched(vec![1..3, 4..6]);
        assert_eq!(add(&mut withheld, 0..0, now), Vec::from_iter(Some(3..4)));
        assert_eq!(add(&mut withheld, 8..9, now + WITHHELD_FOR), [6..7, 7..8]);
        withheld.has_ended = true;
        assert_eq!(add(&mut withheld, 9..10, now + WITHHELD_FOR), [8..9, 9..10]);
    }

    #[test]
    fn memory_is_bounded_and_marks_account_for_no_version() {
        let (mut withheld, now) = (withholding(), Instant::now());
        let made = add(&mut withheld, 1..500_000, now);
        assert!(withheld.bytes <= MOST_BYTES && made[0] == (1..2));
        withheld.note_vouched(Vec::from_iter(Some(1..500_000)));
        let marks = add(&mut withheld, 0..0, now);
        assert!((8..=16).contains(&marks.len()) && marks.iter().all(Range::is_empty));
        assert!(!withheld.is_waiting());
    }
}
