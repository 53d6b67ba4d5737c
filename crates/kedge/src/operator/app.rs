//! `kedge app`: applications, their quotas, rates and standing.

use std::num::NonZeroU32;

use anyhow::Result;
use clap::{Args, Subcommand, value_parser};
use kedge_core::{
    clock::{parse_seconds, spell_seconds},
    ids::AppName,
    policy::{Fate, LeastWait, Quota, Rates, RevokedClients, Scope},
    revise::{KEPT_BY_PUT, MAX_KEPT},
};
use kedge_registry::admin::{Action, Status};
use serde_json::json;

use super::{
    Operator, Registry,
    can::Can,
    issue::Issue,
    proposal::{self, change},
    revocation::{self, Destroy, Restore, Revoke},
    roles::{LeaseDecrypts, SetRole, Share},
    usage,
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
    /// Make a client's certificate and profile
    Issue(Issue),
    /// Cut off some clients, or the whole app. One admin can, and nothing is deleted
    Revoke(Revoke),
    /// Undo a revocation
    Restore(Restore),
    /// Drop the revoked clients whose --expires-within has passed
    Prune,
    /// Erase a revoked app's secrets and end its keys, for good, after a wait
    Destroy(Destroy),
    /// Change how many requests a second an app may make at each node
    Rates {
        #[arg(value_name = "NAME")]
        app: AppName,
        #[command(flatten)]
        rates: NewRates,
    },
    /// Set what a role may do with which names, or show an app's roles and shares
    Role(Box<SetRole>),
    /// Let another app read some of an app's secrets
    Share(Share),
    /// Let some named keys decrypt without waiting for other regions. A revoked client may then still get 16 decrypts from each frozen node
    LeaseDecrypts(LeaseDecrypts),
    /// `off` makes each key wait for the registry, so that a revoked client gets none even from a frozen node. Across regions that takes a round trip
    LeaseDerives {
        #[arg(value_name = "NAME")]
        app: AppName,
        #[arg(value_name = "on|off", action = clap::ArgAction::Set)]
        #[arg(value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
        are_leased: bool,
    },
    /// Say whether a client may do something, and why
    Can(Can),
    /// Change what an app may store, and how soon its keys and deleted secrets can be erased
    Quota {
        #[arg(value_name = "NAME")]
        app: AppName,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the apps
    List,
    /// Show each app's data, its rates at its busiest node and its refusals, against its limits
    Usage {
        #[arg(value_name = "NAME")]
        app: Option<AppName>,
    },
    /// Show the latest slow requests, and where their time went
    Slow {
        #[arg(value_name = "NAME")]
        app: Option<AppName>,
        /// Show this many of the newest
        #[arg(long, default_value_t = 100, value_name = "N")]
        limit: usize,
    },
}

#[derive(Args, Default)]
pub struct Limits {
    /// How many secrets it may store [at first: 1000000]
    #[arg(long, value_name = "N")]
    max_secrets: Option<u64>,
    /// How many bytes its values may take [at first: 2 GiB]
    #[arg(long, value_name = "N")]
    max_bytes: Option<u64>,
    /// How many versions of each secret it keeps, as far as there is room [at first: 10]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..=i64::from(MAX_KEPT)))]
    versions: Option<u32>,
    /// The least wait before any of its named keys is destroyed [at first: 1d]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    min_destroy_wait: Option<u32>,
    // Lets `rollback` undo a delete. Off, since a delete then erases nothing, and frees no quota, for that long. Turn it
    // on for secrets that can't be made again. See journal/safe-deletes.md.
    /// For how long its deleted secrets are kept, so that `kedge rollback` can bring them back [at first: 0s]
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    keep_deleted: Option<u32>,
}

#[derive(Args)]
#[group(required = true)]
pub struct NewRates {
    /// Derived keys
    #[arg(long, value_name = "N")]
    derives: Option<NonZeroU32>,
    #[arg(long, value_name = "N")]
    reads: Option<NonZeroU32>,
    #[arg(long, value_name = "N")]
    writes: Option<NonZeroU32>,
    /// Go back to the defaults
    #[arg(long)]
    reset: bool,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::Create { apps, limits } => create(operator, apps, limits),
            Self::Issue(issue) => issue.run(operator),
            Self::Revoke(revoke) => revoke.run(operator),
            Self::Restore(restore) => restore.run(operator),
            Self::Prune => revocation::prune(operator),
            Self::Destroy(destroy) => destroy.run(operator),
            Self::Role(role) => role.run(operator),
            Self::Share(share) => share.run(operator),
            Self::LeaseDecrypts(lease) => lease.run(operator),
            Self::LeaseDerives { app, are_leased } => change(operator, &app, |_, _| {
                Ok(Action::LeaseDerives(app.clone(), are_leased))
            }),
            Self::Can(can) => can.run(operator),
            Self::Rates { app, rates } => change(operator, &app, |_, now| {
                Ok(Action::SetRates(app.clone(), rates.over(now.rates)))
            }),
            Self::Quota { app, limits } => change(operator, &app, |_, now| {
                Ok(Action::SetQuota(app.clone(), limits.over(now.quota)))
            }),
            Self::Usage { app } => usage::usage(operator, app),
            Self::Slow { app, limit } => usage::slow(operator, app, limit),
            Self::List => Ok(list(&Registry::connect(operator)?.status(operator)?)),
        }
    }
}

