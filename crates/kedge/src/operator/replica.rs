//! `kedge registry`: gives a registry slot to a new machine.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use kedge_core::{
    attest::Role,
    ids::{NodeId, PublicKey},
    trust::Endorsed,
};
use kedge_registry::admin::{Action, ReplicaStatus};

use super::{
    Operator, Registry, key, machine,
    proposal::{self, Change},
};
use crate::report::Report;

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
        let (seed, statement) = machine::new_platform(&region, Role::Replica { slot }, key);
        let platform = NodeId::of_platform(&statement.key);
        // Its key may have the slot from a run that was cut short, before its folder could start.
        let is_in_use = |it: &ReplicaStatus| {
            !it.processes.is_empty() || operator.trust().replicas.contains(&platform)
        };
        let present = status.replicas.get(usize::from(slot));
        ensure!(
            !present.is_some_and(|it| it.platform == platform && is_in_use(it)),
            "that is the slot's present key, so this would shut nobody out: \
             run `kedge key new` with a new path on the new machine, and give that key"
        );
        let order = proposal::draft(Action::ReplaceReplica { slot, platform }, &status);
        let platform = Endorsed::unsigned(statement, order.successions.clone());
        let change = match seed {
            Some(seed) => Change::Replica(seed, platform, address, order),
            None => Change::OwnReplica(platform, address, order),
        };
        proposal::propose(operator, change, Some(&out))
    }
}
