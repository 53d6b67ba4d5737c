//! `kedge backup`: `take` makes a file, `escrow` says who can open it, and `open` checks or opens it.

pub mod escrow;
pub mod open;
mod take;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use kedge_backup::Label;
use kedge_client::Profile;
use serde_json::{Value, json};

use super::Operator;
use crate::report::timestamp;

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
        let operator = || Operator::new(crate::required(profile()?)?);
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

pub fn describe(label: &Label) -> (String, Value) {
    let Label {
        id,
        cluster,
        secret,
        height,
        version,
        base,
        escrow,
        ..
    } = label;
    let time = timestamp(label.time_ms);
    let kind = base.map_or("Full backup".into(), |base| {
        format!("Increment after {base:.8}, backup")
    });
    let text = format!(
        "{kind} {id:.8} of cluster {cluster:.16} at {time}: block {height}, version {version}, \
         master secret {secret:.16}. It opens with {} of {} escrow holders.",
        escrow.threshold,
        escrow.holders.len()
    );
    let json = json!({
        "id": id, "after": base, "cluster": cluster, "secret_hash": secret, "time": time,
        "height": height, "version": version, "threshold": escrow.threshold, "holders": escrow.holders,
    });
    (text, json)
}
