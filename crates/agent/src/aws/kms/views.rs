//! Describing and listing keys.

use kedge_client::{KeyInfo, Page};
use kedge_core::query::{Found, Query};
use serde_json::{Value, json};

use super::{
    ids::{ALIAS, KeyId},
    key::{Key, check_enabled, check_finished, id_in},
    notes::{self, Alias, KeyNote, TAGS},
    specs,
};
use crate::{
    asn1::public_key_info,
    aws::{
        call::Call,
        failure::{Answer, Failure},
        input::{Input, base64},
        paging::Paging,
    },
    labels::Labels,
};

pub(super) const DAY_S: u32 = 24 * 60 * 60;

pub(super) async fn describe(call: &Call<'_>, input: Input) -> Answer {
    let key = Key::to_use(call, input).await?;
    let (info, labels) = tokio::try_join!(key.info(), notes::read(call, &key.id.name))?;
    Ok(metadata(
        &key,
        &info,
        &Labels::of(&labels).note::<KeyNote>().description,
    ))
}

pub(super) fn metadata(key: &Key<'_>, info: &KeyInfo, description: &str) -> serde_json::Value {
    let KeyInfo { state, versions } = info;
    let described = json!({
        "AWSAccountId": key.id.scope.account,
        "KeyId": key.id.id(),
        "Arn": key.id.arn(),
        "CreationDate": versions.first().map(|it| it.created_s),
        "Description": description,
        "Enabled": state.check_usable().is_ok() && !info.is_unfinished(),
        "KeyState": match (state.doomed_from_s, state.is_disabled) {
            (Some(_), _) => "PendingDeletion",
            _ if info.is_unfinished() => "PendingImport",
            (None, true) => "Disabled",
            (None, false) => "Enabled",
        },
        "DeletionDate": state.doomed_from_s,
        "Origin": if versions.iter().any(|it| it.is_imported) { "EXTERNAL" } else { "AWS_KMS" },
        "KeyManager": "CUSTOMER",
        "MultiRegion": false,
    });
    json!({"KeyMetadata": specs::describe(state.kind, described)})
}

pub(super) async fn public_key(call: &Call<'_>, input: Input) -> Answer {
    let key = Key::to_use(call, input).await?;
    let info = key.info().await?;
    check_enabled(info.state)?;
    check_finished(&info)?;
    let KeyInfo { state, versions } = info;
    let public = versions.last().and_then(|it| it.public_key.as_ref());
    let public =
        public.ok_or_else(|| Failure::Unsupported("GetPublicKey for a symmetric key".into()))?;
    let public = base64(public_key_info(state.kind, public));
    Ok(specs::describe(
        state.kind,
        json!({"KeyId": key.id.arn(), "PublicKey": public}),
    ))
}

pub(super) async fn rotation_status(call: &Call<'_>, input: Input) -> Answer {
    let key = Key::to_manage(call, input)?;
    let info = key.info().await?;
    let period_s = Some(info.state.rotation_period_s)
        .filter(|it| *it > 0 && info.state.doomed_from_s.is_none());
    Ok(json!({
        "KeyId": key.id.id(),
        "KeyRotationEnabled": period_s.is_some(),
        "RotationPeriodInDays": period_s.map(|it| it.div_ceil(DAY_S)),
        "NextRotationDate": info.next_rotation_s(),
    }))
}

pub(super) async fn keys(call: &Call<'_>, mut input: Input) -> Answer {
    let paging = paging(&mut input, 100)?;
    input.finish()?;
    let page = call
        .backend
        .client
        .keys("", paging.after.as_deref())
        .await?;
    let describe = |name: String| async move {
        let id = KeyId::of_key(&name, &call.scope);
        Ok(Some(json!({"KeyId": id.id(), "KeyArn": id.arn()})))
    };
    Ok(listing("Keys", paging.fill(page, describe).await?))
}

pub(super) async fn rotations(call: &Call<'_>, mut input: Input) -> Answer {
    let paging = paging(&mut input, 100)?;
    input.choice("IncludeKeyMaterial", &["ROTATIONS_ONLY"])?;
    let key = Key::to_manage(call, input)?;
    let info = key.info().await?;
    let rotations = info.versions.array_windows().map(|[before, it]| {
        // A version does not record who made it, but the schedule leaves nobody else a whole period.
        let age_s = it.created_s.saturating_sub(before.created_s);
        let how = match (1..=age_s).contains(&info.state.rotation_period_s) {
            true => "AUTOMATIC",
            false => "ON_DEMAND",
        };
        let rotation =
            json!({"KeyId": key.id.id(), "RotationDate": it.created_s, "RotationType": how});
        (format!("{:010}", it.number), rotation)
    });
    Ok(listing("Rotations", paging.cut(rotations)))
}

pub(super) async fn tags(call: &Call<'_>, mut input: Input) -> Answer {
    let paging = paging(&mut input, 50)?;
    let key = Key::to_manage(call, input)?;
    let (_, labels) = tokio::try_join!(key.info(), notes::read(call, &key.id.name))?;
    let tags = Labels::of(&labels).tags;
    Ok(listing(
        "Tags",
        paging.cut(tags.iter().map(|it| (it.0.clone(), TAGS.describe(it)))),
    ))
}

pub(super) async fn aliases(call: &Call<'_>, mut input: Input) -> Answer {
    let paging = paging(&mut input, 50)?;
    let only = id_in(&mut input, "KeyId").optional()?;
    input.finish()?;
    let only = &only.map(|it| Key::exactly(call, &it)).transpose()?;
    if let Some(key) = only {
        key.info().await?;
    }
    let page = alias_names(call, paging.after.clone()).await?;
    let describe = |name: String| async move {
        let alias = Alias::of(&notes::read(call, &name).await?).ok();
        let is_wanted = |it: &Alias| only.as_ref().is_none_or(|key| key.id.name == it.target);
        Ok(alias.filter(is_wanted).map(|it| {
            json!({
                "AliasName": name,
                "AliasArn": call.scope.arn("kms", &name),
                "TargetKeyId": KeyId::of_key(&it.target, &call.scope).id(),
                "CreationDate": it.created_s,
                "LastUpdatedDate": it.updated_s,
            })
        }))
    };
    Ok(listing("Aliases", paging.fill(page, describe).await?))
}

async fn alias_names(call: &Call<'_>, after: Option<String>) -> Result<Page, Failure> {
    let prefix = ALIAS.into();
    match call
        .backend
        .client
        .query(Query::Aliases { prefix, after })
        .await?
    {
        Found::Names(page) => Ok(page),
        _ => unreachable!("the client matches answers to queries"),
    }
}

fn paging(input: &mut Input, usual: usize) -> Result<Paging, Failure> {
    let limit = input.number("Limit", 1..=1000).optional()?.unwrap_or(usual);
    Paging::new(
        limit,
        input.text("Marker", 1..=1024).optional()?,
        "InvalidMarkerException",
    )
}

fn listing(field: &str, (items, next): (Vec<Value>, Option<String>)) -> Value {
    json!({field: items, "Truncated": next.is_some(), "NextMarker": next})
}
