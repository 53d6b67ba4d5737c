//! The source's side of a copy. It keeps nothing between requests, so any peer can take over.

use bytes::Bytes;
use kedge_core::log::ValueRef;
use parking_lot::RwLockReadGuard;

use super::{
    FAN_OUT, SPLIT_COST,
    messages::{
        Answer, CopyReply, CopyRequest, Given, Question, RECORD_BYTES, Wanted, record_bytes,
    },
    span,
};
use crate::{
    ReadError,
    gap::Lack,
    index::{PackedKey, Summary},
    state::{Shared, State},
    tuning::Room,
};

/// The state, for as long as it is good enough for the request.
type Readable<'a, 's> = &'a dyn Fn() -> Option<RwLockReadGuard<'s, State>>;

pub fn serve(shared: &Shared, request: &CopyRequest) -> Result<CopyReply, ReadError> {
    let mut room = shared.tuning.batch();
    let reply = |state: &State, given, lack: Option<Lack>| CopyReply {
        id: request.id,
        head: state.head,
        floor: state.applied.floor,
        given,
        lack: lack.map(Box::new),
    };
    match &request.wanted {
        Wanted::Ranges(questions) => {
            // It may be mended before the last answer.
            let lack = shared.state.read().lack();
            let takes_any = request.is_covered || request.is_pooling;
            let readable = || Some(shared.state.read()).filter(|it| takes_any || it.is_verified());
            let answer = |question: &Question| match question.above {
                _ if question.start >= question.end || room.is_used_up() => None,
                Some(above) => span::read(shared, &readable, question, above, &mut room),
                None => answer(shared, &readable, question, &mut room),
            };
            let answers = questions.iter().map_while(answer).collect();
            // Blocks may have come in between. The asker will have applied them, and skips their keys.
            let state = readable().ok_or(ReadError::Incomplete)?;
            Ok(reply(
                &state,
                Given::Ranges(answers),
                lack.or_else(|| state.lack()),
            ))
        }
        Wanted::Values(wanted) => {
            let read = |(key, value): &(PackedKey, ValueRef)| {
                (room.take(1, value.len as usize)).then(|| shared.read_current(key, *value))
            };
            let values = wanted.iter().map_while(read).collect();
            // Taken last, so that the floor covers every value.
            Ok(reply(&shared.state.read(), Given::Values(values), None))
        }
        Wanted::HasEveryRecord => {
            let state = shared.state.read();
            Ok(reply(&state, Given::HasEveryRecord(state.is_exact()), None))
        }
    }
}

/// Cuts a range into parts, or leaves it as one. No block waits for more than one stride of the walk.
fn split(shared: &Shared, readable: Readable, start: &[u8], end: &[u8]) -> Option<Vec<Summary>> {
    let (mut pieces, mut from) = (Vec::new(), start.to_vec());
    while from != end {
        let index = &readable()?.index;
        let to = index.stride(&from, end, shared.tuning.batch_items);
        let cut = index.split(&from, &to, FAN_OUT);
        pieces.extend(cut.unwrap_or_else(|| vec![index.summarize(&from, &to)]));
        from = to;
    }
    let parts = pieces.chunks(pieces.len().div_ceil(FAN_OUT));
    parts
        .map(|part| part.iter().cloned().reduce(Summary::and))
        .collect()
}

fn answer(
    shared: &Shared,
    readable: Readable,
    question: &Question,
    room: &mut Room,
) -> Option<Answer> {
    let Question {
        start, end, list, ..
    } = question;
    if !list && let parts @ [_, _, ..] = &split(shared, readable, start, end)?[..] {
        room.take(
            SPLIT_COST,
            parts.iter().map(|part| part.end.len() + RECORD_BYTES).sum(),
        );
        return Some(Answer::Parts(parts.to_vec()));
    }
    let (mut records, mut listed_to) = (Vec::new(), end.clone());
    readable()?.index.scan(start, |key, entry| {
        if key >= end.as_slice() {
            return false;
        }
        if !room.take(1, record_bytes(key, &entry)) {
            listed_to = key.to_vec();
            return false;
        }
        records.push(entry.record(key));
        true
    });
    room.take(1, listed_to.len());
    Some(Answer::Records {
        records,
        end: listed_to,
    })
}

impl Summary {
    /// With the one that follows it.
    pub(super) fn and(mut self, next: Self) -> Self {
        self.digest ^= next.digest;
        Self {
            count: self.count + next.count,
            end: next.end,
            ..self
        }
    }
}

impl Shared {
    /// Reads a value from where it is now, if the key still has it.
    pub(super) fn read_current(&self, key: &[u8], value: ValueRef) -> Option<Bytes> {
        let state = self.state.read();
        let located = state.locate(state.index.get(key)?.placed(value)?);
        drop(state);
        self.read(key, &located)
    }
}
