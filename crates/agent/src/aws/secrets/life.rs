//! Deleting and restoring. A delete hides every value, so no interface reads one.

use kedge_client::{Action, Condition, Revise, Values, Write};
use kedge_core::write::Outcome;
use serde_json::json;

use super::{
    names::SecretId,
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
        (None, true) => purge(call, &id).await.map(|()| now_s())?,
        (None | Some(7..=30), false) => {
            u64::from(hide(call, &id).await?) + days.unwrap_or(30) as u64 * DAY_S
        }
        (Some(_), false) => return Err(bad_parameter("RecoveryWindowInDays must be 7 to 30")),
    };
    Ok(id.describe(json!({"DeletionDate": end_s})))
}

pub(super) async fn restore(call: &Call<'_>, input: Input) -> Answer {
    let id = store::named(call, input)?;
    store::edit(call, &id, Values::None, |secret| {
        Ok((restoring(secret.ok_or_else(no_secret)?)?, ()))
    })
    .await?;
    Ok(id.describe(json!({})))
}

async fn purge(call: &Call<'_>, id: &SecretId) -> Result<(), Failure> {
    let plain = Write::new(&id.stored, Action::Revise(Revise::Purge), Condition::Always);
    // It has no condition, so only this stops a first attempt that comes after a retry at another agent.
    let keyed = Write {
        idempotency_key: Some(format!("aws-{:x}", call.identity())),
        ..plain.clone()
    };
    let has_no_key = Outcome::TooManyIdempotencyKeys.into_result();
    match call.backend.write(keyed).await {
        // A delete goes on whatever the app has used up.
        Err(error) if has_no_key.is_err_and(|it| error.message.contains(&it.message)) => {
            call.backend.write(plain).await?
        }
        written => written?,
    };
    Ok(())
}

/// Returns when it was deleted.
async fn hide(call: &Call<'_>, id: &SecretId) -> Result<u32, Failure> {
    store::edit(call, id, Values::None, |secret| {
        let secret = secret.ok_or_else(no_secret)?;
        let time_s = secret.deleted_s().unwrap_or(now_s() as u32);
        // Vault's delete alone does not keep a later lifetime from erasing it.
        let is_unnoted = secret.newest().is_some() && secret.deletion().is_none();
        if secret.has_live_value() || is_unnoted {
            let delete = Action::Revise(Revise::Delete(Some(whole(&secret))));
            return Ok((Some(delete), time_s));
        }
        let note = secret
            .deleted_s()
            .is_none()
            .then(|| noting(secret, Some(time_s)));
        Ok((note.transpose()?, time_s))
    })
    .await
}

fn restoring(secret: Secret) -> Result<Option<Action>, Failure> {
    if secret.deleted_s().is_none() {
        return Ok(None);
    } else if secret.newest().is_none() && secret.deletion().is_none() {
        return noting(secret, None).map(Some);
    }
    Ok(Some(Action::Revise(Revise::Undelete(whole(&secret)))))
}

fn whole(Secret { history, .. }: &Secret) -> Vec<u64> {
    Revise::whole(
        history.revisions.last().map_or(0, |it| it.number),
        history.version,
    )
}

fn noting(mut secret: Secret, deleted_s: Option<u32>) -> Result<Action, Failure> {
    secret.note.deleted_s = deleted_s;
    secret.into_action()
}
