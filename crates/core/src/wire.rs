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
    postcard::serialize_with_flavor(value, Appended(buffer)).expect("Kedge's types always encode")
}

/// Postcard's own writers either start a new buffer or call `memcpy` for each byte of a hash.
struct Appended(Vec<u8>);

impl postcard::ser_flavors::Flavor for Appended {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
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
