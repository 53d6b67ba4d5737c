//! The note that a restore leaves beside its backup, by which a later one begins above it.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use kedge_client::files::{self, FileError};
use kedge_core::ids::Hash;

pub struct EarlierRestores(PathBuf);

impl EarlierRestores {
    /// Those of all this folder's backups that have this master secret.
    pub fn beside(backup: &Path, secret: Hash) -> Self {
        let id = u64::from_be_bytes(secret.truncated());
        Self(backup.with_file_name(format!("restored-{id:016x}")))
    }

    /// The one in which the last began, or 0.
    pub fn era(&self) -> Result<u32> {
        let text = match files::read_text(&self.0) {
            Err(FileError::Unreadable(_, it)) if it.kind() == ErrorKind::NotFound => return Ok(0),
            text => text?,
        };
        let era = text.trim().parse::<u16>().map(u32::from);
        era.with_context(|| {
            format!(
                "{:?} should hold the era of the last restore; if it is damaged, remove it",
                self.0
            )
        })
    }

    pub fn used_up(&self) -> String {
        format!(
            "nothing was restored, since earlier restores have used up the versions below 2^53. If no client remembers a version of theirs, remove {:?}, and this one begins lower",
            self.0
        )
    }

    pub fn note(&self, era: u32) -> Result<()> {
        files::replace(&self.0, format!("{era}\n").as_bytes(), 0o644).with_context(|| {
            format!(
                "A later restore needs the file {:?}, with the text {era}, to begin above this one's versions. It could not be written",
                self.0
            )
        })
    }
}
