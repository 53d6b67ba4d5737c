//! What AWS's readers see of a secret besides its bytes, for the commands that put it back.

use bytes::Bytes;
use kedge_agent::aws::Secret;
use kedge_client::{History, Kept};
use kedge_core::stages::{CURRENT, Note, Version};

/// Whether this revision is a `SecretBinary`. `None` if the labels no longer tell.
pub fn is_binary(labels: &[u8], number: u64, created_s: u32) -> Option<bool> {
    let note = Note::of(labels).unwrap_or_default();
    if note.inherited_binaries.contains(&number) {
        return Some(true);
    }
    let own = note.versions.iter().find(|it| it.number == number);
    if own.is_some() || number > note.newest || note.versions.iter().all(|it| !it.is_binary) {
        return Some(own.is_some_and(|it| it.is_binary));
    }
    // Its version has been copied to a later revision, and has kept its first date.
    let has_moved =
        |it: &&Version| it.number > number && it.created_s.is_some_and(|at| at <= created_s);
    let mut kinds = note
        .versions
        .iter()
        .filter(has_moved)
        .map(|it| it.is_binary);
    kinds.next().filter(|first| kinds.all(|it| it == *first))
}

/// The labels that make the revision after `newest` a `SecretBinary`. `None` if they are a Rust program's own.
pub fn binary_after(mut history: History, newest: u64) -> Option<Bytes> {
    Note::default().within(&history.labels)?;
    if history.revisions.is_empty() && newest > 0 {
        history.revisions.push(Kept {
            number: newest,
            is_destroyed: true,
            ..Kept::default()
        });
    }
    let (mut secret, id) = (
        Secret::of(history),
        format!("{:032x}", rand::random::<u128>()),
    );
    secret.add(&id, Bytes::new(), true, &[CURRENT.into()]);
    secret.into_action().ok()?.value().cloned()
}

/// The tags and the description in these labels, which fit a secret with any versions.
pub fn without_versions(labels: Bytes) -> Bytes {
    let bare = |Note { description, .. }| {
        Note {
            description,
            ..Note::default()
        }
        .within(&labels)
    };
    Note::of(&labels).and_then(bare).unwrap_or(labels)
}

/// Whether a stage that no put moves gives a version from after this time. Once nothing more is to be undeleted, one
/// that has been deleted since counts too.
pub fn is_restaged_since(history: &History, time_s: u32, is_settled: bool) -> bool {
    let Some(note) = Note::of(&history.labels) else {
        return false;
    };
    let differs = |kept: &Kept| {
        let version = note.versions.iter().find(|it| it.number == kept.number);
        let is_later = version
            .and_then(|it| it.created_s)
            .unwrap_or(kept.created_s)
            > time_s;
        match kept.deleted_s {
            _ if kept.is_destroyed => false,
            Some(deleted_s) => is_settled && !is_later && deleted_s > time_s,
            None => is_later,
        }
    };
    (note.staying())
        .any(|number| (history.revisions.iter()).any(|it| it.number == number && differs(it)))
}
