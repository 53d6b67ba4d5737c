//! This node's copy of the master secret: minting it at genesis, receiving it, and passing it on.
//!
//! A secret is kept only if the registry names its hash, and one that was anchored is never wiped.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kedge_core::{
    crypto::{Sealed, SecretKey, UnsealKey},
    derive::{Deriver, MasterSecret},
    ids::{ClusterId, IncarnationId, Nonce},
    log::DigestKey,
    session::ToRegistry,
    status::Refusal,
    view::{Incarnation, SecretState},
    wire,
};
use kedge_store::{Disk, DiskError};
use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    kept_file::KeptFile,
    replicas::Replicas,
    sealed_files::{self, SECRET_FILE},
};

const RETRY: Duration = Duration::from_millis(300);
/// A claim that takes over a minute to win finds no holder, and is dropped.
const MAX_CANDIDATES: usize = 256;

pub(crate) struct Secret {
    file: KeptFile<Held>,
    /// Minted while nothing was claimed, or just received, and not yet on disk. Oldest first.
    candidates: VecDeque<MasterSecret>,
    /// The registry's word that `file` was last compared with.
    settled: Option<SecretState>,
    deriver: Option<Deriver>,
    next_message: Duration,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Held {
    key: SecretKey,
    anchored: bool,
}

impl Held {
    pub fn anchored(secret: &MasterSecret) -> Self {
        Self {
            key: secret.key().clone(),
            anchored: true,
        }
    }

    fn secret(&self) -> MasterSecret {
        MasterSecret::from_key(self.key.clone())
    }
}

impl Secret {
    pub fn open(disk: &Arc<dyn Disk>, keys: &[SecretKey]) -> Self {
        Self {
            file: KeptFile::open(SECRET_FILE, disk, keys),
            candidates: VecDeque::new(),
            settled: None,
            deriver: None,
            next_message: Duration::ZERO,
        }
    }

    /// † A registry that was rolled back gives out too few keys, and a good disk must not pass for an empty one.
    pub fn try_keys(&mut self, keys: &[SecretKey]) {
        if self.file.try_keys(keys) {
            self.settled = None;
        }
    }

    /// Proof of the anchored secret, or why there is none.
    pub fn deriver(&self, state: &SecretState) -> Result<&Deriver, Refusal> {
        self.deriver.as_ref().ok_or_else(|| match self.file.get() {
            Some(held) if held.anchored && self.settled.is_some() => Refusal::RegistryRolledBack,
            None if let Some(error) = self.file.error() => Refusal::Disk(error.to_string()),
            _ if state.is_anchored() => Refusal::AwaitingSecret,
            _ => Refusal::AwaitingGenesis,
        })
    }

    /// Only once it is on disk, since a reboot needs it to read the rest.
    pub fn anchored(&self) -> Option<MasterSecret> {
        self.file
            .get()
            .filter(|held| held.anchored && self.file.is_durable())
            .map(Held::secret)
    }

    pub fn digest_key(&self) -> Option<DigestKey> {
        self.file.get().map(|held| held.secret().digest_key())
    }

    pub fn is_held(&self) -> bool {
        self.file.get().is_some()
    }

    /// Whether the disk is known to have none.
    pub fn is_absent(&self) -> bool {
        !self.is_held() && !self.file.is_unread()
    }

    /// Whether the disk is known to have none that was anchored. No store opens with a claim, and only a confirm settles one.
    pub fn lacks_anchored(&self) -> bool {
        !self.file.is_unread() && self.file.get().is_none_or(|held| !held.anchored)
    }

    pub fn is_wanted(&self) -> bool {
        !self.is_held() && self.settled.is_some_and(|state| state.hash().is_some())
    }

    pub fn disk_error(&self) -> Option<&DiskError> {
        self.file.error()
    }

    pub fn on_kept(&mut self, result: Result<(), DiskError>, now: Duration) {
        self.file.on_kept(result, now);
    }

    /// For a node that a fresh confirm has shown to be in the view.
    pub fn seal_for(&self, joiner: &Incarnation, nonce: Nonce, cx: &mut Context) -> Option<Sealed> {
        let held = self
            .file
            .get()
            .filter(|held| Some(held.secret().hash()) == cx.view.secret.hash())?;
        let binding = exchange_binding(&cx.cluster, &cx.me, &joiner.id, nonce);
        cx.count(|counters| &counters.secrets_sealed, 1);
        Sealed::new(&held.key, &joiner.seal_key, &binding, &mut cx.rng).ok()
    }

