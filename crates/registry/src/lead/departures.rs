//! Members that go without an admin: when a silent one is dropped, and when a stopping one may leave.
//!
//! These waits decide only how soon. A wrong guess costs a node its slot for a while, and loses no write.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use kedge_core::{
    ids::{IncarnationId, NodeId},
    seats::Seat,
    timing::{DROP_KILLED_AFTER, DROP_SILENT_AFTER, OUT_OF_TOUCH},
    view::{Slot, SlotState, View},
};

use crate::{candidate::Candidate, census::Seated, lead::context::Context};

/// While one more loss would stop the cluster, or a newcomer waits for a place under its issuer's cap.
const DROP_IF_PRESSED_AFTER: Duration = Duration::from_secs(5);
/// Otherwise. A node that restarts within this time keeps its slot, and so need not wait for the join window.
const DROP_AFTER: Duration = Duration::from_secs(60);
/// The machines of one wave don't all die at once, and the last should go with the first.
const WAVE_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Departures {
    /// When each process's last link to this replica closed.
    unlinked_at: BTreeMap<IncarnationId, Duration>,
    /// Since when each slot has had no process.
    vacant_since: BTreeMap<NodeId, Duration>,
    /// Whether the members that are heard could go on by themselves, and since when that has been so.
    could_go_on: (bool, Duration),
    /// When they were last no majority.
    outnumbered_at: Option<Duration>,
    /// The processes that have asked to leave since the last batch.
    wishes: BTreeSet<IncarnationId>,
}

impl Departures {
    pub fn disconnected(&mut self, peer: IncarnationId, now: Duration) {
        self.unlinked_at.insert(peer, now);
    }

    pub fn asks_to_leave(&mut self, process: IncarnationId) {
        self.wishes.insert(process);
    }

    /// Those that asked, and that the majority can do without. The others keep running, and ask again.
    pub fn leavers(&mut self, cx: &Context) -> Vec<IncarnationId> {
        let mut view = cx.state().view.clone();
        let mut wishes = Vec::from_iter(std::mem::take(&mut self.wishes));
        wishes.retain(|id| {
            let Some(node) = cx.census.seated.get(id) else {
                return false;
            };
            let mut rest = View::clone(&view);
            (rest.slots).retain(|&seat, slot| seat != node.seat && !slot.leaving);
            let storers = (cx.census).storers(&rest, cx.now, |it| self.is_heard(cx, it));
            // All leavers go in one anchor, so one that is needed would hold up the others.
            let is_spare = !node.is_member() || rest.is_quorum(&storers);
            if is_spare {
                view = Arc::new(rest);
            }
            is_spare
        });
        wishes
    }

    /// The members that have fallen silent, and those that no longer count as silent.
    /// The same batch seats `reboots`, and their earlier boots' silence says nothing of them.
    pub fn review(&mut self, cx: &Context, reboots: &[&Candidate]) -> Vec<(NodeId, bool)> {
        self.follow(cx);
        let (could_go_on, lasted) = (self.could_go_on.0, cx.since(self.could_go_on.1));
        // When all come back from an outage, the first must not drop the others.
        let may_begin = could_go_on && lasted >= DROP_SILENT_AFTER;
        // A drop that can't end would hold up every other removal.
        let is_hopeless = !could_go_on && lasted >= WAVE_LASTS;
        let is_pressed = may_begin && self.is_pressed(cx);
        let is_silent = |slot: &Slot| match slot.is_silent {
            true => !is_hopeless && !self.is_heard(cx, slot),
            false => may_begin && self.silence(cx, slot) >= self.patience(cx, slot, is_pressed),
        };
        let changed = members(&cx.state().view).filter(|it| is_silent(it) != it.is_silent);
        let changed = changed.filter(|slot| reboots.iter().all(|it| it.node != slot.node));
        let changes = Vec::from_iter(changed.map(|it| (it.node, !it.is_silent)));
        for (node, _) in changes.iter().filter(|(_, is_silent)| *is_silent) {
            tracing::warn!(%node, "a member is silent, and is dropped if it can be spared");
        }
        changes
    }

