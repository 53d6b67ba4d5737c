//! The usual record, left in its bytes: a secret to which only puts have happened, with no lifetime and no settings.
//!
//! Decoding a record costs an allocation and 64 bytes for each revision, on every node. So deciding, sending and
//! applying a put all work on the [steps](super::steps) as they are. The bytes are those that [`Record`] has.

use super::{
    Key, Record, Revision, Revisions, ValueRef,
    record::charged_bytes,
    steps::{Base, OTHER, push_number, read_number},
};
use crate::ids::AppId;

/// The variant of a record's layout.
const STEPPED: u8 = 3;
/// No end, not expired, and no details.
pub const NOTHING_MORE: [u8; 3] = [0; 3];

/// Revisions that are all readable. The newest, if there is one, is as format 3 makes it.
#[derive(Clone, Copy, Default)]
pub struct Puts<'a> {
    /// Without their count.
    steps: &'a [u8],
    sums: Sums,
}

/// What a walk through the steps finds, kept so that none need be repeated.
#[derive(Clone, Copy, Default)]
struct Sums {
    count: u32,
    newest: Base,
    newest_hash: [u8; ValueRef::SHORT_HASH_BYTES],
    /// Of the secret before the newest.
    previous_len: u32,
    previous_hash: [u8; ValueRef::SHORT_HASH_BYTES],
    secret_bytes: u64,
    stored_bytes: u64,
}

/// [`Puts`] whose steps lie in a buffer that is kept elsewhere.
#[derive(Clone, Copy)]
pub struct PutsAt {
    start: u32,
    end: u32,
    sums: Sums,
}

/// It has at least one revision.
#[derive(Clone, Copy)]
pub struct PutsRecord<'a> {
    pub app: AppId,
    /// UTF-8.
    pub name: &'a [u8],
    pub puts: Puts<'a>,
}

impl Sums {
    #[inline]
    fn add(&mut self, (base, hash): Put) {
        self.previous_len = self.newest_value().secret_len() as u32;
        self.previous_hash = self.newest_hash;
        (self.newest, self.newest_hash) = (base, hash);
        self.count += 1;
        self.secret_bytes += self.newest_value().secret_len() as u64;
        self.stored_bytes += u64::from(self.newest_value().len);
    }

    #[inline]
    fn newest_value(&self) -> ValueRef {
        self.newest.value(self.newest_hash)
    }

    /// Otherwise the record has an older format's layout.
    fn is_stepped(&self) -> bool {
        self.newest_value().writer_len() > 0 && self.newest.created_s > 0
    }
}

impl<'a> Puts<'a> {
    /// Reads what [`Self::write`] wrote. `None` if the bytes are any other revisions, or none.
    #[inline]
    pub fn read(bytes: &mut &'a [u8]) -> Option<Self> {
        let len = read_number(bytes)?.try_into().ok()?;
        let mut steps = bytes.split_off(..len)?;
        let (count, mut sums) = (read_number(&mut steps)?, Sums::default());
        let mut walk = Walk(steps, Base::default());
        for put in &mut walk {
            sums.add(put);
        }
        (walk.0.is_empty() && count == u64::from(sums.count) && sums.is_stepped())
            .then_some(Self { steps, sums })
    }

    /// As [`Steps`](super::Steps) are encoded.
    pub fn write(&self, out: &mut Vec<u8>) -> PutsAt {
        let count_len = self.sums.count.max(1).ilog2() as usize / 7 + 1;
        push_number((count_len + self.steps.len()) as u64, out);
        push_number(self.sums.count.into(), out);
        out.extend_from_slice(self.steps);
        self.ending_at(out.len())
    }

    pub(super) fn ending_at(&self, end: usize) -> PutsAt {
        PutsAt {
            start: (end - self.steps.len()) as u32,
            end: end as u32,
            sums: self.sums,
        }
    }

