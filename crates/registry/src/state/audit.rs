//! How far each key node's audit chains reach, so that a host can't cut a tail unseen.

use std::collections::BTreeMap;

use kedge_core::{audit::AuditHead, format::Format, ids::NodeId};

use super::State;

/// One for each boot: forty restarts of 200 nodes, in under 1 MB.
const MAX_CHAINS: usize = 8192;

impl State {
    pub fn is_new_audit_head(&self, node: NodeId, head: &AuditHead) -> bool {
        self.audit_chain(node, head)
            .is_none_or(|at| self.audit_heads[at].1.batches < head.batches)
    }

    pub(super) fn anchor_audit_heads(&mut self, heads: Vec<(NodeId, AuditHead)>) {
        for (node, head) in heads {
            match self
                .audit_chain(node, &head)
                .map(|at| &mut self.audit_heads[at].1)
            {
                Some(known) if known.batches < head.batches => *known = head,
                Some(_) => {}
                None => self.audit_heads.push_back((node, head)),
            }
        }
        let excess = self.audit_heads.len().saturating_sub(MAX_CHAINS);
        if self.view.format < Format::V4 {
            self.audit_heads.drain(..excess);
        } else {
            (0..excess).for_each(|_| self.forget_an_audit_head());
        }
    }

    /// The oldest of a node that has the most, or one host's reboots could push out everyone's.
    fn forget_an_audit_head(&mut self) {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        (self.audit_heads.iter()).for_each(|it| *counts.entry(it.0).or_default() += 1);
        let most = counts.values().max();
        let oldest = (self.audit_heads.iter()).position(|it| counts.get(&it.0) == most);
        self.audit_heads.remove(oldest.unwrap_or(0));
    }

    fn audit_chain(&self, node: NodeId, head: &AuditHead) -> Option<usize> {
        let mut heads = self.audit_heads.iter();
        heads.rposition(|(of, known)| known.chain == head.chain && *of == node)
    }
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        ids::{Hash, Nonce},
        trust::TrustRoot,
    };

    use super::*;

    #[test]
    fn one_nodes_reboots_push_out_only_its_own_heads() {
        let mut state = State::first(&TrustRoot::empty(Format::NEWEST));
        let boot = |node, number: usize| {
            let (chain, hash) = (Nonce((number as u128).to_be_bytes()), Hash::default());
            (
                NodeId([node; 16]),
                AuditHead {
                    chain,
                    batches: 1,
                    records: 1,
                    hash,
                },
            )
        };
        state.anchor_audit_heads(vec![boot(1, 0), boot(1, 1)]);
        state.anchor_audit_heads((0..MAX_CHAINS).map(|it| boot(2, it)).collect());
        assert_eq!(state.audit_heads.len(), MAX_CHAINS);
        assert!(
            state
                .audit_heads
                .iter()
                .take(3)
                .eq(&[boot(1, 0), boot(1, 1), boot(2, 2)])
        );
    }
}
