//! Where the machines of a run wait for each other, fetch the cluster's files, and hand in their results.
//!
//! It carries only times, files and who leads. What a machine does comes from its own workload and list of hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use parking_lot::{Condvar, Mutex};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::cluster::Id;
use crate::faults::Accord;
use crate::host::disk;
use crate::record::{self, Micros};
use crate::wait;

pub struct Board {
    /// Names the workload and the hosts, which must be the same everywhere.
    play: String,
    machines: BTreeSet<String>,
    /// The folder that machines fetch, and the one in which each gets a folder for its results.
    handed_out: PathBuf,
    handed_in: PathBuf,
    meeting: Mutex<Meeting>,
    met: Condvar,
}

#[derive(Default)]
struct Meeting {
    seated: BTreeSet<String>,
    waiting: usize,
    /// When each meeting so far was complete.
    held: Vec<Micros>,
    /// By strike, as the checking machine has found them.
    victims: BTreeMap<usize, Vec<Id>>,
    failure: Option<String>,
}

/// A machine's connection to the board. If it closes early, the run fails everywhere.
pub struct Seat(BufReader<TcpStream>);

#[derive(Serialize, Deserialize)]
enum Message {
    Hello { machine: String, play: String },
    Meet,
    Victims(usize, Option<Vec<Id>>),
    Fetch,
    HandIn,
    Failed(String),
}

const MAX_LINE: u64 = 1 << 20;

impl Board {
    pub fn open(
        listener: TcpListener,
        play: &str,
        machines: BTreeSet<String>,
        [handed_out, handed_in]: [PathBuf; 2],
    ) {
        let board = Arc::new(Self {
            play: play.into(),
            machines,
            handed_out,
            handed_in,
            meeting: Mutex::default(),
            met: Condvar::new(),
        });
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let board = board.clone();
                std::thread::spawn(move || board.host(Seat(BufReader::new(stream))));
            }
        });
    }

    fn host(&self, mut seat: Seat) -> Result<()> {
        let Message::Hello { machine, play } = seat.hear()? else {
            return Ok(());
        };
        let is_expected =
            self.machines.contains(&machine) && self.meeting.lock().seated.insert(machine.clone());
        ensure!(is_expected, "it has no seat");
        self.met.notify_all();
        let Err(error) = self.serve(&mut seat, &machine, &play);
        let failure = format!("{machine}: {error:#}");
        self.meeting.lock().failure.get_or_insert(failure);
        self.met.notify_all();
        Ok(())
    }

    fn serve(
        &self,
        seat: &mut Seat,
        machine: &str,
        play: &str,
    ) -> Result<std::convert::Infallible> {
        ensure!(
            play == self.play,
            "its workload, options or hosts are not the check's"
        );
        loop {
            match seat.hear()? {
                Message::Meet => seat.tell(&self.meet())?,
                Message::Victims(strike, found) => seat.tell(&self.victims(strike, found))?,
                Message::Fetch => seat.send(&self.handed_out)?,
                Message::HandIn => seat.receive(&self.handed_in.join(machine))?,
                Message::Failed(why) => bail!(why),
                Message::Hello { .. } => bail!("it greeted twice"),
            }
        }
    }

    fn victims(&self, strike: usize, found: Option<Vec<Id>>) -> Result<Vec<Id>, String> {
        let mut meeting = self.meeting.lock();
        meeting.victims.extend(found.map(|it| (strike, it)));
        self.met.notify_all();
        let is_open = |it: &mut Meeting| !it.victims.contains_key(&strike) && it.failure.is_none();
        self.met.wait_while(&mut meeting, is_open);
        let victims = meeting.victims.get(&strike).cloned();
        victims.ok_or_else(|| meeting.failure.clone().unwrap_or_default())
    }

    fn meet(&self) -> Result<Micros, String> {
        let mut meeting = self.meeting.lock();
        let number = meeting.held.len();
        meeting.waiting += 1;
        if meeting.waiting == self.machines.len() {
            meeting.waiting = 0;
            meeting.held.push(record::now());
            self.met.notify_all();
        }
        // A failure is told only once all have come, or the last would wait for a board that has gone.
        while meeting.held.len() == number
            && (meeting.failure.is_none() || meeting.seated != self.machines)
        {
            if self.met.wait_for(&mut meeting, wait::PATIENCE).timed_out()
                && let Some(absent) = self.machines.difference(&meeting.seated).next()
            {
                return Err(format!("{absent}: it never came"));
            }
        }
        let held = meeting.held.get(number).copied();
        held.ok_or_else(|| meeting.failure.clone().unwrap_or_default())
    }
}

impl Accord for Seat {
    fn victims(&mut self, strike: usize, found: Option<Vec<Id>>) -> Result<Vec<Id>> {
        self.tell(&Message::Victims(strike, found))?;
        let victims: Result<Vec<Id>, String> = self.hear()?;
        victims.map_err(|why| anyhow!("the run failed on {why}"))
    }
}

impl Seat {
    pub fn take(board: SocketAddr, machine: &str, play: &str) -> Result<Self> {
        let stream = wait::for_ok("the checking machine listens", || {
            Ok(TcpStream::connect(board)?)
        })?;
        stream.set_nodelay(true)?;
        let mut seat = Self(BufReader::new(stream));
        let (machine, play) = (machine.into(), play.into());
        seat.tell(&Message::Hello { machine, play })?;
        Ok(seat)
    }

    /// A second handle for the same thread. The board only answers, so neither reads the other's line.
    pub fn share(&self) -> Result<Self> {
        Ok(Self(BufReader::new(self.0.get_ref().try_clone()?)))
    }

    /// Returns once every machine has come this far, with the common clock's time of that.
    pub fn meet(&mut self) -> Result<Micros> {
        self.tell(&Message::Meet)?;
        let held: Result<Micros, String> = self.hear()?;
        held.map_err(|why| anyhow!("the run failed on {why}"))
    }

    pub fn fetch(&mut self, folder: &Path) -> Result<()> {
        self.tell(&Message::Fetch)?;
        self.receive(folder)
    }

    pub fn hand_in(&mut self, folder: &Path) -> Result<()> {
        self.tell(&Message::HandIn)?;
        self.send(folder)
    }

    pub fn fail(&mut self, error: &anyhow::Error) {
        _ = self.tell(&Message::Failed(format!("{error:#}")));
    }

    fn send(&mut self, folder: &Path) -> Result<()> {
        for name in disk::files(folder) {
            let file = File::open(folder.join(&name))?;
            let bytes = file.metadata()?.len();
            self.tell(&Some((name, bytes)))?;
            io::copy(&mut file.take(bytes), self.0.get_mut())?;
        }
        self.tell(&None::<()>)
    }

    fn receive(&mut self, folder: &Path) -> Result<()> {
        while let Some((name, bytes)) = self.hear::<Option<(PathBuf, u64)>>()? {
            let stays_inside = name
                .components()
                .all(|it| matches!(it, Component::Normal(_)));
            ensure!(stays_inside, "{name:?} is not inside the folder");
            let path = folder.join(name);
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            let mut file = File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(path)?;
            let copied = io::copy(&mut (&mut self.0).take(bytes), &mut file)?;
            ensure!(copied == bytes, "the connection closed inside a file");
        }
        Ok(())
    }

    fn tell(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        Ok(self.0.get_mut().write_all(line.as_bytes())?)
    }

    fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        (&mut self.0).take(MAX_LINE).read_line(&mut line)?;
        serde_json::from_str(&line).context("the lab at the other end has gone")
    }
}
