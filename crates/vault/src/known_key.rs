//! Spares a use of a key the read that tells its kind.

use std::sync::Arc;

use kedge_client::{KeyInfo, Kind};

/// A key as it was once described. No other key of its name gets these numbers, so they keep this kind.
#[derive(Clone)]
pub struct KnownKey {
    pub kind: Kind,
    numbers: Arc<[u32]>,
    pub newest: u32,
}

impl KnownKey {
    pub fn of(info: &KeyInfo) -> Option<Self> {
        let known = Self {
            kind: info.state.kind,
            numbers: info.versions.iter().map(|it| it.number).collect(),
            newest: info.versions.last()?.number,
        };
        (!info.is_unfinished()).then_some(known)
    }

    /// † Another version may be of a new key, whose signatures are written in another way.
    /// An import can also bring one that lies between these.
    pub fn has(&self, version: u32) -> bool {
        self.numbers.binary_search(&version).is_ok()
    }
}

#[test]
fn a_number_that_a_rotation_leapt_over_is_not_the_keys() {
    let version = |number| kedge_core::named::KeyVersion {
        number,
        ..Default::default()
    };
    let info = KeyInfo {
        state: Default::default(),
        versions: [2, 3, 70_000].map(version).into(),
    };
    let known = KnownKey::of(&info).unwrap();
    let numbers = (0..80_000).filter(|it| known.has(*it));
    assert_eq!(Vec::from_iter(numbers), [2, 3, 70_000]);
}
