//! The metrics that every server has.

use std::{fmt, net::SocketAddr};

use anyhow::Result;
use kedge_net::Traffic;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use tokio::net::TcpListener;

use crate::process;

pub(crate) fn registry(traffic: impl Fn() -> Traffic + Send + Sync + 'static) -> Registry {
    let mut registry = Registry::with_prefix("kedge");
    registry.register_collector(Box::new(Links(traffic)));
    registry
}

pub(crate) async fn listen(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    match address {
        Some(address) => process::listen("metrics", address).await.map(Some),
        None => Ok(None),
    }
}

struct Links<F>(F);

impl<F: Fn() -> Traffic + Send + Sync + 'static> Collector for Links<F> {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let traffic = self.0();
        for (name, help, count) in [
            (
                "link_sent_bytes",
                "Bytes sent to other servers",
                traffic.sent_bytes,
            ),
            (
                "link_received_bytes",
                "Bytes received from other servers",
                traffic.received_bytes,
            ),
            (
                "link_dropped_messages",
                "Messages dropped for a full queue, their size or want of a link",
                traffic.dropped_messages,
            ),
        ] {
            let metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            ConstCounter::new(count).encode(metric)?;
        }
        let metric = encoder.encode_descriptor(
            "links",
            "Open links to other servers",
            None,
            MetricType::Gauge,
        )?;
        ConstGauge::new(traffic.links as i64).encode(metric)
    }
}

impl<F> fmt::Debug for Links<F> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Links")
    }
}
