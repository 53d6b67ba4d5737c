//! Writing the records that blocks have changed once more, a little further on in the log.
//!
//! Every node's log has the same blocks, so damage to one place can take the same block from all. Nothing would then say
//! which keys it wrote, and no key could be trusted. With its records repeated, only its values are lost.

use std::collections::BTreeMap;

use kedge_core::log::Block;

use crate::{
    Store,
    copy::record_bytes,
    frame::{Change, Frame},
    index::{PackedKey, pack_bytes, unpack},
};

/// A flood goes without, since its checkpoints follow within seconds.
const BATCHES_WAITING: usize = 2;
/// After this long, a flood has ended, and no checkpoint would follow.
const EBB_TICKS: u64 = 10;
/// Between the checkpoints that floods' ends ask for.
const REST_TICKS: u64 = 600;

#[derive(Default)]
pub(super) struct Echo {
    waiting: BTreeMap<PackedKey, Written>,
    /// Since the last tick.
    changes: usize,
    was_busy: bool,
    /// From the second busy tick in a row, or from when too many waited, until a calm tick.
    is_flood: bool,
    /// The tick at which a checkpoint must stand in for echoes that were left out.
    checkpoint_at: Option<u64>,
    rests_until: u64,
}

struct Written {
    /// In the log, after the frame that applied it.
    position: u64,
    /// It has been repeated once, but too near to be on another sector.
    is_repeated: bool,
}

impl Store {
    /// For a block that has just been applied.
    pub(crate) fn echo_later(&mut self, block: &Block) {
        let (now, echo) = (self.maintenance.ticks, &mut self.maintenance.echo);
        let (waiting, count) = (&mut echo.waiting, block.entries().len());
        echo.changes += count;
        echo.is_flood |= waiting.len() + count > BATCHES_WAITING * self.shared.tuning.batch_items;
        if echo.is_flood && count > 0 {
            waiting.clear();
            return echo.checkpoint_at = Some(echo.rests_until.max(now + EBB_TICKS));
        }
        let (position, is_repeated) = (self.log.appended_bytes(), false);
        for (app, space, name) in block.entries().map(|it| it.key()) {
            let written = Written {
                position,
                is_repeated,
            };
            waiting.insert(pack_bytes(app, space, name), written);
        }
    }

    /// For when records change by other means than a block.
    pub(crate) fn end_echoes(&mut self) {
        self.maintenance.echo.waiting.clear();
    }

    pub(super) fn echo(&mut self) {
        let (now, echo) = (self.maintenance.ticks, &mut self.maintenance.echo);
        let is_busy = std::mem::take(&mut echo.changes) > self.shared.tuning.batch_items / 2;
        (echo.is_flood, echo.was_busy) = (is_busy && (echo.is_flood || echo.was_busy), is_busy);
        if echo.checkpoint_at.take_if(|at| now >= *at).is_some() {
            echo.rests_until = now + REST_TICKS;
            self.maintenance.checkpoints.want();
        }
        if !self.has_all_records() {
            return self.end_echoes();
        }
        let (state, tuning, log) = (self.shared.state.read(), &self.shared.tuning, &self.log);
        let (mut changes, mut room) = (Vec::new(), tuning.batch());
        self.maintenance.echo.waiting.retain(|key, written| {
            let is_far = log.appended_bytes() >= written.position + tuning.sector_bytes();
            // A power loss must not leave the record without the header that it belongs to.
            let is_due = log.is_durable(written.position) && (is_far || !written.is_repeated);
            if !is_due || room.is_used_up() {
                return true;
            }
            let entry = state.index.get(key);
            room.take(1, entry.as_ref().map_or(0, |it| record_bytes(key, it)));
            changes.push(match entry {
                Some(entry) => Change::Put(entry.record(key)),
                None => Change::Delete(unpack(key), 0),
            });
            written.is_repeated = true;
            !is_far
        });
        drop(state);
        if !changes.is_empty() {
            self.log.append_lazily(Frame::Merged(changes).alone());
        }
    }
}
