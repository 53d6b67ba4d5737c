//! A cold start from the log of a leader that has ended a term without a quorum.

use super::*;

/// Every server loses power just after that. Returns the term.
pub fn end_a_term_without_a_quorum(world: &mut World) -> u64 {
    let (leader, term) = (world.leader().unwrap(), world.stamp().term);
    let sequencer = world.sequencer().unwrap();
    let old = disks(world);
    world.replicas[leader].is_cut_off = true;
    world.send_as(
        world.nodes[sequencer].boot.id,
        leader,
        ToRegistry::Resign { term },
    );
    world.run(100);
    world.replicas[leader].is_cut_off = false;
    let own = world.replicas[leader].disk.clone();
    let mut disks = old;
    disks[leader] = own;
    world.stop_nodes(0..3);
    restart_from(world, disks);
    assert_eq!(
        world.view().branches.last().unwrap().unsure_term,
        Some(term)
    );
    term
}

#[test]
fn a_leader_with_a_quorum_leaves_no_end_unsure() {
    let mut world = World::serving(3);
    let (sequencer, term) = (world.sequencer().unwrap(), world.stamp().term);
    world.script(0..3, |it| it.anchors = false);
    world.send(sequencer, ToRegistry::Resign { term });
    world.run(500);
    assert!(world.stamp().term > term);
    power_cut(&mut world, 0);
    assert_eq!(world.view().branches.last().unwrap().unsure_term, None);
}

#[test]
fn no_tail_leads_while_a_later_terms_block_has_yet_to_void_it() {
    let mut world = World::serving(3);
    let term = end_a_term_without_a_quorum(&mut world);
    world.script([0], |it| it.tail_version = Some(9));
    world.script([1], |it| it.answers_roll_calls = false);
    (0..3).for_each(|node| drop(world.reboot(node)));
    world.run(3000);
    let links = Links {
        id: 0,
        epoch: world.view().epoch,
        answered: Default::default(),
        is_unchecked: false,
        was_paused: false,
        tail_version: Some(7),
        remembered: None,
        later_term: Some(term + 1),
    };
    let unled = world.stamp().term;
    world.send(1, ToRegistry::Links(links));
    world.run(1000);
    let view = world.view();
    let branch = view.branches.last().unwrap();
    assert_eq!((branch.void_below, branch.after.term), (term + 1, unled));
    assert_eq!(branch.unsure_term, None);
    waits_for(&mut world, 1);
}
