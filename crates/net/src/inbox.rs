//! Where a network's messages go.

use bytes::Bytes;

use crate::{Charge, Peer};

/// Where a network's messages go.
pub trait Inbox: Send + Sync + 'static {
    /// The largest message taken from a process that is neither a replica nor in [`Network::set_known`].
    const STRANGER_MESSAGE_BYTES: usize;

    /// The link reads no more until this returns.
    fn deliver(
        &self,
        from: Peer,
        message: &Bytes,
        charge: Charge,
    ) -> impl Future<Output = ()> + Send;

    /// A link is up, and has delivered nothing yet.
    fn linked(&self, _peer: Peer) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// The last fast link to a process is gone.
    fn unlinked(&self, _peer: Peer) -> impl Future<Output = ()> + Send {
        async {}
    }
}
