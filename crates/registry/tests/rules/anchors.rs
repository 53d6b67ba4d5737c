use kedge_core::{carry::*, format::Format, log::Head, session::*, status::Refusal, view::*};
use kedge_registry::admin::{Action, Revocation};

use crate::world::{World, block};

/// Stops the sequencer's own anchors, and returns it with a good next one from every node.
fn next_anchor(world: &mut World) -> (usize, Anchor) {
    let sequencer = world.sequencer().unwrap();
    world.script([sequencer], |it| it.anchors = false);
    world.run(200);
    let (mut anchor, _) = world.nodes[sequencer].boot.chain.clone().unwrap();
    anchor.head = block(anchor.term, world.stamp().head.height + 1).head();
    anchor.storers = storers(world, 0..world.nodes.len());
    (sequencer, anchor)
}

fn storers(world: &World, nodes: impl IntoIterator<Item = usize>) -> Storers {
    let view = world.view();
    let seat = |node: usize| view.seat_of_node(&world.nodes[node].id());
    Storers {
        epoch: view.epoch,
        whole: nodes.into_iter().filter_map(seat).collect(),
        ..Storers::default()
    }
}

fn is_anchored(world: &mut World, from: usize, anchor: &Anchor) -> bool {
    let (id, leader) = (world.nodes[from].boot.id, world.leader().unwrap());
    world.send_as(id, leader, ToRegistry::Anchor(anchor.clone()));
    world.run(100);
    world.stamp().head == anchor.head
}

#[test]
fn only_the_terms_sequencer_extends_the_terms_chain() {
    let mut world = World::serving(5);
    let (sequencer, good) = next_anchor(&mut world);
    assert!(!is_anchored(&mut world, (sequencer + 1) % 5, &good));
    let edits: [fn(&mut Anchor); 6] = [
        |it| it.term -= 1,
        |it| it.term += 1,
        |it| it.base = block(99, it.base.height).head(),
        |it| it.head = block(99, it.head.height - 1).head(),
        |it| it.storers.epoch += 1,
        |it| it.known_height = it.head.height,
    ];
    for edit in edits {
        let mut bad = good.clone();
        edit(&mut bad);
        assert!(!is_anchored(&mut world, sequencer, &bad), "{bad:?}");
    }
    assert!(is_anchored(&mut world, sequencer, &good));
    let heard = &world.nodes[sequencer].boot.heard;
    assert!(
        heard
            .iter()
            .any(|it| matches!(it, ToNode::Notice(stamp) if stamp.head == good.head))
    );
}

#[test]
fn an_anchor_that_follows_the_end_of_its_term_in_the_log_is_refused() {
    let mut world = World::serving(5);
    let (sequencer, anchor) = next_anchor(&mut world);
    let (id, leader) = (world.nodes[sequencer].boot.id, world.leader().unwrap());
    world.send_as(id, leader, ToRegistry::Resign { term: anchor.term });
    world.run(30);
    assert_eq!(world.stamp().term, anchor.term);
    assert!(!is_anchored(&mut world, sequencer, &anchor));
    assert_eq!(world.stamp().term, anchor.term + 1);
}

#[test]
fn storers_must_be_a_majority_of_slots_and_of_members() {
    let mut world = World::serving(6);
    let joiner = world.add_node();
    world.script([joiner], |it| it.copy_ms = 60_000);
    world.until(3000, |it| it.slot(joiner).is_some());
    let (sequencer, mut anchor) = next_anchor(&mut world);
    (anchor.storers, anchor.floor) = (storers(&world, 0..3), world.view().epoch);
    anchor.storers.tail = storers(&world, [joiner]).whole;
    assert!(!is_anchored(&mut world, sequencer, &anchor));
    // A member's ack must cover the state.
    anchor.storers.tail = storers(&world, [3, joiner]).whole;
    assert!(!is_anchored(&mut world, sequencer, &anchor));
    anchor.storers.whole = storers(&world, 0..4).whole;
    assert!(is_anchored(&mut world, sequencer, &anchor));
    assert!(!world.is_member(joiner));

    anchor.head = block(anchor.term, anchor.head.height + 1).head();
    anchor.storers = storers(&world, 0..7);
    assert!(is_anchored(&mut world, sequencer, &anchor));
    assert!(world.is_member(joiner));
}

#[test]
fn an_ack_from_a_replaced_process_does_not_count() {
    let mut world = World::serving(5);
    let sequencer = world.sequencer().unwrap();
    let nodes = [0, 1, 2].map(|step| (sequencer + step) % 5);
    let before = storers(&world, nodes);
    world.reboot(nodes[1]);
    world.run(1000);
    let (_, mut anchor) = next_anchor(&mut world);
    anchor.storers = before;
    assert!(!is_anchored(&mut world, sequencer, &anchor));
    anchor.storers = storers(&world, nodes);
    assert!(is_anchored(&mut world, sequencer, &anchor));
}

