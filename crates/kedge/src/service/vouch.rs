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
    let unanswered = [Code::Unavailable, Code::OutcomeUnknown, Code::Overloaded];
    match Patience::new().persist(futile).await {
        Err(error) if unanswered.contains(&error.code) => {
            let why = format!(
                "what was there already may not be saved yet: {}",
                error.message
            );
            Err(Error::new(Code::OutcomeUnknown, why))
        }
        // † That refusal comes from the node alone, and waits for nobody.
        Err(error) if error.code == Code::Forbidden && has_witnesses(client).await? => {
            let why = format!(
                "only a client that may write {name:?} can make sure that the witnesses have what was there already; to compare only, add --dry-run"
            );
            Err(Error::new(Code::Forbidden, why))
        }
        _ => Ok(()),
    }
}

async fn has_witnesses(client: &Client) -> Result<bool, Error> {
    let status = Patience::new().persist(|| client.status()).await?;
    let status = status.json.parse::<serde_json::Value>().unwrap_or_default();
    // A node that has no view yet says null, and one of 0.6.0 says nothing.
    Ok(status.get("has_witnesses").is_some_and(|it| *it != false))
}
