//! Admins' orders: who may give them, what they do, and the chain that records them.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    format::since_2,
    ids::{AppName, Hash, NodeId, PublicKey},
    policy::{Policy, PolicyChange, Quota, ReleaseState},
    status::Refusal,
    trust::{Endorsed, Succession, TrustRoot},
    view::{Change, SlotState},
};
use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    admin::{Action, ActionRecord, Order, Revocation},
    candidate::Lineage,
    readers::check_nodes,
};

/// An order lapses this many actions after it was made, while its record is still kept.
const ORDER_LIFETIME: u64 = 1024;
const MAX_RECORDS: usize = 4096;
const MAX_DESCRIPTION_BYTES: usize = 1024;

/// Every node holds the whole view, and a snapshot is one message.
const MAX_APPS: usize = 100_000;
const MAX_CLIENT_CAS: usize = 64;
const MAX_ADMINS: usize = 64;
const MAX_INSTANCE_BYTES: usize = 2048;

/// An order whose signatures a replica has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct SignedOrder {
    pub order: Order,
    signers: Vec<PublicKey>,
    /// For a recovery that some admin set endorses: the registry may have forgotten that set.
    heirs: Option<Lineage>,
    /// For a succession: who signed the new set.
    appointers: Vec<PublicKey>,
    /// For a raise of the format: the releases that are known to read it.
    #[serde(with = "since_2")]
    pub readers: BTreeSet<Hash>,
}

impl SignedOrder {
    pub fn verify(endorsed: &Endorsed<Order>, trust: &TrustRoot) -> Self {
        let (cluster, order) = (trust.cluster(), &endorsed.statement);
        let signatures = endorsed.signatures.iter().take(MAX_ADMINS);
        let signers = signatures.filter(|(key, sign)| sign.verify(key, &cluster, order).is_ok());
        let mut appointers = Vec::new();
        if let Action::ReplaceAdmins(Succession { admins, signatures }) = &order.action {
            let signatures = signatures.iter().take(MAX_ADMINS);
            let valid = signatures.filter(|(key, sign)| sign.verify(key, &cluster, admins).is_ok());
            appointers.extend(valid.map(|(key, _)| key));
        }
        let is_recovery = matches!(order.action, Action::Recover(_));
        Self {
            order: order.clone(),
            signers: signers.map(|(&key, _)| key).collect(),
            heirs: (is_recovery && endorsed.verify(trust).is_ok())
                .then(|| Lineage::of(&endorsed.successions)),
            appointers,
            readers: BTreeSet::new(),
        }
    }

    pub fn check_signers(&self, policy: &Policy) -> Result<(), String> {
        if (self.heirs.as_ref()).is_some_and(|heirs| heirs.is_current(policy)) {
            return Ok(());
        }
        let needed = match self.order.action {
            // A succession carries the threshold's signatures itself.
            Action::Revoke(_) | Action::ReplaceAdmins(_) => 1,
            _ => policy.admins.threshold,
        };
        enough(&self.signers, needed, policy, "this order")
    }
}

fn enough(signers: &[PublicKey], needed: u8, policy: &Policy, what: &str) -> Result<(), String> {
    let admins = &policy.admins.keys;
    let signed = signers.iter().filter(|key| admins.contains(key)).count();
    let needed = usize::from(needed.max(1));
    require(
        signed >= needed,
        format!("{signed} of the present admins signed {what}, and {needed} must: have more sign"),
    )
}

fn require(holds: bool, why: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(why.into()) }
}

impl State {
    pub fn action_count(&self) -> u64 {
        self.actions.back().map_or(0, |record| record.number)
    }

    pub fn record_of(&self, order: &Hash) -> Option<&ActionRecord> {
        self.actions.iter().rfind(|record| record.order == *order)
    }

    /// What fails here leaves no record, so the same order can come again with more signatures.
    pub fn check_order(&self, signed: &SignedOrder) -> Result<(), String> {
        signed.check_signers(&self.view.policy)?;
        let order = &signed.order;
        order.action.check_format(self.view.format)?;
        let may_lapse = match &order.action {
            Action::Recover(_) => return Ok(()),
            Action::Revoke(revocation) => matches!(revocation, Revocation::ClientCa(_)),
            _ if !self.is_open() => {
                return Err("the registry is being recovered: finish `kedge recover` first".into());
            }
            _ => true,
        };
        let age = self.action_count().checked_sub(order.after);
        let is_fresh = order.era == self.view.era && age.is_some_and(|age| age < ORDER_LIFETIME);
        require(
            is_fresh || !may_lapse,
            "this order has lapsed: make and sign it again",
        )
    }

    pub(super) fn obey(&mut self, signed: SignedOrder) {
        let order = signed.order.hash();
        if self.record_of(&order).is_some() || self.check_order(&signed).is_err() {
            return;
        }
        let mut description = signed.order.action.to_string();
        description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
        let signers = signed.signers.clone();
        let refusal = self.act(signed).err();
        self.close_batch();
        let record = ActionRecord {
            number: self.action_count() + 1,
            previous: (self.actions.back()).map_or_else(Hash::default, ActionRecord::hash),
            order,
            signers,
            description,
            time_ms: self.time_ms,
            epoch: self.view.epoch,
            refusal,
        };
        if self.actions.len() == MAX_RECORDS {
            self.actions.pop_front();
        }
        self.actions.push_back(record);
    }

