//! Vault's secrets are JSON objects, and Kedge's are bytes. Fields stay as text, so no number is rounded.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};

/// Far deeper than any secret, and keeps a patch from using up the stack.
const MAX_DEPTH: usize = 64;

pub const TEXT_FIELD: &str = "value";
pub const BINARY_FIELD: &str = "value_base64";

pub type Document = BTreeMap<String, Box<RawValue>>;

/// A value that is not a JSON object appears as one field: `value`, or `value_base64` if not text.
pub fn from_value(value: &[u8]) -> Document {
    serde_json::from_slice(value).unwrap_or_else(|_| {
        let (field, text) = match str::from_utf8(value) {
            Ok(text) => (TEXT_FIELD, text.into()),
            Err(_) => (BINARY_FIELD, BASE64_STANDARD.encode(value)),
        };
        Document::from([(field.into(), raw(&text))])
    })
}

pub fn to_value(document: &Document) -> Vec<u8> {
    serde_json::to_vec(document).expect("a document has only text keys")
}

/// A JSON merge patch (RFC 7396). `None` if it is nested too deeply.
pub fn merge(target: Document, patch: &Document) -> Option<Document> {
    merge_at(target, patch, 0)
}

fn merge_at(mut target: Document, patch: &Document, depth: usize) -> Option<Document> {
    let object = |value: &RawValue| serde_json::from_str::<Document>(value.get()).ok();
    for (field, change) in patch {
        let old = target.remove(field);
        if let Some(inner) = object(change) {
            let old = old.as_deref().and_then(object).unwrap_or_default();
            let depth = (depth < MAX_DEPTH).then_some(depth + 1)?;
            target.insert(field.clone(), raw(&merge_at(old, &inner, depth)?));
        } else if change.get() != "null" {
            target.insert(field.clone(), change.clone());
        }
    }
    Some(target)
}

/// Whether two documents differ only in spacing, escapes and the order of fields.
pub fn is_same(a: &Document, b: &Document) -> bool {
    has_same_fields(a, b, MAX_DEPTH)
}

/// Documents that are [the same](is_same) have the same outline. `None` if a number is too large, or it is nested too deeply.
pub fn outline(document: &Document) -> Option<Vec<u8>> {
    let mut value: Value = serde_json::from_slice(&to_value(document)).ok()?;
    value.sort_all_objects();
    serde_json::to_vec(&value).ok()
}

fn has_same_fields(a: &Document, b: &Document, depth: usize) -> bool {
    a.keys().eq(b.keys())
        && a.values()
            .zip(b.values())
            .all(|(a, b)| is_same_at(a, b, depth))
}

fn is_same_at(a: &RawValue, b: &RawValue, depth: usize) -> bool {
    fn both<T: serde::de::DeserializeOwned>(a: &RawValue, b: &RawValue) -> Option<(T, T)> {
        (serde_json::from_str(a.get()).ok()).zip(serde_json::from_str(b.get()).ok())
    }
    if a.get() == b.get() || depth == 0 {
        a.get() == b.get()
    } else if let Some((a, b)) = both::<Document>(a, b) {
        has_same_fields(&a, &b, depth - 1)
    } else if let Some((a, b)) = both::<Vec<Box<RawValue>>>(a, b) {
        a.len() == b.len() && a.iter().zip(&b).all(|(a, b)| is_same_at(a, b, depth - 1))
    } else {
        both::<String>(a, b).is_some_and(|(a, b)| a == b)
    }
}

/// The fields down to `depth`, with `null` in place of each value.
pub fn shape(document: &Document, depth: u64) -> Value {
    let depth = depth.min(MAX_DEPTH as u64);
    let fields = document.iter().map(|(field, value)| {
        let inner = serde_json::from_str::<Document>(value.get()).ok();
        let inner = inner.filter(|inner| depth > 1 && !inner.is_empty());
        let inner = inner.map(|inner| shape(&inner, depth - 1));
        (field.clone(), inner.unwrap_or_default())
    });
    Value::Object(fields.collect())
}

fn raw(value: &impl serde::Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("text and documents are valid JSON")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(document: &Document) -> String {
        String::from_utf8(to_value(document)).unwrap()
    }

    #[test]
    fn any_value_has_a_document() {
        assert_eq!(text(&from_value(b"hunter2\n")), r#"{"value":"hunter2\n"}"#);
        assert_eq!(text(&from_value(b"[1]")), r#"{"value":"[1]"}"#);
        assert_eq!(text(&from_value(b"\xff")), r#"{"value_base64":"/w=="}"#);
    }

    #[test]
    fn a_patch_merges_objects_removes_nulls_and_keeps_long_numbers() {
        let target = from_value(br#"{"a":{"b":1,"c":2},"d":3,"n":123456789012345678901234567890}"#);
        let patch = from_value(br#"{"a":{"b":null,"e":[null]},"d":null,"f":{"g":null}}"#);
        let expected = r#"{"a":{"c":2,"e":[null]},"f":{},"n":123456789012345678901234567890}"#;
        assert_eq!(text(&merge(target, &patch).unwrap()), expected);
    }

    #[test]
    fn documents_are_the_same_despite_their_form_but_not_despite_a_far_digit() {
        let same = |a: &str, b: &str| is_same(&from_value(a.as_bytes()), &from_value(b.as_bytes()));
        let pretty = "{\n \"b\": [1, {\"y\": 2, \"x\": \"<\"}],\n \"a\": null\n}";
        assert!(same(pretty, r#"{"a":null,"b":[1,{"x":"\u003c","y":2}]}"#));
        assert!(!same(pretty, r#"{"a":null,"b":[1,{"x":"<","y":2},3]}"#));
        assert!(!same(
            r#"{"n":123456789012345678901234567890}"#,
            r#"{"n":123456789012345678901234567891}"#
        ));
    }

    #[test]
    fn a_bottomless_patch_is_refused() {
        let patch = format!("{}1{}", r#"{"a":"#.repeat(1000), "}".repeat(1000));
        assert!(merge(Document::new(), &from_value(patch.as_bytes())).is_none());
    }
}
