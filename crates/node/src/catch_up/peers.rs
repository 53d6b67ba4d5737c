//! The questions that are out, whom to ask next, and how many bytes may be on their way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kedge_core::{
    ids::IncarnationId,
    seats::{Seat, Seats},
    session::Stamp,
    view::{Slot, SlotState},
};
use rand::seq::IndexedRandom;

use crate::{
    context::Context,
    message::{Ask, Message},
};

/// After this long, another peer is asked for the secret or a few blocks too. The first answer still counts.
pub const HEDGE: Duration = Duration::from_millis(350);
const PATIENCE: Duration = Duration::from_secs(5);
/// An answer of this size shows how slow a link is, and a smaller one only how slow its peer.
pub const LARGE_ANSWER_BYTES: usize = 512 << 10;
/// For the largest answer, this is a link of 30 KB a second.
const MAX_SLOWNESS: Duration = Duration::from_secs(130);
const PAUSE: Duration = Duration::from_millis(10);
pub const MAX_PAUSE: Duration = Duration::from_millis(300);
/// Refusals in a row after which other regions and joiners are asked too.
const NEAR_TRIES: u32 = 2;
const MISSING_AFTER: Duration = Duration::from_secs(3);
/// How long a peer that lacks something gets no bulk question.
const LACKS_FOR: Duration = Duration::from_secs(1);

/// Each answer waits for its source's confirm, so a busy link needs this much on its way. The window
/// grows while answers take less than `TIMELY`, and shrinks on a link so slow that they might time out.
const FIRST_WINDOW: usize = 24 << 20;
const WINDOWS: (usize, usize) = (6 << 20, 96 << 20);
const TIMELY: Duration = Duration::from_millis(1500);
/// Within what a link queues before it drops messages.
const PEER_WINDOW: usize = 24 << 20;

pub(super) struct Peers {
    next_id: u64,
    asked: BTreeMap<u64, Asked>,
    /// When those were asked that have lately been given up.
    given_up: BTreeMap<u64, (IncarnationId, Duration)>,
    /// How long large answers have lately taken, if that was not timely. No question is repeated sooner.
    slowness: Duration,
    window: usize,
    prompt: Seats,
    /// Those who have answered since this node last had everything.
    heard: BTreeSet<IncarnationId>,
    /// Those who left a question unanswered, and until when they are passed over.
    silent: BTreeMap<IncarnationId, Duration>,
    /// Likewise for bulk questions, those who were busy, slow or lacked something.
    resting: BTreeMap<IncarnationId, Duration>,
    pub failures: u32,
    survivors: Seats,
    /// Who last gave what others had lacked. It may be the only one, whatever it is and wherever.
    giver: Option<IncarnationId>,
    /// Since when peers have only said that they lack the data, and when to try those again.
    lacking: Option<(Duration, Duration)>,
    /// Whether they have said so only of blocks, which may not have existed yet.
    lack_only_blocks: bool,
}

pub(super) struct Asked {
    pub peer: IncarnationId,
    pub ask: Ask,
    pub at: Duration,
    /// Whether the peer was storing new blocks in time.
    was_prompt: bool,
}

impl Default for Peers {
    fn default() -> Self {
        Self {
            next_id: 0,
            asked: BTreeMap::new(),
            given_up: BTreeMap::new(),
            slowness: Duration::ZERO,
            window: FIRST_WINDOW,
            prompt: Seats::default(),
            heard: BTreeSet::new(),
            silent: BTreeMap::new(),
            resting: BTreeMap::new(),
            failures: 0,
            survivors: Seats::default(),
            giver: None,
            lacking: None,
            lack_only_blocks: false,
        }
    }
}

impl Peers {
    pub fn asked(&self) -> impl Iterator<Item = &Asked> {
        self.asked.values()
    }

