//! Writes to a secret's history, which need format 2.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    error::{Code, Error},
    limits,
    log::{Record, Settings, ValueKind},
};

/// How many revisions a secret keeps by default: one that was only ever put, and one that has been revised.
pub const KEPT_BY_PUT: u32 = 2;
pub const KEPT_BY_REVISE: u32 = 10;
/// Each write of a secret carries about 35 bytes for each revision that is kept.
pub const MAX_KEPT: u32 = 1000;
/// No revision's number or version is higher.
pub const MAX_NUMBER: u64 = u64::MAX >> 1;

/// Labels this short are never refused. At format 4 they hold the agent's mark, in place of [`Revise::NoteKind`].
pub const FREE_LABEL_BYTES: usize = 5;

/// Where the agent of release 0.1.0 keeps what it deletes.
pub const COPIES_FOLDER: &str = ".vault-deleted/";

/// How many revisions a secret keeps. `own` is its setting, if it has settings, and `usual` its app's quota.
pub fn kept(own: Option<u32>, app: Settings, usual: u32) -> u32 {
    match (own.unwrap_or(0).max(app.keep), own) {
        (0, _) if usual > 0 => usual,
        (0, None) => KEPT_BY_PUT,
        (0, Some(_)) => KEPT_BY_REVISE,
        (chosen, _) => chosen,
    }
}

pub fn copy_name(name: &str, version: u64) -> String {
    format!("{COPIES_FOLDER}{name}/{version}")
}

/// The reverse of [`copy_name`].
pub fn copied_from(copy: &str) -> Option<(&str, u64)> {
    let (name, version) = copy.strip_prefix(COPIES_FOLDER)?.rsplit_once('/')?;
    let version = version.parse().ok()?;
    (copy_name(name, version) == copy).then_some((name, version))
}

/// Revisions are named by their numbers. A number that is not kept is passed over, and a write
/// that changes nothing is done with version 0.
///
/// A number also names the copies that [AWS's stages](crate::stages) have made of its value. One that names a copy of the
/// newest revision fails as a condition does, unless the newest is named too. So do labels that would erase the stages.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revise {
    /// `follows` must be the newest revision's number, even if that is deleted, or 0 if there is none.
    Add {
        value: Bytes,
        follows: Option<u64>,
    },
    /// Hides these revisions, or with `None` the newest.
    Delete(Option<Vec<u64>>),
    Undelete(Vec<u64>),
    Destroy(Vec<u64>),
    /// Erases the secret with all its history.
    Purge,
    /// `unchanged_since` is a [`History::version`](crate::query::History::version).
    Configure {
        change: SettingsChange,
        labels: Option<Bytes>,
        unchanged_since: Option<u64>,
    },
    /// For all of the app's secrets. The write's name is empty.
    ConfigureApp(SettingsChange),
    /// Moves the secret at [`copy_name`], which holds `value`, into the history as a deleted revision.
    Adopt {
        version: u64,
        value: Bytes,
    },
    /// Stores the kind of the newest value, so that it can be destroyed.
    NoteKind {
        kind: ValueKind,
        unchanged_since: u64,
    },
    Amend(Box<Amendment>),
    /// Like `Delete(None)`, which an agent of 0.5.0 also sends for AWS's delete.
    DeleteNewest,
}

/// Adds values and replaces the labels in one block, so that no reader sees one without the other.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    /// Each becomes a revision, in this order. No read finds any but the last as the current value.
    /// If the last two are the current value, its lifetime stays, and so does the previous value.
    pub values: Vec<Bytes>,
    pub labels: Bytes,
    /// The numbers of revisions that this write does not drop, however few the secret keeps.
    pub spared: Vec<u64>,
    /// A [`History::version`](crate::query::History::version), or 0 for a secret with no history.
    pub unchanged_since: u64,
    pub copied: Option<Copied>,
}

/// What the new revisions were in the store that they are imported from.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// Their numbers rise, from above the secret's newest. Each that is not destroyed takes the next value.
    pub revisions: Vec<CopiedRevision>,
    pub settings: Settings,
    pub created_s: u32,
    /// [`Self::UNFINISHED`] if another write is to bring more. Only a new or an unfinished secret takes any of these dates.
    pub updated_s: u32,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedRevision {
    pub number: u32,
    pub created_s: u32,
    pub deleted_s: Option<u32>,
    pub is_destroyed: bool,
}

impl Copied {
    /// Also the `deleted_s` of the values that an unfinished import has brought. Its last write undeletes them.
    pub const UNFINISHED: u32 = 0;
    /// What a node of release 0.5.0 takes, with [`Amendment::MAX_BYTES`]. Vault's usual history is then one write.
    pub const MAX_VALUES: usize = KEPT_BY_REVISE as usize;
}

impl Amendment {
    pub const MAX_VALUES: usize = 3;
    pub const MAX_SPARED: usize = 20;
    pub const MAX_BYTES: usize = Self::MAX_VALUES * limits::MAX_VALUE_BYTES;

