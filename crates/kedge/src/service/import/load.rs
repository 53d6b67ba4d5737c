//! Writing checked entries, thousands at a time. They are compared first, in pages, so that only what
//! differs is written. Each write is conditional, so any can be repeated.

use std::{collections::HashMap, fmt};

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Code, Condition, Error, Selection, Values};
use kedge_core::limits::MAX_PAGE;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::Entry;
use crate::{
    report::progress_bar,
    service::{
        patience::{MAX_RACES, Patience},
        present::{Present, present},
        vouch::vouch_for_reads,
    },
};

/// Each entry counts as at least 1 KiB. It keeps 20,000 a second going over a 150 ms path.
const WINDOW_KIB: usize = 3 << 10;
const PAGES_AT_ONCE: usize = 4;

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

pub(super) enum Fate {
    Created,
    Replaced,
    Unchanged,
    Conflict,
}

/// What the cluster holds under an entry's name.
#[derive(Clone, Copy)]
enum Stored {
    Nothing,
    Same { version: u64 },
    Other { version: u64 },
}

impl Stored {
    fn of(entry: &Entry, version: u64, value: Option<&bytes::Bytes>) -> Self {
        match value == Some(&entry.value) {
            true => Self::Same { version },
            false => Self::Other { version },
        }
    }
}

struct Loader<'a> {
    client: &'a Client,
    policy: Policy,
    window: Semaphore,
    patience: Patience,
}

pub(super) async fn load<'a>(
    client: &Client,
    entries: &'a [Entry],
    policy: Policy,
) -> Result<Report> {
    client.ready().await?;
    let loader = &Loader {
        client,
        policy,
        window: Semaphore::new(WINDOW_KIB),
        patience: Patience::new(),
    };
    let pages = stream::iter(entries.chunks(MAX_PAGE)).map(async |page| {
        let stored = loader.compare(page).await?;
        Ok::<_, Error>(stream::iter(page.iter().zip(stored).map(Ok)))
    });
    let compared = pages.buffered(PAGES_AT_ONCE).try_flatten();
    let settle = async |(entry, stored): (&'a Entry, _)| {
        Ok::<_, Error>((&entry.name[..], loader.settle(entry, stored).await?))
    };
    let fates = compared.map_ok(settle).try_buffer_unordered(WINDOW_KIB);
    tally(client, fates, entries.len(), policy, &loader.patience).await
}

/// Shows the progress of all the names' fates, and counts them.
pub(super) async fn tally<'a>(
    client: &Client,
    fates: impl Stream<Item = Result<(&'a str, Fate), Error>>,
    all: usize,
    policy: Policy,
    patience: &Patience,
) -> Result<Report> {
    let bar = progress_bar(
        if policy.dry_run {
            "Comparing"
        } else {
            "Importing"
        },
        all,
    );
    let mut report = Report {
        dry_run: policy.dry_run,
        ..Report::default()
    };
    let stopped = || {
        let done = bar.position();
        format!("stopped after {done} of {all}; the same command goes on from there")
    };
    let mut only_read = None;
    let count = |(name, fate): (&'a str, Fate)| {
        match fate {
            Fate::Created => report.created += 1,
            Fate::Replaced => report.replaced += 1,
            Fate::Unchanged => (report.unchanged, only_read) = (report.unchanged + 1, Some(name)),
            Fate::Conflict => report.conflicts.push(name.into()),
        }
        bar.inc(1);
    };
    let finished = patience.finish(fates, count).await;
    finished.with_context(stopped)?;
    if let Some(name) = only_read.filter(|_| !policy.dry_run) {
        vouch_for_reads(client, name).await?;
    }
    report.conflicts.sort();
    Ok(report)
}

impl Loader<'_> {
    async fn compare(&self, entries: &[Entry]) -> Result<Vec<Stored>, Error> {
        let names = Selection::names(entries.iter().map(|entry| &entry.name));
        let read = self.patience.persist(|| self.client.read(names.clone()));
        let found: HashMap<_, _> = match read.await {
            Err(error) if error.is_lost_value() => return self.compare_each(entries).await,
            read => (read?.secrets.into_iter())
                .map(|it| (it.name, (it.version, it.value)))
                .collect(),
        };
        let stored = |entry: &Entry| {
            let found = found.get(&entry.name);
            found.map_or(Stored::Nothing, |it| Stored::of(entry, it.0, Some(&it.1)))
        };
        Ok(entries.iter().map(stored).collect())
    }

    async fn compare_each(&self, entries: &[Entry]) -> Result<Vec<Stored>, Error> {
        let compare = async |entry: &Entry| {
            let found = self.patience.persist(|| present(self.client, &entry.name));
            let stored = |it: Present| Stored::of(entry, it.version, it.value.as_ref());
            Ok(found.await?.map_or(Stored::Nothing, stored))
        };
        (stream::iter(entries).map(compare).buffered(MAX_PAGE))
            .try_collect()
            .await
    }

    async fn will_end(&self, name: &str) -> Result<bool, Error> {
        let history = || self.client.history(name, Values::Writers);
        let history = self.patience.persist(history).await?;
        Ok(history.is_none_or(|it| it.expires_ms.is_some()))
    }

    async fn settle(&self, entry: &Entry, mut stored: Stored) -> Result<Fate, Error> {
        let Entry { name, value } = entry;
        let mut races = 0;
        loop {
            let (condition, fate) = match stored {
                Stored::Nothing => (Condition::Absent, Fate::Created),
                // With a lifetime it would be gone later, when the source may be too.
                Stored::Same { version } if self.will_end(name).await? => {
                    stored = Stored::Other { version };
                    continue;
                }
                Stored::Same { .. } => return Ok(Fate::Unchanged),
                Stored::Other { .. } if !self.policy.overwrite => return Ok(Fate::Conflict),
                Stored::Other { version } => (Condition::Version(version), Fate::Replaced),
            };
            if self.policy.dry_run {
                return Ok(fate);
            }
            let _room = self
                .window
                .acquire_many((value.len() as u32 >> 10).max(1))
                .await;
            let put = || self.client.put_if(name, value.clone(), condition);
            match self.patience.persist(put).await {
                // Someone else wrote meanwhile, or an attempt of unknown outcome did.
                Err(error) if error.code == Code::VersionMismatch && races < MAX_RACES => {
                    races += 1
                }
                written => return written.map(|_| fate),
            }
            stored = self.compare(std::slice::from_ref(entry)).await?[0];
        }
    }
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
