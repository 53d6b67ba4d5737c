//! What Vault's clients ask before they use the mount.

use std::time::{Duration, UNIX_EPOCH};

use hyper::{StatusCode, http::request::Parts};
use kedge_api::render;
use serde_json::json;
use tokio::time::timeout;

use super::answer::{self, Answer, Failure, invalid, unsupported};
use crate::backend::Backend;

/// Clients choose their requests by it. From this release on, Vault's KV v2 has patches and subkeys.
const VERSION: &str = "1.10.0+kedge";

/// Longer than a new agent's first lease takes, and within the second for which probes wait.
const HEALTH_PATIENCE: Duration = Duration::from_millis(600);

/// As in Vault, these need no token.
pub(crate) fn is_public(head: &Parts) -> bool {
    matches!(
        head.uri.path().trim_end_matches('/'),
        "/v1/sys/health" | "/v1/sys/seal-status" | "/v1/sys/init" | "/v1/sys/leader"
    )
}

pub(super) async fn answer(backend: &Backend, head: &Parts, method: &str, path: &str) -> Answer {
    let mount = json!({"path": "secret/", "type": "kv", "options": {"version": "2"}});
    let transit = json!({"path": "transit/", "type": "transit", "options": null});
    let probed = path.strip_prefix("sys/internal/ui/mounts/");
    let probed = probed.and_then(|path| path.split('/').next());
    Ok(match (method, path.trim_end_matches('/')) {
        ("GET", _) if probed == Some("secret") => answer::data(&mount),
        ("GET", "sys/mounts/secret") => answer::data(&mount),
        ("GET", _) if probed == Some("transit") => answer::data(&transit),
        ("POST", "sys/mounts/transit") => answer::done(),
        ("GET", "sys/mounts") => answer::data(&json!({"secret/": mount, "transit/": transit})),
        ("GET", "sys/init") => render::json(&json!({"initialized": true})),
        ("GET", "sys/leader") => render::json(&json!({"ha_enabled": false})),
        ("GET", "sys/health" | "sys/seal-status") => {
            // An agent that the cluster does not serve is of as much use as a sealed Vault.
            let asked = backend.client.ready();
            let is_sealed = !matches!(timeout(HEALTH_PATIENCE, asked).await, Ok(Ok(_)));
            let response = render::json(&json!({
                "initialized": true,
                "sealed": is_sealed,
                "standby": false,
                "performance_standby": false,
                "server_time_utc": UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
                "version": VERSION,
                "t": 1,
                "n": 1,
                "progress": 0,
            }));
            match path.starts_with("sys/health") {
                true => render::with_status(health_status(head, is_sealed)?, response),
                false => response,
            }
        }
        _ => {
            return Err(unsupported(
                "this path; it serves only KV v2 at secret/, and transit at transit/",
            ));
        }
    })
}

/// A probe may choose the status of each state. The other states that Vault has never occur.
fn health_status(head: &Parts, is_sealed: bool) -> Result<StatusCode, Failure> {
    let (name, usual) = match is_sealed {
        true => ("sealedcode", StatusCode::SERVICE_UNAVAILABLE),
        false => ("activecode", StatusCode::OK),
    };
    let mut pairs = head.uri.query().unwrap_or_default().split('&');
    let Some(chosen) = pairs.find_map(|it| it.strip_prefix(name)?.strip_prefix('=')) else {
        return Ok(usual);
    };
    let chosen = chosen
        .parse()
        .ok()
        .filter(|it: &StatusCode| !it.is_informational());
    chosen.ok_or_else(|| invalid(format!("`{name}` is a status from 200 to 999")))
}
