//! A request's body, in JSON or as a form. As in Vault, numbers and flags may also come as text.
//!
//! No message here quotes a value or the parser's own report, since either may hold a secret.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::{header::CONTENT_TYPE, http::request::Parts};
use kedge_api::{count_elements, decode_pairs, without_bom};
use kedge_core::{
    error::{Code, Error},
    limits::MAX_BATCH,
};
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};

use super::answer::{Failure, invalid, unsupported};
use crate::document::Document;

#[derive(Clone)]
pub struct Fields(Document);

impl From<Document> for Fields {
    fn from(document: Document) -> Self {
        Self(document)
    }
}

impl From<Fields> for Document {
    fn from(fields: Fields) -> Self {
        fields.0
    }
}

impl Fields {
    pub fn parse(head: &Parts, body: &[u8]) -> Result<Self, Failure> {
        let kind = head.headers.get(CONTENT_TYPE).map(|it| it.as_bytes());
        let says_form = kind.is_some_and(|it| it.starts_with(b"application/x-www-form-urlencoded"));
        count_elements(body)?;
        let body = without_bom(body);
        let document = match body.trim_ascii() {
            // `vault write -f` sends `null`.
            b"" | b"null" => Some(Document::new()),
            // `curl -d` calls JSON a form too.
            [first, ..] if says_form && !b"{[\"'".contains(first) => from_form(body),
            json => serde_json::from_slice(json).ok(),
        };
        (document.map(Self)).ok_or_else(|| invalid("the body must be one JSON object, in UTF-8"))
    }

    pub fn take(&mut self, field: &str) -> Option<Box<RawValue>> {
        self.0.remove(field)
    }

    pub fn object(&mut self, field: &str) -> Result<Option<Document>, Failure> {
        let Some(raw) = self.take(field) else {
            return Ok(None);
        };
        let object = serde_json::from_str(raw.get()).or_else(|_| {
            // PHP writes an empty map as an empty list.
            serde_json::from_str::<[(); 0]>(raw.get()).map(|_| Some(Document::new()))
        });
        object.map_err(|_| invalid(format!("`{field}` must be a JSON object")))
    }

    pub fn inner(&mut self, field: &str) -> Result<Self, Failure> {
        Ok(Self(self.object(field)?.unwrap_or_default()))
    }

    pub fn has(&self, field: &str) -> bool {
        self.0.contains_key(field)
    }

    /// `None` if it is missing, `null` or empty.
    pub fn list(&mut self, field: &str) -> Result<Option<Vec<Self>>, Failure> {
        let list = self
            .take(field)
            .map_or(Ok(None), |raw| serde_json::from_str(raw.get()));
        let list: Option<Vec<Document>> =
            list.map_err(|_| invalid(format!("`{field}` must be a list of objects")))?;
        // Malformed items count too, since each is described in the answer.
        if list.as_ref().is_some_and(|it| it.len() > MAX_BATCH) {
            let why = "a batch is at most 1,000 uses and 1 MiB; split it";
            return Err(Error::new(Code::TooLarge, why).into());
        }
        Ok((list.filter(|it| !it.is_empty())).map(|it| it.into_iter().map(Self).collect()))
    }

    /// Likewise.
    pub fn text(&mut self, field: &str) -> Result<Option<String>, Failure> {
        let text = self.read(field, "text", |value| match value {
            Value::Null => Some(String::new()),
            value => value.as_str().map(String::from),
        });
        Ok(text?.filter(|it| !it.is_empty()))
    }

    /// The `base64` command wraps its lines, and Vault passes over that.
    pub fn base64(&mut self, field: &str) -> Result<Option<Vec<u8>>, Failure> {
        let bytes = self.read(field, "base64", |value| match value {
            Value::Null => Some(None),
            value => (BASE64_STANDARD
                .decode(value.as_str()?.replace(['\r', '\n'], ""))
                .ok())
            .map(Some),
        });
        Ok(bytes?.flatten())
    }

