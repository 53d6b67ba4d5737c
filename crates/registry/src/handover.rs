//! Passes a member's stored writes on to another after a cold start. A replica keeps nothing of them.

use kedge_core::{handover::Handover, ids::IncarnationId, session::ToNode};

use crate::{Output, Registry};

impl Registry {
    /// For each report of a node's links, which comes several times a second while nothing is anchored.
    pub(crate) fn offer_tail_of(&mut self, holder: IncarnationId) {
        let reaches = |it: &IncarnationId| self.nodes.is_linked(it);
        if let Some(taker) = (self.census).taker_for(&holder, self.state(), self.now(), reaches) {
            self.pass_on(holder, taker, Handover::Offer);
        }
    }

    pub(crate) fn pass_on(&mut self, from: IncarnationId, to: IncarnationId, message: Handover) {
        let state = self.state();
        // A revoked process is no member.
        if state.is_open()
            && state.is_on_probation()
            && [from, to].iter().all(|it| state.is_member(it))
        {
            (self.outputs).push_back(Output::ToNode(to, ToNode::Handover(from, message)));
        }
    }
}
