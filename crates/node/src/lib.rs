//! A key node's protocol, without I/O.
//!
//! Give a [`Node`] each [`Event`] with `handle`. After any batch of those, and at
//! [`Node::next_wake`], call `poll` until it returns `None`, and act on each [`Output`] in order.
//! Clients' threads reach keys and secrets only through the [`Gate`].
//!
//! | To follow | Read |
//! |---|---|
//! | A derive or a read | `gate`, `permits`, `rounds` |
//! | A write | `intake`, `forwards`, `sequencer`, `relay`, `ledger` |
//! | A join | `enrolment`, `secret`, `catch_up`, `node/standing` |

mod api;
mod aside;
mod catch_up;
mod context;
mod enrolment;
mod forwards;
mod gate;
mod intake;
mod job;
mod kept_file;
mod knowledge;
mod ledger;
mod message;
mod node;
mod parked;
mod permits;
mod receipts;
mod relay;
mod replicas;
mod rounds;
mod secret;
mod sequencer;

pub use api::*;
pub use enrolment::disk_key;
pub use gate::*;
pub use intake::{HashedWrite, TakenWrite};
pub use job::{Done, Job};
pub use knowledge::has_foreign_view;
pub use message::*;
pub use node::Node;
pub use secret::{exchange_binding, stored_secret};
