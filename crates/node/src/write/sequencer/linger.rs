//! Whether the first write after a pause should wait a moment for others.
//!
//! Nodes with many clients forward their writes at the same moments. The first to arrive would get a block of its
//! own, which costs every server two syncs. So it waits, but only while most such writes have been followed at once.

use std::{ops::Range, time::Duration};

const LINGER: Duration = Duration::from_millis(1);
/// A write that comes this long after the last begins a *volley*. After a shorter pause, blocks are spaced anyway.
/// After a longer one, the load has changed.
const PAUSE: Range<Duration> = Duration::from_millis(6)..Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Linger {
    arrivals: u64,
    arrived_at: Duration,
    volley_ends: Duration,
    /// A bit for each of the last volleys, newest lowest: whether more came after its first write.
    were_followed: u16,
}

impl Linger {
    /// `arrivals` counts the forwards so far.
    pub fn note(&mut self, arrivals: u64, now: Duration) {
        if std::mem::replace(&mut self.arrivals, arrivals) == arrivals {
            return;
        }
        let pause = now.saturating_sub(std::mem::replace(&mut self.arrived_at, now));
        if PAUSE.contains(&pause) {
            self.volley_ends = now + LINGER;
            self.were_followed <<= 1;
        } else if now < self.volley_ends {
            self.were_followed |= 1;
        } else if now >= self.volley_ends + PAUSE.end {
            self.were_followed = 0;
        }
    }

    /// Whether writes have lately come in volleys.
    pub fn sees_volleys(&self) -> bool {
        self.were_followed.count_ones() >= u16::BITS / 2
    }

    /// When the present volley should be complete, if it is worth waiting for.
    pub fn until(&self) -> Option<Duration> {
        self.sees_volleys().then_some(self.volley_ends)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of the writes that come at these microseconds are held.
    fn held(linger: &mut Linger, times: impl IntoIterator<Item = u64>) -> usize {
        let is_held = |now: &Duration| {
            linger.note(linger.arrivals + 1, *now);
            linger.until().is_some_and(|until| *now < until)
        };
        (times.into_iter().map(Duration::from_micros).filter(is_held)).count()
    }

    fn volleys(numbers: Range<u64>) -> impl Iterator<Item = u64> {
        numbers.flat_map(|number| [number * 32_000, number * 32_000 + 300])
    }

    #[test]
    fn volleys_wait_and_the_lone_write_after_them_does_not() {
        let mut linger = Linger::default();
        held(&mut linger, volleys(1..20));
        assert_eq!(held(&mut linger, volleys(20..30)), 20);
        assert_eq!(held(&mut linger, [1_500_000]), 0);
    }

    #[test]
    fn a_steady_writer_never_waits_at_any_rate() {
        for gap_us in [100, 900, 3000, 10_000, 100_000, 1_000_000] {
            let times = (1..200).map(|number| 50_000 + number * gap_us);
            assert_eq!(held(&mut Linger::default(), times), 0, "{gap_us}");
        }
    }
}
