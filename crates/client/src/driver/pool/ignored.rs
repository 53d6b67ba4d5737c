//! How a client dials once its dials go unanswered.
//!
//! Silent nodes may be dead, or behind a network that a crowd's dials keep full. TCP repeats each dial every second,
//! which no node can stop. So a client that may be one of a crowd then sends each only once, and ever more rarely.

use std::time::Duration;

use tokio::time::Instant;

use super::Pool;
use crate::surroundings::jittered;

/// The time between two dials is at least this part of the time for which none has been answered, up to a bound.
const GAP: (u32, Duration) = (8, Duration::from_secs(30));

/// From a dial that had no answer, until any node's machine shows that it hears.
pub(super) struct Ignored {
    since: Instant,
    next_at: Instant,
}

impl Ignored {
    pub fn new(now: Instant) -> Self {
        Self {
            since: now,
            next_at: now,
        }
    }

    pub fn allows(&self, now: Instant) -> bool {
        self.next_at <= now
    }

    pub fn dialled(&mut self, now: Instant) {
        self.next_at = now + jittered(((now - self.since) / GAP.0).min(GAP.1));
    }
}

impl Pool {
    pub(super) fn note_ignored(&mut self, now: Instant) {
        let may_be_in_a_crowd = self.credit.is_in_a_crowd() || self.atlas.is_blank();
        // Otherwise its own network may be cut, and only a dial could show the end of that.
        let has_other_news = self.links.iter().any(|it| it.connection.is_resting())
            || self.seeds.has_listed()
            || !self.vouched.is_empty();
        match may_be_in_a_crowd && has_other_news {
            true => _ = self.search.ignored.get_or_insert(Ignored::new(now)),
            false => self.search.ignored = None,
        }
    }
}

#[test]
fn dials_that_stay_unanswered_get_rare_but_never_stop() {
    let began = Instant::now();
    let mut ignored = Ignored::new(began);
    let mut dials_in = |seconds: std::ops::Range<u64>| {
        let times = seconds.map(|second| began + Duration::from_secs(second));
        let dial = |now| ignored.allows(now).then(|| ignored.dialled(now));
        times.filter_map(dial).count()
    };
    let [first, _, later] = [0..5, 5..300, 300..900].map(&mut dials_in);
    assert!(first == 5 && (13..=41).contains(&later), "{first}, {later}");
}
