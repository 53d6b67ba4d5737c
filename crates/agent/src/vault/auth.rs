//! Vault's logins and tokens. There is the agent's token, and children of it that end. Its certificate decides the rest.

use hyper::http::request::Parts;
use kedge_api::Response;
use kedge_core::error::{Code, Error};
use kedge_vault::{
    Fields,
    answer::{Answer, Failure, check_headers, invalid},
    tokens::{self, Description},
};

use crate::{
    listener::Caller,
    native::read_body,
    token::{self, Token, now_s},
};

/// Where the `kubernetes` and `jwt`, `approle` and `userpass` methods put what they know.
const PROOFS: [&str; 3] = ["jwt", "secret_id", "password"];
/// On a Unix socket any token will do.
const NO_TOKEN: &str = "kedge-agent";

pub(crate) async fn log_in(token: Option<&Token>, head: &Parts, body: &mut Caller) -> Response {
    let answer = async {
        check_headers(head)?;
        let mut fields = read_fields(head, body).await?;
        let mut proofs = PROOFS.iter().filter_map(|it| fields.text(it).ok()?);
        let given = token.map_or(Some(NO_TOKEN), |token| {
            proofs.find_map(|it| token.trade(&it))
        });
        let why = "permission denied; log in with the token in the agent's --token-file, or in its profile's token_file";
        Answer::Ok(granted(
            given.ok_or(Error::new(Code::Forbidden, why))?,
            None,
        ))
    };
    answer.await.unwrap_or_else(Response::from)
}

/// `auth/token/create`. A child ends no later than its parent.
pub(super) async fn create(token: Option<&Token>, head: &Parts, body: &mut Caller) -> Answer {
    let mut fields = read_fields(head, body).await?;
    let (shown, mut end_s) = own(token, head)?;
    for limit in ["ttl", "lease", "explicit_max_ttl"] {
        let asked = fields
            .seconds(limit)?
            .filter(|it| *it > 0)
            .map(|it| now_s().saturating_add(it));
        end_s = end_s.into_iter().chain(asked).min();
    }
    let harmless = ["display_name", "meta", "no_parent", "renewable", "type"];
    fields.refuse_rest(&harmless).map_err(|refusal| {
        let why = refusal.message();
        invalid(format!(
            "{why}; for fewer rights, run an agent whose certificate has a role"
        ))
    })?;
    Ok(match token.zip(end_s) {
        Some((token, end_s)) => granted(&token.child(end_s), Some(end_s)),
        None => granted(shown, None),
    })
}

/// `auth/token/renew-self`, which changes no token's end.
pub(super) async fn renew(token: Option<&Token>, head: &Parts, body: &mut Caller) -> Answer {
    read_fields(head, body).await?;
    match own(token, head)? {
        (shown, None) => Ok(granted(shown, None)),
        _ => Err(tokens::not_renewable()),
    }
}

pub(super) fn look_up(token: Option<&Token>, head: &Parts) -> Answer {
    let (shown, end_s) = own(token, head)?;
    Ok(describe(shown, end_s).looked_up())
}

/// The caller's token, and when it ends.
fn own<'a>(token: Option<&Token>, head: &'a Parts) -> Result<(&'a str, Option<u64>), Error> {
    let Some(token) = token else {
        return Ok((
            tokens::shown(&head.headers).next().unwrap_or(NO_TOKEN),
            None,
        ));
    };
    let shown = token.good(&head.headers).ok_or_else(token::ended)?;
    Ok((shown, token.end_of(shown)))
}

async fn read_fields(head: &Parts, body: &mut Caller) -> Result<Fields, Failure> {
    Fields::parse(head, &read_body(body, tokens::MAX_BODY_BYTES).await?)
}

/// The agent keeps nothing about a token, so it describes each as if it had just been made.
fn describe(token: &str, end_s: Option<u64>) -> Description<'_> {
    let now_s = now_s();
    Description {
        token,
        accessor: "",
        name: "kedge-agent",
        issued_s: now_s,
        end_s,
        now_s,
    }
}

fn granted(token: &str, end_s: Option<u64>) -> Response {
    describe(token, end_s).granted()
}
