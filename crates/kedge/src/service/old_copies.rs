//! Migrates what release 0.1.0's agent stored. It kept each deleted value as the secret
//! `.vault-deleted/NAME/VERSION`. This moves those into their secrets' histories, under the same numbers.

use std::time::Duration;

use kedge_client::{Action, Client, Code, Condition, Error, Profile, Write, patiently};
use kedge_core::{
    policy::Access,
    revise::{COPIES_FOLDER, Revise, copied_from},
};

const RETRY: Duration = Duration::from_secs(5);

/// Runs until it has seen every copy once.
pub async fn migrate(client: Client, profile: Profile) {
    // Any other client would be refused, and so put a denial into the audit trail.
    if profile.config().ok().and_then(|it| it.credential.access()) != Some(Access::Write) {
        return;
    }
    while (adopt_all(&client).await).is_err_and(|it| it.code != Code::Forbidden) {
        tokio::time::sleep(RETRY).await;
    }
}

async fn adopt_all(client: &Client) -> Result<(), Error> {
    let listed = patiently(|| client.list(COPIES_FOLDER)).await?.secrets;
    let copies = listed
        .iter()
        .filter_map(|it| Some((copied_from(&it.name)?, &it.name)));
    let mut copies = Vec::from_iter(copies);
    copies.sort_unstable();
    for ((name, version), copy) in copies {
        let adopt = || async {
            let value = client.get(copy).await?.value;
            let adopt = Action::Revise(Revise::Adopt { version, value });
            client
                .write(Write::new(name, adopt, Condition::Always))
                .await
        };
        match patiently(adopt).await {
            // Another agent was first.
            Err(error) if error.code == Code::NotFound => {}
            Err(error) if error.code == Code::QuotaExceeded => {
                tracing::warn!("a secret has too many versions, so one stays in {COPIES_FOLDER}");
            }
            moved => drop(moved?),
        }
    }
    Ok(())
}
