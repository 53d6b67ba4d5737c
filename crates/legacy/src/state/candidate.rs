//! Checks a node's attestation, and then whether the policy lets it in.

use kedge_core::{
    attest::Issuer,
    format::{Format, since_2},
    ids::{Hash, NodeId},
    policy::{Policy, ReleaseState},
    status::Refusal,
    trust::{AdminSet, Succession},
    view::{Incarnation, View},
};
use serde::{Deserialize, Serialize};

/// Five times what has been simulated. It bounds the view and every set of seats.
pub(crate) const MAX_SLOTS: usize = 5000;

/// A process whose attestation a replica has verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub node: NodeId,
    pub region: String,
    pub issuer: Option<Issuer>,
    pub incarnation: Incarnation,
    platform_lineage: Lineage,
    release_lineage: Lineage,
    /// The view's format when it asked, or its own newest if that is older.
    #[serde(with = "since_2")]
    pub reads: Format,
}

/// The admin sets, after the trust root's, through which an endorsement was verified.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<AdminSet>);

impl Lineage {
    pub fn of(successions: &[Succession]) -> Self {
        Self(successions.iter().map(|next| next.admins.clone()).collect())
    }

    /// Whether the present admins made the endorsement, or named those who did.
    pub fn is_current(&self, policy: &Policy) -> bool {
        policy.admins.generation == 0 || self.0.contains(&policy.admins)
    }

    /// What replaced admins allowed stands only if the registry saw it in their time.
    pub fn check_release(&self, release: &Hash, policy: &Policy) -> Result<(), Refusal> {
        match policy.releases.get(release) {
            Some(ReleaseState::Revoked) => Err(Refusal::Revoked),
            None if !self.is_current(policy) => {
                rejected("its release is signed by admins who have since been replaced")
            }
            _ => Ok(()),
        }
    }
}

impl Candidate {
    /// Whether it may have a slot, the join window aside.
    pub fn check(&self, view: &View) -> Result<(), Refusal> {
        let (policy, release) = (&view.policy, &self.incarnation.release);
        let issuer = self.issuer.as_ref();
        if policy.banned_platforms.contains(&self.node)
            || issuer.is_some_and(|issuer| policy.revoked_issuers.contains(&issuer.key))
        {
            return Err(Refusal::Revoked);
        }
        self.release_lineage.check_release(release, policy)?;
        if self.reads < view.format {
            let format = view.format;
            return rejected(&format!(
                "its release can't read this cluster's format, {format}: run a newer one"
            ));
        }
        if view.seat_of_node(&self.node).is_some() {
            return Ok(());
        }
        if policy.releases.get(release) == Some(&ReleaseState::Deprecated) {
            return rejected("its release is deprecated, and may only reboot existing nodes");
        }
        if !self.platform_lineage.is_current(policy) {
            return rejected("its platform credential is from admins who have since been replaced");
        }
        if let Some(Issuer { key, cap }) = issuer {
            let slots = view.slots.values();
            if slots.filter(|slot| slot.issuer == Some(*key)).count() >= usize::from(*cap) {
                return rejected(&format!("its issuer already has its cap of {cap} nodes"));
            }
        }
        if view.slots.len() >= MAX_SLOTS {
            return rejected("the cluster already has 5,000 nodes");
        }
        Ok(())
    }
}

fn rejected<T>(why: &str) -> Result<T, Refusal> {
    Err(Refusal::Rejected(why.to_owned()))
}
