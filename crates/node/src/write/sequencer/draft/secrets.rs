//! Deciding one write to a secret: its condition, its new record, and its app's quota.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    log::{Effect, Key, Record, Revision, Settings, ValueKind, ValueRef},
    named::{KeyChange, KeyRefusal},
    policy::Quota,
    revise::{Added, MAX_KEPT, Revise, copy_name},
    status::DiskSpace,
    write::{Action, Outcome, Write},
};

use kedge_store::{Usage, is_object};

use super::{Draft, Facts, bin, restores, revisions::Edit};
use crate::{HashedWrite, message::ClientWrite};

pub(super) use super::revisions::REVISION_BYTES;

/// Roughly what a record takes on disk, besides its values.
pub(super) const RECORD_BYTES: u64 = 256;
/// More than a restored version adds to its secret's labels.
const KIND_NOTE_BYTES: u64 = 256;

/// What counts against an app's share of the disks, with one more record.
pub(super) fn disk_bytes(usage: &Usage) -> u64 {
    let records = usage.secrets + usage.expired + usage.idempotency_keys + 1;
    usage.stored_bytes.max(usage.bytes + usage.expired_bytes) + RECORD_BYTES * records
}

/// What is left to do once a record is edited.
enum Verdict {
    Store(Outcome),
    Erase,
    Leave(Outcome),
}

impl Draft {
    /// `None` if it can't be decided yet.
    pub(super) fn write(
        &mut self,
        app: AppId,
        quota: Quota,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        if let Some(version) = self.append(app, quota, job, facts) {
            return Some(Outcome::Done { version });
        }
        let HashedWrite {
            write, value_hash, ..
        } = &*job.hashed;
        let key = match write.action {
            Action::Key(change) => return self.change_key((app, quota), change, job, facts),
            Action::LabelKey {
                creates: Some(kind),
                ..
            } => return self.change_key((app, quota), KeyChange::Create(kind), job, facts),
            Action::LabelKey {
                unchanged_since, ..
            } => return Some(self.label_key((app, quota), unchanged_since, job, facts)),
            Action::ImportKey(ref import) => {
                let key = Key::named(app, &write.name);
                // † Or this key would call a destroyed one's signatures false.
                return Some(match self.takes_a_destroyed_number(&key, import, facts)? {
                    true => Outcome::KeyRefused(KeyRefusal::Differs),
                    false => self.import_key((app, quota), &write.name, import, facts),
                });
            }
            Action::Batch(ref parts) => return self.write_parts((app, quota), parts, job, facts),
            Action::Revise(Revise::ConfigureApp(_)) => Key::settings(app),
            _ => Key::secret(app, &write.name),
        };
        let Some(mut old) = self.settle(&key, write, job, facts) else {
            return Some(Outcome::TimeInDoubt);
        };
        let current = old.as_ref().and_then(Record::current).map(|it| it.version);
        if !write.condition.holds(current) {
            return Some(Outcome::VersionMismatch { current });
        }
        let labels = self.labels(old.as_ref(), &write.action, facts)?;
        let kind = self.kind_to_note(old.as_ref(), &write.action, facts)?;
        let erases = matches!(write.action, Action::Delete | Action::Revise(Revise::Purge));
        // It is told that there is none, so no correction of the time may bring one back.
        if let Some(expired) = old.take_if(|it| it.expired && erases) {
            self.erase_leaving(expired, labels.clone(), facts);
        }
        let bequest = self.bequeathed(old.as_ref(), &labels, &write.action, quota);
        let (first, past) = (
            self.header.version + 1,
            restores::past(old.as_ref(), &labels),
        );
        if let Action::Revise(Revise::Amend(amendment)) = &write.action {
            let mut outcome =
                self.amend((key.clone(), old, &labels), quota, amendment, job, facts)?;
            if let Outcome::Done { version } = &mut outcome {
                self.note_past(first, past);
                let labels = bin::noting(bequest, &amendment.labels);
                self.relabel(&key, labels, facts);
                *version = self.header.version;
            }
            return Some(outcome);
        }
        let target = (key.clone(), old.as_ref(), first);
        let (mut effect, outcome) =
            match self.plan(quota, target, (write, *value_hash, &labels), job, facts) {
                Ok(plan) => plan,
                Err(outcome) => return Some(outcome),
            };
        if let (Effect::Put { record, .. }, Some(_)) = (&mut effect, kind) {
            // † Or Vault's next write would turn a plain secret into JSON.
            record.details.get_or_insert_default().kind = kind;
        }
        self.note_past(first, past);
        self.push(old, effect, facts);
        let given = match &write.action {
            Action::Revise(Revise::Configure { labels, .. }) => labels.as_deref(),
            _ => None,
        };
        self.relabel(&key, bin::noting(bequest, given.unwrap_or_default()), facts);
        if let Action::Revise(Revise::Adopt { version, .. }) = write.action {
            let copy = Key::secret(app, &copy_name(&write.name, version));
            self.delete(copy.clone(), self.record(&copy, facts), facts);
        }
        Some(outcome)
    }

