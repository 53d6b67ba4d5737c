//! What the state holds for one key: a secret's history, without the values' bytes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::key::Key;

/// What a revision beyond the second costs in a quota, besides its value: it takes memory on every node.
const REVISION_BYTES: u64 = 256;

/// An index keeps its keys apart, and so holds records with `()` in their place.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Record<K = Key> {
    pub key: K,
    /// Of the effect that made this record.
    pub version: u64,
    /// Oldest first.
    pub revisions: Revisions,
    /// In cluster time. The record stays until the sequencer deletes it.
    pub expires_ms: Option<u64>,
    /// Its lifetime is over: no read finds it, but its values are still kept.
    pub expired: bool,
    /// Only a write to its history gives a record these.
    pub details: Option<Box<Details>>,
}

pub type Revisions = SmallVec<[Revision; 2]>;

/// One value that a secret has had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// Counts a name's values from 1. Format 1 has no count, so its values go by their versions.
    pub number: u64,
    /// Of its put, or of the last effect that hid it or brought it back while it was the newest.
    pub version: u64,
    /// `None` once it is destroyed.
    pub value: Option<ValueRef>,
    /// In seconds of cluster time, or 0 if it was written in format 1.
    pub created_s: u32,
    /// A deleted value is kept, but no read gives it.
    pub deleted_s: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueRef {
    /// Of the effect that brought the bytes.
    pub version: u64,
    /// Of what is stored, which from format 3 on ends with the writer's name.
    pub len: u32,
    /// From [`DigestKey::value_hash`](super::DigestKey::value_hash). After a short one comes the length of that name.
    pub hash: [u8; 16],
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDetails", into = "StoredDetails")]
pub struct Details {
    pub settings: Settings,
    /// Bytes that the app keeps about the secret, apart from its values.
    pub labels: Option<ValueRef>,
    /// From format 5: a revision's number and its value's kind, which outlasts that value's destruction.
    pub kind: Option<(u64, ValueKind)>,
    /// From format 5: when the secret was deleted, in an app that keeps deleted secrets for a time.
    pub binned_s: Option<u32>,
    /// If it took the name of such a secret: that one's newest number, and its `binned_s`.
    pub inherited: Option<(u64, u32)>,
    /// From format 6: what its two newest revisions will add to [`Record::older_bytes`], since a stage keeps them.
    pub reserved_bytes: u32,
    pub created_s: u32,
    pub updated_s: u32,
}

/// Vault's interface takes only JSON objects. It writes other bytes back as they were, if it knows that they were plain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueKind {
    Plain,
    JsonObject,
}

/// An index stores details with no format's number, so a new field must be a variant.
#[derive(Serialize, Deserialize)]
struct StoredDetails(Settings, Extras, u32, u32);

/// The first two variants have the bytes of the labels' `Option`, which is all that formats before 5 have here.
#[derive(Serialize, Deserialize)]
enum Extras {
    None,
    Labels(ValueRef),
    Kind(Option<ValueRef>, (u64, ValueKind)),
    Binned(Option<ValueRef>, Option<(u64, ValueKind)>, Bin),
    Reserving(Option<ValueRef>, Option<(u64, ValueKind)>, Bin, u32),
}

/// [`Details::binned_s`] and [`Details::inherited`].
type Bin = (Option<u32>, Option<(u64, u32)>);
const NO_BIN: Bin = (None, None);

impl From<Details> for StoredDetails {
    fn from(it: Details) -> Self {
        let extras = match (it.labels, it.kind, (it.binned_s, it.inherited)) {
            (labels, kind, bin) if it.reserved_bytes > 0 => {
                Extras::Reserving(labels, kind, bin, it.reserved_bytes)
            }
            (None, None, NO_BIN) => Extras::None,
            (Some(labels), None, NO_BIN) => Extras::Labels(labels),
            (labels, Some(kind), NO_BIN) => Extras::Kind(labels, kind),
            (labels, kind, bin) => Extras::Binned(labels, kind, bin),
        };
        Self(it.settings, extras, it.created_s, it.updated_s)
    }
}

