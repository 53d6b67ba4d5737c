//! Nothing is shown before the node's disk has marked its block as anchored.

use kedge_core::{
    limits::MAX_PAGE,
    query::{Found, Query, Selection},
    timing::CONFIRM_PATIENCE,
};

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

/// It puts these names, and leaves the sync that marks them waiting.
fn apply_with_mark_held(port: &mut Port, names: &[&str]) {
    let keys = names.iter().map(|it| Key::secret(caller().app.id(), it));
    let block = port.block_of(keys, "value", None);
    port.script.spread(&block);
    port.script.held_syncs.get_or_insert_default();
    port.script.anchor(&block);
    port.script.confirm();
    port.front.applied(&block);
}

#[test]
fn a_long_page_does_not_wait_for_a_mark_after_each_part() {
    const PARTS: usize = 10;
    let mut port = Port::start();
    port.store_all((0..PARTS * MAX_PAGE).map(|it| format!("b/{it}")), "value");
    port.front.skipped(&port.script.header);
    apply_with_mark_held(&mut port, &["first"]);
    let mut lines = port.ask(&format!(
        "GET /v1/secrets?prefix=b/&limit={}",
        PARTS * MAX_PAGE
    ));
    port.grant_confirm();
    let (tell, told) = mpsc::channel();
    thread::spawn(move || tell.send(lines.next().unwrap()));
    // Whenever a block gets its mark, a later one lacks it.
    let status = (0..PARTS - 2).find_map(|turn| {
        let status = told.recv_timeout(Duration::from_millis(400)).ok();
        apply_with_mark_held(&mut port, &[&format!("later-{turn}")]);
        port.script.finish_syncs();
        status
    });
    assert_eq!(status.unwrap(), "HTTP/1.1 200 OK");
}

#[test]
fn a_page_of_changes_reads_all_its_names_before_it_waits_for_their_marks() {
    let mut port = Port::start();
    let (after, names) = (port.script.header.version, ["a", "b", "c"]);
    apply_with_mark_held(&mut port, &names);
    let ((began, reading), script_thread) = (mpsc::channel(), thread::current().id());
    port.script.disk.make_cold(move || {
        if thread::current().id() != script_thread {
            _ = began.send(());
        }
    });
    let mut stream = port.connect(Hello::new(None, Need::Only).protocols());
    let query = Query::Changed(Selection::prefix(""), (after, port.script.header.version));
    let (epoch, mut bytes) = (port.script.view.epoch, Vec::new());
    let frame = frames::RequestFrame::new(1, epoch, frames::Request::Query(query));
    frames::encode(&frame, &mut bytes);
    stream.write_all(&bytes).unwrap();
    port.grant_confirm();
    for _ in names {
        reading.recv_timeout(PATIENCE).unwrap();
    }
    (0..2).for_each(|_| port.script.finish_syncs());
    take_answer(&mut stream, |frame| match frame.reply {
        frames::Reply::Found(Found::Secrets(page)) => assert_eq!(page.secrets.len(), names.len()),
        _ => panic!("it has no page"),
    });
}

#[test]
fn a_reads_last_steps_name_no_version_before_its_mark() {
    let mut port = Port::start();
    let after = port.script.header.version;
    apply_unmarked(&mut port);
    let last = port.script.header.version;
    let fail = |port: &mut Port| {
        let queries = [
            Query::Batched(Selection::prefix(""), after),
            Query::Changed(Selection::prefix(""), (after, last)),
            Query::Changed(Selection::prefix("other"), (after, last)),
        ];
        queries.map(|it| port.ask_framed(frames::Request::Query(it)).is_some())
    };
    assert_eq!(fail(&mut port), [true; 3]);
    (0..2).for_each(|_| port.script.finish_syncs());
    assert_eq!(fail(&mut port), [false; 3]);
}

#[test]
fn the_wait_for_a_mark_ends_at_the_requests_deadline() {
    let mut port = Port::start();
    // The node's clock stands still from here on, so it never gives up on the mark.
    apply_with_mark_held(&mut port, &["a"]);
    let answers = ["secrets/a", "secrets", "watch?after=0"].map(|path| {
        let lines = port.ask(&format!("GET /v1/{path}"));
        port.grant_confirm();
        lines
    });
    for mut lines in answers {
        assert_eq!(lines.next().unwrap(), "HTTP/1.1 503 Service Unavailable");
    }
}
