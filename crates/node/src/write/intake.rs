//! Taking a client's write in, on the client's own thread: finding room for it, and hashing it.
//!
//! Every write of the cluster passes through the sequencer's one thread, so all that can be done
//! earlier is done here. A flood is refused here too, and never reaches the protocol.

use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use kedge_core::{
    error::{Code, Error},
    ids::AppName,
    log::DigestKey,
    policy::Caller,
    wire,
    write::Write,
};
use serde::{Deserialize, Serialize};

/// Shared among the nodes. Each may hold more than its share, since one client's burst goes through one node.
const CLUSTER_BYTES: usize = 32 << 20;
const MIN_NODE_BYTES: usize = 2 << 20;
/// Room for the writes that come during a pause, when nothing is cleared.
const MIN_CONGESTED_CLUSTER_BYTES: usize = 12 << 20;
const MIN_CONGESTED_NODE_BYTES: usize = 128 << 10;
/// An instance counts as greedy once it holds this fraction of the free room.
const GREED_WEIGHT: usize = 32;

/// A write within the limits, for which the node has room. Only [`crate::Gate::take_write`] makes one.
#[derive(Debug)]
pub struct TakenWrite {
    pub(crate) write: Arc<HashedWrite>,
    pub(crate) room: Room,
    /// The writer's clock, for a write that comes without an id.
    pub clock_ms: Option<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct HashedWrite {
    pub write: Write,
    /// For [`kedge_core::write::Receipt::request`].
    pub request_hash: [u8; 16],
    /// For [`kedge_core::log::ValueRef::hash`]; a delete has none.
    pub value_hash: [u8; 16],
}

/// The bytes of the writes that wait for their results. The protocol's thread takes no lock here.
#[derive(Debug)]
pub(crate) struct Intake {
    /// For the whole cluster, while writes queue.
    congested_bytes: AtomicUsize,
    all: Arc<Share>,
    by_app: Mutex<HashMap<AppName, AppShares>>,
}

/// Given back when dropped.
#[derive(Debug)]
pub(crate) struct Room {
    share: Arc<Share>,
    bytes: usize,
}

#[derive(Debug)]
struct AppShares {
    all: Arc<Share>,
    by_instance: HashMap<String, Arc<Share>>,
}

/// The bytes of an instance, which count towards its app's, which count towards the node's.
#[derive(Debug, Default)]
struct Share {
    bytes: AtomicUsize,
    within: Option<Arc<Share>>,
}

impl Default for Intake {
    fn default() -> Self {
        Self {
            congested_bytes: AtomicUsize::new(usize::MAX),
            all: Arc::default(),
            by_app: Mutex::default(),
        }
    }
}

impl Intake {
    pub fn take(
        &self,
        caller: &Caller,
        write: Write,
        nodes: usize,
        key: &DigestKey,
    ) -> Result<TakenWrite, Error> {
        write.check()?;
        let room = self.reserve(caller, write.weight(), nodes)?;
        let encoded = wire::encode_onto(&write, Vec::with_capacity(write.weight()));
        let write = Arc::new(HashedWrite {
            request_hash: key.value_hash(&encoded),
            value_hash: (write.action.value()).map_or([0; 16], |value| key.value_hash(value)),
            write,
        });
        Ok(TakenWrite {
            write,
            room,
            clock_ms: None,
        })
    }

    /// While writes queue, `cleared` is how many bytes the cluster gets through in the time that one may wait.
    pub fn set_congestion(&self, cleared: Option<usize>) {
        let bytes = cleared.map_or(usize::MAX, |cleared| {
            cleared.max(MIN_CONGESTED_CLUSTER_BYTES)
        });
        self.congested_bytes.store(bytes, Relaxed);
    }

