//! Asking for the secret, and for the blocks after this node's tip.

use std::time::Duration;

use kedge_core::{
    ids::{IncarnationId, Nonce},
    log::Head,
};

use super::peers::{HEDGE, Peers};
use crate::{context::Context, join::secret::Secret, message::Ask, write::ledger::Ledger};

/// A block that the tree is still bringing is not fetched.
const GRACE: Duration = Duration::from_millis(40);
/// In blocks: what a link loses while it is dialled again.
pub const SHORT_GAP: u64 = 128;

/// A block also brings its receipts, and can be passed on, which its header alone can't.
const PEERS_FIRST_FOR: Duration = Duration::from_secs(2);

/// So many questions for a few blocks are likelier to have met cuts than a queue.
const LIKELY_CUTS: usize = 5;

#[derive(Default)]
pub(super) struct Fetcher {
    /// The tip at which a gap was first seen, and when.
    stuck: Option<(Head, Duration)>,
    /// The same, but an answer does not make it due.
    waiting: Option<(Head, Duration)>,
    /// Who showed this gap, or last sent blocks for it. Those nearer may all lack them, and its link is warm.
    supplier: Option<IncarnationId>,
    has_asked_supplier: bool,
    next_ask: Duration,
    next_registry_ask: Duration,
}

impl Fetcher {
    pub fn turns_to_registry(&mut self, peers: &Peers, cx: &mut Context) -> bool {
        let is_overdue = self.stuck.is_some_and(|(_, since)| cx.due(since + HEDGE));
        (peers.failures > 0 || is_overdue) && cx.every(&mut self.next_registry_ask, HEDGE)
    }

    pub fn has_waited(&self, now: Duration) -> bool {
        (self.waiting).is_some_and(|(_, since)| now >= since + PEERS_FIRST_FOR)
    }

    pub fn on_gap(&mut self, parent: IncarnationId, missed: u64) {
        // A long way back is a peer's job, since the parent may be the sequencer.
        // It may be the only peer within reach, but it may lack the blocks too, so others get every second turn.
        if (self.stuck.is_none() || !self.has_asked_supplier) && missed <= SHORT_GAP {
            self.supplier = Some(parent);
        }
    }

    pub fn on_blocks(&mut self, from: IncarnationId, tip: Head) {
        (self.supplier, self.stuck) = (Some(from), Some((tip, Duration::ZERO)));
    }

    pub fn ask_by(&mut self, time: Duration) {
        self.next_ask = self.next_ask.min(time);
    }

    pub fn fetch_secret(&mut self, secret: &Secret, peers: &mut Peers, cx: &mut Context) {
        if secret.is_wanted()
            && cx.every(&mut self.next_ask, HEDGE)
            && let Some(peer) = peers.pick(false, cx)
        {
            let nonce = Nonce::random(&mut cx.rng);
            peers.ask(peer, Ask::Secret { nonce }, cx);
        }
    }

    pub fn fetch_blocks(
        &mut self,
        ledger: &Ledger,
        is_checked: bool,
        peers: &mut Peers,
        cx: &mut Context,
    ) {
        let (applied, tip) = (ledger.applied(), ledger.tip());
        // An unchecked disk may be ahead of the registry, and a copy would give that up.
        if !ledger.has_gap() || !is_checked {
            (self.stuck, self.supplier, self.next_ask) = (None, None, Duration::ZERO);
            return self.waiting = None;
        }
        self.waiting = (self.waiting.filter(|(at, _)| *at == tip)).or(Some((tip, cx.now)));
        let stuck = self.stuck.filter(|(at, _)| *at == tip);
        let (_, since) = *self.stuck.insert(stuck.unwrap_or((tip, cx.now)));
        let is_far = ledger.highest_anchored() > Some(tip.height + ledger.store.run_blocks());
        // Each unanswered question doubles the wait, since answers may be large and the cause may be load.
        let is_the_same = |ask: &Ask| matches!(ask, Ask::Blocks { tip: then, .. } if *then == tip);
        let open = peers.asked().filter(|it| is_the_same(&it.ask)).count();
        let doublings = open
            .saturating_sub(if is_far { 0 } else { LIKELY_CUTS })
            .min(3);
        if (ledger.height().is_none() || cx.due(since + GRACE + cx.reordering()))
            && cx.every(&mut self.next_ask, peers.wait(HEDGE * (1 << doublings)))
        {
            let is_silent = |peer| {
                peers
                    .asked()
                    .any(|it| it.peer == peer && is_the_same(&it.ask))
            };
            let supplier = self.supplier.take().filter(|&peer| !is_silent(peer));
            self.has_asked_supplier = supplier.is_some();
            let supplier = supplier.and_then(|peer| Some((cx.seat_of(&peer)?, peer)));
            let supplier = supplier.filter(|it| !peers.is_second_choice(it.0));
            let peer = supplier.or_else(|| peers.pick(is_far, cx));
            // A repeat would only queue behind the first answer, and ahead of the block that must land within a term.
            let is_repeat = lacks_a_tail(ledger, cx) && peers.asked().next().is_some();
            if let Some(peer) = peer.filter(|_| !is_repeat) {
                peers.ask(peer, Ask::Blocks { applied, tip }, cx);
            }
        }
    }
}

/// Whether its gap is a [tail](crate::write::tail), which may be large although none of it is anchored.
pub(super) fn lacks_a_tail(ledger: &Ledger, cx: &Context) -> bool {
    let first = cx.view.branches.on_probation(ledger.applied().height);
    first.is_some() && ledger.has_gap() && !ledger.lacks_anchored()
}
