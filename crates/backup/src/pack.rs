//! The part of making a backup that needs no other records, and so can run on any thread.

use kedge_core::{crypto::SecretKey, derive::MasterSecret, log::Key, wire};

use crate::{
    Item, Saved,
    outline::{key_hash, outline_key},
};

/// More than a usual record takes besides its values.
const RECORD_BYTES: usize = 128;

pub struct Packer {
    outline_key: SecretKey,
    since: Option<u64>,
}

/// Records in the order of their keys.
pub struct Packed {
    /// The items of those that have changed.
    pub(crate) bytes: Vec<u8>,
    /// Each with the hash of its key.
    pub(crate) records: Vec<([u8; 32], Packing)>,
}

pub(crate) enum Packing {
    /// With the length of its item.
    Changed(usize),
    Unchanged(Key),
}

impl Packer {
    /// Records up to version `since` are in the base, if there is one.
    pub fn new(secret: &MasterSecret, since: Option<u64>) -> Self {
        let outline_key = outline_key(secret);
        Self { outline_key, since }
    }

    pub fn pack(&self, page: Vec<Saved>) -> Packed {
        let values = page.iter().flat_map(|it| &it.1).map(|it| it.len());
        let mut bytes = Vec::with_capacity(RECORD_BYTES * page.len() + values.sum::<usize>());
        let mut records = Vec::with_capacity(page.len());
        for (record, values) in page {
            let (hash, start) = (key_hash(&self.outline_key, &record.key), bytes.len());
            if Some(record.version) > self.since {
                bytes = append(&Item::Record(record, values), bytes);
                records.push((hash, Packing::Changed(bytes.len() - start)));
            } else {
                records.push((hash, Packing::Unchanged(record.key)));
            }
        }
        Packed { bytes, records }
    }
}

/// An item comes after its length.
pub(crate) fn append(item: &Item, mut bytes: Vec<u8>) -> Vec<u8> {
    let start = bytes.len();
    bytes.extend([0; 4]);
    bytes = wire::encode_onto(item, bytes);
    let len = u32::try_from(bytes.len() - start - 4).expect("an item is below 4 GiB");
    bytes[start..][..4].copy_from_slice(&len.to_le_bytes());
    bytes
}
