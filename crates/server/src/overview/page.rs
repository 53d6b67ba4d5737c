//! The overview on a replica's metrics port: a live map, the JSON behind it, and gauges to alert on.

use std::{fmt, sync::Arc, time::Duration};

use arc_swap::ArcSwapOption;
use kedge_api::monitor::Monitor;
use kedge_registry::admin::Status;
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};
use serde::Serialize;

use super::{
    Overview,
    clients::{Clients, KINDS},
    findings,
};

/// As often as the map asks.
pub const REFRESH: Duration = Duration::from_secs(1);

/// The replica's newest status. Readers do all the work on it, so the protocol's thread does none.
#[derive(Clone, Default)]
pub struct Newest {
    status: Arc<ArcSwapOption<Status>>,
    places: Arc<Mutex<Vec<Place>>>,
}

/// Where a registry slot's replica is.
#[derive(Clone, Serialize)]
struct Place {
    address: String,
    /// As it last said, so that a silent one stays in its region.
    region: Option<String>,
}

#[derive(Serialize)]
struct Map {
    #[serde(flatten)]
    overview: Overview,
    replica_places: Vec<Place>,
}

impl Newest {
    /// The replicas' addresses, by slot.
    pub fn set_addresses(&self, addresses: &[String]) {
        let place = |address: &String| Place {
            address: address.clone(),
            region: None,
        };
        *self.places.lock() = addresses.iter().map(place).collect();
    }

    pub fn set(&self, status: Status) {
        for (place, replica) in self.places.lock().iter_mut().zip(&status.replicas) {
            if let Some(process) = replica.processes.first() {
                place.region = Some(process.region.clone());
            }
        }
        self.status.store(Some(Arc::new(status)));
    }

    pub fn add_pages(&self, monitor: Monitor) -> Monitor {
        let newest = self.clone();
        let json = move || serde_json::to_string(&newest.map()).expect("its keys are all text");
        monitor
            .page("/", "text/html; charset=utf-8", || {
                include_str!("map.html").into()
            })
            .page("/map.js", "text/javascript", || {
                include_str!("map.js").into()
            })
            .page("/status.json", "application/json", json)
    }

    fn map(&self) -> Option<Map> {
        let overview = self.overview()?;
        let replica_places = self.places.lock().clone();
        Some(Map {
            overview,
            replica_places,
        })
    }

    fn overview(&self) -> Option<Overview> {
        self.status.load_full().as_deref().map(Overview::of)
    }
}

impl Collector for Newest {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        // Without a quorum the figures may be stale, and `registry_ready` tells that story.
        let Some(overview) = self.overview().filter(|it| it.confirmed) else {
            return Ok(());
        };
        let serving = overview.nodes.iter().filter(|it| it.serving).count();
        let voters = overview
            .registry
            .iter()
            .filter(|it| findings::is_voting(it))
            .count();
        for (name, help, value) in [
            (
                "cluster_health",
                "0 down, 1 at risk, 2 degraded, 3 safe",
                overview.health as i64,
            ),
            (
                "cluster_spare_nodes",
                "How many more members can fail",
                overview.margin.spare.into(),
            ),
            (
                "cluster_nodes",
                "Key nodes, with those that want to join",
                overview.nodes.len() as i64,
            ),
            (
                "cluster_serving_nodes",
                "Key nodes that answer clients",
                serving as i64,
            ),
            (
                "cluster_voting_replicas",
                "Replicas that answer and vote",
                voters as i64,
            ),
            (
                "cluster_witnesses",
                "Witnesses that the admins have named",
                overview.witnesses.len() as i64,
            ),
            (
                "cluster_silent_witnesses",
                "Those that do not answer this replica",
                overview.witnesses.iter().filter(|it| !it.answers).count() as i64,
            ),
            (
                "cluster_handshakes_shed",
                "Connections turned away in the last few seconds",
                overview.clients.handshakes_shed as i64,
            ),
            (
                "cluster_doomed_apps",
                "Apps whose destruction is announced",
                self.status
                    .load()
                    .as_deref()
                    .map_or(0, |it| findings::of_destructions(it).count()) as i64,
            ),
            (
                "cluster_doomed_keys",
                "Named keys whose destruction is announced",
                overview.doomed_keys as i64,
            ),
            (
                "cluster_overdue_apps",
                "Apps, up to 16, that have a named key whose rotation is overdue",
                overview.overdue_apps as i64,
            ),
            (
                "cluster_backup_age_seconds",
                "Since the last backup, or since 1970 if there is none",
                (self.status.load().as_deref()).map_or(0, super::backups::age_ms) as i64 / 1000,
            ),
            (
                "cluster_height",
                "The height of the anchored head",
                overview.height as i64,
            ),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)?;
        }
        encode_clients(&overview.clients, &mut encoder)
    }
}

fn encode_clients(clients: &Clients, encoder: &mut DescriptorEncoder) -> fmt::Result {
    let help = "The share of the last few seconds' requests that were answered on time";
    let mut shares = encoder.encode_descriptor("cluster_on_time", help, None, MetricType::Gauge)?;
    for (kind, op) in KINDS.into_iter().enumerate() {
        let share = clients.on_time_share(kind).unwrap_or(1.0);
        ConstGauge::new(share).encode(shares.encode_family(&[("op", op)])?)?;
    }
    let help = "1 for the slow part while requests are late, with the id of any app that loads it";
    let mut slow = encoder.encode_descriptor("cluster_slow", help, None, MetricType::Gauge)?;
    let app = clients.heaviest.as_ref().map(|app| app.id().to_string());
    let part = clients.slow_part.map_or("", Into::into);
    let labels = [("part", part), ("app_id", app.as_deref().unwrap_or(""))];
    ConstGauge::new(i64::from(clients.slow_part.is_some())).encode(slow.encode_family(&labels)?)
}

impl fmt::Debug for Newest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Newest")
    }
}
