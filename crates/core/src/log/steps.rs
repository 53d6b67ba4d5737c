//! Format 3's bytes for a record's revisions. Each counts from the one before, so a put takes from
//! 6 to about 15 bytes where format 2 takes 34. Every write carries all that are kept.
//!
//! They are one string of bytes, with a count and then each step. Serde would take several times as long for them.
//!
//! | Step | Bytes |
//! |---|---|
//! | A put to which nothing has happened | Flags; how far its version is from the one before; each flagged field; 4 bytes of its hash |
//! | Any other | 1, then the revision as postcard |

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use smallvec::SmallVec;

use super::{Revision, Revisions, ValueRef};

pub(super) const OTHER: u8 = 1;
/// Its number is not the next, and how far it is follows.
const NUMBER: u8 = 2;
/// So for a later second.
const TIME: u8 = 4;
/// These two differ from those before, and follow whole.
const LEN: u8 = 8;
const WRITER_LEN: u8 = 16;
const HASH_BYTES: usize = ValueRef::SHORT_HASH_BYTES;
const MIN_STEP_BYTES: usize = 6;
const MAX_STEP_BYTES: usize = 72;

pub enum Steps<'a> {
    Lent(&'a [Revision]),
    Read(Revisions),
}

/// What a step counts from: the revision before.
#[derive(Default, Clone, Copy, PartialEq)]
pub(super) struct Base {
    pub number: u64,
    pub version: u64,
    pub created_s: u32,
    len: u32,
    writer_len: u8,
}

impl Steps<'_> {
    pub fn into_revisions(self) -> Revisions {
        match self {
            Self::Lent(revisions) => revisions.into(),
            Self::Read(revisions) => revisions,
        }
    }
}

impl Base {
    #[inline]
    pub fn of(revision: &Revision) -> Self {
        Self {
            number: revision.number,
            version: revision.version,
            created_s: revision.created_s,
            len: revision.value.map_or(0, |it| it.len),
            writer_len: revision.value.map_or(0, |it| it.hash[HASH_BYTES]),
        }
    }

    /// Of the put that it stands for.
    #[inline]
    pub fn value(&self, hash: [u8; HASH_BYTES]) -> ValueRef {
        // Made in a register, since the processor stalls when it reads what several narrow stores wrote.
        let hash = u128::from(u32::from_le_bytes(hash)) | u128::from(self.writer_len) << 32;
        ValueRef {
            version: self.version,
            len: self.len,
            hash: hash.to_le_bytes(),
        }
    }

    /// The put that it stands for.
    #[inline]
    pub fn revision(&self, hash: [u8; HASH_BYTES]) -> Revision {
        Revision {
            number: self.number,
            created_s: self.created_s,
            ..Revision::plain(self.value(hash))
        }
    }

    pub fn push(self, revision: &Revision, out: &mut Vec<u8>) {
        let mut step = [0; MAX_STEP_BYTES];
        let len = self.write(revision, &mut step, 0);
        out.extend_from_slice(&step[..len]);
    }

    /// Returns where the step ends.
    fn write(self, revision: &Revision, out: &mut [u8], mut at: usize) -> usize {
        let is_put = |it: &ValueRef| it.version == revision.version && it.is_short();
        let Some(value) = revision.readable().filter(is_put) else {
            let step = postcard::to_slice(&(OTHER, revision), &mut out[at..]);
            return at + step.expect("a step has room").len();
        };
        let (start, next) = (at, Self::of(revision));
        (out[start], at) = (
            0,
            write_number(next.version.wrapping_sub(self.version), out, at + 1),
        );
        for (flag, field, usual) in [
            (NUMBER, next.number.wrapping_sub(self.number), 1),
            (TIME, next.created_s.wrapping_sub(self.created_s).into(), 0),
            (LEN, next.len.into(), self.len.into()),
            (WRITER_LEN, next.writer_len.into(), self.writer_len.into()),
        ] {
            if field != usual {
                out[start] |= flag;
                at = write_number(field, out, at);
            }
        }
        out[at..at + HASH_BYTES].copy_from_slice(&value.hash[..HASH_BYTES]);
        at + HASH_BYTES
    }

