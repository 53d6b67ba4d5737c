//! A request's method and path, and which engine answers it.

use hyper::http::request::Parts;
use kedge_api::{check_coding, decode_path};
use kedge_core::{
    limits,
    mounts::{Engine, Mounts},
};

use crate::{
    Change, Fields, Source,
    answer::{Answer, Failure, check_headers},
    kv,
    query::Query,
    system, transit,
};

/// Holds the largest value with generous white space around it.
const MAX_BODY_BYTES: usize = 4 * limits::MAX_VALUE_BYTES;

pub struct Call<'a> {
    head: &'a Parts,
    /// `HEAD` has become `GET`, and `PUT` has become `POST`.
    pub method: &'a str,
    /// Decoded, and without `/v1/`.
    pub path: String,
}

/// As in Vault, these need no token.
pub fn is_public(head: &Parts) -> bool {
    matches!(
        head.uri.path().trim_end_matches('/'),
        "/v1/sys/health" | "/v1/sys/seal-status" | "/v1/sys/init" | "/v1/sys/leader"
    )
}

/// A login needs no token, since its body is the proof.
pub fn is_login(head: &Parts) -> bool {
    let path = head.uri.path().strip_prefix("/v1/auth/");
    let is_write = matches!(head.method.as_str(), "POST" | "PUT");
    is_write && path.is_some_and(|it| it.split('/').skip(1).any(|part| part == "login"))
}

impl<'a> Call<'a> {
    pub fn parse(head: &'a Parts) -> Result<Self, Failure> {
        check_headers(head)?;
        let method = match head.method.as_str() {
            "HEAD" => "GET",
            "PUT" => "POST",
            method => method,
        };
        let path = decode_path(head.uri.path())?;
        let path = path.strip_prefix("/v1/").unwrap_or_default().into();
        Ok(Self { head, method, path })
    }

    /// What follows `auth/token/`, with the method.
    pub fn of_token(&self) -> Option<(&str, &str)> {
        let rest = self.path.strip_prefix("auth/token/")?;
        Some((self.method, rest.trim_end_matches('/')))
    }

    /// For one that [is public](is_public).
    pub async fn answer_anyone(&self, is_ready: impl Future<Output = bool>) -> Answer {
        system::answer(is_ready, self.head, self.method, &self.path).await
    }

    pub fn body_limit(&self, mounts: &Mounts) -> Result<usize, Failure> {
        check_coding(&self.head.headers)?;
        Ok(match mounts.find(&self.path).map(|it| it.0.engine) {
            Some(Engine::Transit) => transit::MAX_BODY_BYTES,
            _ => MAX_BODY_BYTES,
        })
    }

    pub async fn answer(&self, source: &impl Source, mounts: &Mounts, body: &[u8]) -> Answer {
        let (method, fields) = (self.method, Fields::parse(self.head, body)?);
        let Some((mount, path)) = mounts.find(&self.path) else {
            return system::of_mounts(mounts, method, &self.path, fields);
        };
        let (folder, query) = (&mount.folder, Query::parse(self.head)?);
        match mount.engine {
            Engine::Kv1 if query.is_read => {
                kv::read_1(source, &query, &format!("{folder}{path}")).await
            }
            Engine::Kv2 if query.is_read => kv::read_2(source, query, (folder, path)).await,
            Engine::Transit if !transit::is_change(method, path) => {
                transit::answer(source, &query, method, (folder, path), fields).await
            }
            _ => {
                source
                    .change(Change {
                        mount,
                        method,
                        path,
                        fields,
                    })
                    .await
            }
        }
    }
}
