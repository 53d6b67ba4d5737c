//! The replicas' votes for the time, and which of their clocks have shown themselves wrong.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{clock::MAX_TIME_GAP_MS, ids::IncarnationId};

use crate::{fellows::Fellow, lead::context::Context, time_vote::LEAP};

const VOTE_COUNTS_FOR: Duration = Duration::from_secs(2);
/// After a break, old votes arrive first, and the members' clocks last. By then they have lapsed, or come.
pub(super) const SETTLES_IN: Duration = Duration::from_millis(2400);
const MAX_GAP: Duration = Duration::from_millis(MAX_TIME_GAP_MS);
const MAX_SLOTS: usize = 5;

/// While some replicas are silent, the median may be anywhere between these. Both are since 1970.
#[derive(Clone, Copy)]
pub(super) struct Votes {
    pub reached_by_most: Duration,
    pub passed_by_few: Duration,
}

/// A vote never falls behind cluster time, so only its wall clock shows a replica to be slow.
#[derive(Default, Clone, Copy)]
pub(super) struct Dissents {
    votes: BySlot,
    walls: BySlot,
}

/// For each slot, whether its reading is far from a majority that agrees.
#[derive(Default, Clone, Copy)]
struct BySlot([Option<Dissent>; MAX_SLOTS]);

#[derive(Clone, Copy)]
struct Reading {
    /// `None` for this one.
    process: Option<IncarnationId>,
    ms: u64,
    /// Since it was heard.
    age: Duration,
    /// How much longer than most it may have been on its way, if that matters.
    late_ms: u64,
}

/// By slot.
type Readings = BTreeMap<usize, Reading>;

#[derive(Clone, Copy)]
struct Dissent {
    /// `None` for this one.
    process: Option<IncarnationId>,
    since: Duration,
    /// For too long to be a late vote.
    is_lasting: bool,
    /// Its reading less this replica's timer, when it was last judged.
    offset: Duration,
}

impl Dissents {
    /// `None` without a majority of votes.
    pub fn count(&mut self, cx: &Context) -> Option<Votes> {
        let mut by_slot = readings(cx, cx.vote_ms, |it| it.vote);
        let all = in_order(by_slot.values().map(|it| it.ms));
        let minority = cx.state().view.policy.replicas.len() / 2;
        let aged = in_order(by_slot.values().map(Reading::aged_ms));
        let (low, high) = (*all.iter().nth_back(minority)?, *aged.get(minority)?);

        self.votes.review(&by_slot, minority, cx);
        (self.walls).review(&readings(cx, cx.wall_ms, |it| it.wall), minority, cx);

        // A clock that the others have outvoted sets no pace, and casts no doubt, when one of them falls silent.
        // Nor does a late vote.
        by_slot.retain(|slot, it| !self.is_wrong(*slot) && it.late_ms == 0);
        let sound = in_order(by_slot.values().map(|it| it.ms));
        // This replica's own leap makes the other votes lapse. Their replicas have not fallen silent, so it is not the only sound one.
        let is_awaited = |it: &Fellow| {
            it.vote.is_none()
                && it
                    .wall
                    .is_some_and(|(_, at)| cx.since(at) < VOTE_COUNTS_FOR)
        };
        let pace = (sound.first()).filter(|_| !cx.fellows.iter().any(|(_, it)| is_awaited(it)));
        Some(Votes {
            reached_by_most: pace.map_or(low, |it| *it.clamp(&low, &high)),
            passed_by_few: sound.last().map_or(high, |it| *it.clamp(&low, &high)),
        })
    }

    /// The slots whose votes have just leapt past a majority's, or been withheld beside one.
    pub fn leapers(&self, cx: &Context) -> Vec<u8> {
        let is_outvoted = |fellow: &Fellow| {
            let all = readings(cx, cx.vote_ms, |it| it.vote);
            let all = in_order(all.values().map(|it| it.ms));
            let most = all.get(cx.state().view.policy.replicas.len() / 2);
            let both = most.zip(fellow.vote.map(|it| Duration::from_millis(it.0)));
            both.is_some_and(|(most, own)| own.is_zero() || own > *most)
        };
        let has_leapt = |it: &&Fellow| it.leapt_at.is_some_and(|at| cx.since(at) < SETTLES_IN);
        let fellows = cx.fellows.iter().map(|it| it.1).filter(has_leapt);
        let fellows = fellows.filter(|it| !self.is_wrong(it.slot.into()) && is_outvoted(it));
        fellows.map(|it| it.slot).collect()
    }

    pub fn wrong_slots(&self) -> Vec<u8> {
        let slots = (0..MAX_SLOTS).filter(|&slot| self.is_wrong(slot));
        slots.map(|slot| slot as u8).collect()
    }

    fn is_wrong(&self, slot: usize) -> bool {
        let is_lasting = |of: &BySlot| of.0.get(slot).copied().flatten().filter(|it| it.is_lasting);
        is_lasting(&self.votes)
            .or(is_lasting(&self.walls))
            .is_some()
    }
}

