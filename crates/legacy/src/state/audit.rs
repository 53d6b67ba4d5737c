//! How far each key node's audit chains reach, so that a host can't cut a tail unseen.

use kedge_core::{audit::AuditHead, ids::NodeId};

use super::State;

/// One for each boot: forty restarts of 200 nodes, in under 1 MB.
const MAX_CHAINS: usize = 8192;

impl State {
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
        self.audit_heads.drain(..excess);
    }

    fn audit_chain(&self, node: NodeId, head: &AuditHead) -> Option<usize> {
        let mut heads = self.audit_heads.iter();
        heads.rposition(|(of, known)| known.chain == head.chain && *of == node)
    }
}
