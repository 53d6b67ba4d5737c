//! Deciding writes against the state that the blocks in flight will make, and drafting blocks.

mod amend;
mod append;
mod bin;
mod decided;
mod forgotten;
mod gatherings;
mod hiding;
mod idle_answers;
mod import;
mod labels;
mod lifetimes;
mod mounts;
mod named;
mod overlay;
mod parts;
mod purge;
mod repeats;
mod reservations;
mod restores;
mod revisions;
mod rotation;
mod schedule;
mod secrets;

use std::ops::Range;

use bytes::Bytes;
use decided::{Decided, WriteKey};
use gatherings::{Gatherings, Turn};
use hashbrown::HashMap;
use kedge_core::{
    clock::Span,
    crypto::SecretKey,
    format::Format,
    generations::{last_client_version, term_start},
    ids::{AppId, AppName, Hash, Nonce},
    limits::{IDEMPOTENCY_WINDOW, MIN_IDEMPOTENCY_KEYS},
    log::{Block, DigestKey, Effect, Header, Key, Record, Settings, Space, ValueRef},
    named::KeyRefusal,
    policy::{App, Policy},
    view::View,
    wire,
    write::{Outcome, Receipt},
};
use kedge_store::{Store, Usage};
use lifetimes::Lifetimes;
use overlay::Overlay;
use repeats::Repeats;
use reservations::Reservations;

use super::{
    batch::{Batch, Decisions},
    recall::Recall,
};
use crate::{
    context::Context,
    message::{ClientWrite, Forwarded},
    write::receipts::Receipts,
};

/// What a decision depends on, besides the blocks in flight.
pub(crate) struct Facts<'a> {
    pub store: &'a Store,
    pub policy: &'a Policy,
    /// At which the cluster began.
    pub first_format: Format,
    /// What most members' disks can still take.
    pub disk_room: u64,
    pub receipts_since: u64,
    pub large_batch_bytes: usize,
    pub time_ms: u64,
    /// `None` after an outage, until the registry has vouched for the time.
    pub now: Option<Span>,
}

pub(super) struct Draft {
    digest_key: DigestKey,
    /// From which new keys' seeds come.
    fresh: SecretKey,
    /// The last batch's height, and the version of the last effect.
    header: Header,
    /// The versions that the first effect leaps over. Until then blocks keep the version at its start.
    leap: Range<u64>,
    decisions: Decisions,
    pub bytes: usize,
    overlay: Overlay,
    /// Only saves an allocation for each put.
    room: Vec<u8>,
    pub recall: Recall,
    reservations: Reservations,
    usage: HashMap<AppId, Usage>,
    settings: HashMap<AppId, Settings>,
    lifetimes: Lifetimes,
    schedule: schedule::Schedule,
    steady: forgotten::Steady,
    /// Where the search for destroyed apps goes on.
    purged_through: Option<AppName>,
    /// Where the walk over the records with lost values goes on.
    next_lost: Vec<u8>,
    mounts: mounts::Mounts,
    decided: Decided,
    repeats: Repeats,
    gatherings: Gatherings,
    idle_deletes: idle_answers::IdleDeletes,
}

impl Draft {
    pub fn new(
        base: &Header,
        term: u64,
        view: &View,
        digest_key: DigestKey,
        fresh: SecretKey,
        receipts: &Receipts,
    ) -> Self {
        let mut lifetimes = Lifetimes::default();
        lifetimes.date_ms = receipts.last_date_ms();
        let last = base.version.max(view.first_version());
        // † A history that the disks have lost may have given out the next versions.
        let mut leap = last..last.max(view.policy.generations.leaps.version);
        // † An earlier term's last blocks may be dropped here, and kept by a recovery from old disks.
        if term > 1 {
            leap.end = term_start(
                leap.end,
                chance_of(&fresh.subkey("term", &wire::encode(&term))),
            );
        }
        Self {
            digest_key,
            fresh,
            header: Header {
                version: leap.end,
                height: base.height,
                ..Header::default()
            },
            leap,
            decisions: Decisions::default(),
            bytes: 0,
            overlay: Overlay::default(),
            room: Vec::new(),
            recall: Recall::default(),
            reservations: Reservations::default(),
            usage: HashMap::new(),
            settings: HashMap::new(),
            lifetimes,
            schedule: Default::default(),
            steady: Default::default(),
            purged_through: None,
            next_lost: Vec::new(),
            mounts: Default::default(),
            idle_deletes: Default::default(),
            decided: Decided::new(receipts.iter()),
            repeats: Repeats::new(receipts.iter(), base.height),
            gatherings: Gatherings::default(),
        }
    }

