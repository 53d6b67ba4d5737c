//! The checker's findings, as text, as JSON and as an exit code.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::Serialize;

use super::waits::Tally;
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
    /// Requests made while no majority was up, or during the recovery. They are in no figure.
    pub without_majority: ClassSummary,
    pub windows: Vec<WindowSummary>,
    /// The most by which the load generator itself was late.
    pub worst_send_lag_ms: f64,
    /// Seconds into the load, and what was done then.
    pub events: Vec<(f64, String)>,
    pub servers: Vec<ServerUsage>,
    #[serde(skip)]
    pub waits_csv: String,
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
    pub classes: Vec<ClassSummary>,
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

    /// Writes `report.json`, and the waits of each second as `waits.csv`.
    pub fn write(&self, folder: &Path) -> Result<()> {
        let write = || {
            fs::create_dir_all(folder)?;
            fs::write(folder.join("report.json"), serde_json::to_vec_pretty(self)?)?;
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
            [0.5, 0.99, 0.999, 1.0].map(|quantile| tally.quantile_ms(quantile));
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

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, what) in &self.events {
            writeln!(f, "{at:>7.1} s  {what}")?;
        }
        if !self.servers.is_empty() {
            writeln!(
                f,
                "\n{:<14}{:>10}{:>10}{:>10}",
                "server", "CPU s", "peak MB", "peer MB"
            )?;
        }
        for server in &self.servers {
            let [resident, peer] =
                [server.peak_resident_bytes, server.peer_bytes].map(|bytes| bytes as f64 / 1e6);
            writeln!(
                f,
                "{:<14}{:>10.2}{resident:>10.0}{peer:>10.1}",
                server.name, server.cpu_s
            )?;
        }
        for window in &self.windows {
            let outage = number(window.write_outage_s, 2);
            write!(f, "\n{}: writes paused for {outage} s", window.what)?;
            write_classes(f, &window.classes)?;
        }
        write_classes(f, self.classes.iter().chain([&self.without_majority]))?;
        for row in self.classes.iter().filter(|row| row.late_starting > 0) {
            writeln!(
                f,
                "Of {} late {}s, {} were made before their client's first answer.",
                row.requests - row.on_time,
                row.class,
                row.late_starting
            )?;
        }
        writeln!(
            f,
            "The load generator was at most {:.1} ms late.\n",
            self.worst_send_lag_ms
        )?;
        for figure in &self.figures {
            let digits = if figure.name.ends_with("share") { 7 } else { 2 };
            write!(f, "{:<26}{:>12}", figure.name, number(figure.value, digits))?;
            if let Some(bound) = figure.expected {
                write!(f, "   expected {bound}")?;
            }
            writeln!(f, "{}", if figure.missed { "   MISSED" } else { "" })?;
        }
        writeln!(f)?;
        for violation in &self.violations {
            writeln!(f, "BROKEN {:?}: {}", violation.promise, violation.detail)?;
        }
        if self.undecided_secrets > 0 {
            writeln!(
                f,
                "The search ran out of time on {} secrets.",
                self.undecided_secrets
            )?;
        }
        match self.exit_code() {
            0 => write!(f, "No promise was broken, and no expectation was missed."),
            1 => write!(f, "Promises were broken {} times.", self.violation_count),
            _ => write!(
                f,
                "No promise was seen broken, but an expectation was missed."
            ),
        }
    }
}

fn write_classes<'a>(
    f: &mut fmt::Formatter<'_>,
    rows: impl IntoIterator<Item = &'a ClassSummary>,
) -> fmt::Result {
    writeln!(
        f,
        "\n                requests  answered   on time    p50 ms    p99 ms  p99.9 ms    max ms"
    )?;
    for row in rows.into_iter().filter(|row| row.requests > 0) {
        write!(
            f,
            "{:<14}{:>10}{:>10}{:>10}",
            row.class, row.requests, row.answered, row.on_time
        )?;
        for wait in [row.p50_ms, row.p99_ms, row.p999_ms, row.max_ms] {
            write!(f, "{:>10}", number(wait, 1))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

fn number(value: Option<f64>, digits: usize) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.is_infinite() => "never".into(),
        Some(value) => format!("{value:.digits$}"),
    }
}