impl BySlot {
    fn review(&mut self, by_slot: &Readings, minority: usize, cx: &Context) {
        let all = in_order(by_slot.values().map(|it| it.ms));
        let on_arrival = in_order(by_slot.values().map(Reading::on_arrival_ms));
        let reached_by_most = |all: &[Duration]| all.iter().nth_back(minority).copied();
        let Some((low, high)) = reached_by_most(&all).zip(reached_by_most(&on_arrival)) else {
            return;
        };
        let is_agreed = all.iter().filter(|it| it.abs_diff(low) < LEAP).count() > minority;
        let may_be_at = |time| by_slot.values().filter(|it| it.may_be_near(time)).count();
        let may_be_agreed = may_be_at(low).max(may_be_at(high)) > minority;
        for (slot, dissent) in self.0.iter_mut().enumerate() {
            let Some(reading) = by_slot.get(&slot) else {
                continue;
            };
            let process = reading.process;
            let [read, arrived] = [reading.ms, reading.on_arrival_ms()].map(Duration::from_millis);
            // A gap that a delay explains begins no dissent.
            let is_far = read > high + MAX_GAP || arrived + MAX_GAP < low;
            // A late reading speaks against a clock outside its span, but for none within it.
            let is_judged = is_agreed || (may_be_agreed && is_far);
            // The verdict was on another setting of that clock, if it has since been set to cluster time.
            let offset = read.saturating_sub(cx.now);
            let is_on_time = reading.ms.abs_diff(cx.state().time_ms) <= MAX_TIME_GAP_MS;
            let is_mended = |it: &Dissent| is_on_time && it.offset.abs_diff(offset) > MAX_GAP;
            let stands = |it: &Dissent| is_judged || (it.is_lasting && !is_mended(it));
            dissent.take_if(|it| it.process != process || !stands(it));
            if is_judged {
                let is_shown = is_far || dissent.is_some_and(|it| it.is_lasting);
                let since = dissent.map_or(cx.now, |it| it.since);
                *dissent = (is_shown && read.abs_diff(low) > MAX_GAP).then(|| Dissent {
                    process,
                    since,
                    is_lasting: cx.since(since) >= SETTLES_IN,
                    offset,
                });
            }
        }
    }
}

impl Reading {
    /// The most that its clock showed by then.
    fn on_arrival_ms(&self) -> u64 {
        self.ms.saturating_add(self.late_ms)
    }

    /// Whether its clock may have shown about that time on its arrival.
    fn may_be_near(&self, time: Duration) -> bool {
        let [least, most] = [self.ms, self.on_arrival_ms()].map(Duration::from_millis);
        time.clamp(least, most).abs_diff(time) < LEAP
    }

    /// Each clock has gone on since.
    fn aged_ms(&self) -> u64 {
        (self.on_arrival_ms()).saturating_add(self.age.as_millis() as u64)
    }
}

fn readings(cx: &Context, own_ms: u64, of: fn(&Fellow) -> Option<(u64, Duration)>) -> Readings {
    let reading = |process, ms, at| Reading {
        process,
        ms,
        age: cx.since(at),
        late_ms: 0,
    };
    let heard = cx.fellows.iter().filter_map(|(id, fellow)| {
        let (ms, at) = of(fellow).filter(|it| cx.since(it.1) < VOTE_COUNTS_FOR)?;
        Some((usize::from(fellow.slot), reading(Some(id), ms, at)))
    });
    let mut heard = Vec::from_iter(heard);
    // † A slot's dead process may still be heard. Delay only makes a reading earlier, so the latest counts.
    heard.sort_by_key(|it| it.1.aged_ms());
    let mut by_slot = Readings::new();
    by_slot.extend(heard);
    by_slot.insert(cx.me.slot.into(), reading(None, own_ms, cx.now));
    by_slot.retain(|_, it| it.ms > 0);

    let lag_ms = |reading: &Reading| {
        let fellow = reading.process.and_then(|id| cx.fellows.get(&id));
        fellow.map_or(0, |it| it.lag_ms)
    };
    let mut lags_ms = Vec::from_iter(by_slot.values().map(lag_ms));
    lags_ms.sort_unstable();
    // † Each answer waits for a round of the nearest majority. A vote that is much later would pass for a slow clock's.
    if let Some(&usual_ms) = lags_ms.get(cx.state().view.policy.replicas.len() / 2) {
        for reading in by_slot.values_mut() {
            let late_ms = lag_ms(reading).saturating_sub(usual_ms);
            if Duration::from_millis(late_ms) >= LEAP {
                reading.late_ms = late_ms;
            }
        }
    }
    by_slot
}

/// A vote of 0 is none.
pub(super) fn in_order(votes_ms: impl Iterator<Item = u64>) -> Vec<Duration> {
    let votes = votes_ms.filter(|&vote| vote > 0).map(Duration::from_millis);
    let mut votes = Vec::from_iter(votes);
    votes.sort_unstable();
    votes
}
