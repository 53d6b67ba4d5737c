//! State copy and repair: what to ask of peers next.
//!
//! While the index's digest differs from the applied header's, the store compares ranges of keys
//! with peers, and narrows down on those that differ. Blocks go on being applied meanwhile, so a
//! key that one of them wrote is already right, and every other key is as the peer has it.
//! Large differences come as spans, with their values. Any value that is still missing comes last.

mod given_up;
mod lost;
mod lost_app;
mod merge;
mod messages;
mod pool;
mod recent;
mod refill;
mod serve;
mod span;
mod unpack;
mod vouching;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kedge_core::log::Block;
pub use lost::Inquest;
pub use messages::{CopyReply, CopyRequest, record_bytes};
use messages::{Question, Wanted};
pub use pool::Pool;
use recent::RecentKeys;
pub use serve::serve;
pub use unpack::{UnpackJob, Unpacked};

use crate::{
    Store,
    file::DataFile,
    gap::Gap,
    index::{PackedKey, Place, Placed, pack},
};

/// Into how many parts a source cuts a range.
const FAN_OUT: usize = 16;
/// Comparing the parts of one range takes as long as taking in this many records.
const SPLIT_COST: usize = 128;
const FEW_VALUES: u64 = 64;
/// Between comparisons, while an app is written off. Each walks the index's leaves.
const GAP_REST_TICKS: u8 = 20;
/// The comparison's share of the progress, in thousandths. Its spans bring nearly all values too.
const RECORDS_SHARE: u64 = 990;

#[derive(Default)]
pub(crate) struct Copy {
    next_id: u64,
    /// With how many records each asks about.
    outstanding: BTreeMap<u64, u64>,
    /// `Some` exactly while the index is not exact.
    comparison: Option<Comparison>,
    /// Where the pass over the missing values goes on.
    next_value: Option<PackedKey>,
    /// The segments that such passes have been for, the present one last, while they go one by one.
    turns: Vec<u32>,
    /// Value requests that failed, to send again.
    retries: Vec<Wanted>,
    /// Set when a pass starts, and cleared when it gets somewhere or a tick passes. So asking for
    /// what no peer has does not spin.
    is_resting: bool,
    most_missing: u64,
    has_damage_to_keep: bool,
    /// Whether it has compared all its records with a peer's since it jumped.
    has_passed: bool,
    vouched: vouching::Vouched,
    /// Whether a peer has given some of what is now lacking.
    pub is_fed: bool,
    pub copied_bytes: u64,
    /// The highest version in the last state whose records were all here.
    verified_version: u64,
    /// Segments for loose values: those that wait for the next job, and those that jobs have.
    spare: Vec<Arc<DataFile>>,
    lent: BTreeSet<u32>,
}

struct Comparison {
    recent: RecentKeys,
    /// A stack, so that it holds a few parts of each level, not all of the last.
    open: Vec<Question>,
    /// How many records the source had.
    total: u64,
    /// The first pass asks only for what is newer than this version. That leaves deletes for the second.
    above: Option<u64>,
    has_begun: bool,
    /// What was written off at the last look, and the ticks until the next pass then.
    gap: Option<Gap>,
    rest: u8,
    /// Keys of a peer's lost app that only one side had, and whether that was this store.
    disputed: BTreeMap<PackedKey, bool>,
    /// The ranges that spans have brought, as start and end. No two touch.
    copied: BTreeMap<PackedKey, PackedKey>,
}

