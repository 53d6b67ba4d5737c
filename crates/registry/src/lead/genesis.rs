//! When to anchor a claimed secret, and when to give up on it.
//!
//! The founders become members without a block, so no roll call would learn of other founders. Hence a secret has at most
//! one anchor, whatever disks go back: its node names it in one message, and only the leader that took that anchors it.

use std::{collections::BTreeSet, time::Duration};

use kedge_core::{
    ids::{Hash, IncarnationId},
    view::SecretState,
};

use crate::{lead::context::Context, state::Command};

/// Whoever misses the anchor must come through the join window, which opens slowly from a small
/// cluster. So the anchor waits for this much quiet, or twice as much if some node lacks the secret.
const QUIET: Duration = Duration::from_millis(500);
const MAX_LINGER: Duration = Duration::from_secs(6);

/// A claim is dropped after this long without a live holder, or without any progress.
const ORPHANED_AFTER: Duration = Duration::from_secs(3);
const STUCK_AFTER: Duration = Duration::from_secs(10);
const MAX_DOUBLINGS: u32 = 2;
/// After a drop, the others get this head start. Or the node nearest to the leader would win every
/// claim, even if no peer can get the secret from it.
const HEAD_START: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Genesis {
    /// The last that this leader has proposed.
    own: Option<Hash>,
    claim: Option<Claim>,
    /// Each dropped claim doubles the patience, in case the nodes were only slow.
    doublings: u32,
    /// The processes that held a claim when it was dropped, and when the last one was.
    failed: BTreeSet<IncarnationId>,
    dropped_at: Duration,
}

struct Claim {
    hash: Hash,
    holders: usize,
    /// When it was made, or last gained a holder.
    grew_at: Duration,
    majority_at: Option<Duration>,
}

impl Genesis {
    pub fn is_held_back(&self, claimant: &IncarnationId, now: Duration) -> bool {
        self.failed.contains(claimant) && now < self.dropped_at + HEAD_START
    }

    pub fn take_claim(&mut self, from: IncarnationId, hash: Hash) -> Command {
        self.own = Some(hash);
        Command::Claim(from, hash)
    }

    pub fn review(&mut self, cx: &Context) -> Option<Command> {
        let state = cx.state();
        self.claim
            .take_if(|claim| state.view.secret != SecretState::Claimed(claim.hash));
        let SecretState::Claimed(hash) = state.view.secret else {
            return None;
        };
        // † Its own leader may have anchored it with other founders, in an entry that this log lacks.
        if self.own != Some(hash) {
            tracing::warn!("dropping a claim that an earlier leader took");
            return Some(Command::DropClaim(hash));
        }
        let claim = self.claim.get_or_insert(Claim {
            hash,
            holders: 0,
            grew_at: cx.now,
            majority_at: None,
        });
        let holders = state.count(|slot| slot.holds_claim);
        if holders > std::mem::replace(&mut claim.holders, holders) {
            claim.grew_at = cx.now;
        }
        let nodes = || cx.census.seated.values();
        let live = nodes().filter(|it| it.slot.holds_claim && it.live_report(cx.now).is_some());
        let live = live.count();
        // The holders become the members, and dead ones would only weigh on the majority.
        if state.may_anchor_secret() && 2 * live > holders {
            let majority_at = *claim.majority_at.get_or_insert(cx.now);
            let joined_at = nodes().map(|node| node.since).max().unwrap_or_default();
            let is_quiet = if holders == state.view.slots.len() {
                cx.since(joined_at) >= QUIET
            } else {
                cx.since(joined_at.max(claim.grew_at)) >= 2 * QUIET
            };
            let is_due = is_quiet || cx.since(majority_at) >= MAX_LINGER;
            return is_due.then_some(Command::Genesis(hash));
        }
        let patience = if live > 0 {
            STUCK_AFTER
        } else {
            ORPHANED_AFTER
        };
        (cx.since(claim.grew_at) >= patience * (1 << self.doublings)).then(|| {
            self.doublings = MAX_DOUBLINGS.min(self.doublings + 1);
            let seated = cx.census.seated.iter();
            let failed = seated.filter(|(id, it)| it.slot.holds_claim || self.failed.contains(id));
            (self.failed, self.dropped_at) = (failed.map(|(&id, _)| id).collect(), cx.now);
            tracing::warn!(holders, live, "dropping a claim that makes no progress");
            Command::DropClaim(hash)
        })
    }
}
