//! Which bytes a Vault client's document becomes.
//!
//! Vault's clients roll back and patch by writing what they have read. Stored as JSON, that would
//! hand Kedge's own clients `{"value":"hunter2"}` where they had `hunter2`.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use kedge_core::query::History;

use super::answer::{Failure, invalid};
use crate::document::{self, BINARY_FIELD, Document, TEXT_FIELD};

/// Whether the document looks like a plain value.
pub(super) fn is_like(document: &Document) -> bool {
    document.len() == 1 && has_field(document)
}

/// `is_edit` says that the writer has read the secret first.
pub(super) fn bytes_for(
    document: &Document,
    history: &History,
    is_edit: bool,
) -> Result<Bytes, Failure> {
    let mut kept = (history.revisions.iter().rev()).filter_map(|it| it.value.as_ref());
    let is_plain = kept.clone().next().is_some_and(|it| is_plain(it));
    if is_edit
        && let Some(same) = kept.find(|it| document::is_same(&document::from_value(it), document))
    {
        return Ok(same.clone());
    }
    match is_plain && (is_like(document) || is_edit && has_field(document)) {
        true => value_of(document),
        false => Ok(document::to_value(document).into()),
    }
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
