//! Admins' orders: who may give them, what they do, and the chain that records them.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    crypto::Statement,
    custody::{CustodyChange, Duty},
    format::{Format, since_2},
    ids::{AppName, ClusterId, Hash, NodeId, PublicKey},
    policy::{Policy, PolicyChange, Quota, ReleaseState, Subject},
    trust::{Endorsed, Signatures, Succession, TrustRoot},
    view::{Change, SlotState, View},
};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    admin::{Action, ActionRecord, Certify, Order, Revocation},
    candidate::Lineage,
};

const MAX_DESCRIPTION_BYTES_IN_FORMAT_1: usize = 1024;
const MAX_DESCRIPTION_BYTES: usize = 64 << 10;

/// Every node holds the whole view, and a snapshot is one message.
const MAX_APPS: usize = 100_000;
const MAX_CLIENT_CAS: usize = 64;
const MAX_ADMINS: usize = 64;

/// An order whose signatures a replica has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SignedOrder {
    pub order: Order,
    pub(super) signers: Vec<PublicKey>,
    /// For a recovery that some admin set endorses: the registry may have forgotten that set.
    heirs: Option<Lineage>,
    /// For a succession or an escrow: who signed the new set.
    pub(super) appointers: Vec<PublicKey>,
    /// For a raise of the format: the releases that are known to read it.
    #[serde(with = "since_2")]
    pub readers: BTreeSet<Hash>,
    /// For an order about roots: the trust root's client CA.
    #[serde(with = "kedge_core::format::since_3")]
    first_ca: Option<Hash>,
    /// For a replica's replacement: those among whom a replica found that it can be spared.
    #[serde(with = "kedge_core::format::since_4")]
    pub spared_among: Option<Vec<NodeId>>,
}

impl SignedOrder {
    pub fn verify(endorsed: &Endorsed<Order>, trust: &TrustRoot) -> Self {
        let (cluster, order) = (trust.cluster(), &endorsed.statement);
        let mut appointers = Vec::new();
        if let Action::ReplaceAdmins(Succession { admins, signatures }) = &order.action {
            appointers = valid_signers(admins, signatures, &cluster);
        }
        if let Action::Custody(CustodyChange::Escrow(escrow)) = &order.action {
            appointers = valid_signers(&escrow.statement, &escrow.signatures, &cluster);
        }
        let is_recovery = matches!(order.action, Action::Recover(_));
        Self {
            order: order.clone(),
            signers: valid_signers(order, &endorsed.signatures, &cluster),
            heirs: (is_recovery && endorsed.verify(trust).is_ok())
                .then(|| Lineage::of(&endorsed.successions)),
            appointers,
            readers: BTreeSet::new(),
            spared_among: None,
            first_ca: matches!(order.action, Action::Custody(CustodyChange::Roots(_)))
                .then(|| Hash::of_bytes(&trust.client_ca)),
        }
    }

    pub fn check_signers(&self, policy: &Policy) -> Result<(), String> {
        if (self.heirs.as_ref()).is_some_and(|heirs| heirs.is_current(policy)) {
            return Ok(());
        }
        let has = |duty| {
            self.signers
                .iter()
                .any(|key| policy.custody.has(key, &duty))
        };
        let is_delegate = |key| policy.custody.delegates.contains_key(key);
        if self.order.action.duty().is_some_and(has)
            || (self.order.action.notes_a_move() && self.signers.iter().any(is_delegate))
        {
            return Ok(());
        }
        let needed = match self.needs_one_admin() {
            true => 1,
            false => policy.admins.threshold,
        };
        enough(&self.signers, needed, policy, "this order").map_err(|why| match &self.order.action {
            Action::Certify(Certify { app, .. }) => format!(
                "this key may not certify clients of app {app}: the admins can run `kedge delegate add KEY --certify {app}`"
            ),
            _ => why,
        })
    }

    fn needs_one_admin(&self) -> bool {
        // A succession carries the threshold's signatures itself.
        self.order.action.needs_one_admin() || matches!(self.order.action, Action::ReplaceAdmins(_))
    }
}

pub(super) fn enough(
    signers: &[PublicKey],
    needed: u8,
    policy: &Policy,
    what: &str,
) -> Result<(), String> {
    let admins = &policy.admins.keys;
    let signed = signers.iter().filter(|key| admins.contains(key)).count();
    let needed = usize::from(needed.max(1));
    require(
        signed >= needed,
        format!("{signed} of the present admins signed {what}, and {needed} must: have more sign"),
    )
}

