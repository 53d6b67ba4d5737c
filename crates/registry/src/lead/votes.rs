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

/// A process, what it read, and how long ago that was heard.
type Reading = (Option<IncarnationId>, u64, Duration);
/// By slot.
type Readings = BTreeMap<usize, Reading>;

#[derive(Clone, Copy)]
struct Dissent {
    /// `None` for this one.
    process: Option<IncarnationId>,
    since: Duration,
    /// For too long to be a late vote.
    is_lasting: bool,
}

impl Dissents {
    /// `None` without a majority of votes.
    pub fn count(&mut self, cx: &Context) -> Option<Votes> {
        let mut by_slot = readings(cx, cx.vote_ms, |it| it.vote);
        let all = in_order(by_slot.values().map(|it| it.1));
        let minority = cx.state().view.policy.replicas.len() / 2;
        let aged = in_order(by_slot.values().map(aged_ms));
        let (low, high) = (*all.iter().nth_back(minority)?, *aged.get(minority)?);

        self.votes.review(&by_slot, minority, cx);
        (self.walls).review(&readings(cx, cx.wall_ms, |it| it.wall), minority, cx);

        // A clock that the others have outvoted sets no pace, and casts no doubt, when one of them falls silent.
        by_slot.retain(|slot, _| !self.is_wrong(*slot));
        let sound = in_order(by_slot.values().map(|it| it.1));
        Some(Votes {
            reached_by_most: sound.first().map_or(low, |it| *it.clamp(&low, &high)),
            passed_by_few: sound.last().map_or(high, |it| *it.clamp(&low, &high)),
        })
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
        let all = in_order(by_slot.values().map(|it| it.1));
        let Some(&low) = all.iter().nth_back(minority) else {
            return;
        };
        let is_agreed = all.iter().filter(|it| it.abs_diff(low) < LEAP).count() > minority;
        for (slot, dissent) in self.0.iter_mut().enumerate() {
            let Some(&(process, read_ms, _)) = by_slot.get(&slot) else {
                continue;
            };
            dissent.take_if(|it| it.process != process || !(is_agreed || it.is_lasting));
            if is_agreed {
                let since = dissent.map_or(cx.now, |it| it.since);
                *dissent =
                    (Duration::from_millis(read_ms).abs_diff(low) > MAX_GAP).then(|| Dissent {
                        process,
                        since,
                        is_lasting: cx.since(since) >= SETTLES_IN,
                    });
            }
        }
    }
}

fn readings(cx: &Context, own_ms: u64, of: fn(&Fellow) -> Option<(u64, Duration)>) -> Readings {
    let heard = cx.fellows.iter().filter_map(|(id, fellow)| {
        let (read_ms, at) = of(fellow).filter(|it| cx.since(it.1) < VOTE_COUNTS_FOR)?;
        Some((usize::from(fellow.slot), (Some(id), read_ms, cx.since(at))))
    });
    let mut heard = Vec::from_iter(heard);
    // † A slot's dead process may still be heard. Delay only makes a reading earlier, so the latest counts.
    heard.sort_by_key(|(_, reading)| aged_ms(reading));
    let mut by_slot = Readings::new();
    by_slot.extend(heard);
    by_slot.insert(cx.me.slot.into(), (None, own_ms, Duration::ZERO));
    by_slot.retain(|_, (_, read_ms, _)| *read_ms > 0);

    let lag = |reading: &Reading| {
        let fellow = reading.0.and_then(|id| cx.fellows.get(&id));
        Duration::from_millis(fellow.map_or(0, |it| it.lag_ms))
    };
    let mut lags = Vec::from_iter(by_slot.values().map(lag));
    lags.sort_unstable();
    // † Each answer waits for a round of the nearest majority. A vote that is much later would pass for a slow clock's.
    if let Some(&usual) = lags.get(cx.state().view.policy.replicas.len() / 2) {
        by_slot.retain(|_, it| lag(it) < usual + LEAP);
    }
    by_slot
}

/// Each clock has gone on since it was read.
fn aged_ms(&(_, read_ms, age): &Reading) -> u64 {
    read_ms.saturating_add(age.as_millis() as u64)
}

/// A vote of 0 is none.
pub(super) fn in_order(votes_ms: impl Iterator<Item = u64>) -> Vec<Duration> {
    let votes = votes_ms.filter(|&vote| vote > 0).map(Duration::from_millis);
    let mut votes = Vec::from_iter(votes);
    votes.sort_unstable();
    votes
}
