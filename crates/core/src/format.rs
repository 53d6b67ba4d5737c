//! Formats, and how a type gains a field without changing what older releases wrote.
//!
//! A value is always written in the oldest format that can hold it. A field marked
//! `#[serde(with = "since_2")]` takes no bytes in format 1, and reads from it as its default. If any
//! such field within a value holds something else, the whole value is written in format 2. So a
//! value's bytes, and with them its hash, depend on the value alone, whichever release writes it.

use std::{cell::Cell, fmt};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error as _};

use crate::ids::Nonce;

/// What a cluster's servers may write and send.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// Release 0.1.0's.
    pub const V1: Self = Self(1);
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    pub const V7: Self = Self(7);
    pub const V8: Self = Self(8);
    /// The oldest whose log the registry's own rules replay. A raise takes no snapshot, so a log of a later format
    /// can begin at this one.
    pub const OLDEST_REPLAYED: Self = Self::V4;
    /// The oldest that this release serves. Data of earlier formats is only decoded and migrated.
    pub const OLDEST: Self = Self::V6;
    /// This release reads every format up to this one.
    pub const NEWEST: Self = Self::V8;

    /// The encoding of every value that has no later field. A saved view of this format is hashed in one piece,
    /// and lists its revocations in the fields that [`View`](crate::view::View) converts at a raise.
    pub const BASE: Self = Self::V1;
    /// The seal of a saved view of this format hashes all of its apps as one part.
    pub const APPS_IN_ONE_PART: Self = Self::V2;
    /// See [`Self::has_custody`].
    pub const FIRST_WITH_CUSTODY: Self = Self::V3;

    /// Those that this release reads, oldest first.
    pub fn all() -> impl Iterator<Item = Self> {
        (Self::V1.0..=Self::NEWEST.0).map(Self)
    }

    pub fn is_known(self) -> bool {
        (Self::V1..=Self::NEWEST).contains(&self)
    }

    /// Whether each server proves its platform itself, and no admin has the registry's root.
    /// A trust root never changes, so a cluster that began before this keeps its first CA and attestations.
    pub fn has_custody(self) -> bool {
        self >= Self::FIRST_WITH_CUSTODY
    }

    /// Whether client certificates name the master secret.
    pub fn pins_secret(self) -> bool {
        self >= Self::V2
    }

    /// The oldest format with room for all of the value's fields. Enum variants don't count.
    pub fn needed_by<T: Serialize + ?Sized>(value: &T) -> Self {
        let mut bytes = Vec::new();
        write_oldest(value, &mut bytes);
        Self(bytes[0])
    }

    /// A node names its newest format in the top byte of each ping's id.
    pub fn in_ping(self, micros: u64) -> u64 {
        u64::from(self.0) << 56 | micros
    }

    /// The reverse of [`Self::in_ping`].
    pub fn of_ping(id: u64) -> (Self, u64) {
        (Self((id >> 56) as u8).max(Self::V1), id & (u64::MAX >> 8))
    }

    /// A replica names its newest format in its attestation's nonce.
    pub fn in_nonce(self) -> Nonce {
        Nonce(u128::from(self.0).to_le_bytes())
    }

    /// The reverse of [`Self::in_nonce`].
    pub fn of_nonce(nonce: Nonce) -> Self {
        Self(nonce.0[0]).max(Self::V1)
    }

    /// Serde hands a field no context, so the format in hand is kept for the length of one call.
    pub(crate) fn during<R>(self, work: impl FnOnce() -> R) -> R {
        let outer = (IN_HAND.replace(self), LEFT_OUT.take());
        let result = work();
        IN_HAND.set(outer.0);
        LEFT_OUT.set(outer.1);
        result
    }
}

impl Default for Format {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

thread_local! {
    /// Other encodings, such as JSON, see every field.
    static IN_HAND: Cell<Format> = const { Cell::new(Format::NEWEST) };
    /// The oldest format that has a field which has been left out so far.
    static LEFT_OUT: Cell<Option<Format>> = const { Cell::new(None) };
}

/// Defines a module for `#[serde(with = "...")]`, for a field that older formats lack.
macro_rules! since {
    ($name:ident, $format:expr) => {
        /// The field must keep its default in all that is sent or stored while the view's format is older.
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer};

            use super::Format;

            pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
            where
                T: Serialize + Default + PartialEq,
                S: Serializer,
            {
                super::write_since($format, value, serializer)
            }

            pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
            where
                T: Deserialize<'de> + Default,
                D: Deserializer<'de>,
            {
                super::read_since($format, deserializer)
            }
        }
    };
}

