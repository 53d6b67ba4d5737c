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
    wire,
    write::{Action, Write},
};
use serde::{Deserialize, Serialize};

/// Shared among the nodes. Each may hold more than its share, since one client's burst goes through one node.
const CLUSTER_BYTES: usize = 32 << 20;
const MIN_NODE_BYTES: usize = 2 << 20;
/// Room for the writes that come during a pause, when nothing is cleared.
const MIN_CONGESTED_CLUSTER_BYTES: usize = 12 << 20;
const MIN_CONGESTED_NODE_BYTES: usize = 128 << 10;

/// A write within the limits, for which the node has room. Only [`crate::Gate::take_write`] makes one.
#[derive(Debug)]
pub struct TakenWrite {
    pub(crate) write: Arc<HashedWrite>,
    pub(crate) room: Room,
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
    bytes: Arc<AtomicUsize>,
    by_app: Mutex<HashMap<AppName, Arc<Share>>>,
}

/// Given back when dropped.
#[derive(Debug)]
pub(crate) struct Room {
    share: Arc<Share>,
    bytes: usize,
}

#[derive(Debug)]
struct Share {
    bytes: AtomicUsize,
    of_all: Arc<AtomicUsize>,
}

impl Default for Intake {
    fn default() -> Self {
        Self {
            congested_bytes: AtomicUsize::new(usize::MAX),
            bytes: Arc::default(),
            by_app: Mutex::default(),
        }
    }
}

impl Intake {
    pub fn take(
        &self,
        app: &AppName,
        write: Write,
        nodes: usize,
        key: &DigestKey,
    ) -> Result<TakenWrite, Error> {
        write.check()?;
        let room = self.reserve(app, write.weight(), nodes)?;
        let encoded = wire::encode_onto(&write, Vec::with_capacity(write.weight()));
        let write = Arc::new(HashedWrite {
            request_hash: key.value_hash(&encoded),
            value_hash: match &write.action {
                Action::Put { value, .. } => key.value_hash(value),
                Action::Delete => [0; 16],
            },
            write,
        });
        Ok(TakenWrite { write, room })
    }

    /// While writes queue, `cleared` is how many bytes the cluster gets through in the time that one may wait.
    pub fn set_congestion(&self, cleared: Option<usize>) {
        let bytes = cleared.map_or(usize::MAX, |cleared| {
            cleared.max(MIN_CONGESTED_CLUSTER_BYTES)
        });
        self.congested_bytes.store(bytes, Relaxed);
    }

    fn reserve(&self, app: &AppName, bytes: usize, nodes: usize) -> Result<Room, Error> {
        let nodes = nodes.max(1);
        let congested = (self.congested_bytes.load(Relaxed) / nodes).max(MIN_CONGESTED_NODE_BYTES);
        let capacity = (CLUSTER_BYTES / nodes).max(MIN_NODE_BYTES).min(congested);
        let mut by_app = self.by_app.lock().expect("no holder panics");
        let share = by_app.entry(app.clone()).or_insert_with(|| {
            Arc::new(Share {
                bytes: AtomicUsize::new(0),
                of_all: self.bytes.clone(),
            })
        });
        let free = capacity.saturating_sub(self.bytes.load(Relaxed));
        // No app holds more than twice what is left for the others.
        if bytes > free || share.bytes.load(Relaxed) > 2 * free {
            let why = "too many writes are waiting; slow down and try again";
            return Err(Error::new(Code::Overloaded, why));
        }
        share.bytes.fetch_add(bytes, Relaxed);
        self.bytes.fetch_add(bytes, Relaxed);
        Ok(Room {
            share: share.clone(),
            bytes,
        })
    }
}

impl TakenWrite {
    pub fn write(&self) -> &Write {
        &self.write.write
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.share.bytes.fetch_sub(self.bytes, Relaxed);
        self.share.of_all.fetch_sub(self.bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flooding_app_leaves_room_for_others_and_gets_its_own_back() {
        let intake = Intake::default();
        let fill = |app: &str| {
            let app = app.parse().unwrap();
            std::iter::from_fn(|| intake.reserve(&app, MIN_NODE_BYTES / 90, 60).ok())
                .collect::<Vec<_>>()
        };
        let (flood, other) = (fill("a"), fill("b"));
        assert_eq!((flood.len(), other.len()), (61, 20));
        drop((flood, other));
        assert_eq!(fill("a").len(), 61);
        for (cleared, taken) in [(0, 7), (60 << 20, 31), (usize::MAX, 61)] {
            intake.set_congestion(Some(cleared));
            assert_eq!(fill("a").len(), taken);
        }
    }
}
