//! What a node takes the present to be: the registry's last word, and the little time since.

use std::time::Duration;

use kedge_core::clock::{MAX_TIME_GAP_MS, Span};

/// Cluster time moves in steps, by votes that have travelled. So a reckoning can be this far out, either way.
const USUAL_LAG_MS: u64 = 750;
const VOTES_AGE_MS: u64 = 250;
/// Beyond this, a host's clock says too little about how much time has passed.
const COUNTS_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Reckoning {
    /// Its moments count the machine's sleeps, which the node's own clock leaves out.
    reading: Option<Reading>,
    slept: Duration,
    /// When the last sleep began, and how long it was.
    last_sleep: (Duration, Duration),
}

#[derive(Clone, Copy)]
struct Reading {
    /// About what it was, when the answer came.
    reckoned_ms: u64,
    at: Duration,
    asked_at: Duration,
    span: Option<Span>,
}

impl Reckoning {
    pub fn on_sleep(&mut self, began_at: Duration, length: Duration) {
        self.slept += length;
        self.last_sleep = (began_at, length);
    }

    pub fn on_confirmed(
        &mut self,
        (time_ms, span): (u64, Option<Span>),
        asked_at: Duration,
        at: Duration,
    ) {
        let (slept_at, length) = self.last_sleep;
        let asked_at = asked_at + self.slept - length * u32::from(asked_at <= slept_at);
        let at = at + self.slept;
        let said_ms = span.map_or(time_ms + USUAL_LAG_MS, |it| it.earliest_ms + VOTES_AGE_MS);
        // The registry may have said so at any moment of the round. The last reading tells which.
        let expected_ms = self.reading.map_or(u64::MAX, |it| it.reckoned_ms(at));
        let reckoned_ms = expected_ms.clamp(said_ms, said_ms + elapsed_ms(asked_at, at));
        self.reading = Some(Reading {
            reckoned_ms,
            at,
            asked_at,
            span,
        });
    }

    /// The registry's doubt, until the cluster time `time_ms` has caught up with it.
    pub fn doubt(&self, time_ms: u64) -> Option<Span> {
        (self.reading?.span).filter(|it| it.latest_ms > time_ms + MAX_TIME_GAP_MS)
    }

    /// † `None` after an outage, until the registry has vouched for the time again.
    pub fn now(&self, time_ms: u64, now: Duration, hosts_ms: u64) -> Option<Span> {
        let now = now + self.slept;
        let reading = self.reading.filter(|it| now < it.asked_at + COUNTS_FOR)?;
        let reckoned_ms = reading.reckoned_ms(now).max(time_ms);
        let (earliest_ms, latest_ms) = match self.doubt(time_ms) {
            Some(span) => {
                let age_ms = VOTES_AGE_MS + elapsed_ms(reading.at, now);
                (reckoned_ms, span.latest_ms + age_ms)
            }
            None => (refined_ms(reckoned_ms, hosts_ms).max(time_ms), reckoned_ms),
        };
        Some(Span {
            earliest_ms,
            latest_ms: earliest_ms.max(latest_ms),
        })
    }
}

impl Reading {
    fn reckoned_ms(&self, now: Duration) -> u64 {
        self.reckoned_ms + elapsed_ms(self.at, now)
    }
}

/// The host's clock only picks among the times that the reckoning allows.
fn refined_ms(reckoned_ms: u64, hosts_ms: u64) -> u64 {
    // † A write that is dated after its answer is undone by a rollback to a time when it could be read.
    match hosts_ms.abs_diff(reckoned_ms) <= USUAL_LAG_MS {
        true => hosts_ms,
        false => reckoned_ms.saturating_sub(USUAL_LAG_MS),
    }
}

fn elapsed_ms(since: Duration, now: Duration) -> u64 {
    now.saturating_sub(since).as_millis() as u64
}
