//! Which clusters take an issuer's tokens under the default audience.
//!
//! Two clusters share nothing but that issuer's keys, so the note is kept beside those.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use kedge_core::{ids::Hash, policy::Anchors, view::View};
use kedge_server::files;

const DEFAULT_AUDIENCE: &str = "kedge";
/// Each line stands for an issuer with one of its keys, and then for the cluster that takes its tokens.
const FILE: &str = "kedge-audience.txt";

pub struct Takers {
    /// A pipe has no folder of its own.
    file: Option<PathBuf>,
    keys: Vec<String>,
    /// By its master secret, so that a restored cluster is the same one.
    cluster: Option<String>,
}

impl Takers {
    pub fn of(keys_file: &Path, issuer: &str, keys: &Anchors, view: &View) -> Self {
        let has_folder = keys_file.is_file() && !keys_file.starts_with("/dev");
        let name = |key| format!("{:.32}", Hash::of("kedge token key", &(issuer, key)));
        Self {
            file: has_folder.then(|| files::folder_of(keys_file).join(FILE)),
            keys: keys.keys().map(name).collect(),
            cluster: view.secret.anchored_hash().map(|it| format!("{it:.32}")),
        }
    }

    pub fn default_audience(&self) -> Result<String> {
        let is_anothers = |(key, cluster): (&str, &str)| {
            self.keys.iter().any(|it| it == key) && Some(cluster) != self.cluster.as_deref()
        };
        // † Whoever saw a token for the one could log in at the other.
        ensure!(
            !(self.read().lines().filter_map(|it| it.split_once(' '))).any(is_anothers),
            "another cluster takes this issuer's tokens for the audience {DEFAULT_AUDIENCE:?}, so each would take the other's. \
             Give this one its own --audience, or if that cluster is gone, --audience {DEFAULT_AUDIENCE}"
        );
        Ok(DEFAULT_AUDIENCE.into())
    }

    /// A folder that can't be written goes without.
    pub fn note(&self, audience: &str) {
        let (Some(file), Some(cluster), DEFAULT_AUDIENCE) = (&self.file, &self.cluster, audience)
        else {
            return;
        };
        let known = self.read();
        let lines = self.keys.iter().map(|key| format!("{key} {cluster}\n"));
        let new = String::from_iter(lines.filter(|it| !known.contains(it)));
        if !new.is_empty() {
            _ = kedge_client::files::replace(file, (known + &new).as_bytes(), 0o644);
        }
    }

    fn read(&self) -> String {
        let text = self
            .file
            .as_ref()
            .and_then(|it| fs::read_to_string(it).ok());
        text.unwrap_or_default()
    }
}
