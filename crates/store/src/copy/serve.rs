//! The source's side of a copy. It keeps nothing between requests, so any peer can take over.

use kedge_core::log::ValueRef;

use super::{
    FAN_OUT, SPLIT_COST,
    messages::{Answer, CopyReply, CopyRequest, Given, Question, Wanted},
};
use crate::{
    ReadError,
    index::PackedKey,
    state::{Shared, State},
    tuning::Room,
};

/// A record's bytes on the wire for each two revisions, roughly, but for its key.
const RECORD_BYTES: usize = 80;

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
            let state = shared.state.read();
            if !state.is_verified() {
                return Err(ReadError::Incomplete);
            }
            let answers = questions
                .iter()
                .map_while(|question| answer(&state, question, &mut room));
            Ok(reply(&state, Given::Ranges(answers.collect())))
        }
        Wanted::Values(wanted) => {
            let read = |(key, value): &(PackedKey, ValueRef)| {
                room.take(1, value.len as usize).then(|| {
                    let state = shared.state.read();
                    let slot = state.index.get(key)?.slot(*value)?;
                    let located = state.locate(slot);
                    drop(state);
                    shared.read(key, &located)
                })
            };
            let values = wanted.iter().map_while(read).collect();
            // Taken last, so that the floor covers every value.
            Ok(reply(&shared.state.read(), Given::Values(values)))
        }
    }
}

fn answer(state: &State, question: &Question, room: &mut Room) -> Option<Answer> {
    let Question {
        start, end, list, ..
    } = question;
    if start >= end || room.is_used_up() {
        return None;
    }
    if !list && let Some(parts) = state.index.split(start, end, FAN_OUT) {
        room.take(
            SPLIT_COST,
            parts.iter().map(|part| part.end.len() + RECORD_BYTES).sum(),
        );
        return Some(Answer::Parts(parts));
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
    Some(Answer::Records {
        records,
        end: listed_to,
    })
}
