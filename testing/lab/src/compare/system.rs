//! What a comparison needs of each system.

use std::{collections::BTreeMap, num::NonZeroUsize};

use anyhow::Result;

use super::table::Work;
use crate::bench::{
    loops::{Figures, Loops},
    operation::Shape,
};

/// A running cluster.
pub(super) trait System {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures>;

    /// The causes of its refusals since the last call, warming up included, if it tells them apart.
    fn take_refusals(&mut self) -> BTreeMap<String, u64> {
        BTreeMap::new()
    }
}

/// Threads for the connections of each key node, and of each bare server.
pub(super) const SERVER_THREADS: NonZeroUsize = NonZeroUsize::new(2).unwrap();
