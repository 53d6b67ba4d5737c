//! The few calls that a delegate may make.

use kedge_core::ids::IncarnationId;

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
            Call::Order(order) => {
                (order.statement.action.duty()).is_some_and(|duty| custody.has(key, &duty))
            }
            _ => false,
        };
        is_its_duty && session.is_for(from, &self.trust.cluster())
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
            nodes: nodes.collect(),
        }
    }
}
