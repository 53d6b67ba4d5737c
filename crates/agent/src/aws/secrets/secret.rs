//! A secret's history as AWS's versions and stages. It does no I/O.
//!
//! `AWSCURRENT` is always the newest revision, since that is what the other interfaces read. So a version
//! that is not to be current is followed by a copy of the current one, and one that becomes current is
//! copied to the top. The note in the labels says which revision now holds each version.

use bytes::Bytes;
use kedge_client::{Action, History, Kept, Revise};
pub use kedge_core::stages::{CURRENT, Note, Version};
use kedge_core::{
    revise::Amendment,
    stages::{Deletion, MAX_VERSIONS, PREVIOUS},
};

use crate::{
    aws::{arn::uuid, failure::Failure, tags::Form},
    labels::Labels,
};

pub(super) const TAGS: Form = Form {
    key: "Key",
    value: "Value",
    excess: "InvalidParameterException",
};
/// AWS's limit for one secret. With [`MAX_VERSIONS`], it keeps the note within the labels' size.
const MAX_STAGES: usize = Amendment::MAX_SPARED;

pub struct Secret {
    pub history: History,
    pub labels: Labels,
    pub note: Note,
    /// The revisions to add.
    added: Vec<Bytes>,
}

impl Secret {
    pub fn of(history: History) -> Self {
        let labels = Labels::of(&history);
        let mut note: Note = labels.note();
        let mut known = note.newest;
        // An undelete can make a version current that came from a deleted secret of this name.
        if let Some(newest) = history.revisions.last().filter(|it| is_live(it))
            && note.versions.iter().all(|it| it.number != newest.number)
        {
            known = known.min(newest.number.saturating_sub(1));
        }
        // † Once it has had a version of its own, an inherited one would become `AWSPREVIOUS`.
        if let Some(first) = history.revisions.iter().find(|it| is_live(it))
            && note.versions.is_empty()
            && note
                .unlisted
                .is_none_or(|inherited| note.newest <= inherited)
        {
            known = known.min(first.number.saturating_sub(1));
        }
        let mut last = known;
        for revision in history.revisions.iter().filter(|it| it.number > known) {
            // Both stages have moved on to revisions that are no longer kept. Format 1's numbers have gaps anyway.
            if revision.number > last + 1 && revision.created_s > 0 {
                note.detach(CURRENT);
                note.detach(PREVIOUS);
            }
            last = revision.number;
            let id = uuid(revision.version.into());
            let is_binary = note.inherited_binaries.contains(&revision.number);
            note.push(&id, revision.number, is_binary);
            note.attach(CURRENT, &id);
        }
        if (history.revisions.last()).is_some_and(|it| it.number > note.newest || is_live(it)) {
            note.deleted_s = None;
        }
        note.newest = history.revisions.last().map_or(0, |it| it.number);
        note.versions.retain_mut(|version| {
            let kept = revision(&history, version).filter(|it| !it.is_destroyed);
            version.created_s = version.created_s.or(kept.map(|it| it.created_s));
            kept.is_some()
        });
        Self {
            history,
            labels,
            note,
            added: Vec::new(),
        }
    }

    /// For labels that this agent has written since it read these revisions. Its note may list versions that were dropped since.
    pub fn as_written(history: History) -> Self {
        let labels = Labels::of(&history);
        Self {
            note: labels.note(),
            history,
            labels,
            added: Vec::new(),
        }
    }

    /// A secret is deleted while its newest value is hidden, whichever interface hid it.
    pub fn deleted_s(&self) -> Option<u32> {
        let hidden_s = self.newest().map_or(self.note.deleted_s, |it| it.deleted_s);
        self.deletion().map(|it| it.time_s).or(hidden_s)
    }

    /// A delete of the whole secret, which outlasts the destruction of its newest value.
    pub fn deletion(&self) -> Option<&Deletion> {
        let newest = self.history.revisions.last()?;
        self.note.deletion_at(newest.version)
    }

    pub fn has_live_value(&self) -> bool {
        self.history.revisions.iter().any(is_live)
    }

    /// The newest revision, unless it has been destroyed.
    pub fn newest(&self) -> Option<&Kept> {
        self.history.revisions.last().filter(|it| !it.is_destroyed)
    }

