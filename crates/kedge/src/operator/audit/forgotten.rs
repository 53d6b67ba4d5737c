//! Getting back the audit keys that a rollback has taken from the registry.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kedge_audit::Folder;
use kedge_registry::admin::Trail;

use crate::{operator::Registry, report::one_line};

/// From the deposits among the trail's files. One key may have several, for other readers or replicas.
pub fn reclaim_keys(registry: &Registry, trail: &Trail, files: &mut Folder) -> Result<()> {
    let mut known = BTreeSet::from_iter(trail.keys.iter().map(|it| it.fingerprint()));
    let mut refusals = BTreeMap::new();
    for deposit in &files.deposits {
        let terms = &deposit.unverified().terms;
        if terms.node != trail.node || known.contains(&terms.key) {
            continue;
        }
        match registry.open_deposit(deposit)? {
            Ok(key) => {
                known.insert(key.fingerprint());
                (files.forgotten_keys.entry(trail.node).or_default()).push(key);
            }
            Err(why) => _ = refusals.insert(terms.key, why),
        }
    }
    refusals.retain(|key, _| !known.contains(key));
    for why in BTreeSet::from_iter(refusals.into_values()) {
        eprintln!(
            "kedge: node {}'s trail has a key that the registry does not know, and its records show as damaged: {}",
            trail.node,
            one_line(&why)
        );
    }
    Ok(())
}
