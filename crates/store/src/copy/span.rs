//! The source's side of a [`Span`]: a range's records and their values, in one reply.

use kedge_core::{log::Record, wire};
use parking_lot::RwLockReadGuard;

use super::messages::{Answer, Question, Span, record_bytes};
use crate::{
    index::{Placed, pack},
    state::{Shared, State},
    tuning::Room,
};

/// How many entries it visits under one lock.
const CHUNK: usize = 512;

/// A record with more bytes of values comes without them, and they are fetched a batch at a time. With a
/// batch before it, this fits the 64 MiB of 0.3.0's links. It is no lower since that release takes only a span for an answer.
const MAX_RECORD_VALUES_BYTES: usize = 56 << 20;

/// A value to read: where it is, whose it is, and where it goes in the reply.
struct Wanted {
    placed: Placed,
    record: usize,
    position: u32,
    offset: usize,
}

/// `readable` locks the state, if its records may be given out.
pub(super) fn read<'a>(
    shared: &Shared,
    readable: &impl Fn() -> Option<RwLockReadGuard<'a, State>>,
    question: &Question,
    above: u64,
    room: &mut Room,
) -> Option<Answer> {
    let (mut records, mut wanted, mut len) = (Vec::<Record>::new(), Vec::new(), 0);
    let mut next = question.start.clone();
    let (mut is_first, mut oversized) = (true, None);
    while next < question.end && !room.is_used_up() && oversized.is_none() {
        let (from, mut visited) = (std::mem::replace(&mut next, question.end.clone()), 0);
        readable()?.index.scan(&from, |key, entry| {
            if key >= question.end.as_slice() {
                return false;
            }
            let values = entry.held.values().filter(|it| it.version > above);
            if values.map(|it| it.len as usize).sum::<usize>() > MAX_RECORD_VALUES_BYTES {
                oversized = Some(entry.record(key));
            }
            if visited == CHUNK || room.is_used_up() || oversized.is_some() {
                next = key.to_vec();
                return false;
            }
            (visited, is_first) = (visited + 1, false);
            if above == 0 || entry.held.version > above {
                let before = len;
                for placed in entry.placed_values().filter(|it| it.value.version > above) {
                    wanted.push(Wanted {
                        placed,
                        record: records.len(),
                        position: wanted.len() as u32,
                        offset: len,
                    });
                    len += placed.value.len as usize;
                }
                room.take(1, record_bytes(key, &entry) + len - before);
                records.push(entry.record(key));
            }
            true
        });
    }
    if let Some(record) = oversized.filter(|_| is_first) {
        next.push(0);
        return Some(Answer::Records {
            records: vec![record],
            end: next,
        });
    }
    let mut values = vec![0; len];
    let lacking = read_values(shared, &records, wanted, &mut values);
    Some(Answer::Span(Span {
        end: next,
        records: wire::encode(&records).into(),
        values: values.into(),
        lacking,
    }))
}

/// In the disk's order, so that neighbours share a read. Returns the positions of those that it could not read.
fn read_values(
    shared: &Shared,
    records: &[Record],
    mut wanted: Vec<Wanted>,
    out: &mut [u8],
) -> Vec<u32> {
    wanted.sort_unstable_by_key(|it| (it.placed.place.segment, it.placed.place.offset));
    let mut lacking = Vec::new();
    for group in wanted.chunk_by(|a, b| a.placed.place.segment == b.placed.place.segment) {
        let segment = shared
            .state
            .read()
            .segments
            .get(&group[0].placed.place.segment)
            .cloned();
        let unread = match segment {
            Some(segment) => segment.read_each(group, |it| (it.placed, it.offset), out),
            None => group.iter().collect(),
        };
        // Each may have moved since, be in memory, or be damaged, which a single read reports.
        for it in unread {
            match shared.read_current(&pack(&records[it.record].key), it.placed.value) {
                Some(value) => out[it.offset..][..value.len()].copy_from_slice(&value),
                None => lacking.push(it.position),
            }
        }
    }
    lacking.sort_unstable();
    lacking
}
