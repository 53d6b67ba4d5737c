//! One entry's bytes in a leaf: the lengths of its middle and its body, the middle of its key, and the body.

use kedge_core::log::{self, Details, NOTHING_MORE, Puts, Record, Revision, Steps, ValueRef};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::entry::{Entry, Place, Placed};

pub struct Cell<'a> {
    /// What is left of the key without the ends that the whole leaf shares.
    pub middle: &'a [u8],
    body: &'a [u8],
}

/// Each shape but `Whole` leaves out what can be inferred.
#[derive(Serialize, Deserialize)]
enum Body<'a> {
    /// After the variant's byte, these are format 1's bytes.
    Plain {
        current: Placed,
        previous: Option<Placed>,
        expires_ms: Option<u64>,
    },
    PutOnce(Put),
    /// The second put's version and time count from the first's, whose number is given.
    PutAgain(u64, Put, Put),
    Whole(Box<Whole>),
    /// From here on, a value names its writer. This one gives that name's length.
    WrittenOnce(Put, u8),
    Stepped {
        /// How far the record's version is beyond its newest revision's.
        since: u64,
        steps: Steps<'a>,
        expires_ms: Option<u64>,
        expired: bool,
        details: Option<Box<Details>>,
        #[serde(with = "super::entry::places")]
        places: SmallVec<[Place; 2]>,
    },
}

const PLAIN: u8 = 0;
/// The variant, and a version that is its newest revision's.
const STEPPED: [u8; 2] = [5, 0];

/// A revision of format 2 to which nothing has happened.
#[derive(Serialize, Deserialize)]
struct Put {
    version: u64,
    len: u32,
    hash: [u8; ValueRef::SHORT_HASH_BYTES],
    created_s: u32,
    place: Place,
}

#[derive(Serialize, Deserialize)]
struct Whole {
    version: u64,
    revisions: Vec<Revision>,
    expires_ms: Option<u64>,
    expired: bool,
    details: Option<Details>,
    places: Vec<Place>,
}

impl<'a> Cell<'a> {
    /// The first cell, and the bytes after it.
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (lengths, rest) = match bytes {
            [] => return None,
            [middle @ ..0x80, body @ ..0x80, rest @ ..] => {
                (((*middle).into(), (*body).into()), rest)
            }
            [middle @ ..0x80, low, high @ ..0x80, rest @ ..] => {
                let body = usize::from(low & 0x7f) | usize::from(*high) << 7;
                (((*middle).into(), body), rest)
            }
            _ => postcard::take_from_bytes::<(usize, usize)>(bytes).ok()?,
        };
        let (middle, rest) = rest.split_at(lengths.0);
        let (body, rest) = rest.split_at(lengths.1);
        Some((Self { middle, body }, rest))
    }

    pub fn entry(&self) -> Entry {
        let body = postcard::from_bytes::<Body>(self.body);
        body.expect("a leaf holds only what `write` wrote").into()
    }

    /// Its revisions and their places as they lie, if it is [`Body::Stepped`] and only puts have happened to it.
    #[inline]
    pub fn puts(&self) -> Option<(Puts<'a>, &'a [[u8; 8]])> {
        let mut rest = self.body.strip_prefix(&STEPPED)?;
        let puts = Puts::read(&mut rest)?;
        let (_, places) = rest.strip_prefix(&NOTHING_MORE)?.as_rchunks();
        Some((puts, places))
    }

    /// Appends the cell as format 1 has it, with no tail cut off. False if it can't.
    pub fn to_format_1(&self, tail: &[u8], out: &mut Vec<u8>) -> bool {
        let [PLAIN, body @ ..] = self.body else {
            return false;
        };
        out.extend(((self.middle.len() + tail.len()) as u16).to_le_bytes());
        out.push(body.len() as u8);
        for part in [self.middle, tail, body] {
            out.extend_from_slice(part);
        }
        true
    }
}

pub fn write(middle: &[u8], entry: &Entry, out: &mut Vec<u8>) {
    let (body, mut small) = (Body::from(entry), [0; 320]);
    match postcard::to_slice(&body, &mut small) {
        Ok(body) => write_parts(middle, [body, &[]], out),
        Err(_) => {
            let body = postcard::to_stdvec(&body).expect("an entry always encodes");
            write_parts(middle, [&body, &[]], out)
        }
    }
}

/// What [`write`] gives for a record of two or more such puts, of which the newest is at `place`.
pub fn write_puts(
    middle: &[u8],
    puts: Puts<'_>,
    (older, place): (&[[u8; 8]], Place),
    out: &mut Vec<u8>,
) {
    let start = out.len();
    out.extend_from_slice(&STEPPED);
    puts.write(out);
    out.extend_from_slice(&NOTHING_MORE);
    push_number(size_of::<Place>() * puts.count(), out);
    out.extend_from_slice(older.as_flattened());
    out.extend_from_slice(&place.to_bytes());
    let body_len = out.len() - start;
    push_number(middle.len(), out);
    push_number(body_len, out);
    out.extend_from_slice(middle);
    out[start..].rotate_left(body_len);
}

/// Format 1 gives the two lengths in two bytes and one.
pub fn from_format_1(mut cells: &[u8], out: &mut Vec<u8>) {
    while let Some((&[low, high, body_len], rest)) = cells.split_first_chunk() {
        let (middle, rest) = rest.split_at(u16::from_le_bytes([low, high]).into());
        let (body, rest) = rest.split_at(body_len.into());
        write_parts(middle, [&[PLAIN], body], out);
        cells = rest;
    }
}

