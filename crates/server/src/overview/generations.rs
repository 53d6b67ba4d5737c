//! Whether the newest generation's keys can be given.

use kedge_registry::admin::Status;

use super::finding::{Finding, Health, finding};

pub fn findings(status: &Status) -> Option<Finding> {
    let live = status.nodes.iter().filter(|node| node.live);
    let serving = live.filter_map(|node| node.report.as_ref().filter(|it| it.refusal.is_none()));
    let lacking = serving.filter(|it| it.lacks_newest).count();
    (2 * lacking > status.margin.members as usize).then(|| {
        let newest = status.view.policy.generations.newest();
        finding(
            Health::Degraded,
            format!("most key nodes have no seed for generation {newest}, so its keys and `newest` are refused"),
            "if a recovery has given it up, run `kedge secret rotate`",
        )
    })
}
