//! Measures the service: waits, refusals and outages, in total and second by second.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write as _;
use std::sync::Arc;

use hdrhistogram::Histogram;
use rayon::prelude::*;

use crate::load::Stalls;
use crate::timeline::Span;
use crate::{
    record::{ClientKind, Micros, Record, Request, SECOND, Stage, seconds},
    timeline::Timeline,
};

/// No answer by then is a refusal.
pub const DEADLINE: Micros = 2 * SECOND;
const DERIVE_DEADLINE: Micros = SECOND / 4;
/// A second in which this share of requests was on time counts as serving again.
const SERVING_SHARE: f64 = 0.99;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Derive,
    Get,
    /// Conditional writes and deletes too.
    Put,
    List,
    Connect,
}

#[derive(Clone)]
pub struct Tally {
    pub requests: u64,
    pub on_time: u64,
    /// Of those not on time, the ones made before their client's first answer.
    pub late_starting: u64,
    /// Those whose load sent them late, or stalled, for over a fifth of their deadline. And the late ones of those.
    pub with_lagging_load: u64,
    pub late_with_lagging_load: u64,
    /// The most by which the load itself sent one late.
    pub worst_lag: Micros,
    /// The waits of answered requests, to three digits.
    waits: Histogram<u32>,
}

#[derive(Default)]
pub struct Waits {
    /// By the Unix second in which the request was due.
    by_second: BTreeMap<(u64, Class), Tally>,
    /// By the position of the client's region.
    pub by_region: BTreeMap<(u8, Class), Tally>,
    pub by_client: BTreeMap<(ClientKind, Class), Tally>,
    /// The requests, and those on time.
    by_app: BTreeMap<(u32, Class), (u64, u64)>,
    pub late: Vec<Late>,
    writes: Vec<Write>,
    write_answers: Vec<Micros>,
    /// When each node last answered anything.
    pub last_answer: HashMap<u32, Micros>,
}

struct Write {
    due: Micros,
    wait: Option<Micros>,
    region: u8,
}

impl Class {
    pub const ALL: [Self; 5] = [
        Self::Derive,
        Self::Get,
        Self::Put,
        Self::List,
        Self::Connect,
    ];

    pub fn deadline(self) -> Micros {
        match self {
            Self::Derive => DERIVE_DEADLINE,
            _ => DEADLINE,
        }
    }

    pub fn name(self) -> &'static str {
        ["derive", "get", "put", "list", "connect"][self as usize]
    }
}

impl Waits {
    pub fn add(&mut self, record: &Record, stalls: &Stalls) {
        if record.answer.is_answer() {
            let last = self.last_answer.entry(record.node).or_default();
            *last = record.answered_after().max(*last);
        }
        let class = match (record.stage, record.request) {
            (Stage::Unmeasured, _) => return,
            (Stage::Connecting, _) => Class::Connect,
            (_, Request::Derive { .. }) => Class::Derive,
            (_, Request::Get { .. }) => Class::Get,
            (_, Request::Put { .. } | Request::Delete { .. }) => Class::Put,
            (_, Request::List { .. }) => Class::List,
        };
        let wait = Some(u64::from(record.wait))
            .filter(|&wait| record.answer.is_answer() && wait <= DEADLINE);
        let deadline = class.deadline();
        let is_late = wait.is_none_or(|wait| wait > deadline);
        // Judged over the time that it was allowed, and not the time that it took, or waiting would excuse a request.
        let stalled = stalls.between(record.due, record.due + deadline);
        let had_lagging_load = stalled.max(record.lag.into()) > deadline / 5;
        let starting = record.stage == Stage::Starting;
        for tally in [
            self.by_second
                .entry((record.due / SECOND, class))
                .or_default(),
            self.by_region.entry((record.region, class)).or_default(),
            self.by_client.entry((record.client, class)).or_default(),
        ] {
            tally.add(wait, deadline);
            tally.late_starting += u64::from(is_late && starting);
            tally.with_lagging_load += u64::from(had_lagging_load);
            tally.late_with_lagging_load += u64::from(is_late && had_lagging_load);
            tally.worst_lag = tally.worst_lag.max(record.lag.into());
        }
        self.count_for((record.app, class), (1, u64::from(!is_late)));
        if is_late {
            self.late.push(Late {
                due: record.due,
                wait: record.wait,
                lag: record.lag,
                had_lagging_load,
                class,
                region: record.region,
                client: record.client,
                answered: wait.is_some(),
                node: record.node,
                machine: Arc::default(),
                starting,
            });
        }
        if record.request.is_write() {
            self.writes.push(Write {
                due: record.due,
                wait,
                region: record.region,
            });
            self.write_answers
                .extend(wait.map(|wait| record.due + wait));
        }
    }

