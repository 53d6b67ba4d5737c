//! Puts and deletes of several secrets, which all apply or none does.

use std::{collections::HashSet, ops::RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::condition::Condition;
use crate::{
    error::{Code, Error},
    limits::{MAX_ANSWER_BYTES, MAX_PARTS},
};

/// One of a [batch](Action::Batch).
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    /// `None` deletes the secret, if there is one.
    pub value: Option<Bytes>,
    pub ttl_seconds: Option<u32>,
    pub condition: Condition,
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
        }
    }

    pub fn only_if(self, condition: Condition) -> Self {
        Self { condition, ..self }
    }

    pub(super) fn value_len(&self) -> usize {
        self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// Says which part an error is about.
pub fn of_part(place: usize, error: Error) -> Error {
    let message = format!("writes[{place}]: {}", error.message);
    Error { message, ..error }
}

/// The reverse of [`of_part`]: the place, and the rest of the message.
pub fn which_part(message: &str) -> Option<(usize, &str)> {
    let (place, why) = message.strip_prefix("writes[")?.split_once("]: ")?;
    Some((place.parse().ok()?, why))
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
        } else {
            check_one(part)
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
