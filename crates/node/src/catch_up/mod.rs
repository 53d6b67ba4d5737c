//! Catch-up: getting what this node lacks from its peers, and giving them what they lack.
//!
//! | A node lacks | It asks for | In |
//! |---|---|---|
//! | The secret | A sealed copy | `fetcher` |
//! | A few blocks | The blocks after its tip | `fetcher` |
//! | Many blocks that peers still have | Runs of heights, from many peers at once | `replay` |
//! | More than that, or all, or damaged values | Pieces of the state, which the store chooses | `pieces` |
//! | Records, and so does every peer | How theirs differ | `pooling` |
//! | Values, or one app's records even then, and so does every peer | Each member's word that it lacks them | `losses` |
//!
//! `peers` picks whom to ask, and holds the one budget of bytes. `source` and `blocks` answer.
//! Whatever reads the disk, or goes through a large answer, is a [`Task`] for another thread.

mod blocks;
mod fetcher;
mod losses;
mod peers;
mod pieces;
mod pooling;
mod replay;
mod source;
mod task;

use std::{ops::Range, time::Duration};

use fetcher::Fetcher;
use kedge_core::{
    crypto::UnsealKey, ids::IncarnationId, log::Block, seats::Seats, session::Stamp,
    view::SlotState,
};
use losses::Losses;
use peers::{Asked, Peers};
use pieces::Pieces;
use pooling::Pooling;
use replay::Replay;
use source::Source;

use crate::{
    context::Context,
    join::secret::Secret,
    message::{Answer, Ask, Message},
    serve::rounds::Rounds,
    write::ledger::Ledger,
};

pub(crate) use task::{Outcome, Task};

#[derive(Default)]
pub(crate) struct CatchUp {
    peers: Peers,
    fetcher: Fetcher,
    replay: Option<Replay>,
    pieces: Pieces,
    pooling: Pooling,
    losses: Losses,
    /// The heights of the carried blocks that the store has last been refilled from.
    refilled: Range<u64>,
    source: Source,
}

/// What a node has, to fill up and to answer from.
pub(crate) struct Holdings<'a> {
    pub secret: &'a mut Secret,
    pub ledger: Option<&'a mut Ledger>,
    /// Whether the registry was found not behind the ledger.
    pub is_checked: bool,
}

impl CatchUp {
    pub fn is_data_missing(&self, now: Duration) -> bool {
        self.peers.is_data_missing(now)
    }

    /// Takes what the store lacks from blocks that the registry carries, once peers have failed.
    pub fn refill(&mut self, blocks: &[Block], ledger: &mut Ledger, now: Duration) {
        if self.is_data_missing(now) {
            let height = ledger.applied().height;
            self.refilled = height + 1 - ledger.store.refill(blocks)..height + 1;
        }
    }

    /// Whether peers have failed for long enough that the registry should be asked, now.
    pub fn turns_to_registry(&mut self, cx: &mut Context) -> bool {
        self.fetcher.turns_to_registry(&self.peers, cx)
    }

    /// Whether peers have had their time to give the next block.
    pub fn have_peers_failed(&self, now: Duration) -> bool {
        self.fetcher.has_waited(now)
    }

    /// The parent has sent a block that does not chain, so a message was probably lost on the way.
    pub fn on_gap(&mut self, parent: IncarnationId, missed: u64) {
        self.fetcher.on_gap(parent, missed);
    }

    /// Forgets every question, since the answers could belong to another state.
    pub fn reset(&mut self, ledger: &mut Ledger) {
        for asked in self.peers.take_all() {
            if let Ask::Piece { request, .. } = asked.ask {
                ledger.store.copy_failed(request);
            }
        }
        self.pieces.reset(ledger);
        (self.replay, self.pooling, self.losses, self.refilled) = Default::default();
    }

    pub fn on_ask(
        &mut self,
        from: (IncarnationId, u64),
        ask: Ask,
        ledger: Option<&Ledger>,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        let is_swamped = self.pieces.is_backlogged() && !cx.is_member();
        if is_swamped && ask.budget() > 0 {
            let ((asker, id), answer) = (from, Answer::Lacking);
            return cx.send_to(&asker, Message::Answer { id, answer });
        }
        self.source.on_ask(from, ask, ledger, rounds, cx);
    }

