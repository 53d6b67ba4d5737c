//! The few calls that a delegate may make, and the root for a new replica.

use kedge_core::{
    attest::{Platform, Role},
    crypto::Sealed,
    custody::Duty,
    ids::{IncarnationId, NodeId},
    trust::Endorsed,
};

use crate::{
    Registry,
    admin::{Call, Member, Members, Session},
};

impl Registry {
    /// † Nothing that its duties do not need.
    pub(super) fn is_delegated(&self, from: IncarnationId, session: &Session, call: &Call) -> bool {
        let (custody, key) = (&self.state().view.policy.custody, &session.admin);
        let is_its_duty = match call {
            Call::Members => custody.delegates.contains_key(key),
            Call::Audit(_) | Call::Actions | Call::ActionsThrough(_) => {
                custody.has(key, &Duty::Audit)
            }
            Call::Order(order) => {
                (order.statement.action.duty()).is_some_and(|duty| custody.has(key, &duty))
            }
            _ => false,
        };
        is_its_duty && session.is_for(from, &self.trust.cluster())
    }

    /// So that no admin need hold it.
    pub(super) fn root_for(&mut self, endorsed: &Endorsed<Platform>) -> Result<Sealed, String> {
        let (policy, platform) = (&self.state().view.policy, &endorsed.statement);
        // † The root can sign as the registry, so it goes only where the threshold has sent it.
        let is_replica = endorsed.verify(&self.trust) == Ok(&policy.admins)
            && matches!(platform.role, Role::Replica { .. })
            && !(policy.banned_platforms).contains(&NodeId::of_platform(&platform.key));
        if !is_replica {
            return Err("the present admins have not certified that platform as a replica".into());
        }
        let sealed =
            (platform.key.seal_key()).and_then(|key| self.root.seal_to(&key, &mut self.rng));
        sealed.map_err(|_| format!("{} is not a public key: copy it again", platform.key))
    }

    pub(super) fn members(&self) -> Members {
        let status = self.status_as(true);
        let (view, stamp) = (&status.view, &status.stamp);
        let nodes = view.slots.values().zip(&status.nodes);
        let nodes = nodes.filter_map(|(slot, heard)| {
            Some(Member {
                node: slot.node,
                region: slot.region.clone(),
                process: slot.incarnation.clone()?,
                serves: heard.live && heard.report.as_ref().is_some_and(|it| it.refusal.is_none()),
                sequences: status.sequencer == Some(slot.node),
            })
        });
        Members {
            format: view.format,
            era: view.era,
            epoch: view.epoch,
            height: stamp.head.height,
            time_ms: stamp.time_ms,
            actions: status.actions,
            generation: view.policy.generations.newest(),
            nodes: nodes.collect(),
        }
    }
}
