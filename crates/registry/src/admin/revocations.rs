//! The orders that cut something off, and the one that destroys an app.

use std::{collections::BTreeMap, fmt, ops::RangeInclusive};

use kedge_core::{
    ids::{AppName, Hash, NodeId, PublicKey},
    policy::{ClientId, Expiry, Moment, Scope, Subject},
    view::View,
};
use serde::{Deserialize, Serialize};

/// A longer list travels as hashes, so that 100,000 clients fit in one order.
const MAX_NAMED_BYTES: usize = 48 << 10;
/// Of each scope, so that the change is no larger than the longest list's.
const MAX_RESTORED_BY_TIME: usize = 125_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revocation {
    App(AppName),
    Instance(AppName, String),
    Node(NodeId),
    /// With the platforms that it certified.
    Issuer(PublicKey),
    Release(Hash),
    /// By the hash of its certificate.
    ClientCa(Hash),
    /// Until their last certificate has expired. A restoration ignores that time.
    Instances(AppName, Instances, Expiry),
    /// Only to restore: the app's clients, and all URIs, revoked only within these seconds of cluster time.
    Between(AppName, RangeInclusive<Moment>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instances {
    Named(Vec<String>),
    Hashed(BTreeMap<Scope, Vec<ClientId>>),
}

/// Each `clock_ms` is the Unix time of the admin who made the order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destruction {
    /// Destroys nothing yet.
    Announce { wait_ms: u64, clock_ms: u64 },
    /// Names the order that announced it.
    Confirm { order: Hash, clock_ms: u64 },
    /// Needs one admin, whatever the threshold.
    CallOff,
}

pub(crate) enum Target {
    Subject(Subject),
    Clients(AppName, BTreeMap<Scope, Vec<ClientId>>, Expiry),
}

impl Target {
    pub fn of(revocation: Revocation, view: &View) -> Self {
        let (app, instances, expiry) = match revocation {
            Revocation::App(name) => return Self::Subject(Subject::App(name)),
            Revocation::Node(node) => return Self::Subject(Subject::Node(node)),
            Revocation::Issuer(key) => return Self::Subject(Subject::Issuer(key)),
            Revocation::Release(hash) => return Self::Subject(Subject::Release(hash)),
            Revocation::ClientCa(hash) => return Self::Subject(Subject::ClientCa(hash)),
            Revocation::Instance(app, name) => (app, Instances::Named(vec![name]), Expiry::NEVER),
            Revocation::Instances(app, instances, expiry) => (app, instances, expiry),
            Revocation::Between(app, time) => {
                let mut ids = BTreeMap::new();
                for scope in [Scope::App(app.id()), Scope::Uris] {
                    let table = view.policy.revoked_clients.get(&scope);
                    let found = table.into_iter().flat_map(|it| it.revoked_within(&time));
                    let found = Vec::from_iter(found.take(MAX_RESTORED_BY_TIME));
                    ids.extend((!found.is_empty()).then_some((scope, found)));
                }
                (app, Instances::Hashed(ids), Expiry::NEVER)
            }
        };
        let ids = instances.into_ids(&app);
        Self::Clients(app, ids, expiry)
    }
}

impl Instances {
    pub fn new(app: &AppName, names: Vec<String>) -> Self {
        let bytes: usize = names.iter().map(|name| name.len() + 3).sum();
        let named = Self::Named(names);
        match bytes <= MAX_NAMED_BYTES {
            true => named,
            false => Self::Hashed(named.into_ids(app)),
        }
    }

    pub(crate) fn into_ids(self, app: &AppName) -> BTreeMap<Scope, Vec<ClientId>> {
        let names = match self {
            Self::Named(names) => names,
            Self::Hashed(ids) => return ids,
        };
        let mut ids = ClientId::by_scope(app.id(), names.iter().map(String::as_str));
        // A serial number is revoked in every app, as a URI is.
        for name in names.iter().filter(|it| ClientId::is_serial_name(it)) {
            ids.entry(Scope::Uris).or_default().push(ClientId::of(name));
        }
        ids
    }
}

impl Destruction {
    pub(super) fn describe(&self, app: &AppName, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = format_args!("every secret of app {app}, and every key that it can derive");
        match self {
            Self::Announce { wait_ms, .. } => {
                let seconds = wait_ms / 1000;
                write!(f, "wait {seconds} s for leave to destroy {what}")
            }
            Self::Confirm { .. } => write!(f, "destroy for good {what}"),
            Self::CallOff => write!(f, "call off the destruction of app {app}"),
        }
    }
}

impl fmt::Display for Revocation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::App(app) => write!(f, "app {app}"),
            Self::Instance(app, instance) => write!(f, "instance {instance:?} of app {app}"),
            Self::Node(node) => write!(f, "node {node}"),
            Self::Issuer(key) => write!(f, "issuer {key}"),
            Self::Release(release) => write!(f, "release {release}"),
            Self::ClientCa(hash) => write!(f, "client CA {hash}"),
            Self::Between(app, time) => write!(
                f,
                "the clients of app {app}, and the URIs of any app, that anyone revoked from Unix time {} to {}",
                time.start(),
                time.end()
            ),
            Self::Instances(app, instances, expiry) => {
                write!(f, "instances of app {app}")?;
                if *expiry != Expiry::NEVER {
                    write!(f, ", until Unix time {}", expiry.unix_ms() / 1000)?;
                }
                write!(f, ":{instances}")
            }
        }
    }
}

impl fmt::Display for Instances {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(names) => names.iter().try_for_each(|name| write!(f, " {name:?}")),
            Self::Hashed(ids) => {
                let count: usize = ids.values().map(Vec::len).sum();
                let hash = Hash::of("kedge instances", ids);
                write!(f, " the list of {count} with the hash {hash}")
            }
        }
    }
}