    /// Whether one more question may go out, beside `held` bytes that have come and are not yet taken in.
    pub fn has_room(&self, held: usize) -> bool {
        held + self.asked().map(|it| it.ask.budget()).sum::<usize>() < self.window
    }

    pub fn is_data_missing(&self, now: Duration) -> bool {
        (self.lacking).is_some_and(|(since, _)| now >= since + MISSING_AFTER)
    }

    pub fn ask(&mut self, (seat, peer): (Seat, IncarnationId), ask: Ask, cx: &mut Context) {
        self.next_id += 1;
        let (id, at) = (self.next_id, cx.now);
        cx.send(
            seat,
            Message::Ask {
                id,
                ask: ask.clone(),
            },
        );
        let was_prompt = self.prompt.contains(seat);
        self.asked.insert(
            id,
            Asked {
                peer,
                ask,
                at,
                was_prompt,
            },
        );
    }

    /// `usual`, or longer on a slow link, where a repeat would only queue behind the first answer.
    pub fn wait(&self, usual: Duration) -> Duration {
        usual.max(2 * self.slowness)
    }

    pub fn patience(&self) -> Duration {
        self.wait(PATIENCE)
    }

    /// Learns the link's pace from an answer, even from one that comes too late to be used.
    pub fn time_answer(&mut self, id: u64, from: IncarnationId, bytes: usize, now: Duration) {
        let open = self.asked.get(&id).map(|it| (it.peer, it.at));
        let asked = open.or_else(|| self.given_up.remove(&id));
        if let Some((_, at)) = asked.filter(|it| it.0 == from && bytes >= LARGE_ANSWER_BYTES) {
            let taken = Some(now - at).filter(|it| *it > TIMELY).unwrap_or_default();
            self.slowness = taken.max(self.slowness / 2).min(MAX_SLOWNESS);
            self.silent.remove(&from);
        }
    }

