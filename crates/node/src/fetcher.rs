//! Getting what this node lacks from its peers: the secret, blocks, or pieces of the state.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    crypto::UnsealKey,
    ids::{IncarnationId, Nonce},
    log::Head,
    seats::Seat,
    view::{Slot, SlotState},
};
use kedge_store::{CopyReply, CopyRequest};
use rand::seq::IndexedRandom;

use crate::{
    context::Context,
    ledger::Ledger,
    message::{Answer, Ask, Message},
    secret::Secret,
};

/// A block that the tree is still bringing is not fetched.
const GRACE: Duration = Duration::from_millis(40);
/// After this long, another peer is asked too. The first answer still counts.
const HEDGE: Duration = Duration::from_millis(350);
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(10);
const MAX_PAUSE: Duration = Duration::from_millis(300);
/// Enough to keep a link busy while each piece waits for its source's confirm.
const MAX_PIECES: usize = 8;
/// Refusals in a row after which other regions and joiners are asked too.
const NEAR_TRIES: u32 = 2;
/// In blocks: what a link loses while it is dialled again.
const SHORT_GAP: u64 = 128;
const MISSING_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Fetcher {
    next_id: u64,
    asked: BTreeMap<u64, Asked>,
    /// Newer than the applied state, so they wait for its blocks.
    early_pieces: Vec<(CopyRequest, CopyReply)>,
    /// The tip at which a gap was first seen, and when.
    stuck: Option<(Head, Duration)>,
    /// Who showed this gap, or last sent blocks for it. Those nearer may all lack them, and its link is warm.
    supplier: Option<IncarnationId>,
    failures: u32,
    /// Since when peers have only said that they lack the data.
    lacking_since: Option<Duration>,
    /// For the secret or blocks.
    next_ask: Duration,
    next_piece: Duration,
    next_registry_ask: Duration,
    /// Those who left a question unanswered, and until when they are passed over.
    silent: BTreeMap<IncarnationId, Duration>,
}

pub(crate) struct Asked {
    peer: IncarnationId,
    ask: Ask,
    at: Duration,
}

impl Fetcher {
    pub fn is_data_missing(&self, now: Duration) -> bool {
        self.lacking_since
            .is_some_and(|since| now >= since + MISSING_AFTER)
    }

    /// Whether peers have failed for long enough that the registry should be asked, now.
    pub fn turns_to_registry(&mut self, cx: &mut Context) -> bool {
        let is_overdue = self.stuck.is_some_and(|(_, since)| cx.due(since + HEDGE));
        (self.failures > 0 || is_overdue) && cx.every(&mut self.next_registry_ask, HEDGE)
    }

    /// The parent has sent a block that does not chain, so a message was probably lost on the way.
    pub fn on_gap(&mut self, parent: IncarnationId, missed: u64) {
        // A long way back is a peer's job, since the parent may be the sequencer.
        if self.stuck.is_none() && missed <= SHORT_GAP {
            self.supplier = Some(parent);
        }
    }

    /// Forgets every question, since the answers could belong to another state.
    pub fn reset(&mut self, ledger: &mut Ledger) {
        for asked in std::mem::take(&mut self.asked).into_values() {
            if let Ask::Piece { request, .. } = asked.ask {
                ledger.store.copy_failed(request);
            }
        }
        self.early_pieces
            .drain(..)
            .for_each(|(request, _)| ledger.store.copy_failed(request));
    }

    /// The open question with this id, if it was put to this peer.
    pub fn take_question(&mut self, id: u64, from: IncarnationId) -> Option<Asked> {
        if self.asked.get(&id).is_none_or(|asked| asked.peer != from) {
            return None;
        }
        self.asked.remove(&id)
    }

