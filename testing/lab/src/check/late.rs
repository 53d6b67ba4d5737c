//! The late requests one by one: which of them nothing could have saved, and how long each fault left them late.

use std::fmt::Write;

use serde::Serialize;

use super::waits::{Class, IN_FLIGHT, Late, Waits};
use crate::record::{Micros, SECOND, seconds};
use crate::timeline::{Span, Struck, Timeline};

/// What clients saw from a fault's start until the next one's.
#[derive(Clone, Debug, Serialize)]
pub struct FaultSummary {
    pub what: String,
    pub lasted_s: f64,
    pub write_pause_s: Option<f64>,
    /// Of the requests in its whole seconds.
    pub on_time_share: Option<f64>,
    /// For derives, reads and writes: the p99 in those seconds, and just before the first fault.
    pub p99_ms: Vec<(&'static str, f64, f64)>,
    /// Only the kinds of request that were ever late.
    pub late: Vec<Lateness>,
    /// Each node that it hit or added, and the seconds from its end until that node served. Null is never.
    pub served_after_s: Vec<(String, f64)>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Lateness {
    pub class: &'static str,
    pub during: usize,
    /// From the fault's start to the last of those.
    pub last_during_s: Option<f64>,
    pub after: usize,
    /// From the fault's end until requests were on time again, and stayed so for [`CALM`].
    pub stayed_late_s: f64,
    pub avoidable: usize,
}

const CALM: Micros = 2 * SECOND;
/// Only the end of the time before the first fault is quiet: the start of a load is a shock of its own.
const QUIET: Micros = 5 * SECOND;
const CSV_ROWS: usize = 100_000;

/// `waits.late` must be in time order.
pub fn by_fault(timeline: &Timeline, waits: &Waits) -> Vec<FaultSummary> {
    let summary = |fault: &Struck| {
        let starts = timeline.faults.iter().map(|other| other.from);
        let next = starts.filter(|&from| from > fault.to + CALM).min();
        let span = Span {
            from: fault.from.saturating_sub(IN_FLIGHT),
            to: next.map(|from| from - IN_FLIGHT),
        };
        let lateness = |class: Class| {
            let late = waits.late.iter();
            let late = late.filter(|late| late.class == class && span.contains(late.due));
            lateness(class, &late.collect::<Vec<_>>(), fault, timeline)
        };
        let served = fault.served.iter().map(|(node, to)| {
            let (from, to) = (fault.to, *to);
            (node.clone(), Span { from, to }.seconds())
        });
        let is_during = |second| (fault.from..fault.to).contains(&(second + SECOND / 2));
        let p99 = |class: Class| {
            let p99 = |wanted: &dyn Fn(Micros) -> bool| {
                waits
                    .total(|second, it| it == class && wanted(second))
                    .quantile_of_all_ms(0.99)
            };
            let quiet = p99(&|second| {
                (1..QUIET).contains(&timeline.faults[0].from.saturating_sub(second + SECOND / 2))
            })?;
            Some((class.name(), p99(&is_during)?, quiet))
        };
        FaultSummary {
            on_time_share: waits.total(|second, _| is_during(second)).on_time_share(),
            p99_ms: [Class::Derive, Class::Get, Class::Put]
                .into_iter()
                .filter_map(p99)
                .collect(),
            what: fault.what.clone(),
            lasted_s: seconds(fault.to.saturating_sub(fault.from)),
            write_pause_s: waits.write_outage_s(&span.outside()),
            late: Class::ALL.into_iter().filter_map(lateness).collect(),
            served_after_s: served.collect(),
        }
    };
    timeline.faults.iter().map(summary).collect()
}

fn lateness(class: Class, late: &[&Late], fault: &Struck, timeline: &Timeline) -> Option<Lateness> {
    let (during, after) = late.split_at(late.partition_point(|late| late.due < fault.to));
    let mut calm_from = fault.to;
    for late in after {
        if late.due <= calm_from + CALM {
            calm_from = late.due;
        }
    }
    (!late.is_empty()).then(|| Lateness {
        class: class.name(),
        during: during.len(),
        last_during_s: during
            .last()
            .map(|late| seconds(late.due.saturating_sub(fault.from))),
        after: after.len(),
        stayed_late_s: seconds(calm_from - fault.to),
        avoidable: late.iter().filter(|it| it.is_avoidable(timeline)).count(),
    })
}

/// An even sample, if there are too many.
pub fn csv(timeline: &Timeline, waits: &Waits) -> String {
    let start = timeline.start.or(waits.first_second()).unwrap_or(0);
    let mut csv = String::from(
        "due_s,class,region,wait_ms,send_lag_ms,answered,starting,avoidable,client,machine,node,load_lagged\n",
    );
    let step = waits.late.len().div_ceil(CSV_ROWS).max(1);
    for late in waits.late.iter().step_by(step) {
        _ = writeln!(
            csv,
            "{:.3},{},{},{},{},{},{},{},{:?},{},{:08x},{}",
            seconds(late.due.saturating_sub(start)),
            late.class.name(),
            late.region,
            late.wait / 1000,
            late.lag / 1000,
            late.answered,
            late.starting,
            late.is_avoidable(timeline),
            late.client,
            late.machine,
            late.node,
            late.had_lagging_load
        );
    }
    csv
}
