//! `kedge audit`: checking and searching the key nodes' audit trails.

mod cursor;
mod export;
mod fetching;
mod keyring;
mod unused;

use std::{
    collections::{BTreeMap, HashMap},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use kedge_audit::{Chain, Entry, Event, Folder, HANDED_FOLDER, Record, Writes};
use kedge_client::Profile;
use kedge_core::{
    audit::Verb,
    ids::{NodeId, Nonce},
    policy::Policy,
    trace::RequestId,
};
use kedge_registry::admin::Trail;
use serde_json::{Value, json};

use super::{Operator, Registry};
use crate::report::{Report, count, table, timestamp};
use export::describe;
use keyring::Keyring;

#[derive(Subcommand)]
pub enum Command {
    /// Check that no record is altered or missing. Exits with 1 if one is, and with 3 if a node was killed, and so may have lost some
    Verify {
        /// Ask only about the time from then on: such as 2027-01-05T00:00:00Z, or an age such as 24h
        #[arg(long, value_name = "TIME", value_parser = export::parse_since)]
        since: Option<u64>,
        #[command(flatten)]
        trails: Trails,
    },
    /// Show who wrote, read or was denied what, oldest first. Exits with 1 if the trails have gaps
    Find {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        trails: Trails,
    },
    /// Fetch every node's trail and the admin log, check them, and print them as JSON lines
    Export(export::Export),
    /// List an app's secrets that an exported trail shows no read of. Exits with 1 if that has gaps, or is too short
    Unused(unused::Unused),
}

#[derive(Args)]
pub struct Trails {
    /// Folders with the trails' files, or the nodes' data directories
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    /// Only this node's trail; repeat for several [default: every node that has made a record]
    #[arg(long = "node", value_name = "ID")]
    nodes: Vec<NodeId>,
}

#[derive(Args)]
pub struct Filter {
    /// Only records of this secret, also by the apps that it is shared with
    #[arg(long)]
    name: Option<String>,
    /// Only records of this app's clients, or of its secrets
    #[arg(long)]
    app: Option<String>,
    /// Only this client's
    #[arg(long)]
    instance: Option<String>,
    /// Only those of the requests with this id, or with this trace id in their traceparent
    #[arg(long, value_name = "ID")]
    request_id: Option<RequestId>,
    /// Show this many of the newest
    #[arg(long, default_value_t = 1000, value_name = "N")]
    limit: usize,
}

/// What reading the trails showed.
struct Checked {
    chains: Vec<Chain>,
    /// The chains that were left open in the time asked about, and by when.
    kills: BTreeMap<Nonce, u64>,
    /// `None` if only some nodes' trails were read, which need not have every write.
    writes: Option<Writes>,
}

/// The newest matching records. A write has a copy on every node, and a record for each repeat. It is shown
/// once, by the earliest record of a node that took it if there is one.
#[derive(Default)]
struct Newest {
    limit: usize,
    matches: usize,
    /// By time, then by the order of reading.
    found: BTreeMap<(u64, usize), Value>,
    /// The record that stands for each write so far: whether it is a copy, and its place in `found`.
    writes: HashMap<(Verb, u64), (bool, (u64, usize))>,
    read: usize,
}

impl Command {
    pub fn run(self, profile: Profile) -> Result<Report> {
        match self {
            Self::Export(export) => export.run(&Operator::new(profile)?),
            Self::Verify { since, trails } => {
                let checked =
                    trails.read(&mut Operator::new(profile)?, since.unwrap_or(0), |_, _| {})?;
                let mut report = verdict(&checked);
                if report.exit == 0 && !checked.kills.is_empty() {
                    (report.exit, report.json["whole"]) = (crate::exit::NOT_FOUND, false.into());
                    report.text += " To ask only about the time after a kill, add --since.";
                }
                Ok(report)
            }
            Self::Find { filter, trails } => find(&mut Operator::new(profile)?, &filter, &trails),
            Self::Unused(unused) => unused.run(profile),
        }
    }
}

impl Trails {
    fn read(
        &self,
        operator: &mut Operator,
        since_ms: u64,
        mut each: impl FnMut(Entry<'_>, &Policy),
    ) -> Result<Checked> {
        let registry = Registry::connect(operator)?;
        let status = registry.status(operator)?;
        let policy = status.view.policy.clone();
        let slots = status.view.slots.values().zip(&status.nodes);
        let silent = Vec::from_iter(slots.filter(|it| !it.1.live).map(|it| it.0.node));
        let named = self
            .files()?
            .nodes()
            .into_iter()
            .chain(self.nodes.iter().copied());
        let keyring = Keyring::new(&registry, status.view.format);
        let mut trails = keyring.trails(named)?;
        trails.retain(|trail| self.nodes.is_empty() || self.nodes.contains(&trail.node));
        // Listed again, so that a running node's files are ahead of its head.
        let mut files = self.files()?;
        files.since_ms = since_ms;
        for trail in &mut trails {
            trail.keys = keyring.unlock(trail.node, &mut files)?;
        }
        let (mut kills, mut running_version) = (BTreeMap::new(), None);
        let (mut chains, mut writes) = (Vec::new(), Writes::default());
        for Trail {
            node,
            keys,
            heads,
            ended_ms,
        } in trails
        {
            let mut last_versions = HashMap::new();
            let read = files.read(node, &keys, &heads, |entry| {
                writes.note(&entry.record);
                if let Event::Applied { through, .. } = entry.record.event {
                    last_versions.insert(entry.chain, through);
                }
                each(entry, &policy);
            });
            let read = read.with_context(|| format!("cannot read the trail of node {node}"))?;
            let ended_ms = ended_ms.or(silent
                .contains(&node)
                .then_some(since_ms.max(status.stamp.time_ms)));
            let open = read.iter().filter(|it| !it.closed);
            let running = (open.clone()).filter(|it| it.followed_ms.or(ended_ms).is_none());
            let last = running.filter_map(|it| last_versions.get(&it.chain)).max();
            running_version = running_version.max(last.copied());
            let ends = open.filter_map(|it| Some((it.chain, it.followed_ms.or(ended_ms)?)));
            kills.extend(ends.filter(|it| it.1 >= since_ms));
            let is_older = |it: &Chain| {
                it.followed_ms
                    .or(ended_ms)
                    .is_some_and(|end| end < since_ms)
            };
            chains.extend(read.into_iter().map(|mut chain| {
                if is_older(&chain) {
                    (chain.closed, chain.problems) = (true, Vec::new());
                }
                chain
            }));
        }
        if let Some(version) = running_version {
            writes.forget_beyond_a_hole_after(version);
        }
        let writes = self.nodes.is_empty().then_some(writes);
        Ok(Checked {
            chains,
            kills,
            writes,
        })
    }

    fn files(&self) -> Result<Folder> {
        let mut files = Folder::default();
        for folder in &self.folders {
            let mut inner = ["audit", HANDED_FOLDER].map(|it| folder.join(it)).to_vec();
            inner.retain(|it| it.is_dir());
            let folders = if inner.is_empty() {
                vec![folder.clone()]
            } else {
                inner
            };
            for folder in folders {
                files
                    .add(&folder)
                    .with_context(|| format!("cannot read the folder {}", folder.display()))?;
            }
        }
        Ok(files)
    }
}

impl Filter {
    fn allows(&self, record: &Record<'_>, policy: &Policy) -> bool {
        let is = |wanted: &Option<String>, found| wanted.is_none() || wanted.as_deref() == found;
        let asked = match record.event {
            Event::List { prefix } | Event::Watch { prefix } => Some(prefix),
            // A write that was done is to the writer's own app, whatever its name.
            _ => record.event.name().filter(|_| record.write().is_none()),
        };
        // A mount stays in the policy after its share has ended.
        let mount = asked.and_then(|name| Some(policy.mount_of(record.app, name)?.0));
        let owner = mount.map(|it| it.trim_matches(['@', '/']));
        let stored = mount.and_then(|mount| record.event.name()?.strip_prefix(mount));
        let trace_id = || {
            record
                .request_id
                .split('-')
                .nth(1)
                .filter(|it| it.len() == 32)
        };
        let is_its =
            |id: &RequestId| id.as_str() == record.request_id || Some(id.as_str()) == trace_id();
        !matches!(record.event, Event::Applied { write: None, .. })
            && (is(&self.name, record.event.name()) || is(&self.name, stored))
            && (is(&self.app, Some(record.app)) || is(&self.app, owner))
            && is(&self.instance, Some(record.instance))
            && self.request_id.as_ref().is_none_or(is_its)
    }
}

impl Newest {
    fn add(&mut self, entry: &Entry<'_>) {
        let place = (entry.record.time_ms, self.read);
        self.read += 1;
        if let Some((verb, _, version)) = entry.record.write() {
            let (write, is_copy) = ((verb, version), entry.record.is_copy());
            match self.writes.get(&write) {
                // Writes with no version can't be told apart, or matched with their copies.
                _ if version == 0 && is_copy => return,
                Some(_) if version == 0 => {}
                Some(&shown) if shown < (is_copy, place) => return,
                Some((_, shown)) => {
                    self.found.remove(shown);
                    self.matches -= 1;
                }
                None => {}
            }
            self.writes.insert(write, (is_copy, place));
        }
        self.matches += 1;
        let oldest = self.found.first_key_value();
        if self.found.len() < self.limit || oldest.is_some_and(|(oldest, _)| *oldest < place) {
            self.found.insert(place, describe(entry));
        }
        if self.found.len() > self.limit {
            self.found.pop_first();
        }
    }
}

fn verdict(
    Checked {
        chains,
        kills,
        writes,
    }: &Checked,
) -> Report {
    let records = chains.iter().map(|chain| chain.records as usize).sum();
    let anchored: u64 = chains.iter().map(|chain| chain.anchored).sum();
    let mut text = format!(
        "Read {} in {}; the registry vouches for {anchored}.\n",
        count(records, "record"),
        count(chains.iter().filter(|it| it.summed == 0).count(), "chain")
    );
    for Chain {
        node,
        chain,
        problems,
        ..
    } in chains
    {
        text.extend(
            problems
                .iter()
                .map(|problem| format!("Node {node}, chain {chain}: {problem}.\n")),
        );
    }
    for Chain { node, chain, .. } in chains.iter().filter(|chain| !chain.closed) {
        let fate = match kills.get(chain) {
            Some(by_ms) => format!("It was killed or cut off by {}", timestamp(*by_ms)),
            None => "Unless that boot still runs, it was killed".into(),
        };
        text += &format!(
            "Node {node}, chain {chain}: not closed. {fate}, and its last records may be lost.\n"
        );
    }
    for Chain { node, summed, .. } in chains.iter().filter(|chain| chain.summed > 0) {
        text += &format!(
            "Node {node}: of its {summed} oldest chains the registry has only the sum of their records.\n"
        );
    }
    let passed = chains.iter().map(|it| it.passed_version).max();
    let gaps = writes.iter().flat_map(Writes::gaps);
    let gaps = Vec::from_iter(gaps.filter(|it| Some(*it.end()) > passed));
    let unrecorded: u64 = gaps.iter().map(|gap| gap.end() - gap.start() + 1).sum();
    let span = writes.as_ref().and_then(Writes::span);
    if let Some((first, last)) = span.as_ref().map(|span| (span.start(), span.end())) {
        text += &match gaps.last() {
            None => format!("Every write from version {first} to {last} has its record.\n"),
            Some(gap) => format!(
                "Of versions {first} to {last}, {unrecorded} have no record from a block; the newest is {}.\n",
                gap.end()
            ),
        };
    }
    let writes =
        span.map(|it| json!({"first": it.start(), "last": it.end(), "unrecorded": unrecorded}));
    let whole = gaps.is_empty() && chains.iter().all(|chain| chain.problems.is_empty());
    text += match whole {
        true => "No sealed record is altered or missing.",
        false => {
            "Name the folders that hold the rest, or choose nodes with --node. Otherwise what the node did not remove was taken by a crash, a failing disk or the host."
        }
    };
    let json = json!({"whole": whole, "records": records, "anchored": anchored, "chains": chains, "writes": writes, "killed": Vec::from_iter(kills.keys())});
    Report {
        text,
        json,
        exit: u8::from(!whole),
    }
}

fn find(operator: &mut Operator, filter: &Filter, trails: &Trails) -> Result<Report> {
    let mut newest = Newest {
        limit: filter.limit,
        ..Newest::default()
    };
    let checked = trails.read(operator, 0, |entry, policy| {
        if filter.allows(&entry.record, policy) {
            newest.add(&entry);
        }
    })?;
    let (matches, found) = (newest.matches, Vec::from_iter(newest.found.into_values()));
    let cell = |value: &Value| match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        other => other.to_string(),
    };
    let fields = [
        "time",
        "node",
        "app",
        "instance",
        "event",
        "name",
        "result",
        "detail",
        "request_id",
    ];
    let rows = found.iter().map(|record| {
        fields.map(|field| match (field, record.get("unanchored")) {
            ("result", Some(_)) => cell(&record[field]) + " (unanchored)",
            _ => cell(&record[field]),
        })
    });
    let header = [
        "TIME", "NODE", "APP", "INSTANCE", "EVENT", "NAME", "RESULT", "DETAIL", "REQUEST",
    ];
    let mut report = verdict(&checked);
    let shown = format!(
        "Showing {} of {}.",
        found.len(),
        count(matches, "matching record")
    );
    report.text = format!("{}\n{shown} {}", table(header, rows), report.text);
    report.json["matches"] = matches.into();
    report.json["found"] = found.into();
    Ok(report)
}
