//! A `CiphertextBlob`, and the bytes of an encryption context. `docs/use/aws.md` has the formats, which never change.

use std::collections::BTreeMap;

use kedge_core::{limits::check_name, named::version_of};

const START: &[u8] = b"KDG\x01";

pub fn wrap(key: &str, ciphertext: &[u8]) -> Vec<u8> {
    [
        START,
        &(key.len() as u16).to_be_bytes(),
        key.as_bytes(),
        ciphertext,
    ]
    .concat()
}

/// The key's name, and Kedge's own ciphertext.
pub fn unwrap(blob: &[u8]) -> Option<(&str, &[u8])> {
    let (length, rest) = blob.strip_prefix(START)?.split_first_chunk()?;
    let (key, ciphertext) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
    let key = str::from_utf8(key).ok()?;
    (check_name(key).is_ok() && version_of(ciphertext).is_ok()).then_some((key, ciphertext))
}

/// The associated data. No two contexts have the same, and the order of a request's pairs does not count.
pub fn bind(context: &BTreeMap<String, String>) -> Vec<u8> {
    if context.is_empty() {
        return Vec::new();
    }
    let mut bytes = b"aws context\0".to_vec();
    for text in context.iter().flat_map(|(key, value)| [key, value]) {
        // † Or a letter could move from a value to its key.
        bytes.extend((text.len() as u32).to_be_bytes());
        bytes.extend(text.as_bytes());
    }
    bytes
}

#[test]
fn the_stored_formats_stay_as_they_are() {
    assert_eq!(wrap("a/b", b"sealed"), b"KDG\x01\0\x03a/bsealed");
    let context = [("b", ""), ("a", "é")].map(|(key, value)| (key.into(), value.into()));
    assert_eq!(
        bind(&context.into()),
        b"aws context\0\0\0\0\x01a\0\0\0\x02\xc3\xa9\0\0\0\x01b\0\0\0\0"
    );
    assert_eq!(bind(&BTreeMap::new()), b"");
}