fn write_parts(middle: &[u8], body: [&[u8]; 2], out: &mut Vec<u8>) {
    push_number(middle.len(), out);
    push_number(body[0].len() + body[1].len(), out);
    for part in [middle, body[0], body[1]] {
        out.extend_from_slice(part);
    }
}

fn push_number(number: usize, out: &mut Vec<u8>) {
    log::push_number(number as u64, out);
}

impl<'a> From<&'a Entry> for Body<'a> {
    fn from(Entry { held, places }: &'a Entry) -> Self {
        if let Some((current, previous)) = held.as_plain() {
            let placed = |value, place| Placed { value, place };
            return Self::Plain {
                current: placed(current, places[places.len() - 1]),
                previous: previous.map(|value| placed(value, places[0])),
                expires_ms: held.expires_ms,
            };
        }
        Self::of_puts(held, places).unwrap_or_else(|| {
            if let Some(newest) = held.revisions.last().filter(|_| held.names_a_writer()) {
                return Self::Stepped {
                    since: held.version.wrapping_sub(newest.version),
                    steps: Steps::Lent(&held.revisions),
                    expires_ms: held.expires_ms,
                    expired: held.expired,
                    details: held.details.clone(),
                    places: SmallVec::from_slice(places),
                };
            }
            Self::Whole(Box::new(Whole {
                version: held.version,
                revisions: held.revisions.to_vec(),
                expires_ms: held.expires_ms,
                expired: held.expired,
                details: held.details.as_deref().copied(),
                places: places.to_vec(),
            }))
        })
    }
}

impl Body<'_> {
    fn of_puts(held: &Record<()>, places: &[Place]) -> Option<Self> {
        let has_more = held.details.is_some() || held.expires_ms.is_some() || held.expired;
        if has_more || held.revisions.last()?.version != held.version {
            return None;
        }
        match (&held.revisions[..], places) {
            ([only], [place]) if only.number == 1 => {
                let writer_len = only.value?.writer_len() as u8;
                let put = Put::of(only, *place, writer_len)?;
                Some(match writer_len {
                    0 => Self::PutOnce(put),
                    _ => Self::WrittenOnce(put, writer_len),
                })
            }
            ([first, second], [a, b]) if first.number.checked_add(1) == Some(second.number) => {
                let (older, mut newer) = (Put::of(first, *a, 0)?, Put::of(second, *b, 0)?);
                newer.version = newer.version.checked_sub(older.version)?;
                newer.created_s = newer.created_s.checked_sub(older.created_s)?;
                Some(Self::PutAgain(first.number, older, newer))
            }
            _ => None,
        }
    }
}

impl From<Body<'_>> for Entry {
    fn from(body: Body<'_>) -> Self {
        let mut entry = Self {
            held: Record::empty(()),
            places: Default::default(),
        };
        let mut add = |revision: Revision, place| {
            entry.held.version = revision.version;
            entry.held.revisions.push(revision);
            entry.places.push(place);
        };
        match body {
            Body::Plain {
                current,
                previous,
                expires_ms,
            } => {
                let placed_values = previous.into_iter().chain([current]);
                placed_values.for_each(|placed| add(Revision::plain(placed.value), placed.place));
                entry.held.expires_ms = expires_ms;
            }
            Body::PutOnce(only) => add(only.revision(1, 0), only.place),
            Body::WrittenOnce(only, writer_len) => add(only.revision(1, writer_len), only.place),
            Body::PutAgain(number, older, mut newer) => {
                newer.version += older.version;
                newer.created_s += older.created_s;
                add(older.revision(number, 0), older.place);
                add(newer.revision(number + 1, 0), newer.place);
            }
            Body::Stepped {
                since,
                steps,
                expires_ms,
                expired,
                details,
                places,
            } => {
                let revisions = steps.into_revisions();
                entry.places = places;
                entry.held = Record {
                    key: (),
                    version: since.wrapping_add(revisions.last().map_or(0, |it| it.version)),
                    revisions,
                    expires_ms,
                    expired,
                    details,
                };
            }
            Body::Whole(whole) => {
                entry.places = whole.places.into();
                entry.held = Record {
                    key: (),
                    version: whole.version,
                    revisions: whole.revisions.into(),
                    expires_ms: whole.expires_ms,
                    expired: whole.expired,
                    details: whole.details.map(Box::new),
                };
            }
        }
        entry
    }
}

impl Put {
    fn of(revision: &Revision, place: Place, writer_len: u8) -> Option<Self> {
        let value = revision.value?;
        let put = Self {
            version: value.version,
            len: value.len,
            hash: *value.hash.first_chunk()?,
            created_s: revision.created_s,
            place,
        };
        (put.revision(revision.number, writer_len) == *revision).then_some(put)
    }

    fn revision(&self, number: u64, writer_len: u8) -> Revision {
        let mut value = ValueRef {
            version: self.version,
            len: self.len,
            hash: [0; 16],
        };
        value.hash[..self.hash.len()].copy_from_slice(&self.hash);
        value.hash[self.hash.len()] = writer_len;
        Revision {
            number,
            created_s: self.created_s,
            ..Revision::plain(value)
        }
    }
}
