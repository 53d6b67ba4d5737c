//! Holding a renewal while the node comes back, so that no client's back-off outlasts an outage.

use std::time::Duration;

use kedge_core::status::Refusal::{CatchingUp, NoMajority, NoRegistry, Opening};
use tokio::time::sleep;

use super::Client;

/// Two seconds in all. The client asks other nodes meanwhile.
const LOOKS: u32 = 80;
const LOOK_EVERY: Duration = Duration::from_millis(25);

impl Client {
    pub(super) async fn await_comeback(&self) {
        for _ in 0..LOOKS {
            let refusal = self.gate().standing().derive_refusal().cloned();
            match refusal {
                Some(NoRegistry | NoMajority | CatchingUp | Opening) => sleep(LOOK_EVERY).await,
                _ => return,
            }
        }
    }
}
