//! Holding one app's flood of writes to what the cluster takes without a queue.
//!
//! Reads wait for the head, so a queue anywhere in the log's way delays every app. While other apps are
//! at work, the one that writes more than all the rest gets a rate at this node, which rises while
//! writes are quick and falls when they are not. Its writes wait here instead. An app alone has no limit.

use std::{collections::HashMap, time::Duration};

use kedge_core::ids::AppId;
use tokio::time::Instant;

/// Bytes a second that one app may write however long writes take, shared among the nodes.
const CLUSTER_FLOOR: f64 = (4 << 20) as f64;
/// What an app may write at one node before its rate matters.
const BURST_BYTES: f64 = (256 << 10) as f64;
const PERIOD: Duration = Duration::from_millis(100);
/// Of an app's recent bytes, from one period to the next.
const KEPT: f64 = 0.9;
/// For each period: until the first queue, and afterwards. And for each wait with a queue.
const FIRST_RISE: f64 = 1.25;
const RISE: f64 = 1.03;
const FALL: f64 = 0.7;
/// A queue is a wait of a quarter more than the least, and this much.
const SLACK: Duration = Duration::from_millis(5);
/// The least wait is from this stretch and the one before.
const STRETCH: Duration = Duration::from_secs(30);
/// Nor is a shorter wait than this a queue. Inside one region, it is what filling the blocks takes.
const SHORT_WAIT: Duration = Duration::from_millis(60);
/// Other apps are at work if they read or wrote in all but one of so many seconds, the last of which
/// is still running. A lone request does not slow an import.
const SECONDS_WATCHED: usize = 4;

pub struct Pace {
    flows: HashMap<AppId, Flow>,
    recent_bytes: f64,
    began: Instant,
    /// Recent seconds by their number, each with the first two apps that were at work in it.
    at_work: [(u64, [Option<AppId>; 2]); SECONDS_WATCHED],
    period_began: Instant,
    /// The sum of this period's waits, and their number.
    waits: (Duration, u32),
    least_waits: [Duration; 2],
    stretch_began: Instant,
    term: u64,
}

struct Flow {
    recent_bytes: f64,
    /// In floors.
    rate: f64,
    credit_bytes: f64,
    credited_at: Instant,
    /// Only a rate that is in use has shown what the cluster can take.
    has_waited: bool,
    /// When the writes that were sent before its last fall have all been answered.
    settled_at: Option<Instant>,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            flows: HashMap::new(),
            recent_bytes: 0.0,
            began: now,
            at_work: Default::default(),
            period_began: now,
            waits: (Duration::ZERO, 0),
            least_waits: [Duration::MAX; 2],
            stretch_began: now,
            term: 0,
        }
    }

    /// The app has read here, or written anywhere.
    pub fn note(&mut self, app: AppId, now: Instant) {
        let this_second = (now - self.began).as_secs();
        let (second, apps) = &mut self.at_work[this_second as usize % SECONDS_WATCHED];
        if std::mem::replace(second, this_second) != this_second {
            *apps = [None; 2];
        }
        if *apps[0].get_or_insert(app) != app {
            apps[1] = Some(app);
        }
    }

    /// Takes the write, or says when to ask again.
    pub fn admit(
        &mut self,
        app: AppId,
        bytes: usize,
        nodes: usize,
        now: Instant,
    ) -> Result<(), Instant> {
        self.review(now);
        let has_company = self.has_company(app, now);
        let flow = self.flows.entry(app).or_insert_with(|| Flow::new(now));
        if has_company && 2.0 * flow.recent_bytes > self.recent_bytes {
            flow.spend(bytes as f64, CLUSTER_FLOOR / nodes.max(1) as f64, now)?;
        }
        flow.recent_bytes += bytes as f64;
        self.recent_bytes += bytes as f64;
        Ok(())
    }

    /// Any app's write took this long from here. Another term's sequencer may be further away.
    pub fn on_written(&mut self, waited: Duration, term: u64) {
        if std::mem::replace(&mut self.term, term) != term {
            (self.waits, self.least_waits) = ((Duration::ZERO, 0), [Duration::MAX; 2]);
        }
        self.waits = (self.waits.0 + waited, self.waits.1 + 1);
    }

    fn has_company(&self, app: AppId, now: Instant) -> bool {
        let this_second = (now - self.began).as_secs();
        let shared = self.at_work.iter().filter(|(second, apps)| {
            this_second < second + SECONDS_WATCHED as u64
                && apps.iter().flatten().any(|it| *it != app)
        });
        shared.count() >= SECONDS_WATCHED - 1
    }

    fn review(&mut self, now: Instant) {
        if now < self.period_began + PERIOD {
            return;
        }
        let kept = KEPT.powf((now - self.period_began).div_duration_f64(PERIOD));
        (self.period_began, self.recent_bytes) = (now, self.recent_bytes * kept);
        let (sum, count) = std::mem::take(&mut self.waits);
        let wait = sum.checked_div(count);
        if let Some(wait) = wait {
            if now >= self.stretch_began + STRETCH {
                (self.stretch_began, self.least_waits) = (now, [wait, self.least_waits[0]]);
            }
            self.least_waits[0] = self.least_waits[0].min(wait);
        }
        let least = self.least_waits[0].min(self.least_waits[1]);
        self.flows.retain(|_, flow| {
            wait.inspect(|wait| flow.adjust(*wait, least, now));
            flow.recent_bytes *= kept;
            flow.recent_bytes >= 1.0
        });
    }
}

