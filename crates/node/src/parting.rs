//! Where a node's chain parts from the history that a recovery kept.

use kedge_core::{
    log::{ERA_SHIFT, Header},
    view::View,
};
use kedge_store::Store;

/// The version up to which the store's writes are in the view's history, unless all of them are.
pub(crate) fn shared_version(store: &Store, view: &View) -> Option<u64> {
    let is_kept = |it: &Header| view.branches.has_block(it) && !view.has_given_up_block(it);
    let applied = Some(store.applied()).filter(|it| !is_kept(it))?;
    let header_at = |height| Some(store.applied_block(height)?.header().clone());
    let (mut kept, mut left) = (0, applied.height);
    while kept + 1 < left {
        let middle = kept.midpoint(left);
        match header_at(middle).is_none_or(|it| is_kept(&it)) {
            true => kept = middle,
            false => left = middle,
        }
    }
    let shared = header_at(kept).map_or_else(|| as_noted_in(view, applied), |it| it.version);
    Some(shared).filter(|it| *it < applied.version)
}

/// For a store that no longer has the block at which they part. It errs low, which only gives up more.
fn as_noted_in(view: &View, applied: &Header) -> u64 {
    let branches = view.branches.0.iter();
    let is_listed = view.branches.end_of(applied.floor).is_some();
    let next = (branches.clone()).find(|it| is_listed && it.epoch > applied.floor);
    let recoveries = branches.filter(|it| u64::from(it.era) > applied.version >> ERA_SHIFT);
    let by_recoveries = recoveries
        .filter(|it| it.is_recovery())
        .map(|it| match next {
            Some(_) => it.version.least(),
            None => it.weighed.sure_version,
        });
    let by_next = next.map(|it| it.version.least());
    by_recoveries.chain(by_next).min().unwrap_or(0)
}
