//! How far each key node's audit chains reach, so that a host can't cut a tail unseen.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    audit::AuditHead,
    format::Format,
    ids::{Hash, NodeId, Nonce},
};

use super::State;

/// One for each boot: forty restarts of 200 nodes, in under 1 MB.
const MAX_CHAINS: usize = 8192;
/// No order removes a joiner that was sent back, so one that has died must not be awaited for good.
const JOINER_AWAITED_MS: u64 = 3_600_000;

impl State {
    pub fn is_new_audit_head(&self, node: NodeId, head: &AuditHead) -> bool {
        self.audit_chain(node, head.chain)
            .is_none_or(|at| self.audit_heads[at].1.batches < head.batches)
    }

    /// `None` at a format that has no word for it.
    pub fn last_audit_head(&self, node: NodeId) -> Option<AuditHead> {
        let last = self.audit_heads.iter().rfind(|(of, _)| *of == node)?;
        (self.view.format >= Format::V5).then_some(last.1)
    }

    /// `None` at a format that has no word for it.
    pub fn audit_head_to_confirm(&self, node: NodeId, chain: Nonce) -> Option<AuditHead> {
        let at = self.audit_chain(node, chain)?;
        (self.view.format >= Format::V7).then(|| self.audit_heads[at].1)
    }

    /// A time by which a node that has no slot had made its last record. Known from format 6.
    pub fn trail_ended_ms(&self, node: &NodeId) -> Option<u64> {
        let ended = self.trails_ended_ms.get(node).copied();
        ended.filter(|_| self.view.seat_of_node(node).is_none())
    }

    pub(super) fn end_trail(&mut self, node: NodeId) {
        if self.view.format >= Format::V6 && self.last_audit_head(node).is_some() {
            let ended = self.trails_ended_ms.entry(node).or_default();
            *ended = self.time_ms.max(*ended);
        }
    }

    pub(super) fn pause_trail(&mut self, node: NodeId, may_return: bool) {
        let has_trail = self.trails_ended_ms.contains_key(&node);
        match may_return && has_trail && self.find_dropped(&node).is_none() {
            true => self.trails_paused.insert(node),
            false => self.trails_paused.remove(&node),
        };
    }

    /// The nodes without a slot that may yet come back, and give the rest of their trails.
    pub fn awaited_trails(&self) -> impl Iterator<Item = NodeId> {
        let policy = &self.view.policy;
        let dropped = (self.dropped.iter()).filter(|it| {
            it.issuer
                .is_none_or(|it| !policy.revoked_issuers.contains(&it))
        });
        let is_recent = |ended_ms| self.time_ms < ended_ms + JOINER_AWAITED_MS;
        let joiners = (self.trails_paused.iter().copied())
            .filter(move |it| self.trail_ended_ms(it).is_some_and(is_recent));
        (dropped.map(|it| it.node).chain(joiners))
            .filter(|it| !policy.banned_platforms.contains(it))
    }

    /// At a raise, for the nodes that left before it.
    pub(super) fn end_undated_trails(&mut self) {
        for node in BTreeSet::from_iter(self.audit_heads.iter().map(|it| it.0)) {
            if self.trail_ended_ms(&node).is_none() && self.view.seat_of_node(&node).is_none() {
                self.end_trail(node);
            }
        }
    }

    pub(super) fn anchor_audit_heads(&mut self, heads: Vec<(NodeId, AuditHead)>) {
        for (node, head) in heads {
            match self
                .audit_chain(node, head.chain)
                .map(|at| &mut self.audit_heads[at].1)
            {
                Some(known) if known.batches < head.batches => *known = head,
                Some(_) => {}
                None => self.audit_heads.push_back((node, head)),
            }
            if self.view.seat_of_node(&node).is_none() {
                self.end_trail(node);
            }
        }
        while self.audit_heads.len() > MAX_CHAINS {
            self.make_room_for_an_audit_head();
        }
    }

