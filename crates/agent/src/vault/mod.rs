//! Vault's interface: which request means what. KV v2's versions are Kedge's revisions.

mod answer;
mod auth;
mod data;
mod fields;
mod kv1;
mod metadata;
pub mod mounts;
mod plain;
mod query;
mod system;
mod transit;

pub(crate) use answer::Failure;
use answer::{Answer, check_headers, findable, invalid, unsupported};
pub(crate) use auth::{is_login, log_in};
use fields::Fields;
use hyper::http::request::Parts;
use kedge_api::{Response, check_coding, decode_path};
use kedge_core::{limits, revise::Revise};
use mounts::{Engine, Mounts};
use query::Query;
pub(crate) use system::is_public;

use crate::{backend::Backend, listener::Caller, native::read_body, token::Token};

/// Holds the largest value with generous white space around it.
const MAX_BODY_BYTES: usize = 4 * limits::MAX_VALUE_BYTES;

/// Whether to answer as Vault would.
pub(crate) fn is_meant(head: &Parts, mounts: &Mounts) -> bool {
    let path = head.uri.path().strip_prefix("/v1/").unwrap_or_default();
    let is_mounted = mounts.find(path).is_some();
    let is_vaults_client = || {
        ["x-vault-request", "x-vault-token"]
            .iter()
            .any(|name| head.headers.contains_key(*name))
    };
    match path.split('/').next().unwrap_or_default() {
        "sys" | "auth" => true,
        // A mount may have the name of one of Kedge's own paths.
        "derive" | "secrets" | "read" | "write" | "history" | "keys" | "jwks" | "use" | "watch"
        | "status" => is_mounted && is_vaults_client(),
        _ => is_mounted || is_vaults_client(),
    }
}

pub(crate) async fn answer(
    backend: &Backend,
    mounts: &Mounts,
    token: Option<&Token>,
    head: &Parts,
    body: &mut Caller,
) -> Response {
    route(backend, mounts, token, head, body)
        .await
        .unwrap_or_else(Response::from)
}

async fn route(
    backend: &Backend,
    mounts: &Mounts,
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
    if is_public(head) {
        return system::answer(backend, head, method, path).await;
    }
    let found = mounts.find(path);
    let limit = match found.map(|it| it.0.engine) {
        Some(Engine::Transit) => transit::MAX_BODY_BYTES,
        _ => MAX_BODY_BYTES,
    };
    check_coding(&head.headers)?;
    let fields = Fields::parse(head, &read_body(body, limit).await?)?;
    let Some((mount, rest)) = found else {
        return system::of_mounts(mounts, method, path, fields);
    };
    let (folder, query) = (&mount.folder, Query::parse(head)?);
    match mount.engine {
        Engine::Transit => transit::answer(backend, &query, method, (folder, rest), fields).await,
        Engine::Kv1 => {
            kv1::answer(backend, &query, method, &format!("{folder}{rest}"), fields).await
        }
        Engine::Kv2 => kv2(backend, query, method, (folder, rest), fields).await,
    }
}

async fn kv2(
    backend: &Backend,
    query: Query,
    method: &str,
    (folder, path): (&str, &str),
    fields: Fields,
) -> Answer {
    let (section, name) = path.split_once('/').unwrap_or((path, ""));
    let name = &match section {
        "config" => name.into(),
        // As in Vault, this one read passes over a last slash.
        "metadata" if query.is_read => format!("{folder}{}", name.trim_end_matches('/')),
        _ => format!("{folder}{name}"),
    };
    match method {
        "POST" if section == "config" && !folder.is_empty() => Err(unsupported(
            "a config for one folder; set it in each secret's metadata, or for the whole app at a mount that has no folder",
        )),
        _ if query.is_read => read(backend, query, section, name).await,
        _ => write(backend, method, section, name, fields).await,
    }
}

async fn read(backend: &Backend, mut query: Query, section: &str, name: &str) -> Answer {
    let (version, depth) = (query.number("version")?, query.number("depth")?);
    match (section, query.lists) {
        ("metadata", true) => metadata::list(backend, name, true).await,
        ("metadata", false) => metadata::read(backend, findable(name)?).await,
        ("config", false) if name.is_empty() => metadata::read_config(backend).await,
        ("data", false) => data::read(backend, findable(name)?, version, &query.rest()).await,
        ("subkeys", false) => data::subkeys(backend, findable(name)?, version, depth).await,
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
        ("DELETE", "data") => Revise::DeleteNewest,
        ("DELETE", "metadata") => Revise::Purge,
        _ => return Err(unknown()),
    };
    fields.refuse_rest(&[])?;
    plain::remember(backend, name, &revise).await?;
    match backend.revise(name, revise).await {
        Err(error) if error.code == kedge_client::Code::VersionMismatch => Err(invalid(
            "one of these versions is a copy of the newest, which a rotation through AWS's interface made; \
            nothing was changed, so name the newest too, or leave the copy out",
        )),
        revised => Ok(revised.map(|_| answer::done())?),
    }
}

fn unknown() -> Failure {
    unsupported("this request; use KV v2's paths, secret/data/NAME and secret/metadata/NAME")
}