pub fn create(operator: &mut Operator, apps: Vec<AppName>, limits: Limits) -> Result<Report> {
    let quota = limits.over(Quota::of_new_app());
    let apps = apps.into_iter().map(|app| (app, quota)).collect();
    proposal::order(operator, Action::CreateApps(apps))
}

fn list(status: &Status) -> Report {
    let policy = &status.view.policy;
    let count = |scope| (policy.revoked_clients.get(&scope)).map_or(0, RevokedClients::count);
    let (mut rows, mut json) = (Vec::new(), json!({"apps": policy.apps}));
    for (name, app) in policy.apps.iter() {
        let revoked = app.revoked_instances.len() + count(Scope::App(app.id));
        json["apps"][name.as_str()]["revoked_clients"] = revoked.into();
        let state = match (app.fate, app.revoked) {
            (Fate::Destroyed, _) => "destroyed",
            (Fate::Doomed { .. }, _) => "to be destroyed",
            (Fate::Kept, true) => "revoked",
            (Fate::Kept, false) => "active",
        };
        let rates = [app.rates.derives, app.rates.reads, app.rates.writes];
        let rates = rates.map(|rate| rate.map_or("-".into(), |rate| rate.to_string()));
        rows.push([
            name.to_string(),
            state.into(),
            app.quota.secrets.to_string(),
            app.quota.bytes.to_string(),
            app.quota.versions.max(KEPT_BY_PUT).to_string(),
            revoked.to_string(),
            rates.join("/"),
            spell_seconds(app.quota.min_destroy_wait_s.0),
            spell_seconds(app.quota.keep_deleted_s),
        ]);
    }
    let header = [
        "APP",
        "STATE",
        "MAX SECRETS",
        "MAX BYTES",
        "VERSIONS",
        "REVOKED CLIENTS",
        "DERIVES/READS/WRITES",
        "MIN DESTROY WAIT",
        "KEEP DELETED",
    ];
    let (mut text, uris) = (table(header, rows), count(Scope::Uris));
    if uris > 0 {
        text = format!("{}\nRevoked by URI, in every app: {uris}", text.trim_end());
    }
    for (name, app) in (policy.apps.iter()).filter(|it| !it.1.leased_decrypts.is_empty()) {
        let (before, keys) = (text.trim_end(), &app.leased_decrypts);
        text = format!("{before}\nApp {name} leases decrypts with the keys {keys:?}");
    }
    for (name, _) in policy.apps.iter().filter(|it| it.1.confirms_derives) {
        text = format!("{}\nApp {name} has its leases turned off", text.trim_end());
    }
    json["revoked_uris"] = uris.into();
    Report::new(text, json)
}

impl Limits {
    fn over(&self, quota: Quota) -> Quota {
        Quota {
            secrets: self.max_secrets.unwrap_or(quota.secrets),
            bytes: self.max_bytes.unwrap_or(quota.bytes),
            versions: self.versions.unwrap_or(quota.versions),
            min_destroy_wait_s: (self.min_destroy_wait).map_or(quota.min_destroy_wait_s, LeastWait),
            keep_deleted_s: self.keep_deleted.unwrap_or(quota.keep_deleted_s),
        }
    }
}

impl NewRates {
    fn over(&self, rates: Rates) -> Rates {
        let rates = if self.reset { Rates::default() } else { rates };
        Rates {
            derives: self.derives.map(u32::from).or(rates.derives),
            reads: self.reads.map(u32::from).or(rates.reads),
            writes: self.writes.map(u32::from).or(rates.writes),
        }
    }
}
