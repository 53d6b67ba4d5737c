//! The checker: reads what clients recorded, looks for broken promises, and measures each `[expect]` figure.

mod answers;
mod causes;
mod late;
mod print;
mod report;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;

use self::answers::Answers;
pub use self::causes::Cause;
pub use self::late::{FaultSummary, Lateness};
pub use self::report::{ClassSummary, Figure, Promise, Report, Violation, WindowSummary};
use self::waits::{Class, Waits};
pub use self::waits::{DEADLINE, Tally};
use crate::clock::Offsets;
use crate::load::Stalls;
use crate::record::{self, Answer, Micros, Record, Request, Stage, node_tag, seconds};
use crate::reference::Reference;
use crate::timeline::{Span, Timeline, Window};
use crate::workload::FIGURES;

/// The promise on revocation, whatever a workload expects.
const REVOCATION_LIMIT_S: f64 = 10.0;
/// A report lists this many violations and counts the rest.
const VIOLATIONS_SHOWN: usize = 50;

/// Collects records in any order. It must see every write made to the secrets that it judges.
#[derive(Default)]
pub struct Checker {
    answers: Answers,
    waits: Waits,
    reference: Option<Reference>,
    clock_error: Micros,
    /// Of the process whose record is being added.
    stalls: Stalls,
}

impl Checker {
    /// Without a reference, derived keys are compared only with each other, and each takes memory.
    /// `clock_error` is the most by which a recording machine's clock may be wrong, apart from what
    /// [`Offsets`] beside its records say.
    pub fn new(reference: Option<Reference>, clock_error: Micros) -> Self {
        Self {
            reference,
            clock_error,
            ..Self::default()
        }
    }

    pub fn read(self, files: &[PathBuf]) -> Result<Self> {
        self.read_with(files, Self::add)
    }

    /// Reads the records of earlier loads on the same cluster. They are checked, but are in no figure.
    pub fn read_earlier(self, files: &[PathBuf]) -> Result<Self> {
        self.read_with(files, |checker, record| {
            checker.add(Record {
                stage: Stage::Unmeasured,
                ..record
            })
        })
    }

    pub fn add(&mut self, record: Record) {
        self.waits.add(&record, &self.stalls);
        match (&self.reference, record.request, &record.answer) {
            (Some(reference), Request::Derive { path, context }, &Answer::Key(key)) => self
                .answers
                .add_derive_to_match(reference, (record.app, path, context), key),
            _ => self.answers.add(record, self.clock_error),
        }
    }

    fn read_with(self, files: &[PathBuf], add: fn(&mut Self, Record)) -> Result<Self> {
        let read = |path: &PathBuf| {
            let mut part = Self::new(self.reference.clone(), self.clock_error);
            let folder = path.parent().unwrap_or(path);
            let offsets = Offsets::read(folder)?;
            let stalls = Stalls::read(path)?.0.into_iter();
            let common = |(from, to)| (offsets.to_common(from), offsets.to_common(to));
            part.stalls = Stalls(stalls.map(common).collect());
            let mut widest = self.clock_error;
            record::read(path, |mut record| {
                let (offset, error) = offsets.at(record.due);
                record.due = record.due.saturating_add_signed(offset);
                part.clock_error = self.clock_error + error;
                widest = widest.max(part.clock_error);
                add(&mut part, record)
            })?;
            part.clock_error = widest;
            let machine = Arc::from(folder.file_name().unwrap_or_default().to_string_lossy());
            for late in &mut part.waits.late {
                late.machine = Arc::clone(&machine);
            }
            anyhow::Ok(part)
        };
        let parts = files.par_iter().map(read);
        let all = parts.try_reduce(Self::default, |a, b| Ok(a.merge(b)))?;
        Ok(self.merge(all))
    }

    fn merge(self, other: Self) -> Self {
        Self {
            answers: self.answers.merge(other.answers),
            waits: self.waits.merge(other.waits),
            clock_error: self.clock_error.max(other.clock_error),
            ..self
        }
    }

