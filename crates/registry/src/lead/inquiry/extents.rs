//! How far a recovery has heard of each branch. A node that later shows more stops the cluster.

use kedge_core::{
    branches::{Extent, LEAPS, Mark, TermEnd, are_near},
    view::View,
};

/// `heard` is what the recovery has weighed. `told` it knows only by hearsay, so that counts for the branches that
/// it leaves out, and not for those that lead to `view`. So do the ends of the branches before the `others`.
pub(super) fn extents<'a>(
    view: &View,
    heard: impl Iterator<Item = Mark>,
    told: impl Iterator<Item = Mark>,
    others: impl Iterator<Item = &'a View>,
) -> Vec<Extent> {
    let foreign = others.flat_map(|other| other.branches.0.iter().map(move |it| (other, it)));
    let foreign = Vec::from_iter(foreign.filter(|it| !view.branches.0.contains(it.1)));
    let ends = told.chain(foreign.iter().map(|(other, it)| other.place(it.after)));
    let ends = ends.map(|it| Extent::of(&it));
    let inherited = foreign.iter().flat_map(|it| &it.1.weighed.extents).copied();
    let left_out = ends
        .chain(inherited)
        .filter(|it| !view.has_been_on(it.epoch));

    let (views, blocks): (Vec<_>, Vec<_>) = heard.partition(Mark::is_of_view);
    let mut all = Vec::<Extent>::new();
    for new in views.iter().map(Extent::of).chain(left_out) {
        let extent = entry(&mut all, new);
        (extent.epoch, extent.height) =
            (extent.epoch.max(new.epoch), extent.height.max(new.height));
    }
    for block in blocks {
        // † A block's epoch tells of orders, but not what they were. Only a view does.
        let last = (view.branches.end_of(block.epoch))
            .or(view.has_been_on(block.epoch).then_some(view.epoch));
        let new = Extent {
            epoch: last.unwrap_or(block.epoch),
            ..Extent::of(&block)
        };
        let extent = entry(&mut all, new);
        extent.height = extent.height.max(new.height);
    }
    all
}

/// Witnesses know of each order that was done and each write that was acknowledged. So a member that has outlived the
/// others has nothing to tell by its later epochs of the view's branch, nor by the anchor of a block that is `kept`.
pub(super) fn cover_the_witnessed(all: &mut Vec<Extent>, view: &View, kept: TermEnd) {
    let extent = entry(all, Extent::of(&view.mark()));
    // It stays near enough to name that branch.
    extent.epoch = extent.epoch.max(view.epoch + LEAPS.start / 4);
    if are_near(kept.term, view.branches.last().map_or(0, |it| it.term)) {
        extent.height = extent.height.max(kept.height);
    }
}

fn entry(all: &mut Vec<Extent>, new: Extent) -> &mut Extent {
    let known = all.iter().position(|it| it.is_on_branch_of(&new));
    all.extend(known.is_none().then_some(new));
    let place = known.unwrap_or(all.len() - 1);
    &mut all[place]
}
