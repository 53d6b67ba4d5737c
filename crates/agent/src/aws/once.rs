//! Edits that are refused once they are done. An SDK's retry succeeds, if an earlier attempt got as far as its write.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kedge_client::{Action, Code, Error, History, Write};

use super::{call::Call, failure::Failure};
use crate::{doubts::Subject, editing};

pub(super) async fn edit<F: Future<Output = Result<Option<History>, Error>>>(
    call: &Call<'_>,
    subject: Subject,
    read: impl Fn() -> F,
    is_done: impl Fn(&History) -> bool,
    decide: impl Fn(Option<History>) -> Result<Option<Action>, Failure>,
) -> Result<(), Failure> {
    let (Subject::Secret(name) | Subject::Key(name)) = &subject;
    let idempotency_key = Some(format!("aws-{:x}", call.identity()));
    let was_done = AtomicBool::new(false);
    let edited = editing::edit_under(
        call.backend,
        name,
        idempotency_key.clone(),
        read,
        |history| {
            was_done.store(
                is_done(history.as_ref().unwrap_or(&History::default())),
                Relaxed,
            );
            Ok((decide(history)?, ()))
        },
    );
    let edited = edited.await;
    if !(was_done.into_inner() && call.may_be_a_retry()) {
        return edited;
    }
    // It only shows whether the key has been used, and so must be the same each time.
    let test = Write {
        idempotency_key,
        ..subject.futile_write(u64::MAX)
    };
    match call.backend.write(test).await {
        Err(error) if error.code == Code::IdempotencyKeyReused => Ok(()),
        Err(error) if error.code != Code::VersionMismatch => Err(error.into()),
        _ => edited,
    }
}