    /// That of the newest value, if this write destroys it and nobody has noted it. `None` while it is being read.
    fn kind_to_note(
        &mut self,
        old: Option<&Record>,
        action: &Action,
        facts: &Facts<'_>,
    ) -> Option<Option<(u64, ValueKind)>> {
        if let (Some(old), Action::Revise(Revise::Destroy(numbers))) = (old, action)
            && let Some(newest) = old.revisions.last().filter(|it| old.kind_of(it).is_none())
            && let Some(value) = newest.value.filter(|_| numbers.contains(&newest.number))
            && let Some(bytes) = self.stored(&old.key, value, facts)?
        {
            let kind = match is_object(&bytes) {
                true => ValueKind::JsonObject,
                false => ValueKind::Plain,
            };
            return Some(Some((newest.number, kind)));
        }
        Some(None)
    }

    /// The effect, at this version, of a write whose condition holds. An error is the outcome of one that has none.
    pub(super) fn plan(
        &mut self,
        quota: Quota,
        (key, old, version): (Key, Option<&Record>, u64),
        (write, hash, labels): (&Write, [u8; 16], &[u8]),
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Result<(Effect, Outcome), Outcome> {
        let remains = old.and_then(Record::remains);
        let (app, seen) = (key.app, bin::seen_by(&write.action, old, remains.as_ref()));
        let bytes = write.action.value().cloned().unwrap_or_default();
        let value = ValueRef {
            version,
            len: bytes.len() as u32,
            hash,
        };
        let is_new = matches!(
            write.action,
            Action::Put { .. } | Action::Revise(Revise::Add { .. })
        );
        let (stored, mut bytes) = match is_new {
            true => value.written_by(&bytes, &job.caller.instance),
            false => (value.shortened(), bytes),
        };
        let record = match (seen, &write.action) {
            (Some(seen), _) => seen.with_key(key),
            (
                None,
                Action::Revise(Revise::Delete(_) | Revise::DeleteNewest | Revise::Undelete(_)),
            ) => Record::empty(key),
            (None, _) => bin::heir(bin::kept(old, remains.as_ref()), self.lifetimes.now_s())
                .unwrap_or_else(|| Record::empty(key)),
        };
        let mut edit = self.edit(record, version, labels, quota);
        let deletes = edit.note.deletes();
        let mut verdict = match &write.action {
            // It also erases a history whose newest value Vault's delete has hidden.
            Action::Delete if seen.is_none() => Verdict::Leave(Outcome::NotFound),
            Action::Delete => Verdict::Erase,
            Action::Key(_) | Action::LabelKey { .. } | Action::ImportKey(_) | Action::Batch(_) => {
                unreachable!("it was decided above")
            }
            Action::Put {
                ttl_seconds: Some(_),
                ..
            } if self.lifetimes.would_begin_late(job) => Verdict::Leave(Outcome::TimeInDoubt),
            Action::Put {
                ttl_seconds: Some(_),
                ..
            } if !self.has_room_to_expire(app, quota, facts) => {
                Verdict::Leave(Outcome::QuotaExceeded)
            }
            // † Its end would erase the versions that AWS's delete has promised to keep.
            Action::Put {
                ttl_seconds: Some(_),
                ..
            } if edit.is_restorable() => Verdict::Leave(Outcome::Restorable),
            Action::Put { ttl_seconds, .. } => {
                edit.record.expires_ms =
                    ttl_seconds.map(|it| self.lifetimes.end_after(it.into(), job));
                self.put_within(quota, old, &mut edit, stored, facts);
                Verdict::Store(Outcome::Done { version })
            }
            Action::Revise(revise) => self.revise(revise, &mut edit, seen, [value, stored], facts),
        };
        if matches!(verdict, Verdict::Erase) && quota.keep_deleted_s > 0 {
            edit.bin(self.lifetimes.date_deletion(job, facts));
            verdict = Verdict::Store(Outcome::Done { version });
        }
        // A deletion ends by itself when the newest revision comes back.
        let is_back = edit.record.current().is_some() && old.and_then(Record::current).is_none();
        let is_noted = edit.note.deletes() != deletes && !is_back;
        if is_noted && let Some(noted) = self.store_note(&mut edit, labels) {
            bytes = noted;
        }
        edit.mark_change(old);
        let are_labels = |text: &[u8]| {
            let labels = seen.and_then(|it| it.details.as_ref()?.labels);
            labels.is_some_and(|it| it.has_hash(self.digest_key.value_hash(text)))
        };
        let (record, is_free) = (
            edit.record,
            is_noted
                || matches!(&write.action, Action::Revise(it) if matches!(it, Revise::Adopt { .. }) || it.is_mark(are_labels)),
        );
        let fits = |draft: &mut Self, new: &Record| match write.action {
            Action::Put { .. } => draft.fits_beside_unasked(quota, old, new, facts),
            _ => draft.fits(quota, old, new, facts),
        };
        match verdict {
            Verdict::Leave(outcome) => Err(outcome),
            Verdict::Erase => {
                let key = record.key;
                Ok((Effect::Delete { key, version }, Outcome::Done { version }))
            }
            Verdict::Store(_) if !is_free && !fits(self, &record) => Err(Outcome::QuotaExceeded),
            Verdict::Store(_) if !is_free && !self.has_disk_for(old, &record, facts) => {
                Err(Outcome::DisksFull)
            }
            Verdict::Store(outcome) => {
                self.bytes += REVISION_BYTES * record.revisions.len().saturating_sub(2);
                let value = record.brought().map_or_else(Bytes::new, |_| bytes);
                Ok((Effect::Put { record, value }, outcome))
            }
        }
    }

    fn revise(
        &mut self,
        revise: &Revise,
        edit: &mut Edit,
        old: Option<&Record>,
        [whole, value]: [ValueRef; 2],
        facts: &Facts<'_>,
    ) -> Verdict {
        let (app, version) = (edit.record.key.app, whole.version);
        let (now_s, newest) = (edit.now_s, edit.newest_number());
        let current = old.and_then(Record::current).map(|it| it.version);
        let mismatch = Verdict::Leave(Outcome::VersionMismatch { current });
        let differs = match revise {
            Revise::Add { follows, .. } => {
                let settings = self.settings(app, facts);
                let own = edit.record.details.as_ref().map(|it| it.settings);
                let has_own = !edit.record.has_only_inherited();
                match follows {
                    Some(number) if *number != if has_own { newest } else { 0 } => return mismatch,
                    None if settings.must_follow || own.is_some_and(|it| it.must_follow) => {
                        return Verdict::Leave(Outcome::MustFollow);
                    }
                    _ => edit.add(value, settings),
                }
                edit.record.expires_ms = None;
                let added = Added {
                    number: edit.newest_number(),
                    created_s: edit.record.current().map_or(now_s, |it| it.created_s),
                    has_labels: (edit.record.details.as_ref())
                        .is_some_and(|it| it.labels.is_some()),
                };
                return Verdict::Store(Outcome::Added { version, added });
            }
            Revise::Delete(_) | Revise::DeleteNewest | Revise::Undelete(_) | Revise::Destroy(_) => {
                let (since, deletion) = (revise.whole_since(), edit.note.deletion.clone());
                let is_stale = since.is_some() && since != old.map(|it| it.version);
                if is_stale || edit.turn(revise).is_none() {
                    return mismatch;
                }
                old.is_some_and(|it| it.revisions != edit.record.revisions)
                    || old.and_then(Record::binned_s) != edit.record.binned_s()
                    || deletion != edit.note.deletion
            }
            Revise::Purge if old.is_some() => return Verdict::Erase,
            Revise::Purge => false,
            Revise::Configure {
                unchanged_since: Some(since),
                ..
            } if old.map(|old| old.version) != Some(*since) => return mismatch,
            Revise::Configure { change, labels, .. } => {
                edit.configure(*change);
                if let Some(labels) = labels {
                    let note = std::mem::take(&mut edit.note);
                    edit.relabel(labels, (!labels.is_empty()).then_some(value));
                    // † Its writer has not seen AWS's versions and stages, or does not know of them.
                    if edit.note.essence() != note.essence() {
                        return mismatch;
                    }
                }
                true
            }
            Revise::NoteKind {
                kind,
                unchanged_since,
            } => {
                if old.map(|old| old.version) != Some(*unchanged_since) {
                    return mismatch;
                }
                edit.configure(Default::default()).kind = Some((newest, *kind));
                true
            }
            Revise::ConfigureApp(change) => {
                edit.configure(*change);
                true
            }
            Revise::Amend(_) => unreachable!("it has several effects, and is decided apart"),
            Revise::Adopt { version, .. } => return self.adopt(edit, *version, whole, facts),
        };
        match differs {
            true => Verdict::Store(Outcome::Done { version }),
            false => Verdict::Leave(Outcome::Done { version: 0 }),
        }
    }

    fn adopt(&self, edit: &mut Edit, from: u64, whole: ValueRef, facts: &Facts<'_>) -> Verdict {
        let Key { app, name, .. } = &edit.record.key;
        let copy = self.record(&Key::secret(*app, &copy_name(name, from)), facts);
        let held = copy.and_then(|copy| copy.current()?.value);
        let is_same = |held: ValueRef| held.has_hash(whole.hash);
        if !held.is_some_and(is_same) || !(1..whole.version).contains(&from) {
            return Verdict::Leave(Outcome::NotFound);
        }
        let revisions = &edit.record.revisions;
        if revisions.len() >= MAX_KEPT as usize {
            return Verdict::Leave(Outcome::QuotaExceeded);
        }
        // A delete that failed has left a copy of a value that the secret still has.
        let has =
            |it: &Revision| it.version == from || it.value.is_some_and(|it| it.version == from);
        if !revisions.iter().any(has) {
            edit.adopt(from, whole.shortened());
        }
        Verdict::Store(Outcome::Done {
            version: whole.version,
        })
    }

    /// Versions that nobody has asked for leave a quarter of the quota to current values, and get no
    /// write refused. So when room is short a secret's history stops growing.
    pub(super) fn put_within(
        &mut self,
        quota: Quota,
        old: Option<&Record>,
        edit: &mut Edit,
        value: ValueRef,
        facts: &Facts<'_>,
    ) {
        let settings = self.settings(edit.record.key.app, facts);
        edit.put(value, settings);
        let mut has_room = |new: &Record| {
            self.fits(spare(quota), old, new, facts) && self.has_disk_for(old, new, facts)
        };
        while edit.keeps_as_room_allows(settings) && !has_room(&edit.record) && edit.drop_oldest() {
        }
    }

    pub(super) fn fits(
        &mut self,
        quota: Quota,
        old: Option<&Record>,
        new: &Record,
        facts: &Facts<'_>,
    ) -> bool {
        let [before, after] = self.usages(old, new, facts);
        allows(quota, before, after)
    }

    /// Like [`Self::fits`], but older versions count only if this secret's settings ask for its own.
    pub(super) fn fits_beside_unasked(
        &mut self,
        quota: Quota,
        old: Option<&Record>,
        new: &Record,
        facts: &Facts<'_>,
    ) -> bool {
        let is_unasked = quota.versions > 0 && self.settings(new.key.app, facts).keep == 0;
        let usages = self.usages(old, new, facts);
        // Only a quota that was lowered leaves them above their limits.
        let most = match usages[0].aging_bytes() > quota.bytes {
            true => u64::MAX,
            false => spare(quota).bytes + kept_bytes(usages[0]).saturating_sub(most_kept(quota)),
        };
        let [before, after] = [(usages[0], old), (usages[1], Some(new))].map(|(usage, record)| {
            let asks = |it: &&Record| it.details.as_ref().is_some_and(|it| it.settings.keep > 0);
            let asked = record
                .filter(|it| !it.expired)
                .filter(asks)
                .map_or(0, Record::older_bytes);
            // AWS's interface lists each kept version there.
            let labels = usage.label_bytes;
            Usage {
                bytes: usage.bytes - (usage.older_bytes.saturating_sub(asked) + labels).min(most),
                ..usage
            }
        });
        (is_unasked && allows(quota, before, after)) || self.fits(quota, old, new, facts)
    }

    /// The app's, before and after.
    fn usages(&mut self, old: Option<&Record>, new: &Record, facts: &Facts<'_>) -> [Usage; 2] {
        let before = *self.usage(new.key.app, facts);
        let mut after = before;
        after.count(new.key.space, new, 1);
        old.inspect(|old| after.count(old.key.space, old, -1));
        [before, after]
    }

    /// Only a write that brings a value or a new name can be refused, so deletes always go on.
    pub(super) fn has_disk_for(
        &mut self,
        old: Option<&Record>,
        new: &Record,
        facts: &Facts<'_>,
    ) -> bool {
        let stored = |record: &Record| record.values().map(|it| u64::from(it.len)).sum::<u64>();
        let is_no_larger = old.is_some_and(|old| stored(new) <= stored(old));
        (old.is_some() && new.brought().is_none())
            || self.is_within_share(new.key.app, is_no_larger, facts)
    }

    /// Whether the app may store another value, which `is_no_larger` than those that it replaces or not.
    pub(super) fn is_within_share(
        &mut self,
        app: AppId,
        is_no_larger: bool,
        facts: &Facts<'_>,
    ) -> bool {
        if facts.disk_room == u64::MAX {
            return true;
        }
        let taken = disk_bytes(self.usage(app, facts));
        // An app that may not grow can still rotate its secrets, until garbage takes the last room.
        let share = match is_no_larger {
            true => 4 * DiskSpace::SHARE,
            false => DiskSpace::SHARE,
        };
        let room = facts.disk_room.saturating_sub(self.bytes as u64);
        taken <= room.saturating_mul(share)
    }

    pub(super) fn settings(&mut self, app: AppId, facts: &Facts<'_>) -> Settings {
        if let Some(settings) = self.settings.get(&app) {
            return *settings;
        }
        let record = self.record(&Key::settings(app), facts);
        let details = record.and_then(|record| record.details);
        let settings = details.map(|it| it.settings).unwrap_or_default();
        self.settings.insert(app, settings);
        settings
    }
}

/// What versions that nobody has asked for may fill.
pub(super) fn spare(quota: Quota) -> Quota {
    Quota {
        bytes: quota.bytes / 4 * 3,
        ..quota
    }
}

/// Of the older versions and the labels.
fn kept_bytes(usage: Usage) -> u64 {
    usage.aging_bytes() + usage.label_bytes
}

/// Where Vault's or AWS's writes have filled the quota, a rollback can still note a version's kind.
fn most_kept(quota: Quota) -> u64 {
    quota.bytes.saturating_add(KIND_NOTE_BYTES)
}

/// An app over its quota may still shrink or replace what it has.
pub(super) fn allows(quota: Quota, before: Usage, after: Usage) -> bool {
    after.secrets <= before.secrets.max(quota.secrets)
        && after.bytes <= before.bytes.max(quota.bytes)
        // Puts don't count these, so current values must not turn into them without end.
        && after.aging_bytes() <= before.aging_bytes().max(quota.bytes)
        && (kept_bytes(after) <= kept_bytes(before).max(most_kept(quota))
            || (before.aging_bytes() > quota.bytes && after.label_bytes <= quota.bytes))
}
