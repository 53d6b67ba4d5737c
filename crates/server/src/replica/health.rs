//! What a replica's metrics port shows.

use std::sync::{Arc, OnceLock, atomic::Ordering::Relaxed};

use kedge_api::monitor::Monitor;
use kedge_net::Network;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

use crate::{metrics, notary::Counts, overview::page::Newest};

pub(super) const NO_QUORUM: &str = "it reaches no quorum of replicas";

/// What the metrics port shows.
#[derive(Default)]
pub(super) struct Health {
    pub network: OnceLock<Network>,
    pub ready: Gauge,
    pub is_fetching_log: std::sync::atomic::AtomicBool,
    pub voting: Gauge,
    pub leading: Gauge,
    /// Not shown: see [`Registry::is_needed`].
    pub needed: Gauge,
    /// Not shown: 1 while it waits for the order to migrate.
    pub held: Gauge,
    pub log_writes: Counter,
    pub petitions: Counts,
    pub status: Newest,
}

impl Health {
    pub fn monitor(self: &Arc<Self>) -> Monitor {
        let health = self.clone();
        let mut metrics = metrics::registry(move || {
            health
                .network
                .get()
                .map(Network::traffic)
                .unwrap_or_default()
        });
        metrics.register(
            "registry_ready",
            "1 while this replica reaches a quorum",
            self.ready.clone(),
        );
        metrics.register(
            "registry_voting",
            "1 while this replica holds its slot's vote",
            self.voting.clone(),
        );
        metrics.register(
            "registry_leading",
            "1 while this replica leads",
            self.leading.clone(),
        );
        metrics.register(
            "registry_log_writes",
            "Synced writes to the log",
            self.log_writes.clone(),
        );
        self.petitions.register(&mut metrics);
        metrics.register_collector(Box::new(self.status.clone()));
        let health = self.clone();
        let monitor = Monitor::new(metrics, move || health.as_last_known());
        self.status.add_pages(monitor)
    }

    /// Why it is not ready, apart from its vote.
    pub fn as_last_known(&self) -> Result<(), String> {
        let why = match self.network.get() {
            None => "no authority has attested it",
            _ if self.held.get() == 1 => kedge_legacy::HELD,
            _ if self.ready.get() == 0 => NO_QUORUM,
            _ if self.is_fetching_log.load(Relaxed) => {
                "it is still checking or fetching the admin log's files"
            }
            _ => return Ok(()),
        };
        Err(why.into())
    }
}
