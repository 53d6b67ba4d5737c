//! The real client library, on a Tokio runtime whose clock is the world's.
//!
//! Each call is one operation, whose result the oracle judges. Each frame that the library sends is
//! another, which [`super::pipes`] takes to a node.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    future::ready,
    io::ErrorKind,
    rc::Rc,
    sync::{Arc, mpsc},
    time::Duration,
};

use kedge_client::{
    Client, Code, Config, Error, Trust,
    surroundings::{self, Dialled, Surroundings},
};
use kedge_core::{
    hello::Hello,
    ids::IncarnationId,
    limits::{DEFAULT_KEY_LENGTH, MAX_PAGE},
    write::Outcome,
};
use kedge_service::history::Changes;
use kedge_store::Page;
use rand::{CryptoRng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    runtime::{Builder, Runtime},
    time::Instant,
};

use super::{
    datagrams::Datagrams,
    operation::{ClientEvent, Kind, LIBRARY_CLIENT, Served},
    pipes::Pipe,
};
use crate::{
    oracle::require,
    violation::Checked,
    world::{Event, Pid, World, clock::true_wall_ms, keys::CERTIFICATE},
};

const TICK: Duration = Duration::from_millis(5);
const WATCHED: &str = "hot/";

pub(crate) struct Library {
    client: Client,
    runtime: Runtime,
    /// When the world began.
    start: Instant,
    switchboard: Rc<RefCell<Switchboard>>,
    pub(super) pipes: BTreeMap<usize, Pipe>,
    dialled: usize,
    results: (mpsc::Sender<Heard>, mpsc::Receiver<Heard>),
}

enum Heard {
    Answer(usize, Result<Served, Error>),
    /// With the version after which they come.
    Changes(u64, kedge_client::Changes),
}

#[derive(Default)]
struct Switchboard {
    listening: BTreeMap<String, (Pid, IncarnationId)>,
    accepted: Vec<Pipe>,
}

struct Machine {
    start: Instant,
    rng: ChaCha8Rng,
    switchboard: Rc<RefCell<Switchboard>>,
}

impl Surroundings for Machine {
    fn clock(&self) -> Duration {
        Duration::from_millis(true_wall_ms(self.start.elapsed()))
    }

    fn rng(&mut self) -> &mut dyn CryptoRng {
        &mut self.rng
    }

    fn dial(&mut self, address: &str, _: Hello) -> Dialled {
        let mut switchboard = self.switchboard.borrow_mut();
        let Some(&(pid, id)) = switchboard.listening.get(address) else {
            return Box::pin(ready(Err(ErrorKind::ConnectionRefused.into())));
        };
        let (ours, theirs) = tokio::io::duplex(usize::MAX);
        let (datagrams, session) = Datagrams::new(&mut self.rng);
        switchboard.accepted.push(Pipe::new(pid, theirs, datagrams));
        Box::pin(ready(Ok((id, ours, Some(session)))))
    }
}

impl World {
    /// One world at a time may, on each thread.
    pub fn start_library(&mut self) {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build();
        let runtime = runtime.expect("it needs nothing from the system");
        let inside = runtime.enter();
        let (start, switchboard) = (Instant::now(), Rc::<RefCell<_>>::default());
        surroundings::replace(Some(Box::new(Machine {
            start,
            rng: ChaCha8Rng::from_rng(&mut self.rng),
            switchboard: switchboard.clone(),
        })));
        let seeds: Vec<_> = self.nodes().map(address).collect();
        let trust = Trust::new(&self.keys.trust).expect("the node CA is a certificate");
        let config = Config::new(seeds, trust, CERTIFICATE.1.clone());
        // A watch keeps its connection, so with one client few requests would go in datagrams.
        let (client, watcher) = (Client::new(config.clone()), Client::new(config));
        let results = mpsc::channel();
        runtime.spawn(watch(watcher, results.0.clone()));
        drop(inside);
        self.clients.library = Some(Library {
            client,
            runtime,
            start,
            switchboard,
            pipes: BTreeMap::new(),
            dialled: 0,
            results,
        });
        self.after(TICK, Event::Client(ClientEvent::Library));
    }

    pub(super) fn call_library(&mut self, number: usize) {
        let library = self.clients.library.as_ref().expect("it runs");
        let operation = &mut self.clients.operations[number];
        operation.attempts = 1;
        let (client, kind) = (library.client.clone(), operation.kind.clone());
        let results = library.results.0.clone();
        (library.runtime).spawn(async move {
            results
                .send(Heard::Answer(number, call(client, kind).await))
                .is_ok()
        });
    }

