//! Work that waits on the disk or takes long, which the driver runs away from the protocol's thread.

use std::{fmt, sync::Arc};

use kedge_core::{
    crypto::SecretKey,
    log::{Block, DigestKey},
};
use kedge_store::{
    Disk, DiskError, Maintained, MaintenanceJob, Store, SyncDone, SyncJob, Tolerate, Tuning,
};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use zeroize::Zeroizing;

use crate::{
    aside::Tidying,
    catch_up::{Outcome, Task},
    mark_note::MarkNote,
    sealed_files,
    write::sequencer::{Batch, PackedBatch, RecallJob, Recalled},
};

pub struct Job(pub(crate) Work);

pub struct Done(pub(crate) Finished);

pub(crate) enum Work {
    /// Makes sure that a sealed file holds the right bytes.
    Keep {
        disk: Arc<dyn Disk>,
        name: &'static str,
        /// Newest last.
        keys: Vec<SecretKey>,
        /// A view with a million revoked clients would hold up the protocol's thread.
        encode: Box<dyn FnOnce() -> Vec<u8> + Send>,
        /// If not, the right bytes may be only in the cache, after a crash or a failed sync.
        was_durable: bool,
        is_worn: bool,
        seed: SecretKey,
    },
    /// Looks for a sealed file that was not found, and tells its keeper.
    Reread(Box<dyn FnOnce() + Send>),
    Open {
        disk: Arc<dyn Disk>,
        keys: Vec<SecretKey>,
        digest_key: DigestKey,
        seed: SecretKey,
        tuning: Tuning,
        tolerate: Tolerate,
    },
    /// With a note that must wait for it.
    Sync(SyncJob, Option<Box<MarkNote>>),
    Note(Box<MarkNote>),
    Maintain(MaintenanceJob),
    Tidy(Tidying),
    CatchUp(Task),
    Recall(RecallJob),
    Pack(Box<Batch>),
}

pub(crate) enum Finished {
    Kept {
        name: &'static str,
        result: Result<(), DiskError>,
    },
    Reread,
    Opened(Result<Opened, Unopened>),
    /// `None` is for a note.
    Synced(Option<SyncDone>),
    Maintained(Maintained),
    Tidied,
    CatchUp(Outcome),
    Recalled(Recalled),
    Packed(Box<PackedBatch>),
}

pub(crate) struct Unopened {
    pub error: DiskError,
    /// `None` if the log itself can't be read.
    pub highest_stored: Option<kedge_core::log::Highest>,
}

pub(crate) struct Opened {
    pub disk: Arc<dyn Disk>,
    pub store: Box<Store>,
    pub key_count: usize,
    /// Stored, but not applied.
    pub blocks: Vec<Block>,
}

impl Work {
    /// Whether it may write under them.
    pub fn uses_disk_keys(&self) -> bool {
        match self {
            Self::Keep { name, .. } => *name == sealed_files::SECRET_FILE,
            work => matches!(
                work,
                Self::Open { .. } | Self::Sync(..) | Self::Note(_) | Self::Maintain(_)
            ),
        }
    }
}

