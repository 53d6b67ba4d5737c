//! `kedge admin`: who the admins are, and what they have done.

use std::{
    collections::{BTreeSet, VecDeque},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use clap::{Subcommand, value_parser};
use kedge_core::{
    ids::PublicKey,
    trust::{AdminSet, Endorsed},
};
use kedge_registry::admin::ActionRecord;
use kedge_server::files::{self, Stored};
use serde_json::json;

use super::{
    Operator, Registry, delegate,
    key::{self, OwnKey},
    proposal::{self, Change},
};
use crate::report::{Report, table, timestamp};

#[derive(Subcommand)]
pub enum Command {
    /// List the admins' keys, and how many must sign
    List,
    /// Copy this profile with a new key, which counts once `admin set` names it
    New {
        /// The profile to write
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Replace the admins. Keys left out lose their power, and the clients that they have certified are cut off
    Set {
        #[arg(required = true, value_name = "KEY", value_parser = key::parse_public)]
        keys: Vec<PublicKey>,
        /// How many of them must sign a change
        #[arg(long, value_name = "M", value_parser = value_parser!(u8).range(1..))]
        threshold: u8,
        // Lets an admin change keys while their clients run. Off, since one who leaves may have certified themselves.
        // Use it for keys that nobody has misused. See journal/bugs/a-former-admins-certificates-lasted.md.
        /// Let those keys' certificates run out instead, within 90 days
        #[arg(long)]
        keep_clients: bool,
    },
    /// Show the newest admin actions
    Log {
        /// Show every one
        #[arg(long)]
        all: bool,
        /// Show those from this number on
        #[arg(long, value_name = "N", conflicts_with = "all")]
        from: Option<u64>,
        /// Show which key nodes have held the master secret instead: when, and on whose word
        #[arg(long, conflicts_with_all = ["all", "from"])]
        machines: bool,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        match self {
            Self::List => {
                let status = Registry::connect(operator)?.status(operator)?;
                let own = operator.key()?.signer().public();
                Ok(list(&status.view.policy.admins, own))
            }
            Self::New { out } => copy_with_new_key(operator, &out),
            Self::Set {
                keys,
                threshold,
                keep_clients,
            } => {
                let keys = Vec::from_iter(BTreeSet::from_iter(keys));
                ensure!(
                    usize::from(threshold) <= keys.len(),
                    "{} different keys can't meet a threshold of {threshold}",
                    keys.len()
                );
                let status = Registry::connect(operator)?.status(operator)?;
                let mut admins = status.view.next_admins(keys, threshold);
                admins.disowns &= !keep_clients;
                if admins.disowns {
                    delegate::confirm_cut_off("the keys that you leave out have")?;
                }
                let admins = Endorsed::unsigned(admins, status.view.policy.successions.clone());
                proposal::propose(operator, Change::Admins(admins), None)
            }
            Self::Log { machines: true, .. } => {
                let registry = Registry::connect(operator)?;
                ensure!(
                    registry.members()?.format >= kedge_core::format::Format::V7,
                    "machines are noted from format 7: finish the upgrade with `kedge format raise`"
                );
                Ok(super::tenures::report(&registry.tenures()?))
            }
            Self::Log { all, from, .. } => {
                let registry = Registry::connect(operator)?;
                Ok(log(&match from.or(all.then_some(1)) {
                    Some(from) => actions_from(&registry, from)?,
                    None => registry.actions(None)?,
                }))
            }
        }
    }
}

fn copy_with_new_key(operator: &Operator, out: &Path) -> Result<Report> {
    key::check_new(out)?;
    let key = OwnKey::generate();
    let mut settings = operator.settings.clone();
    settings.key_file = None;
    settings.key = Some(key.to_text());
    if files::folder_of(&std::path::absolute(out)?) != operator.resolve(Path::new("")) {
        settings.releases = operator.releases();
        settings.client_ca = settings.client_ca.map(|path| operator.resolve(&path));
    }
    let profile = operator.profile.clone();
    Operator { profile, settings }.save(out)?;
    let key = key.signer().public();
    let text = format!(
        "Made {}, with the key {key}.\nIt counts once `kedge admin set` names it.",
        out.display()
    );
    Ok(Report::new(text, json!({"key": key})))
}

fn list(admins: &AdminSet, own: PublicKey) -> Report {
    let mut text = format!("Any {} of these must sign a change:\n", admins.threshold);
    for key in &admins.keys {
        text += &format!("  {key}{}\n", if *key == own { " (you)" } else { "" });
    }
    let json = json!({"keys": admins.keys, "threshold": admins.threshold, "you": own});
    Report::new(text, json)
}

/// Goes back along the chain from the newest, checking each link.
pub(super) fn actions_from(registry: &Registry, from: u64) -> Result<Vec<ActionRecord>> {
    let mut records = VecDeque::from(registry.actions(None)?);
    while let Some(first) = records.front().filter(|it| it.number > from.max(1)) {
        let (last, previous) = (first.number - 1, first.previous);
        let earlier = registry.actions(Some(last))?;
        // Format 1 had forgotten them.
        let Some(link) = earlier.last() else { break };
        ensure!(
            link.hash() == previous,
            "the admin log's chain breaks after order {last}; if `recover` just ran, try again"
        );
        earlier
            .into_iter()
            .rev()
            .for_each(|it| records.push_front(it));
    }
    records.retain(|record| record.number >= from);
    Ok(records.into())
}

fn log(records: &[ActionRecord]) -> Report {
    let rows = records.iter().map(|record| {
        let signers: Vec<_> = record
            .signers
            .iter()
            .map(|key| format!("{key:.8}"))
            .collect();
        let refusal = record
            .refusal
            .as_ref()
            .map(|why| format!(" (refused: {why})"));
        [
            record.number.to_string(),
            timestamp(record.time_ms),
            signers.join(","),
            record.description.clone() + &refusal.unwrap_or_default(),
        ]
    });
    let mut text = table(["NUMBER", "TIME", "SIGNERS", "ACTION"], rows);
    if records.first().is_some_and(|first| first.number > 1) {
        text = format!("Older orders are left out; --all shows each that is kept.\n{text}");
    }
    Report::new(text, json!({"actions": records}))
}