    /// Changes nothing if it fails.
    fn act(&mut self, signed: SignedOrder) -> Result<(), String> {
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
                require(
                    policy.client_cas.len() < MAX_CLIENT_CAS,
                    "there are already 64 client CAs: revoke one first",
                )?;
                self.set(PolicyChange::AddClientCa(ca));
            }
            Action::ReplaceAdmins(succession) => {
                check_succession(&succession, &signed.appointers, &policy)?;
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
            }
            Action::SetMinNodes(count) => {
                require(count > 0, "min_nodes must be at least 1")?;
                self.set(PolicyChange::MinNodes(count));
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
                    format.is_known() && format >= self.view.format,
                    format!(
                        "the format is {}, and can't become {format}",
                        self.view.format
                    ),
                )?;
                // A node may have rebooted into an older release since a replica checked.
                check_nodes(&self.view, format, &signed.readers)?;
                self.change(Change::Format(format));
            }
            Action::Revoke(revocation) => self.revoke(revocation)?,
            Action::Recover(recover) => self.begin_recovery(signed, recover.accept_loss),
        }
        Ok(())
    }

    fn set(&mut self, change: PolicyChange) {
        self.change(Change::Policy(change));
    }

    fn create_apps(&mut self, apps: Vec<(AppName, Quota)>) -> Result<(), String> {
        let existing = &self.view.policy.apps;
        let mut ids: BTreeMap<_, _> = (existing.iter())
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
        require(ids.len() <= MAX_APPS, "a cluster has at most 100,000 apps")?;
        for (name, quota) in new {
            self.set(PolicyChange::App(name, quota));
        }
        Ok(())
    }

    fn set_release(&mut self, release: Hash, state: ReleaseState) -> Result<(), String> {
        let before = self.view.policy.releases.get(&release).copied();
        require(
            before != Some(ReleaseState::Revoked),
            "that release is revoked for good: build another",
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

    fn revoke(&mut self, revocation: Revocation) -> Result<(), String> {
        let policy = self.view.policy.clone();
        // While a recovery is due, the registry may have forgotten an app that exists.
        let check_app = |name| match app_is_revoked(&policy, name) {
            Err(unknown) if self.is_open() => Err(unknown),
            _ => Ok(()),
        };
        let change = match revocation {
            Revocation::App(ref name) => {
                check_app(name)?;
                PolicyChange::RevokeApp(name.clone())
            }
            Revocation::Instance(ref name, ref instance) => {
                check_app(name)?;
                require(
                    instance.len() <= MAX_INSTANCE_BYTES,
                    "an instance's name is at most 2,048 bytes",
                )?;
                PolicyChange::RevokeInstance(name.clone(), instance.clone())
            }
            Revocation::Node(node) => PolicyChange::BanPlatform(node),
            Revocation::Issuer(key) => PolicyChange::RevokeIssuer(key),
            Revocation::Release(release) => PolicyChange::Release(release, ReleaseState::Revoked),
            Revocation::ClientCa(hash) => {
                require(
                    policy.client_cas.contains_key(&hash) || self.recovery.is_some(),
                    format!("no client CA has the hash {hash}"),
                )?;
                if let Some(recovery) = &mut self.recovery {
                    recovery.revoked_cas.push(hash);
                }
                PolicyChange::RemoveClientCa(hash)
            }
        };
        let rotates = matches!(change, PolicyChange::Release(release, _)
            if policy.releases.get(&release) != Some(&ReleaseState::Revoked));
        // † Hosts can keep the new view from every node, and the sequencer judges writers by its own.
        if matches!(
            change,
            PolicyChange::RevokeApp(_)
                | PolicyChange::RevokeInstance(..)
                | PolicyChange::RemoveClientCa(_)
        ) {
            self.begin_term(self.sequencer);
        }
        self.set(change);
        if rotates {
            self.change(Change::RotateKeys);
        }
        self.evict_revoked();
        Ok(())
    }

    /// A revoked platform loses its slot. A revoked release loses only its processes.
    pub(super) fn evict_revoked(&mut self) {
        let policy = self.view.policy.clone();
        for (seat, slot) in self.view.slots.clone() {
            let release = slot.incarnation.as_ref().map(|current| &current.release);
            let release = release.and_then(|release| policy.releases.get(release));
            if policy.banned_platforms.contains(&slot.node)
                || (slot.issuer).is_some_and(|key| policy.revoked_issuers.contains(&key))
            {
                self.vacate(seat, Some(Refusal::Revoked));
            } else if release == Some(&ReleaseState::Revoked) && slot.state == SlotState::Joining {
                // No data depends on it, and without a process nothing could send it back to waiting.
                self.vacate(seat, Some(Refusal::Revoked));
            } else if release == Some(&ReleaseState::Revoked) {
                self.dismiss(seat, Refusal::Revoked);
                self.edit(seat, |slot| {
                    (slot.incarnation, slot.holds_claim) = (None, false)
                });
            }
        }
    }
}

fn app_is_revoked(policy: &Policy, name: &AppName) -> Result<bool, String> {
    let app = policy.apps.get(name).map(|app| app.revoked);
    app.ok_or_else(|| format!("there is no app {name}: check its name"))
}

fn check_succession(
    succession: &Succession,
    appointers: &[PublicKey],
    policy: &Policy,
) -> Result<(), String> {
    let (next, threshold) = (&succession.admins, policy.admins.threshold);
    require(
        policy.admins.generation.checked_add(1) == Some(next.generation),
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
