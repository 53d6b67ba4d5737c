//! `kedge format`: the last step of an upgrade.

use anyhow::Result;
use clap::Subcommand;
use kedge_core::format::Format;
use kedge_registry::admin::Action;

use super::{Operator, proposal};
use crate::report::Report;

#[derive(Subcommand)]
pub enum Command {
    /// Turn on this release's format, once every server runs it. Older releases can't run after that
    Raise,
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        proposal::order(operator, Action::RaiseFormat(Format::NEWEST))
    }
}
