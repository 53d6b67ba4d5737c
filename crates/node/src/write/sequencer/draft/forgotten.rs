//! Refusing a write whose idempotency key may have been erased.
//!
//! A host can hold a request for any length of time, as a suspended node's socket does. So each app has a record
//! of the latest end among its erased keys, and a key ends a whole window after its first attempt's `Date`.

use bytes::Bytes;
use kedge_core::{
    clock::MAX_TIME_GAP_MS,
    ids::AppId,
    limits::IDEMPOTENCY_WINDOW,
    log::{Effect, Key, Record, Space, ValueRef},
    session::MAX_LIFETIME_LAG_MS,
};

use super::{Draft, Facts};

/// What each lifetime gets on top, with a second for the age of the clocks' votes, so that none ends early.
pub(super) const SLACK_MS: u64 = MAX_LIFETIME_LAG_MS + 1000;

/// A node's reckoning of the time steps back by less. A longer step is a correction, which dates must follow.
pub(super) const MAX_WOBBLE_MS: u64 = 2 * MAX_TIME_GAP_MS;

/// The record's own end is that time and this, so no release ever finds it due.
const NEVER_MS: u64 = 1 << 62;

/// No client's key is empty.
pub(super) fn key(app: AppId) -> Key {
    Key {
        app,
        space: Space::Idempotency,
        name: "".into(),
    }
}

pub(super) fn is_note(found: &Key) -> bool {
    *found == key(found.app)
}

/// In cluster time, for a key whose writer's clock was far ahead of that.
pub(super) fn began_ms(key: &Record) -> Option<u64> {
    Some(1000 * u64::from(key.revisions.last()?.created_s)).filter(|it| *it > 0)
}

/// The stretch of cluster time in which this sequencer knows that it was not set back.
#[derive(Default)]
pub(super) struct Steady(Option<(u64, u64)>);

impl Steady {
    pub fn follow(&mut self, time_ms: u64) {
        let goes_on = |it: &(u64, u64)| time_ms + MAX_WOBBLE_MS >= it.1;
        self.0 = Some((self.0.filter(goes_on).map_or(time_ms, |it| it.0), time_ms));
    }

    /// A `Date` is rounded down to a second.
    fn covers(&self, date_ms: u64) -> bool {
        self.0
            .is_some_and(|(since_ms, _)| date_ms + 1000 >= since_ms)
    }
}

impl Draft {
    /// Whether an earlier attempt of a write with this `Date` would have left no trace.
    pub(super) fn may_be_forgotten(&self, app: AppId, date_ms: u64, facts: &Facts<'_>) -> bool {
        let noted = self.record(&key(app), facts).and_then(|it| it.expires_ms);
        let window_ms = IDEMPOTENCY_WINDOW.as_millis() as u64;
        // A late repeat may bear any date in its key's window. A timely one's key went only if the time has been set back since.
        let key_lasts_ms = match date_ms.abs_diff(facts.time_ms) < window_ms {
            true if self.steady.covers(date_ms) => return false,
            true => window_ms - 1,
            false => 0,
        };
        // † It would apply again, over whatever was written since.
        noted.is_some_and(|it| NEVER_MS + date_ms + key_lasts_ms + SLACK_MS < it)
    }

    /// A key whose end is far off also says when it began, or one wrong clock could take its app's room until then.
    pub(super) fn put_key(
        &mut self,
        key: Key,
        old: Option<Record>,
        (value, hash): (Bytes, [u8; 16]),
        end_ms: u64,
        facts: &Facts<'_>,
    ) -> u64 {
        let near_ms = self.lifetimes.date_ms() + 2 * IDEMPOTENCY_WINDOW.as_millis() as u64;
        if end_ms <= near_ms {
            return self.put(key, old, (value, hash), Some(end_ms), facts);
        }
        let (version, len) = (self.header.version + 1, value.len() as u32);
        let current = ValueRef { version, len, hash }.shortened();
        let mut record = Record::plain(key, current, None, Some(end_ms));
        record.revisions[0].created_s = self.lifetimes.now_s();
        self.push(old, Effect::Put { record, value }, facts)
    }

    /// In the same block as the erasure of a key with this end.
    pub(super) fn note_forgotten(&mut self, app: AppId, end_ms: u64, facts: &Facts<'_>) {
        let (old, noted) = (self.record(&key(app), facts), Some(NEVER_MS + end_ms));
        if old.as_ref().and_then(|it| it.expires_ms) < noted {
            let nothing = (Bytes::new(), self.digest_key.value_hash(&[]));
            self.put(key(app), old, nothing, noted, facts);
        }
    }
}
