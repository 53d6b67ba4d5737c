//! Tells a service of its new files, by a signal and a command, until each has worked.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use kedge_client::{files, surroundings::uptime};
use kedge_core::ids::Hash;
use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::{Pid, Signal, kill_process, kill_process_group, test_kill_process},
};
use tokio::{
    process::{Child, Command},
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::volume::Untold;

const COMMAND_LIMIT: Duration = Duration::from_secs(60);
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Some file systems keep dates in steps of 2 s.
const DATE_SLACK: Duration = Duration::from_secs(3);

pub(crate) struct Service {
    /// With the file that holds its process id.
    pub signal: Option<(Signal, PathBuf)>,
    /// For `sh -c`.
    pub command: Option<String>,
    /// The last process that was found to be the service, and its start. A step of the clock changes nothing for that.
    pub known: Mutex<Option<(Pid, Duration)>>,
}

/// What a version is to a service.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Novelty {
    /// Also if a file was only put back, or a command that removes one would never rest.
    Known,
    /// The service may not run yet.
    First {
        replaced_files: bool,
    },
    Change,
}

/// Ends all that a command has started, unless the command ended by itself.
struct Group(Child);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id().and_then(|it| Pid::from_raw(it as i32)) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

impl Service {
    /// The same after its agent's restart.
    pub fn name(&self) -> String {
        let absolute = |path: &PathBuf| std::path::absolute(path).unwrap_or_else(|_| path.clone());
        let pid_file = self.signal.as_ref().map(|it| absolute(&it.1));
        let pid_file = pid_file.as_ref().map(|it| it.to_string_lossy());
        // A command may name files by relative paths too.
        let directory = absolute(&".".into());
        let command = (self.command.as_ref()).map(|it| (it, directory.to_string_lossy()));
        format!("{:.16}", Hash::of("kedge service", &(pid_file, command)))
    }

    /// `is_behind` hears after each try whether the service is left with secrets that have been replaced.
    pub async fn keep_told(
        self,
        mut news: mpsc::UnboundedReceiver<(Untold, Novelty)>,
        failed: impl Fn(),
        is_behind: impl Fn(bool),
    ) {
        let (mut untold, mut pause, name) = (BTreeMap::new(), FIRST_PAUSE, self.name());
        let (mut owes_signal, mut owes_command, mut behind) = (false, false, false);
        // The uptime of the last change whose signal found no process.
        let mut unheard_at = None;
        let has_failed = |result: Result<()>| {
            let warn = |error| {
                failed();
                tracing::warn!("cannot tell the service of its new secrets yet: {error:#}");
            };
            result.map_err(warn).is_err()
        };
        loop {
            let mut heard = Vec::new();
            tokio::select! {
                count = news.recv_many(&mut heard, usize::MAX) => {
                    if count == 0 {
                        return;
                    }
                    behind |= heard.iter().any(|(it, novelty)| self.has_older_than(it, *novelty));
                    if heard.iter().any(|it| it.1 != Novelty::Known) {
                        (owes_signal, owes_command, pause) = (true, true, FIRST_PAUSE);
                    }
                    // A restart must not make the agent ready for the length of a try.
                    if heard.iter().any(|it| matches!(it.1, Novelty::First { .. })) {
                        is_behind(behind);
                    }
                    untold.extend(heard.into_iter().map(|(it, _)| (it.folder.clone(), it)));
                }
                () = sleep(pause), if owes_signal || owes_command => {
                    pause = (2 * pause).min(LONGEST_PAUSE);
                }
                // A service may read its files before it writes its process id.
                () = sleep(FIRST_PAUSE), if self.signal.is_some() && !owes_signal && !owes_command => {
                    if let Some(start) = self.start() {
                        owes_signal = unheard_at.take() >= Some(start);
                        behind = owes_signal;
                    }
                }
            }
            if owes_signal {
                let sent = self.send_signal();
                if let (Ok(is_heard), true) = (&sent, behind) {
                    unheard_at = (!is_heard).then(uptime);
                }
                owes_signal = has_failed(sent.map(drop));
            }
            if let Some(line) = self.command.as_ref().filter(|_| owes_command) {
                owes_command = has_failed(run(line, COMMAND_LIMIT).await);
            } else {
                owes_command = false;
            }
            if !owes_signal && !owes_command {
                std::mem::take(&mut untold)
                    .into_values()
                    .for_each(|it| it.told(&name));
                behind = false;
            }
            if behind {
                untold.values().for_each(|it| it.note_failure(&name));
            }
            is_behind(behind);
        }
    }

