//! A client that can reach only a load balancer gets all its links through that.
//!
//! A *gate* is a seed that has led to a member, and is no member's own address. It may as well be one node's other name.
//! So the client goes on dialling members, ever more rarely, and forgets the gate as soon as one answers.

use std::time::Duration;

use kedge_core::{hello::Need, ids::IncarnationId};
use tokio::time::Instant;

use super::{MAX_LINKS, Pool};
use crate::{
    driver::{
        connection::Miss,
        link::{Health, Link},
    },
    surroundings::jittered,
};

/// How often a pause of a second doubles.
const DOUBLINGS: u8 = 6;

#[derive(Default)]
pub(super) enum Way {
    #[default]
    Unknown,
    Gate(Box<Gate>),
    /// Some member has answered at its own address.
    Direct,
}

pub(super) struct Gate {
    address: String,
    /// Its last dial failed, so the other seeds take turns.
    has_failed: bool,
    /// Of members' own addresses.
    misses: Backoff,
    /// The balancer chooses the node, and may choose the same one each time.
    spares: Backoff,
}

struct Backoff {
    times: u8,
    until: Instant,
}

impl Backoff {
    fn new(now: Instant) -> Self {
        Self {
            times: 0,
            until: now,
        }
    }

    /// The first time is free.
    fn again(&mut self, now: Instant) {
        let seconds = (1 << self.times.min(DOUBLINGS)) - 1;
        self.until = now + jittered(Duration::from_secs(seconds));
        self.times = self.times.saturating_add(1);
    }
}

impl Way {
    /// A session would need its node's own address for its next stream.
    pub fn lets_links_rest(&self) -> bool {
        !matches!(self, Self::Gate(_))
    }

    /// Dials that find nobody would use up the credit that a fail-over needs.
    pub fn allows_members(&self, now: Instant) -> bool {
        !matches!(self, Self::Gate(gate) if now < gate.misses.until)
    }

    fn is_confined(&self) -> bool {
        matches!(self, Self::Gate(gate) if gate.misses.times > 0)
    }
}

impl Pool {
    pub(super) fn learn_way(&mut self) {
        let links = self.links.iter().filter(|it| it.member.is_some());
        let nearest = links.clone().min_by_key(|it| it.member.map(|it| it.rank));
        match (&mut self.way, nearest) {
            (Way::Direct, _) | (_, None) => {}
            _ if links.clone().any(|it| self.atlas.has_address(&it.address)) => {
                self.way = Way::Direct;
            }
            (Way::Gate(gate), Some(link)) => gate.address.clone_from(&link.address),
            (Way::Unknown, Some(link)) => {
                self.way = Way::Gate(Box::new(Gate {
                    address: link.address.clone(),
                    has_failed: false,
                    misses: Backoff::new(link.opened),
                    spares: Backoff::new(link.opened),
                }));
            }
        }
    }

    pub(super) fn note_way(&mut self, address: &str, miss: Option<&Miss>, now: Instant) {
        let Way::Gate(gate) = &mut self.way else {
            return;
        };
        match (self.atlas.has_address(address), miss) {
            (true, None | Some(Miss::TurnedAway)) => self.way = Way::Direct,
            (true, Some(_)) => {
                gate.misses.again(now);
                if gate.misses.times == DOUBLINGS {
                    let gate = &gate.address;
                    tracing::info!(
                        "no key node answers at its own address, so every connection goes through {gate:?}"
                    );
                }
            }
            (false, miss) => {
                gate.has_failed = matches!(miss, Some(Miss::Absent | Miss::Failed));
                if gate.has_failed {
                    gate.misses.until = now;
                }
            }
        }
    }

    /// It can't choose its nodes, so it wants those that it has, best first.
    pub(super) fn confined_to(&self) -> Vec<IncarnationId> {
        let is_kept = |link: &&Link| self.way.is_confined() && stays(link);
        let mut links = Vec::from_iter(self.links.iter().filter(is_kept));
        links.sort_by_key(|it| (it.member.map(|it| it.rank), it.id));
        links.iter().map(|it| it.connection.incarnation).collect()
    }

    /// Replaces the last link at once and a spare at leisure, and looks whether members can be reached after all.
    pub(super) fn keep_up_through_gate(&mut self, may_dial_spare: bool, now: Instant) {
        let (is_dialling, is_confined) = (self.dials_at_gate() > 0, self.way.is_confined());
        let Way::Gate(gate) = &mut self.way else {
            return;
        };
        let serves = |link: &&Link| stays(link) && link.health < Health::Refusing;
        let mut serving = self.links.iter().filter(serves);
        let is_content = serving.clone().count() > 1 && serving.any(Link::is_home);
        if is_content {
            gate.spares = Backoff::new(now);
        }
        if !self.links.iter().any(stays) {
            if !is_dialling && self.search.paused_until <= now {
                self.dial_gate(Need::Extra, now);
            }
        } else if is_confined && may_dial_spare && self.dials.len() < 2 {
            if !is_content && !is_dialling && gate.spares.until <= now {
                gate.spares.again(now);
                self.dial_gate(Need::Spare, now);
            } else if let Some(entry) = self.atlas.any().filter(|_| self.dials.is_empty()) {
                self.dial_node(entry.incarnation, Need::Spare, now);
            }
        }
    }

    /// A second may go beside one that is silent, since the balancer may have chosen a dead node.
    pub(super) fn dial_gate(&mut self, need: Need, now: Instant) {
        let Way::Gate(gate) = &self.way else {
            return;
        };
        let address = match self.dials_at_gate() {
            _ if self.links.len() >= MAX_LINKS => None,
            0 if !gate.has_failed => Some(gate.address.clone()),
            0 | 1 => self.seeds.next(|it| !self.atlas.has_address(it)),
            _ => None,
        };
        if let Some(address) = address {
            self.dial(address, None, need, now);
        }
    }

    fn dials_at_gate(&self) -> usize {
        self.dials.iter().filter(|it| it.target.is_none()).count()
    }
}

fn stays(link: &Link) -> bool {
    link.member.is_some() && !link.outdated && link.health != Health::Leaving
}
