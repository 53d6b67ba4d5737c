//! A holder's replies to a request for the secret. Each differs from the true one in one respect.

use anyhow::Result;
use kedge_core::crypto::{Sealed, SecretKey, UnsealKey};
use kedge_core::format::Format;
use kedge_core::ids::{ClusterId, IncarnationId, Nonce};
use kedge_core::view::Incarnation;
use kedge_node::exchange_binding;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lie {
    /// One bit of the seal is changed.
    Forged,
    /// The true reply to this joiner's previous request.
    Replayed,
    /// Bound to another joiner, though this one's key opens it.
    ForAnotherJoiner,
    /// Sealed to another key.
    ForAnotherKey,
    /// As another holder would have sealed it.
    FromAnotherHolder,
    FromAnotherCluster,
    /// The message names the format version before the present one.
    Downgraded,
    WrongSecret,
    /// The true reply, which shows that the others fail only for their lie.
    Truth,
}

pub(super) struct Exchange<'a> {
    pub cluster: ClusterId,
    pub holder: IncarnationId,
    pub joiner: &'a Incarnation,
    pub nonce: Nonce,
    pub previous_nonce: Nonce,
}

impl Lie {
    pub(super) fn seal(self, secret: &SecretKey, exchange: Exchange) -> Result<Sealed> {
        let rng = &mut rand::rng();
        let Exchange {
            mut cluster,
            mut holder,
            mut nonce,
            ..
        } = exchange;
        let (mut joiner, mut key) = (exchange.joiner.id, exchange.joiner.seal_key);
        let mut secret = secret.clone();
        match self {
            Self::Replayed => nonce = exchange.previous_nonce,
            Self::ForAnotherJoiner => joiner.0[0] ^= 1,
            Self::ForAnotherKey => key = UnsealKey::from_seed(&SecretKey::random(rng)).public(),
            Self::FromAnotherHolder => holder.0[0] ^= 1,
            Self::FromAnotherCluster => cluster.0[0] ^= 1,
            Self::WrongSecret => secret = SecretKey::random(rng),
            Self::Forged | Self::Downgraded | Self::Truth => {}
        }
        let binding = exchange_binding(&cluster, &holder, &joiner, nonce);
        Ok(Sealed::new(&secret, &key, &binding, rng)?)
    }

    /// `message` starts with its format version, and ends with the seal.
    pub(super) fn alter(self, message: &mut [u8]) {
        match (self, message) {
            (Self::Forged, [.., last]) => *last ^= 1,
            (Self::Downgraded, [version, ..]) => *version = Format::V1.0 - 1,
            _ => {}
        }
    }
}
