//! `kedge app`: applications, their quotas, and their clients' certificates.

use std::{
    io::{BufRead, IsTerminal, stderr, stdin},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use kedge_client::{Profile, files::read_text};
use kedge_core::{
    error::{Code, Error},
    ids::{AppName, Nonce},
    policy::{App, Policy, Quota, UriScheme},
};
use kedge_registry::admin::{Action, Revocation, Status};
use kedge_server::{
    files::{self, ClientCaKey, Stored},
    x509::{self, Ca, ClientGrant},
};
use serde_json::json;

use super::{
    Operator, Registry,
    proposal::{self, Change},
};
use crate::report::{Report, quoted, table};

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

#[derive(Args)]
pub struct Issue {
    #[arg(value_name = "NAME")]
    pub app: AppName,
    /// The name by which this client can be revoked [default: a random one]
    #[arg(long)]
    pub instance: Option<String>,
    /// Let it write secrets too, and not only read and derive
    #[arg(long)]
    pub write: bool,
    /// Such as 12h or 30d
    #[arg(long, default_value = "90d", value_parser = humantime::parse_duration)]
    pub lifetime: Duration,
    /// Certify the key of this signing request, and write only the certificate
    #[arg(long, value_name = "FILE")]
    pub csr: Option<PathBuf>,
    /// The profile to write. The certificate and key go beside it, as .pem [default: NAME-INSTANCE.toml]
    #[arg(long, value_name = "FILE")]
    pub out: Option<PathBuf>,
    /// Replace the certificate that is there. Running clients pick up the new one
    #[arg(long)]
    pub renew: bool,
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

impl Issue {
    pub fn run(self, operator: &Operator) -> Result<Report> {
        let random = || format!("{:.12}", Nonce::random(&mut rand::rng()));
        let grant = ClientGrant {
            app: self.app,
            instance: self.instance.unwrap_or_else(random),
            may_write: self.write,
            lifetime: self.lifetime,
        };
        let (app, instance) = (&grant.app, &grant.instance);
        let out = self.out.unwrap_or(format!("{app}-{instance}.toml").into());
        let out = std::path::absolute(out)?;
        let pem = out.with_extension("pem");
        let profile = match out == pem {
            true => out.with_extension("toml"),
            false => out,
        };
        for path in [&profile, &pem] {
            ensure!(
                self.renew || !path.exists(),
                "{} exists; choose another --out, or add --renew to replace its certificate",
                path.display()
            );
        }
        if profile.exists() {
            let credential = Profile::load(&profile)?.credential;
            ensure!(
                credential.is_some_and(|it| files::folder_of(&profile).join(it) == pem),
                "{} does not use {}, so renewing that would not help; choose another --out",
                profile.display(),
                pem.display()
            );
        }

        let ca = client_ca(operator)?;
        let mut json = json!({"app": app, "instance": instance, "pem": pem.to_string_lossy()});
        let mut text = format!("Issued instance {instance} of app {app}.");
        if let Some(request) = &self.csr {
            let certificate = ca.issue_client_for_request(&grant, &read_text(request)?)?;
            let has_key = pem.exists() && read_text(&pem)?.contains("PRIVATE KEY");
            ensure!(
                !has_key,
                "{} holds a key; choose another --out",
                pem.display()
            );
            files::write_private(&pem, certificate.as_bytes())?;
            text += &format!(" Append its private key to {}, then try:", pem.display());
        } else {
            let issued = ca.issue_client(&grant)?;
            let both = [issued.certificate.as_bytes(), issued.key.as_bytes()].concat();
            files::write_private(&pem, &both)?;
            text += &format!(" Keep {} beside its profile. Try:", pem.display());
        }
        if !profile.exists() {
            write_profile(operator, &profile, &pem)?;
        }
        text += &format!("\n  kedge --profile {} derive db/main", quoted(&profile));
        json["profile"] = json!(profile.to_string_lossy());
        Ok(Report::new(text, json))
    }
}

fn write_profile(operator: &Operator, path: &Path, pem: &Path) -> Result<()> {
    let mut profile = Profile::new(operator.profile.seeds.clone(), operator.trust().clone());
    profile.credential = pem.file_name().map(|name| name.to_string_lossy().into());
    files::write_private(path, profile.to_toml().as_bytes())
}

fn client_ca(operator: &Operator) -> Result<Ca> {
    let path = operator.settings.client_ca.as_ref();
    let path = path.context("this profile can't issue certificates: it names no `client_ca`")?;
    let path = operator.resolve(path);
    kedge_client::files::check_private(&path)?;
    Ok(Ca::for_clients(&ClientCaKey::read(&path)?.0))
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
