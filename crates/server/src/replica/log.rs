//! A replica's one file. The registry frames, encrypts and checks its contents.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{RecvTimeoutError, Sender, channel},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use kedge_core::ids::Nonce;
use kedge_folder::{Folder, Home, Identity, if_found};
use kedge_registry::{FoundLog, Store};
use tokio::sync::mpsc;

use super::input::Input;
use crate::process::FolderReplaced;

const LOG: &str = "registry.log";
/// One fixed name, so that crashes leave at most one stray file.
const DRAFT: &str = "registry.new";
/// Several times the largest state with what is appended to it. A host can plant a file of any size.
const MAX_BYTES: u64 = 1 << 30;
/// One that has no quorum writes nothing, and its volume may be what it waits for.
const IDLE_CHECK: Duration = Duration::from_secs(1);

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
pub(super) struct Writer(Sender<Store>);

impl Writer {
    /// `own` is the log that was read, if this replica's keys opened it.
    pub(super) fn start(
        data: Arc<Home>,
        own: Option<Vec<u8>>,
        judge: Judge,
        done: mpsc::Sender<Input>,
    ) -> io::Result<Self> {
        // The registry has one write outstanding at a time, which bounds this queue.
        let (stores, queue) = channel::<Store>();
        thread::Builder::new().name("log".into()).spawn(move || {
            let mut log = Log::new(data, own.unwrap_or_default(), judge);
            loop {
                let store = match queue.recv_timeout(IDLE_CHECK) {
                    Err(RecvTimeoutError::Disconnected) => return,
                    store => store.ok(),
                };
                let again = |log: &mut Log| match &store {
                    Some(store) if store.replace => log.write(true, &store.bytes),
                    _ => log.stay_in_place(log.records.len()),
                };
                let mut written = match &store {
                    Some(store) => log.write(store.replace, &store.bytes),
                    None => again(&mut log),
                };
                while written.as_ref().is_err_and(|it| it.is::<RivalLog>()) {
                    thread::sleep(IDLE_CHECK);
                    written = again(&mut log);
                }
                if let Some(written) = written.map(|()| store.map(|it| it.ticket)).transpose() {
                    let _ = done.blocking_send(Input::Stored(written));
                }
            }
        })?;
        Ok(Self(stores))
    }

    pub(super) fn write(&self, store: Store) {
        let _ = self.0.send(store);
    }
}

/// Takes a log that was found, and this replica's own.
type Judge = Box<dyn Fn(&[u8], &[u8]) -> FoundLog + Send>;

#[derive(Debug, thiserror::Error)]
#[error(
    "stores nothing more, since its data directory now has the log of another history. To go on from that one, \
     restart it. To keep the one that it began on, take that volume off again here and at the key nodes, \
     and then restart those"
)]
struct RivalLog;

struct Log {
    data: Arc<Home>,
    file: Option<File>,
    /// All that the file is to hold, in case it is replaced. At first, the log that was read.
    records: Vec<u8>,
    /// Where the zeros after them end.
    size: u64,
    judge: Judge,
    /// The last other file that was judged, and its length.
    judged: Option<(Identity, u64)>,
    /// On that one, if it has other bytes than this process has read or written.
    verdict: Option<FoundLog>,
}

/// Enough to take in a record's tag, which no two files share.
const END_BYTES: usize = 64;
/// A sync takes one more turn at the disk if the file has grown, so small records overwrite zeros.
/// To a reader, those end the log as a torn record would.
const SPARE_BYTES: usize = 256 << 10;
const SMALL_BYTES: usize = SPARE_BYTES / 32;

impl Log {
    fn new(data: Arc<Home>, records: Vec<u8>, judge: Judge) -> Self {
        Self {
            data,
            file: None,
            records,
            size: 0,
            judge,
            judged: None,
            verdict: None,
        }
    }

    fn write(&mut self, replace: bool, bytes: &[u8]) -> Result<()> {
        let before = self.records.len();
        let written = match replace {
            true => self.replace(bytes),
            false => {
                (self.append(bytes).map_err(Into::into)).and_then(|()| self.stay_in_place(before))
            }
        };
        written.with_context(|| {
            let data = self.data.path().display();
            format!(
                "cannot write the log in {data}; free space there or replace the disk, then restart"
            )
        })
    }

