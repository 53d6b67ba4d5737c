//! Writing checked entries, thousands at a time. Each write is conditional, so any can be repeated.

use std::{fmt, time::Duration};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use kedge_client::{Client, Code, Condition, Error};
use serde::Serialize;
use tokio::time::Instant;

use super::{Entry, progress_bar};

/// Each entry counts as at least 1 KiB. It keeps 20,000 a second going over a 150 ms path.
const WINDOW_BYTES: usize = 3 << 20;
/// Outlasts the loss of a region.
const PERSISTENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy)]
pub(super) struct Policy {
    pub overwrite: bool,
    pub dry_run: bool,
}

#[derive(Default, Serialize)]
pub(super) struct Report {
    dry_run: bool,
    created: usize,
    replaced: usize,
    unchanged: usize,
    /// The names that exist with other values.
    pub conflicts: Vec<String>,
}

enum Fate {
    Created,
    Replaced,
    Unchanged,
    Conflict,
}

pub(super) async fn load(client: &Client, entries: &[Entry], policy: Policy) -> Result<Report> {
    client.ready().await?;
    let bar = progress_bar(
        if policy.dry_run {
            "Comparing"
        } else {
            "Importing"
        },
        entries.len(),
    );
    let weight = |entry: &Entry| entry.value.len().max(1024);
    let mut report = Report {
        dry_run: policy.dry_run,
        ..Report::default()
    };
    let (mut waiting, mut running, mut bytes) = (entries.iter(), FuturesUnordered::new(), 0);
    loop {
        while let Some(entry) = (bytes < WINDOW_BYTES).then(|| waiting.next()).flatten() {
            bytes += weight(entry);
            running.push(async move { (entry, persist(client, entry, policy).await) });
        }
        let Some((entry, fate)) = running.next().await else {
            report.conflicts.sort();
            return Ok(report);
        };
        let stopped = || {
            let (done, all) = (bar.position(), entries.len());
            format!("stopped after {done} of {all}; the same command goes on from there")
        };
        match fate.with_context(stopped)? {
            Fate::Created => report.created += 1,
            Fate::Replaced => report.replaced += 1,
            Fate::Unchanged => report.unchanged += 1,
            Fate::Conflict => report.conflicts.push(entry.name.clone()),
        }
        bytes -= weight(entry);
        bar.inc(1);
    }
}

async fn persist(client: &Client, entry: &Entry, policy: Policy) -> Result<Fate, Error> {
    let (started, mut pause) = (Instant::now(), Duration::from_millis(20));
    loop {
        match settle(client, entry, policy).await {
            Err(error) if may_pass(error.code) && started.elapsed() < PERSISTENCE => {
                tokio::time::sleep(pause).await;
                pause = (2 * pause).min(Duration::from_secs(1));
            }
            settled => return settled,
        }
    }
}

/// The last two mean that someone else wrote meanwhile.
fn may_pass(code: Code) -> bool {
    use Code::*;
    matches!(
        code,
        Overloaded | Unavailable | OutcomeUnknown | VersionMismatch | NotFound
    )
}

async fn settle(
    client: &Client,
    Entry { name, value }: &Entry,
    policy: Policy,
) -> Result<Fate, Error> {
    if !policy.dry_run {
        match client.put_if(name, value.clone(), Condition::Absent).await {
            Err(error) if error.code == Code::VersionMismatch => {}
            created => return created.map(|_| Fate::Created),
        }
    }
    let current = match client.get(name).await {
        Err(error) if error.code == Code::NotFound && policy.dry_run => return Ok(Fate::Created),
        current => current?,
    };
    if current.value == value {
        return Ok(Fate::Unchanged);
    } else if !policy.overwrite {
        return Ok(Fate::Conflict);
    } else if !policy.dry_run {
        let unchanged = Condition::Version(current.version);
        client.put_if(name, value.clone(), unchanged).await?;
    }
    Ok(Fate::Replaced)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            created,
            replaced,
            unchanged,
            ..
        } = self;
        let conflicts = self.conflicts.len();
        let intro = if self.dry_run {
            "Nothing was written. A real run would end with "
        } else {
            ""
        };
        write!(
            f,
            "{intro}{created} created, {replaced} replaced, {unchanged} unchanged, {conflicts} in conflict."
        )
    }
}
