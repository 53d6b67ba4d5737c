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
    /// Set a variable for each secret under PREFIX, named by the namespace and the rest of its name
    #[arg(long, group = "variables")]
    prefix: Vec<String>,
    /// How the names of --prefix's variables start. Whoever may write secrets can set any that start so
    #[arg(long, default_value = "KEDGE_SECRET_", requires = "prefix", value_parser = parse_variable)]
    namespace: String,
    /// Of the secrets under PREFIX, set exactly these variables, with no namespace
    #[arg(long, value_name = "VAR,...", value_delimiter = ',', requires = "prefix", conflicts_with = "namespace", value_parser = parse_variable)]
    only: Vec<String>,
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
                let variable = self.variable_for(rest);
                all.extend(variable.map(|variable| (variable, Source::Secret(secret.name))));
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
        if let Some(missing) = self.only.iter().find(|it| !sources.contains_key(*it)) {
            let why = format!("no secret under the prefix would set {missing}; see `kedge list`");
            return Err(Error::new(Code::NotFound, why).into());
        }
        Ok(sources)
    }

    /// Variables choose what code runs and where traffic goes, and no list of those is complete. So
    /// a name's start, or all of it, comes from the command line and never from a secret's writer.
    fn variable_for(&self, name: &str) -> Option<String> {
        let name = name.replace(|letter: char| !letter.is_ascii_alphanumeric(), "_");
        match self.only.is_empty() {
            true => Some(format!("{}{name}", self.namespace)),
            false => self.only.contains(&name).then_some(name),
        }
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

fn parse_variable(text: &str) -> Result<String, &'static str> {
    let plain = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    match !text.is_empty() && text.chars().all(plain) {
        true => Ok(text.into()),
        false => Err("a variable's name is letters, digits and _"),
    }
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (variable, source) =
        (text.split_once('=')).ok_or("write the variable's name, then =, then its source")?;
    Ok((parse_variable(variable)?, source.into()))
}
