//! Taking a client's write in, on the client's own thread: finding room for it, and hashing it.
//!
//! Every write of the cluster passes through the sequencer's one thread, so all that can be done
//! earlier is done here. A flood is refused here too, and never reaches the protocol.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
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
/// Once writes queue, the nodes together hold what three distant regions clear in half a second. With
/// more, every write would be answered after its client had given up.
const CONGESTED_CLUSTER_BYTES: usize = 12 << 20;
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

/// The bytes of the writes that wait for their results.
#[derive(Debug, Default)]
pub(crate) struct Intake(Arc<Mutex<Waiting>>);

/// Given back when dropped.
#[derive(Debug)]
pub(crate) struct Room {
    waiting: Arc<Mutex<Waiting>>,
    app: AppName,
    bytes: usize,
}

#[derive(Debug, Default)]
struct Waiting {
    is_congested: bool,
    bytes: usize,
    by_app: HashMap<AppName, usize>,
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
        let room = self.reserve(app, write.weight(), nodes).ok_or_else(|| {
            let why = "too many writes are waiting; slow down and try again";
            Error::new(Code::Overloaded, why)
        })?;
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

    pub fn set_congested(&self, is_congested: bool) {
        self.0.lock().expect("no holder panics").is_congested = is_congested;
    }

    fn reserve(&self, app: &AppName, bytes: usize, nodes: usize) -> Option<Room> {
        let waiting = &mut *self.0.lock().expect("no holder panics");
        let capacity = match waiting.is_congested {
            true => (CONGESTED_CLUSTER_BYTES / nodes.max(1)).max(MIN_CONGESTED_NODE_BYTES),
            false => (CLUSTER_BYTES / nodes.max(1)).max(MIN_NODE_BYTES),
        };
        let free = capacity.saturating_sub(waiting.bytes);
        let share = waiting.by_app.entry(app.clone()).or_default();
        // No app holds more than twice what is left for the others.
        if bytes > free || *share > 2 * free {
            return None;
        }
        *share += bytes;
        waiting.bytes += bytes;
        Some(Room {
            waiting: self.0.clone(),
            app: app.clone(),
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
        let waiting = &mut *self.waiting.lock().expect("no holder panics");
        waiting.bytes -= self.bytes;
        if let Some(share) = waiting.by_app.get_mut(&self.app) {
            *share -= self.bytes;
        }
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
            std::iter::from_fn(|| intake.reserve(&app, MIN_NODE_BYTES / 90, 60)).collect::<Vec<_>>()
        };
        let (flood, other) = (fill("a"), fill("b"));
        assert_eq!((flood.len(), other.len()), (61, 20));
        drop((flood, other));
        assert_eq!(fill("a").len(), 61);
        intake.set_congested(true);
        assert_eq!(fill("a").len(), 7);
    }
}
