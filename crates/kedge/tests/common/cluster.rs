//! `kedge dev` in a temporary folder.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use rustix::process::Signal;
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;

use super::{Curl, KEDGE, Ran, Run, Running, kedge, wait_for, wait_until};

pub struct Cluster {
    pub manifest: Manifest,
    pub dev: Running,
    restarted: Vec<Running>,
    folder: TempDir,
    /// A lock that is held until every server has ended.
    pub turn: Option<File>,
}

/// `cluster.json`
#[derive(Debug, Clone, Default, Deserialize)]
pub struct Manifest {
    pub ca: PathBuf,
    pub admin: PathBuf,
    pub apps: BTreeMap<String, App>,
    pub authority: Authority,
    pub registry: Vec<Server>,
    pub nodes: Vec<Server>,
    #[serde(default)]
    pub witnesses: Vec<Server>,
}

#[derive(Debug, Clone, Default, Deserialize)]
pub struct Authority {
    pub pid: u32,
    pub command: Vec<String>,
}

#[derive(Debug, Clone, Deserialize)]
pub struct App {
    pub profile: PathBuf,
    pub pem: PathBuf,
}

#[derive(Debug, Clone, Deserialize)]
pub struct Server {
    /// Empty for a replica, like `url`.
    #[serde(default)]
    pub id: String,
    #[serde(default)]
    pub url: String,
    /// Only a witness has one.
    #[serde(default)]
    pub address: String,
    /// Only a node has one, with `--vault-ports`.
    pub vault_url: Option<String>,
    pub metrics: String,
    pub pid: u32,
    pub data: PathBuf,
    pub log: PathBuf,
    pub command: Vec<String>,
}

impl Cluster {
    /// Three nodes and three replicas, all serving.
    pub fn start() -> Self {
        Self::with(&["--nodes", "3"])
    }

    pub fn with(arguments: &[&str]) -> Self {
        Self::of_release_with(KEDGE.as_ref(), arguments)
    }

    /// Like [`Self::start`], made and run by another `kedge`.
    pub fn of_release(executable: &Path) -> Self {
        Self::of_release_with(executable, &["--nodes", "3"])
    }

    pub fn of_release_with(executable: &Path, arguments: &[&str]) -> Self {
        let mut cluster = Self::launch_as(executable, arguments);
        cluster.await_manifest();
        cluster
    }

    /// Does not wait.
    pub fn launch(arguments: &[&str]) -> Self {
        Self::launch_as(KEDGE.as_ref(), arguments)
    }

    fn launch_as(executable: &Path, arguments: &[&str]) -> Self {
        // The space shows up any path that is not quoted.
        let folder = TempDir::with_prefix("kedge test ").unwrap();
        Self {
            manifest: Manifest::default(),
            dev: run_dev(executable, folder.path(), arguments),
            restarted: Vec::new(),
            folder,
            turn: None,
        }
    }

    /// A path for the test's own files. `kedge dev` has `dev`, and prints to `dev.log`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `kedge` as the app `demo` or `other`.
    pub fn kedge(&self, app: &str) -> Command {
        kedge(&self.manifest.apps[app].profile)
    }

    /// Runs `kedge` as the admin, in the test's folder.
    pub fn admin(&self, arguments: &[&str]) -> Ran {
        let mut command = kedge(&self.manifest.admin);
        command.current_dir(&self.folder).args(arguments).run()
    }

    pub fn status(&self) -> Value {
        self.admin(&["status", "--json"]).json()
    }

    #[track_caller]
    pub fn await_safe(&self) {
        self.admin(&["status", "--wait", "2m"]).ok();
    }

    pub fn curl(&self, app: &str, node: usize) -> Curl {
        self.curl_with(&self.manifest.apps[app].pem, node)
    }

    pub fn curl_with(&self, pem: &Path, node: usize) -> Curl {
        Curl::new(&self.manifest.ca, pem, &self.manifest.nodes[node].url)
    }

    pub fn kill(&mut self, server: &Server) {
        self.stop(server, Signal::KILL);
    }

    pub fn stop(&mut self, server: &Server, how: Signal) {
        self.end(server.pid, how);
    }

    fn end(&mut self, pid: u32, how: Signal) {
        super::signal(pid, how);
        let gone = format!("/proc/{pid}");
        wait_until("a process to go", || {
            self.restarted.retain_mut(|it| it.exit().is_none());
            !Path::new(&gone).exists()
        });
    }

    /// Runs the server's command again, and notes its new process id in the manifest.
    pub fn restart(&mut self, server: &Server) {
        let mut command = Command::new(&server.command[0]);
        command.args(&server.command[1..]).arg("--stop-with-stdin");
        let running = Running::start(&mut command, &server.log);
        let mut all = self
            .manifest
            .nodes
            .iter_mut()
            .chain(&mut self.manifest.registry)
            .chain(&mut self.manifest.witnesses);
        all.find(|it| it.data == server.data).unwrap().pid = running.pid();
        self.restarted.push(running);
    }

    pub fn restart_authority_as(&mut self, executable: &Path) {
        self.end(self.manifest.authority.pid, Signal::TERM);
        self.start_authority_as(executable);
    }

    pub fn start_authority_as(&mut self, executable: &Path) {
        let mut command = Command::new(executable);
        let arguments = &self.manifest.authority.command[1..];
        command.args(arguments).arg("--stop-with-stdin");
        let running = Running::start(&mut command, &self.path("authority.log"));
        self.manifest.authority.pid = running.pid();
        self.restarted.push(running);
    }

    /// Kills all that still runs, and runs `kedge dev` from `executable` on the same folder.
    pub fn run_again(&mut self, executable: impl AsRef<Path>) {
        self.dev.stop(Signal::KILL);
        self.restarted.clear();
        let _ = fs::remove_file(self.path("dev/cluster.json"));
        self.dev = run_dev(executable.as_ref(), self.folder.path(), &[]);
        self.await_manifest();
    }

    fn await_manifest(&mut self) {
        let text = wait_for("kedge dev to serve", || {
            assert!(self.dev.exit().is_none(), "kedge dev ended");
            fs::read(self.path("dev/cluster.json")).ok()
        });
        self.manifest = serde_json::from_slice(&text).unwrap();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.restarted.clear();
        self.dev.stop(Signal::TERM);
        if thread::panicking() {
            let logs = ["", "dev/logs", "dev/cluster", "drill", "witnesses"]
                .into_iter()
                .flat_map(|it| fs::read_dir(self.path(it)))
                .flatten()
                .flatten()
                .map(|it| it.path());
            for log in logs.filter(|it| it.extension().is_some_and(|kind| kind == "log")) {
                let text = fs::read_to_string(&log).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                let tail = lines[lines.len().saturating_sub(30)..].join("\n");
                eprintln!("--- {}\n{tail}", log.display());
            }
        }
    }
}

fn run_dev(executable: &Path, folder: &Path, arguments: &[&str]) -> Running {
    let mut command = Command::new(executable);
    command
        .args(["dev", "--dir"])
        .arg(folder.join("dev"))
        .args(arguments);
    Running::start(&mut command, &folder.join("dev.log"))
}
