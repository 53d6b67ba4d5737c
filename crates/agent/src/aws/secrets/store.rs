//! Reading and changing the secret that a request names.

use bytes::Bytes;
use kedge_client::{Action, History, Kept, Values};

use super::{
    names::SecretId,
    secret::{Secret, Version},
};
use crate::{
    aws::{call::Call, failure::Failure, input::Input},
    editing::{self, PATCH_ATTEMPTS},
};

/// The `SecretId` that is all that is left of the input.
pub(super) fn named(call: &Call<'_>, mut input: Input) -> Result<SecretId, Failure> {
    let text = input.text("SecretId", 1..=2048).required()?;
    input.finish()?;
    Ok(SecretId::parse(&text, &call.scope))
}

/// With no value.
pub(super) async fn read(call: &Call<'_>, id: &SecretId) -> Result<Option<Secret>, Failure> {
    Ok(call
        .backend
        .history(&id.stored, Values::None)
        .await?
        .map(Secret::of))
}

/// A version and its value, both as of one moment. The current one takes one read.
pub(super) async fn value(
    call: &Call<'_>,
    id: &SecretId,
    mut values: Values,
    is_meant: impl Fn(&Version) -> bool,
) -> Result<(Version, Bytes), Failure> {
    for _ in 0..PATCH_ATTEMPTS {
        let secret = live(
            call.backend
                .history(&id.stored, values)
                .await?
                .map(Secret::of),
        )?;
        let version = secret
            .versions()
            .find(|it| is_meant(it))
            .ok_or_else(no_version)?;
        match secret.value(version) {
            Some(value) => return Ok((version.clone(), value)),
            None => values = Values::Number(version.number),
        }
    }
    Err(editing::contended().into())
}

pub(super) async fn edit<T>(
    call: &Call<'_>,
    id: &SecretId,
    values: Values,
    decide: impl Fn(Option<Secret>) -> Result<(Option<Action>, T), Failure>,
) -> Result<T, Failure> {
    call.needs_format_5("changing secrets through AWS's protocol")
        .await?;
    let read = || call.backend.client.history(&id.stored, values);
    editing::edit(call.backend, &id.stored, read, |it| {
        decide(it.map(Secret::of))
    })
    .await
}

/// The history from which a new secret starts. It numbers its versions after those of a deleted one that its app still keeps.
pub(super) async fn blank(call: &Call<'_>, id: &SecretId) -> Result<History, Failure> {
    let kept = call.backend.client.history(&id.stored, Values::Writers);
    let History {
        version, revisions, ..
    } = kept.await?.unwrap_or_default();
    let newest = revisions.last().map(|it| Kept {
        number: it.number,
        is_destroyed: true,
        ..Kept::default()
    });
    Ok(History {
        version,
        revisions: Vec::from_iter(newest),
        ..History::default()
    })
}

/// It exists, and is not deleted.
pub(super) fn live(secret: Option<Secret>) -> Result<Secret, Failure> {
    let secret = secret.ok_or_else(no_secret)?;
    let why = "this secret is marked for deletion; use RestoreSecret, or ForceDeleteWithoutRecovery to free its name";
    match secret.deleted_s() {
        Some(_) => Err(Failure::new("InvalidRequestException", why)),
        None => Ok(secret),
    }
}

/// Scripts around AWS's command look for these words.
pub(super) fn no_secret() -> Failure {
    Failure::new(
        "ResourceNotFoundException",
        "Secrets Manager can't find the specified secret.",
    )
}

pub(super) fn no_version() -> Failure {
    Failure::new(
        "ResourceNotFoundException",
        "this secret has no such version, or no longer keeps it",
    )
}

pub(super) fn bad_parameter(why: &str) -> Failure {
    Failure::new("InvalidParameterException", why)
}
