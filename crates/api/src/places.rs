//! A bound on a listener's connections that silent or idle ones cannot use to keep others out.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

/// While every connection is in a request, a newcomer looks this often whether one has fallen idle.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// The connections that may be closed to make room, each kind by how long it has been so.
#[derive(Default)]
struct Closable {
    /// They have yet to make a request that was admitted.
    strangers: BTreeMap<u64, AbortHandle>,
    idle: BTreeMap<u64, AbortHandle>,
    last_number: u64,
}

pub struct Places {
    count: u32,
    free: Arc<Semaphore>,
    closable: Arc<Mutex<Closable>>,
    closed: u64,
}

/// One connection's place, which is free again once this is dropped.
pub struct Place {
    /// Its key in [`Closable`], or 0 while it is kept.
    number: AtomicU64,
    close: AbortHandle,
    closable: Arc<Mutex<Closable>>,
    _taken: OwnedSemaphorePermit,
}

impl Closable {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// The larger kind gives way. So strangers can't drive out all known callers, and among many
    /// idle connections a burst of newcomers does not drive out its own.
    fn close_one(&mut self) -> bool {
        let kind = match self.strangers.len() >= self.idle.len() {
            true => &mut self.strangers,
            false => &mut self.idle,
        };
        kind.pop_first().map(|(_, oldest)| oldest.abort()).is_some()
    }
}

impl Places {
    pub fn new(count: u32) -> Self {
        Self {
            count,
            free: Arc::new(Semaphore::new(count as usize)),
            closable: Arc::default(),
            closed: 0,
        }
    }

    /// Runs a connection in a task of its own. If no place is free, it takes that of a connection
    /// that is not [kept](Place::keep), or else waits for one.
    pub async fn spawn<F>(&mut self, converse: impl FnOnce(Place) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        while self.free.available_permits() == 0 {
            if self.closable.lock().close_one() {
                self.closed += 1;
                break;
            }
            let _ = timeout(LOOK_INTERVAL, self.free.acquire()).await;
        }
        let taken = self.free.clone().acquire_owned().await;
        let (close, closed) = AbortHandle::new_pair();
        let number = {
            let mut closable = self.closable.lock();
            let number = closable.next_number();
            closable.strangers.insert(number, close.clone());
            number
        };
        let place = Place {
            number: number.into(),
            close,
            closable: self.closable.clone(),
            _taken: taken.expect("the semaphore is never closed"),
        };
        tokio::spawn(Abortable::new(converse(place), closed));
        // A request that has already arrived is read before a full backlog can displace it.
        tokio::task::yield_now().await;
    }

    /// How many connections it has closed to make room since this was last asked.
    pub fn take_closed(&mut self) -> u64 {
        std::mem::take(&mut self.closed)
    }

    pub async fn all_free(&self) {
        let _ = self.free.acquire_many(self.count).await;
    }
}

impl Place {
    /// Until it [rests](Self::rest), no other connection takes this place.
    pub fn keep(&self) {
        let (number, mut closable) = (self.number.swap(0, Relaxed), self.closable.lock());
        closable.strangers.remove(&number);
        closable.idle.remove(&number);
    }

    /// Its request is answered. One that was never kept stays a stranger.
    pub fn rest(&self) {
        if self.number.load(Relaxed) == 0 {
            let mut closable = self.closable.lock();
            let number = closable.next_number();
            closable.idle.insert(number, self.close.clone());
            self.number.store(number, Relaxed);
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.keep();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt as _;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    /// The connection ends when the sender is dropped.
    async fn open(places: &mut Places, kept: bool) -> oneshot::Sender<()> {
        let (end, ended) = oneshot::channel();
        let converse = |place: Place| {
            if kept {
                place.keep();
            }
            ended.map(|_| drop(place))
        };
        places.spawn(converse).await;
        end
    }

    #[tokio::test]
    async fn the_oldest_stranger_makes_room_and_a_kept_connection_never_does() {
        let mut places = Places::new(3);
        let mut ends = Vec::new();
        for kept in [true, false, false, true] {
            ends.push(open(&mut places, kept).await);
        }
        let closed =
            |ends: &[oneshot::Sender<()>]| Vec::from_iter(ends.iter().map(|it| it.is_closed()));
        assert_eq!(closed(&ends), [false, true, false, false]);

        ends.push(open(&mut places, true).await);
        assert_eq!(closed(&ends), [false, true, true, false, false]);
        assert!(open(&mut places, true).now_or_never().is_none());

        drop(ends);
        places.all_free().await;
    }

    #[tokio::test(start_paused = true)]
    async fn the_longest_idle_makes_room_unless_strangers_are_as_many() {
        let (mut places, mut known) = (Places::new(4), Vec::new());
        for _ in 0..4 {
            let (ask, mut asked) = mpsc::unbounded_channel();
            let converse = |place: Place| async move {
                place.keep();
                while asked.recv().await.is_some() {
                    place.keep();
                    place.rest();
                }
            };
            places.spawn(converse).await;
            known.push(ask);
        }
        let requests = async {
            tokio::task::yield_now().await;
            for index in [0, 1, 2, 3, 0] {
                known[index].send(()).unwrap();
                tokio::task::yield_now().await;
            }
        };
        // It waits while all are in a request.
        let mut strangers = vec![tokio::join!(open(&mut places, false), requests).0];
        for _ in 0..9 {
            strangers.push(open(&mut places, false).await);
        }
        let closed = Vec::from_iter(known.iter().map(|it| it.is_closed()));
        assert_eq!(closed, [false, true, true, false]);
        assert_eq!(places.take_closed(), 10);
    }
}
