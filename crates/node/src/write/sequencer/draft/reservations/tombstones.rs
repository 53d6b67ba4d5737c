//! What the destroyed keys of a name had under each number, so that an import can bring back only the same.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_core::{
    limits::MAX_VALUE_BYTES,
    log::{Effect, Key, Record, ValueRef},
    revise::MAX_KEPT,
    wire,
};

use super::super::{Draft, Facts};

/// As many as one value holds. The lowest stay, since imports count from 1.
const MAX_NUMBERS: usize = MAX_VALUE_BYTES / 10;

/// By number, the start of each version's keyed hash. That is too little to find the key by.
pub(in super::super) type Tombstone = BTreeMap<u64, [u8; ValueRef::SHORT_HASH_BYTES]>;

/// Whether a destroyed key may have had a number that its tombstone lacks. Only a full key drops its oldest version.
pub(in super::super) fn may_have_had(tombstone: &Tombstone, number: u64) -> bool {
    tombstone.len() >= MAX_NUMBERS || tombstone.range(number..).count() >= MAX_KEPT as usize
}

impl Draft {
    /// `None` if the write in hand must wait for it.
    pub(in super::super) fn tombstone(
        &mut self,
        key: &Key,
        facts: &Facts<'_>,
    ) -> Option<Tombstone> {
        let key = key.tombstone();
        let stored = match (self.record(&key, facts)).and_then(|it| it.current()?.value) {
            Some(value) => self.stored(&key, value, facts)?,
            None => None,
        };
        Some((stored.and_then(|it| wire::decode(&it).ok())).unwrap_or_default())
    }

    /// Adds a key that has just been destroyed to its name's.
    pub(in super::super) fn bury(
        &mut self,
        key: &Record,
        mut tombstone: Tombstone,
        facts: &Facts<'_>,
    ) {
        let versions = key.revisions.iter();
        tombstone.extend(versions.filter_map(|it| Some((it.number, it.value?.content().1))));
        let kept = Tombstone::from_iter(tombstone.into_iter().take(MAX_NUMBERS));
        let (key, value) = (key.key.tombstone(), Bytes::from(wire::encode(&kept)));
        let old = self.record(&key, facts);
        let record = Record::plain(
            key,
            self.hashed(self.header.version + 1, &value),
            None,
            None,
        );
        self.push(old, Effect::Put { record, value }, facts);
    }
}