    /// The open question with this id, if it was put to this peer.
    pub fn take(&mut self, id: u64, from: IncarnationId, now: Duration) -> Option<Asked> {
        if self.asked.get(&id).is_none_or(|asked| asked.peer != from) {
            return None;
        }
        let asked = self.asked.remove(&id)?;
        self.heard.insert(from);
        let window = match now < asked.at + TIMELY {
            true => self.window + asked.ask.budget(),
            false => self.window.saturating_sub(asked.ask.budget() / 2),
        };
        self.window = window.clamp(WINDOWS.0, WINDOWS.1);
        Some(asked)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Asked> + use<> {
        std::mem::take(&mut self.asked).into_values()
    }

    /// Returns the questions that will get no answer.
    pub fn advance(&mut self, prompt: &Seats, cx: &mut Context) -> Vec<Asked> {
        if self.prompt != *prompt {
            self.prompt = prompt.clone();
        }
        let patience = self.patience();
        let is_lost = |asked: &Asked, cx: &mut Context| {
            let Some(seat) = cx.seat_of(&asked.peer) else {
                return true;
            };
            // It may have died, and what passed for a slow link may have been one pause.
            let has_stopped = asked.was_prompt && !prompt.contains(seat);
            cx.due(asked.at + if has_stopped { PATIENCE } else { patience })
        };
        let lost: Vec<_> = self
            .asked
            .extract_if(.., |_, asked| is_lost(asked, cx))
            .collect();
        for (id, asked) in &lost {
            self.given_up.insert(*id, (asked.peer, asked.at));
            self.heard.remove(&asked.peer);
            self.silent.insert(asked.peer, cx.now + 4 * PATIENCE);
            self.window = (self.window.saturating_sub(asked.ask.budget())).max(WINDOWS.0);
        }
        self.silent.retain(|_, until| cx.now < *until);
        self.resting.retain(|_, until| cx.now < *until);
        self.given_up
            .retain(|_, (_, at)| cx.now < *at + MAX_SLOWNESS);
        lost.into_iter().map(|(_, asked)| asked).collect()
    }

    pub fn on_success(&mut self, from: IncarnationId) {
        if self.failures > 0 {
            self.giver = Some(from);
        }
        (self.failures, self.lacking) = (0, None);
    }

    /// This node has all that is known to be anchored.
    pub fn on_sated(&mut self, has_gap: bool) {
        (self.lacking, self.window, self.slowness) = (None, FIRST_WINDOW, Duration::ZERO);
        self.giver = None;
        self.heard.clear();
        if !has_gap {
            self.failures = 0;
        }
    }

    /// This node has every block that is known to be anchored, though it may be copying.
    pub fn on_level(&mut self) {
        self.lacking
            .take_if(|_| std::mem::take(&mut self.lack_only_blocks));
    }

    /// Returns how long to pause.
    pub fn on_lack(&mut self, peer: IncarnationId, is_of_blocks: bool, now: Duration) -> Duration {
        self.lack_only_blocks = is_of_blocks && (self.lack_only_blocks || self.lacking.is_none());
        self.rest(peer, now + LACKS_FOR);
        self.failures = self.failures.saturating_add(1);
        let pause = MAX_PAUSE.min(PAUSE * self.failures);
        self.lacking.get_or_insert((now, now)).1 = now + pause;
        pause
    }

    /// No peer is left that could have what this node lacks.
    pub fn on_alone(&mut self, now: Duration) {
        self.lacking.get_or_insert((now, now));
        self.lack_only_blocks = false;
    }

    /// A joiner lacks something, as was likely. Returns how long to pause.
    pub fn on_miss(&mut self, peer: IncarnationId, now: Duration) -> Duration {
        self.rest(peer, now + LACKS_FOR);
        self.lacking.iter_mut().for_each(|it| it.1 = now + PAUSE);
        Duration::ZERO
    }

    /// Returns how long to pause.
    pub fn on_busy(&mut self, peer: IncarnationId, retry_ms: u16, now: Duration) -> Duration {
        let pause = MAX_PAUSE.min(Duration::from_millis(retry_ms.into()));
        self.rest(peer, now + pause);
        self.lacking.iter_mut().for_each(|it| it.1 = now + pause);
        pause
    }

    pub fn rest(&mut self, peer: IncarnationId, until: Duration) {
        self.resting.insert(peer, until);
    }

    /// After a cold start, those that restarted with this node lack the same last blocks, and a region may be down.
    /// So it first asks those that have run on in the sequencer's region.
    pub fn follow(&mut self, stamp: &Stamp, cx: &Context) {
        let survivors = || {
            let view = &cx.view;
            let branch = view.branches.on_probation(stamp.stored)?;
            let before = branch
                .epoch
                .min(view.incarnation(cx.seat?)?.since_epoch)
                .checked_sub(1)?;
            let region = &view.slots[&cx.seat_of(&stamp.sequencer?)?].region;
            let near = view.slots.iter().filter(|(_, it)| it.region == *region);
            Some(
                near.map(|it| *it.0)
                    .filter(|&it| view.seated_since(it, before))
                    .collect(),
            )
        };
        self.survivors = survivors().unwrap_or_default();
    }

    pub fn is_second_choice(&self, seat: Seat) -> bool {
        !self.survivors.is_empty() && !self.survivors.contains(seat)
    }

    /// For a small question: a random likely holder in this region, and anyone at all once those have failed.
    pub fn pick(&mut self, is_far_behind: bool, cx: &mut Context) -> Option<(Seat, IncarnationId)> {
        let overdue = |asked: &&Asked| cx.now >= asked.at + HEDGE && asked.ask.budget() == 0;
        let slow: Vec<_> = self.asked().filter(overdue).map(|it| it.peer).collect();
        let tries = self.failures + slow.len() as u32;
        let is_anchored = cx.view.secret.is_anchored();
        let picked = choose(cx, |seat, slot, id, is_far| {
            let holds = slot.state == SlotState::Member || (slot.holds_claim && !is_anchored);
            let is_silent = self.silent.contains_key(id) || slow.contains(id);
            // In a short cut, those who are prompt are the ones that this node can't reach.
            let is_doubtful =
                is_far_behind && (self.resting.contains_key(id) || !self.prompt.contains(seat));
            let is_doubtful = is_doubtful || self.is_second_choice(seat);
            // Every third try goes anywhere, so that a lone good disk is found at last.
            Some(match (tries < NEAR_TRIES, tries % 3 == 1) {
                (true, _) => (!holds, is_silent, is_doubtful, is_far),
                (false, false) => (!holds, is_silent, is_doubtful, false),
                (false, true) => (false, false, false, false),
            })
        });
        if picked.is_none() {
            self.on_alone(cx.now);
        }
        picked
    }

    /// For a bulk question: the least busy of the best kind of peer. Once one is silent, those that have answered come first, then a member that
    /// stores new blocks in time, and then one in this region. `None` while all of that kind are busy enough.
    /// `is_shared` lets this region's joiners count too.
    pub fn pick_for_bulk(
        &mut self,
        is_shared: bool,
        cx: &mut Context,
    ) -> Option<(Seat, IncarnationId)> {
        let mut loads = BTreeMap::<_, usize>::new();
        for asked in self.asked() {
            *loads.entry(asked.peer).or_default() += asked.ask.budget();
        }
        let load = |id: &IncarnationId| loads.get(id).copied().unwrap_or(0);
        let is_fit = |slot: &Slot, id: &IncarnationId, is_far: bool| {
            let is_passed_over = self.resting.contains_key(id) || self.silent.contains_key(id);
            let may_have = slot.state == SlotState::Member || self.giver == Some(*id);
            (may_have || (is_shared && !is_far)) && !is_passed_over
        };
        let best = choose(cx, |seat, slot, id, is_far| {
            // When most members have died, no block comes to say that they are no longer prompt.
            let may_be_dead = !self.silent.is_empty() && !self.heard.contains(id);
            is_fit(slot, id, is_far)
                .then(|| (may_be_dead, !self.prompt.contains(seat), is_far, load(id)))
        });
        if let Some((_, id)) = &best {
            return best.filter(|_| load(id) < PEER_WINDOW);
        }
        // Every member has failed, so one question at a time goes to anyone, with pauses.
        let retry_at = self.lacking.map_or(Duration::ZERO, |(_, at)| at);
        let is_idle = loads.values().all(|&load| load == 0);
        cx.due(cx.now + PAUSE);
        (is_idle && cx.due(retry_at)).then(|| self.pick(false, cx))?
    }

    /// Whether every member has lately said that it lacks something.
    pub fn are_exhausted(&self, cx: &Context) -> bool {
        let mut others = (cx.view.incarnations()).filter(|(.., process)| process.id != cx.me);
        self.failures > 0
            && others.all(|(_, slot, process)| {
                slot.state != SlotState::Member
                    || self.resting.contains_key(&process.id)
                    || self.silent.contains_key(&process.id)
            })
    }
}

/// A random one of the other processes with the lowest rank. The flag says that it is in another region.
fn choose<R: Ord + Copy>(
    cx: &mut Context,
    rank: impl Fn(Seat, &Slot, &IncarnationId, bool) -> Option<R>,
) -> Option<(Seat, IncarnationId)> {
    let others = (cx.view.incarnations()).filter(|(.., process)| process.id != cx.me);
    let mut ranked: Vec<_> = others
        .filter_map(|(seat, slot, process)| {
            let rank = rank(seat, slot, &process.id, slot.region != cx.region)?;
            Some((rank, seat, process.id))
        })
        .collect();
    let best = ranked.iter().map(|(rank, ..)| *rank).min()?;
    ranked.retain(|(rank, ..)| *rank == best);
    ranked.choose(&mut cx.rng).map(|&(_, seat, id)| (seat, id))
}
