//! What a replica can answer without its leader: that a node's view still stands, and logins.
//!
//! A lease can't be among them. Its height must be both anchored and the highest, and only a leader knows that one.

use std::collections::BTreeMap;

use kedge_consensus::{ConfirmId, StateMachine as _};
use kedge_core::session::{Horizon, ToNode};

use crate::{
    Registry,
    lead::Freshness,
    rounds::{Ask, Question},
};

impl Registry {
    pub(crate) fn answer_by_stand(&mut self, id: ConfirmId, mut horizon: Horizon) {
        let state = self.state();
        // † Another of the quorum may have applied a revocation.
        let is_current = state.horizon().is_some_and(|it| it.epoch == horizon.epoch);
        let (time_ms, freshness) = (horizon.time_ms, self.freshness(horizon.time_ms));
        if !is_current
            || state.needs_branch(self.group.group())
            || matches!(freshness, Freshness::CatchingUp)
        {
            return;
        }
        // † Without a leader cluster time stands still, and certificates must end all the same.
        horizon.time_ms = freshness.span().map_or(time_ms, |it| it.latest_ms);
        let (mut newest, mut petitions) = (BTreeMap::new(), Vec::new());
        self.rounds.stand(id, |Question { from, ask, .. }| {
            match ask {
                // The node knows whether its later epochs have only ended tokens.
                Ask::Confirm { id, epoch, .. } if *epoch >= horizon.epoch => {
                    newest.insert(*from, *id);
                }
                Ask::Petition(id, petition) if self.census.seated.contains_key(from) => {
                    petitions.push((*from, *id, (**petition).clone()));
                    return true;
                }
                _ => {}
            }
            false
        });
        for (from, id) in newest {
            self.tell(from, ToNode::Stands(id, horizon));
        }
        for (from, id, petition) in petitions {
            self.hold_hearing(from, id, petition, time_ms, freshness.span());
        }
    }
}
