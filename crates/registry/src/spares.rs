//! Whether the registry can spare a replica.

use kedge_consensus::Role;
use kedge_core::ids::IncarnationId;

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
        signed.spared_among = Some(pinned.clone());
        let votes = |slot: &u8| {
            let mut of_slot = processes.iter().filter(|it| it.peer.slot == *slot);
            of_slot.any(|it| {
                let id = IncarnationId(it.peer.incarnation);
                let fellow = (id == self.id)
                    .then_some(&self.me)
                    .or(self.fellows.get(&id));
                matches!(it.role, Role::Voter | Role::Leader)
                    && fellow.map(|it| &it.node) == self.fellows.pinned().nth(usize::from(*slot))
            })
        };
        let (slots, hung) = (pinned.len(), self.stalled(&processes));
        let (sound, absent): (Vec<_>, Vec<_>) =
            (0..slots as u8).partition(|it| votes(it) && !hung.contains(it));
        let cuts = crate::status::cut_pairs(&processes);
        let rest = || sound.iter().copied().filter(|&it| it != slot);
        let can_lead = |one: u8| {
            2 * rest()
                .filter(|&it| !cuts.contains(&(one.min(it), one.max(it))))
                .count()
                > slots
        };
        // A lone replica is always needed, and waiting would not change that.
        if slots == 1 || !votes(&slot) || rest().any(can_lead) {
            return Ok(());
        }
        let why = match absent.is_empty() {
            true => format!("the slots {cuts:?} do not hear each other: mend those links"),
            false => {
                format!("slots {absent:?} do not vote, or their disks hang: start or replace those")
            }
        };
        Err(format!(
            "without slot {slot} the registry would have no quorum, since {why} first, and wait for `kedge status`"
        ))
    }
}
