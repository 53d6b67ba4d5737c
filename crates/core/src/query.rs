//! Reads of more than one value. Each answer comes from one height of the log.

mod timeline;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub use timeline::{CLOCK_SLACK_S, Change, End, Shown, Timeline, Turn};

use crate::{
    error::{Code, Error},
    format::{since_3, since_4, since_6, since_7},
    limits,
    log::Settings,
    named::{KeyInfo, KeyUses, Used},
};

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// Answered by [`Found::History`].
    History { name: String, values: Values },
    /// Answered by [`Found::Names`]: like a listing, but with the names that have only a history.
    Names {
        prefix: String,
        after: Option<String>,
    },
    /// Answered by [`Found::Settings`]: those of the app.
    Settings,
    /// Answered by [`Found::Secrets`].
    Secrets(Selection),
    /// Answered by [`Found::Key`]. Nodes before release 0.3.0 can't read this one or the next.
    Key(String),
    /// Answered by [`Found::Names`].
    Keys {
        prefix: String,
        after: Option<String>,
    },
    /// Answered by [`Found::Used`].
    Use(KeyUses),
    /// Answered by [`Found::Timeline`], from a node's memory. Nodes before release 0.4.0 can't read this.
    Timeline(Period),
    /// Answered by [`Found::History`], with no values: that of a key or an alias.
    KeyLabels(String),
    /// Answered by [`Found::Names`].
    Aliases {
        prefix: String,
        after: Option<String>,
    },
    /// Answered by [`Found::Names`]: the secrets that are deleted, and kept for a time.
    Binned {
        prefix: String,
        after: Option<String>,
    },
    /// Answered by [`Found::Names`]: the keys that are to be destroyed.
    DoomedKeys {
        prefix: String,
        after: Option<String>,
    },
    /// Answered by [`Found::Key`], with no versions.
    KeyState(String),
    /// Answered by one page of [`Found::Secrets`]: those of the selection that a batch has written after this version.
    /// Laid over pages that were read since, it leaves no batch shown in part.
    Batched(Selection, u64),
    /// Answered by pages of [`Found::Secrets`]: those of the selection that have changed after one version and through
    /// another, as they were then. A page with a higher version has later values in place of some that are gone.
    Changed(Selection, (u64, u64)),
}

/// The changes under a prefix that are dated after a second of cluster time.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Period {
    pub prefix: String,
    pub after_s: u32,
    /// A version, for any page but the first.
    pub after: Option<u64>,
    /// A node that has forgotten some then fails with [`Code::TooOld`].
    pub needs_all: bool,
    /// The client's own clock.
    pub clock_s: u32,
    /// Asks for [`Timeline::pasts`].
    #[serde(with = "since_6")]
    pub with_pasts: bool,
}

/// The secrets with any of these names or prefixes, in name order from `after` on.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    pub names: Vec<String>,
    pub prefixes: Vec<String>,
    pub after: Option<String>,
}

/// Which revisions come with their values. A deleted one never does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Values {
    None,
    Newest,
    Number(u64),
    /// From the newest back, as far as they fit.
    All,
    /// None does, but [`Kept::writer`] and [`History::expires_ms`] are filled in. Nodes before release 0.3.0 can't read this.
    /// Only this finds the history of a secret that is [binned](Query::Binned).
    Writers,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Found {
    History(Option<History>),
    Names(Page),
    /// `None` at format 1, which takes no [`Revise`](crate::revise::Revise).
    Settings(Option<Settings>),
    Secrets(Secrets),
    Key(KeyInfo),
    Used(Vec<Result<Used, Error>>),
    Timeline(Timeline),
}

/// One page of a [`Selection`]: at most [`limits::MAX_PAGE`] secrets and [`limits::MAX_ANSWER_BYTES`] of values.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secrets {
    pub secrets: Vec<Named>,
    /// The names asked for, up to `next`, that no secret has.
    pub missing: Vec<String>,
    /// The next page's `after`.
    pub next: Option<String>,
    /// Where a watch can start.
    pub version: u64,
}

impl Secrets {
    /// What `newer` says of a name takes the place of what this did.
    pub fn lay_over(&mut self, newer: Self) {
        let names = newer.secrets.iter().map(|it| &it.name);
        let names = std::collections::BTreeSet::from_iter(names.chain(&newer.missing));
        self.secrets.retain(|it| !names.contains(&it.name));
        self.missing.retain(|name| !names.contains(name));
        self.secrets.extend(newer.secrets);
        self.missing.extend(newer.missing);
        self.secrets.sort_by(|a, b| a.name.cmp(&b.name));
        self.missing.sort();
    }
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub name: String,
    pub version: u64,
    pub value: Bytes,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Of the last change to any of this.
    pub version: u64,
    /// Oldest first.
    pub revisions: Vec<Kept>,
    /// `None` if the secret was only ever put.
    pub settings: Option<Settings>,
    pub labels: Bytes,
    pub created_s: u32,
    pub updated_s: u32,
    /// When the secret's lifetime ends, if it has one and [`Values::Writers`] was asked for.
    #[serde(with = "since_3")]
    pub expires_ms: Option<u64>,
    /// How many versions it keeps, if it has no settings. 0 if that is not told, as for another app's secret.
    #[serde(with = "since_7")]
    pub kept: u32,
}

