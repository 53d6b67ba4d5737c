//! `kedge policy`: many apps' settings as one file, and its `difference` from the cluster as one proposal.

mod difference;
mod team;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use kedge_client::files::read_text_within;
use kedge_core::policy::Policy;
use kedge_import::policy::{Mistake, PolicyFile};
use kedge_registry::admin::{Action, Settings};

use self::difference::Difference;
use super::{Operator, Registry, proposal};
use crate::{
    exit::invalid,
    report::{Report, confirm, count, printable},
};

const MAX_MEBIBYTES: u64 = 64;

#[derive(Subcommand)]
pub enum Command {
    /// Print the apps with their quotas, rates, roles and shares, and the CAs' mappings, as TOML
    Export,
    /// Show what applying a file would change. Exits with 0 only if that is nothing, and else with 4
    Plan { file: PathBuf },
    /// Make one proposal of all those changes. Apps and CAs that the file leaves out stay as they are
    Apply {
        file: PathBuf,
        // Lets a script apply a file. Off, since a role that the file lacks is deleted. Use it after `policy plan`.
        // See journal/policy-as-a-file.md.
        /// Don't ask first
        #[arg(long)]
        yes: bool,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let (Self::Plan { file } | Self::Apply { file, .. }) = &self else {
            return export(&Registry::connect(operator)?.status(operator)?.view.policy);
        };
        let text = read_text_within(file, MAX_MEBIBYTES)?;
        let explain = |Mistake { at, why }| {
            let line = 1 + text.bytes().take(at).filter(|it| *it == b'\n').count();
            invalid(format!("{}, line {line}: {why}", file.display()))
        };
        let wanted = PolicyFile::parse(&text).map_err(explain)?;
        let registry = Registry::connect(operator)?;
        let status = registry.status(operator)?;
        let difference = Difference::between(&status.view, &wanted).map_err(explain)?;
        let Self::Apply { yes, .. } = self else {
            return Ok(difference.report());
        };
        if difference.settings.is_empty() {
            registry.vouch_for(&status)?;
            return Ok(difference.report());
        }
        operator.check_genesis(&status.view)?;
        if !yes {
            eprint!("{}", printable(&difference.report().text));
            confirm(&format!(
                "Make {}?",
                count(difference.settings.len(), "change")
            ))?;
        }
        proposal::order_at(
            operator,
            Action::ApplyPolicy(Settings::new(&difference.settings)),
            &status,
        )
    }
}

fn export(policy: &Policy) -> Result<Report> {
    let file = PolicyFile::of(policy);
    let revoked = policy.apps.iter().filter(|(_, app)| app.revoked);
    let notes = revoked.map(|(name, _)| format!("# App {name} is revoked, and left out.\n"));
    let text = String::from_iter(notes) + &toml::to_string(&file)?;
    Ok(Report::new(text, serde_json::to_value(&file)?))
}
