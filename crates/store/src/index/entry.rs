//! What the index holds for one key, and keys in their packed form.

use kedge_core::{
    ids::AppId,
    log::{Key, Record, Space, ValueRef},
};
use serde::{Deserialize, Serialize};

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
    let space = if key[NAME_START - 1] == Space::Secret as u8 {
        Space::Secret
    } else {
        Space::Idempotency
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

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub current: Slot,
    pub previous: Option<Slot>,
    pub expires_ms: Option<u64>,
}

impl Entry {
    /// Keeps the places of those values that `old` has too.
    pub fn new(record: &Record, old: Option<Entry>) -> Self {
        let slot = |value| {
            let kept = old.and_then(|old| old.slots().find(|slot| slot.value == value));
            kept.unwrap_or(Slot {
                value,
                place: Place::MISSING,
            })
        };
        Self {
            current: slot(record.current),
            previous: record.previous.map(slot),
            expires_ms: record.expires_ms,
        }
    }

    pub fn record(&self, key: &[u8]) -> Record {
        Record {
            key: unpack(key),
            current: self.current.value,
            previous: self.previous.map(|slot| slot.value),
            expires_ms: self.expires_ms,
        }
    }

    pub fn slots(self) -> impl Iterator<Item = Slot> {
        std::iter::once(self.current).chain(self.previous)
    }

    pub fn missing(self) -> u32 {
        self.slots().filter(Slot::is_missing).count() as u32
    }
}
