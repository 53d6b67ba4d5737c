//! Making and changing keys.

use bytes::Bytes;
use kedge_client::{Action, History, KeyChange, KeyInfo, KeyState, KeyVersion, Kind};
use kedge_core::{limits::check_value_len, named::KeyRefusal};
use serde_json::json;

use super::{
    key::{Key, check_enabled, check_not_doomed},
    notes::{self, KeyNote, TAGS},
    specs,
    views::{self, DAY_S},
};
use crate::{
    aws::{
        arn::uuid,
        call::Call,
        failure::{Answer, Failure},
        input::Input,
        tags,
    },
    labels::Labels,
};

const MAX_DESCRIPTION: usize = 8192;

pub(super) async fn create(call: &Call<'_>, mut input: Input) -> Answer {
    let kind = specs::wanted_kind(&mut input)?;
    input.choice("Origin", &["AWS_KMS"])?;
    let description = input
        .text("Description", 0..=MAX_DESCRIPTION)
        .or_default()?;
    let tags = tags::Change::first(&mut input, &TAGS)?;
    input.finish()?;
    let has_labels = !description.is_empty() || !tags.is_empty();
    let labels = new_labels(&History::default(), Some(&description), &tags)?;
    check_value_len(labels.len())?;
    // A retry arrives at the same name, and so makes no second key.
    let (key, create) = (
        Key::named(call, &uuid(call.identity())),
        KeyChange::Create(kind),
    );
    let added = if has_labels {
        let action = Action::LabelKey {
            labels,
            unchanged_since: 0,
            creates: Some(kind),
        };
        key.change_by(create, action).await?
    } else {
        key.change(create).await?
    };
    // It is not read back, since a read can be refused.
    let first = added.map(|it| KeyVersion {
        number: it.number as u32,
        created_s: it.created_s,
        ..KeyVersion::default()
    });
    let info = KeyInfo {
        state: KeyState {
            kind,
            ..KeyState::default()
        },
        versions: Vec::from_iter(first),
    };
    Ok(views::metadata(&key, &info, &description))
}

pub(super) async fn enable(call: &Call<'_>, input: Input) -> Answer {
    Key::to_manage(call, input)?
        .change(KeyChange::Enable)
        .await?;
    Ok(json!({}))
}

pub(super) async fn disable(call: &Call<'_>, input: Input) -> Answer {
    let key = Key::to_manage(call, input)?;
    check_not_doomed(key.info().await?.state)?;
    key.change(KeyChange::Disable).await?;
    Ok(json!({}))
}

pub(super) async fn rotate(call: &Call<'_>, input: Input) -> Answer {
    let key = to_rotate(call, input).await?;
    key.change(KeyChange::Rotate).await?;
    Ok(json!({"KeyId": key.id.id()}))
}

pub(super) async fn enable_rotation(call: &Call<'_>, mut input: Input) -> Answer {
    let days = input.number("RotationPeriodInDays", 90..=2560).optional()?;
    rotate_every(call, input, days.unwrap_or(365) as u32 * DAY_S).await
}

pub(super) async fn rotate_every(call: &Call<'_>, input: Input, period_s: u32) -> Answer {
    let key = to_rotate(call, input).await?;
    key.change(KeyChange::RotateEvery(period_s)).await?;
    Ok(json!({}))
}

async fn to_rotate<'a>(call: &'a Call<'a>, input: Input) -> Result<Key<'a>, Failure> {
    let key = Key::to_manage(call, input)?;
    let state = key.info().await?.state;
    check_enabled(state)?;
    // AWS's clients count on a public key, and on a message's MAC, to stay the same.
    if state.kind != Kind::Aes256 {
        return Err(Failure::Unsupported(
            "rotating this kind of key here; use `kedge keys rotate`".into(),
        ));
    }
    Ok(key)
}

pub(super) async fn schedule_deletion(call: &Call<'_>, mut input: Input) -> Answer {
    let days = input
        .number("PendingWindowInDays", 7..=30)
        .optional()?
        .unwrap_or(30);
    let key = Key::to_manage(call, input)?;
    let added = key.change(KeyChange::Destroy(days as u32 * DAY_S)).await?;
    // The change stands, whatever becomes of this read. The app's least wait may have lengthened it.
    let end_s = key.info().await.ok().and_then(|it| it.state.doomed_from_s);
    let days = end_s
        .zip(added)
        .map(|(end_s, it)| end_s.saturating_sub(it.created_s) / DAY_S);
    Ok(json!({
        "KeyId": key.id.arn(),
        "DeletionDate": end_s,
        "KeyState": "PendingDeletion",
        "PendingWindowInDays": days,
    }))
}

/// As in AWS, the key is then disabled.
pub(super) async fn cancel_deletion(call: &Call<'_>, input: Input) -> Answer {
    let key = Key::to_manage(call, input)?;
    key.change(KeyChange::CancelDisabled).await?;
    Ok(json!({"KeyId": key.id.arn()}))
}

pub(super) async fn set_description(call: &Call<'_>, mut input: Input) -> Answer {
    let description = input.text("Description", 0..=MAX_DESCRIPTION).required()?;
    change_labels(call, input, Some(description), tags::Change::default()).await
}

pub(super) async fn tag(call: &Call<'_>, mut input: Input) -> Answer {
    let tags = tags::Change::setting(&mut input, &TAGS)?;
    change_labels(call, input, None, tags).await
}

pub(super) async fn untag(call: &Call<'_>, mut input: Input) -> Answer {
    let tags = tags::Change::removing(&mut input)?;
    change_labels(call, input, None, tags).await
}

async fn change_labels(
    call: &Call<'_>,
    input: Input,
    description: Option<String>,
    tags: tags::Change,
) -> Answer {
    let key = Key::to_manage(call, input)?;
    check_not_doomed(key.info().await?.state)?;
    notes::edit(call, &key.id.name, |history| {
        history.revisions.last().ok_or(KeyRefusal::Missing)?;
        new_labels(history, description.as_deref(), &tags)
    })
    .await?;
    Ok(json!({}))
}

fn new_labels(
    history: &History,
    description: Option<&str>,
    tags: &tags::Change,
) -> Result<Bytes, Failure> {
    let mut labels = Labels::of(history);
    tags.apply(&mut labels.tags, &TAGS)?;
    if let Some(description) = description.map(String::from) {
        labels.set_note(&KeyNote { description });
    }
    Ok(labels.replacing(history))
}
