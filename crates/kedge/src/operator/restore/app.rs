//! One app's secrets, or a prefix of them, written back as a client would write them.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::stdin,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Args;
use futures_util::{StreamExt, stream};
use kedge_backup::Saved;
use kedge_client::{Client, Code, Condition, Error, History, Profile, Values, patiently};
use kedge_core::{
    ids::{AppName, Hash},
    log::Space,
    stages::Note,
    write::{Part, Restore, To, fitting},
};

use serde_json::json;

use crate::{
    exit,
    operator::{
        Operator,
        backup::open::{Opened, describe},
        issue::Issue,
    },
    report::{Report, count, examples},
    service::{
        patience::{MAX_RACES, Patience},
        present::present,
        together::{Writer, kinds, now_ms},
        with_client,
    },
};

/// Keeps thousands a second going over a 150 ms path.
const AT_ONCE: usize = 512;
const CERTIFICATE_LIFETIME: Duration = Duration::from_hours(6);

#[derive(Args)]
pub struct Selection {
    /// Only the names that start with this
    #[arg(long, requires = "app", default_value = "", hide_default_value = true)]
    prefix: String,
    // Makes the prefix equal to the backup. Off, since it deletes what was written since. Use it when those secrets are
    // unwanted too. See journal/switches-that-stay-off.md.
    /// Also delete the secrets there that the backup does not have
    #[arg(long, requires = "app")]
    prune: bool,
    /// Report what would happen, and write nothing
    #[arg(long, requires = "app")]
    pub dry_run: bool,
    #[arg(skip)]
    pub asks: bool,
}

struct Wanted {
    value: Bytes,
    expires_ms: Option<u64>,
    is_binary: bool,
    /// Its tags and its description.
    labels: Bytes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Created,
    Replaced,
    Unchanged,
    /// Its lifetime has ended since the backup.
    Expired,
    Deleted,
    /// Made since the backup, and left alone.
    Newer,
    /// A share has taken its name since it was written.
    Shadowed,
    /// It has its value, but not as a `SecretBinary`.
    AsText,
    /// AWS's `DeleteSecret` keeps versions of it, which the end of its lifetime would erase.
    Restorable,
    /// It was changed after it was compared, so it is compared again.
    Raced,
}

impl Selection {
    pub fn restore(
        &self,
        app: &AppName,
        mut opened: Opened<'_>,
        profile: Profile,
    ) -> Result<Report> {
        ensure!(
            opened.contents.policy.apps.contains_key(app),
            "the backup has no app {app}; check its name"
        );
        // All is read first, so that a damaged file changes nothing.
        let (id, mut wanted) = (app.id(), BTreeMap::new());
        let (has_losses, mut lacking) = (opened.contents.label.lost_values > 0, BTreeSet::new());
        while let Some(saved) = opened.next_record()? {
            let (key, newest) = (&saved.0.key, saved.0.revisions.last());
            if (key.app, key.space) != (id, Space::Secret) || !key.name.starts_with(&self.prefix) {
                continue;
            }
            // It holds a value that the cluster had lost as destroyed.
            if has_losses && newest.is_some_and(|it| it.value.is_none() && it.deleted_s.is_none()) {
                lacking.insert(key.name.to_string());
            } else {
                wanted.extend(Wanted::of(&saved).map(|it| (key.name.to_string(), it)));
            }
        }
        // The backup lacks these now, so what has their names is newer.
        let ended = wanted.extract_if(.., |_, it| it.has_ended()).count();
        let fates = as_writer(app, profile, opened.contents.label.secret, async |client| {
            self.write(client, &wanted, &lacking).await
        })?;
        let with = |fate| fates.iter().filter(move |it| *it.1 == fate).map(|it| it.0);
        let [shadowed, as_text, restorable] =
            [Fate::Shadowed, Fate::AsText, Fate::Restorable].map(|it| Vec::from_iter(with(it)));
        let [created, replaced, unchanged, expired, deleted, newer] = {
            use Fate::*;
            [Created, Replaced, Unchanged, Expired, Deleted, Newer].map(|fate| with(fate).count())
        };
        let expired = expired + ended;
        let (backup, backup_json) = describe(&opened.contents.label);
        let intro = match self.dry_run {
            true => "Nothing was written. A real run would end with ",
            false => "",
        };
        let mut text = format!(
            "{backup}\n{intro}{created} created, {replaced} replaced, {unchanged} unchanged, \
             {deleted} deleted, {expired} expired since."
        );
        if newer > 0 {
            text += &format!(" The backup lacks {newer} more, which --prune would delete.");
        }
        let (lacking, mut exit) = (Vec::from_iter(&lacking), 0);
        for (names, why) in [
            (
                &lacking,
                "stay as they are, since their values were lost or destroyed before the backup; try an earlier one",
            ),
            (
                &shadowed,
                "can't be written, since their names now lead into a share",
            ),
            (
                &as_text,
                "were a SecretBinary, and come as text; put them through AWS's interface",
            ),
            (
                &restorable,
                "stay deleted, since their lifetimes would erase what DeleteSecret keeps; use RestoreSecret or `kedge delete` first",
            ),
        ] {
            if !names.is_empty() {
                let names = Vec::from_iter(names.iter().map(|it| format!("{it:?}")));
                text += &format!("\nThese {why}:{}", examples(&names));
                exit = exit::NOT_FOUND;
            }
        }
        let json = json!({
            "lacking": lacking, "shadowed": shadowed, "as_text": as_text, "restorable": restorable,
            "backup": backup_json, "dry_run": self.dry_run, "created": created, "replaced": replaced,
            "unchanged": unchanged, "deleted": deleted, "expired": expired, "newer": newer,
        });
        Ok(Report { text, json, exit })
    }

