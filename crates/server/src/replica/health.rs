//! What a replica's metrics port shows.

use std::sync::{Arc, OnceLock};

use kedge_api::monitor::Monitor;
use kedge_net::Network;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

use crate::{metrics, notary::Counts, overview::page::Newest};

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
        let monitor = Monitor::new(metrics, move || match health.network.get() {
            None => Err("no authority has attested it".into()),
            Some(_) if health.held.get() == 1 => Err(kedge_legacy::HELD.into()),
            Some(_) if health.ready.get() == 0 => Err("it reaches no quorum of replicas".into()),
            Some(_)
                if health
                    .is_fetching_log
                    .load(std::sync::atomic::Ordering::Relaxed) =>
            {
                Err("it is still checking or fetching the admin log's files".into())
            }
            // Whoever restarts replicas in turn stops the next one on this answer.
            Some(_) if health.voting.get() == 0 => Err("it does not vote yet".into()),
            Some(_) => Ok(()),
        });
        self.status.add_pages(monitor)
    }
}
