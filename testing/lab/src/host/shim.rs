//! Controls the library (`shim.c`) that is preloaded into a server: its clocks, a full or failing disk, and power loss.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};

use super::disk;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const WORD: usize = size_of::<i64>();
const SETTINGS_WORDS: usize = 7;
const ENTRY_WORDS: usize = 5;

/// One host's settings. They take effect at once, and outlast restarts of the server.
pub struct Shim {
    folder: PathBuf,
    control: File,
    in_use: usize,
    real_anchor: i64,
    fake_anchor: i64,
    rate_permille: i64,
    wall_offset: i64,
    disk_full: bool,
    disk_stalled: bool,
    reads_fail: bool,
    tracks_writes: bool,
}

impl Shim {
    /// Keeps its files in `folder`. Tracking writes costs two system calls each, and allows [`Shim::lose_unsynced`].
    pub fn new(folder: &Path, tracks_writes: bool) -> Result<Self> {
        fs::write(folder.join("shim.so"), LIBRARY)?;
        File::create(folder.join("shim.undo"))?;
        let control = File::create(folder.join("shim.control"))?;
        let mut shim = Self {
            folder: folder.into(),
            control,
            in_use: 0,
            real_anchor: 0,
            fake_anchor: 0,
            rate_permille: 1000,
            wall_offset: 0,
            disk_full: false,
            disk_stalled: false,
            reads_fail: false,
            tracks_writes,
        };
        shim.publish()?;
        Ok(shim)
    }

    pub fn preload(&self, command: &mut Command) {
        command.env("LD_PRELOAD", self.folder.join("shim.so"));
        command.env("KEDGE_LAB_CONTROL", self.folder.join("shim.control"));
        if self.tracks_writes {
            command.env("KEDGE_LAB_UNDO", self.folder.join("shim.undo"));
        }
    }

    /// Runs every clock at `rate` from now on: 0 freezes them, and 1 is normal. Lost time is not made up.
    pub fn set_clock_rate(&mut self, rate: f64) -> Result<()> {
        let now = clock_gettime(ClockId::Monotonic);
        let now = now.tv_sec * 1_000_000_000 + now.tv_nsec;
        self.fake_anchor += (now - self.real_anchor) / 1000 * self.rate_permille;
        self.real_anchor = now;
        self.rate_permille = (rate * 1000.0) as i64;
        self.publish()
    }

    /// Moves every clock, the monotonic ones too, by a positive or negative amount.
    pub fn jump_clocks(&mut self, seconds: f64) -> Result<()> {
        self.fake_anchor += (seconds * 1e9) as i64;
        self.publish()
    }

    /// Moves only the wall clock.
    pub fn skew_wall_clock(&mut self, seconds: f64) -> Result<()> {
        self.wall_offset += (seconds * 1e9) as i64;
        self.publish()
    }

    /// Runs the clocks at their normal rate, and sets the wall clock right.
    pub fn mend_clocks(&mut self) -> Result<()> {
        self.set_clock_rate(1.0)?;
        self.wall_offset = self.real_anchor - self.fake_anchor;
        self.publish()
    }

    /// While the disk is full, every write to a file fails with `ENOSPC`.
    pub fn set_disk_full(&mut self, full: bool) -> Result<()> {
        self.disk_full = full;
        self.publish()
    }

    /// While the disk is stalled, no sync returns.
    pub fn set_disk_stalled(&mut self, stalled: bool) -> Result<()> {
        self.disk_stalled = stalled;
        self.publish()
    }

    /// While reads fail, each `pread` of a file gives `EIO`.
    pub fn set_reads_fail(&mut self, fail: bool) -> Result<()> {
        self.reads_fail = fail;
        self.publish()
    }

    /// Undoes every write under `data` that no completed sync covers. The server must be dead.
    /// Creating, renaming and deleting files count as durable at once.
    pub fn lose_unsynced(&self, data: &Path) -> Result<()> {
        anyhow::ensure!(
            self.tracks_writes,
            "power loss needs a cluster that was started with `power_loss` set"
        );
        let log = fs::read(self.folder.join("shim.undo"))?;
        let unsynced = unsynced(&log);
        for path in disk::files(data) {
            let file = File::options().write(true).open(data.join(path))?;
            let metadata = file.metadata()?;
            let born = metadata
                .created()
                .ok()
                .and_then(|at| at.duration_since(UNIX_EPOCH).ok());
            let id = (
                metadata.ino() as i64,
                born.unwrap_or(Duration::ZERO).as_nanos() as i64,
            );
            for undo in unsynced.get(&id).into_iter().flatten().rev() {
                file.set_len(undo.size)?;
                file.write_all_at(undo.old_bytes, undo.offset)?;
            }
        }
        self.forget_writes()
    }

    /// Treats all writes so far as durable.
    pub fn forget_writes(&self) -> Result<()> {
        Ok(File::create(self.folder.join("shim.undo")).map(drop)?)
    }

