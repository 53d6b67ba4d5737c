//! Who has stored what in this term: which block may be anchored, and who is fit to relay.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use kedge_core::{
    log::Head,
    seats::{Seat, Seats},
    view::{SlotState, Storers, View},
};

use crate::{
    context::Context,
    message::{AckGroup, HEARD_FOR, Route},
    write::relay::{Ack, Way, storers},
};

/// A seat is late when its ack takes this long, or three times as long as a quorum's if that is more.
const MIN_LATENESS: Duration = Duration::from_millis(250);
const MAX_LATENESS: Duration = Duration::from_secs(2);
/// For a term's first ack from a region. Its link is slow at first, and any other way there would start colder.
const FIRST_PATIENCE: Duration = Duration::from_millis(900);
/// How long after an anchor that should promote a joiner another may wait for it.
const PROMOTION_PAUSE: Duration = Duration::from_secs(1);
/// A new tree's cold links make seats late by themselves, so it gets this long before the next.
const SHUFFLE_PAUSE: Duration = Duration::from_secs(2);
/// Time for the tree to mend itself after a relay has died.
const UNAIDED_PATIENCE: Duration = Duration::from_millis(550);
/// How long a seat that was late goes last as a relay.
const SHAKY_FOR: Duration = Duration::from_secs(30);
/// In each region: enough for the top of its tree.
const MIN_STEADY_SEATS: usize = 3;
const REVIEW_PERIOD: Duration = Duration::from_millis(20);

pub(super) struct Tally {
    /// This term's recent blocks, and when each was sent. Never empty once the first has been.
    sent: VecDeque<(Head, Duration)>,
    /// Each is from the process that has the seat in the present view.
    acks: BTreeMap<Seat, Ack>,
    /// The height that each seat has acknowledged by way of the tree.
    in_tree: BTreeMap<Seat, u64>,
    /// The seats that have done so since `counted_at`, and those that have through a foster.
    unaided: Seats,
    aided: Seats,
    counted_at: Duration,
    had_unaided_majority: bool,
    /// Since when those together have been a majority.
    aided_majority_at: Option<Duration>,
    /// The seats that have acknowledged since the last review.
    fresh: Seats,
    /// When each shaky or late seat was last late.
    late_at: BTreeMap<Seat, Duration>,
    /// The seats whose acks the far regions have not been told of.
    untold: Seats,
    /// For each seat, a time before its last ack.
    heard_at: BTreeMap<Seat, Duration>,
    /// Whether an ack has come through a foster since the last review.
    is_fostering: bool,
    began_at: Duration,
    reviewed_at: Duration,
    pub changed: bool,
    pub route: Route,
    quorum_wait: Duration,
    next_shuffle: Duration,
    next_promotion: Duration,
}

impl Tally {
    pub fn new(prompt: Seats, cx: &Context) -> Self {
        Self {
            sent: VecDeque::new(),
            acks: BTreeMap::new(),
            in_tree: BTreeMap::new(),
            unaided: Seats::default(),
            aided: Seats::default(),
            counted_at: cx.now,
            had_unaided_majority: false,
            aided_majority_at: None,
            fresh: Seats::default(),
            late_at: BTreeMap::new(),
            untold: Seats::default(),
            heard_at: BTreeMap::new(),
            is_fostering: false,
            began_at: cx.now,
            reviewed_at: cx.now,
            changed: false,
            route: Route {
                below: others(cx),
                prompt,
                ..Route::default()
            },
            // The backlog from before the term must not wait for the first measurement to be carried.
            quorum_wait: 2 * FAR * u32::from(spans_regions(cx)),
            next_shuffle: cx.now + SHUFFLE_PAUSE,
            next_promotion: Duration::ZERO,
        }
    }

    pub fn quorum_wait(&self) -> Duration {
        self.quorum_wait
    }

    pub fn lateness(&self) -> Duration {
        (3 * self.quorum_wait).clamp(MIN_LATENESS, MAX_LATENESS)
    }

    /// The last block of this term that the seat has acknowledged.
    pub fn height_of(&self, seat: Seat) -> Option<u64> {
        self.acks.get(&seat).map(|it| it.head.height)
    }

    pub fn on_sent(&mut self, head: Head, now: Duration) {
        self.sent.push_back((head, now));
    }

    pub fn on_ack(&mut self, seat: Seat, ack: Ack, way: Way) {
        self.fresh.insert(seat);
        self.aided.extend((way != Way::Tree).then_some(seat));
        self.is_fostering |= way != Way::Tree;
        if way == Way::Tree && self.sent_at(ack.head.height).is_some() {
            self.unaided.insert(seat);
            let height = self.in_tree.entry(seat).or_default();
            *height = ack.head.height.max(*height);
        }
        // † An ack counts for the block that it names, not for a height.
        if self
            .sent_at(ack.head.height)
            .is_some_and(|(head, _)| head == ack.head)
            && self
                .acks
                .get(&seat)
                .is_none_or(|old| old.head.height <= ack.head.height)
        {
            self.acks.insert(seat, ack);
            self.untold.insert(seat);
            self.changed = true;
        }
    }

