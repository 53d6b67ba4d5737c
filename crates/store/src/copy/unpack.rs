//! The slow part of taking in a reply: comparing its digests, checking its values, and for a range that is copied whole,
//! writing them to disk and building its part of the index.

use std::sync::Arc;

use bytes::Bytes;
use kedge_core::{
    log::{DigestKey, Record, ValueRef},
    wire,
};

use super::{
    messages::{Answer, CopyReply, CopyRequest, Given, Question, Span, Wanted},
    recent::fingerprint,
};
use crate::{
    ballast::Share,
    file::{DataFile, FlushError},
    frame::Frame,
    gap::Lack,
    index::{Built, Entry, PackedKey, Place, pack},
    state::Shared,
};

/// Run it on any thread, and give the result to [`Store::merge_unpacked`](crate::Store::merge_unpacked).
pub struct UnpackJob {
    pub(super) shared: Arc<Shared>,
    pub(super) digest_key: DigestKey,
    pub(super) request: CopyRequest,
    pub(super) reply: CopyReply,
    /// A segment that nothing else writes meanwhile, if the reply needs one.
    pub(super) segment: Option<Arc<DataFile>>,
}

pub struct Unpacked {
    pub(super) request: CopyRequest,
    /// Of the source's state.
    pub(super) height: u64,
    pub(super) lack: Option<Lack>,
    pub(super) segment: Option<Arc<DataFile>>,
    pub(super) content: Content,
}

pub(super) enum Content {
    /// In the request's order, up to the first answer that does not fit its question.
    Ranges(Vec<Part>),
    Values(Values),
    Useless,
    DiskFailed(FlushError),
}

/// Each with its owner. Those that leave a job have passed their checks.
pub(super) type Values<K = PackedKey> = Vec<((K, ValueRef), Bytes)>;

pub(super) enum Part {
    /// Each with how many records we have there. `total` is the source's in the whole range.
    Differing {
        parts: Vec<(Question, u64)>,
        total: u64,
    },
    /// Every record up to `end`.
    All {
        records: Vec<Record>,
        end: PackedKey,
    },
    /// Those up to `end` that are above the question's version.
    Newer {
        records: Vec<Record>,
        values: Values,
        end: PackedKey,
    },
    Leaves(Leaves),
}

/// Every record up to `end`, with its values on disk.
pub(super) struct Leaves {
    pub built: Built,
    /// With their fingerprints.
    pub keys: Vec<(PackedKey, [u8; 16])>,
    pub end: PackedKey,
    pub bytes: u64,
}

impl UnpackJob {
    pub fn run(self) -> Unpacked {
        Unpacked {
            content: self.content(),
            height: self.reply.head.height,
            lack: self.reply.lack.map(|it| *it),
            request: self.request,
            segment: self.segment,
        }
    }

    fn content(&self) -> Content {
        // What an earlier job could not write goes first, so that a full disk piles up nothing in memory.
        if let Err(error) = self.flush() {
            return Content::DiskFailed(error);
        }
        let content = match (&self.request.wanted, &self.reply.given) {
            (Wanted::Ranges(questions), Given::Ranges(answers))
                if self.reply.id == self.request.id =>
            {
                let parts = questions.iter().zip(answers);
                Content::Ranges(
                    parts
                        .map_while(|(it, answer)| self.part(it, answer))
                        .collect(),
                )
            }
            (Wanted::Values(wanted), Given::Values(values)) => {
                let given = wanted.iter().zip(values);
                let given =
                    given.filter_map(|(wanted, bytes)| Some((wanted.clone(), bytes.clone()?)));
                Content::Values(self.keep_right(given.collect()))
            }
            _ => Content::Useless,
        };
        // † The index will name these places, and a sync of the log vouches for all that the index names.
        self.flush().map_or_else(Content::DiskFailed, |()| content)
    }

    fn flush(&self) -> Result<(), FlushError> {
        let flush = |it: &Arc<DataFile>| self.shared.flush(it, &it.name, it.size(), Share::Spare);
        self.segment.as_ref().map_or(Ok(()), flush)
    }

