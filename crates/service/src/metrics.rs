//! The node's metrics. Labels come from fixed lists, so none can hold a name.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_audit::Trail;
use kedge_core::{
    error::Code,
    status::Served,
    timing::{DERIVE_ON_TIME, OTHER_ON_TIME},
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet},
    metrics::{
        MetricType,
        counter::ConstCounter,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};

use crate::{Service, shares::Pool, turns::Turns};

/// For requests in progress and answers not yet sent. Holds 25,000 small requests, which is more
/// than a thread can answer in the longest round trip.
const MEMORY_BYTES: usize = 64 << 20;
/// Every client of the largest fleet three times over, in under 100 MB.
const SESSIONS: usize = 1 << 17;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Op {
    Derive,
    Batch,
    Get,
    List,
    Put,
    Delete,
    Watch,
    Lease,
    Status,
    Other,
}

const OPS: [&str; Op::Other as usize + 1] = [
    "derive", "batch", "get", "list", "put", "delete", "watch", "lease", "status", "other",
];
/// Success, then each [`Code`] in order.
const RESULTS: [&str; Code::OutcomeUnknown as usize + 2] = [
    "ok",
    "invalid",
    "forbidden",
    "not_found",
    "idempotency_key_reused",
    "too_old",
    "version_mismatch",
    "too_large",
    "overloaded",
    "quota_exceeded",
    "unavailable",
    "outcome_unknown",
];

/// One lane's, so that no two threads write to a counter.
#[derive(Default)]
pub struct Meters {
    pub(crate) turns: Arc<Turns>,
    pub(crate) memory: Memory,
    pub(crate) sessions: Sessions,
    requests: [[AtomicU64; RESULTS.len()]; OPS.len()],
    /// Too slow, or failed for no fault of their app's.
    late: [AtomicU64; OPS.len()],
    pub(crate) cold_reads: AtomicU64,
    pub handshakes_shed: AtomicU64,
    pub handshakes: AtomicU64,
    pub dials_turned_away: AtomicU64,
    pub spares_evicted: AtomicU64,
    pub handshakes_failed: AtomicU64,
    pub datagrams_refused: AtomicU64,
    pub ignored_percent: AtomicU64,
    pub(crate) connections_refused: AtomicU64,
}

pub struct Memory(pub Pool);

pub struct Sessions(pub Pool);

pub struct Timings {
    pub confirm: Histogram,
    pub write: Histogram,
}

impl Meters {
    pub(crate) fn count(&self, op: Op, waited: Duration, failure: Option<Code>) {
        self.requests[op as usize][failure.map_or(0, |code| code as usize + 1)]
            .fetch_add(1, Relaxed);
        let is_late = match (op, failure) {
            (Op::Watch | Op::Status | Op::Other, _) | (_, Some(Code::Overloaded)) => false,
            (_, Some(Code::Unavailable | Code::OutcomeUnknown)) => true,
            (Op::Derive | Op::Batch, _) => waited > DERIVE_ON_TIME,
            _ => waited > OTHER_ON_TIME,
        };
        if is_late {
            self.late[op as usize].fetch_add(1, Relaxed);
        }
    }
}

impl Default for Sessions {
    fn default() -> Self {
        Self(Pool::new(SESSIONS))
    }
}

impl Service {
    /// Clients that are served in datagrams.
    pub fn sessions(&self) -> usize {
        self.meters.iter().map(|it| it.sessions.0.used()).sum()
    }

    /// Its sessions and connections, for each client thread.
    pub fn crowd(&self) -> usize {
        (self.sessions() + self.connections.used()) / self.meters.len()
    }
}

impl Default for Memory {
    fn default() -> Self {
        Self(Pool::new(MEMORY_BYTES))
    }
}

impl Default for Timings {
    fn default() -> Self {
        let histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 15));
        Self {
            confirm: histogram(),
            write: histogram(),
        }
    }
}

