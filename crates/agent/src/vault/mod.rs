//! Vault's KV v2, under the mount `secret/`: which request means what. Its versions are Kedge's revisions.

mod answer;
mod auth;
mod data;
mod fields;
mod metadata;
mod plain;
mod system;
mod transit;

pub(crate) use answer::Failure;
use answer::{Answer, asks_to_list, check_headers, invalid, unsupported};
pub(crate) use auth::{is_login, log_in};
use fields::Fields;
use hyper::http::request::Parts;
use kedge_api::{Response, check_coding, decode_path, decode_query};
use kedge_core::{limits, revise::Revise};
pub(crate) use system::is_public;

use crate::{backend::Backend, listener::Caller, native::read_body, token::Token};

/// Holds the largest value with generous white space around it.
const MAX_BODY_BYTES: usize = 4 * limits::MAX_VALUE_BYTES;

/// Whether to answer as Vault would.
pub(crate) fn is_meant(head: &Parts) -> bool {
    let path = head.uri.path().strip_prefix("/v1/").unwrap_or_default();
    match path.split('/').next().unwrap_or_default() {
        "secret" | "transit" | "sys" | "auth" => true,
        "derive" | "secrets" | "read" | "history" | "keys" | "jwks" | "use" | "watch"
        | "status" => false,
        _ => ["x-vault-request", "x-vault-token"]
            .iter()
            .any(|name| head.headers.contains_key(*name)),
    }
}

pub(crate) async fn answer(
    backend: &Backend,
    token: Option<&Token>,
    head: &Parts,
    body: &mut Caller,
) -> Response {
    route(backend, token, head, body)
        .await
        .unwrap_or_else(Response::from)
}

async fn route(
    backend: &Backend,
    token: Option<&Token>,
    head: &Parts,
    body: &mut Caller,
) -> Answer {
    check_headers(head)?;
    let method = match head.method.as_str() {
        "HEAD" => "GET",
        "PUT" => "POST",
        method => method,
    };
    let path = decode_path(head.uri.path())?;
    let path = path.strip_prefix("/v1/").unwrap_or_default();
    match (method, path.trim_end_matches('/')) {
        ("POST", "auth/token/create") => return auth::create(token, head, body).await,
        ("POST", "auth/token/renew-self") => return auth::renew(token, head, body).await,
        ("GET", "auth/token/lookup-self") => return auth::look_up(token, head),
        _ => {}
    }
    if let Some(rest) = path.strip_prefix("transit/") {
        return transit::answer(backend, head, method, rest, body).await;
    }
    let Some(rest) = path.strip_prefix("secret/") else {
        return system::answer(backend, head, method, path).await;
    };
    let (section, name) = rest.split_once('/').unwrap_or((rest, ""));
    check_coding(&head.headers)?;
    let fields = Fields::parse(&read_body(body, MAX_BODY_BYTES).await?)?;
    match method {
        "GET" | "LIST" => read(backend, head, section, name).await,
        // Vault would delete the newest version, whichever the query names.
        _ if head.uri.query().is_some_and(|query| !query.is_empty()) => Err(invalid(
            "a write takes no query; name versions in the body, and `cas` in its `options`",
        )),
        _ => write(backend, method, section, name, fields).await,
    }
}

async fn read(backend: &Backend, head: &Parts, section: &str, name: &str) -> Answer {
    let [list, version, depth] = decode_query(head.uri.query(), ["list", "version", "depth"])?;
    let number = |text: Option<String>| match text.as_deref() {
        None | Some("") => Ok(None),
        Some(text) => (text.parse::<i64>())
            .map(|number| u64::try_from(number).ok().filter(|it| *it > 0))
            .map_err(|_| invalid("`version` and `depth` are whole numbers")),
    };
    let (version, depth) = (number(version)?, number(depth)?);
    let lists = head.method == "LIST" || asks_to_list(list.as_deref());
    match (section, lists) {
        ("metadata", true) => metadata::list(backend, name).await,
        ("metadata", false) => metadata::read(backend, name).await,
        ("config", false) if name.is_empty() => metadata::read_config(backend).await,
        ("data", false) => data::read(backend, name, version).await,
        ("subkeys", false) => data::subkeys(backend, name, version, depth).await,
        _ => Err(unknown()),
    }
}

async fn write(
    backend: &Backend,
    method: &str,
    section: &str,
    name: &str,
    mut fields: Fields,
) -> Answer {
    if (method, section, name) == ("POST", "config", "") {
        return metadata::write_config(backend, fields).await;
    }
    limits::check_name(name)?;
    let revise = match (method, section) {
        ("POST", "data") => return data::write(backend, name, fields).await,
        ("PATCH", "data") => return data::patch(backend, name, fields).await,
        ("POST", "metadata") => return metadata::write(backend, name, fields).await,
        ("PATCH", "metadata") => return metadata::patch(backend, name, fields).await,
        ("POST", "delete") => Revise::Delete(Some(fields.versions()?)),
        ("POST", "undelete") => Revise::Undelete(fields.versions()?),
        ("POST", "destroy") => Revise::Destroy(fields.versions()?),
        ("DELETE", "data" | "metadata") if !fields.rest().is_empty() => {
            return Err(invalid(
                "this delete takes no body; to name versions, use secret/delete/NAME or secret/destroy/NAME",
            ));
        }
        ("DELETE", "data") => Revise::Delete(None),
        ("DELETE", "metadata") => Revise::Purge,
        _ => return Err(unknown()),
    };
    fields.refuse_rest(&[])?;
    plain::remember(backend, name, &revise).await?;
    backend.revise(name, revise).await?;
    Ok(answer::done())
}

fn unknown() -> Failure {
    unsupported("this request; use KV v2's paths, secret/data/NAME and secret/metadata/NAME")
}
