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

/// The secret `a` has an hour to live, and the servers' clocks are two hours ahead.
fn ahead() -> Port {
    let mut port = Port::start();
    let key = Key::secret(caller().app.id(), "a");
    let block = port.block_of([key], "value", Some(CLOCK_MS + HOUR));
    port.script.spread(&block);
    port.script.anchor(&block);
    port.script.stamp.time_ms = CLOCK_MS + 2 * HOUR;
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