    fn count_for(&mut self, key: (u32, Class), (requests, on_time): (u64, u64)) {
        let counts = self.by_app.entry(key).or_default();
        *counts = (counts.0 + requests, counts.1 + on_time);
    }

    pub fn apps_csv(&self) -> String {
        let mut csv = String::from("app,class,requests,on_time\n");
        for ((app, class), (requests, on_time)) in &self.by_app {
            _ = writeln!(csv, "{app},{},{requests},{on_time}", class.name());
        }
        csv
    }

    pub fn merge(mut self, mut other: Self) -> Self {
        for (key, tally) in other.by_second {
            self.by_second.entry(key).or_default().merge(&tally);
        }
        for (key, tally) in other.by_region {
            self.by_region.entry(key).or_default().merge(&tally);
        }
        for (key, tally) in other.by_client {
            self.by_client.entry(key).or_default().merge(&tally);
        }
        for (key, counts) in other.by_app {
            self.count_for(key, counts);
        }
        self.late.append(&mut other.late);
        for (node, at) in other.last_answer {
            let last = self.last_answer.entry(node).or_default();
            *last = at.max(*last);
        }
        self.writes.append(&mut other.writes);
        self.write_answers.append(&mut other.write_answers);
        self
    }

    /// Call it once every record is in, before any question.
    pub fn sort(&mut self) {
        self.late.par_sort_unstable_by_key(|late| late.due);
        self.write_answers.par_sort_unstable();
    }

    /// The sum over the seconds (given by their start) and classes that `wanted` accepts.
    pub fn total(&self, wanted: impl Fn(Micros, Class) -> bool) -> Tally {
        let mut total = Tally::default();
        for (_, tally) in self
            .by_second
            .iter()
            .filter(|((second, class), _)| wanted(second * SECOND, *class))
        {
            total.merge(tally);
        }
        total
    }

    /// The writes that were due in the span, by their client's region.
    pub fn writes_in(&self, span: Span) -> BTreeMap<u8, Tally> {
        let mut tallies = BTreeMap::<_, Tally>::new();
        for write in self.writes.iter().filter(|it| span.contains(it.due)) {
            tallies
                .entry(write.region)
                .or_default()
                .add(write.wait, DEADLINE);
        }
        tallies
    }

    /// The start of the first whole second after `time` in which the cluster served, if there was one.
    pub fn serving_again(&self, time: Micros) -> Option<Micros> {
        let later: Vec<_> = self
            .by_second
            .range((time.div_ceil(SECOND), Class::Derive)..)
            .collect();
        let serves = |tally: &Tally| tally.on_time as f64 >= SERVING_SHARE * tally.requests as f64;
        let mut seconds = later.chunk_by(|a, b| a.0.0 == b.0.0);
        seconds
            .find(|classes| classes.iter().all(|(_, tally)| serves(tally)))
            .map(|classes| classes[0].0.0 * SECOND)
    }

    /// The end of the last second in which the cluster did not serve.
    pub fn serving_for_good(&self) -> Option<Micros> {
        let all = Vec::from_iter(&self.by_second);
        let fell_short = |classes: &&[(_, &Tally)]| {
            let spare = |it: &Tally| it.on_time as f64 - SERVING_SHARE * it.requests as f64;
            classes.iter().map(|it| spare(it.1)).sum::<f64>() < 0.0
        };
        let last = all.chunk_by(|a, b| a.0.0 == b.0.0).rfind(fell_short)?;
        Some((last[0].0.0 + 1) * SECOND)
    }

    /// The longest time for which a write waited and none at all was answered.
    pub fn write_outage_s(&self, apart: &[Span]) -> Option<f64> {
        let answers = &self.write_answers;
        let end = self.writes.iter().map(|it| it.due).max()? + DEADLINE;
        let counted = self
            .writes
            .iter()
            .map(|it| it.due)
            .filter(|&due| !apart.iter().any(|span| span.contains(due)));
        let outage = |due: Micros| {
            let answered = answers
                .get(answers.partition_point(|&at| at < due))
                .copied()
                .unwrap_or(end);
            apart
                .iter()
                .map(|span| span.from)
                .filter(|&from| from > due)
                .fold(answered, Micros::min)
                - due
        };
        counted.map(outage).max().map(seconds)
    }

    pub fn first_second(&self) -> Option<Micros> {
        self.by_second
            .keys()
            .next()
            .map(|(second, _)| second * SECOND)
    }