    /// Of the last batch.
    pub fn height(&self) -> u64 {
        self.header.height
    }

    /// How many versions it has given out that this node has not applied.
    pub fn unapplied_versions(&self, facts: &Facts<'_>) -> u64 {
        let applied = facts.store.applied().version.max(self.leap.end);
        self.header.version.saturating_sub(applied)
    }

    pub fn is_empty(&self) -> bool {
        self.overlay.open_len() == 0 && self.decisions.receipts.is_empty()
    }

    /// Gives the write a receipt, or none if it can't be decided yet; its sender then asks again.
    pub fn take(&mut self, forwarded: Forwarded, facts: &Facts<'_>) {
        self.take_or_gather(forwarded, Turn::MayWait, facts);
    }

    pub fn has_gathered_write(&mut self, cx: &mut Context) -> bool {
        self.gatherings.has_released(cx)
    }

    /// Decides the next write that has waited for others like it, if there is one.
    pub fn take_gathered_write(&mut self, facts: &Facts<'_>) -> bool {
        let write = self.gatherings.next_released();
        (write.map(|(it, turn)| self.take_or_gather(it, turn, facts))).is_some()
    }

    fn take_or_gather(&mut self, forwarded: Forwarded, turn: Turn, facts: &Facts<'_>) {
        self.bytes += forwarded.weight();
        let mut receipt = Receipt {
            ticket: forwarded.ticket,
            write: [0; 16],
            request: [0; 16],
            outcome: Outcome::IdTooOld,
        };
        let (effects, version) = (self.overlay.open_len(), self.header.version);
        if let Some(job) = &forwarded.job {
            let app = facts
                .policy
                .authorize_write(&job.caller, &job.hashed.write, facts.time_ms)
                .ok();
            let app_id = app.map_or_else(|| job.caller.app.id(), |app| app.id);
            receipt.write = write_key(app_id, job.id.nonce);
            receipt.request = repeats::request_of(job, app_id, &self.digest_key);
            let earlier = self.decided.get(&receipt.write).copied();
            receipt.outcome = match earlier {
                Some((request, outcome))
                    if request == receipt.request
                        || job.hashed.repeats(request, &self.digest_key) =>
                {
                    outcome
                }
                Some(_) => Outcome::IdReused,
                None if job.id.birth < facts.receipts_since => Outcome::IdTooOld,
                // † A recovery can lower the head. A receipt at or below the birth could be forgotten unnoticed.
                None if job.id.birth > self.header.height => Outcome::IdTooOld,
                None if turn == Turn::MayWait && self.must_wait((job, app_id), &receipt, facts) => {
                    return self.gatherings.join(receipt.request, forwarded);
                }
                None => match self.decide((job, turn), app, &receipt, facts) {
                    Some(outcome) => outcome,
                    None => return self.keep(forwarded),
                },
            };
            // Nobody waits for one that has only made way.
            let has_made_way = (turn, receipt.outcome) == (Turn::AskAgain, Outcome::Overtaken);
            if earlier.is_none() && job.id.may_repeat() && !has_made_way {
                self.note_repeatable((job, app_id), &receipt, version, facts);
            }
        }
        if let Outcome::Done { version } | Outcome::Added { version, .. } = receipt.outcome
            && self.overlay.open_len() > effects
            && let Some(job) = forwarded.job
        {
            self.note_author(job, 0, version);
        }
        self.decided.note(&receipt);
        self.decisions.receipts.push(receipt);
    }

