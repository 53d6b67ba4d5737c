//! What a secret's labels say of its versions and AWS's stages. Agents write this, and the sequencer heeds it.
//!
//! Labels are one JSON object of texts. No tag has an empty name, so that name holds the *note*, as JSON inside the text.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{log::Record, query::Kept};

pub const NOTE: &str = "";
pub const CURRENT: &str = "AWSCURRENT";
pub const PREVIOUS: &str = "AWSPREVIOUS";
/// AWS's limit for one secret.
pub const MAX_VERSIONS: usize = 100;

type Fields = BTreeMap<String, String>;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Note {
    pub description: String,
    /// The token of its `CreateSecret`, by which a retry is known.
    pub creation: Option<String>,
    /// For a secret that had no value to hide.
    pub deleted_s: Option<u32>,
    /// The last revision that this note knows of. Later ones came through other interfaces.
    pub newest: u64,
    /// Oldest first. A known revision that holds none of them is a copy.
    pub versions: Vec<Version>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deletion: Option<Deletion>,
    /// The version at which Vault's kind of delete last hid the newest revision. The sequencer writes it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hidden_alone: Option<u64>,
    /// The newest number that an import has brought.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub imported: Option<u64>,
    /// The revision that the last rollback made, and the time that it went back to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub put_back: Option<(u64, u32)>,
    /// Which of the revisions from a deleted secret of this name are binary. The sequencer writes it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub inherited_binaries: Vec<u64>,
    /// Likewise the number of each copy and of its version's revision, for when one is dropped or inherited.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub copies: Vec<(u64, u64)>,
    /// Likewise the last revision that is no copy, although it is inherited, or `versions` had no room for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unlisted: Option<u64>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub id: String,
    /// Of its revision.
    pub number: u64,
    /// A copy has a date of its own, so this is the first revision's, once that is known.
    pub created_s: Option<u32>,
    /// Other values are text if they are UTF-8.
    pub is_binary: bool,
    pub stages: Vec<String>,
}

/// What a [delete of the whole secret](crate::revise::Revise::whole) has done. The sequencer writes it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// It stands for as long as the newest revision has this version. A rollback can undo it later too.
    pub version: u64,
    pub time_s: u32,
    /// The revisions that it hid, and that nobody has deleted besides.
    pub numbers: Vec<u64>,
}

impl Note {
    pub fn of(labels: &[u8]) -> Option<Self> {
        serde_json::from_str(fields(labels)?.get(NOTE)?).ok()
    }

    /// These labels with this note, unless they are no object of texts.
    pub fn within(&self, labels: &[u8]) -> Option<Bytes> {
        let mut fields = fields(labels)?;
        fields.insert(NOTE.into(), serde_json::to_string(self).ok()?);
        // Format 4 has left marks in the white space.
        let mark = &labels[labels.trim_ascii_end().len()..];
        Some([&serde_json::to_vec(&fields).ok()?, mark].concat().into())
    }

    /// Without what may be lost. An import that finds no number of its own goes by values and dates.
    pub fn essence(&self) -> Self {
        Self {
            hidden_alone: None,
            imported: None,
            put_back: None,
            ..self.clone()
        }
    }

    /// What it says of the revisions up to this number, if anything. That alone outlasts a secret which has inherited them.
    pub fn of_inherited(&self, newest: u64) -> Option<Self> {
        let (mut firsts, mut copies) = (BTreeMap::new(), Vec::new());
        for &(copy, version) in self.copies.iter().filter(|it| it.0 <= newest) {
            let stays = if version <= newest { version } else { copy };
            let first = *firsts.entry(version).or_insert(stays);
            copies.extend((first != copy).then_some((copy, first)));
        }
        let binaries = self.inherited_binaries.iter().copied();
        let note = Self {
            inherited_binaries: binaries.filter(|it| *it <= newest).collect(),
            copies,
            ..Self::default()
        };
        let unlisted = Some(newest);
        (note != Self::default()).then_some(Self { unlisted, ..note })
    }

    /// For a secret whose newest revision has this version.
    pub fn deletion_at(&self, version: u64) -> Option<&Deletion> {
        self.deletion.as_ref().filter(|it| it.version == version)
    }

    /// Whether AWS's interface has deleted the secret, or may have. No lifetime can begin on it then.
    pub fn is_restorable(&self, newest: &Kept, has_lifetime: bool) -> bool {
        // An agent of 0.5.0 hides only the newest, by the same request as for Vault's delete.
        let is_hidden = newest.deleted_s.is_some() && !newest.is_destroyed;
        let is_unclear = is_hidden && self.hidden_alone != Some(newest.version);
        self.deletion_at(newest.version).is_some()
            || (self.deleted_s.is_some() && self.newest >= newest.number)
            || (is_unclear && self.is_awss() && !has_lifetime)
    }

    /// Whether AWS's interface has made the secret, or staged a version.
    pub fn is_awss(&self) -> bool {
        self.creation.is_some() || self.staying().next().is_some()
    }

    /// The parts that a delete or an undelete changes.
    pub fn deletes(&self) -> (Option<Deletion>, Option<u32>, Option<u64>) {
        (self.deletion.clone(), self.deleted_s, self.hidden_alone)
    }

    /// The revisions that still have a stage after a put, which moves `AWSCURRENT` and `AWSPREVIOUS`.
    pub fn staying(&self) -> impl Iterator<Item = u64> {
        let stays = |it: &&Version| it.stages.iter().any(|it| it != CURRENT && it != PREVIOUS);
        self.versions.iter().filter(stays).map(|it| it.number)
    }

    /// Takes the stage from whichever version has it. `AWSCURRENT` belongs on the newest revision's.
    pub fn attach(&mut self, stage: &str, id: &str) {
        let former = self.versions.iter().find(|it| it.has(stage) && it.id != id);
        if let Some(former) = former.filter(|_| stage == CURRENT) {
            self.attach(PREVIOUS, &former.id.clone());
        }
        self.detach(stage);
        let version = self.versions.iter_mut().filter(|it| it.id == id);
        version.for_each(|it| it.stages.push(stage.into()));
    }

    pub fn detach(&mut self, stage: &str) {
        for version in &mut self.versions {
            version.stages.retain(|it| it != stage);
        }
    }

    pub fn push(&mut self, id: &str, number: u64, is_binary: bool) {
        self.versions.push(Version {
            id: id.into(),
            number,
            created_s: None,
            is_binary,
            stages: Vec::new(),
        });
    }
}

impl Version {
    pub fn has(&self, stage: &str) -> bool {
        self.stages.iter().any(|it| it == stage)
    }
}

/// Those of a record's [remains](Record::remains), from its own.
pub fn remaining_labels<K>(remains: &Record<K>, labels: &[u8]) -> Bytes {
    let newest = remains.revisions.last().map_or(0, |it| it.number);
    let labels = Note::of(labels).and_then(|it| it.of_inherited(newest)?.within(&[]));
    labels.unwrap_or_default()
}

fn fields(labels: &[u8]) -> Option<Fields> {
    match labels.trim_ascii() {
        b"" | b"null" => Some(Fields::new()),
        json => serde_json::from_slice(json).ok(),
    }
}
