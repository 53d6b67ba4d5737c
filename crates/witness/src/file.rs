//! A witness's one file, which has its key and its record.
//!
//! Writes take turns at its two halves, so a torn one leaves the last. Each half has two copies, so that damage to one
//! does not pass for a torn write.

use kedge_core::{ids::Hash, wire};
use serde::{Deserialize, Serialize};

use crate::Record;

/// The file begins with it.
pub const MARK: &[u8] = b"Kedge witness\n";
const COPY_BYTES: usize = 4096;
const HALF_BYTES: usize = 2 * COPY_BYTES;
pub const FILE_BYTES: usize = COPY_BYTES + 2 * HALF_BYTES;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// How many writes came before it.
    writes: u64,
    /// Its TLS key, as PKCS #8. Whatever loses the record must lose the witness's identity too.
    pub key: Vec<u8>,
    pub record: Record,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("no copy of its record is whole, or a newer release wrote them")]
    Damaged,
    #[error("a record of {0} bytes is too large")]
    TooLarge(usize),
}

impl Contents {
    pub fn new(key: Vec<u8>) -> Self {
        let record = Record::default();
        Self {
            writes: 0,
            key,
            record,
        }
    }

    pub fn read(file: &[u8]) -> Result<Self, FileError> {
        let copies = file.chunks(COPY_BYTES).skip(1).filter_map(|copy| {
            let ((hash, bytes), _): ((Hash, &[u8]), _) = wire::decode_prefix(copy).ok()?;
            (hash == Hash::of_bytes(bytes)).then(|| wire::decode::<Self>(bytes))
        });
        // † A whole copy that can't be read may be the newest.
        let copies = copies.collect::<Result<Vec<_>, _>>();
        let newest = copies
            .ok()
            .and_then(|it| it.into_iter().max_by_key(|it| it.writes));
        newest.ok_or(FileError::Damaged)
    }

    /// All of a new file.
    pub fn whole(&self) -> Result<Vec<u8>, FileError> {
        let mut file = MARK.to_vec();
        file.resize(COPY_BYTES, 0);
        file.extend(self.half()?.repeat(2));
        Ok(file)
    }

    /// Takes the record. Returns the bytes that store it, with their offset in the file.
    pub fn replace(&mut self, record: Record) -> Result<(u64, Vec<u8>), FileError> {
        (self.writes, self.record) = (self.writes + 1, record);
        let offset = COPY_BYTES as u64 + self.writes % 2 * HALF_BYTES as u64;
        Ok((offset, self.half()?))
    }

    fn half(&self) -> Result<Vec<u8>, FileError> {
        let bytes = wire::encode(self);
        let mut copy = wire::encode(&(Hash::of_bytes(&bytes), &bytes));
        if copy.len() > COPY_BYTES {
            return Err(FileError::TooLarge(copy.len()));
        }
        copy.resize(COPY_BYTES, 0);
        Ok(copy.repeat(2))
    }
}
