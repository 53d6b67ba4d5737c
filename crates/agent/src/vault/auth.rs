//! Vault's logins and tokens. There is one token, the agent's, and the agent's certificate decides the rest.

use hyper::http::request::Parts;
use kedge_api::{Response, render};
use kedge_core::{
    error::{Code, Error},
    login::MAX_TOKEN_BYTES,
};
use serde_json::{Value, json};

use super::answer::{Answer, invalid, unsupported};
use crate::{listener::Caller, native::read_body, token::Token};

/// Where the `kubernetes` and `jwt`, `approle` and `userpass` methods put what they know.
const PROOFS: [&str; 3] = ["jwt", "secret_id", "password"];
/// On a Unix socket any token will do.
const NO_TOKEN: &str = "kedge-agent";

/// A login needs no token, since its body is the proof.
pub(crate) fn is_login(head: &Parts) -> bool {
    let path = head.uri.path().strip_prefix("/v1/auth/");
    let is_write = matches!(head.method.as_str(), "POST" | "PUT");
    is_write && path.is_some_and(|it| it.split('/').skip(1).any(|part| part == "login"))
}

pub(crate) async fn log_in(token: Option<&Token>, body: &mut Caller) -> Response {
    let answer = async {
        let fields = read_fields(body).await?;
        let mut proofs = PROOFS.iter().filter_map(|it| fields[it].as_str());
        let given = token.map_or(Some(NO_TOKEN), |token| {
            proofs.find_map(|it| token.trade(it))
        });
        let why = "permission denied; log in with the token in the agent's --token-file, or in its profile's token_file";
        Answer::Ok(granted(given.ok_or(Error::new(Code::Forbidden, why))?))
    };
    answer.await.unwrap_or_else(Response::from)
}

/// `auth/token/create` and `renew-self`, from a caller that has shown the token.
pub(super) async fn same_token(head: &Parts, body: &mut Caller) -> Answer {
    let fields = read_fields(body).await?;
    let has_policies = fields["policies"]
        .as_array()
        .is_some_and(|it| !it.is_empty());
    if has_policies || fields["num_uses"].as_u64().is_some_and(|it| it > 0) {
        return Err(unsupported(
            "a token with fewer rights; run an agent whose certificate has a role",
        ));
    }
    let shown = crate::token::shown(&head.headers).next();
    Ok(granted(shown.unwrap_or(NO_TOKEN)))
}

async fn read_fields(body: &mut Caller) -> Result<Value, super::Failure> {
    let body = read_body(body, 2 * MAX_TOKEN_BYTES).await?;
    let body = if body.is_empty() { &b"{}"[..] } else { &body };
    serde_json::from_slice(body).map_err(|_| invalid("the body is not JSON"))
}

fn granted(token: &str) -> Response {
    render::json(&json!({"auth": {
        "client_token": token,
        "accessor": "",
        "policies": ["default"],
        "token_policies": ["default"],
        "lease_duration": 0,
        "renewable": false,
    }}))
}
