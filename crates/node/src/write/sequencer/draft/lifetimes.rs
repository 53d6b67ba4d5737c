//! Lifetimes: when they end, and when what has ended may be erased.
//!
//! Hosts control cluster time, so it only hides a secret. To erase a secret or an idempotency key
//! also takes a write by its own app, whose clock has passed its end.

use std::collections::BTreeMap;

use bytes::Bytes;
use hashbrown::HashMap;
use kedge_core::{
    clock::{ClientClock, Span},
    ids::AppId,
    limits::{IDEMPOTENCY_WINDOW, MIN_IDEMPOTENCY_KEYS},
    log::{Effect, Key, Record, Space},
    policy::Quota,
    session::MAX_LIFETIME_LAG_MS,
    status::DiskSpace,
    timing::MAX_SEQUENCER_SLOW_FOR,
    write::{Action, Write},
};
use kedge_store::{Queue, Usage};

use super::{
    Draft, Facts,
    forgotten::{self, MAX_WOBBLE_MS, SLACK_MS},
    restores,
    revisions::REVISION_BYTES,
    secrets::{RECORD_BYTES, disk_bytes},
};
use crate::message::ClientWrite;

/// With the registry's own allowance, as long as any term waits for an anchor.
const DATE_HOLDS_FOR_MS: u64 = MAX_SEQUENCER_SLOW_FOR.as_millis() as u64 - MAX_LIFETIME_LAG_MS;
/// Hosts may have held cluster time back this far when a secret's lifetime began, and still erase nothing early.
const HELD_BACK_MS: u64 = 3_600_000;
/// The most records that one sweep changes in each queue, and the most apps that it looks at.
const SWEEP: usize = 2000;
/// An expiry carries its whole record, so one counts once more for each this many revisions. A sweep so adds about 1 MiB to a block.
const REVISIONS_A_RECORD: usize = 16;
/// A second's sweeps so take about the room that the members have last told of, and none that upkeep needs.
const ROOM_AN_EXPIRY: u64 = 4 << 10;
/// Between searches of an app that is short of keys.
const SEARCH_PAUSE_MS: u64 = 60_000;
const WINDOW_MS: u64 = IDEMPOTENCY_WINDOW.as_millis() as u64;

#[derive(Default)]
pub(super) struct Lifetimes {
    /// Where the turns go on: to end lifetimes, to revive secrets, and to erase.
    next_app: [AppId; 3],
    /// From the apps that have written since they last had nothing to erase.
    leave: BTreeMap<AppId, Leave>,
    /// For each app, a writer's clock, cluster time and the log's version at one moment.
    marks: HashMap<AppId, (u64, u64, u64)>,
    told_ms: HashMap<AppId, u64>,
    searches: BTreeMap<AppId, Search>,
    /// When each app's last search began, in cluster time.
    searched_ms: HashMap<AppId, u64>,
    /// The earliest time on which a decision in this block rests.
    rests_on_ms: Option<u64>,
    /// Of the write in hand.
    pub date_ms: u64,
}

/// For keys whose ends came from a wrong time.
struct Search {
    from: Key,
    /// The last that is old enough, by the app's own clocks.
    old_version: u64,
    /// The time by which old keys have rightly ended.
    ended_ms: u64,
    /// The later of the writer's clock and cluster time.
    latest_ms: u64,
}

impl Search {
    fn finds(&self, key: &Record, time_ms: u64) -> bool {
        let began_ms = forgotten::began_ms(key);
        let has_ended = |at: u64| at + HELD_BACK_MS + WINDOW_MS <= self.ended_ms;
        (key.version <= self.old_version && key.expires_ms > Some(time_ms + WINDOW_MS))
            || (began_ms.is_some_and(has_ended)
                && key.expires_ms > Some(self.latest_ms + 2 * WINDOW_MS))
    }
}

#[derive(Clone, Copy, Default)]
struct Leave {
    /// The latest that a writer has told.
    clock_ms: u64,
    /// Keys that end by then began a whole window ago, by the writers' clocks alone.
    keys_ms: u64,
    quota: Quota,
}

