//! Taking a peer's reply into the index and the log.

use std::{collections::BTreeMap, sync::Arc};

use kedge_core::log::Record;

use super::{
    FAN_OUT,
    messages::{CopyReply, CopyRequest, Question, Wanted},
    unpack::{Content, Leaves, Part, UnpackJob, Unpacked, Values},
};
use crate::{
    Store,
    file::{DataFile, FlushError, Kind},
    frame::{self, Change, Frame},
    gap::Lack,
    index::{END, Entry, PackedKey, Placed, Summary, pack},
    state::Shared,
};

/// A range is copied whole if the source has this many times our records there.
const WHOLE_FACTOR: u64 = 8;
/// One question for newer records may have the source pass over this many batches of others.
const NEWER_BATCHES: u64 = 8;

impl Store {
    /// The first of the two steps that take in a reply.
    pub fn unpack(&mut self, request: CopyRequest, reply: CopyReply) -> UnpackJob {
        let is_whole = |question: &Question| question.above == Some(0);
        let needs_segment =
            matches!(&request.wanted, Wanted::Ranges(it) if it.iter().any(is_whole));
        UnpackJob {
            shared: self.shared.clone(),
            digest_key: self.digest_key.clone(),
            segment: needs_segment.then(|| self.lend_segment()),
            request,
            reply,
        }
    }

    /// A reply that can't be used counts as a failure: so does one about records that it
    /// [can't take](Self::can_take) yet, or from below where the copy began. Returns false if the disk failed.
    pub fn merge_unpacked(&mut self, unpacked: Unpacked) -> bool {
        let Unpacked {
            request,
            height,
            lack,
            segment,
            content,
        } = unpacked;
        let is_written = !matches!(content, Content::DiskFailed(_));
        let is_lost = matches!(content, Content::DiskFailed(FlushError::Lost));
        if let Some(segment) = segment {
            self.take_back_segment(segment, !is_lost);
        }
        if !self.copy.outstanding.contains_key(&request.id) {
            return is_written;
        }
        let since = (self.copy.comparison.as_ref()).map(|comparison| comparison.recent.since());
        let is_in_time = since.is_some_and(|since| since <= height && self.can_take(height));
        let id = request.id;
        match (request.wanted, content) {
            (Wanted::Ranges(questions), Content::Ranges(parts)) if is_in_time => {
                self.copy.outstanding.remove(&id);
                self.copy.is_fed |= !self.has_all_records();
                self.merge_ranges(questions, parts, lack);
            }
            (Wanted::Values(_), Content::Values(values)) => {
                self.copy.outstanding.remove(&id);
                match self.needs_vouching() {
                    true => self.vouch_for(values),
                    false => self.merge_values(values),
                }
            }
            (wanted, _) => self.copy_failed(CopyRequest::new(id, wanted)),
        }
        is_written
    }

    /// Both steps at once, for a caller that can wait.
    pub fn merge(&mut self, request: CopyRequest, reply: CopyReply) {
        let unpacked = self.unpack(request, reply).run();
        self.merge_unpacked(unpacked);
    }

    fn lend_segment(&mut self) -> Arc<DataFile> {
        let segment = self.copy.spare.pop().unwrap_or_else(|| {
            // No replay needs what it holds, so it sorts before the whole log.
            let segment = Arc::new(self.log.new_file(Kind::Segment, 0));
            let mut state = self.shared.state.write();
            state.segments.insert(segment.id, segment.clone());
            segment
        });
        self.copy.lent.insert(segment.id);
        segment
    }

    fn take_back_segment(&mut self, segment: Arc<DataFile>, is_sound: bool) {
        self.copy.lent.remove(&segment.id);
        let has_room = segment.durable() < self.shared.tuning.segment_bytes;
        if is_sound && has_room && self.copy.comparison.is_some() {
            self.copy.spare.push(segment);
        } else if segment.durable() == 0 {
            self.shared.state.write().segments.remove(&segment.id);
            self.maintenance
                .discard(segment.name.clone(), Some(segment));
        } else {
            self.collect_if_torn(&segment);
        }
    }

