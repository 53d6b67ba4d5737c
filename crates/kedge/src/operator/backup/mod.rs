//! `kedge backup`: `take` makes a file, `escrow` says who can open it, and `open` checks or opens it.

pub mod escrow;
pub mod open;
mod take;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use kedge_client::Profile;

use super::Operator;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Backup {
    /// The new file to make
    #[arg(long, required = true, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Hold only what has changed since this backup
    #[arg(long, value_name = "FILE")]
    after: Option<PathBuf>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Check a backup's files, without a cluster. With enough shares, open every record too
    Verify(open::Files),
    /// As an escrow holder, make your share of these files, for whoever restores from them
    Share(open::MakeShare),
    /// Show or set who can open later backups
    Escrow(escrow::SetEscrow),
}

impl Backup {
    pub fn run(self, profile: impl Fn() -> Result<Option<Profile>>) -> Result<super::Report> {
        let operator = || Operator::new(crate::exit::required(profile()?)?);
        match self.command {
            Some(Command::Verify(files)) => files.verify(profile()?),
            Some(Command::Share(share)) => share.run(operator),
            Some(Command::Escrow(escrow)) => escrow.run(&mut operator()?),
            None => {
                let out = self.out.expect("clap requires it");
                take::take(&operator()?, &out, self.after.as_deref())
            }
        }
    }
}
