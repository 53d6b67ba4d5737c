//! A client whose certificate names no master secret notes the first that it meets, beside its profile.
//!
//! It then names that one in each hello. If every server goes back to before the genesis, only that file remembers.

use std::{path::PathBuf, time::Duration};

use kedge_core::ids::Hash;
use rustix::fs::{Access, access};
use serde::Deserialize;

use crate::{Config, Credential, Profile, Status};

/// How long a new client's requests wait for its pin.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// The file to write, if there is none yet and its folder can take one.
pub(crate) fn wanted(profile: &Profile, config: &Config) -> Option<PathBuf> {
    let Credential(_, None) = config.credential else {
        return None;
    };
    let file = profile.pin_file(&config.credential)?;
    access(file.parent()?, Access::WRITE_OK).ok().map(|()| file)
}

#[derive(Deserialize)]
struct Said {
    state: String,
    secret_hash: Hash,
}

/// Notes the secret of this node, if it serves. Another may show one that is only claimed.
pub(crate) async fn note(file: PathBuf, status: Status) -> Option<()> {
    let said: Said = serde_json::from_str(&status.json).ok()?;
    let secret = (said.state == "serving").then_some(said.secret_hash)?;
    let write = move || match file.try_exists()? {
        // Another client of this folder was first, and its word stands.
        true => Ok(()),
        false => kedge_files::replace(&file, format!("{secret}\n").as_bytes(), 0o644),
    };
    tokio::task::spawn_blocking(write).await.ok()?.ok()
}
