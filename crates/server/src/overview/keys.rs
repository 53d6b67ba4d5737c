//! The named keys that are to be destroyed or are overdue, which only key nodes know of.

use kedge_core::status::{DoomedKeys, Report};
use kedge_registry::admin::Status;

use super::finding::{Finding, Health, count, finding};

pub fn count_doomed(status: &Status) -> u64 {
    doomed(status).map_or(0, |it| it.keys)
}

/// For an admin's eyes, since it names apps.
pub fn of_doomed(status: &Status) -> Option<Finding> {
    let DoomedKeys { keys, first } = doomed(status)?;
    let apps = status.view.policy.apps.iter().filter_map(|(name, app)| {
        let (_, keys) = first.iter().find(|(id, _)| *id == app.id)?;
        Some(format!("{keys} of app {name}"))
    });
    let rest = keys.saturating_sub(first.iter().map(|(_, keys)| keys).sum());
    let rest = (rest > 0).then(|| format!("{rest} of other apps"));
    Some(finding(
        Health::Safe,
        format!(
            "the destruction of {} is announced: {}",
            count(*keys as usize, "named key"),
            Vec::from_iter(apps.chain(rest)).join(", ")
        ),
        "with a profile of that app, `kedge keys list --to-be-destroyed` names them, and `kedge keys destroy NAME --cancel` saves one",
    ))
}

pub fn count_overdue_apps(status: &Status) -> usize {
    newest(status).map_or(0, |it| it.overdue.len())
}

/// Likewise for an admin's eyes.
pub fn of_overdue(status: &Status) -> Option<Finding> {
    let overdue = Some(&newest(status)?.overdue).filter(|it| !it.is_empty())?;
    let apps = (status.view.policy.apps.iter()).filter(|(_, app)| overdue.contains(&app.id));
    let apps = Vec::from_iter(apps.map(|(name, _)| format!("app {name}")));
    Some(finding(
        Health::Safe,
        format!("a named key's rotation is overdue in {}", apps.join(", ")),
        "if that lasts, raise the app's quota; or if the key has 1,000 versions, retire the oldest, and have the app write once its least wait has passed",
    ))
}

fn doomed(status: &Status) -> Option<&DoomedKeys> {
    newest(status)?.doomed_keys.as_deref()
}

/// Of the node with the newest data.
fn newest(status: &Status) -> Option<&Report> {
    let reports = status.nodes.iter().filter(|it| it.live);
    let reports = reports.filter_map(|it| it.report.as_ref());
    reports.max_by_key(|it| it.height)
}
