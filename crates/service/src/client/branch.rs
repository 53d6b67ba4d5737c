//! Tying each answer to the branch of its client's lease, so that the client can notice a rollback.
//! A [branch](kedge_core::branches) is the registry's history from one cold start to the next.

use kedge_core::{
    branches::Seen,
    error::{Code, Error},
    query::Found,
};

use super::{Answer, Answered, Client};
use crate::call::Call;

impl Client {
    /// Runs last, since the registry may have started cold while the request waited.
    pub(super) fn tie_to_branch(&self, result: Result<Answer, Error>, call: Call) -> Answered {
        // † An answer without a version, such as "not found", may rest on a write too.
        let needs_version = call.lease > 0 && hides_its_version(&result);
        let reached = needs_version.then(|| self.gate().standing().version());
        let checked = match &result {
            // A key is the same on every branch, and a new lease is how a client leaves an old one.
            Ok(Answer::Pong | Answer::Status(_) | Answer::Lease(_)) => Ok(()),
            Ok(Answer::Keys(_) | Answer::EachKey(..)) => Ok(()),
            Ok(Answer::Written(_)) => self.check_branch(call).map_err(|stale| Error {
                code: Code::OutcomeUnknown,
                ..stale
            }),
            Ok(_) => self.check_branch(call),
            // † The secret may be missing only from a history that the lease knows nothing of.
            Err(error) if error.code == Code::NotFound => self.check_branch(call),
            Err(_) => Ok(()),
        };
        Answered {
            reached: reached.flatten().filter(|_| checked.is_ok()),
            result: checked.and(result),
        }
    }

    /// † What a client is given belongs to its lease's branch, so that it can later ask whether that still holds.
    pub(super) fn check_branch(&self, call: Call) -> Result<(), Error> {
        let standing = self.gate().standing();
        let least = standing.view.as_ref().map(|it| it.branches.least_lease());
        match (1..least.unwrap_or(0)).contains(&call.lease) {
            true => Err(Error::stale_lease()),
            false => Ok(()),
        }
    }

    /// Before a new lease, for a client that has seen this much under the call's.
    pub(super) fn check_memory(&self, call: Call, seen: Seen) -> Result<(), Error> {
        let standing = self.gate().standing();
        let view = standing.view.as_ref().filter(|_| call.lease > 0);
        let why = "the cluster is behind what this client has seen: its disks have been rolled back. \
                   Bring back newer ones, or restart this client to accept that";
        match view.is_some_and(|it| it.branches.is_behind(call.lease, &seen)) {
            true => Err(Error::new(Code::Unavailable, why)),
            false => Ok(()),
        }
    }
}

/// Whether it depends on the stored data, and does not say at which version.
fn hides_its_version(result: &Result<Answer, Error>) -> bool {
    match result {
        Ok(Answer::Found(found)) => !matches!(
            found.0,
            Found::History(Some(_)) | Found::Names(_) | Found::Secrets(_)
        ),
        Ok(Answer::Written(outcome)) => outcome.into_result().is_err(),
        Ok(_) => false,
        Err(error) => error.code == Code::NotFound,
    }
}
