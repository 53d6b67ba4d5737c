//! How far away each region is, so that a client which must leave is sent to the nearest first.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arc_swap::ArcSwap;

/// Round trips, from the pings that keep this node's links open.
#[derive(Default)]
pub struct Distances(ArcSwap<BTreeMap<String, Duration>>);

impl Distances {
    pub(crate) fn note(&self, region: &str, took: Duration) {
        let mut all = BTreeMap::clone(&self.0.load());
        let known = all.entry(region.to_owned()).or_insert(took);
        // It rises slowly, since one slow answer says more about a queue or a cut than about distance.
        *known = took.min(*known + *known / 64 + Duration::from_micros(100));
        self.0.store(Arc::new(all));
    }

    /// A region that has never answered is the farthest.
    pub fn to(&self, region: &str) -> Duration {
        self.0.load().get(region).copied().unwrap_or(Duration::MAX)
    }
}
