//! Wakes the watches that a change concerns, and no others.
//!
//! The node's thread wakes one task for each app on each lane. That task reads the changed names in the app's own
//! share of the thread, and looks up the prefixes that are watched.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use kedge_core::ids::AppId;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{
    Service,
    history::History,
    turns::{self, Line, Task},
};

pub(crate) struct Relay {
    watched: Arc<Mutex<Watched>>,
    _task: Task<()>,
}

#[derive(Default)]
struct Watched {
    prefixes: BTreeMap<Arc<[u8]>, watch::Sender<()>>,
    /// Each change up to this version has woken its watches.
    told: u64,
}

/// One watch's place at a [`Relay`].
pub(crate) struct Subscription {
    watched: Arc<Mutex<Watched>>,
    prefix: Arc<[u8]>,
    changed: watch::Receiver<()>,
}

impl Relay {
    pub fn start(service: Arc<Service>, app: AppId, line: &Arc<Line>) -> Self {
        let watched = Arc::<Mutex<Watched>>::default();
        let (mut from_node, its_watched) = (service.history.subscribe(app), watched.clone());
        watched.lock().told = service.history.through();
        let _task = line.spawn(async move {
            while from_node.changed().await.is_ok() {
                while its_watched.lock().tell(&service.history, app) {
                    turns::pause().await;
                }
            }
        });
        Self { watched, _task }
    }

    /// `prefix` is as the app stores it.
    pub fn subscribe(&self, history: &History, prefix: &str) -> Subscription {
        Subscription::new(self.watched.clone(), history, prefix)
    }
}

impl Watched {
    /// Returns whether there is more to tell.
    fn tell(&mut self, history: &History, app: AppId) -> bool {
        let found = (!self.prefixes.is_empty()).then(|| history.since(app, "", self.told));
        let Some(Ok(found)) = found else {
            self.told = history.through();
            // † The changes that are unknown may concern any watch.
            self.prefixes.values().for_each(|it| it.send_replace(()));
            return false;
        };
        (found.changes.iter()).for_each(|it| self.wake(it.name.as_bytes()));
        self.told = found.through;
        found.more
    }

    /// Each of a name's prefixes sorts before it, and starts every key in between.
    fn wake(&self, name: &[u8]) {
        let mut end = Bound::Included(name);
        while let Some((key, waker)) =
            (self.prefixes.range::<[u8], _>((Bound::Unbounded, end))).next_back()
        {
            let shared = name.iter().zip(&**key).take_while(|(a, b)| a == b).count();
            end = Bound::Included(&name[..shared]);
            if shared == key.len() {
                waker.send_replace(());
                end = Bound::Excluded(&name[..shared]);
            }
        }
    }
}

impl Subscription {
    fn new(watched: Arc<Mutex<Watched>>, history: &History, prefix: &str) -> Self {
        let (prefix, mut all) = (Arc::<[u8]>::from(prefix.as_bytes()), watched.lock());
        // A recovery may have taken the history back.
        all.told = all.told.min(history.through());
        let mut changed = all.prefixes.entry(prefix.clone()).or_default().subscribe();
        // The relay knows nothing of earlier changes.
        changed.mark_changed();
        drop(all);
        Self {
            watched,
            prefix,
            changed,
        }
    }

    /// The version up to which no change has concerned it since the last call. `None` if one may have.
    pub fn take_quiet(&mut self) -> Option<u64> {
        let watched = self.watched.lock();
        (!self.changed.borrow_and_update().has_changed()).then_some(watched.told)
    }

    /// Ends once [`Self::take_quiet`] would give `None`.
    pub async fn concerned(&mut self) {
        let _ = self.changed.changed().await;
        self.changed.mark_changed();
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let prefixes = &mut self.watched.lock().prefixes;
        if prefixes[&self.prefix].receiver_count() == 1 {
            prefixes.remove(&self.prefix);
        }
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::log::Header;

    use super::*;
    use crate::history::tests::{BUSY, block_after};

    #[test]
    fn a_change_concerns_exactly_the_watches_of_its_prefixes() {
        let prefixes = [
            "", "a", "a/", "a/a", "a/b", "a/bb", "a/c", "ab", "b", "è", "é",
        ];
        let (history, watched) = (History::default(), Arc::<Mutex<Watched>>::default());
        let mut all = prefixes.map(|it| Subscription::new(watched.clone(), &history, it));
        assert!(all.iter_mut().all(|it| it.take_quiet().is_none()));
        let mut header = Header::default();
        for name in ["a/b", "a/bc", "a/bbb", "aa", "c", "é/a", "0"] {
            let block = block_after(&header, &[(BUSY, name)]);
            header = block.header().clone();
            history.apply(&block, || None);
            assert!(!watched.lock().tell(&history, BUSY));
            for (prefix, it) in prefixes.iter().zip(&mut all) {
                let expected = (!name.starts_with(prefix)).then_some(header.version);
                assert_eq!(it.take_quiet(), expected, "{name} under {prefix}");
            }
        }

        history.skip_to(block_after(&header, &[(BUSY, "z")]).header());
        watched.lock().tell(&history, BUSY);
        assert!(all.iter_mut().all(|it| it.take_quiet().is_none()));
        drop(all);
        assert!(watched.lock().prefixes.is_empty());
    }
}
