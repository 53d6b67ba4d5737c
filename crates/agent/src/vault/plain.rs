//! Which bytes a Vault client's document becomes.
//!
//! Vault's clients roll back and patch by writing what they have read. Stored as JSON, that would
//! hand Kedge's own clients `{"value":"hunter2"}` where they had `hunter2`.
//!
//! No client can read a value that is deleted or destroyed, and only this release's nodes tell a deleted one's kind.
//! So that is first marked, if the history would no longer tell it, by white space after the labels' JSON, which every
//! release passes over.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use kedge_client::{Code, Error};
use kedge_core::{
    query::{History, Kept, Values},
    revise::{Revise, SettingsChange},
};

use super::answer::{Failure, PATCH_ATTEMPTS, contended, give_way, invalid};
use crate::{
    backend::Backend,
    document::{self, BINARY_FIELD, Document, TEXT_FIELD},
};

const WAS_PLAIN: u8 = b'\n';
const WAS_JSON: u8 = b'\t';

/// Whether the document looks like a plain value.
pub(super) fn is_like(document: &Document) -> bool {
    document.len() == 1 && has_field(document)
}

/// With all that it can tell of the secret's kind.
pub(super) async fn history(backend: &Backend, name: &str) -> Result<Option<History>, Error> {
    let mut history = backend.client.history(name, Values::All).await?;
    let newest = history.as_mut().and_then(|it| it.revisions.last_mut());
    if let Some(hidden) = newest.filter(|it| it.deleted_s.is_some() && !it.is_destroyed) {
        let told = backend.client.history(name, Values::KIND).await?;
        let told = told.and_then(|mut it| it.revisions.pop());
        hidden.is_object = told.and_then(|it| it.is_object);
    }
    Ok(history)
}

/// `is_edit` says that the writer has read the secret first.
pub(super) fn bytes_for(
    document: &Document,
    history: &History,
    is_edit: bool,
) -> Result<Bytes, Failure> {
    let mut kept = (history.revisions.iter().rev()).filter_map(|it| it.value.as_ref());
    let newest = history.revisions.last().and_then(|it| it.value.as_deref());
    let is_plain = has_plain_readers(history);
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

/// Call it before a write that may take values out of reach.
pub(super) async fn remember(
    backend: &Backend,
    name: &str,
    revise: &Revise,
) -> Result<(), Failure> {
    if !matches!(revise, Revise::Delete(_) | Revise::Destroy(_)) {
        return Ok(());
    }
    for attempt in 1..=PATCH_ATTEMPTS {
        let Some(mut history) = history(backend, name).await? else {
            return Ok(());
        };
        let (is_plain, newest) = (
            has_plain_readers(&history),
            history.revisions.last().map(|it| it.number),
        );
        for kept in &mut history.revisions {
            let is_meant = *revise == Revise::Delete(None) && Some(kept.number) == newest;
            if is_meant || revise.numbers().contains(&kept.number) {
                (kept.value, kept.is_object) = (None, None);
            }
        }
        if has_plain_readers(&history) == is_plain {
            return Ok(());
        }
        let configure = Revise::Configure {
            change: SettingsChange::default(),
            labels: Some(marked(
                &history.labels,
                if is_plain { WAS_PLAIN } else { WAS_JSON },
            )),
            unchanged_since: Some(history.version),
        };
        match backend.revise(name, configure).await {
            Err(error) if error.code == Code::VersionMismatch => give_way(attempt).await,
            // No client sees the mark, and the delete itself was not sent.
            Err(error) if error.code == Code::OutcomeUnknown => {
                return Err(Error::new(Code::Unavailable, "no node answered in time").into());
            }
            marked => return Ok(marked.map(drop)?),
        }
    }
    Err(contended())
}

/// New labels, with the mark that the old ones had.
pub(super) fn keep_mark(labels: &Bytes, history: &History) -> Bytes {
    mark_of(history).map_or_else(|| labels.clone(), |mark| marked(labels, mark))
}

fn mark_of(history: &History) -> Option<u8> {
    (history.labels.last().copied()).filter(|it| [WAS_PLAIN, WAS_JSON].contains(it))
}

fn marked(labels: &[u8], mark: u8) -> Bytes {
    match labels.trim_ascii_end() {
        b"" => [b"null", &[mark][..]].concat().into(),
        json => [json, &[mark]].concat().into(),
    }
}

/// By the newest value, or else by its mark, or else by the newest that can be read.
fn has_plain_readers(history: &History) -> bool {
    let kind = |it: &Kept| (it.value.as_deref().map(is_plain)).or(it.is_object.map(|it| !it));
    let mut kinds = history.revisions.iter().rev().map(kind);
    let newest = kinds.next().flatten();
    let marked = mark_of(history).map(|it| it == WAS_PLAIN);
    newest.or(marked).or_else(|| kinds.flatten().next()) == Some(true)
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
