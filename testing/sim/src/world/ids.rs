//! How machines and processes are named.

use std::fmt;

/// Replicas come first, so a replica's is its slot.
pub(crate) type MachineId = usize;

pub(crate) type Pid = usize;

/// `n7.2` is the second boot of machine 7, a key node, and `r0.1` the first of a replica.
#[derive(Clone, Copy)]
pub(crate) struct Name(pub char, pub MachineId, pub usize);

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}.{}", self.0, self.1, self.2)
    }
}
