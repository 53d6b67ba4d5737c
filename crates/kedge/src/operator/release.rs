//! `kedge release`: which executables may run.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::{Args, Subcommand};
use kedge_core::{
    attest::Release,
    error::{Code, Error},
    format::Format,
    ids::Hash,
    trust::Endorsed,
};
use kedge_registry::admin::{Action, Revocation};
use kedge_server::{files, overview::Overview};
use serde_json::json;

use super::{
    Operator, Registry,
    proposal::{self, Change},
};
use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Print an executable's measurement
    Measure {
        /// By default, this one
        executable: Option<PathBuf>,
    },
    /// Endorse an executable, in a file that each machine needs in its releases folder
    Allow {
        /// An executable or its measurement
        release: PathBuf,
        // Works with no registry. Off, since the registry then does not list the release. Use it when the registry is
        // stopped. See journal/switches-that-stay-off.md.
        /// Don't tell the registry, as when it is stopped
        #[arg(long)]
        offline: bool,
    },
    /// Let a release restart on the machines in the cluster, but add no new ones
    Deprecate(Named),
    /// Stop every key node that runs a release, and each such replica once most run another
    Revoke(Named),
    /// Undo a revocation, which leaves the release allowed. Its nodes then need a restart
    Restore(Named),
}

#[derive(Args)]
pub struct Named {
    /// An executable or its measurement
    release: PathBuf,
    // Bans ahead of time. Off, since a mistyped measurement would say Done and ban nothing. Use it for a release that
    // the registry does not list. See journal/trying-it-as-a-new-user.md.
    /// Take a measurement that the registry does not list
    #[arg(long)]
    unlisted: bool,
}

impl Command {
    pub fn run(self, operator: impl Fn() -> Result<Operator>) -> Result<Report> {
        match self {
            Self::Measure { executable } => {
                let hash = executable.map_or_else(files::measure_self, |it| files::measure(&it))?;
                Ok(Report::new(hash.to_string(), json!({"measurement": hash})))
            }
            Self::Allow { release, offline } => {
                allow(&mut operator()?, measured(&release)?, offline)
            }
            Self::Deprecate(named) => named.order(&mut operator()?, Action::DeprecateRelease),
            Self::Restore(named) => named.order(&mut operator()?, |release| {
                Action::Restore(Revocation::Release(release))
            }),
            Self::Revoke(named) => named.order(&mut operator()?, |release| {
                Action::Revoke(Revocation::Release(release))
            }),
        }
    }
}

impl Named {
    /// A mistyped measurement must fail, or an operator would believe that a release was stopped.
    fn order(self, operator: &mut Operator, action: fn(Hash) -> Action) -> Result<Report> {
        let status = Registry::connect(operator)?.status(operator)?;
        if let Some(hash) = measurement(&self.release)
            && !self.unlisted
            && !Overview::of(&status).releases.contains_key(&hash)
        {
            let why = format!(
                "`kedge status` lists no release {hash}; if the measurement is right, add --unlisted"
            );
            return Err(Error::new(Code::NotFound, why).into());
        }
        let order = proposal::draft(action(measured(&self.release)?), &status);
        proposal::propose(operator, Change::Order(order), None)
    }
}

pub fn allow(operator: &mut Operator, measurement: Hash, offline: bool) -> Result<Report> {
    let (mut order, mut release) = (None, Release::of(measurement));
    if !offline {
        let status = Registry::connect(operator)?.status_at_any_format(operator);
        let status = status.map_err(|it| it.context("if the cluster is stopped, add --offline"))?;
        // A cluster that must be migrated takes no order from this release. The signed file is enough for that.
        if status.view.format >= Format::OLDEST {
            order = Some(proposal::draft(Action::AllowRelease(measurement), &status));
            release.awaits_order = true;
        }
    }
    let release = Endorsed::unsigned(release, operator.present_successions()?);
    proposal::propose(operator, Change::Release(release, order), None)
}

fn measured(release: &Path) -> Result<Hash> {
    measurement(release).map_or_else(|| files::measure(release), Ok)
}

fn measurement(given: &Path) -> Option<Hash> {
    given.to_str()?.parse().ok()
}
