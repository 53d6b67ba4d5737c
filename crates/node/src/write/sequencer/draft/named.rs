//! Deciding one change to a named key.

use bytes::Bytes;
use kedge_core::{
    clock::CLIENT_CLOCK_SLACK_MS,
    ids::AppId,
    log::{Effect, Key, Record, Revision, ValueRef},
    named::{
        Algorithm, ContextUse, DEFAULT_WAIT_SECONDS, KeyChange, KeyRefusal, KeyState, Material,
        was_imported,
    },
    policy::Quota,
    revise::{Added, MAX_KEPT},
    wire,
    write::Outcome,
};

use super::{Draft, Facts, chance_of};
use crate::message::ClientWrite;

impl Draft {
    /// `None` if it can't be decided yet.
    pub(super) fn change_key(
        &mut self,
        (app, quota): (AppId, Quota),
        change: KeyChange,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        let key = Key::named(app, &job.hashed.write.name);
        let (old, version, now_s) = (
            self.record(&key, facts),
            self.header.version + 1,
            self.lifetimes.now_s(),
        );
        // In doubt the date is the client's own word, which alone must not end a wait.
        let time_s = match change {
            KeyChange::Retire(_) => self.lifetimes.date_retirement(facts),
            KeyChange::Confirm | KeyChange::Rotate => now_s.min(
                (facts.now?.earliest_ms / 1000)
                    .try_into()
                    .unwrap_or(u32::MAX),
            ),
            _ => now_s,
        };
        // † Hosts can push cluster time ahead, so a client that tells no time has seen no wait pass.
        let clock_s = (job.id.clock_ms()).map_or(0, |ms| (ms / 1000) as u32);
        let least_wait_s = quota.min_destroy_wait_s.0;
        if matches!(change, KeyChange::Destroy(_)) {
            self.lifetimes.begin_wait();
        }
        let mut record = old.clone().unwrap_or_else(|| Record::empty(key.clone()));
        if let Err(refusal) = edit(&mut record, change, [time_s, clock_s], least_wait_s) {
            return Some(Outcome::KeyRefused(refusal));
        }
        if let (KeyChange::Destroy(_), Some(end_s)) = (change, KeyState::of(&record).doomed_from_s)
        {
            // † After an outage the date is the writer's word, and an early one would use up the wait.
            let is_cut_short = least_wait_s > 0
                && 1000 * u64::from(end_s.saturating_sub(least_wait_s)) + CLIENT_CLOCK_SLACK_MS
                    < facts.now?.latest_ms;
            if is_cut_short || self.lifetimes.would_begin_late(job) {
                return Some(Outcome::TimeInDoubt);
            }
        }
        let mut value = Bytes::new();
        let fresh = |purpose| self.fresh.subkey(purpose, &wire::encode(&(&key, version)));
        let (seed, chance) = (fresh("seed"), chance_of(&fresh("leap")));
        if matches!(
            change,
            KeyChange::Create(_) | KeyChange::CreateRotating(..) | KeyChange::Rotate
        ) {
            let kind = KeyState::of(&record).kind;
            if kind.encrypts() {
                self.note_context(&mut record, facts)?;
            }
            // † Or what is rewrapped would no longer open for the request that opened it before.
            let context = ContextUse::of(&record);
            let stored = |mut material: Material| {
                material.scheme.context = context;
                wire::encode(&material).into()
            };
            value = match &job.hashed.generated {
                _ if !kind.is_generated() => match context {
                    ContextUse::Bound => Bytes::copy_from_slice(seed.expose()),
                    _ => stored(Material::new(Algorithm::Seed(kind), seed.expose())),
                },
                Some(it) if it.scheme.algorithm.kind() == kind => stored(Material::clone(it)),
                // The write's node did not find this key, so it has been missing since the request began.
                _ => return Some(Outcome::KeyRefused(KeyRefusal::Missing)),
            };
            let Some(number) = self.next_number(&record, chance, facts) else {
                return Some(Outcome::KeyRefused(KeyRefusal::OutOfNumbers));
            };
            if !self.reserve(&key, number, facts) {
                return None;
            }
            let (len, hash) = (value.len() as u32, self.digest_key.value_hash(&value));
            record.revisions.push(Revision {
                number: number.into(),
                created_s: now_s,
                ..Revision::plain(ValueRef { version, len, hash }.shortened())
            });
        }
        let added = Added {
            number: record.revisions.last().map_or(0, |it| it.number),
            created_s: now_s,
            has_labels: false,
        };
        record.version = version;
        if change == KeyChange::Confirm {
            // It is read first, since nothing may wait once the key is gone.
            let tombstone = self.tombstone(&key, facts)?;
            self.delete(key, old, facts);
            // † Or the next key of this name would call this one's signatures false.
            self.reserve_numbers_of(&record, chance, facts);
            self.bury(&record, tombstone, facts);
        } else if let Some(labels) = job.hashed.write.action.value().filter(|it| !it.is_empty()) {
            // An effect brings only one value.
            let (version, len, hash) = (version + 1, labels.len() as u32, job.hashed.value_hash);
            let mut labelled = Record {
                version,
                ..record.clone()
            };
            labelled.details.get_or_insert_default().labels =
                Some(ValueRef { version, len, hash }.shortened());
            let steps = vec![(record, value), (labelled, labels.clone())];
            return Some(match self.store_all(quota, old, steps, facts) {
                Outcome::Done { version } => Outcome::Added { version, added },
                refused => refused,
            });
        } else if !self.fits_beside_unasked(quota, old.as_ref(), &record, facts) {
            return Some(Outcome::QuotaExceeded);
        } else if !self.has_disk_for(old.as_ref(), &record, facts) {
            return Some(Outcome::DisksFull);
        } else {
            self.bytes += super::secrets::REVISION_BYTES * record.revisions.len();
            self.push(old, Effect::Put { record, value }, facts);
        }
        Some(Outcome::Added { version, added })
    }

