//! A bound on a listener's connections that silent ones cannot use to keep others out.

use std::{collections::BTreeMap, sync::Arc};

use futures_util::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The connections that may be closed to make room, by age.
type Strangers = Arc<Mutex<BTreeMap<u64, AbortHandle>>>;

pub struct Places {
    count: u32,
    free: Arc<Semaphore>,
    strangers: Strangers,
    given: u64,
}

/// One connection's place, which is free again once this is dropped.
pub struct Place {
    number: u64,
    strangers: Strangers,
    _taken: OwnedSemaphorePermit,
}

impl Places {
    pub fn new(count: u32) -> Self {
        Self {
            count,
            free: Arc::new(Semaphore::new(count as usize)),
            strangers: Strangers::default(),
            given: 0,
        }
    }

    /// Runs a connection in a task of its own. If no place is free, it takes that of the oldest
    /// connection that is not [kept](Place::keep), or else waits for one.
    pub async fn spawn<F>(&mut self, converse: impl FnOnce(Place) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.free.available_permits() == 0
            && let Some((_, oldest)) = self.strangers.lock().pop_first()
        {
            oldest.abort();
        }
        let taken = self.free.clone().acquire_owned().await;
        let (close, closed) = AbortHandle::new_pair();
        self.given += 1;
        self.strangers.lock().insert(self.given, close);
        let place = Place {
            number: self.given,
            strangers: self.strangers.clone(),
            _taken: taken.expect("the semaphore is never closed"),
        };
        tokio::spawn(Abortable::new(converse(place), closed));
        // A request that has already arrived is read before a full backlog can displace it.
        tokio::task::yield_now().await;
    }

    pub async fn all_free(&self) {
        let _ = self.free.acquire_many(self.count).await;
    }
}

impl Place {
    /// From now on, no other connection takes this place.
    pub fn keep(&self) {
        self.strangers.lock().remove(&self.number);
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
    use tokio::sync::oneshot;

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
}