since!(since_2, Format::V2);
since!(since_3, Format::V3);
since!(since_4, Format::V4);
since!(since_5, Format::V5);
since!(since_6, Format::V6);
since!(since_7, Format::V7);
since!(since_8, Format::V8);

fn write_since<T, S>(since: Format, value: &T, serializer: S) -> Result<S::Ok, S::Error>
where
    T: Serialize + Default + PartialEq,
    S: Serializer,
{
    if IN_HAND.get() >= since {
        return value.serialize(serializer);
    }
    let left_out = LEFT_OUT.get();
    // † A field that is left out would be lost, and no hash or signature would cover it.
    if *value == T::default() {
        LEFT_OUT.set(Some(left_out.map_or(since, |it| it.min(since))));
        return serializer.serialize_unit();
    }
    IN_HAND.set(since);
    // † The bytes so far are also the newer format's, unless they lack one of its fields.
    match left_out.is_some_and(|it| it <= since) {
        true => Err(S::Error::custom("this value must be written again")),
        false => value.serialize(serializer),
    }
}

fn read_since<'de, T, D>(since: Format, deserializer: D) -> Result<T, D::Error>
where
    T: Deserialize<'de> + Default,
    D: Deserializer<'de>,
{
    if IN_HAND.get() >= since {
        T::deserialize(deserializer)
    } else {
        <()>::deserialize(deserializer).map(|()| T::default())
    }
}

/// Appends the number of the oldest format that holds the value, then the value as postcard.
pub(crate) fn write_oldest<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    write_around(value, &[], buffer);
}

/// Appends a value that is the same in every format, with no format's number.
pub(crate) fn write_bare<T: Serialize>(value: &T, buffer: &mut Vec<u8>) {
    let (lent, gap) = (&[], None);
    postcard::serialize_with_flavor(value, Appended { buffer, lent, gap })
        .expect("Kedge's types always encode");
}

/// Like [`write_oldest`], but leaves out `lent`, which is within the value, and returns where it belongs.
///
/// The format rises as fields ask for it, so nearly every value takes one pass.
pub(crate) fn write_around<T: Serialize + ?Sized>(
    value: &T,
    lent: &[u8],
    buffer: &mut Vec<u8>,
) -> Option<usize> {
    write_from(Format::V1, value, lent, buffer)
}

/// Like [`write_around`], in this format or a newer one.
pub(crate) fn write_from<T: Serialize + ?Sized>(
    mut format: Format,
    value: &T,
    lent: &[u8],
    buffer: &mut Vec<u8>,
) -> Option<usize> {
    let start = buffer.len();
    loop {
        buffer.push(0);
        let gap = None;
        let (written, needed) = format.during(|| {
            let written = postcard::serialize_with_flavor(value, Appended { buffer, lent, gap });
            (written, IN_HAND.get())
        });
        if let Ok(gap) = written {
            buffer[start] = needed.0;
            return gap;
        }
        assert!(needed > format, "Kedge's types always encode");
        buffer.truncate(start);
        format = needed;
    }
}

/// Postcard's own writers either start a new buffer or call `memcpy` for each byte of a hash.
struct Appended<'a> {
    buffer: &'a mut Vec<u8>,
    lent: &'a [u8],
    gap: Option<usize>,
}

impl postcard::ser_flavors::Flavor for Appended<'_> {
    type Output = Option<usize>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.buffer.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            // Most are numbers, for which a call to `memcpy` costs more than the copy.
            ..8 => bytes.iter().for_each(|&byte| self.buffer.push(byte)),
            _ if std::ptr::eq(bytes, self.lent) && self.gap.is_none() => {
                self.gap = Some(self.buffer.len())
            }
            _ => self.buffer.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Option<usize>> {
        Ok(self.gap)
    }
}
