//! `secret/metadata/NAME` and `secret/config`: a secret's history, its settings and labels, and listings.

use std::collections::BTreeMap;

use bytes::Bytes;
use kedge_client::{Action, Code, patiently};
use kedge_core::{
    limits,
    query::{History, Kept, Values},
    revise::{COPIES_FOLDER, KEPT_BY_PUT, KEPT_BY_REVISE, Revise, SettingsChange},
};
use serde_json::{Value, json};

use super::{
    answer::{self, Answer, Failure, invalid, is_no_time, missing, time, unsupported},
    fields::Fields,
};
use crate::backend::Backend;
use crate::document::Document;
use crate::editing::{PATCH_ATTEMPTS, contended, edit, give_way};
use crate::labels::{self, Labels, Tags};

/// Vault's limits on custom metadata.
const MAX_LABELS: usize = 64;
const MAX_LABEL_NAME_BYTES: usize = 128;
const MAX_LABEL_BYTES: usize = 512;

pub(super) async fn read(backend: &Backend, name: &str) -> Answer {
    let history = backend.client.history(name, Values::None).await?;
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

pub(super) async fn write(backend: &Backend, name: &str, mut fields: Fields) -> Answer {
    let labels = given_labels(&mut fields)?
        .map(|given| merge(Tags::new(), &given.unwrap_or_default()))
        .transpose()?;
    let change = settings(fields)?;
    if labels.is_none() && change == SettingsChange::default() {
        return Ok(answer::done());
    }
    let backend = &backend.known_by(&("metadata", change, &labels));
    // Only labels need a read first.
    let mut turn = match labels {
        Some(_) => Some(backend.turn_to_patch(name).await?),
        None => None,
    };
    for attempt in 1..=PATCH_ATTEMPTS {
        let history = match &mut turn {
            Some(turn) => turn.share(backend.client.history(name, Values::None).await)?,
            None => None,
        };
        let configure = Revise::Configure {
            change,
            labels: (labels.clone())
                .map(|it| retagged(history.as_ref().unwrap_or(&History::default()), it)),
            // The labels also hold what other writes keep there. A secret that is written without pause must get
            // them too, so the last attempt has no condition, unless that could undo a change to AWS's versions.
            unchanged_since: history
                .filter(|it| attempt < PATCH_ATTEMPTS || Labels::of(it).has_note())
                .map(|it| it.version),
        };
        match backend.revise(name, configure).await {
            Err(error) if error.code == Code::VersionMismatch => give_way(attempt).await,
            written => return Ok(written.map(|_| answer::done())?),
        }
    }
    Err(contended().into())
}

pub(super) async fn patch(backend: &Backend, name: &str, mut fields: Fields) -> Answer {
    let given = given_labels(&mut fields)?;
    let change = settings(fields)?;
    let read = || backend.client.history(name, Values::None);
    edit(backend, name, read, |history| {
        let history = history.ok_or_else(missing)?;
        let tags = match &given {
            None => None,
            Some(None) => Some(Tags::new()),
            Some(Some(given)) => Some(merge(Labels::of(&history).tags, given)?),
        };
        let configure = Revise::Configure {
            change,
            labels: tags.map(|it| retagged(&history, it)),
            unchanged_since: Some(history.version),
        };
        Ok((Some(Action::Revise(configure)), answer::done()))
    })
    .await
}

fn retagged(history: &History, tags: Tags) -> Bytes {
    let mut labels = Labels::of(history);
    labels.tags = tags;
    labels.replacing(history)
}

pub(super) async fn read_config(backend: &Backend) -> Answer {
    let settings = backend.client.settings().await?;
    Ok(answer::data(&json!({
        "cas_required": settings.must_follow,
        "delete_version_after": "0s",
        "max_versions": settings.keep,
    })))
}

pub(super) async fn write_config(backend: &Backend, fields: Fields) -> Answer {
    let configure = Revise::ConfigureApp(settings(fields)?);
    backend.revise("", configure).await?;
    Ok(answer::done())
}

/// One level of names, with a `/` after each folder. KV version 2 has the deleted secrets too.
pub(super) async fn list(backend: &Backend, folder: &str, has_deleted: bool) -> Answer {
    let prefix = match folder.trim_end_matches('/') {
        "" => String::new(),
        folder => format!("{folder}/"),
    };
    let (mut keys, mut after) = (Vec::<String>::new(), None::<String>);
    loop {
        let (client, from) = (&backend.client, after.as_deref());
        let ask = || async {
            match has_deleted {
                true => client
                    .names(&prefix, from)
                    .await
                    .map(|it| (it.secrets, it.next)),
                false => client
                    .list_page(&prefix, from, limits::MAX_PAGE)
                    .await
                    .map(|it| (it.secrets, it.next)),
            }
        };
        let (secrets, next) = match from {
            None => ask().await?,
            Some(_) => patiently(ask).await?,
        };
        for secret in &secrets {
            let rest = secret.name.strip_prefix(&prefix).unwrap_or_default();
            let key = rest.split_inclusive('/').next().unwrap_or_default();
            if keys.last().is_none_or(|last| last != key) {
                keys.push(key.into());
            }
        }
        let Some(next) = next else { break };
        // Skips the rest of a folder, however much it holds.
        let folder = keys.last().filter(|last| last.ends_with('/'));
        let past = folder.map(|folder| format!("{prefix}{folder}{}", char::MAX));
        let past = past.filter(|past| past.len() <= limits::MAX_NAME_BYTES);
        after = past.max(Some(next));
    }
    keys.retain(|key| !(prefix.is_empty() && key == COPIES_FOLDER));
    match keys.is_empty() {
        true => Err(missing()),
        false => Ok(answer::data(&json!({"keys": keys}))),
    }
}

pub(super) fn of_revision(revision: &Kept) -> Value {
    json!({
        "created_time": time(revision.created_s),
        "deletion_time": revision.deleted_s.map(time).unwrap_or_default(),
        "destroyed": revision.is_destroyed,
    })
}

/// `Some(None)` is `null`, which removes them all.
fn given_labels(fields: &mut Fields) -> Result<Option<Option<Document>>, Failure> {
    let is_given = fields.has("custom_metadata");
    Ok(is_given.then_some(fields.object("custom_metadata")?))
}

/// A misspelt setting is refused, since its author would otherwise count on it.
fn settings(mut fields: Fields) -> Result<SettingsChange, Failure> {
    let is_zero = |json: &str| json == "null" || is_no_time(json.trim_matches('"'));
    if (fields.take("delete_version_after")).is_some_and(|after| !is_zero(after.get())) {
        return Err(unsupported(
            "delete_version_after; give the secret a lifetime with `kedge put --ttl`",
        ));
    }
    let keep = fields.number("max_versions")?;
    let change = SettingsChange {
        keep: keep.map(|keep| keep.try_into().unwrap_or(u32::MAX)),
        must_follow: fields.flag("cas_required")?,
    };
    match fields.rest().first() {
        Some(field) => Err(unsupported(&format!("the setting {field:?}"))),
        None => Ok(change),
    }
}

/// `null` removes a label. Numbers and flags become text.
fn merge(mut labels: Tags, given: &Document) -> Result<Tags, Failure> {
    let refused = || {
        invalid(
            "custom_metadata has up to 64 names of 1 to 128 bytes, each with 1 to 512 bytes of printable text",
        )
    };
    for (name, value) in given {
        let text = match serde_json::from_str(value.get()).map_err(|_| refused())? {
            Value::Null => {
                labels.remove(name);
                continue;
            }
            Value::String(text) => text,
            Value::Bool(_) | Value::Number(_) => value.get().into(),
            _ => return Err(refused()),
        };
        let fits =
            |text: &str, most| (1..=most).contains(&text.len()) && !text.contains(char::is_control);
        if !fits(name, MAX_LABEL_NAME_BYTES) || !fits(&text, MAX_LABEL_BYTES) {
            return Err(refused());
        }
        labels.insert(name.clone(), text);
    }
    match labels.len() {
        ..=MAX_LABELS => Ok(labels),
        _ => Err(refused()),
    }
}
