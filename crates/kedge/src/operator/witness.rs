//! `kedge witness`: the servers outside the cluster that notice a rollback of every disk.

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use clap::Subcommand;
use kedge_core::witnesses::{self, Witness};
use kedge_registry::admin::Action;
use kedge_server::config::host_of;
use serde_json::json;

use super::{
    Operator, Registry,
    machine::{self, Address},
    proposal::{self, Change},
};
use crate::report::{Report, quoted};

#[derive(Subcommand)]
pub enum Command {
    /// Make a witness's folder. It has no secret, and takes no other admin
    New {
        /// Where the replicas reach it. Metrics use the next port
        #[arg(long, value_name = "HOST:PORT")]
        address: Address,
        /// The folder to make
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
    /// Name the three witnesses, at first or to replace or move any. All three must run
    Set {
        /// Each one's id is in the file `id` in its data folder
        #[arg(value_name = "ID@HOST:PORT", required = true, num_args = witnesses::COUNT, value_parser = parse)]
        witnesses: Vec<Witness>,
    },
    /// Go on without witnesses
    Remove {
        // Ends the wait for witnesses that are gone. Off, since hosts could hide them to have a rollback accepted. Use
        // it when you know that two are destroyed. See journal/an-outside-witness.md.
        /// If two are lost for good: agree that a rollback which only they could show goes unnoticed
        #[arg(long)]
        accept_loss: bool,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let action = match self {
            Self::New { address, out } => return make_folder(operator, &address, &out),
            Self::Set { witnesses } => {
                witnesses::check(&witnesses).map_err(|why| anyhow!(why))?;
                Action::SetWitnesses(witnesses)
            }
            Self::Remove { accept_loss: false } => Action::SetWitnesses(Vec::new()),
            Self::Remove { accept_loss: true } => Action::AbandonWitnesses,
        };
        let status = Registry::connect(operator)?.status(operator)?;
        proposal::propose(
            operator,
            Change::Order(proposal::draft(action, &status)),
            None,
        )
    }
}

fn parse(text: &str) -> Result<Witness> {
    let witness: Witness = text.parse().map_err(anyhow::Error::msg)?;
    host_of(&witness.address)?;
    Ok(witness)
}

pub fn make_folder(operator: &Operator, address: &Address, out: &Path) -> Result<Report> {
    let fill = |folder: &Path| machine::write_witness(folder, operator, address);
    let config = machine::create_folder(out, fill)?.join(machine::CONFIG);
    let text = format!(
        "Made a witness's folder. Move it to {address}, where no snapshot of the cluster reaches, and start it there:\n  \
         kedge serve witness {}\n\
         It then writes its id to data/id. Once three run, give their ids to `kedge witness set`.",
        quoted(out.join(machine::CONFIG)),
    );
    Ok(Report::new(
        text,
        json!({"config": config.to_string_lossy()}),
    ))
}
