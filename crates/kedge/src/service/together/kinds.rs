//! What AWS's readers see of a secret besides its bytes, for the commands that put it back.

use bytes::Bytes;
use kedge_agent::aws::Secret;
use kedge_client::{History, Kept};
use kedge_core::{
    limits::MAX_VALUE_BYTES,
    revise::Past,
    stages::{CURRENT, MAX_VERSIONS, Note, Version},
};

/// Whether this revision is a `SecretBinary`. `None` if the labels no longer tell.
pub fn is_binary(labels: &[u8], number: u64, created_s: u32) -> Option<bool> {
    let note = Note::of(labels).unwrap_or_default();
    if let Some(kind) = noted_kind(&note, number) {
        return Some(kind);
    } else if note.versions.len() >= MAX_VERSIONS && Some(number) <= note.unlisted {
        return None;
    } else if note.versions.iter().all(|it| !it.is_binary) {
        return Some(false);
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

fn noted_kind(note: &Note, number: u64) -> Option<bool> {
    let copied = note.copies.iter().find(|it| it.0 == number).map(|it| it.1);
    let listed = |number| note.versions.iter().find(|it| it.number == number);
    match listed(number).or(copied.and_then(listed)) {
        _ if note.inherited_binaries.contains(&number) => Some(true),
        Some(version) => Some(version.is_binary),
        None => (number > note.newest).then_some(false),
    }
}

/// Whether every version that it can have had at this time, kept or not, is known to be of the newest one's kind.
pub fn is_of_one_kind_since(history: &History, time_s: u32) -> bool {
    let note = Note::of(&history.labels).unwrap_or_default();
    let earliest = history.revisions.iter().rfind(|it| it.created_s <= time_s);
    let newest = history.revisions.last().map_or(0, |it| it.number);
    let mut numbers = earliest.map_or(1, |it| it.number)..=note.newest.min(newest);
    let is_alike =
        |it| noted_kind(&note, it).is_some_and(|it| Some(it) == noted_kind(&note, newest));
    // A secret that has taken a kept one's name since knows nothing of the versions which that had lost.
    history.settings.is_none() || (history.created_s <= time_s && numbers.all(is_alike))
}

/// Whether a rollback to this time has made the newest revision.
pub fn was_put_back(history: &History, time_s: u32) -> bool {
    let newest = history.revisions.last().map_or(0, |it| it.number);
    Note::of(&history.labels).is_some_and(|it| it.put_back == Some((newest, time_s)))
}

/// The labels for that, if nothing else would tell a second run the kind once the first has pushed the old version out.
pub fn noting_put_back(history: &History, labels: Option<&Bytes>, time_s: u32) -> Option<Bytes> {
    let labels = labels.unwrap_or(&history.labels);
    let note = Note {
        put_back: Some((history.revisions.last()?.number + 1, time_s)),
        ..Note::of(labels).unwrap_or_default()
    };
    // † Or a second run would call the first one's write perhaps lost.
    let is_needed = note.newest > 0 || history.created_s > time_s;
    note.within(labels)
        .filter(|it| is_needed && it.len() <= MAX_VALUE_BYTES)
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
pub fn is_restaged_since(
    history: &History,
    (time_s, past): (u32, &Past),
    is_settled: bool,
) -> bool {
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
            Some(deleted_s) => {
                is_settled && !is_later && deleted_s > time_s && !past.hides(kept.number)
            }
            None => is_later,
        }
    };
    (note.staying())
        .any(|number| (history.revisions.iter()).any(|it| it.number == number && differs(it)))
}

#[test]
fn a_put_back_is_noted_once_the_old_version_is_gone() {
    let history = |labels| History {
        revisions: vec![Kept::default()],
        created_s: 20,
        labels,
        ..History::default()
    };
    let noted = |time_s| noting_put_back(&history(Bytes::new()), None, time_s);
    assert!(noted(20).is_none());
    assert_eq!(
        Note::of(&noted(10).unwrap()).unwrap().put_back,
        Some((1, 10))
    );
}
