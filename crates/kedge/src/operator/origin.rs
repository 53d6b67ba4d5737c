//! Who made a proposal, when, and against which state.
//!
//! From format 3 on the registry holds an order to that state. Before, only its last signer does.

use std::{path::Path, time::SystemTime};

use anyhow::{Context, Result, ensure};
use kedge_client::files::read_text_within;
use kedge_core::{
    crypto::{Signed, Statement},
    format::Format,
    ids::{ClusterId, Hash, PublicKey},
};
use kedge_registry::admin::{Action, CHANGED_SINCE, Order, Status};
use kedge_server::files::Stored;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Operator, Registry};
use crate::report::{Report, one_line, timestamp};

const BLOCK: &str = "-----BEGIN KEDGE PROPOSER-----";
const MAX_MEBIBYTES: u64 = 64;

#[derive(Serialize, Deserialize)]
pub struct Origin(Signed<Made>);

#[derive(Serialize, Deserialize)]
struct Made {
    by: PublicKey,
    /// By the proposer's clock.
    at_ms: u64,
    change: Hash,
    /// For an order that could not hold it.
    basis: Option<Hash>,
}

impl Statement for Made {
    const LABEL: &'static str = "kedge proposer";
}

impl Stored for Origin {
    const KIND: &'static str = "proposer";
}

impl Origin {
    pub fn new(operator: &Operator, change: Hash, basis: Option<Hash>) -> Result<Self> {
        let key = operator.key()?.signer();
        let made = Made {
            by: key.public(),
            at_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            change,
            basis,
        };
        Ok(Self(key.sign(&operator.trust().cluster(), made)))
    }

    pub fn read(file: &Path, cluster: &ClusterId, change: Hash) -> Result<Option<Self>> {
        let text = read_text_within(file, MAX_MEBIBYTES)?;
        let Some(start) = text.find(BLOCK) else {
            return Ok(None);
        };
        let damaged = "this proposal's last block is damaged or another's; copy the file again";
        let origin = Self::from_text(&text[start..]).context(damaged)?;
        let made = origin.0.verify(&origin.0.unverified().by, cluster);
        ensure!(made.is_ok_and(|it| it.change == change), damaged);
        Ok(Some(origin))
    }
}

/// Binds an unsigned order to the present state. Returns its basis if the order can't hold that.
pub fn bind(operator: &mut Operator, order: &mut Order) -> Result<Option<Hash>> {
    if !can_go_stale(&order.action) {
        return Ok(None);
    }
    let registry = Registry::connect(operator)?;
    let status = registry.status(operator)?;
    let basis = Some(registry.foresee(&order.action, &status)?.basis);
    if status.view.format < Format::V3 {
        return Ok(basis);
    }
    order.basis = basis;
    Ok(None)
}

/// Refuses a stale order that the registry would take.
pub fn check(operator: &mut Operator, order: &Order, origin: Option<&Origin>) -> Result<()> {
    if can_go_stale(&order.action) && order.basis.is_none() {
        let status = Registry::connect(operator)?.status(operator)?;
        ensure!(!is_stale(order, origin, &status), CHANGED_SINCE);
    }
    Ok(())
}

/// For a signer who is not the last. Without the registry it passes, and the registry judges it later.
pub fn check_early(operator: &Operator, order: &Order) -> Result<()> {
    if !can_go_stale(&order.action) {
        return Ok(());
    }
    let registry = Registry::connect(operator)?;
    let Some(status) = registry.any_status().ok().filter(|it| it.confirmed) else {
        return Ok(());
    };
    let is_its_basis = match order.basis {
        Some(basis) => basis == registry.foresee(&order.action, &status)?.basis,
        None => status.view.format < Format::V3,
    };
    ensure!(
        is_its_basis && order.era == status.view.era && order.after <= status.actions,
        CHANGED_SINCE
    );
    Ok(())
}

pub fn describe(
    operator: &Operator,
    order: Option<&Order>,
    origin: Option<&Origin>,
    mut report: Report,
) -> Report {
    if let Some(order) = order.filter(|it| can_go_stale(&it.action)) {
        match prospects(operator, order, origin) {
            Ok((lines, takes_away)) => {
                report.text += &lines;
                report.json["takes_away"] = json!(takes_away);
            }
            Err(_) => report.text += "Without the registry, what it would take away is unknown.\n",
        }
    }
    let Some(Made { by, at_ms, .. }) = origin.map(|it| it.0.unverified()) else {
        report.text += "It does not say who made it, or when.\n";
        return report;
    };
    report.text += &format!("It was made at {} by admin {by}.\n", timestamp(*at_ms));
    (report.json["made"], report.json["proposer"]) = (json!(timestamp(*at_ms)), json!(by));
    report
}

/// Asks the registry, so that a proposer can't make a loss seem smaller.
fn prospects(
    operator: &Operator,
    order: &Order,
    origin: Option<&Origin>,
) -> Result<(String, Vec<String>)> {
    let registry = Registry::connect(operator)?;
    let status = registry.any_status()?;
    ensure!(status.confirmed, "the registry has no quorum");
    let outlook = registry.foresee(&order.action, &status)?;
    let is_stale = (order.basis).map_or_else(
        || is_stale(order, origin, &status),
        |basis| basis != outlook.basis,
    );
    let lost = outlook.takes_away.iter().map(|it| one_line(it));
    let lines = match Vec::from_iter(lost).join("\n  ") {
        _ if is_stale => format!("It can't be carried out: {CHANGED_SINCE}.\n"),
        _ if !outlook.changes => "That is so already.\n".into(),
        lost if lost.is_empty() => lost,
        lost => format!("It would take away:\n  {lost}\n"),
    };
    Ok((lines, outlook.takes_away))
}

/// A proposal of release 0.2.0 does not say what it was made against, so any later order may matter.
fn is_stale(order: &Order, origin: Option<&Origin>, status: &Status) -> bool {
    match origin.and_then(|it| it.0.unverified().basis) {
        Some(basis) => basis != order.action.outlook(&status.view).basis,
        None => status.actions > order.after,
    }
}

/// One admin's orders are carried out at once, and a recovery has its challenge.
fn can_go_stale(action: &Action) -> bool {
    !action.needs_one_admin() && !matches!(action, Action::Recover(_))
}
