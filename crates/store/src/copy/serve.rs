//! The source's side of a copy. It keeps nothing between requests, so any peer can take over.

use bytes::Bytes;
use kedge_core::log::ValueRef;
use parking_lot::RwLockReadGuard;

use super::{
    FAN_OUT, SPLIT_COST,
    messages::{Answer, CopyReply, CopyRequest, Given, Question, Wanted},
    span,
};
use crate::{
    ReadError,
    index::PackedKey,
    state::{Shared, State},
    tuning::Room,
};

/// A record's bytes on the wire for each two revisions, roughly, but for its key.
pub(super) const RECORD_BYTES: usize = 80;

pub fn serve(shared: &Shared, request: &CopyRequest) -> Result<CopyReply, ReadError> {
    let mut room = shared.tuning.batch();
    let reply = |state: &State, given| CopyReply {
        id: request.id,
        head: state.head,
        floor: state.applied.floor,
        given,
    };
    match &request.wanted {
        Wanted::Ranges(questions) => {
            let answer = |question: &Question| match question.above {
                _ if question.start >= question.end || room.is_used_up() => None,
                Some(above) => span::read(shared, question, above, &mut room).map(Answer::Span),
                None => Some(answer(&*verified(shared)?, question, &mut room)),
            };
            let answers = questions.iter().map_while(answer).collect();
            // Blocks may have come in between. The asker will have applied them, and skips their keys.
            let state = verified(shared).ok_or(ReadError::Incomplete)?;
            Ok(reply(&state, Given::Ranges(answers)))
        }
        Wanted::Values(wanted) => {
            let read = |(key, value): &(PackedKey, ValueRef)| {
                (room.take(1, value.len as usize)).then(|| shared.read_current(key, *value))
            };
            let values = wanted.iter().map_while(read).collect();
            // Taken last, so that the floor covers every value.
            Ok(reply(&shared.state.read(), Given::Values(values)))
        }
    }
}

pub(super) fn verified(shared: &Shared) -> Option<RwLockReadGuard<'_, State>> {
    Some(shared.state.read()).filter(|state| state.is_verified())
}

fn answer(state: &State, question: &Question, room: &mut Room) -> Answer {
    let Question {
        start, end, list, ..
    } = question;
    if !list && let Some(parts) = state.index.split(start, end, FAN_OUT) {
        room.take(
            SPLIT_COST,
            parts.iter().map(|part| part.end.len() + RECORD_BYTES).sum(),
        );
        return Answer::Parts(parts);
    }
    let (mut records, mut listed_to) = (Vec::new(), end.clone());
    state.index.scan(start, |key, entry| {
        if key >= end.as_slice() {
            return false;
        }
        let revisions = entry.held.revisions.len();
        if !room.take(1, key.len() + RECORD_BYTES * revisions.div_ceil(2).max(1)) {
            listed_to = key.to_vec();
            return false;
        }
        records.push(entry.record(key));
        true
    });
    room.take(1, listed_to.len());
    Answer::Records {
        records,
        end: listed_to,
    }
}

impl Shared {
    /// Reads a value from where it is now, if the key still has it.
    pub(super) fn read_current(&self, key: &[u8], value: ValueRef) -> Option<Bytes> {
        let state = self.state.read();
        let located = state.locate(state.index.get(key)?.slot(value)?);
        drop(state);
        self.read(key, &located)
    }
}
