//! Deciding a write of several secrets. Every part is planned before any takes effect, and all go in one block.

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    limits::MAX_ANSWER_BYTES,
    log::{Key, Record, ValueRef},
    policy::Quota,
    write::{Action, Outcome, Part, Versions, Write},
};

use super::{Draft, Facts, bin, restores};
use crate::message::ClientWrite;

/// A part whose condition holds, and that has something to do.
struct Change<'a> {
    place: usize,
    part: &'a Part,
    write: Write,
    key: Key,
    old: Option<Record>,
    /// A kept value that it stores anew.
    copied: Option<ValueRef>,
    /// What it stores.
    value: Option<Bytes>,
    /// The old record's.
    labels: Bytes,
}

impl Draft {
    /// `None` if it can't be decided yet.
    pub(super) fn write_parts(
        &mut self,
        (app, quota): (AppId, Quota),
        parts: &[Part],
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        let (mut changes, mut expired) = (Vec::new(), Vec::new());
        for (place, part) in parts.iter().enumerate() {
            let (key, write) = (Key::secret(app, &part.name), part.alone());
            let Some(old) = self.settle(&key, &write, job, facts) else {
                return Some(Outcome::TimeInDoubt);
            };
            let remains = old.as_ref().and_then(Record::remains);
            let kept = bin::kept(old.as_ref(), remains.as_ref());
            let (restore, current) = (part.restore.as_deref(), current_version(old.as_ref()));
            let is_possible = restore.is_none_or(|it| self.can_restore(it, kept, job));
            // † One failed condition stops every part.
            if !write.condition.holds(current) || !is_possible {
                let place = place as u8;
                return Some(Outcome::BatchMismatch { place, current });
            }
            if write.action == Action::Delete && old.as_ref().is_none_or(Record::is_gone) {
                let ended = old.filter(|it| it.expired);
                expired.extend(ended.map(|it| Some((self.remaining_labels(&it, facts)?, it))));
            } else if restore.is_none_or(|it| restores::has_work(it, kept)) {
                changes.push(Change {
                    copied: restore.and_then(|it| restores::to_copy(it, kept)),
                    value: part.value.clone(),
                    labels: Bytes::new(),
                    place,
                    part,
                    write,
                    key,
                    old,
                });
            }
        }
        let read = self.read_for(&mut changes, facts)?;
        let expired: Vec<_> = expired.into_iter().collect::<Option<_>>()?;
        let written = read.and_then(|()| self.store_parts((app, quota), changes, job, facts));
        // It is told that these are gone, so no correction of the time may bring one back.
        for (labels, record) in expired.into_iter().filter(|_| written.is_ok()) {
            self.erase_leaving(record, labels, facts);
        }
        Some(written.map_or_else(|refusal| refusal, Outcome::BatchDone))
    }

    /// Fills in what the parts need of the stored values. It asks for all of those before it gives `None`.
    fn read_for(
        &mut self,
        changes: &mut [Change<'_>],
        facts: &Facts<'_>,
    ) -> Option<Result<(), Outcome>> {
        let len = |it: &Change<'_>| it.part.value_len() + it.copied.map_or(0, |it| it.secret_len());
        if changes.iter().map(len).sum::<usize>() > MAX_ANSWER_BYTES {
            return Some(Err(Outcome::TooLarge));
        }
        let read = |it: &Change<'_>| {
            let labels = self.labels(it.old.as_ref(), &it.write.action, facts);
            let copied = it.copied.map(|value| self.stored(&it.key, value, facts));
            labels.zip(copied.unwrap_or(Some(it.value.clone())))
        };
        let found: Option<Vec<_>> = Vec::from_iter(changes.iter().map(read))
            .into_iter()
            .collect();
        for (change, found) in changes.iter_mut().zip(found?) {
            (change.labels, change.value) = found;
            if change.copied.is_some() && change.value.is_none() {
                let (place, current) = (change.place as u8, current_version(change.old.as_ref()));
                return Some(Err(Outcome::BatchMismatch { place, current }));
            }
        }
        Some(Ok(()))
    }

    /// An error is the outcome of a batch that does not apply.
    fn store_parts(
        &mut self,
        (app, quota): (AppId, Quota),
        mut changes: Vec<Change<'_>>,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Result<Versions, Outcome> {
        let versions = Versions::following(self.header.version, changes.iter().map(|it| it.place));

        // Each part must fit beside those planned before it, and deletes make room.
        changes.sort_by_key(|it| !it.write.action.removes());
        let usage = *self.usage(app, facts);
        let plans = changes.into_iter().map(|it| {
            let version = versions.of(it.place).expect("each change has one");
            let (target, value) = ((it.key, it.old.as_ref(), version), it.value.as_ref());
            let effect = if let Some(restore) = &it.part.restore {
                self.plan_restore(quota, target, (restore, value, &it.labels), job, facts)?
            } else {
                let hash = value.map_or([0; 16], |it| self.digest_key.value_hash(it));
                let plan = self.plan(quota, target, (&it.write, hash, &it.labels), job, facts);
                plan?.0
            };
            self.count(it.old.as_ref(), &effect, facts);
            let given = it.part.restore.as_ref().and_then(|it| it.labels.clone());
            let bequest = self.bequeathed(it.old.as_ref(), &it.labels, &it.write.action, quota);
            let labels = bin::noting(bequest, given.as_deref().unwrap_or_default()).or(given);
            let past = restores::past(it.old.as_ref(), &it.labels);
            Ok((it.place, labels, past, it.old, effect))
        });
        let plans: Result<Vec<_>, Outcome> = plans.collect();
        *self.usage(app, facts) = usage;
        let (mut plans, mut relabelled) = (plans?, Vec::new());

        plans.sort_by_key(|it| it.0);
        for (place, labels, past, old, effect) in plans {
            relabelled.extend(labels.map(|it| (effect.key().clone(), it)));
            self.note_past(effect.version(), past);
            let version = self.push(old, effect, facts);
            self.note_author(job.clone(), place, version);
        }
        // The parts' own versions follow each other.
        for (key, labels) in relabelled {
            self.relabel(&key, Some(labels), facts);
        }
        Ok(versions)
    }
}

fn current_version(record: Option<&Record>) -> Option<u64> {
    Some(record?.current()?.version)
}
