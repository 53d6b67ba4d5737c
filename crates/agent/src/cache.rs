//! A bounded cache whose entries are never older than its lifetime, or than a version of which it has heard.

use std::{
    borrow::Borrow,
    collections::{HashMap, HashSet},
    hash::{BuildHasher, Hash},
    time::Duration,
};

use kedge_client::{Sighting, surroundings::uptime};
use parking_lot::Mutex;

pub(crate) struct Cache<K, V> {
    lifetime: Duration,
    capacity: usize,
    /// `None` for an answer that is not to be kept.
    version_of: fn(&V) -> Option<u64>,
    state: Mutex<State<K, V>>,
}

struct State<K, V> {
    places: HashMap<K, Place<V>>,
    last_place: u64,
    /// Short hashes of the keys that are never cached again, which bounds their number.
    barred: HashSet<u16>,
}

/// It is made before a fetch, and so hears of all that overtakes that.
struct Place<V> {
    number: u64,
    /// A count of the client's changes of app.
    app: u64,
    least_version: u64,
    /// With when it was asked for.
    value: Option<(Duration, V)>,
    /// Whether a fetch has begun that is to replace that value.
    is_renewed: bool,
}

impl<K: Hash + Eq + Clone, V: Clone> Cache<K, V> {
    pub fn new(lifetime: Duration, capacity: usize) -> Self {
        Self::of_versions(lifetime, capacity, |_| Some(0))
    }

    pub fn of_versions(
        lifetime: Duration,
        capacity: usize,
        version_of: fn(&V) -> Option<u64>,
    ) -> Self {
        let state = State {
            places: HashMap::new(),
            last_place: 0,
            barred: HashSet::new(),
        };
        Self {
            lifetime,
            capacity,
            version_of,
            state: Mutex::new(state),
        }
    }

    /// What was cached for another `app` is found no more, nor is what was on its way at the change.
    pub async fn get_or<E>(
        &self,
        (app, key): (u64, K),
        may_reuse: impl Fn() -> bool,
        fetch: impl Future<Output = Result<V, E>>,
    ) -> Result<V, E> {
        let asked = uptime();
        let before = {
            let mut state = self.state.lock();
            match state.places.get(&key).filter(|it| it.app == app) {
                Some(Place {
                    value: Some((at, value)),
                    ..
                }) if asked < *at + self.lifetime && may_reuse() => return Ok(value.clone()),
                Some(place) => Some((place.number, place.least_version)),
                None => self.make_place(&mut state, app, key.clone()).zip(Some(0)),
            }
        };
        let value = fetch.await?;
        let Some(version) = (self.version_of)(&value) else {
            self.invalidate(&key);
            return Ok(value);
        };
        if let Some((number, known)) = before
            && let Some(place) = self.state.lock().places.get_mut(&key)
            && place.number == number
            // A value is as new as all that was known before its fetch, such as a change to its metadata.
            && let version = version.max(known)
            && version >= place.least_version
            // An alias has no version to tell by.
            && (version > place.least_version || place.value.as_ref().is_none_or(|it| it.0 <= asked))
        {
            place.is_renewed = false;
            (place.value, place.least_version) = (Some((asked, value.clone())), version);
        }
        Ok(value)
    }

    fn make_place(&self, state: &mut State<K, V>, app: u64, key: K) -> Option<u64> {
        if state.barred.contains(&state.short_hash(&key)) {
            return None;
        }
        if state.places.len() >= self.capacity {
            let (mut keep, now) = (false, uptime());
            state.places.retain(|_, place| {
                keep = !keep;
                keep && (place.value.as_ref()).is_none_or(|(at, _)| now < *at + self.lifetime)
            });
        }
        state.last_place += 1;
        let place = Place {
            number: state.last_place,
            app,
            least_version: 0,
            value: None,
            is_renewed: false,
        };
        state.places.insert(key, place);
        Some(state.last_place)
    }

