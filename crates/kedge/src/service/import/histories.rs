//! Writing secrets with the histories that they have in Vault. No number here ever gets a second value.

use futures_util::{StreamExt, stream};
use kedge_client::{Action, Client, Code, Condition, Error, History, Revise, Values, Write};
use kedge_core::revise::Copied;
use kedge_import::vault_history::Secret;

use super::load::{Fate, Policy, Report, tally};
use crate::service::patience::{MAX_RACES, Patience};

/// Each write is at most 256 KiB.
const SECRETS_AT_ONCE: usize = 64;

struct Copier<'a> {
    client: &'a Client,
    patience: &'a Patience,
    name: &'a str,
    source: &'a Secret,
}

pub(super) async fn load<'a>(
    client: &Client,
    secrets: &'a [(String, Secret)],
    policy: Policy,
) -> anyhow::Result<Report> {
    let patience = &Patience::new();
    let settle = async |(name, source): &'a (String, Secret)| {
        let copier = Copier {
            client,
            patience,
            name,
            source,
        };
        Ok((&name[..], copier.settle(policy).await?))
    };
    let fates = stream::iter(secrets)
        .map(settle)
        .buffer_unordered(SECRETS_AT_ONCE);
    tally(fates, secrets.len(), policy, patience).await
}

impl Copier<'_> {
    async fn settle(&self, policy: Policy) -> Result<Fate, Error> {
        for _ in 0..MAX_RACES {
            match self.attempt(policy).await {
                // Someone else wrote meanwhile, or an attempt of unknown outcome did.
                Err(error) if error.code == Code::VersionMismatch => {}
                settled => return settled,
            }
        }
        Ok(Fate::Conflict)
    }

    async fn attempt(&self, policy: Policy) -> Result<Fate, Error> {
        let found = self.history(Values::All).await?;
        let is_new = (found.as_ref())
            .is_none_or(|it| it.updated_s == Copied::UNFINISHED && it.created_s > 0);
        let here = found.unwrap_or_default();
        let Some(to_hide) = self.gone_from_source(&here).await? else {
            return Ok(Fate::Conflict);
        };
        let newest = here.revisions.last().map_or(0, |it| it.number);
        let is_current = self
            .source
            .versions
            .keys()
            .all(|it| u64::from(*it) <= newest)
            && here.settings == Some(self.source.settings())
            && here.labels == self.source.labels()
            && to_hide.is_empty();
        let fate = match (is_new, is_current, policy.overwrite) {
            (true, ..) => Fate::Created,
            (_, true, _) => return Ok(Fate::Unchanged),
            (.., false) => return Ok(Fate::Conflict),
            _ => Fate::Replaced,
        };
        if policy.dry_run {
            return Ok(fate);
        }
        let mut version = here.version;
        for mut write in self.source.writes(newest) {
            write.unchanged_since = version;
            version = self.revise(Revise::Amend(write.into())).await?;
        }
        if !to_hide.is_empty() {
            self.revise(Revise::Delete(Some(to_hide))).await?;
        }
        Ok(fate)
    }

    /// The numbers that can be read here, and no longer there. `None` if this is no earlier copy of the source.
    async fn gone_from_source(&self, here: &History) -> Result<Option<Vec<u64>>, Error> {
        let (mut gone, oldest) = (Vec::new(), self.source.versions.keys().next());
        // Once Vault has dropped every version that is here, only the date shows that it is the same secret.
        let mut is_same = here.created_s == self.source.created_s() || here.revisions.is_empty();
        for kept in &here.revisions {
            let number = kept.number.try_into().unwrap_or(u32::MAX);
            let is_live = kept.deleted_s.is_none() && !kept.is_destroyed;
            let agrees = match self.source.versions.get(&number).map(|it| &it.value) {
                None if Some(&number) >= oldest => false,
                None | Some(None) => {
                    gone.extend(is_live.then_some(kept.number));
                    continue;
                }
                // The first answer had no room for it.
                Some(value) if is_live && kept.value.is_none() => {
                    let found = self.history(Values::Number(kept.number)).await?;
                    found.is_some_and(|it| it.revisions.iter().any(|it| it.value == *value))
                }
                Some(value) => kept.value == *value,
            };
            if !agrees {
                return Ok(None);
            }
            is_same = true;
        }
        Ok((is_same || gone.is_empty()).then_some(gone))
    }

    async fn history(&self, values: Values) -> Result<Option<History>, Error> {
        self.patience
            .persist(|| self.client.history(self.name, values))
            .await
    }

    async fn revise(&self, revise: Revise) -> Result<u64, Error> {
        let write = Write::new(self.name, Action::Revise(revise), Condition::Always);
        Ok(self
            .patience
            .persist(|| self.client.write(write.clone()))
            .await?
            .version)
    }
}
