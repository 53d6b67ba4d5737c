//! A key node's client port: the sockets and protocols in front of [`kedge_service`].
//!
//! A request's way: `port` hands its connection to one thread's `connections`, the `door` lets its
//! handshake start, `tls` and `identity` say who calls, and `http1`, `http2` or `framed` reads it.
//! A library client that has little to ask then closes its connection, and goes on in `datagrams`.
//! `vault` is a second port, for Vault's clients.

mod admission;
mod certificates;
mod checked;
mod connections;
mod datagrams;
mod door;
mod framed;
mod http;
mod http1;
mod http2;
pub mod identity;
mod listener;
mod login;
mod newcomers;
mod port;
mod priority;
mod socket;
mod tls;
mod unjudged;
mod vault;

pub use port::{Front, Setup};
pub use priority::yield_to_links;