    fn note_author(&mut self, job: ClientWrite, place: usize, version: u64) {
        // A rollback dates erasures and imports by this, so it must agree with the dates of versions.
        let date_ms = self.lifetimes.date_ms();
        self.decisions.authors.push((job, place, version, date_ms));
    }

    /// `floor` is the epoch of the view that judged its writes.
    pub fn finish(&mut self, term: u64, floor: u64) -> Batch {
        self.header = Header {
            height: self.header.height + 1,
            term,
            floor,
            ..self.header.clone()
        };
        self.bytes = 0;
        let mut header = self.header.clone();
        if header.version == self.leap.end {
            header.version = self.leap.start;
        }
        Batch {
            header,
            key: self.digest_key.clone(),
            effects: self.overlay.finish_batch(),
            decisions: self.decisions.take(),
        }
    }

    pub fn on_applied(&mut self, block: &Block) {
        self.overlay.on_applied(block.header().version);
    }

    pub fn forget(&mut self, receipt: &Receipt) {
        self.decided.forget(&receipt.write);
    }

    fn decide(
        &mut self,
        (job, turn): (&ClientWrite, Turn),
        authorized: Option<&App>,
        receipt: &Receipt,
        facts: &Facts<'_>,
    ) -> Option<Outcome> {
        let Some(app) = authorized else {
            return Some(Outcome::Forbidden);
        };
        let is_overtaken =
            turn == Turn::AskAgain || self.is_overtaken((job, app.id), receipt, facts);
        // † Its condition, its number and its shift could each rest on a record that is old or gone.
        if facts.store.lost_app() == Some(app.id) {
            return Some(Outcome::LostRecord);
        }
        // † A higher version would pass for the next era's.
        if self.header.version >= last_client_version(self.leap.start) {
            return Some(Outcome::OutOfVersions);
        }
        let (request, clock_ms) = (job.hashed.request_hash, job.id.clock_ms());
        self.lifetimes.date(job, facts.now?)?;
        let usage = *self.usage(app.id, facts);
        self.lifetimes.on_write(
            app.id,
            (app.quota, usage),
            clock_ms,
            (facts.time_ms, self.header.version),
        );
        let Some(name) = &job.hashed.write.idempotency_key else {
            return match is_overtaken {
                true => Some(Outcome::Overtaken),
                false => self.write(app.id, app.quota, job, facts),
            };
        };
        let key = Key {
            app: app.id,
            space: Space::Idempotency,
            name: name.as_str().into(),
        };
        let old = self.record(&key, facts);
        if let Some(record) = &old {
            // Its answer is lost, so this may be a repeat. Left undecided, it would count against the term.
            let answer = record.current().and_then(|it| it.value);
            let Some(answer) = answer.filter(|_| !facts.store.has_lost(&key)) else {
                return Some(Outcome::IdTooOld);
            };
            let (first_request, outcome): ([u8; 16], _) =
                wire::decode(&self.stored(&key, answer, facts)??).ok()?;
            if job.hashed.repeats(first_request, &self.digest_key) {
                return Some(outcome);
            }
            // A key that is kept past its end is free for another write, and still stops the first.
            if record.expires_ms > Some(facts.time_ms) {
                return Some(Outcome::IdReused);
            }
            if let Some((clock, end_ms)) = lifetimes::writers_clock(job).zip(record.expires_ms)
                && clock.disputes(end_ms, true, facts.time_ms)
            {
                return Some(Outcome::TimeInDoubt);
            }
        }
        // Only now, since the key's own answer undoes nothing, and this one says that the write was not applied.
        if is_overtaken {
            return Some(Outcome::Overtaken);
        }
        if clock_ms.is_some_and(|it| self.may_be_forgotten(app.id, it, facts)) {
            return Some(Outcome::IdTooOld);
        }
        // Each key takes memory on every node, whatever becomes of its write.
        let most = app.quota.secrets.max(MIN_IDEMPOTENCY_KEYS);
        if self.usage(app.id, facts).idempotency_keys >= most {
            return Some(Outcome::TooManyIdempotencyKeys);
        }
        let expires_ms = self.lifetimes.end_after(IDEMPOTENCY_WINDOW.as_secs(), job);
        let version = self.header.version;
        let outcome = self.write(app.id, app.quota, job, facts)?;
        // Remembering this refusal would take the room that is lacking, and bar a retry.
        if matches!(
            outcome,
            Outcome::DisksFull
                | Outcome::QuotaExceeded
                | Outcome::TimeInDoubt
                | Outcome::KeyRefused(KeyRefusal::TooManyVersions)
        ) {
            return Some(outcome);
        }
        if self.header.version == version && !self.has_room_for_answer(app.id, job, facts) {
            return Some(Outcome::DisksFull);
        }
        if let Some(end_ms) = old.as_ref().and_then(|it| it.expires_ms) {
            self.note_forgotten(app.id, end_ms.min(clock_ms.unwrap_or(0)), facts);
        }
        let answer = Bytes::from(wire::encode(&(request, outcome)));
        let hashed = (answer.clone(), self.digest_key.value_hash(&answer));
        self.put_key(key, old, hashed, expires_ms, facts);
        Some(outcome)
    }

