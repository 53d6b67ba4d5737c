//! A bounded cache whose entries are never older than its lifetime.

use std::{collections::HashMap, hash::Hash, time::Duration};

use kedge_client::surroundings::uptime;
use parking_lot::Mutex;

pub(crate) struct Cache<K, V> {
    lifetime: Duration,
    capacity: usize,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    entries: HashMap<K, (Duration, V)>,
    invalidations: u64,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new(lifetime: Duration, capacity: usize) -> Self {
        let state = State {
            entries: HashMap::new(),
            invalidations: 0,
        };
        Self {
            lifetime,
            capacity,
            state: Mutex::new(state),
        }
    }

    pub async fn get_or<E>(
        &self,
        key: K,
        fetch: impl Future<Output = Result<V, E>>,
    ) -> Result<V, E> {
        let asked = uptime();
        let invalidations = {
            let state = self.state.lock();
            match state.entries.get(&key) {
                Some((at, value)) if asked < *at + self.lifetime => return Ok(value.clone()),
                _ => state.invalidations,
            }
        };
        let value = fetch.await?;
        let mut state = self.state.lock();
        // A write that ended meanwhile may be newer than this value.
        if state.invalidations == invalidations {
            if state.entries.len() >= self.capacity {
                let mut keep = false;
                state.entries.retain(|_, (at, _)| {
                    keep = !keep;
                    keep && asked < *at + self.lifetime
                });
            }
            state.entries.insert(key, (asked, value.clone()));
        }
        Ok(value)
    }

    pub fn invalidate(&self, key: &K) {
        let mut state = self.state.lock();
        state.entries.remove(key);
        state.invalidations += 1;
    }
}

#[cfg(test)]
mod tests {
    use kedge_client::surroundings::{Dialled, Surroundings, replace};

    use super::*;

    async fn read(cache: &Cache<u32, u32>, key: u32, fresh: u32) -> u32 {
        cache
            .get_or(key, async { Ok::<_, ()>(fresh) })
            .await
            .unwrap()
    }

    /// A machine that has been suspended for so long, so that no other clock has moved.
    struct Slept(u64);

    impl Surroundings for Slept {
        fn clock(&self) -> Duration {
            Duration::from_secs(self.0)
        }
        fn rng(&mut self) -> &mut dyn rand::CryptoRng {
            unreachable!()
        }
        fn dial(&mut self, _: &str, _: kedge_core::hello::Hello) -> Dialled {
            unreachable!()
        }
    }

    #[tokio::test]
    async fn an_entry_lasts_for_the_lifetime_from_when_it_was_asked_for() {
        let cache = Cache::new(Duration::from_secs(5), 8);
        let wake_at = |seconds| replace(Some(Box::new(Slept(seconds))));
        wake_at(0);
        let slow = async {
            wake_at(4);
            Ok::<_, ()>(1)
        };
        assert_eq!(cache.get_or(0, slow).await, Ok(1));
        assert_eq!(read(&cache, 0, 2).await, 1);
        wake_at(5);
        assert_eq!(read(&cache, 0, 2).await, 2);
    }

    #[tokio::test]
    async fn a_read_that_overlaps_a_write_is_not_kept() {
        let cache = Cache::new(Duration::from_secs(500), 8);
        let overtaken = async {
            cache.invalidate(&0);
            Ok::<_, ()>(1)
        };
        assert_eq!(cache.get_or(0, overtaken).await, Ok(1));
        assert_eq!(read(&cache, 0, 2).await, 2);
    }

    #[tokio::test]
    async fn it_never_outgrows_its_capacity() {
        let cache = Cache::new(Duration::from_secs(500), 8);
        for key in 0..100 {
            read(&cache, key, key).await;
            assert!(cache.state.lock().entries.len() <= 8);
        }
    }
}
