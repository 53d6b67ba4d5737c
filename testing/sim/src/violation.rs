//! A broken promise.

use std::fmt;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    P1SameKey,
    P2Saved,
    P3Sealed,
    P4Refuse,
    P5OneGenesis,
    P6SafeJoins,
    P7FlatSync,
    /// Nothing is lost for good unless the admins' threshold was told what, and agreed.
    NothingLost,
    /// Cluster time neither falls nor leaps, and lifetimes end when they should.
    Time,
    /// Once the faults stop, every node serves again.
    Progress,
    NoPanic,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

pub(crate) type Checked<T = ()> = Result<T, Violation>;

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.what)
    }
}
