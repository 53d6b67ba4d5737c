//! Vault's forms of answers and errors.

use std::time::{Duration, UNIX_EPOCH};

use hyper::{StatusCode, http::request::Parts};
use kedge_api::{Response, render};
use kedge_core::error::{Code, Error};
use serde::Serialize;
use serde_json::json;

pub(super) type Answer = Result<Response, Failure>;

pub(crate) struct Failure(pub(super) Error);

pub(super) fn data<T: Serialize>(data: &T) -> Response {
    warned(data, &[])
}

/// As Vault does, it names the fields of the request that had no effect.
pub(super) fn warned<T: Serialize>(data: &T, ignored: &[String]) -> Response {
    envelope(data, ignored, 0)
}

/// It advises the client to read again after so many seconds.
pub(super) fn lasting<T: Serialize>(data: &T, seconds: u64) -> Response {
    envelope(data, &[], seconds)
}

fn envelope<T: Serialize>(data: &T, ignored: &[String], lease_duration: u64) -> Response {
    #[derive(Serialize)]
    struct Envelope<'a, T> {
        request_id: &'a str,
        lease_id: &'a str,
        renewable: bool,
        lease_duration: u64,
        data: &'a T,
        wrap_info: (),
        warnings: Option<[String; 1]>,
        auth: (),
    }
    let warning = || [format!("these fields were ignored: {ignored:?}")];
    render::json(&Envelope {
        request_id: "",
        lease_id: "",
        renewable: false,
        lease_duration,
        data,
        wrap_info: (),
        warnings: (!ignored.is_empty()).then(warning),
        auth: (),
    })
}

pub(super) fn done() -> Response {
    render::with_status(
        StatusCode::NO_CONTENT,
        render::whole("application/json", ""),
    )
}

/// A version that was stored without a time shows the start of 1970.
pub(super) fn time(seconds: u32) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds.into())).to_string()
}

/// Not 404, which clients take for a missing secret and whose message they drop.
pub(super) fn unsupported(what: &str) -> Failure {
    invalid(format!("the Kedge agent does not support {what}"))
}

/// Ignoring either would hand out something other than what was asked for.
pub(super) fn check_headers(head: &Parts) -> Result<(), Failure> {
    let header = |name| head.headers.get(name).filter(|value| !value.is_empty());
    if header("x-vault-wrap-ttl").is_some() {
        return Err(unsupported("response wrapping; ask for it unwrapped"));
    }
    if header("x-vault-namespace").is_some_and(|namespace| namespace != "root") {
        return Err(unsupported(
            "namespaces; unset VAULT_NAMESPACE, since the agent's app is the namespace",
        ));
    }
    Ok(())
}

pub(super) fn asks_to_list(list: Option<&str>) -> bool {
    matches!(list, Some("true" | "True" | "TRUE" | "t" | "T" | "1"))
}

pub(super) fn invalid(why: impl Into<String>) -> Failure {
    Failure(Error::new(Code::Invalid, why))
}

/// Vault's transit engine answers 400 where a key is missing, or in the wrong state.
pub(super) fn refused(error: kedge_client::Error) -> Failure {
    match error.code {
        Code::NotFound | Code::VersionMismatch => invalid(error.message),
        _ => error.into(),
    }
}

impl Failure {
    pub(super) fn message(&self) -> &str {
        &self.0.message
    }
}

pub(super) fn missing() -> Failure {
    Failure(Error::new(Code::NotFound, ""))
}

pub(super) fn mismatch() -> Failure {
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
