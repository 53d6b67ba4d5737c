//! A lease for a plain client that stamps its requests with the time by its own clock.
//!
//! A confirm that began after one request arrived shows that the node was not revoked when the client stamped
//! it. So it vouches for the same connection's derives, encryptions and writes until their stamps are a lease's
//! lifetime later. The node keeps the lease that the library would keep itself, so no server's clock has a part in it.
//!
//! It saves a derive's round trip: 56,000 derives per CPU-second in place of 38,000. It is off unless the client sends
//! `Kedge-Time`, since a stamp that stands still would keep a revoked node in use. Send it from clients that keep their
//! connection and stamp each request anew. See journal/a-lease-for-plain-clients.md.

use kedge_core::lease::{LEASE_LIFETIME, LEASE_RENEWAL};

use super::Client;
use crate::{
    call::Call,
    ticket::{Need, Ticket},
};

#[derive(Default)]
pub(super) struct Stamps {
    /// With the stamp of the request that was.
    confirmed: Option<(u32, Vouched)>,
    /// The stamp of a later one, with a round that began after it arrived.
    asked: Option<(u32, Ticket)>,
}

/// What a confirm has shown.
#[derive(Clone, Copy)]
pub(super) struct Vouched {
    pub epoch: u64,
    pub height: u64,
}

impl Client {
    /// The connection's lease, if it covers this call's stamp.
    pub(super) fn stamped(&self, call: Call) -> Option<Vouched> {
        let (stamp, confirm) = (call.stamp?, || {
            self.lane.rounds.confirm_for(Need::View, 1, call)
        });
        self.stamps.lock().as_mut()?.lease(stamp, confirm)
    }

    /// Joins a round, which gives the connection a lease if the call has a stamp.
    pub(super) fn confirm_stamped(&self, need: Need, requests: usize, call: Call) -> Ticket {
        let ticket = self.lane.rounds.confirm_for(need, requests, call);
        if let Some(stamp) = call.stamp {
            let mut stamps = self.stamps.lock();
            (stamps.get_or_insert_default().asked).get_or_insert_with(|| (stamp, ticket.clone()));
        }
        ticket
    }
}

impl Stamps {
    /// The lease, if it covers this stamp. `confirm` joins a round, for a renewal that nobody waits for.
    fn lease(&mut self, stamp: u32, confirm: impl FnOnce() -> Ticket) -> Option<Vouched> {
        if let Some((at, ticket)) = self.asked.take_if(|(_, ticket)| ticket.0.initialized())
            && let Some(Ok(confirmed)) = ticket.0.get()
        {
            let (epoch, height) = (confirmed.permit.epoch, confirmed.permit.head.1);
            self.confirmed = Some((at, Vouched { epoch, height }));
        }
        let (at, vouched) = self.confirmed?;
        // † A clock that was set back says nothing of how much time has passed.
        let age = u64::from(stamp.checked_sub(at)?);
        // † Or a revoked node whose host stops time would answer for ever.
        if age >= LEASE_LIFETIME.as_secs() {
            return None;
        }
        if age >= LEASE_RENEWAL.as_secs() && self.asked.is_none() {
            self.asked = Some((stamp, confirm()));
        }
        Some(vouched)
    }
}