fn valid_signers(
    statement: &impl Statement,
    signatures: &Signatures,
    cluster: &ClusterId,
) -> Vec<PublicKey> {
    let signatures = signatures.iter().take(MAX_ADMINS);
    let valid = signatures.filter(|(key, sign)| sign.verify(key, cluster, statement).is_ok());
    valid.map(|(&key, _)| key).collect()
}

pub(super) fn require(holds: bool, why: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(why.into()) }
}

impl State {
    /// What fails here leaves no record, so the same order can come again with more signatures.
    pub fn check_order(&self, signed: &SignedOrder) -> Result<(), String> {
        signed.check_signers(&self.view.policy)?;
        let order = &signed.order;
        order.action.check_format(self.view.format)?;
        require(
            order.basis.is_none() || self.view.format >= Format::V3,
            "this order was made for a newer format: make it again",
        )?;
        let may_lapse = match &order.action {
            Action::Recover(_) => return Ok(()),
            Action::Revoke(revocation) => {
                matches!(revocation, Revocation::ClientCa(_)) && self.view.format == Format::V1
            }
            // A recovery may be waiting for the very nodes that one admin has revoked.
            Action::Restore(_) | Action::Withdraw(_) => true,
            _ if self.is_disputed() && self.recovery.is_none() => {
                return Err(
                    "a key node remembers more than the registry: run `kedge recover` first".into(),
                );
            }
            _ if !self.is_open() => {
                return Err("the registry is being recovered: finish `kedge recover` first".into());
            }
            _ => true,
        };
        require(
            self.is_fresh(order) || !may_lapse,
            "this order has lapsed: make and sign it again",
        )?;
        self.check_proposal(order, &signed.signers)
    }

    pub(super) fn obey(&mut self, signed: SignedOrder) {
        let (order, action) = (signed.order.hash(), &signed.order.action);
        if self.record_of(&order).is_some()
            || self.check_order(&signed).is_err()
            || self.defers(action)
            // † Another has lost its slot since. With no record, its replica judges this one again.
            || (signed.spared_among.as_ref()).is_some_and(|it| *it != self.view.policy.replicas)
            || (self.view.format >= Format::V4 && self.scrutinize(&signed).is_err())
        {
            return;
        }
        let mut description = action.to_string();
        let mut signers = signed.signers.clone();
        let is_format_1 = self.view.format == Format::V1;
        let most = if is_format_1 {
            MAX_DESCRIPTION_BYTES_IN_FORMAT_1
        } else {
            signers.extend(&signed.appointers);
            signers.sort_unstable();
            signers.dedup();
            MAX_DESCRIPTION_BYTES
        };
        description.truncate(description.floor_char_boundary(most));
        let (is_weighty, cuts_clients) = (
            !signed.needs_one_admin() && action.duty().is_none(),
            action.cuts_clients(),
        );
        let topic = action.topic().filter(|_| self.view.format >= Format::V3);
        let before = self.view.policy.clone();
        let (said, needs_one_admin) = (self.said_meanwhile.len(), signed.needs_one_admin());
        let is_outside_the_view = matches!(action, Action::Withdraw(_) | Action::SetTime(_));
        let refusal = self.act(signed, order).err();
        // Key nodes save only views, and a registry that forgets this order must be seen to be behind.
        if is_outside_the_view && refusal.is_none() && self.view.format >= Format::V4 {
            self.next_epoch();
        }
        self.date_dismissals();
        self.sign_words(said, &signers, needs_one_admin);
        self.settle_shares(&before, &signers);
        self.close_batch();
        if cuts_clients && !is_format_1 {
            self.cut_off = self.view.epoch;
        }
        let record = ActionRecord {
            number: self.action_count() + 1,
            previous: (self.actions.back()).map_or_else(Hash::default, ActionRecord::hash),
            order,
            signers,
            description,
            time_ms: self.time_ms,
            epoch: self.view.epoch,
            topic: topic.filter(|_| refusal.is_none()),
            refusal,
        };
        self.record(record, is_weighty);
    }

