//! Whether the registry can spare a replica.

use kedge_consensus::Role;
use kedge_core::{format::Format, ids::IncarnationId};

use crate::{Registry, admin::Action, state::SignedOrder};

impl Registry {
    /// Checks an order that shuts a replica out. Its successor votes only once a quorum has admitted it.
    pub(crate) fn check_spare(&self, signed: &mut SignedOrder) -> Result<(), String> {
        let Action::ReplaceReplica { slot, .. } = signed.order.action else {
            return Ok(());
        };
        let (pinned, processes) = (
            &self.state().view.policy.replicas,
            self.group.status().processes,
        );
        signed.spared_among = (self.state().view.format >= Format::V4).then(|| pinned.clone());
        let votes = |slot: &u8| {
            let mut of_slot = processes.iter().filter(|it| it.peer.slot == *slot);
            of_slot.any(|it| {
                let id = IncarnationId(it.peer.incarnation);
                let fellow = (id == self.id)
                    .then_some(&self.me)
                    .or(self.fellows.get(&id));
                matches!(it.role, Role::Voter | Role::Leader)
                    && fellow.map(|it| &it.node) == pinned.get(usize::from(*slot))
            })
        };
        let absent = Vec::from_iter((0..pinned.len() as u8).filter(|it| !votes(it)));
        // With none absent, only a lone replica is needed, and waiting would not change that.
        if absent.is_empty() || absent.contains(&slot) || 2 * (absent.len() + 1) < pinned.len() {
            return Ok(());
        }
        Err(format!(
            "without slot {slot} the registry would have no quorum, since slots {absent:?} \
             do not vote: start or replace those first, and wait for `kedge status`"
        ))
    }
}
