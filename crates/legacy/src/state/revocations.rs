//! Cutting off and restoring. One admin may cut anything off, so from format 2 on nothing here
//! loses what a restoration needs.

use std::collections::BTreeMap;

use kedge_core::{
    format::Format,
    ids::AppName,
    policy::{
        ClientId, Expiry, Fate, Moment, PolicyChange, ReleaseState, RevokedClients, Scope,
        Standing, Subject,
    },
    status::Refusal,
    view::{Change, SlotState},
};
use kedge_registry::admin::{Instances, Revocation};

use super::{
    State,
    actions::{Target, is_of_clients},
    orders::{NEWER, require},
};

const MAX_LISTED: usize = 4096;
const MAX_CLIENTS: usize = 2_000_000;
const MAX_INSTANCE_BYTES: usize = 2048;
/// Of apps that don't exist, as while a recovery is due.
const MAX_STRANGE_SCOPES: usize = 4096;

impl State {
    pub(super) fn revoke(&mut self, revocation: Revocation) -> Result<(), String> {
        self.check_target(&revocation)?;
        let rotates = matches!(&revocation, Revocation::Release(release)
            if self.view.policy.releases.get(release) != Some(&ReleaseState::Revoked));
        if self.view.format == Format::V1 {
            self.revoke_in_format_1(revocation);
        } else {
            match Target::of(revocation).ok_or(NEWER)? {
                Target::Subject(subject) => {
                    self.check_room_for(&subject)?;
                    self.pronounce(subject, true);
                }
                Target::Clients(_, ids, expiry) => {
                    self.check_room_for_clients(&ids)?;
                    self.pronounce_on_clients(ids, Some(expiry));
                    return Ok(());
                }
            }
        }
        if rotates {
            self.change(Change::RotateKeys);
        }
        self.evict_revoked();
        Ok(())
    }

    pub(super) fn restore_standing(&mut self, revocation: Revocation) -> Result<(), String> {
        let (policy, unknown) = (
            self.view.policy.clone(),
            format!("{:.200}", revocation.to_string()),
        );
        // While a recovery is due, the revocation may be known only to the key nodes.
        let check = |is_revoked| require(is_revoked, format!("{unknown} is not revoked"));
        let is_due = !self.is_open();
        match Target::of(revocation).ok_or(NEWER)? {
            Target::Subject(subject) => {
                if let Subject::App(name) = &subject {
                    self.check_not_destroyed(name)?;
                }
                if let Subject::ClientCa(hash) = &subject {
                    policy
                        .revoked_cas
                        .get(hash)
                        .map_or(Ok(()), |ca| self.check_named(ca))?;
                }
                check(policy.is_revoked(&subject) || is_due)?;
                let banned = self.seats_where(|slot| slot.leaving && self.view.is_banned(slot));
                self.pronounce(subject, false);
                for seat in banned {
                    if !self.view.is_banned(&self.view.slots[&seat]) {
                        self.edit(seat, |slot| slot.leaving = false);
                    }
                }
            }
            Target::Clients(app, ids, _) => {
                self.check_not_destroyed(&app)?;
                let is_revoked = |(scope, ids): (&Scope, &Vec<ClientId>)| {
                    let revoked = policy.revoked_clients.get(scope);
                    revoked.is_some_and(|it| ids.iter().any(|&id| it.contains(id)))
                };
                check(ids.iter().any(is_revoked) || is_due)?;
                self.pronounce_on_clients(ids, None);
            }
        }
        Ok(())
    }

    pub(super) fn pronounce(&mut self, subject: Subject, revoked: bool) {
        let at = Moment::of(self.time_ms);
        self.say(PolicyChange::Standing(subject, Standing { at, revoked }));
    }

    /// Drops the revoked clients whose certificates have all expired, by cluster time and by `clock_ms`.
    pub(super) fn lapse_clients(&mut self, clock_ms: u64) {
        let by = Expiry::before(self.time_ms.min(clock_ms));
        if self.view.policy.has_lapses(by) {
            self.set(PolicyChange::Lapse(by));
        }
    }

    /// Every revoked process goes at once.
    pub(super) fn evict_revoked(&mut self) {
        let view = self.view.clone();
        for (&seat, slot) in &view.slots {
            let release = slot.incarnation.as_ref().map(|current| &current.release);
            let release = release.and_then(|release| view.policy.releases.get(release));
            let is_banned = view.is_banned(slot);
            if !is_banned && release != Some(&ReleaseState::Revoked) {
                continue;
            }
            if is_banned && slot.state == SlotState::Member && view.format >= Format::V4 {
                self.cut_off_members.insert(slot.node, slot.issuer);
            }
            // No data depends on a joiner, and without a process nothing could send it back to waiting.
            if slot.state != SlotState::Member || (is_banned && view.format == Format::V1) {
                self.vacate(seat, Some(Refusal::Revoked));
            } else if slot.incarnation.is_some() {
                self.dismiss(seat, Refusal::Revoked);
                self.edit(seat, |slot| {
                    (slot.incarnation, slot.holds_claim) = (None, false)
                });
            }
        }
        self.retire_banned();
    }

