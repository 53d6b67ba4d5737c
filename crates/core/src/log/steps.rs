//! Format 3's bytes for a record's revisions. Each counts from the one before, so a put takes about
//! 13 bytes where format 2 takes 34. Every write carries, and every node hashes, all that are kept.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{SeqAccess, Visitor},
};

use super::{Revision, Revisions, ValueRef};

pub enum Steps<'a> {
    Lent(&'a [Revision]),
    Read(Revisions),
}

#[derive(Serialize, Deserialize)]
enum Step<'a> {
    /// Nothing has happened to it since.
    Put {
        number: u64,
        version: u64,
        created_s: u32,
        len: u32,
        hash: [u8; ValueRef::SHORT_HASH_BYTES + 1],
    },
    Other(Cow<'a, Revision>),
}

/// The number, version and time of the revision before.
#[derive(Default, Clone, Copy)]
struct Base(u64, u64, u32);

impl Steps<'_> {
    pub fn into_revisions(self) -> Revisions {
        match self {
            Self::Lent(revisions) => revisions.into(),
            Self::Read(revisions) => revisions,
        }
    }
}

impl Base {
    fn of(revision: &Revision) -> Self {
        Self(revision.number, revision.version, revision.created_s)
    }

    fn step_to(self, revision: &Revision) -> Step<'_> {
        let put = revision.readable().and_then(|value| {
            let (hash, rest) = value.hash.split_first_chunk()?;
            let is_put = value.version == revision.version && rest.iter().all(|it| *it == 0);
            is_put.then_some(Step::Put {
                number: revision.number.wrapping_sub(self.0),
                version: revision.version.wrapping_sub(self.1),
                created_s: revision.created_s.wrapping_sub(self.2),
                len: value.len,
                hash: *hash,
            })
        });
        put.unwrap_or(Step::Other(Cow::Borrowed(revision)))
    }

    fn take(self, step: Step<'_>) -> Revision {
        match step {
            Step::Other(revision) => revision.into_owned(),
            Step::Put {
                number,
                version,
                created_s,
                len,
                hash: short,
            } => {
                let (version, mut hash) = (self.1.wrapping_add(version), [0; 16]);
                hash[..short.len()].copy_from_slice(&short);
                Revision {
                    number: self.0.wrapping_add(number),
                    created_s: self.2.wrapping_add(created_s),
                    ..Revision::plain(ValueRef { version, len, hash })
                }
            }
        }
    }
}

impl Serialize for Steps<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let revisions = match self {
            Self::Lent(revisions) => revisions,
            Self::Read(revisions) => &revisions[..],
        };
        let mut base = Base::default();
        let step = |it| std::mem::replace(&mut base, Base::of(it)).step_to(it);
        serializer.collect_seq(revisions.iter().map(step))
    }
}

impl<'de> Deserialize<'de> for Steps<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Reading).map(Self::Read)
    }
}

struct Reading;

impl<'de> Visitor<'de> for Reading {
    type Value = Revisions;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of revisions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut steps: A) -> Result<Revisions, A::Error> {
        let room = steps.size_hint().unwrap_or(0).min(64);
        let (mut revisions, mut base) = (Revisions::with_capacity(room), Base::default());
        while let Some(step) = steps.next_element()? {
            let revision = base.take(step);
            base = Base::of(&revision);
            revisions.push(revision);
        }
        Ok(revisions)
    }
}
