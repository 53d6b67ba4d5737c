//! When peers refuse to copy from because each has lost records too, their records are pooled.

use std::time::Duration;

use kedge_core::{ids::IncarnationId, seats::Seat, view::SlotState};
use kedge_store::{CopyReply, CopyRequest, Pool};
use rand::seq::IteratorRandom;

use super::peers::{Asked, MAX_PAUSE, Peers};
use crate::{context::Context, message::Ask, write::ledger::Ledger};

/// Refusals in a row, of which one says little.
const AFTER_FAILURES: u32 = 2;
/// Two nearly always have all that is lost. Each further one can double the kinds of doubt.
const MAX_PEERS: usize = 4;
const MAX_OPEN: usize = 6;

#[derive(Default)]
pub(super) struct Pooling {
    attempt: Option<Attempt>,
    /// Doubles with each attempt that fails, since the records may be lost for good.
    pause: Duration,
    retry_at: Duration,
}

struct Attempt {
    pool: Pool,
    /// Those yet to be asked.
    others: Vec<(Seat, IncarnationId)>,
    present: Option<(Seat, IncarnationId)>,
}

impl Pooling {
    pub fn advance(&mut self, ledger: &mut Ledger, peers: &mut Peers, cx: &mut Context) {
        let may_pool = cx.is_member();
        let height = (ledger.height()).filter(|_| may_pool && !ledger.store.has_all_records());
        let Some(height) = height else {
            return *self = Self::default();
        };
        // While blocks are made, their sequencer has all the records.
        if (self
            .attempt
            .take_if(|it| it.pool.head() != ledger.applied()))
        .is_some()
        {
            self.rest(cx.now);
        }
        let mut open = peers.asked().filter(|it| is_pooling(it)).count();
        if self.attempt.is_none()
            && open == 0
            && peers.failures >= AFTER_FAILURES
            && cx.due(self.retry_at)
        {
            self.attempt = Some(Attempt::new(ledger, cx));
        }
        while let Some(attempt) = &mut self.attempt
            && open < MAX_OPEN
        {
            if let Some(peer) = attempt.present
                && let Some(request) = attempt.pool.next_request(&ledger.store)
            {
                peers.ask(peer, Ask::Piece { height, request }, cx);
                open += 1;
            } else if open > 0 {
                return;
            } else if attempt.present.is_some() && ledger.store.mend(&attempt.pool) {
                tracing::warn!("no peer had all the records, so they were pooled: check the disks");
                self.attempt = None;
            } else if let Some(next) = attempt.others.pop() {
                attempt.present = Some(next);
                attempt.pool.turn_to_next_peer();
            } else {
                self.attempt = None;
                self.rest(cx.now);
            }
        }
    }

    /// `None` if the peer has refused, or is silent.
    pub fn on_reply(&mut self, request: CopyRequest, reply: Option<CopyReply>, ledger: &Ledger) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.present.is_some())
            && !reply.is_some_and(|reply| attempt.pool.take(&ledger.store, request, reply))
        {
            attempt.present = None;
        }
    }

    pub fn has_failed(&self) -> bool {
        !self.pause.is_zero()
    }

    fn rest(&mut self, now: Duration) {
        self.pause = (2 * self.pause).clamp(MAX_PAUSE, 16 * MAX_PAUSE);
        self.retry_at = now + self.pause;
    }
}

impl Attempt {
    fn new(ledger: &Ledger, cx: &mut Context) -> Self {
        let members = (cx.view.incarnations())
            .filter(|(_, slot, process)| slot.state == SlotState::Member && process.id != cx.me)
            .map(|(seat, _, process)| (seat, process.id));
        Self {
            pool: Pool::new(&ledger.store),
            others: members.sample(&mut cx.rng, MAX_PEERS),
            present: None,
        }
    }
}

fn is_pooling(asked: &Asked) -> bool {
    matches!(&asked.ask, Ask::Piece { request, .. } if request.is_pooling())
}