    /// The next base and the put's hash. `None` if the step is no put.
    #[inline(always)]
    pub fn read_put(self, bytes: &mut &[u8]) -> Option<(Self, [u8; HASH_BYTES])> {
        let flags = *bytes
            .split_off_first()
            .filter(|it| *it & !(NUMBER | TIME | LEN | WRITER_LEN) == 0)?;
        let version = self.version.wrapping_add(read_number(bytes)?);
        let mut field = |flag: u8, usual: u64| match flags & flag {
            0 => Some(usual),
            _ => read_number(bytes),
        };
        let next = Self {
            version,
            number: self.number.wrapping_add(field(NUMBER, 1)?),
            created_s: self
                .created_s
                .wrapping_add(field(TIME, 0)?.try_into().ok()?),
            len: field(LEN, self.len.into())?.try_into().ok()?,
            writer_len: field(WRITER_LEN, self.writer_len.into())?.try_into().ok()?,
        };
        Some((next, *bytes.split_off(..HASH_BYTES)?.first_chunk()?))
    }
}

/// Seven bits a byte, lowest first, as postcard has them.
#[inline]
fn write_number(mut number: u64, out: &mut [u8], mut at: usize) -> usize {
    while number >= 0x80 {
        out[at] = number as u8 | 0x80;
        (number, at) = (number >> 7, at + 1);
    }
    out[at] = number as u8;
    at + 1
}

#[inline]
pub fn push_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
pub(super) fn read_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = match **bytes {
        [only @ ..0x80, ref rest @ ..] => (only.into(), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
        _ => read_long_number(bytes)?,
    };
    *bytes = rest;
    Some(number)
}

fn read_long_number(mut bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some((number, bytes));
        }
        shift += 7;
    }
}

fn read_all(mut bytes: &[u8]) -> Option<Revisions> {
    let count = usize::try_from(read_number(&mut bytes)?).ok();
    let count = count.filter(|count| *count <= bytes.len() / MIN_STEP_BYTES)?;
    let (mut revisions, mut base) = (Vec::with_capacity(count), Base::default());
    for _ in 0..count {
        let revision = match bytes.strip_prefix(&[OTHER]) {
            Some(rest) => {
                let other;
                (other, bytes) = postcard::take_from_bytes(rest).ok()?;
                other
            }
            None => base
                .read_put(&mut bytes)
                .map(|(it, hash)| it.revision(hash))?,
        };
        base = Base::of(&revision);
        revisions.push(revision);
    }
    bytes.is_empty().then(|| revisions.into())
}

impl Serialize for Steps<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let revisions = match self {
            Self::Lent(revisions) => revisions,
            Self::Read(revisions) => &revisions[..],
        };
        let mut room: SmallVec<[u8; 1024]> =
            SmallVec::from_elem(0, MAX_STEP_BYTES * (1 + revisions.len()));
        let out = &mut room[..];
        let (mut at, mut base) = (
            write_number(revisions.len() as u64, out, 0),
            Base::default(),
        );
        for revision in revisions {
            (at, base) = (base.write(revision, out, at), Base::of(revision));
        }
        serializer.serialize_bytes(&out[..at])
    }
}

impl<'de> Deserialize<'de> for Steps<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let revisions = read_all(<&[u8]>::deserialize(deserializer)?);
        (revisions.map(Self::Read)).ok_or_else(|| D::Error::custom("these are no revisions"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_and_the_smallest_revisions_survive_and_no_cut_is_taken() {
        let value = ValueRef {
            version: u64::MAX,
            len: u32::MAX,
            hash: [0xff; 16],
        };
        let put = Revision {
            created_s: u32::MAX,
            ..Revision::plain(value.shortened())
        };
        let largest = Revision {
            value: Some(value),
            deleted_s: Some(u32::MAX),
            ..put
        };
        let smallest = Revision {
            number: 0,
            version: 0,
            value: None,
            created_s: 0,
            deleted_s: None,
        };
        let lists = [
            vec![],
            vec![largest; 20],
            vec![smallest; 20],
            vec![put, smallest, put, largest, put],
        ];
        for revisions in lists {
            let bytes = postcard::to_stdvec(&Steps::Lent(&revisions)).unwrap();
            let steps: &[u8] = postcard::from_bytes(&bytes).unwrap();
            assert_eq!(read_all(steps).unwrap()[..], revisions);
            assert!((0..steps.len()).all(|len| read_all(&steps[..len]).is_none()));
        }
    }
}
