//! The registry's part in papers, which are otherwise checked while it is down.

use kedge_core::{
    attest::Listed,
    format::Format,
    ids::{Hash, NodeId},
    policy::ReleaseState,
    session::Registration,
    status::Refusal,
};

use crate::{Registry, admin::Answer};

/// Hosts set those clocks, and must not get a node a certificate for years.
const LONGEST_STEP_MS: u64 = 30 * 24 * 3_600_000;

impl Registry {
    pub(super) fn receipt_for(&self, release: Hash) -> Answer {
        // † It completes a paper that no later order can take back.
        if self.state().view.policy.releases.get(&release) != Some(&ReleaseState::Allowed) {
            return Answer::Refused(format!("no order has allowed release {release}"));
        }
        let key = self.root.signing_key();
        Answer::Receipt(key.signature(&self.trust.cluster(), &Listed(release)))
    }

    /// What most replicas' wall clocks have reached, or 0. Unlike cluster time it follows a step, as clients' clocks do.
    pub fn clocks_ms(&self) -> u64 {
        let of_slot = |slot: u8| {
            let fellows = self.fellows.iter().filter(|it| it.1.slot == slot);
            let own = (slot == self.me.slot).then_some(self.time_vote.wall_ms);
            own.or(fellows.filter_map(|it| Some(it.1.wall?.0)).min())
                .unwrap_or(0)
        };
        let mut clocks =
            Vec::from_iter((0..self.state().view.policy.replicas.len() as u8).map(of_slot));
        clocks.sort_unstable();
        let median = clocks.get(clocks.len().saturating_sub(1) / 2);
        let cluster_ms = Some(self.state().time_ms).filter(|it| *it > 0);
        let most_ms = cluster_ms.map_or(u64::MAX, |it| it.saturating_add(LONGEST_STEP_MS));
        median.map_or(0, |it| most_ms.min(*it))
    }

    /// `format raise` names such admins again, in a second order. Until that has passed, no new node comes in.
    pub fn check_papers(&self, registration: &Registration) -> Result<(), Refusal> {
        let (state, certificate) = (self.state(), &registration.attestation.certificate);
        let (view, node) = (
            &state.view,
            NodeId::of_platform(&certificate.unverified().key),
        );
        // † Its papers may be ones that an `admin set` from before the raise was to end.
        if view.format >= Format::V4
            && state.is_open()
            && self.trust.revives_papers(&view.policy.successions)
            && view.seat_of_node(&node).is_none()
        {
            let why = "the raise of the format is unfinished: run `kedge format raise` again, and then make this node's folder again";
            return Err(Refusal::Rejected(why.into()));
        }
        Ok(())
    }
}
