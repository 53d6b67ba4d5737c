//! Revocations that can be undone, and how two histories of them are merged.
//!
//! Of two views, the later word on a subject wins. Epochs can't say which is later, since a
//! registry that was rolled back counts them again, so each word carries its cluster time.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

use super::{ClientId, Expiry, Fate, Policy, PolicyChange, ReleaseState, Scope, moment::Moment};
use crate::ids::{AppId, AppName, Hash, NodeId, PublicKey};

/// What can be revoked, besides single clients.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    App(AppName),
    Node(NodeId),
    Issuer(PublicKey),
    Release(Hash),
    ClientCa(Hash),
    /// It counts as revoked while it is closed again.
    VaultPort,
}

/// The last word on a subject. Of two in one moment, the revocation is the greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Standing {
    pub at: Moment,
    pub revoked: bool,
}

impl Policy {
    /// Whether the last word on it is a revocation. Format 1 keeps no such words.
    pub fn is_revoked(&self, subject: &Subject) -> bool {
        self.standings.get(subject).is_some_and(|it| it.revoked)
    }

    pub fn has_lapses(&self, by: Expiry) -> bool {
        self.revoked_clients.values().any(|it| it.has_lapses(by))
    }

    /// The changes that revoke these clients until `expiry`, or with `None` restore them.
    pub fn client_changes<'a>(
        app: AppId,
        instances: impl IntoIterator<Item = &'a str>,
        at: Moment,
        expiry: Option<Expiry>,
    ) -> impl Iterator<Item = PolicyChange> {
        let change = move |(scope, ids)| PolicyChange::Clients(scope, ids, at, expiry, None);
        ClientId::by_scope(app, instances).into_iter().map(change)
    }

    /// What format 1 has revoked, as format 2 says it.
    pub fn revocations_of_format_1(&self) -> Vec<PolicyChange> {
        let (at, revoked) = (Moment::default(), true);
        let releases = (self.releases.iter()).filter(|(_, it)| **it == ReleaseState::Revoked);
        let apps = self.apps.iter().filter(|(_, app)| app.revoked);
        let subjects = (self.banned_platforms.iter().copied().map(Subject::Node))
            .chain(self.revoked_issuers.iter().copied().map(Subject::Issuer))
            .chain(releases.map(|(&release, _)| Subject::Release(release)))
            .chain(apps.map(|(name, _)| Subject::App(name.clone())));
        let clients = self.apps.values().flat_map(|app| {
            let names = app.revoked_instances.iter().map(String::as_str);
            Self::client_changes(app.id, names, at, Some(Expiry::NEVER))
        });
        let change = |subject| PolicyChange::Standing(subject, Standing { at, revoked });
        subjects.map(change).chain(clients).collect()
    }

    pub(crate) fn raise_to_format_2(&mut self) {
        for change in self.revocations_of_format_1() {
            self.apply(change);
        }
        for name in Vec::from_iter(self.apps.iter().map(|(name, _)| name.clone())) {
            self.app_mut(name).revoked_instances.clear();
        }
    }

    /// Takes each word of `other` that is later than this policy's. Both are of one format.
    pub(crate) fn keep_revocations(&mut self, other: &Self) {
        // With no `..`, so that a new kind of revocation is not forgotten here.
        let Self {
            apps,
            custody,
            standings,
            revoked_clients,
            // These follow the standings.
            releases: _,
            banned_platforms: _,
            revoked_issuers: _,
            client_cas: _,
            revoked_cas: _,
            // These stay as the history that goes on has them.
            admins: _,
            successions: _,
            replicas: _,
            min_nodes: _,
            generations: _,
            time_corrections: _,
            corrected_at_height: _,
            drop_silent_above: _,
            excuses_absent: _,
            vault: _,
        } = other;
        for (name, _) in apps.iter().filter(|(_, app)| app.fate == Fate::Destroyed) {
            if !self.is_destroyed(name) {
                self.apply(PolicyChange::Fate(name.clone(), Fate::Destroyed));
            }
        }
        if self.custody.roots != custody.roots {
            self.custody.edit().roots.keep(&custody.roots);
        }
        self.keep_guards(other);
        self.keep_endings(custody);
        for (subject, &standing) in standings.iter() {
            // † The later word wins, so a recovery undoes neither a revocation nor a restoration.
            if self.standings.get(subject) < Some(&standing) {
                self.set_standing(subject.clone(), standing);
            }
        }
        let destroyed = self.apps.values().filter(|app| app.fate == Fate::Destroyed);
        let destroyed: BTreeSet<_> = destroyed.map(|app| Scope::App(app.id)).collect();
        for (scope, theirs) in revoked_clients.iter() {
            if !destroyed.contains(scope) {
                self.revoked_clients.edit(*scope).keep(theirs);
            }
        }
    }

    /// Makes its revoked clients outlast a merge into another history. One moment stands for all of an
    /// app's restorations there, and says nothing of a revocation that it never had.
    pub fn outdate_restorations(&mut self, rival: &Self) {
        for (scope, own) in self.revoked_clients.edit_all() {
            if let Some(theirs) = rival.revoked_clients.get(scope) {
                own.outdate(theirs);
            }
        }
        // † Nor does a later removal there that keeps a certifier's clients say anything of a cut-off here.
        for (key, theirs) in &rival.custody.dismissed_ms {
            let is_earlier = (self.custody.dismissed_ms.get(key)).is_some_and(|own| own < theirs);
            if is_earlier && !rival.custody.can_dismiss(key) {
                (self.custody.edit().dismissed_ms).insert(*key, theirs.saturating_add(1));
            }
        }
    }

    /// Disks may have data under the guards of another history. One whose admins this history never
    /// had is left out, since it would bar every later replica.
    fn keep_guards(&mut self, other: &Self) {
        for guard in &other.custody.guards {
            let has_admins = |hash| self.successions.iter().any(|it| it.admins.hash() == hash);
            if !self.custody.guards.contains(guard) && guard.admins.is_none_or(has_admins) {
                self.custody.edit().guards.insert(0, guard.clone());
            }
        }
    }

    pub(super) fn pronounce(&mut self, subject: Subject, mut standing: Standing) {
        let last = self.standings.get(&subject).map(|last| last.at);
        standing.at = standing.at.after(last.unwrap_or_default());
        self.set_standing(subject, standing);
    }

    fn set_standing(&mut self, subject: Subject, standing: Standing) {
        self.standings.edit().insert(subject.clone(), standing);
        match (subject, standing.revoked) {
            (Subject::App(name), true) => self.app_mut(name).revoked = true,
            // † What is destroyed never comes back, with half of its secrets or none.
            (Subject::App(name), false) if self.is_destroyed(&name) => {}
            (Subject::App(name), false) => {
                let app = self.app_mut(name);
                (app.revoked, app.fate) = (false, Fate::Kept);
            }
            (Subject::Node(node), true) => _ = self.banned_platforms.insert(node),
            (Subject::Node(node), false) => _ = self.banned_platforms.remove(&node),
            (Subject::Issuer(key), true) => _ = self.revoked_issuers.insert(key),
            (Subject::Issuer(key), false) => _ = self.revoked_issuers.remove(&key),
            (Subject::Release(hash), true) => _ = self.releases.insert(hash, ReleaseState::Revoked),
            (Subject::Release(hash), false) => {
                let state = self.releases.entry(hash).or_insert(ReleaseState::Allowed);
                if *state == ReleaseState::Revoked {
                    *state = ReleaseState::Allowed;
                }
            }
            (Subject::ClientCa(hash), true) => {
                self.revoked_cas.extend(self.client_cas.remove_entry(&hash));
            }
            (Subject::ClientCa(hash), false) => {
                self.client_cas.extend(self.revoked_cas.remove_entry(&hash));
            }
            (Subject::VaultPort, _) => {}
        }
    }

    fn is_destroyed(&self, name: &AppName) -> bool {
        (self.apps.get(name)).is_some_and(|app| app.fate == Fate::Destroyed)
    }
}

impl ClientId {
    /// Sorted, which makes a long list quicker to add.
    pub fn by_scope<'a>(
        app: AppId,
        instances: impl IntoIterator<Item = &'a str>,
    ) -> BTreeMap<Scope, Vec<Self>> {
        let mut scopes = BTreeMap::<_, Vec<_>>::new();
        for instance in instances {
            let (scope, name) = Scope::of(app, instance);
            scopes.entry(scope).or_default().push(Self::of(name));
        }
        for ids in scopes.values_mut() {
            ids.sort_unstable();
            ids.dedup();
        }
        scopes
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::App(app) => write!(f, "app {app}"),
            Self::Node(node) => write!(f, "node {node}"),
            Self::Issuer(key) => write!(f, "issuer {key}"),
            Self::Release(release) => write!(f, "release {release}"),
            Self::ClientCa(hash) => write!(f, "client CA {hash}"),
            Self::VaultPort => f.write_str("Vault's port"),
        }
    }
}
