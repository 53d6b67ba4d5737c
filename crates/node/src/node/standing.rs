//! Whether this node serves, and telling the gate and the registry.

use std::sync::atomic::Ordering::SeqCst;

use kedge_core::status::{Refusal, Report};

use super::{Node, Opening};
use crate::gate::{Serving, Standing};

pub(super) struct Published {
    /// `None` while the node serves.
    pub refusal: Option<Refusal>,
    epoch: u64,
    could_sequence: bool,
    stalled_term: Option<u64>,
    /// The budget is refilled once a majority has stored past this height and this round is answered.
    refill_after: (u64, u64),
}

impl Default for Published {
    fn default() -> Self {
        Self {
            refusal: Some(Refusal::Registering),
            epoch: 0,
            could_sequence: false,
            stalled_term: None,
            refill_after: (0, 0),
        }
    }
}

impl Node {
    pub(super) fn publish(&mut self) {
        let refusal = self.check_standing().err();
        let good_for_ms = self.knowledge.good_for(self.cx.now).as_millis() as u64;
        self.cx
            .gate
            .lapses_ms
            .store(self.cx.unix_ms.saturating_add(good_for_ms), SeqCst);
        let could_sequence = self.offered_height().is_some();
        // A node that is itself cut off or behind can't judge the sequencer.
        let is_away = matches!(refusal, Some(Refusal::NoRegistry | Refusal::CatchingUp));
        let stalled_term = self.forwards.stalled_term().filter(|_| !is_away);
        let out_of_touch = self.knowledge.is_out_of_touch(self.cx.now);
        // Clients' threads read its cache line, so it is written only when it changes.
        if out_of_touch != self.cx.gate.is_out_of_touch() {
            self.cx.gate.out_of_touch.store(out_of_touch, SeqCst);
        }
        let published = &mut self.published;
        if (&refusal, could_sequence, stalled_term)
            != (
                &published.refusal,
                published.could_sequence,
                published.stalled_term,
            )
        {
            (published.could_sequence, published.stalled_term) = (could_sequence, stalled_term);
            self.rounds.want_report();
        }

        // † Time alone earns no answers: it takes a new anchor and a new confirm.
        let (height, round) = published.refill_after;
        if self.knowledge.stamp.stored != height && self.rounds.is_answered(round) {
            published.refill_after = (self.knowledge.stamp.stored, self.rounds.next());
            self.cx.gate.refill();
        } else if refusal.is_none()
            && !self.rounds.is_answered(round)
            && self.cx.gate.is_budget_low()
        {
            self.rounds.want();
        }

        if (&refusal, self.cx.view.epoch) != (&published.refusal, published.epoch) {
            (published.refusal, published.epoch) = (refusal.clone(), self.cx.view.epoch);
            let serving = refusal.map_or_else(|| self.serving(), Err);
            self.cx.gate.publish(Standing {
                view: (self.cx.view.epoch > 0).then(|| self.cx.view.clone()),
                serving,
            });
        }
    }

    pub(super) fn report(&self) -> Report {
        Report {
            refusal: self.published.refusal.clone(),
            height: self.offered_height(),
            copied: self
                .ledger
                .as_ref()
                .and_then(|ledger| ledger.store.copy_progress()),
            clock_ms: self.cx.unix_ms,
            stalled_term: self.published.stalled_term,
            audit: self.cx.gate.audit_head.load().as_deref().copied(),
        }
    }

    fn offered_height(&self) -> Option<u64> {
        self.sequencing_height().filter(|_| self.stop.is_none())
    }

    fn serving(&self) -> Result<Serving, Refusal> {
        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        let deriver = secret.deriver(&self.cx.view.secret)?.clone();
        Ok(Serving {
            deriver,
            digest_key: secret.digest_key().ok_or(Refusal::AwaitingSecret)?,
            reader: self.ledger.as_ref().ok_or(Refusal::Opening)?.store.reader(),
        })
    }

    /// The first reason not to serve, in the order in which an operator should hear of them.
    fn check_standing(&mut self) -> Result<(), Refusal> {
        let require = |holds: bool, refusal: Refusal| if holds { Ok(()) } else { Err(refusal) };
        let failed = |error: &kedge_store::DiskError| Err(Refusal::Disk(error.to_string()));
        let enrolment = self.enrolment.refusal().cloned().map_or(Ok(()), Err);
        if self.enrolment.is_over() {
            return enrolment;
        }
        require(self.stop.is_none(), Refusal::Stopping)?;
        require(self.fence.is_none(), Refusal::Fenced)?;
        require(
            !self.knowledge.is_rolled_back(),
            Refusal::RegistryRolledBack,
        )?;
        enrolment?;
        require(
            self.knowledge.confirmed_at.is_some() && self.cx.seat.is_some(),
            Refusal::Registering,
        )?;
        require(
            self.knowledge.hears_registry(&mut self.cx),
            Refusal::NoRegistry,
        )?;

        let secret = self.secret.as_ref().ok_or(Refusal::Registering)?;
        secret.deriver(&self.cx.view.secret)?;
        let ledger = match (&mut self.ledger, &self.opening) {
            (Some(ledger), _) => ledger,
            (None, Opening::Failed(error, _)) => return failed(error),
            (None, _) => return secret.disk_error().map_or(Err(Refusal::Opening), failed),
        };
        ledger.disk_error().map_or(Ok(()), failed)?;

        // † A disk is only a cache: this process must apply a head that it confirmed itself.
        let is_caught_up =
            ledger.height().is_some() && ledger.height() >= self.knowledge.first_height;
        require(
            !self.fetcher.is_data_missing(self.cx.now),
            Refusal::DataMissing,
        )?;
        require(ledger.check_readable(), Refusal::Copying)?;
        require(is_caught_up, Refusal::CatchingUp)?;
        require(
            self.knowledge.sees_majority(&mut self.cx),
            Refusal::NoMajority,
        )?;
        require(self.cx.is_member(), Refusal::CatchingUp)
    }
}
