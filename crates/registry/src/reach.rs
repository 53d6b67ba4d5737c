//! Which key nodes can reach each other, from the few links that each reports while it is stuck.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    seats::{Seat, Seats},
    session::Links,
    view::{Storers, View},
};

/// Three reports. With the age of the links in one, this stays within what a node allows for.
const COUNTS_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Graph {
    /// Each stuck node's last report, and when it came.
    stuck: BTreeMap<Seat, (Links, Duration)>,
    majority: Option<Seats>,
    core: Seats,
    /// When each seat last reported.
    stuck_at: BTreeMap<Seat, Duration>,
}

impl Graph {
    pub fn record(&mut self, seat: Seat, links: Links, now: Duration) {
        self.stuck.insert(seat, (links, now));
        self.stuck_at.insert(seat, now);
    }

    /// Whether the node has lately said that the log does not move for it.
    pub fn is_stuck(&self, seat: Seat) -> bool {
        self.stuck.contains_key(&seat)
    }

    pub fn stuck_at(&self, seat: Seat) -> Option<Duration> {
        self.stuck_at.get(&seat).copied()
    }

    /// The stuck nodes that reach each other, directly or not, if they could anchor a block.
    pub fn majority(&self) -> Option<&Seats> {
        self.majority.as_ref()
    }

    /// How many stuck nodes it has a link with. The more, the more others it probably reaches directly.
    pub fn degree(&self, seat: Seat) -> usize {
        let is_linked = |peer: Seat, theirs: &Links| {
            theirs.answered.contains(seat)
                || self
                    .stuck
                    .get(&seat)
                    .is_some_and(|(own, _)| own.answered.contains(peer))
        };
        self.stuck
            .iter()
            .filter(|(peer, (links, _))| is_linked(**peer, links))
            .count()
    }

    /// The better linked half of the majority, which makes the better relays.
    pub fn core(&self) -> &Seats {
        &self.core
    }

    pub fn review(&mut self, view: &View, now: Duration) {
        (self.stuck).retain(|&seat, (links, at)| {
            now < *at + COUNTS_FOR && view.seated_since(seat, links.epoch)
        });
        let mut neighbours = BTreeMap::<Seat, Vec<Seat>>::new();
        for (&seat, (links, _)) in &self.stuck {
            neighbours.entry(seat).or_default();
            for peer in links.answered.iter() {
                if self.is_stuck(peer) && view.seated_since(peer, links.epoch) {
                    neighbours.entry(seat).or_default().push(peer);
                    neighbours.entry(peer).or_default().push(seat);
                }
            }
        }
        let degrees: BTreeMap<_, _> = neighbours
            .iter()
            .map(|(&seat, it)| (seat, it.len()))
            .collect();
        let next_group = || {
            let mut open = vec![*neighbours.first_key_value()?.0];
            let mut whole = Seats::default();
            while let Some(seat) = open.pop() {
                whole.insert(seat);
                open.extend(neighbours.remove(&seat).unwrap_or_default());
            }
            Some(Storers {
                epoch: view.epoch,
                whole,
                ..Storers::default()
            })
        };
        // † Nodes serve on this word, so it takes what an anchor would.
        let majority = std::iter::from_fn(next_group).find(|group| view.is_quorum(group));
        self.majority = majority.map(|group| group.whole);
        let mut seats: Vec<_> = self.majority.iter().flat_map(Seats::iter).collect();
        seats.sort_by_key(|seat| degrees[seat]);
        self.core = seats[seats.len() / 2..].iter().copied().collect();
    }
}
