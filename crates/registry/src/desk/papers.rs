//! The registry's part in papers, which are otherwise checked while it is down.

use kedge_core::{
    attest::Listed,
    ids::{Hash, NodeId},
    policy::ReleaseState,
    session::Registration,
    status::Refusal,
    view::SlotState,
};

use crate::{Registry, admin::Answer};

impl Registry {
    pub(super) fn receipt_for(&self, release: Hash) -> Answer {
        // † It completes a paper that no later order can take back.
        if self.state().view.policy.releases.get(&release) != Some(&ReleaseState::Allowed) {
            return Answer::Refused(format!("no order has allowed release {release}").into());
        }
        let key = self.root.signing_key();
        Answer::Receipt(key.signature(&self.trust.cluster(), &Listed(release)))
    }

    /// From when a node's certificate counts. `voted_ms` is the later of cluster time and the replicas' votes.
    pub fn certificates_from_ms(&self, voted_ms: u64) -> u64 {
        let (state, mut clocks) = (self.state(), self.wall_clocks());
        let silent = (state.view.policy.replicas.len()).saturating_sub(clocks.len());
        clocks.splice(..0, vec![0; silent]);
        let replicas_ms = clocks[(clocks.len() - 1) / 2];
        match state.time_ms {
            0 => voted_ms.max(replicas_ms),
            // † Clients' clocks follow a step, unlike cluster time. But as for a leap of that, the members must bear it out.
            time_ms => time_ms.max(replicas_ms.min(self.members_ms())),
        }
    }

    /// What a majority of all members' clocks have reached, or 0.
    fn members_ms(&self) -> u64 {
        let reports = (self.census.members()).filter_map(|it| it.1.live_report(self.now()));
        let mut clocks = Vec::from_iter(reports.map(|it| it.clock_ms));
        clocks.sort_unstable();
        let members = self.state().count(|it| it.state == SlotState::Member);
        clocks.into_iter().nth_back(members / 2).unwrap_or(0)
    }

    /// `format raise` names such admins again, in a second order. Until that has passed, no new node comes in.
    pub fn check_papers(&self, registration: &Registration) -> Result<(), Refusal> {
        let (state, certificate) = (self.state(), &registration.attestation.certificate);
        let (view, node) = (
            &state.view,
            NodeId::of_platform(&certificate.unverified().key),
        );
        // † Its papers may be ones that an `admin set` from before the raise was to end.
        if state.is_open()
            && self.trust.revives_papers(&view.policy.successions)
            && view.seat_of_node(&node).is_none()
        {
            let why = "the raise of the format is unfinished: run `kedge format raise` again, and then make this node's folder again";
            return Err(Refusal::Rejected(why.into()));
        }
        Ok(())
    }
}
