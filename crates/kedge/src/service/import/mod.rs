//! `import`. The whole source is read and checked before anything is written. It keeps no record of
//! its progress: the cluster is that record, so running it again does only what is left.

mod histories;
mod load;
mod vault;

use std::{
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use kedge_client::{Client, Code, Error, files::decode_text};
use kedge_core::limits;
use kedge_import::{Entry, dotenv, json, placeholders, wrappers};

use self::load::{Policy, Report};
use crate::{
    exit::invalid,
    report::{examples, print_line},
};

/// A million secrets of 1 KB. The file is held in memory.
const MAX_FILE_BYTES: u64 = 1 << 30;

#[derive(Args)]
pub struct Import {
    /// A .env file, or a JSON object of names and values; - for standard input
    #[arg(required_unless_present = "vault")]
    file: Option<PathBuf>,
    /// Read this KV mount or folder of the Vault that VAULT_ADDR and VAULT_TOKEN give
    #[arg(long, value_name = "MOUNT[/FOLDER]", conflicts_with_all = ["file", "format"])]
    vault: Option<String>,
    // Keeps Vault's version numbers and metadata. Off, since it needs a token that may read those, and a request and
    // quota for each version. Use it if a service names versions, or reads metadata. See journal/vault-mounts.md.
    /// Also copy each secret's older versions, their numbers and dates, and its metadata
    #[arg(long, requires = "vault", conflicts_with = "file")]
    history: bool,
    /// The file's format [default: JSON if it is named .json or starts with { or [, else .env]
    #[arg(long)]
    format: Option<Format>,
    // Takes values that only look wrong. Off, since a masked or encrypted export would be stored as the secrets. Use it
    // once you have checked the refused values. See journal/files-that-are-not-what-they-seem.md.
    /// Store values that look encrypted or masked, and do not unwrap other tools' JSON
    #[arg(long, conflicts_with = "vault")]
    as_is: bool,
    /// Put every name under this folder
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    // Lets an import update secrets. Off, since an old source would replace newer values. Use it while the source is
    // still the one that is kept current. See journal/switches-that-stay-off.md.
    /// Replace secrets that exist with other values
    #[arg(long)]
    overwrite: bool,
    /// Report what would happen, and write nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Env,
    Json,
}

impl Import {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let report = self.load(client).await?;
        match json {
            true => print_line(serde_json::json!(report))?,
            false => print_line(&report)?,
        }
        conflicts(&report, self.history)
    }

    async fn load(&self, client: &Client) -> Result<Report> {
        let policy = Policy {
            overwrite: self.overwrite,
            dry_run: self.dry_run,
        };
        let entries = match (&self.vault, &self.file) {
            (Some(path), _) if self.history => {
                client.ready().await?;
                let mut secrets = vault::read_histories(path).await?;
                let all = secrets.iter_mut().map(|(name, it)| (name, it.check()));
                refuse(&name_and_check(all, &self.prefix)?)?;
                return histories::load(client, &secrets, policy).await;
            }
            (Some(path), _) => vault::read(path).await?,
            (None, file) => {
                let file = file.as_deref().unwrap_or(Path::new("-"));
                read_file(file, self.format, self.as_is)
                    .with_context(|| format!("cannot import {file:?}"))?
            }
        };
        load::load(client, &check(entries, &self.prefix)?, policy).await
    }
}

fn read_file(path: &Path, format: Option<Format>, as_is: bool) -> Result<Vec<Entry>> {
    let too_large = || invalid("it is over 1 GiB; split it");
    let input: Box<dyn Read> = match path.to_str() {
        Some("-") => Box::new(io::stdin()),
        _ if path.metadata()?.len() > MAX_FILE_BYTES => return Err(too_large()),
        _ => Box::new(File::open(path)?),
    };
    let mut bytes = Vec::new();
    if input.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(too_large());
    }
    let text =
        decode_text(&bytes).ok_or_else(|| invalid("it is not UTF-8 text; save it as UTF-8"))?;
    drop(bytes);
    let named_json = path
        .extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case("json"));
    let is_json = named_json || text.trim_start().starts_with(['{', '[']);
    let entries = match format.unwrap_or(if is_json { Format::Json } else { Format::Env }) {
        Format::Env => dotenv::parse(&text),
        Format::Json if as_is => json::parse(&text),
        Format::Json => wrappers::parse(&text),
    };
    let entries = entries.map_err(invalid)?;
    if !as_is {
        placeholders::refuse(&entries).map_err(invalid)?;
        note_oddities(&entries);
    }
    Ok(entries)
}

/// An unknown tool's wrapper looks like a nested value, and the end of wrapped base64 like an empty one.
fn note_oddities(entries: &[Entry]) {
    let is_odd = |it: &&Entry| matches!(it.value[..], [] | [b'{', .., b'}'] | [b'[', .., b']']);
    let odd = entries.iter().filter(is_odd);
    let names = Vec::from_iter(odd.map(|it| format!("{:.80}", format!("{:?}", it.name))));
    if !names.is_empty() {
        eprintln!(
            "These are empty, or whole JSON objects or lists. Check that they are secrets:{}",
            examples(&names)
        );
    }
}

/// Puts the prefix before each name, and gives all problems. Each comes with the check of its values.
fn name_and_check<'a>(
    all: impl ExactSizeIterator<Item = (&'a mut String, Result<(), kedge_core::error::Error>)>,
    prefix: &str,
) -> Result<Vec<String>> {
    if all.len() == 0 {
        return Err(invalid(
            "the source holds no secrets; check that it is the right one",
        ));
    }
    let mut problems = Vec::new();
    for (name, checked) in all {
        if !prefix.is_empty() {
            *name = format!("{}/{name}", prefix.trim_end_matches('/'));
        }
        if let Err(error) = limits::check_name(name).and(checked) {
            let name: String = name.chars().take(80).collect();
            problems.push(format!("{name:?}: {error}"));
        }
    }
    Ok(problems)
}

/// Gives the entries their full names, in order and once each.
fn check(mut entries: Vec<Entry>, prefix: &str) -> Result<Vec<Entry>> {
    let all = entries
        .iter_mut()
        .map(|it| (&mut it.name, limits::check_value_len(it.value.len())));
    let mut problems = name_and_check(all, prefix)?;
    entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    entries.dedup_by(|a, b| {
        if a.name == b.name && a.value != b.value {
            problems.push(format!(
                "{:?}: it is given twice, with different values; keep one",
                a.name
            ));
        }
        a.name == b.name
    });
    refuse(&problems).map(|()| entries)
}

fn refuse(problems: &[String]) -> Result<()> {
    match problems.is_empty() {
        true => Ok(()),
        false => Err(invalid(format!(
            "nothing was imported; mend these first:{}",
            examples(problems)
        ))),
    }
}

fn conflicts(report: &Report, of_histories: bool) -> Result<()> {
    if report.conflicts.is_empty() {
        return Ok(());
    }
    let names: Vec<_> = report
        .conflicts
        .iter()
        .map(|name| format!("{name:?}"))
        .collect();
    let why = match of_histories {
        false => {
            "these exist with other values or with lifetimes, and stay; pass --overwrite to replace them"
        }
        true => {
            "these exist with other histories, and stay; --overwrite brings in what Vault has changed since an earlier import, but a secret that was written here, or has a destroyed version where Vault has a value, must first be deleted here"
        }
    };
    let why = format!("{why}:{}", examples(&names));
    Err(Error::new(Code::VersionMismatch, why).into())
}
