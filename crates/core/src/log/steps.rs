//! Format 3's bytes for a record's revisions. Each counts from the one before, so a put takes about
//! 13 bytes where format 2 takes 34. Every write carries, and every node hashes, all that are kept.
//!
//! They are one string of bytes, with a count and then each step. Serde would take several times as long for them.
//!
//! | Step | Bytes |
//! |---|---|
//! | A put to which nothing has happened | 0; how far its number, version and time are from those before, and its length; 5 bytes of its hash |
//! | Any other | 1, then the revision as postcard |

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use smallvec::SmallVec;

use super::{Revision, Revisions, ValueRef};

pub(super) const PUT: u8 = 0;
const OTHER: u8 = 1;
const HASH_BYTES: usize = ValueRef::SHORT_HASH_BYTES + 1;
const MIN_STEP_BYTES: usize = 6;
const MAX_STEP_BYTES: usize = 72;

pub enum Steps<'a> {
    Lent(&'a [Revision]),
    Read(Revisions),
}

/// The number, version and time of the revision before.
#[derive(Default, Clone, Copy)]
pub(super) struct Base(pub u64, pub u64, pub u32);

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
        Self(revision.number, revision.version, revision.created_s)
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
        out[at] = PUT;
        at = write_number(revision.number.wrapping_sub(self.0), out, at + 1);
        at = write_number(revision.version.wrapping_sub(self.1), out, at);
        at = write_number(revision.created_s.wrapping_sub(self.2).into(), out, at);
        at = write_number(value.len.into(), out, at);
        out[at..at + HASH_BYTES].copy_from_slice(&value.hash[..HASH_BYTES]);
        at + HASH_BYTES
    }

    #[inline(always)]
    pub fn read_put(self, bytes: &mut &[u8]) -> Option<Revision> {
        let number = self.0.wrapping_add(read_number(bytes)?);
        let version = self.1.wrapping_add(read_number(bytes)?);
        let created_s = self.2.wrapping_add(read_number(bytes)?.try_into().ok()?);
        let len = read_number(bytes)?.try_into().ok()?;
        let (&[a, b, c, d, e], rest) = bytes.split_first_chunk::<HASH_BYTES>()?;
        // Made in a register, since the processor stalls when it reads what several narrow stores wrote.
        let hash = u128::from(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])).to_le_bytes();
        *bytes = rest;
        Some(Revision {
            number,
            created_s,
            ..Revision::plain(ValueRef { version, len, hash })
        })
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
        match *bytes.split_off_first()? {
            PUT => {
                let put = base.read_put(&mut bytes)?;
                base = Base::of(&put);
                revisions.push(put);
            }
            OTHER => {
                let (other, rest) = postcard::take_from_bytes(bytes).ok()?;
                (base, bytes) = (Base::of(&other), rest);
                revisions.push(other);
            }
            _ => return None,
        }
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