    /// These with one more, and without as many of the oldest as leaves `kept`, which is at least 2.
    /// `None` unless format 3 made the revision.
    pub fn then<'b>(&self, new: &Revision, kept: u32, room: &'b mut Vec<u8>) -> Option<Puts<'b>> {
        let (mut sums, mut walk) = (self.sums, self.walk());
        for (base, hash) in (&mut walk).take((sums.count + 1).saturating_sub(kept) as usize) {
            let value = base.value(hash);
            sums.count -= 1;
            sums.secret_bytes -= value.secret_len() as u64;
            sums.stored_bytes -= u64::from(value.len);
        }
        room.clear();
        if let Some((oldest, hash)) = walk.next() {
            Base::default().push(&oldest.revision(hash), room);
        }
        room.extend_from_slice(walk.0);
        let last = room.len();
        sums.newest.push(new, room);
        sums.add((Base::of(new), *new.value?.hash.first_chunk()?));
        (room[last] != OTHER && sums.is_stepped()).then_some(Puts { steps: room, sums })
    }

    /// The values that `old` has lost, if [`Self::then`] could have made these of it.
    pub fn dropped_from(&self, old: &Puts<'a>) -> Option<impl Iterator<Item = ValueRef> + use<'a>> {
        let dropped = (old.count() + 1).checked_sub(self.count())?;
        let (mut before, mut after) = (old.walk(), self.walk());
        let follows = before.nth(dropped)? == after.next()? && after.0.starts_with(before.0);
        follows.then(|| {
            old.walk()
                .take(dropped)
                .map(|(base, hash)| base.value(hash))
        })
    }

    pub fn count(&self) -> usize {
        self.sums.count as usize
    }

    pub fn newest(&self) -> Option<Revision> {
        (self.count() > 0).then(|| self.sums.newest.revision(self.sums.newest_hash))
    }

    /// Of the value before the newest.
    pub fn previous_hash(&self) -> Option<[u8; ValueRef::SHORT_HASH_BYTES]> {
        (self.count() > 1).then_some(self.sums.previous_hash)
    }

    /// As [`Record::charged_bytes`].
    pub fn charged_bytes(&self) -> u64 {
        let Sums { secret_bytes, .. } = self.sums;
        charged_bytes(secret_bytes, self.sums.previous_len.into(), self.count())
    }

    /// Of all values, with their writers' names.
    pub fn stored_bytes(&self) -> u64 {
        self.sums.stored_bytes
    }

    pub fn decode<K>(&self, key: K) -> Record<K> {
        let mut revisions = Revisions::with_capacity(self.count());
        revisions.extend(self.walk().map(|(base, hash)| base.revision(hash)));
        Record {
            version: self.sums.newest.version,
            revisions,
            ..Record::empty(key)
        }
    }

    fn walk(&self) -> Walk<'a> {
        Walk(self.steps, Base::default())
    }
}

impl PutsAt {
    pub fn within<'a>(&self, buffer: &'a [u8]) -> Puts<'a> {
        Puts {
            steps: &buffer[self.start as usize..self.end as usize],
            sums: self.sums,
        }
    }
}

type Put = (Base, [u8; ValueRef::SHORT_HASH_BYTES]);

/// The steps that are left, and the revision before them. It stops before a step that is no put.
struct Walk<'a>(&'a [u8], Base);

impl Iterator for Walk<'_> {
    type Item = Put;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.0;
        let (base, hash) = self.1.read_put(&mut rest)?;
        *self = Self(rest, base);
        Some((base, hash))
    }
}

impl<'a> PutsRecord<'a> {
    /// The record that the bytes start with, if it is of this kind, and the bytes after it.
    pub(super) fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (app, rest) = bytes.split_first_chunk()?;
        let mut rest = rest.strip_prefix(&[STEPPED])?;
        let len = read_number(&mut rest)?.try_into().ok()?;
        let name = str::from_utf8(rest.split_off(..len)?).ok()?.as_bytes();
        let (version, puts) = (read_number(&mut rest)?, Puts::read(&mut rest)?);
        let app = AppId(*app);
        let record = Some(Self { app, name, puts }).filter(|it| it.version() == version)?;
        Some((record, rest.strip_prefix(&NOTHING_MORE)?))
    }

    /// Appends what serde would for its [`Record`]. Returns where its name starts, and its revisions.
    pub(super) fn write(&self, out: &mut Vec<u8>) -> (usize, PutsAt) {
        out.extend_from_slice(&self.app.0);
        out.push(STEPPED);
        push_number(self.name.len() as u64, out);
        let name_start = out.len();
        out.extend_from_slice(self.name);
        push_number(self.version(), out);
        let puts = self.puts.write(out);
        out.extend_from_slice(&NOTHING_MORE);
        (name_start, puts)
    }

    pub fn version(&self) -> u64 {
        self.puts.sums.newest.version
    }

    /// As [`Record::brought`].
    pub fn brought(&self) -> ValueRef {
        self.puts.sums.newest_value()
    }

    pub fn decode(&self) -> Record {
        let name = String::from_utf8_lossy(self.name);
        self.puts.decode(Key::secret(self.app, &name))
    }
}