impl Lifetimes {
    pub fn on_write(
        &mut self,
        app: AppId,
        (quota, usage): (Quota, Usage),
        clock_ms: Option<u64>,
        (time_ms, version): (u64, u64),
    ) {
        self.leave.entry(app).and_modify(|it| it.quota = quota);
        let Some(clock_ms) = clock_ms else {
            return;
        };
        self.told_ms.insert(app, clock_ms);
        // Most apps have nothing that could be erased, and each sweep would look at all that have written.
        let leave = match usage.idempotency_keys + usage.expired + usage.binned {
            0 => &mut Leave::default(),
            _ => self.leave.entry(app).or_default(),
        };
        let mut old_version = None;
        let mark = self
            .marks
            .entry(app)
            .or_insert((clock_ms, time_ms, version));
        // † Hosts can hold cluster time back while a key begins, so its age goes by two of the app's own readings.
        if clock_ms >= mark.0 + WINDOW_MS && time_ms >= mark.1 {
            leave.keys_ms = mark.1 + WINDOW_MS;
            old_version = (time_ms + SLACK_MS >= leave.keys_ms).then_some(mark.2);
        }
        if clock_ms.abs_diff(mark.0) >= WINDOW_MS || time_ms < mark.1 {
            *mark = (clock_ms, time_ms, version);
        }
        leave.clock_ms = leave.clock_ms.max(clock_ms);
        leave.quota = quota;
        let is_short = excess_keys(quota, usage) > 0
            && (self.searched_ms.get(&app)).is_none_or(|it| it.abs_diff(time_ms) > SEARCH_PAUSE_MS);
        if is_short || old_version.is_some() {
            self.searched_ms.insert(app, time_ms);
            let search = Search {
                from: forgotten::key(app),
                old_version: old_version.unwrap_or(0),
                ended_ms: clock_ms.min(time_ms) + SLACK_MS,
                latest_ms: clock_ms.max(time_ms),
            };
            self.searches.insert(app, search);
        }
    }

    /// Dates the write in hand. `None` if it must wait, since that or its certificate's end is in doubt.
    pub fn date(&mut self, job: &ClientWrite, now: Span) -> Option<()> {
        let is_certified = !now.is_wide() || now.latest_ms <= job.caller.expires_ms;
        let date_ms = now.date_ms(job.id.clock_ms()).filter(|_| is_certified)?;
        // A rollback to a write's date must keep every write before it.
        if !(date_ms..date_ms + MAX_WOBBLE_MS).contains(&self.date_ms) {
            self.date_ms = date_ms;
        }
        // † This node's host may have kept the news of an outage from it.
        self.rest_on(self.date_ms + DATE_HOLDS_FOR_MS);
        Some(())
    }

    /// The last time that one of the app's writers has told in this term.
    pub fn told_ms(&self, app: AppId) -> Option<u64> {
        self.told_ms.get(&app).copied()
    }

    pub fn date_ms(&self) -> u64 {
        self.date_ms
    }

    pub fn now_s(&self) -> u32 {
        (self.date_ms / 1000).try_into().unwrap_or(u32::MAX)
    }

    /// For a key's versions. In doubt a write's date is its writer's word, and an early one would use up the least wait.
    pub fn date_retirement(&mut self, facts: &Facts<'_>) -> u32 {
        self.begin_wait();
        let latest_s = facts.now.map_or(0, |it| it.latest_ms / 1000);
        self.now_s().max(latest_s.try_into().unwrap_or(u32::MAX))
    }

    /// For a delete that is kept for a time.
    pub fn date_deletion(&self, job: &ClientWrite, facts: &Facts<'_>) -> u32 {
        let in_doubt = facts.now.filter(|it| it.is_wide()).map(|it| it.latest_ms);
        // † Every server's clock may be behind, and the time for which it is kept would then be over too soon.
        let latest_ms = job.id.latest_clock_ms().max(in_doubt).unwrap_or(0);
        (self.now_s()).max((latest_ms / 1000).try_into().unwrap_or(u32::MAX))
    }

    /// Whether a lifetime or a wait would begin far in the future by one of the two clocks, since it counts from the later.
    pub fn would_begin_late(&self, job: &ClientWrite) -> bool {
        // † It would end that much too late, and no correction of the time moves an end.
        repeaters_clock(job)
            .is_some_and(|clock| clock.is_behind(self.date_ms) || clock.is_ahead(self.date_ms))
    }

    /// Something is to last from the write's date.
    pub fn begin_wait(&mut self) {
        self.rest_on(self.date_ms);
    }

