//! Asking for the pieces of the state that the store wants, and taking them in.

use std::time::Duration;

use kedge_core::{ids::IncarnationId, seats::Seat};
use kedge_store::{CopyReply, CopyRequest, Unpacked};
use rand::seq::IteratorRandom;

use super::{
    peers::{MAX_PAUSE, Peers},
    task::Task,
};
use crate::{
    context::Context,
    job::Work,
    message::{Ask, PIECE_BYTES},
    write::ledger::Ledger,
};

/// Each fills a segment of its own.
const MAX_UNPACKING: usize = 6;

const BACKLOG: usize = 2;
/// Between questions for values that are written off. A disk that has them may come back.
const LOST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Pieces {
    /// Newer than the applied state, so they wait for its blocks.
    early: Vec<(CopyRequest, CopyReply)>,
    unpacking: usize,
    /// Waits for a peer with room.
    unsent: Option<CopyRequest>,
    /// After the disk has failed, or a question for lost values.
    resume_at: Duration,
    /// With whom the present pass compares a lost app's records.
    partner: Option<(Seat, IncarnationId)>,
}

impl Pieces {
    pub fn reset(&mut self, ledger: &mut Ledger) {
        let early = self.early.drain(..).map(|(request, _)| request);
        (early.chain(self.unsent.take())).for_each(|request| ledger.store.copy_failed(request));
    }

    /// Whether its own copy is short of cores or disk, rather than of answers.
    pub fn is_backlogged(&self) -> bool {
        self.unpacking >= BACKLOG
    }

    pub fn on_piece(&mut self, request: CopyRequest, reply: CopyReply, ledger: &mut Ledger) {
        ledger.learn(reply.head());
        if !reply.is_empty() && ledger.store.has_lost_values() {
            self.resume_at = Duration::ZERO;
        }
        self.early.push((request, reply));
    }

    pub fn on_unpacked(&mut self, unpacked: Unpacked, ledger: &mut Ledger, now: Duration) {
        self.unpacking -= 1;
        if !ledger.store.merge_unpacked(unpacked) {
            self.resume_at = now + MAX_PAUSE;
        }
    }

    pub fn on_failed(&mut self, request: CopyRequest, ledger: &mut Ledger, retry_at: Duration) {
        if self.partner.take().is_some() {
            self.resume_at = retry_at;
        }
        ledger.store.copy_failed(request);
    }

    /// Any one node may have them, however far, and those that lack them too answer all the same.
    fn partner_for(
        &mut self,
        request: &CopyRequest,
        cx: &mut Context,
    ) -> Option<(Seat, IncarnationId)> {
        if self.partner.is_none() || request.begins_a_pass() {
            let others = cx.view.incarnations().filter(|(.., it)| it.id != cx.me);
            self.partner = others
                .map(|(seat, _, it)| (seat, it.id))
                .choose(&mut cx.rng);
        }
        self.partner
    }

    pub fn advance(&mut self, ledger: &mut Ledger, peers: &mut Peers, cx: &mut Context) {
        let Some(height) = ledger.height() else {
            return;
        };
        let store = &mut ledger.store;
        while self.unpacking < MAX_UNPACKING
            && let Some(at) =
                (self.early.iter()).position(|(_, it)| store.can_take(it.head().height))
        {
            let (request, reply) = self.early.remove(at);
            let job = Box::new(store.unpack(request, reply));
            cx.start(Work::CatchUp(Task::Unpack(job)));
            self.unpacking += 1;
        }
        while (!store.is_whole() || store.has_losses())
            && peers.has_room((self.early.len() + self.unpacking) * PIECE_BYTES)
            && cx.due(self.resume_at)
            && let Some(request) = self.unsent.take().or_else(|| store.next_copy_request())
        {
            let is_for_lost_app = store.lost_app().is_some() && request.is_for_records();
            let partner = is_for_lost_app
                .then(|| self.partner_for(&request, cx))
                .flatten();
            let Some(peer) = partner.or_else(|| peers.pick_for_bulk(request.is_for_spans(), cx))
            else {
                self.unsent = Some(request);
                return;
            };
            peers.ask(peer, Ask::Piece { height, request }, cx);
            if store.has_lost_values() {
                self.resume_at = cx.now + LOST_PAUSE;
            }
        }
    }
}
