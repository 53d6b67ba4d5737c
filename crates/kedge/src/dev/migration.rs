//! Gives the order to migrate a development cluster that a release before 0.6.0 made.

use kedge_core::format::Format;
use kedge_registry::admin::Status;

use crate::operator::{Operator, format};

#[derive(Default)]
pub struct Migration {
    has_run: bool,
}

impl Migration {
    /// A cluster at format 6 is not raised, so that 0.6.0 can still run it.
    pub fn is_due(&self, status: &Status) -> bool {
        !self.has_run && status.view.format < Format::OLDEST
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
