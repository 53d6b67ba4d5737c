//! Which servers are starved: those whose [lag](kedge_core::lag) is far above their peers'.
//!
//! Only a comparison counts, so a cluster or a region that is overloaded as a whole has none.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::IncarnationId,
    lag::{Starved, is_far_above},
};

use crate::{
    census::Census,
    fellows::{Fellow, Fellows},
};

/// For this long, in which the peers report too if the same load has struck them.
const PROVEN_AFTER: Duration = Duration::from_millis(550);
/// A verdict outlasts its cause, since the server may be better only for the work that it has lost.
const HELD_FOR: Duration = Duration::from_secs(10);
/// Where a role has starved this many holders in a row, the cause may be the work itself. The next keeps it this long.
const LEAST_TENURES_S: [u64; 5] = [0, 0, 15, 120, 900];
/// A holder that is well after this long ends the row.
const WELL_AFTER: Duration = Duration::from_secs(5);
const REVIEW_PERIOD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Starvation {
    pub starved: Starved,
    pub sequencer: Tenure,
    pub leader: Tenure,
    records: BTreeMap<IncarnationId, Record>,
    next_review: Duration,
}

#[derive(Default)]
struct Record {
    above_since: Option<Duration>,
    /// When it was last proven starved, and by how much its lag was then above its peers'.
    proven: Option<(Duration, Duration)>,
}

/// One server's time as the sequencer or the leader. Every replica follows it, so a new leader knows the past.
#[derive(Default)]
pub(crate) struct Tenure {
    holder: Option<IncarnationId>,
    since: Duration,
    is_starved: bool,
    starved_before: usize,
}

struct Server<'a> {
    id: IncarnationId,
    region: &'a str,
    lag: Duration,
}

impl Starvation {
    /// How much longer work waits at this server than at its peers. Zero unless it is starved.
    pub fn handicap(&self, id: &IncarnationId, now: Duration) -> Duration {
        let held = |it: &Record| it.proven.filter(|(at, _)| now < *at + HELD_FOR);
        (self.records.get(id).and_then(held)).map_or(Duration::ZERO, |(_, excess)| excess)
    }

    pub fn review(
        &mut self,
        census: &Census,
        fellows: &Fellows,
        me: (IncarnationId, &Fellow),
        now: Duration,
    ) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_PERIOD;
        // One that does not serve has other work than the rest, and is no measure for them.
        let nodes = census.seated.iter().filter_map(|(&id, node)| {
            let report = node.live_report(now).filter(|it| it.refusal.is_none())?;
            let (region, lag) = (&*node.slot.region, report.lag?);
            Some(Server { id, region, lag })
        });
        self.judge(nodes.collect(), now);
        let replicas = || fellows.iter().chain([me]);
        let heard = replicas().filter_map(|(id, replica)| {
            let (region, lag) = (&*replica.region, replica.machine_lag(now)?);
            Some(Server { id, region, lag })
        });
        self.judge(heard.collect(), now);

        (self.records).retain(|id, _| {
            census.seated.contains_key(id) || *id == me.0 || fellows.get(id).is_some()
        });
        let is_starved = |id: &IncarnationId| !self.handicap(id, now).is_zero();
        let nodes = census.seated.iter().filter(|(id, _)| is_starved(id));
        let replicas = replicas().filter(|(id, _)| is_starved(id));
        self.starved = Starved {
            nodes: nodes.map(|(_, it)| it.seat).collect(),
            replicas: replicas.map(|(_, it)| it.slot).collect(),
        };
    }

    pub fn follow_roles(&mut self, [sequencer, leader]: [Option<IncarnationId>; 2], now: Duration) {
        let judged = |id| (id, !self.handicap(&id, now).is_zero());
        let (sequencer, leader) = (sequencer.map(judged), leader.map(judged));
        self.sequencer.follow(sequencer, now);
        self.leader.follow(leader, now);
    }

    /// Compares each with the others, and with those of its region, whose machines or load may differ from the rest's.
    fn judge(&mut self, mut servers: Vec<Server<'_>>, now: Duration) {
        servers.sort_by_key(|it| it.lag);
        let all = Vec::from_iter(servers.iter().map(|it| it.lag));
        let mut by_region = BTreeMap::<_, Vec<_>>::new();
        for server in &servers {
            by_region.entry(server.region).or_default().push(server.lag);
        }
        for Server { id, region, lag } in servers {
            let usual = median_without(&all, lag).max(median_without(&by_region[region], lag));
            let usual = usual.filter(|it| is_far_above(lag, *it));
            let record = self.records.entry(id).or_default();
            if record.note(usual.map(|usual| lag - usual), now) {
                tracing::info!(process = ?id, ?lag, ?usual, "a server is starved");
            }
        }
    }
}

impl Tenure {
    /// Whether starvation may end it yet.
    pub fn may_end(&self, now: Duration) -> bool {
        let least = LEAST_TENURES_S[self.starved_before.min(LEAST_TENURES_S.len() - 1)];
        now >= self.since + Duration::from_secs(least)
    }

    fn follow(&mut self, holder: Option<(IncarnationId, bool)>, now: Duration) {
        let Some((holder, is_starved)) = holder else {
            return;
        };
        if self.holder.replace(holder) != Some(holder) {
            self.starved_before += usize::from(self.is_starved);
            self.since = now;
        }
        self.is_starved = is_starved;
        if !is_starved && now >= self.since + WELL_AFTER {
            self.starved_before = 0;
        }
    }
}

impl Record {
    /// Returns whether a verdict begins.
    fn note(&mut self, excess: Option<Duration>, now: Duration) -> bool {
        self.above_since = excess.map(|_| self.above_since.unwrap_or(now));
        let is_proven = self.above_since.is_some_and(|at| now >= at + PROVEN_AFTER);
        let Some(excess) = excess.filter(|_| is_proven) else {
            return false;
        };
        (self.proven.replace((now, excess))).is_none_or(|(at, _)| now >= at + HELD_FOR)
    }
}

/// The lower median of `sorted`, with `own` left out once.
fn median_without(sorted: &[Duration], own: Duration) -> Option<Duration> {
    let middle = sorted.len().checked_sub(2)? / 2;
    Some(sorted[middle + usize::from(own <= sorted[middle])])
}
