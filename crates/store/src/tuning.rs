//! The sizes that trade speed against space. None of them bears on what the store gives.

#[derive(Debug, Clone)]
pub struct Tuning {
    /// Larger segments mean fewer open files, and smaller ones free space sooner.
    pub(crate) segment_bytes: u64,
    /// However small the index, the log grows by this much between checkpoints. As much garbage is let be.
    pub(crate) slack_bytes: u64,
    /// A full or hung disk may cost this much memory: two minutes of writes at a thousand a second.
    pub(crate) unsynced_bytes: u64,
    /// What one damaged byte of a checkpoint costs.
    pub(crate) checkpoint_frame_bytes: usize,
    pub(crate) history_blocks: usize,
    /// Or an eighth of all values, if that is more: blocks are the quickest way back for a node that missed them.
    pub(crate) history_bytes: u64,
    /// The most blocks that a peer gets at once. Each costs two reads, however small it is.
    pub(crate) run_blocks: u64,
    /// The most records or values in a copy reply or a step of compaction. It bounds the pause to take them in.
    pub(crate) batch_items: usize,
    pub(crate) batch_bytes: usize,
    /// During a copy, between this many and twice as many recently written keys are remembered.
    pub(crate) recent_keys: usize,
    /// Making a block of this many bytes of writes takes longer than handing it to another thread.
    pub large_batch_bytes: usize,
    /// Bytes of blocks a second from which a load is heavy. One connection across an ocean carries not much more,
    /// and the registry should not.
    pub heavy_rate: u32,
    /// An app's newest idempotency keys stay, however old, so that a repeat that a host has held is still known.
    pub kept_keys: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            segment_bytes: 64 << 20,
            slack_bytes: 16 << 20,
            unsynced_bytes: 128 << 20,
            checkpoint_frame_bytes: 16 << 10,
            history_blocks: 1 << 18,
            history_bytes: 64 << 20,
            run_blocks: 1024,
            batch_items: 4096,
            batch_bytes: 3 << 20,
            recent_keys: 400_000,
            large_batch_bytes: 64 << 10,
            heavy_rate: 20_000_000,
            kept_keys: 10_000,
        }
    }
}

impl Tuning {
    /// For simulations: a few hundred writes bring on checkpoints, compaction and copies in many pieces.
    pub fn tiny() -> Self {
        Self {
            segment_bytes: 8 << 10,
            slack_bytes: 16 << 10,
            unsynced_bytes: 128 << 20,
            checkpoint_frame_bytes: 1 << 10,
            history_blocks: 32,
            history_bytes: 32 << 10,
            run_blocks: 4,
            batch_items: 64,
            batch_bytes: 8 << 10,
            recent_keys: 200,
            large_batch_bytes: 512,
            heavy_rate: 15_000,
            kept_keys: 4,
        }
    }

    /// For simulations: keeps as many recent blocks as a store with far more data would.
    pub fn keeping(history_bytes: u64) -> Self {
        Self {
            history_bytes,
            ..Self::default()
        }
    }

    /// For simulations: takes no more blocks once this much waits for the disk.
    pub fn holding(unsynced_bytes: u64) -> Self {
        Self {
            unsynced_bytes,
            ..Self::default()
        }
    }

    /// A checkpoint's frames are written twice while both begin within this. Later ones have sums, which are
    /// smaller, but outlast less damage.
    pub(crate) fn twinned_bytes(&self) -> u64 {
        // The first frame lists the recent blocks.
        16 * (self.checkpoint_frame_bytes + self.history_blocks) as u64
    }

    /// What a disk loses at once.
    pub(crate) fn sector_bytes(&self) -> u64 {
        self.checkpoint_frame_bytes as u64 / 4
    }

    pub(crate) fn batch(&self) -> Room {
        Room {
            items: self.batch_items,
            bytes: self.batch_bytes,
        }
    }
}

/// What is left of a batch. The item that fills it may overshoot, so that each batch has at least one.
#[derive(Clone)]
pub struct Room {
    pub items: usize,
    pub bytes: usize,
}

impl Room {
    pub fn is_used_up(&self) -> bool {
        self.items == 0 || self.bytes == 0
    }

    pub fn take(&mut self, items: usize, bytes: usize) -> bool {
        let had_room = !self.is_used_up();
        self.items = self.items.saturating_sub(items);
        self.bytes = self.bytes.saturating_sub(bytes);
        had_room
    }
}
