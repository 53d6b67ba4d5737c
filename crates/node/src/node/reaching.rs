//! What this node does while the tree fails it: it pings its contacts, tells the registry who has
//! answered, and takes a foster if one offers.

use std::time::Duration;

use kedge_core::{
    format::Format,
    ids::IncarnationId,
    seats::Seats,
    session::{Links, Reach, ToRegistry},
    timing::TREE_QUIET_AFTER,
    view::Slot,
};

use super::{Node, reached::Shortfall};
use crate::{Message, Spread, opening::Opening, write::tail::later_term};

/// Just over the longest round trip, at first.
const EAGER_PERIOD: Duration = Duration::from_millis(160);
const EAGER_FOR: Duration = Duration::from_secs(2);
const PERIOD: Duration = Duration::from_millis(300);
/// Without trouble, pings only keep the links open.
const CALM_PERIOD: Duration = Duration::from_secs(20);
/// Or they show `status` a cut link, before a failure does.
const WATCHFUL_PERIOD: Duration = Duration::from_secs(4);
/// Time for a far contact to answer over a new link, and for the registry to find a majority.
const APART_AFTER: Duration = Duration::from_millis(800);
/// About as many as a foster keeps.
const RECENT_BLOCKS: u64 = 256;
/// The registry joins links that are up to this old.
const REACH_LAG: Duration = Duration::from_secs(2);
/// A peer tells of no anchor older than this.
const ANCHOR_LAG: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Reaching {
    /// The term and the stored height in the last news that moved them and named this node as heard.
    progress: (u64, u64),
    progress_at: Duration,
    /// Since when this node has been short of progress, or of a foster.
    troubled_since: Option<Duration>,
    pinged_at: Option<Duration>,
    /// How many slots there were when it last chose its contacts.
    slots_then: usize,
    /// The better linked half of the majority that the registry last found this node in, and when it was asked.
    majority: Option<(Seats, Duration)>,
    /// The height of this branch that the registry has found a majority to remember.
    pub remembered: u64,
    /// When this node took up the registry's present branch.
    began_at: Duration,
    next_answer: Duration,
}

impl Reaching {
    pub fn beginning(began_at: Duration) -> Self {
        Self {
            began_at,
            ..Self::default()
        }
    }

    /// Whether the registry has found it in a majority at any time on this branch.
    pub fn has_reached(&self) -> bool {
        self.majority.is_some()
    }

    pub fn on_spread(&mut self, spread: &Spread, is_heard: bool, now: Duration) {
        if is_heard && (spread.term, spread.stored) > self.progress {
            (self.progress, self.progress_at) = ((spread.term, spread.stored), now);
        }
    }

    /// Whether the log moves, and its sequencer has lately had an ack from this node.
    pub fn is_heard(&self, now: Duration) -> bool {
        self.progress != (0, 0) && now < self.progress_at + TREE_QUIET_AFTER
    }

    pub fn is_stuck(&self, now: Duration) -> bool {
        self.troubled_since.is_some() && now >= self.progress_at + TREE_QUIET_AFTER
    }

    pub fn majority(&self, now: Duration) -> Option<&Seats> {
        let (seats, at) = self.majority.as_ref()?;
        (now < *at + REACH_LAG).then_some(seats)
    }
}

