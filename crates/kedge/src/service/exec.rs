//! `exec`: fetches every variable, and then becomes the command.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    io::ErrorKind,
    os::unix::{ffi::OsStringExt, process::CommandExt},
    process::{self, ExitCode},
};

use anyhow::{Context, Result, anyhow};
use base64::{Engine, prelude::BASE64_STANDARD};
use clap::{ArgGroup, Args};
use futures_util::{StreamExt, TryStreamExt, stream};
use kedge_client::{Client, Code, Error};
use kedge_core::limits;
use serde_json::value::RawValue;

use super::invalid;
use crate::exit;

const FETCHES_AT_ONCE: usize = 256;
/// These choose what code runs, so whoever may write secrets must not set them through a prefix.
const LOADERS: [&str; 11] = [
    "PATH",
    "BASH_ENV",
    "ENV",
    "NODE_OPTIONS",
    "PYTHONPATH",
    "PYTHONHOME",
    "JAVA_TOOL_OPTIONS",
    "_JAVA_OPTIONS",
    "PERL5OPT",
    "RUBYOPT",
    "GCONV_PATH",
];

#[derive(Args)]
#[command(group = ArgGroup::new("variables").required(true).multiple(true))]
pub struct Exec {
    /// Set VAR to the secret NAME
    #[arg(long, value_name = "VAR=NAME", group = "variables", value_parser = parse_assignment)]
    secret: Vec<(String, String)>,
    /// Set VAR to one field of a JSON secret, such as one from Vault
    #[arg(long, value_name = "VAR=NAME#FIELD", group = "variables", value_parser = parse_assignment)]
    field: Vec<(String, String)>,
    /// Set VAR to the 32-byte key of PATH, in base64
    #[arg(long, value_name = "VAR=PATH", group = "variables", value_parser = parse_assignment)]
    derive: Vec<(String, String)>,
    /// Set a variable for each secret under PREFIX, named by the rest of its name
    #[arg(long, group = "variables")]
    prefix: Vec<String>,
    /// The command and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

enum Source {
    Secret(String),
    Field(String, String),
    Derive(String),
}

impl Exec {
    pub async fn run(self, client: &Client, json: bool) -> Result<ExitCode> {
        let sources = self.sources(client).await?;
        let fetches = stream::iter(&sources).map(|(variable, source)| async move {
            let value = source.fetch(client).await;
            anyhow::Ok((
                variable,
                value.with_context(|| format!("cannot set {variable}"))?,
            ))
        });
        let variables: Vec<_> = fetches.buffered(FETCHES_AT_ONCE).try_collect().await?;
        let program = &self.command[0];
        let mut command = process::Command::new(program);
        let error = command.args(&self.command[1..]).envs(variables).exec();
        exit::report(&anyhow!("cannot run {program:?}: {error}"), json);
        // As a shell would.
        Ok(ExitCode::from(if error.kind() == ErrorKind::NotFound {
            127
        } else {
            126
        }))
    }

    async fn sources(&self, client: &Client) -> Result<BTreeMap<String, Source>> {
        let mut all = Vec::new();
        for (variable, name) in self.secret.iter().cloned() {
            all.push((variable, Source::Secret(name)));
        }
        for (variable, path) in self.derive.iter().cloned() {
            all.push((variable, Source::Derive(path)));
        }
        for (variable, target) in &self.field {
            let split = target.rsplit_once('#');
            let (name, field) = split.ok_or_else(|| invalid("--field takes VAR=NAME#FIELD"))?;
            all.push((variable.clone(), Source::Field(name.into(), field.into())));
        }
        for prefix in &self.prefix {
            // So that `app` does not take in `app-staging/`.
            let folder = match prefix.is_empty() || prefix.ends_with('/') {
                true => prefix.clone(),
                false => format!("{prefix}/"),
            };
            let mut secrets = client.list(&folder).await?.secrets;
            secrets.retain(|secret| !secret.name.starts_with(kedge_agent::DELETED_FOLDER));
            if secrets.is_empty() {
                let why = format!("no secret is under {folder:?}; see `kedge list`");
                return Err(Error::new(Code::NotFound, why).into());
            }
            for secret in secrets {
                let rest = secret.name.strip_prefix(&folder).unwrap_or_default();
                all.push((variable_for(rest)?, Source::Secret(secret.name)));
            }
        }
        let mut sources = BTreeMap::new();
        for (variable, source) in all {
            if sources.insert(variable.clone(), source).is_some() {
                return Err(invalid(format!(
                    "two secrets would set {variable}; choose one, or rename one"
                )));
            }
        }
        Ok(sources)
    }
}

impl Source {
    async fn fetch(&self, client: &Client) -> Result<OsString> {
        let value = match self {
            Self::Secret(name) => client.get(name).await?.value.into(),
            Self::Field(name, field) => field_of(&client.get(name).await?.value, field)?.into(),
            Self::Derive(path) => {
                let key = client.derive(path, "", limits::DEFAULT_KEY_LENGTH).await?;
                BASE64_STANDARD.encode(&*key).into_bytes()
            }
        };
        if value.contains(&0) {
            return Err(invalid(
                "the value has a NUL byte, which no variable can hold; store it in base64",
            ));
        }
        Ok(OsString::from_vec(value))
    }
}

fn field_of(value: &[u8], field: &str) -> Result<String> {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_slice(value)
        .map_err(|_| invalid("the secret is not a JSON object; use --secret for all of it"))?;
    let missing = || Error::new(Code::NotFound, format!("the secret has no field {field:?}"));
    let value = fields.get(field).ok_or_else(missing)?.get();
    Ok(serde_json::from_str(value).unwrap_or_else(|_| value.into()))
}

fn variable_for(name: &str) -> Result<String> {
    let variable = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
    if variable.starts_with("LD_") || LOADERS.contains(&variable.as_str()) {
        return Err(invalid(format!(
            "--prefix will not set {variable}, which chooses what code runs; move that secret, and name it with --secret"
        )));
    }
    Ok(variable)
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let plain = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    match text.split_once('=') {
        Some((variable, name)) if !variable.is_empty() && variable.chars().all(plain) => {
            Ok((variable.into(), name.into()))
        }
        _ => Err("write the variable's name (letters, digits and _), then =, then its source"),
    }
}
