//! What a client's request means on a key node, whichever way it came. There are no sockets here.
//!
//! An interface makes a [`Client`] of each caller, runs its connection in that app's line of [`turns`],
//! and calls [`Client::answer`] for each request. That admits it (`account`, `shares`), waits for a
//! confirm if it needs one (`rounds`), has the node's gate authorize and answer it, and audits it.
//! `docs/operate/quotas.md` lists all that apps share, and each app's part of it.

mod account;
mod allowance;
mod aside;
mod audit;
mod batches;
mod call;
mod client;
mod excess;
mod gather;
pub mod history;
mod host;
mod lane;
mod mailbox;
mod metrics;
mod old_clients;
mod petitions;
mod recent;
mod relay;
mod rounds;
mod rush;
mod service;
mod shares;
mod slow;
mod stalls;
mod ticket;
mod trace;
pub mod turns;

pub use call::Call;
pub use client::{
    Answer, Answered, Client, Grant, LeaseRequest, Order, Request, Unread, Watch, Writing, lend,
    refuges,
};
pub use host::{Host, ThisMachine};
pub use kedge_audit::{Subfolder, Tie};
pub use lane::Lane;
pub use metrics::Op;
pub use rounds::Leasing;
pub use rush::Rush;
pub use service::{Service, Setup};
pub use shares::Held;
pub use ticket::{MAX_LANES, Ticket};
pub use trace::traced;
