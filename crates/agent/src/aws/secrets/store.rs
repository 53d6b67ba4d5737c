//! Reading and changing the secret that a request names.

use std::sync::Mutex;

use bytes::Bytes;
use kedge_client::{Action, Error, History, Kept, Values};

use super::{
    names::SecretId,
    secret::{Secret, Version},
};
use crate::{
    aws::{call::Call, failure::Failure, input::Input, once},
    doubts::Subject,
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
    let read = || call.backend.client.history(&id.stored, values);
    edit_by(call, id, read, decide).await
}

/// Like [`edit`], for a change that `decide` refuses once it `is_done`.
pub(super) async fn edit_once(
    call: &Call<'_>,
    id: &SecretId,
    is_done: impl Fn(Secret) -> bool,
    decide: impl Fn(Option<Secret>) -> Result<Option<Action>, Failure>,
) -> Result<(), Failure> {
    let read = || call.backend.client.history(&id.stored, Values::None);
    let is_done = |it: &History| is_done(Secret::of(it.clone()));
    let subject = Subject::Secret(id.stored.clone());
    once::edit(call, subject, read, is_done, |it| {
        decide(it.map(Secret::of))
    })
    .await
}

/// Like [`edit`], for a write that may bring the first value. If the secret has had none, `decide` also gets the history from
/// which to start, which numbers its versions after those of a deleted secret that the app still keeps.
pub(super) async fn edit_or_begin<T>(
    call: &Call<'_>,
    id: &SecretId,
    values: Values,
    decide: impl Fn(Option<Secret>, Option<Secret>) -> Result<(Option<Action>, T), Failure>,
) -> Result<T, Failure> {
    let (client, start) = (&call.backend.client, Mutex::new(None));
    let read = || async {
        for _ in 0..PATCH_ATTEMPTS {
            let found = client.history(&id.stored, values).await?;
            if found.as_ref().is_some_and(|it| !it.revisions.is_empty()) {
                return Ok(found);
            }
            let kept = client.history(&id.stored, Values::Writers).await?;
            let version = |history: &Option<History>| history.as_ref().map(|it| it.version);
            let is_of_one_moment = version(&found) == version(&kept)
                || (found.is_none() && client.history(&id.stored, values).await?.is_none());
            if is_of_one_moment {
                let blank = blank(found.clone(), kept.unwrap_or_default());
                *start.lock().expect("no holder panics") = Some(Secret::of(blank));
                return Ok(found);
            }
        }
        Err(editing::contended())
    };
    let take_start = || start.lock().expect("no holder panics").take();
    edit_by(call, id, read, |it| decide(it, take_start())).await
}

async fn edit_by<T, F: Future<Output = Result<Option<History>, Error>>>(
    call: &Call<'_>,
    id: &SecretId,
    read: impl Fn() -> F,
    decide: impl Fn(Option<Secret>) -> Result<(Option<Action>, T), Failure>,
) -> Result<T, Failure> {
    editing::edit(call.backend, &id.stored, read, |it| {
        decide(it.map(Secret::of))
    })
    .await
}

fn blank(found: Option<History>, kept: History) -> History {
    let newest = kept.revisions.last().map(|it| Kept {
        number: it.number,
        is_destroyed: true,
        ..Kept::default()
    });
    History {
        version: kept.version,
        revisions: Vec::from_iter(newest),
        ..found.unwrap_or_default()
    }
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
