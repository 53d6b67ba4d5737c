//! Admins' orders: who may give them, what they do, and the chain that records them.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    custody::Duty,
    format::{Format, since_2, since_3, since_4},
    ids::{AppName, Hash, NodeId, PublicKey},
    policy::{Policy, PolicyChange, Quota, ReleaseState, Subject},
    trust::{Endorsed, Succession, TrustRoot},
    view::{Change, SlotState, View},
};
use kedge_registry::admin::{Action, ActionRecord, Certify, Order, Revocation};
use serde::{Deserialize, Serialize};

use super::{
    State,
    actions::{cuts_clients, duty, needs_one_admin, topic},
    candidate::Lineage,
};

const MAX_DESCRIPTION_BYTES_IN_FORMAT_1: usize = 1024;
const MAX_DESCRIPTION_BYTES: usize = 64 << 10;

/// Every node holds the whole view, and a snapshot is one message.
const MAX_APPS: usize = 100_000;
const MAX_CLIENT_CAS: usize = 64;
const MAX_ADMINS: usize = 64;

/// No replica proposed an order that its format lacked, so no stored log leads to this.
pub(super) const NEWER: &str = "this needs a newer format";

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
    #[serde(with = "since_3")]
    first_ca: Option<Hash>,
    /// For a replica's replacement: those among whom a replica found that it can be spared.
    #[serde(with = "since_4")]
    pub spared_among: Option<Vec<NodeId>>,
}

impl SignedOrder {
    /// For an order that no replica has seen. Admins who follow those of the log count too, since the log may be behind.
    pub fn endorsed(order: &Endorsed<Order>, trust: &TrustRoot) -> Result<Self, String> {
        let mut order = order.clone();
        order.verify(trust).map_err(|why| why.to_string())?;
        order.trim(trust);
        Ok(Self {
            order: order.statement,
            signers: order.signatures.into_keys().collect(),
            heirs: Some(Lineage::of(&order.successions)),
            appointers: Vec::new(),
            readers: BTreeSet::new(),
            first_ca: None,
            spared_among: None,
        })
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
        if duty(&self.order.action).is_some_and(has) {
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
        needs_one_admin(&self.order.action) || matches!(self.order.action, Action::ReplaceAdmins(_))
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

pub(super) fn require(holds: bool, why: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(why.into()) }
}

impl State {
    /// What fails here leaves no record, so the same order can come again with more signatures.
    pub fn check_order(&self, signed: &SignedOrder) -> Result<(), String> {
        signed.check_signers(&self.view.policy)?;
        let order = &signed.order;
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
            _ if !self.descent.objections.is_empty() && self.recovery.is_none() => {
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
        if self.record_of(&order).is_some() || self.check_order(&signed).is_err() {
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
            !signed.needs_one_admin() && duty(action).is_none(),
            cuts_clients(action),
        );
        let topic = topic(action).filter(|_| self.view.format >= Format::V3);
        let before = self.view.policy.clone();
        let refusal = self.act(signed, order).err();
        if self.view.format >= Format::V4 {
            self.count_first_shares(&before, &signers);
        }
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
            }
            Action::SetMinNodes(count) => {
                require(count > 0, "min_nodes must be at least 1")?;
                self.set(PolicyChange::MinNodes(count));
                self.retire_banned();
            }
            Action::Remove(nodes) => self.remove(&nodes)?,
            Action::CancelRemoval => {
                for seat in self.seats_where(|slot| slot.leaving) {
                    self.edit(seat, |slot| slot.leaving = false);
                }
            }
            Action::SetTime(order) => self.set_time(order),
            Action::RaiseFormat(format) => {
                require(
                    (self.view.format..=Format::V4).contains(&format),
                    format!(
                        "the format is {}, and can't become {format}",
                        self.view.format
                    ),
                )?;
                // A node may have rebooted into an older release since a replica checked.
                check_nodes(&self.view, format, &signed.readers)?;
                self.raise(format);
            }
            Action::Revoke(revocation) => self.revoke(revocation)?,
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
            Action::Recover(recover) => self.begin_recovery(signed, recover.accept_loss),
            _ => return Err(NEWER.into()),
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
        policy.admins.generation.saturating_add(1) == next.generation,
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
fn check_nodes(view: &View, format: Format, readers: &BTreeSet<Hash>) -> Result<(), String> {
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
