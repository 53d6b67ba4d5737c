//! Making, moving and deleting aliases.

use bytes::Bytes;
use kedge_client::{Code, History, Kind};
use serde_json::json;

use super::{
    ids::ALIAS,
    key::{Key, check_not_doomed, id_in},
    notes::{self, Alias},
};
use crate::{
    aws::{
        call::Call,
        failure::{Answer, Failure, invalid},
        input::Input,
    },
    labels::Labels,
    token::now_s,
};

pub(super) async fn create(call: &Call<'_>, mut input: Input) -> Answer {
    let name = name(&mut input)?;
    if name.starts_with("alias/aws/") || name.contains(':') {
        let why = "an alias's name has no colon, and those under alias/aws/ are AWS's own";
        return Err(Failure::new("InvalidAliasNameException", why));
    }
    let (target, _) = target(call, input).await?;
    let is_done = |it: &History| Alias::of(it).is_ok_and(|it| it.target == target);
    notes::edit_once(call, &name, is_done, |history| match history.version {
        0 => Ok(pointing(history, &target, now_s())),
        _ => Err(Failure::new(
            "AlreadyExistsException",
            "an alias or a key has this name already",
        )),
    })
    .await?;
    Ok(json!({}))
}

pub(super) async fn update(call: &Call<'_>, mut input: Input) -> Answer {
    let name = name(&mut input)?;
    let (target, kind) = target(call, input).await?;
    let former = Alias::of(&notes::read(call, &name).await?)?.target;
    match call.backend.client.key(&former).await {
        Ok(former) if former.state.kind != kind => {
            return Err(invalid(
                "an alias moves only to a key of the same KeySpec, so that its users keep working",
            ));
        }
        Err(error) if error.code != Code::NotFound => return Err(error.into()),
        _ => {}
    }
    notes::edit(call, &name, |history| {
        Ok(pointing(history, &target, Alias::of(history)?.created_s))
    })
    .await?;
    Ok(json!({}))
}

pub(super) async fn delete(call: &Call<'_>, mut input: Input) -> Answer {
    let name = name(&mut input)?;
    input.finish()?;
    let is_done = |it: &History| Alias::of(it).is_err();
    notes::edit_once(call, &name, is_done, |history| {
        Alias::of(history).map(|_| Bytes::new())
    })
    .await?;
    Ok(json!({}))
}

fn name(input: &mut Input) -> Result<String, Failure> {
    let name = input.text("AliasName", 1..=256).required()?;
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || ":/_-".contains(it);
    match name.starts_with(ALIAS) && name.chars().all(is_allowed) {
        true => Ok(name),
        false => Err(invalid(
            "AliasName must start with alias/, and have only letters, digits and /_-",
        )),
    }
}

/// The name and the kind of the key that the rest of the input names.
async fn target(call: &Call<'_>, mut input: Input) -> Result<(String, Kind), Failure> {
    let id = id_in(&mut input, "TargetKeyId").required()?;
    input.finish()?;
    let key = Key::exactly(call, &id)?;
    let state = key.info().await?.state;
    check_not_doomed(state).map(|()| (key.id.name, state.kind))
}

fn pointing(history: &History, target: &str, created_s: u64) -> Bytes {
    let mut labels = Labels::of(history);
    labels.set_note(&Alias {
        target: target.into(),
        created_s,
        updated_s: now_s(),
    });
    labels.replacing(history)
}
