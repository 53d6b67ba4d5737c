//! When the simulated admins may answer a refused `node remove` with `--accept-loss`.
//!
//! The oracle then excuses what those nodes had, so a needless demand for that flag would hide a loss.

use kedge_core::{
    ids::NodeId,
    view::{SlotState, View},
};

use crate::{oracle::require, violation::Checked};

const TOO_FEW: &str = "that would leave ";
const LOWERED: &str = "have not yet saved the lower minimum";

/// Whether the refusal asks for the flag. Fails if the manual's rule for the minimum gives it no cause.
///
/// `views` are from when the order was made and when it was refused, since members come and go meanwhile.
pub(crate) fn needs_the_flag<'a>(
    why: &str,
    nodes: &[NodeId],
    views: impl IntoIterator<Item = &'a View>,
) -> Checked<bool> {
    if !why.contains("--accept-loss") {
        return Ok(false);
    }
    let is_the_cause = |view: &View| {
        let members = (view.slots.values()).filter(|it| it.state == SlotState::Member);
        let staying = members.filter(|it| !it.is_removed() && !nodes.contains(&it.node));
        let minimum = match why.contains(LOWERED) {
            true => named_minimum(why).filter(|it| *it > view.policy.min_nodes.into()),
            false => Some(view.policy.min_nodes.into()),
        };
        minimum.is_some_and(|it| staying.count() / 2 < it / 2)
    };
    require!(
        Progress,
        why.starts_with(TOO_FEW) && views.into_iter().any(is_the_cause),
        "a removal needlessly asks for --accept-loss: {why}"
    );
    Ok(true)
}

/// No view shows a former minimum that still counts.
fn named_minimum(why: &str) -> Option<usize> {
    let (number, _) = why.split_once(" of at least ")?.1.split_once(' ')?;
    number.parse().ok()
}

#[test]
fn only_a_removal_that_shrinks_the_majority_may_ask_for_the_flag() {
    let world = crate::dropping::without_an_issuer(3).unwrap();
    let leader = world.processes[world.leader().unwrap()].registry().unwrap();
    let nodes = Vec::from_iter(world.nodes().map(|it| world.machines[it].node));
    let asks = |why, count| needs_the_flag(why, &nodes[..count], [&**leader.view()]).ok();
    let why = "that would leave 1 of at least 3 members, or agree to that with --accept-loss";
    assert_eq!([asks(why, 1), asks(why, 2)], [None, Some(true)]);
    assert_eq!(asks("it is silent, so add --accept-loss", 2), None);
    assert_eq!(asks("it has no slot", 2), Some(false));
}