    fn follow(&mut self, cx: &Context) {
        let (state, view) = (cx.state(), &*cx.state().view);
        (self.unlinked_at).retain(|id, _| cx.census.seated.contains_key(id));
        let vacant = members(view).filter(|it| it.incarnation.is_none());
        let since = |node| (node, *self.vacant_since.get(&node).unwrap_or(&cx.now));
        self.vacant_since = vacant.map(|it| since(it.node)).collect();

        let Some(floor) = state.drop_floor().filter(|_| state.drops_silent()) else {
            return self.could_go_on = (false, cx.now);
        };
        let heard = (cx.census).storers(view, cx.now, |it| self.is_heard(cx, it));
        let spare = view.spare_among(floor, |it| !self.is_heard(cx, it));
        let mut rest = with_leaving(view, spare.iter());
        // The window sends back the joiners that store nothing, but only once the silent are leaving.
        (rest.slots)
            .retain(|&seat, it| it.state == SlotState::Member || heard.whole.contains(seat));
        let could_go_on = match spare.is_empty() {
            true => rest.is_quorum(&heard),
            false => rest.completes_removal(&heard),
        };
        if could_go_on != self.could_go_on.0 {
            self.could_go_on = (could_go_on, cx.now);
        }
        let has_stopped = cx.since(cx.census.anchored_at.unwrap_or_default()) >= DROP_KILLED_AFTER;
        if has_stopped && !view.is_quorum(&heard) {
            self.outnumbered_at = Some(cx.now);
        }
    }

    fn patience(&self, cx: &Context, slot: &Slot, is_pressed: bool) -> Duration {
        let is_wave = (self.outnumbered_at).is_some_and(|at| cx.since(at) < WAVE_LASTS);
        match is_wave {
            true if self.seems_killed(cx, slot) => DROP_KILLED_AFTER,
            true => DROP_SILENT_AFTER,
            false if is_pressed => DROP_IF_PRESSED_AFTER,
            false => DROP_AFTER,
        }
    }

    fn is_pressed(&self, cx: &Context) -> bool {
        let view = &cx.state().view;
        let is_storing = |it: &&Slot| process(cx, it).is_some_and(|it| it.is_storing(cx.now));
        let storing = members(view).filter(is_storing).count();
        let mut waiting = cx.census.waiting.values();
        2 * storing <= members(view).count() + 2
            || waiting.any(|(it, _)| it.full_cap(view).is_some())
    }

    fn is_heard(&self, cx: &Context, slot: &Slot) -> bool {
        process(cx, slot).is_some_and(|it| it.silence(cx.now) < OUT_OF_TOUCH)
            && !self.seems_killed(cx, slot)
    }

    /// Its links have closed, and all that has come from it since was already on its way.
    fn seems_killed(&self, cx: &Context, slot: &Slot) -> bool {
        let unlinked_at = (slot.incarnation.as_ref()).and_then(|it| self.unlinked_at.get(&it.id));
        unlinked_at.is_some_and(|&at| cx.since(at) < self.silence(cx, slot) + DROP_KILLED_AFTER)
    }

    fn silence(&self, cx: &Context, slot: &Slot) -> Duration {
        match self.vacant_since.get(&slot.node) {
            Some(&since) => cx.since(since),
            None => process(cx, slot).map_or(Duration::ZERO, |it| it.silence(cx.now)),
        }
    }
}

fn members(view: &View) -> impl Iterator<Item = &Slot> {
    let slots = view.slots.values().map(|it| &**it);
    slots.filter(|it| it.state == SlotState::Member && !it.is_removed())
}

fn process<'a>(cx: &'a Context, slot: &Slot) -> Option<&'a Seated> {
    cx.census.seated.get(&slot.incarnation.as_ref()?.id)
}

fn with_leaving(view: &View, seats: impl Iterator<Item = Seat>) -> View {
    let mut view = view.clone();
    for seat in seats {
        (view.slots.entry(seat)).and_modify(|it| Arc::make_mut(it).leaving = true);
    }
    view
}