    /// Also of what is being fetched.
    pub fn invalidate<Q: Hash + Eq + ?Sized>(&self, key: &Q)
    where
        K: Borrow<Q>,
    {
        self.state.lock().places.remove(key);
    }

    pub fn bar(&self, key: &K) {
        let mut state = self.state.lock();
        let hash = state.short_hash(key);
        state.barred.insert(hash);
        state.places.remove(key);
    }
}

impl<V: Clone> Cache<String, V> {
    /// True once for each value, when half of its lifetime is over.
    pub fn begin_renewal(&self, (app, name): (u64, &str)) -> bool {
        let places = &mut self.state.lock().places;
        let is_ageing = |(at, _): &(Duration, V)| uptime() >= *at + self.lifetime / 2;
        (places.get_mut(name))
            .filter(|it| it.app == app && it.value.as_ref().is_some_and(is_ageing))
            .is_some_and(|it| !std::mem::replace(&mut it.is_renewed, true))
    }

    pub fn note(&self, sighting: Sighting<'_>) {
        let places = &mut self.state.lock().places;
        match sighting {
            Sighting::Reached(name, version) => {
                if let Some(place) = places.get_mut(name).filter(|it| version > it.least_version) {
                    (place.value, place.least_version) = (None, version);
                }
            }
            Sighting::Gone(name) => drop(places.remove(name)),
            Sighting::AllGone(is_gone) => places.retain(|name, _| !is_gone(name)),
        }
    }
}

impl<K: Hash, V> State<K, V> {
    fn short_hash(&self, key: &K) -> u16 {
        self.places.hasher().hash_one(key) as u16
    }
}

#[cfg(test)]
mod tests {
    use kedge_client::surroundings::{Dialled, Surroundings, replace};

    use super::*;

    async fn read(cache: &Cache<u32, u32>, key: u32, fresh: u32) -> u32 {
        cache
            .get_or((0, key), || true, async { Ok::<_, ()>(fresh) })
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
        assert_eq!(cache.get_or((0, 0), || true, slow).await, Ok(1));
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
        assert_eq!(cache.get_or((0, 0), || true, overtaken).await, Ok(1));
        assert_eq!(read(&cache, 0, 2).await, 2);
    }

    #[tokio::test]
    async fn a_slow_read_does_not_replace_a_newer_one() {
        let cache = Cache::of_versions(Duration::from_secs(500), 8, |it| Some(u64::from(*it)));
        let overtaken = async { Ok::<_, ()>(read(&cache, 0, 2).await - 1) };
        assert_eq!(cache.get_or((0, 0), || true, overtaken).await, Ok(1));
        assert_eq!(read(&cache, 0, 3).await, 2);
    }

    #[tokio::test]
    async fn a_value_is_renewed_once_and_a_late_fetch_does_not_undo_that() {
        let cache = Cache::new(Duration::from_secs(10), 8);
        let wake_at = |seconds| replace(Some(Box::new(Slept(seconds))));
        let is_due_at = |seconds| {
            wake_at(seconds);
            cache.begin_renewal((0, "a"))
        };
        let fetch =
            |value| cache.get_or((0, "a".into()), || false, async move { Ok::<_, ()>(value) });
        wake_at(0);
        let late = async {
            fetch(1).await?;
            assert_eq!([4, 5, 6].map(is_due_at), [false, true, false]);
            fetch(2).await.map(|_| 1)
        };
        cache.get_or((0, "a".into()), || true, late).await.unwrap();
        assert_eq!([10, 11].map(is_due_at), [false, true]);
        assert_eq!(
            cache.get_or((0, "a".into()), || true, fetch(3)).await,
            Ok(2)
        );
    }

    #[tokio::test]
    async fn it_never_outgrows_its_capacity() {
        let cache = Cache::new(Duration::from_secs(500), 8);
        for key in 0..100 {
            read(&cache, key, key).await;
            assert!(cache.state.lock().places.len() <= 8);
        }
    }
}
