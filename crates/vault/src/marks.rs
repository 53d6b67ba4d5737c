//! How format 4 kept the kind of a destroyed value: as one byte of white space after the labels' JSON.
//!
//! The marks that are left still count where a record has no kind of its own.

use bytes::Bytes;
use kedge_core::{log::ValueKind, query::History};

pub fn read(history: &History) -> Option<ValueKind> {
    let mut kinds = [ValueKind::Plain, ValueKind::JsonObject].into_iter();
    kinds.find(|it| history.labels.last() == Some(&byte(*it)))
}

/// New labels, with the mark that the old ones had.
pub fn keep(labels: &Bytes, history: &History) -> Bytes {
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

#[test]
fn a_mark_outlasts_new_labels() {
    let with = |labels| History {
        labels,
        ..History::default()
    };
    for (old, kind) in [
        ("null\n", Some(ValueKind::Plain)),
        ("{}\t", Some(ValueKind::JsonObject)),
        ("{}", None),
    ] {
        let new = keep(&r#"{"a":"b"}"#.into(), &with(old.into()));
        assert_eq!(read(&with(new)), kind);
    }
}
