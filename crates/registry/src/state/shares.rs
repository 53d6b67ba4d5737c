//! Each admin's share of the lists of what is revoked, so that none can fill one.

use std::collections::BTreeMap;

use kedge_core::{ids::PublicKey, policy::Policy};
use serde::{Deserialize, Serialize};

use super::{State, orders::require};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum List {
    Clients,
    Nodes,
    Issuers,
    Releases,
}

/// How many entries each admin has added alone, less all that the threshold has removed since.
pub(super) type Shares = BTreeMap<(PublicKey, List), usize>;

impl List {
    const ALL: [Self; 4] = [Self::Clients, Self::Nodes, Self::Issuers, Self::Releases];

    pub fn count(self, policy: &Policy) -> usize {
        match self {
            Self::Clients => policy.revoked_clients.clients(),
            Self::Nodes => policy.banned_platforms.len(),
            Self::Issuers => policy.revoked_issuers.len(),
            Self::Releases => policy.releases.len(),
        }
    }

    pub fn capacity(self) -> usize {
        match self {
            // At 16 bytes each, a whole view stays within half of the largest message.
            Self::Clients => 2_000_000,
            Self::Nodes | Self::Issuers | Self::Releases => 4096,
        }
    }

    /// What each admin may add to it even when it is full.
    fn reserve(self) -> usize {
        match self {
            Self::Clients => 2048,
            Self::Nodes | Self::Issuers | Self::Releases => 64,
        }
    }
}

impl State {
    /// Whether these signers may add `more` entries.
    pub(super) fn check_share(
        &self,
        list: List,
        more: usize,
        signers: &[PublicKey],
    ) -> Result<(), String> {
        let (policy, capacity) = (&self.view.policy, list.capacity());
        let free = capacity.checked_sub(list.count(policy) + more);
        let admins = Vec::from_iter(signers.iter().filter(|it| policy.admins.keys.contains(it)));
        let is_threshold = admins.len() >= policy.admins.threshold.into();
        let may_add = |admin: &&PublicKey| {
            let own = self.shares.get(&(**admin, list)).unwrap_or(&0) + more;
            // † One admin leaves as much as he takes, or nobody could ever revoke again.
            own <= list.reserve() || free.is_some_and(|free| is_threshold || own <= free)
        };
        // Heirs whom the registry has forgotten have no share of their own.
        let is_by_heirs = admins.is_empty() && free.is_some_and(|it| it >= capacity / 2);
        require(
            is_by_heirs || admins.iter().any(may_add),
            format!(
                "this key has had its share of the {capacity} such revocations that are kept: have another admin revoke this, or the admins restore or prune some"
            ),
        )
    }

    /// After an order. It counts what that has added to each list, or removed.
    pub(super) fn settle_shares(&mut self, before: &Policy, signers: &[PublicKey]) {
        let policy = &self.view.policy;
        for list in List::ALL {
            let (had, has) = (list.count(before), list.count(policy));
            for signer in signers {
                *self.shares.entry((*signer, list)).or_default() += has.saturating_sub(had);
            }
            for (_, share) in self.shares.iter_mut().filter(|it| it.0.1 == list) {
                *share = share.saturating_sub(had.saturating_sub(has));
            }
        }
        (self.shares).retain(|(key, _), share| *share > 0 && policy.admins.keys.contains(key));
    }
}