    /// † The digest covers only records, so a value counts only if it has the hash in its record.
    fn keep_right<K>(&self, mut values: Values<K>) -> Values<K> {
        values.retain(|((_, value), bytes)| bytes.len() == value.len as usize);
        let secrets = values
            .iter()
            .map(|((_, it), bytes)| &bytes[..it.secret_len()]);
        let mut hashes = self.digest_key.value_hashes(&Vec::from_iter(secrets));
        values.retain(|((_, value), _)| hashes.next().is_some_and(|it| value.has_hash(it)));
        values
    }

    fn part(&self, question: &Question, answer: &Answer) -> Option<Part> {
        let (span, above) = match (answer, question.above) {
            (Answer::Parts(parts), None) => {
                let total = (parts.iter()).fold(0u64, |sum, it| sum.saturating_add(it.count));
                let parts = question.differing(&self.shared, parts.clone())?;
                return Some(Part::Differing { parts, total });
            }
            (Answer::Records { records, end }, _) => {
                let (records, end) = (records.clone(), end.clone());
                return Some(Part::All { records, end });
            }
            (Answer::Span(span), Some(above)) => (span, above),
            _ => return None,
        };
        let records: Vec<Record> = wire::decode(&span.records).ok()?;
        let keys: Vec<_> = records.iter().map(|record| pack(&record.key)).collect();
        let is_inside = |key: &PackedKey| (&question.start..&span.end).contains(&key);
        let fits = span.end > question.start && span.end <= question.end;
        if !(fits && keys.is_sorted_by(|a, b| a < b) && keys.iter().all(is_inside)) {
            return None;
        }
        let (values, end) = (self.check_values(&records, span, above)?, span.end.clone());
        if above > 0 {
            let owned =
                |((record, value), bytes): ((usize, _), _)| ((keys[record].clone(), value), bytes);
            let values = values.into_iter().map(owned).collect();
            return Some(Part::Newer {
                records,
                values,
                end,
            });
        }
        let frame = Frame::Loose(values.iter().map(|((_, value), _)| *value).collect());
        let places = (self.segment.as_ref()?)
            .append(frame.with_values(values.iter().map(|(.., bytes)| bytes)));
        let mut placed = values.iter().zip(places).peekable();
        let entry = |(at, (key, record)): (usize, (PackedKey, &Record))| {
            let mut entry = Entry::new(record, Place::MISSING, None);
            for (value, place) in record.values().zip(&mut entry.places) {
                let found = placed.next_if(|(it, _)| it.0 == (at, value));
                *place = found.map_or(Place::MISSING, |(_, place)| place);
            }
            (key, entry)
        };
        let entries: Vec<_> = keys
            .into_iter()
            .zip(&records)
            .enumerate()
            .map(entry)
            .collect();
        let with_fingerprint = |(key, _): (PackedKey, Entry)| {
            let fingerprint = fingerprint(&key);
            (key, fingerprint)
        };
        let digests = Vec::from_iter(records.iter().map(|it| self.digest_key.record(it)));
        Some(Part::Leaves(Leaves {
            built: Built::new(&question.start, &entries, &digests),
            keys: entries.into_iter().map(with_fingerprint).collect(),
            end,
            bytes: values.iter().map(|(.., bytes)| bytes.len() as u64).sum(),
        }))
    }

    /// Those that are right, each with the position of its record.
    fn check_values(&self, records: &[Record], span: &Span, above: u64) -> Option<Values<usize>> {
        let (mut rest, mut given) = (span.values.clone(), Vec::with_capacity(records.len()));
        let all = records.iter().enumerate();
        let all = all.flat_map(|(at, record)| record.values().map(move |value| (at, value)));
        for (position, (at, value)) in (0..).zip(all.filter(|(_, it)| it.version > above)) {
            let len = value.len as usize;
            let bytes = (len <= rest.len()).then(|| rest.split_to(len))?;
            if span.lacking.binary_search(&position).is_err() {
                given.push(((at, value), bytes));
            }
        }
        Some(self.keep_right(given))
    }
}
