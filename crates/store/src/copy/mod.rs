//! State copy and repair: first the records, then the values that they lack.
//!
//! While the index's digest differs from the applied header's, the store compares ranges of keys
//! with peers, and narrows down on those that differ. Blocks go on being applied meanwhile, so a
//! key that one of them wrote is already right, and every other key is as the peer has it.

mod messages;
mod recent;
mod serve;

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_core::log::{Record, ValueRef};
use messages::{Answer, Given, Question, Wanted};
pub use messages::{CopyReply, CopyRequest};
use recent::RecentKeys;
pub use serve::serve;

use crate::{
    Store,
    frame::{self, Change, Frame},
    index::{END, PackedKey, Summary, pack},
};

/// Into how many parts a source cuts a range.
const FAN_OUT: usize = 16;
/// Comparing the parts of one range takes as long as taking in this many records.
const SPLIT_COST: usize = 128;
/// Enough to keep several sources and a long link busy, for 24 MiB of replies.
const MAX_OUTSTANDING: usize = 8;
/// The records' share of the progress, in thousandths.
const RECORDS_SHARE: u64 = 100;

#[derive(Default)]
pub(crate) struct Copy {
    next_id: u64,
    /// With how many records each asks about.
    outstanding: BTreeMap<u64, u64>,
    /// `Some` exactly while the index is not verified.
    comparison: Option<Comparison>,
    /// Where the pass over the missing values goes on.
    next_value: Option<PackedKey>,
    /// Value requests that failed, to send again.
    retries: Vec<Wanted>,
    /// Set when a pass starts, and cleared when it gets somewhere or a tick passes. So asking for
    /// what no peer has does not spin.
    is_resting: bool,
    most_missing: u64,
    pub copied_bytes: u64,
}

struct Comparison {
    recent: RecentKeys,
    /// A stack, so that it holds a few parts of each level, not all of the last.
    open: Vec<Question>,
    /// How many records the source had.
    total: u64,
}

impl Copy {
    pub fn new(first_id: u64) -> Self {
        Self {
            next_id: first_id,
            ..Self::default()
        }
    }

    pub fn tick(&mut self) {
        self.is_resting = false;
    }

    /// Forgets all requests, so that their replies are ignored.
    fn reset(&mut self) {
        *self = Self {
            copied_bytes: self.copied_bytes,
            ..Self::new(self.next_id)
        };
    }

    fn may_start_pass(&mut self) -> bool {
        self.outstanding.is_empty() && !std::mem::replace(&mut self.is_resting, true)
    }
}

impl Store {
    /// The next thing to ask of any peer. Each request must come back, through [`Self::merge`] or
    /// [`Self::copy_failed`]. Cheap when there is nothing to ask.
    pub fn next_copy_request(&mut self) -> Option<CopyRequest> {
        self.take_damage_reports();
        if self.copy.outstanding.len() >= MAX_OUTSTANDING || self.is_disk_behind() {
            return None;
        }
        let (wanted, count) = match self.copy.comparison {
            Some(_) => self.next_ranges()?,
            None => (self.copy.retries.pop().or_else(|| self.next_values())?, 0),
        };
        let id = self.copy.next_id;
        self.copy.next_id = id.wrapping_add(1);
        self.copy.outstanding.insert(id, count);
        Some(CopyRequest { id, wanted })
    }

    pub fn copy_failed(&mut self, request: CopyRequest) {
        if self.copy.outstanding.remove(&request.id).is_some() {
            match request.wanted {
                Wanted::Ranges(questions) => self.ask_again(questions),
                values => self.copy.retries.push(values),
            }
        }
    }

    /// Takes in a peer's reply. One that can't be used counts as a failure: so does a reply about
    /// records from above the applied height, or from below where the copy began.
    pub fn merge(&mut self, request: CopyRequest, reply: CopyReply) {
        if !self.copy.outstanding.contains_key(&request.id) {
            return;
        }
        let since = self
            .copy
            .comparison
            .as_ref()
            .map(|comparison| comparison.recent.since());
        let is_in_time =
            since.is_some_and(|since| (since..=self.applied.height).contains(&reply.head.height));
        let id = request.id;
        match (request.wanted, reply.given) {
            (Wanted::Ranges(questions), Given::Ranges(answers)) if reply.id == id && is_in_time => {
                self.copy.outstanding.remove(&id);
                self.merge_ranges(questions, answers);
            }
            (Wanted::Values(wanted), Given::Values(values)) => {
                self.copy.outstanding.remove(&id);
                self.merge_values(wanted, values);
            }
            (wanted, _) => self.copy_failed(CopyRequest { id, wanted }),
        }
    }

    /// In thousandths, while records or values are missing.
    pub fn copy_progress(&self) -> Option<u16> {
        let share_done = |left: u64, all: u64, share: u64| {
            all.saturating_sub(left).saturating_mul(share) / all.max(1)
        };
        if let Some(comparison) = &self.copy.comparison {
            let counts = comparison.open.iter().map(|question| &question.count);
            let left = counts
                .chain(self.copy.outstanding.values())
                .fold(0, |sum, count| count.saturating_add(sum));
            return Some(share_done(left, comparison.total, RECORDS_SHARE) as u16);
        }
        let missing = self.missing_values();
        (missing > 0).then(|| {
            (RECORDS_SHARE + share_done(missing, self.copy.most_missing, 1000 - RECORDS_SHARE))
                as u16
        })
    }

    /// Starts or ends the comparison of records, as the digests demand.
    pub(crate) fn check_digest(&mut self) {
        let is_verified = self.shared.state.read().is_verified();
        if is_verified == self.copy.comparison.is_some() {
            self.copy.reset();
            self.copy.comparison = (!is_verified).then(|| Comparison {
                recent: RecentKeys::new(self.applied.height, self.shared.tuning.recent_keys),
                open: Vec::new(),
                total: 0,
            });
        }
    }