impl From<StoredDetails> for Details {
    fn from(StoredDetails(settings, extras, created_s, updated_s): StoredDetails) -> Self {
        let (labels, kind, (binned_s, inherited), reserved_bytes) = match extras {
            Extras::None => (None, None, NO_BIN, 0),
            Extras::Labels(labels) => (Some(labels), None, NO_BIN, 0),
            Extras::Kind(labels, kind) => (labels, Some(kind), NO_BIN, 0),
            Extras::Binned(labels, kind, bin) => (labels, kind, bin, 0),
            Extras::Reserving(labels, kind, bin, bytes) => (labels, kind, bin, bytes),
        };
        Self {
            settings,
            labels,
            kind,
            binned_s,
            inherited,
            reserved_bytes,
            created_s,
            updated_s,
        }
    }
}

/// Of one secret, or of all of an app's. The stricter or larger of the two holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// How many revisions are kept, or 0 for the default.
    pub keep: u32,
    /// Whether a write to the history must say which revision it follows.
    pub must_follow: bool,
}

impl<K> Record<K> {
    /// One without revisions.
    pub fn empty(key: K) -> Self {
        Self {
            key,
            version: 0,
            revisions: Revisions::new(),
            expires_ms: None,
            expired: false,
            details: None,
        }
    }

    /// A record that format 1 can hold.
    pub fn plain(
        key: K,
        current: ValueRef,
        previous: Option<ValueRef>,
        expires_ms: Option<u64>,
    ) -> Self {
        let values = previous.into_iter().chain([current]);
        Self {
            version: current.version,
            revisions: values.map(Revision::plain).collect(),
            expires_ms,
            ..Self::empty(key)
        }
    }

    /// The current and the previous value, if [`Self::plain`] could have made this record.
    pub fn as_plain(&self) -> Option<(ValueRef, Option<ValueRef>)> {
        let plain = |it: &Revision| it.value.filter(|value| *it == Revision::plain(*value));
        let (current, previous) = match &self.revisions[..] {
            [current] => (plain(current)?, None),
            [previous, current] => (plain(current)?, Some(plain(previous)?)),
            _ => return None,
        };
        let has_no_more = current.version == self.version && !self.expired;
        (has_no_more && self.details.is_none()).then_some((current, previous))
    }

    pub fn with_key<L>(&self, key: L) -> Record<L> {
        Record {
            key,
            version: self.version,
            revisions: Revisions::from_slice(&self.revisions),
            expires_ms: self.expires_ms,
            expired: self.expired,
            details: self.details.clone(),
        }
    }

    pub fn into_key<L>(self, key: L) -> Record<L> {
        Record {
            key,
            version: self.version,
            revisions: self.revisions,
            expires_ms: self.expires_ms,
            expired: self.expired,
            details: self.details,
        }
    }

    /// The newest revision, if a read would give it. Without one the secret does not exist.
    pub fn current(&self) -> Option<&Revision> {
        let newest = self.revisions.last()?;
        (newest.is_live() && !self.is_gone()).then_some(newest)
    }

    /// The revision before the current one, if a read would give both.
    pub fn previous(&self) -> Option<&Revision> {
        self.before_current().filter(|it| it.is_live())
    }

    /// The same, even if it is deleted or destroyed.
    pub fn before_current(&self) -> Option<&Revision> {
        let (current, before) = (self.current()?, self.revisions.iter().nth_back(1)?);
        // One that a stage has kept may never have been current. Format 1's numbers have gaps anyway.
        (before.number + 1 == current.number || before.created_s == 0).then_some(before)
    }

    /// That of the revision with this number, even if it is deleted.
    pub fn value(&self, number: u64) -> Option<ValueRef> {
        let at = self.revisions.binary_search_by_key(&number, |it| it.number);
        self.revisions[at.ok()?].value
    }