impl Job {
    /// Whether writes wait for it, so that it must not queue behind the other kind.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self.0,
            Work::Sync(..) | Work::Note(_) | Work::Recall(_) | Work::Pack(_)
        )
    }

    /// Whether its time counts towards the node's [lag](kedge_core::lag).
    pub fn syncs_log(&self) -> bool {
        matches!(self.0, Work::Sync(..))
    }

    /// Whether it is one of those whose results count only once all of them have ended.
    pub fn is_part_of_a_sync(&self) -> bool {
        matches!(self.0, Work::Sync(..) | Work::Note(_))
    }

    /// Whether it reads the whole store, so that a simulation can make it take as long as a large one does.
    pub fn opens_store(&self) -> bool {
        matches!(self.0, Work::Open { .. })
    }

    /// Whether it takes in a piece of a copy, so that a simulation can make that last as long as a large one does.
    pub fn takes_in_piece(&self) -> bool {
        matches!(self.0, Work::CatchUp(Task::Unpack(..)))
    }

    /// Whether it writes the sealed file of this name, so that a test can hold that up.
    pub fn keeps(&self, file: &str) -> bool {
        matches!(self.0, Work::Keep { name, .. } if name == file)
    }

    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Keep {
                disk,
                name,
                keys,
                encode,
                was_durable,
                is_worn,
                seed,
            } => {
                let bytes = Zeroizing::new(encode());
                let rng = &mut ChaCha20Rng::from_seed(*seed.expose());
                let result = match sealed_files::keep(&*disk, name, (&keys, &bytes), is_worn, rng) {
                    Ok(false) if !was_durable => disk.sync().map_err(DiskError::from),
                    kept => kept.map(drop),
                };
                Finished::Kept { name, result }
            }
            Work::Open {
                disk,
                keys,
                digest_key,
                seed,
                tuning,
                tolerate,
            } => Finished::Opened(
                Store::open_tolerating(disk.clone(), &keys, digest_key, &seed, tuning, tolerate)
                    .map(|store| {
                        let headers = store.stored_headers();
                        let blocks = headers
                            .iter()
                            .filter_map(|header| store.block(&header.head().hash))
                            .collect();
                        Opened {
                            disk: disk.clone(),
                            store: Box::new(store),
                            key_count: keys.len(),
                            blocks,
                        }
                    })
                    .map_err(|error| Unopened {
                        error,
                        highest_stored: kedge_store::highest_stored(&*disk, &keys).ok(),
                    }),
            ),
            Work::Reread(read) => {
                read();
                Finished::Reread
            }
            Work::Sync(job, note) => {
                let done = job.run();
                note.into_iter().for_each(|it| it.run());
                Finished::Synced(Some(done))
            }
            Work::Note(note) => {
                note.run();
                Finished::Synced(None)
            }
            Work::Maintain(job) => Finished::Maintained(job.run()),
            Work::Recall(job) => Finished::Recalled(job.run()),
            Work::Pack(batch) => Finished::Packed(Box::new(batch.pack())),
            Work::Tidy(tidying) => {
                tidying.run();
                Finished::Tidied
            }
            Work::CatchUp(task) => Finished::CatchUp(task.run()),
        })
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Job(..)")
    }
}

impl fmt::Debug for Done {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Done(..)")
    }
}

#[cfg(test)]
mod tests {
    use kedge_store::{find_sealed, write_sealed};
    use kedge_testkit::MemDisk;

    use super::*;

    #[test]
    fn a_file_that_a_dead_process_renamed_is_made_durable_before_it_counts() {
        let (disk, key) = (MemDisk::new(), SecretKey::from_bytes([1; 32]));
        let mut rng = ChaCha20Rng::seed_from_u64(0);
        write_sealed(&*disk, "secret", &key, b"kept", &mut rng).unwrap();
        disk.rename("secret", "draft").unwrap();
        disk.sync().unwrap();
        disk.rename("draft", "secret").unwrap();
        let keep = Work::Keep {
            disk: disk.clone(),
            name: "secret",
            keys: vec![key.clone()],
            encode: Box::new(|| b"kept".to_vec()),
            was_durable: false,
            is_worn: false,
            seed: key.clone(),
        };
        Job(keep).run();
        disk.crash();
        let found = find_sealed(&*disk, ["secret"; 2], &[key]).unwrap();
        assert_eq!(found.opened().unwrap(), b"kept");
    }

    #[test]
    fn a_file_is_overwritten_only_if_one_of_our_keys_opens_it() {
        let [foreign, old, new] = [1, 2, 3].map(|byte| SecretKey::from_bytes([byte; 32]));
        let (disk, rng) = (MemDisk::new(), &mut ChaCha20Rng::seed_from_u64(0));
        write_sealed(&*disk, "secret", &foreign, b"theirs", rng).unwrap();
        let theirs = disk.contents().into_iter().next().unwrap().1;
        for keys in [vec![old.clone()], vec![old, new]] {
            sealed_files::keep(&*disk, "secret", (&keys, b"ours"), false, rng).unwrap();
            assert_eq!(disk.contents().len(), 2);
            assert!(disk.contents().into_iter().any(|it| it.1 == theirs));
        }
    }
}
