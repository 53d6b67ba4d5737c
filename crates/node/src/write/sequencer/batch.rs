//! One block's decided writes, and packing them, which a job may do.

use std::sync::Arc;

use kedge_core::{
    audit::{Verb, WriteRecord},
    log::{
        Digest, DigestKey, Effect, Entries, Entry, Header, Notes, Packed, PutsAt, PutsRecord,
        Record,
    },
    revise::{Former, Past},
    write::Receipt,
};

use crate::message::ClientWrite;

/// All that was decided for one block.
pub(crate) struct Batch {
    /// Without its hashes.
    pub header: Header,
    pub key: DigestKey,
    pub effects: Arc<Drafted>,
    pub decisions: Decisions,
}

/// A batch's effects.
#[derive(Default)]
pub(crate) struct Drafted {
    pub entries: Entries,
    pub buffer: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Decisions {
    /// The record that each [`Entry::Whole`] replaces.
    pub replaced: Vec<Option<Record>>,
    /// The revisions that each [`Entry::Puts`] replaces, in `old_steps`, and the write that has its value.
    pub appended: Vec<(PutsAt, ClientWrite)>,
    pub old_steps: Vec<u8>,
    pub pasts: Vec<(u64, Past)>,
    pub receipts: Vec<Receipt>,
    /// The writes that had effects, with their versions and dates. One of several secrets comes once for each, with its place.
    pub authors: Vec<(ClientWrite, usize, u64, u64)>,
}

pub(crate) struct PackedBatch {
    pub term: u64,
    pub height: u64,
    pub packed: Packed,
    /// What all its effects do to the digest.
    pub shift: Digest,
}

impl Drafted {
    /// Leaves room for as many again.
    pub fn take(&mut self) -> Self {
        let next = Self {
            entries: Entries::with_capacity(self.entries.len()),
            buffer: Vec::with_capacity(self.buffer.len()),
        };
        std::mem::replace(self, next)
    }
}

impl Decisions {
    /// Leaves room for as many again.
    pub fn take(&mut self) -> Self {
        let next = Self {
            replaced: Vec::with_capacity(self.replaced.len()),
            appended: Vec::with_capacity(self.appended.len()),
            old_steps: Vec::with_capacity(self.old_steps.len()),
            pasts: Vec::new(),
            receipts: Vec::with_capacity(self.receipts.len()),
            authors: Vec::with_capacity(self.authors.len()),
        };
        std::mem::replace(self, next)
    }
}

impl Batch {
    pub fn pack(self) -> PackedBatch {
        let Decisions {
            replaced,
            appended,
            old_steps,
            pasts,
            receipts,
            authors,
        } = self.decisions;
        let entries = self.effects.entries.iter(&self.effects.buffer);
        let (mut replaced, mut appended) = (replaced.into_iter(), appended.iter());
        let (mut total, mut shifts) = (Digest::default(), Vec::new());
        let (mut values, mut room) = (Vec::with_capacity(2 * entries.len()), Vec::new());
        let mut formers = Vec::new();
        for entry in entries.clone() {
            let mut shift = Digest::default();
            match entry {
                Entry::Whole(effect) => {
                    let old = replaced.next().expect("one for each");
                    for record in old.iter().chain(effect.record()) {
                        shift ^= self.key.record(record);
                    }
                    formers.extend(old.and_then(|old| former(&old, effect)));
                    values.extend(effect.value().map(|it| &it[..]));
                }
                Entry::Puts(new) => {
                    let (old, job) = appended.next().expect("one for each");
                    let puts = old.within(&old_steps);
                    let old = (puts.count() > 0).then_some(PutsRecord { puts, ..new });
                    for record in old.into_iter().chain([new]) {
                        shift ^= self.key.puts_record(record, &mut room);
                    }
                    values.extend(job.hashed.write.action.value().map(|it| &it[..]));
                    values.push(&job.caller.instance.as_bytes()[..new.brought().writer_len()]);
                }
            }
            total ^= shift;
            shifts.extend_from_slice(&shift.0);
        }
        let mut audit = Vec::new();
        // † A write's audit record is in its own block, so neither outlives the other.
        for (job, place, version, time_ms) in authors {
            let (caller, write) = (&job.caller, &job.hashed.write);
            let (verb, name) = Verb::each(write).nth(place).expect("it has that place");
            let record = WriteRecord {
                time_ms,
                app: caller.app.as_str(),
                instance: &caller.instance,
                verb,
                name,
                version,
            };
            record.append_to(&mut audit);
        }
        let notes = Notes {
            receipts,
            audit: audit.into(),
            shifts: shifts.into(),
            formers,
            pasts,
        };
        PackedBatch {
            term: self.header.term,
            height: self.header.height,
            packed: Packed::new(self.header, entries, notes, &values),
            shift: total,
        }
    }
}

/// For a new value with a lifetime on either side, and for what replaces, ends or erases a hidden secret.
fn former(old: &Record, effect: &Effect) -> Option<Former> {
    let was_shown = old.current().is_some();
    let is_needed = match effect.record() {
        Some(new) if !new.expired => {
            let has_lifetime = old.expires_ms.or(new.expires_ms).is_some();
            new.brought().is_some() && (has_lifetime || !was_shown)
        }
        _ => !was_shown,
    };
    (is_needed && effect.leaves_secret().is_some()).then(|| Former {
        version: effect.version(),
        was_shown,
        expires_ms: old.expires_ms,
    })
}
