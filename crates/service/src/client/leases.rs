//! A library client's lease: the registry's signature over its nonce, which a confirm brings.

use kedge_core::{
    branches::BranchId,
    error::{Code, Error},
    format::Format,
    frames::RosterUpdate,
    lease::Lease,
    status::Refusal,
};

use super::{Client, LeaseRequest};
use crate::call::Call;

impl Client {
    pub(super) async fn lease(
        &self,
        asked: &mut LeaseRequest,
        call: Call,
    ) -> Result<(Lease, RosterUpdate, Format, Option<BranchId>), Error> {
        let (gate, rounds) = (self.gate(), &self.lane.rounds);
        // A new client can do nothing until it has a lease, so it had better try elsewhere.
        if asked.roster.is_none() {
            let refusal = gate.standing().derive_refusal().cloned();
            if let Some(refusal) = refusal.or(gate.is_out_of_touch().then_some(Refusal::NoRegistry))
            {
                return Err(refusal.into());
            }
        }
        let begun = asked.begun.take().filter(|it| it.nonce == asked.nonce);
        let leasing = begun.unwrap_or_else(|| rounds.begin_lease(asked.nonce));
        let (lease, roster) = rounds.lease(leasing, asked.roster).await?;
        gate.authorize_derives(&self.caller)?;
        let why = "this node's replica does not have the root that the client's profile names";
        let lease =
            (lease.signed_by(asked.signer)).ok_or_else(|| Error::new(Code::Unavailable, why))?;
        self.check_memory(call, asked.seen)?;
        let standing = gate.standing();
        let view = standing.view.as_ref().ok_or(Refusal::Registering)?;
        let branch = view.branch_of(lease.terms.unverified().epoch);
        // The client may name it to any node.
        let branch = branch.filter(|_| view.format >= Format::V8);
        Ok((lease, roster, view.format, branch))
    }
}
