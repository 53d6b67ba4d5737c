//! `derive`, `put`, `get`, `history`, `read`, `delete`, `list` and `watch`.

use std::io::{ErrorKind, IsTerminal, Read, Write as _, stdin, stdout};

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::Args;
use kedge_client::{
    Action, Client, Code, Condition, Error, Named, Selection, Values, Which, Write,
};
use kedge_core::limits;
use serde_json::{Value, json};

use crate::{
    exit::invalid,
    report::{self, Report, print_line},
};

#[derive(Args)]
pub struct Derive {
    /// What the key is for, such as db/main
    path: String,
    /// Whose key it is, such as a tenant's id
    #[arg(
        long,
        default_value = "",
        hide_default_value = true,
        allow_hyphen_values = true
    )]
    context: String,
    /// In bytes, 16 to 1024
    #[arg(long, default_value_t = limits::DEFAULT_KEY_LENGTH)]
    length: usize,
    /// A generation's number, or `newest`; --json says which it was
    #[arg(long, default_value = "0", value_name = "N", value_parser = parse_generation)]
    generation: u32,
}

#[derive(Args)]
pub struct Put {
    name: String,
    /// Only if the secret is at this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Only if the secret does not exist
    #[arg(long, conflicts_with = "if_version")]
    create: bool,
    // Off, since a failed pipe would replace a secret with nothing. Use it when the value is meant to be empty.
    // See journal/switches-that-stay-off.md.
    /// Store an empty value, which otherwise is taken for a failed pipe
    #[arg(long)]
    allow_empty: bool,
    /// Delete the secret after this long
    #[arg(long, value_name = "SECONDS")]
    ttl: Option<u32>,
    /// Makes it safe to run the same command again, for 15 minutes
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(Args)]
pub struct Get {
    name: String,
    /// A version that `kedge history` shows, or `previous` for the value before the last overwrite
    #[arg(long = "version", value_name = "VERSION", value_parser = parse_which)]
    which: Option<Which>,
}

#[derive(Args)]
pub struct History {
    name: String,
}

#[derive(Args)]
pub struct ReadMany {
    /// Each must exist
    #[arg(value_name = "NAME", required_unless_present = "prefix")]
    names: Vec<String>,
    /// Also every secret whose name starts with this
    #[arg(long)]
    prefix: Vec<String>,
}

#[derive(Args)]
pub struct Delete {
    name: String,
    /// Only if the secret is at this version
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Makes it safe to run the same command again, for 15 minutes
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

#[derive(Args)]
pub struct List {
    /// Only names that start with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
}

#[derive(Args)]
pub struct Watch {
    /// Only names that start with this
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Start after this version, such as one from `list --json`, and not now
    #[arg(long, value_name = "VERSION")]
    after: Option<u64>,
}

fn parse_generation(text: &str) -> Result<u32, std::num::ParseIntError> {
    match text {
        "newest" => Ok(kedge_client::NEWEST),
        number => number.parse(),
    }
}

impl Derive {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let request = kedge_client::DeriveRequest {
            path: &self.path,
            context: &self.context,
            length: self.length,
            generation: self.generation,
        };
        let key = client.derive_request(&request).await?;
        let (generation, key) = (key.generation, BASE64_STANDARD.encode(&*key));
        match json {
            true => print_line(json!({"key": key, "generation": generation})),
            false => print_line(key),
        }
    }
}

impl Put {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        limits::check_name(&self.name)?;
        if stdin().is_terminal() {
            eprintln!("Type the value, then Ctrl-D twice. A final Enter would be part of it.");
        }
        let mut value = Vec::new();
        let mut input = stdin().take(limits::MAX_VALUE_BYTES as u64 + 1);
        (input.read_to_end(&mut value)).context("cannot read the value from standard input")?;
        if value.is_empty() && !self.allow_empty {
            return Err(invalid(
                "standard input is empty, so nothing was stored; pipe the value in, or pass --allow-empty",
            ));
        }
        let action = Action::Put {
            value: value.into(),
            ttl_seconds: self.ttl,
        };
        let condition = match self.create {
            true => Condition::Absent,
            false => self
                .if_version
                .map_or(Condition::Always, Condition::Version),
        };
        let write = Write {
            idempotency_key: self.idempotency_key,
            ..Write::new(&self.name, action, condition)
        };
        print_version(client.write(write).await?.version, json)
    }
}

