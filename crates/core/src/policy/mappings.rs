//! A CA's mappings, and an index of their patterns, so that a look-up among 20,000 costs little more than among ten.
//!
//! The index is their places, sorted by pattern. Patterns that begin with the same segments are then neighbours,
//! so a search narrows a range for each segment, as it would descend a tree. It only finds candidates:
//! [`pattern`](super::pattern) decides.

use std::{
    fmt,
    ops::Deref,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

use super::{
    RoleName, Shared,
    pattern::{OPEN, OPEN_WITH_SLASH, covers, overlap},
    shared::{Aside, digesting_for},
};
use crate::{
    format::{Format, since_2},
    ids::AppName,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UriMapping {
    /// A URI in which a segment may be `*`, for any, or `{app}` or `{role}`, for that one's name.
    pub pattern: String,
    /// The app, if the pattern has no `{app}`.
    pub app: Option<AppName>,
    pub may_write: bool,
    #[serde(with = "since_2")]
    pub role: Option<RoleName>,
    /// It counts only for a login that names the app which it gives.
    #[serde(with = "crate::format::since_7")]
    pub is_choice: bool,
}

/// Encoded like a list. Cheap to clone.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Mappings {
    list: Shared<Vec<UriMapping>>,
    index: Aside<Arc<OnceLock<Index>>>,
}

#[derive(Debug)]
pub(super) struct Index {
    by_pattern: Vec<u32>,
    has_choices: bool,
}

/// What an open segment stands for in the text that is looked up.
#[derive(Clone, Copy, PartialEq)]
enum Open {
    Itself,
    Any,
}

impl Mappings {
    /// The one that decides for this URI, if its client names no app.
    pub fn first_match(&self, uri: &str) -> Option<&UriMapping> {
        self.deciding(uri, None).map(|at| &self[at])
    }

    /// The place of the one that decides, for a client that may have named an app.
    pub fn deciding(&self, uri: &str, app: Option<&AppName>) -> Option<usize> {
        // † A choice gives nothing to a client that has not asked for its app.
        let is_offered = |it: &UriMapping| app.is_some_and(|app| it.gives(app, uri));
        let first = self.first_covering(uri, |it| !it.is_choice || is_offered(it))?;
        if app.is_some() || !self.has_choices() {
            return Some(first);
        }
        // † A client's rights in its app don't depend on whether it named that, since a sequencer can't tell.
        (self[first].app_of(uri)).map_or(Some(first), |app| self.deciding(uri, Some(&app)))
    }

    pub(super) fn has_choices(&self) -> bool {
        self.index().has_choices
    }

    /// The apps that a client with this URI could name.
    pub fn choices<'a>(&'a self, uri: &'a str) -> impl Iterator<Item = AppName> {
        let all = self
            .with_covering_patterns(uri)
            .flatten()
            .map(|&at| &self[at as usize]);
        all.filter(|it| it.is_choice)
            .filter_map(|it| it.app_of(uri))
    }

    /// An earlier one that takes every client of the one in this place.
    pub fn hiding(&self, place: usize) -> Option<&UriMapping> {
        let own = &self[place];
        let is_same_choice = |it: &UriMapping| {
            own.is_choice && (&it.app, it.app_segment()) == (&own.app, own.app_segment())
        };
        let first = self.first_covering(&own.pattern, |it| !it.is_choice || is_same_choice(it));
        first.filter(|it| *it < place).map(|it| &self[it])
    }

    fn first_covering(&self, narrow: &str, counts: impl Fn(&UriMapping) -> bool) -> Option<usize> {
        let first = |same: &[u32]| {
            same.iter()
                .map(|&at| at as usize)
                .find(|&at| counts(&self[at]))
        };
        self.with_covering_patterns(narrow).filter_map(first).min()
    }

    fn with_covering_patterns(&self, narrow: &str) -> impl Iterator<Item = &[u32]> {
        (self.search(narrow, Open::Itself))
            .filter(move |same| covers(self.pattern(same[0]), narrow))
    }

    /// For each pattern that matches all that `narrow` does, its first place. They come in no order.
    pub(super) fn covering(&self, narrow: &str) -> impl Iterator<Item = usize> {
        self.with_covering_patterns(narrow)
            .map(|same| same[0] as usize)
    }

    /// The places of those that could match one URI with `pattern`, in order.
    pub(super) fn overlapping(&self, pattern: &str) -> Vec<usize> {
        let found = (self.search(pattern, Open::Any))
            .filter(|same| overlap(&self[same[0] as usize].pattern, pattern));
        let mut places = Vec::from_iter(found.flatten().map(|&at| at as usize));
        places.sort_unstable();
        places
    }

    /// Those that [override](UriMapping::overrides) `later`, in order and with their places.
    pub fn overriding(&self, later: &UriMapping) -> impl Iterator<Item = (usize, &UriMapping)> {
        let overlapping = self.overlapping(&later.pattern).into_iter();
        (overlapping.map(|at| (at, &self[at]))).filter(|it| it.1.overrides(later))
    }

    /// Those that could decide for some URI that matches `pattern`.
    pub(super) fn reached_by(&self, pattern: &str) -> impl Iterator<Item = &UriMapping> {
        let last = self.first_covering(pattern, |it| !it.is_choice);
        let near = self.overlapping(pattern).into_iter();
        let reached = near.take_while(move |&at| last.is_none_or(|last| at <= last));
        reached.map(|at| &self[at])
    }

    /// Those that could give a client of `gone`, which is not in this list, another app.
    pub fn heirs_of(&self, gone: &UriMapping) -> impl Iterator<Item = &UriMapping> {
        let app = |it: &UriMapping| (it.app.clone(), it.app_segment());
        self.reached_by(&gone.pattern).filter(move |it| {
            let spells_it = gone.app.is_some() && it.app_of(&gone.pattern) == gone.app;
            !it.is_choice && !gone.is_choice && app(it) != app(gone) && !spells_it
        })
    }

    /// Its first place.
    pub fn position(&self, mapping: &UriMapping) -> Option<usize> {
        let same = self.with_pattern(&mapping.pattern).iter();
        same.map(|&at| at as usize).find(|&at| self[at] == *mapping)
    }

    pub fn contains(&self, mapping: &UriMapping) -> bool {
        self.position(mapping).is_some()
    }

    /// Those that `other` lacks, in order.
    pub fn without(&self, other: &Self) -> Self {
        let own = self.iter().filter(|it| !other.contains(it));
        own.cloned().collect()
    }

    /// Of their patterns and names.
    pub fn bytes(&self) -> usize {
        let names = |it: &UriMapping| {
            let names = it.app.iter().chain(&it.role);
            names.map(|it| it.as_str().len()).sum::<usize>()
        };
        self.iter().map(|it| it.pattern.len() + names(it)).sum()
    }

    pub(super) fn index(&self) -> &Index {
        self.index.0.get_or_init(|| {
            let mut by_pattern = Vec::from_iter(0..self.len() as u32);
            by_pattern.sort_by_key(|&at| self.pattern(at));
            Index {
                by_pattern,
                has_choices: self.iter().any(|it| it.is_choice),
            }
        })
    }

    /// Their places, in order.
    pub(super) fn with_pattern(&self, pattern: &str) -> &[u32] {
        equal_range(self.by_pattern(), pattern, |at| self.pattern(at))
    }

    /// For each pattern whose segments fit those of `text`, its places in order.
    fn search<'a>(&'a self, text: &str, open: Open) -> impl Iterator<Item = &'a [u32]> {
        // The patterns of each range begin with the same bytes, which fit all of `text` but the rest.
        let mut ranges: SmallVec<[_; 8]> = smallvec![(self.by_pattern(), 0, Some(text))];
        std::iter::from_fn(move || {
            loop {
                let (mut range, same_bytes, rest) = ranges.pop()?;
                let Some(rest) = rest else { return Some(range) };
                let (own, head_at) = (head(rest), |at| head(&self.pattern(at)[same_bytes..]));
                let rest = own.ends_with('/').then(|| &rest[own.len()..]);
                let wild = rest.map_or(OPEN, |_| OPEN_WITH_SLASH);
                if open == Open::Any && wild.contains(&own) {
                    while let Some(head) = range.first().map(|&at| head_at(at)) {
                        let same = range.partition_point(|&at| head_at(at) == head);
                        if head.ends_with('/') == rest.is_some() {
                            ranges.push((&range[..same], same_bytes + head.len(), rest));
                        }
                        range = &range[same..];
                    }
                    continue;
                }
                for head in wild
                    .into_iter()
                    .chain((!wild.contains(&own)).then_some(own))
                {
                    let same = equal_range(range, head, head_at);
                    if !same.is_empty() {
                        ranges.push((same, same_bytes + head.len(), rest));
                    }
                }
            }
        })
    }

    fn by_pattern(&self) -> &[u32] {
        &self.index().by_pattern
    }

    fn pattern(&self, at: u32) -> &str {
        &self[at as usize].pattern
    }
}

