//! A request's JSON, read field by field within the limits of AWS's API model.
//!
//! No message here quotes a text, bytes or the parser's own report, since each may hold a secret.

use std::{collections::BTreeMap, ops::RangeInclusive};

use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_api::{count_elements, without_bom};
use serde_json::{Map, Value};

use super::failure::{Failure, invalid, unsupported};

type Limits = RangeInclusive<usize>;

pub struct Input(Map<String, Value>);

/// A field that has been read. Its operation says whether it may be missing.
#[must_use]
pub struct Field<T> {
    name: &'static str,
    value: Result<Option<T>, Failure>,
}

impl<T> Field<T> {
    pub fn optional(self) -> Result<Option<T>, Failure> {
        self.value
    }

    pub fn required(self) -> Result<T, Failure> {
        self.value?
            .ok_or_else(|| invalid(format!("{} is missing", self.name)))
    }

    pub fn or_default(self) -> Result<T, Failure>
    where
        T: Default,
    {
        Ok(self.value?.unwrap_or_default())
    }
}

impl Input {
    pub fn parse(body: &[u8]) -> Result<Self, Failure> {
        count_elements(body)?;
        let fields = serde_json::from_slice(without_bom(body));
        fields.map(Self).map_err(|_| {
            Failure::new(
                "SerializationException",
                "the body must be one JSON object, in UTF-8",
            )
        })
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.get(name).is_some_and(|it| !it.is_null())
    }

    pub fn text(&mut self, name: &'static str, length: Limits) -> Field<String> {
        let form = || format!("text of {} characters", span(&length));
        self.read(name, form, |it| text(it, &length))
    }

    pub fn bytes(&mut self, name: &'static str, length: Limits) -> Field<Vec<u8>> {
        let form = || format!("{} bytes, in base64", span(&length));
        self.read(name, form, |it| {
            let bytes = BASE64_STANDARD.decode(it.as_str()?).ok()?;
            length.contains(&bytes.len()).then_some(bytes)
        })
    }

    pub fn number(&mut self, name: &'static str, range: Limits) -> Field<usize> {
        let form = || format!("a whole number from {}", span(&range));
        self.read(name, form, |it| {
            it.as_u64()?.try_into().ok().filter(|it| range.contains(it))
        })
    }

    pub fn flag(&mut self, name: &'static str) -> Field<bool> {
        self.read(name, || "true or false".into(), |it| it.as_bool())
    }

    /// A member of one of the model's enumerations, which a message may quote.
    pub fn word(&mut self, name: &'static str) -> Field<String> {
        self.text(name, 1..=64)
    }

    /// Refuses by name any but these.
    pub fn choice(
        &mut self,
        name: &'static str,
        served: &[&str],
    ) -> Result<Option<String>, Failure> {
        match self.word(name).optional()? {
            Some(word) if !served.contains(&word.as_str()) => Err(unsupported(&format!(
                "the {name} {word:?}; it has {}",
                served.join(", ")
            ))),
            word => Ok(word),
        }
    }

    pub fn pairs(&mut self, name: &'static str) -> Field<BTreeMap<String, String>> {
        self.read(
            name,
            || "an object of texts".into(),
            |it| serde_json::from_value(it).ok(),
        )
    }

    pub fn texts(
        &mut self,
        name: &'static str,
        count: Limits,
        length: Limits,
    ) -> Field<Vec<String>> {
        let form = || {
            format!(
                "a list of {} texts, each of {} characters",
                span(&count),
                span(&length)
            )
        };
        self.read(name, form, |it| {
            list(it, &count)?.map(|it| text(it, &length)).collect()
        })
    }

    pub fn objects(&mut self, name: &'static str, count: Limits) -> Field<Vec<Self>> {
        let form = || format!("a list of {} objects", span(&count));
        let object = |it| serde_json::from_value(it).ok().map(Self);
        self.read(name, form, |it| list(it, &count)?.map(object).collect())
    }

    /// Call it before any effect. A field that nothing has read would have none, so it is refused unless it is blank.
    pub fn finish(self) -> Result<(), Failure> {
        let is_blank =
            |it: &Value| it.is_null() || *it == false || it.as_array().is_some_and(Vec::is_empty);
        match self.0.iter().find(|(_, value)| !is_blank(value)) {
            Some((name, _)) => Err(unsupported(&format!("the field {name:?} here"))),
            None => Ok(()),
        }
    }

    fn read<T>(
        &mut self,
        name: &'static str,
        form: impl Fn() -> String,
        convert: impl Fn(Value) -> Option<T>,
    ) -> Field<T> {
        let read = |it| convert(it).ok_or_else(|| invalid(format!("{name} must be {}", form())));
        let value = self.0.remove(name).filter(|it| !it.is_null());
        let value = value.map(read).transpose();
        Field { name, value }
    }
}

pub(super) fn base64(bytes: impl AsRef<[u8]>) -> Value {
    BASE64_STANDARD.encode(bytes).into()
}

fn text(value: Value, length: &Limits) -> Option<String> {
    match value {
        Value::String(text) if length.contains(&text.chars().count()) => Some(text),
        _ => None,
    }
}

fn list(value: Value, count: &Limits) -> Option<std::vec::IntoIter<Value>> {
    match value {
        Value::Array(items) if count.contains(&items.len()) => Some(items.into_iter()),
        _ => None,
    }
}

fn span(limits: &Limits) -> String {
    format!("{} to {}", limits.start(), limits.end())
}
