//! A key node's protocol, without I/O.
//!
//! Give a [`Node`] each [`Event`] with `handle`. After any batch of those, and at
//! [`Node::next_wake`], call `poll` until it returns `None`, and act on each [`Output`] in order.
//! Clients' threads reach keys and secrets only through the [`Gate`].
//!
//! | To follow | Read |
//! |---|---|
//! | A derive or a read | `serve` |
//! | A write | `write` |
//! | A join | `join`, `catch_up`, `node/standing` |

mod api;
mod aside;
mod catch_up;
mod context;
mod job;
mod join;
mod kept_file;
mod knowledge;
mod mark_note;
mod message;
mod node;
mod opening;
mod parked;
mod parting;
mod pauses;
mod proofs;
mod replicas;
mod sealed_files;
mod serve;
mod write;

pub use api::*;
pub use job::{Done, Job};
pub use join::disk_keys::{DiskKeys, disk_key};
pub use join::restored::{restored_store, write_first_view};
pub use join::secret::{exchange_binding, stored_secret};
pub use knowledge::has_foreign_view;
pub use message::*;
pub use node::{Node, Reached};
pub use serve::backup::Backup;
pub use serve::gate::*;
pub use serve::loan::{Lent, Loan, Lookup, Wanted};
pub use write::intake::{HashedWrite, TakenWrite};