    fn publish(&mut self) -> Result<()> {
        self.in_use ^= 1;
        let settings: [i64; SETTINGS_WORDS] = [
            self.real_anchor,
            self.fake_anchor,
            self.rate_permille,
            self.wall_offset,
            self.disk_full.into(),
            self.disk_stalled.into(),
            self.reads_fail.into(),
        ];
        let slot = (1 + self.in_use * SETTINGS_WORDS) * WORD;
        self.control
            .write_all_at(settings.map(i64::to_ne_bytes).as_flattened(), slot as u64)?;
        self.control
            .write_all_at(&(self.in_use as i64).to_ne_bytes(), 0)
            .context("cannot change the host's settings")
    }
}

struct Undo<'a> {
    position: usize,
    size: u64,
    offset: u64,
    old_bytes: &'a [u8],
}

/// The writes that no sync covers, by inode and birth time. An entry cut short by the kill preceded no write.
fn unsynced(log: &[u8]) -> HashMap<(i64, i64), Vec<Undo<'_>>> {
    let mut files: HashMap<_, Vec<Undo>> = HashMap::new();
    let mut rest = log;
    while let Some((entry, after)) = rest.split_first_chunk::<{ ENTRY_WORDS * WORD }>() {
        let [inode, born, size, offset, saved] =
            std::array::from_fn(|word| i64::from_ne_bytes(entry.as_chunks().0[word]));
        let Some((old_bytes, after)) = after.split_at_checked(saved as usize) else {
            break;
        };
        let undos = files.entry((inode, born)).or_default();
        match u64::try_from(size) {
            Ok(size) => undos.push(Undo {
                position: log.len() - rest.len(),
                size,
                offset: offset as u64,
                old_bytes,
            }),
            Err(_) => undos.retain(|undo| undo.position >= offset as usize),
        }
        rest = after;
    }
    files
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    use super::*;

    /// Runs Python under the shim, and evaluates one line of it for each call.
    fn python(shim: &Shim, folder: &Path) -> impl FnMut(&str) -> String + use<> {
        const SCRIPT: &str = "import os, sys, time\nfor line in sys.stdin:\n try: print(eval(line), flush=True)\n \
                              except OSError as error: print(error.errno, flush=True)";
        let mut command = Command::new("python3");
        shim.preload(
            command
                .args(["-c", SCRIPT])
                .current_dir(folder)
                .stdin(Stdio::piped())
                .stdout(Stdio::piped()),
        );
        let mut child = command.spawn().unwrap();
        let (mut input, output) = (child.stdin.take().unwrap(), child.stdout.take().unwrap());
        std::thread::spawn(move || child.wait());
        let mut lines = BufReader::new(output).lines();
        move |line| {
            writeln!(input, "{line}").unwrap();
            lines.next().unwrap().unwrap()
        }
    }

    #[test]
    fn clocks_freeze_jump_and_skew_under_a_running_process() {
        let folder = tempfile::tempdir().unwrap();
        let mut shim = Shim::new(folder.path(), false).unwrap();
        let mut eval = python(&shim, folder.path());
        let mut clocks =
            || ["time.monotonic()", "time.time()"].map(|clock| eval(clock).parse::<f64>().unwrap());
        let before = clocks();
        shim.set_clock_rate(0.0).unwrap();
        let frozen = clocks();
        assert!(frozen[0] >= before[0] - 1e-5);
        std::thread::sleep(Duration::from_millis(20));
        assert_eq!(clocks()[0], frozen[0]);
        shim.jump_clocks(100.0).unwrap();
        shim.skew_wall_clock(-3600.0).unwrap();
        let moved = clocks();
        assert_eq!(
            [
                (moved[0] - frozen[0]).round(),
                (moved[1] - frozen[1]).round()
            ],
            [100.0, -3500.0]
        );
    }

    #[test]
    fn power_loss_keeps_only_synced_bytes_and_a_full_disk_takes_none() {
        let (host, data) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut shim = Shim::new(host.path(), true).unwrap();
        let mut eval = python(&shim, data.path());
        let fd = eval("os.open('file', os.O_WRONLY | os.O_CREAT)");
        eval(&format!("os.write({fd}, b'synced'), os.fdatasync({fd})"));
        eval(&format!(
            "os.write({fd}, b' tail'), os.pwrite({fd}, b'XX', 1), os.ftruncate({fd}, 4)"
        ));
        shim.set_disk_full(true).unwrap();
        assert_eq!(eval(&format!("os.write({fd}, b'more')")), "28");
        assert_eq!(fs::read(data.path().join("file")).unwrap(), b"sXXc");
        shim.lose_unsynced(data.path()).unwrap();
        assert_eq!(fs::read(data.path().join("file")).unwrap(), b"synced");
    }
}