    pub fn report(self, timeline: &Timeline, expect: &BTreeMap<String, f64>) -> Report {
        let Self {
            answers,
            mut waits,
            clock_error,
            ..
        } = self;
        waits.sort();
        let mut judgement = answers.judge();
        let crashes = timeline.crashes.iter().map(|detail| Violation {
            promise: Promise::Alive,
            detail: detail.clone(),
        });
        judgement.violations.extend(crashes);
        let revocation_s = slowest_revocation(timeline, &waits, &mut judgement.violations);

        let recoveries = recoveries_from_outages(timeline, &waits);
        let all = waits.total(|_, _| true);
        let classes = Class::ALL.map(|wanted| waits.total(|_, class| class == wanted));
        let p99 = |class: Class| classes[class as usize].quantile_of_all_ms(0.99);
        let avoidable = waits.late.iter().filter(|late| late.is_avoidable(timeline));
        let avoidable_late = avoidable.count() as u64;
        let faults = late::by_fault(timeline, &waits);
        let p99s = faults.iter().flat_map(|fault| &fault.p99_ms);
        let values = [
            all.on_time_share(),
            all.share(avoidable_late),
            p99(Class::Derive),
            p99(Class::Get),
            p99(Class::Put),
            p99(Class::Connect),
            p99s.map(|(_, during, quiet)| during / quiet)
                .reduce(f64::max),
            all.refused_share(),
            classes[Class::Derive as usize].refused_share(),
            waits.write_outage_s(&timeline.majority_down),
            revocation_s,
            longest(timeline.joins.iter()),
            longest(timeline.recoveries.iter().chain(&recoveries)),
            timeline.terms_ended.map(f64::from),
            timeline.nodes_stopped.map(f64::from),
        ];
        let figure = |(&name, value): (&&'static str, _)| {
            Figure::new(name, value, expect.get(name).copied())
        };
        // The last two exist only under a toll.
        let applies = |it: &Figure| {
            it.value.is_some()
                || it.expected.is_some()
                || !FIGURES[FIGURES.len() - 2..].contains(&it.name)
        };

        let violation_count = judgement.violations.len();
        judgement.violations.truncate(VIOLATIONS_SHOWN);
        let start = timeline.start.or(waits.first_second()).unwrap_or(0);
        Report {
            violations: judgement.violations,
            violation_count,
            undecided_secrets: judgement.undecided,
            figures: FIGURES
                .iter()
                .zip(values)
                .map(figure)
                .filter(applies)
                .collect(),
            classes: Class::ALL
                .iter()
                .zip(&classes)
                .map(|(class, tally)| ClassSummary::new(class.name(), tally))
                .collect(),
            regions: waits
                .by_region
                .iter()
                .map(|(&(region, class), tally)| {
                    (
                        timeline.region(region),
                        ClassSummary::new(class.name(), tally),
                    )
                })
                .collect(),
            clients: waits
                .by_client
                .iter()
                .map(|(&(kind, class), tally)| (kind, ClassSummary::new(class.name(), tally)))
                .collect(),
            requests_with_lagging_load: all.with_lagging_load,
            late_with_lagging_load: all.late_with_lagging_load,
            on_time_share_without_lagging_load: all.on_time_share_without_lag(),
            late: all.requests - all.on_time,
            avoidable_late,
            causes: causes::of(timeline, &waits),
            back_on_time_s: causes::back_on_time_s(timeline, &waits),
            faults,
            clock_error_ms: clock_error as f64 / 1000.0,
            windows: timeline
                .windows
                .iter()
                .map(|window| summarise(window, timeline, &waits))
                .collect(),
            worst_send_lag_ms: all.worst_lag as f64 / 1000.0,
            events: timeline
                .events
                .iter()
                .map(|e| (seconds(e.at.saturating_sub(start)), e.what.clone()))
                .collect(),
            servers: timeline.servers.clone(),
            waits_csv: waits.csv(start),
            apps_csv: waits.apps_csv(),
            late_csv: late::csv(timeline, &waits),
        }
    }
}

fn summarise(
    &Window { ref what, from, to }: &Window,
    timeline: &Timeline,
    waits: &Waits,
) -> WindowSummary {
    let summary = |wanted: Class| {
        let tally = waits.total(|second, class| class == wanted && (from..to).contains(&second));
        ClassSummary::new(wanted.name(), &tally)
    };
    let span = Span { from, to: Some(to) };
    let writes = waits.writes_in(span).into_iter();
    let all = waits.total(|second, _| (from..to).contains(&second));
    WindowSummary {
        on_time_share: all.on_time_share(),
        on_time_share_without_lagging_load: all.on_time_share_without_lag(),
        writes_by_region: writes
            .map(|(region, tally)| (timeline.region(region), ClassSummary::new("put", &tally)))
            .collect(),
        what: what.clone(),
        classes: Class::ALL.map(summary).into(),
        write_outage_s: waits.write_outage_s(&span.outside()),
    }
}

fn slowest_revocation(
    timeline: &Timeline,
    waits: &Waits,
    violations: &mut Vec<Violation>,
) -> Option<f64> {
    let mut slowest = None;
    for revocation in &timeline.revocations {
        let last_answer = waits
            .last_answer
            .get(&node_tag(revocation.node))
            .copied()
            .unwrap_or(0);
        for (last, did) in [
            (last_answer.max(revocation.last_served), "answered a client"),
            (revocation.last_sent_to, "was sent data"),
        ] {
            let after = seconds(last.saturating_sub(revocation.acknowledged));
            slowest = Some(after.max(slowest.unwrap_or(0.0)));
            if after > REVOCATION_LIMIT_S {
                let detail = format!(
                    "node {} {did} {after:.1} s after its revocation",
                    revocation.node
                );
                violations.push(Violation {
                    promise: Promise::Sealed,
                    detail,
                });
            }
        }
    }
    slowest
}

/// From the end of each time without a majority until the cluster served, if the load went on.
fn recoveries_from_outages(timeline: &Timeline, waits: &Waits) -> Vec<Span> {
    let ends = timeline.majority_down.iter().filter_map(|down| down.to);
    ends.filter(|&ended| waits.total(|second, _| second >= ended).requests > 0)
        .map(|from| Span {
            from,
            to: waits.serving_again(from),
        })
        .collect()
}

fn longest<'a>(spans: impl Iterator<Item = &'a Span>) -> Option<f64> {
    spans.map(Span::seconds).reduce(f64::max)
}
