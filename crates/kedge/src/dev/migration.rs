//! Gives the order to migrate a development cluster that a release before 0.4.0 made.

use kedge_core::format::Format;
use kedge_legacy::is_held;
use kedge_registry::admin::Status;
use kedge_server::replica::MigrationOrder;

use super::setup::Layout;
use crate::operator::{Operator, format};

pub struct Migration {
    /// By an earlier run, which may have been stopped half way.
    was_begun: bool,
    has_run: bool,
}

impl Migration {
    pub fn of(layout: &Layout, operator: &Operator) -> Self {
        let mut folders = layout.servers.iter().map(|it| &it.folder);
        Self {
            was_begun: folders.any(|it| MigrationOrder::path(it, operator.trust()).exists()),
            has_run: false,
        }
    }

    /// A cluster of 0.4.0 is not raised, so that 0.4.0 can still run it.
    pub fn is_due(&self, status: &Status) -> bool {
        !self.has_run && (is_held(status) || (self.was_begun && status.view.format < Format::V5))
    }

    pub fn run(&mut self, operator: &mut Operator) {
        self.has_run = true;
        eprintln!("kedge: an earlier release made this cluster, so its data is migrated first.");
        let (dead, cut_off) = Default::default();
        match (format::Command::Raise { dead, cut_off }).run(operator) {
            Ok(report) => eprintln!("{}", report.text),
            // It may serve all the same, as when a node that was added by hand is not running.
            Err(error) => eprintln!("kedge: {error:#}"),
        }
    }
}
