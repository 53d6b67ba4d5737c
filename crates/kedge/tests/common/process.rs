//! Running programs, so that none outlives its test.

use std::{
    ffi::OsStr,
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const KEDGE: &str = env!("CARGO_BIN_EXE_kedge");

/// `kedge --profile PROFILE`, to which to add arguments.
pub fn kedge(profile: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(KEDGE);
    command.arg("--profile").arg(profile);
    command
}

/// Writes an executable that works like `kedge`, and has another measurement.
pub fn another_build(path: &Path) -> PathBuf {
    let copy = r#"cp "$0" "$1" && echo another build >>"$1""#;
    Command::new("sh")
        .args(["-c", copy, KEDGE])
        .arg(path)
        .run()
        .ok();
    path.into()
}

/// Runs the calling test again under `unshare` with these options, and `test` there.
pub fn unshared(options: &str, test: impl FnOnce()) {
    const INSIDE: &str = "KEDGE_TEST_IS_UNSHARED";
    if std::env::var_os(INSIDE).is_some() {
        return test();
    }
    let mut again = Command::new("unshare");
    again.arg(options).arg(std::env::current_exe().unwrap());
    again.args(["--exact", thread::current().name().unwrap()]);
    let output = again.env(INSIDE, "1").output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(said.contains("ok. 1 passed"), "{said}");
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[derive(Debug)]
pub struct Ran {
    pub command: String,
    pub code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

pub trait Run {
    fn feed(&mut self, input: &[u8]) -> Ran;

    fn run(&mut self) -> Ran {
        self.feed(b"")
    }
}

impl Run for Command {
    fn feed(&mut self, input: &[u8]) -> Ran {
        let piped = self
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        let output = thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().unwrap()
        });
        Ran {
            command: format!("{self:?}"),
            code: output.status.code(),
            stdout: output.stdout,
            stderr: String::from_utf8_lossy(&output.stderr).into(),
        }
    }
}

impl Ran {
    /// The standard output of a command that must have succeeded.
    #[track_caller]
    pub fn ok(&self) -> String {
        self.fails(0, "");
        self.text()
    }

    #[track_caller]
    pub fn fails(&self, code: i32, saying: &str) {
        let Self {
            command, stderr, ..
        } = self;
        let as_expected = self.code == Some(code) && stderr.contains(saying);
        assert!(
            as_expected,
            "{command} should exit with {code}, saying {saying:?}, but gave {:?}:\n{}{stderr}",
            self.code,
            self.text()
        );
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        let Self {
            command, stderr, ..
        } = self;
        let json = serde_json::from_slice(&self.stdout);
        json.unwrap_or_else(|_| panic!("{command} printed no JSON:\n{}{stderr}", self.text()))
    }
}

/// A program in the background, killed when this is dropped.
pub struct Running(Child);

impl Running {
    pub fn start(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        let logged = command
            .stdin(Stdio::piped())
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        Self(logged.spawn().unwrap())
    }

    pub fn serve(role: &str, folder: &Path) -> Self {
        let mut command = Command::new(KEDGE);
        command
            .args(["serve", role, "--stop-with-stdin"])
            .arg(folder.join("server.toml"));
        Self::start(&mut command, &folder.with_extension("log"))
    }

    pub fn pid(&self) -> u32 {
        self.0.id()
    }

    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().unwrap()
    }

    pub fn stop(&mut self, how: Signal) -> ExitStatus {
        if self.exit().is_none() {
            signal(self.pid(), how);
        }
        super::wait_for("a process to end", || self.exit())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