    pub fn end_after(&mut self, seconds: u64, job: &ClientWrite) -> u64 {
        self.begin_wait();
        // † Every server's clock may be behind, and then catch up.
        let from_ms = self.date_ms.max(job.id.clock_ms().unwrap_or(0));
        from_ms + 1000 * seconds + SLACK_MS
    }

    fn rest_on(&mut self, time_ms: u64) {
        self.rests_on_ms = self.rests_on_ms.into_iter().chain([time_ms]).min();
    }
}

/// How many of an app's keys must go before it has room enough.
fn excess_keys(quota: Quota, usage: Usage) -> u64 {
    let most = quota.secrets.max(MIN_IDEMPOTENCY_KEYS);
    usage.idempotency_keys.saturating_sub(most * 9 / 10)
}

/// How many of an app's expired secrets must go before it is well within its share of the disks.
fn excess_on_disks(usage: Usage, room: u64) -> u64 {
    let share_of = |room: u64| room.saturating_mul(DiskSpace::SHARE);
    let (taken, expired) = (
        disk_bytes(&usage),
        usage.expired_bytes + RECORD_BYTES * usage.expired,
    );
    // They stay if the app would be refused without them too.
    if expired == 0 || taken - expired > share_of(room.saturating_add(usage.expired_bytes)) {
        return 0;
    }
    (taken.saturating_sub(share_of(room) / 2)).div_ceil(expired / usage.expired.max(1))
}

/// How many of an app's keys may go at all.
fn spare_keys(app: AppId, facts: &Facts<'_>) -> usize {
    // † Only its key stops a repeat that a host has held, unless it bears its first attempt's `Date`.
    let kept = facts.store.tuning().kept_keys;
    facts.store.usage(app).idempotency_keys.saturating_sub(kept) as usize
}

/// The date up to which the app's deleted secrets have been kept for long enough.
fn binned_before_ms(quota: Quota, agreed_ms: u64, facts: &Facts<'_>) -> u64 {
    if quota.keep_deleted_s == 0 {
        return u64::MAX;
    }
    let before_ms = agreed_ms.saturating_sub(1000 * u64::from(quota.keep_deleted_s) + SLACK_MS);
    // A delete with no date of its own has cluster time's, so what a correction has added to that is no time kept.
    let corrections = facts.policy.time_corrections.iter().rev();
    corrections.fold(before_ms, |before_ms, &(from_s, to_s)| {
        let [from_ms, to_ms] = [from_s, to_s].map(|it| 1000 * u64::from(it));
        match before_ms < to_ms && to_ms <= facts.time_ms + HELD_BACK_MS {
            true => before_ms.saturating_sub(to_ms.saturating_sub(from_ms)),
            false => before_ms,
        }
    })
}

pub(super) fn writers_clock(job: &ClientWrite) -> Option<ClientClock> {
    job.id.latest_clock_ms().map(ClientClock::at)
}

/// The same, but it allows for a keyed write that tells only its first attempt's time, and may be a late repeat.
fn repeaters_clock(job: &ClientWrite) -> Option<ClientClock> {
    let mut clock = writers_clock(job)?;
    if job.hashed.write.idempotency_key.is_some() && job.id.attempt_ms().is_none() {
        clock.good_for_ms = WINDOW_MS;
    }
    Some(clock)
}

/// Whether the write is a put that applies whether or not this secret has expired. That then decides only what history is kept.
fn applies_either_way(write: &Write, record: &Record) -> bool {
    let current = record.revisions.last().filter(|it| it.is_live());
    let holds = [current.map(|it| it.version), None].map(|it| write.condition.holds(it));
    holds == [true; 2] && matches!(write.action, Action::Put { .. })
}

impl Draft {
    /// The registry must not anchor the last block long after this time.
    pub fn take_lifetimes_from_ms(&mut self) -> Option<u64> {
        self.lifetimes.rests_on_ms.take()
    }

