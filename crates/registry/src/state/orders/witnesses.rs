//! Orders that name the witnesses.

use kedge_core::witnesses::{self, Witness};

use super::{
    plan::{Planned, Planner, Step},
    signed::require,
};

const TOPIC: &str = "witnesses";

impl Planner<'_> {
    pub(super) fn set_witnesses(&mut self, members: &[Witness]) -> Planned {
        let present = &self.state.witnesses().members[..];
        self.about(TOPIC);
        self.replaces(Some(present), members);
        witnesses::check(members)?;
        require(
            self.view.secret.is_anchored(),
            "the cluster has not started yet: start its key nodes first",
        )?;
        Ok(Vec::from_iter(
            (present != members).then(|| Step::SetWitnesses(members.to_vec())),
        ))
    }

    pub(super) fn abandon_witnesses(&mut self) -> Planned {
        let present = self.state.witnesses();
        self.about(TOPIC);
        self.rests_on(present, !present.is_empty());
        Ok(Vec::from_iter(
            (!present.is_empty()).then_some(Step::AbandonWitnesses),
        ))
    }
}