    pub fn on_view(&mut self, old_epoch: u64, cx: &Context) {
        // † An ack dies with the process that made it.
        self.acks
            .retain(|&seat, _| cx.view.seated_since(seat, old_epoch));
        self.route.prompt = self
            .route
            .prompt
            .iter()
            .filter(|&seat| cx.view.seated_since(seat, old_epoch))
            .filter(|seat| !cx.view.slots[seat].is_silent)
            .collect();
        self.route.below = others(cx);
        (self.in_tree)
            .retain(|seat, _| self.acks.contains_key(seat) && !cx.view.slots[seat].is_silent);
        self.heard_at.retain(|seat, _| self.acks.contains_key(seat));
        self.changed = true;
    }

    /// Makes leaves of the seats that have fallen behind, and relays of those that have caught up.
    pub fn review(&mut self, anchored: u64, view: &View, now: Duration) {
        if now < self.reviewed_at + REVIEW_PERIOD {
            return;
        }
        self.review_heard(now);
        // Where links are cut, a new tree would only undo the ways that nodes have found around them.
        if std::mem::take(&mut self.is_fostering) {
            self.next_shuffle = now + SHUFFLE_PAUSE;
        }
        while self.sent.len() > 1
            && self.sent[1].0.height <= anchored
            && now > self.sent[1].1 + MAX_LATENESS
        {
            self.sent.pop_front();
        }
        let owed_after = |wait: Duration| {
            let overdue = self.sent.partition_point(|(_, at)| now >= *at + wait);
            overdue
                .checked_sub(1)
                .map(|index| self.sent[index].0.height)
        };
        // When all are slow, the best quarter still relay for a while: a star would only be slower.
        // Acks through fosters count here, or a tree that reaches few would pass for a slow one.
        let mut heights: Vec<_> = self.acks.values().map(|ack| ack.head.height).collect();
        heights.sort_unstable_by(|a, b| b.cmp(a));
        let is_cut = self.acks.len() > self.in_tree.len();
        let best_quarter = heights.get(self.route.below.len() / 4);
        let best_quarter = best_quarter.or(heights.last().filter(|_| is_cut)).copied();
        let owed = owed_after(self.lateness())
            .min(best_quarter)
            .max(owed_after(MAX_LATENESS));
        let in_time = self
            .in_tree
            .iter()
            .filter(|(_, height)| Some(**height) >= owed)
            .map(|(&seat, _)| seat);
        let region = |seat: Seat| view.slots.get(&seat).map(|it| &it.region);
        let is_awaited = |&seat: &Seat| {
            now < self.began_at + FIRST_PATIENCE
                && !self.acks.keys().any(|&it| region(it) == region(seat))
        };
        let prompt: Seats = match owed {
            Some(_) => (in_time.chain(self.route.prompt.iter().filter(is_awaited))).collect(),
            None => in_time.chain(self.route.prompt.iter()).collect(),
        };
        self.review_shaky(&prompt, view, now);
        if prompt != self.route.prompt {
            // A relay that acks but holds back others' blocks is soon given another place.
            let lost_one = self.route.prompt.iter().any(|seat| !prompt.contains(seat));
            if lost_one && now >= self.next_shuffle {
                self.route.shuffle = self.route.shuffle.wrapping_add(1);
                self.next_shuffle = now + SHUFFLE_PAUSE;
            }
            (self.route.prompt, self.changed) = (prompt, true);
        }
    }

    /// Behind random cuts, a seat is prompt as one relay's leaf, and would be lost with its subtree in the next place.
    fn review_shaky(&mut self, prompt: &Seats, view: &View, now: Duration) {
        let late = (self.route.below.iter()).filter(|&seat| !prompt.contains(seat));
        self.late_at.extend(late.map(|seat| (seat, now)));
        self.late_at.retain(|_, at| now < *at + SHAKY_FOR);
        // Where all have been late, those that came back first must not lose their places to those that follow.
        let mut longest_first = Vec::from_iter(prompt.iter());
        longest_first.sort_by_key(|seat| self.late_at.get(seat));
        let mut steady = BTreeMap::<&str, Vec<_>>::new();
        for (seat, slot) in (longest_first.iter()).filter_map(|it| view.slots.get_key_value(it)) {
            let (times, at) = (
                steady.entry(&slot.region).or_default(),
                self.late_at.get(seat).copied(),
            );
            // Of those that came back together, any may be the relay whose link is warm.
            if times.len() < MIN_STEADY_SEATS || times.last() == Some(&at) {
                times.push(at);
                self.late_at.remove(seat);
            }
        }
        let shaky = self.late_at.keys().copied();
        self.route.shaky = shaky.filter(|&seat| prompt.contains(seat)).collect();
    }

