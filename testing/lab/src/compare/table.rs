//! What is compared, and the targets. Rows of one name put the same load on each system.

use std::collections::BTreeMap;
use std::fmt;

use crate::bench::Operation;
use crate::bench::{loops::Figures, operation::Shape};
use crate::caller::Protocol;
use crate::value;

/// A system, and its number of serving processes.
#[derive(Clone, Copy)]
pub enum Kind {
    Kedge(usize),
    Bare(usize),
    Vault(usize),
    Etcd(usize),
    Nats(usize),
}

#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Derives from an ordinary HTTP client.
    Http(Protocol),
    /// The same with `Kedge-Time`.
    Stamped(Protocol),
    /// Or with a `traceparent` of its own on each.
    Traced(Protocol),
    /// A full handshake, then one derive.
    Connect,
    /// As in `kedge-lab bench`. For etcd and NATS, the same in their own protocols.
    Bench(Operation),
    /// Derives through `kedge agent`, whose CPU time counts.
    Agent,
    /// Runs of `kedge derive`.
    Command,
}

pub struct Row {
    pub name: &'static str,
    pub work: Work,
    pub shape: Shape,
}

pub struct Target {
    row: &'static str,
    figure: Figure,
    /// What the row is divided by.
    against: Option<&'static str>,
    /// The least that meets it; for a wait, the most.
    bound: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum Figure {
    Rate,
    PerCpu,
    P99,
}

const HTTP1: Row = row("http1", Work::Http(Protocol::Http1), 256, 1);
const HTTP1_MANY: Row = row("http1_2k", HTTP1.work, 2048, 1);
const HTTP1_FLOOD: Row = row("http1_16k", HTTP1.work, 16_384, 1);
const HTTP2: Row = row("http2", Work::Http(Protocol::Http2), 24, 64);
const HTTP1_STAMPED: Row = row("http1_stamped", Work::Stamped(Protocol::Http1), 256, 1);
const HTTP2_STAMPED: Row = row("http2_stamped", Work::Stamped(Protocol::Http2), 24, 64);
const HTTP1_TRACED: Row = row("http1_traced", Work::Traced(Protocol::Http1), 256, 1);
const HTTP2_TRACED: Row = row("http2_traced", Work::Traced(Protocol::Http2), 24, 64);
const CONNECT: Row = row("connect", Work::Connect, 256, 1);
const DERIVE: Row = usual("derive", Operation::Derive);
const GET: Row = usual("get", Operation::Get);
const PUT: Row = usual("put", Operation::Put);
const PUT_MANY: Row = row("put_4k", PUT.work, 64, 64);
const GET_ONE: Row = row("get_one", GET.work, 1, 1);
const PUT_ONE: Row = row("put_one", PUT.work, 1, 1);

pub const SYSTEMS: &[(Kind, &[Row])] = &[
    (Kind::Vault(3), &[HTTP1]),
    (
        Kind::Bare(3),
        &[
            HTTP1,
            HTTP1_MANY,
            HTTP1_FLOOD,
            HTTP2,
            HTTP1_STAMPED,
            HTTP2_STAMPED,
            CONNECT,
        ],
    ),
    (
        Kind::Kedge(3),
        &[
            HTTP1,
            HTTP1_MANY,
            HTTP1_FLOOD,
            HTTP2,
            HTTP1_STAMPED,
            HTTP2_STAMPED,
            HTTP1_TRACED,
            HTTP2_TRACED,
            DERIVE,
            row("derive_flood", DERIVE.work, 240, 256),
            usual("batch", Operation::Batch),
            usual("hmac", Operation::Hmac),
            row("http1_one", HTTP1.work, 1, 1),
            row("derive_one", DERIVE.work, 1, 1),
            row("agent_one", Work::Agent, 1, 1),
            row("agent", Work::Agent, 64, 1),
            row("command", Work::Command, 1, 1),
            CONNECT,
            usual("fleet", Operation::Fleet),
        ],
    ),
    (Kind::Etcd(5), &[GET_ONE, PUT_ONE, GET, PUT, PUT_MANY]),
    (Kind::Nats(5), &[PUT_ONE, GET, PUT, PUT_MANY]),
    (
        Kind::Kedge(5),
        &[
            GET_ONE,
            PUT_ONE,
            GET,
            usual("get_plain", Operation::GetPlain),
            PUT,
            usual("put_plain", Operation::PutPlain),
            sized("get_32", GET, 32),
            sized("put_32", PUT, 32),
            sized("get_64k", row("", GET.work, 24, 4), value::MAX_BYTES),
            sized("put_64k", row("", PUT.work, 24, 1), value::MAX_BYTES),
            PUT_MANY,
            row("put_flood", PUT.work, 240, 256),
        ],
    ),
    (Kind::Etcd(15), &[PUT]),
    (Kind::Kedge(15), &[PUT]),
];

pub const TARGETS: &[Target] = &[
    target("kedge3.http2", Figure::PerCpu, Some("bare3.http2"), 0.85),
    target(
        "kedge3.http1_stamped",
        Figure::PerCpu,
        Some("bare3.http1_stamped"),
        0.9,
    ),
    target(
        "kedge3.http2_stamped",
        Figure::PerCpu,
        Some("bare3.http2_stamped"),
        0.85,
    ),
    target("kedge3.derive", Figure::PerCpu, Some("bare3.http1"), 2.0),
    target("kedge3.hmac", Figure::PerCpu, Some("vault3.http1"), 20.0),
    target("kedge3.batch", Figure::PerCpu, None, 1e6),
    target("kedge5.get", Figure::PerCpu, Some("etcd5.get"), 10.0),
    target("kedge5.put", Figure::Rate, Some("etcd5.put"), 4.0),
    target("kedge5.put", Figure::PerCpu, Some("nats5.put"), 3.0),
    target("kedge5.put", Figure::P99, Some("etcd5.put"), 1.0),
    target("kedge5.put_4k", Figure::Rate, Some("etcd5.put_4k"), 4.0),
    target("kedge15.put", Figure::Rate, Some("etcd15.put"), 4.0),
    target("kedge15.put", Figure::P99, Some("etcd15.put"), 1.0),
    target("kedge3.connect", Figure::PerCpu, Some("bare3.connect"), 0.8),
    target(
        "kedge3.http1_16k",
        Figure::Rate,
        Some("kedge3.http1_2k"),
        0.9,
    ),
    target(
        "kedge3.derive_flood",
        Figure::Rate,
        Some("kedge3.derive"),
        0.9,
    ),
    target("kedge5.put_flood", Figure::Rate, Some("kedge5.put_4k"), 0.9),
];

impl Target {
    /// `None` unless its rows were run.
    pub fn judge(&self, results: &BTreeMap<String, Vec<Figures>>) -> Option<String> {
        let (name, read): (_, fn(&Figures) -> f64) = match self.figure {
            Figure::Rate => ("per_s", |figures| figures.per_s),
            Figure::PerCpu => ("per_cpu_s", |figures| figures.per_cpu_s),
            Figure::P99 => ("p99_ms", |figures| figures.p99_ms),
        };
        let median = |row| {
            let mut values: Vec<_> = results.get(row)?.iter().map(read).collect();
            values.sort_by(f64::total_cmp);
            Some(values[(values.len() - 1) / 2].midpoint(values[values.len() / 2]))
        };
        let value = median(self.row)? / self.against.map_or(Some(1.0), median)?;
        let (met, limit) = match self.figure {
            Figure::P99 => (value <= self.bound, "most"),
            _ => (value >= self.bound, "least"),
        };
        Some(format!(
            "{:<6} {} {name} is {value:.2}{}; wanted at {limit} {}",
            if met { "met" } else { "missed" },
            self.row,
            self.against
                .map_or(String::new(), |row| format!(" times {row}")),
            self.bound
        ))
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kedge(size) => write!(f, "kedge{size}"),
            Self::Bare(size) => write!(f, "bare{size}"),
            Self::Vault(size) => write!(f, "vault{size}"),
            Self::Etcd(size) => write!(f, "etcd{size}"),
            Self::Nats(size) => write!(f, "nats{size}"),
        }
    }
}

const fn row(name: &'static str, work: Work, clients: usize, in_flight: usize) -> Row {
    let shape = Shape::new(clients, in_flight);
    Row { name, work, shape }
}

const fn usual(name: &'static str, operation: Operation) -> Row {
    let (work, shape) = (Work::Bench(operation), operation.shape());
    Row { name, work, shape }
}

const fn sized(name: &'static str, mut row: Row, value_bytes: u32) -> Row {
    (row.name, row.shape.value_bytes) = (name, value_bytes);
    row
}

const fn target(
    row: &'static str,
    figure: Figure,
    against: Option<&'static str>,
    bound: f64,
) -> Target {
    Target {
        row,
        figure,
        against,
        bound,
    }
}
