//! The attestation authority: it checks a booting process's evidence and signs the verdict.
//!
//! It keeps no state but the [retirements](crate::retirements) of replicas.

use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use kedge_api::monitor::Monitor;
use kedge_core::{
    attest::{Attestation, Evidence},
    crypto::SigningKey,
    format::Format,
    ids::Nonce,
    trust::TrustRoot,
    wire,
};
use kedge_net::{Badge, BootKey, Charge, Endpoint, Inbox, Network, Peer};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::mpsc;

use crate::{
    config::{AuthorityConfig, ConfigFile},
    files::{AuthorityKey, Stored, folder_of},
    genesis::Memory,
    metrics,
    process::{self, StopSignals},
    retirements::{Tidings, Told, refuse_the_retired},
};

/// The reply to [`Evidence`]. An error says why it was refused.
pub(crate) type Ruling = Result<Attestation, String>;

/// Evidence and attestations are under 1 KiB, plus twice a few hundred bytes for each admin succession.
pub(crate) const MESSAGE_BYTES: usize = 512 << 10;
/// A ruling takes a fraction of a millisecond. Beyond this, links wait.
const QUEUE: usize = 64;
/// Handshakes cost more than rulings, and a whole cluster boots within a second on this many.
const MAX_THREADS: usize = 4;

/// An authority that reads the format declines this nonce. An older one attests it like any other.
pub(crate) fn probe_for(format: Format) -> Nonce {
    let mut nonce = Nonce([u8::MAX; 16]);
    nonce.0[0] = format.0;
    nonce
}

/// Serves until SIGTERM or SIGINT.
pub fn run(config: &Path) -> Result<()> {
    process::run(serve(AuthorityConfig::load(config)?))
}

async fn serve(config: AuthorityConfig) -> Result<()> {
    let mut signals = StopSignals::new()?;
    let root = TrustRoot::read(&config.trust_root)?;
    let key = SigningKey::from_seed(&AuthorityKey::read(&config.key)?.0);
    ensure!(
        key.public() == root.authority,
        "{} is another cluster's authority key; use the one that `kedge init` made with this trust root",
        config.key.display()
    );
    let mut memory = Memory::of(folder_of(&config.trust_root), &root)?.saving_aside()?;
    let mut told = Told::new();
    let listener = process::listen("listen", config.listen).await?;
    tracing::info!("the authority listens on {}", listener.local_addr()?);
    let endpoint = Endpoint::new(
        &BootKey::generate(),
        Badge::Authority,
        root.cluster(),
        root.registry,
    );
    let (requests, mut queue) = mpsc::channel(QUEUE);
    let background = process::threads("background", process::cores().min(MAX_THREADS), 1)?;
    let files = process::open_files_limit() / 2;
    let network = Network::start(endpoint, listener, files, Requests(requests), background);

    let (granted, refused) = (Counter::<u64>::default(), Counter::<u64>::default());
    let links = network.clone();
    let mut registry = metrics::registry(move || links.traffic());
    registry.register("attestations", "Attestations signed", granted.clone());
    registry.register(
        "attestations_refused",
        "Evidence that failed its checks",
        refused.clone(),
    );
    if let Some(listener) = metrics::listen(config.metrics).await? {
        tokio::spawn(Monitor::new(registry, || Ok(())).serve(listener));
    }

    loop {
        let (from, request, _charge) = tokio::select! {
            Some(request) = queue.recv() => request,
            () = signals.next() => return Ok(()),
        };
        let evidence = match request {
            Request::Attest(evidence) => evidence,
            Request::Hear(tidings) => {
                let is_believed = tidings.take(&from.id, &root, &mut memory, &mut told);
                network.reply(from.id, wire::encode(&is_believed).into());
                continue;
            }
        };
        if Format::all().any(|it| evidence.claims.unverified().nonce == probe_for(it)) {
            let ruling: Ruling = Err("this authority reads that format".into());
            network.reply(from.id, wire::encode(&ruling).into());
            continue;
        }
        let ruling: Ruling = refuse_the_retired(&evidence, &memory)
            .and_then(|()| (evidence.attest(&root, &key)).map_err(|error| error.to_string()));
        if ruling.is_ok() { &granted } else { &refused }.inc();
        network.reply(from.id, wire::encode(&ruling).into());
    }
}

enum Request {
    Attest(Evidence),
    Hear(Tidings),
}

struct Requests(mpsc::Sender<(Peer, Request, Charge)>);

impl Inbox for Requests {
    const STRANGER_MESSAGE_BYTES: usize = MESSAGE_BYTES;

    async fn deliver(&self, from: Peer, message: &Bytes, charge: Charge) {
        let request = wire::decode(message).map(Request::Hear);
        if let Ok(request) = request.or_else(|_| wire::decode(message).map(Request::Attest)) {
            let _ = self.0.send((from, request, charge)).await;
        }
    }
}