    /// Changes nothing if it fails.
    fn act(&mut self, signed: SignedOrder, hash: Hash) -> Result<(), String> {
        let policy = self.view.policy.clone();
        match signed.order.action.clone() {
            Action::CreateApps(apps) => self.create_apps(apps)?,
            Action::SetQuota(name, quota) => {
                require(
                    !app_is_revoked(&policy, &name)?,
                    format!("app {name} is revoked"),
                )?;
                self.set(PolicyChange::App(name, quota));
            }
            Action::AllowRelease(release) => self.set_release(release, ReleaseState::Allowed)?,
            Action::DeprecateRelease(release) => {
                self.set_release(release, ReleaseState::Deprecated)?;
            }
            Action::AddClientCa(ca) => {
                self.check_named(&ca)?;
                require(
                    policy.client_cas.len() < MAX_CLIENT_CAS,
                    "there are already 64 client CAs: revoke one first",
                )?;
                let subject = Subject::ClientCa(Hash::of_bytes(&ca.der));
                if policy.is_revoked(&subject) {
                    self.pronounce(subject, false);
                }
                self.match_renewals(&ca);
                self.set(PolicyChange::AddClientCa(ca));
            }
            Action::ReplaceAdmins(succession) => {
                check_succession(&succession, &signed.appointers, &self.view)?;
                self.see_off(&succession.admins);
                self.set(PolicyChange::Admins(succession));
                self.guard_disks();
            }
            Action::ReplaceReplica { slot, platform } => {
                require(
                    usize::from(slot) < policy.replicas.len(),
                    format!("there is no registry slot {slot}"),
                )?;
                require(
                    !policy.replicas.contains(&platform)
                        && !policy.banned_platforms.contains(&platform),
                    "that platform is revoked or has a registry slot: issue a new one",
                )?;
                self.set(PolicyChange::Replica { slot, platform });
                self.see_off_replica(policy.replicas[usize::from(slot)]);
                self.guard_disks();
            }
            Action::SetMinNodes(count) => {
                require(count > 0, "min_nodes must be at least 1")?;
                self.set(PolicyChange::MinNodes(count));
                self.retire_banned();
            }
            Action::Remove(nodes) => self.remove(&nodes)?,
            Action::RemoveWithLoss(nodes) => {
                self.remove(&nodes)?;
                for seat in self.seats_where(|it| nodes.contains(&it.node) && !it.accepts_loss) {
                    self.edit(seat, |slot| slot.accepts_loss = true);
                }
            }
            Action::CancelRemoval => {
                for seat in self.seats_where(|slot| slot.leaving) {
                    self.edit(seat, |slot| slot.leaving = false);
                }
            }
            Action::SetTime(order) => self.set_time(order),
            Action::RaiseFormat(format) => {
                require(
                    format.is_known() && format >= self.view.format,
                    format!(
                        "the format is {}, and can't become {format}",
                        self.view.format
                    ),
                )?;
                // A node may have rebooted into an older release since a replica checked.
                check_nodes(&self.view, format, &signed.readers)?;
                let had_admins_the_root = self.view.format < Format::V3;
                self.change(Change::Format(format));
                if had_admins_the_root {
                    self.order_root();
                }
                if policy.custody.guards.is_empty() {
                    self.guard_disks();
                }
            }
            Action::Revoke(revocation) => self.revoke(revocation, &signed.signers)?,
            Action::Restore(revocation) => self.restore_standing(revocation)?,
            Action::Destroy(name, step) => self.destroy(name, step, hash)?,
            Action::SetRole(app, name, role) => self.set_role(app, name, role)?,
            Action::Share(owner, with, prefixes) => self.share(owner, with, prefixes)?,
            Action::SetRates(name, rates) => {
                app_is_revoked(&policy, &name)?;
                self.set(PolicyChange::Rates(name, rates));
            }
            Action::Withdraw(order) => self.withdraw(order, &signed.signers)?,
            Action::Prune { clock_ms } => self.lapse_clients(clock_ms),
            Action::Certify(Certify { app, certifier, .. }) => {
                // † Or a certifier could name one who outlasts it.
                let may_name = |key| {
                    policy.admins.keys.contains(key)
                        || policy.custody.has(key, &Duty::Certify(app.clone()))
                };
                require(
                    signed.signers.contains(&certifier) && may_name(&certifier),
                    "its certifier must sign it",
                )?;
                require(
                    !app_is_revoked(&policy, &app)?,
                    format!("app {app} is revoked"),
                )?;
            }
            Action::Rotate => self.rotate(hash)?,
            Action::Retire(app, number, is_retired) => self.retire(app, number, is_retired)?,
            Action::Custody(change) => {
                self.change_custody(change, &signed.appointers, signed.first_ca)?
            }
            Action::Recover(recover) => {
                require(
                    self.view.format < Format::V4 || !self.has_later_recovery(&signed.order),
                    "a later `kedge recover` has taken this one's place: run it again if it is still wanted",
                )?;
                self.begin_recovery(signed, recover.accept_loss);
            }
        }
        Ok(())
    }

