//! One replica of the registry, without I/O.
//!
//! Feed a [`Registry`] with what its links and disk report. After any batch of those, and at
//! [`Registry::wake_at`], call `poll` until it returns `None` and act on each [`Output`].
#![allow(dead_code)]

pub mod admin;
mod api;

use std::time::Duration;

pub use api::*;
use kedge_core::{
    crypto::{SecretKey, Signed},
    ids::IncarnationId,
    session::ToRegistry,
    trust::{RegistryRoot, ReplicaPass, TrustRoot},
};

/// What one replica says to another. It can hold a whole snapshot.
#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct PeerMessage(());

/// The log file with which a slot of a new cluster starts unattended.
pub fn first_log(
    _trust: &TrustRoot,
    _root: &RegistryRoot,
    _sealing_key: &SecretKey,
    _rng: &mut impl rand::CryptoRng,
) -> Vec<u8> {
    Vec::new()
}

/// So far only the interface: it answers nothing.
pub struct Registry(Signed<ReplicaPass>);

impl Registry {
    /// `log` is the whole log file, or empty if there is none.
    pub fn new(config: Config, _log: &[u8]) -> Result<Self, StartError> {
        let pass = ReplicaPass {
            slot: 0,
            incarnation: config.incarnation,
        };
        Ok(Self(
            config
                .root
                .signing_key()
                .sign(&config.trust.cluster(), pass),
        ))
    }
    /// To show to nodes and admins on each link.
    pub fn pass(&self) -> &Signed<ReplicaPass> {
        &self.0
    }
    /// A link to or from what may be another replica is up.
    pub fn replica_connected(&mut self, _peer: IncarnationId) {}
    /// The last link to a process, of any kind, is gone.
    pub fn disconnected(&mut self, _peer: IncarnationId) {}
    pub fn receive_node(&mut self, _clock: Clock, _from: IncarnationId, _message: ToRegistry) {}
    pub fn receive_replica(&mut self, _clock: Clock, _from: IncarnationId, _message: PeerMessage) {}
    pub fn receive_admin(&mut self, _clock: Clock, _from: IncarnationId, _request: admin::Request) {
    }
    pub fn stored(&mut self, _ticket: Ticket) {}
    pub fn poll(&mut self, _clock: Clock) -> Option<Output> {
        None
    }
    /// The time since boot at which to poll again, at most 10 ms after the last poll.
    pub fn wake_at(&self) -> Duration {
        Duration::MAX
    }
    /// Gives up leading, for good, before a planned stop.
    pub fn hand_over(&mut self) {}
    pub fn is_leading(&self) -> bool {
        false
    }
    /// Whether a quorum round succeeded lately.
    pub fn is_ready(&self) -> bool {
        false
    }
}