    fn reserve(&self, caller: &Caller, bytes: usize, nodes: usize) -> Result<Room, Error> {
        let nodes = nodes.max(1);
        let congested = (self.congested_bytes.load(Relaxed) / nodes).max(MIN_CONGESTED_NODE_BYTES);
        let capacity = (CLUSTER_BYTES / nodes).max(MIN_NODE_BYTES).min(congested);
        let mut by_app = self.by_app.lock().expect("no holder panics");
        let mut free = capacity.saturating_sub(self.all.get());
        // The room shrinks when writes queue. What one app took before that must not shut out the rest.
        if free < capacity / 8
            && (by_app.get(&caller.app)).is_none_or(|app| app.all.get() < capacity / 8)
        {
            let most = by_app.values().map(|app| app.all.get()).max();
            let excess = most.unwrap_or(0).saturating_sub(capacity * 3 / 4);
            free = (capacity + excess).saturating_sub(self.all.get());
        }
        let app = by_app
            .entry(caller.app.clone())
            .or_insert_with(|| AppShares {
                all: self.all.part(),
                by_instance: HashMap::new(),
            });
        let known = app.by_instance.get(&caller.instance);
        // No app holds more than twice what is left for the others, or three times for the sake of its
        // modest instances. So the greedy ones are refused first, and a late one gets in.
        let greed = known
            .map_or(0, |share| GREED_WEIGHT * share.get())
            .min(free);
        if bytes > free || app.all.get() + greed > 3 * free {
            let why = "too many writes are waiting; slow down and try again";
            return Err(Error::new(Code::Overloaded, why));
        }
        let share = known.cloned().unwrap_or_else(|| app.add(&caller.instance));
        for share in share.and_above() {
            share.bytes.fetch_add(bytes, Relaxed);
        }
        Ok(Room { share, bytes })
    }
}

impl AppShares {
    fn add(&mut self, instance: &str) -> Arc<Share> {
        if self.by_instance.len() == self.by_instance.capacity() {
            self.by_instance.retain(|_, share| share.get() > 0);
        }
        let share = self.all.part();
        self.by_instance.insert(instance.into(), share.clone());
        share
    }
}

impl Share {
    fn part(self: &Arc<Self>) -> Arc<Self> {
        Arc::new(Self {
            bytes: AtomicUsize::new(0),
            within: Some(self.clone()),
        })
    }

    fn get(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    fn and_above(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |share| share.within.as_deref())
    }
}

impl TakenWrite {
    pub fn write(&self) -> &Write {
        &self.write.write
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        for share in self.share.and_above() {
            share.bytes.fetch_sub(self.bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(intake: &Intake, app: &str, instance: &str, bytes: usize) -> Vec<Room> {
        let caller = Caller {
            app: app.parse().unwrap(),
            instance: instance.into(),
            may_write: true,
            role: None,
            ca: Default::default(),
            expires_ms: 0,
            secret: None,
            chain: Default::default(),
        };
        std::iter::from_fn(|| intake.reserve(&caller, bytes, 60).ok()).collect()
    }

    #[test]
    fn a_flooding_app_leaves_room_for_others_and_gets_its_own_back() {
        let intake = Intake::default();
        let fill = |app| fill(&intake, app, "one", MIN_NODE_BYTES / 90);
        let (flood, other) = (fill("a"), fill("b"));
        assert_eq!((flood.len(), other.len()), (61, 20));
        drop((flood, other));
        assert_eq!(fill("a").len(), 61);
        for (cleared, taken) in [(0, 7), (60 << 20, 31), (usize::MAX, 61)] {
            intake.set_congestion(Some(cleared));
            assert_eq!(fill("a").len(), taken);
        }
    }

    #[test]
    fn a_flood_from_before_the_room_shrank_shuts_nobody_else_out() {
        let intake = Intake::default();
        let _flood = fill(&intake, "a", "one", 1000);
        intake.set_congestion(Some(0));
        assert!(fill(&intake, "a", "one", 1000).is_empty());
        assert!(fill(&intake, "b", "one", 1000).len() > 20);
    }

    #[test]
    fn instances_that_join_their_apps_flood_late_still_get_in() {
        let intake = Intake::default();
        let rooms =
            ["first", "second", "third", "fourth"].map(|name| fill(&intake, "a", name, 1000));
        assert!(rooms[0].len() > 1000);
        assert!(rooms[1..].iter().all(|late| late.len() >= 15));
        assert!(fill(&intake, "a", "first", 1000).is_empty());
        assert!(fill(&intake, "b", "first", 1000).len() > 400);
    }
}
