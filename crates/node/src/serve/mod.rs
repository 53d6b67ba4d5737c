//! A derive or a read passes the `gate`, with one of the `permits` that confirm `rounds` give.

pub mod backup;
pub(crate) mod borrower;
pub(crate) mod distances;
pub mod gate;
pub mod loan;
pub mod permits;
mod reached;
pub mod rounds;
pub(crate) mod time;
pub(crate) mod trail;
pub(crate) mod unmarked;
mod usage;
