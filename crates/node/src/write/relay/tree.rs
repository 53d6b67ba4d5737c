//! The shape of the relay tree: each node splits the seats below it among a few children.

use std::collections::BTreeMap;

use kedge_core::{
    seats::{Seat, Seats},
    view::View,
};

use crate::message::Route;

/// No node sends a block more often than this while all are prompt, whatever the cluster's size.
const FANOUT: usize = 4;
/// Each has its own relays, and its own connection across each ocean.
pub(crate) const STRIPES: u8 = 6;

/// Returns each child with the seats below it. A block enters each other region once. A seat that
/// is not prompt is always a leaf, so nobody waits behind it. A term's first tree takes the
/// relays to which links are `warm`.
pub(crate) fn split(route: &Route, warm: &Seats, region: &str, view: &View) -> Vec<(Seat, Seats)> {
    let mut regions: BTreeMap<&str, (Vec<Seat>, Vec<Seat>)> = BTreeMap::new();
    for seat in route.below.iter() {
        if let Some(slot) = view
            .slots
            .get(&seat)
            .filter(|slot| slot.incarnation.is_some())
        {
            let (prompt, late) = regions.entry(&slot.region).or_default();
            if route.prompt.contains(seat) {
                prompt
            } else {
                late
            }
            .push(seat);
        }
    }
    for (&name, (prompt, late)) in &mut regions {
        // A region that lags as a whole would only lag more if each of its nodes got a copy from afar.
        if prompt.is_empty() {
            prompt.extend(late.extract_if(.., |seat| route.heard.contains(*seat)));
        }
        if route.stripe > 0 {
            // A new way across an ocean starts cold, so those change less often.
            let shuffle = route.shuffle / if name == region { 1 } else { 4 };
            let turns = turns(route.stripe, shuffle, name, view);
            let turn = |seat| turns.iter().position(|it| *it == seat);
            prompt.sort_by_cached_key(|&seat| (route.shaky.contains(seat), turn(seat)));
            continue;
        }
        prompt.sort_by_key(|&seat| {
            (
                route.shaky.contains(seat),
                route.shuffle > 0 || !warm.contains(seat),
                rank(seat, route.shuffle),
            )
        });
    }
    let (near, mut late) = regions.remove(region).unwrap_or_default();
    let mut children = Vec::new();
    for (prompt, their_late) in regions.into_values() {
        match prompt.split_first() {
            Some((&relay, rest)) => {
                children.push((relay, rest.iter().copied().chain(their_late).collect()))
            }
            None => late.extend(their_late),
        }
    }
    let (relays, rest) =
        near.split_at(near.len().min(FANOUT.saturating_sub(children.len()).max(2)));
    let mut branches: Vec<_> = relays
        .iter()
        .map(|&relay| (relay, Seats::default()))
        .collect();
    let room = FANOUT.saturating_sub(children.len() + relays.len());
    let direct = if relays.is_empty() {
        late.len()
    } else {
        room.min(late.len())
    };
    for (index, &seat) in rest.iter().chain(&late[direct..]).enumerate() {
        // A seat that comes or goes must not move the others onto links that may be cut.
        let nearest = || (0..relays.len()).min_by_key(|&it| rank(seat, relays[it].into()));
        let branch = (route.stripe == 0).then(nearest).flatten();
        branches[branch.unwrap_or(index % relays.len())]
            .1
            .insert(seat);
    }
    children.extend(branches);
    children.extend(late[..direct].iter().map(|&seat| (seat, Seats::default())));
    children
}

/// A region's seats in the order in which they relay for a stripe. Each stripe starts further round one
/// circle, so no seat is among the first of more than two.
fn turns(stripe: u8, shuffle: u32, region: &str, view: &View) -> Vec<Seat> {
    let slots = view.slots.iter().filter(|(_, slot)| slot.region == region);
    let mut seats: Vec<_> = slots.map(|(&seat, _)| seat).collect();
    seats.sort_by_key(|&seat| rank(seat, shuffle));
    let start = seats.len() * usize::from(stripe % STRIPES) / usize::from(STRIPES);
    seats.rotate_left(start);
    seats
}

/// The one child to which the sequencer hands a stripe's blocks, if a prompt one is near.
pub(crate) fn stripe_root(route: &Route, region: &str, view: &View) -> Option<(Seat, Seats)> {
    let is_near = |seat: &Seat| view.slots.get(seat).is_some_and(|it| it.region == region);
    let mut near: Vec<_> = route
        .below
        .iter()
        .filter(|&seat| route.prompt.contains(seat))
        .filter(is_near)
        .collect();
    if near.iter().any(|&seat| !route.shaky.contains(seat)) {
        near.retain(|&seat| !route.shaky.contains(seat));
    }
    near.sort_by_key(|&seat| rank(seat, 0));
    let root = near[usize::from(route.stripe).checked_rem(near.len())?];
    Some((
        root,
        route.below.iter().filter(|&seat| seat != root).collect(),
    ))
}

