//! A long list of clients is revoked in small orders, one shortly after another.
//!
//! An order shares the registry's log and links with every read and write, which wait behind a large one.

use std::{collections::BTreeMap, thread, time::Duration};

use anyhow::{Context, Result};
use kedge_core::trust::Endorsed;
use kedge_registry::admin::{Action, Instances, Order, Revocation, Status};
use serde_json::json;

use crate::{
    operator::{
        Operator, Registry,
        proposal::{
            self,
            saved::{Shown, await_saved},
        },
    },
    report::Report,
};

/// 16 KiB, which is about one block of a cluster's usual writes.
const PIECE: usize = 2048;
/// An app's id takes as much room as one more client.
const SCOPE_WORTH: usize = 1;
const SPACING: Duration = Duration::from_millis(25);

pub fn revoke(operator: &mut Operator, all: Revocation, status: &Status) -> Result<Report> {
    let pieces = split(&all);
    if pieces.len() < 2 {
        return proposal::order_at(operator, Action::Revoke(all), status);
    }
    let (key, cluster) = (operator.key()?.signer(), operator.trust().cluster());
    let sign = |piece| proposal::draft(Action::Revoke(piece), status).signed_by(&key, &cluster);
    let (registry, count) = (Registry::connect(operator)?, pieces.len());
    let orders = Vec::from_iter(pieces.into_iter().map(sign));
    let results = thread::scope(|scope| {
        let begin = |order| {
            thread::sleep(SPACING);
            let registry = &registry;
            scope.spawn(move || carry_out(registry, order))
        };
        let begun = Vec::from_iter(orders.iter().map(begin));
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
    let shown = orders.iter().zip(results).map(|(order, (_, epoch))| Shown {
        epoch,
        action: Some(&order.statement.action),
    });
    await_saved(&registry, status, shown.collect(), report)
}

/// Returns whether it changed anything, and the epoch that shows it.
fn carry_out(registry: &Registry, order: &Endorsed<Order>) -> Result<(bool, u64)> {
    let changes = registry.foresee(&order.statement.action)?.changes;
    Ok((changes, registry.carry_out(order)?))
}

/// Hashes are in order, so each piece changes only its own part of a table. Apps with few share a piece.
fn split(all: &Revocation) -> Vec<Revocation> {
    let Revocation::Instances(app, Instances::Hashed(scopes), expiry) = all else {
        return Vec::new();
    };
    let (mut pieces, mut room) = (Vec::<BTreeMap<_, _>>::new(), 0);
    for (scope, ids) in scopes {
        for ids in ids.chunks(PIECE) {
            if ids.len() > room {
                pieces.push(BTreeMap::new());
                room = PIECE;
            }
            room = room.saturating_sub(ids.len() + SCOPE_WORTH);
            let piece = pieces.last_mut().expect("the first has no room");
            piece.insert(*scope, ids.to_vec());
        }
    }
    let order = |it| Revocation::Instances(app.clone(), Instances::Hashed(it), *expiry);
    pieces.into_iter().map(order).collect()
}

#[cfg(test)]
mod tests {
    use kedge_core::{
        ids::AppName,
        policy::{ClientId, Expiry, Scope},
    };

    use super::*;
    use crate::operator::revocation::MAX_LISTED;

    #[test]
    fn the_longest_list_is_sent_within_5_s_however_many_apps_it_has() {
        let name = |it: usize| format!("app{it}").parse::<AppName>().unwrap();
        for each in [1, 2, 700, PIECE / 2 + 1, PIECE + 1, MAX_LISTED] {
            let mut scopes = BTreeMap::<_, Vec<_>>::new();
            for number in 0..MAX_LISTED {
                let ids = scopes.entry(Scope::App(name(number / each).id()));
                ids.or_default()
                    .push(ClientId((number as u64).to_be_bytes()));
            }
            let all = Instances::Hashed(scopes.clone());
            let pieces = split(&Revocation::Instances(name(0), all, Expiry::NEVER));
            assert!(
                SPACING * pieces.len() as u32 <= Duration::from_secs(5),
                "{each}"
            );
            let mut joined = BTreeMap::<_, Vec<_>>::new();
            for piece in pieces {
                let Revocation::Instances(_, Instances::Hashed(ids), _) = piece else {
                    panic!("{piece}")
                };
                assert!(ids.values().map(Vec::len).sum::<usize>() <= PIECE);
                (ids.into_iter()).for_each(|it| joined.entry(it.0).or_default().extend(it.1));
            }
            assert!(joined == scopes);
        }
    }
}
