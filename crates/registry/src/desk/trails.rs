//! The heads and keys of audit trails. There is a key for each node, generation and root, so a reader names those that it needs.

use std::collections::BTreeMap;

use kedge_core::{
    audit::{AuditHead, AuditKey},
    format::Format,
    ids::NodeId,
};

use crate::{
    Registry,
    admin::{Answer, GENERATIONS_IN_A_CALL, Trail},
};

/// Some 20 ms of the thread that answers quorum checks.
const MOST_KEYS: usize = 100_000;

pub(super) enum Wanted {
    Heads,
    /// With the keys of these generations.
    One(NodeId, Vec<u32>),
    /// With every key, and these nodes too.
    All(Vec<NodeId>),
}

impl Registry {
    pub(super) fn trails(&self, wanted: &Wanted) -> Answer {
        let newest = self.view().key_generation;
        match wanted {
            Wanted::Heads => {
                let heads = self.heads_with(&[]).into_iter();
                Answer::Audit(heads.map(|(node, it)| self.trail(node, it, &[])).collect())
            }
            Wanted::One(_, generations) if generations.len() > GENERATIONS_IN_A_CALL => {
                Answer::Refused("name fewer generations at a time".into())
            }
            Wanted::One(node, generations) => {
                // † An auditor who is dismissed must not have the next generation's key already.
                let past = Vec::from_iter(generations.iter().copied().filter(|it| *it <= newest));
                let heads = self.state().audit_heads.iter().filter(|it| it.0 == *node);
                let trail = self.trail(*node, heads.map(|it| it.1).collect(), &past);
                let roots = self.later_roots();
                let later =
                    (roots.iter()).flat_map(|root| past.iter().map(|it| root.audit_key(*it)));
                Answer::AuditWith(vec![trail], later.collect())
            }
            Wanted::All(nodes) => {
                let (heads, all) = (self.heads_with(nodes), Vec::from_iter(0..=newest));
                let roots = self.view().policy.custody.roots.later.len();
                if self.view().format >= Format::V8 && (heads.len() + roots) * all.len() > MOST_KEYS
                {
                    let why = "this cluster has had too many nodes and keys for a command of that release; upgrade it";
                    return Answer::Refused(why.into());
                }
                let trails = heads
                    .into_iter()
                    .map(|(node, it)| self.trail(node, it, &all));
                match self.later_audit_keys() {
                    keys if keys.is_empty() => Answer::Audit(trails.collect()),
                    keys => Answer::AuditWith(trails.collect(), keys),
                }
            }
        }
    }

    fn heads_with(&self, nodes: &[NodeId]) -> BTreeMap<NodeId, Vec<AuditHead>> {
        let mut heads: BTreeMap<_, _> = nodes.iter().map(|&node| (node, Vec::new())).collect();
        for &(node, head) in &self.state().audit_heads {
            heads.entry(node).or_default().push(head);
        }
        heads
    }

    fn trail(&self, node: NodeId, heads: Vec<AuditHead>, generations: &[u32]) -> Trail {
        let node_key = self.root.node_key(&node);
        Trail {
            node,
            keys: (generations
                .iter()
                .map(|&it| AuditKey::of(&node_key(it), it)))
            .collect(),
            heads,
            ended_ms: self.state().trail_ended_ms(&node),
        }
    }
}
