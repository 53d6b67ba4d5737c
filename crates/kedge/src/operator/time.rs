//! `kedge time`: compares cluster time with this machine's clock, and corrects it.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::Subcommand;
use kedge_registry::admin::{Action, SetTime, Status};
use kedge_server::overview::{Finding, Health};
use serde_json::json;

use super::{
    Operator, Registry,
    proposal::{self, Change},
};
use crate::report::{Report, timestamp};

/// A certificate may be used this early, so a smaller error bars nobody.
const TOLERANCE_MS: u64 = 60_000;

#[derive(Subcommand)]
pub enum Command {
    /// Compare cluster time with this machine's clock
    Show,
    /// Set cluster time by this machine's clock. Secrets that expired too early come back
    Set,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = Registry::connect(operator)?.status(operator)?;
        let times = compare(&status);
        ensure!(
            times.cluster_ms > 0,
            "the cluster has no time yet; start its key nodes"
        );
        match self {
            Self::Show => Ok(Report::new(
                format!(
                    "Cluster time: {}\nThis machine: {}",
                    timestamp(times.cluster_ms),
                    timestamp(times.clock_ms)
                ),
                json!({"cluster_ms": times.cluster_ms, "clock_ms": times.clock_ms}),
            )),
            Self::Set => {
                let order = proposal::draft(Action::SetTime(times), &status);
                proposal::propose(operator, Change::Order(order), None)
            }
        }
    }
}

/// Only an admin's machine can notice, since every server's clock may be wrong.
pub fn finding(status: &Status) -> Option<Finding> {
    let SetTime {
        cluster_ms,
        clock_ms,
    } = compare(status);
    let error_ms = cluster_ms.abs_diff(clock_ms);
    let is_moving = status.confirmed && status.anchor_age_ms.is_some_and(|age| age < 3000);
    (is_moving && error_ms > TOLERANCE_MS).then(|| Finding {
        health: Health::Degraded,
        problem: format!(
            "cluster time is {} {} this machine's clock, so certificates and lifetimes end at the wrong time",
            humantime::format_duration(Duration::from_secs(error_ms / 1000)),
            if cluster_ms > clock_ms { "ahead of" } else { "behind" }
        ),
        remedy: "if this machine's clock is right, set the servers' clocks and run `kedge time set`"
            .into(),
    })
}

fn compare(status: &Status) -> SetTime {
    let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    SetTime {
        cluster_ms: status.stamp.time_ms,
        clock_ms: clock.as_millis() as u64,
    }
}
