//! What an action would do to a view: whether anything, what it would take away, and what it rests on.

use kedge_core::{
    branches::LEAPS,
    custody::CustodyChange,
    format::Format,
    ids::{AppName, Hash},
    policy::{ClientCa, Expiry, Policy, ReleaseState, Right, Role, Subject, UriScheme},
    view::View,
};
use serde::{Deserialize, Serialize};

use super::{Action, Target};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// A digest of the part of the view that it would replace.
    pub basis: Hash,
    /// False only if all that it asks for is so already.
    pub changes: bool,
    pub takes_away: Vec<String>,
}

impl Outlook {
    fn on(part: impl Serialize, changes: bool) -> Self {
        Self {
            basis: Hash::of("kedge basis", &part),
            changes,
            takes_away: Vec::new(),
        }
    }

    fn of_setting<T: Serialize + PartialEq>(now: Option<T>, new: T) -> Self {
        Self::on(&now, now.as_ref() != Some(&new))
    }

    /// † A registry that went back takes restorations, and has forgotten which were withdrawn or used.
    fn until_a_leap(mut self, view: &View) -> Self {
        if view.format >= Format::V4 {
            self.basis = Self::on((self.basis, view.epoch / LEAPS.start), true).basis;
        }
        self
    }

    fn taking(mut self, lost: impl IntoIterator<Item = String>) -> Self {
        self.takes_away.extend(lost);
        self
    }
}

impl Action {
    /// The setting that it replaces. A setting can come back to an earlier value, which a basis does not show.
    pub(crate) fn topic(&self) -> Option<Hash> {
        let topic = match self {
            Self::SetQuota(app, _) => format!("quota {app}"),
            Self::SetRates(app, _) => format!("rates {app}"),
            Self::SetRole(app, role, _) => format!("role {app} {role}"),
            Self::Share(owner, with, _) => format!("share {owner} {with}"),
            Self::AddClientCa(ca) => format!("ca {}", Hash::of_bytes(&ca.der)),
            Self::AllowRelease(it) | Self::DeprecateRelease(it) => format!("release {it}"),
            Self::ReplaceReplica { slot, .. } => format!("replica {slot}"),
            Self::SetMinNodes(_) => "min_nodes".into(),
            Self::Remove(_) | Self::RemoveWithLoss(_) | Self::CancelRemoval => "removal".into(),
            Self::Custody(CustodyChange::Grant(key, _)) => format!("delegate {key}"),
            Self::SetTime(_) => "time".into(),
            Self::Retire(app, number, _) => format!("generation {number} {app}"),
            _ => return None,
        };
        Some(Hash::of("kedge topic", &topic))
    }

    /// Whether it waits for signatures, and rests on something that can change meanwhile.
    pub fn needs_basis(&self, view: &View) -> bool {
        view.format >= Format::V3
            && view.policy.admins.threshold > 1
            && !self.needs_one_admin()
            && self.outlook(view).basis != Outlook::on((), true).basis
    }

    /// In a view that is only an outline, each change to an app's revoked clients changes the basis.
    pub fn outlook(&self, view: &View) -> Outlook {
        let policy = &*view.policy;
        let app = |name| policy.apps.get(name);
        let leaving = || (view.slots.values().filter(|it| it.leaving)).map(|it| it.node);
        match self {
            Self::Revoke(what) => Target::of(what.clone(), view).outlook(view, true),
            Self::Restore(what) => (Target::of(what.clone(), view).outlook(view, false))
                .until_a_leap(view)
                .taking([format!("the revocation of {:.200}", what.to_string())]),
            Self::AddClientCa(ca) => of_ca(policy, ca),
            Self::SetRole(name, role, new) => {
                let now = app(name).and_then(|it| it.roles.get(role));
                let lost = now
                    .into_iter()
                    .flat_map(|now| lost_grants(now, new.as_ref()));
                Outlook::on(now, now != new.as_ref())
                    .taking(lost.map(|grant| format!("role {role}'s right to {grant}")))
            }
            Self::Share(owner, with, new) => {
                let now = app(owner).and_then(|it| it.shares.get(with));
                let is_lost = |old: &&String| !new.iter().any(|it| old.starts_with(it));
                let lost = now.into_iter().flatten().filter(is_lost);
                Outlook::of_setting(now, new)
                    .taking(lost.map(|it| format!("app {with}'s right to read {it:?}")))
            }
            Self::SetQuota(name, new) => {
                let now = app(name).map(|it| it.quota);
                let lost = now.filter(|it| {
                    it.secrets > new.secrets || it.bytes > new.bytes || it.versions > new.versions
                });
                Outlook::of_setting(now, *new).taking(lost.map(|it| format!("its quota of {it}")))
            }
            Self::SetRates(name, new) => Outlook::of_setting(app(name).map(|it| it.rates), *new),
            Self::CreateApps(apps) => Outlook::on((), apps.iter().any(|it| app(&it.0).is_none())),
            Self::AllowRelease(it) => of_release(policy, it, ReleaseState::Allowed),
            Self::DeprecateRelease(it) => of_release(policy, it, ReleaseState::Deprecated),
            Self::SetMinNodes(count) => Outlook::of_setting(Some(policy.min_nodes), *count),
            Self::RaiseFormat(format) => Outlook::on((), view.format < *format),
            Self::Remove(nodes) => {
                Outlook::on((), nodes.iter().any(|it| leaving().all(|node| node != *it)))
            }
            Self::RemoveWithLoss(nodes) => {
                let slots = view.slots.values().filter(|it| it.accepts_loss);
                let given_up = Vec::from_iter(slots.map(|it| it.node));
                Outlook::on((), nodes.iter().any(|it| !given_up.contains(it)))
            }
            Self::Prune { clock_ms } => {
                Outlook::on((), policy.has_lapses(Expiry::before(*clock_ms)))
            }
            Self::Retire(app, number, new) => {
                let retired = policy.generations.retired.get(app);
                let now = retired.is_some_and(|it| it.contains(number));
                Outlook::of_setting(Some(now), *new)
                    .taking(new.then(|| format!("app {app}'s keys of generation {number}")))
            }
            Self::Custody(CustodyChange::Grant(key, duties)) => {
                let now = policy.custody.delegates.get(key);
                Outlook::on(now, now.is_none_or(|it| !it.is_superset(duties)))
            }
            Self::CancelRemoval => Outlook::on((), leaving().next().is_some()),
            Self::Destroy(name, _) => Outlook::on(policy.standings.get(&subject(name)), true),
            _ => Outlook::on((), true),
        }
    }
}