    /// A secret's record, with its lifetime brought up to date for a write. `None` if that is in doubt, or its writer's clock vetoes it.
    pub(super) fn settle(
        &mut self,
        key: &Key,
        write: &Write,
        job: &ClientWrite,
        facts: &Facts<'_>,
    ) -> Option<Option<Record>> {
        let record = self.record(key, facts);
        let Some(end_ms) = record.as_ref().and_then(|it| it.expires_ms) else {
            return Some(record);
        };
        let has_ended = end_ms <= facts.time_ms;
        let clock = match record.is_some_and(|it| applies_either_way(write, &it)) {
            true => repeaters_clock(job),
            false => writers_clock(job),
        };
        let is_disputed = clock.is_some_and(|it| it.disputes(end_ms, has_ended, facts.time_ms));
        // † Or the servers' clocks alone could free a lock, or erase what a correction of the time is to bring back.
        if is_disputed {
            return None;
        }
        self.review(key, facts);
        let record = self.record(key, facts);
        if record.as_ref().is_some_and(|it| !it.expired) {
            // It has ended by its writer's clock, but the earliest of the servers' can't hide it yet.
            if facts.now?.is_wide() && self.lifetimes.date_ms >= end_ms {
                return None;
            }
            // † Reads hide it soon after its end, so no later block may treat it as there.
            self.lifetimes.rest_on(end_ms);
        }
        Some(record)
    }

    /// Expired secrets that no writer's clock has let go of may take as much as the quota again.
    pub(super) fn has_room_to_expire(
        &mut self,
        app: AppId,
        quota: Quota,
        facts: &Facts<'_>,
    ) -> bool {
        let usage = self.usage(app, facts);
        usage.expired <= quota.secrets && usage.expired_bytes <= quota.bytes
    }

    /// Gives each app with work an equal part of a bounded effort.
    pub fn sweep(&mut self, facts: &Facts<'_>) {
        self.steady.follow(facts.time_ms);
        self.purge(facts);
        self.erase_misdated_keys(facts);
        for (turn, queue) in [Queue::Live, Queue::Revivable].into_iter().enumerate() {
            let next = &mut self.lifetimes.next_app[turn];
            let apps;
            (apps, *next) = facts.store.apps_due(queue, facts.time_ms, *next, SWEEP);
            let mut left = match queue {
                // An expiry takes room, and frees none yet. Reads hide what has ended meanwhile, but revive nothing.
                Queue::Live => (facts.disk_room / ROOM_AN_EXPIRY).clamp(1, SWEEP as u64) as usize,
                _ => SWEEP,
            };
            for (done, &app) in apps.iter().enumerate() {
                if left == 0 {
                    self.lifetimes.next_app[turn] = app;
                    break;
                }
                let (share, mut used) = ((left / (apps.len() - done)).max(1), 0);
                for key in facts.store.due_by_leaf(queue, app, facts.time_ms, share) {
                    if used < share {
                        used += 1 + self.review(&key, facts) / REVISIONS_A_RECORD;
                    }
                }
                left = left.saturating_sub(used);
            }
        }

        let Lifetimes {
            leave, next_app, ..
        } = &mut self.lifetimes;
        let mut rest = leave.range(next_app[2]..).map(|(app, it)| (*app, *it));
        let apps: Vec<_> = rest.by_ref().take(SWEEP).collect();
        next_app[2] = rest.next().map(|(app, _)| app).unwrap_or_default();
        let mut left = SWEEP;
        for (done, &(app, leave)) in apps.iter().enumerate() {
            let keys = self.erasable(app, leave, left / (apps.len() - done), facts);
            left -= keys.len();
            if keys.is_empty() {
                self.lifetimes.leave.remove(&app);
            }
            let mut forgotten = None;
            for key in keys {
                if self.overlay.get(key.parts()).is_none()
                    && let Some(record) = facts.store.record(&key)
                {
                    let end_ms = record
                        .expires_ms
                        .filter(|_| key.space == Space::Idempotency);
                    forgotten = forgotten.max(end_ms);
                    match self.remaining_labels(&record, facts) {
                        Some(labels) => self.erase_leaving(record, labels, facts),
                        None => self.recall.keep(None),
                    }
                }
            }
            if let Some(end_ms) = forgotten {
                self.note_forgotten(app, end_ms, facts);
            }
        }
    }

