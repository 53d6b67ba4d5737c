//! `kedge delegate`: keys that are not admins', and can do only what the admins have given them to do.

use std::{
    collections::BTreeSet,
    io::{IsTerminal, stderr, stdin},
    path::PathBuf,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use kedge_core::{
    custody::{CustodyChange, Duty, Limits},
    ids::{AppName, PublicKey},
    policy::RoleName,
};
use kedge_registry::admin::Action;
use kedge_server::files::Stored;
use serde_json::json;

use super::{
    Operator, Registry,
    key::{self, OwnKey},
    profile::Settings,
    proposal,
};
use crate::report::{Report, table};

#[derive(Subcommand)]
pub enum Command {
    /// Make a profile with a new key, which can do nothing until `delegate add` names it
    New {
        /// The profile to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Give a key duties, besides those that it has
    Add {
        #[arg(value_parser = key::parse_public)]
        key: PublicKey,
        #[command(flatten)]
        duties: Duties,
        /// With --certify: only clients with this role, and none that is renewable
        #[arg(long, requires = "certify")]
        role: Option<RoleName>,
        /// With --certify: only certificates that end by then, such as 4h from now or 2027-03-01T18:00:00Z
        #[arg(long, requires = "certify", value_name = "TIME", value_parser = parse_end)]
        until: Option<u32>,
    },
    /// End all of a key's duties, and cut off the clients that it has certified. Needs one admin
    Remove {
        key: PublicKey,
        // Lets a job change its key while its clients run. Off, since the key's holder may have certified themselves.
        // Use it for a key that nobody has misused. See journal/bugs/a-dismissed-certifier-read-on.md.
        /// Let its certificates run out instead, within 90 days
        #[arg(long)]
        keep_clients: bool,
    },
    /// List the keys that have duties
    List,
}

#[derive(Args)]
#[group(required = true)]
pub struct Duties {
    /// Take backups, which it can't open
    #[arg(long)]
    backup: bool,
    /// Read the audit trails and the admin log
    #[arg(long)]
    audit: bool,
    /// Run `app issue` for this app, each time on record; repeat for several. An admin's key needs this too
    #[arg(long, value_name = "APP")]
    certify: Vec<AppName>,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::New { out } => {
                key::check_new(&out)?;
                let key = OwnKey::generate();
                let settings = Settings {
                    key: Some(key.to_text()),
                    ..operator.settings.public()
                };
                let profile = operator.profile.clone();
                Operator { profile, settings }.save(&out)?;
                let key = key.signer().public();
                let text = format!(
                    "Made {}, with the key {key}.\nIt counts once `kedge delegate add` names it.",
                    out.display()
                );
                Ok(Report::new(text, json!({"key": key})))
            }
            Self::Add {
                key,
                duties,
                role,
                until,
            } => {
                ensure!(
                    duties.certify.is_empty() || operator.present_client_ca_key()?.is_none(),
                    "this cluster's clients are certified with its client-ca.key, and not by the registry; run `kedge root replace`, and delete that file"
                );
                let flags = [
                    duties.backup.then_some(Duty::Backup),
                    duties.audit.then_some(Duty::Audit),
                ];
                let limits = Limits {
                    role,
                    until_s: until,
                };
                let apps = duties.certify.into_iter().map(|app| {
                    match limits.role.is_some() || until.is_some() {
                        true => Duty::CertifyWithin(app, limits.clone().into()),
                        false => Duty::Certify(app),
                    }
                });
                let duties = BTreeSet::from_iter(flags.into_iter().flatten().chain(apps));
                let grant = CustodyChange::Grant(key, duties);
                proposal::order(operator, Action::Custody(grant))
            }
            Self::Remove { key, keep_clients } => remove(operator, key, keep_clients),
            Self::List => {
                let status = Registry::connect(operator)?.status(operator)?;
                let custody = &status.view.policy.custody;
                let mut rows =
                    Vec::from_iter(custody.delegates.iter().flat_map(|(key, duties)| {
                        (duties.iter()).map(move |duty| [key.to_string(), duty.to_string()])
                    }));
                rows.extend(custody.upheld.iter().map(|(key, app)| {
                    let may = format!(
                        "keep the clients of app {app} that it certified before the restore"
                    );
                    [key.to_string(), may]
                }));
                let may = "keep the clients that it certified as an admin before the restore";
                rows.extend(
                    (custody.upheld_admins.iter()).map(|key| [key.to_string(), may.into()]),
                );
                let json = rows.iter().map(|it| json!({"key": it[0], "may": it[1]}));
                let json = json!({"delegates": Vec::from_iter(json)});
                Ok(Report::new(table(["KEY", "MAY"], rows), json))
            }
        }
    }
}

fn parse_end(text: &str) -> Result<u32> {
    let now = SystemTime::now();
    let end = match kedge_core::clock::parse_duration(text) {
        Ok(span) => now.checked_add(span).context("that is too far off")?,
        Err(_) => kedge_core::clock::parse_time_or_utc(text)
            .ok()
            .context("give a span such as 4h, or a time such as 2027-03-01T18:00:00Z")?,
    };
    ensure!(end > now, "that time has passed");
    let end_s = end.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
    u32::try_from(end_s).context("that is too far off")
}

fn remove(operator: &mut Operator, key: PublicKey, keep_clients: bool) -> Result<Report> {
    let status = Registry::connect(operator)?.status(operator)?;
    operator.check_genesis(&status.view)?;
    let custody = &status.view.policy.custody;
    let (admins, certifies) = (
        &status.view.policy.admins,
        custody.certified_by(&key).next().is_some(),
    );
    let has_clients = match admins.keys.contains(&key) {
        // With a threshold of one, an admin needs no duty to certify.
        true => {
            admins.threshold > 1
                && (certifies || custody.graces.get(&key).is_some_and(|it| it.len() > 1))
        }
        false => {
            certifies || custody.upheld_admins.contains(&key) || custody.dismissed.contains(&key)
        }
    };
    // The old cluster may have named it after the backup, or in orders that a recovery lost.
    let is_unknown = kedge_registry::admin::may_have_forgotten_certifiers(&status.view)
        && !(custody.can_dismiss(&key)
            || custody.dismissed.contains(&key)
            || admins.keys.contains(&key));
    let cuts_clients = (has_clients || is_unknown) && !keep_clients;
    if !cuts_clients {
        let dismissal = Action::Custody(CustodyChange::Dismiss(key));
        return proposal::order_at(operator, dismissal, &status);
    }
    confirm_cut_off("the key has")?;
    let disowning = Action::Custody(CustodyChange::Disown(key));
    let mut report = proposal::order_at(operator, disowning, &status)?;
    if is_unknown {
        report.exit = crate::exit::NOT_FOUND;
        report.text += "\nThis cluster knows no duty of that key, so check its spelling. If it certified clients before a restore or a recovery, those are cut off.";
    }
    Ok(report)
}

/// Asks only at a terminal.
pub(super) fn confirm_cut_off(who_has: &str) -> Result<()> {
    if stdin().is_terminal() && stderr().is_terminal() {
        eprint!("This cuts off every client that {who_has} certified. To go on, type `cut off`: ");
        let mut typed = String::new();
        stdin().read_line(&mut typed)?;
        ensure!(
            typed.trim() == "cut off",
            "nothing was changed; to let those clients go on, add --keep-clients"
        );
    }
    Ok(())
}