/// Since the node started.
pub(crate) fn totals(lanes: &[Arc<Meters>]) -> Served {
    let kinds = [
        [Op::Derive, Op::Batch],
        [Op::Get, Op::List],
        [Op::Put, Op::Delete],
    ];
    let mut totals = Served::default();
    for meters in lanes {
        for (kind, ops) in kinds.into_iter().enumerate() {
            for op in ops.map(|op| op as usize) {
                let results = meters.requests[op].each_ref().map(|it| it.load(Relaxed));
                totals.asked[kind] += results.iter().sum::<u64>();
                totals.refused[kind] += results[Code::Overloaded as usize + 1];
                totals.late[kind] += meters.late[op].load(Relaxed);
            }
        }
        totals.handshakes_shed += meters.handshakes_shed.load(Relaxed);
    }
    totals
}

pub fn register(registry: &mut Registry, service: Arc<Service>) {
    let Timings { confirm, write } = &service.timings;
    registry.register(
        "confirm_seconds",
        "How long clients' rounds waited for a confirm",
        confirm.clone(),
    );
    registry.register(
        "write_seconds",
        "How long forwarded writes waited for their outcome",
        write.clone(),
    );
    registry.register_collector(Box::new(Node { service }));
}

struct Node {
    service: Arc<Service>,
}

impl Node {
    fn sum(&self, counter: impl Fn(&Meters) -> &AtomicU64) -> u64 {
        let lanes = self.service.meters.iter();
        lanes.map(|meters| counter(meters).load(Relaxed)).sum()
    }

    fn encode_requests(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let help = "Clients' requests, by kind and result.";
        let mut requests =
            encoder.encode_descriptor("requests", help, None, MetricType::Counter)?;
        for (op, op_name) in OPS.into_iter().enumerate() {
            for (result, result_name) in RESULTS.into_iter().enumerate() {
                let count = self.sum(|counts| &counts.requests[op][result]);
                // A series that began above zero would show no increase, and so raise no alert.
                let is_alerted = (op_name, result_name) == ("put", "quota_exceeded");
                if count > 0 || result == 0 || is_alerted {
                    let labels = [("op", op_name), ("result", result_name)];
                    requests
                        .encode_family(&labels)?
                        .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
                }
            }
        }

        let help = "Requests that took too long here, or failed for no fault of their app's.";
        let mut late =
            encoder.encode_descriptor("requests_late", help, None, MetricType::Counter)?;
        for (op, op_name) in OPS.into_iter().enumerate() {
            let count = self.sum(|counts| &counts.late[op]);
            late.encode_family(&[("op", op_name)])?
                .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
        }
        Ok(())
    }

