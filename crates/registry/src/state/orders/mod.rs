//! Admins' orders. Each is planned from a state that planning can't change, and committing a plan can't fail.
//!
//! The same plan is an order's preview, a replica's reason to refuse it, and what the log applies.
//! To add an order, give it its terms in `admin/terms.rs`, and an arm in `judge.rs`.

#![deny(clippy::wildcard_enum_match_arm)]

mod admins;
mod apps;
mod arrivals;
mod clients;
mod commit;
mod custody;
mod descriptions;
mod destruction;
mod judge;
mod neighbours;
mod plan;
mod rehearsal;
mod revocations;
mod roles;
mod room;
mod rotation;
mod servers;
mod settings;
mod signed;
mod steps;
#[cfg(test)]
mod tests;
mod vault;
mod witnesses;

pub(super) use rehearsal::Expected;
pub use rehearsal::Rehearsal;
pub(crate) use servers::check_nodes;
pub(crate) use signed::SignedOrder;
pub(super) use signed::{enough, require};
