//! How clients, admins' commands and servers all look up names, connect and listen.
//!
//! An address is only a hint, since every peer proves who it is in its handshake. So an outdated one can cost
//! time, but never a right answer.

mod listening;
mod names;
mod race;

pub use listening::{listen, socket_for};
pub use names::{Found, look_up, look_up_any};
pub use race::{connect, first_of, source_for};
pub use socket2::{SockRef, Type};
