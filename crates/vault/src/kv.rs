//! Reads of the KV engines. Version 1 has the same secrets as version 2, and shows only their newest values.

use std::collections::BTreeMap;

use hyper::StatusCode;
use kedge_api::{Response, render};
use kedge_client::{Page, patiently};
use kedge_core::{
    limits,
    query::{self, Found, History, Kept, Values},
    revise::{COPIES_FOLDER, KEPT_BY_PUT, KEPT_BY_REVISE},
};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    Fields, Source,
    answer::{self, Answer, Failure, findable, missing, time, unsupported},
    document::{self, Document},
    labels,
    listing::Listing,
    query::Query,
    source::{self, find},
};

/// What Vault advises if a secret has no `ttl`: 32 days.
const USUAL_REFRESH_S: u64 = 768 * 60 * 60;

pub(crate) async fn read_1(source: &impl Source, query: &Query, name: &str) -> Answer {
    match query.lists {
        true => list(source, name, false).await,
        false => value(source, findable(name)?).await,
    }
}

pub(crate) async fn read_2(
    source: &impl Source,
    mut query: Query,
    (folder, path): (&str, &str),
) -> Answer {
    let (version, depth) = (query.number("version")?, query.number("depth")?);
    let (section, rest) = path.split_once('/').unwrap_or((path, ""));
    let name = &match section {
        // As in Vault, this one read passes over a last slash.
        "metadata" => format!("{folder}{}", rest.trim_end_matches('/')),
        _ => format!("{folder}{rest}"),
    };
    match (section, query.lists) {
        ("metadata", true) => list(source, name, true).await,
        ("metadata", false) => metadata(source, findable(name)?).await,
        ("config", false) if rest.is_empty() => config(source).await,
        ("data", false) => data(source, findable(name)?, version, &query.rest()).await,
        ("subkeys", false) => subkeys(source, findable(name)?, version, depth).await,
        _ => Err(unknown()),
    }
}

pub fn unknown() -> Failure {
    unsupported("this request; use KV v2's paths, secret/data/NAME and secret/metadata/NAME")
}

/// A misspelt `version` is among the `ignored`.
async fn data(
    source: &impl Source,
    name: &str,
    version: Option<u64>,
    ignored: &[String],
) -> Answer {
    #[derive(Serialize)]
    struct Read {
        data: Option<Document>,
        metadata: Value,
    }
    let (data, metadata) = revision(source, name, version).await?;
    Ok(found(
        data.is_some(),
        answer::warned(&Read { data, metadata }, ignored),
    ))
}

/// The document's shape without its values, down to `depth`.
async fn subkeys(
    source: &impl Source,
    name: &str,
    version: Option<u64>,
    depth: Option<u64>,
) -> Answer {
    let (data, metadata) = revision(source, name, version).await?;
    let subkeys = data.map(|data| document::shape(&data, depth.unwrap_or(u64::MAX)));
    let is_live = subkeys.is_some();
    Ok(found(
        is_live,
        answer::data(&json!({"subkeys": subkeys, "metadata": metadata})),
    ))
}

/// The document, unless it is deleted or destroyed, and its metadata.
async fn revision(
    source: &impl Source,
    name: &str,
    number: Option<u64>,
) -> Result<(Option<Document>, Value), Failure> {
    let values = number.map_or(Values::Newest, Values::Number);
    let history = source.values(name, values).await?.ok_or_else(missing)?;
    let is_meant = |it: &&Kept| number.is_none_or(|number| number == it.number);
    let revision = history.revisions.iter().rfind(is_meant);
    let revision = revision.ok_or_else(missing)?;
    let document = revision.value.as_deref().map(document::from_value);
    Ok((document, describe(revision, &history)))
}

pub fn describe(revision: &Kept, history: &History) -> Value {
    let mut described = of_revision(revision);
    described["version"] = revision.number.into();
    described["custom_metadata"] = labels::without_note(history);
    described
}

/// Clients tell a deleted secret from a missing one by the metadata in its 404.
pub fn found(is_live: bool, answer: Response) -> Response {
    match is_live {
        true => answer,
        false => render::with_status(StatusCode::NOT_FOUND, answer),
    }
}

