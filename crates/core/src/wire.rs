//! The one encoding of messages and stored records: a format's number, then postcard.
//!
//! Postcard names nothing, so an enum may only gain variants at its end, and a struct only fields
//! that are marked as [`format`](mod@format) describes.

use serde::{Deserialize, Serialize};

use crate::format::{self, Format};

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
    format::write_oldest(value, &mut buffer);
    buffer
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
    let (&number, rest) = bytes.split_first().ok_or(DecodeError::Malformed)?;
    if !Format(number).is_known() {
        return Err(DecodeError::UnknownVersion(number));
    }
    let read = Format(number).during(|| postcard::take_from_bytes(rest));
    read.map_err(|_| DecodeError::Malformed)
}
