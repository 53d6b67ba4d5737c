//! The checker's findings, as JSON and as an exit code.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use super::causes::Cause;
use super::late::FaultSummary;
use super::waits::Tally;
use crate::record::ClientKind;
use crate::timeline::ServerUsage;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The first few of `violation_count`.
    pub violations: Vec<Violation>,
    pub violation_count: usize,
    /// Secrets whose linearizability search ran out of time. They count as a missed expectation.
    pub undecided_secrets: usize,
    pub figures: Vec<Figure>,
    pub classes: Vec<ClassSummary>,
    /// The same by the client's region.
    pub regions: Vec<(String, ClassSummary)>,
    /// The same by the kind of client.
    pub clients: Vec<(ClientKind, ClassSummary)>,
    pub late: u64,
    /// The requests whose load sent them late, or stalled, for over a fifth of their deadline.
    pub requests_with_lagging_load: u64,
    /// The late ones among those.
    pub late_with_lagging_load: u64,
    /// Among the other requests.
    pub on_time_share_without_lagging_load: Option<f64>,
    /// The late requests that were made while the promises allowed an answer.
    pub avoidable_late: u64,
    pub causes: Vec<Cause>,
    /// From the last fault's end until 99% were on time in every second.
    pub back_on_time_s: Option<f64>,
    pub faults: Vec<FaultSummary>,
    /// The most by which the check widened a request's interval, either way, for the clocks.
    pub clock_error_ms: f64,
    pub windows: Vec<WindowSummary>,
    /// The most by which the load generator itself was late.
    pub worst_send_lag_ms: f64,
    /// Seconds into the load, and what was done then.
    pub events: Vec<(f64, String)>,
    pub servers: Vec<ServerUsage>,
    #[serde(skip)]
    pub waits_csv: String,
    #[serde(skip)]
    pub late_csv: String,
    #[serde(skip)]
    pub apps_csv: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// One request always gives one key.
    SameKey,
    /// Reads and lists are linearizable.
    Saved,
    /// A revoked node serves nothing and gets nothing.
    Sealed,
    /// A node refuses rather than answers wrongly.
    Refuse,
    /// No two apps or requests share a key or a value.
    Isolation,
    /// No server panics.
    Alive,
}

#[derive(Clone, Debug, Serialize)]
pub struct Figure {
    pub name: &'static str,
    /// Absent if the run had nothing to measure. Infinite (null in JSON) if the awaited thing never
    /// happened, which is always a miss.
    pub value: Option<f64>,
    pub expected: Option<f64>,
    pub missed: bool,
}

/// In the waits, a request without an answer counts at the deadline.
#[derive(Clone, Debug, Serialize)]
pub struct ClassSummary {
    pub class: &'static str,
    pub requests: u64,
    pub answered: u64,
    pub on_time: u64,
    /// Of those not on time, the ones made before their client's first answer.
    pub late_starting: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// The requests that were due in one of the timeline's windows.
#[derive(Clone, Debug, Serialize)]
pub struct WindowSummary {
    pub what: String,
    pub on_time_share: Option<f64>,
    pub on_time_share_without_lagging_load: Option<f64>,
    pub classes: Vec<ClassSummary>,
    pub writes_by_region: Vec<(String, ClassSummary)>,
    pub write_outage_s: Option<f64>,
}

impl Report {
    /// 1 for a broken promise, 2 for a missed expectation.
    pub fn exit_code(&self) -> u8 {
        let missed = self.undecided_secrets > 0 || self.figures.iter().any(|figure| figure.missed);
        if self.violation_count > 0 {
            1
        } else {
            2 * u8::from(missed)
        }
    }

    pub fn figure(&self, name: &str) -> Option<f64> {
        self.figures
            .iter()
            .find(|figure| figure.name == name)?
            .value
    }

    /// Writes `report.json`, the waits of each second as `waits.csv`, the late requests as `late.csv`, and
    /// each app's counts as `apps.csv`.
    pub fn write(&self, folder: &Path) -> Result<()> {
        let write = || {
            fs::create_dir_all(folder)?;
            fs::write(folder.join("report.json"), serde_json::to_vec_pretty(self)?)?;
            fs::write(folder.join("apps.csv"), &self.apps_csv)?;
            fs::write(folder.join("late.csv"), &self.late_csv)?;
            fs::write(folder.join("waits.csv"), &self.waits_csv)
        };
        write().with_context(|| format!("cannot write the report to {}", folder.display()))
    }

    /// For tests: panics with the whole report unless every answer was checked and found right.
    #[track_caller]
    pub fn assert_promises_kept(&self) {
        assert!(
            self.violation_count == 0 && self.undecided_secrets == 0,
            "{self}"
        );
    }
}

impl Figure {
    pub(super) fn new(name: &'static str, value: Option<f64>, expected: Option<f64>) -> Self {
        let misses = |(value, bound): (f64, f64)| {
            if name.starts_with("min_") {
                value < bound
            } else {
                value > bound
            }
        };
        Self {
            name,
            value,
            expected,
            missed: value.is_some_and(f64::is_infinite) || value.zip(expected).is_some_and(misses),
        }
    }
}

impl ClassSummary {
    pub fn new(class: &'static str, tally: &Tally) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| tally.quantile_of_all_ms(quantile));
        let (requests, answered, on_time) = (tally.requests, tally.answered(), tally.on_time);
        Self {
            class,
            requests,
            answered,
            on_time,
            late_starting: tally.late_starting,
            p50_ms,
            p99_ms,
            p999_ms,
            max_ms,
        }
    }
}