    /// `null` and `""` are 0.
    pub fn number(&mut self, field: &str) -> Result<Option<u64>, Failure> {
        self.read(field, "a whole number", |value| match value {
            _ if value.is_null() || value == "" => Some(0),
            value => number(value),
        })
    }

    /// `null` and `""` are false.
    pub fn flag(&mut self, field: &str) -> Result<Option<bool>, Failure> {
        self.read(field, "true or false", |value| match value {
            Value::Null => Some(false),
            Value::String(text) => parse_flag(text),
            Value::Number(number) => parse_flag(&number.to_string()),
            value => value.as_bool(),
        })
    }

    /// A list, one number, or numbers with commas between them.
    pub fn versions(&mut self) -> Result<Vec<u64>, Failure> {
        let versions =
            self.read_raw(
                "versions",
                "a list of whole numbers",
                |raw| match serde_json::from_str::<Vec<&RawValue>>(raw.get()) {
                    Ok(list) => list.into_iter().map(|it| number(&flat(it)?)).collect(),
                    Err(_) => match flat(raw)? {
                        Value::String(text) => {
                            text.split(',').map(|it| decimal(it.trim())).collect()
                        }
                        one => Some(vec![number(&one)?]),
                    },
                },
            )?;
        let why = r#"no version number provided; send {"versions": [7]}"#;
        let versions = versions.filter(|versions| !versions.is_empty());
        let mut versions: Vec<u64> = versions.ok_or_else(|| invalid(why))?;
        // No version has such a number, and to the nodes it means something else.
        versions.retain(|it| *it <= kedge_core::revise::MAX_NUMBER);
        Ok(versions)
    }

    /// Seconds, or a time such as `20m`. An empty one is 0, but as in Vault `null` is none.
    pub fn seconds(&mut self, field: &str) -> Result<Option<u64>, Failure> {
        self.0
            .retain(|name, raw| name != field || raw.get() != "null");
        self.read(field, "a time such as 20m", |value| match value.as_str() {
            Some("") => Some(0),
            Some(text) if number(value).is_none() => {
                let time = kedge_core::clock::parse_duration(text).ok()?;
                Some(time.as_secs() + u64::from(time.subsec_nanos() > 0))
            }
            _ => number(value),
        })
    }

    /// Whatever nothing has taken may limit or bind something, unless it is blank or known not to.
    pub fn refuse_rest(&self, harmless: &[&str]) -> Result<(), Failure> {
        let is_set = |raw: &RawValue| !flat(raw).is_some_and(|it| is_blank(&it));
        let mut rest = self.0.iter();
        match rest.find(|(field, raw)| !harmless.contains(&field.as_str()) && is_set(raw)) {
            Some((field, _)) => Err(unsupported(&format!("the field {field:?} here"))),
            None => Ok(()),
        }
    }