    async fn write(
        &self,
        client: &Client,
        wanted: &BTreeMap<String, Wanted>,
        lacking: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, Fate>> {
        let present = Patience::new()
            .persist(|| client.list(&self.prefix))
            .await?
            .secrets;
        let others = (present.iter().map(|it| &it.name)).filter(|it| !wanted.contains_key(*it));
        let others = Vec::from_iter(others.filter(|it| !lacking.contains(*it)));
        if self.prune && self.asks && !self.dry_run && !others.is_empty() {
            confirm_erasure(&others)?;
        }
        let mut names = Vec::from_iter(others.into_iter().chain(wanted.keys()).cloned());
        let mut fates = BTreeMap::new();
        for races_left in (0..=MAX_RACES).rev() {
            let settled = self.settle(client, names, wanted, races_left > 0, &mut fates);
            names = (settled.await).context("stopped; the same command goes on from there")?;
            if names.is_empty() {
                break;
            }
        }
        if !self.dry_run {
            let any = format!("{}-", self.prefix);
            let name = fates.keys().next().unwrap_or(&any);
            crate::service::vouch::vouch_for_reads(client, name).await?;
        }
        Ok(fates)
    }

    /// Gives the names that another writer got to first. Each write is conditional, so any can be repeated.
    async fn settle(
        &self,
        client: &Client,
        names: Vec<String>,
        wanted: &BTreeMap<String, Wanted>,
        may_race: bool,
        fates: &mut BTreeMap<String, Fate>,
    ) -> Result<Vec<String>, Error> {
        let (patience, mut parts, mut raced) = (Patience::new(), Vec::new(), Vec::new());
        let judge = |name: &str, error: Error| match error.code {
            Code::VersionMismatch if may_race => Ok(Fate::Raced),
            Code::Forbidden if name.starts_with('@') => Ok(Fate::Shadowed),
            code => Err(Error::new(code, format!("at {name:?}: {error}"))),
        };
        let compare = async |name: String| {
            let compared = patience.persist(|| self.compare(client, &name, wanted.get(&name)));
            let compared = (compared.await).or_else(|it| judge(&name, it).map(|it| (it, None)))?;
            Ok((name, compared))
        };
        let compared = stream::iter(names).map(compare).buffer_unordered(AT_ONCE);
        let note = |(name, (fate, part))| {
            fates.insert(name, fate);
            parts.extend(part);
        };
        patience.finish(compared, note).await?;
        if self.dry_run {
            return Ok(raced);
        }

        let writer = Writer::new(client, &patience);
        // Unless one write takes all, the deletes go first, since those secrets may have taken the room.
        let are_many = fitting(&parts) < parts.len();
        let deletes = parts
            .extract_if(.., |it| it.removes() && are_many)
            .collect();
        for parts in [deletes, parts] {
            let judged = writer.write(parts).map(|(name, written)| {
                let fate = written.err().map(|it| judge(&name, it)).transpose()?;
                Ok((name, fate))
            });
            let note = |(name, fate)| match fate {
                Some(Fate::Raced) => raced.push(name),
                Some(fate) => _ = fates.insert(name, fate),
                None => {}
            };
            patience.finish(judged, note).await?;
        }
        Ok(raced)
    }

    /// What is to become of a secret, and the write for that.
    async fn compare(
        &self,
        client: &Client,
        name: &str,
        wanted: Option<&Wanted>,
    ) -> Result<(Fate, Option<Part>), Error> {
        if wanted.is_none() && !self.prune {
            return Ok((Fate::Newer, None));
        }
        let current = present(client, name).await?;
        let condition =
            (current.as_ref()).map_or(Condition::Absent, |it| Condition::Version(it.version));
        let wanted = match wanted {
            None => {
                return Ok((
                    Fate::Deleted,
                    current.map(|_| Part::delete(name).only_if(condition)),
                ));
            }
            Some(it) if it.has_ended() => return Ok((Fate::Expired, None)),
            Some(it) => it,
        };
        let fate = current.as_ref().map_or(Fate::Created, |_| Fate::Replaced);
        let has_value = current.is_some_and(|it| it.value.as_ref() == Some(&wanted.value));
        let mut part = Part::put(name, wanted.value.clone()).only_if(condition);
        if !has_value
            && wanted.expires_ms.is_none()
            && !wanted.is_binary
            && wanted.labels.is_empty()
        {
            return Ok((fate, Some(part)));
        }

        let history = async |values| {
            client
                .history(name, values)
                .await
                .map(Option::unwrap_or_default)
        };
        let all = history(Values::Writers).await?;
        let (newest, created_s) = all
            .revisions
            .last()
            .map_or((0, 0), |it| (it.number, it.created_s));
        if wanted.expires_ms.is_some()
            && let Some(note) = Note::of(&all.labels)
        {
            // This read does not find a kept delete, whose name is free.
            let shown = history(Values::None).await?;
            let top = shown.revisions.last().cloned().unwrap_or_default();
            if shown.version > 0 && note.is_restorable(&top, all.expires_ms.is_some()) {
                return Ok((Fate::Restorable, None));
            }
        }
        let (mut labels, mut binary) = (None, None);
        if wanted.is_binary || (fate == Fate::Created && !wanted.labels.is_empty()) {
            // This read does not find a deleted secret, whose labels a new one does not get.
            let base = client.history(name, Values::None).await?;
            labels = Some(wanted.labels.clone()).filter(|it| base.is_none() && !it.is_empty());
            let base = base.unwrap_or_else(|| History {
                labels: wanted.labels.clone(),
                ..History::default()
            });
            binary = kinds::binary_after(base, newest).filter(|_| wanted.is_binary);
        }
        let as_text = (wanted.is_binary && binary.is_none()).then_some(Fate::AsText);
        let has_kind = kinds::is_binary(&all.labels, newest, created_s) == Some(wanted.is_binary);
        // A rollback puts an end back only to the whole second.
        let ends = [
            wanted.expires_ms,
            wanted.expires_ms.map(|it| it - it % 1000),
        ];
        let has_end = ends.contains(&all.expires_ms);
        if has_value
            && has_end
            && let Some(fate) = has_kind.then_some(Fate::Unchanged).or(as_text)
        {
            return Ok((fate, None));
        }
        part.restore = Some(Box::new(Restore {
            to: To::Given,
            unchanged_since: all.version,
            expires_ms: wanted.expires_ms,
            labels: binary.or(labels),
            past: Default::default(),
        }));
        Ok((as_text.unwrap_or(fate), Some(part)))
    }
}

impl Wanted {
    /// `None` if it was hidden or deleted.
    fn of((record, values): &Saved) -> Option<Self> {
        // † Only its end counts, since a cluster time that was ahead marks as expired what has not ended.
        let newest = record
            .revisions
            .last()
            .filter(|_| record.binned_s().is_none())?;
        let stored = |value| {
            Some(
                record
                    .values()
                    .zip(values)
                    .find(|it| it.0 == value)?
                    .1
                    .clone(),
            )
        };
        let value = newest.readable()?;
        let labels = record.details.as_ref().and_then(|it| stored(it.labels?));
        let labels = labels.unwrap_or_default();
        let is_binary = kinds::is_binary(&labels, newest.number, newest.created_s);
        Some(Self {
            value: value.split(stored(value).expect("it is live")).0,
            expires_ms: record.expires_ms,
            is_binary: is_binary == Some(true),
            labels: kinds::without_versions(labels),
        })
    }

