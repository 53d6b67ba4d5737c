//! Orders that cut off and restore. One admin may cut anything off, so nothing here loses what a restoration needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_core::{
    branches::LEAPS,
    format::Format,
    ids::{AppName, Hash},
    policy::{
        ClientCa, ClientId, Expiry, Fate, Moment, Policy, PolicyChange, ReleaseState, Scope,
        Subject, UriScheme,
    },
};

use super::{
    plan::{Planned, Planner, Refusal, Step, unfit_unless},
    signed::require,
};
use crate::{
    admin::{Instances, Revocation, Target},
    state::shares::List,
};

const MAX_INSTANCE_BYTES: usize = 2048;
/// Of apps that don't exist, as while a recovery is due.
const MAX_STRANGE_SCOPES: usize = 4096;

type Clients = BTreeMap<Scope, Vec<ClientId>>;

impl Planner<'_> {
    pub(super) fn revoke(&mut self, revocation: &Revocation) -> Planned {
        let target = Target::of(revocation.clone(), self.view);
        // A revocation needs no basis, and that of a long list is costly.
        if self.signed.order.basis.is_some() {
            self.describe(&target, true);
        }
        self.check_scopes(revocation)?;
        self.check_target(revocation)?;
        match target {
            Target::Subject(subject) => {
                self.check_room_for(&subject)?;
                let rotates =
                    matches!(subject, Subject::Release(_)) && !is_cut_off(self.policy, &subject);
                let mut steps = vec![self.pronounce(subject, true)];
                steps.extend(rotates.then_some(Step::RotateKeys));
                steps.push(Step::EvictRevoked);
                Ok(steps)
            }
            Target::Clients(_, ids, expiry) => {
                self.check_room_for_clients(&ids)?;
                Ok(self.pronounce_on_clients(ids, Some(expiry)))
            }
        }
    }

    pub(super) fn restore(&mut self, revocation: &Revocation) -> Planned {
        let (policy, name) = (self.policy, format!("{:.200}", revocation.to_string()));
        let mut target = Target::of(revocation.clone(), self.view);
        let mut in_other_apps = Vec::new();
        if let Target::Clients(_, ids, _) = &mut target
            && self.view.format >= Format::V6
        {
            in_other_apps = self.add_serials_in_other_apps(revocation, ids);
        }
        self.describe(&target, false);
        let (basis, changes) = (self.plan.outlook.basis, self.plan.outlook.changes);
        // † A registry that went back takes restorations, and has forgotten which were withdrawn or used.
        self.rests_on((basis, self.view.epoch / LEAPS.start), changes);
        self.takes_away([format!("the revocation of {name}")]);
        self.takes_away(in_other_apps);
        // While a recovery is due, the revocation may be known only to the key nodes.
        let is_due = !self.state.is_open();
        let check = |is_revoked| require(is_revoked || is_due, format!("{name} is not revoked"));
        match target {
            Target::Subject(subject) => {
                let mut steps = vec![self.pronounce(subject.clone(), false)];
                match &subject {
                    Subject::App(name) => {
                        self.about_fate(name);
                        let fate = policy.apps.get(name).map(|it| it.fate);
                        let is_doomed = matches!(fate, Some(Fate::Doomed { .. }));
                        self.takes_away(
                            is_doomed.then(|| format!("the announced destruction of app {name}")),
                        );
                        self.check_not_destroyed(name)?
                    }
                    Subject::ClientCa(hash) => {
                        if let Some(ca) = policy.revoked_cas.get(hash) {
                            self.rests_on_kin(ca);
                            self.heed_neighbours(ca);
                        }
                        steps.extend(self.restore_ca(hash)?)
                    }
                    Subject::Node(_)
                    | Subject::Issuer(_)
                    | Subject::Release(_)
                    | Subject::VaultPort => {}
                }
                check(policy.is_revoked(&subject))?;
                let banned =
                    (self.state).seats_where(|slot| slot.leaving && self.view.is_banned(slot));
                steps.push(Step::Readmit(banned));
                Ok(steps)
            }
            Target::Clients(app, ids, _) => {
                self.check_not_destroyed(&app)?;
                let is_revoked = |(scope, ids): (&Scope, &Vec<ClientId>)| {
                    let revoked = policy.revoked_clients.get(scope);
                    revoked.is_some_and(|it| ids.iter().any(|&id| it.contains(id)))
                };
                check(ids.iter().any(is_revoked))?;
                Ok(self.pronounce_on_clients(ids, None))
            }
        }
    }

    /// A serial number is also listed under whichever app its revocation named. Returns the plan's lines on those.
    fn add_serials_in_other_apps(&self, revocation: &Revocation, ids: &mut Clients) -> Vec<String> {
        if self.view.format < Format::V7 {
            self.add_named_serials(revocation, ids);
            return Vec::new();
        }
        // † A time or a long list gives only hashes. No other name is listed both under an app and with the URIs.
        let common = BTreeSet::from_iter(ids.get(&Scope::Uris).into_iter().flatten().copied());
        let time = if let Revocation::Between(_, time) = revocation {
            Some(time)
        } else {
            None
        };
        let (policy, mut apps) = (self.policy, BTreeSet::new());
        for (scope, table) in policy.revoked_clients.iter() {
            let Scope::App(app) = scope else { continue };
            let mut serials = BTreeSet::from_iter(table.among(&common, time));
            for id in ids.get(scope).into_iter().flatten() {
                serials.remove(id);
            }
            if !serials.is_empty() {
                ids.entry(*scope).or_default().extend(serials);
                apps.extend(policy.apps.name_of(*app));
            }
        }
        let line = |app| format!("the revocation of such serial numbers under app {app}");
        apps.into_iter().map(line).collect()
    }

    /// As replicas of release 0.6.0 do, in the same order.
    fn add_named_serials(&self, revocation: &Revocation, ids: &mut Clients) {
        let names = if let Revocation::Instance(_, name) = revocation {
            std::slice::from_ref(name)
        } else if let Revocation::Instances(_, Instances::Named(names), _) = revocation {
            names
        } else {
            return;
        };
        let serials = names.iter().filter(|it| ClientId::is_serial_name(it));
        let mut places = BTreeMap::new();
        for (place, name) in serials.enumerate() {
            places.entry(ClientId::of(name)).or_insert(place);
        }
        let wanted = BTreeSet::from_iter(places.keys().copied());
        for (scope, table) in self.policy.revoked_clients.iter() {
            let mut found = table.among(&wanted, None);
            if !found.is_empty() {
                let listed = ids.entry(*scope).or_default();
                let known = BTreeSet::from_iter(listed.iter().copied());
                found.sort_by_key(|id| places[id]);
                listed.extend(found.into_iter().filter(|id| !known.contains(id)));
            }
        }
    }

    /// Drops the revoked clients whose certificates have all expired, by cluster time and by `clock_ms`.
    pub(super) fn prune(&mut self, clock_ms: u64) -> Planned {
        self.rests_on((), self.policy.has_lapses(Expiry::before(clock_ms)));
        // † Wrong clocks would bar every certificate that ends before their time, so the admins' clock must agree.
        let by = Expiry::before(self.state.time_ms.min(clock_ms));
        let lapse = Step::Set(PolicyChange::Lapse(by));
        Ok(Vec::from_iter(self.policy.has_lapses(by).then_some(lapse)))
    }

    /// In a view that is only an outline, each change to an app's revoked clients changes the basis.
    fn describe(&mut self, target: &Target, revokes: bool) {
        let policy = self.policy;
        let (ids, expiry) = match target {
            Target::Subject(subject) => {
                let word = policy.standings.get(subject);
                return self.rests_on(word, is_cut_off(policy, subject) != revokes);
            }
            Target::Clients(_, ids, expiry) => (ids, *expiry),
        };
        let (mut words, mut changes) = (Vec::new(), false);
        for (scope, ids) in ids {
            let table = (policy.revoked_clients.get(scope).cloned()).unwrap_or_default();
            words.push(table.digest_of(ids));
            changes |= match revokes {
                true => !ids.iter().all(|&id| table.bars_until(id, expiry)),
                false => table.is_outline() || ids.iter().any(|&id| table.contains(id)),
            };
        }
        self.rests_on(words, changes);
    }

    /// A restored CA of the cluster's own has missed any `ca renewals off`.
    fn restore_ca(&self, hash: &Hash) -> Result<Option<Step>, String> {
        let Some(ca) = self.policy.revoked_cas.get(hash) else {
            return Ok(None);
        };
        self.state.check_named(ca)?;
        let is_own = |ca: &&Arc<ClientCa>| ca.uris == UriScheme::Native;
        let are_off = match self.view.format >= Format::V6 {
            true => !self.policy.renews(),
            false => (self.policy.client_cas.values().find(is_own)).is_some_and(|it| !it.renews()),
        };
        Ok((is_own(&ca) && ca.renews() && are_off).then(|| {
            let mut ca = ClientCa::clone(ca);
            ca.renewers.clear();
            Step::Set(PolicyChange::AddClientCa(ca))
        }))
    }

    fn pronounce_on_clients(&self, ids: Clients, until: Option<Expiry>) -> Vec<Step> {
        let now = Moment::of(self.state.time_ms);
        let logged = until
            .and(Some(now))
            .filter(|_| self.view.format >= Format::V6);
        let say = |(scope, ids): (Scope, Vec<ClientId>)| {
            // Revoking again within the second must still end a proposal to restore.
            let table = self.policy.revoked_clients.get(&scope);
            let at = table.map_or(now, |it| it.moment_after(&ids, now));
            Step::Say(PolicyChange::Clients(scope, ids, at, until, logged))
        };
        ids.into_iter().map(say).collect()
    }

    /// Each scope gets a table, which is never dropped.
    fn check_scopes(&self, revocation: &Revocation) -> Result<(), Refusal> {
        let Revocation::Instances(_, Instances::Hashed(ids), _) = revocation else {
            return Ok(());
        };
        let has_app = |scope: &Scope| match scope {
            Scope::App(id) if self.policy.apps.name_of(*id).is_some() => true,
            Scope::App(_) => self.policy.revoked_clients.contains_key(scope),
            Scope::Uris => true,
        };
        unfit_unless(
            !self.state.is_open() || ids.keys().all(has_app),
            "this list has clients of no app",
        )
    }

    fn check_target(&self, revocation: &Revocation) -> Result<(), String> {
        let policy = self.policy;
        let (app, names) = match revocation {
            Revocation::App(app) => return self.check_app(app),
            Revocation::Between(..) => return Err("a time names only clients to restore".into()),
            Revocation::Instance(app, name) => (app, std::slice::from_ref(name)),
            Revocation::Instances(app, Instances::Named(names), _) => (app, &names[..]),
            Revocation::Instances(app, Instances::Hashed(_), _) => (app, &[][..]),
            Revocation::ClientCa(hash) => {
                let is_known = policy.client_cas.contains_key(hash)
                    || policy.revoked_cas.contains_key(hash)
                    || self.state.recovery.is_some();
                return require(is_known, format!("no client CA has the hash {hash}"));
            }
            Revocation::Node(_) | Revocation::Issuer(_) | Revocation::Release(_) => return Ok(()),
        };
        self.check_app(app)?;
        self.check_not_destroyed(app)?;
        require(
            names.iter().all(|name| name.len() <= MAX_INSTANCE_BYTES),
            "an instance's name is at most 2,048 bytes",
        )
    }

    /// While a recovery is due, the registry may have forgotten an app that exists.
    fn check_app(&self, name: &AppName) -> Result<(), String> {
        require(
            self.policy.apps.contains_key(name) || !self.state.is_open(),
            format!("there is no app {name}: check its name"),
        )
    }

    fn check_not_destroyed(&self, name: &AppName) -> Result<(), String> {
        let app = self.policy.apps.get(name);
        require(
            app.is_none_or(|app| app.fate != Fate::Destroyed),
            format!("app {name} was destroyed"),
        )
    }

    /// One admin must not be able to swell the view with things that never existed.
    fn check_room_for(&self, subject: &Subject) -> Result<(), String> {
        let (policy, mut slots) = (self.policy, self.view.slots.values());
        let (list, is_known) = match subject {
            Subject::Node(node) => (List::Nodes, slots.any(|slot| slot.node == *node)),
            Subject::Issuer(key) => (List::Issuers, slots.any(|slot| slot.issuer == Some(*key))),
            Subject::Release(hash) => (List::Releases, policy.releases.contains_key(hash)),
            Subject::App(_) | Subject::ClientCa(_) | Subject::VaultPort => return Ok(()),
        };
        if is_known || policy.is_revoked(subject) {
            return Ok(());
        }
        self.state.check_share(list, 1, &self.signed.signers)
    }

    fn check_room_for_clients(&self, ids: &Clients) -> Result<(), String> {
        let (policy, tables) = (self.policy, &self.policy.revoked_clients);
        let more: usize = ids.values().map(Vec::len).sum();
        require(more > 0, "the list of instances is empty")?;
        let new_scopes = ids.keys().filter(|it| !tables.contains_key(it)).count();
        let has_scopes = tables.len() + new_scopes <= policy.apps.len() + MAX_STRANGE_SCOPES;
        // An open registry takes only the scopes of its apps.
        require(
            has_scopes || self.state.is_open(),
            "finish `kedge recover` first",
        )?;
        self.state
            .check_share(List::Clients, more, &self.signed.signers)
    }
}

fn is_cut_off(policy: &Policy, subject: &Subject) -> bool {
    match subject {
        Subject::App(name) => policy.apps.get(name).is_some_and(|app| app.revoked),
        Subject::Node(node) => policy.banned_platforms.contains(node),
        Subject::Issuer(key) => policy.revoked_issuers.contains(key),
        Subject::Release(hash) => policy.releases.get(hash) == Some(&ReleaseState::Revoked),
        Subject::ClientCa(hash) => policy.revoked_cas.contains_key(hash),
        Subject::VaultPort => policy.is_revoked(subject),
    }
}
