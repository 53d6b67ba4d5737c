//! Framed mutual-TLS links between servers.
//!
//! A process is known by the key that it made at boot. This crate proves who is at the other end of a link; the
//! protocols decide what that process may hear. Messages may be lost or reordered, and are never altered.
//!
//! Servers use a [`Network`]. Commands that ask one question at a time use a [`Connection`].

mod connection;
mod dial;
mod endpoint;
mod frame;
mod handshakes;
mod inbox;
mod knock;
mod link;
mod network;
mod senders;
mod shared;
mod side;
mod socket;
mod strangers;
mod table;
mod tls;

pub use connection::Connection;
pub use endpoint::{Badge, BootKey, Endpoint, Lane, LinkError, Peer, Role};
pub use frame::MAX_FRAME_BYTES;
pub use inbox::Inbox;
pub use network::{Network, Traffic};
pub use strangers::Charge;