    pub fn csv(&self, start: Micros) -> String {
        let mut csv = String::from(
            "second,class,requests,answered,on_time,p50_ms,p99_ms,max_ms,send_lag_ms,late_starting,load_lagged,late_load_lagged\n",
        );
        for ((second, class), tally) in &self.by_second {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|q| {
                tally
                    .quantile_ms(q)
                    .map_or(String::new(), |ms| ms.to_string())
            });
            let counts = format!("{},{},{}", tally.requests, tally.answered(), tally.on_time);
            _ = writeln!(
                csv,
                "{},{},{counts},{p50},{p99},{max},{},{},{},{}",
                *second as i64 - (start / SECOND) as i64,
                class.name(),
                tally.worst_lag as f64 / 1000.0,
                tally.late_starting,
                tally.with_lagging_load,
                tally.late_with_lagging_load
            );
        }
        csv
    }
}

impl Tally {
    /// Counts a request, with its wait if it was answered.
    pub fn add(&mut self, wait: Option<Micros>, deadline: Micros) {
        self.requests += 1;
        if let Some(wait) = wait {
            self.on_time += u64::from(wait <= deadline);
            self.waits.record(wait).expect("the histogram grows to fit");
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.requests += other.requests;
        self.on_time += other.on_time;
        self.late_starting += other.late_starting;
        self.with_lagging_load += other.with_lagging_load;
        self.late_with_lagging_load += other.late_with_lagging_load;
        self.worst_lag = self.worst_lag.max(other.worst_lag);
        self.waits
            .add(&other.waits)
            .expect("the histogram grows to fit");
    }

    pub fn answered(&self) -> u64 {
        self.waits.len()
    }

    /// Over all requests, with each that got no answer counted at the deadline.
    pub fn quantile_of_all_ms(&self, quantile: f64) -> Option<f64> {
        let among_answered = quantile * self.requests as f64 / self.answered() as f64;
        match among_answered <= 1.0 {
            true => self.quantile_ms(among_answered),
            false => (self.requests > 0).then_some(DEADLINE as f64 / 1000.0),
        }
    }

    /// Over the answered requests.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.waits.is_empty()).then(|| self.waits.value_at_quantile(quantile) as f64 / 1000.0)
    }

    pub fn on_time_share(&self) -> Option<f64> {
        self.share(self.on_time)
    }

    /// Among the requests whose load did not lag.
    pub fn on_time_share_without_lag(&self) -> Option<f64> {
        let late = self.requests - self.on_time - self.late_with_lagging_load;
        let requests = self.requests - self.with_lagging_load;
        (requests > 0).then(|| 1.0 - late as f64 / requests as f64)
    }

    pub fn refused_share(&self) -> Option<f64> {
        self.share(self.requests - self.answered())
    }

    pub fn share(&self, count: u64) -> Option<f64> {
        (self.requests > 0).then(|| count as f64 / self.requests as f64)
    }
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            requests: 0,
            on_time: 0,
            late_starting: 0,
            with_lagging_load: 0,
            late_with_lagging_load: 0,
            worst_lag: 0,
            waits: Histogram::new(3).expect("three digits are supported"),
        }
    }
}

/// A request that was refused, or answered after its deadline.
#[derive(Clone)]
pub struct Late {
    pub due: Micros,
    pub wait: u32,
    pub lag: u32,
    /// Its load sent it late, or stalled, for over a fifth of the time that it was allowed.
    pub had_lagging_load: bool,
    pub class: Class,
    pub region: u8,
    pub client: ClientKind,
    pub answered: bool,
    /// The tag of the node that answered, or 0.
    pub node: u32,
    /// The name of its record's folder, which on many machines is that of the one that sent it.
    pub machine: Arc<str>,
    /// Made before its client's first answer, so without a lease.
    pub starting: bool,
}

/// A request made this long before the majority went may still have been on its way.
pub(super) const IN_FLIGHT: Micros = SECOND / 4;

/// How long the promises let a library client derive without a majority.
const LEASE: Micros = 8 * SECOND;

impl Late {
    /// False only if the promises allowed no answer when it was made.
    pub fn is_avoidable(&self, timeline: &Timeline) -> bool {
        let within = |spans: &[Span], grace: Micros| {
            spans.iter().any(|&Span { from, to }| {
                let from = (from + grace).saturating_sub(IN_FLIGHT);
                Span { from, to }.contains(self.due)
            })
        };
        let is_leased = self.class == Class::Derive && !self.starting;
        !within(&timeline.all_nodes_down, 0)
            && !within(&timeline.majority_down, if is_leased { LEASE } else { 0 })
    }
}
