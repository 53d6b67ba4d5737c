//! Making sure of what a command has only read, before it says that there was nothing to write.

use kedge_client::{Client, Code, Condition, Error};
use kedge_core::{
    revise::Revise,
    write::{Action, Write},
};

use super::patience::Patience;

/// Returns once all that was read before is as safe as an acknowledged write. `name` is one that the caller may write.
///
/// † A read can show an earlier run's write that no witness has. A write's answer waits for them, also if it is a refusal.
pub async fn vouch_for_reads(client: &Client, name: &str) -> Result<(), Error> {
    let futile = || {
        let no_version = Condition::Version(rand::random::<u64>() | 1 << 63);
        client.write(Write::new(
            name,
            Action::Revise(Revise::Undelete(Vec::new())),
            no_version,
        ))
    };
    match Patience::new().persist(futile).await {
        Err(error) if matches!(error.code, Code::Unavailable | Code::OutcomeUnknown) => {
            let why = format!(
                "what was there already may not be saved yet: {}",
                error.message
            );
            Err(Error::new(Code::OutcomeUnknown, why))
        }
        _ => Ok(()),
    }
}