    /// Returns whether the ledger jumped over blocks.
    pub fn on_answer(
        &mut self,
        asked: Asked,
        answer: Answer,
        secret: &mut Secret,
        unseal_key: &UnsealKey,
        ledger: Option<&mut Ledger>,
        cx: &mut Context,
    ) -> bool {
        let (from, mut jumped) = (asked.peer, false);
        match (asked.ask, answer, ledger) {
            (Ask::Secret { nonce }, Answer::Secret(sealed), _)
                if secret.receive(&sealed, &from, nonce, unseal_key, cx) => {}
            // A peer that is further behind answers with what this node has. Asking it again would never end.
            (Ask::Blocks { tip, .. }, Answer::Blocks { blocks, anchored }, Some(ledger))
                if tip != ledger.tip() || ledger.is_news(&blocks, anchored) =>
            {
                cx.count(|counters| &counters.blocks_fetched, blocks.len() as u64);
                blocks.into_iter().for_each(|block| ledger.add(block));
                ledger.learn(anchored);
                self.supplier = Some(from);
                self.stuck = Some((ledger.tip(), Duration::ZERO));
            }
            (Ask::Blocks { applied, .. }, Answer::CopyFrom(header), Some(ledger)) => {
                jumped = applied == ledger.applied();
                if jumped {
                    tracing::info!(
                        from = applied.height,
                        to = header.height,
                        "copying the state"
                    );
                    self.reset(ledger);
                    ledger.begin_copy(&header);
                }
            }
            (Ask::Piece { request, .. }, Answer::Piece(reply), Some(ledger)) => {
                cx.count(|counters| &counters.pieces_fetched, 1);
                ledger.learn(reply.head());
                let is_empty = reply.is_empty();
                self.early_pieces.push((request, reply));
                // A source that is itself copying must not pass for one that works.
                if is_empty {
                    self.note_lack(cx.now);
                    return false;
                }
            }
            (ask, answer, ledger) => {
                let pause = match answer {
                    Answer::Busy { retry_ms } => Duration::from_millis(retry_ms.into()),
                    _ => self.note_lack(cx.now),
                };
                self.give_up(ask, pause.min(MAX_PAUSE), ledger, cx);
                return false;
            }
        }
        (self.failures, self.lacking_since, self.next_ask) = (0, None, Duration::ZERO);
        jumped
    }

    pub fn advance(&mut self, secret: &Secret, mut ledger: Option<&mut Ledger>, cx: &mut Context) {
        let is_lost = |asked: &Asked, cx: &mut Context| {
            cx.seat_of(&asked.peer).is_none() || cx.due(asked.at + PATIENCE)
        };
        let lost: Vec<_> = self
            .asked
            .extract_if(.., |_, asked| is_lost(asked, cx))
            .collect();
        for (_, asked) in lost {
            self.silent.insert(asked.peer, cx.now + 4 * PATIENCE);
            self.give_up(asked.ask, Duration::ZERO, ledger.as_deref_mut(), cx);
        }
        let Some(ledger) = ledger else {
            if secret.is_wanted() && cx.every(&mut self.next_ask, HEDGE) {
                self.ask(
                    Ask::Secret {
                        nonce: Nonce::random(&mut cx.rng),
                    },
                    cx,
                );
            }
            return;
        };
        self.fetch_blocks(ledger, cx);
        self.fetch_pieces(ledger, cx);
        if !ledger.lacks_anchored() && ledger.store.is_whole() {
            self.lacking_since = None;
            if !ledger.has_gap() {
                self.failures = 0;
            }
        }
    }

    fn fetch_blocks(&mut self, ledger: &Ledger, cx: &mut Context) {
        let (applied, tip) = (ledger.applied(), ledger.tip());
        // An unchecked disk may be ahead of the registry, and a copy would give that up.
        if !ledger.has_gap() || !ledger.is_checked {
            (self.stuck, self.supplier, self.next_ask) = (None, None, Duration::ZERO);
            return;
        }
        let (_, since) = *self.stuck.insert(
            self.stuck
                .filter(|(at, _)| *at == tip)
                .unwrap_or((tip, cx.now)),
        );
        // Each unanswered question doubles the wait, since answers are large and the cause may be load.
        let open = self
            .asked
            .values()
            .filter(|asked| matches!(asked.ask, Ask::Blocks { tip: then, .. } if then == tip))
            .count();
        if (ledger.height().is_none() || cx.due(since + GRACE))
            && cx.every(&mut self.next_ask, HEDGE * (1 << open.min(3)))
        {
            self.ask(Ask::Blocks { applied, tip }, cx);
        }
    }

