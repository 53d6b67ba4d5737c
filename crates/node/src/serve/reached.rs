//! How far this node's answers can have shown the log.

use std::sync::atomic::Ordering::SeqCst;

use super::gate::Standing;

impl Standing {
    /// No answer so far has rested on a higher version. `None` while it refuses reads.
    pub fn version(&self) -> Option<u64> {
        let own = self
            .to_write
            .is_ok()
            .then(|| self.unmarked.marked_version());
        own.max((self.may_borrow).then(|| self.unmarked.borrowed_version.load(SeqCst)))
    }
}
