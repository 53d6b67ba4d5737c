//! Each interface brings its client's clock to the read that it may veto.

use kedge_core::{
    error::Reason,
    frames::Which,
    query::{Query, Selection},
};

use super::*;

const DATE: &str = "Date: Fri, 15 Jan 2027 08:00:00 GMT\r\n";
const CLOCK_MS: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

fn ahead() -> Port {
    at(CLOCK_MS + 2 * HOUR)
}

/// The secret `a` ends an hour after `CLOCK_MS`, and cluster time is `time_ms`.
fn at(time_ms: u64) -> Port {
    let mut port = Port::start();
    let key = Key::secret(caller().app.id(), "a");
    let block = port.block_of([key], "value", Some(CLOCK_MS + HOUR));
    port.script.spread(&block);
    port.script.anchor(&block);
    port.front.applied(&block);
    port.script.stamp.time_ms = time_ms;
    port.script.confirm();
    port
}

#[test]
fn a_date_header_vetoes_every_kind_of_plain_read() {
    let mut port = ahead();
    for (request, body) in [
        ("GET /v1/secrets/a", ""),
        ("GET /v1/secrets", ""),
        ("GET /v1/history/a", ""),
        ("POST /v1/read", r#"{"names": ["a"]}"#),
    ] {
        for date in [
            DATE,
            "Date: Fri, 15 Jan 2027 10:00:00 +0200\r\n",
            "Date: Fri, 8 Jan 2027 08:00:00 GMT\r\n",
            "Date: 2027-01-15T08:00:00Z\r\n",
            "Date: 2027-01-15T10:00:00.123+02:00\r\n",
            "Kedge-Time: 1800000000\r\n",
            "",
        ] {
            let lines = port.ask_with(request, &format!("{date}Connection: close\r\n"), body);
            let answer = port.while_confirming(|| String::from_iter(lines));
            let is_vetoed = answer.starts_with("HTTP/1.1 503")
                && answer.contains(r#""reason":"clocks_disagree""#);
            assert_eq!(is_vetoed, !date.is_empty(), "{request}, {date}{answer}");
        }
    }
}

#[test]
fn a_dated_frame_vetoes_every_kind_of_the_librarys_reads() {
    let mut port = ahead();
    for read in [
        frames::Request::Get {
            name: "a",
            which: Which::Current,
        },
        frames::Request::List {
            prefix: "",
            after: None,
            limit: 10,
        },
        frames::Request::Query(Query::Secrets(Selection::prefix(""))),
    ] {
        let reasons = [CLOCK_MS, CLOCK_MS + 2 * HOUR].map(|clock_ms| {
            port.ask_framed(read.clone().dated(|| clock_ms))
                .and_then(|it| it.reason)
        });
        assert_eq!(reasons, [Some(Reason::ClocksDisagree), None]);
    }
}

/// The stream of a watch whose client's clock shows this time of `DATE`'s day.
fn watch(port: &mut Port, prefix: &str, time: &str) -> impl Iterator<Item = String> + Send + use<> {
    let headers = format!("Date: Fri, 15 Jan 2027 {time} GMT\r\nConnection: close\r\n");
    port.ask_with(&format!("GET /v1/watch?prefix={prefix}"), &headers, "")
}

/// The block in which the secret of [`at`] expires.
fn expiry(port: &Port) -> Block {
    let (mut header, digest_key) = (
        child_of(&port.script.header).header().clone(),
        secret().digest_key(),
    );
    let value = ValueRef {
        version: header.version,
        len: 5,
        hash: digest_key.value_hash(b"value"),
    };
    let key = Key::secret(caller().app.id(), "a");
    let mut record = Record::plain(key, value, None, Some(CLOCK_MS + HOUR));
    header.digest ^= digest_key.record(&record);
    header.version += 1;
    (record.version, record.expired) = (header.version, true);
    header.digest ^= digest_key.record(&record);
    let value = Default::default();
    Block::new(header, vec![Effect::Put { record, value }], Vec::new())
}

/// Whether the veto comes before the next heartbeat.
fn is_vetoed(port: &mut Port, lines: &mut (impl Iterator<Item = String> + Send)) -> bool {
    let tells = |it: &String| it.contains("clocks_disagree") || it == "event: heartbeat";
    let line = port.while_confirming(|| lines.find(tells)).unwrap();
    line.contains("clocks_disagree")
}

#[test]
fn no_heartbeat_hides_an_expiry_that_is_due_by_its_watchers_clock() {
    let mut port = at(CLOCK_MS);
    for (prefix, time, expected) in [
        ("", "10:00:00", true),
        ("a", "10:00:00", true),
        ("b", "10:00:00", false),
        ("", "08:30:00", false),
    ] {
        let mut lines = watch(&mut port, prefix, time);
        assert_eq!(
            is_vetoed(&mut port, &mut lines),
            expected,
            "{prefix:?} at {time}"
        );
    }
}

#[test]
fn a_watchs_date_runs_on_until_it_ends_a_lifetime() {
    let mut port = at(CLOCK_MS);
    let mut lines = watch(&mut port, "", "08:59:57");
    assert!(!is_vetoed(&mut port, &mut lines));
    assert!((0..10).any(|_| is_vetoed(&mut port, &mut lines)));
}

#[test]
fn no_watch_tells_of_an_expiry_that_its_clock_has_not_reached() {
    for (time, expected) in [("08:00:00", true), ("08:59:30", false)] {
        let mut port = at(CLOCK_MS);
        let mut lines = watch(&mut port, "", time);
        assert!(!is_vetoed(&mut port, &mut lines));
        // The node has not yet heard of the time by which the sequencer went.
        let block = expiry(&port);
        port.script.spread(&block);
        port.script.anchor(&block);
        port.script.confirm();
        port.front.applied(&block);
        let tells = |it: &String| it.contains("lifetime") || it == "event: delete";
        let line = port.while_confirming(|| lines.find(tells)).unwrap();
        assert_eq!(line.contains("unavailable"), expected, "{time}: {line}");
    }
}
