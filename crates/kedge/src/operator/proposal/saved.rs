//! An order is "Done" only once it would outlast the loss of the registry's disks.

use anyhow::{Result, anyhow, ensure};
use kedge_core::{
    branches::are_near,
    error::{Code, Error},
};
use kedge_registry::admin::{Action, Status};
use serde_json::json;

use crate::{
    operator::{Registry, origin, registry::Keeping},
    report::Report,
};

/// An epoch at which the registry has shown a part of what was ordered.
pub struct Shown<'a> {
    pub epoch: u64,
    /// The order's, if it is enough that any later view needs no such order.
    pub action: Option<&'a Action>,
}

/// `before` is from before the order.
pub fn await_saved(
    registry: &Registry,
    before: &Status,
    mut shown: Vec<Shown>,
    mut report: Report,
) -> Result<Report> {
    // Before the genesis there is nothing to recover from. An emptied registry only looks so.
    let has_begun = |it: &Status| it.view.secret.is_anchored() || it.recovery.is_some();
    if !has_begun(before) && registry.any_status().is_ok_and(|it| !has_begun(&it)) {
        return Ok(report);
    }
    let mut is_saved = true;
    for of_a_branch in by_branch(&mut shown) {
        let last = of_a_branch.last().expect("no chunk is empty");
        is_saved &= match registry.keeping(last.epoch) {
            Keeping::Saved => true,
            Keeping::RegistryOnly => false,
            Keeping::Left => is_saved_anew(registry, of_a_branch).map_err(may_be_lost)?,
        };
    }
    report.json["saved"] = json!(is_saved);
    if !is_saved {
        eprintln!(
            "kedge: only the registry has this order so far. It holds, and key nodes save it as they return. \
             If the registry needs `kedge recover` before then, repeat it afterwards."
        );
        if let Some(rest) = report.text.strip_prefix("Done:") {
            report.text = format!("In the registry only:{rest}");
        }
    }
    Ok(report)
}

/// † An epoch vouches for the earlier ones of its own branch alone.
fn by_branch<'a, 'b>(shown: &'a mut [Shown<'b>]) -> impl Iterator<Item = &'a [Shown<'b>]> {
    shown.sort_by_key(|it| it.epoch);
    shown.chunk_by(|one, next| are_near(one.epoch, next.epoch))
}

/// A recovery carries some orders over into the history that it adopts.
fn is_saved_anew(registry: &Registry, shown: &[Shown]) -> Result<bool> {
    let first = registry.confirmed_status()?;
    for Shown { action, .. } in shown {
        let outlook = action.map(|it| origin::foresee(registry, &first, it));
        let holds = outlook.transpose()?.is_some_and(|it| !it.changes);
        // † Or "Done" would be said of an order that no server has.
        ensure!(holds, "it does not show there");
    }
    let last = registry.confirmed_status()?;
    let again = "that has happened again";
    ensure!(last.view.has_been_through(first.view.epoch), again);
    registry.vouch_for(&last)?;
    match registry.keeping(last.view.epoch) {
        Keeping::Saved => Ok(true),
        Keeping::RegistryOnly => Ok(false),
        Keeping::Left => Err(anyhow!(again)),
    }
}

fn may_be_lost(why: anyhow::Error) -> Error {
    let why = format!(
        "this order may be lost, so make it again: since it took the order, the registry has gone back or been recovered, and {why:#}"
    );
    Error::new(Code::OutcomeUnknown, why)
}

#[test]
fn the_last_epoch_of_each_branch_is_asked_for() {
    let (leapt, action) = (5 + kedge_core::branches::LEAPS.start, None);
    let mut shown = [7, leapt + 1, 6, leapt].map(|epoch| Shown { epoch, action });
    let asked = by_branch(&mut shown).map(|it| it.last().unwrap().epoch);
    assert_eq!(Vec::from_iter(asked), [7, leapt + 1]);
}
