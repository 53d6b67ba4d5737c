//! `kedge recover`: rebuilds the registry. It accepts only the risks that its flags name.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::Args;
use kedge_registry::admin::{self, Action};
use kedge_server::overview::{Overview, findings::Health};

use super::{
    Operator, Registry,
    proposal::{self, Change},
};
use crate::report::Report;

#[derive(Args)]
pub struct Recover {
    /// Answer for a registry slot whose machine is gone for good; repeat for several
    #[arg(long, value_name = "SLOT")]
    dead: Vec<u8>,
    /// Go on although the registry's disks are empty
    #[arg(long)]
    accept_empty: bool,
    /// Go on although acknowledged writes may be lost for good
    #[arg(long)]
    accept_loss: bool,
}

impl Recover {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = unsafe_status(operator)?;
        operator.learn(&status.view.policy.successions)?;
        let recover = admin::Recover {
            challenge: status.challenge,
            clock_ms: SystemTime::now()
                .duration_since(UNIX_EPOCH)?
                .as_millis()
                .try_into()?,
            dead: self.dead,
            accept_empty: self.accept_empty,
            accept_loss: self.accept_loss,
        };
        let mut order = proposal::draft(Action::Recover(recover), &status);
        // A registry that was rolled back may know older admins than the profile does.
        order.successions = operator.successions()?;
        proposal::propose(operator, Change::Order(order), None)
    }
}

/// A verdict of "safe" can rest on reports from just before a failure, so only new anchors bear it out.
fn unsafe_status(operator: &Operator) -> Result<admin::Status> {
    let registry = Registry::connect(operator)?;
    let mut status = registry.any_status()?;
    let proof = status.stamp.head.height + 3;
    while Overview::of(&status).health == Health::Safe {
        ensure!(
            status.stamp.head.height < proof,
            "this cluster is safe, so there is nothing to recover; check the profile"
        );
        std::thread::sleep(std::time::Duration::from_millis(100));
        status = registry.any_status()?;
    }
    Ok(status)
}
