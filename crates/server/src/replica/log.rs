//! A replica's one file. The registry frames, encrypts and checks its contents.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result};
use kedge_core::ids::Nonce;
use kedge_folder::{Folder, if_found};
use kedge_registry::Store;
use kedge_store::make_folder;
use tokio::sync::mpsc;

use super::input::Input;

const LOG: &str = "registry.log";
/// One fixed name, so that crashes leave at most one stray file.
const DRAFT: &str = "registry.new";
/// Several times the largest state with what is appended to it. A host can plant a file of any size.
const MAX_BYTES: u64 = 1 << 30;

pub fn log_path(data: &Path) -> PathBuf {
    data.join(LOG)
}

/// Empty if there is no log.
pub(super) fn read(data: &Path) -> Result<Vec<u8>> {
    let log = if_found(Folder::open(data).and_then(|folder| folder.read(LOG, MAX_BYTES)));
    let log = log.with_context(|| format!("cannot read {}", log_path(data).display()))?;
    Ok(log.unwrap_or_default())
}

/// A thread that writes and syncs, so that confirms never wait for the disk.
pub(super) struct Writer(mpsc::UnboundedSender<Store>);

impl Writer {
    /// `own` is the log that was read, if this replica's keys opened it.
    pub(super) fn start(
        data: PathBuf,
        own: Option<Vec<u8>>,
        done: mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        // The registry has one write outstanding at a time, which bounds this queue.
        let (stores, mut queue) = mpsc::unbounded_channel::<Store>();
        let start = own.map_or_else(Vec::new, |log| start_of(&log));
        thread::Builder::new().name("log".into()).spawn(move || {
            let mut log = Log::new(data, start);
            while let Some(store) = queue.blocking_recv() {
                let written = log.write(store.replace, &store.bytes).with_context(|| {
                    let data = log.data.display();
                    format!("cannot write the log in {data}; free space there or replace the disk, then restart")
                });
                let _ = done.blocking_send(Input::Stored(written.map(|()| store.ticket)));
            }
        })?;
        Ok(Self(stores))
    }

    pub(super) fn write(&self, store: Store) {
        let _ = self.0.send(store);
    }
}

struct Log {
    data: PathBuf,
    file: Option<File>,
    /// All that the file is to hold, in case it is replaced.
    records: Vec<u8>,
    /// Where the zeros after them end.
    size: u64,
    /// The first bytes of the last file that this process opened or began.
    start: Vec<u8>,
    began_on_a_log: bool,
}

/// Enough to take in the salt, which no two files share.
const START_BYTES: usize = 64;
/// A sync takes one more turn at the disk if the file has grown, so small records overwrite zeros.
/// To a reader, those end the log as a torn record would.
const SPARE_BYTES: usize = 256 << 10;
const SMALL_BYTES: usize = SPARE_BYTES / 32;

fn start_of(log: &[u8]) -> Vec<u8> {
    log[..log.len().min(START_BYTES)].to_vec()
}

/// Empty if there is no log.
fn start_in(folder: &Folder) -> io::Result<Vec<u8>> {
    let mut found = Vec::new();
    if let Some(file) = if_found(folder.file(LOG))? {
        file.take(START_BYTES as u64).read_to_end(&mut found)?;
    }
    Ok(found)
}

impl Log {
    fn new(data: PathBuf, start: Vec<u8>) -> Self {
        Self {
            data,
            file: None,
            records: Vec::new(),
            size: 0,
            began_on_a_log: !start.is_empty(),
            start,
        }
    }

    fn write(&mut self, replace: bool, bytes: &[u8]) -> io::Result<()> {
        if replace {
            self.records = bytes.to_vec();
        } else {
            let before = self.records.len();
            self.append(bytes)?;
            // † A volume that is mounted late hides the file, and a start would find none of this.
            if self.is_in_place(before) || self.must_leave_the_other() {
                return Ok(());
            }
        }
        match self.replace(&self.records) {
            Ok(file) => self.file = Some(file),
            // Its volume may be away for a moment. The old file has the write, and the next one tries again.
            Err(_) if !replace => return Ok(()),
            Err(error) => return Err(error),
        }
        if !replace {
            tracing::warn!("its log was removed or replaced, so it has written it again");
        }
        (self.start, self.size) = (start_of(&self.records), 0);
        Ok(())
    }

    /// One that began on an old log, as the others may have, can't tell that a log which comes later is not the true one.
    fn must_leave_the_other(&self) -> bool {
        let found = || Folder::open(&self.data).and_then(|it| start_in(&it));
        self.began_on_a_log && found().is_ok_and(|it| self.is_strange(&it))
    }

    fn is_strange(&self, start: &[u8]) -> bool {
        !start.is_empty() && (self.start.is_empty() || !start.starts_with(&self.start))
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = self
            .file
            .as_ref()
            .expect("a process's first write replaces");
        file.write_all_at(bytes, self.records.len() as u64)?;
        self.records.extend_from_slice(bytes);
        let end = self.records.len() as u64;
        if end > self.size && bytes.len() <= SMALL_BYTES {
            // A disk that is too full for these may still have room for records.
            let _ = file.write_all_at(&vec![0; SPARE_BYTES], end);
            self.size = end + SPARE_BYTES as u64;
        }
        file.sync_data()
    }

