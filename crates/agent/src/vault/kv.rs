//! KV v2's operations on Kedge's secrets. Versions are Kedge's: they rise, but not one at a time.

use std::collections::BTreeMap;

use kedge_client::{Action, Code, Condition, Error, Secret, Which, Write};
use kedge_core::limits;
use kedge_front::api::Response;
use kedge_front::api::without_bom;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    Failure, data,
    document::{self, Document},
    invalid, trash,
};
use crate::backend::Backend;

/// Kedge keeps no times, and Vault's clients need one that parses.
const NO_TIME: &str = "1970-01-01T00:00:00Z";
/// How often a patch starts over because another write came between its read and its write.
const PATCH_ATTEMPTS: usize = 16;

#[derive(Deserialize)]
struct WriteBody {
    data: Document,
    options: Option<Options>,
}

#[derive(Deserialize)]
struct Options {
    cas: Option<Value>,
}

pub(super) async fn read(
    backend: &Backend,
    name: &str,
    version: Option<&str>,
) -> Result<Response, Failure> {
    #[derive(Serialize)]
    struct Read {
        data: Document,
        metadata: Value,
    }
    let which = match version.map(str::parse) {
        None | Some(Ok(0)) => Which::Current,
        Some(Ok(version)) => Which::Version(version),
        Some(Err(_)) => return Err(invalid("`version` is a whole number")),
    };
    let secret = backend.get(name, which).await?;
    Ok(data(&Read {
        data: document::from_value(&secret.value),
        metadata: version_metadata(secret.version),
    }))
}

pub(super) async fn write(backend: &Backend, name: &str, body: &[u8]) -> Result<Response, Failure> {
    let (document, condition) = parse_write(body)?;
    Ok(store(backend, name, &document, condition).await?)
}

pub(super) async fn patch(backend: &Backend, name: &str, body: &[u8]) -> Result<Response, Failure> {
    let (patch, condition) = parse_write(body)?;
    for _ in 0..PATCH_ATTEMPTS {
        let current = backend.client.get(name).await?;
        if !condition.holds(Some(current.version)) {
            return Err(Error::new(Code::VersionMismatch, "").into());
        }
        let merged = document::merge(document::from_value(&current.value), &patch);
        let merged = merged.ok_or_else(|| invalid("the patch is nested too deeply"))?;
        match store(backend, name, &merged, Condition::Version(current.version)).await {
            Err(error) if error.code == Code::VersionMismatch => {}
            stored => return Ok(stored?),
        }
    }
    let why = "other writes keep changing this secret; nothing was patched, so try again";
    Err(Error::new(Code::Overloaded, why).into())
}

pub(super) async fn metadata(backend: &Backend, name: &str) -> Result<Response, Failure> {
    let client = &backend.client;
    let (current, previous, deleted) = tokio::join!(
        client.get(name),
        client.get_version(name, Which::Previous),
        trash::deleted_versions(backend, name)
    );
    let version = |Secret { version, .. }| version;
    let current = found(current)?.map(version);
    let previous = found(previous)?.map(version);
    let previous = previous.filter(|&previous| Some(previous) < current);
    let deleted = deleted?.into_iter().map(|version| (version, NO_TIME));
    let live = previous
        .into_iter()
        .chain(current)
        .map(|version| (version, ""));
    let versions: BTreeMap<_, _> = deleted
        .chain(live)
        .map(|(version, deleted)| {
            let state =
                json!({"created_time": NO_TIME, "deletion_time": deleted, "destroyed": false});
            (version, state)
        })
        .collect();
    let newest = versions.keys().last();
    Ok(data(&json!({
        "cas_required": false,
        "created_time": NO_TIME,
        "current_version": newest.ok_or_else(|| Error::new(Code::NotFound, ""))?,
        "custom_metadata": null,
        "delete_version_after": "0s",
        "max_versions": 2,
        "oldest_version": versions.keys().next(),
        "updated_time": NO_TIME,
        "versions": versions,
    })))
}

/// One level of names, with a `/` after each folder.
pub(super) async fn list(backend: &Backend, folder: &str) -> Result<Response, Failure> {
    let prefix = match folder.trim_end_matches('/') {
        "" => String::new(),
        folder => format!("{folder}/"),
    };
    let (mut keys, mut after) = (Vec::<String>::new(), None::<String>);
    loop {
        let page = backend
            .client
            .list_page(&prefix, after.as_deref(), limits::MAX_PAGE);
        let page = page.await?;
        for secret in &page.secrets {
            let rest = secret.name.strip_prefix(&prefix).unwrap_or_default();
            let key = rest.split_inclusive('/').next().unwrap_or_default();
            if keys.last().is_none_or(|last| last != key) {
                keys.push(key.into());
            }
        }
        let Some(next) = page.next else { break };
        // Skips the rest of a folder, however much it holds.
        let folder = keys.last().filter(|last| last.ends_with('/'));
        let past = folder.map(|folder| format!("{prefix}{folder}{}", char::MAX));
        let past = past.filter(|past| past.len() <= limits::MAX_NAME_BYTES);
        after = past.max(Some(next));
    }
    keys.retain(|key| !(prefix.is_empty() && key == trash::FOLDER));
    match keys.is_empty() {
        true => Err(Error::new(Code::NotFound, "").into()),
        false => Ok(data(&json!({"keys": keys}))),
    }
}

/// The parser's own report may quote a secret.
fn parse_write(body: &[u8]) -> Result<(Document, Condition), Failure> {
    let malformed =
        |_| invalid(r#"the body must be JSON of the form {"data": {"FIELD": "VALUE"}}"#);
    let body: WriteBody = serde_json::from_slice(without_bom(body)).map_err(malformed)?;
    let cas = body.options.and_then(|options| options.cas);
    let condition = match cas.as_ref().map(number) {
        None => Condition::Always,
        Some(Some(0)) => Condition::Absent,
        Some(Some(version)) => Condition::Version(version),
        Some(None) => return Err(invalid("`cas` is a version, or 0 to create")),
    };
    Ok((body.data, condition))
}

/// The body of a delete, undelete or destroy. Vault's command sends the numbers as text.
pub(super) fn parse_versions(body: &[u8]) -> Result<Vec<u64>, Failure> {
    let body: Value = serde_json::from_slice(without_bom(body)).unwrap_or_default();
    let versions = body["versions"].as_array().filter(|list| !list.is_empty());
    versions
        .and_then(|versions| versions.iter().map(number).collect())
        .ok_or_else(|| invalid(r#"the body must be JSON of the form {"versions": [7]}"#))
}

fn number(value: &Value) -> Option<u64> {
    value.as_u64().or_else(|| value.as_str()?.parse().ok())
}

async fn store(
    backend: &Backend,
    name: &str,
    document: &Document,
    condition: Condition,
) -> Result<Response, Error> {
    let put = Action::put(document::to_value(document));
    let written = backend.write(Write::new(name, put, condition)).await?;
    Ok(data(&version_metadata(written.version)))
}

pub(super) fn found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.code == Code::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn version_metadata(version: u64) -> Value {
    json!({
        "created_time": NO_TIME,
        "custom_metadata": null,
        "deletion_time": "",
        "destroyed": false,
        "version": version,
    })
}
