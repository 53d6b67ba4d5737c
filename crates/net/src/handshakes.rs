//! Callers that have yet to finish their handshake. Each holds a file, and needs no credential for that.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::AbortHandle,
};

pub(crate) struct Handshakes {
    free: Arc<Semaphore>,
    /// Oldest first, with whether each has sent anything.
    open: VecDeque<(AbortHandle, Arc<AtomicBool>)>,
}

/// Keep it for as long as the handshake's socket.
pub(crate) struct Place {
    has_spoken: Arc<AtomicBool>,
    _taken: OwnedSemaphorePermit,
}

impl Handshakes {
    pub(crate) fn new(places: usize) -> Self {
        Self {
            free: Arc::new(Semaphore::new(places)),
            open: VecDeque::new(),
        }
    }

    /// If no place is free, ends another handshake, and waits until its file is closed.
    pub(crate) async fn begin(&mut self, spawn: impl FnOnce(Place) -> AbortHandle) {
        self.open.retain(|(task, _)| !task.is_finished());
        if self.free.available_permits() == 0
            && let Some((task, _)) = self.open.remove(self.least_likely())
        {
            task.abort();
        }
        let taken = self.free.clone().acquire_owned().await;
        let has_spoken = Arc::<AtomicBool>::default();
        let place = Place {
            has_spoken: has_spoken.clone(),
            _taken: taken.expect("the semaphore is never closed"),
        };
        self.open.push_back((spawn(place), has_spoken));
    }

    /// The oldest that has said nothing, or else the oldest. The newer half has had too little time to be judged.
    fn least_likely(&self) -> usize {
        let mut older = self.open.iter().take(self.open.len() / 2 + 1);
        let silent = older.position(|(_, has_spoken)| !has_spoken.load(Relaxed));
        silent.unwrap_or(0)
    }
}

impl Place {
    pub(crate) fn has_spoken(&self) {
        self.has_spoken.store(true, Relaxed);
    }
}
