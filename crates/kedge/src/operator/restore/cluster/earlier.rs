//! What is known of the clusters that had a backup's master secret, so that a restore begins above their versions.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kedge_backup::Label;
use kedge_client::{
    Profile,
    files::{self, FileError},
};

use crate::operator::{Operator, backup::open::Opened};

pub struct EarlierClusters {
    /// The last that one of them is known to have reached.
    pub era: u32,
    /// Of the notes that restores leave, each with the era in which the last began.
    name: String,
    notes: Vec<PathBuf>,
}

impl EarlierClusters {
    /// `answered` is the era of the profile's registry.
    pub fn of(
        opened: &Opened<'_>,
        profile: Option<Profile>,
        answered: Option<u32>,
    ) -> Result<Self> {
        let (backup, label) = (opened.paths[0].as_path(), &opened.contents.label);
        let id = u64::from_be_bytes(label.secret.truncated());
        let name = format!("restored-{id:016x}");
        // † A backup is often fetched anew, without the files that lay beside it.
        let beside_profile = profile.as_ref().and_then(|it| it.path.as_deref());
        let places = [backup].into_iter().chain(beside_profile);
        let notes = Vec::from_iter(places.map(|it| it.with_file_name(&name)));
        // † Recoveries since the backup may have leapt further than a restore does.
        let seen = answered.max(remembered_era(profile, label)?);
        let era = label.era.max(seen.unwrap_or(0));
        Ok(Self { era, name, notes })
    }

    /// The highest in the notes, or 0.
    pub fn restored_era(&self) -> Result<u32> {
        (self.notes.iter()).try_fold(0, |era, note| Ok(era.max(era_in(note)?)))
    }

    pub fn used_up(&self) -> String {
        format!(
            "nothing was restored, since earlier restores have used up the versions below 2^53. If no client remembers a version of theirs, remove {} from beside the backup and your profile, and this one begins lower",
            self.name
        )
    }

    /// Leaves all the notes that it can, and one in the new admin's folder.
    pub fn note(&self, era: u32, new_folder: &Path) -> Result<()> {
        let write = |note: &PathBuf| {
            files::replace(note, format!("{era}\n").as_bytes(), 0o644).with_context(|| {
                format!(
                    "A later restore looks for the file {note:?}, with the text {era}, to begin above this one's versions. It could not be written"
                )
            })
        };
        let own = new_folder.join(&self.name);
        let written = Vec::from_iter(self.notes.iter().chain([&own]).map(write));
        written.into_iter().collect()
    }
}

/// By the folder of an admin of such a cluster.
fn remembered_era(profile: Option<Profile>, label: &Label) -> Result<Option<u32>> {
    let Some(operator) = profile.and_then(|it| Operator::new(it).ok()) else {
        return Ok(None);
    };
    let secret = operator.memory()?.memo().map(|it| it.secret);
    let is_its_own = operator.trust().cluster() == label.cluster || secret == Some(label.secret);
    (is_its_own.then(|| Ok(operator.logbook()?.highest().era))).transpose()
}

fn era_in(note: &Path) -> Result<u32> {
    let text = match files::read_text(note) {
        Err(FileError::Unreadable(_, it)) if it.kind() == ErrorKind::NotFound => return Ok(0),
        text => text?,
    };
    let era = text.trim().parse::<u16>().map(u32::from);
    era.with_context(|| {
        format!("{note:?} should hold the era of the last restore; if it is damaged, remove it")
    })
}
