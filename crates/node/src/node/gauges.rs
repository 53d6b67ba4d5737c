//! How much room the members' disks have. Those that are short of it tell the sequencer.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use kedge_core::{
    seats::Seat,
    status::{DiskSpace, of_most},
    view::SlotState,
};
use kedge_store::Store;

use super::Node;
use crate::Message;

const PERIOD: Duration = Duration::from_millis(100);
/// A member that says no more has room again.
const HEARD_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Gauges {
    pub own: Option<DiskSpace>,
    /// The count of this node's written bytes at which each disk is out of room, and when that was heard.
    full_at: BTreeMap<Seat, (u64, Duration)>,
    /// The count that most members can reach.
    limit: Option<u64>,
    next: Duration,
    /// Since when this node's store has waited for a sync to end.
    pub unsynced_since: Option<Duration>,
}

impl Gauges {
    pub fn syncing_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.unsynced_since.unwrap_or(now))
    }

    pub fn room(&self, store: &Store) -> u64 {
        (self.limit).map_or(u64::MAX, |limit| limit.saturating_sub(store.added_bytes()))
    }
}

impl Node {
    pub(super) fn on_room(&mut self, seat: Option<Seat>, room: u64) {
        if let Some((seat, ledger)) = seat.zip(self.disk.ledger()) {
            let full_at = room.saturating_add(ledger.store.added_bytes());
            self.gauges.full_at.insert(seat, (full_at, self.cx.now));
        }
    }

    pub(super) fn measure_disks(&mut self) {
        let unsynced = self.disk.ledger().filter(|it| !it.store.is_synced());
        let since = self.gauges.unsynced_since.unwrap_or(self.cx.now);
        // Under steady writes, some are always waiting for the next sync.
        self.gauges.unsynced_since = unsynced.map(|it| since.max(it.synced_from));
        // The store's upkeep wakes the node as often.
        let Some(ledger) = self
            .disk
            .ledger()
            .filter(|_| self.cx.now >= self.gauges.next)
        else {
            return;
        };
        (self.gauges.own, self.gauges.next) = (ledger.store.space(), self.cx.now + PERIOD);
        let room = self.gauges.own.map_or(i64::MAX as u64, |it| it.room);
        self.cx.gate.counters.disk_room.store(room, Relaxed);
        let used = self.gauges.own.map_or(0, |it| it.used);
        self.cx.gate.counters.disk_used.store(used, Relaxed);
        if let Some(DiskSpace { room, .. }) = self.gauges.own.filter(DiskSpace::may_refuse) {
            self.on_room(self.cx.seat, room);
            let sequencer = self.knowledge.stamp.sequencer;
            if let Some(sequencer) = sequencer.filter(|it| *it != self.cx.me) {
                self.cx.send_to(&sequencer, Message::Room(room));
            }
        }
        let (gauges, now) = (&mut self.gauges, self.cx.now);
        gauges.full_at.retain(|_, (_, at)| now < *at + HEARD_FOR);
        let full_at = |seat: &Seat| gauges.full_at.get(seat).map(|(count, _)| *count);
        gauges.limit = if !gauges.full_at.is_empty() {
            let slots = &self.cx.view.slots;
            let members = slots.iter().filter(|(_, it)| it.state == SlotState::Member);
            let prompt = self.relay.prompt();
            let storing = (members.clone())
                .filter(|(seat, _)| prompt.contains(**seat) || full_at(seat).is_some());
            let counts = storing.map(|(seat, _)| full_at(seat).unwrap_or(u64::MAX));
            of_most(counts.collect(), members.count())
        } else {
            None
        };
    }
}