impl Node {
    pub(super) fn reach_out(&mut self) {
        if !self.is_company() {
            return self.answer_by_the_mark();
        }
        let (now, reaching, fostering) = (self.cx.now, &mut self.reaching, &self.relay.fostering);
        let is_stuck = self.cx.due(reaching.progress_at + TREE_QUIET_AFTER);
        let (foster, is_needy) = (fostering.foster(), fostering.needs_foster(now));
        let is_troubled = is_stuck || (is_needy && foster.is_none());
        if is_troubled != reaching.troubled_since.is_some() {
            reaching.troubled_since = is_troubled.then_some(now);
            reaching.pinged_at.take_if(|_| is_troubled);
        }
        // The contacts of a cluster's first nodes are the same few, and would show nothing of the rest.
        let slots = self.cx.view.slots.len();
        if !is_troubled && !is_needy && 2 * slots > 3 * reaching.slots_then {
            (reaching.slots_then, reaching.pinged_at) = (slots, None);
        }
        let period = match reaching.troubled_since {
            Some(since) if now < since + EAGER_FOR => EAGER_PERIOD,
            _ if is_troubled || is_needy => PERIOD,
            _ if self.relay.contacts.need_watching(&self.cx) => WATCHFUL_PERIOD,
            _ => CALM_PERIOD,
        };
        if reaching
            .pinged_at
            .is_some_and(|at| !self.cx.due(at + period))
        {
            return;
        }
        reaching.pinged_at = Some(now);
        self.cx.due(now + period);
        let explores = reaching.majority(now).is_none();
        let mut peers = match reaching.troubled_since {
            Some(since) => {
                let explores = explores && now >= since + TREE_QUIET_AFTER;
                // The roll call waits for it.
                let stored = self.knowledge.stamp.stored;
                if is_stuck && (now > since || self.cx.view.branches.on_probation(stored).is_some())
                {
                    self.tell_of_links(since);
                }
                self.relay.contacts.call(explores, &self.cx)
            }
            None if is_needy => Vec::new(),
            None => {
                self.relay.contacts.reset();
                self.relay.contacts.call(false, &self.cx)
            }
        };
        peers.retain(|peer| Some(*peer) != foster);
        for peer in peers.into_iter().chain(foster) {
            self.ping(peer);
        }
    }

    /// Whether this node's region seems cut off. Reads and writes would wait in vain then, and a
    /// client that is told so goes elsewhere at once.
    pub(super) fn is_apart(&self) -> bool {
        let (now, reaching) = (self.cx.now, &self.reaching);
        let since = reaching
            .troubled_since
            .filter(|&since| now >= since + APART_AFTER);
        let Some(since) =
            since.filter(|_| reaching.is_stuck(now) && reaching.majority(now).is_none())
        else {
            return false;
        };
        let is_far = |slot: &Slot| slot.region != self.cx.region;
        self.cx.view.slots.values().any(|it| is_far(it))
            && !self.relay.contacts.has_far_answer(since, &self.cx)
    }

    /// † A node that would not acknowledge, or whose disk may yet show the registry to be behind,
    /// makes no majority for another. One whose store is still opening does for keys.
    fn is_company(&self) -> bool {
        self.may_vote() && self.disk.is_log_confirmed()
    }

    fn tell_of_links(&mut self, since: Duration) {
        let mut answered = self.relay.contacts.answered(since, &self.cx);
        // A swamped sequencer's pings wait behind its blocks, and that must not pass for a cut.
        answered.extend(
            self.role
                .sequencer()
                .filter(|_| self.relay.fostering.may_have_queues(self.cx.now))
                .into_iter()
                .flat_map(|it| it.heard_since(since)),
        );
        self.send_links(answered);
    }

    /// A node whose log can't be read answers the roll call with no links, so that it makes no majority. Keys are
    /// then served, and all else waits for that log.
    fn answer_by_the_mark(&mut self) {
        let stored = self.knowledge.stamp.stored;
        if self.may_vote()
            && self.knowledge.is_last_mark_confirmed
            && self
                .disk
                .opening()
                .is_some_and(Opening::waits_for_a_majority)
            && self.cx.view.branches.on_probation(stored).is_some()
            && self.cx.every(&mut self.reaching.next_answer, PERIOD)
        {
            self.send_links(Seats::default());
        }
    }

    fn bound_of_the_tail(&self, opening: &Opening) -> Option<u64> {
        let (branches, stored) = (&self.cx.view.branches, self.knowledge.stamp.stored);
        let start = branches.on_probation(stored)?;
        // † Versions say nothing of a term that the registry lacks. The store must open, and object.
        let highest = opening.highest_stored()?;
        // † Nor can they be compared with those of a term whose end is unsure.
        let is_comparable = !branches.ends_a_doubt(highest.term, stored);
        (highest.term <= start.after.term && is_comparable).then_some(highest.version)
    }