    /// After a jump, nothing that was compared before still counts.
    pub(crate) fn restart_copy(&mut self) {
        self.copy.reset();
        self.check_digest();
    }

    pub(crate) fn note_written(&mut self, height: u64, changes: &[Change]) {
        if let Some(comparison) = &mut self.copy.comparison {
            comparison
                .recent
                .add_block(height, changes.iter().map(|change| pack(change.key())));
        }
    }

    fn next_ranges(&mut self) -> Option<(Wanted, u64)> {
        if self.copy.comparison.as_ref()?.open.is_empty() && self.copy.may_start_pass() {
            self.ask_again([Question {
                start: Vec::new(),
                end: END.to_vec(),
                count: 0,
                list: false,
            }]);
        }
        let open = &mut self.copy.comparison.as_mut()?.open;
        let (mut questions, mut cost, mut count) = (Vec::new(), 0, 0u64);
        while let Some(question) = open.pop_if(|question| {
            cost += if question.list {
                question.count as usize + 1
            } else {
                SPLIT_COST
            };
            questions.is_empty() || cost <= self.shared.tuning.batch_items
        }) {
            count = count.saturating_add(question.count);
            questions.push(question);
        }
        (!questions.is_empty()).then_some((Wanted::Ranges(questions), count))
    }

    fn next_values(&mut self) -> Option<Wanted> {
        let state = self.shared.state.read();
        let missing = state.index.totals().missing_values;
        if missing == 0 {
            (self.copy.next_value, self.copy.most_missing) = (None, 0);
            return None;
        }
        self.copy.most_missing = self.copy.most_missing.max(missing);
        let start = self
            .copy
            .next_value
            .take()
            .or_else(|| self.copy.may_start_pass().then(Vec::new))?;
        let (mut wanted, mut room) = (Vec::new(), self.shared.tuning.batch());
        state.index.scan_missing(&start, |key, entry| {
            if room.is_used_up() {
                self.copy.next_value = Some(key.to_vec());
                return false;
            }
            for slot in entry.slots().filter(|slot| slot.is_missing()) {
                room.take(1, key.len() + slot.value.len as usize);
                wanted.push((key.to_vec(), slot.value));
            }
            true
        });
        (!wanted.is_empty()).then_some(Wanted::Values(wanted))
    }

    fn ask_again(&mut self, questions: impl IntoIterator<Item = Question>) {
        if let Some(comparison) = &mut self.copy.comparison {
            comparison.open.extend(questions);
        }
    }

    fn merge_ranges(&mut self, questions: Vec<Question>, answers: Vec<Answer>) {
        let (mut answers, mut changes) = (answers.into_iter(), Vec::new());
        for question in questions {
            let left = match answers.next() {
                Some(Answer::Parts(parts)) => self.compare_parts(&question, parts),
                Some(Answer::Records { records, end }) => {
                    self.compare_records(&question, records, end, &mut changes)
                }
                None => None,
            };
            self.ask_again(left.unwrap_or_else(|| vec![question]));
        }
        if !changes.is_empty() {
            frame::apply_changes(&mut self.shared.state.write().index, &changes, &[]);
            self.log.append(&Frame::Merged(changes), [].into_iter());
            self.copy.is_resting = false;
            self.check_digest();
        }
    }

    /// Returns the parts that differ, or `None` if they don't make up the question's range.
    fn compare_parts(&mut self, question: &Question, parts: Vec<Summary>) -> Option<Vec<Question>> {
        if !(2..=FAN_OUT).contains(&parts.len()) || parts.last()?.end != question.end {
            return None;
        }
        let state = self.shared.state.read();
        let (mut differing, mut start, mut total) = (Vec::new(), question.start.clone(), 0u64);
        for theirs in parts {
            if theirs.end <= start {
                return None;
            }
            let ours = state.index.summarize(&start, &theirs.end);
            total = total.saturating_add(theirs.count);
            if ours.digest != theirs.digest {
                let list = theirs.count <= self.shared.tuning.batch_items as u64
                    && ours.count * 2 < theirs.count;
                differing.push(Question {
                    start,
                    end: ours.end,
                    count: theirs.count,
                    list,
                });
            }
            start = theirs.end;
        }
        let comparison = self.copy.comparison.as_mut()?;
        comparison.total = comparison.total.max(total);
        differing.reverse();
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
        let mut theirs: BTreeMap<_, _> = records
            .into_iter()
            .map(|record| (pack(&record.key), record))
            .collect();
        let is_inside = |key: &PackedKey| (&question.start..&end).contains(&key);
        if end <= question.start || end > question.end || !theirs.keys().all(is_inside) {
            return None;
        }
        let recent = &self.copy.comparison.as_ref()?.recent;
        let count = question.count.saturating_sub(theirs.len() as u64);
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
        let rest = (end < question.end).then(|| Question {
            start: end,
            count,
            ..question.clone()
        });
        Some(rest.into_iter().collect())
    }

    fn merge_values(&mut self, wanted: Vec<(PackedKey, ValueRef)>, values: Vec<Option<Bytes>>) {
        let given = wanted
            .into_iter()
            .zip(values)
            .filter_map(|(wanted, bytes)| Some((wanted, bytes?)));
        let (wanted, values): (Vec<_>, Vec<_>) = given
            .filter(|((_, value), bytes)| self.digest_key.matches(value, bytes))
            .unzip();
        if !wanted.is_empty() {
            self.copy.copied_bytes += self.write_values(wanted, &values);
            self.copy.is_resting = false;
        }
    }
}
