//! Writing secrets with the histories that they have in Vault. No number here ever gets a second value.

use futures_util::{StreamExt, stream};
use kedge_client::{Action, Client, Code, Condition, Error, History, Kept, Revise, Values, Write};
use kedge_core::{revise::Copied, stages::Note};
use kedge_import::vault_history::Secret;

use super::load::{Fate, Policy, Report, tally};
use crate::service::patience::{MAX_RACES, Patience};

/// Each write is at most 1 MiB.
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
    tally(client, fates, secrets.len(), policy, patience).await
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
        let mut note = Note::of(&here.labels).unwrap_or_default();
        let Some(to_hide) = self.gone_from_source(&here, note.imported).await? else {
            return Ok(Fate::Conflict);
        };
        let newest = here.revisions.last().map_or(0, |it| it.number);
        let is_current = self
            .source
            .versions
            .keys()
            .all(|it| u64::from(*it) <= newest)
            && here.settings == Some(self.source.settings())
            && self.has_its_tags(&here)
            && !here.revisions.iter().any(is_unfinished)
            && to_hide.is_empty();
        // With no note and no value, a twin that was made here in the same second looks just like a copy.
        let may_be_a_twin = note.imported.is_none()
            && newest > 0
            && here.revisions.iter().all(|it| it.is_destroyed);
        let fate = match (is_new, is_current, policy.overwrite) {
            (true, ..) => Fate::Created,
            // With a lifetime it would be gone later, when the source may be too.
            (_, true, _) if self.will_end().await? => return Ok(Fate::Conflict),
            (_, true, _) => return Ok(Fate::Unchanged),
            (.., false) => return Ok(Fate::Conflict),
            _ if may_be_a_twin => return Ok(Fate::Conflict),
            _ => Fate::Replaced,
        };
        // Several writes would hide it from its readers until the last.
        let is_shown = |it: &Kept| it.deleted_s.is_none() && !it.is_destroyed;
        let mut writes = match here.revisions.last().is_some_and(is_shown) {
            true => vec![self.source.one_write(newest)],
            false => self.source.writes(newest),
        };
        for write in &mut writes {
            let brought = write.copied.iter().flat_map(|it| &it.revisions).last();
            note.imported = Some(brought.map_or(newest, |it| it.number.into()));
            write.labels = note.within(&write.labels).expect("they are texts");
            if let Err(error) = write.check() {
                eprintln!(
                    "{:?} has too much that is new, so delete it here first: {error}",
                    self.name
                );
                return Ok(Fate::Conflict);
            }
        }
        if policy.dry_run {
            return Ok(fate);
        }
        let mut version = here.version;
        for mut write in writes {
            write.unchanged_since = version;
            version = self.revise(Revise::Amend(write.into())).await?;
        }
        if !to_hide.is_empty() {
            self.revise(Revise::Delete(Some(to_hide))).await?;
        }
        Ok(fate)
    }

    /// The numbers that can be read here, and no longer there. `None` if this is no earlier copy of the source.
    /// `noted` is the newest number that an import has brought, if the labels tell.
    async fn gone_from_source(
        &self,
        here: &History,
        noted: Option<u64>,
    ) -> Result<Option<Vec<u64>>, Error> {
        let (mut gone, oldest) = (Vec::new(), self.source.versions.keys().next());
        // Once Vault has dropped every version that is here, only the date shows that it is the same secret.
        let mut is_same = here.created_s == self.source.created_s() || here.revisions.is_empty();
        let mut copied = noted;
        for kept in &here.revisions {
            let number = kept.number.try_into().unwrap_or(u32::MAX);
            let is_unfinished = is_unfinished(kept);
            let is_live = is_unfinished || (kept.deleted_s.is_none() && !kept.is_destroyed);
            let agrees = match self.source.versions.get(&number).map(|it| &it.value) {
                None if Some(&number) >= oldest => false,
                // † Dates and tags can't tell a copy from a twin that was made here.
                None | Some(None) => {
                    gone.extend(is_live.then_some(kept.number));
                    continue;
                }
                // Its value can't be read yet.
                Some(_) if is_unfinished => is_same,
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
            (is_same, copied) = (true, copied.max(Some(kept.number)));
        }
        // A version that Vault no longer gives can't be compared, and may have been written here.
        let is_copy = (here.revisions.iter())
            .all(|it| (it.is_destroyed && noted.is_none()) || Some(it.number) <= copied);
        Ok((is_copy && (is_same || gone.is_empty())).then_some(gone))
    }

    fn has_its_tags(&self, here: &History) -> bool {
        let tags = |labels: &[u8]| Note::default().within(labels.trim_ascii());
        tags(&here.labels) == tags(&self.source.labels())
    }

    async fn will_end(&self) -> Result<bool, Error> {
        let history = self.history(Values::Writers).await?;
        Ok(history.is_none_or(|it| it.expires_ms.is_some()))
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

fn is_unfinished(kept: &Kept) -> bool {
    kept.deleted_s == Some(Copied::UNFINISHED) && !kept.is_destroyed
}