    pub(super) fn set(&mut self, change: PolicyChange) {
        self.change(Change::Policy(change));
    }

    fn create_apps(&mut self, apps: Vec<(AppName, Quota)>) -> Result<(), String> {
        let existing = &self.view.policy.apps;
        let wanted = BTreeSet::from_iter(apps.iter().map(|(name, _)| name.id()));
        let mut ids: BTreeMap<_, _> = (existing.iter())
            .filter(|(_, app)| wanted.contains(&app.id))
            .map(|(name, app)| (app.id, name.clone()))
            .collect();
        let mut new = BTreeMap::new();
        for (name, quota) in apps {
            if let Some(app) = existing.get(&name) {
                require(
                    !app.revoked,
                    format!("app {name} was revoked, and a name is never reused: choose another"),
                )?;
                require(
                    app.quota == quota,
                    format!("app {name} exists with another quota: set its quota instead"),
                )?;
                continue;
            }
            let owner = ids.entry(name.id()).or_insert_with(|| name.clone());
            require(
                *owner == name,
                format!("app {name} would share an id with {owner}: choose another name"),
            )?;
            new.insert(name, quota);
        }
        require(
            existing.len() + new.len() <= MAX_APPS,
            "a cluster has at most 100,000 apps",
        )?;
        for (name, quota) in new {
            self.set(PolicyChange::App(name, quota));
        }
        Ok(())
    }

    fn set_release(&mut self, release: Hash, state: ReleaseState) -> Result<(), String> {
        let before = self.view.policy.releases.get(&release).copied();
        require(
            before != Some(ReleaseState::Revoked),
            match self.view.format {
                Format::V1 => "that release is revoked for good: build another",
                _ => "that release is revoked: restore it, or build another",
            },
        )?;
        if before != Some(state) {
            self.set(PolicyChange::Release(release, state));
        }
        Ok(())
    }

    fn remove(&mut self, nodes: &[NodeId]) -> Result<(), String> {
        if let Some(node) = (nodes.iter()).find(|node| self.view.seat_of_node(node).is_none()) {
            return Err(format!("node {node} has no slot: see `kedge node list`"));
        }
        let staying = self.count(|slot| {
            slot.state == SlotState::Member && !slot.leaving && !nodes.contains(&slot.node)
        });
        require(
            staying > 0 || !self.view.secret.is_anchored(),
            "that would leave no member, and so no data: add nodes first",
        )?;
        (self.cut_off_members).retain(|node, _| !nodes.contains(node));
        for seat in self.seats_where(|slot| nodes.contains(&slot.node)) {
            self.forget_wish_to_leave(seat);
        }
        for seat in self.seats_where(|slot| nodes.contains(&slot.node) && !slot.leaving) {
            self.start_removal(seat);
        }
        Ok(())
    }
}

fn app_is_revoked(policy: &Policy, name: &AppName) -> Result<bool, String> {
    let app = policy.apps.get(name).map(|app| app.revoked);
    app.ok_or_else(|| format!("there is no app {name}: check its name"))
}

fn check_succession(
    succession: &Succession,
    appointers: &[PublicKey],
    view: &View,
) -> Result<(), String> {
    let policy = &view.policy;
    let (next, threshold) = (&succession.admins, policy.admins.threshold);
    require(
        policy.admins.next_generation(view.format) == next.generation,
        "the new admin set does not follow the present one: make it again",
    )?;
    enough(appointers, threshold, policy, "the new admin set")?;
    let mut keys = next.keys.clone();
    keys.sort_unstable();
    keys.dedup();
    require(
        keys.len() == next.keys.len()
            && keys.len() <= MAX_ADMINS
            && (1..=keys.len()).contains(&next.threshold.into()),
        "an admin set needs 1 to 64 different keys, and a threshold that they can meet",
    )
}

/// Whether the release of every slot is among `readers`.
pub(crate) fn check_nodes(
    view: &View,
    format: Format,
    readers: &BTreeSet<Hash>,
) -> Result<(), String> {
    let mut slots = view.incarnations();
    match slots.find(|(_, _, current)| !readers.contains(&current.release)) {
        Some((_, slot, current)) => Err(format!(
            "node {} has release {:.16}, which is not known to read format {format}: \
             upgrade, start or remove that node first",
            slot.node, current.release
        )),
        None => Ok(()),
    }
}
