//! The one encoding of messages and stored records: a format's number, then postcard.
//!
//! Postcard names nothing, so an enum may only gain variants at its end, and a struct only fields
//! that are marked as [`format`](mod@format) describes.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

/// The encoding in three parts. If the value holds `lent`, that is the middle one, and is not copied.
pub fn encode_around<T: Serialize + ?Sized>(value: &T, lent: &Bytes) -> [Bytes; 3] {
    let mut buffer = Vec::with_capacity(256);
    let gap = format::write_around(value, lent, &mut buffer);
    let mut rest = Bytes::from(buffer);
    match gap {
        Some(gap) => [rest.split_to(gap), lent.clone(), rest],
        None => [rest, Bytes::new(), Bytes::new()],
    }
}

/// Appends the first and the last of [`encode_around`]'s parts.
pub fn encode_without<T: Serialize + ?Sized>(value: &T, lent: &[u8], buffer: &mut Vec<u8>) {
    format::write_around(value, lent, buffer);
}

/// The same bytes as [`encode`], for a value with one [`lendable`] field that many values have. That is the
/// middle part, and `field` returns its [`encode_from`].
pub fn encode_lending<T: Serialize>(value: &T, field: impl FnOnce(Format) -> Bytes) -> [Bytes; 3] {
    let write = |least| {
        let mut buffer = Vec::with_capacity(256);
        IS_LENDING.set(true);
        let gap = format::write_from(least, value, &STAND_IN, &mut buffer);
        IS_LENDING.set(false);
        (Bytes::from(buffer), gap.expect("it has a lendable field"))
    };
    let middle = field(Format(write(Format::BASE).0[0]));
    let (rest, gap) = write(Format(middle[0]));
    // The stand-in has left its length.
    [rest.slice(..gap - 1), middle.slice(1..), rest.slice(gap..)]
}

/// In the oldest format that holds it and is no older than `least`.
pub fn encode_from<T: Serialize + ?Sized>(least: Format, value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    format::write_from(least, value, &[], &mut buffer);
    buffer
}

/// For `#[serde(serialize_with)]`, on a field that [`encode_lending`] takes from elsewhere.
pub fn lendable<T: Serialize, S: Serializer>(field: &T, serializer: S) -> Result<S::Ok, S::Error> {
    match IS_LENDING.get() {
        true => serializer.serialize_bytes(&STAND_IN),
        false => field.serialize(serializer),
    }
}

static STAND_IN: [u8; 8] = [0; 8];

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(DecodeError::Malformed),
    }
}

thread_local! {
    /// Serde hands a field no context, so what [`decode_sharing`] reads is kept for the length of the call.
    static SOURCE: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
    static IS_LENDING: Cell<bool> = const { Cell::new(false) };
}

/// Blocks and writes' values are then not copied, and so keep all of `bytes` in memory.
pub fn decode_sharing<'a, T: Deserialize<'a>>(bytes: &'a Bytes) -> Result<T, DecodeError> {
    let outer = SOURCE.replace(bytes.clone());
    let decoded = decode(bytes);
    SOURCE.set(outer);
    decoded
}

/// For `#[serde(deserialize_with)]`, on a field that [`decode_sharing`] need not copy.
pub fn shared<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Bytes, D::Error> {
    let part = <&[u8]>::deserialize(deserializer)?;
    Ok(SOURCE.with_borrow(
        |source| match source.as_ptr_range().contains(&part.as_ptr()) {
            true => source.slice_ref(part),
            false => Bytes::copy_from_slice(part),
        },
    ))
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
