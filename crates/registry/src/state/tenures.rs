//! Notes when each key node got its slot, on whose word, and when it lost that.
//!
//! They are not among the admins' actions, since proposals and recoveries count those.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use kedge_core::{
    format::Format,
    ids::{NodeId, PublicKey},
    view::{MAX_VACATED, Slot},
};
use serde::{Deserialize, Serialize};

use super::State;
use crate::admin::{Leavers, Tenure, TenureEnd, Tenures};

/// Under 1 MB, and about as many nodes as the audit heads have room for.
const MAX_PAST: usize = 4096;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Holders {
    present: BTreeMap<NodeId, Tenure>,
    past: Arc<VecDeque<Tenure>>,
    forgotten: u64,
    #[serde(with = "kedge_core::format::since_8")]
    leavers: Leavers,
}

impl State {
    pub fn tenures(&self) -> Tenures {
        let Holders { present, past, .. } = &self.holders;
        Tenures {
            list: past.iter().chain(present.values()).cloned().collect(),
            forgotten: self.holders.forgotten,
        }
    }

    pub fn leavers(&self) -> Leavers {
        self.holders.leavers.clone()
    }

    /// While a recovery has adopted a view. Later leavers will push these out of that.
    fn note_leavers(&mut self) {
        let Some(recovery) = self
            .recovery
            .as_ref()
            .filter(|_| self.view.format >= Format::V8)
        else {
            return;
        };
        let (vacated, leavers) = (&self.view.vacated, &mut self.holders.leavers);
        let is_news = |it: &&(NodeId, u64)| !recovery.own_view.vacated.contains(it);
        let is_cut_short =
            vacated.len() == MAX_VACATED && vacated.first().as_ref().is_some_and(is_news);
        (leavers.nodes).extend(vacated.iter().filter(is_news).map(|it| it.0));
        leavers.may_lack_some |= is_cut_short || leavers.nodes.len() > MAX_PAST;
        while leavers.nodes.len() > MAX_PAST {
            leavers.nodes.pop_first();
        }
    }

    /// For a node that has just been seated.
    pub(super) fn begin_tenure(&mut self, node: NodeId, admins: Vec<PublicKey>) {
        if let Some(seat) = self.view.seat_of_node(&node)
            && self.view.format >= Format::V7
        {
            (self.holders).begin(&self.view.slots[&seat], admins, self.time_ms);
        }
    }

    /// It goes by the view, which a recovery can replace whole.
    pub(super) fn settle_tenures(&mut self) {
        self.note_leavers();
        if self.view.format < Format::V7 || self.time_ms == 0 {
            return;
        }
        // The first nodes can be seated before the cluster has a time.
        let undated = self
            .holders
            .present
            .values_mut()
            .filter(|it| it.from_ms == 0);
        undated.for_each(|it| it.from_ms = self.time_ms);
        let slots = BTreeMap::from_iter(self.view.slots.values().map(|it| (it.node, it)));
        let holds = |it: &NodeId| slots.get(it).is_some_and(|it| it.incarnation.is_some());
        let ended = self.holders.present.extract_if(.., |node, _| !holds(node));
        for (node, mut tenure) in Vec::from_iter(ended) {
            let policy = &self.view.policy;
            let is_revoked = slots.contains_key(&node)
                || policy.banned_platforms.contains(&node)
                || (tenure.issuer).is_some_and(|it| policy.revoked_issuers.contains(&it));
            tenure.end = Some(match self.find_dropped(&node) {
                _ if is_revoked => TenureEnd::Revoked,
                Some(_) => TenureEnd::Dropped,
                None => TenureEnd::Left,
            });
            tenure.until_ms = Some(self.time_ms.max(tenure.from_ms));
            let past = Arc::make_mut(&mut self.holders.past);
            past.push_back(tenure);
            if past.len() > MAX_PAST {
                past.pop_front();
                self.holders.forgotten += 1;
            }
        }
        for slot in slots.values().filter(|it| holds(&it.node)) {
            self.holders.begin(slot, Vec::new(), self.time_ms);
        }
    }
}

impl Holders {
    /// Unless it has begun.
    fn begin(&mut self, slot: &Slot, admins: Vec<PublicKey>, time_ms: u64) {
        self.present.entry(slot.node).or_insert_with(|| {
            // An export tells a node's tenures apart by their starts, and cluster time moves in steps.
            let last = self.past.iter().rfind(|it| it.node == slot.node);
            Tenure {
                node: slot.node,
                region: slot.region.clone(),
                issuer: slot.issuer,
                admins,
                from_ms: last.map_or(time_ms, |it| time_ms.max(it.from_ms + 1)),
                until_ms: None,
                end: None,
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use kedge_consensus::StateMachine as _;
    use kedge_core::{
        trust::TrustRoot,
        view::{Change, Incarnation, SlotState},
        wire,
    };

    use super::*;
    use crate::state::Command;

    #[test]
    fn a_node_that_was_seated_before_the_cluster_had_a_time_gets_the_first() {
        let (mut state, node) = (
            State::first(&TrustRoot::empty(Format::NEWEST)),
            NodeId([1; 16]),
        );
        let incarnation = Incarnation {
            id: Default::default(),
            seal_key: Default::default(),
            release: Default::default(),
            peer_address: String::new(),
            client_address: String::new(),
            since_epoch: 1,
        };
        let slot = Slot {
            node,
            region: String::new(),
            issuer: None,
            state: SlotState::Joining,
            leaving: false,
            holds_claim: false,
            incarnation: Some(incarnation),
            accepts_loss: false,
            is_silent: false,
        };
        state.change(Change::Slot(0, slot.into()));
        state.begin_tenure(node, Vec::new());
        state.close_batch();
        for time_ms in [5000, 6000] {
            state.apply(&wire::encode(&Command::Time(time_ms)));
            assert_eq!(state.tenures().list[0].from_ms, 5000);
        }
    }
}
