//! Whether the registry takes an order now, and which family plans it.

use std::sync::Arc;

use kedge_core::{
    format::Format,
    ids::{Hash, Nonce},
    policy::ReleaseState,
    view::View,
};

use super::{
    plan::{Plan, Planned, Planner, Refusal},
    signed::{SignedOrder, require},
};
use crate::{
    admin::{Action, CHANGED_SINCE, Footing, Order, Outlook, When},
    state::{State, proposals::WITHDRAWN},
};

/// Creating them takes about 2 ms.
const FEW_APPS: usize = 1000;
const LAPSED: &str = "this order has lapsed: make and sign it again";

impl State {
    /// What fails here leaves no record, so the same order can come again with more signatures.
    pub fn judge(&self, signed: &SignedOrder) -> Result<Plan, String> {
        self.admit(signed)?;
        let mut plan = (self.take_rehearsed(signed)).unwrap_or_else(|| self.plan(signed, false));
        match self.check_basis(&signed.order, &plan) {
            Err(why) if matches!(signed.order.action, Action::ApplyPolicy(_)) => {
                (plan.steps, plan.refusal) = (Vec::new(), Some(Refusal::Final(why)));
            }
            checked => checked?,
        }
        match plan.refusal {
            Some(Refusal::Unfit(why)) => Err(why),
            Some(Refusal::Final(_)) | None => Ok(plan),
        }
    }

    /// Fails as [`Self::judge`] would, for the replica that takes the order.
    pub fn foretell(&self, signed: &SignedOrder) -> Result<(), String> {
        match signed.order.action.is_large() {
            true => self.admit(signed),
            false => self.judge(signed).map(drop),
        }
    }

    fn admit(&self, signed: &SignedOrder) -> Result<(), String> {
        let order = &signed.order;
        signed.check_signers(&self.view.policy)?;
        order.action.check_format(self.view.format)?;
        self.check_stage(order)?;
        // † A recovery too. It never lapses, and may give up acknowledged writes.
        self.check_not_withdrawn(|| order.hash(), &signed.signers)
    }

    /// What the action would do if every admin ordered it now.
    pub fn preview(&self, action: Action) -> Outlook {
        let order = Order {
            nonce: Nonce::default(),
            era: self.view.era,
            after: self.action_count(),
            action,
            basis: Some(Hash::default()),
        };
        let plan = self.plan(&SignedOrder::supposed(order, &self.view), true);
        let refusal = plan.refusal.filter(|_| self.view.format >= Format::V5);
        Outlook {
            refusal: refusal.map(Refusal::into_reason),
            ..plan.outlook
        }
    }

    /// The reasons of [`Self::judge`] that no view shows.
    pub fn check_footing(&self, footing: &Footing) -> Result<(), String> {
        require(!self.is_withdrawn(&footing.proposal), WITHDRAWN)?;
        footing.made.map_or(Ok(()), |(era, after)| {
            require(self.is_fresh(era, after), LAPSED)?;
            require(
                !self.has_set_since(footing.topics.iter(), after),
                CHANGED_SINCE,
            )
        })
    }

    fn check_stage(&self, order: &Order) -> Result<(), String> {
        let when = order.action.terms().when;
        require(
            when <= When::InRecovery || self.is_open(),
            match self.is_disputed() && self.recovery.is_none() {
                true => "a key node remembers more than the registry: run `kedge recover` first",
                false => "the registry is being recovered: finish `kedge recover` first",
            },
        )?;
        require(
            when == When::Always || self.is_fresh(order.era, order.after),
            LAPSED,
        )
    }

    fn check_basis(&self, order: &Order, plan: &Plan) -> Result<(), String> {
        let Some(basis) = order
            .basis
            .filter(|_| !matches!(order.action, Action::Recover(_)))
        else {
            // Release 0.4.0 applies the same log, and asks less. At format 4 the replica that takes the order refuses it.
            let is_excused = self.view.format < Format::V5
                && (self.view.policy.admins.threshold <= 1
                    || plan.outlook.basis == Outlook::default().basis);
            return if is_excused {
                Ok(())
            } else {
                order.check_has_basis()
            };
        };
        // † A leftover proposal must not undo what was decided after it was made.
        let is_current = plan.outlook.basis == basis
            && !self.has_set_since(plan.topic.iter().chain(&plan.topics), order.after);
        require(is_current, CHANGED_SINCE)
    }

