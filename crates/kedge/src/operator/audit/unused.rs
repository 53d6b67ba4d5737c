//! `kedge audit unused`: an app's present secrets, less those that an exported trail shows to have been read.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io::{BufRead, BufReader, stdin},
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_client::{Listed, Profile, patiently};
use kedge_core::{clock, ids::AppName};
use serde::Deserialize;
use serde_json::{Value, json};

use super::export::parse_since;
use crate::{
    operator::{Operator, issue::Issue},
    report::{Report, count, one_line, table, timestamp},
    service::with_client,
};

const CERTIFICATE_LIFETIME: Duration = Duration::from_hours(1);

#[derive(Args)]
pub struct Unused {
    #[arg(long, value_name = "NAME")]
    app: AppName,
    /// A time such as 2027-01-05T00:00:00Z, or an age such as 90d
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: u64,
    /// Only the names that start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// What `audit export` has printed; - is standard input
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

#[derive(Deserialize)]
struct Line {
    event: String,
    time: Option<String>,
    node: Option<String>,
    app: Option<String>,
    name: Option<String>,
    result: Option<String>,
    from_block: Option<bool>,
    detail: Option<Value>,
}

/// Its times are [`timestamp`]s, which sort as text.
#[derive(Default)]
struct Uses {
    read: HashMap<String, String>,
    written: HashMap<String, String>,
    /// Of the first and the last request.
    span: Option<(String, String)>,
    /// Of the last write.
    version: Option<u64>,
    gaps: usize,
    nodes: BTreeMap<String, Latest>,
}

/// The times of a node's latest lines of each kind.
#[derive(Default)]
struct Latest {
    record: Option<String>,
    silent: Option<String>,
    caught_up: Option<String>,
    unclosed: Option<String>,
}

impl Latest {
    /// A later record shows that it is back, but not that its earlier ones were exported.
    fn may_hide_reads(&self, since: &str) -> bool {
        let is_past = self.silent.as_deref() < Some(since) && self.silent < self.record;
        self.silent > self.caught_up && !is_past
    }
}

impl Unused {
    pub fn run(self, profile: Profile) -> Result<Report> {
        let mut uses = Uses::default();
        for file in &self.files {
            (uses.read_file(file, &self.app))
                .with_context(|| format!("cannot read {}", file.display()))?;
        }
        let (first, last) = (uses.span.as_ref()).context("these files have no record of a request; give what `kedge audit export` prints, in UTF-8")?;
        let (present, since) = (self.secrets(profile)?, timestamp(self.since));
        let is_covered = |it: &&Listed| uses.version.is_none_or(|last| it.version <= last);
        let names = Vec::from_iter(present.iter().filter(is_covered).map(|it| it.name.clone()));
        let newer = present.len() - names.len();
        let unused = Vec::from_iter(names.iter().filter(|it| uses.read.get(*it) < Some(&since)));
        let cell = |time: Option<&String>| time.map_or("-".into(), String::clone);
        let row = |&name: &&String| {
            [
                name.clone(),
                cell(uses.read.get(name)),
                cell(uses.written.get(name)),
            ]
        };
        let mut text = table(
            ["NAME", "LAST READ", "LAST WRITTEN"],
            unused.iter().map(row),
        );
        text += &format!(
            "For {} of {}, the trail has no read since {since}. It runs from {first} to {last}.\n",
            unused.len(),
            count(names.len(), "secret"),
        );
        if *first > since {
            text +=
                "It does not reach back that far, so these may have been read before it begins.\n";
        }
        let is_stale = *last < timestamp(self.since.max(parse_since("1h")?));
        if is_stale {
            text += "It ends too early, so these may have been read since; export again.\n";
        }
        if newer > 0 {
            text += &format!("Written after its end, and so left out: {newer}.\n");
        }
        if uses.gaps > 0 {
            text += &format!(
                "Gaps and unreadable lines, which may hide reads: {}.\n",
                uses.gaps
            );
        }
        let unheard = uses
            .nodes
            .iter()
            .filter(|(_, last)| last.may_hide_reads(&since));
        let unheard = Vec::from_iter(unheard.map(|(node, _)| node));
        for node in &unheard {
            text += &format!(
                "Node {} gave no trail at an export, so its reads may be missing; export again with the same cursor, or whole in that one's place.\n",
                one_line(node)
            );
        }
        let killed = (uses.nodes.iter()).filter(|(_, last)| last.unclosed.as_ref() >= Some(&since));
        let killed = Vec::from_iter(killed.map(|(node, _)| node));
        for node in &killed {
            text += &format!(
                "Node {} was killed in that time, so the reads of its last seconds may be missing.\n",
                one_line(node)
            );
        }
        let is_whole = *first <= since
            && !is_stale
            && uses.gaps == 0
            && unheard.is_empty()
            && killed.is_empty();
        let describe = |&name: &&String| json!({"name": name, "last_read": uses.read.get(name), "last_written": uses.written.get(name)});
        let json = json!({
            "unused": Value::from_iter(unused.iter().map(describe)), "secrets": names.len(), "newer": newer,
            "from": first, "to": last, "gaps": uses.gaps, "silent": unheard, "killed": killed, "whole": is_whole,
        });
        Ok(Report {
            text,
            json,
            exit: u8::from(!is_whole),
        })
    }