    /// The fields that nothing has taken.
    pub fn rest(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    fn read<T>(
        &mut self,
        field: &str,
        form: &str,
        convert: impl Fn(&Value) -> Option<T>,
    ) -> Result<Option<T>, Failure> {
        self.read_raw(field, form, |raw| convert(&flat(raw)?))
    }

    fn read_raw<T>(
        &mut self,
        field: &str,
        form: &str,
        convert: impl Fn(&RawValue) -> Option<T>,
    ) -> Result<Option<T>, Failure> {
        let read = |raw: Box<RawValue>| {
            convert(&raw).ok_or_else(|| invalid(format!("`{field}` must be {form}")))
        };
        self.take(field).map(read).transpose()
    }
}

/// `None` for a list or an object with something in it, whose tree could take over a hundred times its text.
fn flat(raw: &RawValue) -> Option<Value> {
    let inside = raw.get().strip_prefix(['[', '{']);
    let is_flat = inside.is_none_or(|it| it.trim_ascii_start().len() == 1);
    is_flat.then(|| serde_json::from_str(raw.get()).ok())?
}

/// As Go reads one.
pub fn parse_flag(text: &str) -> Option<bool> {
    match &text.to_lowercase()[..] {
        "true" | "t" | "1" => Some(true),
        "false" | "f" | "0" | "" => Some(false),
        _ => None,
    }
}

/// As in Vault, a repeated field's values are joined by commas. Unlike there, a bare word is no field:
/// it is more likely a secret, and names are shown more freely than values.
fn from_form(form: &[u8]) -> Option<Document> {
    let form = str::from_utf8(form).ok()?;
    if !form.split('&').all(|it| it.is_empty() || it.contains('=')) {
        return None;
    }
    let mut fields = BTreeMap::<_, Vec<_>>::new();
    for pair in decode_pairs(form) {
        let (name, value) = pair.ok()?;
        fields.entry(name).or_default().push(value);
    }
    let joined = |(name, values): (_, Vec<_>)| Some((name, to_raw_value(&values.join(",")).ok()?));
    fields.into_iter().map(joined).collect()
}

/// What Vault's clients send for a field that their caller left out.
fn is_blank(value: &Value) -> bool {
    match value {
        Value::Array(list) => list.is_empty(),
        Value::Object(fields) => fields.is_empty(),
        Value::String(text) => matches!(&text[..], "" | "0" | "0s" | "false"),
        value => value.is_null() || *value == false || *value == 0,
    }
}

fn number(value: &Value) -> Option<u64> {
    value.as_u64().or_else(|| decimal(value.as_str()?))
}

/// `None` also where Vault reads another number: to it, "010" is octal.
pub(crate) fn decimal(text: &str) -> Option<u64> {
    let is_octal = text.trim_start_matches('+').starts_with('0');
    text.parse().ok().filter(|it| *it < 8 || !is_octal)
}

#[test]
fn a_form_is_read_as_vault_reads_it_or_refused() {
    let request =
        hyper::Request::post("/").header(CONTENT_TYPE, "application/x-www-form-urlencoded");
    let (head, ()) = request.body(()).unwrap().into_parts();
    let mut fields = Fields::parse(&head, b"pem=abc \n").ok().unwrap();
    assert_eq!(fields.take("pem").unwrap().get(), r#""abc \n""#);
}

#[cfg(test)]
fn fields(json: &str) -> Fields {
    Fields(serde_json::from_str(json).unwrap())
}

#[test]
fn a_number_that_vault_reads_otherwise_is_refused_in_every_form() {
    for (text, meant) in [
        ("10", Some(10)),
        ("07", Some(7)),
        ("010", None),
        ("+010", None),
    ] {
        for form in [r#""N""#, r#"["N"]"#, r#""1, N""#] {
            let json = format!(r#"{{"versions": {}}}"#, form.replace('N', text));
            let versions = fields(&json).versions().ok();
            assert_eq!(versions.and_then(|mut it| it.pop()), meant, "{json}");
        }
    }
}

#[test]
fn a_null_time_is_left_out_and_an_empty_one_is_zero() {
    let mut fields = fields(r#"{"a": null, "b": "", "c": 0, "d": "0s", "e": false, "f": []}"#);
    let times = ["a", "b", "c", "d", "e", "f"].map(|it| fields.seconds(it).ok());
    let zero = Some(Some(0));
    assert_eq!(times, [Some(None), zero, zero, zero, None, None]);
    assert!(fields.rest().is_empty());
}

#[test]
fn a_time_too_long_to_count_is_refused() {
    let seconds = |text: &str| {
        let document = Document::from([("ttl".into(), to_raw_value(text).unwrap())]);
        Fields(document).seconds("ttl").ok()
    };
    assert_eq!(seconds("1m 500ms"), Some(Some(61)));
    assert_eq!(seconds("18446744073709551615s 1000000000ns"), None);
}
