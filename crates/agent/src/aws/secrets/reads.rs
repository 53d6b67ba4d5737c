//! Reading and describing one secret.

use kedge_client::Values;
use serde_json::{Map, Value, json};

use super::{
    names::SecretId,
    secret::{CURRENT, Secret, TAGS, Version},
    store::{self, no_secret},
};
use crate::aws::{
    call::Call,
    failure::Answer,
    input::{Input, base64},
};

pub(super) async fn get(call: &Call<'_>, mut input: Input) -> Answer {
    let version = input.text("VersionId", 32..=64).optional()?;
    let stage = input.text("VersionStage", 1..=256).optional()?;
    value(
        call,
        &store::named(call, input)?,
        version.as_deref(),
        stage.as_deref(),
    )
    .await
}

/// Of the version that has both, or else the current one.
pub(super) async fn value(
    call: &Call<'_>,
    id: &SecretId,
    version: Option<&str>,
    stage: Option<&str>,
) -> Answer {
    let stage = stage.or(version.is_none().then_some(CURRENT));
    let is_meant = |it: &Version| {
        version.is_none_or(|id| it.id == id) && stage.is_none_or(|stage| it.has(stage))
    };
    // No other value is read on a guess, since the audit trail would record it.
    let first = match (version, stage) {
        (None, Some(CURRENT)) => Values::Newest,
        _ => Values::None,
    };
    let (version, value) = store::value(call, id, first, is_meant).await?;
    let mut answer = id.describe(of_version(&version));
    match str::from_utf8(&value).ok().filter(|_| !version.is_binary) {
        Some(text) => answer["SecretString"] = text.into(),
        None => answer["SecretBinary"] = base64(value),
    }
    Ok(answer)
}

pub(super) async fn describe(call: &Call<'_>, input: Input) -> Answer {
    let id = store::named(call, input)?;
    let secret = store::read(call, &id).await?.ok_or_else(no_secret)?;
    Ok(of_secret(&id, &secret, "VersionIdsToStages"))
}

pub(super) fn of_secret(id: &SecretId, secret: &Secret, stages_field: &str) -> Value {
    let staged = secret.versions().filter(|it| !it.stages.is_empty());
    let stages = Map::from_iter(staged.map(|it| (it.id.clone(), json!(it.stages))));
    let tags = Vec::from_iter(secret.labels.tags.iter().map(|it| TAGS.describe(it)));
    id.describe(json!({
        "Description": Some(&secret.note.description).filter(|it| !it.is_empty()),
        "CreatedDate": secret.history.created_s,
        "LastChangedDate": secret.history.updated_s,
        "DeletedDate": secret.deleted_s(),
        "Tags": Some(tags).filter(|it| !it.is_empty()),
        stages_field: Some(stages).filter(|it| !it.is_empty()),
    }))
}

pub(super) fn of_version(version: &Version) -> Value {
    json!({
        "VersionId": version.id,
        "VersionStages": Some(&version.stages).filter(|it| !it.is_empty()),
        "CreatedDate": version.created_s,
    })
}
