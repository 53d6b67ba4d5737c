//! A long list of clients is revoked in small orders, one shortly after another.
//!
//! An order shares the registry's log and links with every read and write, which wait behind a large one.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::{Context, Result};
use kedge_core::trust::Endorsed;
use kedge_registry::admin::{Action, Instances, Order, Revocation, Status};
use serde_json::json;

use crate::{
    operator::{Operator, Registry, proposal},
    report::Report,
};

/// 16 KiB, which is about one block of a cluster's usual writes.
const PIECE: usize = 2048;
const SPACING: Duration = Duration::from_millis(25);

pub fn revoke(operator: &mut Operator, all: Revocation, status: &Status) -> Result<Report> {
    let pieces = split(&all);
    if pieces.len() < 2 {
        return proposal::order_at(operator, Action::Revoke(all), status);
    }
    let (key, cluster) = (operator.key()?.signer(), operator.trust().cluster());
    let sign = |piece| proposal::draft(Action::Revoke(piece), status).signed_by(&key, &cluster);
    let (registry, count) = (Registry::connect(operator)?, pieces.len());
    let results = thread::scope(|scope| {
        let begin = |order| {
            thread::sleep(SPACING);
            let registry = &registry;
            scope.spawn(move || carry_out(registry, &order))
        };
        let begun = Vec::from_iter(pieces.into_iter().map(sign).map(begin));
        Vec::from_iter(
            begun
                .into_iter()
                .map(|it| it.join().expect("no order panics")),
        )
    });
    let done = results.iter().flatten().count();
    let results = (results.into_iter().collect::<Result<Vec<_>>>()).with_context(|| {
        format!("{done} of the list's {count} orders are done, and it is safe to run this again")
    })?;
    let epoch = results.iter().map(|(_, epoch)| *epoch).max();
    let (changed, action) = (results.iter().any(|it| it.0), Action::Revoke(all));
    let mut report = proposal::submit::outcome(&action, changed, epoch.unwrap_or(0));
    report.text += &format!("\nThe admin log has it as {count} orders.");
    report.json["orders"] = json!(count);
    let view = &status.view;
    Ok(proposal::saved::await_saved(&registry, view, report))
}

/// Returns whether it changed anything, and the epoch that shows it.
fn carry_out(registry: &Registry, order: &Endorsed<Order>) -> Result<(bool, u64)> {
    let changes = registry.foresee(&order.statement.action)?.changes;
    Ok((changes, registry.carry_out(order)?))
}

/// Hashes are in order, so each piece changes only its own part of the table.
fn split(all: &Revocation) -> Vec<Revocation> {
    let Revocation::Instances(app, Instances::Hashed(scopes), expiry) = all else {
        return Vec::new();
    };
    let pieces = scopes.iter().flat_map(|(scope, ids)| {
        (ids.chunks(PIECE)).map(|ids| Instances::Hashed(BTreeMap::from([(*scope, ids.into())])))
    });
    Vec::from_iter(pieces.map(|it| Revocation::Instances(app.clone(), it, *expiry)))
}
