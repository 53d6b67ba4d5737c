//! The JSON bodies of derive requests.

use std::{borrow::Cow, fmt, marker::PhantomData};

use kedge_core::{derive::DeriveRequest, error::Error, generations::NEWEST, limits};
use serde::{
    Deserialize, Deserializer,
    de::{self, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
};

use super::{invalid, without_bom};

/// One derive, within the limits.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeriveJson<'a> {
    #[serde(borrow)]
    path: Cow<'a, str>,
    #[serde(borrow, default)]
    context: Cow<'a, str>,
    #[serde(default = "default_length")]
    length: usize,
    #[serde(default, deserialize_with = "generation")]
    generation: u32,
}

impl DeriveJson<'_> {
    pub fn into_owned(self) -> DeriveJson<'static> {
        DeriveJson {
            path: self.path.into_owned().into(),
            context: self.context.into_owned().into(),
            ..self
        }
    }

    pub fn request(&self) -> DeriveRequest<'_> {
        DeriveRequest {
            path: &self.path,
            context: &self.context,
            length: self.length,
            generation: self.generation,
        }
    }
}

pub fn parse_derive(body: &[u8]) -> Result<DeriveJson<'_>, Error> {
    let derive: DeriveJson = parse(body, r#"{"path": "db/main"}"#)?;
    derive.request().check()?;
    Ok(derive)
}

pub fn parse_batch(body: &[u8]) -> Result<Vec<DeriveJson<'_>>, Error> {
    let batch: Batch = parse(body, r#"{"requests": [{"path": "db/main"}]}"#)?;
    for (place, derive) in batch.requests.iter().enumerate() {
        let checked = derive.request().check();
        checked.map_err(|error| invalid(format!("requests[{place}]: {error}")))?;
    }
    Ok(batch.requests)
}

pub(super) fn parse<'a, T: Deserialize<'a>>(body: &'a [u8], example: &str) -> Result<T, Error> {
    let parsed = serde_json::from_slice::<Object<T>>(without_bom(body));
    parsed.map(|object| object.0).map_err(|error| {
        // The parser quotes its input, which may be megabytes long.
        let cause: String = error.to_string().chars().take(200).collect();
        invalid(format!("{cause}; send JSON such as {example}"))
    })
}

fn generation<'de, D: Deserializer<'de>>(field: D) -> Result<u32, D::Error> {
    struct Generation;

    impl Visitor<'_> for Generation {
        type Value = u32;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(r#"a generation's number, or "newest""#)
        }

        fn visit_u64<E: de::Error>(self, number: u64) -> Result<u32, E> {
            let fits = u32::try_from(number).ok().filter(|it| *it != NEWEST);
            fits.ok_or_else(|| E::invalid_value(de::Unexpected::Unsigned(number), &self))
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<u32, E> {
            let newest = (text == "newest").then_some(NEWEST);
            newest.ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
        }
    }

    field.deserialize_any(Generation)
}

fn default_length() -> usize {
    limits::DEFAULT_KEY_LENGTH
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch<'a> {
    #[serde(borrow, deserialize_with = "bounded_list")]
    requests: Vec<DeriveJson<'a>>,
}

/// Stops at the limit, so that a long list of short requests costs no memory.
fn bounded_list<'de, D: Deserializer<'de>>(list: D) -> Result<Vec<DeriveJson<'de>>, D::Error> {
    struct List;

    impl<'de> Visitor<'de> for List {
        type Value = Vec<DeriveJson<'de>>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a list of requests")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
            let mut requests = Vec::new();
            while let Some(Object(request)) = list.next_element()? {
                if requests.len() == limits::MAX_BATCH {
                    return Err(de::Error::custom("a batch has at most 1,000 requests"));
                }
                requests.push(request);
            }
            Ok(requests)
        }
    }

    list.deserialize_seq(List)
}

/// Takes only a JSON object. Serde would also fill a struct from an array.
pub(super) struct Object<T>(pub T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Object<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = T;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(fields))
            }
        }

        deserializer.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn defaults_are_filled_in_and_escapes_are_read() {
        let derive = parse_derive(br#"{"path": "caf\u00e9"}"#).unwrap();
        let expected = DeriveRequest {
            path: "café",
            context: "",
            length: 32,
            generation: 0,
        };
        assert!(derive.request() == expected);
    }

    #[test]
    fn anything_but_the_known_fields_of_one_object_is_refused() {
        let bodies = [
            "",
            "{}",
            r#"["a"]"#,
            r#"{"path": "a"} x"#,
            r#"{"path": "a", "path": "b"}"#,
            r#"{"path": "a", "app": "other"}"#,
            r#"{"path": "a", "context": null}"#,
            r#"{"path": "a", "length": 15}"#,
            r#"{"path": "a", "length": 32.5}"#,
            r#"{"path": "\ud800"}"#,
        ];
        for body in bodies {
            assert!(parse_derive(body.as_bytes()).is_err(), "{body}");
            let batch = format!(r#"{{"requests": [{{"path": "a"}}, {body}]}}"#);
            assert!(parse_batch(batch.as_bytes()).is_err(), "{body}");
        }
    }

    #[test]
    fn a_batch_holds_up_to_a_thousand() {
        let parsed = |count| {
            let requests = vec![r#"{"path": "a"}"#; count].join(",");
            let body = format!(r#"{{"requests": [{requests}]}}"#);
            parse_batch(body.as_bytes()).map(|batch| batch.len()).ok()
        };
        assert_eq!([0, 1000, 1001].map(parsed), [Some(0), Some(1000), None]);
    }
}