    /// A banned member leaves as if it had asked to: in an anchor that shows the rest to hold all the data.
    pub(super) fn retire_banned(&mut self) {
        for seat in self.seats_where(|slot| !slot.leaving && self.view.is_banned(slot)) {
            if self.has_spare_member() {
                self.start_removal(seat);
            }
        }
    }

    fn has_spare_member(&self) -> bool {
        let staying = self.count(|slot| slot.state == SlotState::Member && !slot.leaving);
        staying > usize::from(self.view.policy.min_nodes.max(1))
    }

    fn pronounce_on_clients(&mut self, ids: BTreeMap<Scope, Vec<ClientId>>, until: Option<Expiry>) {
        for (scope, ids) in ids {
            let (now, tables) = (Moment::of(self.time_ms), &self.view.policy.revoked_clients);
            // Revoking again within the second must still end a proposal to restore.
            let table = tables
                .get(&scope)
                .filter(|_| self.view.format >= Format::V3);
            let at = table.map_or(now, |it| it.moment_after(&ids, now));
            self.say(PolicyChange::Clients(scope, ids, at, until, None));
        }
    }

    fn say(&mut self, change: PolicyChange) {
        if !self.is_open() {
            self.said_meanwhile.push(change.clone());
        }
        self.set(change);
    }

    fn check_target(&self, revocation: &Revocation) -> Result<(), String> {
        let policy = &self.view.policy;
        let (app, names) = match revocation {
            Revocation::App(app) => return self.check_app(app),
            Revocation::Instance(app, name) => (app, std::slice::from_ref(name)),
            Revocation::Instances(app, Instances::Named(names), _) => (app, &names[..]),
            Revocation::Instances(app, Instances::Hashed(_), _) => (app, &[][..]),
            Revocation::ClientCa(hash) => {
                let is_known = policy.client_cas.contains_key(hash)
                    || policy.revoked_cas.contains_key(hash)
                    || self.recovery.is_some();
                return require(is_known, format!("no client CA has the hash {hash}"));
            }
            _ => return Ok(()),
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
            self.view.policy.apps.contains_key(name) || !self.is_open(),
            format!("there is no app {name}: check its name"),
        )
    }

    fn check_not_destroyed(&self, name: &AppName) -> Result<(), String> {
        let app = self.view.policy.apps.get(name);
        require(
            app.is_none_or(|app| app.fate != Fate::Destroyed),
            format!("app {name} was destroyed"),
        )
    }

    /// One admin must not be able to swell the view with things that never existed.
    fn check_room_for(&self, subject: &Subject) -> Result<(), String> {
        let (policy, mut slots) = (&self.view.policy, self.view.slots.values());
        let (listed, is_known) = match subject {
            Subject::Node(node) => (
                policy.banned_platforms.len(),
                slots.any(|slot| slot.node == *node),
            ),
            Subject::Issuer(key) => (
                policy.revoked_issuers.len(),
                slots.any(|slot| slot.issuer == Some(*key)),
            ),
            Subject::Release(hash) => (policy.releases.len(), policy.releases.contains_key(hash)),
            Subject::App(_) | Subject::ClientCa(_) | Subject::VaultPort => return Ok(()),
        };
        require(
            is_known || policy.is_revoked(subject) || listed < MAX_LISTED,
            "4,096 of its kind are listed already: revoke it once it is in the cluster",
        )
    }

    fn check_room_for_clients(&self, ids: &BTreeMap<Scope, Vec<ClientId>>) -> Result<(), String> {
        let (policy, tables) = (&self.view.policy, &self.view.policy.revoked_clients);
        let more: usize = ids.values().map(Vec::len).sum();
        require(more > 0, "the list of instances is empty")?;
        let new_scopes = ids.keys().filter(|it| !tables.contains_key(it)).count();
        let has_scopes = tables.len() + new_scopes <= policy.apps.len() + MAX_STRANGE_SCOPES;
        let listed: usize = tables.values().map(RevokedClients::count).sum();
        require(
            listed + more <= MAX_CLIENTS && has_scopes,
            "at most 2,000,000 instances can be revoked: restore some, or revoke the app or its CA",
        )
    }

    /// For good. Cutting off clients also begins a term.
    fn revoke_in_format_1(&mut self, revocation: Revocation) {
        if is_of_clients(&revocation) {
            self.begin_term(self.sequencer);
        }
        let change = match revocation {
            Revocation::App(name) => PolicyChange::RevokeApp(name),
            Revocation::Instance(name, instance) => PolicyChange::RevokeInstance(name, instance),
            Revocation::Node(node) => PolicyChange::BanPlatform(node),
            Revocation::Issuer(key) => PolicyChange::RevokeIssuer(key),
            Revocation::Release(release) => PolicyChange::Release(release, ReleaseState::Revoked),
            Revocation::ClientCa(hash) => {
                if let Some(recovery) = &mut self.recovery {
                    recovery.revoked_cas.push(hash);
                }
                PolicyChange::RemoveClientCa(hash)
            }
            _ => return,
        };
        self.set(change);
    }
}
