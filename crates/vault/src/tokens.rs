//! Where a request has its token, and how Vault describes one.

use hyper::{HeaderMap, header::AUTHORIZATION};
use kedge_api::Response;
use kedge_core::login::MAX_TOKEN_BYTES;
use serde_json::json;

use crate::answer::{self, Failure, invalid};

/// Of a login, or of another request about a token.
pub const MAX_BODY_BYTES: usize = 2 * MAX_TOKEN_BYTES;

/// None can be renewed, and none ends with a parent.
pub struct Description<'a> {
    pub token: &'a str,
    pub accessor: &'a str,
    pub name: &'a str,
    /// These three are Unix seconds.
    pub issued_s: u64,
    pub end_s: Option<u64>,
    pub now_s: u64,
}

pub fn shown(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let text = |name: &str| headers.get(name)?.to_str().ok();
    let bearer = text(AUTHORIZATION.as_str()).and_then(|value| {
        let (scheme, token) = value.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then_some(token)
    });
    [text("x-vault-token"), bearer].into_iter().flatten()
}

pub fn not_renewable() -> Failure {
    invalid("lease is not renewable")
}

impl Description<'_> {
    /// The answer to a login.
    pub fn granted(&self) -> Response {
        answer::auth(json!({
            "client_token": self.token,
            "accessor": self.accessor,
            "policies": ["default"],
            "token_policies": ["default"],
            "lease_duration": self.seconds_from(self.now_s),
            "renewable": false,
            "metadata": {},
            "entity_id": "",
            "token_type": "service",
            "orphan": true,
            "mfa_requirement": null,
            "num_uses": 0,
        }))
    }

    pub fn looked_up(&self) -> Response {
        let time = |seconds: u64| answer::time(seconds.try_into().unwrap_or(u32::MAX));
        answer::data(&json!({
            "id": self.token,
            "accessor": self.accessor,
            "creation_time": self.issued_s,
            "issue_time": time(self.issued_s),
            "creation_ttl": self.seconds_from(self.issued_s),
            "expire_time": self.end_s.map(time),
            "explicit_max_ttl": 0,
            "entity_id": "",
            "meta": null,
            "num_uses": 0,
            "orphan": true,
            "path": "auth/token/create",
            "display_name": self.name,
            "policies": ["default"],
            "renewable": false,
            "ttl": self.seconds_from(self.now_s),
            "type": "service",
        }))
    }

    /// Zero is for ever.
    fn seconds_from(&self, start_s: u64) -> u64 {
        self.end_s.map_or(0, |it| it.saturating_sub(start_s).max(1))
    }
}
