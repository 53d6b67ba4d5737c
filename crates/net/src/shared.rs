//! What all of a server's links have in common.

use std::{
    collections::HashSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kedge_core::ids::IncarnationId;
use parking_lot::Mutex;

use crate::{Peer, Role, senders::Senders, strangers::Strangers};

pub(crate) struct Shared {
    pub(crate) known: Mutex<HashSet<IncarnationId>>,
    pub(crate) strangers: Strangers,
    pub(crate) senders: OnceLock<Arc<Senders>>,
    pub(crate) sent: AtomicU64,
    pub(crate) received: AtomicU64,
    pub(crate) dropped: AtomicU64,
}

impl Shared {
    pub(crate) fn knows(&self, peer: &Peer) -> bool {
        matches!(peer.role, Role::Replica { .. }) || self.known.lock().contains(&peer.id)
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.received.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count_dropped(&self) {
        self.dropped.fetch_add(1, Relaxed);
    }
}