    pub(super) fn plan(&self, signed: &SignedOrder, is_preview: bool) -> Plan {
        let mut planner = Planner {
            state: self,
            view: &self.view,
            policy: &self.view.policy,
            signed,
            is_preview,
            plan: Plan::default(),
        };
        match planner.steps_of(&signed.order.action) {
            Ok(steps) => {
                planner.heed_arrivals(&steps);
                planner.plan.steps = steps;
            }
            Err(refusal) => planner.plan.refusal = Some(refusal),
        }
        // † The era ends most proposals, but recoveries that know nothing of each other may begin the same.
        if let Some(recovery) = self.view.last_recovery {
            let basis = &mut planner.plan.outlook.basis;
            *basis = Hash::of("kedge basis", &(*basis, recovery));
        }
        planner.plan
    }
}

impl Order {
    pub fn footing(&self, view: &View) -> Footing {
        let state = State::with_view(Arc::new(view.clone()));
        let plan = state.plan(&SignedOrder::supposed(self.clone(), view), true);
        Footing {
            proposal: self.proposal(),
            made: self.action.needs_basis().then_some((self.era, self.after)),
            topics: plan.topic.into_iter().chain(plan.topics).collect(),
        }
    }

    /// † Its drafter could keep it, with the others' signatures, and undo a later order with it.
    pub(crate) fn check_has_basis(&self) -> Result<(), String> {
        require(
            self.basis.is_some() || !self.action.needs_basis(),
            "this order does not say what it was made against: make it again",
        )
    }
}

impl Action {
    /// Whether planning it would hold up quorum checks. It is then [rehearsed](super::Rehearsal), so its plan
    /// must depend on the apps and the CAs alone, and the log records any refusal.
    pub fn is_large(&self) -> bool {
        matches!(self, Self::ApplyPolicy(_))
            || matches!(self, Self::CreateApps(apps) if apps.len() > FEW_APPS)
    }

    /// Its preview by a view alone, which is all that a basis depends on.
    pub fn outlook(&self, view: &View) -> Outlook {
        State::with_view(Arc::new(view.clone())).preview(self.clone())
    }
}

impl Planner<'_> {
    fn steps_of(&mut self, action: &Action) -> Planned {
        // A revocation may have overtaken the order since its command checked this.
        if self.view.format >= Format::V6 {
            crate::overlap::check_logged_order(self.policy, action).map_err(Refusal::Unfit)?;
        }
        match action {
            Action::CreateApps(apps) => self.create_apps_together(apps),
            Action::SetQuota(app, quota) => self.set_quota(app, *quota),
            Action::SetRates(app, rates) => self.set_rates(app, *rates),
            Action::SetRole(app, name, role) => self.set_role(app, name, role.as_ref()),
            Action::Share(owner, with, prefixes) => self.share(owner, with, prefixes),
            Action::LeaseDecrypts(app, prefixes) => self.lease_decrypts(app, prefixes),
            Action::LeaseDerives(app, are_leased) => self.lease_derives(app, *are_leased),
            Action::ApplyPolicy(settings) => self.apply_policy(settings),
            Action::Destroy(app, step) => self.destroy(app, step),
            Action::AddClientCa(ca) => self.add_client_ca(ca),
            Action::Certify(certify) => self.certify(certify),
            Action::Revoke(revocation) => self.revoke(revocation),
            Action::Restore(revocation) => self.restore(revocation),
            Action::Prune { clock_ms } => self.prune(*clock_ms),
            Action::AllowRelease(it) => self.set_release(*it, ReleaseState::Allowed),
            Action::DeprecateRelease(it) => self.set_release(*it, ReleaseState::Deprecated),
            Action::ReplaceReplica { slot, platform } => self.replace_replica(*slot, *platform),
            Action::SetMinNodes(count) => self.set_min_nodes(*count, None),
            Action::DropSilentAbove(count) => self.set_min_nodes(*count, Some(*count)),
            Action::RemoveAsIssuer(issuer, nodes) => self.remove_as(issuer.statement.key, nodes),
            Action::Remove(nodes) => self.remove(nodes, false),
            Action::RemoveWithLoss(nodes) => self.remove(nodes, true),
            Action::ExcuseAbsent(stands) => self.excuse_absent(*stands),
            Action::SetWitnesses(members) => self.set_witnesses(members),
            Action::AbandonWitnesses => self.abandon_witnesses(),
            Action::CancelRemoval => self.cancel_removal(),
            Action::OpenVaultPort(terms) => self.open_vault_port(terms),
            Action::CloseVaultPort => self.close_vault_port(),
            Action::RaiseFormat(format) => self.raise_format(*format),
            Action::SetTime(time) => self.set_time(*time),
            Action::Rotate => self.rotate(),
            Action::Retire(app, number, is_retired) => self.retire(app, *number, *is_retired),
            Action::Custody(change) => self.change_custody(change),
            Action::ReplaceAdmins(succession) => self.replace_admins(succession),
            Action::Withdraw(order) => self.withdraw(*order),
            Action::Recover(recover) => self.recover(recover),
        }
    }
}