/// The first segment, with its slash if it is not the last. Texts that are in order have their heads in order.
fn head(text: &str) -> &str {
    let slash = text.bytes().position(|byte| byte == b'/');
    slash.map_or(text, |at| &text[..=at])
}

fn equal_range<'a, 'k>(sorted: &'a [u32], key: &str, key_of: impl Fn(u32) -> &'k str) -> &'a [u32] {
    // Most often all of them have one scheme, and one host.
    if let [first, .., last] = *sorted
        && key_of(first) == key_of(last)
    {
        return if key_of(first) == key { sorted } else { &[] };
    }
    let from = &sorted[sorted.partition_point(|&at| key_of(at) < key)..];
    match from.first().is_some_and(|&at| key_of(at) == key) {
        true => &from[..from.partition_point(|&at| key_of(at) == key)],
        false => &[],
    }
}

impl UriMapping {
    /// Whether, by coming first, it could give a client of `later` another app or other rights.
    pub fn overrides(&self, later: &Self) -> bool {
        let terms = |it: &Self| {
            (
                it.app_segment(),
                it.app.clone(),
                it.may_write,
                it.role.clone(),
                it.role_segment(),
            )
        };
        let is_of_other_app = self
            .app
            .as_ref()
            .zip(later.app.as_ref())
            .is_some_and(|(a, b)| a != b);
        !(self.is_choice && is_of_other_app)
            && overlap(&self.pattern, &later.pattern)
            && terms(self) != terms(later)
    }

