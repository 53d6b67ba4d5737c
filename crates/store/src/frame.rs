//! What the frames of segments and checkpoints say.

use bytes::Bytes;
use kedge_core::{
    format::{since_2, since_3, since_6},
    log::{Block, Entry, Header, Key, Record, ValueRef},
    wire,
    write::Receipt,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    chain::History,
    gap::Clues,
    index::{Index, PackedKey, Place, Placed, SavedLeaf},
};

/// Replaying a frame over a state that already includes it does no harm.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    /// Followed by the value of each put that brings one. Its fields are encoded as in the block itself.
    Block {
        header: Header,
        changes: Vec<Change>,
        receipts: Vec<Receipt>,
        #[serde(with = "since_2")]
        audit: Bytes,
        #[serde(with = "since_3")]
        shifts: Bytes,
        #[serde(with = "kedge_core::format::since_4")]
        formers: Vec<kedge_core::revise::Former>,
        #[serde(with = "kedge_core::format::since_6")]
        pasts: Vec<(u64, kedge_core::revise::Past)>,
    },
    /// The state moves to this anchored header, through whichever of its ancestors are stored.
    Applied(Header, #[serde(with = "since_6")] Clues),
    /// From a peer's state.
    Merged(Vec<Change>),
    /// Followed by these values, which came from a peer or from a segment that is being emptied.
    /// If none follow, they were missing. Earlier releases take that for copies that are damaged.
    Values(Vec<(PackedKey, ValueRef)>),
    /// Opens a checkpoint.
    Start { applied: Header, history: History },
    /// The rest of a checkpoint.
    Leaves(Vec<SavedLeaf>),
    /// From a peer's state: these leaves replace the keys from `start` up to but not including `end`.
    Spliced {
        start: PackedKey,
        end: PackedKey,
        leaves: Vec<SavedLeaf>,
    },
    /// Followed by these values from a peer, in a segment of their own. Only [`Frame::Spliced`] says whose they are.
    Loose(Vec<ValueRef>),
    /// Among a checkpoint's leaves, from format 4.
    Parity(Sum),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Sum {
    /// Each frame's offset, and its length before it was sealed.
    pub frames: Vec<(u64, usize)>,
    /// Their XOR.
    pub bytes: Vec<u8>,
}

/// The variant's number.
const BLOCK: u8 = 0;

/// An effect without its value.
#[derive(Serialize, Deserialize)]
pub enum Change {
    Put(Record),
    Delete(Key, u64),
    Erase(Key, u64),
}

/// A frame and its values, as they will lie in a file but for the sealing.
pub enum Unsealed {
    /// A [`Frame::Block`], made of the bytes that the block came in.
    Block(Block),
    Other {
        frame: Vec<u8>,
        values: Vec<(ValueRef, Bytes)>,
        weight: u64,
    },
}

impl Unsealed {
    /// The encoded frame, in pieces.
    pub fn frame(&self) -> [&[u8]; 4] {
        match self {
            Self::Other { frame, .. } => [frame, &[], &[], &[]],
            // Each of the two starts with its format, and a header is the same in all.
            Self::Block(block) => {
                let [header, body] = block.listing();
                [&body[..1], &[BLOCK], &header[1..], &body[1..]]
            }
        }
    }

    /// The reverse of [`Self::frame`] for a block: its header, and its body up to its values.
    pub fn listing_in(frame: &[u8]) -> Option<(Header, [&[u8]; 2])> {
        let (format, rest) = frame.split_at_checked(1)?;
        let (header, body) = postcard::take_from_bytes(rest.strip_prefix(&[BLOCK])?).ok()?;
        Some((header, [format, body]))
    }

    pub fn for_each_value(&self, mut visit: impl FnMut(ValueRef, &[u8])) {
        match self {
            Self::Block(block) => block.values().for_each(|(it, bytes)| visit(it, bytes)),
            Self::Other { values, .. } => values.iter().for_each(|(it, bytes)| visit(*it, bytes)),
        }
    }

    /// See [`Frame::weight`].
    pub fn weight(&self) -> u64 {
        match self {
            Self::Block(block) => 1 + block.entries().len() as u64,
            Self::Other { weight, .. } => *weight,
        }
    }
}

impl Frame {
    pub fn with_values<'a>(&self, values: impl Iterator<Item = &'a Bytes>) -> Unsealed {
        Unsealed::Other {
            frame: wire::encode(self),
            values: self.values().into_iter().zip(values.cloned()).collect(),
            weight: self.weight(),
        }
    }

    pub fn alone(&self) -> Unsealed {
        self.with_values([].into_iter())
    }

    /// The values that follow this frame, in order.
    pub fn values(&self) -> Vec<ValueRef> {
        match self {
            Self::Block { changes, .. } => changes.iter().filter_map(Change::brought).collect(),
            Self::Values(values) => values.iter().map(|(_, value)| *value).collect(),
            Self::Loose(values) => values.clone(),
            _ => Vec::new(),
        }
    }

    /// Roughly how many changes to the index a replay costs.
    pub fn weight(&self) -> u64 {
        match self {
            Self::Block { changes, .. } | Self::Merged(changes) => 1 + changes.len() as u64,
            Self::Values(values) => 1 + values.len() as u64,
            Self::Spliced { leaves, .. } => 1 + leaves.len() as u64,
            _ => 1,
        }
    }
}

