//! What KMS keeps in the labels under a key's name: a key's description and tags, or an alias's target.

use bytes::Bytes;
use kedge_client::{Action, Client, Error, History};
use kedge_core::query::{Found, Query};
use serde::{Deserialize, Serialize};

use crate::{
    aws::{call::Call, failure::Failure, once, tags::Form},
    doubts::Subject,
    editing,
    labels::Labels,
};

pub(super) const TAGS: Form = Form {
    key: "TagKey",
    value: "TagValue",
    excess: "LimitExceededException",
};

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
        alias.ok_or_else(no_alias)
    }
}

fn no_alias() -> Failure {
    Failure::new("NotFoundException", "no alias has this name")
}

/// The name of the key that this alias pointed to a moment ago.
pub(super) async fn recent_target(call: &Call<'_>, alias: &str) -> Result<String, Failure> {
    let target = |client: Client, name: String| async move {
        let alias = Alias::of(&fetch(&client, &name).await?.unwrap_or_default());
        Ok(alias.ok().map(|it| it.target))
    };
    (call.backend.recent_target(alias, target).await?).ok_or_else(no_alias)
}

/// Empty if the name is free.
pub(super) async fn read(call: &Call<'_>, name: &str) -> Result<History, Failure> {
    Ok(fetch(&call.backend.client, name).await?.unwrap_or_default())
}

/// `decide` gives the new labels.
pub(super) async fn edit(
    call: &Call<'_>,
    name: &str,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<(), Failure> {
    let read = || fetch(&call.backend.client, name);
    editing::edit(call.backend, name, read, |it| {
        Ok((labelling(it, &decide)?, ()))
    })
    .await
}

/// For an edit that `decide` refuses once it `is_done`.
pub(super) async fn edit_once(
    call: &Call<'_>,
    name: &str,
    is_done: impl Fn(&History) -> bool,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<(), Failure> {
    let (subject, read) = (Subject::Key(name.into()), || {
        fetch(&call.backend.client, name)
    });
    once::edit(call, subject, read, is_done, |it| labelling(it, &decide)).await
}

fn labelling(
    history: Option<History>,
    decide: impl Fn(&History) -> Result<Bytes, Failure>,
) -> Result<Option<Action>, Failure> {
    let history = history.unwrap_or_default();
    Ok(Some(Action::LabelKey {
        labels: decide(&history)?,
        unchanged_since: history.version,
        creates: None,
    }))
}

async fn fetch(client: &Client, name: &str) -> Result<Option<History>, Error> {
    match client.query(Query::KeyLabels(name.into())).await? {
        Found::History(history) => Ok(history),
        _ => unreachable!("the client matches answers to queries"),
    }
}
