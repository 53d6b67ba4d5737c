//! What must hold of a secret for a write to apply.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Always,
    Absent,
    Present,
    Version(u64),
    /// An `If-Match` list. Unused places hold 0, which is no version.
    OneOf([u64; 4]),
    /// An `If-None-Match` list, filled in the same way.
    NoneOf([u64; 4]),
}

impl Condition {
    /// Whether a secret at version `current`, or a missing one, meets it.
    pub fn holds(&self, current: Option<u64>) -> bool {
        let listed = |versions: &[u64]| current.is_some_and(|version| versions.contains(&version));
        match self {
            Self::Always => true,
            Self::Absent => current.is_none(),
            Self::Present => current.is_some(),
            Self::Version(version) => current == Some(*version),
            Self::OneOf(versions) => listed(versions),
            Self::NoneOf(versions) => !listed(versions),
        }
    }
}
