//! Vault's KV v2, under the mount `secret/`: which request means what, and Vault's form of errors.

mod document;
mod kv;
pub(crate) mod trash;

use hyper::{StatusCode, body::Incoming, http::request::Parts};
use kedge_core::{
    error::{Code, Error},
    limits,
};
use kedge_front::api::{Response, decode_path, decode_query, render};
use serde::Serialize;
use serde_json::json;

use crate::{backend::Backend, native::read_body};

/// Holds the largest value with generous white space around it.
const MAX_BODY_BYTES: usize = 4 * limits::MAX_VALUE_BYTES;

/// Whether to answer as Vault would.
pub(crate) fn is_meant(head: &Parts) -> bool {
    let path = head.uri.path().strip_prefix("/v1/").unwrap_or_default();
    match path.split('/').next().unwrap_or_default() {
        "secret" | "sys" | "auth" => true,
        "derive" | "secrets" | "watch" | "status" => false,
        _ => ["x-vault-request", "x-vault-token"]
            .iter()
            .any(|name| head.headers.contains_key(*name)),
    }
}

pub(crate) async fn answer(backend: &Backend, head: &Parts, body: Incoming) -> Response {
    route(backend, head, body)
        .await
        .unwrap_or_else(Response::from)
}

async fn route(backend: &Backend, head: &Parts, body: Incoming) -> Result<Response, Failure> {
    // Ignoring either would hand out something other than what was asked for.
    let header = |name| head.headers.get(name).filter(|value| !value.is_empty());
    if header("x-vault-wrap-ttl").is_some() {
        return Err(unsupported("response wrapping; read the secret unwrapped"));
    }
    if header("x-vault-namespace").is_some_and(|namespace| namespace != "root") {
        return Err(unsupported(
            "namespaces; unset VAULT_NAMESPACE, since the agent's app is the namespace",
        ));
    }
    let [list, version] = decode_query(head.uri.query(), ["list", "version"])?;
    let method = match (head.method.as_str(), list.as_deref()) {
        ("GET", Some("true" | "True" | "1")) => "LIST",
        ("HEAD", _) => "GET",
        ("PUT", _) => "POST",
        (method, _) => method,
    };
    let path = decode_path(head.uri.path())?;
    let path = path.strip_prefix("/v1/").unwrap_or_default();
    let Some(rest) = path.strip_prefix("secret/") else {
        return outside_the_mount(method, path);
    };
    let (section, name) = rest.split_once('/').unwrap_or((rest, ""));
    let body = read_body(body, MAX_BODY_BYTES).await?;
    let versions = || kv::parse_versions(&body);
    let done = |()| {
        render::with_status(
            StatusCode::NO_CONTENT,
            render::whole("application/json", ""),
        )
    };
    match (method, section) {
        ("GET", "data") => kv::read(backend, name, version.as_deref()).await,
        ("POST", "data") => kv::write(backend, name, &body).await,
        ("PATCH", "data") => kv::patch(backend, name, &body).await,
        ("DELETE", "data") => trash::delete(backend, name, None).await.map(done),
        ("DELETE", "metadata") => trash::destroy_all(backend, name).await.map(done),
        ("POST", "delete") => trash::delete(backend, name, Some(&versions()?))
            .await
            .map(done),
        ("POST", "undelete") => trash::undelete(backend, name, &versions()?).await.map(done),
        ("POST", "destroy") => trash::destroy(backend, name, &versions()?).await.map(done),
        ("GET", "metadata") => kv::metadata(backend, name).await,
        ("LIST", "metadata") => kv::list(backend, name).await,
        ("GET", "config") if name.is_empty() => Ok(data(&json!({
            "cas_required": false,
            "delete_version_after": "0s",
            "max_versions": 2,
        }))),
        (_, "metadata" | "config") => Err(unsupported(
            "changing metadata or settings; keep such fields in the secret's data",
        )),
        _ => Err(unsupported(
            "this request; use KV v2's paths, secret/data/NAME and secret/metadata/NAME",
        )),
    }
}

/// What Vault's clients ask before they use the mount.
fn outside_the_mount(method: &str, path: &str) -> Result<Response, Failure> {
    let mount = path.strip_prefix("sys/internal/ui/mounts/");
    match (
        method,
        path,
        mount.and_then(|mount| mount.split('/').next()),
    ) {
        ("GET", _, Some("secret")) => Ok(data(&json!({
            "path": "secret/",
            "type": "kv",
            "options": {"version": "2"},
        }))),
        ("GET", "auth/token/lookup-self", _) => Ok(data(&json!({
            "display_name": "kedge-agent",
            "policies": ["default"],
            "renewable": false,
            "ttl": 0,
        }))),
        _ => Err(unsupported(
            "this path; it serves only KV v2, under the mount secret/",
        )),
    }
}

fn data<T: Serialize>(data: &T) -> Response {
    #[derive(Serialize)]
    struct Envelope<'a, T> {
        request_id: &'a str,
        lease_id: &'a str,
        renewable: bool,
        lease_duration: u32,
        data: &'a T,
        wrap_info: (),
        warnings: (),
        auth: (),
    }
    render::json(&Envelope {
        request_id: "",
        lease_id: "",
        renewable: false,
        lease_duration: 0,
        data,
        wrap_info: (),
        warnings: (),
        auth: (),
    })
}

pub(crate) struct Failure(Error);

/// Not 404, which clients take for a missing secret and whose message they drop.
fn unsupported(what: &str) -> Failure {
    invalid(format!("the Kedge agent does not support {what}"))
}

fn invalid(why: impl Into<String>) -> Failure {
    Failure(Error::new(Code::Invalid, why))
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
        let (status, errors) = match error.code {
            Code::NotFound => (404, vec![]),
            // Programs look for these words.
            Code::VersionMismatch => {
                let why = "check-and-set parameter did not match the current version";
                (400, vec![why.into()])
            }
            code => (code.http_status(), vec![error.message]),
        };
        let status = StatusCode::from_u16(status).expect("each code has a status");
        render::with_status(status, render::json(&json!({"errors": errors})))
    }
}
