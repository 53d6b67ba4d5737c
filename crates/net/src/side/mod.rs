//! Side connections, which carry a copy of a backlog while a far link's TCP is still opening its window.
//!
//! A link that has been quiet sends ten packets in its first round trip, and twice as many in each further one. So the
//! backlog of a new sequencer or leader would take seven to cross an ocean. Many new connections take one to open, and
//! then have ten packets each.
//!
//! They lie below TLS, and carry pieces of its byte stream. The link's own connection still carries every byte, and the
//! receiver takes each from whichever has it first. So they need no handshake, can't change what is delivered, and lose
//! nothing if they fail, as they do at a server that doesn't know them. See journal/a-backlog-on-a-cold-link.md.

mod layout;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;
mod window;

pub(crate) use self::{
    layout::{FIRST_BYTE, Token},
    receiving::{Arrivals, Merging},
    sending::{Copying, Dialler},
};
