//! How an obstacle or a refusal travels.

use std::{fmt, ops::Deref};

use kedge_core::format::{Format, since_8};
use serde::{Deserialize, Serialize};

use super::{
    grounds::{Denial, Obstacle},
    sentences,
};

/// A sentence for people, with its meaning if a program steers by it. Without one it is encoded as a string is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound(
    serialize = "T: Serialize + PartialEq",
    deserialize = "T: Deserialize<'de>"
))]
pub struct Worded<T> {
    words: String,
    /// Never below format 8.
    #[serde(with = "since_8")]
    meaning: Option<Box<T>>,
}

impl<T: fmt::Display> Worded<T> {
    /// `format` is the cluster's.
    pub fn new(meaning: T, format: Format) -> Self {
        Self {
            words: meaning.to_string(),
            meaning: (format >= Format::V8).then(|| Box::new(meaning)),
        }
    }
}

impl Worded<Obstacle> {
    /// `None` if it is only for people.
    pub fn obstacle(&self) -> Option<Obstacle> {
        (self.meaning.as_deref().cloned()).or_else(|| sentences::obstacle(self))
    }
}

impl Worded<Denial> {
    /// In words alone at every format, since delegates get it too, whose commands are upgraded after the raise.
    pub fn no_admin() -> Self {
        Denial::NoAdmin.to_string().into()
    }

    /// `None` if it is only for people.
    pub fn denial(&self) -> Option<Denial> {
        (self.meaning.as_deref().cloned()).or_else(|| sentences::denial(self))
    }
}

impl<T> From<String> for Worded<T> {
    fn from(words: String) -> Self {
        let meaning = None;
        Self { words, meaning }
    }
}

impl<T> From<&str> for Worded<T> {
    fn from(words: &str) -> Self {
        words.to_owned().into()
    }
}

impl<T> From<Worded<T>> for String {
    fn from(worded: Worded<T>) -> Self {
        worded.words
    }
}

impl<T> Deref for Worded<T> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.words
    }
}

impl<T> fmt::Display for Worded<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.words.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::wire;

    use super::*;

    fn obstacles() -> [Obstacle; 3] {
        let (risk, why) = ("start node 1".into(), "1 of 2 have signed".into());
        let key_prefixes = vec!["0a1b2c3d".into(), "4e5f6a7b".into()];
        [
            Obstacle::NotTakenUp,
            Obstacle::GoesOnSoon { risk },
            Obstacle::NewerAdmins { why, key_prefixes },
        ]
    }

    fn denials() -> [Denial; 2] {
        let why = "slot 2 is silent".into();
        [Denial::NoAdmin, Denial::ForNow { why }]
    }

    /// What arrives, if it is sent as release 0.7.0 sends it.
    fn as_a_string<T>(meaning: T) -> Worded<T>
    where
        T: fmt::Display + PartialEq + Serialize + for<'de> Deserialize<'de>,
    {
        let bytes = wire::encode(&meaning.to_string());
        assert_eq!(wire::encode(&Worded::new(meaning, Format::V7)), bytes);
        wire::decode(&bytes).unwrap()
    }

    #[test]
    fn below_format_8_only_the_words_travel_and_they_give_the_meaning() {
        for it in obstacles() {
            assert_eq!(as_a_string(it.clone()).obstacle(), Some(it));
        }
        for it in denials() {
            assert_eq!(as_a_string(it.clone()).denial(), Some(it));
        }
        assert_eq!(Worded::from("a majority must answer").obstacle(), None);
        assert_eq!(Worded::from("it is too large").denial(), None);
    }

    #[test]
    fn a_delegate_of_release_0_7_0_can_read_its_refusal() {
        assert_eq!(Format::needed_by(&Worded::no_admin()), Format::BASE);
        assert_eq!(Worded::no_admin().denial(), Some(Denial::NoAdmin));
    }

    #[test]
    fn at_format_8_the_meaning_outlasts_other_words() {
        fn reworded<T>(meaning: T) -> Worded<T>
        where
            T: fmt::Display + PartialEq + Serialize + for<'de> Deserialize<'de>,
        {
            let mut sent = Worded::new(meaning, Format::V8);
            sent.words = "for now, a later release says it otherwise".into();
            wire::decode(&wire::encode(&sent)).unwrap()
        }
        for it in obstacles() {
            assert_eq!(reworded(it.clone()).obstacle(), Some(it));
        }
        for it in denials() {
            assert_eq!(reworded(it.clone()).denial(), Some(it));
        }
    }
}
