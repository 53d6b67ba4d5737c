//! A key from elsewhere, on its way into the cluster.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Kind, ciphertext::invalid, material::Material};
use crate::{error::Error, format::since_6, generations::NEWEST, revise::MAX_KEPT};

/// Each version is an effect that repeats the key's whole record, so more would make large blocks.
const VERSIONS_IN_A_WRITE: usize = 8;

/// It makes the key, or adds versions to it. It never replaces one.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyImport {
    /// Oldest first. One that is added to an existing key must come just after a copy of that key's newest.
    pub versions: Vec<ImportedVersion>,
    /// For a new key's [`KeyState::allows_deletion`](super::KeyState::allows_deletion).
    pub allows_deletion: bool,
    /// It changes nothing, and is refused if the import would be for what the name holds or has held.
    #[serde(with = "since_6")]
    pub is_trial: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedVersion {
    pub number: u32,
    /// In Unix seconds. Without it, the version has the time of the import.
    /// A copy of a version that the key made itself must have none.
    pub created_s: Option<u32>,
    /// On a write's last version, it leaves the key [unfinished](super::KeyInfo::is_unfinished).
    pub is_retired: bool,
    pub material: Material,
}

impl From<Material> for KeyImport {
    fn from(material: Material) -> Self {
        let first = ImportedVersion {
            number: 1,
            created_s: None,
            is_retired: false,
            material,
        };
        Self {
            versions: vec![first],
            allows_deletion: false,
            is_trial: false,
        }
    }
}

impl KeyImport {
    /// RSA takes up to a millisecond for each version.
    pub fn check(&self) -> Result<(), Error> {
        self.check_within(MAX_KEPT as usize)?;
        self.versions.iter().try_for_each(|it| it.material.check())
    }

    /// It is quick, since it leaves the keys themselves to [`Self::check`].
    pub(crate) fn check_part(&self) -> Result<(), Error> {
        self.check_within(VERSIONS_IN_A_WRITE)
    }

    /// One for each write. Each starts with the version that the one before ends with.
    /// One starts at the key's `newest`, so that a key in use gains a few versions at once.
    pub fn parts(&self, newest: Option<u32>) -> Vec<Self> {
        let count = self.versions.len();
        let joint = (self.versions.iter()).position(|it| Some(it.number) == newest);
        let (mut parts, mut start) = (Vec::new(), 0);
        while start + VERSIONS_IN_A_WRITE < count {
            let full = start + VERSIONS_IN_A_WRITE - 1;
            let last = joint.filter(|it| *it > start).unwrap_or(full).min(full);
            let part = self.only(start..last + 1);
            // † Or an interrupted import would pass for the whole key.
            parts.push(part.unfinished());
            start = last;
        }
        parts.push(self.only(start..count));
        parts
    }

    /// With the versions at these places.
    pub fn only(&self, places: Range<usize>) -> Self {
        Self {
            versions: self.versions[places].into(),
            ..*self
        }
    }

    /// The same, but the key stays [unfinished](super::KeyInfo::is_unfinished) until its last version is imported again.
    pub fn unfinished(mut self) -> Self {
        if let Some(last) = self.versions.last_mut() {
            last.is_retired = true;
        }
        self
    }

    pub fn kind(&self) -> Kind {
        let first = self.versions.first();
        first.map_or_else(Kind::default, |it| it.material.scheme.algorithm.kind())
    }

    fn check_within(&self, most: usize) -> Result<(), Error> {
        if !(1..=most).contains(&self.versions.len()) {
            return Err(invalid(format!("an import has 1 to {most} versions")));
        }
        let mut before = 0;
        for version in &self.versions {
            if !(before + 1..NEWEST).contains(&version.number) {
                return Err(invalid("an import's versions rise, from 1 to 2^32 - 2"));
            } else if version.material.scheme.algorithm.kind() != self.kind() {
                return Err(invalid("a key's versions are all of one kind"));
            }
            before = version.number;
        }
        Ok(())
    }
}