    pub(super) fn tick_library(&mut self) -> Checked {
        let listening = self.running_nodes().map(|pid| {
            let process = &self.processes[pid];
            (address(process.machine), (pid, process.id))
        });
        let listening = listening.collect();
        let Some(library) = &mut self.clients.library else {
            return Ok(());
        };
        library.switchboard.borrow_mut().listening = listening;
        let now = library.start + self.now;
        (library.runtime).block_on(async { tokio::time::sleep_until(now).await });
        for pipe in library.switchboard.borrow_mut().accepted.drain(..) {
            library.dialled += 1;
            (library.pipes).insert(library.dialled, pipe);
        }
        let heard: Vec<_> = library.results.1.try_iter().collect();
        self.after(TICK, Event::Client(ClientEvent::Library));
        self.read_pipes();
        heard.into_iter().try_for_each(|it| self.hear_library(it))
    }

    fn hear_library(&mut self, heard: Heard) -> Checked {
        self.clients.library_results += 1;
        match heard {
            Heard::Answer(number, Ok(served)) => {
                tracing::debug!("operation {number} in the library: {}", served.describe());
                self.see_answer(number, &served)?;
                self.clients.operations[number].answer = Some(served);
            }
            Heard::Answer(number, Err(error)) => {
                tracing::debug!("operation {number} in the library: {error}");
                let is_for_users =
                    !matches!(error.code, Code::Invalid | Code::IdempotencyKeyReused);
                require!(P2Saved, is_for_users, "operation {number}: {error}");
                self.clients.operations[number].refused =
                    usize::from(error.code != Code::OutcomeUnknown);
            }
            Heard::Changes(..) if self.oracle.forks.is_some() => {}
            Heard::Changes(after, told) => {
                let app = self.clients.all[LIBRARY_CLIENT].caller.app.id();
                let span = (after, told.through);
                (self.oracle.history).p2_watch_misses_nothing(app, WATCHED, span, &told.changes)?;
            }
        }
        Ok(())
    }
}

fn address(machine: usize) -> String {
    format!("node-{machine}.example:7000")
}

async fn call(client: Client, kind: Kind) -> Result<Served, Error> {
    let missing = |served| {
        move |error: Error| {
            (error.code == Code::NotFound)
                .then_some(served)
                .ok_or(error)
        }
    };
    match kind {
        Kind::Derive(path) => {
            let key = client.derive(&path, "", DEFAULT_KEY_LENGTH).await?;
            Ok(Served::Key(key.to_vec()))
        }
        Kind::Get(name) => (client.get(&name).await)
            .map(|secret| Served::Value(Some((secret.version, secret.value))))
            .or_else(missing(Served::Value(None))),
        Kind::List(prefix) => {
            let listing = client.list_page(prefix, None, MAX_PAGE).await?;
            let secrets = listing.secrets.into_iter();
            Ok(Served::Page(Page {
                secrets: secrets.map(|it| (it.name, it.version)).collect(),
                next: listing.next,
                version: listing.version,
            }))
        }
        Kind::Write(write) if matches!(write.action, kedge_core::write::Action::Batch(_)) => Ok(
            Served::Written(Outcome::BatchDone(client.write(write).await?.parts)),
        ),
        Kind::Write(write) => (client.write(write).await)
            .map(|it| {
                Served::Written(Outcome::Done {
                    version: it.version,
                })
            })
            .or_else(missing(Served::Written(Outcome::NotFound))),
        Kind::Watch(prefix, after) => {
            let told = client.watch(prefix, Some(after)).await?.next().await?;
            Ok(Served::Changes(Arc::new(Changes {
                changes: told.changes,
                through: told.through,
                more: true,
            })))
        }
        Kind::Lease(_) => unreachable!("the library gets its own"),
    }
}

/// As the manual says: list, watch from there, and start anew if that is too old.
async fn watch(client: Client, results: mpsc::Sender<Heard>) {
    let follow = async || -> Result<(), Error> {
        let after = client.list(WATCHED).await?.version;
        let mut watch = client.watch(WATCHED, Some(after)).await?;
        loop {
            let after = watch.version();
            let _ = results.send(Heard::Changes(after, watch.next_through_outages().await?));
        }
    };
    while follow().await.is_err() {
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
}
