//! When this node reads through its peers, and what it asks them for.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use kedge_core::{ids::IncarnationId, status::Refusal};

use super::Node;
use crate::{
    Borrowed, Lent, Loan, Message, Permit, Reply, Wanted, serve::borrower::Outlook,
    write::ledger::Ledger,
};

/// Between questions for seeds that the last answer lacked.
const SEEDS_PERIOD: Duration = Duration::from_millis(500);

impl Node {
    /// Reads whose confirmed head is higher must wait.
    pub(super) fn readable_height(&self) -> Option<u64> {
        self.disk.ledger().and_then(Ledger::height)
    }

    /// The same, but `None` while the gate refuses reads.
    fn own_reach(&self) -> Option<u64> {
        (self.readable_height()).filter(|_| self.published.refusal.is_none())
    }

    pub(super) fn on_borrow(&mut self, token: u64, permit: Permit, wanted: Option<Box<Wanted>>) {
        let result = if permit.is_within(self.own_reach()) && permit.head.0 == self.cx.view.era {
            Ok(Borrowed::Needless(permit.for_reads()))
        } else if let Some(wanted) = wanted.filter(|_| self.published.may_borrow) {
            return (self.borrower).add(Some((token, permit)), *wanted, self.cx.now);
        } else {
            Err((self.published.refusal.clone()).unwrap_or(Refusal::CatchingUp))
        };
        self.cx.reply(Reply::Borrowed { token, result });
    }

    pub(super) fn on_asked(&mut self, from: IncarnationId, id: u64, wanted: Arc<Wanted>) {
        let lacks_head = self.own_reach() < Some(self.knowledge.stamp.head.height);
        let behind = (lacks_head && self.cx.gate.is_behind()).then_some(Refusal::CatchingUp);
        // A refusal gives nothing away, so it need not wait for a confirm.
        match self.published.refusal.clone().or(behind) {
            Some(refusal) => {
                let loan = Loan::new(Err(refusal.into()), 0).into();
                self.cx.send_to(&from, Message::Loan { id, loan });
            }
            None => self.cx.reply(Reply::Asked { from, id, wanted }),
        }
    }

    pub(super) fn on_loan(&mut self, from: IncarnationId, id: u64, loan: Box<Loan>) {
        // It may have been paused since it asked. The read then ends at its deadline.
        self.publish();
        if self.published.derive_refusal.is_some() {
            return;
        }
        let own = self.borrower.on_loan((from, id), loan, &mut self.cx);
        if let Some(Ok(Lent::Seeds(seeds))) = own.map(|it| it.into_result()) {
            self.published.seeds.on_lent(seeds, &self.cx.view);
        }
    }

    pub(super) fn borrow(&mut self) {
        let (readable, now) = (self.own_reach(), self.cx.now);
        let is_behind = self.borrower.is_behind(readable, now) && self.published.may_borrow;
        // Clients' threads read its cache line, so it is written only when it changes.
        if is_behind != self.cx.gate.is_behind() {
            self.cx.gate.is_behind.store(is_behind, SeqCst);
        }
        if readable.is_none()
            && self.published.may_borrow
            && self.published.seeds.lacks_any(&self.cx.view)
            && self.cx.every(&mut self.published.next_seeds, SEEDS_PERIOD)
            && !self.borrower.awaits_seeds()
        {
            (self.borrower).add(None, Wanted::Seeds, now);
        }
        let outlook = Outlook {
            readable,
            prompt: self.relay.prompt(),
            contacts: &self.relay.contacts,
            sequencer: self.knowledge.stamp.sequencer,
        };
        (self.borrower).advance(&outlook, &mut self.rounds, &mut self.cx);
    }
}
