//! The overview on a replica's metrics port: a live map, the JSON behind it, and gauges to alert on.

use std::{fmt, sync::Arc, time::Duration};

use arc_swap::ArcSwapOption;
use kedge_api::monitor::Monitor;
use kedge_registry::admin::Status;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, gauge::ConstGauge},
};

use super::{Overview, findings};

/// As often as the map asks.
pub const REFRESH: Duration = Duration::from_secs(1);

/// The replica's newest status. Readers do all the work on it, so the protocol's thread does none.
#[derive(Clone, Default)]
pub struct Newest(Arc<ArcSwapOption<Status>>);

impl Newest {
    pub fn set(&self, status: Status) {
        self.0.store(Some(Arc::new(status)));
    }

    pub fn add_pages(&self, monitor: Monitor) -> Monitor {
        let newest = self.clone();
        let json =
            move || serde_json::to_string(&newest.overview()).expect("its keys are all text");
        monitor
            .page("/", "text/html; charset=utf-8", || {
                include_str!("map.html").into()
            })
            .page("/map.js", "text/javascript", || {
                include_str!("map.js").into()
            })
            .page("/status.json", "application/json", json)
    }

    fn overview(&self) -> Option<Overview> {
        self.0.load_full().as_deref().map(Overview::of)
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
                "cluster_height",
                "The height of the anchored head",
                overview.height as i64,
            ),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            ConstGauge::new(value).encode(metric)?;
        }
        Ok(())
    }
}

impl fmt::Debug for Newest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Newest")
    }
}
