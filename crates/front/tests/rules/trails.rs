//! Reads at a node whose audit trail the registry does not anchor.

use kedge_core::session::Confirmed;

use super::*;

#[test]
fn a_read_is_refused_until_the_registry_has_the_earlier_ones() {
    let mut port = Port::start();
    let status = |port: &mut Port| {
        let mut answer = port.ask("GET /v1/secrets/a");
        port.while_confirming(|| answer.next().unwrap())
    };
    port.script.stamp.time_ms += 1000;
    port.script.confirm();
    let gate = port.script.node.gate();
    let deadline = std::time::Instant::now() + PATIENCE;
    while gate.audit_head().is_none() {
        assert!(std::time::Instant::now() < deadline, "nothing is sealed");
        std::thread::sleep(Duration::from_millis(10));
    }
    for _ in 0..2 {
        port.script.stamp.time_ms += 5000;
        let round = port.script.await_round();
        port.script.answer(Confirmed {
            audit_head: None,
            ..port.script.confirmed(round)
        });
    }
    assert_eq!(status(&mut port), "HTTP/1.1 503 Service Unavailable");
    port.script.confirm();
    assert_eq!(status(&mut port), "HTTP/1.1 404 Not Found");
}
