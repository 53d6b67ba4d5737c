//! A request's place in a confirm round, and what it waits for.

use std::{sync::Arc, time::Duration};

use kedge_core::{
    error::{Code, Error},
    lease::MerkleTree,
    status::Refusal,
    timing::ROUND_PATIENCE,
    trace::Phase,
};
use kedge_node::Permit;
use tokio::{
    sync::SetOnce,
    time::{Instant, timeout_at},
};

use crate::{shares::overloaded, trace::enter, turns::Step};

/// A token's low byte names its lane.
pub const MAX_LANES: usize = 256;

/// For a turn after the round. Longer than a line of small requests can get within the app's memory.
const MAX_WAIT: Duration = Duration::from_secs(1);

/// No round is held for longer. Nearby, rounds then follow one another and grow with the load; over
/// a long round trip they overlap.
pub const OVERLAP: Duration = Duration::from_millis(2);

/// What a round must wait for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// The view, and bounds on the head and the time. That is enough for keys, and takes no leader.
    Stand,
    /// The view and the head.
    View,
    /// The confirmed head, applied.
    Head,
    /// A node that gives keys. One that is coming back makes these wait, where it refuses the others.
    Lease,
}

/// A request's place in a round.
#[derive(Clone, Default)]
pub struct Ticket(pub(crate) Arc<SetOnce<Result<Confirmed, Error>>>);

pub(crate) struct Confirmed {
    pub(crate) permit: Permit,
    pub(crate) at: Instant,
    pub(crate) nonces: Option<MerkleTree>,
}

impl Ticket {
    pub(crate) fn with(permit: Permit) -> Self {
        let (at, nonces) = (Instant::now(), None);
        Self(SetOnce::new_with(Some(Ok(Confirmed { permit, at, nonces }))).into())
    }

    pub(crate) fn refused(self) -> Self {
        let _ = self.0.set(Err(Refusal::NoRegistry.into()));
        self
    }

    pub async fn permit(&self) -> Result<&Permit, Error> {
        Ok(&self.confirmed().await?.permit)
    }

    /// Once [`Self::permit`] has given it.
    pub(crate) fn granted(&self) -> &Permit {
        let confirmed = self.0.get().and_then(|it| it.as_ref().ok());
        &confirmed.expect("its round has succeeded").permit
    }

    /// Fails if the app's turn then comes so late that its caller has probably gone.
    pub async fn permit_by(&self, deadline: Instant) -> Result<&Permit, Error> {
        // Only a request that has used up some of its time needs a timer.
        let confirmed = if Step::current().began + OVERLAP + ROUND_PATIENCE <= deadline {
            self.confirmed().await?
        } else if let Ok(confirmed) = Box::pin(timeout_at(deadline, self.confirmed())).await {
            confirmed?
        } else {
            let why =
                "the request ran out of time before the registry confirmed this node; try again";
            return Err(Error::new(Code::Unavailable, why));
        };
        let is_timely = Step::current().began <= confirmed.at + MAX_WAIT;
        is_timely
            .then_some(&confirmed.permit)
            .ok_or_else(overloaded)
    }

    pub(crate) async fn confirmed(&self) -> Result<&Confirmed, Error> {
        enter(Phase::Quorum);
        let confirmed = self.0.wait().await;
        enter(Phase::Work);
        confirmed.as_ref().map_err(Error::clone)
    }
}
