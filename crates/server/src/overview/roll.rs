//! The members that a restarted cluster waits for.

use kedge_core::view::SlotState;
use kedge_registry::admin::Status;

use super::finding::{Finding, Health, finding, some_of};

pub(super) fn of_awaited(status: &Status) -> Option<Finding> {
    let (step, awaited) = (status.roll_call()?, status.awaited());
    let problem = format!(
        "the cluster has restarted, and waits for {}, which may be the only one to remember the last writes",
        some_of(&awaited)
    );
    // The registry removes no last member.
    let would_one_stay = (status.view.slots.values()).any(|it| {
        let may_stay = it.state == SlotState::Member && !it.leaving && !status.view.is_banned(it);
        may_stay && !awaited.contains(&it.node)
    });
    would_one_stay.then(|| finding(Health::Down, problem, step))
}

/// Only a note.
pub(super) fn of_excuse(status: &Status) -> Option<Finding> {
    status.view.policy.excuses_absent.then(|| {
        finding(
            Health::Safe,
            "a restart does not wait for members that are off, so old disks under the rest would go unnoticed",
            "to end that, run `kedge node excuse --cancel`",
        )
    })
}
