//! Requests that a host has held in a connection.

use super::*;

#[test]
fn a_keyed_write_is_refused_if_its_connection_was_silent_for_minutes() {
    for (minutes, is_taken) in [([4, 4], true), ([16, 0], false)] {
        let mut port = Port::start();
        let mut stream = BufReader::new(port.connect(Vec::new()));
        let ask = |stream: &mut BufReader<StreamOwned<_, _>>, request: &str| {
            let head = format!("{request} HTTP/1.1\r\nHost: kedge\r\nIdempotency-Key: k\r\n\r\n");
            stream.get_mut().write_all(head.as_bytes()).unwrap();
        };
        // The request in between must not make the connection pass for fresh.
        for minutes in minutes.into_iter().chain([0]) {
            ask(&mut stream, "HEAD /v1/secrets/a");
            port.grant_confirm();
            (&mut stream)
                .lines()
                .find(|it| it.as_ref().unwrap().is_empty());
            port.script.stamp.time_ms += minutes * 60_000;
            port.script.confirm();
        }
        ask(&mut stream, "DELETE /v1/secrets/a");
        port.grant_confirm();
        if is_taken {
            assert!(matches!(port.next_request(), Request::Write { .. }));
        } else {
            let lines = Vec::from_iter(stream.lines().map_while(Result::ok));
            assert!(port.requests.try_recv().is_err(), "it was passed on");
            assert_eq!(lines[0], "HTTP/1.1 504 Gateway Timeout");
        }
    }
}
