//! How a request names the changes of admins for which it has no room.

use kedge_core::{foundings::sets, ids::Hash, trust::Succession};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineStart {
    changes: usize,
    sets: Hash,
}

impl LineStart {
    pub fn of(line: &[Succession]) -> Self {
        Self {
            changes: line.len(),
            sets: Hash::of("kedge line of admins", &Vec::from_iter(sets(line))),
        }
    }

    pub(crate) fn within<'a>(&self, line: &'a [Succession]) -> Option<&'a [Succession]> {
        line.get(..self.changes).filter(|it| Self::of(it) == *self)
    }
}
