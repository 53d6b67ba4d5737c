//! `kedge audit`: checking and searching the key nodes' audit trails.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use kedge_core::{error::Code, ids::NodeId};
use kedge_front::audit::{Chain, Entry, Event, Folder, Record};
use kedge_registry::admin::Trail;
use serde_json::{Value, json};

use super::{Operator, Registry};
use crate::report::{Report, count, table, timestamp};

#[derive(Subcommand)]
pub enum Command {
    /// Check that no record is altered or missing. Exits with 1 if one is
    Verify(Trails),
    /// Show who wrote, read or was denied what, oldest first. Exits with 1 if the trails have gaps
    Find {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        trails: Trails,
    },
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
    /// Only records of this secret
    #[arg(long)]
    name: Option<String>,
    /// Only this app's
    #[arg(long)]
    app: Option<String>,
    /// Only this client's
    #[arg(long)]
    instance: Option<String>,
    /// Show this many of the newest
    #[arg(long, default_value_t = 1000, value_name = "N")]
    limit: usize,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::Verify(trails) => Ok(verdict(&trails.read(operator, |_| {})?)),
            Self::Find { filter, trails } => find(operator, &filter, &trails),
        }
    }
}

impl Trails {
    fn read(&self, operator: &mut Operator, mut each: impl FnMut(Entry<'_>)) -> Result<Vec<Chain>> {
        let registry = Registry::connect(operator)?;
        registry.status(operator)?;
        let named = self
            .files()?
            .nodes()
            .into_iter()
            .chain(self.nodes.iter().copied());
        let mut trails = registry.audit(named.collect())?;
        trails.retain(|trail| self.nodes.is_empty() || self.nodes.contains(&trail.node));
        // Listed again, so that a running node's files are ahead of its head.
        let files = self.files()?;
        let mut chains = Vec::new();
        for Trail { node, keys, heads } in trails {
            let read = files.read(node, &keys, &heads, &mut each);
            chains.extend(read.with_context(|| format!("cannot read the trail of node {node}"))?);
        }
        Ok(chains)
    }

    fn files(&self) -> Result<Folder> {
        let mut files = Folder::default();
        for folder in &self.folders {
            let inner = folder.join("audit");
            let folder = if inner.is_dir() { &inner } else { folder };
            files
                .add(folder)
                .with_context(|| format!("cannot read the folder {}", folder.display()))?;
        }
        Ok(files)
    }
}

impl Filter {
    fn allows(&self, record: &Record<'_>) -> bool {
        let is = |wanted: &Option<String>, found| wanted.is_none() || wanted.as_deref() == found;
        is(&self.name, record.event.name())
            && is(&self.app, Some(record.app))
            && is(&self.instance, Some(record.instance))
    }
}

fn verdict(chains: &[Chain]) -> Report {
    let records = chains.iter().map(|chain| chain.records as usize).sum();
    let anchored: u64 = chains.iter().map(|chain| chain.anchored).sum();
    let mut text = format!(
        "Read {} in {}; the registry vouches for {anchored}.\n",
        count(records, "record"),
        count(chains.len(), "chain")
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
        text += &format!(
            "Node {node}, chain {chain}: not closed. Unless that boot still runs, it was killed, and its last records may be lost.\n"
        );
    }
    let whole = chains.iter().all(|chain| chain.problems.is_empty());
    text += match whole {
        true => "No sealed record is altered or missing.",
        false => {
            "Name the folders that hold the rest, or choose nodes with --node. Otherwise a crash, a failing disk or the host has taken those records."
        }
    };
    let json = json!({"whole": whole, "records": records, "anchored": anchored, "chains": chains});
    Report {
        text,
        json,
        exit: u8::from(!whole),
    }
}

fn find(operator: &mut Operator, filter: &Filter, trails: &Trails) -> Result<Report> {
    let (mut matches, mut found) = (0, Vec::new());
    let keep_newest = |found: &mut Vec<(u64, Value)>| {
        found.sort_by_key(|(time_ms, _)| *time_ms);
        found.drain(..found.len().saturating_sub(filter.limit));
    };
    let chains = trails.read(operator, |entry| {
        if filter.allows(&entry.record) {
            matches += 1;
            found.push((entry.record.time_ms, describe(&entry)));
            if found.len() / 2 > filter.limit {
                keep_newest(&mut found);
            }
        }
    })?;
    keep_newest(&mut found);

    let found: Vec<_> = found.into_iter().map(|(_, record)| record).collect();
    let cell = |value: &Value| match value {
        Value::String(text) => text.clone(),
        Value::Null => "-".into(),
        other => other.to_string(),
    };
    let fields = [
        "time", "node", "app", "instance", "event", "name", "result", "detail",
    ];
    let rows = found
        .iter()
        .map(|record| fields.map(|field| cell(&record[field])));
    let header = [
        "TIME", "NODE", "APP", "INSTANCE", "EVENT", "NAME", "RESULT", "DETAIL",
    ];
    let mut report = verdict(&chains);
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

fn describe(
    Entry {
        node,
        chain,
        number,
        record,
    }: &Entry<'_>,
) -> Value {
    let versioned = |event, name, version: Result<u64, Code>| {
        (event, Some(name), version.err(), json!(version.ok()))
    };
    let (event, name, failure, detail) = match record.event {
        Event::Put { name, version } => versioned("put", name, version),
        Event::Delete { name, version } => versioned("delete", name, version),
        Event::Get { name, version } => versioned("get", name, version),
        Event::List { prefix } => ("list", Some(prefix), None, Value::Null),
        Event::Watch { prefix } => ("watch", Some(prefix), None, Value::Null),
        Event::Derives { keys } => ("derive", None, None, json!(keys)),
        Event::Denied { request, why } => (request, None, Some(Code::Forbidden), json!(why)),
        Event::CertificateRefused { from, why } => (
            "connect",
            None,
            Some(Code::Forbidden),
            json!(format!("from {from}: {why}")),
        ),
    };
    json!({
        "time": timestamp(record.time_ms),
        "node": node,
        "chain": chain,
        "number": number,
        "app": record.app,
        "instance": record.instance,
        "event": event,
        "name": name,
        "result": failure.map_or(json!("ok"), |code| json!(code)),
        "detail": detail,
    })
}
