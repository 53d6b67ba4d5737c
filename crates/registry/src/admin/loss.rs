//! What a recovery would give up, as the admins are shown it and sign for it.

use std::fmt;

use kedge_core::log::Head;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The block to resume from.
    pub keeps: Head,
    /// It has every acknowledged write up to this version, unless `is_damaged`.
    pub version: u64,
    /// The height of the highest anchored block that it may lack. `None` if no record is left.
    pub anchored: Option<u64>,
    /// How many versions a majority had stored above `version`, if the registry remembers.
    pub versions: Option<u64>,
    #[serde(with = "kedge_core::format::since_7")]
    pub missing: Option<Missing>,
    /// Whether every state to go on from lacks records. Their nodes may not have all between them.
    #[serde(with = "kedge_core::format::since_8")]
    pub is_damaged: bool,
}

const DAMAGED: &str = "; and any record, however old, that is damaged on every node that answers, since none has a whole state";

/// From the witnesses' note, if the registry lacks it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Missing {
    pub rank: kedge_witness::Rank,
    /// No acknowledged write has a higher one, unless the witnesses were removed.
    pub version: u64,
    pub were_removed: bool,
    /// How many entries the admin log had, if the last is lost.
    pub actions: Option<u64>,
}

impl fmt::Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.were_removed {
            true => "the witnesses know of no write since their removal, and the last before it",
            false => "by the witnesses, the last write",
        };
        write!(f, "; {what} had version {}", self.version)?;
        self.actions.map_or(Ok(()), |count| {
            write!(f, ", and orders up to number {count} of the admin log are lost too, which may be revocations")
        })
    }
}

impl Loss {
    /// For people. The version may lie before the block that is kept.
    pub fn explain(&self) -> String {
        let Head { height, hash } = self.keeps;
        let what = match height {
            0 => "every stored secret; the log begins anew".into(),
            _ => format!(
                "every write after version {}; the log goes on from block {height} ({hash:.8})",
                self.version
            ),
        };
        let reached = (self.anchored).map(|it| format!(", and had reached block {it}"));
        // Versions leap, so their difference is no count of writes.
        let more = self
            .versions
            .map(|it| format!(", at version {}", self.version.saturating_add(it)));
        let missing = self.missing.map(|it| it.to_string());
        let damaged = self.is_damaged.then(|| DAMAGED.into());
        what + &String::from_iter([reached, more, missing, damaged].into_iter().flatten())
    }
}

impl std::error::Error for Loss {}

/// Replicas of every release put these words into the record of admin actions, so they never change.
impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.keeps.height {
            0 => f.write_str("every stored secret")?,
            height => write!(
                f,
                "every write after version {}, which is in block {height} ({:.8})",
                self.version, self.keeps.hash
            )?,
        }
        if let Some(anchored) = self.anchored {
            write!(f, "; the log had reached block {anchored}")?;
        }
        if let Some(count) = self.versions {
            write!(f, ", with {count} more versions")?;
        }
        self.missing.map_or(Ok(()), |it| it.fmt(f))?;
        f.write_str(if self.is_damaged { DAMAGED } else { "" })
    }
}
