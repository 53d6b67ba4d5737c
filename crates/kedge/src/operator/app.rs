//! `kedge app`: applications, their quotas, and revoking their clients.

use std::io::{BufRead, IsTerminal, stderr, stdin};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use kedge_core::{
    error::{Code, Error},
    ids::AppName,
    policy::{App, Policy, Quota, UriScheme},
};
use kedge_registry::admin::{Action, Revocation, Status};
use kedge_server::x509;
use serde_json::json;

use super::{
    Operator, Registry,
    issue::Issue,
    proposal::{self, Change},
};
use crate::report::{Report, table};

#[derive(Subcommand)]
pub enum Command {
    /// Create apps. A name is never reused
    Create {
        #[arg(required = true, value_name = "NAME")]
        apps: Vec<AppName>,
        #[command(flatten)]
        limits: Limits,
    },
    /// Make a client's certificate and profile. Needs no network
    Issue(Issue),
    /// Revoke one client for good, or the whole app with all its keys and secrets
    Revoke {
        #[arg(value_name = "NAME")]
        app: AppName,
        /// Only this client: its instance name, or its whole URI if it is from your own CA
        #[arg(long, value_parser = parse_instance)]
        instance: Option<String>,
    },
    /// Change what an app may store
    Quota {
        #[arg(value_name = "NAME")]
        app: AppName,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the apps
    List,
}

#[derive(Args)]
pub struct Limits {
    /// How many secrets it may store [at first: 1000000]
    #[arg(long, value_name = "N")]
    max_secrets: Option<u64>,
    /// How many bytes its current values may take [at first: 2 GiB]
    #[arg(long, value_name = "N")]
    max_bytes: Option<u64>,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::Create { apps, limits } => create(operator, apps, limits.over(Quota::default())),
            Self::Issue(issue) => issue.run(operator),
            Self::Revoke { app, instance } => {
                if instance.is_none() && stdin().is_terminal() && stderr().is_terminal() {
                    confirm_revocation(&app, stdin().lock())?;
                }
                change(operator, &app, |policy, _| {
                    Ok(Action::Revoke(match instance {
                        Some(instance) => {
                            check_instance(policy, &instance)?;
                            Revocation::Instance(app.clone(), instance)
                        }
                        None => Revocation::App(app.clone()),
                    }))
                })
            }
            Self::Quota { app, limits } => change(operator, &app, |_, now| {
                Ok(Action::SetQuota(app.clone(), limits.over(now.quota)))
            }),
            Self::List => Ok(list(&Registry::connect(operator)?.status(operator)?)),
        }
    }
}

pub fn create(operator: &mut Operator, apps: Vec<AppName>, quota: Quota) -> Result<Report> {
    let apps = apps.into_iter().map(|app| (app, quota)).collect();
    proposal::order(operator, Action::CreateApps(apps))
}

/// Forgetting `--instance` must not cost an app its keys.
fn confirm_revocation(app: &AppName, mut input: impl BufRead) -> Result<()> {
    eprint!("This ends all keys and secrets of {app}, for good. To go on, type its name: ");
    let mut typed = String::new();
    input.read_line(&mut typed)?;
    ensure!(
        typed.trim() == app.as_str(),
        "nothing was revoked; to revoke one client, add --instance"
    );
    Ok(())
}

fn change(
    operator: &mut Operator,
    name: &AppName,
    action: impl FnOnce(&Policy, &App) -> Result<Action>,
) -> Result<Report> {
    let status = Registry::connect(operator)?.status(operator)?;
    let app = status.view.policy.apps.get(name).ok_or_else(|| {
        let why = format!("there is no app {name}; `kedge app list` shows them");
        Error::new(Code::NotFound, why)
    })?;
    let order = proposal::draft(action(&status.view.policy, app)?, &status);
    proposal::propose(operator, Change::Order(order), None)
}

/// A revocation that no certificate could match must fail, or the thief would seem to be cut off.
fn parse_instance(text: &str) -> Result<String> {
    ensure!(
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic()),
        "an instance is printable ASCII with no spaces or line ends, and this is {text:?}"
    );
    Ok(text.into())
}

/// Kedge's own certificates go by the instance in their URI, and other CAs' by the whole URI.
fn check_instance(policy: &Policy, instance: &str) -> Result<()> {
    if !instance.contains("://") {
        return x509::check_instance_name(instance);
    }
    let is_mapped = |uris: &UriScheme| match uris {
        UriScheme::Mapped(mappings) => mappings.iter().any(|it| it.pattern.starts_with("kedge://")),
        UriScheme::Native => false,
    };
    ensure!(
        !instance.starts_with("kedge://")
            || policy.client_cas.values().any(|ca| is_mapped(&ca.uris)),
        "of the URI kedge://APP/INSTANCE/ACCESS, give only INSTANCE"
    );
    ensure!(
        !instance.split('/').any(|it| it == "*" || it == "{app}"),
        "give one client's whole URI, not a pattern; `kedge ca add` replaces a CA's mappings"
    );
    Ok(())
}

fn list(status: &Status) -> Report {
    let apps = &status.view.policy.apps;
    let rows = apps.iter().map(|(name, app)| {
        [
            name.to_string(),
            if app.revoked { "revoked" } else { "active" }.into(),
            app.quota.secrets.to_string(),
            app.quota.bytes.to_string(),
            app.revoked_instances.len().to_string(),
        ]
    });
    let header = [
        "APP",
        "STATE",
        "MAX SECRETS",
        "MAX BYTES",
        "REVOKED CLIENTS",
    ];
    Report::new(table(header, rows), json!({"apps": apps}))
}

impl Limits {
    fn over(&self, quota: Quota) -> Quota {
        Quota {
            secrets: self.max_secrets.unwrap_or(quota.secrets),
            bytes: self.max_bytes.unwrap_or(quota.bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_name_confirms_an_apps_revocation() {
        let confirms =
            |typed: &str| confirm_revocation(&"pay".parse().unwrap(), typed.as_bytes()).is_ok();
        assert_eq!(["pay\n", "y\n", ""].map(confirms), [true, false, false]);
    }
}
