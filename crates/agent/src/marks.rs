//! How format 4 keeps the kind of a destroyed value: as one byte of white space after the labels' JSON.
//!
//! Format 5 stores the kind itself. The marks that are left still count where it has none.

use bytes::Bytes;
use kedge_core::{
    log::ValueKind,
    query::History,
    revise::{Revise, SettingsChange},
};

pub(crate) fn read(history: &History) -> Option<ValueKind> {
    let mut kinds = [ValueKind::Plain, ValueKind::JsonObject].into_iter();
    kinds.find(|it| history.labels.last() == Some(&byte(*it)))
}

pub(crate) fn write(history: &History, kind: ValueKind) -> Revise {
    Revise::Configure {
        change: SettingsChange::default(),
        labels: Some(marked(&history.labels, kind)),
        unchanged_since: Some(history.version),
    }
}

/// New labels, with the mark that the old ones had.
pub(crate) fn keep(labels: &Bytes, history: &History) -> Bytes {
    read(history).map_or_else(|| labels.clone(), |kind| marked(labels, kind))
}

fn marked(labels: &[u8], kind: ValueKind) -> Bytes {
    match labels.trim_ascii_end() {
        b"" => [b"null", &[byte(kind)][..]].concat().into(),
        json => [json, &[byte(kind)]].concat().into(),
    }
}

fn byte(kind: ValueKind) -> u8 {
    match kind {
        ValueKind::Plain => b'\n',
        ValueKind::JsonObject => b'\t',
    }
}