    /// The kept revision that a put or an undelete gave this version, even if it is deleted since.
    pub fn at_version(&self, version: u64) -> Option<&Revision> {
        let was_put_at = |it: &Revision| it.value.is_some_and(|value| value.version == version);
        let mut kept = self.revisions.iter().filter(|_| !self.is_gone());
        kept.rfind(|it| it.version == version || was_put_at(it))
    }

    /// See [`Details::binned_s`]. Only a list of its writers shows such a secret, and no read finds any of its values.
    pub fn binned_s(&self) -> Option<u32> {
        self.details.as_ref()?.binned_s
    }

    /// Whether it took a binned secret's name, and has had no value of its own yet.
    pub fn has_only_inherited(&self) -> bool {
        let inherited = self.details.as_ref().and_then(|it| it.inherited);
        inherited.is_some_and(|(newest, _)| {
            (self.revisions.iter().rev()).all(|it| it.number <= newest && !it.is_live())
        })
    }

    /// Of an expired record: the binned secret whose name it took, which its lifetime does not end.
    pub fn remains(&self) -> Option<Self>
    where
        K: Clone,
    {
        let (newest, binned_s) = self.details.as_ref()?.inherited.filter(|_| self.expired)?;
        let inherited = self.revisions.iter().filter(|it| it.number <= newest);
        let revisions = Revisions::from_iter(inherited.map(|it| Revision {
            deleted_s: it.deleted_s.or(Some(binned_s)),
            ..*it
        }));
        let details = Details {
            binned_s: Some(binned_s),
            created_s: revisions.first()?.created_s,
            updated_s: revisions.last()?.created_s,
            ..Details::default()
        };
        Some(Self {
            version: self.version,
            revisions,
            details: Some(Box::new(details)),
            ..Self::empty(self.key.clone())
        })
    }

    /// Whether its name counts as free, although its values are still kept.
    pub fn is_gone(&self) -> bool {
        self.expired || self.binned_s().is_some()
    }

    /// What has been noted of this revision's value.
    pub fn kind_of(&self, revision: &Revision) -> Option<ValueKind> {
        let (number, kind) = self.details.as_ref()?.kind?;
        (number == revision.number).then_some(kind)
    }

    /// Every value that a store must hold for this record.
    pub fn values(&self) -> impl DoubleEndedIterator<Item = ValueRef> {
        let labels = self.details.as_ref().and_then(|details| details.labels);
        let kept = self.revisions.iter().filter_map(|revision| revision.value);
        kept.chain(labels)
    }

    /// Only format 3 can hold such a record.
    pub fn names_a_writer(&self) -> bool {
        self.values().rev().any(|value| value.writer_len() > 0)
    }

    /// The value whose bytes came with the effect that made this record, if any did.
    pub fn brought(&self) -> Option<ValueRef> {
        self.values().rfind(|value| value.version == self.version)
    }

    /// What it takes of its app's quota. The value before the newest is free.
    pub fn charged_bytes(&self) -> u64 {
        let len = |value: ValueRef| value.secret_len() as u64;
        let free = self.revisions.iter().nth_back(1).and_then(|it| it.value);
        let all = self.values().map(len).sum();
        charged_bytes(all, free.map_or(0, len), self.revisions.len())
    }

    /// The part of that in the versions before the two newest.
    pub fn older_bytes(&self) -> u64 {
        let older = self.revisions.iter().rev().skip(2);
        older.map(Revision::bytes_when_older).sum()
    }
}

pub(super) fn charged_bytes(all: u64, free: u64, revisions: usize) -> u64 {
    all - free + REVISION_BYTES * revisions.saturating_sub(2) as u64
}

impl ValueRef {
    /// How much of the hash format 2 keeps. The rest is zero.
    pub const SHORT_HASH_BYTES: usize = 4;

