//! `secret/metadata/NAME` and `secret/config`: changing settings and labels.

use bytes::Bytes;
use kedge_client::{Action, Code};
use kedge_core::{
    query::{History, Values},
    revise::{Revise, SettingsChange},
};
use kedge_vault::{
    Fields,
    answer::{self, Answer, Failure, invalid, is_no_time, missing, unsupported},
    document::Document,
    labels::{Labels, Tags},
};
use serde_json::Value;

use crate::{
    backend::Backend,
    editing::{PATCH_ATTEMPTS, contended, edit, give_way},
};

/// Vault's limits on custom metadata.
const MAX_LABELS: usize = 64;
const MAX_LABEL_NAME_BYTES: usize = 128;
const MAX_LABEL_BYTES: usize = 512;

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

pub(super) async fn write_config(backend: &Backend, fields: Fields) -> Answer {
    let configure = Revise::ConfigureApp(settings(fields)?);
    backend.revise("", configure).await?;
    Ok(answer::done())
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
