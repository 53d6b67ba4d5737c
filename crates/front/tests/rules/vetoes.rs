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

/// A known issue: see docs/known-issues.md. The heartbeat says that no change is missing, yet by its client's clock `a` has ended.
#[test]
#[should_panic(expected = "the watch follows cluster time")]
fn known_issue_a_watchs_date_vetoes_nothing() {
    let mut port = at(CLOCK_MS);
    let headers = "Date: Fri, 15 Jan 2027 10:00:00 GMT\r\nConnection: close\r\n";
    let mut is_vetoed = |request| {
        let mut lines = port.ask_with(request, headers, "");
        let tells = |it: &String| it.contains("clocks_disagree") || it == "event: heartbeat";
        let line = port.while_confirming(|| lines.find(tells)).unwrap();
        line.contains("clocks_disagree")
    };
    assert!(is_vetoed("GET /v1/secrets"));
    assert!(is_vetoed("GET /v1/watch"), "the watch follows cluster time");
}