    pub fn app_segment(&self) -> Option<usize> {
        self.pattern.split('/').position(|it| it == "{app}")
    }

    pub fn role_segment(&self) -> Option<usize> {
        self.pattern.split('/').position(|it| it == "{role}")
    }

    fn gives(&self, app: &AppName, uri: &str) -> bool {
        (self.app.as_ref()).map_or_else(|| self.app_of(uri).as_ref() == Some(app), |own| own == app)
    }

    /// The app that it gives to a URI which it matches.
    pub(super) fn app_of(&self, uri: &str) -> Option<AppName> {
        match self.app_segment() {
            Some(at) => uri.split('/').nth(at)?.parse().ok(),
            None => self.app.clone(),
        }
    }
}

/// As `kedge ca add --map` takes it.
impl fmt::Display for UriMapping {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.pattern.escape_default())?;
        self.app
            .iter()
            .try_for_each(|app| write!(f, ",app={app}"))?;
        (self.role.iter()).try_for_each(|role| write!(f, ",role={role}"))?;
        f.write_str(if self.may_write { ",write" } else { "" })?;
        f.write_str(if self.is_choice { ",choice" } else { "" })
    }
}

impl Deref for Mappings {
    type Target = [UriMapping];

    fn deref(&self) -> &[UriMapping] {
        &self.list
    }
}

impl From<Vec<UriMapping>> for Mappings {
    fn from(list: Vec<UriMapping>) -> Self {
        let (list, index) = (list.into(), Aside::default());
        Self { list, index }
    }
}

impl FromIterator<UriMapping> for Mappings {
    fn from_iter<I: IntoIterator<Item = UriMapping>>(all: I) -> Self {
        Vec::from_iter(all).into()
    }
}

impl Serialize for Mappings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Before format 7, every seal hashes them again.
        match digesting_for() >= Some(Format::V7) {
            true => self.list.serialize(serializer),
            false => self[..].serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Mappings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;
    use crate::policy::pattern::matches;

    /// Some sort before a slash and some after, and some begin with another.
    const SEGMENTS: [&str; 11] = [
        "a", "a", "a-", "ab", "B", "", "*", "*", "*a", "{app}", "{role}",
    ];

    fn text() -> impl Strategy<Value = String> {
        vec(select(&SEGMENTS[..]), 1..5).prop_map(|it| it.join("/"))
    }

    pub fn list() -> impl Strategy<Value = Vec<UriMapping>> {
        let app = select(&["a", "ab"][..]).prop_map(|it| it.parse().ok());
        let mapping = (text(), app, any::<bool>()).prop_map(|(pattern, app, may_write)| {
            let role = None;
            UriMapping {
                is_choice: false,
                pattern,
                app,
                may_write,
                role,
            }
        });
        vec(mapping, 0..60)
    }

    proptest! {
        #[test]
        fn the_index_finds_what_a_scan_does(list in list(), other in list(), uris in vec(text(), 50)) {
            let index = Mappings::from(list.clone());
            for text in uris.iter().chain(list.iter().map(|it| &it.pattern)) {
                let first = list.iter().find(|it| matches(&it.pattern, text));
                prop_assert_eq!(index.first_match(text), first);
                let overlapping = (0..list.len()).filter(|&at| overlap(&list[at].pattern, text));
                prop_assert_eq!(index.overlapping(text), Vec::from_iter(overlapping));
            }
            for mapping in list.iter().chain(&other) {
                prop_assert_eq!(index.position(mapping), list.iter().position(|it| it == mapping));
            }
        }
    }
}
