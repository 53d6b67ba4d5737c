//! Starts, pauses, slows and kills child processes, and makes sure that none outlives the lab.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A process group whose leader kills the whole group when the lab's end of a pipe closes, however the lab ends.
pub struct Group(Child);

/// A child that is killed when dropped. It is reaped only then, so its id cannot come to mean another process.
pub struct Process {
    child: Child,
    paused: bool,
    slower: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

/// A child that takes and answers lines of JSON.
pub struct Helper {
    pub process: Process,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub peak_resident_bytes: u64,
}

/// What a process holds now.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    pub files: usize,
    pub resident_bytes: u64,
}

/// How long a slowed process runs between stops.
const SLICE: Duration = Duration::from_millis(1);

impl Group {
    pub fn new() -> Result<Self> {
        // The kernel sends SIGHUP to an orphaned group that has a paused member.
        let mut leader = Command::new("sh");
        leader
            .args(["-c", "trap '' HUP; read line; kill -s KILL 0"])
            .process_group(0);
        let leader = leader
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn();
        Ok(Self(leader.context("cannot start sh")?))
    }

    pub fn spawn(&self, command: &mut Command) -> Result<Process> {
        let child = command.process_group(self.0.id() as i32).spawn();
        let child =
            child.with_context(|| format!("cannot start {}", command.get_program().display()))?;
        Ok(Process {
            child,
            paused: false,
            slower: None,
        })
    }

    pub fn spawn_helper(&self, command: &mut Command) -> Result<Helper> {
        let mut process = self.spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?;
        let pipes = process.child.stdin.take().zip(process.child.stdout.take());
        let (input, output) = pipes.context("the helper has no pipes")?;
        Ok(Helper {
            process,
            input,
            output: BufReader::new(output),
        })
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        _ = self.0.wait();
    }
}

impl Process {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn pause(&mut self) {
        self.stop_slowing();
        self.signal(Signal::STOP);
        self.paused = true;
    }

    pub fn is_paused(&self) -> bool {
        self.paused
    }

    /// Lets the process run for only one part in `factor` of the time.
    pub fn slow(&mut self, factor: u32) {
        self.resume();
        let pid = Pid::from_child(&self.child);
        let (stop, stopped) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            while stopped.recv_timeout(SLICE) == Err(mpsc::RecvTimeoutError::Timeout) {
                _ = kill_process(pid, Signal::STOP);
                std::thread::sleep(SLICE * factor.saturating_sub(1));
                _ = kill_process(pid, Signal::CONT);
            }
        });
        self.slower = Some((stop, thread));
    }

    /// Moves its threads to these cores. Those that they start will inherit them.
    pub fn confine(&self, cores: &CpuSet) {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.id()));
        for thread in threads.into_iter().flatten().flatten() {
            let id = thread.file_name().to_string_lossy().parse().ok();
            if let Some(id) = id.and_then(Pid::from_raw) {
                // This fails only if the thread is gone already.
                _ = sched_setaffinity(Some(id), cores);
            }
        }
    }

    /// Ends a pause or a slowdown.
    pub fn resume(&mut self) {
        self.stop_slowing();
        self.signal(Signal::CONT);
        self.paused = false;
    }

    pub fn signal(&self, signal: Signal) {
        // This fails only if the process is gone already.
        _ = kill_process(Pid::from_child(&self.child), signal);
    }

    /// Whether it has a handler for the signal yet.
    pub fn catches(&self, signal: Signal) -> bool {
        let mask =
            status_field(self.id(), "SigCgt:").and_then(|it| u64::from_str_radix(&it, 16).ok());
        mask.is_some_and(|mask| mask >> (signal.as_raw() - 1) & 1 == 1)
    }

    pub fn has_ended(&self) -> bool {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        !matches!(
            rustix::process::waitid(WaitId::Pid(Pid::from_child(&self.child)), peek),
            Ok(None)
        )
    }

    /// Kills the process unless it has ended, and says how it ended.
    pub fn end(mut self) -> Result<ExitStatus> {
        Ok(self.reap()?)
    }

    pub fn usage(&self) -> Usage {
        usage_of(self.id())
    }

    pub fn footprint(&self) -> Footprint {
        let files = std::fs::read_dir(format!("/proc/{}/fd", self.id()));
        Footprint {
            files: files.map_or(0, Iterator::count),
            resident_bytes: memory_bytes(self.id(), "VmRSS:"),
        }
    }

    fn stop_slowing(&mut self) {
        if let Some((stop, thread)) = self.slower.take() {
            drop(stop);
            _ = thread.join();
        }
    }

    fn reap(&mut self) -> std::io::Result<ExitStatus> {
        self.stop_slowing();
        self.child.kill()?;
        self.child.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.reap();
    }
}

impl Helper {
    pub fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.input
            .write_all(line.as_bytes())
            .context("a helper process has ended; its error is above")
    }

    pub fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        self.output.read_line(&mut line)?;
        serde_json::from_str(&line).context("a helper process has ended; its error is above")
    }
}

/// A helper's side of [`Helper::tell`]. `None` means that the lab has gone.
pub fn hear_from_lab<T: DeserializeOwned>() -> Result<Option<T>> {
    let line = std::io::stdin().lines().next().transpose()?;
    line.map(|line| {
        serde_json::from_str(&line).context("this command is only for the lab's own use")
    })
    .transpose()
}

/// A helper's side of [`Helper::hear`].
pub fn tell_lab(message: &impl Serialize) -> Result<()> {
    Ok(writeln!(
        std::io::stdout(),
        "{}",
        serde_json::to_string(message)?
    )?)
}

pub fn usage_of(pid: u32) -> Usage {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    // User and system time are fields 14 and 15; the name, field 2, may hold spaces.
    let after_name = stat
        .rsplit(')')
        .next()
        .unwrap_or_default()
        .split_whitespace();
    let ticks: u64 = after_name
        .skip(11)
        .take(2)
        .filter_map(|field| field.parse::<u64>().ok())
        .sum();
    Usage {
        cpu_s: ticks as f64 / rustix::param::clock_ticks_per_second() as f64,
        peak_resident_bytes: memory_bytes(pid, "VmHWM:"),
    }
}

fn memory_bytes(pid: u32, field: &str) -> u64 {
    let kib = status_field(pid, field).and_then(|it| it.parse().ok());
    kib.unwrap_or(0_u64) * 1024
}

fn status_field(pid: u32, field: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    line.split_whitespace().next().map(Into::into)
}

impl std::iter::Sum for Footprint {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, one| Self {
            files: sum.files + one.files,
            resident_bytes: sum.resident_bytes + one.resident_bytes,
        })
    }
}

/// Raises this process's limit on open files as far as allowed. Children inherit it.
pub fn raise_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    _ = rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
}

/// Finds a program beside this executable, or one folder up, where Cargo keeps it for a test.
pub fn find_program(name: &str) -> Result<PathBuf> {
    let own = std::env::current_exe()?;
    let found = own
        .ancestors()
        .skip(1)
        .take(2)
        .map(|folder| folder.join(name))
        .find(|path| path.is_file());
    found.with_context(|| {
        format!(
            "there is no `{name}` beside {}; run `cargo build --workspace`",
            own.display()
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paused_child_ends_with_its_group() {
        let group = Group::new().unwrap();
        let mut process = group.spawn(Command::new("sleep").arg("600")).unwrap();
        process.pause();
        assert!(!process.has_ended());
        drop(group);
        crate::wait::until("the child ends", || process.has_ended()).unwrap();
    }
}
