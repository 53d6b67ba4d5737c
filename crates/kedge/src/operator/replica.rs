//! `kedge registry`: gives a registry slot to a new machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kedge_core::{
    attest::{Platform, Role},
    crypto::SecretKey,
    format::Format,
    ids::{NodeId, PublicKey},
    trust::Endorsed,
};
use kedge_registry::admin::{Action, Order};
use kedge_server::files::SealedRoot;
use serde_json::json;

use super::{
    Operator, Registry, key,
    machine::{self, Custodian, Papers},
    profile::seal_root,
    proposal::{self, Change},
};
use crate::report::{Report, quoted};

#[derive(Subcommand)]
pub enum Command {
    /// Make the folder of a slot's new machine, which takes over its address, and shut out the old one
    Replace {
        /// As `kedge status` numbers them
        slot: u8,
        #[arg(long, value_parser = machine::parse_region)]
        region: String,
        /// The key that `kedge key new` made on that machine [default: make one, in the folder]
        #[arg(long, value_parser = key::parse_public)]
        key: Option<PublicKey>,
        /// The new folder to make
        #[arg(long, value_name = "FOLDER")]
        out: PathBuf,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let Self::Replace {
            slot,
            region,
            key,
            out,
        } = self;
        let address = operator.settings.registry.get(usize::from(slot)).cloned();
        let address = address.context("there is no such slot; `kedge status` lists them")?;
        let status = Registry::connect(operator)?.status(operator)?;
        ensure!(
            key.is_none() || status.view.format >= Format::V3,
            "--key needs format 3: upgrade every server, then run `kedge format raise`"
        );
        let (seed, statement) = machine::new_platform(&region, Role::Replica { slot }, key);
        let platform = NodeId::of_platform(&statement.key);
        let order = proposal::draft(Action::ReplaceReplica { slot, platform }, &status);
        let platform = Endorsed::unsigned(statement, order.successions.clone());
        let change = match seed {
            Some(seed) => Change::Replica(seed, platform, address, order),
            None => Change::OwnReplica(platform, address, order),
        };
        proposal::propose(operator, change, Some(&out))
    }
}

pub(super) fn finish(
    operator: &mut Operator,
    (seed, platform): (Option<&SecretKey>, &Endorsed<Platform>),
    address: &str,
    order: &Endorsed<Order>,
    out: &Path,
) -> Result<Report> {
    let root = match operator.registry_root()?.zip(seed) {
        Some((root, seed)) => seal_root(&root, seed)?,
        None => SealedRoot(Registry::connect(operator)?.root_for(platform)?),
    };
    // The folder comes first, so that no slot is pinned to a key that was never saved.
    let (papers, parsed) = (
        Papers::endorsed(Custodian::of(seed), platform.clone()),
        address.parse()?,
    );
    let fill = |folder: &Path| machine::write_replica(folder, operator, &papers, &root, &parsed);
    let config = machine::create_folder(out, fill)?.join(machine::CONFIG);
    proposal::submit(operator, order)?;
    let text = format!(
        "The slot's old machine is shut out. Move the folder to {address}, and start it there:\n  \
         kedge serve registry {}",
        quoted(out.join(machine::CONFIG))
    );
    let json = json!({"id": papers.node(), "config": config.to_string_lossy()});
    Ok(Report::new(text, json))
}
