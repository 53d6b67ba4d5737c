//! Loading a checkpoint and replaying the log over it, on several threads.
//!
//! Files are read in pieces. The index is built in parts, each a range of keys: a change concerns one
//! key alone, so each part takes its own changes in the log's order, whatever the others do.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use kedge_core::log::{DigestKey, Head, Header, ValueRef};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::threads::Threads;
use crate::{
    Tuning,
    chain::{Chain, Extent},
    file::{DataFile, Found, Stretch, TAG_BYTES},
    frame::{self, Change, Frame},
    gap::Clues,
    index::{Index, PackedKey, Parts, Place, Placed, pack},
    log::Replay,
    parity,
    state::State,
};

const MAX_PARTS: u64 = 24;
/// Bounds the frames that are in memory at once.
const PIECES_AT_ONCE: usize = 8;

pub(super) struct Recovered {
    pub state: State,
    pub chain: Chain,
    pub replay: Replay,
    pub is_clean: bool,
    /// Whether something that follows the applied header could not be read.
    pub ends_unread: bool,
    /// Checkpoints from before format 4 have none.
    pub has_sums: bool,
}

/// What a frame does to the index.
enum Step {
    Changes(Vec<Change>, Vec<Place>),
    Values(Vec<(PackedKey, ValueRef)>, Vec<Place>),
    Missing(Vec<(PackedKey, ValueRef)>),
}