impl Flow {
    fn new(now: Instant) -> Self {
        Self {
            recent_bytes: 0.0,
            rate: 1.0,
            credit_bytes: BURST_BYTES,
            credited_at: now,
            has_waited: false,
            settled_at: None,
        }
    }

    fn spend(&mut self, bytes: f64, floor: f64, now: Instant) -> Result<(), Instant> {
        let rate = self.rate * floor;
        let earned = rate * now.duration_since(self.credited_at).as_secs_f64();
        self.credit_bytes = BURST_BYTES.min(self.credit_bytes + earned);
        self.credited_at = self.credited_at.max(now);
        if self.credit_bytes < 0.0 {
            self.has_waited = true;
            // By then the rate may have risen.
            return Err(now + PERIOD.min(Duration::from_secs_f64(-self.credit_bytes / rate)));
        }
        self.credit_bytes -= bytes;
        Ok(())
    }

    fn adjust(&mut self, wait: Duration, least: Duration, now: Instant) {
        let has_waited = std::mem::take(&mut self.has_waited);
        if wait <= SHORT_WAIT.max(least + least / 4 + SLACK) {
            let rise = self.settled_at.map_or(FIRST_RISE, |_| RISE);
            self.rate *= if has_waited { rise } else { 1.0 };
        } else if self.rate > 1.0 && self.settled_at.is_none_or(|at| at <= now) {
            (self.rate, self.settled_at) = ((self.rate * FALL).max(1.0), Some(now + wait));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const FLOOD: AppId = AppId([1; 8]);
    const OTHER: AppId = AppId([2; 8]);
    const NODES: usize = 60;
    /// One node's part of 40 MB a second, in writes of 1 KB.
    const CLEARED_A_SECOND: u64 = 667;
    const ROUND_TRIP: Duration = Duration::from_millis(90);

    /// One that has seen another app at work in each of these seconds, and a time just after them.
    fn after(seconds: std::ops::Range<u64>) -> (Pace, Instant) {
        let began = Instant::now();
        let (mut pace, at) = (Pace::new(began), |second| {
            began + Duration::from_secs(second)
        });
        seconds
            .clone()
            .for_each(|second| pace.note(OTHER, at(second)));
        (pace, at(seconds.end))
    }

    /// Offers ten times what is cleared. Returns the writes taken and the longest wait, in the
    /// `seconds` after the first five.
    fn flood(has_company: bool, seconds: u64) -> (u64, Duration) {
        let (mut pace, began) = after(if has_company { 0..3 } else { 2..3 });
        let (mut queue, mut free_at) = (VecDeque::new(), began);
        let (mut taken, mut longest) = (0, Duration::ZERO);
        pace.on_written(ROUND_TRIP, 0);
        for step in 0..(5 + seconds) * 10 * CLEARED_A_SECOND {
            let now = began + Duration::from_secs(step) / (10 * CLEARED_A_SECOND) as u32;
            pace.note(if has_company { OTHER } else { FLOOD }, now);
            while let Some((_, waited)) = queue.pop_front_if(|(done, _)| *done <= now) {
                pace.on_written(waited, 0);
            }
            if pace.admit(FLOOD, 1000, NODES, now).is_ok() {
                free_at = free_at.max(now) + Duration::from_secs(1) / CLEARED_A_SECOND as u32;
                let wait = free_at + ROUND_TRIP - now;
                queue.push_back((now + wait, wait));
                if now >= began + Duration::from_secs(5) {
                    (taken, longest) = (taken + 1, longest.max(wait));
                }
            }
        }
        (taken, longest)
    }

    #[test]
    fn a_flood_gets_most_of_the_cluster_without_doubling_anyones_wait() {
        let (taken, longest) = flood(true, 100);
        assert!(taken > 100 * CLEARED_A_SECOND * 3 / 4, "{taken}");
        assert!(longest < 2 * ROUND_TRIP, "{longest:?}");
    }

    #[test]
    fn an_app_alone_is_not_held_back_and_nor_is_one_beside_a_flood() {
        assert!(flood(false, 1).0 >= 10 * CLEARED_A_SECOND - 1);
        let (mut pace, now) = after(0..3);
        let mut taken = |app, offered| {
            (0..offered)
                .filter(|_| pace.admit(app, 2000, NODES, now).is_ok())
                .count()
        };
        assert!(taken(FLOOD, 200) < 200);
        assert_eq!(taken(AppId([3; 8]), 50), 50);
    }
}
