//! Orders about the admins themselves: who they are, their proposals, and the recovery that they vouch for.

use kedge_core::{
    custody::CustodyChange,
    ids::Hash,
    policy::PolicyChange,
    roots::RootChange,
    trust::{AdminSet, Succession},
};

use super::{
    plan::{Planned, Planner, Refusal, Step, unfit_unless},
    signed::{MAX_ADMINS, enough, require},
};
use crate::admin::{OVERTAKEN, Recover};

impl Planner<'_> {
    pub(super) fn replace_admins(&self, succession: &Succession) -> Planned {
        self.check_succession(succession)?;
        let mut steps = self.see_off(&succession.admins);
        let succession = self.signed.succession.as_ref().unwrap_or(succession);
        steps.push(Step::Set(PolicyChange::Admins(succession.clone())));
        steps.push(Step::GuardDisks);
        Ok(steps)
    }

    fn check_succession(&self, succession: &Succession) -> Result<(), Refusal> {
        let (policy, appointers, next) = (self.policy, &self.signed.appointers, &succession.admins);
        let counts = |key| appointers.contains(key) && policy.admins.keys.contains(key);
        // † They are kept for good, and travel with every later order and certificate.
        unfit_unless(
            succession.signatures.keys().all(counts),
            "a signature on the new admin set is not a present admin's: make it again",
        )?;
        if let Some(key) = next.keys.iter().find(|it| it.seal_key().is_err()) {
            return Err(Refusal::Unfit(format!(
                "{key} is not a public key: copy it again"
            )));
        }
        require(
            policy.admins.next_generation(self.view.format) == next.generation
                && policy.custody.founding == next.founding
                && policy.custody.sets_await_orders == next.awaits_order,
            "the new admin set does not follow the present one: make it again",
        )?;
        enough(
            appointers,
            policy.admins.threshold,
            policy,
            "the new admin set",
        )?;
        let mut keys = next.keys.clone();
        keys.sort_unstable();
        keys.dedup();
        Ok(require(
            keys.len() == next.keys.len()
                && keys.len() <= MAX_ADMINS
                && (1..=keys.len()).contains(&next.threshold.into()),
            "an admin set needs 1 to 64 different keys, and a threshold that they can meet",
        )?)
    }

    /// An admin who is not among `next` takes no duty along.
    fn see_off(&self, next: &AdminSet) -> Vec<Step> {
        let custody = |change| Step::Set(PolicyChange::Custody(change));
        let mut leavers = self.policy.admins.keys.clone();
        leavers.retain(|key| !next.keys.contains(key));
        let mut steps = Vec::new();
        // They may know the present root, and have the audit trails' keys.
        if !leavers.is_empty() {
            steps.push(custody(CustodyChange::Roots(RootChange::Order)));
            steps.push(Step::RotateKeys);
        }
        for key in leavers {
            steps.extend(self.state.graces_for(key).into_iter().map(Step::Set));
            steps.extend(self.date_of_dismissal(key));
            steps.push(custody(next.dismissal_of(key)));
        }
        steps
    }

    pub(super) fn withdraw(&mut self, order: Hash) -> Planned {
        let (state, too_late) = (self.state, "that proposal has been carried out already");
        unfit_unless(
            (self.policy.custody.escrow.iter()).all(|it| it.statement.hash() != order),
            too_late,
        )?;
        require(
            state
                .record_of(&order)
                .is_none_or(|it| it.refusal.is_some()),
            too_late,
        )?;
        let mut admins = self.signed.signers.clone();
        admins.retain(|it| self.policy.admins.keys.contains(it));
        // It is refused for the signer who repeats it, but still counts for the signers before.
        if let Some(repeater) = admins.iter().position(|it| state.has_withdrawn(it, &order)) {
            admins.truncate(repeater);
            self.plan.refusal = Some("you have withdrawn it already".into());
        }
        Ok(vec![Step::Withdraw(order, admins)])
    }

    pub(super) fn recover(&self, recover: &Recover) -> Planned {
        require(!self.state.is_overtaken(&self.signed.order), OVERTAKEN)?;
        let accept_loss = recover.accept_loss;
        Ok(vec![Step::Recover { accept_loss }])
    }
}
