//! What a client asks a lease for.

use std::time::Duration;

use kedge_core::ids::Nonce;

use crate::surroundings::{random, uptime};

/// A nonce, and when it was made. Its lease runs from then.
#[derive(Clone, Copy)]
pub(crate) struct Challenge {
    pub nonce: Nonce,
    pub made: Duration,
}

impl Challenge {
    pub fn new() -> Self {
        Self {
            made: uptime(),
            nonce: random(|mut rng| Nonce::random(&mut rng)),
        }
    }
}