    /// Returns whether the ledger jumped over blocks.
    pub fn on_answer(
        &mut self,
        (from, id): (IncarnationId, u64),
        answer: Answer,
        Holdings { secret, ledger, .. }: Holdings,
        unseal_key: &UnsealKey,
        cx: &mut Context,
    ) -> bool {
        self.peers.time_answer(id, from, answer.weight(), cx.now);
        let Some(Asked { ask, .. }) = self.peers.take(id, from, cx.now) else {
            return false;
        };
        let mut jumped = false;
        let tip_before = ledger.as_deref().map(Ledger::tip);
        // On a slow link, the repeats of a question are answered long after it.
        let mut is_repeat = false;
        match (ask, answer, ledger) {
            (Ask::Secret { nonce }, Answer::Secret(sealed), _)
                if secret.receive(&sealed, &from, nonce, unseal_key, cx) => {}
            // A peer that is further behind answers with what this node has. Asking it again would never end.
            (Ask::Blocks { tip, .. }, Answer::Blocks { blocks, anchored }, Some(ledger))
                if tip != ledger.tip() || ledger.is_news(&blocks, anchored) =>
            {
                cx.count(|counters| &counters.blocks_fetched, blocks.len() as u64);
                if self.replay.is_none() {
                    self.replay = Replay::after(&blocks, anchored, ledger, cx);
                }
                blocks.into_iter().for_each(|block| ledger.add(block));
                ledger.learn(anchored);
                is_repeat = Some(tip) != tip_before && Some(ledger.tip()) == tip_before;
                self.fetcher.on_blocks(from, ledger.tip());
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
            (Ask::Run { first, .. }, Answer::Run(blocks), _) => {
                cx.count(|counters| &counters.blocks_fetched, blocks.len() as u64);
                if let Some(replay) = &mut self.replay {
                    replay.on_run(first, blocks);
                }
            }
            (Ask::Piece { request, .. }, answer, _) if request.is_inquest() => {
                let reply = match &answer {
                    Answer::Piece(reply) => Some(reply),
                    _ => None,
                };
                self.losses.on_reply(from, reply);
                return false;
            }
            (Ask::Piece { request, .. }, answer, Some(ledger)) if request.is_pooling() => {
                let reply = match answer {
                    Answer::Piece(reply) => Some(reply),
                    _ => None,
                };
                self.pooling.on_reply(request, reply, ledger);
                return false;
            }
            (Ask::Piece { request, .. }, Answer::Piece(reply), Some(ledger)) => {
                cx.count(|counters| &counters.pieces_fetched, 1);
                // A source that is itself copying must not pass for one that works.
                let is_empty = reply.is_empty();
                self.pieces.on_piece(request, reply, ledger);
                if is_empty {
                    self.peers.on_lack(from, false, cx.now);
                    return false;
                }
            }
            (ask, answer, ledger) => {
                let pause = match answer {
                    Answer::Busy { retry_ms } => self.peers.on_busy(from, retry_ms, cx.now),
                    _ if ask.budget() > 0 && is_joiner(&from, cx) => {
                        self.peers.on_miss(from, cx.now)
                    }
                    _ => {
                        let is_of_blocks = matches!(ask, Ask::Blocks { .. } | Ask::Run { .. });
                        self.peers.on_lack(from, is_of_blocks, cx.now)
                    }
                };
                self.give_up(ask, cx.now + pause, ledger);
                return false;
            }
        }
        self.peers.on_success(from);
        if !is_repeat {
            self.fetcher.ask_by(Duration::ZERO);
        }
        jumped
    }

    pub fn on_done(&mut self, outcome: Outcome, ledger: Option<&mut Ledger>, cx: &mut Context) {
        match (outcome, ledger) {
            (Outcome::Answer(question, answer), _) => self.source.on_read(question, answer, cx),
            (Outcome::Unpacked(unpacked), Some(ledger)) => {
                self.pieces.on_unpacked(*unpacked, ledger, cx.now)
            }
            (Outcome::Unpacked(_), None) => {}
        }
    }

    /// `stamp` is the registry's newest, and `prompt` who lately stored blocks in time.
    pub fn advance(
        &mut self,
        Holdings {
            secret,
            mut ledger,
            is_checked,
        }: Holdings,
        (stamp, prompt): (&Stamp, &Seats),
        rounds: &Rounds,
        cx: &mut Context,
    ) {
        (self.source).advance(rounds, stamp.head.height, secret, ledger.as_deref(), cx);
        self.peers.follow(stamp, cx);
        for asked in self.peers.advance(prompt, cx) {
            if losses::is_inquest(&asked.ask) {
                self.losses.on_reply(asked.peer, None);
                continue;
            }
            self.give_up(asked.ask, cx.now, ledger.as_deref_mut());
        }
        let Some(ledger) = ledger else {
            return self.fetcher.fetch_secret(secret, &mut self.peers, cx);
        };
        (self.replay).take_if(|replay| !replay.advance(ledger, &mut self.peers, cx));
        // Blocks that the disk can't take would be dropped, and asked for again at once.
        let takes_blocks = ledger.disk_error().is_none() && ledger.store.has_room();
        self.replay.take_if(|_| ledger.disk_error().is_some());
        if takes_blocks && (self.replay.as_ref()).is_none_or(|it| it.is_stalled(&self.peers, cx)) {
            self.fetcher
                .fetch_blocks(ledger, is_checked, &mut self.peers, cx);
        }
        self.pooling.advance(ledger, &mut self.peers, cx);
        let spent = match self.refilled.contains(&(stamp.stored + 1)) {
            true => self.refilled.end - 1,
            false => stamp.stored,
        };
        let has_pooled = self.pooling.has_failed();
        self.losses
            .advance(ledger, (spent, has_pooled), &mut self.peers, cx);
        self.pieces.advance(ledger, &mut self.peers, cx);
        if !ledger.lacks_anchored() && !fetcher::lacks_a_tail(ledger, cx) {
            match ledger.store.is_whole() {
                true => self.peers.on_sated(ledger.has_gap()),
                false => self.peers.on_level(),
            }
        }
    }

    fn give_up(&mut self, ask: Ask, retry_at: Duration, ledger: Option<&mut Ledger>) {
        match (ask, ledger) {
            (Ask::Piece { request, .. }, Some(ledger)) if request.is_pooling() => {
                self.pooling.on_reply(request, None, ledger)
            }
            (Ask::Piece { request, .. }, Some(ledger)) => {
                self.pieces.on_failed(request, ledger, retry_at)
            }
            (Ask::Run { .. }, _) => {}
            _ => self.fetcher.ask_by(retry_at),
        }
    }
}

fn is_joiner(peer: &IncarnationId, cx: &Context) -> bool {
    (cx.seat_of(peer)).is_some_and(|seat| cx.view.slots[&seat].state != SlotState::Member)
}
