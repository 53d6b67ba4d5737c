//! Deciding a run of writes on several threads, each with the keys that hash to it.
//!
//! Versions are positions in one log, and quotas are sums over an app. So each shard assumes that all earlier writes
//! are granted, and the protocol's thread then takes the plans in order for as long as that holds.

use std::hash::BuildHasher;

use hashbrown::{DefaultHashBuilder, HashMap};
use kedge_core::{
    format::Format,
    ids::AppId,
    log::{Entry, PutsAt, PutsRecord, Space, ValueRef},
    policy::Quota,
    revise::KEPT_BY_PUT,
    write::{Action, Outcome, Receipt},
};
use kedge_store::{PutsReader, SHARDS};
use rayon::prelude::*;

use super::{
    Draft, Facts, WriteKey, revisions,
    secrets::{REVISION_BYTES, allows, spare},
    write_key,
};
use crate::message::Forwarded;

/// Fewer are decided sooner than another thread wakes.
const MIN_WRITES: usize = 64;

/// One granted put. Its revisions are in its shard's buffer.
struct Plan {
    app: AppId,
    quota: Quota,
    write: WriteKey,
    old: PutsAt,
    new: PutsAt,
}

#[derive(Default)]
struct Shard<'a> {
    buffer: Vec<u8>,
    room: Vec<u8>,
    newest: HashMap<(AppId, &'a str), PutsAt>,
}

impl Draft {
    pub fn take_all(&mut self, writes: Vec<Forwarded>, facts: &Facts<'_>) {
        if writes.len() < MIN_WRITES || facts.format < Format::V3 || *SHARDS < 2 {
            return writes.into_iter().for_each(|it| self.take(it, facts));
        }
        let hasher = DefaultHashBuilder::default();
        let name =
            |it: &Forwarded| hasher.hash_one(it.job.as_ref().map(|it| &it.hashed.write.name));
        let owners = Vec::from_iter(writes.iter().map(|it| name(it) as usize % *SHARDS));
        let plan = |number| {
            let (mut shard, store) = (Shard::default(), facts.store.puts_reader());
            let own = (1..).zip(&writes).zip(&owners).filter(|it| *it.1 == number);
            let plan = |((place, write), _)| self.plan(write, place, &mut shard, &store, facts);
            let plans = Vec::from_iter(own.map_while(plan));
            (plans.into_iter(), shard.buffer)
        };
        let mut shards: Vec<_> = (0..*SHARDS).into_par_iter().map(plan).collect();
        let mut holds = true;
        for (write, owner) in writes.into_iter().zip(owners) {
            let (plans, buffer) = &mut shards[owner];
            let plan = plans.next().filter(|_| holds);
            holds = plan.is_some_and(|plan| self.adopt_plan(&write, plan, buffer, facts).is_some());
            match holds {
                true => {
                    (self.decisions.authors).extend(write.job.map(|it| (it, self.header.version)))
                }
                false => self.take(write, facts),
            }
        }
    }

    fn plan<'a>(
        &self,
        write: &'a Forwarded,
        place: u64,
        shard: &mut Shard<'a>,
        store: &PutsReader<'_>,
        facts: &Facts<'_>,
    ) -> Option<Plan> {
        let job = write.job.as_ref()?;
        let write = &job.hashed.write;
        let (
            Action::Put {
                value,
                ttl_seconds: None,
            },
            None,
        ) = (&write.action, &write.idempotency_key)
        else {
            return None;
        };
        let app = (facts.policy)
            .authorize_write(&job.caller, write, facts.time_ms)
            .ok()?;
        let name = write.name.as_bytes();
        let old = match shard.newest.get(&(app.id, &write.name[..])) {
            Some(old) => *old,
            None => match self.overlay.get((app.id, Space::Secret, name)) {
                Some(Entry::Puts(record)) => record.puts,
                Some(Entry::Whole(_)) => return None,
                None => store.puts(app.id, name)?,
            }
            .write(&mut shard.buffer),
        };
        let value = ValueRef {
            version: self.header.version + place,
            len: value.len() as u32,
            hash: job.hashed.value_hash,
        };
        let (puts, value) = (
            old.within(&shard.buffer),
            value.naming(&job.caller.instance),
        );
        let revision = revisions::next_revision(puts.newest().as_ref(), value, facts.now_s());
        let kept = revisions::kept(None, *self.settings.get(&app.id)?, app.quota.versions);
        let is_granted = write.condition.holds(puts.newest().map(|it| it.version))
            && (facts.receipts_since..=self.header.height).contains(&job.id.birth);
        let new = puts.then(&revision, kept.max(KEPT_BY_PUT), &mut shard.room);
        let new = new.filter(|_| is_granted)?.write(&mut shard.buffer);
        shard.newest.insert((app.id, &write.name), new);
        Some(Plan {
            app: app.id,
            quota: app.quota,
            write: write_key(app.id, job.id.nonce),
            old,
            new,
        })
    }

    /// Changes nothing if the write is a repeat, or does not fit.
    fn adopt_plan(
        &mut self,
        write: &Forwarded,
        plan: Plan,
        buffer: &[u8],
        facts: &Facts<'_>,
    ) -> Option<()> {
        let (job, app) = (write.job.as_ref()?, plan.app);
        let (old, puts) = (plan.old.within(buffer), plan.new.within(buffer));
        let before = *self.usage(app, facts);
        let mut after = before;
        after.count_put(old, puts);
        let is_granted = self.decided.get(&plan.write).is_none()
            && allows(spare(plan.quota), before, after)
            && self.is_within_share(app, puts.stored_bytes() <= old.stored_bytes(), facts);
        is_granted.then_some(())?;
        (self.lifetimes).on_write(app, plan.quota, job.id.clock_ms(), facts.time_ms);
        *self.usage(app, facts) = after;
        self.bytes += write.weight() + REVISION_BYTES * puts.count().saturating_sub(2);
        self.header.version += 1;
        let name = job.hashed.write.name.as_bytes();
        self.overlay.push_puts(PutsRecord { app, name, puts });
        let old = old.write(&mut self.decisions.old_steps);
        self.decisions.appended.push((old, job.clone()));
        let receipt = Receipt {
            ticket: write.ticket,
            write: plan.write,
            request: job.hashed.request_hash,
            outcome: Outcome::Done {
                version: self.header.version,
            },
        };
        self.decided.note(&receipt);
        self.decisions.receipts.push(receipt);
        Some(())
    }
}