    fn fetch_pieces(&mut self, ledger: &mut Ledger, cx: &mut Context) {
        let Some(height) = ledger.height() else {
            return;
        };
        for (request, reply) in self
            .early_pieces
            .extract_if(.., |(_, reply)| reply.head().height <= height)
        {
            ledger.store.merge(request, reply);
        }
        while !ledger.store.is_whole()
            && self
                .asked
                .values()
                .filter(|asked| matches!(asked.ask, Ask::Piece { .. }))
                .count()
                + self.early_pieces.len()
                < MAX_PIECES
            && cx.due(self.next_piece)
            && let Some(request) = ledger.store.next_copy_request()
        {
            if let Some(ask) = self.ask(Ask::Piece { height, request }, cx) {
                self.give_up(ask, MAX_PAUSE, Some(ledger), cx);
            }
        }
    }

    /// Returns how long to pause.
    fn note_lack(&mut self, now: Duration) -> Duration {
        self.lacking_since.get_or_insert(now);
        self.failures = self.failures.saturating_add(1);
        PAUSE * self.failures
    }

    fn give_up(&mut self, ask: Ask, pause: Duration, ledger: Option<&mut Ledger>, cx: &Context) {
        match (ask, ledger) {
            (Ask::Piece { request, .. }, Some(ledger)) => {
                ledger.store.copy_failed(request);
                self.next_piece = cx.now + pause;
            }
            _ => self.next_ask = self.next_ask.min(cx.now + pause),
        }
    }

    /// Gives the question back if there is nobody to ask.
    fn ask(&mut self, ask: Ask, cx: &mut Context) -> Option<Ask> {
        let is_for_blocks = matches!(ask, Ask::Blocks { .. });
        let supplier = self.supplier.take_if(|_| is_for_blocks);
        let supplier = supplier.and_then(|peer| Some((cx.seat_of(&peer)?, peer)));
        let Some((seat, peer)) = supplier.or_else(|| self.pick(cx)) else {
            self.lacking_since.get_or_insert(cx.now);
            return Some(ask);
        };
        self.next_id += 1;
        cx.send(
            seat,
            Message::Ask {
                id: self.next_id,
                ask: ask.clone(),
            },
        );
        self.asked.insert(
            self.next_id,
            Asked {
                peer,
                ask,
                at: cx.now,
            },
        );
        None
    }

    /// A random likely holder in this region, and anyone at all once those have failed.
    fn pick(&mut self, cx: &mut Context) -> Option<(Seat, IncarnationId)> {
        self.silent.retain(|_, until| cx.now < *until);
        let overdue =
            |asked: &&Asked| cx.now >= asked.at + HEDGE && !matches!(asked.ask, Ask::Piece { .. });
        let slow: Vec<_> = self
            .asked
            .values()
            .filter(overdue)
            .map(|asked| asked.peer)
            .collect();
        let tries = self.failures + slow.len() as u32;
        let rank = |slot: &Slot, id: &IncarnationId| {
            let holds = slot.state == SlotState::Member
                || (slot.holds_claim && !cx.view.secret.is_anchored());
            let is_silent = self.silent.contains_key(id) || slow.contains(id);
            // Every third try goes anywhere, so that a lone good disk is found at last.
            match (tries < NEAR_TRIES, tries % 3 == 1) {
                (true, _) => (!holds, is_silent, slot.region != cx.region),
                (false, false) => (!holds, is_silent, false),
                (false, true) => (false, false, false),
            }
        };
        let others = cx
            .view
            .incarnations()
            .filter(|(.., process)| process.id != cx.me);
        let mut ranked: Vec<_> = others
            .map(|(seat, slot, process)| (rank(slot, &process.id), seat, process.id))
            .collect();
        let best = ranked.iter().map(|(rank, ..)| *rank).min()?;
        ranked.retain(|(rank, ..)| *rank == best);
        ranked.choose(&mut cx.rng).map(|&(_, seat, id)| (seat, id))
    }
}
