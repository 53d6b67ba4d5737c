//! Vault's forms of answers and errors.

use std::time::Duration;

use hyper::{StatusCode, http::request::Parts};
use kedge_api::{Response, render};
use kedge_core::{
    error::{Code, Error},
    limits::MAX_NAME_BYTES,
};
use serde::Serialize;
use serde_json::{Value, json};

pub type Answer = Result<Response, Failure>;

pub struct Failure(Error);

pub fn data<T: Serialize>(data: &T) -> Response {
    warned(data, &[])
}

/// As Vault does, it names the fields and parameters of the request that had no effect.
pub fn warned<T: Serialize>(data: &T, ignored: &[String]) -> Response {
    let warning = || [format!("these fields were ignored: {ignored:?}")];
    render::json(&Envelope {
        warnings: (!ignored.is_empty()).then(warning),
        ..Envelope::of(data)
    })
}

/// It advises the client to read again after so many seconds.
pub fn lasting<T: Serialize>(data: &T, lease_duration: u64) -> Response {
    render::json(&Envelope {
        lease_duration,
        ..Envelope::of(data)
    })
}

pub fn auth(auth: Value) -> Response {
    render::json(&Envelope {
        auth: Some(auth),
        ..Envelope::of(&())
    })
}

/// Under `sys/`, Vault repeats the data's fields beside the envelope's, where older clients look.
pub fn data_twice(data: &Value) -> Response {
    #[derive(Serialize)]
    struct Twice<'a> {
        #[serde(flatten)]
        data: &'a Value,
        #[serde(flatten)]
        envelope: Envelope<'a, Value>,
    }
    let envelope = Envelope::of(data);
    render::json(&Twice { data, envelope })
}

/// Clients with strict types need each of these fields.
#[derive(Serialize)]
struct Envelope<'a, T> {
    request_id: &'a str,
    lease_id: &'a str,
    renewable: bool,
    lease_duration: u64,
    data: &'a T,
    wrap_info: (),
    warnings: Option<[String; 1]>,
    auth: Option<Value>,
    mount_type: &'a str,
}

impl<'a, T> Envelope<'a, T> {
    fn of(data: &'a T) -> Self {
        Self {
            request_id: "",
            lease_id: "",
            renewable: false,
            lease_duration: 0,
            data,
            wrap_info: (),
            warnings: None,
            auth: None,
            mount_type: "",
        }
    }
}

pub fn done() -> Response {
    render::with_status(
        StatusCode::NO_CONTENT,
        render::whole("application/json", ""),
    )
}

/// A version that was stored without a time shows the start of 1970.
pub fn time(seconds: u32) -> String {
    kedge_core::clock::spell_time(Duration::from_secs(seconds.into()))
}

/// Not 404, which clients take for a missing secret and whose message they drop.
pub fn unsupported(what: &str) -> Failure {
    invalid(format!("Kedge does not support {what}"))
}

/// Ignoring either would hand out something other than what was asked for.
pub fn check_headers(head: &Parts) -> Result<(), Failure> {
    let header = |name| {
        let value = head.headers.get(name).map(|it| it.as_bytes());
        String::from_utf8_lossy(value.unwrap_or_default())
    };
    if !is_no_time(&header("x-vault-wrap-ttl")) {
        return Err(unsupported("response wrapping; ask for it unwrapped"));
    }
    if !matches!(header("x-vault-namespace").trim_matches('/'), "" | "root") {
        return Err(unsupported(
            "namespaces; unset VAULT_NAMESPACE, since the client's app is the namespace",
        ));
    }
    Ok(())
}

/// Such as `0`, `0h0m0s` or nothing at all.
pub fn is_no_time(text: &str) -> bool {
    text.is_empty() || (text.starts_with('0') && text.chars().all(|it| "0.hms".contains(it)))
}

pub fn invalid(why: impl Into<String>) -> Failure {
    Failure(Error::new(Code::Invalid, why))
}

/// Vault's transit engine answers 400 where a key is missing, or in the wrong state.
pub fn refused(error: kedge_client::Error) -> Failure {
    match error.code {
        Code::NotFound | Code::VersionMismatch => invalid(error.message),
        _ => error.into(),
    }
}

impl Failure {
    pub fn error(&self) -> &Error {
        &self.0
    }

    pub fn message(&self) -> &str {
        &self.0.message
    }
}

pub fn missing() -> Failure {
    Failure(Error::new(Code::NotFound, ""))
}

/// Nothing has a folder's name, or one that is too long. Clients expect 404 there, and raise at 400.
pub fn findable(name: &str) -> Result<&str, Failure> {
    match name.is_empty() || name.ends_with('/') || name.len() > MAX_NAME_BYTES {
        true => Err(missing()),
        false => Ok(name),
    }
}

pub fn mismatch() -> Failure {
    Failure(Error::new(Code::VersionMismatch, ""))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<kedge_client::Error> for Failure {
    fn from(error: kedge_client::Error) -> Self {
        Self(error.into())
    }
}

impl From<Failure> for Response {
    fn from(Failure(error): Failure) -> Self {
        let errors = |errors: &[&str]| render::json(&json!({"errors": errors}));
        match error.code {
            Code::NotFound => render::as_failure(&error, errors(&[])),
            // Programs look for these words.
            Code::VersionMismatch => {
                let why = "check-and-set parameter did not match the current version";
                render::with_status(StatusCode::BAD_REQUEST, errors(&[why]))
            }
            _ => render::as_failure(&error, errors(&[&error.message])),
        }
    }
}