/// An order that does not depend on who else is prompt, since a new relay in a far region starts with a cold link.
pub(super) fn rank(seat: Seat, shuffle: u32) -> u64 {
    let scramble = |n: u64| (n ^ n >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    scramble(scramble(u64::from(shuffle) << 32 | u64::from(seat)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kedge_core::{
        format::Format,
        ids::{Hash, IncarnationId, NodeId, SealKey},
        trust::TrustRoot,
        view::{Incarnation, Slot, SlotState},
    };

    use super::*;

    fn view(nodes: Seat) -> View {
        let root = TrustRoot::empty(Format::NEWEST);
        let process = Incarnation {
            id: IncarnationId::default(),
            seal_key: SealKey::default(),
            release: Hash::default(),
            peer_address: String::new(),
            client_address: String::new(),
            since_epoch: 1,
        };
        let slot = |seat: Seat| Slot {
            node: NodeId::default(),
            region: (seat % 3).to_string(),
            issuer: None,
            state: SlotState::Member,
            leaving: false,
            holds_claim: false,
            accepts_loss: false,
            is_silent: false,
            incarnation: Some(process.clone()),
        };
        View {
            slots: (0..nodes)
                .map(|seat| (seat, Arc::new(slot(seat))))
                .collect(),
            ..View::first(&root)
        }
    }

    fn edges(parent: Seat, route: &Route, view: &View) -> Vec<(Seat, Seat)> {
        let children = split(route, &Seats::default(), &view.slots[&parent].region, view);
        let subtree = |(child, below)| {
            [
                vec![(parent, child)],
                edges(
                    child,
                    &Route {
                        below,
                        ..route.clone()
                    },
                    view,
                ),
            ]
            .concat()
        };
        children.into_iter().flat_map(subtree).collect()
    }

    #[test]
    fn reaches_everyone_once_and_never_through_a_late_seat() {
        for (nodes, late_every) in [(2, 1), (5, 2), (20, 3), (60, 7), (200, 1), (200, 5)] {
            let prompt = (0..nodes).filter(|seat| seat % late_every != 0).collect();
            let route = Route {
                below: (1..nodes).collect(),
                prompt,
                shuffle: nodes.into(),
                ..Route::default()
            };
            let edges = edges(0, &route, &view(nodes));
            assert!(
                edges
                    .iter()
                    .all(|&(parent, _)| parent == 0 || route.prompt.contains(parent))
            );
            let mut reached: Vec<_> = edges.iter().map(|&(_, child)| child).collect();
            reached.sort_unstable();
            assert_eq!(reached, (1..nodes).collect::<Vec<_>>());
        }
    }

    #[test]
    fn stripes_share_the_sending_and_cross_each_ocean_on_links_of_their_own() {
        for (nodes, shuffle) in [15, 30, 60, 200]
            .into_iter()
            .flat_map(|it| (0..20).map(move |shuffle| (it, shuffle)))
        {
            let (view, mut all) = (view(nodes), Vec::new());
            for stripe in 1..=STRIPES {
                let route = Route {
                    below: (1..nodes).collect(),
                    prompt: (0..nodes).collect(),
                    stripe,
                    shuffle,
                    ..Route::default()
                };
                let (root, below) = stripe_root(&route, "0", &view).unwrap();
                let edges = edges(root, &Route { below, ..route }, &view);
                assert_eq!(edges.len(), usize::from(nodes) - 2);
                all.extend(edges);
            }
            let sends = |seat| all.iter().filter(|&&(parent, _)| parent == seat).count();
            let most = (0..nodes).map(sends).max().unwrap();
            assert!(most <= 6 * FANOUT * 2 / 3, "{most} of {nodes} at {shuffle}");
            all.retain(|(parent, child)| parent % 3 != child % 3);
            all.sort_unstable();
            all.dedup();
            assert_eq!(all.len(), 12, "{nodes} at {shuffle}");
        }
    }

    #[test]
    fn a_region_that_lags_as_a_whole_is_still_entered_once() {
        let route = Route {
            below: (1..60).collect(),
            prompt: (0..60).filter(|seat| seat % 3 != 2).collect(),
            heard: (0..60).collect(),
            ..Route::default()
        };
        let edges = edges(0, &route, &view(60));
        assert_eq!(
            edges
                .iter()
                .filter(|(parent, child)| parent % 3 != child % 3)
                .count(),
            2
        );
    }

    #[test]
    fn a_far_relay_keeps_its_place_when_others_fall_behind() {
        let far_relays = |prompt: Seats| -> Vec<Seat> {
            let route = Route {
                below: (1..60).collect(),
                prompt,
                shuffle: 7,
                ..Route::default()
            };
            let children = split(&route, &Seats::default(), "0", &view(60)).into_iter();
            children
                .map(|(seat, _)| seat)
                .filter(|seat| seat % 3 != 0)
                .collect()
        };
        let before = far_relays((0..60).collect());
        let half = (0..60).filter(|seat| seat % 2 == 0 || before.contains(seat));
        assert_eq!(far_relays(half.collect()), before);
    }

    #[test]
    fn enters_each_region_once_and_keeps_its_fanout() {
        for nodes in [20, 60, 200, 1000] {
            let route = Route {
                below: (1..nodes).collect(),
                prompt: (0..nodes).collect(),
                shuffle: 3,
                ..Route::default()
            };
            let edges = edges(0, &route, &view(nodes));
            assert_eq!(
                edges
                    .iter()
                    .filter(|(parent, child)| parent % 3 != child % 3)
                    .count(),
                2
            );
            let sends = |seat| edges.iter().filter(|&&(parent, _)| parent == seat).count();
            assert_eq!((0..nodes).map(sends).max(), Some(FANOUT));
        }
    }
}
