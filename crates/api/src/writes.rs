//! The JSON of a write of several secrets.

use base64::{Engine as _, engine::general_purpose::STANDARD};
use kedge_core::{
    error::Error,
    write::{Condition, Part, Versions, Write, of_part},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    derives::{Object, parse},
    invalid,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Writes {
    writes: Vec<Object<Entry>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    name: String,
    value: Option<String>,
    delete: Option<bool>,
    ttl: Option<u32>,
    if_version: Option<u64>,
    if_absent: Option<bool>,
}

pub fn parse_write(body: &[u8]) -> Result<Vec<Part>, Error> {
    let example = r#"{"writes": [{"name": "a", "value": "aGk="}, {"name": "b", "delete": true}]}"#;
    let Writes { writes } = parse(body, example)?;
    let parts = (writes.into_iter().enumerate())
        .map(|(place, it)| it.0.into_part().map_err(|error| of_part(place, error)))
        .collect::<Result<Vec<_>, _>>()?;
    Write::batch(parts.clone()).check().map(|()| parts)
}

pub fn describe_write(parts: &[Part], versions: Versions) -> Value {
    let each = (parts.iter().enumerate())
        .map(|(place, part)| json!({"name": part.name, "version": versions.of(place)}));
    json!({"version": versions.last(), "writes": Vec::from_iter(each)})
}

impl Entry {
    fn into_part(self) -> Result<Part, Error> {
        let value = match (self.value, self.delete.unwrap_or(false)) {
            (Some(text), false) => {
                let bytes = STANDARD.decode(text);
                Some(bytes.map_err(|_| invalid("`value` is in base64"))?.into())
            }
            (None, true) => None,
            _ => return Err(invalid(r#"give either a `value` or `"delete": true`"#)),
        };
        let condition = match (self.if_version, self.if_absent.unwrap_or(false)) {
            (Some(version), false) => Condition::Version(version),
            (None, true) => Condition::Absent,
            (None, false) => Condition::Always,
            (Some(_), true) => return Err(invalid("give `if_version` or `if_absent`, not both")),
        };
        Ok(Part {
            name: self.name,
            value,
            ttl_seconds: self.ttl,
            condition,
            restore: None,
        })
    }
}
