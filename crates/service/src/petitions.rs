//! Carries [petitions](kedge_core::login) to the registry. They come from anyone and are sealed, so
//! they are shared out by address.
//!
//! Invariant: one that leaves has time left for its ruling. Otherwise the last of a long line would all leave just
//! before their end, and keep the replicas busy with rulings that reach nobody.

use std::{
    collections::HashMap,
    net::IpAddr,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{
    error::{Code, Error},
    login::{MAX_MESSAGE_BYTES, Petition, Ruling},
    status::Refusal,
    wire,
};
use kedge_node::Request;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    time::timeout,
};

use crate::Service;

/// Over the longest quorum round, about 900 a second. The replicas' queues hold every node's.
const AT_ONCE: usize = 128;
const AT_ONCE_AN_ADDRESS: usize = 32;
/// A larger one takes more places, since it shares a link with the node's confirms.
const BYTES_A_PLACE: usize = 4 << 10;
const _: () = assert!(MAX_MESSAGE_BYTES / BYTES_A_PLACE < AT_ONCE_AN_ADDRESS);
const PATIENCE: Duration = Duration::from_secs(2);
/// For one of its address's places, and then for one of the node's. While those are full the replicas are the limit, so it is
/// refused before its client would have another node carry it too.
const LONGEST_WAITS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_millis(300));

/// Whose places a petition takes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Source {
    Address(IpAddr),
    /// All of its callers together.
    VaultPort,
}

pub(crate) struct Petitions {
    places: Semaphore,
    by_address: Mutex<HashMap<Source, Weak<Semaphore>>>,
    /// The registry's answer to [`Petition::Key`], which never changes.
    key: OnceLock<Ruling>,
    next_id: AtomicU64,
    waiting: Mutex<HashMap<u64, oneshot::Sender<Ruling>>>,
}

impl Default for Petitions {
    fn default() -> Self {
        Self {
            places: Semaphore::new(AT_ONCE),
            by_address: Mutex::default(),
            key: OnceLock::new(),
            next_id: AtomicU64::new(0),
            waiting: Mutex::default(),
        }
    }
}

impl Petitions {
    fn places_of(&self, address: Source) -> Arc<Semaphore> {
        let mut all = self.by_address.lock();
        if all.len() == all.capacity() {
            all.retain(|_, places| places.strong_count() > 0);
        }
        let known = all.entry(address).or_default();
        known.upgrade().unwrap_or_else(|| {
            let places = Arc::new(Semaphore::new(AT_ONCE_AN_ADDRESS));
            *known = Arc::downgrade(&places);
            places
        })
    }
}

async fn take(
    places: &Semaphore,
    count: u32,
    patience: Duration,
) -> Result<SemaphorePermit<'_>, Error> {
    let taken = timeout(patience, places.acquire_many(count)).await;
    let busy = || Error::new(Code::Overloaded, "this node has too many logins; try again");
    taken.ok().and_then(Result::ok).ok_or_else(busy)
}

/// Forgets a petition however its wait ends.
struct Waiting<'a>(&'a Petitions, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.lock().remove(&self.1);
    }
}

impl Service {
    pub(crate) async fn petition(&self, from: Source, petition: Petition) -> Ruling {
        let ruling = timeout(PATIENCE, self.carry(from, petition)).await;
        let ruling = ruling.unwrap_or_else(|_| Err(Refusal::NoRegistry.into()));
        ruling.unwrap_or_else(Ruling::Unheard)
    }

    pub fn ruled(&self, id: u64, ruling: Ruling) {
        if let Some(waiter) = self.petitions.waiting.lock().remove(&id) {
            let _ = waiter.send(ruling);
        }
    }

    async fn carry(&self, from: Source, petition: Petition) -> Result<Ruling, Error> {
        // Its client can do nothing meanwhile, so it had better try elsewhere.
        if self.gate.standing().view.is_none() || self.gate.hears_no_quorum() {
            return Err(Refusal::NoRegistry.into());
        }
        let is_for_key = matches!(petition, Petition::Key);
        if let Some(key) = self.petitions.key.get().filter(|_| is_for_key) {
            return Ok(key.clone());
        }
        let (petitions, own) = (&self.petitions, self.petitions.places_of(from));
        let count = 1 + (wire::encode(&petition).len() / BYTES_A_PLACE) as u32;
        let _places = (
            take(&own, count, LONGEST_WAITS.0).await?,
            take(&petitions.places, count, LONGEST_WAITS.1).await?,
        );
        let (waiter, ruling) = oneshot::channel();
        let waiting = Waiting(petitions, petitions.next_id.fetch_add(1, Relaxed));
        petitions.waiting.lock().insert(waiting.1, waiter);
        (self.to_node)(Request::Petition(waiting.1, Box::new(petition)));
        let ruling = ruling.await.map_err(|_| Refusal::NoRegistry)?;
        if is_for_key && matches!(ruling, Ruling::Key(_)) {
            petitions.key.get_or_init(|| ruling.clone());
        }
        Ok(ruling)
    }
}
