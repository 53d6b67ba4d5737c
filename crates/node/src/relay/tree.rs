//! The shape of the relay tree: each node splits the seats below it among a few children.

use std::collections::BTreeMap;

use kedge_core::{
    seats::{Seat, Seats},
    view::View,
};

use crate::message::Route;

/// No node sends a block more often than this while all are prompt, whatever the cluster's size.
const FANOUT: usize = 4;

/// Returns each child with the seats below it. A block enters each other region once. A seat that
/// is not prompt is always a leaf, so nobody waits behind it.
pub(crate) fn split(route: &Route, region: &str, view: &View) -> Vec<(Seat, Seats)> {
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
    for (prompt, _) in regions.values_mut() {
        let turn = route.shuffle as usize % prompt.len().max(1);
        prompt.rotate_left(turn);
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
        branches[index % relays.len()].1.insert(seat);
    }
    children.extend(branches);
    children.extend(late[..direct].iter().map(|&seat| (seat, Seats::default())));
    children
}
