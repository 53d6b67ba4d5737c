//! The preview of an order: the part of its plan that admins see before they sign.

use kedge_core::{format::since_5, ids::Hash};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outlook {
    /// A digest of the part of the view that it would replace.
    pub basis: Hash,
    /// False only if all that it asks for is so already.
    pub changes: bool,
    pub takes_away: Vec<String>,
    /// Why the registry would refuse it now, even if every admin signed.
    #[serde(with = "since_5")]
    pub refusal: Option<String>,
}

/// What it takes to tell whether a proposal has ended, besides its basis.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Footing {
    /// By which it is withdrawn.
    pub proposal: Hash,
    /// Its order's `era` and `after`, if it can lapse.
    pub made: Option<(u32, u64)>,
    /// The settings that it would replace.
    pub topics: Vec<Hash>,
}

impl Outlook {
    pub(crate) fn on(part: impl Serialize, changes: bool) -> Self {
        Self {
            basis: Hash::of("kedge basis", &part),
            changes,
            takes_away: Vec::new(),
            refusal: None,
        }
    }
}

/// Of an order that replaces nothing in the view.
impl Default for Outlook {
    fn default() -> Self {
        Self::on((), true)
    }
}
