//! Answering peers that lack the secret, blocks or state.
//!
//! † Each answer waits for a confirm that started after its question, and goes only to a process in
//! the view of that confirm. So a revoked node gets nothing, whatever this host does to time.

use std::{collections::VecDeque, time::Duration};

use kedge_core::{ids::IncarnationId, log::Head};

use super::{
    blocks::Reading,
    fetcher::SHORT_GAP,
    peers::LARGE_ANSWER_BYTES,
    task::{Lookup, Question, Task},
};
use crate::{
    context::Context,
    job::Work,
    join::secret::Secret,
    message::{ANSWER_BYTES, Answer, Ask, Message, RUN_BYTES},
    serve::rounds::Rounds,
    write::ledger::Ledger,
};

/// Small questions that wait for a confirm, and bulk ones that wait for that or their turn. More get [`Answer::Busy`].
const MAX_SMALL: usize = 48;
const MAX_BULK: usize = 256;
/// Bulk answers that are being read. This bounds what a crowd takes of the cores that serve clients.
const MAX_READING: usize = 2;
const BUSY: Answer = Answer::Busy { retry_ms: 50 };
const PATIENCE: Duration = Duration::from_secs(3);

/// An asker that is far behind needs only enough to size its runs by.
const SAMPLE_BYTES: usize = 128 << 10;

/// A new node copies, so that it stores new blocks from the start and holds up no anchor.
const MAX_BLOCKS_FOR_NEW: u64 = 64;

#[derive(Default)]
pub(super) struct Source {
    small: VecDeque<Waiting>,
    bulk: VecDeque<Waiting>,
    reading: usize,
}

struct Waiting {
    question: Question,
    ask: Ask,
    round: u64,
    deadline: Duration,
}

impl Source {
    pub fn on_ask(
        &mut self,
        (asker, id): (IncarnationId, u64),
        mut ask: Ask,
        ledger: Option<&Ledger>,
        rounds: &mut Rounds,
        cx: &mut Context,
    ) {
        let is_bulk = ask.budget() > 0;
        let question = Question { asker, id, is_bulk };
        let (queue, limit) = match is_bulk {
            true => (&mut self.bulk, MAX_BULK),
            false => (&mut self.small, MAX_SMALL),
        };
        // A refusal gives nothing away, so it need not wait for a confirm.
        if surely_lacks(&mut ask, ledger) {
            return question.answer(Answer::Lacking, cx);
        }
        if queue.len() >= limit {
            return question.answer(BUSY, cx);
        }
        queue.push_back(Waiting {
            question,
            ask,
            round: rounds.want(),
            deadline: cx.now + PATIENCE,
        });
    }

    pub fn on_read(&mut self, question: Question, answer: Answer, cx: &mut Context) {
        self.reading -= usize::from(question.is_bulk);
        question.answer(answer, cx);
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
        while let Some(Waiting {
            question,
            ask,
            round,
            deadline,
        }) = self.next(rounds, cx)
        {
            let view = cx.view.clone();
            let seat = cx.seat_of(&question.asker);
            let Some(process) = seat.and_then(|seat| view.incarnation(seat)) else {
                continue;
            };
            let lookup = match (ask, ledger) {
                _ if !rounds.is_answered(round) => Err(Some(BUSY)),
                _ if question.is_bulk && cx.now >= deadline => Err(Some(BUSY)),
                (Ask::Secret { nonce }, _) => {
                    Err(secret.seal_for(process, nonce, cx).map(Answer::Secret))
                }
                (Ask::Blocks { applied, tip }, Some(ledger)) => {
                    let mut reading = Reading::new(ledger, head, [applied, tip]);
                    // A tail goes in small parts, so that answers which come too late waste little of a narrow link.
                    if cx.view.branches.on_probation(head).is_some() && applied.height == head {
                        reading.bytes = LARGE_ANSWER_BYTES;
                    }
                    match reading.needs_disk() {
                        true => Ok(Lookup::Blocks(Box::new(reading))),
                        false => Err(reading.answer()),
                    }
                }
                (Ask::Run { first, last }, Some(ledger)) => {
                    Ok(Lookup::Run(ledger.store.run(first, last, RUN_BYTES)))
                }
                (
                    Ask::Piece {
                        height,
                        mut request,
                    },
                    Some(ledger),
                ) if ledger.height() >= Some(height) => {
                    ledger.store.can_serve(&mut request);
                    Ok(Lookup::Piece(ledger.store.reader(), request))
                }
                _ => Err(None),
            };
            match lookup {
                Ok(lookup) => {
                    self.reading += usize::from(question.is_bulk);
                    cx.start(Work::CatchUp(Task::Answer(question, lookup)));
                }
                Err(answer) => question.answer(answer.unwrap_or(Answer::Lacking), cx),
            }
        }
    }

    /// A question whose turn has come, or whose time is up.
    fn next(&mut self, rounds: &Rounds, cx: &mut Context) -> Option<Waiting> {
        let may_read = self.reading < MAX_READING;
        let mut is_due = |it: &mut Waiting, may_go: bool| {
            (may_go && rounds.is_answered(it.round)) || cx.due(it.deadline)
        };
        let small = self.small.pop_front_if(|it| is_due(it, true));
        small.or_else(|| self.bulk.pop_front_if(|it| is_due(it, may_read)))
    }
}

impl Reading {
    /// `confirmed` is the height of the newest confirmed head.
    fn new(ledger: &Ledger, confirmed: u64, [applied, tip]: [Head; 2]) -> Self {
        let own = ledger.applied().height;
        let is_far = own > tip.height.saturating_add(ledger.store.run_blocks() / 2);
        let bytes = if is_far { SAMPLE_BYTES } else { ANSWER_BYTES };
        let run = |start: Head| {
            let first = start.height.saturating_add(1);
            (start, ledger.store.run(first, u64::MAX, bytes))
        };
        let mut starts = vec![tip, applied];
        starts.dedup();
        starts.retain(|start| applied.height > 0 || own <= start.height + MAX_BLOCKS_FOR_NEW);
        // † The asker would give up a whole state, perhaps the last, for one that may never be.
        let has_state = !ledger.store.is_copying() || tip.height == 0;
        Self {
            starts: starts.into_iter().map(run).collect(),
            own: ledger.store.applied().clone(),
            own_tip: ledger.tip(),
            unapplied: ledger.chain_to(ledger.tip()),
            asker_height: applied.height,
            bytes,
            // A state ahead of a confirmed head is one that a recovery gave up.
            may_copy: has_state && (own >= confirmed || own > applied.height),
        }
    }
}

impl Question {
    fn answer(self, answer: Answer, cx: &mut Context) {
        cx.send_to(
            &self.asker,
            Message::Answer {
                id: self.id,
                answer,
            },
        );
    }
}

/// Whether no confirm would change the answer, because this node is far behind or copying itself.
fn surely_lacks(ask: &mut Ask, ledger: Option<&Ledger>) -> bool {
    let Some(ledger) = ledger else {
        return !matches!(ask, Ask::Secret { .. });
    };
    let own = ledger.applied().height;
    match ask {
        Ask::Secret { .. } => false,
        Ask::Blocks { tip, .. } => {
            ledger.tip().height <= tip.height && ledger.highest_anchored() > Some(own + SHORT_GAP)
        }
        Ask::Run { first, .. } => *first > own + SHORT_GAP,
        Ask::Piece { height, request } => {
            *height > own + SHORT_GAP || !ledger.store.can_serve(request)
        }
    }
}