    /// False if the log's name is gone or is another file's, or an older copy was written over what ends at `end`.
    fn is_in_place(&self, end: usize) -> bool {
        let check = |ours: &File| -> io::Result<bool> {
            let named = Folder::open(&self.data)?.file(LOG)?;
            let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
            if identity(&named)? != identity(ours)? {
                return Ok(false);
            }
            let last = &self.records[end.saturating_sub(START_BYTES)..end];
            let mut found = vec![0; last.len()];
            named.read_exact_at(&mut found, (end - last.len()) as u64)?;
            Ok(found == last)
        };
        // Other errors, such as too many open files, say nothing about it.
        (self.file.iter()).all(|it| if_found(check(it)).map_or(true, |it| it == Some(true)))
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<File> {
        make_folder(&self.data)?;
        let folder = Folder::open(&self.data)?;
        let mut file = folder.create(DRAFT)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        self.spare_a_strange_log(&folder)?;
        folder.rename(DRAFT, LOG)?;
        folder.sync()?;
        Ok(file)
    }

    fn spare_a_strange_log(&self, folder: &Folder) -> io::Result<()> {
        // † It may be damaged, or it may be a backup that someone has just put here.
        if self.is_strange(&start_in(folder)?) {
            let aside = format!("{LOG}.unreadable-{:.8}", Nonce::random(&mut rand::rng()));
            folder.rename(LOG, &aside)?;
            tracing::warn!("keeps a log that it has not opened as {aside}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn no_link_is_read_or_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        fs::write(&key, "private").unwrap();
        for name in [LOG, DRAFT] {
            std::os::unix::fs::symlink(&key, folder.path().join(name)).unwrap();
        }
        assert_eq!(read(folder.path()).unwrap(), b"");
        let mut log = Log::new(folder.path().into(), Vec::new());
        log.write(true, b"ours").unwrap();
        assert_eq!(fs::read(key).unwrap(), b"private");
    }

    #[test]
    fn appends_follow_the_last_replacement_even_after_a_crash_left_a_draft() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("missing/data");
        assert_eq!(read(&data).unwrap(), b"");
        let mut log = Log::new(data.clone(), Vec::new());
        log.write(true, b"first").unwrap();
        log.write(false, b"+1").unwrap();
        log.write(false, b"+2").unwrap();
        let padded = |records: &[u8], zeros| [records, &vec![0; zeros]].concat();
        assert_eq!(read(&data).unwrap(), padded(b"first+1+2", SPARE_BYTES - 2));

        fs::write(log_path(&data).with_extension("new"), b"a long, torn draft").unwrap();
        log.write(true, b"second").unwrap();
        log.write(false, b"+2").unwrap();
        assert_eq!(read(&data).unwrap(), padded(b"second+2", SPARE_BYTES));
        assert_eq!(fs::read_dir(&data).unwrap().count(), 1);
    }

    #[test]
    fn a_log_that_is_hidden_removed_or_overwritten_is_written_again() {
        let harms: [fn(&Path, &[u8]); 3] = [
            |data, old| {
                fs::rename(data, data.with_file_name("hidden")).unwrap();
                fs::create_dir(data).unwrap();
                fs::write(log_path(data), old).unwrap();
            },
            |data, _| fs::remove_dir_all(data).unwrap(),
            |data, old| fs::write(log_path(data), old).unwrap(),
        ];
        for harm in harms {
            let folder = tempfile::tempdir().unwrap();
            let data = folder.path().join("data");
            let mut log = Log::new(data.clone(), Vec::new());
            log.write(true, b"first").unwrap();
            let old = read(&data).unwrap();
            log.write(false, b"+1").unwrap();
            harm(&data, &old);
            log.write(false, b"+2").unwrap();
            log.write(false, b"+3").unwrap();
            assert!(read(&data).unwrap().starts_with(b"first+1+2+3"));
        }
    }

    #[test]
    fn a_volume_that_is_away_for_a_moment_fails_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let [data, away] = ["data", "away"].map(|it| folder.path().join(it));
        let mut log = Log::new(data.clone(), Vec::new());
        log.write(true, b"first").unwrap();
        fs::rename(&data, &away).unwrap();
        // Nothing can be made under the draft's name there.
        fs::create_dir_all(data.join(DRAFT).join("full")).unwrap();
        log.write(false, b"+1").unwrap();
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&away, &data).unwrap();
        log.write(false, b"+2").unwrap();
        assert!(read(&data).unwrap().starts_with(b"first+1+2"));
    }

    /// The log of one that began on an old log, and whose volume then came.
    fn after_a_late_mount() -> Vec<u8> {
        let folder = tempfile::tempdir().unwrap();
        fs::write(log_path(folder.path()), "old").unwrap();
        let mut log = Log::new(folder.path().into(), b"old".into());
        log.write(true, b"ours").unwrap();
        fs::remove_file(log_path(folder.path())).unwrap();
        fs::write(log_path(folder.path()), "the volume's").unwrap();
        log.write(false, b"+1").unwrap();
        read(folder.path()).unwrap()
    }

    #[test]
    fn a_log_that_may_be_the_later_one_keeps_its_name() {
        assert_eq!(after_a_late_mount(), b"the volume's");
    }

    /// A known issue: see the README.
    #[test]
    #[should_panic(expected = "a start would not find it")]
    fn known_issue_a_replica_that_began_on_an_old_log_writes_to_it_under_a_late_mount() {
        assert!(
            after_a_late_mount().starts_with(b"ours+1"),
            "a start would not find it"
        );
    }

    #[test]
    fn a_log_that_this_process_neither_opened_nor_wrote_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = Log::new(folder.path().into(), Vec::new());
        for strange in ["at the start", "while it runs"] {
            fs::write(log_path(folder.path()), strange).unwrap();
            log.write(true, b"ours").unwrap();
        }
        let files = fs::read_dir(&folder).unwrap();
        let mut kept =
            Vec::from_iter(files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()));
        kept.sort();
        assert_eq!(kept, ["at the start", "ours", "while it runs"]);
    }
}
