//! Cluster time and lifetimes, and the rule that no clock erases anything.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{
    clock::MAX_TIME_GAP_MS,
    log::{Block, Effect, Key, Space},
    write::{Action, Outcome},
};

use super::{history::marks_in, require};
use crate::{
    clients::{Kind, Operation},
    violation::Checked,
    world::{MachineId, Pid, World, clock::true_wall_ms},
};

/// What drifting by 1% towards wrong wall clocks can add up to in one run.
const DRIFT_MS: u64 = 400;
/// A wall clock that is less wrong than this passes for a right one.
const PLAUSIBLE_MS: u64 = 3000;
/// What a replica takes for current, and the age of the votes by which it does.
const STALE_MS: u64 = MAX_TIME_GAP_MS + 1000;
/// A lifetime's slack, and the most that a sequencer's own clock can add.
const LONGEST_SLACK_MS: u64 = 7000 + DRIFT_MS;

const HELD_BACK_MS: u64 = 59 * 60_000;

#[derive(Default)]
pub(crate) struct Times {
    /// The latest that a node has gone by in an answer.
    pub floor_ms: u64,
    /// Since when time may have gone back, because the admins have ordered it.
    pub excused_at: Option<Duration>,
    are_early_ends_undone: bool,
    /// By more than erasure allows for, and so that no node could tell.
    was_held_back: bool,
    /// Replicas whose hosts have told a lie that they could not see through.
    misled: BTreeSet<MachineId>,
}

impl World {
    /// Whether too few hosts ever lied to move cluster time.
    pub(crate) fn is_time_honest(&self) -> bool {
        2 * self.oracle.times.misled.len() < self.layout.replicas
    }

    /// A replica reads its clocks. It must see through a wrong wall clock, unless it has been away.
    pub(crate) fn see_clocks(&mut self, machine: MachineId, was_away: bool) {
        let clock = &self.machines[machine].clock;
        let error_ms = clock.unix_ms(self.now).abs_diff(true_wall_ms(self.now));
        // Until the cluster has a time, nothing shows a replica that its clock is wrong.
        let was_away = was_away || self.oracle.history.latest_ms == 0;
        if clock.has_lied || (error_ms > 1 && (was_away || error_ms < PLAUSIBLE_MS)) {
            self.oracle.times.misled.insert(machine);
        }
    }

    /// The registry tells a node the time.
    pub(crate) fn time_never_leaps(&mut self, time_ms: u64) -> Checked {
        let history = &mut self.oracle.history;
        history.latest_ms = history.latest_ms.max(time_ms);
        let lag_ms = true_wall_ms(self.now).saturating_sub(time_ms);
        self.oracle.times.was_held_back |=
            time_ms > 0 && lag_ms > HELD_BACK_MS && !self.is_time_honest();
        let lead_ms = time_ms.saturating_sub(true_wall_ms(self.now));
        require!(
            Time,
            lead_ms <= DRIFT_MS || !self.is_time_honest(),
            "cluster time is {lead_ms} ms ahead"
        );
        Ok(())
    }

    /// A node judges a certificate, after a confirm.
    pub(crate) fn time_never_falls(&mut self, pid: Pid, operation: usize) -> Checked {
        let time_ms = self.processes[pid].gate().expect("it runs").time_ms();
        let (times, floor_ms) = (
            &mut self.oracle.times,
            self.clients.operations[operation].time_floor_ms,
        );
        require!(
            Time,
            time_ms >= floor_ms || times.excused_at.is_some(),
            "operation {operation} is answered at {time_ms}, and an earlier one was at {floor_ms}"
        );
        times.floor_ms = times.floor_ms.max(time_ms);
        let gate = self.processes[pid].gate().expect("it runs");
        let latest_ms = gate.time_in_doubt().map_or(time_ms, |it| it.latest_ms);
        let sent_ms = true_wall_ms(self.clients.operations[operation].started_at);
        require!(
            Time,
            latest_ms + STALE_MS >= sent_ms || !self.is_time_honest(),
            "operation {operation} was sent at {sent_ms}, and is judged by {latest_ms}"
        );
        Ok(())
    }

    /// Each new block, before the history takes it in.
    pub(crate) fn see_lifetimes(&self, block: &Block) -> Checked {
        for effect in block.effects() {
            match effect {
                Effect::Put { record, .. } if record.key.space != Space::Secret => {}
                Effect::Put { record, value } if record.brought().is_some() => {
                    self.lifetime_is_as_asked(value, record.expires_ms)?;
                }
                Effect::Put { record, .. } if record.expired => self.has_ended(&record.key)?,
                Effect::Put { record, .. } => require!(
                    Time,
                    self.oracle.times.excused_at.is_some(),
                    "{} is back, and no admin has set the time",
                    record.key.name
                ),
                _ => self.erasure_was_agreed(effect, block)?,
            }
        }
        Ok(())
    }

