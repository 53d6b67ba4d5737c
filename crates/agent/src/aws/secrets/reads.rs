//! Reading and describing one secret.

use futures_util::future::{join_all, try_join_all};
use kedge_client::{Code, Error, History, Named, Selection, Values};
use serde_json::{Map, Value, json};

use super::{
    names::SecretId,
    secret::{CURRENT, Secret, TAGS, Version},
    store::{self, no_secret},
};
use crate::{
    aws::{
        call::Call,
        failure::{Answer, Failure},
        input::{Input, base64},
    },
    editing::{self, PATCH_ATTEMPTS},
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
async fn value(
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
    Ok(with_value(id, &version, &value))
}

/// The values come from one read, so none shows a part of a write of several secrets. Their histories only describe them.
pub(super) async fn current_values(
    call: &Call<'_>,
    ids: &[&SecretId],
) -> Result<Vec<Answer>, Failure> {
    let client = &call.backend.client;
    let read = async |names: Vec<&String>| match names.is_empty() {
        true => Ok(Vec::new()),
        false => (client.read(Selection::names(names)).await).map(|it| it.secrets),
    };
    for _ in 0..PATCH_ATTEMPTS {
        let histories = (ids.iter()).map(|id| client.history(&id.stored, Values::Newest));
        let (histories, all) = tokio::join!(
            join_all(histories),
            read(ids.iter().map(|it| &it.stored).collect())
        );
        let mut names = Vec::new();
        for (id, history) in ids.iter().zip(&histories) {
            match history {
                Ok(_) => names.push(&id.stored),
                // No one secret is at fault, and the SDK retries only a request that fails whole.
                Err(it) if matches!(it.code, Code::Unavailable | Code::Overloaded) => {
                    return Err(it.clone().into());
                }
                Err(_) => {}
            }
        }
        let read = match all {
            // One name that is forbidden, or whose value is lost, fails that whole read.
            Err(_) if names.len() < ids.len() => read(names).await?,
            all => all?,
        };
        let described = ids.iter().zip(histories).map(|(id, history)| {
            describe_current(
                call,
                id,
                history,
                read.iter().find(|it| it.name == id.stored),
            )
        });
        let described = try_join_all(Vec::from_iter(described)).await?;
        if let Some(answers) = described.into_iter().collect() {
            return Ok(answers);
        }
    }
    Err(editing::contended().into())
}

/// `None` if the history has gone on so far that it no longer names this value's version.
async fn describe_current(
    call: &Call<'_>,
    id: &SecretId,
    earlier: Result<Option<History>, Error>,
    current: Option<&Named>,
) -> Result<Option<Answer>, Failure> {
    let (secret, current) = match (earlier.map(|it| it.map(Secret::of)), current) {
        (Err(error), _) => return Ok(Some(Err(error.into()))),
        (Ok(secret), None) => return Ok(Some(store::live(secret).and(Err(store::no_version())))),
        (Ok(secret), Some(current)) => (secret, current),
    };
    let find = |secret: Option<Secret>| secret?.once_current(current.version);
    let version = match find(secret) {
        None => find(store::read(call, id).await?),
        found => found,
    };
    Ok(version.map(|it| Ok(with_value(id, &it, &current.value))))
}

fn with_value(id: &SecretId, version: &Version, value: &[u8]) -> Value {
    let mut answer = id.describe(of_version(version));
    match str::from_utf8(value).ok().filter(|_| !version.is_binary) {
        Some(text) => answer["SecretString"] = text.into(),
        None => answer["SecretBinary"] = base64(value),
    }
    answer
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
