//! The queue that *stands* in a node's network, which the node states in its answers.
//!
//! A client can't tell that from a hiccup of its own machine, since it has only a few waits a second to go by.

use std::{cmp::Reverse, collections::VecDeque, time::Duration};

use crate::frames::datagram::SessionId;

/// A delay stands if so many of the last so many soundings have had it.
const MOST: (usize, usize) = (3, 4);
/// They must be of two apps, unless one has had this many in a row.
const ALONE: usize = 16;
/// Clients that stopped gathering as soon as the queue was gone would fill it again. So its mean over about this
/// long counts too, up to a bound.
const MEAN: (Duration, Duration) = (Duration::from_millis(1500), Duration::from_millis(80));
/// A delay that has never been shorter in one or two such times is a way that has got longer.
const FLOOR_OVER: Duration = Duration::from_secs(10);

pub(super) struct Sounding {
    pub session: SessionId,
    pub app: u64,
    pub left: Duration,
    /// By its session's shortest round trip.
    pub due: Duration,
    pub back: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Standing {
    delay: Duration,
    mean: Duration,
    /// The least delay in the last period and in this one.
    floors: [Duration; 2],
    period_began: Duration,
}

impl Standing {
    /// As the last soundings found it.
    pub fn now(&self) -> Duration {
        (self.delay).saturating_sub(self.floors[0].min(self.floors[1]))
    }

    pub fn stated(&self) -> Duration {
        self.now().max(self.mean)
    }

    /// With the newest sounding first, and the time since the last call.
    pub fn judge(&mut self, soundings: &VecDeque<Sounding>, passed: Duration, now: Duration) {
        let kept = (-passed.div_duration_f32(MEAN.0)).exp();
        self.mean = self.mean.mul_f32(kept) + self.now().min(MEAN.1).mul_f32(1.0 - kept);
        self.delay = delay(soundings, now);
        self.floors[1] = self.floors[1].min(self.delay);
        if now >= self.period_began + FLOOR_OVER {
            (self.floors, self.period_began) = ([self.floors[1], self.delay], now);
        }
    }
}

fn delay(soundings: &VecDeque<Sounding>, now: Duration) -> Duration {
    let delay = |it: &Sounding| (it.back.unwrap_or(now).saturating_sub(it.due), it.app);
    let is_alone = (soundings.iter().take(ALONE)).all(|it| it.app == soundings[0].app);
    let back = soundings.iter().filter(|it| it.back.is_some());
    let mut last = Vec::from_iter(back.clone().take(MOST.1).map(delay));
    if last.iter().all(|it| it.1 == last[0].1) && !is_alone {
        last.extend(back.clone().map(delay).find(|it| it.1 != last[0].1));
    }
    // A queue that grows quickly shows first in those that are still out.
    let last_due = back.map(|it| it.due).max();
    let out = soundings.iter().filter(|it| Some(it.due) > last_due);
    shared(last, is_alone).max(shared(out.map(delay).collect(), is_alone))
}

/// The longest of these delays, each with its app, that enough of them have reached.
fn shared(mut delays: Vec<(Duration, u64)>, is_alone: bool) -> Duration {
    delays.sort_unstable_by_key(|it| Reverse(it.0));
    let second_app = delays.iter().position(|it| is_alone || it.1 != delays[0].1);
    let enough = second_app.and_then(|at| delays.get(at.max(MOST.0 - 1)));
    enough.map_or(Duration::ZERO, |it| it.0)
}

#[test]
fn one_app_among_others_cannot_make_a_delay_stand() {
    let delays = |apps: [u64; 4]| {
        Vec::from_iter(
            [90, 80, 70, 1]
                .map(Duration::from_millis)
                .into_iter()
                .zip(apps),
        )
    };
    assert_eq!(shared(delays([1, 1, 1, 2]), false).as_millis(), 1);
    assert_eq!(shared(delays([1, 1, 2, 2]), false).as_millis(), 70);
    assert_eq!(shared(delays([1; 4]), true).as_millis(), 70);
}
