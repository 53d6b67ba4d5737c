//! `kedge recover`: rebuilds the registry. It accepts only the risks that its flags name.

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_core::{ids::NodeId, wire};
use kedge_registry::admin::{self, Loss};
use kedge_server::overview::{Health, Overview};

use super::{Operator, Registry, proposal::submit::propose_recovery};
use crate::report::Report;

#[derive(Args)]
pub struct Recover {
    // Brings service back without a replica. Off, since that replica's disk may be the newest, or it may still run. Use
    // it when the machine is destroyed. See journal/recover.md.
    /// Answer for a registry slot whose machine is gone for good; repeat for several
    #[arg(long, value_name = "SLOT")]
    dead: Vec<u8>,
    // Rebuilds the registry from the key nodes. Off, since a disk that is only unmounted has orders that they may lack.
    // Use it when the registry's disks are lost. See journal/recover.md.
    /// Go on although the registry's disks are empty
    #[arg(long)]
    accept_empty: bool,
    // Brings service back without a majority. Off, since the silent nodes may have acknowledged writes. Use it when
    // their disks are lost for good. See journal/recover.md.
    /// Go on without silent key nodes. A loss that is certain is shown first, and needs its own signatures
    #[arg(long)]
    accept_loss: bool,
    // Ends a recovery among histories that each have writes or orders of their own. Off, since it gives up all the
    // others'. Use it when `kedge status` asks for it, or to go back to a history. See journal/foundings.md.
    /// Keep the history that this key node has, and give up any other. Takes its whole id, as `kedge status` shows it
    #[arg(long, value_name = "NODE", requires = "accept_loss")]
    keep: Option<NodeId>,
    /// Agree to exactly the loss that `--accept-loss` has shown, by the name that it printed
    #[arg(long, value_name = "LOSS", requires = "accept_loss", value_parser = named_loss)]
    lose: Option<Loss>,
}

impl Recover {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = unsafe_status(operator, self.keep.is_some())?;
        operator.learn(&status)?;
        if status.view.secret.is_anchored() {
            operator
                .check_genesis(&status.view)
                .context("see \"Two master secrets\" in docs/operate/recovery.md")?;
        }
        let known = operator.memory()?.memo().map(|it| it.secret);
        let recover = admin::Recover {
            dead: self.dead,
            accept_empty: self.accept_empty,
            accept_loss: self.accept_loss,
            secret: known,
            told: self.lose,
            keep: self.keep,
            ..Default::default()
        };
        propose_recovery(operator, recover, &status)
    }
}

fn named_loss(name: &str) -> Result<Loss, &'static str> {
    let bytes = hex::decode(name.trim()).ok();
    (bytes.and_then(|bytes| wire::decode(&bytes).ok())).ok_or(
        "that names no loss; run `kedge recover --accept-loss`, and copy the name that it prints",
    )
}

/// A verdict of "safe" can rest on reports from just before a failure, so only new anchors bear it out.
fn unsafe_status(operator: &Operator, goes_back: bool) -> Result<admin::Status> {
    let registry = Registry::connect(operator)?;
    let mut status = registry.any_status()?;
    // A cluster that has forgotten this admin, or is to go back to a stranger's history, seems safe too.
    let is_heir = !(status.view.policy.admins.keys).contains(&operator.key()?.signer().public());
    if is_heir || goes_back {
        return Ok(status);
    }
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
