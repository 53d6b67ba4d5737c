//! `kedge format`: the last step of an upgrade.

use anyhow::Result;
use clap::Subcommand;
use kedge_core::{
    format::Format,
    trust::Endorsed,
    view::{self, View},
};
use kedge_registry::admin::Action;

use super::{
    Operator, Registry, migration,
    old_clients::{self, CutOff},
    proposal::{self, Change},
};
use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Turn on this release's format, once every server runs it. Older releases can't run after that
    Raise {
        // Migrates without one replica. Off, since that replica's log may be the newest, or it may still run the old
        // release. Use it when the machine is destroyed. See journal/migrating-old-clusters.md.
        /// In a migration from before format 6: a registry slot that is gone for good
        #[arg(long, value_name = "SLOT")]
        dead: Vec<u8>,
        #[command(flatten)]
        cut_off: CutOff,
    },
    /// List the apps that have agents or libraries from before 0.6.0, which the raise would stop
    Clients,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        let Self::Raise { dead, cut_off } = self else {
            return old_clients::list(operator);
        };
        let status = match migration::held_status(operator, &dead)? {
            Some(status) => status,
            None => Registry::connect(operator)?.status(operator)?,
        };
        let action = Action::RaiseFormat(Format::NEWEST);
        operator.check_genesis(&status.view)?;
        let (order, policy) = (proposal::draft(action, &status), &status.view.policy);
        let change = match operator.trust().revives_papers(&policy.successions) {
            true => {
                let mut raised = View::clone(&status.view);
                raised.apply(view::Change::Format(Format::NEWEST));
                let admins =
                    raised.next_admins(policy.admins.keys.clone(), policy.admins.threshold);
                Change::Raise(
                    order,
                    Endorsed::unsigned(admins, policy.successions.clone()),
                )
            }
            false => Change::Order(order),
        };
        proposal::propose_raise(operator, change, cut_off)
    }
}
