//! The checker: reads what clients recorded, looks for broken promises, and measures each `[expect]` figure.

mod answers;
mod history;
mod model;
mod report;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;

use self::answers::Answers;
pub use self::report::{ClassSummary, Figure, Promise, Report, Violation, WindowSummary};
use self::waits::{Class, Waits};
pub use self::waits::{DEADLINE, Tally};
use crate::record::{self, Answer, Micros, Record, Request, SECOND, Stage, node_tag, seconds};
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
}

impl Checker {
    /// Without a reference, derived keys are compared only with each other, and each takes memory.
    /// `clock_error` is the most by which a recording machine's clock may be wrong.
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
        self.waits.add(&record);
        match (&self.reference, record.request, &record.answer) {
            (Some(reference), Request::Derive { path, context }, &Answer::Key(key)) => self
                .answers
                .add_derive_to_match(reference, (record.app, path, context), key),
            _ => self.answers.add(record, self.clock_error),
        }
    }

    fn read_with(mut self, files: &[PathBuf], add: fn(&mut Self, Record)) -> Result<Self> {
        let read = |path: &PathBuf| {
            let mut part = Self::new(self.reference.clone(), self.clock_error);
            record::read(path, |record| add(&mut part, record)).map(|()| part)
        };
        for part in files.par_iter().map(read).collect::<Result<Vec<_>>>()? {
            self.answers = self.answers.merge(part.answers);
            self.waits = self.waits.merge(part.waits);
        }
        Ok(self)
    }

    pub fn report(self, timeline: &Timeline, expect: &BTreeMap<String, f64>) -> Report {
        let Self { answers, waits, .. } = self;
        let mut judgement = answers.judge();
        let crashes = timeline.crashes.iter().map(|detail| Violation {
            promise: Promise::Alive,
            detail: detail.clone(),
        });
        judgement.violations.extend(crashes);
        let revocation_s = slowest_revocation(timeline, &waits, &mut judgement.violations);

        let (apart, recoveries) = outages(timeline, &waits);
        let counted = |second| !apart.iter().any(|span| span.contains(second));
        let all = waits.total(|second, _| counted(second));
        let classes = Class::ALL
            .map(|wanted| waits.total(|second, class| class == wanted && counted(second)));
        let p99 = |class: Class| classes[class as usize].quantile_ms(0.99);
        let values = [
            all.on_time_share(),
            p99(Class::Derive),
            p99(Class::Get),
            p99(Class::Put),
            p99(Class::Connect),
            all.refused_share(),
            classes[Class::Derive as usize].refused_share(),
            waits.write_outage_s(&apart),
            revocation_s,
            longest(timeline.joins.iter()),
            longest(timeline.recoveries.iter().chain(&recoveries)),
        ];
        let figure = |(&name, value): (&&'static str, _)| {
            Figure::new(name, value, expect.get(name).copied())
        };

        let violation_count = judgement.violations.len();
        judgement.violations.truncate(VIOLATIONS_SHOWN);
        let start = waits.first_second().unwrap_or(0);
        Report {
            violations: judgement.violations,
            violation_count,
            undecided_secrets: judgement.undecided,
            figures: FIGURES.iter().zip(values).map(figure).collect(),
            classes: Class::ALL
                .iter()
                .zip(&classes)
                .map(|(class, tally)| ClassSummary::new(class.name(), tally))
                .collect(),
            without_majority: ClassSummary::new(
                "no majority",
                &waits.total(|second, _| !counted(second)),
            ),
            windows: timeline
                .windows
                .iter()
                .map(|window| summarise(window, &waits))
                .collect(),
            worst_send_lag_ms: waits.total(|_, _| true).worst_lag as f64 / 1000.0,
            events: timeline
                .events
                .iter()
                .map(|e| (seconds(e.at.saturating_sub(start)), e.what.clone()))
                .collect(),
            servers: timeline.servers.clone(),
            waits_csv: waits.csv(),
        }
    }
}

fn summarise(&Window { ref what, from, to }: &Window, waits: &Waits) -> WindowSummary {
    let summary = |wanted: Class| {
        let tally = waits.total(|second, class| class == wanted && (from..to).contains(&second));
        ClassSummary::new(wanted.name(), &tally)
    };
    let outside = [
        Span {
            from: 0,
            to: Some(from),
        },
        Span { from: to, to: None },
    ];
    WindowSummary {
        what: what.clone(),
        classes: Class::ALL.map(summary).into(),
        write_outage_s: waits.write_outage_s(&outside),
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

/// The whole seconds to report apart because no majority was up, and the recovery that ended each outage.
fn outages(timeline: &Timeline, waits: &Waits) -> (Vec<Span>, Vec<Span>) {
    let mut apart = Vec::new();
    let mut recoveries = Vec::new();
    for down in &timeline.majority_down {
        let served = down.to.and_then(|ended| waits.serving_again(ended));
        // Requests that were in flight when the majority went are part of the outage.
        apart.push(Span {
            from: down.from.saturating_sub(DEADLINE) / SECOND * SECOND,
            to: served,
        });
        let load_went_on = |&ended: &Micros| waits.total(|second, _| second >= ended).requests > 0;
        recoveries.extend(
            down.to
                .filter(load_went_on)
                .map(|from| Span { from, to: served }),
        );
    }
    (apart, recoveries)
}

fn longest<'a>(spans: impl Iterator<Item = &'a Span>) -> Option<f64> {
    spans.map(Span::seconds).reduce(f64::max)
}
