//! What earlier runs of an export have shown.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use kedge_audit::{Seen, Writes};
use kedge_core::{
    branches::Branches,
    ids::{ClusterId, Hash, NodeId, Nonce},
};
use kedge_registry::admin::Trail;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    pub cluster: ClusterId,
    /// The number of the last admin action, and its hash.
    pub actions: u64,
    pub action: Hash,
    pub trails: BTreeMap<NodeId, Place>,
    /// The last record of each chain whose loss has been reported.
    pub cut: BTreeMap<Nonce, u64>,
    /// After how many batches a chain ends in damage that has been reported. Its node sends that at each run.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub torn: BTreeMap<Nonce, u64>,
    /// Every node has a copy of each write's record, and only the first is shown.
    pub writes: Writes,
    /// Writes that were shown before any copy was seen.
    pub ahead: BTreeSet<u64>,
    /// The last version whose lack of a record has been reported.
    pub unrecorded: u64,
    /// The history that those versions are of.
    #[serde(default, skip_serializing_if = "Branches::is_empty")]
    pub branches: Branches,
}

/// Earlier releases refuse a new field of the cursor, and pass over one here.
#[derive(Default, Serialize, Deserialize)]
pub struct Place {
    #[serde(flatten)]
    pub seen: Seen,
    /// Whether its node gave no trail at the last run.
    #[serde(default = "may_have_been_silent")]
    pub was_silent: bool,
    /// The chains that have been read, but not to their close.
    #[serde(default)]
    pub open: BTreeSet<Nonce>,
    /// When the last of its times in the cluster that was shown began, and 1 if its end was shown too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tenure: Option<(u64, u8)>,
    /// The end of its trail, once that has been read from the copies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended_ms: Option<u64>,
    /// How many bytes each steward had of it when its copy was last read.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub copied: BTreeMap<NodeId, u64>,
    /// The `--since` of the cursor's first run, which holds for each trail until it `was_read` from its own node.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_read: bool,
}

impl Place {
    /// The registry's head is one batch ahead, with no record more, if the node closed that chain. The first batch may be empty too.
    pub fn left_open(&self, trail: &Trail) -> BTreeSet<Nonce> {
        let mut open = self.open.clone();
        for head in &trail.heads {
            let read = self.seen.chains.get(&head.chain);
            if read.is_some_and(|it| it.records == head.records && it.batches.max(1) < head.batches)
            {
                open.remove(&head.chain);
            }
        }
        open
    }
}

/// A run of an earlier release forgets that.
fn may_have_been_silent() -> bool {
    true
}

impl Cursor {
    pub fn load(path: Option<&Path>, cluster: ClusterId) -> Result<Option<Self>> {
        let Some(path) = path.filter(|it| !matches!(it.try_exists(), Ok(false))) else {
            return Ok(None);
        };
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(path)?)?);
        let cursor =
            read().with_context(|| format!("cannot use {} as the cursor", path.display()))?;
        ensure!(
            cursor.cluster == cluster,
            "the cursor {} is another cluster's; choose a new path",
            path.display()
        );
        Ok(Some(cursor))
    }

    pub fn since_ms(&self) -> Option<u64> {
        self.trails.values().filter_map(|it| it.since_ms).max()
    }

    /// Forgets the other nodes, or it would grow with every one that the cluster has had.
    pub fn keep_to(&mut self, nodes: &BTreeSet<NodeId>) {
        for (_, place) in self.trails.extract_if(.., |node, _| !nodes.contains(node)) {
            for chain in place.seen.chains.keys() {
                self.cut.remove(chain);
                self.torn.remove(chain);
            }
        }
    }
}
