//! Counting a body's elements before anything is built from it: three bytes of JSON can become a kilobyte.

use kedge_core::{
    error::{Code, Error},
    limits::MAX_VALUE_BYTES,
};

use crate::without_bom;

/// Holds the largest value, even if each element takes two bytes, and the fields around it.
const MAX_ELEMENTS: usize = MAX_VALUE_BYTES / 2 + 64;

/// At least the number of a JSON object's fields and items, at any depth, or else of a form's fields.
pub fn count_elements(body: &[u8]) -> Result<usize, Error> {
    let body = without_bom(body).trim_ascii_start();
    let count = match body.first() {
        None => 0,
        Some(b'{') => of_json(body),
        Some(_) => 1 + body.iter().filter(|it| **it == b'&').count(),
    };
    // † Or one request could take a gigabyte, and its thread from every other app.
    if count > MAX_ELEMENTS {
        let why = format!("a body has at most {MAX_ELEMENTS} fields and items; send a smaller one");
        return Err(Error::new(Code::TooLarge, why));
    }
    Ok(count)
}

/// Each element follows a bracket or a comma.
fn of_json(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_text, mut count) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match (byte, is_in_text) {
            (b'"', _) => is_in_text = !is_in_text,
            (b'\\', true) => _ = bytes.next(),
            (b'{' | b'[', false) => {
                let next = bytes.as_slice().trim_ascii_start().first();
                count += usize::from(!matches!(next, Some(b'}' | b']')));
            }
            (b',', false) => count += 1,
            _ => {}
        }
    }
    count
}

#[test]
fn only_what_would_be_built_is_counted() {
    let count = |body: &str| count_elements(body.as_bytes()).ok();
    assert_eq!(count(r#"{"a": [1, {}, [ ]], "b": "\\\",{[&"}"#), Some(5));
    assert_eq!(count("a=\"&b=2"), Some(2));
    let list = |item: &str, bytes: usize| {
        let items = vec![item; bytes / (item.len() + 1)];
        format!("\u{feff} {{\"data\":{{\"a\":[{}]}}}}", items.join(","))
    };
    for item in ["0", "{}", "[[]]"] {
        assert!(count(&list(item, MAX_VALUE_BYTES)).is_some());
        assert_eq!(count(&list(item, 2 * MAX_VALUE_BYTES)), None);
    }
}
