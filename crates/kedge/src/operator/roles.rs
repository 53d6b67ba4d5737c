//! `kedge app role`, `share` and `lease-decrypts`: who may do what with which names.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use kedge_core::{
    ids::AppName,
    policy::{App, Grant, Policy, Right, Role, RoleName},
};
use kedge_registry::admin::Action;
use serde_json::json;

use super::{Operator, Registry, naming::find, proposal::change};
use crate::report::Report;

#[derive(Args)]
#[command(group(ArgGroup::new("grants").multiple(true).requires("role")))]
pub struct SetRole {
    #[arg(value_name = "NAME")]
    app: AppName,
    /// Without it, show the app's roles and shares
    #[arg(requires = "grants")]
    role: Option<RoleName>,
    /// Read the secrets whose names start so. Repeat any of these for several; '' is every name
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    read: Vec<String>,
    /// Write and read them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    write: Vec<String>,
    /// List and read them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    list: Vec<String>,
    /// Watch and read them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    watch: Vec<String>,
    /// Derive the keys whose paths start so
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_prefix)]
    derive: Vec<String>,
    /// See the state and public keys of the named keys whose names start so. Each of the next includes it
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    describe: Vec<String>,
    /// Encrypt with them, and get data keys
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    encrypt: Vec<String>,
    /// Decrypt with them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    decrypt: Vec<String>,
    /// Move ciphertexts to their newest versions
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    rewrap: Vec<String>,
    /// Make HMACs with them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    hmac: Vec<String>,
    /// Sign with them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    sign: Vec<String>,
    /// Check their HMACs and signatures
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    verify: Vec<String>,
    /// Create, rotate, retire, disable and destroy them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    manage: Vec<String>,
    /// Only rotate them
    #[arg(long, group = "grants", value_name = "PREFIX", value_parser = parse_name_prefix)]
    rotate: Vec<String>,
    /// Delete the role, which cuts off its clients
    #[arg(long, group = "grants", conflicts_with_all = ["read", "write", "list", "watch", "derive", "describe", "encrypt", "decrypt", "rewrap", "hmac", "sign", "verify", "manage", "rotate"])]
    delete: bool,
}

#[derive(Args)]
pub struct Share {
    /// The app that owns the secrets
    #[arg(value_name = "NAME")]
    app: AppName,
    /// All that the other app may read, list and watch, as @NAME/PREFIX...
    #[arg(required_unless_present = "stop", value_name = "PREFIX", value_parser = parse_name_prefix)]
    prefixes: Vec<String>,
    #[arg(long, value_name = "APP")]
    with: AppName,
    /// Share nothing with it any more
    #[arg(long, conflicts_with = "prefixes")]
    stop: bool,
}

#[derive(Args)]
pub struct LeaseDecrypts {
    #[arg(value_name = "NAME")]
    app: AppName,
    /// The named keys whose names start so, and from now on no others; '' is all
    #[arg(required_unless_present = "stop", value_name = "PREFIX", value_parser = parse_name_prefix)]
    prefixes: Vec<String>,
    /// Make every decrypt wait for the registry again
    #[arg(long, conflicts_with = "prefixes")]
    stop: bool,
}

impl SetRole {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let Some(name) = self.role else {
            let status = Registry::connect(operator)?.status(operator)?;
            return Ok(show(
                &self.app,
                find(&status.view, &self.app)?,
                &status.view.policy,
            ));
        };
        let given = [
            (Right::Read, self.read),
            (Right::Write, self.write),
            (Right::List, self.list),
            (Right::Watch, self.watch),
            (Right::Derive, self.derive),
            (Right::Describe, self.describe),
            (Right::Encrypt, self.encrypt),
            (Right::Decrypt, self.decrypt),
            (Right::Rewrap, self.rewrap),
            (Right::Hmac, self.hmac),
            (Right::Sign, self.sign),
            (Right::Verify, self.verify),
            (Right::Manage, self.manage),
            (Right::Rotate, self.rotate),
        ];
        let grants = given.into_iter().flat_map(|(right, prefixes)| {
            (prefixes.into_iter()).map(move |prefix| Grant { right, prefix })
        });
        let role = (!self.delete).then(|| Role(grants.collect()));
        change(operator, &self.app, |_, _| {
            Ok(Action::SetRole(self.app.clone(), name, role))
        })
    }
}

impl Share {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let prefixes = BTreeSet::from_iter(self.prefixes);
        change(operator, &self.app, |view, _| {
            find(view, &self.with)?;
            Ok(Action::Share(self.app.clone(), self.with, prefixes))
        })
    }
}

impl LeaseDecrypts {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let action = Action::LeaseDecrypts(self.app.clone(), BTreeSet::from_iter(self.prefixes));
        change(operator, &self.app, |_, _| Ok(action))
    }
}

/// A key's path has no such rules.
pub fn parse_name_prefix(text: &str) -> Result<String> {
    let prefix = parse_prefix(text)?;
    let folders = prefix.rsplit_once('/').map_or("_", |(folders, _)| folders);
    (kedge_core::limits::check_name(folders))
        .and(kedge_core::limits::check_name_part(&prefix))
        .map_err(|why| anyhow::anyhow!("no name starts with {text:?}: {why}"))?;
    Ok(prefix)
}

/// What looks like a pattern would match nothing, or not what was meant.
pub fn parse_prefix(text: &str) -> Result<String> {
    ensure!(
        !text.contains('*'),
        "a prefix is no pattern: leave out the *, and give '' for every name"
    );
    ensure!(
        !text.contains(char::is_control) && text.trim() == text,
        "a prefix has no control characters, and no spaces at its ends; this is {text:?}"
    );
    Ok(text.into())
}

fn show(name: &AppName, app: &App, policy: &Policy) -> Report {
    let roles = (app.roles.iter()).map(|(name, role)| format!("Role {name} may {role}\n"));
    let given = app.shares.iter().filter(|(_, it)| !it.is_empty());
    let given = given.map(|(with, prefixes)| format!("It shares {prefixes:?} with app {with}\n"));
    let taken = policy.apps.iter().flat_map(|(owner, app)| {
        let prefixes = app.shares.get(name).into_iter().flatten();
        prefixes.map(move |prefix| format!("@{owner}/{prefix}"))
    });
    let taken: Vec<_> = taken.collect();
    let lines = taken
        .iter()
        .map(|prefix| format!("It may read {prefix:?}\n"));
    let mut text = String::from_iter(roles.chain(given).chain(lines));
    if text.is_empty() {
        text = format!("App {name} has no roles, and shares nothing.");
    }
    if !app.leased_decrypts.is_empty() {
        let (before, keys) = (text.trim_end(), &app.leased_decrypts);
        text = format!("{before}\nIt leases decrypts with the keys {keys:?}");
    }
    Report::new(
        text,
        json!({"roles": app.roles, "shares": app.shares, "shared_with_it": taken, "leased_decrypts": app.leased_decrypts}),
    )
}
