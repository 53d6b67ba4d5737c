//! What a process knows of its cluster's one genesis, apart from what the registry says.
//!
//! A registry that is restored from the log that `init` wrote looks new. Only memory from
//! elsewhere can keep it from making a second master secret.

use crate::{
    error::{Code, Error},
    ids::Hash,
    policy::{App, Caller, Policy, Role},
    view::{SecretState, View},
};

/// What a certificate names in place of the master secret, if its issuer has never seen one. It gets keys
/// only by a [pin](crate::hello::pin_offer). Releases before 0.4.0 take it for another secret's, and refuse it.
pub const UNBOUND: Hash = Hash([0xff; 32]);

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
        if caller.secret.is_some()
            && ![Some(UNBOUND), self.secret.anchored_hash()].contains(&caller.secret)
        {
            let why = "this certificate is for another master secret, or its client has had keys from one: \
                       the cluster was restored from before its genesis; see docs/operate/recovery.md, and issue no new certificate";
            return Err(Error::new(Code::Forbidden, why));
        }
        self.policy.authorize(caller, time_ms)
    }
}

impl Caller {
    /// Holds it to the secret that its client has had keys from, as well as to its certificate's.
    pub fn pin(&mut self, pinned: Option<Hash>) {
        self.secret = match (self.secret.filter(|it| *it != UNBOUND), pinned) {
            // No cluster has both.
            (Some(named), Some(pinned)) if named != pinned => {
                Some(Hash::of("kedge two secrets", &[named, pinned]))
            }
            _ => pinned.or(self.secret),
        };
    }
}

impl Policy {
    /// As [`Self::role_of`], for a caller that asks for keys.
    pub fn role_for_keys<'a>(
        &self,
        app: &'a App,
        caller: &Caller,
    ) -> Result<Option<&'a Role>, Error> {
        // † A cluster whose folders have all gone back can't know that this client has had other keys.
        if caller.secret == Some(UNBOUND) {
            let why = "this certificate names no master secret, so its keys could change: have an admin run \
                       `kedge app issue --renew`, or use Kedge's own client with a profile in a folder that it can write";
            return Err(Error::new(Code::Forbidden, why));
        }
        self.role_of(app, caller)
    }
}

impl SecretState {
    pub fn anchored_hash(&self) -> Option<Hash> {
        self.hash().filter(|_| self.is_anchored())
    }
}
