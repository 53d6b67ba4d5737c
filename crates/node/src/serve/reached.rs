//! How far this node's answers can have shown the log.

use super::gate::Standing;

impl Standing {
    /// No answer so far has rested on a higher version. `None` while it refuses reads.
    pub fn version(&self) -> Option<u64> {
        Some(self.to_read.as_ref().ok()?.unmarked.marked_version())
    }
}