    /// Format 2's form of it, unless its hash is short already.
    pub fn shortened(mut self) -> Self {
        if !self.is_short() {
            self.hash[Self::SHORT_HASH_BYTES..].fill(0);
        }
        self
    }

    /// Whether `whole` agrees with as much of the hash as it keeps.
    pub fn has_hash(&self, whole: [u8; 16]) -> bool {
        let kept = if self.is_short() {
            Self::SHORT_HASH_BYTES
        } else {
            16
        };
        self.hash[..kept] == whole[..kept]
    }

    /// The same for the same secret, and for two that differ once in 2^32.
    pub fn content(self) -> (usize, [u8; Self::SHORT_HASH_BYTES]) {
        (
            self.secret_len(),
            *self.hash.first_chunk().expect("it is longer"),
        )
    }

    #[inline]
    pub(super) fn is_short(&self) -> bool {
        self.hash[Self::SHORT_HASH_BYTES + 1..] == [0; 11]
    }

    /// Format 3's form of it, which is stored with as much of the name as [`Self::writer_len`] says. The name
    /// stays on disk with the value, so it takes no memory, is sent once, and goes when the value does.
    pub fn naming(self, writer: &str) -> Self {
        let len = writer.floor_char_boundary(u8::MAX.into());
        let mut value = self.shortened();
        value.hash[Self::SHORT_HASH_BYTES] = len as u8;
        value.len += len as u32;
        value
    }

    /// The same, with the bytes to store.
    pub fn written_by(self, secret: &[u8], writer: &str) -> (Self, Bytes) {
        let value = self.naming(writer);
        let writer = &writer.as_bytes()[..value.writer_len()];
        (value, [secret, writer].concat().into())
    }

    #[inline]
    pub fn writer_len(&self) -> usize {
        match self.is_short() {
            true => usize::from(self.hash[Self::SHORT_HASH_BYTES]).min(self.len as usize),
            false => 0,
        }
    }

    #[inline]
    pub fn secret_len(&self) -> usize {
        self.len as usize - self.writer_len()
    }

    /// Parts the stored bytes into the secret and its writer's name.
    pub fn split(&self, mut stored: Bytes) -> (Bytes, Bytes) {
        let writer = stored.split_off(self.secret_len().min(stored.len()));
        (stored, writer)
    }
}

impl Revision {
    #[inline]
    pub fn plain(value: ValueRef) -> Self {
        Self {
            number: value.version,
            version: value.version,
            value: Some(value),
            created_s: 0,
            deleted_s: None,
        }
    }

    /// What it takes of a quota once two newer ones have come.
    pub fn bytes_when_older(&self) -> u64 {
        self.value.map_or(0, |it| it.secret_len() as u64) + REVISION_BYTES
    }

    pub fn is_live(&self) -> bool {
        self.readable().is_some()
    }

    /// The value, unless it is deleted or destroyed.
    #[inline]
    pub fn readable(&self) -> Option<ValueRef> {
        // † No read gives a deleted value, whoever asks.
        self.value.filter(|_| self.deleted_s.is_none())
    }
}

#[test]
fn details_without_a_kind_keep_the_bytes_of_format_4() {
    let value = ValueRef {
        version: 7,
        len: 9,
        hash: [3; 16],
    };
    for labels in [None, Some(value)] {
        let settings = Settings {
            keep: 5,
            must_follow: true,
        };
        let old = postcard::to_stdvec(&(settings, labels, 1u32, 2u32)).unwrap();
        let mut details: Details = postcard::from_bytes(&old).unwrap();
        assert_eq!((details.labels, details.kind), (labels, None));
        assert_eq!(postcard::to_stdvec(&details).unwrap(), old);
        details.kind = Some((4, ValueKind::Plain));
        let new = postcard::to_stdvec(&details).unwrap();
        assert_eq!(postcard::from_bytes(&new), Ok(details));
    }
}
