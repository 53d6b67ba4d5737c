//! Which voter should lead, judged by measured round trips and by how slow its machine is.

use std::time::Duration;

use crate::{
    StateMachine,
    context::{Context, Motive},
    duty::SlotSet,
    membership::{MAX_SLOTS, Membership, NodeId, slot_of},
};

/// Another voter must be better by this and a twentieth, for `SETTLE`, so that noise moves nothing.
const MARGIN: Duration = Duration::from_millis(5);
const SETTLE: Duration = Duration::from_secs(2);

/// The wait after a hand-over that was needed and failed.
const RETRY_AFTER: Duration = Duration::from_secs(1);

type RoundTrips = [Option<Duration>; MAX_SLOTS];

#[derive(Default)]
pub(super) struct Placement {
    /// The other voters that are fit to lead, best first.
    successors: Vec<(Duration, NodeId)>,
    beaten_since: Option<Duration>,
    retry_at: Duration,
    /// The last successor that was tried, unless it was only a last resort.
    tried: Option<NodeId>,
}

impl Placement {
    pub fn successors(&self) -> Vec<NodeId> {
        self.successors.iter().map(|&(_, id)| id).collect()
    }

    /// Ranks the voters again, and returns one to hand over to now, if any.
    pub fn review<M: StateMachine>(
        &mut self,
        cx: &Context<M>,
        membership: &Membership,
        me: NodeId,
        is_caught_up: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, Motive)> {
        let now = cx.now();
        let others = || {
            membership
                .voters
                .iter()
                .filter_map(|&id| Some(cx.peers.with_id(id)?.1))
        };
        let mut measured: Vec<_> = others()
            .map(|report| (report.id, report.round_trips))
            .collect();
        measured.push((me, cx.peers.round_trips()));
        let handicap = |id| cx.handicap(cx.peers.with_id(id).map_or(cx.me, |(peer, _)| peer));
        let running = cx.peers.heard_by_any();
        let cost_of =
            |id| Some(cost(id, &measured, running, cx.slots)?.saturating_add(handicap(id)));

        let fit = others().filter(|report| report.fit_to_lead && is_caught_up(report.id));
        self.successors = fit
            .filter_map(|report| Some((cost_of(report.id)?, report.id)))
            .collect();
        self.successors.sort_unstable();

        // A hand-over to one that has since turned out unfit has failed, and is no reason to wait.
        let is_unfit = |tried: &mut NodeId| self.successors.iter().all(|(_, id)| id != tried);
        if self.tried.take_if(is_unfit).is_some() {
            self.retry_at = now;
        }
        let best = self.successors.first().copied();
        let is_beaten = best
            .filter(|&(_, id)| handicap(id).is_zero())
            .zip(cost_of(me))
            .is_some_and(|((best, _), own)| best.saturating_add(MARGIN + own / 20) < own);
        self.beaten_since = is_beaten.then(|| self.beaten_since.unwrap_or(now));
        let (motive, settle) = match handicap(me).is_zero() {
            true => (Motive::Distance, SETTLE),
            false => (Motive::Starved, Duration::ZERO),
        };
        let settled = self.beaten_since.is_some_and(|since| now >= since + settle);
        // Of three slots, only a leader that stays can carry the registry through this one's restart.
        let last_resort = || {
            let mut staying = others().map(|report| report.id);
            let is_needed = cx.retiring && cx.slots == 3;
            staying.find(|&id| is_needed && is_caught_up(id) && !cx.is_leaving(id))
        };
        let successor = (best.map(|(_, id)| id).or_else(last_resort))
            .filter(|_| (settled || !cx.fit_to_lead()) && now >= self.retry_at)?;
        self.beaten_since = None;
        (self.retry_at, self.tried) = (now + RETRY_AFTER, best.map(|(_, id)| id));
        Some((successor, cx.unfitness().unwrap_or(motive)))
    }
}

/// The round trip to a majority, which every commit waits for, plus half that to the farthest voter, whose confirms
/// wait for the leader. `None` if it can't reach a majority.
fn cost(
    id: NodeId,
    measured: &[(NodeId, RoundTrips)],
    running: SlotSet,
    slots: u8,
) -> Option<Duration> {
    let (_, own) = measured.iter().find(|&&(voter, _)| voter == id)?;
    let between = |(other, theirs): &(NodeId, RoundTrips)| {
        let (there, back) = (
            own.get(usize::from(slot_of(*other)))?,
            theirs.get(usize::from(slot_of(id)))?,
        );
        // The longer of the two, so that a slow clock can't make its own replica look near.
        Some((*there)?.max((*back)?))
    };
    let mut round_trips: Vec<_> = measured.iter().filter_map(between).collect();
    // A voter that others hear and this one doesn't is as bad as a very distant one.
    let unreached = (measured.len() - 1).saturating_sub(round_trips.len());
    // † Those that the leader does not hear too, or it would keep a bare quorum, in which one wrong clock casts doubt.
    let is_measured = |slot: u8| measured.iter().any(|(id, _)| slot_of(*id) == slot);
    let beyond = (0..slots).filter(|&slot| running.has(slot) && !is_measured(slot));
    let unreached =
        (unreached + beyond.filter(|&it| own[usize::from(it)].is_none()).count()) as u32;
    round_trips.push(Duration::ZERO);
    round_trips.sort_unstable();
    let farthest = *round_trips.last()? / 2 + Duration::from_secs(1) * unreached;
    Some(
        round_trips
            .get(usize::from(slots / 2))?
            .saturating_add(farthest),
    )
}
