//! P3: what was revoked gets nothing that came later, and serves nothing.

use std::time::Duration;

use kedge_core::session::ToNode;
use kedge_node::{Answer, Envelope, Message};
use kedge_registry::admin::Revocation;

use super::{history::marks_in, require};
use crate::{
    violation::Checked,
    world::{
        Pid, World,
        keys::{is_issued, measurement},
    },
};

impl World {
    pub(crate) fn revoked_at(&self, pid: Pid) -> Option<Duration> {
        let process = &self.processes[pid];
        self.first_revocation(|revocation| match revocation {
            Revocation::Node(node) => *node == self.machines[process.machine].node,
            Revocation::Issuer(_) => {
                is_issued(process.machine) && self.nodes().contains(&process.machine)
            }
            Revocation::Release(hash) => *hash == measurement(process.release),
            _ => false,
        })
    }

    /// A node answers an attempt, or reads its body.
    pub(crate) fn p3_no_revoked_party(&self, pid: Pid, attempt: usize) -> Checked {
        let (attempt, name) = (&self.clients.attempts[attempt], self.processes[pid].name);
        let number = attempt.operation;
        let caller = &self.clients.all[self.clients.operations[number].client].caller;
        let caller_revoked_at = self.first_revocation(|revocation| match revocation {
            Revocation::Instance(_, instance) => *instance == caller.instance,
            Revocation::App(app) => *app == caller.app,
            Revocation::ClientCa(hash) => *hash == caller.ca,
            _ => false,
        });
        let is_allowed = |at: Option<Duration>| at.is_none_or(|at| attempt.vouched_after <= at);
        require!(
            P3Sealed,
            is_allowed(self.revoked_at(pid)),
            "{name} is revoked, and took operation {number}"
        );
        let is_write = matches!(
            self.clients.operations[number].kind,
            crate::clients::Kind::Write(_)
        );
        require!(
            P3Sealed,
            is_write || is_allowed(caller_revoked_at),
            "{name} answered operation {number} of a revoked client"
        );
        Ok(())
    }

    /// No value that was written after the revocation is anywhere in a message's bytes.
    pub(crate) fn see_delivery(&self, pid: Pid, bytes: &[u8]) -> Checked {
        let Some(revoked_at) = self.revoked_at(pid) else {
            return Ok(());
        };
        for number in marks_in(bytes) {
            require!(
                P3Sealed,
                self.clients.operations[number].vouched_after <= revoked_at,
                "{} is revoked, and was sent the value of operation {number}",
                self.processes[pid].name
            );
        }
        Ok(())
    }

    /// The same for the blocks that the registry carries, which a revoked node could open.
    pub(crate) fn see_carried(&self, pid: Pid, message: &ToNode) -> Checked {
        let (ToNode::Carried(blocks), Some(_)) = (message, self.revoked_at(pid)) else {
            return Ok(());
        };
        let secret = self
            .nodes()
            .find_map(|it| self.secret_on(it, &self.machines[it].disk));
        let mut opened = blocks
            .iter()
            .filter_map(|block| secret.as_ref()?.carry_key().open(block));
        opened.try_for_each(|block| self.see_delivery(pid, block.bytes()))
    }

    /// Peers send only to processes that were registered, and answer no revoked one's question.
    pub(crate) fn see_sending(&mut self, from: Pid, to: Pid, envelope: &Envelope) -> Checked {
        if let (Some(forks), Message::Spread(spread)) = (&mut self.oracle.forks, &envelope.message)
        {
            spread.block.iter().for_each(|it| forks.note_block(it));
        }
        if let Message::Loan { loan, .. } = &envelope.message {
            self.see_loan(from, to, loan);
        }
        let answer = &envelope.message;
        let (id, is_loan, has_data) = match answer {
            Message::Answer { id, answer } => (
                *id,
                false,
                !matches!(answer, Answer::Busy { .. } | Answer::Lacking),
            ),
            Message::Loan { id, loan } => (*id, true, !loan.is_declined()),
            _ => return Ok(()),
        };
        let (holder, asker) = (self.processes[from].name, &self.processes[to]);
        require!(
            P3Sealed,
            !has_data || self.oracle.barred.get(&(from, to, id, is_loan)) == Some(&false),
            "{holder} gave the revoked {} {answer:?}",
            asker.name
        );
        let own = self.processes[from]
            .gate()
            .and_then(|gate| gate.standing().view.clone());
        let mut views = own.iter().chain(self.oracle.views.values().rev());
        require!(
            P3Sealed,
            views.any(|view| view.seat_of(&asker.id).is_some())
                || (self.oracle.forks.iter()).any(|it| it.registered.contains(&asker.id)),
            "{holder} answered {}, which was never registered",
            asker.name
        );
        Ok(())
    }

    fn first_revocation(&self, covers: impl Fn(&Revocation) -> bool) -> Option<Duration> {
        let revoked = self.oracle.revoked.iter();
        revoked
            .filter(|(it, _)| covers(it))
            .map(|(_, at)| *at)
            .next()
    }
}