impl Change {
    pub fn apply(&self, index: &mut Index, place: Place) {
        match self {
            Self::Put(record) => index.put(record, place),
            Self::Delete(key, _) | Self::Erase(key, _) => index.delete(key),
        }
    }

    fn brought(&self) -> Option<ValueRef> {
        match self {
            Self::Put(record) => record.brought(),
            Self::Delete(..) | Self::Erase(..) => None,
        }
    }

    pub fn key(&self) -> &Key {
        match self {
            Self::Put(record) => &record.key,
            Self::Delete(key, _) | Self::Erase(key, _) => key,
        }
    }
}

/// `places` has one for each value that a put brings, or none at all.
pub fn with_places<'a>(
    changes: &'a [Change],
    places: &[Place],
) -> impl Iterator<Item = (&'a Change, Place)> {
    let mut places = places.iter().copied();
    changes.iter().map(move |change| {
        let place = change.brought().and_then(|_| places.next());
        (change, place.unwrap_or(Place::MISSING))
    })
}

pub fn apply_changes(index: &mut Index, changes: &[Change], places: &[Place]) {
    with_places(changes, places).for_each(|(change, place)| change.apply(index, place));
}

/// `is_exact` says that the index holds just the records of the block's parent.
pub fn apply_block(index: &mut Index, block: &Block, places: &[Place], is_exact: bool) {
    let mut places = places.iter().copied();
    // † A shift is from the record that the sequencer had. Over any other it would hide the difference.
    let mut shifts = block.shifts().filter(|_| is_exact);
    let mut room = Vec::new();
    for entry in block.entries() {
        let place = entry.brought().and_then(|_| places.next());
        let (place, shift) = (place.unwrap_or(Place::MISSING), shifts.next());
        match entry {
            Entry::Puts(record) => index.append(record, place, shift, &mut room),
            Entry::Whole(effect) => {
                index.set(effect.key(), effect.record().map(|it| (it, place)), shift)
            }
        }
    }
}

pub fn apply_values(index: &mut Index, values: &[(PackedKey, ValueRef)], places: &[Place]) {
    by_key(values, places).for_each(|(key, copies)| index.place(key, &copies));
}

/// Each run of one key's values, with their places.
pub fn by_key<'a>(
    values: &'a [(PackedKey, ValueRef)],
    places: &'a [Place],
) -> impl Iterator<Item = (&'a [u8], SmallVec<[Placed; 2]>)> {
    let mut places = places.iter();
    values.chunk_by(|a, b| a.0 == b.0).map(move |run| {
        let copies = run.iter().zip(places.by_ref());
        let copies = copies.map(|(&(_, value), &place)| Placed { value, place });
        (&run[0].0[..], copies.collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each rewrite of a long history decodes all of it.
    #[test]
    fn a_keys_moved_values_are_noted_at_once() {
        let (len, hash) = (1, [0; 16]);
        let value = |version| {
            (
                vec![u8::from(version > 1000)],
                ValueRef { version, len, hash },
            )
        };
        let values = Vec::from_iter((1..=1002).map(value));
        let places = Vec::from_iter((1..=1002).map(|offset| Place { segment: 1, offset }));
        let runs = Vec::from_iter(by_key(&values, &places).map(|(_, copies)| copies));
        assert_eq!(Vec::from_iter(runs.iter().map(|it| it.len())), [1000, 2]);
        assert!((runs.iter().flatten()).all(|it| it.value.version == u64::from(it.place.offset)));
    }
}
