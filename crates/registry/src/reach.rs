//! Which key nodes can reach each other, from the few links that each reports while it is stuck.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    branches::are_near,
    log::Head,
    seats::{Seat, Seats},
    session::{Links, Reach},
    view::{SlotState, View},
};

use crate::state::State;

/// Three reports. With the age of the links in one, this stays within what a node allows for.
const COUNTS_FOR: Duration = Duration::from_secs(1);

/// As many as a node pings, unless few answer.
const CONTACTS: usize = 6;

#[derive(Default)]
pub(crate) struct Graph {
    /// Each stuck node's last report, and when it came.
    stuck: BTreeMap<Seat, (Links, Duration)>,
    majority: Option<Seats>,
    well_linked: Option<Seats>,
    /// With those that have yet to check their disks, while there are any.
    majority_for_keys: Option<Seats>,
    /// The better linked half of the majority, which makes the better relays.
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

    /// Whether the seat's present process has lately said so.
    pub fn tells_of_no_tail(&self, seat: Seat) -> bool {
        (self.stuck.get(&seat)).is_some_and(|(it, _)| !it.is_unchecked && it.tail_version.is_none())
    }

    pub fn stuck_at(&self, seat: Seat) -> Option<Duration> {
        self.stuck_at.get(&seat).copied()
    }

    /// The stuck nodes that reach each other, directly or not, if they are a majority. It leaves
    /// out those that hang by a link or two, since a tree from one of them may reach nobody.
    pub fn majority(&self) -> Option<&Seats> {
        self.well_linked.as_ref()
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

    pub fn review(&mut self, view: &View, now: Duration) {
        (self.stuck).retain(|&seat, (links, at)| {
            // Whoever has yet to see the present branch may object to it.
            // And a replica that has yet to see it knows nothing of its roll call.
            let is_current =
                links.epoch >= view.branches.since_epoch() && are_near(links.epoch, view.epoch);
            now < *at + COUNTS_FOR && is_current && view.seated_since(seat, links.epoch)
        });
        // † A disk that is not yet checked may show the registry to be behind, which matters to reads.
        let neighbours = self.neighbours(view, |links| !links.is_unchecked);
        let degree = |seat: &Seat| neighbours[seat].len();
        self.majority = majority_among(neighbours.clone(), view);
        self.well_linked = self.majority.as_ref().map(|it| self.well_linked_of(it));
        let mut seats: Vec<_> = self.majority.iter().flat_map(Seats::iter).collect();
        seats.sort_by_key(degree);
        self.core = seats[seats.len() / 2..].iter().copied().collect();
        let is_starting = self.stuck.values().any(|(links, _)| links.is_unchecked);
        let all = is_starting.then(|| self.neighbours(view, |_| true));
        self.majority_for_keys = all.and_then(|all| majority_among(all, view));
    }

    /// The answer to a node's report, if it is one of a majority.
    pub fn reach(&self, seat: Seat, id: u64) -> Option<Reach> {
        let has_it = |seats: &Option<Seats>| seats.as_ref().is_some_and(|it| it.contains(seat));
        let is_for_keys_only = !has_it(&self.majority);
        (!is_for_keys_only || has_it(&self.majority_for_keys)).then(|| Reach {
            id,
            seats: self.core.clone(),
            is_for_keys_only,
            remembered: None,
        })
    }

    /// The last head that most have heard of. Carried blocks can move it faster than they report.
    pub fn remembered(&self, state: &State) -> Option<Head> {
        let is_remembered = |head: &Head| self.do_most_remember(head.height, &state.view);
        Some(state.head).filter(is_remembered).or_else(|| {
            let count = state.carried.partition_point(|it| is_remembered(&it.head));
            Some(state.carried[count.checked_sub(1)?].head)
        })
    }

    /// Only reports from the present branch are kept, and its heads are one chain.
    fn do_most_remember(&self, height: u64, view: &View) -> bool {
        // † A roll call that is skipped has still heard one of any majority, which objects if the head has gone back.
        let remembers = |links: &Links| links.remembered.is_some_and(|it| it.height >= height);
        let seats = self.stuck.iter().filter(|(_, (it, _))| remembers(it));
        is_majority(&seats.map(|(&seat, _)| seat).collect(), view)
    }

    /// Those that have had answers from over half as many peers as the best of them.
    fn well_linked_of(&self, seats: &Seats) -> Seats {
        let answers = |seat: Seat| self.stuck[&seat].0.answered.len().min(CONTACTS);
        let most = seats.iter().map(answers).max().unwrap_or(0);
        // Among so few, one answer that is merely late would decide.
        let is_well_linked = |&seat: &Seat| 2 * answers(seat) > most || 2 * most <= CONTACTS;
        seats.iter().filter(is_well_linked).collect()
    }

    fn neighbours(&self, view: &View, counts: impl Fn(&Links) -> bool) -> Neighbours {
        let mut neighbours = Neighbours::new();
        let is_counted = |peer| self.stuck.get(&peer).is_some_and(|(it, _)| counts(it));
        for (&seat, (links, _)) in self.stuck.iter().filter(|(_, (it, _))| counts(it)) {
            neighbours.entry(seat).or_default();
            for peer in links.answered.iter() {
                if is_counted(peer) && view.seated_since(peer, links.epoch) {
                    neighbours.entry(seat).or_default().push(peer);
                    neighbours.entry(peer).or_default().push(seat);
                }
            }
        }
        neighbours
    }
}

type Neighbours = BTreeMap<Seat, Vec<Seat>>;

fn majority_among(mut neighbours: Neighbours, view: &View) -> Option<Seats> {
    let next_group = || {
        let mut open = vec![*neighbours.first_key_value()?.0];
        let mut whole = Seats::default();
        while let Some(seat) = open.pop() {
            whole.insert(seat);
            open.extend(neighbours.remove(&seat).unwrap_or_default());
        }
        Some(whole)
    };
    // † Nodes serve on this word, so it takes the majorities that an anchor would. Its two regions are for writes alone.
    std::iter::from_fn(next_group).find(|group| is_majority(group, view))
}

fn is_majority(group: &Seats, view: &View) -> bool {
    let has_most = |counts: fn(SlotState) -> bool| {
        let counted = || view.slots.iter().filter(|(_, it)| counts(it.state));
        2 * counted().filter(|(seat, _)| group.contains(**seat)).count() > counted().count()
    };
    has_most(|it| it != SlotState::Trial) && has_most(|it| it == SlotState::Member)
}
