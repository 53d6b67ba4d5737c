//! A witness: it joins [`kedge_witness::Witness`] to its cluster's replicas and to one file.

mod disk;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use kedge_api::monitor::Monitor;
use kedge_core::{ids::IncarnationId, trust::TrustRoot, wire};
use kedge_folder::Home;
use kedge_net::{Badge, Charge, Endpoint, Inbox, Network, Peer, Role};
use kedge_witness::{Record, Request, Witness};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use serde::{Deserialize, Serialize};
use tokio::{sync::mpsc, task::JoinSet};

use self::disk::Disk;
pub use self::disk::ID_FILE;
use crate::{
    config::{ConfigFile, WitnessConfig},
    data,
    files::{Stored, folder_of},
    genesis::Memory,
    metrics,
    process::{self, StopSignals},
    retirements::{Tidings, Told},
    vetting::Vetting,
};

/// Beyond this, links wait.
const QUEUE: usize = 256;
const HUNG_AFTER: Duration = Duration::from_secs(3);

/// From a replica.
#[derive(Serialize, Deserialize)]
pub(crate) enum ToWitness {
    Request(Request),
    Tidings(Box<Tidings>),
}

enum Input {
    Message(Peer, ToWitness),
    Unlinked(IncarnationId),
}

/// What the metrics port shows.
#[derive(Default)]
struct Health {
    network: OnceLock<Network>,
    writing_since: Mutex<Option<Instant>>,
    writes: Counter,
    replicas: Gauge,
    version: Gauge,
}

/// Serves until SIGTERM or SIGINT.
pub fn run(config: &Path) -> Result<()> {
    let config = WitnessConfig::load(config)?;
    process::run(data::within(config.data.clone(), |home, path_check| {
        serve(config, home, path_check)
    }))
}

async fn serve(config: WitnessConfig, home: Arc<Home>, path_check: data::PathCheck) -> Result<()> {
    let mut signals = StopSignals::new()?;
    let trust = Arc::new(TrustRoot::read(&config.trust_root)?);
    data::claim(&home, &trust.cluster(), || Ok(false))?;
    let (disk, key) = Disk::open(&home)?;
    let (mut witness, disk) = (
        Witness::new(disk.record().clone()),
        Arc::new(Mutex::new(disk)),
    );
    let mut memory = Memory::of(folder_of(&config.trust_root), &trust)?.saving_aside()?;
    let vetting = Arc::new(Vetting::new(trust.clone(), Vec::new(), &memory));
    let listener = process::listen("listen", config.listen).await?;
    tracing::info!("witness {} listens on {}", key.id(), listener.local_addr()?);

    let background = process::threads("background", 1, 1)?;
    background.spawn(crate::successions::keep_fetching(
        vetting.clone(),
        config.registry,
    ));
    let health = Arc::<Health>::default();
    health.follow(witness.durable());
    if let Some(listener) = metrics::listen(config.metrics).await? {
        background.spawn(path_check.guard(health.monitor()).serve(listener));
    }
    let endpoint = vetting.guard(Endpoint::new(
        &key,
        Badge::Witness,
        trust.cluster(),
        trust.registry,
    ));
    let (inputs, mut queue) = mpsc::channel(QUEUE);
    let files = process::open_files_limit() / 2;
    let network = Network::start(endpoint, listener, files, Inputs(inputs), background);
    let _ = health.network.set(network.clone());

    let (mut replicas, mut told, mut writing) = (BTreeSet::new(), Told::new(), JoinSet::new());
    loop {
        tokio::select! {
            Some(input) = queue.recv() => match input {
                // A link may be older than its replica's departure.
                Input::Message(from, _) if !vetting.still_admits(&from) => network.close(from.id),
                Input::Message(from, ToWitness::Request(request)) => {
                    replicas.insert(from.id);
                    if let Some(record) = witness.receive(request) {
                        network.reply(from.id, wire::encode(&record).into());
                    }
                }
                Input::Message(from, ToWitness::Tidings(tidings)) => {
                    tidings.take(&from.id, &trust, &mut memory, &mut told);
                    vetting.note(&memory);
                }
                Input::Unlinked(id) => _ = replicas.remove(&id),
            },
            Some(written) = writing.join_next() => {
                written??;
                let record = witness.stored();
                let message = Bytes::from(wire::encode(record));
                replicas.iter().for_each(|&id| network.reply(id, message.clone()));
                *health.writing_since.lock() = None;
                health.writes.inc();
                health.follow(record);
            }
            () = signals.next() => return Ok(()),
        }
        health.replicas.set(replicas.len() as i64);
        if let Some(record) = witness.next_write().cloned() {
            *health.writing_since.lock() = Some(Instant::now());
            let disk = disk.clone();
            writing.spawn_blocking(move || disk.lock().write(record));
        }
    }
}

impl Health {
    fn follow(&self, record: &Record) {
        let version = (record.note.as_ref()).map_or(0, |it| it.unverified().written.version);
        self.version.set(version as i64);
    }

    fn monitor(self: &Arc<Self>) -> Monitor {
        let health = self.clone();
        let traffic = move || {
            health
                .network
                .get()
                .map(Network::traffic)
                .unwrap_or_default()
        };
        let mut metrics = metrics::registry(traffic);
        metrics.register(
            "witness_writes",
            "Synced writes of its record",
            self.writes.clone(),
        );
        let help = "Replicas' processes that it has a link with";
        metrics.register("witness_replicas", help, self.replicas.clone());
        let help = "The version of the last write that it was told of";
        metrics.register("witness_version", help, self.version.clone());
        let health = self.clone();
        Monitor::new(metrics, move || match *health.writing_since.lock() {
            Some(since) if since.elapsed() >= HUNG_AFTER => Err("its disk hangs".into()),
            _ => Ok(()),
        })
    }
}

struct Inputs(mpsc::Sender<Input>);

impl Inbox for Inputs {
    /// Only replicas have anything to say.
    const STRANGER_MESSAGE_BYTES: usize = 0;

    async fn deliver(&self, from: Peer, message: &Bytes, _: Charge) {
        // Only this role comes with a pass and with evidence, and anyone else could erase the record.
        if !matches!(from.role, Role::Replica { .. }) {
            return;
        }
        match wire::decode(message) {
            Ok(message) => _ = self.0.send(Input::Message(from, message)).await,
            Err(error) => metrics::note_unreadable(from, &error),
        }
    }

    async fn unlinked(&self, peer: Peer) {
        let _ = self.0.send(Input::Unlinked(peer.id)).await;
    }
}
