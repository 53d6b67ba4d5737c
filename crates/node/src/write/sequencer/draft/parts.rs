//! Deciding a write of several secrets. Every part is planned before any takes effect, and all go in one block.

use kedge_core::{
    ids::AppId,
    log::{Key, Record},
    policy::Quota,
    write::{Action, Outcome, Part, Versions},
};

use super::{Draft, Facts, bin};
use crate::message::ClientWrite;

impl Draft {
    /// An error is the outcome of a batch that does not apply.
    pub(super) fn write_parts(
        &mut self,
        (app, quota): (AppId, Quota),
        parts: &[Part],
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Result<Versions, Outcome> {
        let (mut changes, mut expired) = (Vec::new(), Vec::new());
        for (place, write) in parts.iter().map(Part::alone).enumerate() {
            let key = Key::secret(app, &write.name);
            let old = self.settle(&key, &write, job, facts);
            let old = old.ok_or(Outcome::TimeInDoubt)?;
            let seen = bin::seen_by(&write.action, old.as_ref());
            let current = seen.and_then(Record::current).map(|it| it.version);
            // † One failed condition stops every part.
            if !write.condition.holds(current) {
                let place = place as u8;
                return Err(Outcome::BatchMismatch { place, current });
            }
            match seen.is_none() && write.action == Action::Delete {
                true => expired.extend(old.filter(|it| it.expired)),
                false => changes.push((place, write, key, old)),
            }
        }
        let versions = Versions::following(self.header.version, changes.iter().map(|it| it.0));

        // Each part must fit beside those planned before it, and deletes make room.
        changes.sort_by_key(|(_, write, ..)| !write.action.removes());
        let usage = *self.usage(app, facts);
        let plans = changes.into_iter().map(|(place, write, key, old)| {
            let hash = (write.action.value()).map_or([0; 16], |it| self.digest_key.value_hash(it));
            let version = versions.of(place).expect("each change has one");
            let target = (key, old.as_ref(), version);
            let (effect, _) = self.plan(quota, target, (&write, hash), job, facts)?;
            self.count(old.as_ref(), &effect, facts);
            Ok((place, old, effect))
        });
        let plans: Result<Vec<_>, Outcome> = plans.collect();
        *self.usage(app, facts) = usage;
        let mut plans = plans?;

        plans.sort_by_key(|it| it.0);
        for (place, old, effect) in plans {
            let version = self.push(old, effect, facts);
            self.decisions.authors.push((job.clone(), place, version));
        }
        // It is told that these are gone, so no correction of the time may bring one back.
        expired.into_iter().for_each(|it| self.erase(it, facts));
        Ok(versions)
    }
}