    /// As a client of the app, which an admin's profile issues for the purpose.
    fn secrets(&self, mut profile: Profile) -> Result<Vec<Listed>> {
        let (folder, app) = (tempfile::tempdir()?, &self.app);
        if profile.admin.is_some() {
            let out = folder.path().join("reader.toml");
            let instance = format!("unused-{:08x}", rand::random::<u32>());
            let mut issue =
                Issue::of_writer(app.clone(), instance, CERTIFICATE_LIFETIME, out.clone());
            issue.write = false;
            issue.run(&Operator::new(profile)?)?;
            profile = Profile::load(out)?;
        }
        with_client(&profile, async |client| {
            let status: Value = serde_json::from_str(&patiently(|| client.status()).await?.json)?;
            ensure!(
                status["app"] == app.as_str(),
                "this profile is not app {app}'s; use one of that app, or an admin's"
            );
            Ok(patiently(|| client.list(&self.prefix)).await?.secrets)
        })
    }
}

impl Uses {
    fn read_file(&mut self, path: &Path, app: &AppName) -> Result<()> {
        let file: Box<dyn BufRead> = match path == Path::new("-") {
            true => Box::new(stdin().lock()),
            false => Box::new(BufReader::new(File::open(path)?)),
        };
        let shared = format!("@{app}/");
        for line in file.split(b'\n') {
            match kedge_api::without_bom(&line?).trim_ascii() {
                [] => {}
                line => {
                    let line = serde_json::from_slice(line).ok();
                    self.gaps +=
                        usize::from(line.and_then(|it| self.note(it, app, &shared)).is_none());
                }
            }
        }
        Ok(())
    }

    /// `None` for a gap, which has no time.
    fn note(&mut self, line: Line, app: &AppName, shared: &str) -> Option<()> {
        let time = clock::parse_time_or_utc(&line.time?).ok()?;
        let time = clock::spell_time(time.duration_since(UNIX_EPOCH).ok()?);
        // The registry's word on a node is no record of that node's.
        if let Some(node) = line.node.filter(|_| !line.event.starts_with("node_")) {
            let latest = self.nodes.entry(node).or_default();
            let last = match &line.event[..] {
                "silent" => &mut latest.silent,
                "caught_up" => &mut latest.caught_up,
                "unclosed" => &mut latest.unclosed,
                _ => &mut latest.record,
            };
            *last = last.take().max(Some(time.clone()));
        }
        if matches!(&line.event[..], "put" | "delete") {
            self.version = self.version.max(line.detail.and_then(|it| it.as_u64()));
        }
        // Admins' actions, and copies of writes, can be older than the oldest read that is kept.
        if line.from_block == Some(false) {
            let (first, last) = self
                .span
                .take()
                .unwrap_or_else(|| (time.clone(), time.clone()));
            self.span = Some((first.min(time.clone()), last.max(time.clone())));
        }
        let (times, name) = match (&line.event[..], line.result.as_deref(), &line.name) {
            ("get", Some("ok"), Some(name)) => (&mut self.read, &name[..]),
            ("put", Some("ok"), Some(name)) => (&mut self.written, &name[..]),
            _ => return Some(()),
        };
        let own = (line.app? == app.as_str()).then_some(name);
        if let Some(name) = own.or(name.strip_prefix(shared))
            && times.get(name) < Some(&time)
        {
            times.insert(name.into(), time);
        }
        Some(())
    }
}
