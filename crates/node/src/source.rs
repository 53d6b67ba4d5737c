//! Answering peers that lack the secret, blocks or state.
//!
//! † Each answer waits for a confirm that started after its question, and goes only to a process in
//! the view of that confirm. So a revoked node gets nothing, whatever this host does to time.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    log::{Block, Head},
};
use kedge_store::{CopyReply, ReadError};

use crate::{
    context::Context,
    job::Work,
    ledger::Ledger,
    message::{ANSWER_BYTES, Answer, Ask, Message},
    rounds::Rounds,
    secret::Secret,
};

/// Questions that wait for a confirm. More get [`Answer::Busy`].
const MAX_WAITING: usize = 48;
/// Pieces that wait or are being read: at most 64 MB, and little of the disk's time.
const MAX_PIECES: usize = 16;
const RETRY_MS: u16 = 50;
const PATIENCE: Duration = Duration::from_secs(3);
const MAX_BLOCKS: usize = 1024;
/// Further behind than this, comparing buckets is less work than replaying.
const MAX_REPLAY: u64 = 16 * MAX_BLOCKS as u64;

#[derive(Default)]
pub(crate) struct Source {
    waiting: VecDeque<Question>,
    reading: usize,
}

struct Question {
    asker: IncarnationId,
    id: u64,
    ask: Ask,
    round: u64,
    deadline: Duration,
}

impl Source {
    pub fn on_ask(
        &mut self,
        asker: IncarnationId,
        id: u64,
        ask: Ask,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        let is_piece = |ask: &Ask| matches!(ask, Ask::Piece { .. });
        let pieces = self.reading
            + self
                .waiting
                .iter()
                .filter(|question| is_piece(&question.ask))
                .count();
        if self.waiting.len() >= MAX_WAITING || (is_piece(&ask) && pieces >= MAX_PIECES) {
            return cx.send_to(
                &asker,
                Message::Answer {
                    id,
                    answer: Answer::Busy { retry_ms: RETRY_MS },
                },
            );
        }
        self.waiting.push_back(Question {
            asker,
            id,
            ask,
            round: rounds.want(),
            deadline: cx.now + PATIENCE,
        });
    }

    pub fn on_piece(
        &mut self,
        asker: IncarnationId,
        id: u64,
        result: Result<CopyReply, ReadError>,
        cx: &mut Context,
    ) {
        self.reading -= 1;
        cx.send_to(
            &asker,
            Message::Answer {
                id,
                answer: result.map_or(Answer::Lacking, Answer::Piece),
            },
        );
    }

    /// `head` is the height of the newest confirmed head.
    pub fn advance(
        &mut self,
        rounds: &Rounds,
        head: u64,
        secret: &Secret,
        ledger: Option<&Ledger>,
        cx: &mut Context,
    ) {
        let ledger = ledger.filter(|ledger| ledger.height().is_some());
        while let Some(question) = self.waiting.pop_front_if(|question| {
            rounds.is_answered(question.round) || cx.due(question.deadline)
        }) {
            let Question {
                asker,
                id,
                ask,
                round,
                ..
            } = question;
            let view = cx.view.clone();
            let Some(process) = cx.seat_of(&asker).and_then(|seat| view.incarnation(seat)) else {
                continue;
            };
            let answer = match (ask, ledger) {
                _ if !rounds.is_answered(round) => Some(Answer::Busy { retry_ms: RETRY_MS }),
                (Ask::Secret { nonce }, _) => {
                    secret.seal_for(process, nonce, cx).map(Answer::Secret)
                }
                (Ask::Blocks { applied, tip }, Some(ledger)) => blocks(ledger, head, applied, tip),
                (Ask::Piece { height, request }, Some(ledger))
                    if ledger.height() >= Some(height) =>
                {
                    self.reading += 1;
                    cx.start(Work::Piece {
                        reader: ledger.store.reader(),
                        request,
                        asker,
                        id,
                    });
                    continue;
                }
                _ => None,
            };
            cx.send_to(
                &asker,
                Message::Answer {
                    id,
                    answer: answer.unwrap_or(Answer::Lacking),
                },
            );
        }
    }
}

fn blocks(ledger: &Ledger, confirmed: u64, applied: Head, tip: Head) -> Option<Answer> {
    let own = ledger.applied();
    let unapplied = ledger.chain_to(ledger.tip());
    let block_at = |height: u64| match height.checked_sub(own.height + 1) {
        Some(index) => unapplied.get(usize::try_from(index).ok()?).cloned(),
        None => ledger.store.applied_block(height),
    };
    let is_on_chain = |head: &Head| {
        *head == ledger.tip()
            || block_at(head.height.saturating_add(1))
                .is_some_and(|next| next.header().parent == head.hash)
    };
    // A new node copies, so that it stores new blocks from the start and holds up no anchor.
    let limit = if applied.height == 0 {
        MAX_BLOCKS as u64 / 16
    } else {
        MAX_REPLAY
    };
    let Some(start) = [tip, applied]
        .into_iter()
        .find(is_on_chain)
        .filter(|start| own.height <= start.height + limit)
    else {
        // A state ahead of a confirmed head is one that a recovery gave up.
        let is_behind = own.height < confirmed && own.height <= applied.height;
        return (!is_behind).then(|| Answer::CopyFrom(ledger.store.applied().clone()));
    };
    let mut bytes = 0;
    let has_room = |block: &Block| {
        let before = bytes;
        bytes += block.bytes().len();
        before < ANSWER_BYTES
    };
    let blocks: Vec<_> = (start.height + 1..)
        .map_while(block_at)
        .take(MAX_BLOCKS)
        .take_while(has_room)
        .collect();
    let last = blocks.last().map_or(start, Block::head);
    let anchored = if last.height < own.height { last } else { own };
    (!blocks.is_empty() || anchored.height > applied.height)
        .then_some(Answer::Blocks { blocks, anchored })
}
