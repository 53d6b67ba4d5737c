//! The metrics that every server has.

use std::{fmt, net::SocketAddr, sync::LazyLock};

use anyhow::Result;
use kedge_core::wire::DecodeError;
use kedge_net::{Peer, Traffic};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{
        MetricType,
        counter::{ConstCounter, Counter},
        gauge::ConstGauge,
    },
    registry::Registry,
};
use tokio::net::TcpListener;

use crate::{lag, process};

static UNREADABLE: LazyLock<Counter> = LazyLock::new(Counter::default);

/// Anyone can send one, so the log gets fewer and fewer of them.
pub(crate) fn note_unreadable(Peer { id, role }: Peer, error: &DecodeError) {
    let count = UNREADABLE.inc() + 1;
    if count.is_power_of_two() {
        tracing::warn!(
            count,
            "dropped a message from {role:?} {id:?}, which may run a newer release: {error}"
        );
    }
}

pub(crate) fn registry(traffic: impl Fn() -> Traffic + Send + Sync + 'static) -> Registry {
    let mut registry = Registry::with_prefix("kedge");
    registry.register_collector(Box::new(Links(traffic)));
    registry.register_collector(Box::new(Lag));
    let help = "Messages from other servers that this release can't read";
    registry.register("link_unreadable_messages", help, UNREADABLE.clone());
    registry
}

pub(crate) async fn listen(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    match address {
        Some(address) => process::listen("metrics", address).await.map(Some),
        None => Ok(None),
    }
}

#[derive(Debug)]
struct Lag;

impl Collector for Lag {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "What a write waits for this machine: four wake-ups and a sync";
        let metric = encoder.encode_descriptor("lag_seconds", help, None, MetricType::Gauge)?;
        ConstGauge::new(lag::current().as_secs_f64()).encode(metric)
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
