//! `kedge time`: compares cluster time with this machine's clock, and corrects it.

use std::{
    io::{BufRead, IsTerminal, stderr, stdin},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use clap::Subcommand;
use kedge_core::view::SlotState;
use kedge_registry::admin::{Action, NodeStatus, SetTime, Status};
use kedge_server::overview::{Finding, Health};
use serde_json::json;

use super::{
    Operator, Registry,
    proposal::{self, Change},
};
use crate::report::{Report, timestamp};

/// A certificate may be used this early, so a smaller error bars nobody.
const TOLERANCE_MS: u64 = 60_000;
const REPORTED_WITHIN: Duration = Duration::from_secs(5);

#[derive(Subcommand)]
pub enum Command {
    /// Compare cluster time with this machine's clock
    Show,
    /// Set cluster time by this machine's clock. Secrets that expired too early come back
    Set {
        // Lets a script set the time. Off, since one wrong clock would end certificates and lifetimes. Use it after `time show`.
        // See journal/switches-that-stay-off.md.
        /// Without asking, even if most key nodes' clocks disagree with this machine's
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let registry = Registry::connect(operator)?;
        let status = registry.status(operator)?;
        let times = compare(&status);
        ensure!(
            times.cluster_ms > 0,
            "the cluster has no time yet; start its key nodes"
        );
        match self {
            Self::Show => Ok(Report::new(
                format!(
                    "Cluster time: {}\nThis machine: {}{}",
                    timestamp(times.cluster_ms),
                    timestamp(times.clock_ms),
                    doubt(&status).map_or(String::new(), |it| format!(
                        "\nBut {}.\nTo do: {}",
                        it.problem, it.remedy
                    ))
                ),
                json!({"cluster_ms": times.cluster_ms, "clock_ms": times.clock_ms}),
            )),
            Self::Set { yes } => {
                let (status, times) = match yes {
                    true => (status, times),
                    false if stdin().is_terminal() && stderr().is_terminal() => {
                        confirm(&times, &NodeClocks::of(&status), stdin().lock())?;
                        (status, times)
                    }
                    false => once_borne_out(|| registry.status(operator))?,
                };
                let order = proposal::draft(Action::SetTime(times), &status);
                proposal::propose(operator, Change::Order(order), None)
            }
        }
    }
}

/// The clocks of the members that are live, and how many make a majority of all.
struct NodeClocks(Vec<u64>, usize);

impl NodeClocks {
    fn of(status: &Status) -> Self {
        let is_member = |it: &&NodeStatus| {
            let mut slots = status.view.slots.values();
            slots.any(|slot| slot.node == it.node && slot.state == SlotState::Member)
        };
        let members = status.nodes.iter().filter(is_member);
        let clock = |it: &NodeStatus| Some(it.report.as_ref()?.clock_ms.saturating_add(it.age_ms?));
        let clocks = members.clone().filter(|it| it.live).filter_map(clock);
        Self(clocks.collect(), members.count() / 2 + 1)
    }

    fn agreeing(&self, times: &SetTime) -> usize {
        self.0.iter().filter(|it| is_near(times, **it)).count()
    }

    fn bear_out(&self, times: &SetTime) -> bool {
        self.agreeing(times) >= self.1
    }
}

fn is_near(times: &SetTime, other_ms: u64) -> bool {
    times.clock_ms.abs_diff(other_ms) <= TOLERANCE_MS
}

fn three_times(times: &SetTime, nodes: &NodeClocks) -> String {
    format!(
        "cluster time is {}, and this machine says {}, as do {} of the {} live members",
        timestamp(times.cluster_ms),
        timestamp(times.clock_ms),
        nodes.agreeing(times),
        nodes.0.len()
    )
}

/// A script can't be asked. Clocks that were set just now take a moment to be reported.
fn once_borne_out(mut ask: impl FnMut() -> Result<Status>) -> Result<(Status, SetTime)> {
    let limit = Instant::now() + REPORTED_WITHIN;
    loop {
        let status = ask()?;
        let (times, nodes) = (compare(&status), NodeClocks::of(&status));
        // † This machine's clock may be the wrong one.
        if is_near(&times, times.cluster_ms) || nodes.bear_out(&times) {
            return Ok((status, times));
        }
        ensure!(
            Instant::now() < limit,
            "the time was not set: {}. Most members must run and agree. Set the clocks that are wrong, or if this machine is right, add --yes",
            three_times(&times, &nodes)
        );
        thread::sleep(Duration::from_millis(250));
    }
}

fn confirm(times: &SetTime, nodes: &NodeClocks, mut input: impl BufRead) -> Result<()> {
    if is_near(times, times.cluster_ms) {
        return Ok(());
    }
    let all = three_times(times, nodes);
    eprint!("Now {all}. If this machine is right, type `yes`: ");
    let mut typed = String::new();
    input.read_line(&mut typed)?;
    ensure!(typed.trim() == "yes", "the time was not set");
    Ok(())
}

pub fn finding(status: &Status) -> Option<Finding> {
    doubt(status)
        .or_else(|| error(status))
        .or_else(|| dissent(status))
}

/// Only a note, since the others have learnt to pass over it.
fn dissent(status: &Status) -> Option<Finding> {
    let slot = status.wrong_clocks.first()?;
    Some(Finding {
        health: Health::Safe,
        problem: format!("the clock of registry slot {slot} disagrees with the other replicas'"),
        remedy: "set that machine's clock".into(),
    })
}

fn doubt(status: &Status) -> Option<Finding> {
    let is_serving = status.anchor_age_ms.is_some_and(|age| age < 3000);
    let span = status.time_in_doubt.filter(|_| is_serving)?;
    Some(Finding {
        health: Health::Degraded,
        problem: format!(
            "the servers' clocks say anything from {} to {}, so what ends between those gets 503, as do writes without `Date`",
            timestamp(span.earliest_ms),
            timestamp(span.latest_ms)
        ),
        remedy: "start any replica that is down, set the servers' clocks, and if this stays run `kedge time set`"
            .into(),
    })
}

/// Only an admin's machine can notice, since every server's clock may be wrong.
fn error(status: &Status) -> Option<Finding> {
    let SetTime {
        cluster_ms,
        clock_ms,
    } = compare(status);
    let error_ms = cluster_ms.abs_diff(clock_ms);
    (super::registry::is_serving(status) && error_ms > TOLERANCE_MS).then(|| Finding {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_members_clock_of_three_bears_out_nothing() {
        let (cluster_ms, clock_ms) = (1, 10 * TOLERANCE_MS);
        let times = SetTime {
            cluster_ms,
            clock_ms,
        };
        let agree = |clocks: &[u64]| NodeClocks(clocks.into(), 2).bear_out(&times);
        assert!(!agree(&[clock_ms]) && !agree(&[cluster_ms, clock_ms]) && agree(&[clock_ms; 2]));
    }

    #[test]
    fn a_large_correction_needs_a_yes() {
        let nodes = NodeClocks(Vec::new(), 1);
        let by = |clock_ms| SetTime {
            cluster_ms: 1,
            clock_ms,
        };
        assert!(confirm(&by(TOLERANCE_MS), &nodes, &b""[..]).is_ok());
        assert!(confirm(&by(2 * TOLERANCE_MS), &nodes, &b"\n"[..]).is_err());
        assert!(confirm(&by(2 * TOLERANCE_MS), &nodes, &b"yes\n"[..]).is_ok());
    }
}