    pub fn check(&self) -> Result<(), Error> {
        (self.values.iter()).try_for_each(|it| limits::check_value_len(it.len()))?;
        let (count, bytes) = (
            self.values.len(),
            self.values.iter().map(Bytes::len).sum::<usize>(),
        );
        let why = match self.copied.as_ref().map(|it| &it.revisions) {
            None if count > Self::MAX_VALUES || self.spared.len() > Self::MAX_SPARED => {
                "one write adds at most 3 values, and spares at most 20"
            }
            Some(all)
                if count > limits::MAX_PARTS
                    || bytes + self.labels.len() > limits::MAX_ANSWER_BYTES
                    || all.len() > MAX_KEPT as usize
                    || !self.spared.is_empty() =>
            {
                "one write copies at most 1,000 versions, with 100 values of 1 MiB in all, and spares none"
            }
            Some(all)
                if all.iter().filter(|it| !it.is_destroyed).count() != count
                    || !all.is_sorted_by(|a, b| a.number < b.number) =>
            {
                "copied versions rise, and each has a value unless it is destroyed"
            }
            _ => return Ok(()),
        };
        Err(Error::new(Code::Invalid, why))
    }
}

/// What [`Revise::Add`] made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Added {
    pub number: u64,
    pub created_s: u32,
    pub has_labels: bool,
}

/// What an effect replaced, where a rollback needs that and the new record does not tell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    /// The effect's.
    pub version: u64,
    pub was_shown: bool,
    pub expires_ms: Option<u64>,
}

/// Which of a secret's versions could be read just before a change. No history tells when one was undeleted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The newest revision's number, or 0.
    pub newest: u64,
    /// In order, the numbers of those that were deleted.
    pub hidden: Vec<u64>,
    /// If a [delete of the whole secret](Revise::whole) stood: those of `hidden` that only it had hidden.
    pub deletion: Option<Vec<u64>>,
}

impl Past {
    /// Only its labels tell of a deletion.
    pub fn of(record: &Record) -> Self {
        let kept = record.revisions.iter().filter(|it| it.value.is_some());
        let hidden = kept.filter(|it| record.is_gone() || !it.is_live());
        Self {
            newest: record.revisions.last().map_or(0, |it| it.number),
            hidden: hidden.map(|it| it.number).collect(),
            deletion: None,
        }
    }

    pub fn hides(&self, number: u64) -> bool {
        self.hidden.binary_search(&number).is_ok()
    }

    pub fn shows(&self, number: u64) -> bool {
        number <= self.newest && !self.hides(number)
    }

    /// How many numbers its longer list has.
    pub fn count(&self) -> usize {
        (self.deletion.as_ref().map_or(0, Vec::len)).max(self.hidden.len())
    }

    /// At least what its lists take, in memory or in a message.
    pub fn weight(&self) -> usize {
        2 * size_of::<u64>() * self.count()
    }
}

/// What is `None` stays as it is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsChange {
    pub keep: Option<u32>,
    pub must_follow: Option<bool>,
}

impl Revise {
    /// The bytes that it stores, but for [`Amendment::values`].
    pub fn value(&self) -> Option<&Bytes> {
        match self {
            Self::Add { value, .. } | Self::Adopt { value, .. } => Some(value),
            Self::Configure { labels, .. } => labels.as_ref(),
            Self::Amend(it) => Some(&it.labels),
            _ => None,
        }
    }

    /// Whether it only sets labels of at most [`FREE_LABEL_BYTES`], or adds a byte of white space to those that
    /// `are_present`, and end with none.
    pub fn is_mark(&self, are_present: impl Fn(&[u8]) -> bool) -> bool {
        let is_free = |labels: &[u8]| {
            let text = labels.trim_ascii_end();
            labels.len() <= FREE_LABEL_BYTES
                || (labels.len() == text.len() + 1 && are_present(text))
        };
        matches!(self, Self::Configure { change, labels: Some(labels), unchanged_since: Some(_) }
            if *change == SettingsChange::default() && is_free(labels))
    }

    /// With these numbers, a delete hides every revision, and an undelete undoes that. Each fails if the
    /// [`History::version`](crate::query::History::version) is another. A sequencer of release 0.5.0 finds only the newest.
    pub fn whole(newest: u64, unchanged_since: u64) -> Vec<u64> {
        vec![newest, !unchanged_since]
    }

    /// The reverse of [`Self::whole`].
    pub fn whole_since(&self) -> Option<u64> {
        match *self.numbers() {
            [.., last] if last > MAX_NUMBER => Some(!last),
            _ => None,
        }
    }

    pub fn numbers(&self) -> &[u64] {
        match self {
            Self::Delete(Some(numbers)) | Self::Undelete(numbers) | Self::Destroy(numbers) => {
                numbers
            }
            _ => &[],
        }
    }

    pub(crate) fn check(&self, name: &str) -> Result<(), Error> {
        let invalid = |why: &str| Err(Error::new(Code::Invalid, why));
        match self {
            Self::ConfigureApp(_) if name.is_empty() => {}
            Self::ConfigureApp(_) => return invalid("an app's settings have no name"),
            _ => limits::check_name(name)?,
        }
        match self {
            Self::Configure { change, .. } | Self::ConfigureApp(change)
                if change.keep > Some(MAX_KEPT) =>
            {
                invalid("a secret keeps at most 1,000 versions")
            }
            Self::Amend(it) => it.check(),
            _ if self.numbers().len() > MAX_KEPT as usize => {
                invalid("one request names at most 1,000 versions")
            }
            _ => Ok(()),
        }
    }
}
