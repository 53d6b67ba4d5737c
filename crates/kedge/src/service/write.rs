//! `kedge write`: several secrets at once.

use std::{
    fs::File,
    io::{self, Read, stdin},
};

use anyhow::Result;
use clap::{ArgGroup, Args};
use kedge_client::{Client, Condition, Part, Write};
use kedge_core::limits::MAX_VALUE_BYTES;

use crate::{exit::invalid, report::print_line};

#[derive(Args)]
#[command(group(ArgGroup::new("writes").required(true).multiple(true)))]
pub struct WriteAll {
    /// Store this file, byte for byte, under this name
    #[arg(long, num_args = 2, value_names = ["NAME", "FILE"], group = "writes")]
    put: Vec<String>,
    /// Delete this secret, if it exists
    #[arg(long, value_name = "NAME", group = "writes")]
    delete: Vec<String>,
    /// Only if this one of those secrets is at this version
    #[arg(long, num_args = 2, value_names = ["NAME", "VERSION"])]
    if_version: Vec<String>,
    /// Only if this one of those secrets does not exist
    #[arg(long, value_name = "NAME")]
    if_absent: Vec<String>,
    /// Delete what is stored after this long
    #[arg(long, value_name = "SECONDS", requires = "put")]
    ttl: Option<u32>,
    /// Take the writes from a file with the JSON of `POST /v1/write`; - is standard input
    #[arg(
        value_name = "JSON_FILE",
        group = "writes",
        conflicts_with_all = ["put", "delete", "if_version", "if_absent", "ttl"]
    )]
    file: Option<String>,
    /// Makes it safe to run the same command again, for 15 minutes
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

impl WriteAll {
    pub async fn run(self, client: &Client, json: bool) -> Result<()> {
        let parts = match &self.file {
            Some(file) => kedge_api::parse_write(&read(file, kedge_api::MAX_WRITE_BODY_BYTES)?)?,
            None => self.parts()?,
        };
        let write = Write {
            idempotency_key: self.idempotency_key,
            ..Write::batch(parts.clone())
        };
        let written = client.write(write).await.map_err(|mut error| {
            if let Some(failed) = &error.part {
                error.message = format!("{:?}: {}", parts[failed.place].name, failed.why);
            }
            error
        })?;
        match json {
            true => print_line(kedge_api::describe_write(&parts, written.parts)),
            false => print_line(written.version),
        }
    }

    fn parts(&self) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        for [name, file] in self.put.as_chunks().0 {
            let value = read(file, MAX_VALUE_BYTES)?;
            if value.is_empty() {
                return Err(invalid(format!(
                    "{file:?} is empty, so nothing was stored; to store an empty value, give the writes as JSON"
                )));
            }
            parts.push(Part {
                ttl_seconds: self.ttl,
                ..Part::put(name, value)
            });
        }
        parts.extend(self.delete.iter().map(|name| Part::delete(name)));
        let mut conditions =
            Vec::from_iter(self.if_absent.iter().map(|it| (it, Condition::Absent)));
        for [name, version] in self.if_version.as_chunks().0 {
            let not_one = |_| invalid(format!("{version:?} is not a version"));
            conditions.push((name, Condition::Version(version.parse().map_err(not_one)?)));
        }
        for (name, condition) in conditions {
            let is_free = |it: &&mut Part| it.name == *name && it.condition == Condition::Always;
            let why = format!("{name:?} takes one condition, and only with a --put or a --delete");
            (parts.iter_mut().find(is_free).ok_or_else(|| invalid(why))?).condition = condition;
        }
        Ok(parts)
    }
}

fn read(file: &str, most: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let source: io::Result<Box<dyn Read>> = match file {
        "-" => Ok(Box::new(stdin())),
        _ => File::open(file).map(|it| Box::new(it) as _),
    };
    (source.and_then(|it| it.take(most as u64 + 1).read_to_end(&mut bytes)))
        .map_err(|error| invalid(format!("cannot read {file:?}: {error}")))?;
    match bytes.len() <= most {
        true => Ok(bytes),
        false => Err(invalid(format!("{file:?} has more than {most} bytes"))),
    }
}