    fn encode_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let mut counter = |name, help, value: u64| {
            ConstCounter::new(value).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Counter,
            )?)
        };
        counter(
            "handshakes",
            "Clients' handshakes that succeeded.",
            self.sum(|counts| &counts.handshakes),
        )?;
        counter(
            "handshakes_failed",
            "Clients' handshakes that did not.",
            self.sum(|counts| &counts.handshakes_failed),
        )?;
        counter(
            "handshakes_shed",
            "Handshakes given up on while they waited for their turn.",
            self.sum(|counts| &counts.handshakes_shed),
        )?;
        counter(
            "dials_turned_away",
            "Library clients that could wait, and were refused before their handshake.",
            self.sum(|counts| &counts.dials_turned_away),
        )?;
        counter(
            "spares_evicted",
            "Unused connections closed to make room.",
            self.sum(|counts| &counts.spares_evicted),
        )?;
        counter(
            "datagrams_refused",
            "Datagrams that were forged, replayed, of no session, or past their app's share.",
            self.sum(|counts| &counts.datagrams_refused),
        )?;
        counter(
            "cold_reads",
            "Reads that had to wait for the disk.",
            self.sum(|counts| &counts.cold_reads),
        )?;
        counter(
            "connections_refused",
            "Connections past their app's share.",
            self.sum(|counts| &counts.connections_refused),
        )?;
        let (trail, node) = (self.service.trail.as_ref(), &self.service.gate.counters);
        counter(
            "audit_records",
            "Audit records made.",
            trail.map_or(0, Trail::records),
        )?;
        counter(
            "audit_records_lost",
            "Audit records dropped because the disk was behind.",
            trail.map_or(0, Trail::records_lost),
        )?;
        counter(
            "terms_sequenced",
            "Terms in which this node was the sequencer.",
            node.terms_sequenced.load(Relaxed),
        )?;
        counter(
            "confirms",
            "Confirms from the registry.",
            node.confirms.load(Relaxed),
        )?;
        counter(
            "secrets_sealed",
            "Times that it sealed the secret to a joiner.",
            node.secrets_sealed.load(Relaxed),
        )?;
        counter(
            "claims_wiped",
            "Secrets wiped because their claim lost.",
            node.claims_wiped.load(Relaxed),
        )?;
        counter(
            "replies_rejected",
            "Peers' replies that failed a check.",
            node.replies_rejected.load(Relaxed),
        )?;
        counter(
            "blocks_fetched",
            "Blocks fetched from peers.",
            node.blocks_fetched.load(Relaxed),
        )?;
        counter(
            "pieces_fetched",
            "Pieces of state fetched from peers.",
            node.pieces_fetched.load(Relaxed),
        )?;
        counter(
            "reads_borrowed",
            "Reads that a peer answered, since this node was behind.",
            node.reads_borrowed.load(Relaxed),
        )?;
        counter(
            "disk_damage",
            "Damaged values, frames and files found on this node's disk.",
            node.damage_found.load(Relaxed),
        )?;
        counter(
            "blocks_carried",
            "Blocks given to the registry to carry.",
            node.blocks_carried.load(Relaxed),
        )?;
        let help = "Terms that this node gave up as the sequencer.";
        let mut family =
            encoder.encode_descriptor("resignations", help, None, MetricType::Counter)?;
        node.resignations().try_for_each(|(reason, count)| {
            ConstCounter::new(count).encode(family.encode_family(&[("reason", reason)])?)
        })
    }

    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let mut gauge = |name, help, value: u64| {
            ConstGauge::new(value as i64).encode(encoder.encode_descriptor(
                name,
                help,
                None,
                MetricType::Gauge,
            )?)
        };
        let (service, node) = (&self.service, &self.service.gate.counters);
        let lanes = || service.meters.iter();
        gauge(
            "serving",
            "1 while the node answers clients.",
            u64::from(service.refusal().is_none()),
        )?;
        gauge(
            "starved",
            "1 while it is far slower than its peers, and asks clients to prefer those.",
            u64::from(service.gate.is_starved()),
        )?;
        gauge(
            "write_window_bytes",
            "The writes that the sequencer lets all nodes have on their way.",
            node.window_bytes.load(Relaxed),
        )?;
        gauge(
            "epoch",
            "The epoch of its view.",
            service.gate.standing().epoch(),
        )?;
        gauge("term", "The sequencer's term.", node.term.load(Relaxed))?;
        gauge(
            "applied_height",
            "The newest block that readers see.",
            node.applied_height.load(Relaxed),
        )?;
        gauge(
            "disk_room_bytes",
            "How much more data its disk can take.",
            node.disk_room.load(Relaxed),
        )?;
        gauge(
            "disk_used_bytes",
            "The data on its disk, without garbage.",
            node.disk_used.load(Relaxed),
        )?;
        gauge(
            "sessions",
            "Clients that it serves in datagrams.",
            service.sessions() as u64,
        )?;
        gauge(
            "sessions_ignored_percent",
            "Of those, how many it does not hear or has told to pause, because it is past its capacity.",
            (lanes().map(|lane| lane.ignored_percent.load(Relaxed)).max()).unwrap_or(0),
        )?;
        gauge(
            "connections",
            "Clients' open connections.",
            service.connections.used() as u64,
        )?;
        gauge(
            "watches",
            "Clients' open watches.",
            service.watches.used() as u64,
        )?;
        gauge(
            "request_memory_bytes",
            "Memory held for requests in progress.",
            lanes().map(|lane| lane.memory.0.used() as u64).sum(),
        )?;
        gauge(
            "audit_unwritten_bytes",
            "Audit records that wait for the disk.",
            service.trail.as_ref().map_or(0, Trail::unwritten_bytes) as u64,
        )?;
        gauge(
            "requests_in_line",
            "Connections that wait for their app's turn on a busy thread.",
            lanes().map(|lane| lane.turns.waiting() as u64).sum(),
        )
    }
}

impl Collector for Node {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_requests(&mut encoder)?;
        self.encode_counters(&mut encoder)?;
        self.encode_gauges(&mut encoder)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Node")
    }
}
