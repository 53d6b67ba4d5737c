//! What a process knows of its cluster's one genesis, apart from what the registry says.
//!
//! A registry that is restored from the log that `init` wrote looks new. Only memory from
//! elsewhere can keep it from making a second master secret.

use crate::{
    error::{Code, Error},
    ids::Hash,
    policy::{App, Caller},
    view::{SecretState, View},
};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Genesis {
    /// It may be yet to come.
    #[default]
    Unknown,
    /// It is over, or must never come.
    Past,
    /// It made the secret with this hash.
    Made(Hash),
}

impl Genesis {
    /// Whether a registry that says this can be of the cluster's one history.
    pub fn admits(self, secret: &SecretState) -> bool {
        match self {
            Self::Unknown => true,
            Self::Past => secret.is_anchored(),
            Self::Made(hash) => secret.anchored_hash() == Some(hash),
        }
    }

    /// Only the first hash stays.
    pub fn learn(&mut self, anchored: Option<Hash>) {
        if let (Self::Unknown | Self::Past, Some(hash)) = (*self, anchored) {
            *self = Self::Made(hash);
        }
    }
}

impl View {
    /// Returns the caller's app if it may read and derive here, at cluster time `time_ms`.
    pub fn authorize(&self, caller: &Caller, time_ms: u64) -> Result<&App, Error> {
        // † After a restore of every folder, only the client's certificate remembers the first secret.
        if caller.secret.is_some() && caller.secret != self.secret.anchored_hash() {
            let why = "this certificate is for another master secret: the cluster was restored from \
                       before its genesis; see docs/recovery.md, and issue no new certificate";
            return Err(Error::new(Code::Forbidden, why));
        }
        self.policy.authorize(caller, time_ms)
    }
}

impl SecretState {
    pub fn anchored_hash(&self) -> Option<Hash> {
        self.hash().filter(|_| self.is_anchored())
    }
}