    /// `lack` is the peer's.
    fn merge_ranges(&mut self, questions: Vec<Question>, parts: Vec<Part>, lack: Option<Lack>) {
        let own_lack = self.shared.state.read().lack();
        let (mut parts, mut changes, mut values) = (parts.into_iter(), Vec::new(), Vec::new());
        for question in questions {
            let left = match parts.next() {
                Some(Part::Differing { parts, total }) => {
                    self.follow_parts(&question, parts, total)
                }
                Some(Part::All { records, end }) => {
                    self.compare_records(&question, records, end, &mut changes)
                }
                Some(Part::Newer {
                    records,
                    values: more,
                    end,
                }) => {
                    let is_news = |it: &Record| !self.copy.is_recent(&pack(&it.key));
                    changes.extend(records.into_iter().filter(is_news).map(Change::Put));
                    values.extend(more);
                    Some(question.rest(end, 0))
                }
                Some(Part::Leaves(leaves)) => Some(self.splice(&question, leaves, lack)),
                None => None,
            };
            self.ask_again(left.unwrap_or_else(|| vec![question]));
        }
        if let Some(lack) = lack {
            self.spare_own_records(lack, &mut changes);
        }
        self.merge_changes(changes);
        self.merge_values(values);
        // Only at the end of a full pass does this store have what is left of that app.
        let has_passed = self.copy.outstanding.is_empty()
            && (self.copy.comparison.as_ref())
                .is_some_and(|it| it.open.is_empty() && it.above.is_none());
        self.copy.has_passed |= has_passed;
        if let Some(lack) = own_lack.or(lack.filter(|_| has_passed)) {
            self.do_without(lack);
        }
        if has_passed {
            self.settle_disputes();
        }
        self.check_digest();
    }

    pub(super) fn merge_changes(&mut self, changes: Vec<Change>) {
        if !changes.is_empty() {
            frame::apply_changes(&mut self.shared.state.write().index, &changes, &[]);
            self.log.append(Frame::Merged(changes).alone());
            self.copy.is_resting = false;
        }
    }

    pub(super) fn merge_in_batches(&mut self, mut changes: Vec<Change>) {
        while !changes.is_empty() {
            let rest = changes.len().saturating_sub(self.shared.tuning.batch_items);
            self.merge_changes(changes.split_off(rest));
        }
    }

    /// Returns what is left of the range.
    fn splice(&mut self, question: &Question, new: Leaves, lack: Option<Lack>) -> Vec<Question> {
        let (start, end) = (question.start.clone(), new.end);
        let mut state = self.shared.state.write();
        let mut ours = state.index.splice((&start, &end), new.built);
        // This may be the only disk with a value that the peer lacks.
        let lacks_values = state.index.totals().missing_values > 0;
        for (key, entry) in ours.iter().filter(|_| lacks_values) {
            let new = state.index.get(key);
            let is_lacked = |it: &Placed| {
                let theirs = new.as_ref().and_then(|new| new.placed(it.value));
                theirs.is_some_and(|it| it.is_missing())
            };
            let lacked = Vec::from_iter(entry.placed_values().filter(is_lacked));
            state.index.place(key, &lacked);
        }
        let is_lost_there = |key: &[u8], ours: &Entry| {
            lack.is_some_and(|it| key.starts_with(&it.app.0))
                && (state.index.get(key)).is_none_or(|it| it.held.version < ours.held.version)
        };
        // † What blocks have written or deleted since the copy began is newer than the peer's record.
        ours.retain(|(key, entry)| self.copy.is_recent(key) || is_lost_there(key, entry));
        let recent = self.copy.comparison.as_ref().map(|it| &it.recent);
        let is_deleted = |(key, fingerprint): &&(PackedKey, [u8; 16])| {
            recent.is_some_and(|it| it.has(fingerprint))
                && ours.binary_search_by(|(kept, _)| kept.cmp(key)).is_err()
        };
        let deleted: Vec<_> = new.keys.iter().filter(is_deleted).collect();
        for (key, entry) in ours {
            state.index.put_back(&key, entry);
        }
        deleted.iter().for_each(|(key, _)| state.index.remove(key));
        let leaves = state.index.save_range((&start, &end));
        drop(state);
        let rest = question.rest(end.clone(), new.keys.len());
        if let Some(comparison) = &mut self.copy.comparison {
            comparison.note_copied(start.clone(), end.clone());
        }
        (self.log).append(Frame::Spliced { start, end, leaves }.alone());
        self.copy.copied_bytes += new.bytes;
        self.copy.is_resting = false;
        rest
    }

    /// Returns what to ask about the parts that differ.
    fn follow_parts(
        &mut self,
        question: &Question,
        differing: Vec<(Question, u64)>,
        total: u64,
    ) -> Option<Vec<Question>> {
        let with_method = |(part, ours): (Question, u64)| {
            let (list, above) = self.method(ours, part.count);
            Question {
                list,
                above,
                ..part
            }
        };
        let mut differing: Vec<_> = differing.into_iter().map(with_method).collect();
        let comparison = self.copy.comparison.as_mut()?;
        comparison.total = comparison.total.max(total);
        differing.reverse();
        // Joiners begin at different keys, so that each soon has something for the others.
        if question.start.is_empty() && question.end == END {
            let turn = self.copy.next_id.checked_rem(differing.len() as u64);
            differing.rotate_left(turn.unwrap_or(0) as usize);
        }
        Some(differing)
    }