async fn metadata(source: &impl Source, name: &str) -> Answer {
    let history = source::history(source, name, Values::None).await?;
    let history = history.ok_or_else(missing)?;
    let revisions = history.revisions.iter();
    let versions: BTreeMap<_, _> = revisions.map(|it| (it.number, of_revision(it))).collect();
    let has_dropped = versions.keys().next() > Some(&1);
    let usual = match history.kept {
        // Before format 7 the number shows only once a version has been dropped.
        0 if has_dropped => (versions.len() as u32).max(KEPT_BY_PUT),
        // Vault's 0 stands for its own default.
        KEPT_BY_REVISE if !has_dropped => 0,
        kept => kept,
    };
    Ok(answer::data(&json!({
        "cas_required": history.settings.is_some_and(|it| it.must_follow),
        "created_time": time(history.created_s),
        "current_version": versions.keys().last().unwrap_or(&0),
        "custom_metadata": labels::without_note(&history),
        "delete_version_after": "0s",
        "max_versions": history.settings.map_or(usual, |it| it.keep),
        // Vault gives 0 until it has dropped a version.
        "oldest_version": versions.keys().next().filter(|it| **it > 1).unwrap_or(&0),
        "updated_time": time(history.updated_s),
        "versions": versions,
    })))
}

async fn config(source: &impl Source) -> Answer {
    let settings = find!(source, query::Query::Settings, Found::Settings).unwrap_or_default();
    Ok(answer::data(&json!({
        "cas_required": settings.must_follow,
        "delete_version_after": "0s",
        "max_versions": settings.keep,
    })))
}

/// One level of names, with a `/` after each folder. KV version 2 has the deleted secrets too.
async fn list(source: &impl Source, folder: &str, has_deleted: bool) -> Answer {
    let prefix = match folder.trim_end_matches('/') {
        "" => String::new(),
        folder => format!("{folder}/"),
    };
    let (mut keys, mut after) = (Listing::default(), None::<String>);
    loop {
        let from = after.as_deref();
        let ask = || async {
            let (prefix, after) = (prefix.clone(), from.map(Into::into));
            match has_deleted {
                true => Ok(find!(
                    source,
                    query::Query::Names { prefix, after },
                    Found::Names
                )),
                false => source.list(&prefix, from).await,
            }
        };
        let Page { secrets, next, .. } = match from {
            None => ask().await?,
            Some(_) => patiently(ask).await?,
        };
        for secret in &secrets {
            let rest = secret.name.strip_prefix(&prefix).unwrap_or_default();
            let key = rest.split_inclusive('/').next().unwrap_or_default();
            if keys.last() != Some(key) {
                keys.push(key);
            }
        }
        let Some(next) = next else {
            return keys.answer(prefix.is_empty().then_some(COPIES_FOLDER));
        };
        keys.keep(source)?;
        // Skips the rest of a folder, however much it holds.
        let folder = keys.last().filter(|last| last.ends_with('/'));
        let past = folder.map(|folder| format!("{prefix}{folder}{}", char::MAX));
        let past = past.filter(|past| past.len() <= limits::MAX_NAME_BYTES);
        after = past.max(Some(next));
    }
}

fn of_revision(revision: &Kept) -> Value {
    json!({
        "created_time": time(revision.created_s),
        "deletion_time": revision.deleted_s.map(time).unwrap_or_default(),
        "destroyed": revision.is_destroyed,
    })
}

/// A field `ttl`, or else `lease`, ends nothing. It only tells readers when to look again.
async fn value(source: &impl Source, name: &str) -> Answer {
    let document = document::from_value(&source.get(name).await?);
    let field = ["ttl", "lease"]
        .into_iter()
        .find(|it| document.contains_key(*it));
    let seconds = |field| Fields::from(document.clone()).seconds(field).ok();
    let ttl = field.and_then(seconds).map(Option::unwrap_or_default);
    Ok(answer::lasting(&document, ttl.unwrap_or(USUAL_REFRESH_S)))
}