#[test]
fn remove_rescues_a_cluster_that_lost_most_machines() {
    let mut world = World::serving(12);
    world.stop_nodes(0..9);
    world.run(3000);
    assert_eq!(world.status().margin.spare, -4);
    world.must(Action::Remove(
        world.nodes[..9].iter().map(|it| it.id()).collect(),
    ));
    world.await_anchors(3000);
    assert_eq!((world.members(), world.status().removal), (3, None));
}

#[test]
fn a_member_leaves_those_who_lack_values_only_if_it_lacks_them_too_or_they_are_given_up() {
    for (lacking, lack_the_same, accepts_loss, members) in [
        (0..0, false, false, 2),
        (0..2, true, false, 3),
        (0..3, false, false, 3),
        (0..3, true, false, 2),
        (0..2, true, true, 2),
    ] {
        let mut world = World::serving(3);
        let (sequencer, mut anchor) = next_anchor(&mut world);
        let order = [0, 1, 2].map(|it| (sequencer + it) % 3);
        let leaver = vec![world.nodes[order[2]].id()];
        // A cancelled removal's consent does not last.
        world.must(Action::RemoveWithLoss(leaver.clone()));
        world.must(Action::CancelRemoval);
        world.must(match accepts_loss {
            true => Action::RemoveWithLoss(leaver),
            false => Action::Remove(leaver),
        });
        anchor.storers.lacking = storers(&world, order[lacking].to_vec()).whole;
        anchor.storers.lack_the_same = lack_the_same;
        assert!(is_anchored(&mut world, sequencer, &anchor));
        assert_eq!(world.members(), members);
    }
}

#[test]
fn remove_waits_for_a_majority_of_those_who_stay_and_names_the_missing() {
    let mut world = World::serving(5);
    world.stop_nodes(0..4);
    let ids: Vec<_> = world.nodes.iter().map(|it| it.id()).collect();
    world.must_refuse(Action::Remove(ids.clone()), "no member");
    world.must(Action::Remove(ids[..3].to_vec()));
    world.run(5000);
    let removal = world.status().removal.unwrap();
    assert_eq!(
        (removal.needed, removal.missing, world.members()),
        (2, vec![ids[3]], 5)
    );
    world.must(Action::CancelRemoval);
    assert_eq!(world.status().removal, None);
}

#[test]
fn nodes_remove_themselves_down_to_min_nodes() {
    let mut world = World::serving(6);
    for _ in 0..3 {
        (0..6).for_each(|node| world.send(node, ToRegistry::Leave));
        world.run(1000);
    }
    world.await_anchors(2000);
    let removed = (0..6).filter(|&node| world.denial(node) == Some(Refusal::Removed));
    assert_eq!((removed.count(), world.members()), (3, 3));
    for slot in 0..5 {
        let outsiders = world.process(slot).unwrap().status().outsiders;
        assert!(
            outsiders.is_empty(),
            "those that left show as {outsiders:?}"
        );
    }
}

#[test]
fn silence_removes_no_member_and_a_revoked_slot_counts_in_no_majority() {
    let mut world = World::serving(4);
    world.stop_nodes([2, 3]);
    world.run(40_000);
    assert_eq!(world.members(), 4);
    assert!(world.status().anchor_age_ms > Some(39_000));
    world.must(Action::Revoke(Revocation::Node(world.nodes[3].id())));
    world.await_anchors(3000);
}

/// A carried block after `parent`, whose head is `block(term, ..)`'s.
fn carried(term: u64, parent: Head, len: usize) -> CarriedBlock {
    CarriedBlock {
        head: block(term, parent.height + 1).head(),
        parent: parent.hash,
        sealed: vec![7; len].into(),
    }
}

fn carry(world: &mut World, from: usize, term: u64, blocks: &[CarriedBlock]) -> Stamp {
    let (id, leader) = (world.nodes[from].boot.id, world.leader().unwrap());
    world.send_as(
        id,
        leader,
        ToRegistry::Carry {
            term,
            blocks: blocks.to_vec(),
            version: None,
            lifetimes_from_ms: None,
        },
    );
    world.run(100);
    world.stamp()
}

