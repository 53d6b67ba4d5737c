//! Writes that a node has stored above the head of a registry that starts cold.

use std::collections::BTreeSet;

use kedge_core::{format::Format, session::Reach};

use super::*;

impl Scene {
    /// The node makes a block of the write and stores it. Nothing anchors that.
    fn store(&mut self, write: Write) -> Block {
        self.forward([write]);
        self.script.pass(MOMENT);
        let block = self.script.last_block().unwrap();
        assert!(!block.is_empty());
        block
    }

    fn lead_after_a_cold_start(&mut self, stopped_ms: u64) {
        self.script.start_cold(1 << 24);
        self.script.view.branches.0[0].stopped_ms = stopped_ms;
        // No sequencer gets a branch's first term.
        self.script.stamp.term += 1;
        self.script.outputs.clear();
        self.set_time(stopped_ms + DAY);
    }

    fn told_tail(&mut self) -> Option<u64> {
        self.script.await_new(|it| match it {
            Output::Registry {
                message: ToRegistry::Links(it),
                ..
            } => Some(it.tail_version),
            _ => None,
        })
    }

    fn at_format_6() -> Self {
        let mut scene = Self::new();
        scene.script = Script::serving_at(Format::V6);
        scene.script.begin_term(ME);
        scene.set_time(START);
        scene
    }

    fn keeps(&mut self, stored: &Block) -> bool {
        (self.run().iter()).any(|it| it.header().body == stored.header().body)
    }
}

fn with_header(block: &Block, header: &kedge_core::log::Header) -> Block {
    let body = &block.bytes()[block.listing()[0].len()..];
    let bytes = [&kedge_core::wire::encode(header)[..], body].concat();
    Block::decode(bytes.into()).unwrap()
}

#[test]
fn the_first_sequencer_anchors_all_that_it_had_stored_at_once_and_goes_on_from_there() {
    let mut scene = Scene::at_format_6();
    scene.run();
    let [first, last] = ["first", "last"].map(|it| scene.store(put(it, None)));
    scene.lead_after_a_cold_start(START);
    let again = scene.script.sent().find_map(|(_, message)| match message {
        Message::Spread(it) => it
            .block
            .clone()
            .filter(|it| it.header().body == first.header().body),
        _ => None,
    });
    let again = again.expect("it is proposed again").head();
    scene.script.hear(
        scene.script.process(OTHER),
        scene.script.ack_of(OTHER, again),
    );
    assert!(!scene.script.has_asked_to_anchor());
    assert!(scene.keeps(&last));

    scene.clock_ms = Some(START + DAY);
    let version = last.header().version;
    let condition = Condition::Version(version);
    let next = scene.write(Write {
        condition,
        ..put("last", None)
    });
    assert!(
        matches!(next, Outcome::Done { version: next } if next > version),
        "{next:?}"
    );
}

#[test]
fn it_drops_a_block_whose_term_the_registry_saw_end() {
    let mut scene = Scene::new();
    scene.run();
    let stored = scene.store(put("name", None));
    scene.script.stamp.term += 1;
    scene.lead_after_a_cold_start(START);
    assert!(!scene.keeps(&stored));
}

#[test]
fn it_keeps_that_block_while_the_end_is_unsure() {
    for is_void in [false, true] {
        let mut scene = Scene::new();
        scene.run();
        let stored = scene.store(put("name", None));
        let term = stored.header().term;
        scene.script.stamp.term += 1;
        scene.script.start_cold(1 << 24);
        let branch = &mut scene.script.view.branches.0[0];
        (branch.unsure_term, branch.stopped_ms) = (Some(term), START);
        branch.void_below = term + u64::from(is_void);
        scene.script.stamp.term += 1;
        scene.script.outputs.clear();
        scene.set_time(START + DAY);
        assert_eq!(scene.keeps(&stored), !is_void);
    }
}

#[test]
fn it_drops_a_block_of_a_term_that_began_after_the_cold_start() {
    let mut scene = Scene::new();
    scene.run();
    let stored = scene.store(put("name", None));
    scene.script.stamp.term += 1;
    scene.script.stamp.sequencer = None;
    scene.lead_after_a_cold_start(START);
    // A sequencer of release 0.6.0 writes on probation.
    scene.script.begin_term(SEQUENCER);
    let header = kedge_core::log::Header {
        term: scene.script.stamp.term,
        floor: scene.script.view.epoch,
        ..stored.header().clone()
    };
    let block = with_header(&stored, &header);
    scene.script.spread(&block);
    scene.script.pass(5 * MOMENT);
    assert!(scene.script.has_acked(&block));
    scene.script.outputs.clear();
    scene.script.begin_term(ME);
    assert!(!scene.keeps(&stored));
}

#[test]
fn it_decides_no_write_until_its_branch_has_anchored_a_block() {
    let mut scene = Scene::new();
    scene.run();
    scene.lead_after_a_cold_start(START);
    scene.clock_ms = Some(START + DAY);
    scene.forward([put("name", None)]);
    scene.script.pass(5 * MOMENT);
    assert!(scene.script.last_block().unwrap().is_empty());
    assert!(scene.run().iter().any(|it| it.entries().len() > 0));
}

