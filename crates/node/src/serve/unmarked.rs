//! Which keys have changed in blocks that a majority has yet to know of, or this node's disk to mark as anchored. Any
//! thread may ask.
//!
//! A read looks here *after* it has read the state, and its answer then waits for the mark. Reading again
//! instead would never end for a key that is written all the time.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    hash::BuildHasher,
    sync::{
        Mutex, MutexGuard,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
    task::{Poll, Waker},
};

use kedge_core::{
    error::{Code, Error},
    ids::AppId,
    log::Space,
};
use rustc_hash::FxBuildHasher;

use super::unwitnessed::Unwitnessed;

/// Keys that share a slot only wait for each other's marks. A few hundred are unmarked at the highest rate of writes.
const SLOTS: usize = 1 << 14;

type KeyParts<'a> = (AppId, Space, &'a [u8]);

/// Changes of the state are numbered from 1 in this process, since heights and versions can fall in a recovery.
pub(crate) struct Unmarked {
    last: AtomicU64,
    marked: AtomicU64,
    marked_version: AtomicU64,
    /// The highest that a lender had marked when it answered this node.
    pub borrowed_version: AtomicU64,
    /// What an answer under a named key waits for besides.
    pub seeds: Unwitnessed,
    /// The last change that may have touched any key at all.
    last_of_all: AtomicU64,
    last_by_key: Box<[AtomicU64]>,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    wakers: BTreeMap<u64, Vec<Waker>>,
    /// No answer waits for the changes through this one.
    abandoned: u64,
}

/// What an answer depends on.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Touched {
    #[default]
    Nothing,
    Slot(usize),
    Everything,
}

impl Touched {
    pub fn and(self, key: KeyParts<'_>) -> Self {
        match Self::Slot(slot(key)) {
            one if self == Self::Nothing || self == one => one,
            _ => Self::Everything,
        }
    }
}

impl Unmarked {
    pub fn new() -> Self {
        Self {
            last: 0.into(),
            marked: 0.into(),
            marked_version: 0.into(),
            borrowed_version: 0.into(),
            seeds: Unwitnessed::default(),
            last_of_all: 0.into(),
            last_by_key: (0..SLOTS).map(|_| 0.into()).collect(),
            waiting: Mutex::default(),
        }
    }

    /// Call it before any reader can see the change. Returns the change's number.
    pub fn change<'a>(&self, keys: impl Iterator<Item = KeyParts<'a>>) -> u64 {
        let change = self.last.fetch_add(1, Release) + 1;
        keys.for_each(|key| self.last_by_key[slot(key)].store(change, Release));
        change
    }

    pub fn change_all(&self) -> u64 {
        let change = self.change(std::iter::empty());
        self.last_of_all.store(change, Release);
        change
    }

    /// The change whose mark an answer that was just read must wait for, or 0.
    pub fn awaited_by(&self, touched: Touched) -> u64 {
        let (last, marked) = (self.last.load(Acquire), self.marked.load(Acquire));
        let change = match touched {
            Touched::Nothing => 0,
            // The table is seldom in the processor's cache, and no change in it is later than the last.
            Touched::Slot(_) if last <= marked => last,
            Touched::Slot(at) => {
                (self.last_by_key[at].load(Acquire)).max(self.last_of_all.load(Acquire))
            }
            Touched::Everything => last,
        };
        // † If the registry lost its last moment, no disk would know that this was ever anchored.
        if change > self.marked.load(Acquire) {
            change
        } else {
            0
        }
    }

    pub async fn wait_for(&self, change: u64) -> Result<(), Error> {
        if change == 0 {
            return Ok(());
        }
        poll_fn(|task| {
            let mut waiting = self.waiting();
            if change <= waiting.abandoned {
                let why = "this node's disk, or most nodes, have not recorded the latest writes; try another node";
                return Poll::Ready(Err(Error::new(Code::Unavailable, why)));
            } else if change <= self.marked.load(Relaxed) {
                return Poll::Ready(Ok(()));
            }
            waiting
                .wakers
                .entry(change)
                .or_default()
                .push(task.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Of the state after the last change that is marked.
    pub fn marked_version(&self) -> u64 {
        self.marked_version.load(Acquire)
    }

    pub fn on_marked(&self, change: u64, version: u64) {
        let waiting = self.waiting();
        self.marked_version.store(version, Release);
        self.marked.store(change, Release);
        wake_through(change, waiting);
    }

    /// Fails the answers that wait for any change so far, or come to.
    pub fn abandon(&self) {
        let mut waiting = self.waiting();
        waiting.abandoned = self.last.load(Relaxed);
        wake_through(waiting.abandoned, waiting);
    }

    fn waiting(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().expect("no holder panics")
    }
}

fn wake_through(change: u64, mut waiting: MutexGuard<'_, Waiting>) {
    let later = waiting.wakers.split_off(&(change + 1));
    let due = std::mem::replace(&mut waiting.wakers, later);
    drop(waiting);
    due.into_values().flatten().for_each(Waker::wake);
}

fn slot(key: KeyParts<'_>) -> usize {
    FxBuildHasher.hash_one(key) as usize % SLOTS
}
