//! The records that have lifetimes, in queues by app and by end. Only each leaf's first is listed.

use std::collections::{BTreeSet, BinaryHeap};

use kedge_core::{
    ids::AppId,
    log::{Key, Space},
    named::KeyState,
};

use super::{Bound, Entry, Index, entry};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Queue {
    /// Secrets that are due once their end has come.
    Live,
    /// Secrets that have expired and are still kept, due likewise.
    Expired,
    /// The same, but due while their end has not come: cluster time has been set back.
    Revivable,
    IdempotencyKeys,
    /// Secrets that are deleted and still kept, due from the time of the delete.
    Binned,
    /// Named keys that rotate on a period.
    Rotations,
    /// The same, but due while their newest version's date has not come: cluster time has been set back.
    RotatedAhead,
}

/// A queue, an app, and a rank in that app's part of the queue.
pub type End = (Queue, AppId, u64);

/// A leaf's lowest end for each queue and app.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Firsts(Box<[End]>);

#[derive(Default)]
pub struct Ends(BTreeSet<(End, Bound)>);

impl Queue {
    /// The highest rank that is due at this time.
    fn rank(self, time_ms: u64) -> u64 {
        match self {
            Self::Revivable | Self::RotatedAhead => (u64::MAX - time_ms).saturating_sub(1),
            _ => time_ms,
        }
    }
}

fn ends_of(key: &[u8], entry: &Entry) -> impl Iterator<Item = End> + use<> {
    let ends = entry.held.expires_ms.map(|at| match entry::owner(key) {
        (app, Space::Idempotency) => [Some((Queue::IdempotencyKeys, app, at)), None],
        (app, _) if !entry.held.expired => [Some((Queue::Live, app, at)), None],
        (app, _) => [
            Some((Queue::Expired, app, at)),
            Some((Queue::Revivable, app, u64::MAX - at)),
        ],
    });
    (ends.into_iter().chain(ends_in_details(key, entry)))
        .flatten()
        .flatten()
}

fn ends_in_details(key: &[u8], Entry { held, .. }: &Entry) -> Option<[Option<End>; 2]> {
    let (details, (app, space)) = (held.details.as_ref()?, entry::owner(key));
    let ms = |seconds: u32| 1000 * u64::from(seconds);
    Some(match space {
        Space::Key => {
            let newest_s = held.revisions.last()?.created_s;
            let due_s = KeyState::of(held).next_rotation_s(newest_s)?;
            [
                Some((Queue::Rotations, app, ms(due_s))),
                Some((Queue::RotatedAhead, app, u64::MAX - ms(newest_s))),
            ]
        }
        _ => [Some((Queue::Binned, app, ms(details.binned_s?))), None],
    })
}

impl Firsts {
    pub fn add(&mut self, key: &[u8], entry: &Entry) {
        for end in ends_of(key, entry) {
            match self.0.iter_mut().find(|it| (it.0, it.1) == (end.0, end.1)) {
                Some(first) => *first = end.min(*first),
                None => self.0 = [&self.0[..], &[end]].concat().into(),
            }
        }
    }

    pub fn rests_on(&self, key: &[u8], entry: &Entry) -> bool {
        ends_of(key, entry).any(|end| self.0.contains(&end))
    }
}

impl Ends {
    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    pub fn insert(&mut self, bound: &Bound, firsts: &Firsts) {
        (self.0).extend(firsts.0.iter().map(|end| (*end, bound.clone())));
    }

    pub fn remove(&mut self, bound: &Bound, firsts: &Firsts) {
        for end in &firsts.0 {
            self.0.remove(&(*end, bound.clone()));
        }
    }

    /// The leaves of one queue, from this app on.
    fn from(&self, queue: Queue, app: AppId) -> impl Iterator<Item = &(End, Bound)> {
        let rest = self.0.range(((queue, app, 0), Bound::new())..);
        rest.take_while(move |(end, _)| end.0 == queue)
    }
}

impl Index {
    /// Looks at up to `limit` apps from `start` on. Returns those with something due, and the next `start`.
    pub fn apps_due(
        &self,
        queue: Queue,
        time_ms: u64,
        start: AppId,
        limit: usize,
    ) -> (Vec<AppId>, AppId) {
        let (mut due, mut next) = (Vec::new(), Some(start));
        for _ in 0..limit {
            let first = next.and_then(|app| self.ends.from(queue, app).next());
            let Some(&((_, app, rank), _)) = first else {
                return (due, AppId::default());
            };
            due.extend((rank <= queue.rank(time_ms)).then_some(app));
            let after = u64::from_be_bytes(app.0).checked_add(1);
            next = after.map(|number| AppId(number.to_be_bytes()));
        }
        (due, next.unwrap_or_default())
    }

    pub fn due_by_leaf(&self, queue: Queue, app: AppId, time_ms: u64, limit: usize) -> Vec<Key> {
        let (mut keys, highest) = (Vec::new(), queue.rank(time_ms));
        for ((_, owner, first), bound) in self.ends.from(queue, app) {
            if *owner != app || *first > highest || keys.len() >= limit {
                break;
            }
            let mut found = Vec::new();
            self.ranks_in(bound, (queue, app), |rank, key| {
                found.extend((rank <= highest).then(|| (rank, entry::unpack(key))));
            });
            found.sort_unstable_by_key(|(rank, _)| *rank);
            found.truncate(limit - keys.len());
            // A leaf is counted anew each time that it loses its first, so that goes last.
            keys.extend(found.into_iter().rev().map(|(_, key)| key));
        }
        keys
    }

    pub fn due(&self, queue: Queue, app: AppId, time_ms: u64, limit: usize) -> Vec<Key> {
        let (mut found, mut highest) = (BinaryHeap::new(), Some(queue.rank(time_ms)));
        for ((_, owner, first), bound) in self.ends.from(queue, app) {
            if *owner != app || Some(*first) > highest {
                break;
            }
            self.ranks_in(bound, (queue, app), |rank, key| {
                if Some(rank) <= highest {
                    found.push((rank, key.to_vec()));
                    if found.len() > limit {
                        found.pop();
                    }
                    if found.len() == limit {
                        highest = found.peek().and_then(|(rank, _)| rank.checked_sub(1));
                    }
                }
            });
        }
        let found = found.into_sorted_vec().into_iter();
        found.map(|(_, key)| entry::unpack(&key)).collect()
    }

    /// The packed key of some record that is due, and `is_wanted`.
    pub fn find_due(
        &self,
        (queue, app): (Queue, AppId),
        time_ms: u64,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let (mut found, highest) = (None, queue.rank(time_ms));
        for ((_, owner, first), bound) in self.ends.from(queue, app) {
            if *owner != app || *first > highest || found.is_some() {
                break;
            }
            self.ranks_in(bound, (queue, app), |rank, key| {
                if found.is_none() && rank <= highest && is_wanted(key) {
                    found = Some(key.to_vec());
                }
            });
        }
        found
    }

    fn ranks_in(&self, bound: &Bound, line: (Queue, AppId), mut visit: impl FnMut(u64, &[u8])) {
        self.leaves[bound].scan(&[], &mut |key, entry| {
            if let Some(end) = ends_of(key, &entry).find(|end| (end.0, end.1) == line) {
                visit(end.2, key);
            }
            true
        });
    }
}
