//! Vault's interface at the agent: its tokens and its writes. [`kedge_vault`] has the rest.

mod auth;
mod data;
mod keys;
mod kv1;
mod kv2;
mod metadata;
mod plain;
mod source;

pub(crate) use auth::log_in;
use hyper::http::request::Parts;
use kedge_api::Response;
use kedge_core::mounts::Mounts;
use kedge_vault::{Call, answer::Answer};
pub(crate) use kedge_vault::{answer::Failure, is_login, is_public};

use crate::{backend::Backend, listener::Caller, native::read_body, token::Token};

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
    let call = Call::parse(head)?;
    match call.of_token() {
        Some(("POST", "create")) => auth::create(token, head, body).await,
        Some(("POST", "renew-self")) => auth::renew(token, head, body).await,
        Some(("GET", "lookup-self")) => auth::look_up(token, head),
        _ if is_public(head) => call.answer_anyone(source::is_ready(backend)).await,
        _ => {
            let body = read_body(body, call.body_limit(mounts)?).await?;
            call.answer(backend, mounts, &body).await
        }
    }
}
