//! What a replica's metrics port shows.

use std::sync::{Arc, OnceLock, atomic::Ordering::Relaxed};

use kedge_api::monitor::Monitor;
use kedge_net::Network;
use kedge_registry::Registry;
use kedge_registry::held::HELD;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use crate::{metrics, notary::Counts, overview::page::Newest};

pub(super) const NO_QUORUM: &str = "it reaches no quorum of replicas";

type ByReason = Family<[(&'static str, &'static str); 1], Counter>;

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
    pub ended_terms: ByReason,
    pub hand_overs: ByReason,
    pub starved: Gauge,
    pub petitions: Counts,
    pub status: Newest,
}

impl Health {
    pub fn follow_roles(&self, registry: &Registry) {
        let raise = |family: &ByReason, (reason, count): (_, u64)| {
            let counter = family.get_or_create(&[("reason", reason)]);
            counter.inc_by(count - counter.get());
        };
        (registry.ended_terms()).for_each(|it| raise(&self.ended_terms, it));
        (registry.hand_overs()).for_each(|it| raise(&self.hand_overs, it));
        let starved = registry.starved();
        (self.starved).set((starved.nodes.len() + starved.replicas.len()) as i64);
    }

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
        metrics.register(
            "registry_terms_ended",
            "Sequencers' terms that this replica has ended as the leader",
            self.ended_terms.clone(),
        );
        metrics.register(
            "registry_hand_overs",
            "Times that this replica has begun to hand over the lead",
            self.hand_overs.clone(),
        );
        metrics.register(
            "registry_starved_servers",
            "Key nodes and replicas that are far slower than their peers",
            self.starved.clone(),
        );
        self.petitions.register(&mut metrics);
        metrics.register_collector(Box::new(self.status.clone()));
        let health = self.clone();
        let monitor = Monitor::new(metrics, move || health.as_last_known());
        self.status.add_pages(monitor)
    }

    pub fn set_held(&self, is_held: bool) {
        if self.held.set(is_held.into()) == 0 && is_held {
            tracing::warn!("{HELD}");
        }
    }

    /// Why it is not ready, apart from its vote.
    pub fn as_last_known(&self) -> Result<(), String> {
        let why = match self.network.get() {
            None => "no authority has attested it",
            _ if self.held.get() == 1 => HELD,
            _ if self.ready.get() == 0 => NO_QUORUM,
            _ if self.is_fetching_log.load(Relaxed) => {
                "it is still checking or fetching the admin log's files"
            }
            _ => return Ok(()),
        };
        Err(why.into())
    }
}