    /// Writes the log again if a start would not find it up to `end`.
    fn stay_in_place(&mut self, end: usize) -> Result<()> {
        let outcome = match self.file {
            None => (self.data.present().map_err(Into::into))
                .and_then(|it| self.judge_log_in(&it).map(drop)),
            // † A volume that is mounted late hides the file, and a start would find none of this.
            Some(_) if self.is_in_place(end) => Ok(()),
            Some(_) => self.replace(&self.records.clone()).inspect(|()| {
                tracing::warn!("its log was removed or replaced, so it has written it again")
            }),
        };
        match outcome {
            // Its volume may be away for a moment. The old file has the write, and the next one tries again.
            Err(error) if !error.is::<FolderReplaced>() && !error.is::<RivalLog>() => Ok(()),
            outcome => outcome,
        }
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
            let named = self.data.present()?.file(LOG)?;
            if Identity::of(&named)? != Identity::of(ours)? {
                return Ok(false);
            }
            let last = &self.records[end.saturating_sub(END_BYTES)..end];
            let mut found = vec![0; last.len()];
            named.read_exact_at(&mut found, (end - last.len()) as u64)?;
            Ok(found == last)
        };
        // Other errors, such as too many open files, say nothing about it.
        (self.file.iter()).all(|it| if_found(check(it)).map_or(true, |it| it == Some(true)))
    }

    fn replace(&mut self, bytes: &[u8]) -> Result<()> {
        let folder = self.data.made()?;
        let is_strange = self.judge_log_in(&folder)?;
        self.data.settle_in(&folder)?;
        let mut file = folder.create(DRAFT)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        // † It may be damaged, or it may be a backup that someone has just put here.
        if is_strange {
            let aside = format!("{LOG}.unreadable-{:.8}", Nonce::random(&mut rand::rng()));
            folder.rename(LOG, &aside)?;
            tracing::warn!("keeps a log that it has not opened as {aside}");
        }
        folder.rename(DRAFT, LOG)?;
        folder.sync()?;
        (self.file, self.records, self.size) = (Some(file), bytes.to_vec(), 0);
        self.judged = None;
        Ok(())
    }

    /// Returns whether the log there is worth keeping aside. It fails if that may be the one to go on from.
    fn judge_log_in(&mut self, folder: &Folder) -> Result<bool> {
        let Some(named) = if_found(folder.file(LOG))? else {
            return Ok(false);
        };
        let identity = Identity::of(&named)?;
        let is_own = |ours| Identity::of(ours).is_ok_and(|it| it == identity);
        let seen = Some((identity, named.metadata()?.len()));
        if self.file.as_ref().is_some_and(is_own) && self.is_in_place(self.records.len()) {
            return Ok(false);
        } else if self.judged == seen {
            return self.heed_verdict();
        }
        let mut found = Vec::new();
        // What follows a bad sector is lost to a start too.
        if let Err(error) = named.take(MAX_BYTES).read_to_end(&mut found)
            && found.is_empty()
        {
            return Err(error.into());
        }
        let end = found.iter().rposition(|it| *it != 0).map_or(0, |it| it + 1);
        let is_strange = !self.records.starts_with(&found[..end]);
        // † One that began on an old log, as the others may have, must not put that in the true one's place.
        let verdict = is_strange.then(|| (self.judge)(&found, &self.records));
        if verdict == Some(FoundLog::Rival) && self.file.is_some() {
            tracing::error!("{RivalLog}");
        }
        (self.judged, self.verdict) = (seen, verdict);
        self.heed_verdict()
    }

    fn heed_verdict(&self) -> Result<bool> {
        match self.verdict {
            // † Either may be the true one. One that has not written yet has vouched for neither.
            Some(FoundLog::Rival) if self.file.is_some() => Err(RivalLog.into()),
            Some(FoundLog::Rival | FoundLog::Later) => Err(FolderReplaced.into()),
            verdict => Ok(verdict.is_some()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn begin(data: &Path) -> Log {
        let judge = Box::new(|found: &[u8], _: &[u8]| match found {
            b"old, and later" => FoundLog::Later,
            b"rival" => FoundLog::Rival,
            _ => FoundLog::NothingNew,
        });
        Log::new(Arc::new(Home::new(data.into())), Vec::new(), judge)
    }

    #[test]
    fn no_link_is_read_or_written_through() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        fs::write(&key, "private").unwrap();
        for name in [LOG, DRAFT] {
            std::os::unix::fs::symlink(&key, folder.path().join(name)).unwrap();
        }
        assert_eq!(read(folder.path()).unwrap(), b"");
        let mut log = begin(folder.path());
        log.write(true, b"ours").unwrap();
        assert_eq!(fs::read(key).unwrap(), b"private");
    }

    #[test]
    fn appends_follow_the_last_replacement_even_after_a_crash_left_a_draft() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("missing/data");
        assert_eq!(read(&data).unwrap(), b"");
        let mut log = begin(&data);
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
            let mut log = begin(&data);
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
        let mut log = begin(&data);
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

    /// One that began on an old log, and whose volume then came.
    fn under_a_late_mount(data: &Path, volume: &str, has_written: bool) -> Log {
        fs::write(log_path(data), "old").unwrap();
        let mut log = begin(data);
        log.records = b"old".into();
        if has_written {
            log.write(true, b"ours").unwrap();
        }
        fs::remove_file(log_path(data)).unwrap();
        fs::write(log_path(data), volume).unwrap();
        log
    }

    #[test]
    fn a_later_log_keeps_its_name_and_no_write_counts_beside_it() {
        type Step = fn(&mut Log) -> Result<()>;
        let steps: [(bool, Step); 5] = [
            (true, |log| log.write(false, b"+1")),
            (true, |log| log.write(true, b"snapshot")),
            (false, |log| log.write(true, b"first")),
            (true, |log| log.stay_in_place(0)),
            (false, |log| log.stay_in_place(0)),
        ];
        for (has_written, step) in steps {
            let folder = tempfile::tempdir().unwrap();
            let mut log = under_a_late_mount(folder.path(), "old, and later", has_written);
            assert!(step(&mut log).unwrap_err().is::<FolderReplaced>());
            assert_eq!(read(folder.path()).unwrap(), b"old, and later");
            assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
        }
    }

    #[test]
    fn beside_a_rival_log_a_replica_neither_writes_nor_starts_again() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = under_a_late_mount(folder.path(), "rival", true);
        for replace in [false, true] {
            assert!(log.write(replace, b"+1").unwrap_err().is::<RivalLog>());
        }
        assert_eq!(read(folder.path()).unwrap(), b"rival");
        fs::remove_file(log_path(folder.path())).unwrap();
        log.stay_in_place(0).unwrap();
        assert!(read(folder.path()).unwrap().starts_with(b"ours+1"));
    }

    #[test]
    fn a_replica_that_began_on_an_old_log_writes_to_a_late_volume_that_has_nothing_later() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = under_a_late_mount(folder.path(), "the volume's", true);
        log.write(false, b"+1").unwrap();
        assert!(read(folder.path()).unwrap().starts_with(b"ours+1"));
    }

    #[test]
    fn a_log_that_this_process_neither_opened_nor_wrote_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let mut log = begin(folder.path());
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
