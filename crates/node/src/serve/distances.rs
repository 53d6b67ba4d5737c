//! How far away each region is, so that a client which must leave is sent to the nearest first.

use std::{collections::BTreeMap, sync::{Arc, atomic::{AtomicU64, Ordering::Relaxed}}, time::Duration};

use arc_swap::ArcSwap;

/// Round trips, from the pings that keep this node's links open.
#[derive(Default)]
pub struct Distances {
    regions: ArcSwap<BTreeMap<String, Duration>>,
    leader_us: AtomicU64,
}

/// It rises slowly, since one slow answer says more about a queue or a cut than about distance.
pub(crate) fn least_of_late(known: Duration, took: Duration) -> Duration {
    took.min(known + known / 64 + Duration::from_micros(100))
}

impl Distances {
    pub(crate) fn note(&self, region: &str, took: Duration) {
        let mut all = BTreeMap::clone(&self.regions.load());
        let known = all.entry(region.to_owned()).or_insert(took);
        *known = least_of_late(*known, took);
        self.regions.store(Arc::new(all));
    }

    pub(crate) fn note_leader(&self, round_trip: Duration) {
        self.leader_us.store(round_trip.as_micros() as u64, Relaxed);
    }

    /// The registry's leader, beside which the sequencer is placed.
    pub fn to_leader(&self) -> Duration {
        Duration::from_micros(self.leader_us.load(Relaxed))
    }

    /// A region that has never answered is the farthest.
    pub fn to(&self, region: &str) -> Duration {
        self.regions.load().get(region).copied().unwrap_or(Duration::MAX)
    }
}