impl Target {
    fn outlook(&self, view: &View, revokes: bool) -> Outlook {
        let policy = &view.policy;
        let (app, ids, expiry) = match self {
            Self::Subject(subject) => {
                let word = policy.standings.get(subject);
                return Outlook::on(word, is_cut_off(policy, subject) != revokes);
            }
            Self::Clients(app, ids, expiry) => (app, ids, *expiry),
        };
        if view.format == Format::V1 {
            return Outlook::on(policy.apps.get(app).map(|it| &it.revoked_instances), true);
        }
        let (mut words, mut changes) = (Vec::new(), false);
        for (scope, ids) in ids {
            let table = policy
                .revoked_clients
                .get(scope)
                .cloned()
                .unwrap_or_default();
            words.push(table.digest_of(ids));
            changes |= match revokes {
                true => !ids.iter().all(|&id| table.bars_until(id, expiry)),
                false => table.is_outline() || ids.iter().any(|&id| table.contains(id)),
            };
        }
        Outlook::on(words, changes)
    }
}

fn subject(app: &AppName) -> Subject {
    Subject::App(app.clone())
}

fn is_cut_off(policy: &Policy, subject: &Subject) -> bool {
    match subject {
        Subject::App(name) => policy.apps.get(name).is_some_and(|app| app.revoked),
        Subject::Node(node) => policy.banned_platforms.contains(node),
        Subject::Issuer(key) => policy.revoked_issuers.contains(key),
        Subject::Release(hash) => policy.releases.get(hash) == Some(&ReleaseState::Revoked),
        Subject::ClientCa(hash) => policy.revoked_cas.contains_key(hash),
    }
}

fn of_release(policy: &Policy, release: &Hash, new: ReleaseState) -> Outlook {
    Outlook::of_setting(policy.releases.get(release).copied(), new)
}

fn of_ca(policy: &Policy, new: &ClientCa) -> Outlook {
    let hash = Hash::of_bytes(&new.der);
    let (now, subject) = (policy.client_cas.get(&hash), Subject::ClientCa(hash));
    let lost = match (now.map(|it| &it.uris), &new.uris) {
        (Some(UriScheme::Mapped(old)), UriScheme::Mapped(new)) => {
            let lost = old.iter().filter(|it| !new.contains(it));
            lost.map(|it| format!("the mapping {it}")).collect()
        }
        (Some(old), new) if old != new => vec![format!("the mapping {old}")],
        _ => Vec::new(),
    };
    let revocation = policy.is_revoked(&subject);
    let changes = now.is_none_or(|it| it.differs_from(new));
    let anchors = |ca: &ClientCa| ca.named.clone().map(|it| it.anchors).unwrap_or_default();
    let (mut gone, kept) = (now.map(|it| anchors(it)).unwrap_or_default(), anchors(new));
    gone.retain(|id, _| !kept.contains_key(id));
    let gone = gone
        .values()
        .map(|it| format!("the key {:.16}", Hash::of_bytes(it)));
    let renewed = now.filter(|it| it.renews() && !new.renews());
    Outlook::on((now, policy.standings.get(&subject)), changes)
        .taking(lost)
        .taking(gone)
        .taking(renewed.map(|_| "every renewed certificate".into()))
        .taking(revocation.then(|| format!("the revocation of {subject}")))
}

fn lost_grants(old: &Role, new: Option<&Role>) -> Vec<String> {
    let has = |right: Right, prefix| new.is_some_and(|it| it.grant_for(right, prefix).is_some());
    let lost = old.0.iter().filter(|it| !has(it.right, &it.prefix));
    lost.map(ToString::to_string).collect()
}
