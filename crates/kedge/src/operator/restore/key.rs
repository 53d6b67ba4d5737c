//! One named key, imported again as a client would import it.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use kedge_client::{Action, Client, Code, Condition, Error, KeyChange, Profile, Write, patiently};
use kedge_core::{
    ids::AppName,
    log::{Key, Record, ValueRef},
    named::{ImportedVersion, KeyImport, KeyState, Material},
    query::{Found, History, Query},
};
use serde_json::json;

use super::app::as_writer;
use crate::{
    operator::backup::open::{Opened, describe},
    report::{Report, count},
};

#[derive(Args)]
pub struct OneKey {
    /// Bring back this named key of the app, and no secrets
    #[arg(long = "key", value_name = "NAME", requires = "app", conflicts_with_all = ["prefix", "prune"])]
    pub named_key: Option<String>,
    /// Give it this name, if another key has taken its own
    #[arg(long = "as", value_name = "NAME", requires = "named_key")]
    new_name: Option<String>,
}

struct SavedKey {
    import: KeyImport,
    state: KeyState,
    /// Of its last change.
    version: u64,
    /// AWS's description and tags.
    labels: Option<Bytes>,
}

impl OneKey {
    pub fn restore(
        &self,
        (app, name): (&AppName, &str),
        mut opened: Opened<'_>,
        profile: Profile,
        dry_run: bool,
    ) -> Result<Report> {
        // All is read first, so that a damaged file changes nothing.
        let (key, mut found) = (Key::named(app.id(), name), None);
        while let Some((record, values)) = opened.next_record()? {
            if record.key == key && !record.revisions.is_empty() {
                found = Some(SavedKey::of(&record, &values)?);
            }
        }
        let mut saved = found.with_context(|| {
            let why = format!("the backup has no key {name:?} of app {app}; check both names, or try an earlier backup");
            Error::new(Code::NotFound, why)
        })?;
        let (name, label) = (
            self.new_name.as_deref().unwrap_or(name),
            &opened.contents.label,
        );
        saved.import.is_trial = dry_run;
        let (is_taken, unretired) = as_writer(app, profile, label.secret, async |client| {
            let written = patiently(|| saved.write(client, name)).await;
            written.with_context(|| format!("cannot restore the key as {name:?}"))
        })?;
        let ((backup, backup_json), versions) = (describe(label), saved.import.versions.len());
        let verb = match dry_run {
            true if is_taken => {
                "Nothing was written. It is there already, and would keep its settings. A real run would restore"
            }
            true => "Nothing was written. A real run would restore",
            false if is_taken => "It was there already, and keeps its settings. Restored",
            false => "Restored",
        };
        let state = if saved.state.is_disabled && !is_taken {
            ", disabled as it was"
        } else {
            ""
        };
        let advice = unretired.map(|below| {
            format!(" Versions that the backup has retired stay in use, since the key has changed here since; `kedge keys retire --below {below}` retires them.")
        });
        Ok(Report::new(
            format!(
                "{backup}\n{verb} the key {name:?} with {}{state}.{}",
                count(versions, "version"),
                advice.unwrap_or_default()
            ),
            json!({"backup": backup_json, "dry_run": dry_run, "key": name, "versions": versions, "unretired_below": unretired}),
        ))
    }
}

impl SavedKey {
    fn of(record: &Record, values: &[Bytes]) -> Result<Self> {
        ensure!(
            (record.revisions.last()).is_some_and(|it| it.deleted_s.is_none()),
            "this key's import was unfinished at the time of the backup; try another one"
        );
        let state = KeyState::of(record);
        let stored =
            |value: Option<ValueRef>| values.get(record.values().position(|it| Some(it) == value)?);
        let versions = record.revisions.iter().map(|it| {
            let material = stored(it.value).and_then(|it| Material::of_stored(state.kind, it));
            Ok(ImportedVersion {
                number: it.number.try_into()?,
                created_s: Some(it.created_s),
                is_retired: it.deleted_s.is_some(),
                material: material.with_context(|| {
                    format!(
                        "version {} of this key was lost before the backup; try an earlier one",
                        it.number
                    )
                })?,
            })
        });
        Ok(Self {
            import: KeyImport {
                versions: versions.collect::<Result<_>>()?,
                allows_deletion: state.allows_deletion,
                is_trial: false,
            },
            state,
            version: record.version,
            labels: stored(record.details.as_ref().and_then(|it| it.labels)).cloned(),
        })
    }

    /// It can be repeated. Returns whether the key was there, and the backup's first version in use if one below it stays in use.
    async fn write(&self, client: &Client, name: &str) -> Result<(bool, Option<u32>), Error> {
        let (mut import, found) = (self.import.clone(), client.key_if_any(name).await?);
        // † A key gets its settings before its second version, so any other has had them, and may have changed them since.
        let Some(key) = found.filter(|it| !it.is_unfinished() || it.versions.len() > 1) else {
            return self.create(client, name).await.map(|()| (false, None));
        };
        let is_later = (import.versions.last()).is_some_and(|it| key.version(it.number).is_none())
            || labels_of(client, name)
                .await?
                .is_some_and(|it| it.version < self.version);
        let newest = key.versions.last().map(|it| it.number);
        for it in &mut import.versions {
            if let Some(held) = key.version(it.number) {
                // The newest is retired only to mark the key as unfinished.
                let is_retired = held.is_retired && Some(held.number) != newest;
                // † Only a backup that adds versions, or has a later change, is known to be newer than the key.
                it.is_retired = is_retired || (is_later && it.is_retired);
                it.created_s = it.created_s.filter(|_| held.is_imported);
            }
        }
        client.import_key(name, &import).await?;
        let saved = &self.import.versions;
        let differs =
            std::iter::zip(saved, &import.versions).any(|(a, b)| a.is_retired && !b.is_retired);
        let first = saved.iter().find(|it| differs && !it.is_retired);
        Ok((true, first.map(|it| it.number)))
    }

    /// The key is unfinished until it has its settings.
    async fn create(&self, client: &Client, name: &str) -> Result<(), Error> {
        let has_settings =
            self.state.is_disabled || self.state.rotation_period_s > 0 || self.labels.is_some();
        if self.import.is_trial || !has_settings {
            return client.import_key(name, &self.import).await.map(drop);
        }
        let trial = KeyImport {
            is_trial: true,
            ..self.import.clone()
        };
        client.import_key(name, &trial).await?;
        (client.import_key(name, &self.import.only(0..1).unfinished())).await?;
        if self.state.is_disabled {
            client.change_key(name, KeyChange::Disable).await?;
        }
        self.label(client, name).await?;
        if let period_s @ 1.. = self.state.rotation_period_s {
            client
                .change_key(name, KeyChange::RotateEvery(period_s))
                .await?;
        }
        client.import_key(name, &self.import).await.map(drop)
    }

    async fn label(&self, client: &Client, name: &str) -> Result<(), Error> {
        if let Some(labels) = self.labels.clone()
            && let Some(now) = labels_of(client, name).await?
            && now.labels.is_empty()
        {
            let unchanged_since = now.version;
            let label = Action::LabelKey {
                labels,
                unchanged_since,
                creates: None,
            };
            client
                .write(Write::new(name, label, Condition::Always))
                .await?;
        }
        Ok(())
    }
}

async fn labels_of(client: &Client, name: &str) -> Result<Option<History>, Error> {
    match client.query(Query::KeyLabels(name.into())).await? {
        Found::History(history) => Ok(history),
        _ => unreachable!("a query's answer is of its kind"),
    }
}
