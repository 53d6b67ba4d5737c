//! Making a key with a period before format 6, where that takes two writes.
//!
//! Each has an idempotency key. So a repeat at any agent goes on with a key that this call has made, and with no other.

use kedge_client::{Action, Code, Condition, Error, KeyChange, KeyInfo, Kind, Write};
use kedge_core::{ids::Hash, named::KeyRefusal};

use crate::backend::Backend;

/// The first write, or given the version that it got, the second.
pub fn creation_step(name: &str, kind: Kind, period_s: u32, made: Option<u64>) -> Write {
    let id = Hash::of("kedge key creation", &(name, kind, period_s, made));
    let change = made.map_or(KeyChange::Create(kind), |_| {
        KeyChange::RotateEvery(period_s)
    });
    Write {
        idempotency_key: Some(format!("{id:.32}")),
        ..Write::new(name, Action::Key(change), Condition::Always)
    }
}

pub(crate) async fn create_in_two_writes(
    backend: &Backend,
    name: &str,
    kind: Kind,
    period_s: u32,
) -> Result<(), Error> {
    let is_settled = |KeyInfo { state, .. }| {
        state.kind != kind || state.rotation_period_s > 0 || state.doomed_from_s.is_some()
    };
    if backend
        .client
        .key_if_any(name)
        .await?
        .is_some_and(is_settled)
    {
        return Err(Error::new(
            Code::VersionMismatch,
            KeyRefusal::Exists.to_string(),
        ));
    }
    let step = |made| creation_step(name, kind, period_s, made);
    let unfinished = |it: Error| {
        it.in_doubt(
            "the key may lack its auto_rotate_period, so repeat this call, whose next step got",
        )
    };
    let mut made = backend.write(step(None)).await;
    // A kept answer may be about a key that has been destroyed since.
    if !made
        .as_ref()
        .is_err_and(|it| it.code != Code::VersionMismatch)
        && backend
            .client
            .key_if_any(name)
            .await
            .map_err(unfinished)?
            .is_none()
    {
        let idempotency_key = None;
        made = backend
            .write(Write {
                idempotency_key,
                ..step(None)
            })
            .await;
    }
    let set = backend.write(step(Some(made?.version))).await;
    set.map(drop).map_err(unfinished)
}
