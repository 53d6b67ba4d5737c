//! `kedge root`: replaces the registry's root, and retires the earlier ones.

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kedge_core::{
    custody::CustodyChange,
    roots::{RootChange, Roots},
};
use kedge_registry::admin::Action;
use kedge_server::{files::Stored, x509::certificate_pem};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{Operator, Registry, proposal};
use crate::report::{Report, table};

const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(50);
/// The names of the notes on each kind of client.
const PROFILES: &str = "moved";
const PLAIN: &str = "moved-plain";

#[derive(Subcommand)]
pub enum Command {
    /// List the roots, and which of them still count
    List,
    /// Print the CAs that plain HTTP clients should trust, as ca.pem
    Ca,
    /// Have the registry make a new root. It does so unasked when an admin or a replica leaves
    Replace,
    /// Refuse every client certificate that an earlier root, or client-ca.key, has signed
    Retire,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let (registry, deadline) = (Registry::connect(operator)?, Instant::now() + PATIENCE);
        let mut status = registry.status(operator)?;
        while status.view.policy.custody.roots.is_due() && Instant::now() < deadline {
            thread::sleep(PAUSE);
            status = registry.status(operator)?;
        }
        let (policy, trust) = (&status.view.policy, operator.trust());
        let roots = &policy.custody.roots;
        let change = match self {
            Self::List => return Ok(list(roots, &policy.replicas)),
            Self::Ca => {
                if roots.ca_given != roots.newest() {
                    tell_registry(operator, RootChange::GaveCa(roots.newest()))?;
                }
                note_in_folder(operator, PLAIN, roots);
                let cas = roots.node_cas(&trust.node_ca);
                let pem: String = cas.map(|it| certificate_pem(it.1)).collect();
                return Ok(Report::new(pem.trim_end(), json!({"ca": pem})));
            }
            Self::Replace => RootChange::Order,
            Self::Retire => {
                ensure!(
                    roots.newest() > 0,
                    "there is only one root; run `kedge root replace` first"
                );
                // The registry knows too, also of other folders' moves.
                let moved = moved_to(operator, PROFILES)?.unwrap_or(0).max(roots.moved);
                roots.check_moved(moved).map_err(anyhow::Error::msg)?;
                let given = moved_to(operator, PLAIN)?.unwrap_or(0).max(roots.ca_given);
                roots.check_ca_given(given).map_err(anyhow::Error::msg)?;
                RootChange::Retire(roots.newest())
            }
        };
        proposal::order_at(
            operator,
            Action::Custody(CustodyChange::Roots(change)),
            &status,
        )
    }
}

/// In the profile's folder: the root that `repoint` or `root ca` last gave clients.
#[derive(Serialize, Deserialize)]
struct Moved(u32);

impl Stored for Moved {
    const KIND: &'static str = "moved clients";
}

fn moved_path(operator: &Operator, kind: &str) -> PathBuf {
    operator.resolve(format!("{kind}-{:.8}.pem", operator.trust().cluster()).as_ref())
}

/// Before any client gets the newest root, so that no admin retires it unawares.
pub(super) fn note_moved(operator: &Operator, roots: &Roots) -> Result<()> {
    if roots.moved < roots.newest() {
        tell_registry(operator, RootChange::Moved(roots.newest()))?;
    }
    note_in_folder(operator, PROFILES, roots);
    Ok(())
}

fn tell_registry(operator: &Operator, change: RootChange) -> Result<()> {
    let registry = Registry::connect(operator)?;
    let action = Action::Custody(CustodyChange::Roots(change));
    (registry.carry_out(&registry.own_order(operator, action)?))
        .context("cannot tell the registry which root the clients get")?;
    Ok(())
}

fn note_in_folder(operator: &Operator, kind: &str, roots: &Roots) {
    if let Err(error) = Moved(roots.newest()).write(&moved_path(operator, kind)) {
        eprintln!("kedge: cannot note which root the clients have: {error:#}");
    }
}

/// For new clients. An earlier note stands, since its clients have not followed.
pub(super) fn note_first_move(operator: &Operator, roots: &Roots) -> Result<()> {
    match moved_to(operator, PROFILES)?.unwrap_or(0).max(roots.moved) {
        0 if roots.newest() > 0 => note_moved(operator, roots),
        _ => Ok(()),
    }
}

fn moved_to(operator: &Operator, kind: &str) -> Result<Option<u32>> {
    let path = moved_path(operator, kind);
    let moved = path.try_exists()?.then(|| Moved::read(&path)).transpose()?;
    Ok(moved.map(|it| it.0))
}

fn list(roots: &Roots, replicas: &[kedge_core::ids::NodeId]) -> Report {
    let later = roots.later.iter().map(|root| {
        let holders = replicas.iter().filter(|it| root.copies.contains_key(it));
        (root.number, holders.count())
    });
    let all = Vec::from_iter([(0, replicas.len())].into_iter().chain(later));
    let state = |number| match number {
        _ if number == roots.newest() => "newest",
        _ if number < roots.retired_below => "retired",
        _ => "counts",
    };
    let rows = (all.iter()).map(|&(number, holders)| {
        [
            number.to_string(),
            state(number).into(),
            format!("{holders} of {}", replicas.len()),
        ]
    });
    let json = (all.iter()).map(
        |&(number, holders)| json!({"number": number, "state": state(number), "replicas": holders}),
    );
    let text = table(["ROOT", "STATE", "REPLICAS"], rows);
    Report::new(
        text,
        json!({"roots": Vec::from_iter(json), "is_due": roots.is_due()}),
    )
}
