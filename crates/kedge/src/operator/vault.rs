//! `kedge vault`: the port on which key nodes serve Vault's protocol.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Subcommand;
use kedge_core::{
    bearer::LONGEST_LIFETIME,
    clock::spell_seconds,
    mounts::{Mount, Mounts},
    policy::VaultTerms,
};
use kedge_registry::admin::Action;
use serde_json::json;

use super::{Operator, Registry, issuers::MIN_LIFETIME, proposal};
use crate::report::Report;

const USUAL_LIFETIME_S: u32 = 15 * 60;

#[derive(Subcommand)]
pub enum Command {
    /// Let Vault's clients log in at key nodes with an issuer's tokens, or change the terms
    Open {
        /// Of the tokens that logins get, from 5s to 1h [default: as it is, or else 15m]
        #[arg(long, value_name = "TIME", value_parser = kedge_core::clock::parse_duration)]
        lifetime: Option<Duration>,
        /// As for `kedge agent`. Repeat for several [default: as they are, or else secret/ and transit/]
        #[arg(long = "mount", value_name = "PATH=ENGINE[:FOLDER]")]
        mounts: Vec<Mount>,
    },
    /// Stop serving Vault's clients, and end all of their tokens. One admin is enough
    Close,
    /// Say whether the port is open, and on which terms
    Show,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = Registry::connect(operator)?.status(operator)?;
        let view = &status.view;
        let action = match self {
            Self::Open { lifetime, mounts } => {
                let before = view.policy.vault.clone();
                ensure!(
                    lifetime.is_none_or(|it| (MIN_LIFETIME..=LONGEST_LIFETIME).contains(&it)),
                    "--lifetime is from 5s to 1h"
                );
                let lifetime_s = lifetime.map(|it| it.as_secs() as u32);
                let lifetime_s = lifetime_s.or(before.as_ref().map(|it| it.lifetime_s));
                let mounts = match before.filter(|_| mounts.is_empty()) {
                    Some(before) => before.mounts,
                    None => Mounts::new(mounts)?,
                };
                Action::OpenVaultPort(VaultTerms {
                    lifetime_s: lifetime_s.unwrap_or(USUAL_LIFETIME_S),
                    mounts,
                })
            }
            Self::Close => Action::CloseVaultPort,
            Self::Show => {
                let Some(VaultTerms { lifetime_s, mounts }) = view.vault_terms() else {
                    let text = "Vault's port is closed.";
                    return Ok(Report::new(text, json!({"open": false})));
                };
                let (lifetime, ended) = (spell_seconds(*lifetime_s), view.ended_tokens.count());
                let text = format!(
                    "Vault's port is open.\nMounts: {mounts}\nTokens last: {lifetime}\nEnded early, and still listed: {ended}"
                );
                let mounts = Vec::from_iter(mounts.all().iter().map(Mount::to_string));
                let json = json!({"open": true, "mounts": mounts, "lifetime_seconds": lifetime_s, "ended_tokens": ended});
                return Ok(Report::new(text, json));
            }
        };
        proposal::order_at(operator, action, &status)
    }
}
