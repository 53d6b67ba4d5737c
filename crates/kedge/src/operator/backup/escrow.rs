//! `kedge backup escrow`: who can open backups.

use std::collections::BTreeSet;

use anyhow::Result;
use clap::{Args, value_parser};
use kedge_core::{
    custody::Escrow,
    ids::{Nonce, PublicKey},
    trust::Endorsed,
};
use serde_json::json;

use crate::{
    operator::{
        Operator, Registry,
        proposal::{self, Change},
    },
    report::Report,
};

#[derive(Args)]
pub struct SetEscrow {
    /// Each holder's public key, as `kedge key new` prints it. Until some are named, the admins are the holders
    #[arg(value_name = "KEY", requires = "threshold")]
    holders: Vec<PublicKey>,
    /// How many of them it takes to open a backup
    #[arg(long, value_name = "M", requires = "holders", value_parser = value_parser!(u8).range(1..))]
    threshold: Option<u8>,
}

impl SetEscrow {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = Registry::connect(operator)?.status(operator)?;
        let policy = &status.view.policy;
        let present = policy.escrow(operator.trust())?;
        let Some(threshold) = self.threshold else {
            return Ok(show(&present));
        };
        let escrow = Escrow {
            number: present.number + 1,
            holders: Vec::from_iter(BTreeSet::from_iter(self.holders)),
            threshold,
            proposed: Some((status.view.era, Nonce::random(&mut rand::rng()))),
            last_recovery: status.view.last_recovery,
        };
        escrow.check().map_err(anyhow::Error::msg)?;
        let escrow = Endorsed::unsigned(escrow, policy.successions.clone());
        proposal::propose(operator, Change::Escrow(escrow), None)
    }
}

fn show(escrow: &Escrow) -> Report {
    let mut text = format!("Any {} of these can open a backup:\n", escrow.threshold);
    text.extend(escrow.holders.iter().map(|key| format!("  {key}\n")));
    let json = json!({"holders": escrow.holders, "threshold": escrow.threshold});
    Report::new(text, json)
}
