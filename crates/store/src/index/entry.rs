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
    [&app.0[..], &[space as u8], name.as_bytes()].concat()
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
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub value: ValueRef,
    pub place: Place,
}

impl Slot {
    pub fn is_missing(&self) -> bool {
        self.place == Place::MISSING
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
    pub fn new(record: &Record, place: Place, old: Option<&Entry>) -> Self {
        let known: SmallVec<[Slot; 2]> = old.into_iter().flat_map(Entry::slots).collect();
        // Values keep their order, so each search starts where the last one ended.
        let mut next = 0;
        let place_of = |value: ValueRef| {
            if value.version == record.version && place != Place::MISSING {
                return place;
            }
            let found = (next..known.len())
                .chain(0..next)
                .find(|&at| known[at].value == value);
            found.map_or(Place::MISSING, |at| {
                next = at + 1;
                known[at].place
            })
        };
        Self {
            held: record.with_key(()),
            places: record.values().map(place_of).collect(),
        }
    }

    pub fn record(&self, key: &[u8]) -> Record {
        self.held.with_key(unpack(key))
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        let places = self.held.values().zip(&self.places);
        places.map(|(value, &place)| Slot { value, place })
    }

    pub fn slot(&self, value: ValueRef) -> Option<Slot> {
        self.slots().find(|slot| slot.value == value)
    }

    pub fn missing(&self) -> u32 {
        let missing = self.places.iter().filter(|it| **it == Place::MISSING);
        missing.count() as u32
    }
}