    /// Whether it runs with older files, as far as can be told.
    fn has_older_than(&self, files: &Untold, novelty: Novelty) -> bool {
        let could_have = match novelty {
            Novelty::Known => return false,
            Novelty::Change => return true,
            Novelty::First { replaced_files } => replaced_files || files.is_change_to(&self.name()),
        };
        let runs = |pid| test_kill_process(pid) != Err(Errno::SRCH);
        match &self.signal {
            // † Nothing shows that it has yet to start, so it may be running with the old files.
            None => could_have || files.has_failed(&self.name()),
            Some((_, file)) => could_have && process_in(file).is_ok_and(runs),
        }
    }

    /// Returns false if the service is not running. It will find the new files when it starts.
    fn send_signal(&self) -> Result<bool> {
        let Some((signal, file)) = &self.signal else {
            return Ok(true);
        };
        if !file.try_exists()? {
            return Ok(false);
        }
        match kill_process(self.process(file)?, *signal) {
            Err(Errno::SRCH) => {
                tracing::warn!("the process in {file:?} is gone, so it gets no signal");
                Ok(false)
            }
            sent => sent.map(|()| true).context("its process is another user's"),
        }
    }

    fn start(&self) -> Option<Duration> {
        start_of(self.process(&self.signal.as_ref()?.1).ok()?)
    }

    /// A file that is older than its process was left behind, as by a reboot, and the number is now another's.
    /// A step of the clock can look the same, so this is an error, and the service does not count as told.
    fn process(&self, file: &Path) -> Result<Pid> {
        let (written, pid) = (
            file.metadata().and_then(|it| it.modified()),
            process_in(file)?,
        );
        // A container's first process always has its number, so that file may be a part of its image.
        let Some(start) = start_of(pid).filter(|_| !pid.is_init()) else {
            return Ok(pid);
        };
        let began = SystemTime::now() - uptime().saturating_sub(start);
        let mut known = self.known.lock();
        ensure!(
            *known == Some((pid, start)) || began <= written? + DATE_SLACK,
            "{file:?} is older than the process that it names, which gets no signal; if that is the service, touch the file"
        );
        *known = Some((pid, start));
        Ok(pid)
    }
}

/// The uptime at which it began: field 22 of proc_pid_stat(5), in hundredths of a second.
fn start_of(pid: Pid) -> Option<Duration> {
    let stat = std::fs::read(format!("/proc/{}/stat", pid.as_raw_pid())).ok()?;
    let stat = String::from_utf8_lossy(&stat);
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    let ticks: u64 = fields.nth(19)?.parse().ok()?;
    Some(Duration::from_millis(10 * ticks))
}

async fn run(line: &str, limit: Duration) -> Result<()> {
    let mut command = Command::new("sh");
    command.args(["-c", line]).stdin(Stdio::null());
    let mut group = Group(command.process_group(0).spawn()?);
    let ended: io::Result<_> =
        (timeout(limit, group.0.wait()).await).context("--on-change ran for over 60 s")?;
    let status = ended?;
    ensure!(status.success(), "--on-change ended with {status}");
    Ok(())
}

/// Zero and negative numbers would name whole groups of processes.
fn process_in(file: &Path) -> Result<Pid> {
    let text = files::read_text(file)?;
    let number = text
        .split_whitespace()
        .next()
        .and_then(|it| it.parse().ok());
    let pid = number.filter(|it| *it > 0).and_then(Pid::from_raw);
    pid.with_context(|| format!("{file:?} does not start with a process id"))
}

#[tokio::test]
async fn a_command_that_is_given_up_takes_its_programs_along() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("pid");
    let line = format!("sleep 600 & echo $! >'{}'; wait", file.display());
    let started = async {
        loop {
            match process_in(&file) {
                Ok(pid) => break pid.as_raw_pid(),
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    let pid = tokio::select! {
        ended = run(&line, Duration::MAX) => panic!("{ended:?}"),
        pid = started => pid,
    };
    let is_running =
        || std::fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| !it.is_empty());
    let gone = async {
        while is_running() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(COMMAND_LIMIT, gone).await.unwrap();
}