/// What a step does to one key.
enum Edit<'a> {
    Change(&'a Change, Place),
    Values(&'a [u8], SmallVec<[Placed; 2]>),
    Missing(&'a [(PackedKey, ValueRef)]),
}

struct Recovery<'a> {
    tuning: &'a Tuning,
    threads: Threads,
    piece_bytes: u64,
    /// Each segment's length, by its id.
    lengths: FxHashMap<u32, u64>,
    parts: Parts,
    steps: Vec<Step>,
    applied: Header,
    head: Head,
    clues: Clues,
    chain: Chain,
    replay: Replay,
    is_clean: bool,
    ends_unread: bool,
    has_sums: bool,
}

pub(super) fn recover(
    checkpoint: Option<&DataFile>,
    segments: &[Arc<DataFile>],
    digest_key: &DigestKey,
    tuning: &Tuning,
) -> Recovered {
    let piece_bytes = tuning.slack_bytes / 8;
    let mut recovery = Recovery {
        tuning,
        // A simulation's pieces are not worth a thread.
        threads: if piece_bytes >= 1 << 20 {
            Threads::available()
        } else {
            Threads::ONE
        },
        piece_bytes,
        lengths: segments.iter().map(|it| (it.id, it.durable())).collect(),
        parts: Parts::new(Index::new(digest_key.clone())),
        steps: Vec::new(),
        applied: Header::genesis(),
        head: Header::genesis().head(),
        clues: Clues::default(),
        chain: Chain::default(),
        replay: Replay::default(),
        is_clean: true,
        ends_unread: false,
        has_sums: false,
    };
    if let Some(checkpoint) = checkpoint {
        recovery.load(checkpoint, &BTreeMap::new(), digest_key);
        if !recovery.is_clean
            && let rebuilt = parity::rebuild(checkpoint)
            && !rebuilt.is_empty()
        {
            recovery.parts = Parts::new(Index::new(digest_key.clone()));
            recovery.load(checkpoint, &rebuilt, digest_key);
        }
    }
    recovery.ends_unread = !recovery.is_clean && recovery.applied.height == 0;
    let from = checkpoint.map_or(0, |file| file.order);
    recovery.replay(segments.iter().filter(|it| it.order >= from));
    Recovered {
        state: State {
            index: recovery.parts.into_whole(),
            applied: recovery.applied,
            head: recovery.head,
            clues: recovery.clues,
            losses: 0,
            written_off: None,
            segments: segments.iter().map(|it| (it.id, it.clone())).collect(),
        },
        chain: recovery.chain,
        replay: recovery.replay,
        is_clean: recovery.is_clean,
        ends_unread: recovery.ends_unread,
        has_sums: recovery.has_sums,
    }
}

impl Recovery<'_> {
    fn load(&mut self, file: &DataFile, rebuilt: &BTreeMap<u64, Frame>, digest_key: &DigestKey) {
        let part_bytes = file.durable().div_ceil(MAX_PARTS).max(self.piece_bytes);
        // Twins must lie in one part.
        let part_bytes = part_bytes.max(self.tuning.twinned_bytes());
        let load = |range: Range<u64>| {
            let (mut index, mut start, mut last) = (Index::new(digest_key.clone()), None, None);
            let mut take = |frame: &Frame| {
                let Frame::Leaves(leaves) = frame else { return };
                let bound = leaves.first().map(|leaf| leaf.bound.clone());
                if std::mem::replace(&mut last, bound.clone()) != bound {
                    let exists = |placed| exists(&self.lengths, placed);
                    leaves.iter().for_each(|leaf| index.load(leaf, exists));
                }
            };
            let mut has_sums = false;
            let mut rebuilt = rebuilt.range(range.clone()).peekable();
            let stretch = file.read_stretch(range, |found| {
                while let Some((_, frame)) = rebuilt.next_if(|(at, _)| **at < found.offset) {
                    take(frame);
                }
                match found.frame {
                    Frame::Start { applied, history } => start = Some((applied, history)),
                    Frame::Parity(_) => has_sums = true,
                    frame => take(&frame),
                }
            });
            rebuilt.for_each(|(_, frame)| take(frame));
            (index, start, stretch, has_sums)
        };
        let mut reached = 0;
        for (index, start, stretch, has_sums) in
            self.threads.map(pieces(file, part_bytes).collect(), load)
        {
            self.check(file, &stretch, &mut reached);
            self.parts.push(index);
            self.has_sums |= has_sums;
            if let Some((applied, history)) = start {
                (self.head, self.applied) = (applied.head(), applied);
                self.chain.history = history;
            }
        }
    }

    fn replay<'f>(&mut self, segments: impl Iterator<Item = &'f Arc<DataFile>>) {
        let mut all = Vec::new();
        for file in segments {
            self.replay.segments += 1;
            self.replay.bytes += file.durable();
            all.extend(pieces(file, self.piece_bytes).map(|range| (&**file, range)));
        }
        let mut reached = 0;
        for batch in all.chunks(PIECES_AT_ONCE) {
            for (file, frames, stretch) in self.threads.map(batch.into(), read_piece) {
                let mut end = reached;
                self.check(file, &stretch, &mut reached);
                for (found, places) in frames {
                    self.ends_unread |= std::mem::replace(&mut end, found.end) != found.offset;
                    self.take(file, found, places);
                }
                self.ends_unread |= stretch.range.end >= file.durable() && end != file.durable();
            }
            self.take_steps();
        }
    }

    /// A file is clean if its frames follow each other from its start to its end.
    fn check(&mut self, file: &DataFile, stretch: &Stretch, reached: &mut u64) {
        if let Some(frames) = &stretch.frames {
            self.is_clean &= stretch.is_unbroken && frames.start == *reached;
            *reached = frames.end;
        }
        if stretch.range.end >= file.durable() {
            self.is_clean &= std::mem::take(reached) == file.durable();
        }
    }

    fn take(&mut self, file: &DataFile, found: Found, places: Vec<Place>) {
        self.replay.weight += found.frame.weight();
        match found.frame {
            Frame::Block { ref header, .. } => {
                // A block that is written again may be torn where the first copy is whole.
                let is_new = self.chain.get(&header.head().hash).is_none();
                if is_new || !places.contains(&Place::MISSING) {
                    let extent = Extent {
                        place: file.place(found.offset),
                        len: (found.end - found.offset) as u32,
                    };
                    self.chain.add(found.frame, extent, places);
                }
            }
            Frame::Applied(header, clues) => {
                self.clues = clues;
                let (to, values) = (header.head(), self.parts.value_bytes());
                let path = self.chain.take_path(self.head, to, values, self.tuning);
                (self.steps).extend(
                    path.into_iter()
                        .map(|it| Step::Changes(it.changes, it.places)),
                );
                (self.applied, self.head, self.ends_unread) = (header, to, false);
            }
            Frame::Merged(changes) => self.steps.push(Step::Changes(changes, places)),
            Frame::Values(values) if places.is_empty() => self.steps.push(Step::Missing(values)),
            Frame::Values(values) => self.steps.push(Step::Values(values, places)),
            // Its range may cross parts.
            Frame::Spliced { start, end, leaves } => {
                self.take_steps();
                let exists = |placed| exists(&self.lengths, placed);
                self.parts
                    .join()
                    .load_range((&start, &end), &leaves, exists);
            }
            Frame::Loose(_) | Frame::Start { .. } | Frame::Leaves(_) | Frame::Parity(_) => {}
        }
    }

    fn take_steps(&mut self) {
        let steps = std::mem::take(&mut self.steps);
        let mut edits = Vec::from_iter((0..self.parts.len()).map(|_| Vec::new()));
        for step in &steps {
            match step {
                Step::Changes(changes, places) => {
                    for (change, place) in frame::with_places(changes, places) {
                        edits[self.parts.of(&pack(change.key()))].push(Edit::Change(change, place));
                    }
                }
                Step::Values(values, places) => {
                    for (key, copies) in frame::by_key(values, places) {
                        edits[self.parts.of(key)].push(Edit::Values(key, copies));
                    }
                }
                Step::Missing(values) => {
                    for of_key in values.chunk_by(|a, b| a.0 == b.0) {
                        edits[self.parts.of(&of_key[0].0)].push(Edit::Missing(of_key));
                    }
                }
            }
        }
        let work = self.parts.iter_mut().zip(edits);
        let work = work.filter(|(_, edits)| !edits.is_empty());
        self.threads.map(work.collect(), |(index, edits)| {
            for edit in edits {
                match edit {
                    Edit::Change(change, place) => change.apply(index, place),
                    Edit::Values(key, copies) => index.place(key, &copies),
                    Edit::Missing(of_key) => index.doubt(&of_key[0].0, |placed| {
                        of_key.iter().any(|(_, value)| *value == placed.value)
                    }),
                }
            }
        });
    }
}

fn pieces(file: &DataFile, bytes: u64) -> impl Iterator<Item = Range<u64>> + use<> {
    (0..file.durable().div_ceil(bytes)).map(move |piece| piece * bytes..(piece + 1) * bytes)
}

/// The frames that start in a range, each with the places of its values that are whole.
fn read_piece(
    (file, range): (&DataFile, Range<u64>),
) -> (&DataFile, Vec<(Found, Vec<Place>)>, Stretch) {
    let mut frames = Vec::new();
    let stretch = file.read_stretch(range, |found| {
        if !matches!(found.frame, Frame::Loose(_)) {
            let mut places = Vec::new();
            file.read_values(&found, |place, value| {
                places.push(value.map_or(Place::MISSING, |_| place))
            });
            frames.push((found, places));
        }
    });
    (file, frames, stretch)
}

fn exists(lengths: &FxHashMap<u32, u64>, placed: Placed) -> bool {
    let end = u64::from(placed.place.offset) + u64::from(placed.value.len) + TAG_BYTES as u64;
    lengths
        .get(&placed.place.segment)
        .is_some_and(|len| end <= *len)
}
