//! What Vault's clients ask before they use a mount.

use std::time::UNIX_EPOCH;

use hyper::{StatusCode, http::request::Parts};
use kedge_api::{Response, render};
use kedge_core::mounts::{Engine, Mount, Mounts};
use serde_json::{Map, Value, json};

use super::{
    answer::{self, Answer, Failure, invalid, unsupported},
    fields::Fields,
};

/// Clients choose their requests by it. From this release on, Vault's KV v2 has patches and subkeys.
const VERSION: &str = "1.10.0+kedge";

pub(super) async fn answer(
    is_ready: impl Future<Output = bool>,
    head: &Parts,
    method: &str,
    path: &str,
) -> Answer {
    Ok(match (method, path.trim_end_matches('/')) {
        ("GET", "sys/init") => render::json(&json!({"initialized": true})),
        ("GET", "sys/leader") => render::json(&json!({
            "ha_enabled": false,
            "is_self": false,
            "active_time": "0001-01-01T00:00:00Z",
            "leader_address": "",
            "leader_cluster_address": "",
            "performance_standby": false,
            "performance_standby_last_remote_wal": 0,
        })),
        ("GET", "sys/health" | "sys/seal-status") => {
            let is_sealed = !is_ready.await;
            match path.starts_with("sys/health") {
                true => render::with_status(health_status(head, is_sealed)?, health(is_sealed)),
                false => seal_status(is_sealed),
            }
        }
        _ => return Err(unsupported("this request")),
    })
}

fn health(is_sealed: bool) -> Response {
    render::json(&json!({
        "initialized": true,
        "sealed": is_sealed,
        "standby": false,
        "performance_standby": false,
        "replication_performance_mode": "disabled",
        "replication_dr_mode": "disabled",
        "replication_primary_canary_age_ms": 0,
        "server_time_utc": UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
        "version": VERSION,
        "enterprise": false,
        "cluster_name": "kedge",
        "cluster_id": "",
        "echo_duration_ms": 0,
        "clock_skew_ms": 0,
    }))
}

fn seal_status(is_sealed: bool) -> Response {
    render::json(&json!({
        "type": "shamir",
        "initialized": true,
        "sealed": is_sealed,
        "t": 1,
        "n": 1,
        "progress": 0,
        "nonce": "",
        "version": VERSION,
        "build_date": "",
        "migration": false,
        "cluster_name": "kedge",
        "cluster_id": "",
        "recovery_seal": false,
        "storage_type": "kedge",
    }))
}

/// For any path that is in no mount.
pub(super) fn of_mounts(mounts: &Mounts, method: &str, path: &str, fields: Fields) -> Answer {
    let under = |start| mounts.find(path.strip_prefix(start)?);
    match (
        method,
        under("sys/internal/ui/mounts/"),
        under("sys/mounts/"),
    ) {
        ("GET", Some((mount, _)), _) | ("GET", _, Some((mount, ""))) => {
            Ok(answer::data_twice(&describe(mount)))
        }
        ("GET", ..) if path.trim_end_matches('/') == "sys/mounts" => {
            let all = mounts
                .all()
                .iter()
                .map(|it| (it.path.clone(), describe(it)));
            Ok(answer::data_twice(&Map::from_iter(all).into()))
        }
        // A program may make sure of its mount when it starts.
        ("POST", _, Some((mount, ""))) if wanted_engine(fields)? == Some(mount.engine) => {
            Ok(answer::done())
        }
        // The nodes don't tell a client its rights, and a guess could be wrong.
        _ if path.starts_with("sys/capabilities") => Err(unsupported(
            "asking for rights; make the request, or let an admin ask with `kedge app can`",
        )),
        _ => {
            let paths = Vec::from_iter(mounts.all().iter().map(|it| &it.path[..])).join(" and ");
            Err(unsupported(&format!(
                "this request; it has the mounts {paths}, which only the option --mount of `kedge agent` or `kedge vault open` changes"
            )))
        }
    }
}

fn wanted_engine(mut fields: Fields) -> Result<Option<Engine>, Failure> {
    let version = fields.inner("options")?.number("version")?;
    Ok(match (fields.text("type")?.as_deref(), version) {
        (Some("kv-v2"), _) | (Some("kv"), Some(2)) => Some(Engine::Kv2),
        (Some("kv" | "kv-v1" | "generic"), _) => Some(Engine::Kv1),
        (Some("transit"), _) => Some(Engine::Transit),
        _ => None,
    })
}

fn describe(mount: &Mount) -> Value {
    let (name, options) = match mount.engine {
        Engine::Kv1 => ("kv", json!({"version": "1"})),
        Engine::Kv2 => ("kv", json!({"version": "2"})),
        Engine::Transit => ("transit", json!({})),
    };
    json!({
        "path": mount.path,
        "type": name,
        "options": options,
        "description": "",
        "accessor": "",
        "uuid": "",
        "config": {"default_lease_ttl": 0, "max_lease_ttl": 0, "force_no_cache": false},
        "local": false,
        "seal_wrap": false,
        "external_entropy_access": false,
        "plugin_version": "",
        "running_plugin_version": "",
        "running_sha256": "",
        "deprecation_status": "supported",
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