    fn send_links(&mut self, answered: Seats) {
        let mut links = Links {
            id: self.cx.now.as_micros() as u64,
            epoch: self.cx.view.epoch,
            answered,
            is_unchecked: !self.disk.is_checked(),
            was_paused: self.cx.was_paused(),
            tail_version: match self.disk.opening() {
                Some(opening) => self.bound_of_the_tail(opening),
                None => self.tail().version(),
            },
            remembered: (self.cx.view.format >= Format::V8).then_some(self.knowledge.stamp.head),
            later_term: (self.disk.ledger())
                .and_then(|it| later_term(&it.store, &self.cx.view, &self.knowledge.stamp)),
        };
        match self.shortfall() {
            Shortfall::Nothing => {}
            // A log that can't be read may have more still.
            Shortfall::WritesUpTo(_) if links.is_unchecked && links.tail_version.is_none() => {}
            Shortfall::WritesUpTo(version) => {
                links.is_unchecked = true;
                links.tail_version = links.tail_version.max(Some(version));
            }
            Shortfall::History => return,
        }
        let replica = self.replicas.best(self.cx.now);
        self.cx.tell_registry(replica, ToRegistry::Links(links));
    }

    fn ping(&mut self, peer: IncarnationId) {
        let fostering = &self.relay.fostering;
        // The peers that it would fetch a short gap from may all be behind cuts.
        let has_short_gap = self.disk.ledger().is_some_and(|it| {
            it.has_gap() && self.knowledge.stamp.head.height < it.tip().height + RECENT_BLOCKS
        });
        let is_lacking =
            fostering.is_orphan(self.cx.now) || (has_short_gap && self.cx.reordering().is_zero());
        let is_wanted = fostering.foster() == Some(peer) && is_lacking;
        let ping = Message::Ping {
            id: self.cx.now.as_micros() as u64,
            wants_news: self
                .disk
                .ledger()
                .filter(|_| is_wanted)
                .map(|it| it.tip().height),
        };
        self.cx.send_to(&peer, ping);
    }

    pub(super) fn on_ping(&mut self, from: IncarnationId, id: u64, wants_news: Option<u64>) {
        if !self.is_company() {
            return;
        }
        let (mut anchors, mut detours) = (0, None);
        if self.disk.is_checked() {
            anchors =
                (self.published.company).anchors_since(self.cx.now.saturating_sub(ANCHOR_LAG));
            detours = self.relay.fostering.offer(from, wants_news, &mut self.cx);
        }
        self.cx.send_to(
            &from,
            Message::Pong {
                id,
                anchors,
                detours,
            },
        );
    }

    pub(super) fn on_pong(
        &mut self,
        from: IncarnationId,
        id: u64,
        anchors: u64,
        detours: Option<u8>,
    ) {
        let asked_at = Duration::from_micros(id);
        if let Some(seat) = self.cx.seat_of(&from) {
            let took = self.cx.now.saturating_sub(asked_at);
            (self.cx.gate.distances).note(&self.cx.view.slots[&seat].region, took);
        }
        if let Some(at) = self.relay.contacts.on_answer(&from, asked_at, anchors) {
            self.published.company.prove(at.saturating_sub(ANCHOR_LAG));
        }
        if self.role.sequencer().is_none()
            && self.disk.is_checked()
            && self.relay.fostering.on_offer(from, detours, self.cx.now)
        {
            self.ping(from);
        }
    }

    pub(super) fn on_reach(&mut self, reach: Reach) {
        let asked_at = Duration::from_micros(reach.id);
        if asked_at < self.reaching.began_at {
            return;
        }
        let (company, at) = (
            &mut self.published.company,
            asked_at.saturating_sub(REACH_LAG),
        );
        if reach.is_for_keys_only {
            company.prove_for_keys(at);
        } else {
            company.prove(at);
            self.reaching.majority = Some((reach.seats, asked_at));
            let remembered = match self.cx.view.format >= Format::V8 {
                true => reach.remembered,
                // No server tells. A majority that is in touch with the registry has most likely heard of the head.
                false => Some(self.knowledge.stamp.head),
            };
            let height = remembered.map_or(0, |it| it.height);
            self.reaching.remembered = self.reaching.remembered.max(height);
        }
    }
}