    /// Returns whether the reply held the secret that the registry names.
    pub fn receive(
        &mut self,
        sealed: &Sealed,
        holder: &IncarnationId,
        nonce: Nonce,
        key: &UnsealKey,
        cx: &Context,
    ) -> bool {
        let secret = key
            .open(
                sealed,
                &exchange_binding(&cx.cluster, holder, &cx.me, nonce),
            )
            .map(MasterSecret::from_key);
        let Some(secret) = secret
            .ok()
            .filter(|secret| Some(secret.hash()) == cx.view.secret.hash())
        else {
            cx.count(|counters| &counters.replies_rejected, 1);
            return false;
        };
        if !self.is_held() {
            (self.candidates, self.settled) = ([secret].into(), None);
        }
        true
    }

    /// Without a present key, the file stays under the one that it has.
    pub fn advance(&mut self, key: Option<&SecretKey>, replicas: &Replicas, cx: &mut Context) {
        if self.file.retry(cx) {
            self.settled = None;
        }
        if cx.view.epoch > 0 && self.settled != Some(cx.view.secret) {
            self.settle(cx);
        }
        if let Some(key) = key.or(self.file.found_with()).cloned() {
            self.file.advance(&key, cx);
        }
        let Some(seat) = cx.seat else { return };
        let has_news = match cx.view.secret {
            SecretState::Unclaimed => {
                self.is_absent() && cx.view.slots.len() >= cx.view.policy.min_nodes.into()
            }
            SecretState::Claimed(_) => self.holds_durably(cx) && !cx.view.slots[&seat].holds_claim,
            SecretState::Anchored { .. } => false,
        };
        if has_news && cx.every(&mut self.next_message, RETRY) {
            let message = match cx.view.secret.hash() {
                Some(hash) => ToRegistry::Holding { hash },
                None => self.new_claim(cx),
            };
            cx.tell_registry(replicas.best(cx.now), message);
        }
    }

    /// † A repeat could reach the leader of another history, which would anchor the same secret with other founders.
    fn new_claim(&mut self, cx: &mut Context) -> ToRegistry {
        if self.candidates.len() == MAX_CANDIDATES {
            self.candidates.pop_front();
        }
        let secret = MasterSecret::mint(&mut cx.rng);
        let hash = secret.hash();
        self.candidates.push_back(secret);
        ToRegistry::Claim { hash }
    }

    fn holds_durably(&self, cx: &Context) -> bool {
        self.file.is_durable()
            && self.file.get().map(|held| held.secret().hash()) == cx.view.secret.hash()
    }

    /// Keeps what the registry names, and wipes what has lost.
    fn settle(&mut self, cx: &Context) {
        let state = cx.view.secret;
        (self.settled, self.next_message) = (Some(state), Duration::ZERO);
        let held = self.file.get().map(Held::secret);
        if self.file.get().is_some_and(|held| held.anchored) {
            self.deriver = held.and_then(|secret| secret.prove(&state));
            return;
        }
        let (won, lost): (Vec<_>, _) = held
            .into_iter()
            .chain(self.candidates.drain(..))
            .partition(|secret| Some(secret.hash()) == state.hash());
        if !lost.is_empty() {
            tracing::info!("wiped a secret whose claim lost");
            cx.count(|counters| &counters.claims_wiped, 1);
        }
        if !self.is_held() && !won.is_empty() && !state.is_anchored() {
            tracing::info!("holds the claimed secret");
        }
        self.deriver = won.first().and_then(|secret| secret.prove(&state));
        if self.is_held() || !won.is_empty() {
            self.file.set(won.first().map(|secret| Held {
                key: secret.key().clone(),
                anchored: state.is_anchored(),
            }));
        }
    }
}

/// The secret on a node's disk, for whoever has that disk's keys.
pub fn stored_secret(disk: &dyn Disk, keys: &[SecretKey]) -> Option<MasterSecret> {
    sealed_files::read(disk, SECRET_FILE, keys)
        .ok()?
        .as_ref()
        .map(Held::secret)
}

/// Ties a sealed secret to one exchange, so that it can't be replayed or passed to someone else.
pub fn exchange_binding(
    cluster: &ClusterId,
    holder: &IncarnationId,
    joiner: &IncarnationId,
    nonce: Nonce,
) -> Vec<u8> {
    wire::encode(&("kedge sealed exchange", cluster, holder, joiner, nonce))
}
