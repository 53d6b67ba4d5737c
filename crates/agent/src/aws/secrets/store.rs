//! Reading and changing the secret that a request names.

use std::sync::Mutex;

use bytes::Bytes;
use kedge_client::{Action, Code, Condition, History, Kept, Revise, Values, Write, Written};

use super::{
    names::SecretId,
    secret::{Secret, Version},
};
use crate::{
    aws::{call::Call, failure::Failure, input::Input, once},
    doubts::Subject,
    editing::{self, PATCH_ATTEMPTS},
    guesses::AfterPut,
};

/// Only a read tells which versions have been dropped, and each that stays listed makes the labels longer.
const PUTS_FOR_A_READ: usize = 10;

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
    editing::edit(call.backend, &id.stored, read, |it| {
        decide(it.map(Secret::of))
    })
    .await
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
///
/// A write that `only_adds_current` needs no read after another such.
pub(super) async fn edit_or_begin<T>(
    call: &Call<'_>,
    id: &SecretId,
    (values, only_adds_current): (Values, bool),
    decide: impl Fn(Option<Secret>, Option<Secret>) -> Result<(Option<Action>, T), Failure>,
) -> Result<T, Failure> {
    let (backend, name) = (call.backend, &id.stored[..]);
    let mut turn = editing::begin(backend, name).await?;
    let note = |next: Option<History>, written: Option<Written>, puts_since_read| {
        if let Some((history, written)) = next.zip(written).filter(|_| only_adds_current) {
            let before = history.version;
            let after = AfterPut {
                history,
                puts_since_read,
            };
            (backend.guesses.versions).note(name, before, written.version, after);
        }
    };
    if let Some((version, mut last)) = backend.guesses.versions.take(name)
        && only_adds_current
        && last.puts_since_read < PUTS_FOR_A_READ
    {
        last.history.version = version;
        // Only a write is checked by the cluster, so no other answer rests on what is remembered.
        let decided = decide(Some(Secret::as_written(last.history.clone())), None);
        if let Ok((Some(action), answer)) = decided {
            let next = relabelled(last.history, &action);
            let write = Write::new(name, action, Condition::Always);
            match turn.share(backend.write(write).await) {
                Err(it)
                    if matches!(
                        it.code,
                        Code::VersionMismatch | Code::QuotaExceeded | Code::TooLarge
                    ) => {}
                written => {
                    note(next, Some(written?), last.puts_since_read + 1);
                    return Ok(answer);
                }
            }
        }
    }
    let (client, start) = (&backend.client, Mutex::new(None));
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
    let decide = |found: Option<History>| {
        let start = start.lock().expect("no holder panics").take();
        let before = found
            .clone()
            .filter(|_| only_adds_current && start.is_none());
        let (action, answer) = decide(found.map(Secret::of), start)?;
        let next = (before.zip(action.as_ref())).and_then(|(it, action)| relabelled(it, action));
        Ok::<_, Failure>((action, (answer, next)))
    };
    let edited = editing::edit_in(&mut turn, (backend, name), None, read, decide);
    let ((answer, next), written) = edited.await?;
    note(next, written, 1);
    Ok(answer)
}

fn relabelled(history: History, action: &Action) -> Option<History> {
    let Action::Revise(Revise::Amend(amendment)) = action else {
        return None;
    };
    let labels = amendment.labels.clone();
    Some(History { labels, ..history })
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
