//! What KMS keeps in the labels under a key's name: a key's description and tags, or an alias's target.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use kedge_client::{Action, Client, Code, Condition, Error, History, Write};
use kedge_core::query::{Found, Query};
use serde::{Deserialize, Serialize};

use crate::{
    aws::{call::Call, failure::Failure, tags::Form},
    editing,
    labels::Labels,
};

pub(super) const TAGS: Form = Form {
    key: "TagKey",
    value: "TagValue",
    excess: "LimitExceededException",
};
pub(super) const NEED_LABELS: &str = "aliases, descriptions, tags or HMAC, RSA and P-384 keys";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeyNote {
    pub description: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Alias {
    /// The key's name.
    pub target: String,
    pub created_s: u64,
    pub updated_s: u64,
}

impl Alias {
    pub fn of(history: &History) -> Result<Self, Failure> {
        let alias: Option<Self> = Labels::of(history).note();
        alias.ok_or_else(|| Failure::new("NotFoundException", "no alias has this name"))
    }
}

/// Empty if the name is free, or if the cluster can't have labels yet.
pub(super) async fn read(call: &Call<'_>, name: &str) -> Result<History, Failure> {
    match are_possible(call).await? {
        true => Ok(fetch(&call.backend.client, name).await?.unwrap_or_default()),
        false => Ok(History::default()),
    }
}

pub(super) async fn are_possible(call: &Call<'_>) -> Result<bool, Failure> {
    match call.needs_format_5(NEED_LABELS).await {
        Err(Failure::Unsupported(_)) => Ok(false),
        result => result.map(|()| true),
    }
}

/// `decide` gives the new labels.
pub(super) async fn edit(
    call: &Call<'_>,
    name: &str,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<(), Failure> {
    edit_under(call, name, None, decide).await
}

/// For an edit that `decide` refuses once it `is_done`. A retry then succeeds, if an earlier attempt got as far as its write.
pub(super) async fn edit_once(
    call: &Call<'_>,
    name: &str,
    is_done: impl Fn(&History) -> bool,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<(), Failure> {
    let idempotency_key = Some(format!("aws-{:x}", call.identity()));
    let was_done = AtomicBool::new(false);
    let edited = edit_under(call, name, idempotency_key.clone(), |history| {
        was_done.store(is_done(history), Relaxed);
        decide(history)
    });
    let edited = edited.await;
    if !(was_done.into_inner() && call.may_be_a_retry()) {
        return edited;
    }
    // No name has that version, so it only shows whether the key has been used.
    let test = Action::LabelKey {
        labels: Bytes::new(),
        unchanged_since: u64::MAX,
        creates: None,
    };
    let test = Write {
        idempotency_key,
        ..Write::new(name, test, Condition::Always)
    };
    match call.backend.write(test).await {
        Err(error) if error.code == Code::IdempotencyKeyReused => Ok(()),
        Err(error) if error.code != Code::VersionMismatch => Err(error.into()),
        _ => edited,
    }
}

async fn edit_under(
    call: &Call<'_>,
    name: &str,
    idempotency_key: Option<String>,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<(), Failure> {
    call.needs_format_5(NEED_LABELS).await?;
    let read = || fetch(&call.backend.client, name);
    editing::edit_under(call.backend, name, idempotency_key, read, |history| {
        let history = history.unwrap_or_default();
        let action = Action::LabelKey {
            labels: decide(&history)?,
            unchanged_since: history.version,
            creates: None,
        };
        Ok((Some(action), ()))
    })
    .await
}

async fn fetch(client: &Client, name: &str) -> Result<Option<History>, Error> {
    match client.query(Query::KeyLabels(name.into())).await? {
        Found::History(history) => Ok(history),
        _ => unreachable!("the client matches answers to queries"),
    }
}