    /// An import before format 6 left it only in the material. `None` while that is being read.
    fn note_context(&mut self, record: &mut Record, facts: &Facts<'_>) -> Option<()> {
        let newest = record.revisions.last().and_then(|it| it.value);
        if ContextUse::of(record) == ContextUse::Bound
            && let Some(value) = newest.filter(|it| was_imported(*it))
            && let Some(stored) = self.stored(&record.key, value, facts)?
            && let Some(material) = Material::of_stored(KeyState::of(record).kind, &stored)
        {
            material.scheme.context.store_in(record);
        }
        Some(())
    }
}

/// All but a new version's seed. `times` are the cluster's and the client's, in seconds.
fn edit(
    record: &mut Record,
    change: KeyChange,
    times: [u32; 2],
    least_wait_s: u32,
) -> Result<(), KeyRefusal> {
    let later_s = times[0].max(times[1]);
    let is_before = |end_s: u32| times.iter().any(|now_s| *now_s < end_s);
    let mut state = KeyState::of(record);
    let newest = record.revisions.last().map(|it| it.number);
    let is_unfinished = record
        .revisions
        .last()
        .is_some_and(|it| it.deleted_s.is_some());
    match (change, newest, state.doomed_from_s) {
        (KeyChange::CreateRotating(kind, _), ..) if kind.is_generated() => {
            return Err(KeyRefusal::NoPeriod);
        }
        // An alias has the name.
        (KeyChange::Create(_) | KeyChange::CreateRotating(..), None, _)
            if record.details.is_some() =>
        {
            return Err(KeyRefusal::Exists);
        }
        (KeyChange::Create(kind), None, _) => state.kind = kind,
        (KeyChange::CreateRotating(kind, period_s), None, _) => {
            (state.kind, state.rotation_period_s) = (kind, period_s)
        }
        (_, None, _) => return Err(KeyRefusal::Missing),
        (KeyChange::Confirm | KeyChange::Cancel | KeyChange::CancelDisabled, _, None) => {
            return Err(KeyRefusal::NotDoomed);
        }
        (KeyChange::Cancel, ..) => state.doomed_from_s = None,
        (KeyChange::CancelDisabled, ..) => (state.doomed_from_s, state.is_disabled) = (None, true),
        // † No clock destroys a key, and none but a client's own can cut its wait short.
        (KeyChange::Confirm, _, Some(from_s)) if is_before(from_s) => {
            return Err(KeyRefusal::TooEarly);
        }
        (KeyChange::Confirm | KeyChange::Label | KeyChange::Import, ..) => {}
        (KeyChange::Disable, ..) => state.is_disabled = true,
        (_, _, Some(_)) => return Err(KeyRefusal::Doomed),
        (KeyChange::Create(_) | KeyChange::CreateRotating(..), ..) => {
            return Err(KeyRefusal::Exists);
        }
        // † Either would make a part of an imported key pass for the whole.
        (KeyChange::Rotate | KeyChange::Retire(_), ..) if is_unfinished => {
            return Err(KeyRefusal::Newest);
        }
        (KeyChange::RotateEvery(1..), ..) if state.kind.is_generated() => {
            return Err(KeyRefusal::NoPeriod);
        }
        (KeyChange::RotateEvery(period_s), ..) => state.rotation_period_s = period_s,
        (KeyChange::Enable, ..) => state.is_disabled = false,
        (KeyChange::AllowDeletion(allows), ..) => state.allows_deletion = allows,
        // Clients send the default as a number, and Vault's can choose no other. So from there on it is lengthened instead.
        (KeyChange::Destroy(wait_s), ..) if wait_s < least_wait_s.min(DEFAULT_WAIT_SECONDS) => {
            return Err(KeyRefusal::WaitTooShort(least_wait_s));
        }
        (KeyChange::Destroy(wait_s), ..) => {
            // † No writer alone ends a key sooner than the admins allow.
            let wait_s = wait_s.max(least_wait_s);
            state.doomed_from_s = Some(later_s.saturating_add(wait_s));
        }
        (KeyChange::Retire(below), Some(newest), _) if u64::from(below) > newest => {
            return Err(KeyRefusal::Newest);
        }
        (KeyChange::Retire(below), ..) => {
            for it in &mut record.revisions {
                it.deleted_s = (it.number < below.into()).then(|| it.deleted_s.unwrap_or(later_s));
            }
        }
        (KeyChange::Rotate, ..) if record.revisions.len() < MAX_KEPT as usize => {}
        (KeyChange::Rotate, ..) => {
            let retired_s = record.revisions[0].deleted_s.unwrap_or(0);
            // † Dropping a version destroys it, and a thousand rotations take seconds.
            let is_early = least_wait_s > 0 && is_before(retired_s.saturating_add(least_wait_s));
            if record.revisions[0].is_live() || is_early {
                return Err(KeyRefusal::TooManyVersions);
            }
            record.revisions.remove(0);
        }
    }
    state.store_in(record);
    Ok(())
}
