//! The servers that `kedge dev` starts. They end with it, however it ends.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use kedge_core::ids::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use super::setup::{Layout, Server};
use crate::report::one_line;

/// All stop together, so nobody is left to hand over to, and nothing acknowledged needs a flush.
const GRACE: Duration = Duration::from_secs(1);

pub struct Processes(Vec<Process>);

pub struct Process {
    pub server: Server,
    child: Child,
    exit_told: bool,
}

impl Processes {
    pub fn start(layout: &Layout) -> Result<Self> {
        fs::create_dir_all(&layout.logs)?;
        let started = layout.servers.iter().map(Process::start);
        Ok(Self(started.collect::<Result<_>>()?))
    }

    pub fn of_role<'a>(&'a self, role: &'a str) -> impl Iterator<Item = &'a Process> {
        self.0.iter().filter(move |it| it.server.role == role)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Process)> {
        self.0.iter().filter_map(|it| Some((it.server.node?, it)))
    }

    /// Stops and forgets the nodes that are revoked.
    pub fn dismiss(&mut self, banned: &BTreeSet<NodeId>) {
        self.0
            .retain(|it| it.server.node.is_none_or(|id| !banned.contains(&id)));
    }

    /// Describes each process that has ended since the last call.
    pub fn newly_exited(&mut self) -> Vec<String> {
        self.0.iter_mut().filter_map(Process::tell_exit).collect()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for process in &mut self.0 {
            if process.is_running() {
                let _ = kill_process(Pid::from_child(&process.child), Signal::TERM);
            }
        }
        let deadline = Instant::now() + GRACE;
        while self.0.iter_mut().any(Process::is_running) && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl Process {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    fn start(server: &Server) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&server.log);
        let log = log.with_context(|| format!("cannot write {}", server.log.display()))?;
        let child = Command::new(&server.command[0])
            .args(&server.command[1..])
            .arg("--stop-with-stdin")
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {}", server.command[0]))?;
        Ok(Self {
            server: server.clone(),
            child,
            exit_told: false,
        })
    }

    fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    fn tell_exit(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        if std::mem::replace(&mut self.exit_told, true) {
            return None;
        }
        let Server {
            role, address, log, ..
        } = &self.server;
        let text = fs::read_to_string(log).unwrap_or_default();
        let last = one_line(text.lines().next_back().unwrap_or_default());
        Some(format!(
            "the {role} at {address} ended ({status}); {} ends with: {last}",
            log.display()
        ))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
