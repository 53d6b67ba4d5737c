//! What a running trail shares with the threads that hand it over, and that keep others' trails.

use std::ops::Range;

use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::{files::Name, withheld::Withheld};

#[derive(Default)]
pub struct Tie {
    pub(crate) withheld: Mutex<Withheld>,
    pub(crate) recorded: Mutex<RangeSet<u64>>,
    /// `None` until someone asks.
    pub(crate) thinned: Mutex<Option<Vec<Name>>>,
}

impl Tie {
    /// The latest versions whose records from blocks this trail has on its disk.
    pub fn recorded(&self) -> Vec<Range<u64>> {
        self.recorded.lock().iter().cloned().collect()
    }

    /// Whether records from blocks wait for a steward to say that it has them.
    pub fn set_withholding(&self, is_on: bool) {
        self.withheld.lock().is_on = is_on;
    }

    pub fn awaits_a_steward(&self) -> bool {
        self.withheld.lock().is_waiting()
    }

    /// With what a steward's [`Self::recorded`] gave.
    pub fn note_vouched(&self, versions: Vec<Range<u64>>) {
        self.withheld.lock().note_vouched(versions);
    }

    /// The files that kept ones have replaced since the last call.
    pub fn take_thinned(&self) -> Vec<Name> {
        self.thinned.lock().replace(Vec::new()).unwrap_or_default()
    }
}
