//! `kedge recover`: rebuilds the registry. It accepts only the risks that its flags name.

use std::{
    io::{IsTerminal, stderr, stdin},
    time::{SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use kedge_core::{format::Format, trust::Endorsed, wire};
use kedge_registry::admin::{self, Action, Loss, Order};
use kedge_server::overview::{Overview, findings::Health};
use serde_json::json;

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
    /// Go on without silent key nodes. A loss that is certain is shown first, and needs its own signatures
    #[arg(long)]
    accept_loss: bool,
    /// Agree to exactly the loss that `--accept-loss` has shown, by the name that it printed
    #[arg(long, value_name = "LOSS", requires = "accept_loss", value_parser = named_loss)]
    lose: Option<Loss>,
}

impl Recover {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let status = unsafe_status(operator)?;
        operator.learn_view(&status.view)?;
        if status.view.secret.is_anchored() {
            operator
                .check_genesis(&status.view)
                .context("see \"Two master secrets\" in docs/recovery.md")?;
        }
        let known = operator.memory()?.memo().map(|it| it.secret);
        let recover = admin::Recover {
            challenge: status.challenge,
            clock_ms: clock_ms()?,
            dead: self.dead,
            accept_empty: self.accept_empty,
            accept_loss: self.accept_loss,
            secret: known.filter(|_| status.view.format >= Format::V2),
            told: self.lose,
        };
        propose(operator, recover, &status)
    }
}

/// Carries out a signed recovery. One that finds a loss stops short of it, and a second names it.
pub(super) fn submit(
    operator: &mut Operator,
    order: &Endorsed<Order>,
    recover: &admin::Recover,
) -> Result<Report> {
    let registry = Registry::connect(operator)?;
    let epoch = match registry
        .carry_out(order)
        .map_err(anyhow::Error::downcast::<Loss>)
    {
        Ok(epoch) => epoch,
        Err(Ok(loss)) => return agree(operator, &registry, recover, loss),
        Err(Err(error)) => return Err(error),
    };
    let status = registry.status(operator)?;
    operator.check_genesis(&status.view)?;
    ensure!(
        status.view.secret.is_anchored(),
        "the registry runs again, but no key node has shown it a master secret; if the cluster ever \
         served, start the key nodes that have their disks, and run `kedge recover` again"
    );
    let action = &order.statement.action;
    let height = status.stamp.head.height;
    let text = format!(
        "Done: {action}\nThe log is at block {height}. `kedge status` says whether the cluster serves; \
         if most key nodes are gone for good, it needs `kedge node remove` first."
    );
    let json = json!({"done": action.to_string(), "epoch": epoch, "lost": recover.told});
    Ok(Report::new(text, json))
}

fn agree(
    operator: &mut Operator,
    registry: &Registry,
    earlier: &admin::Recover,
    loss: Loss,
) -> Result<Report> {
    eprintln!(
        "kedge: going on loses {loss}. A key node that has any of that keeps it in its set-aside folder."
    );
    let mut typed = String::new();
    if stdin().is_terminal() && stderr().is_terminal() {
        eprint!(
            "To agree, type `lose it`. Otherwise the recovery waits for a node with a current disk: "
        );
        stdin().read_line(&mut typed)?;
    }
    // † Only an admin who has seen this loss can agree to it.
    ensure!(
        typed.trim() == "lose it",
        "nothing is lost yet, and the recovery waits for a node with a current disk; to agree to this loss, run `{}`",
        agreeing_command(earlier, &loss)
    );
    let status = registry.any_status()?;
    let recover = admin::Recover {
        challenge: status.challenge,
        clock_ms: clock_ms()?,
        told: Some(loss),
        ..earlier.clone()
    };
    propose(operator, recover, &status)
}

fn agreeing_command(earlier: &admin::Recover, loss: &Loss) -> String {
    let dead = String::from_iter(earlier.dead.iter().map(|slot| format!(" --dead {slot}")));
    let empty = if earlier.accept_empty {
        " --accept-empty"
    } else {
        ""
    };
    let name = hex::encode(wire::encode(loss));
    format!("kedge recover{dead}{empty} --accept-loss --lose {name}")
}

fn named_loss(name: &str) -> Result<Loss, &'static str> {
    let bytes = hex::decode(name.trim()).ok();
    (bytes.and_then(|bytes| wire::decode(&bytes).ok())).ok_or(
        "that names no loss; run `kedge recover --accept-loss`, and copy the name that it prints",
    )
}

fn propose(
    operator: &mut Operator,
    recover: admin::Recover,
    status: &admin::Status,
) -> Result<Report> {
    let mut order = proposal::draft(Action::Recover(recover), status);
    // A registry that was rolled back may know older admins than the profile does.
    order.successions = operator.successions()?;
    proposal::propose(operator, Change::Order(order), None)
}

fn clock_ms() -> Result<u64> {
    let since = SystemTime::now().duration_since(UNIX_EPOCH)?;
    Ok(since.as_millis().try_into()?)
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
