//! What formats 1 to 3 knew of each action: who may order it, and what it rests on.

use std::collections::BTreeMap;

use kedge_core::{
    custody::{CustodyChange, Duty},
    ids::{AppName, Hash},
    policy::{ClientId, Expiry, Scope, Subject},
    roots::RootChange,
    view::View,
};
use kedge_registry::admin::{Action, Destruction, Instances, Revocation};
use serde::Serialize;

pub(super) enum Target {
    Subject(Subject),
    Clients(AppName, BTreeMap<Scope, Vec<ClientId>>, Expiry),
}

impl Target {
    /// `None` for a kind of revocation that came with a later format.
    pub fn of(revocation: Revocation) -> Option<Self> {
        let subject = |subject| Some(Self::Subject(subject));
        let (app, instances, expiry) = match revocation {
            Revocation::App(name) => return subject(Subject::App(name)),
            Revocation::Node(node) => return subject(Subject::Node(node)),
            Revocation::Issuer(key) => return subject(Subject::Issuer(key)),
            Revocation::Release(hash) => return subject(Subject::Release(hash)),
            Revocation::ClientCa(hash) => return subject(Subject::ClientCa(hash)),
            Revocation::Instance(app, name) => (app, Instances::Named(vec![name]), Expiry::NEVER),
            Revocation::Instances(app, instances, expiry) => (app, instances, expiry),
            _ => return None,
        };
        let ids = match instances {
            Instances::Named(names) => {
                ClientId::by_scope(app.id(), names.iter().map(String::as_str))
            }
            Instances::Hashed(ids) => ids,
        };
        Some(Self::Clients(app, ids, expiry))
    }
}

pub(super) fn needs_one_admin(action: &Action) -> bool {
    use CustodyChange::{BackedUp, Dismiss, Escrow};
    matches!(
        action,
        Action::Revoke(_)
            | Action::Destroy(_, Destruction::CallOff)
            | Action::Custody(Escrow(_) | Dismiss(_) | BackedUp(_))
            | Action::Withdraw(_)
    )
}

/// The duty with which a key may order it alone.
pub(super) fn duty(action: &Action) -> Option<Duty> {
    match action {
        Action::Custody(CustodyChange::BackedUp(_)) => Some(Duty::Backup),
        Action::Certify(certify) => Some(Duty::Certify(certify.app.clone())),
        _ => None,
    }
}

pub(super) fn is_of_clients(revocation: &Revocation) -> bool {
    use Revocation::{Issuer, Node, Release};
    !matches!(revocation, Node(_) | Issuer(_) | Release(_))
}

/// Whether it can take away a client's right to write.
pub(super) fn cuts_clients(action: &Action) -> bool {
    match action {
        Action::Revoke(revocation) => is_of_clients(revocation),
        Action::AddClientCa(_)
        | Action::SetRole(..)
        | Action::Custody(CustodyChange::Roots(RootChange::Retire(..))) => true,
        _ => false,
    }
}

/// The setting that it replaces.
pub(super) fn topic(action: &Action) -> Option<Hash> {
    let topic = match action {
        Action::SetQuota(app, _) => format!("quota {app}"),
        Action::SetRates(app, _) => format!("rates {app}"),
        Action::SetRole(app, role, _) => format!("role {app} {role}"),
        Action::Share(owner, with, _) => format!("share {owner} {with}"),
        Action::AddClientCa(ca) => format!("ca {}", Hash::of_bytes(&ca.der)),
        Action::AllowRelease(it) | Action::DeprecateRelease(it) => format!("release {it}"),
        Action::ReplaceReplica { slot, .. } => format!("replica {slot}"),
        Action::SetMinNodes(_) => "min_nodes".into(),
        Action::Remove(_) | Action::CancelRemoval => "removal".into(),
        Action::Custody(CustodyChange::Grant(key, _)) => format!("delegate {key}"),
        Action::SetTime(_) => "time".into(),
        Action::Retire(app, number, _) => format!("generation {number} {app}"),
        _ => return None,
    };
    Some(Hash::of("kedge topic", &topic))
}

/// A digest of the part of a view of format 3 that it would replace.
pub(super) fn basis(action: &Action, view: &View) -> Hash {
    let policy = &*view.policy;
    let app = |name| policy.apps.get(name);
    match action {
        Action::Revoke(what) | Action::Restore(what) => match Target::of(what.clone()) {
            Some(Target::Subject(subject)) => on(policy.standings.get(&subject)),
            Some(Target::Clients(_, ids, _)) => {
                let digests = ids.iter().map(|(scope, ids)| {
                    let table = policy.revoked_clients.get(scope).cloned();
                    table.unwrap_or_default().digest_of(ids)
                });
                on(Vec::from_iter(digests))
            }
            None => on(()),
        },
        Action::AddClientCa(ca) => {
            let hash = Hash::of_bytes(&ca.der);
            let standing = policy.standings.get(&Subject::ClientCa(hash));
            on((policy.client_cas.get(&hash), standing))
        }
        Action::SetRole(name, role, _) => on(app(name).and_then(|it| it.roles.get(role))),
        Action::Share(owner, with, _) => on(app(owner).and_then(|it| it.shares.get(with))),
        Action::SetQuota(name, _) => on(app(name).map(|it| it.quota)),
        Action::SetRates(name, _) => on(app(name).map(|it| it.rates)),
        Action::AllowRelease(it) | Action::DeprecateRelease(it) => on(policy.releases.get(it)),
        Action::SetMinNodes(_) => on(Some(policy.min_nodes)),
        Action::Retire(app, number, _) => {
            let retired = policy.generations.retired.get(app);
            on(Some(retired.is_some_and(|it| it.contains(number))))
        }
        Action::Custody(CustodyChange::Grant(key, _)) => on(policy.custody.delegates.get(key)),
        Action::Destroy(name, _) => on(policy.standings.get(&Subject::App(name.clone()))),
        _ => on(()),
    }
}

fn on(part: impl Serialize) -> Hash {
    Hash::of("kedge basis", &part)
}
