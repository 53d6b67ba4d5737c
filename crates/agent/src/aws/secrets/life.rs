//! Deleting and restoring. A delete hides every value, so no interface reads one.

use kedge_client::{Action, Condition, Revise, Values, Write};
use serde_json::json;

use super::{
    secret::Secret,
    store::{self, bad_parameter, no_secret},
};
use crate::{
    aws::{
        call::Call,
        failure::{Answer, Failure},
        input::Input,
    },
    token::now_s,
};

const DAY_S: u64 = 24 * 60 * 60;

pub(super) async fn delete(call: &Call<'_>, mut input: Input) -> Answer {
    let days = input
        .number("RecoveryWindowInDays", 0..=u32::MAX as usize)
        .optional()?;
    let is_forced = input.flag("ForceDeleteWithoutRecovery").or_default()?;
    let id = store::named(call, input)?;
    let end_s = match (days, is_forced) {
        (Some(_), true) => {
            return Err(bad_parameter(
                "give RecoveryWindowInDays or ForceDeleteWithoutRecovery, not both",
            ));
        }
        (None, true) => {
            // It has no condition, so only this stops a first attempt that comes after the SDK's retry.
            let purge = Write {
                idempotency_key: Some(format!("aws-{:x}", call.identity())),
                ..Write::new(&id.stored, Action::Revise(Revise::Purge), Condition::Always)
            };
            call.backend.write(purge).await.map(|_| now_s())?
        }
        (None | Some(7..=30), false) => {
            let deleted_s = store::edit(call, &id, Values::None, |secret| {
                let secret = secret.ok_or_else(no_secret)?;
                let deleted_s = secret.deleted_s().unwrap_or(now_s() as u32);
                Ok((set_deleted(secret, Some(deleted_s))?, deleted_s))
            });
            u64::from(deleted_s.await?) + days.unwrap_or(30) as u64 * DAY_S
        }
        (Some(_), false) => return Err(bad_parameter("RecoveryWindowInDays must be 7 to 30")),
    };
    Ok(id.describe(json!({"DeletionDate": end_s})))
}

pub(super) async fn restore(call: &Call<'_>, input: Input) -> Answer {
    let id = store::named(call, input)?;
    store::edit(call, &id, Values::None, |secret| {
        Ok((set_deleted(secret.ok_or_else(no_secret)?, None)?, ()))
    })
    .await?;
    Ok(id.describe(json!({})))
}

fn set_deleted(mut secret: Secret, deleted_s: Option<u32>) -> Result<Option<Action>, Failure> {
    let history = &secret.history;
    let whole = (history.revisions.last()).map(|it| Revise::whole(it.number, history.version));
    Ok(match (whole, deleted_s) {
        (whole @ Some(_), Some(_)) if secret.has_live_value() => {
            Some(Action::Revise(Revise::Delete(whole)))
        }
        _ if secret.deleted_s().is_some() == deleted_s.is_some() => None,
        (Some(whole), None) if secret.newest().is_some() || secret.deletion_s().is_some() => {
            Some(Action::Revise(Revise::Undelete(whole)))
        }
        _ => {
            secret.note.deleted_s = deleted_s;
            Some(secret.into_action()?)
        }
    })
}