    fn review_heard(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.reviewed_at, now);
        let fresh = std::mem::take(&mut self.fresh);
        self.heard_at.extend(fresh.iter().map(|seat| (seat, since)));
        self.heard_at.retain(|_, at| now < *at + HEARD_FOR);
        self.route.heard = self.heard_at.keys().copied().collect();
    }

    /// The best block above `height` to anchor now, with who has stored it.
    pub fn choose(&mut self, height: u64, view: &View, now: Duration) -> Option<(Head, Storers)> {
        // Promotion and removal happen only inside an anchor that names the right seats, so it
        // waits for them while they are prompt.
        let is_ripe = |(seat, ack): &(&Seat, &Ack)| {
            ack.whole
                && self.route.prompt.contains(**seat)
                && view.slots[seat].state == SlotState::Joining
        };
        let ripe = self
            .acks
            .iter()
            .filter(|_| now >= self.next_promotion)
            .filter(is_ripe);
        let ceiling = ripe.map(|(_, ack)| ack.head.height).min();
        let prompt = self.storers(view, |seat, _| self.route.prompt.contains(seat));
        let can_remove = view.completes_removal(&prompt);

        let heights = self.acks.values().map(|ack| ack.head.height);
        let mut heights: Vec<_> = heights
            .filter(|&acked| acked > height && ceiling.is_none_or(|ceiling| acked <= ceiling))
            .collect();
        heights.sort_unstable();
        heights.dedup();
        let storers_of = |height| self.storers(view, |_, ack| ack.head.height >= height);
        let enough = |storers: Storers| {
            view.completes_removal(&storers) || (!can_remove && view.is_quorum(&storers))
        };
        let best = heights[heights
            .partition_point(|&height| enough(storers_of(height)))
            .checked_sub(1)?];
        let ((head, sent_at), storers) = (self.sent_at(best)?, storers_of(best));
        if ceiling.is_some() {
            self.next_promotion = now + PROMOTION_PAUSE;
        }
        self.quorum_wait = (15 * self.quorum_wait + (now - sent_at)) / 16;
        Some((head, storers))
    }

    fn storers(&self, view: &View, counts: impl Fn(Seat, &Ack) -> bool) -> Storers {
        storers(
            self.acks.iter().filter(|(seat, ack)| counts(**seat, ack)),
            view,
        )
    }

    /// The acks of this node's own region, if there are new ones.
    pub fn take_home_acks(&mut self, cx: &Context) -> Option<Vec<AckGroup>> {
        let is_home = |seat: &Seat| {
            cx.view
                .slots
                .get(seat)
                .is_some_and(|it| it.region == cx.region)
        };
        let untold = std::mem::take(&mut self.untold);
        let acks: BTreeMap<_, _> = untold
            .iter()
            .filter(is_home)
            .filter_map(|seat| Some((seat, *self.acks.get(&seat)?)))
            .collect();
        (!acks.is_empty()).then(|| AckGroup::of(&acks))
    }

    /// Whether the tree has lost its majority to cuts, and has one only through fosters. A better linked
    /// node is likely then. One that never had a majority without them is the best that the registry found.
    pub fn has_lost_its_links(&mut self, view: &View, now: Duration) -> bool {
        if now < self.counted_at + REVIEW_PERIOD {
            return false;
        }
        let is_quorum = |whole| {
            view.is_quorum(&Storers {
                epoch: view.epoch,
                whole,
                ..Storers::default()
            })
        };
        if is_quorum(self.unaided.clone()) {
            (self.unaided, self.aided, self.counted_at) = (Seats::default(), Seats::default(), now);
            (self.had_unaided_majority, self.aided_majority_at) = (true, None);
        } else if self.aided_majority_at.is_none()
            && is_quorum(self.unaided.iter().chain(self.aided.iter()).collect())
        {
            self.aided_majority_at = Some(now);
        }
        // After a stall of all, the copies through fosters may merely have come first.
        let is_tree_late = (self.aided_majority_at).is_some_and(|at| now >= at + self.lateness());
        self.had_unaided_majority && now >= self.counted_at + UNAIDED_PATIENCE && is_tree_late
    }

    /// The seats whose acks have come since then.
    pub fn heard_since(&self, since: Duration) -> impl Iterator<Item = Seat> {
        self.heard_at
            .iter()
            .filter(move |(_, at)| **at >= since)
            .map(|(&seat, _)| seat)
    }

    /// Whether the block at this height should have been stored by now.
    pub fn is_overdue(&self, height: u64, now: Duration) -> bool {
        self.sent_at(height)
            .is_some_and(|(_, at)| now >= at + self.lateness())
    }

    fn sent_at(&self, height: u64) -> Option<(Head, Duration)> {
        let index = height.checked_sub(self.sent.front()?.0.height)?;
        self.sent.get(usize::try_from(index).ok()?).copied()
    }
}

fn others(cx: &Context) -> Seats {
    cx.view
        .incarnations()
        .map(|(seat, ..)| seat)
        .filter(|&seat| Some(seat) != cx.seat)
        .collect()
}

/// Where a quorum is quicker than this, only a few writes at a time are worth the registry's disks.
pub(super) const FAR: Duration = Duration::from_millis(15);

pub(super) fn spans_regions(cx: &Context) -> bool {
    cx.view.slots.values().any(|slot| slot.region != cx.region)
}