    /// Sums up the oldest of a node that has the most, or one host's reboots could push out everyone's.
    /// A node's newest may still grow, so it goes only with the rest, once the node has left.
    fn make_room_for_an_audit_head(&mut self) {
        let is_sum = |(node, head): &(_, AuditHead)| head.chain == AuditHead::chain_of_sum(*node);
        let mut counts = BTreeMap::<NodeId, usize>::new();
        for head in self.audit_heads.iter().filter(|it| !is_sum(it)) {
            *counts.entry(head.0).or_default() += 1;
        }
        let (heads, most) = (&mut self.audit_heads, counts.values().max().max(Some(&2)));
        let oldest = (heads.iter()).position(|it| !is_sum(it) && counts.get(&it.0) == most);
        let Some((node, head)) = oldest.and_then(|it| heads.remove(it)) else {
            let has_left = |it: &&(NodeId, _)| self.view.seat_of_node(&it.0).is_none();
            let node = heads.iter().find(has_left).unwrap_or(&heads[0]).0;
            self.trails_ended_ms.remove(&node);
            self.trails_paused.remove(&node);
            return heads.retain(|it| it.0 != node);
        };
        let mut sum = AuditHead {
            chain: AuditHead::chain_of_sum(node),
            batches: 1,
            records: head.records,
            hash: Hash::default(),
        };
        if let Some(at) = heads.iter().position(|it| it.0 == node && is_sum(it)) {
            let (_, earlier) = heads.remove(at).expect("it was found");
            sum.batches = sum.batches.saturating_add(earlier.batches);
            sum.records = sum.records.saturating_add(earlier.records);
        }
        heads.push_front((node, sum));
    }

    fn audit_chain(&self, node: NodeId, chain: Nonce) -> Option<usize> {
        let mut heads = self.audit_heads.iter();
        heads.rposition(|(of, known)| known.chain == chain && *of == node)
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{format::Format, ids::Nonce, trust::TrustRoot};

    use super::*;

    fn boot(node: usize, number: usize) -> (NodeId, AuditHead) {
        let head = AuditHead {
            chain: Nonce((number as u128).to_be_bytes()),
            batches: 1,
            records: 5,
            hash: Hash::default(),
        };
        (NodeId((1 + node as u128).to_le_bytes()), head)
    }

    #[test]
    fn one_nodes_reboots_push_out_only_its_own_heads() {
        let mut state = State::first(&TrustRoot::empty(Format::NEWEST));
        state.anchor_audit_heads(vec![boot(1, 0), boot(1, 1)]);
        state.anchor_audit_heads((0..MAX_CHAINS).map(|it| boot(2, it)).collect());
        let heads = Vec::from_iter(state.audit_heads);
        assert_eq!(heads.len(), MAX_CHAINS);
        let (node, sum) = heads[0];
        assert_eq!((sum.batches, sum.records), (3, 15));
        assert_eq!(sum.chain, AuditHead::chain_of_sum(node));
        assert_eq!(heads[1..4], [boot(1, 0), boot(1, 1), boot(2, 3)]);
    }

    #[test]
    fn a_node_is_told_its_own_last_head_from_format_5() {
        for (format, told) in [(Format::V4, None), (Format::V5, Some(boot(1, 1).1))] {
            let mut state = State::first(&TrustRoot::empty(format));
            state.anchor_audit_heads(vec![boot(1, 0), boot(1, 1), boot(2, 2)]);
            assert_eq!(state.last_audit_head(boot(1, 0).0), told);
        }
    }

    #[test]
    fn the_trail_of_a_joiner_that_was_sent_back_is_awaited_for_an_hour() {
        let mut state = State::first(&TrustRoot::empty(Format::NEWEST));
        state.anchor_audit_heads(vec![boot(0, 0), boot(1, 1)]);
        state.pause_trail(boot(0, 0).0, true);
        state.pause_trail(boot(1, 1).0, false);
        assert!(state.awaited_trails().eq([boot(0, 0).0]));
        state.time_ms += JOINER_AWAITED_MS;
        assert_eq!(state.awaited_trails().count(), 0);
    }

    #[test]
    fn a_nodes_newest_head_is_never_summed() {
        let mut state = State::first(&TrustRoot::empty(Format::NEWEST));
        state.anchor_audit_heads(vec![boot(0, 0)]);
        state.anchor_audit_heads((0..MAX_CHAINS).map(|it| boot(it, 1)).collect());
        assert!(
            state
                .audit_heads
                .into_iter()
                .eq((1..MAX_CHAINS).map(|it| boot(it, 1)))
        );
    }
}
