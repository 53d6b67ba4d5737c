//! Carrying out a plan, and recording it in the admin log.

use std::sync::Arc;

use kedge_core::{format::Format, ids::Hash, policy::PolicyChange, view::Change};

use super::{
    descriptions,
    plan::{Plan, Refusal, Step},
    signed::SignedOrder,
};
use crate::{
    admin::{ActionRecord, Delegates},
    state::State,
};

impl State {
    pub(in crate::state) fn obey(&mut self, signed: SignedOrder) {
        let hash = signed.order.hash();
        if self.record_of(&hash).is_some()
            || self.defers(&signed.order.action)
            // † Another has lost its slot since. With no record, its replica judges this one again.
            || (signed.spared_among.as_ref()).is_some_and(|it| *it != self.view.policy.replicas)
        {
            return;
        }
        if let Ok(plan) = self.judge(&signed) {
            self.commit(plan, &signed, hash);
        }
    }

    fn commit(&mut self, plan: Plan, signed: &SignedOrder, order: Hash) {
        let (action, terms) = (&signed.order.action, signed.order.action.terms());
        let mut signers = [&signed.signers[..], &signed.appointers].concat();
        signers.sort_unstable();
        signers.dedup();
        let (before, said) = (self.view.policy.clone(), self.said_meanwhile.len());
        let is_outside_the_view =
            (plan.steps.iter()).any(|it| matches!(it, Step::Withdraw(..) | Step::SetTime(_)));
        for step in plan.steps {
            self.take_step(step, signed);
        }
        // Key nodes save only views, and a registry that forgets this order must be seen to be behind.
        if is_outside_the_view && plan.refusal.is_none() {
            self.next_epoch();
        }
        self.date_dismissals();
        self.narrow_restored_keepers(&before);
        self.sign_words(said, &signers, terms.needs_one_admin, signed.heirs.clone());
        self.settle_shares(&before, &signers);
        self.close_batch();
        if terms.cuts_clients {
            self.cut_off = self.view.epoch;
        }
        let description = plan.description.unwrap_or_else(|| action.to_string());
        let description = descriptions::cut(description, self.view.format);
        if plan.refusal.is_none() {
            self.note_topics(&plan.topics);
        }
        let record = ActionRecord {
            number: self.action_count() + 1,
            previous: (self.actions.back()).map_or_else(Hash::default, ActionRecord::hash),
            order,
            signers,
            description,
            time_ms: self.time_ms,
            epoch: self.view.epoch,
            topic: plan.topic.filter(|_| plan.refusal.is_none()),
            refusal: plan.refusal.map(Refusal::into_reason),
        };
        let is_weighty = !terms.needs_one_admin && terms.delegates == Delegates::None;
        self.record(record, is_weighty);
    }

    fn take_step(&mut self, step: Step, signed: &SignedOrder) {
        match step {
            Step::Set(change) => self.set(change),
            Step::SetAll(changes, _) if changes.is_empty() => {}
            Step::SetAll(changes, after) => {
                let policy = Arc::make_mut(&mut self.view).edit_policy();
                policy.apps.clone_from(&after.apps);
                policy.client_cas.clone_from(&after.client_cas);
                self.batch = changes;
            }
            Step::Say(change) => self.say(change),
            Step::RotateKeys => self.change(Change::RotateKeys),
            Step::Raise(format) => {
                let binds = self.view.format < Format::V8 && format >= Format::V8;
                self.raise(format);
                if binds {
                    self.settle_keepers();
                }
            }
            Step::GuardDisks => self.guard_disks(),
            Step::EvictRevoked => self.evict_revoked(),
            Step::SetMinimum(count) => {
                self.hold_minimum(self.view.policy.min_nodes, count);
                self.set(PolicyChange::MinNodes(count));
            }
            Step::RetireBanned => self.retire_banned(),
            Step::Readmit(seats) => {
                for seat in seats {
                    if !self.view.is_banned(&self.view.slots[&seat]) {
                        self.edit(seat, |slot| slot.leaving = false);
                    }
                }
            }
            Step::Remove(nodes) => self.remove(&nodes),
            Step::AcceptLoss(nodes) => {
                for seat in self.seats_where(|it| nodes.contains(&it.node) && !it.accepts_loss) {
                    self.edit(seat, |slot| slot.accepts_loss = true);
                }
            }
            Step::CancelRemoval => {
                for seat in self.seats_where(|slot| slot.leaving) {
                    self.edit(seat, |slot| slot.leaving = false);
                }
            }
            Step::SetWitnesses(members) => self.change_witnesses(members),
            Step::AbandonWitnesses => self.abandon_witnesses(),
            Step::SetTime(time) => self.set_time(time),
            Step::Withdraw(order, admins) => self.withdraw(order, &admins),
            Step::Recover { accept_loss } => self.begin_recovery(signed.clone(), accept_loss),
        }
    }
}