    fn put(
        &mut self,
        key: Key,
        old: Option<Record>,
        (value, hash): (Bytes, [u8; 16]),
        expires_ms: Option<u64>,
        facts: &Facts<'_>,
    ) -> u64 {
        let current = ValueRef {
            version: self.header.version + 1,
            len: value.len() as u32,
            hash,
        };
        let previous = old.as_ref().and_then(|old| old.current()?.value);
        let record = Record::plain(key, current, previous, expires_ms);
        self.push(old, Effect::Put { record, value }, facts)
    }

    fn delete(&mut self, key: Key, old: Option<Record>, facts: &Facts<'_>) -> u64 {
        self.push(
            old,
            Effect::Delete {
                key,
                version: self.header.version + 1,
            },
            facts,
        )
    }

    fn count(&mut self, old: Option<&Record>, effect: &Effect, facts: &Facts<'_>) {
        for (record, sign) in [(old, -1), (effect.record(), 1)] {
            if let Some(record) = record {
                let Key { app, space, .. } = record.key;
                self.usage(app, facts).count(space, record, sign);
            }
        }
    }

    fn push(&mut self, old: Option<Record>, effect: Effect, facts: &Facts<'_>) -> u64 {
        self.count(old.as_ref(), &effect, facts);
        if effect.key().space == Space::Settings {
            self.settings.remove(&effect.key().app);
        }
        self.header.version = effect.version();
        self.overlay.push(effect);
        self.decisions.replaced.push(old);
        self.header.version
    }

    fn record(&self, key: &Key, facts: &Facts<'_>) -> Option<Record> {
        match self.overlay.get(key.parts()) {
            Some(entry) => entry.record(),
            None => facts.store.record(key),
        }
    }

    /// One of a record's values. `None` if the write in hand must wait for it, and `Some(None)` if it is lost.
    fn stored(&mut self, key: &Key, value: ValueRef, facts: &Facts<'_>) -> Option<Option<Bytes>> {
        let unapplied = self.overlay.value(value.version).map(Some);
        unapplied.or_else(|| self.recall.value(key, value, facts.store))
    }

    fn usage(&mut self, app: AppId, facts: &Facts<'_>) -> &mut Usage {
        self.usage
            .entry(app)
            .or_insert_with(|| facts.store.usage(app))
    }
}

fn chance_of(fresh: &SecretKey) -> u64 {
    u64::from_le_bytes(Hash(*fresh.expose()).truncated())
}

pub(crate) fn write_key(app: AppId, nonce: Nonce) -> WriteKey {
    Hash::of("kedge write id", &(app, nonce)).truncated()
}
