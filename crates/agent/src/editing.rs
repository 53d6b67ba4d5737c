//! Writes that depend on a read, and start over if another write comes between.

use std::time::Duration;

use kedge_client::{Action, Code, Condition, Error, History, Write, Written};

use crate::{
    backend::{Backend, Turn},
    doubts::Subject,
};

/// A patch starts over this often when another write comes between its read and its write.
pub(crate) const PATCH_ATTEMPTS: usize = 16;

/// Patches that start over together would meet again.
pub(crate) async fn give_way(attempt: usize) {
    let longest = Duration::from_millis(25 * attempt as u64);
    tokio::time::sleep(longest.mul_f64(rand::random())).await;
}

pub(crate) fn contended() -> Error {
    let why = "other writes keep changing this secret; nothing was patched, so try again";
    Error::new(Code::Overloaded, why)
}

/// `decide` turns what `read` found into an answer, and a write, which only a secret's edit may do without. That must fail with
/// [`Code::VersionMismatch`] if what it rests on has changed.
pub(crate) async fn edit<T, E: From<Error>, F>(
    backend: &Backend,
    name: &str,
    read: impl Fn() -> F,
    decide: impl Fn(Option<History>) -> Result<(Option<Action>, T), E>,
) -> Result<T, E>
where
    F: Future<Output = Result<Option<History>, Error>>,
{
    edit_under(backend, name, None, read, decide).await
}

/// Its first write has this idempotency key, unless an earlier attempt at the call has used that.
pub(crate) async fn edit_under<T, E: From<Error>, F>(
    backend: &Backend,
    name: &str,
    idempotency_key: Option<String>,
    read: impl Fn() -> F,
    decide: impl Fn(Option<History>) -> Result<(Option<Action>, T), E>,
) -> Result<T, E>
where
    F: Future<Output = Result<Option<History>, Error>>,
{
    let turn = &mut begin(backend, name).await?;
    Ok(
        edit_in(turn, (backend, name), idempotency_key, read, decide)
            .await?
            .0,
    )
}

pub(crate) async fn begin(backend: &Backend, name: &str) -> Result<Turn, Error> {
    let mut turn = backend.turn_to_patch(name).await?;
    // An answer that needs no write must not be undone by an earlier one either.
    turn.share(backend.settle(name).await)?;
    Ok(turn)
}

/// [`edit_under`], in a turn that has [begun](begin). It gives the write's result too.
pub(crate) async fn edit_in<T, E: From<Error>, F>(
    turn: &mut Turn,
    (backend, name): (&Backend, &str),
    mut idempotency_key: Option<String>,
    read: impl Fn() -> F,
    decide: impl Fn(Option<History>) -> Result<(Option<Action>, T), E>,
) -> Result<(T, Option<Written>), E>
where
    F: Future<Output = Result<Option<History>, Error>>,
{
    for attempt in 1..=PATCH_ATTEMPTS {
        let (action, answer) = decide(turn.share(read().await)?)?;
        let Some(action) = action else {
            turn.share(
                Subject::Secret(name.into())
                    .vouch_for_reads(&backend.client)
                    .await,
            )?;
            return Ok((answer, None));
        };
        let write = Write {
            idempotency_key: idempotency_key.take(),
            ..Write::new(name, action, Condition::Always)
        };
        let is_keyed = write.idempotency_key.is_some();
        match backend.write(write).await {
            // Nor may a lack of keys stop it.
            Err(error)
                if is_keyed
                    && matches!(error.code, Code::IdempotencyKeyReused | Code::Overloaded) => {}
            Err(error) if error.code == Code::VersionMismatch => give_way(attempt).await,
            written => return Ok((answer, Some(written?))),
        }
    }
    Err(contended().into())
}
