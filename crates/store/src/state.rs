//! What the store shares with its readers and jobs. Only the store changes the [`State`].

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use kedge_core::log::{Block, Digest, Head, Header, Record};
use parking_lot::{Mutex, RwLock};

use crate::{
    Disk, ReadError, Tuning,
    ballast::{Ballast, Share, is_no_room},
    file::{DataFile, FlushError, Source},
    gap::{Clues, Gap, Lack},
    index::{Entry, Index, PackedKey, Place, Placed, pack},
    seeds::Seeds,
};

/// Reports beyond this are dropped: the next read or the scrub finds that damage again.
const MAX_DAMAGE_REPORTS: usize = 4096;

pub struct Shared {
    pub disk: Arc<dyn Disk>,
    pub tuning: Tuning,
    pub ballast: Ballast,
    pub state: RwLock<State>,
    /// Values that a reader could not read, until the store marks them as missing.
    pub damaged: Mutex<Vec<(PackedKey, Place)>>,
    /// Of upkeep's reads, which go one by one.
    pub(crate) reads: AtomicU64,
    pub(crate) seeds: Seeds,
    /// Taken before `state`.
    pub(crate) snapshots: Mutex<Snapshots>,
}

pub struct State {
    pub index: Index,
    pub applied: Header,
    pub head: Head,
    pub clues: Clues,
    pub segments: BTreeMap<u32, Arc<DataFile>>,
    /// Counts the times at which values went missing.
    pub losses: u64,
    /// That count, when the missing values were last written off.
    pub written_off: Option<u64>,
}

/// Leave to read one value without the lock. It holds good even if the segment is removed meanwhile.
pub struct Located {
    pub placed: Placed,
    segment: Option<Arc<DataFile>>,
}

impl Shared {
    pub fn count_read(&self) {
        self.reads.fetch_add(1, Relaxed);
    }

    pub fn reads_ended(&self) -> u64 {
        self.reads.load(Relaxed)
    }

    /// [`DataFile::flush`], with room from the ballast if it takes that.
    pub fn flush(
        &self,
        file: &DataFile,
        name: &str,
        end: u64,
        share: Share,
    ) -> Result<(), FlushError> {
        let (disk, wanted) = (&*self.disk, (end.saturating_sub(file.durable()), share));
        let lacks_room = |error: &_| matches!(error, FlushError::Io(it) if is_no_room(it));
        let flush = || file.flush(disk, name, end);
        (self.ballast).write((disk, &self.tuning), wanted, flush, lacks_room)
    }

    /// Reads a value, or reports it for repair.
    pub fn read(&self, key: &[u8], located: &Located) -> Option<Bytes> {
        let value = located.read();
        if value.is_none() && !located.placed.is_missing() {
            let mut damaged = self.damaged.lock();
            if damaged.len() < MAX_DAMAGE_REPORTS {
                damaged.push((key.to_vec(), located.placed.place));
            }
        }
        value
    }

    pub fn why_unread(&self, located: &Located) -> ReadError {
        match located.placed.is_missing() && self.state.read().lost_values() > 0 {
            true => ReadError::Lost,
            false => ReadError::Damaged,
        }
    }

    pub fn read_block(&self, place: Place) -> Option<Block> {
        let segment = self.state.read().segments.get(&place.segment)?.clone();
        segment.read_block(place.offset.into())
    }
}

impl State {
    /// Whether the index holds exactly the records of the applied block's state.
    pub fn is_exact(&self) -> bool {
        self.index.totals().digest == self.applied.digest
    }

    /// The same, but for an app whose records are written off.
    pub fn is_verified(&self) -> bool {
        self.is_exact() || self.gap().is_some()
    }

    /// What the index's digest is off by.
    pub fn residue(&self) -> Digest {
        self.index.totals().digest ^ self.applied.digest
    }

    pub fn gap(&self) -> Option<Gap> {
        // † With any other residue, another app's records may be wrong too.
        self.clues.gap.filter(|it| it.residue == self.residue())
    }

    pub fn lack(&self) -> Option<Lack> {
        let Gap { app, residue } = self.gap()?;
        let digest = self.index.digest_of(app) ^ residue;
        Some(Lack { app, digest })
    }

    /// How many values are missing, if all of those are written off.
    pub fn lost_values(&self) -> u64 {
        let is_written_off = self.written_off == Some(self.losses) && self.is_verified();
        self.index.totals().missing_values * u64::from(is_written_off)
    }

    pub fn locate(&self, placed: Placed) -> Located {
        Located {
            placed,
            segment: self.segments.get(&placed.place.segment).cloned(),
        }
    }
}

impl Located {
    pub fn read(&self) -> Option<Bytes> {
        self.read_from(Source::Disk)
    }

    pub fn read_from(&self, source: Source) -> Option<Bytes> {
        self.stored(source).map(Bytes::from)
    }

    /// Without its writer's name, and so without the allocation that sharing a buffer takes.
    pub fn cached_secret(&self) -> Option<Bytes> {
        let mut stored = self.stored(Source::Cache)?;
        stored.truncate(self.placed.value.secret_len());
        Some(stored.into_boxed_slice().into())
    }

    fn stored(&self, source: Source) -> Option<Vec<u8>> {
        self.segment.as_ref()?.read_value(
            self.placed.place.undoubted().offset.into(),
            &self.placed.value,
            source,
        )
    }
}

/// The snapshots that are being read.
#[derive(Default)]
pub(crate) struct Snapshots(pub Vec<Weak<Mutex<Unread>>>);

#[derive(Default)]
pub(crate) struct Unread {
    pub from: PackedKey,
    /// What the keys that have changed since held, if anything.
    pub earlier: BTreeMap<PackedKey, Option<Held>>,
}

pub(crate) struct Held {
    pub record: Record,
    pub values: Vec<Located>,
}

impl Snapshots {
    /// Keep them locked until the block is applied, so that none begins in between.
    pub fn spare_from(&mut self, block: &Block, shared: &Shared) {
        self.0.retain(|unread| unread.strong_count() > 0);
        for unread in self.0.iter().filter_map(Weak::upgrade) {
            let (state, unread) = (shared.state.read(), &mut *unread.lock());
            let keys = block.effects().iter().map(|effect| pack(effect.key()));
            for key in keys.filter(|key| *key >= unread.from) {
                let held = |key: &PackedKey| Some(Held::of(key, &state.index.get(key)?, &state));
                unread.earlier.entry(key).or_insert_with_key(held);
            }
        }
    }
}

impl Held {
    pub fn of(key: &[u8], entry: &Entry, state: &State) -> Self {
        Self {
            record: entry.record(key),
            values: entry
                .placed_values()
                .map(|placed| state.locate(placed))
                .collect(),
        }
    }
}
