//! The file `genesis-CLUSTER.pem`, by which a server's or an admin's folder remembers the master secret's hash.
//!
//! It is outside the data folder, so it is still there when that is wiped or restored.

use std::path::{Path, PathBuf};

use anyhow::Result;
use kedge_core::{format::Format, genesis::Genesis, ids::Hash, trust::TrustRoot, view::View};
use serde::{Deserialize, Serialize};

use crate::files::Stored;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub secret: Hash,
    /// The highest seen.
    pub format: Format,
}

impl Stored for Memo {
    const KIND: &'static str = "genesis";
}

pub struct Memory {
    folder: PathBuf,
    name: String,
    /// The format at which the cluster began.
    first: Format,
    memo: Option<Memo>,
}

impl Memory {
    pub fn of(folder: &Path, root: &TrustRoot) -> Result<Self> {
        // Profiles of several clusters may share a folder.
        let name = format!("genesis-{:.8}.pem", root.cluster());
        let path = folder.join(&name);
        let memo = path.exists().then(|| Memo::read(&path)).transpose()?;
        Ok(Self {
            folder: folder.into(),
            name,
            first: root.charter.format,
            memo,
        })
    }

    pub fn memo(&self) -> Option<Memo> {
        self.memo
    }

    pub fn genesis(&self) -> Genesis {
        match self.memo {
            Some(memo) => Genesis::Made(memo.secret),
            // † Its clients' certificates name no secret, and its first log may still be in a backup.
            None if self.first < Format::V2 => Genesis::Past,
            None => Genesis::Unknown,
        }
    }

    /// Only the first secret is noted. A folder that can't be written goes without.
    pub fn note(&mut self, view: &View) {
        let Some(secret) = view.secret.anchored_hash() else {
            return;
        };
        if (self.memo).is_some_and(|it| it.secret != secret || it.format >= view.format) {
            return;
        }
        self.memo = Some(Memo {
            secret,
            format: view.format,
        });
        if let Err(error) = self.copy_to(&self.folder) {
            tracing::warn!("cannot note the master secret's hash: {error:#}");
        }
    }

    /// Hands it on to a new machine's or issuer's folder.
    pub fn copy_to(&self, folder: &Path) -> Result<()> {
        self.memo
            .map_or(Ok(()), |it| it.write(&folder.join(&self.name)))
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::view::SecretState;

    use super::*;

    #[test]
    fn a_folder_remembers_the_first_secret_and_an_old_root_allows_none() {
        for (format, at_first) in [(Format::V1, Genesis::Past), (Format::V2, Genesis::Unknown)] {
            let root = TrustRoot::empty(format);
            let folder = tempfile::tempdir().unwrap();
            let recall = || Memory::of(folder.path(), &root).unwrap();
            let mut view = View::first(&root);
            view.secret = SecretState::Claimed(Hash([0; 32]));
            recall().note(&view);
            assert_eq!(recall().genesis(), at_first);
            for byte in [1, 2] {
                let (generation, hash) = (0, Hash([byte; 32]));
                view.secret = SecretState::Anchored { generation, hash };
                recall().note(&view);
                assert_eq!(recall().genesis(), Genesis::Made(Hash([1; 32])));
            }
        }
    }
}
