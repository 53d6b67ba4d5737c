//! When no node answers, the pool asks a replica whether the registry has dropped them.
//!
//! A dead node's session is as silent as a stalled one's, and a client must wait out a stall, since a fleet's dials would
//! lengthen it. Only the registry can tell the two apart, and the next lease would come through those same nodes.

use std::{task::Context, time::Duration};

use kedge_core::{
    beacon::MAX_NODES,
    hello::Need,
    ids::IncarnationId,
    timing::{DROP_KILLED_AFTER, DROP_SILENT_AFTER, LONGEST_ROUND_TRIP},
};
use tokio::time::Instant;

use super::Pool;
use crate::driver::{
    beacon::{Beacon, News},
    credit::Claim,
};

/// The last nodes of a wave may be dropped well after the first.
const DROPPED_AFTER: [Duration; 3] = [
    DROP_KILLED_AFTER,
    DROP_SILENT_AFTER,
    DROP_SILENT_AFTER.saturating_mul(2),
];

/// It lasts for as long as requests wait and no node is heard.
pub(super) struct RollCall {
    since: Instant,
    queries: usize,
    /// The last query, and the nodes that it is about.
    open: Option<Box<(Beacon, Vec<IncarnationId>)>>,
}

impl RollCall {
    /// When a replica would know of a drop.
    pub fn due(&self) -> Option<Instant> {
        Some(self.since + *DROPPED_AFTER.get(self.queries)? + 2 * LONGEST_ROUND_TRIP)
    }
}

impl Pool {
    pub fn call_the_roll(&mut self, has_calls: bool, now: Instant) {
        let is_heard = |since| self.links.iter().any(|it| it.heard > since);
        (self.roll_call).take_if(|it| !has_calls || is_heard(it.since));
        if !has_calls || self.atlas.is_blank() {
            return;
        }
        let is_paced = self.is_paced(now);
        let roll_call = self.roll_call.get_or_insert(RollCall {
            since: now,
            queries: 0,
            open: None,
        });
        if roll_call.due().is_none_or(|at| now < at) {
            return;
        }
        roll_call.queries += 1;
        if !is_paced
            && let Some(replica) = self.seeds.next_replica()
            && self.credit.spend(Claim::Query, now).is_ok()
        {
            let links = (self.links.iter()).map(|it| (it.connection.incarnation, &it.address[..]));
            let dials = (self.dials.iter()).filter_map(|it| Some((it.target?.0, &it.address[..])));
            let (nodes, addresses): (_, Vec<_>) = links.chain(dials).take(MAX_NODES).unzip();
            let beacon = Beacon::once(replica, &addresses, &self.trust, self.source);
            (roll_call.open, self.unpolled) = (Some(Box::new((beacon, nodes))), true);
        }
    }

    pub fn hear_roll_call(&mut self, cx: &mut Context<'_>) {
        while let Some(open) = self.roll_call.as_mut().and_then(|it| it.open.as_mut())
            && let Some(news) = open.0.poll(cx)
        {
            if let News::Found(finding) = news {
                let mut gone = std::mem::take(&mut open.1);
                gone.retain(|node| finding.members.iter().all(|it| it.0 != *node));
                self.leave_dropped(&gone, finding.directions, Instant::now());
            }
        }
    }

    fn leave_dropped(&mut self, gone: &[IncarnationId], directions: Vec<String>, now: Instant) {
        if gone.is_empty() {
            return;
        }
        (gone.iter()).for_each(|&node| self.atlas.pass_over(node, now));
        (self.dials).retain(|it| it.target.is_none_or(|(node, _)| !gone.contains(&node)));
        for link in &mut self.links {
            if gone.contains(&link.connection.incarnation) {
                link.retire();
            }
        }
        let known = directions.iter().filter_map(|it| self.atlas.at(it));
        let distance = |node: &_| Some(self.atlas.distance(self.atlas.entry(*node)?.1));
        if let Some(node) = known.min_by_key(distance) {
            self.credit.restore_dials();
            self.dial_node(node, Need::Only, now);
        }
    }
}
