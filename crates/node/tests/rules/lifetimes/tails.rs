//! Writes that a node has stored above the head of a registry that starts cold.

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
        self.script.outputs.clear();
        self.set_time(stopped_ms + DAY);
    }

    fn keeps(&mut self, stored: &Block) -> bool {
        (self.run().iter()).any(|it| it.header().body == stored.header().body)
    }
}

#[test]
fn the_first_sequencer_anchors_all_that_it_had_stored_at_once_and_goes_on_from_there() {
    let mut scene = Scene::new();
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
fn it_drops_a_block_of_a_term_that_began_after_the_cold_start() {
    let mut scene = Scene::new();
    scene.run();
    scene.lead_after_a_cold_start(START);
    scene.clock_ms = Some(START + DAY);
    let stored = scene.store(put("name", None));
    scene.script.outputs.clear();
    scene.script.begin_term(ME);
    assert!(!scene.keeps(&stored));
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
    let body = &write.bytes()[write.listing()[0].len()..];
    let bytes = [&kedge_core::wire::encode(&header)[..], body].concat();
    scene.script.spread(&Block::decode(bytes.into()).unwrap());
    scene.script.anchor(&missed);
    scene.script.stamp.sequencer = None;
    scene.lead_after_a_cold_start(START + 15_000);
    let told = scene.script.await_new(|it| match it {
        Output::Registry {
            message: ToRegistry::Links(it),
            ..
        } => Some(it.tail_version),
        _ => None,
    });
    assert_eq!(told, Some(header.version), "it denies its tail");
}
