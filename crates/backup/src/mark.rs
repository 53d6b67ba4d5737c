//! A backup's place in its cluster's history.

use kedge_core::{
    branches::{Branch, Extent, Mark},
    custody::Origin,
    format::Format,
    ids::ClusterId,
    log::Header,
    view::View,
};
use serde::{Deserialize, Serialize};

use crate::Label;

/// Its numbers are private, since a higher one of another history says nothing about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BackupMark(pub(crate) Mark);

/// How a registry's policy stands to a backup's.
#[derive(Debug, PartialEq)]
pub enum Kinship<'a> {
    /// Its history has been through the backup's, and has begun these branches since.
    Later(&'a [Branch]),
    /// Its cluster was restored from that policy, or from a later one.
    Restored,
    /// It may be older, or of another history.
    Unproven,
}

impl BackupMark {
    /// For that block's data and that view's policy.
    pub fn of(header: &Header, view: &View) -> Self {
        // † An order that changes no app can be newer than the block.
        let epoch = header.floor.max(view.policy_epoch);
        Self(Mark {
            epoch,
            branch: view.branch_of(epoch).filter(|_| view.format >= Format::V8),
            ..Mark::of_block(header)
        })
    }
}

impl Label {
    /// For a cluster that is restored from it.
    pub fn origin(&self) -> Option<Origin> {
        let BackupMark(mark) = self.mark?;
        Some(Origin {
            cluster: self.cluster,
            epoch: mark.epoch,
            branch: mark.branch,
        })
    }

    /// Of the registry of `cluster`, which has this view and has anchored blocks up to `height`.
    pub fn kinship<'a>(&self, cluster: ClusterId, view: &'a View, height: u64) -> Kinship<'a> {
        let has_secret = view.secret.anchored_hash() == Some(self.secret);
        let Some(BackupMark(mark)) = self.mark.filter(|_| has_secret) else {
            return Kinship::Unproven;
        };
        let branches = &view.branches.0;
        let since = &branches[branches.partition_point(|it| it.epoch <= mark.epoch)..];
        // A registry that has lost all its disks counts from the start again, on no new branch.
        let has_block = !since.is_empty() || height >= mark.head.height;
        let is_foreign = mark
            .branch
            .is_some_and(|it| it != view.branches.id_at(mark.epoch));
        // † A cold start leaps past the backup's epoch, from however old a disk.
        if cluster == self.cluster && has_block && !is_foreign && view.has_been_through(mark.epoch)
        {
            return Kinship::Later(since);
        }
        let is_no_older = |it: &Origin| {
            let origin = Extent {
                epoch: it.epoch,
                height: 0,
                branch: it.branch,
            };
            // † A cluster from an earlier backup lacks what was given since, which nobody has ended.
            it.cluster == self.cluster
                && origin.is_on_branch_of(&Extent::of(&mark))
                && it.epoch >= mark.epoch
        };
        match view.policy.custody.origins.iter().any(is_no_older) {
            true => Kinship::Restored,
            false => Kinship::Unproven,
        }
    }
}
