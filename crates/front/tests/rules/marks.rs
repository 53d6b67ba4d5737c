//! Nothing is shown before the node's disk has marked its block as anchored.

use kedge_core::timing::CONFIRM_PATIENCE;

use super::*;

/// The node applies a put of `a` while its disk stands still.
fn apply_unmarked(port: &mut Port) {
    let block = port.block_of([Key::secret(caller().app.id(), "a")], "value", None);
    port.script.spread(&block);
    port.script.held_syncs = Some(Vec::new());
    port.script.anchor(&block);
    port.script.confirm();
    // From here on the node refuses what waits for the mark, so the test need not wait for a silence.
    port.script.pass(CONFIRM_PATIENCE);
    port.script.confirm();
    port.front.applied(&block);
}

#[test]
fn no_read_shows_a_version_before_its_mark() {
    let reads = ["secrets/a", "history/a", "secrets", "watch?after=0"];
    for is_cached in [true, false] {
        let mut port = Port::start();
        apply_unmarked(&mut port);
        if !is_cached {
            port.script.disk.make_cold(|| {});
        }
        let status = |port: &mut Port, path: &str| {
            let mut lines = port.ask(&format!("GET /v1/{path}"));
            port.while_confirming(|| lines.next().unwrap())[9..12].to_owned()
        };
        assert_eq!(reads.map(|it| status(&mut port, it)), ["503"; 4]);
        assert_eq!(status(&mut port, "secrets/other"), "404");
        // One sync was running already, and the next has the mark.
        (0..2).for_each(|_| port.script.finish_syncs());
        assert_eq!(reads.map(|it| status(&mut port, it)), ["200"; 4]);
    }
}

#[test]
fn no_watch_tells_of_a_change_before_its_mark() {
    let mut port = Port::start();
    let mut events = port.watch().filter(|kind| kind != "heartbeat");
    apply_unmarked(&mut port);
    assert_eq!(port.while_confirming(|| events.next()).unwrap(), "error");
}
