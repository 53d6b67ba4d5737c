//! `secret/data/NAME`: writing and patching values.

use bytes::Bytes;
use kedge_api::Response;
use kedge_client::{Action, Code, Condition, Error, Write, Written};
use kedge_core::{
    query::{History, Kept, Values},
    revise::Revise,
    write::Outcome,
};
use kedge_vault::{
    Fields,
    answer::{self, Answer, Failure, invalid, mismatch, missing},
    document::{self, Document},
    kv::{describe, found},
};

use super::plain;
use crate::{
    backend::Backend,
    editing::{PATCH_ATTEMPTS, contended, give_way},
};

struct Put {
    document: Document,
    cas: Option<u64>,
    ignored: Vec<String>,
}

pub(super) async fn write(backend: &Backend, name: &str, fields: Fields) -> Answer {
    let Put {
        document,
        cas,
        ignored,
    } = Put::parse(fields)?;
    // Its repeat may add a `cas`, so the hash has that of a put without one.
    let backend = &backend.known_by(&("put", document::to_value(&document), None::<u64>));
    let write = |value, condition| store(backend, name, value, cas, condition);
    let written = plain::store(backend, name, (&document, cas), write);
    // The answer has the labels, so those are read beside the write if the last one found any.
    let early = async {
        backend.guesses.labelled.get(&name.into())?;
        labels(backend, name).await
    };
    let (written, mut history) = tokio::join!(written, early);
    let written = written?;
    let has_labels = written.added.is_some_and(|it| it.has_labels);
    (backend.guesses.labelled).set(name.into(), has_labels.then_some(()));
    history = history.filter(|it| has_labels && !it.labels.is_empty());
    if has_labels && history.is_none() {
        history = labels(backend, name).await;
    }
    Ok(stored(written, &history.unwrap_or_default(), &ignored))
}

pub(super) async fn patch(backend: &Backend, name: &str, fields: Fields) -> Answer {
    let patch = Put::parse(fields)?;
    let mut turn = backend.turn_to_patch(name).await?;
    for attempt in 1..=PATCH_ATTEMPTS {
        let history = turn.share(backend.client.history(name, Values::Newest).await)?;
        let history = history.ok_or_else(missing)?;
        let newest = history.revisions.last();
        if (patch.cas).is_some_and(|cas| cas != newest.map_or(0, |it| it.number)) {
            return Err(mismatch());
        }
        if patch.cas.is_none() && history.settings.is_some_and(|it| it.must_follow) {
            Outcome::MustFollow.into_result()?;
        }
        let newest = newest.ok_or_else(missing)?;
        let Some(old) = &newest.value else {
            return Ok(found(false, answer::data(&describe(newest, &history))));
        };
        let merged = document::merge(document::from_value(old), &patch.document);
        let merged = merged.ok_or_else(|| invalid("the patch is nested too deeply"))?;
        let value = match plain::is_plain(old) {
            true => plain::value_of(&merged)?,
            false => document::to_value(&merged).into(),
        };
        let unchanged = Condition::Version(newest.version);
        match store(backend, name, value, patch.cas, unchanged).await {
            Err(error) if error.code == Code::VersionMismatch => give_way(attempt).await,
            written => return Ok(stored(written?, &history, &patch.ignored)),
        }
    }
    Err(contended().into())
}

impl Put {
    fn parse(mut fields: Fields) -> Result<Self, Failure> {
        let why = r#"no data provided; send JSON of the form {"data": {"FIELD": "VALUE"}}"#;
        let document = fields.object("data")?.ok_or_else(|| invalid(why))?;
        let mut options = fields.inner("options")?;
        Ok(Self {
            document,
            cas: options.number("cas")?,
            ignored: [fields.rest(), options.rest()].concat(),
        })
    }
}

/// The write stands, whatever becomes of this read.
async fn labels(backend: &Backend, name: &str) -> Option<History> {
    backend.client.history(name, Values::None).await.ok()?
}

fn stored(written: Written, labelled: &History, ignored: &[String]) -> Response {
    let revision = Kept {
        number: written.added.map_or(written.version, |it| it.number),
        created_s: written.added.map_or(0, |it| it.created_s),
        ..Kept::default()
    };
    answer::warned(&describe(&revision, labelled), ignored)
}

async fn store(
    backend: &Backend,
    name: &str,
    value: Bytes,
    follows: Option<u64>,
    condition: Condition,
) -> Result<Written, Error> {
    let action = Action::Revise(Revise::Add { value, follows });
    backend.write(Write::new(name, action, condition)).await
}
