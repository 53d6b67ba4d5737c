//! Who made a proposal, when, and against which state.
//!
//! The registry refuses an order whose *basis*, a digest of what it would replace, is missing or out of date.

use std::{path::Path, time::SystemTime};

use anyhow::{Context, Result, bail, ensure};
use kedge_client::files::read_text_within;
use kedge_core::{
    crypto::{Signed, Statement},
    ids::{ClusterId, Hash, PublicKey},
};
use kedge_registry::admin::{Action, CHANGED_SINCE, Order, Outlook, Status};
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
    /// Unused. It keeps the layout that is signed.
    basis: Option<Hash>,
}

impl Statement for Made {
    const LABEL: &'static str = "kedge proposer";
}

impl Stored for Origin {
    const KIND: &'static str = "proposer";
}

impl Origin {
    pub fn new(operator: &Operator, change: Hash) -> Result<Self> {
        let key = operator.key()?.signer();
        let made = Made {
            by: key.public(),
            at_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            change,
            basis: None,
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

/// A large order is planned here, from a confirmed status, so that no replica stops for it.
pub fn foresee(registry: &Registry, status: &Status, action: &Action) -> Result<Outlook> {
    match action.is_large() {
        true => Ok(action.outlook(&status.view)),
        false => registry.foresee(action),
    }
}

/// Binds an unsigned order to the present state.
pub fn bind(operator: &mut Operator, order: &mut Order) -> Result<()> {
    if order.action.needs_basis() {
        let registry = Registry::connect(operator)?;
        // A replica that can't read the order could not say why it does not answer.
        let status = registry.status(operator)?;
        order
            .action
            .check_format(status.view.format)
            .map_err(anyhow::Error::msg)?;
        order.basis = Some(foresee(&registry, &status, &order.action)?.basis);
    }
    Ok(())
}

/// For a signer who is not the last. Without the registry it passes, and the registry judges it later.
pub fn check_early(operator: &Operator, order: &Order) -> Result<()> {
    let registry = Registry::connect(operator)?;
    let Some(status) = registry.any_status().ok().filter(|it| it.confirmed) else {
        return Ok(());
    };
    if let Some(why) = registry.end_of(order.footing(&status.view))? {
        bail!(why);
    }
    if order.action.needs_basis() {
        let is_its_basis = order.basis == Some(foresee(&registry, &status, &order.action)?.basis);
        ensure!(
            is_its_basis && order.era == status.view.era && order.after <= status.actions,
            CHANGED_SINCE
        );
    }
    Ok(())
}

pub fn describe(
    operator: &Operator,
    order: Option<&Order>,
    origin: Option<&Origin>,
    mut report: Report,
) -> Report {
    if let Some(order) = order {
        match add_prospects(operator, order, &mut report) {
            Ok(()) => {}
            Err(_) if !order.action.needs_basis() => {}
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
fn add_prospects(operator: &Operator, order: &Order, report: &mut Report) -> Result<()> {
    let registry = Registry::connect(operator)?;
    let status = registry.any_status()?;
    ensure!(status.confirmed, "the registry has no quorum");
    let outlook = match order.action.needs_basis() {
        true => foresee(&registry, &status, &order.action)?,
        false => Outlook::default(),
    };
    let is_stale = order.action.needs_basis() && order.basis != Some(outlook.basis);
    let end = registry
        .end_of(order.footing(&status.view))?
        .or(is_stale.then(|| CHANGED_SINCE.into()));
    let lost = outlook.takes_away.iter().map(|it| one_line(it));
    let lines = match Vec::from_iter(lost).join("\n  ") {
        _ if let Some(why) = &end => {
            add_end(why, report);
            String::new()
        }
        _ if let Some(why) = &outlook.refusal => {
            format!("The registry would refuse it now: {}.\n", one_line(why))
        }
        _ if !outlook.changes => "That is so already.\n".into(),
        lost if lost.is_empty() => lost,
        lost => format!("It would take away:\n  {lost}\n"),
    };
    report.text += &lines;
    report.json["takes_away"] = json!(outlook.takes_away);
    report.json["refusal"] = json!(outlook.refusal);
    Ok(())
}

pub fn add_end(why: &str, report: &mut Report) {
    report.text += &format!("It can't be carried out: {}.\n", one_line(why));
    report.json["ended"] = why.into();
}