#[test]
fn it_drops_a_block_that_was_too_late_when_the_registry_stopped() {
    for (ttl_seconds, late_ms, is_kept) in [
        (60, 5000, true),
        (60, 7000, false),
        (8, 2000, true),
        (8, 5000, false),
    ] {
        let mut scene = Scene::new();
        scene.write(put("lock", Some(ttl_seconds)));
        scene.clock_ms = Some(START + 10_000);
        scene.set_time(START + 10_000);
        scene.run();
        let stored = scene.store(put("lock", None));
        scene.lead_after_a_cold_start(START + 10_000 + late_ms);
        assert_eq!(scene.keeps(&stored), is_kept, "{ttl_seconds} {late_ms}");
    }
}

#[test]
fn it_tells_of_a_block_that_only_its_older_state_makes_seem_too_late() {
    let mut scene = Scene::new();
    scene.write(put("lock", Some(8)));
    scene.clock_ms = Some(START + 10_000);
    scene.set_time(START + 10_000);
    scene.run();
    let write = scene.store(put("lock", None));
    scene.script.begin_term(SEQUENCER);
    // For all that the node knows, this one has renewed the lock.
    let missed = child_of(write.header());
    let header = kedge_core::log::Header {
        height: missed.head().height + 1,
        parent: missed.head().hash,
        term: scene.script.stamp.term,
        ..write.header().clone()
    };
    scene.script.spread(&with_header(&write, &header));
    scene.script.anchor(&missed);
    scene.script.stamp.sequencer = None;
    scene.lead_after_a_cold_start(START + 15_000);
    assert_eq!(
        scene.told_tail(),
        Some(header.version),
        "it denies its tail"
    );
}

#[test]
fn each_term_sends_an_empty_block_on_the_same_copies_and_only_the_newest_of_those() {
    let mut scene = Scene::new();
    scene.run();
    let stored = Vec::from_iter((0..40).map(|it| scene.store(put(&format!("n{it}"), None))));
    let last = stored.last().unwrap();
    // The term's own blocks, and the heights of the copies.
    let take_sent = |scene: &mut Scene| {
        let blocks = scene.script.sent().filter_map(|(_, it)| match it {
            Message::Spread(spread) => spread.block.clone(),
            _ => None,
        });
        let branch = scene.script.view.branches.0[0].term;
        let (copies, mut own): (Vec<_>, Vec<_>) = blocks.partition(|it| it.header().term == branch);
        own.retain(|it| it.header().term == scene.script.stamp.term);
        scene.script.outputs.clear();
        assert!(own.iter().all(|it| it.is_empty()));
        let heights = BTreeSet::from_iter(copies.iter().map(|it| it.head().height));
        assert!(
            heights
                .into_iter()
                .eq(last.head().height - 31..=last.head().height)
        );
        own.pop().unwrap()
    };
    scene.lead_after_a_cold_start(START);
    let cap = take_sent(&mut scene);
    assert_eq!(cap.header().version, last.header().version);
    scene.script.change_policy(PolicyChange::MinNodes(2));
    scene.script.confirm();
    scene.script.begin_term(ME);
    let next = take_sent(&mut scene);
    assert!(next.header().term > cap.header().term);
    assert_eq!(next.header().parent, cap.header().parent);
    assert!(scene.keeps(last));
}

#[test]
fn a_member_that_has_the_tail_needs_none_of_it_sent_in_any_term() {
    let mut scene = Scene::new();
    scene.run();
    let stored = scene.store(put("name", None));
    scene.script.stamp.sequencer = None;
    scene.lead_after_a_cold_start(START);
    let branch = scene.script.view.branches.0[0].clone();
    let copy = kedge_core::log::Header {
        term: branch.term,
        floor: branch.epoch,
        ..stored.header().clone()
    };
    for _ in 0..2 {
        scene.script.begin_term(SEQUENCER);
        let cap = block(kedge_core::log::Header {
            term: scene.script.stamp.term,
            ..child_of(&copy).header().clone()
        });
        scene.script.spread(&cap);
        scene.script.pass(5 * MOMENT);
        assert!(scene.script.has_acked(&cap));
    }
}

/// Release 0.6.0 lets reads begin without the word of members whose stores open slowly.
#[test]
fn it_leads_without_its_tail_once_reads_have_begun() {
    let mut scene = Scene::at_format_6();
    scene.run();
    let stored = scene.store(put("name", None));
    scene.script.stamp.sequencer = None;
    scene.lead_after_a_cold_start(START);
    assert!(scene.told_tail().is_some());
    scene.script.tell(ToNode::Reach(Reach {
        id: scene.script.clock().since_boot.as_micros() as u64,
        seats: Default::default(),
        is_for_keys_only: false,
        remembered: None,
    }));
    assert_eq!(scene.told_tail(), None);
    scene.script.begin_term(ME);
    assert!(!scene.keeps(&stored));
}

#[test]
fn it_does_not_say_that_writes_commit_while_nothing_is_anchored() {
    let mut scene = Scene::new();
    scene.run();
    let commits = |scene: &Scene| scene.script.node.gate().do_writes_commit();
    assert!(commits(&scene));
    scene.script.pass(kedge_core::timing::MAJORITY_PROOF_FOR);
    assert!(!commits(&scene));
    scene.run();
    assert!(commits(&scene));
    scene.lead_after_a_cold_start(START + 10_000);
    assert!(!commits(&scene));
}
