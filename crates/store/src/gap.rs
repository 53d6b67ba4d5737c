//! Telling whose records are wrong, when the index does not have its block's digest.
//!
//! The digest is the sum of all apps' digests. A *locator* is the same sum with each term multiplied by its app's id,
//! in GF(2^128). If one app's records are wrong, the locator is off by that id times what the digest is off by.
//! Digests are keyed, so no host can make the errors of two apps look like that.

use kedge_core::{
    ids::AppId,
    log::{Block, Digest},
};
use serde::{Deserialize, Serialize};

/// What x^128 reduces to, as in GCM.
const REDUCTION: u128 = 0x87;

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Locator(Digest);

/// It holds of any state: an index whose digest is off by `residue` has every other app's records right.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub app: AppId,
    pub residue: Digest,
}

/// An app whose records are wrong, and the digest that they should have.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Lack {
    pub app: AppId,
    pub digest: Digest,
}

/// Logged with each applied header from format 6, so that no damage leaves the header without them.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Clues {
    pub locator: Option<Locator>,
    pub gap: Option<Gap>,
}

impl Locator {
    pub fn with(mut self, app: AppId, digest: Digest) -> Self {
        let (id, term) = (u64::from_le_bytes(app.0), u128::from_le_bytes(digest.0));
        let product = (0..u64::BITS).rev().fold(0u128, |sum, bit| {
            (sum << 1) ^ ((sum >> 127) * REDUCTION) ^ (u128::from(id >> bit & 1) * term)
        });
        self.0 ^= Digest(product.to_le_bytes());
        self
    }

    /// `None` if the block does not say what its effects do to the digest.
    pub fn after(mut self, block: &Block) -> Option<Self> {
        let mut shifts = block.shifts();
        let mut apps = block.entries().map(|it| it.key().0).peekable();
        while let Some(app) = apps.next() {
            let mut shift = shifts.next()?;
            while apps.next_if_eq(&app).is_some() {
                shift ^= shifts.next()?;
            }
            self = self.with(app, shift);
        }
        Some(self)
    }
}
