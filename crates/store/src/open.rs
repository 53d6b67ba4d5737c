//! Rebuilding the state from a disk: load the newest checkpoint, then replay the log after it.
//!
//! Every frame that verifies is used and the rest are skipped. Whether the outcome is the applied
//! block's state is for the digest alone to say.

use std::{io, sync::Arc};

use kedge_core::{
    crypto::SecretKey,
    log::{DigestKey, Header},
};
use parking_lot::RwLock;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    Disk, DiskError, Store, Tuning,
    chain::{Chain, Extent},
    copy::Copy,
    file::{DataFile, Found, Kind, TAG_BYTES},
    frame::{self, Frame},
    index::{Index, Place, Slot},
    log::{Log, Replay},
    maintenance::{self, Checkpoints, Maintenance},
    state::{Shared, State},
    tuning::Room,
};

/// Besides those in the replayed log, this many values are checked at once. The scrub does the rest.
const CHECKED_AT_OPEN: Room = Room {
    items: 16_384,
    bytes: 32 << 20,
};

impl Store {
    /// Slow: run it as a job. `keys` has one for each generation, newest last. `seed` must never
    /// have been used before, since the files' keys come from it.
    ///
    /// It writes nothing. It fails only if the folder can't be listed, or a file opened or synced.
    pub fn open(
        disk: Arc<dyn Disk>,
        keys: &[SecretKey],
        digest_key: DigestKey,
        seed: &SecretKey,
    ) -> Result<Self, DiskError> {
        Self::open_tuned(disk, keys, digest_key, seed, Tuning::default())
    }

    pub fn open_tuned(
        disk: Arc<dyn Disk>,
        keys: &[SecretKey],
        digest_key: DigestKey,
        seed: &SecretKey,
        tuning: Tuning,
    ) -> Result<Self, DiskError> {
        let files = open_files(&*disk, keys)?;
        let next_order = files.last().map_or(0, |file| file.order + 1);
        let (segments, mut checkpoints): (Vec<_>, Vec<_>) = files
            .into_iter()
            .partition(|file| file.kind == Kind::Segment);
        let checkpoint = checkpoints.pop();
        let mut recovery = Recovery::new(&segments, digest_key.clone(), &tuning);
        let replayed_from = checkpoint.as_ref().map_or(0, |file| file.order);
        let replayed = segments
            .iter()
            .filter(|segment| segment.order >= replayed_from);
        for file in checkpoint.iter().chain(replayed) {
            recovery.read(file);
        }

        let Recovery {
            state,
            mut chain,
            replay,
            is_clean,
            ..
        } = recovery;
        let applied = state.applied.clone();
        let shared = Arc::new(Shared {
            disk,
            tuning,
            state: RwLock::new(state),
            damaged: Default::default(),
        });
        for mut stored in chain.take_all() {
            stored.block = shared.read_block(stored.extent.place);
            if stored.block.is_some() {
                chain.insert(stored);
            }
        }
        let mut rng = ChaCha20Rng::from_seed(*seed.subkey("store", &[]).expose());
        let mut store = Self {
            copy: Copy::new(rng.next_u64()),
            log: Log::new(shared.clone(), keys.to_vec(), rng, next_order, replay),
            maintenance: Maintenance::new(Checkpoints::new(checkpoint, !is_clean)),
            shared,
            digest_key,
            applied,
            chain,
        };
        let checked = maintenance::sweep(&store.shared, Vec::new(), CHECKED_AT_OPEN, |_| true);
        store.forget_values(checked.damaged);
        store.check_digest();
        Ok(store)
    }
}

/// Ours, in order. They are synced, since the last process may have died before it could do so.
fn open_files(disk: &dyn Disk, keys: &[SecretKey]) -> io::Result<Vec<Arc<DataFile>>> {
    let mut files = Vec::new();
    for file in disk
        .list()?
        .iter()
        .filter_map(|name| DataFile::recognize(name, keys))
    {
        match disk.open(&file.name) {
            Ok(handle) => {
                handle.sync()?;
                file.attach(handle)?;
                files.push(Arc::new(file));
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    disk.sync()?;
    files.sort_by_key(|file| file.order);
    Ok(files)
}

struct Recovery<'a> {
    tuning: &'a Tuning,
    state: State,
    chain: Chain,
    replay: Replay,
    is_clean: bool,
}

impl<'a> Recovery<'a> {
    fn new(segments: &[Arc<DataFile>], digest_key: DigestKey, tuning: &'a Tuning) -> Self {
        let state = State {
            index: Index::new(digest_key),
            applied: Header::genesis(),
            head: Header::genesis().head(),
            segments: segments
                .iter()
                .map(|segment| (segment.id, segment.clone()))
                .collect(),
        };
        Self {
            tuning,
            state,
            chain: Chain::default(),
            replay: Replay::default(),
            is_clean: true,
        }
    }

    fn read(&mut self, file: &DataFile) {
        self.is_clean &= file.read_all(|found| self.take(file, found));
        match file.kind {
            Kind::Segment => {
                self.replay.segments += 1;
                self.replay.bytes += file.durable();
            }
            Kind::Checkpoint => self.replay = Replay::default(),
        }
    }

    fn take(&mut self, file: &DataFile, found: Found) {
        if matches!(found.frame, Frame::Loose(_)) {
            return;
        }
        let mut places = Vec::new();
        file.read_values(&found, |place, value| {
            places.push(value.map_or(Place::MISSING, |_| place))
        });
        self.replay.weight += found.frame.weight();
        let state = &mut self.state;
        let exists = |slot: Slot| {
            let end = u64::from(slot.place.offset) + u64::from(slot.value.len) + TAG_BYTES as u64;
            let segment = state.segments.get(&slot.place.segment);
            segment.is_some_and(|segment| end <= segment.durable())
        };
        match found.frame {
            Frame::Spliced { start, end, leaves } => {
                drop(state.index.splice((&start, &end), &leaves, exists))
            }
            Frame::Loose(_) => {}
            Frame::Block { ref header, .. } => {
                // A block that is written again may be torn where the first copy is whole.
                let is_new = self.chain.get(&header.head().hash).is_none();
                if is_new || !places.contains(&Place::MISSING) {
                    let extent = Extent {
                        place: file.place(found.offset),
                        len: (found.end - found.offset) as u32,
                    };
                    self.chain.add(found.frame, extent, places, None);
                }
            }
            Frame::Applied(header) => drop(self.chain.advance(state, &header, self.tuning)),
            Frame::Merged(changes) => frame::apply_changes(&mut state.index, &changes, &[]),
            Frame::Values(values) => frame::apply_values(&mut state.index, &values, &places),
            Frame::Start { applied, history } => {
                (state.head, state.applied) = (applied.head(), applied);
                self.chain.history = history;
            }
            Frame::Leaves(leaves) => {
                leaves
                    .iter()
                    .for_each(|leaf| state.index.load(leaf, exists));
            }
        }
    }
}