impl Get {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let which = self.which.unwrap_or(Which::Current);
        let secret = client.get_version(&self.name, which).await?;
        if !json {
            return report::print(&secret.value);
        }
        let value = BASE64_STANDARD.encode(&secret.value);
        print_line(json!({"name": self.name, "version": secret.version, "value": value}))
    }
}

impl History {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let history = client.history(&self.name, Values::Writers).await?;
        let described = kedge_api::describe_history(&self.name, history.as_ref())?;
        let text = |it: &Value| it.as_str().unwrap_or("-").to_owned();
        let row = |it: &Value| {
            let written = it["written"].as_u64();
            [
                it["version"].to_string(),
                it["number"].to_string(),
                written.map_or("-".into(), |seconds| report::timestamp(1000 * seconds)),
                text(&it["writer"]),
                text(&it["state"]),
            ]
        };
        let rows = described["versions"].as_array().into_iter().flatten();
        let header = ["VERSION", "NUMBER", "WRITTEN", "WRITER", "STATE"];
        let report = Report::new(report::table(header, rows.map(row)), described);
        report.print(json).map(drop)
    }
}

impl ReadMany {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let selection = Selection {
            prefixes: self.prefix,
            ..Selection::names(self.names)
        };
        let read = client.read(selection).await?;
        if let Some(name) = read.missing.first() {
            let why = format!("no secret has the name {name:?}; see `kedge list`");
            return Err(Error::new(Code::NotFound, why).into());
        }
        let (secrets, base64) = (read.secrets.iter(), |it: &Named| {
            BASE64_STANDARD.encode(&it.value)
        });
        if json {
            let described =
                |it: &Named| json!({"name": it.name, "version": it.version, "value": base64(it)});
            let secrets: Vec<_> = secrets.map(described).collect();
            return print_line(json!({"secrets": secrets, "version": read.version}));
        }
        let lines = secrets.map(|it| format!("{}\t{}\t{}\n", it.name, it.version, base64(it)));
        report::print(lines.collect::<String>().as_bytes())
    }
}

impl Delete {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let condition = self
            .if_version
            .map_or(Condition::Always, Condition::Version);
        let write = Write {
            idempotency_key: self.idempotency_key,
            ..Write::new(&self.name, Action::Delete, condition)
        };
        print_version(client.write(write).await?.version, json)
    }
}

impl List {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let listing = client.list(&self.prefix).await?;
        if json {
            return print_line(json!({"secrets": listing.secrets, "version": listing.version}));
        }
        let lines = listing
            .secrets
            .iter()
            .flat_map(|secret| [&secret.name, "\n"]);
        report::print(lines.collect::<String>().as_bytes())
    }
}

impl Watch {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let mut watch = client.watch(&self.prefix, self.after).await?;
        eprintln!("Watching after version {}.", watch.version());
        loop {
            for change in watch.next_through_outages().await?.changes {
                let kind = if change.deleted { "delete" } else { "put" };
                let line = match json {
                    true => json!(change).to_string(),
                    false => format!("{}\t{kind}\t{}", change.version, change.name),
                };
                match writeln!(stdout(), "{line}") {
                    Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                    written => written?,
                }
            }
        }
    }
}

fn print_version(version: u64, json: bool) -> Result<()> {
    match json {
        true => print_line(json!({"version": version})),
        false => print_line(version),
    }
}

fn parse_which(text: &str) -> Result<Which, &'static str> {
    match text {
        "previous" => Ok(Which::Previous),
        number => (number.parse().map(Which::Version)).or(Err("give a number, or `previous`")),
    }
}
