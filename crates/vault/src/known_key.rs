//! Spares a use of a key the read that tells its kind.

use kedge_client::{KeyInfo, Kind};

/// A key as it was once described. A new key of its name goes on from these numbers, so they keep this kind.
#[derive(Clone, Copy)]
pub struct KnownKey {
    pub kind: Kind,
    oldest: u32,
    pub newest: u32,
}

impl KnownKey {
    pub fn of(info: &KeyInfo) -> Option<Self> {
        let known = Self {
            kind: info.state.kind,
            oldest: info.versions.first()?.number,
            newest: info.versions.last()?.number,
        };
        (!info.is_unfinished()).then_some(known)
    }

    /// † Another version may be of a new key, whose signatures are written in another way.
    pub fn has(self, version: u32) -> bool {
        (self.oldest..=self.newest).contains(&version)
    }
}