impl Comparison {
    fn note_copied(&mut self, mut start: PackedKey, end: PackedKey) {
        let end = self.copied.remove(&end).unwrap_or(end);
        let mut below = self.copied.range(..start.clone());
        if let Some((earlier, _)) = below.next_back().filter(|(_, end)| **end == start) {
            start.clone_from(earlier);
        }
        self.copied.insert(start, end);
    }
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
        if let Some(comparison) = &mut self.comparison {
            comparison.rest = comparison.rest.saturating_sub(1);
        }
    }

    /// Forgets all requests, so that their replies are ignored.
    fn reset(&mut self) {
        *self = Self {
            copied_bytes: self.copied_bytes,
            verified_version: self.verified_version,
            lent: std::mem::take(&mut self.lent),
            ..Self::new(self.next_id)
        };
    }

    /// Whether values may yet be put in this segment, so that it must stay although it looks empty.
    pub fn is_filling(&self, segment: u32) -> bool {
        self.lent.contains(&segment) || self.spare.iter().any(|it| it.id == segment)
    }

    fn is_recent(&self, key: &[u8]) -> bool {
        (self.comparison.as_ref()).is_some_and(|it| it.recent.contains(key))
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
        if self.is_disk_behind() || self.may_overflow() {
            return None;
        }
        let (wanted, count) = match self.is_comparison_due() {
            true => self.next_ranges()?,
            false if self.awaits_room() && !self.needs_vouching() => return None,
            false => (self.copy.retries.pop().or_else(|| self.next_values())?, 0),
        };
        let id = self.copy.next_id;
        self.copy.next_id = id.wrapping_add(1);
        self.copy.outstanding.insert(id, count);
        Some(CopyRequest::new(id, wanted))
    }

    /// While an app is written off, the other apps' values come first.
    fn is_comparison_due(&self) -> bool {
        self.copy.comparison.as_ref().is_some_and(|it| {
            let is_repairing = || self.missing_values() > 0 && !self.has_lost_values();
            it.gap.is_none() || ((it.rest == 0 || !it.open.is_empty()) && !is_repairing())
        })
    }

    /// Whether it can answer a peer. Call it just before [`Reader::serve_copy`](crate::Reader::serve_copy).
    pub fn can_serve(&self, request: &mut CopyRequest) -> bool {
        let takes_any = request.is_pooling || self.has_all_records();
        let (Some(comparison), Wanted::Ranges(questions), false) =
            (&self.copy.comparison, &request.wanted, takes_any)
        else {
            return true;
        };
        // † Elsewhere it lacks records, and the asker would drop its own for that.
        let covers = |question: &Question| {
            let mut below = comparison.copied.range(..=question.start.clone());
            below
                .next_back()
                .is_some_and(|(_, end)| *end >= question.end)
        };
        request.is_covered = request.is_for_spans() && questions.iter().all(covers);
        request.is_covered
    }

    pub fn copy_failed(&mut self, request: CopyRequest) {
        if self.copy.outstanding.remove(&request.id).is_some() {
            match request.wanted {
                Wanted::Ranges(questions) => self.ask_again(questions),
                values => self.copy.retries.push(values),
            }
        }
    }

    /// In thousandths, while records or values are missing.
    pub fn copy_progress(&self) -> Option<u16> {
        let share_done = |left: u64, all: u64, share: u64| {
            all.saturating_sub(left).saturating_mul(share) / all.max(1)
        };
        let first = RECORDS_SHARE;
        if let Some(comparison) = &self.copy.comparison {
            let counts = comparison.open.iter().map(|question| &question.count);
            let left = counts
                .chain(self.copy.outstanding.values())
                .fold(0, |sum, count| count.saturating_add(sum));
            return Some(share_done(left, comparison.total, first) as u16);
        }
        let missing = self.missing_values();
        (missing > 0)
            .then(|| (first + share_done(missing, self.copy.most_missing, 1000 - first)) as u16)
    }

    /// Starts or ends the comparison of records, as the digests demand.
    pub(crate) fn check_digest(&mut self) {
        let state = self.shared.state.read();
        let (is_exact, gap, noted) = (state.is_exact(), state.gap(), state.clues.gap);
        drop(state);
        if is_exact || gap.is_some() {
            self.copy.verified_version = self.applied.version;
        }
        if is_exact && noted.is_some() {
            self.shared.state.write().clues.gap = None;
        }
        if is_exact == self.copy.comparison.is_some() {
            self.reset_copy();
            self.doubt_all_segments();
            let since = self.copy.verified_version;
            // A few changes are cheaper to find by their digests than by a walk through every key.
            let is_far = self.applied.version >= since + self.shared.tuning.batch_items as u64;
            self.copy.comparison = (!is_exact).then(|| Comparison {
                recent: RecentKeys::new(self.applied.height, self.shared.tuning.recent_keys),
                open: Vec::new(),
                total: 0,
                above: (since > 0 && is_far).then_some(since),
                has_begun: false,
                gap,
                rest: 0,
                disputed: BTreeMap::new(),
                copied: BTreeMap::new(),
            });
        } else if let Some(comparison) = &mut self.copy.comparison
            && std::mem::replace(&mut comparison.gap, gap) != gap
        {
            self.doubt_all_segments();
        }
    }

    fn reset_copy(&mut self) {
        for segment in std::mem::take(&mut self.copy.spare) {
            self.collect_if_torn(&segment);
        }
        self.copy.reset();
    }

    /// After a jump, nothing that was compared before still counts.
    pub(crate) fn restart_copy(&mut self) {
        self.reset_copy();
        self.doubt_all_segments();
        self.check_digest();
    }

    pub(crate) fn note_written(&mut self, block: &Block) {
        if let Some(comparison) = &mut self.copy.comparison {
            comparison.recent.add_block(
                block.head().height,
                block.effects().iter().map(|it| pack(it.key())),
            );
        }
    }

    /// Whether a peer's records as of this height can be taken in now. Otherwise they must wait for its blocks.
    ///
    /// Records that are ahead do no harm, since the digest hides them until those blocks have written them again.
    pub fn can_take(&self, height: u64) -> bool {
        height <= self.applied.height || self.must_make_room()
    }

    /// Only a peer's records tell a store that has jumped what is garbage, and on a full disk it could free none.
    pub(crate) fn must_make_room(&self) -> bool {
        let is_copying = self.is_copying();
        (is_copying || self.has_jumped)
            && self.has_only_room_for_upkeep()
            && ((is_copying && !self.copy.has_passed) || self.has_garbage_to_free())
    }

    /// Whether the answers that are out could take the room that is left. Once that is gone, few bring values.
    fn may_overflow(&self) -> bool {
        let out = self.copy.outstanding.len() * self.shared.tuning.batch_bytes;
        out > 0
            && self.would_be_short(out as u64)
            && (!self.is_short_of_room() || self.goes_by_segments())
    }

    /// Whether values must wait for upkeep, which a disk that is quite full would stop. A repair's few need not.
    fn awaits_room(&self) -> bool {
        self.missing_values() > FEW_VALUES
            && self.copy.is_fed
            && self.is_short_of_room()
            && self.space().is_some_and(|it| it.used < it.capacity)
            && !(self.goes_by_segments()
                && (self.has_half_its_reserve() || self.can_mend_a_segment()))
    }

    /// Whether all that is in doubt in any one segment fits. That segment then goes, so waiting would free no more.
    fn can_mend_a_segment(&self) -> bool {
        let (free, state) = (self.free_bytes(), self.shared.state.read());
        let totals = state.index.totals();
        let mut doubted = totals
            .doubted
            .keys()
            .filter_map(|id| state.segments.get(id));
        !self.is_searching() && doubted.all(|it| it.size() + totals.leaf_bytes <= free)
    }

    /// Whether the disk could not hold new copies of all that is in doubt beside the old. A segment goes only once it has none.
    fn goes_by_segments(&self) -> bool {
        let state = self.shared.state.read();
        let (totals, has_doubts) = (
            state.index.totals(),
            !state.index.totals().doubted.is_empty(),
        );
        let bytes =
            (has_doubts && totals.missing_values > FEW_VALUES).then_some(totals.missing_bytes);
        drop(state);
        bytes.is_some_and(|it| self.would_be_short(it))
    }

    /// The only one whose doubted values this pass asks for, if there is one.
    fn segment_in_turn(&mut self, is_new_pass: bool) -> Option<u32> {
        if !self.goes_by_segments() {
            self.copy.turns.clear();
        } else if is_new_pass || self.copy.turns.is_empty() {
            let (state, turns) = (self.shared.state.read(), &mut self.copy.turns);
            let doubted = &state.index.totals().doubted;
            // No peer may have some one's values.
            if doubted.keys().all(|id| turns.contains(id)) {
                turns.clear();
            }
            let next = doubted.iter().filter(|(id, _)| !turns.contains(id));
            turns.extend(next.map(|(id, count)| (*count, *id)).min().map(|it| it.1));
        }
        self.copy.turns.last().copied()
    }

    fn next_ranges(&mut self) -> Option<(Wanted, u64)> {
        if self.copy.comparison.as_ref()?.open.is_empty() && self.copy.may_start_pass() {
            let comparison = self.copy.comparison.as_mut()?;
            comparison.rest = GAP_REST_TICKS;
            if std::mem::replace(&mut comparison.has_begun, true) {
                comparison.above = None;
            }
            self.ask_again([Question::everything()]);
        }
        let needs_room = self.needs_room_to_copy();
        let open = &mut self.copy.comparison.as_mut()?.open;
        // Only the records tell which of the old values can go, so they come first.
        (open.iter_mut().filter(|_| needs_room)).for_each(|question| question.above = None);
        let (mut questions, mut cost, mut count) = (Vec::<Question>::new(), 0, 0u64);
        while let Some(question) = open.pop_if(|question| {
            cost += if question.list || question.above.is_some() {
                question.count as usize + 1
            } else {
                SPLIT_COST
            };
            questions.is_empty() || cost <= self.shared.tuning.batch_items
        }) {
            count = count.saturating_add(question.count);
            match questions.last_mut() {
                Some(last) if last.is_continued_by(&question) => {
                    (last.end, last.count) = (question.end, last.count + question.count)
                }
                _ => questions.push(question),
            }
        }
        (!questions.is_empty()).then_some((Wanted::Ranges(questions), count))
    }

    fn next_values(&mut self) -> Option<Wanted> {
        let missing = self.missing_values();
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
        let only = self.segment_in_turn(start.is_empty());
        let (is_vouching, has_room) = (self.needs_vouching(), self.has_half_its_reserve());
        let is_wanted = |it: &Placed| match only {
            _ if is_vouching => {
                it.place == Place::MISSING && !self.copy.vouched.0.contains(&it.value.version)
            }
            Some(segment) if it.place.is_doubted() => it.place.segment == segment,
            // One without a place frees no segment.
            Some(_) => it.is_missing() && has_room,
            None => it.is_missing(),
        };
        let state = self.shared.state.read();
        let (mut wanted, mut room) = (Vec::new(), self.shared.tuning.batch());
        let leaves = 8 * self.shared.tuning.batch_items;
        let unseen = state.index.scan_missing(&start, leaves, |key, entry| {
            if room.is_used_up() {
                self.copy.next_value = Some(key.to_vec());
                return false;
            }
            for placed in entry.placed_values().filter(is_wanted) {
                room.take(1, key.len() + placed.value.len as usize);
                wanted.push((key.to_vec(), placed.value));
            }
            true
        });
        self.copy.next_value = self.copy.next_value.take().or(unseen);
        (!wanted.is_empty()).then_some(Wanted::Values(wanted))
    }

    fn ask_again(&mut self, questions: impl IntoIterator<Item = Question>) {
        if let Some(comparison) = &mut self.copy.comparison {
            comparison.open.extend(questions);
        }
    }
}
