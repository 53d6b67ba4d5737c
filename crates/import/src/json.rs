//! A JSON object of names and values. A string is stored as its text, and anything else as JSON.

use std::fmt;

use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::value::RawValue;

use super::Entry;

const SHAPE: &str = r#"it must be one JSON object, such as {"NAME": "VALUE"}"#;

pub type Field<'a> = (String, &'a RawValue);

pub fn parse(text: &str) -> Result<Vec<Entry>, String> {
    entries(fields(text)?)
}

pub fn fields(text: &str) -> Result<Vec<Field<'_>>, String> {
    let mut parser = serde_json::Deserializer::from_str(text);
    let pairs = (&mut parser).deserialize_map(Pairs);
    let pairs = pairs.and_then(|pairs| parser.end().map(|()| pairs));
    // Only reports of a wrong type quote the input.
    let explain = |error: serde_json::Error| match error.is_data() {
        true => SHAPE.into(),
        false => format!("{error}; {SHAPE}"),
    };
    pairs.map_err(explain)
}

pub fn entries(fields: Vec<Field>) -> Result<Vec<Entry>, String> {
    let entry = |(name, value): Field| {
        let value = match value.get() {
            "null" => return Err(format!("{name:?} is null; give it a value, or remove it")),
            text if text.starts_with('"') => serde_json::from_str::<String>(text)
                .map_err(|_| format!("{name:?} has a broken \\u escape"))?,
            other => without_layout(other),
        };
        let value = value.into();
        Ok(Entry { name, value })
    };
    fields.into_iter().map(entry).collect()
}

/// Works on the text, since parsing would round long numbers.
fn without_layout(json: &str) -> String {
    let (mut quoted, mut escaped) = (false, false);
    let keep = |&letter: &char| {
        quoted ^= letter == '"' && !escaped;
        escaped = letter == '\\' && !escaped;
        quoted || !letter.is_ascii_whitespace()
    };
    json.chars().filter(keep).collect()
}

/// Unlike a map, it keeps a name that is given twice, so that neither value is lost unnoticed.
struct Pairs;

impl<'de> Visitor<'de> for Pairs {
    type Value = Vec<Field<'de>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_are_text_and_the_rest_is_compact_json() {
        let entries = parse(r#"{"a": "x\n", "b": { "c \"\\": [1.10, " "] }, "a": 1e400}"#).unwrap();
        let values: Vec<_> = entries.iter().map(|entry| &entry.value[..]).collect();
        assert_eq!(values, [&b"x\n"[..], br#"{"c \"\\":[1.10," "]}"#, b"1e400"]);
    }

    #[test]
    fn errors_quote_no_value() {
        for text in [
            r#""hunter2""#,
            r#"["hunter2"]"#,
            r#"{"a": hunter2}"#,
            r#"{"a": null}"#,
            "{} hunter2",
        ] {
            assert!(!parse(text).err().unwrap().contains("hunter2"));
        }
    }
}
