//! Which bytes a Vault client's document becomes.
//!
//! Vault's clients roll back and patch by writing what they have read. Stored as JSON, that would
//! hand Kedge's own clients `{"value":"hunter2"}` where they had `hunter2`.
//!
//! No client can read a value that is deleted, but a node tells its kind. A destroyed value's is stored first.

use std::{
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use kedge_client::{Code, Condition, Error, Written};
use kedge_core::{
    log::ValueKind,
    query::{History, Kept, Values},
    revise::{MAX_KEPT, Revise},
};
use kedge_vault::{
    answer::{Failure, invalid},
    document::{self, BINARY_FIELD, Document, TEXT_FIELD},
    marks,
};

use crate::{
    backend::Backend,
    editing::{PATCH_ATTEMPTS, contended, give_way},
    guesses::AfterWrite,
};

/// Whether the document looks like a plain value.
fn is_like(document: &Document) -> bool {
    document.len() == 1 && has_field(document)
}

/// With all that it can tell of the secret's kind.
async fn history(backend: &Backend, name: &str) -> Result<Option<History>, Error> {
    let mut history = backend.client.history(name, Values::All).await?;
    let newest = history.as_mut().and_then(|it| it.revisions.last_mut());
    if let Some(hidden) = newest.filter(|it| it.deleted_s.is_some() && !it.is_destroyed) {
        let told = backend.client.history(name, Values::KIND).await?;
        let told = told.and_then(|mut it| it.revisions.pop());
        hidden.is_object = told.and_then(|it| it.is_object);
    }
    Ok(history)
}

/// Has `write` store the document's bytes. A `cas` above 0 says that the writer has read the secret first.
pub(super) async fn store<F: Future<Output = Result<Written, Error>>>(
    backend: &Backend,
    name: &str,
    (document, cas): (&Document, Option<u64>),
    write: impl Fn(Bytes, Condition) -> F,
) -> Result<Written, Failure> {
    let is_edit = cas > Some(0);
    if !is_edit && !is_like(document) {
        return Ok(write(document::to_value(document).into(), Condition::Always).await?);
    }
    let own = &backend.guesses.documents;
    let write = async |value: Bytes, condition, (before, kept): (u64, Option<Vec<u64>>)| {
        let written = write(value.clone(), condition).await?;
        let hash = || kept.and_then(|it| with_hash(it, &value));
        let after = AfterWrite {
            is_plain: is_plain(&value),
            kept: written
                .added
                .filter(|_| is_edit)
                .map(|it| it.number)
                .zip(hash()),
        };
        own.note(name, before, written.version, after);
        Ok::<_, Error>(written)
    };
    if let Some((version, last)) = own.take(name)
        && let Some(value) = bytes_after(&last, document, cas)
    {
        // † Another writer may have changed the kind, or stored this document in other bytes.
        let unchanged = Condition::Version(version);
        match write(value, unchanged, (version, last.kept.map(|it| it.1))).await {
            Err(error) if error.code == Code::VersionMismatch => {}
            written => return Ok(written?),
        }
    }
    let mut unless_shown = Condition::Absent;
    loop {
        let found = match history(backend, name).await {
            // A client that may only write has read nothing to write back.
            Err(error) if error.code == Code::Forbidden => None,
            found => Some(found?.unwrap_or_default()),
        };
        let is_shown = |it: &History| it.revisions.last().is_some_and(|it| it.value.is_some());
        // A first value that comes meanwhile decides the kind.
        let condition = match found.as_ref().is_none_or(is_shown) {
            true => Condition::Always,
            false => unless_shown,
        };
        let kept = found.as_ref().filter(|_| is_edit).and_then(hashes);
        let found = found.unwrap_or_default();
        let before = found.revisions.last().map_or(0, |it| it.version);
        match write(
            bytes_for(document, &found, is_edit)?,
            condition,
            (before, kept),
        )
        .await
        {
            Err(it) if it.code == Code::VersionMismatch && condition == Condition::Absent => {
                unless_shown = Condition::Always;
            }
            written => return Ok(written?),
        }
    }
}

/// What [`bytes_for`] gives if nothing has followed that write, unless the kept values might count.
fn bytes_after(last: &AfterWrite, document: &Document, cas: Option<u64>) -> Option<Bytes> {
    let is_edit = cas > Some(0);
    if is_edit {
        let (number, kept) = last.kept.as_ref()?;
        // † A rollback gets exactly the old bytes.
        let is_new = !kept.contains(&hash(document)?);
        (is_new && cas == Some(*number)).then_some(())?;
    }
    let newest = Kept {
        is_object: Some(!last.is_plain),
        ..Kept::default()
    };
    let history = History {
        revisions: vec![newest],
        ..History::default()
    };
    bytes_for(document, &history, is_edit).ok()
}

/// Of all values that could be read, now or after an undelete.
fn hashes(history: &History) -> Option<Vec<u64>> {
    let mut kept = history.revisions.iter().filter(|it| !it.is_destroyed);
    kept.try_fold(Vec::new(), |all, it| with_hash(all, it.value.as_ref()?))
}

fn with_hash(mut kept: Vec<u64>, value: &[u8]) -> Option<Vec<u64>> {
    kept.push(hash(&document::from_value(value))?);
    (kept.len() <= MAX_KEPT as usize).then_some(kept)
}

fn hash(document: &Document) -> Option<u64> {
    static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    Some(KEY.hash_one(document::outline(document)?))
}

fn bytes_for(document: &Document, history: &History, is_edit: bool) -> Result<Bytes, Failure> {
    let mut kept = (history.revisions.iter().rev()).filter_map(|it| it.value.as_ref());
    let newest = history.revisions.last().and_then(|it| it.value.as_deref());
    let is_plain = kind(history) == ValueKind::Plain;
    // It may also be a rollback to JSON of that one field. The two look the same, and the present readers want bytes.
    if is_plain
        && is_like(document)
        && let Ok(value) = value_of(document)
    {
        return Ok(value);
    }
    if is_edit
        && let Some(same) = kept.find(|it| document::is_same(&document::from_value(it), document))
    {
        if !is_plain && may_be_edit(newest, same) {
            return Err(invalid(
                "this is either an edit of the JSON's one field, or a rollback to a plain version, and the two \
                store different bytes; for an edit, patch it or leave out `cas`; for a rollback, use `kedge rollback` or `kedge put`",
            ));
        }
        return Ok(same.clone());
    }
    match is_plain && (is_like(document) || is_edit && has_field(document)) {
        true => value_of(document),
        false => Ok(document::to_value(document).into()),
    }
}

/// Whether a rollback from JSON to `kept` looks like an edit of the same fields. Those of a hidden value are unknown.
fn may_be_edit(newest: Option<&[u8]>, kept: &[u8]) -> bool {
    let fields = |value| document::from_value(value).into_keys();
    is_plain(kept) && newest.is_none_or(|it| fields(it).eq(fields(kept)))
}

/// Call it before a write that may destroy the newest value, or hide those by which a destroyed one is judged.
pub(super) async fn remember(
    backend: &Backend,
    name: &str,
    revise: &Revise,
) -> Result<(), Failure> {
    let destroyed = match revise {
        Revise::Destroy(numbers) => &numbers[..],
        Revise::Delete(Some(_)) => &[],
        _ => return Ok(()),
    };
    let needs_note = |newest: &Kept| match newest.is_destroyed {
        true => newest.is_object.is_none(),
        false => destroyed.contains(&newest.number),
    };
    for attempt in 1..=PATCH_ATTEMPTS {
        let history = history(backend, name).await?;
        let Some(history) = history.filter(|it| it.revisions.last().is_some_and(needs_note)) else {
            return Ok(());
        };
        let note = Revise::NoteKind {
            kind: kind(&history),
            unchanged_since: history.version,
        };
        match backend.revise(name, note).await {
            Err(error) if error.code == Code::VersionMismatch => give_way(attempt).await,
            // No client sees the note, and the delete itself was not sent.
            Err(error) if error.code == Code::OutcomeUnknown => {
                return Err(Error::new(Code::Unavailable, "no node answered in time").into());
            }
            noted => return Ok(noted.map(drop)?),
        }
    }
    Err(contended().into())
}

/// What the secret's readers expect: by the newest value, or else by its mark, or else by the newest that can be read.
fn kind(history: &History) -> ValueKind {
    let kind = |it: &Kept| match (it.value.as_deref().map(|it| !is_plain(it))).or(it.is_object)? {
        true => Some(ValueKind::JsonObject),
        false => Some(ValueKind::Plain),
    };
    let mut kinds = history.revisions.iter().rev().map(kind);
    let known = kinds.next().flatten().or(marks::read(history));
    (known.or_else(|| kinds.flatten().next())).unwrap_or(ValueKind::JsonObject)
}

pub(super) fn is_plain(value: &[u8]) -> bool {
    serde_json::from_slice::<Document>(value).is_err()
}

/// The plain value that reads back as this very document.
pub(super) fn value_of(document: &Document) -> Result<Bytes, Failure> {
    let text = |field| serde_json::from_str::<String>(document.get(field)?.get()).ok();
    let value = (text(TEXT_FIELD).map(String::into_bytes))
        .or_else(|| BASE64_STANDARD.decode(text(BINARY_FIELD)?).ok())
        .filter(|value| document::is_same(&document::from_value(value), document));
    let why = "this secret is plain bytes, not JSON, and its readers expect that; give only `value`, \
        as text that is no JSON object, or only `value_base64` for other bytes. To make it JSON, \
        put it anew without `cas`";
    value.map(Bytes::from).ok_or_else(|| invalid(why))
}

fn has_field(document: &Document) -> bool {
    document.contains_key(TEXT_FIELD) || document.contains_key(BINARY_FIELD)
}

#[test]
fn a_secret_whose_values_an_earlier_release_destroyed_with_no_note_counts_as_json() {
    let destroyed = Kept {
        is_destroyed: true,
        ..Kept::default()
    };
    let history = History {
        revisions: vec![destroyed],
        ..History::default()
    };
    assert_eq!(kind(&history), ValueKind::JsonObject);
}