    fn has_ended(&self) -> bool {
        self.expires_ms.is_some_and(|it| it < now_ms() + 1000)
    }
}

/// A forgotten `--prefix` would erase what no backup has. A script has said `--prune`, and is not asked.
fn confirm_erasure(names: &[&String]) -> Result<()> {
    eprint!(
        "The backup lacks these:{}\nErase {} for good, with every version? Type yes: ",
        examples(&Vec::from_iter(names.iter().map(|it| format!("{it:?}")))),
        count(names.len(), "secret")
    );
    let mut typed = String::new();
    stdin().read_line(&mut typed)?;
    ensure!(typed.trim() == "yes", "nothing was changed");
    Ok(())
}

/// Works as a writer of the app, in a cluster that has this master secret.
pub(super) fn as_writer<T>(
    app: &AppName,
    profile: Profile,
    secret: Hash,
    work: impl AsyncFnOnce(&Client) -> Result<T>,
) -> Result<T> {
    let folder = tempfile::tempdir()?;
    let profile = writer_of(app, profile, folder.path())?;
    with_client(&profile, async |client| {
        check_target(app, secret, &client).await?;
        work(&client).await
    })
}

/// Or one app's secrets would be written into another, or staging's into production. Only the cluster knows a login's app, or a mapped one.
async fn check_target(app: &AppName, secret: Hash, client: &Client) -> Result<()> {
    let status = patiently(|| client.status()).await?;
    let status: serde_json::Value = serde_json::from_str(&status.json)?;
    ensure!(
        status["app"] == app.as_str(),
        "this profile does not name app {app}; use one of that app that may write, or an admin's"
    );
    // A cluster that was restored has another id, and the same secret.
    ensure!(
        status["secret_hash"] == json!(secret),
        "the backup is of another cluster, whose master secret is {secret:.16}; nothing was changed"
    );
    Ok(())
}

/// An app's own profile, or one that an admin's issues for the purpose.
fn writer_of(app: &AppName, profile: Profile, folder: &std::path::Path) -> Result<Profile> {
    if profile.admin.is_none() {
        return Ok(profile);
    }
    let out = folder.join("restore.toml");
    let instance = format!("restore-{:08x}", rand::random::<u32>());
    Issue::of_writer(app.clone(), instance, CERTIFICATE_LIFETIME, out.clone())
        .run(&Operator::new(profile)?)?;
    Ok(Profile::load(out)?)
}

#[test]
fn a_secret_that_a_fast_clock_has_marked_as_expired_is_in_the_backup() {
    use kedge_core::log::{Key, Record, ValueRef};
    let value = ValueRef {
        version: 1,
        len: 4,
        hash: [1; 16],
    };
    let key = Key::secret(Default::default(), "token");
    let record = Record {
        expired: true,
        ..Record::plain(key, value, None, Some(now_ms() + 3_600_000))
    };
    let wanted = Wanted::of(&(record, vec!["good".into()])).unwrap();
    assert!(wanted.value == "good" && !wanted.has_ended());
}
