//! Puts and deletes of several secrets, which all apply or none does.

use std::{collections::HashSet, ops::RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::condition::Condition;
use crate::{
    error::{Code, Error, FailedPart},
    format::since_6,
    limits::{MAX_ANSWER_BYTES, MAX_PARTS, check_value_len},
    revise::{MAX_KEPT, Past},
};

/// One of a [batch](Action::Batch).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    /// `None` deletes the secret, if there is one and nothing is restored.
    pub value: Option<Bytes>,
    pub ttl_seconds: Option<u32>,
    pub condition: Condition,
    #[serde(with = "since_6")]
    pub restore: Option<Box<Restore>>,
}

/// Puts a secret back as it was. Its condition also fails if the value is gone, or the lifetime has ended.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restore {
    pub to: To,
    /// The [`History::version`](crate::query::History::version) in a list of its writers, or 0 if it has none.
    pub unchanged_since: u64,
    /// When its lifetime is to end. One that [only hides](To::only_hides) leaves that as it is.
    pub expires_ms: Option<u64>,
    /// `None` keeps them.
    pub labels: Option<Bytes>,
    /// The revisions that were hidden in this end hidden, with their copies.
    pub past: Past,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum To {
    /// The revision with this number, even if it or its secret is deleted. It is undeleted, with the earlier ones
    /// that went only with the whole secret. Unless that makes it current, it is also stored anew.
    Kept(u64),
    /// The part's value.
    Given,
    /// Hides the current value, if there is one.
    Hidden,
    /// Hides every version that the past does not show, as AWS's delete does. There must be one to hide.
    Deleted,
    /// The current value stays.
    Same,
}

impl To {
    pub fn only_hides(self) -> bool {
        matches!(self, Self::Hidden | Self::Deleted | Self::Same)
    }
}

impl Part {
    pub fn put(name: &str, value: impl Into<Bytes>) -> Self {
        Self {
            value: Some(value.into()),
            ..Self::delete(name)
        }
    }

    pub fn delete(name: &str) -> Self {
        Self {
            name: name.into(),
            value: None,
            ttl_seconds: None,
            condition: Condition::Always,
            restore: None,
        }
    }

    pub fn restore(name: &str, restore: Restore) -> Self {
        Self {
            restore: Some(restore.into()),
            ..Self::delete(name)
        }
    }

    pub fn removes(&self) -> bool {
        self.value.is_none() && self.restore.as_ref().is_none_or(|it| it.to.only_hides())
    }

    pub fn only_if(self, condition: Condition) -> Self {
        Self { condition, ..self }
    }

    /// With its labels and its past.
    pub fn value_len(&self) -> usize {
        let lens = self.value.iter().chain(self.labels()).map(Bytes::len);
        lens.chain(self.restore.iter().map(|it| it.past.weight()))
            .sum()
    }

    fn labels(&self) -> Option<&Bytes> {
        self.restore.as_ref()?.labels.as_ref()
    }
}

/// Says which part an error is about.
pub fn of_part(place: usize, error: Error) -> Error {
    let why = error.message;
    Error {
        message: format!("writes[{place}]: {why}"),
        part: Some(Box::new(FailedPart { place, why })),
        ..error
    }
}

/// How many of these, from the first, one write takes. One read can return all that it wrote.
pub fn fitting(parts: &[Part]) -> usize {
    let mut bytes = 0;
    let fits = |part: &&Part| {
        bytes += part.value_len();
        bytes <= MAX_ANSWER_BYTES
    };
    parts.iter().take(MAX_PARTS).take_while(fits).count()
}

pub(super) fn check(
    parts: &[Part],
    check_one: fn(&Part) -> Result<(), Error>,
) -> Result<(), Error> {
    let invalid = |why| Err(Error::new(Code::Invalid, why));
    if parts.is_empty() {
        return invalid("give at least one write");
    }
    if fitting(parts) < parts.len() {
        let why = "one write takes at most 100 secrets, and 1 MiB of values";
        return Err(Error::new(Code::TooLarge, why));
    }
    let mut names = HashSet::new();
    parts.iter().enumerate().try_for_each(|(place, part)| {
        let checked = if !names.insert(&part.name) {
            invalid("an earlier write has this name; give each secret once")
        } else if part.value.is_none() && part.ttl_seconds.is_some() {
            invalid("a delete takes no lifetime")
        } else if part.restore.as_ref().is_some_and(|it| {
            part.ttl_seconds.is_some() || part.value.is_some() != (it.to == To::Given)
        }) {
            invalid("a restore takes no `ttl_seconds`, and a value just if it is to `To::Given`")
        } else if (part.restore.as_ref()).is_some_and(|it| it.past.count() > MAX_KEPT as usize) {
            invalid("a restore names at most 1,000 versions")
        } else {
            check_value_len(part.labels().map_or(0, Bytes::len)).and(check_one(part))
        };
        checked.map_err(|error| of_part(place, error))
    })
}

/// The versions of a batch's parts. They follow each other, but a delete that found no secret has none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    last: u64,
    /// A bit for each part that has one.
    places: [u8; MAX_PARTS.div_ceil(8)],
}

impl Versions {
    /// Gives the versions after this one to the parts in these places.
    pub fn following(version: u64, places: impl Iterator<Item = usize>) -> Self {
        let mut versions = Self::default();
        for (place, next) in places.zip(version + 1..) {
            versions.places[place / 8] |= 1 << (place % 8);
            versions.last = next;
        }
        versions
    }

    /// 0 if no part has one.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn of(&self, place: usize) -> Option<u64> {
        self.has(place).then(|| *self.from(place).start())
    }

    pub fn all(&self) -> RangeInclusive<u64> {
        self.from(0)
    }

    fn from(&self, place: usize) -> RangeInclusive<u64> {
        let count = (place..MAX_PARTS).filter(|it| self.has(*it)).count();
        self.last.saturating_add(1).saturating_sub(count as u64)..=self.last
    }

    fn has(&self, place: usize) -> bool {
        (self.places.get(place / 8)).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }
}