    /// Without the older ones that Vault's delete has hidden.
    pub fn versions(&self) -> impl Iterator<Item = &Version> {
        let is_hidden = |version: &Version| {
            // † Those that `RestoreSecret` brings back keep their stages meanwhile.
            let is_restorable =
                (self.deletion()).is_some_and(|it| it.numbers.contains(&version.number));
            !is_restorable
                && revision(&self.history, version).is_some_and(|it| it.deleted_s.is_some())
        };
        (self.note.versions.iter())
            .filter(move |it| it.number == self.note.newest || !is_hidden(it))
    }

    pub fn version(&self, id: &str) -> Option<&Version> {
        self.versions().find(|it| it.id == id)
    }

    /// The version that a read gave under this one of Kedge's. If it has been replaced since, its other stages are unknown.
    pub fn once_current(&self, kedges: u64) -> Option<Version> {
        let is_it =
            |it: &&Version| revision(&self.history, it).is_some_and(|it| it.version == kedges);
        let mut version = self.note.versions.iter().find(is_it)?.clone();
        if !version.has(CURRENT) {
            version.stages = vec![CURRENT.into()];
        }
        Some(version)
    }

    /// Even for a version that is hidden.
    pub fn has_used(&self, id: &str) -> bool {
        self.note.versions.iter().any(|it| it.id == id)
    }

    pub fn staged(&self, stage: &str) -> Option<&Version> {
        self.versions().find(|it| it.has(stage))
    }

    /// If it was read with the history.
    pub fn value(&self, version: &Version) -> Option<Bytes> {
        revision(&self.history, version)?.value.clone()
    }

    /// Unless it is to be current, the history must have been read with its newest value.
    pub fn add(&mut self, id: &str, value: Bytes, is_binary: bool, stages: &[String]) {
        let stays = self
            .staged(CURRENT)
            .filter(|_| !stages.iter().any(|it| it == CURRENT));
        let stays = stays.and_then(|it| Some((it.id.clone(), self.value(it)?)));
        let number = self.append(value);
        self.note.push(id, number, is_binary);
        match stays {
            Some((current, value)) => {
                // Twice, since Kedge's `previous` is the revision before the newest, and must have been current.
                self.append(value.clone());
                self.make_current(&current, value);
            }
            None => self.note.attach(CURRENT, id),
        }
        stages.iter().for_each(|it| self.note.attach(it, id));
    }

    pub fn make_current(&mut self, id: &str, value: Bytes) {
        let number = self.append(value);
        let version = self.note.versions.iter_mut().filter(|it| it.id == id);
        version.for_each(|it| it.number = number);
        self.note.attach(CURRENT, id);
    }

    /// The one write that makes all the changes, unless another has come first.
    pub fn into_action(mut self) -> Result<Action, Failure> {
        let versions = &mut self.note.versions;
        if versions.iter().map(|it| it.stages.len()).sum::<usize>() > MAX_STAGES {
            return Err(Failure::new(
                "LimitExceededException",
                "a secret's versions have at most 20 stages in all",
            ));
        }
        let excess = versions.len().saturating_sub(MAX_VERSIONS);
        versions
            .extract_if(.., |it| it.stages.is_empty())
            .take(excess)
            .for_each(drop);
        let staged = versions.iter().filter(|it| !it.stages.is_empty());
        let spared = staged.map(|it| it.number).collect();
        self.labels.set_note(&self.note);
        Ok(Action::Revise(Revise::Amend(Box::new(Amendment {
            values: self.added,
            labels: self.labels.replacing(&self.history),
            spared,
            unchanged_since: self.history.version,
            copied: None,
        }))))
    }

    fn append(&mut self, value: Bytes) -> u64 {
        self.added.push(value);
        self.note.newest += 1;
        self.note.newest
    }
}

fn is_live(revision: &Kept) -> bool {
    revision.deleted_s.is_none() && !revision.is_destroyed
}

fn revision<'a>(history: &'a History, version: &Version) -> Option<&'a Kept> {
    let at = history
        .revisions
        .binary_search_by_key(&version.number, |it| it.number);
    history.revisions.get(at.ok()?)
}

#[test]
fn an_inherited_version_gets_no_stage_once_the_secret_has_had_its_own() {
    let kept = |number, is_destroyed| Kept {
        number,
        version: number,
        is_destroyed,
        ..Kept::default()
    };
    let note = Note {
        newest: 2,
        unlisted: Some(1),
        ..Note::default()
    };
    let secret = Secret::of(History {
        revisions: vec![kept(1, false), kept(2, true)],
        labels: note.within(&[]).unwrap(),
        ..History::default()
    });
    assert!(secret.staged(PREVIOUS).is_none());
}
