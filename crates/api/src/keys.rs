//! The routes and the JSON of named keys.

use base64::{
    Engine as _,
    engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD},
};
use bytes::Bytes;
use hyper::{
    Method,
    header::{IF_MATCH, IF_NONE_MATCH},
    http::request::Parts,
};
use kedge_core::{
    error::{Code, Error},
    named::{
        DEFAULT_WAIT_SECONDS, KeyChange, KeyInfo, KeyOp, KeyUse, KeyUses, KeyVersion, Kind,
        Padding, Sha, Used, rsa_public,
    },
    query::{Found, Query},
    revise::Added,
    write::{Action, Condition, Write},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Rejection, decode_query, derives::parse, invalid};
use crate::{conditions::idempotency_key, target::secret_name};

#[derive(Clone, PartialEq, Eq)]
pub enum KeyRoute {
    /// With its `Idempotency-Key`.
    Change(String, Option<String>),
    Describe(String),
    Jwks(String),
    List(String, Option<String>),
    Use,
    UseBatch,
}

pub enum KeyCall {
    Query(Query),
    Write(Write),
}

#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
enum ChangeJson {
    Create {
        #[serde(default)]
        kind: Kind,
    },
    Rotate {},
    RotateEvery {
        period: u32,
    },
    Retire {
        below: u32,
    },
    Disable {},
    Enable {},
    Destroy {
        wait: Option<u32>,
    },
    Confirm {},
    Cancel {},
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UseJson {
    op: KeyOp,
    key: String,
    data: Option<String>,
    associated_data: Option<String>,
    signature: Option<String>,
    #[serde(default)]
    version: u32,
    hash: Option<Sha>,
    padding: Option<Padding>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BatchJson {
    requests: Vec<UseJson>,
}

impl KeyRoute {
    /// `None` if the path is none of these.
    pub(super) fn parse(head: &Parts) -> Option<Result<Self, Rejection>> {
        let (path, query) = (head.uri.path().strip_prefix("/v1/")?, head.uri.query());
        let (reads, posts) = (
            matches!(head.method, Method::GET | Method::HEAD),
            head.method == Method::POST,
        );
        let bare = |route: Result<Self, Error>| decode_query(query, []).and(route);
        let route = match path.split_once('/').unwrap_or((path, "")) {
            ("use", "") if posts => bare(Ok(Self::Use)),
            ("use", "batch") if posts => bare(Ok(Self::UseBatch)),
            ("use", "" | "batch") => return Some(Err(Rejection::Method("POST"))),
            ("keys", "") if reads => decode_query(query, ["prefix", "after"])
                .map(|[prefix, after]| Self::List(prefix.unwrap_or_default(), after)),
            ("keys", name) if reads => bare(secret_name(name).map(Self::Describe)),
            ("keys", _)
                if posts
                    && [IF_MATCH, IF_NONE_MATCH]
                        .iter()
                        .any(|it| head.headers.contains_key(it)) =>
            {
                Err(invalid("a key's change takes no If-Match or If-None-Match"))
            }
            ("keys", name) if posts => bare(
                secret_name(name)
                    .and_then(|name| Ok(Self::Change(name, idempotency_key(&head.headers)?))),
            ),
            ("keys", _) => return Some(Err(Rejection::Method("GET, HEAD, POST"))),
            ("jwks", name) if reads => bare(secret_name(name).map(Self::Jwks)),
            ("jwks", _) => return Some(Err(Rejection::Method("GET, HEAD"))),
            _ => return None,
        };
        Some(route.map_err(Rejection::from))
    }

    pub(super) fn body_limit(&self) -> Option<usize> {
        match self {
            Self::Change(..) => Some(1 << 10),
            Self::Use | Self::UseBatch => Some(2 << 20),
            _ => None,
        }
    }

    pub fn call(&self, body: &[u8]) -> Result<KeyCall, Error> {
        let example = r#"{"op": "encrypt", "key": "tenant/7", "data": "aGk="}"#;
        let uses = |uses: Vec<UseJson>| {
            let uses = uses
                .into_iter()
                .map(UseJson::decode)
                .collect::<Result<_, _>>()?;
            Ok::<_, Error>(Query::Use(KeyUses { uses, seen: (0, 0) }))
        };
        let query = match self.clone() {
            Self::Describe(name) | Self::Jwks(name) => Query::Key(name),
            Self::List(prefix, after) => Query::Keys { prefix, after },
            Self::Use => uses(vec![parse(body, example)?])?,
            Self::UseBatch => uses(
                parse::<BatchJson>(body, &format!(r#"{{"requests": [{example}]}}"#))?.requests,
            )?,
            Self::Change(name, idempotency_key) => {
                let change = parse::<ChangeJson>(body, r#"{"action": "rotate"}"#)?.into();
                return Ok(KeyCall::Write(Write {
                    idempotency_key,
                    ..Write::new(&name, Action::Key(change), Condition::Always)
                }));
            }
        };
        Ok(KeyCall::Query(query))
    }

    pub fn changed(added: Option<Added>) -> Value {
        json!({"version": added.map_or(0, |it| it.number)})
    }

    pub fn answer(&self, query: &Query, found: Found) -> Result<Value, Error> {
        Ok(match (self, query, found) {
            (Self::Jwks(name), _, Found::Key(info)) => jwks(name, &info)?,
            (Self::Describe(name), _, Found::Key(info)) => describe_key(name, &info),
            (_, _, Found::Names(page)) => {
                json!({"keys": Vec::from_iter(page.secrets.iter().map(|it| &it.name)), "next": page.next})
            }
            (_, Query::Use(asked), Found::Used(results)) => {
                let mut results = (asked.uses.iter().zip(results))
                    .map(|(it, result)| describe_use(it.op, result));
                match self {
                    Self::Use => results.next().expect("each use has a result")?,
                    _ => {
                        json!({"results": Vec::from_iter(results.map(|it| it.unwrap_or_else(|error| json!(error))))})
                    }
                }
            }
            _ => unreachable!("a query's answer is of its kind"),
        })
    }
}

impl From<ChangeJson> for KeyChange {
    fn from(json: ChangeJson) -> Self {
        match json {
            ChangeJson::Create { kind } => Self::Create(kind),
            ChangeJson::RotateEvery { period } => Self::RotateEvery(period),
            ChangeJson::Rotate {} => Self::Rotate,
            ChangeJson::Retire { below } => Self::Retire(below),
            ChangeJson::Disable {} => Self::Disable,
            ChangeJson::Enable {} => Self::Enable,
            ChangeJson::Destroy { wait } => Self::Destroy(wait.unwrap_or(DEFAULT_WAIT_SECONDS)),
            ChangeJson::Confirm {} => Self::Confirm,
            ChangeJson::Cancel {} => Self::Cancel,
        }
    }
}

impl UseJson {
    fn decode(self) -> Result<KeyUse, Error> {
        let (extra, unfit) = match self.op.is_check() {
            true => (self.signature, self.associated_data),
            false => (self.associated_data, self.signature),
        };
        if unfit.is_some() || (self.op.is_check() && extra.is_none()) {
            return Err(invalid(
                "a check takes a `signature` and no `associated_data`, and nothing else takes a `signature`",
            ));
        } else if self.data.is_none() && self.op != KeyOp::DataKey {
            return Err(invalid("`data` is missing"));
        }
        let bytes = |text: Option<String>| {
            let bytes = STANDARD.decode(text.unwrap_or_default()).map(Bytes::from);
            bytes.map_err(|_| invalid("`data`, `associated_data` and `signature` are in base64"))
        };
        let mut asked = KeyUse::new(self.op, &self.key, bytes(self.data)?, bytes(extra)?);
        (asked.method.hash, asked.method.padding) = (self.hash, self.padding);
        Ok(asked.at(self.version))
    }
}

/// A check that does not match is an answer here, and no error.
pub fn describe_use(op: KeyOp, result: Result<Used, Error>) -> Result<Value, Error> {
    let used = match result {
        Err(error) if error.code == Code::VersionMismatch => return Ok(json!({"valid": false})),
        result => result?,
    };
    let (data, version) = (STANDARD.encode(&used.data), used.version);
    Ok(match op {
        _ if op.is_check() => json!({"valid": true}),
        KeyOp::DataKey => {
            json!({"data": data, "plaintext": STANDARD.encode(used.plaintext), "version": version})
        }
        _ => json!({"data": data, "version": version}),
    })
}

pub fn describe_key(name: &str, info @ KeyInfo { state, versions }: &KeyInfo) -> Value {
    let describe = |it: &KeyVersion| {
        let public_key = it.public_key.as_ref().map(|it| STANDARD.encode(it));
        json!({"version": it.number, "created": it.created_s, "retired": it.is_retired, "imported": it.is_imported, "public_key": public_key})
    };
    json!({
        "name": name,
        "kind": state.kind,
        "state": match (state.doomed_from_s, state.is_disabled) {
            (Some(_), _) => "to_be_destroyed",
            _ if info.is_unfinished() => "unfinished",
            (_, true) => "disabled",
            _ => "enabled",
        },
        "destroy_from": state.doomed_from_s,
        "rotation_period": Some(state.rotation_period_s).filter(|it| *it > 0),
        "next_rotation": versions.last().and_then(|it| state.next_rotation_s(it.created_s)),
        "leases_decrypts": state.leases_decrypts,
        "versions": Vec::from_iter(versions.iter().rev().map(describe)),
    })
}

/// RFC 7517. A key that can't be used has none, so that nobody goes on trusting it.
pub fn jwks(name: &str, info @ KeyInfo { state, versions }: &KeyInfo) -> Result<Value, Error> {
    if state.check_usable().is_ok() {
        info.check_finished()?;
    }
    let kind = state.kind;
    if !kind.signs() && !kind.is_rsa() {
        return Err(invalid(format!("a key of kind {kind} has no public keys")));
    }
    let text = |bytes: &[u8]| URL_SAFE_NO_PAD.encode(bytes);
    let key = |it: &KeyVersion| {
        let public = it
            .public_key
            .as_ref()
            .filter(|_| state.check_usable().is_ok())?;
        let on_curve = |curve: &str, algorithm: &str| {
            let (x, y) = public.get(1..)?.split_at_checked(kind.curve_bytes()?)?;
            Some(json!({"kty": "EC", "crv": curve, "alg": algorithm, "x": text(x), "y": text(y)}))
        };
        let mut key = match kind {
            Kind::Ed25519 => {
                json!({"kty": "OKP", "crv": "Ed25519", "alg": "EdDSA", "x": text(public)})
            }
            Kind::P256 => on_curve("P-256", "ES256")?,
            Kind::P384 => on_curve("P-384", "ES384")?,
            // It names no `alg`, since it has several.
            _ => {
                let [n, e] = rsa_public::numbers(public)?;
                json!({"kty": "RSA", "n": text(&n), "e": text(&e)})
            }
        };
        let purpose = if kind.signs() { "sig" } else { "enc" };
        (key["use"], key["kid"]) = (purpose.into(), format!("{name}:{}", it.number).into());
        Some(key)
    };
    Ok(json!({"keys": Vec::from_iter(versions.iter().rev().filter_map(key))}))
}
