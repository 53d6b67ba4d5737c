//! The heads of the trails, and the keys that their files need: from the registry, or from deposits if it has forgotten them.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
};

use anyhow::{Context, Result};
use kedge_audit::Folder;
use kedge_core::{audit::AuditKey, format::Format, ids::NodeId};
use kedge_registry::admin::{Call, GENERATIONS_IN_A_CALL, Trail};

use crate::{operator::Registry, report::one_line};

/// A cursor or a steward's host can name any number.
const NODES_IN_A_CALL: usize = 4096;

pub struct Keyring<'a> {
    registry: &'a Registry,
    format: Format,
    /// Before format 8, every answer has every key.
    known: RefCell<BTreeMap<NodeId, Vec<AuditKey>>>,
}

impl<'a> Keyring<'a> {
    pub fn new(registry: &'a Registry, format: Format) -> Self {
        Self {
            registry,
            format,
            known: RefCell::default(),
        }
    }

    /// These nodes' trails, and every other that has a head, without their keys.
    pub fn trails(&self, named: impl IntoIterator<Item = NodeId>) -> Result<Vec<Trail>> {
        let named = Vec::from_iter(BTreeSet::from_iter(named));
        let calls = match self.format >= Format::V8 {
            true => vec![Call::AuditHeads],
            false if named.is_empty() => vec![Call::Audit(Vec::new())],
            false => (named
                .chunks(NODES_IN_A_CALL)
                .map(|it| Call::Audit(it.into())))
            .collect(),
        };
        let headless = |node| Trail {
            node,
            keys: Vec::new(),
            heads: Vec::new(),
            ended_ms: None,
        };
        let mut trails = BTreeMap::from_iter(named.into_iter().map(|it| (it, headless(it))));
        for call in calls {
            for mut trail in self.registry.trails(call)? {
                (self.known.borrow_mut()).insert(trail.node, std::mem::take(&mut trail.keys));
                trails.insert(trail.node, trail);
            }
        }
        Ok(trails.into_values().collect())
    }

    /// As the registry has it by now.
    pub fn trail(&self, node: NodeId) -> Result<Trail> {
        let trails = match self.format >= Format::V8 {
            true => self.registry.trails(Call::AuditOf(node, Vec::new()))?,
            false => self.trails([node])?,
        };
        let trail = trails.into_iter().find(|it| it.node == node);
        trail.context("the registry's answer lacks the trail that was asked for")
    }

    /// Returns the registry's keys to this node's files, and gives those the keys that it has forgotten.
    pub fn unlock(&self, node: NodeId, files: &mut Folder) -> Result<Vec<AuditKey>> {
        let known = || self.known.borrow().get(&node).cloned().unwrap_or_default();
        let mut keys = known();
        let wanted = Vec::from_iter(files.unopened(node, &keys)?);
        if wanted.is_empty() {
            return Ok(keys);
        }
        // Asked once the files are here, or a key that is newer than the command would pass for forgotten.
        if self.format >= Format::V8 {
            for generations in wanted.chunks(GENERATIONS_IN_A_CALL) {
                let trails = (self.registry).trails(Call::AuditOf(node, generations.into()))?;
                keys.extend(trails.into_iter().flat_map(|it| it.keys));
            }
        } else {
            self.trails([node])?;
            keys = known();
        }
        self.reclaim(node, &keys, files)?;
        Ok(keys)
    }

    /// From the deposits among the trail's files. One key may have several, for other readers or replicas.
    fn reclaim(&self, node: NodeId, keys: &[AuditKey], files: &mut Folder) -> Result<()> {
        let wanted = files.unopened(node, keys)?;
        let mut known = BTreeSet::from_iter(keys.iter().map(|it| it.fingerprint()));
        let mut refusals = BTreeMap::new();
        for deposit in &files.deposits {
            let terms = &deposit.unverified().terms;
            let is_needed = terms.node == node && wanted.contains(&terms.generation);
            if !is_needed || known.contains(&terms.key) {
                continue;
            }
            match self.registry.open_deposit(deposit)? {
                Ok(key) => {
                    known.insert(key.fingerprint());
                    files.forgotten_keys.entry(node).or_default().push(key);
                }
                Err(why) => _ = refusals.insert(terms.key, why),
            }
        }
        refusals.retain(|key, _| !known.contains(key));
        for why in BTreeSet::from_iter(refusals.into_values()) {
            eprintln!(
                "kedge: node {node}'s trail has a key that the registry does not know, and its records show as damaged: {}",
                one_line(&why)
            );
        }
        Ok(())
    }
}