/// A [`Revision`](crate::log::Revision), as clients see it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub number: u64,
    pub version: u64,
    pub created_s: u32,
    pub deleted_s: Option<u32>,
    pub is_destroyed: bool,
    pub value: Option<Bytes>,
    /// The instance that wrote it, if that is known and [`Values::Writers`] was asked for.
    #[serde(with = "since_3")]
    pub writer: Option<String>,
    /// Whether it is a JSON object, for the newest if [`Values::KIND`] was asked for, even if it is deleted.
    /// A destroyed one always has it, if that was [noted](crate::revise::Revise::NoteKind).
    #[serde(with = "since_4")]
    pub is_object: Option<bool>,
}

impl Values {
    /// None does, but [`Kept::is_object`] is filled in. To nodes before release 0.4.0 it is a number that no version has.
    pub const KIND: Self = Self::Number(u64::MAX);
}

impl Found {
    /// Roughly its size.
    pub fn weight(&self) -> usize {
        match self {
            Self::History(Some(history)) => {
                let weight = |it: &Kept| {
                    32 + it.value.as_ref().map_or(0, Bytes::len)
                        + it.writer.as_ref().map_or(0, String::len)
                };
                history.labels.len() + history.revisions.iter().map(weight).sum::<usize>()
            }
            Self::Names(page) => page.secrets.iter().map(|it| 256 + it.name.len()).sum(),
            Self::Secrets(page) => {
                let weight = |it: &Named| 1024 + it.name.len() + it.value.len();
                page.secrets.iter().map(weight).sum()
            }
            Self::Timeline(page) => {
                let changes = page.changes.iter().map(|it| 64 + it.0.name.len());
                changes
                    .chain(page.pasts.iter().map(|it| it.1.weight()))
                    .sum()
            }
            Self::Key(info) => 128 * info.versions.len(),
            Self::Used(all) => (all.iter())
                .map(|it| 128 + it.as_ref().map_or(0, |it| it.data.len()))
                .sum(),
            Self::History(None) | Self::Settings(_) => 0,
        }
    }

    /// Whether it is of the kind that was asked for.
    pub fn answers(&self, query: &Query) -> bool {
        if let (Self::Used(results), Query::Use(asked)) = (self, query) {
            return results.len() == asked.uses.len();
        }
        matches!(
            (self, query),
            (
                Self::History(_),
                Query::History { .. } | Query::KeyLabels(_)
            ) | (
                Self::Names(_),
                Query::Names { .. }
                    | Query::Keys { .. }
                    | Query::Aliases { .. }
                    | Query::Binned { .. }
                    | Query::DoomedKeys { .. }
            ) | (Self::Key(_), Query::Key(_) | Query::KeyState(_))
                | (Self::Timeline(_), Query::Timeline(_))
                | (Self::Settings(_), Query::Settings)
                | (
                    Self::Secrets(_),
                    Query::Secrets(_) | Query::Batched(..) | Query::Changed(..)
                )
        )
    }
}

impl Query {
    pub fn check(&self) -> Result<(), Error> {
        match self {
            Self::History { name, .. }
            | Self::Key(name)
            | Self::KeyState(name)
            | Self::KeyLabels(name) => limits::check_name(name),
            Self::Use(uses) => uses.check(),
            Self::Names { prefix, after }
            | Self::Keys { prefix, after }
            | Self::Aliases { prefix, after }
            | Self::Binned { prefix, after }
            | Self::DoomedKeys { prefix, after } => {
                limits::check_name_part(prefix)?;
                limits::check_name_part(after.as_deref().unwrap_or_default())
            }
            Self::Settings => Ok(()),
            Self::Timeline(period) => limits::check_name_part(&period.prefix),
            Self::Secrets(selection)
            | Self::Batched(selection, _)
            | Self::Changed(selection, _) => selection.check(),
        }
    }
}

impl Selection {
    pub fn names(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            names: names.into_iter().map(Into::into).collect(),
            ..Self::default()
        }
    }

    pub fn prefix(prefix: impl Into<String>) -> Self {
        Self {
            prefixes: vec![prefix.into()],
            ..Self::default()
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        if self.names.len() + self.prefixes.len() > limits::MAX_BATCH {
            let why = "one read takes at most 1,000 names and prefixes; split it";
            return Err(Error::new(Code::TooLarge, why));
        }
        self.names
            .iter()
            .try_for_each(|it| limits::check_name(it))?;
        let mut parts = self.prefixes.iter().chain(&self.after);
        parts.try_for_each(|it| limits::check_name_part(it))
    }
}

/// One page of a listing, in name order.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub secrets: Vec<Listed>,
    /// The next page's `after`.
    pub next: Option<String>,
    /// Where a watch can start.
    pub version: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub name: String,
    pub version: u64,
}
