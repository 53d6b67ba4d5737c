//! What the index holds for one key, and keys in their packed form.

use kedge_core::{
    ids::AppId,
    log::{Key, Record, Space, ValueRef},
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The app, the space, then the name. Packed keys sort as [`Key`]s do.
pub type PackedKey = Vec<u8>;

/// Sorts after every packed key.
pub const END: &[u8] = &[0xff; NAME_START];
pub const NAME_START: usize = 9;

pub fn pack(key: &Key) -> PackedKey {
    pack_parts(key.app, key.space, &key.name)
}

pub fn pack_parts(app: AppId, space: Space, name: &str) -> PackedKey {
    pack_bytes(app, space, name.as_bytes())
}

pub fn pack_bytes(app: AppId, space: Space, name: &[u8]) -> PackedKey {
    [&app.0[..], &[space as u8], name].concat()
}

/// As [`pack_bytes`], but seldom on the heap.
pub fn pack_inline((app, space, name): (AppId, Space, &[u8])) -> SmallVec<[u8; 128]> {
    let mut key = SmallVec::from_slice(&app.0);
    key.push(space as u8);
    key.extend_from_slice(name);
    key
}

pub fn unpack(key: &[u8]) -> Key {
    let (app, space) = owner(key);
    let name = String::from_utf8_lossy(&key[NAME_START..]).into();
    Key { app, space, name }
}

pub fn owner(key: &[u8]) -> (AppId, Space) {
    let space = match key[NAME_START - 1] {
        0 => Space::Secret,
        1 => Space::Idempotency,
        2 => Space::Settings,
        3 => Space::Key,
        _ => unreachable!("the index holds only keys that `pack` made"),
    };
    (AppId(std::array::from_fn(|i| key[i])), space)
}

/// Where sealed bytes lie. It has a fixed width, so that moving a value never resizes a leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    #[serde(with = "postcard::fixint::le")]
    pub segment: u32,
    #[serde(with = "postcard::fixint::le")]
    pub offset: u32,
}

impl Place {
    /// Of a value that must come from a peer. No segment has this id.
    pub const MISSING: Self = Self {
        segment: 0,
        offset: 0,
    };

    /// Beyond the end of any segment. It is never saved.
    const DOUBT: u32 = 1 << 31;

    /// For after a failed read. The value counts as missing, but it may still be there.
    pub(super) fn doubted(self) -> Self {
        let offset = self.offset | Self::DOUBT;
        Self { offset, ..self }
    }

    pub fn undoubted(self) -> Self {
        let offset = self.offset & !Self::DOUBT;
        Self { offset, ..self }
    }

    pub fn is_doubted(self) -> bool {
        self.offset & Self::DOUBT != 0
    }

    pub fn is_missing(self) -> bool {
        self == Self::MISSING || self.is_doubted()
    }

    pub(super) fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.offset) << 32 | u64::from(self.segment)).to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: [u8; 8]) -> Self {
        let both = u64::from_le_bytes(bytes);
        Self {
            segment: both as u32,
            offset: (both >> 32) as u32,
        }
    }
}

/// For `#[serde(with)]`: places as one string of bytes, which is many times quicker than a list.
pub mod places {
    use serde::{Deserialize, Deserializer, Serializer};
    use smallvec::SmallVec;

    use super::Place;

    pub fn serialize<S: Serializer>(places: &[Place], serializer: S) -> Result<S::Ok, S::Error> {
        let bytes: SmallVec<[_; 16]> = places.iter().map(|it| it.to_bytes()).collect();
        serializer.serialize_bytes(bytes.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<SmallVec<[Place; 2]>, D::Error> {
        let (places, _) = <&[u8]>::deserialize(deserializer)?.as_chunks();
        Ok(places.iter().copied().map(Place::from_bytes).collect())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub value: ValueRef,
    pub place: Place,
}

impl Placed {
    pub fn is_missing(&self) -> bool {
        self.place.is_missing()
    }

    pub fn undoubted(self) -> Self {
        let place = self.place.undoubted();
        Self { place, ..self }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Entry {
    pub held: Record<()>,
    /// One for each of [`Record::values`].
    pub places: SmallVec<[Place; 2]>,
}

impl Entry {
    /// The value that the record brought is at `place`. Those that `old` has too keep their places.
    pub fn new<K>(record: &Record<K>, place: Place, old: Option<&Entry>) -> Self {
        let places = old.and_then(|old| old.places_after_put(record, place));
        Self {
            held: record.with_key(()),
            places: places.unwrap_or_else(|| Self::places_of(record, place, old)),
        }
    }

    /// The usual case: the record has one more revision, which is at `place`, and may have lost its oldest.
    fn places_after_put<K>(
        &self,
        record: &Record<K>,
        place: Place,
    ) -> Option<SmallVec<[Place; 2]>> {
        let (old, (newest, kept)) = (&self.held.revisions, record.revisions.split_last()?);
        let dropped = old.len().checked_sub(kept.len())?;
        let is_put = newest.value?.version == record.version && place != Place::MISSING;
        let has_only_revisions = record.details.is_none()
            && self.held.details.is_none()
            && self.places.len() == old.len();
        (is_put && has_only_revisions && old[dropped..] == *kept).then(|| {
            self.places[dropped..]
                .iter()
                .copied()
                .chain([place])
                .collect()
        })
    }

    fn places_of<K>(record: &Record<K>, place: Place, old: Option<&Entry>) -> SmallVec<[Place; 2]> {
        let known = || old.into_iter().flat_map(Entry::placed_values);
        let mut places = SmallVec::with_capacity(record.revisions.len());
        // Values keep their order, so each search starts where the last one ended.
        let mut later = known();
        record.values().for_each(|value| {
            let is_it = |placed: &Placed| placed.value == value;
            if value.version == record.version && place != Place::MISSING {
                return places.push(place);
            }
            let found = later.find(is_it).or_else(|| {
                later = known();
                later.find(is_it)
            });
            places.push(found.map_or(Place::MISSING, |placed| placed.place));
        });
        places
    }

    pub fn record(&self, key: &[u8]) -> Record {
        self.held.with_key(unpack(key))
    }

    pub fn placed_values(&self) -> impl Iterator<Item = Placed> {
        let places = self.held.values().zip(&self.places);
        places.map(|(value, &place)| Placed { value, place })
    }

    pub fn placed(&self, value: ValueRef) -> Option<Placed> {
        self.placed_values().find(|placed| placed.value == value)
    }

    pub fn missing(&self) -> u32 {
        let missing = self.places.iter().filter(|it| it.is_missing());
        missing.count() as u32
    }
}