#[test]
fn only_the_sequencers_next_block_is_carried_and_only_within_the_limit() {
    let mut world = World::serving(5);
    let (sequencer, Anchor { term, .. }) = next_anchor(&mut world);
    let head = world.stamp().head;
    let next = carried(term, head, 100);
    let stranded = carried(term, block(99, head.height).head(), 100);
    let too_large = carried(term, head, MAX_CARRIED_BYTES + 1);
    let other = (sequencer + 1) % 5;
    for (from, term, block) in [
        (other, term, &next),
        (sequencer, term - 1, &next),
        (sequencer, term, &stranded),
        (sequencer, term, &too_large),
    ] {
        assert_eq!(
            carry(&mut world, from, term, std::slice::from_ref(block)).head,
            head
        );
    }
    let stamp = carry(&mut world, sequencer, term, std::slice::from_ref(&next));
    assert_eq!((stamp.head, stamp.stored), (next.head, head.height));
}

#[test]
fn blocks_that_come_together_are_all_carried_or_none() {
    let mut world = World::serving(5);
    let (sequencer, Anchor { term, .. }) = next_anchor(&mut world);
    let head = world.stamp().head;
    let first = carried(term, head, 100);
    let second = carried(term, first.head, MAX_CARRIED_BYTES);
    let stamp = carry(&mut world, sequencer, term, &[first, second]);
    assert_eq!(stamp.head, head);
}

#[test]
fn a_carried_block_is_kept_until_a_majority_has_stored_it() {
    let mut world = World::serving(5);
    let (sequencer, mut anchor) = next_anchor(&mut world);
    let first = carried(anchor.term, world.stamp().head, 100);
    let second = carried(anchor.term, first.head, 100);
    carry(
        &mut world,
        sequencer,
        anchor.term,
        &[first.clone(), second.clone()],
    );
    let kept = |world: &mut World| {
        world.send(0, ToRegistry::FetchCarried);
        world.run(100);
        world.nodes[0]
            .boot
            .heard
            .iter()
            .rev()
            .find_map(|heard| match heard {
                ToNode::Carried(blocks) => Some(blocks.clone()),
                _ => None,
            })
    };
    anchor.storers = storers(&world, 0..2);
    is_anchored(&mut world, sequencer, &anchor);
    assert_eq!(kept(&mut world), Some(vec![first.clone(), second.clone()]));

    anchor.storers = storers(&world, 0..3);
    is_anchored(&mut world, sequencer, &anchor);
    assert_eq!(
        (world.stamp().head, world.stamp().stored),
        (second.head, first.head.height)
    );
    assert_eq!(kept(&mut world), Some(vec![second]));
}

#[test]
fn nothing_decided_before_a_clients_revocation_is_anchored_after_it() {
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(5, format).with_members(5);
        world.must(crate::orders::create(&["a"]));
        let (sequencer, anchor) = next_anchor(&mut world);
        let stolen = Revocation::Instance("a".parse().unwrap(), "stolen".into());
        world.must(Action::Revoke(stolen));
        assert!(!is_anchored(&mut world, sequencer, &anchor));
        // The order waited, until this sequencer was replaced for its silence.
        assert_ne!(world.sequencer(), Some(sequencer));
    }
}

#[test]
fn a_lifetime_that_counts_from_long_ago_is_not_anchored() {
    let mut world = World::serving(5);
    world.run(1000);
    let (sequencer, mut anchor) = next_anchor(&mut world);
    let (id, leader) = (world.nodes[sequencer].boot.id, world.leader().unwrap());
    anchor.lifetimes_from_ms = Some(world.unix_ms() - MAX_LIFETIME_LAG_MS - 1000);
    let stale = ToRegistry::Carry {
        version: None,
        term: anchor.term,
        blocks: vec![carried(anchor.term, world.stamp().head, 100)],
        lifetimes_from_ms: anchor.lifetimes_from_ms,
    };
    world.send_as(id, leader, stale);
    assert!(!is_anchored(&mut world, sequencer, &anchor));

    // Its sequencer would only offer the same block again, so the term ends at once.
    world.until(300, |it| it.stamp().term > anchor.term);
    world.script(0..5, |script| *script = Default::default());
    world.await_anchors(3000);
    let (sequencer, mut anchor) = next_anchor(&mut world);
    anchor.lifetimes_from_ms = Some(world.unix_ms() - 1000);
    assert!(is_anchored(&mut world, sequencer, &anchor));
}

/// It stops doubting its clocks after 10 s.
#[test]
fn a_jump_of_the_leaders_clocks_pauses_no_write() {
    const HOUR_MS: u64 = 3_600_000;
    for after_ms in [5000, 15_000, 10_100] {
        let mut world = World::with_replicas(3).with_members(5);
        let leader = world.leader().unwrap();
        world.replicas[leader].shift = (HOUR_MS, HOUR_MS as i64);
        world.run(after_ms);
        let (sequencer, mut anchor) = next_anchor(&mut world);
        anchor.lifetimes_from_ms = Some(world.unix_ms());
        assert!(
            is_anchored(&mut world, sequencer, &anchor),
            "writes wait {after_ms} ms after the jump"
        );
    }
}
