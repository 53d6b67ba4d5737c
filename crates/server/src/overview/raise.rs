//! What a cluster lacks until `kedge format raise`.

use kedge_core::format::Format;
use kedge_registry::{
    admin::Status,
    held::{HELD, is_held},
};

use super::finding::{Finding, Health, finding};

/// A held replica hears no key node, so this is all that its status shows.
pub fn of_held(status: &Status) -> Option<Finding> {
    let remedy = "run that once every server has this release, or start the earlier release again";
    is_held(status).then(|| finding(Health::Down, HELD, remedy))
}

/// Only a note: an upgrade waits for a safe cluster after each server, before the raise.
pub fn findings(format: Format) -> Option<Finding> {
    let remedy = match format < Format::OLDEST {
        true => {
            "allow this release, stop every server, start each with it, and run `kedge format raise`"
        }
        false => "once every server is upgraded for good, run `kedge format raise`",
    };
    let problem = "until the format is raised, the cluster lacks the protections that docs/reference/formats.md lists";
    (format < Format::NEWEST).then(|| finding(Health::Safe, problem, remedy))
}
