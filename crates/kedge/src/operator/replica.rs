//! `kedge registry`: gives a registry slot to a new machine.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Subcommand;
use kedge_core::{
    attest::{PlatformCertificate, PlatformCredential, Role},
    ids::{NodeId, PublicKey},
    trust::Endorsed,
};
use kedge_registry::admin::{Action, ReplicaStatus};
use kedge_server::files::{self, SealedRoot, Stored};
use serde_json::json;

use super::{
    Operator, RELEASES, Registry, key, machine,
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
        /// The new folder to make, or one that an interrupted run has left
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
        if let Some(certificate) = unfinished(&out, slot, key)? {
            return finish(operator, &certificate, (&region, &address), &out);
        }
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

/// The certificate in a folder that was made for this slot and key, and has no root yet.
fn unfinished(out: &Path, slot: u8, key: Option<PublicKey>) -> Result<Option<PlatformCertificate>> {
    let file = match &key {
        Some(key) => files::certificate_path(&out.join(RELEASES), key),
        None => out.join(machine::CREDENTIAL),
    };
    if !file.exists() || out.join(machine::SEALED_ROOT).exists() {
        return Ok(None);
    }
    let certificate = match key {
        Some(_) => PlatformCertificate::read(&file)?,
        None => PlatformCredential::read(&file)?.certificate,
    };
    Ok(Some(certificate).filter(|it| it.unverified().role == Role::Replica { slot }))
}

/// It needs no quorum, since that may take this very replica.
fn finish(
    operator: &Operator,
    certificate: &PlatformCertificate,
    (region, address): (&str, &str),
    out: &Path,
) -> Result<Report> {
    let platform = match certificate {
        PlatformCertificate::ByAdmins(it) if it.statement.region == region => it,
        _ => bail!(
            "{} is of another replacement: check --region",
            out.display()
        ),
    };
    let root = Registry::connect(operator)?.root_for(platform).context(
        "that folder can't be finished; if `kedge status` shows that the slot has kept its \
         old machine, run this with another --out",
    )?;
    SealedRoot(root).write(&out.join(machine::SEALED_ROOT))?;
    let config = out.join(machine::CONFIG);
    let text = format!(
        "Finished the folder of an earlier run. Move it to {address}, and start it there:\n  \
         kedge serve registry {}",
        quoted(&config)
    );
    let (id, config) = (
        NodeId::of_platform(&platform.statement.key),
        std::path::absolute(config)?,
    );
    let json = json!({"id": id, "config": config.to_string_lossy(), "changed": false});
    Ok(Report::new(text, json))
}