    /// Adds what makes our records the peer's to `changes`. Returns what is left of the range, or
    /// `None` if the records don't lie in it.
    fn compare_records(
        &self,
        question: &Question,
        records: Vec<Record>,
        mut end: PackedKey,
        changes: &mut Vec<Change>,
    ) -> Option<Vec<Question>> {
        let mut theirs = question.listed(records, &end)?;
        let recent = &self.copy.comparison.as_ref()?.recent;
        let count = theirs.len();
        self.shared
            .state
            .read()
            .index
            .scan(&question.start, |key, entry| {
                if key >= end.as_slice() {
                    return false;
                }
                // We may have any number of records where the peer has none.
                if changes.len() >= self.shared.tuning.batch_items {
                    end = key.to_vec();
                    return false;
                }
                let ours = entry.record(key);
                match theirs.remove(key) {
                    Some(record) if record == ours => {}
                    _ if recent.contains(key) => {}
                    Some(record) => changes.push(Change::Put(record)),
                    None => changes.push(Change::Delete(ours.key, 0)),
                }
                true
            });
        let new = theirs
            .into_iter()
            .filter(|(key, _)| *key < end && !recent.contains(key));
        changes.extend(new.map(|(_, record)| Change::Put(record)));
        Some(question.rest(end, count))
    }

    /// How to ask about a range that differs: whether to list it, and above which version to take a span.
    fn method(&self, ours: u64, theirs: u64) -> (bool, Option<u64>) {
        let batch = self.shared.tuning.batch_items as u64;
        let list = theirs <= batch && ours * 2 < theirs;
        // A few records are not worth leaves of their own.
        if theirs < batch / 16 {
            (list, None)
        } else if ours * WHOLE_FACTOR < theirs {
            (list, (theirs <= batch).then_some(0))
        } else {
            let above = self.copy.comparison.as_ref().and_then(|it| it.above);
            (list, above.filter(|_| theirs <= NEWER_BATCHES * batch))
        }
    }

    pub(super) fn merge_values(&mut self, values: Values) {
        let (wanted, values): (Vec<_>, Vec<_>) = values.into_iter().unzip();
        if !wanted.is_empty() {
            self.copy.copied_bytes += self.write_values(wanted, &values);
            self.copy.is_fed = true;
            self.on_values_from_peer();
            self.copy.is_resting = false;
        }
    }
}

impl Question {
    pub(super) fn everything() -> Self {
        Self {
            start: Vec::new(),
            end: END.to_vec(),
            count: 0,
            list: false,
            above: None,
        }
    }

    /// The parts that differ from ours, each with how many records we have there. `None` if they
    /// don't make up the range.
    pub(super) fn differing(
        &self,
        shared: &Shared,
        parts: Vec<Summary>,
    ) -> Option<Vec<(Self, u64)>> {
        if !(2..=FAN_OUT).contains(&parts.len()) || parts.last()?.end != self.end {
            return None;
        }
        let (mut differing, mut start) = (Vec::new(), self.start.clone());
        for theirs in parts {
            if theirs.end <= start {
                return None;
            }
            let ours = shared.summarize(&start, &theirs.end);
            if ours.digest != theirs.digest {
                let part = Self {
                    start,
                    end: ours.end,
                    count: theirs.count,
                    ..Self::everything()
                };
                differing.push((part, ours.count));
            }
            start = theirs.end;
        }
        Some(differing)
    }

    /// A peer's records up to `end`, or `None` if they don't lie in the range.
    pub(super) fn listed(
        &self,
        records: Vec<Record>,
        end: &PackedKey,
    ) -> Option<BTreeMap<PackedKey, Record>> {
        let listed = BTreeMap::from_iter(records.into_iter().map(|it| (pack(&it.key), it)));
        let is_inside = |key: &PackedKey| (&self.start..end).contains(&key);
        (*end > self.start && *end <= self.end && listed.keys().all(is_inside)).then_some(listed)
    }

    /// Whether both are for whole spans that touch, so that one span can answer them.
    pub(super) fn is_continued_by(&self, next: &Self) -> bool {
        self.end == next.start && [self.above, next.above] == [Some(0); 2]
    }

    /// What is left once `count` records up to `end` have come.
    pub(super) fn rest(&self, end: PackedKey, count: usize) -> Vec<Self> {
        let rest = (end < self.end).then(|| Self {
            start: end,
            count: self.count.saturating_sub(count as u64),
            ..self.clone()
        });
        rest.into_iter().collect()
    }
}

impl Shared {
    /// No block waits for more than one stride of the walk. A part that one changes meanwhile is found to differ.
    fn summarize(&self, start: &[u8], end: &[u8]) -> Summary {
        let mut sum = self.state.read().index.summarize(start, start);
        while sum.end != end {
            let index = &self.state.read().index;
            let to = index.stride(&sum.end, end, self.tuning.batch_items);
            let next = index.summarize(&sum.end, &to);
            sum = sum.and(next);
        }
        sum
    }
}
