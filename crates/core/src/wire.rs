//! The one encoding of messages and stored records: a version byte, then postcard.
//!
//! Postcard names nothing, so within a version an enum may only gain variants at its end, and a
//! struct may not change.

use serde::{Deserialize, Serialize};

pub const FORMAT_VERSION: u8 = 1;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("format version {0} is not known to this release")]
    UnknownVersion(u8),
    #[error("the bytes are damaged or cut short")]
    Malformed,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(128))
}

/// Appends the encoding to `buffer`.
pub fn encode_onto<T: Serialize + ?Sized>(value: &T, mut buffer: Vec<u8>) -> Vec<u8> {
    buffer.push(FORMAT_VERSION);
    postcard::to_io(value, buffer).expect("Kedge's types always encode")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::Malformed),
    }
}

/// Decodes one value, and returns the bytes after it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    match bytes.split_first() {
        Some((&FORMAT_VERSION, rest)) => {
            postcard::take_from_bytes(rest).map_err(|_| DecodeError::Malformed)
        }
        Some((&version, _)) => Err(DecodeError::UnknownVersion(version)),
        None => Err(DecodeError::Malformed),
    }
}
