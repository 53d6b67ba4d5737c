//! What a key node shows to the outside: its client port, its metrics port and its audit trail.
//!
//! A request's way: `port` hands its connection to a `lane`, `tls` and `identity` say who calls,
//! `http` or `framed` parses it, and `client` answers it, after a confirm from `rounds` if it needs one.

pub mod api;
mod audit;
mod client;
mod framed;
mod gather;
pub mod history;
mod http;
pub mod identity;
mod lane;
mod metrics;
pub mod monitor;
mod port;
mod rounds;
mod shares;
mod socket;
mod tls;
mod turns;
mod watch;

pub use port::{Front, Setup};