    /// A key that began while a clock was ahead would hold its app's allowance until that time comes.
    fn erase_misdated_keys(&mut self, facts: &Facts<'_>) {
        let is_needed = |(app, _): &(AppId, Search)| spare_keys(*app, facts) > 0;
        let mut searches = std::iter::from_fn(|| self.lifetimes.searches.pop_first());
        let Some((app, search)) = searches.find(is_needed) else {
            return;
        };
        let records = facts.store.reader().records_from(&search.from, SWEEP);
        let next = records.get(SWEEP - 1).map(|it| it.key.clone());
        for record in records
            .into_iter()
            .filter(|it| !forgotten::is_note(&it.key))
        {
            let is_misdated = search.finds(&record, facts.time_ms);
            if is_misdated && self.overlay.get(record.key.parts()).is_none() {
                self.note_forgotten(app, search.ended_ms, facts);
                self.erase(record, facts);
            }
        }
        (self.lifetimes.searches).extend(next.map(|from| (app, Search { from, ..search })));
    }

    /// Up to `limit` of the app's oldest records, among those whose end has come by both clocks.
    /// They are kept for longer while the app has room.
    fn erasable(&self, app: AppId, leave: Leave, limit: usize, facts: &Facts<'_>) -> Vec<Key> {
        // Counts and queues must be of one state, or what is already on its way out would count twice.
        let (usage, quota) = (facts.store.usage(app), leave.quota);
        let excess_bytes = (usage.bytes + usage.expired_bytes).saturating_sub(quota.bytes);
        let excess_secrets = ((usage.secrets + usage.expired).saturating_sub(quota.secrets))
            .max(excess_bytes.div_ceil((usage.expired_bytes / usage.expired.max(1)).max(1)))
            .max(excess_on_disks(usage, facts.disk_room));

        // † A clock that hosts can't set must agree.
        let agreed_ms = leave.clock_ms.min(facts.time_ms);
        let mut keys = Vec::new();
        for (queue, most, excess, vouched_ms) in [
            (
                Queue::IdempotencyKeys,
                spare_keys(app, facts),
                excess_keys(quota, usage),
                leave.keys_ms.min(agreed_ms),
            ),
            (
                Queue::Expired,
                usize::MAX,
                excess_secrets,
                leave.clock_ms.saturating_sub(HELD_BACK_MS).min(agreed_ms),
            ),
            (
                Queue::Binned,
                usize::MAX,
                0,
                binned_before_ms(quota, agreed_ms, facts),
            ),
        ] {
            let limit = most.min(limit - keys.len());
            let mut due = facts.store.due(queue, app, vouched_ms, limit);
            let excess = excess.min(limit as u64) as usize;
            if due.len() < excess {
                due = facts.store.due(queue, app, agreed_ms, excess);
            }
            keys.append(&mut due);
        }
        keys
    }

    /// Hides a secret whose end has come, or brings back one whose end has not. Returns how many revisions that writes.
    fn review(&mut self, key: &Key, facts: &Facts<'_>) -> usize {
        let is_over = |record: &Record| record.expires_ms.is_some_and(|at| at <= facts.time_ms);
        let Some(old) = self
            .record(key, facts)
            .filter(|it| it.expired != is_over(it))
        else {
            return 0;
        };
        let mut record = Record {
            version: self.header.version + 1,
            expired: !old.expired,
            ..old.clone()
        };
        if let Some(newest) = record
            .revisions
            .last_mut()
            .filter(|it| old.expired && it.is_live())
        {
            newest.version = record.version;
        }
        let (value, revisions) = (Bytes::new(), record.revisions.len());
        self.bytes += REVISION_BYTES * revisions.saturating_sub(2);
        self.note_past(record.version, restores::past(Some(&old), &[]));
        self.push(Some(old), Effect::Put { record, value }, facts);
        revisions
    }

    pub(super) fn erase(&mut self, record: Record, facts: &Facts<'_>) {
        self.erase_leaving(record, Bytes::new(), facts);
    }

    /// `labels` are those of its [remains](Record::remains).
    pub(super) fn erase_leaving(&mut self, record: Record, labels: Bytes, facts: &Facts<'_>) {
        let (key, version) = (record.key.clone(), self.header.version + 1);
        let effect = match record.remains() {
            Some(mut remains) => {
                remains.details.get_or_insert_default().labels = self.labels_at(version, &labels);
                Effect::Put {
                    record: Record { version, ..remains },
                    value: labels,
                }
            }
            None if record.is_gone() => Effect::Erase { key, version },
            None => Effect::Delete { key, version },
        };
        self.push(Some(record), effect, facts);
    }
}
