//! A lease for a plain client that stamps its derives with the time by its own clock.
//!
//! A confirm that began after one request arrived shows that the node was not revoked when the client stamped
//! it. So it vouches for the same connection's derives until their stamps are a lease's lifetime later. The
//! node keeps the lease that the library would keep itself, and no server's clock has a part in it.
//!
//! It saves a derive's round trip: 56,000 derives per CPU-second in place of 38,000. It is off unless the client sends
//! `Kedge-Time`, since a stamp that stands still would keep a revoked node in use. Send it from clients that keep their
//! connection and stamp each request anew. See journal/a-lease-for-plain-clients.md.

use kedge_core::lease::{LEASE_LIFETIME, LEASE_RENEWAL};

use crate::ticket::Ticket;

#[derive(Default)]
pub(super) struct Stamps {
    /// The stamp of a request that has been confirmed, and the epoch that was.
    confirmed: Option<(u32, u64)>,
    /// The stamp of a later one, with a round that began after it arrived.
    asked: Option<(u32, Ticket)>,
}

impl Stamps {
    /// The lease's epoch, if it covers this stamp. `confirm` joins a round, for a renewal that nobody waits for.
    pub fn lease(&mut self, stamp: u32, confirm: impl FnOnce() -> Ticket) -> Option<u64> {
        if let Some((at, ticket)) = self.asked.take_if(|(_, ticket)| ticket.0.initialized())
            && let Some(Ok(confirmed)) = ticket.0.get()
        {
            self.confirmed = Some((at, confirmed.permit.epoch));
        }
        let (at, epoch) = self.confirmed?;
        // † A clock that was set back says nothing of how much time has passed.
        let age = u64::from(stamp.checked_sub(at)?);
        // † Or a revoked node whose host stops time would answer for ever.
        if age >= LEASE_LIFETIME.as_secs() {
            return None;
        }
        if age >= LEASE_RENEWAL.as_secs() && self.asked.is_none() {
            self.asked = Some((stamp, confirm()));
        }
        Some(epoch)
    }

    /// For a request that waits for this ticket.
    pub fn on_asked(&mut self, stamp: u32, ticket: &Ticket) {
        self.asked.get_or_insert_with(|| (stamp, ticket.clone()));
    }
}