    /// Once the faults are over: time is right or can be made so, and what has ended is gone.
    pub(crate) fn lifetimes_end(&self) -> Checked {
        let Some(stamp) = self.stamp() else {
            return Ok(());
        };
        let error_ms = stamp.time_ms.abs_diff(true_wall_ms(self.now));
        require!(
            Time,
            error_ms < 2000 || !self.is_time_honest(),
            "cluster time is {error_ms} ms off"
        );
        let overdue = (self.oracle.history).alive_past(stamp.time_ms.saturating_sub(2000));
        require!(Time, overdue.is_none(), "{overdue:?} has not expired");
        let early = self.oracle.history.expired_before(stamp.time_ms + 2000);
        require!(
            NothingLost,
            early.is_none() || !self.oracle.times.are_early_ends_undone,
            "{early:?} expired too early, and has not come back"
        );
        Ok(())
    }

    /// The admins have set the time.
    pub(crate) fn time_is_corrected(&mut self) -> Checked {
        let now_ms = true_wall_ms(self.now);
        let error_ms = self.stamp().map_or(0, |it| it.time_ms.abs_diff(now_ms));
        require!(
            Time,
            error_ms < 2000,
            "cluster time is still {error_ms} ms off"
        );
        self.oracle.times.are_early_ends_undone = true;
        Ok(())
    }

    fn lifetime_is_as_asked(&self, value: &[u8], end_ms: Option<u64>) -> Checked {
        let Some(number) = marks_in(value).next() else {
            return Ok(());
        };
        let operation = &self.clients.operations[number];
        let ttl_ms = match &operation.kind {
            Kind::Write(write) => match write.action {
                Action::Put { ttl_seconds, .. } => ttl_seconds.map(|it| 1000 * u64::from(it)),
                _ => None,
            },
            _ => None,
        };
        let span = true_wall_ms(operation.started_at)..=true_wall_ms(self.now) + LONGEST_SLACK_MS;
        // Only its writer's clock can keep a lifetime whole if the servers are misled.
        let is_whole = operation.tells_time(number) || self.is_time_honest();
        let early_ms = if is_whole { 0 } else { u64::MAX };
        let is_right = match (ttl_ms, end_ms) {
            (Some(ttl_ms), Some(end_ms)) => {
                end_ms - ttl_ms >= span.start().saturating_sub(early_ms)
                    && (end_ms - ttl_ms <= *span.end() || !self.is_time_honest())
            }
            (ttl_ms, end_ms) => ttl_ms == end_ms,
        };
        require!(
            Time,
            is_right,
            "operation {number} asked for {ttl_ms:?} ms in {span:?}, and ends at {end_ms:?}"
        );
        Ok(())
    }

    fn has_ended(&self, key: &Key) -> Checked {
        let history = &self.oracle.history;
        require!(
            NothingLost,
            history.has_ended(history.newest_version(key.app, &key.name)),
            "{} goes, and no lifetime of its has ended",
            key.name
        );
        Ok(())
    }

    /// No run is long enough for a true clock to let go of anything, and no app comes near its quota.
    fn erasure_was_agreed(&self, effect: &Effect, block: &Block) -> Checked {
        let (key, version) = (effect.key(), effect.version());
        let mut outcomes = block.receipts().iter().map(|it| it.outcome);
        // A named key's reservation of numbers goes once it is used.
        let is_reservation = key.space == Space::Settings && key.name.starts_with('#');
        if is_reservation
            || self.oracle.destroyed.contains(&key.app)
            || outcomes.any(|it| {
                it == Outcome::Done { version }
                    || it.parts().is_some_and(|it| it.all().contains(&version))
            })
        {
            return Ok(());
        }
        require!(
            NothingLost,
            key.space == Space::Secret,
            "the idempotency key {} is forgotten",
            key.name
        );
        let deletes_it = |operation: &Operation| {
            let app = self.clients.all[operation.client].caller.app.id();
            let delete = (kedge_core::audit::Verb::Delete, &*key.name);
            matches!(&operation.kind, Kind::Write(write)
                if kedge_core::audit::Verb::each(write).any(|it| it == delete) && app == key.app)
        };
        // A batch's erasures come right after its last version.
        let found_none = |outcome| match outcome {
            Outcome::BatchDone(versions) if versions.last() > 0 => {
                let between = versions.last() + 1..=version;
                let mut effects =
                    (block.effects().iter()).filter(|it| between.contains(&it.version()));
                !between.is_empty() && effects.all(|it| matches!(it, Effect::Erase { .. }))
            }
            other => matches!(other, Outcome::NotFound | Outcome::BatchDone(_)),
        };
        let is_deleted = matches!(effect, Effect::Erase { .. })
            && block.receipts().iter().any(|it| found_none(it.outcome))
            && self.clients.operations.iter().any(deletes_it);
        require!(
            NothingLost,
            is_deleted || self.oracle.times.was_held_back,
            "{} is erased, and its app did not ask",
            key.name
        );
        Ok(())
    }
}
