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
use futures_util::future::try_join_all;
use kedge_client::{Client, Code, Error, Selection};
use kedge_core::{limits, revise::COPIES_FOLDER};
use serde_json::value::RawValue;

use crate::exit::{self, invalid};

/// By name.
type Values = BTreeMap<String, Vec<u8>>;

#[derive(Args)]
#[command(group = ArgGroup::new("variables").required(true).multiple(true))]
pub struct Exec {
    /// Set VAR to the secret NAME
    #[arg(long, value_name = "VAR=NAME", group = "variables", value_parser = parse_assignment)]
    secret: Vec<(String, String)>,
    /// Set VAR to one field of a JSON secret, such as one from Vault
    #[arg(long, value_name = "VAR=NAME#FIELD", group = "variables", value_parser = parse_field)]
    field: Vec<(String, String, String)>,
    /// Set VAR to the 32-byte key of PATH, in base64
    #[arg(long, value_name = "VAR=PATH", group = "variables", value_parser = parse_assignment)]
    derive: Vec<(String, String)>,
    /// Set a variable for each secret under PREFIX, named by the namespace and the rest of its name
    #[arg(long, group = "variables")]
    prefix: Vec<String>,
    /// How the names of --prefix's variables start. Whoever may write secrets can set any that start so
    #[arg(long, default_value = "KEDGE_SECRET_", requires = "prefix", value_parser = parse_variable)]
    namespace: String,
    // Gives a program the bare names that it expects. Off, since each must be listed: whoever writes secrets must not
    // choose variables such as LD_PRELOAD. Use it, or another --namespace, when the program's names are fixed. See
    // journal/names-that-set-variables.md.
    /// Of the secrets under PREFIX, set exactly these variables, with no namespace
    #[arg(long, value_name = "VAR,...", value_delimiter = ',', requires = "prefix", conflicts_with = "namespace", value_parser = parse_variable)]
    only: Vec<String>,
    /// The command and its arguments
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

impl Exec {
    pub async fn run(self, client: &Client, json: bool) -> Result<ExitCode> {
        let (secrets, keys) = tokio::try_join!(self.read(client), self.derive(client))?;
        let variables = self.variables(&secrets, keys)?;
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

    /// One request, so that secrets which belong together are of one moment.
    async fn read(&self, client: &Client) -> Result<Values> {
        let names = self.secret.iter().map(|(_, name)| name);
        let selection = Selection {
            prefixes: self.folders().collect(),
            ..Selection::names(names.chain(self.field.iter().map(|(_, name, _)| name)))
        };
        if selection == Selection::default() {
            return Ok(Values::new());
        }
        let secrets = client.read(selection).await?.secrets.into_iter();
        Ok(secrets.map(|it| (it.name, it.value.into())).collect())
    }

    async fn derive(&self, client: &Client) -> Result<Vec<(String, Vec<u8>)>> {
        let keys = self.derive.iter().map(async |(variable, path)| {
            let key = client.derive(path, "", limits::DEFAULT_KEY_LENGTH).await;
            let key = key.with_context(|| format!("cannot set {variable}"))?;
            Ok((variable.clone(), BASE64_STANDARD.encode(&*key).into()))
        });
        try_join_all(keys).await
    }

    /// So that `app` does not take in `app-staging/`.
    fn folders(&self) -> impl Iterator<Item = String> {
        (self.prefix.iter()).map(|prefix| match prefix.is_empty() || prefix.ends_with('/') {
            true => prefix.clone(),
            false => format!("{prefix}/"),
        })
    }

    fn variables(
        &self,
        secrets: &Values,
        mut all: Vec<(String, Vec<u8>)>,
    ) -> Result<BTreeMap<String, OsString>> {
        let cannot_set = |variable: &str| format!("cannot set {variable}");
        let secret = |variable: &str, name: &str| {
            let missing = || Error::new(Code::NotFound, "no secret has this name");
            (secrets.get(name).ok_or_else(missing)).with_context(|| cannot_set(variable))
        };
        for (variable, name) in &self.secret {
            all.push((variable.clone(), secret(variable, name)?.clone()));
        }
        for (variable, name, field) in &self.field {
            let value = field_of(secret(variable, name)?, field);
            let value = value.with_context(|| cannot_set(variable))?;
            all.push((variable.clone(), value.into()));
        }
        for folder in self.folders() {
            let kept = secrets
                .iter()
                .filter(|(name, _)| !name.starts_with(COPIES_FOLDER));
            let under = kept.filter_map(|(name, value)| Some((name.strip_prefix(&folder)?, value)));
            if under.clone().next().is_none() {
                let why = format!("no secret is under {folder:?}; see `kedge list`");
                return Err(Error::new(Code::NotFound, why).into());
            }
            all.extend(under.filter_map(|(rest, it)| Some((self.variable_for(rest)?, it.clone()))));
        }
        let mut variables = BTreeMap::new();
        for (variable, value) in all {
            if value.contains(&0) {
                let why =
                    "the value has a NUL byte, which no variable can hold; store it in base64";
                return Err(invalid(why).context(cannot_set(&variable)));
            }
            if (variables.insert(variable.clone(), OsString::from_vec(value))).is_some() {
                return Err(invalid(format!(
                    "two secrets would set {variable}; choose one, or rename one"
                )));
            }
        }
        if let Some(missing) = self.only.iter().find(|it| !variables.contains_key(*it)) {
            let why = format!("no secret under the prefix would set {missing}; see `kedge list`");
            return Err(Error::new(Code::NotFound, why).into());
        }
        Ok(variables)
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

fn field_of(value: &[u8], field: &str) -> Result<String> {
    let fields: BTreeMap<String, &RawValue> =
        serde_json::from_slice(value.strip_prefix("\u{feff}".as_bytes()).unwrap_or(value))
            .map_err(|_| invalid("the secret is not a JSON object; use --secret for all of it"))?;
    let missing = || Error::new(Code::NotFound, format!("the secret has no field {field:?}"));
    let value = fields.get(field).ok_or_else(missing)?.get();
    match value.as_bytes()[0] {
        b'n' => Err(Error::new(Code::NotFound, format!("the field {field:?} is null")).into()),
        b'"' => serde_json::from_str(value)
            .map_err(|_| invalid(format!("the field {field:?} has a broken \\u escape"))),
        _ => Ok(value.into()),
    }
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

fn parse_field(text: &str) -> Result<(String, String, String), &'static str> {
    let (variable, target) = parse_assignment(text)?;
    let (name, field) = (target.rsplit_once('#')).ok_or("--field takes VAR=NAME#FIELD")?;
    Ok((variable, name.into(), field.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_is_its_text_and_never_a_word_for_its_absence() {
        let secret = "\u{feff}{\"a\": \"null\", \"b\": 1.50, \"c\": null, \"d\": \"\\ud800\"}";
        let values = ["a", "b", "c", "d", "e"].map(|it| field_of(secret.as_bytes(), it).ok());
        let expected = [Some("null"), Some("1.50"), None, None, None];
        assert_eq!(values.each_ref().map(Option::as_deref), expected);
    }
}
