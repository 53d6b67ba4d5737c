//! Reads at a node whose audit trail the registry does not anchor.

use kedge_core::{session::ToNode, status::Refusal};

use super::*;

fn confirm_later(port: &mut Port, is_anchored: bool) {
    port.script.stamp.time_ms += 5000;
    let round = port.script.begin_round().id;
    let mut confirmed = port.script.confirmed(round);
    confirmed.audit_head.take_if(|_| !is_anchored);
    port.script.answer(confirmed);
    port.script.outputs.clear();
}

fn leave_the_trail_unanchored(port: &mut Port) {
    port.script.stamp.time_ms = 1_800_000_000_000;
    confirm_later(port, false);
    let deadline = std::time::Instant::now() + PATIENCE;
    while port.script.node.gate().audit_head().is_none() {
        assert!(std::time::Instant::now() < deadline, "nothing is sealed");
        thread::sleep(script::MOMENT);
    }
    (0..2).for_each(|_| confirm_later(port, false));
}

#[test]
fn a_read_is_refused_until_the_registry_has_the_earlier_ones() {
    let mut port = Port::start();
    let read = |port: &mut Port| {
        let mut answer = port.ask_with("GET /v1/secrets/a", "Connection: close\r\n", "");
        port.while_confirming(|| String::from_iter(answer.by_ref()))
    };
    leave_the_trail_unanchored(&mut port);
    let refused = read(&mut port);
    assert!(refused.contains("audit trail is stalled"), "{refused}");
    confirm_later(&mut port, true);
    let served = read(&mut port);
    assert!(served.starts_with("HTTP/1.1 404"), "{served}");
}

#[test]
fn a_node_that_does_not_serve_says_why_at_once() {
    let mut port = Port::start();
    leave_the_trail_unanchored(&mut port);
    port.script.tell(ToNode::Denied(Refusal::Registering));
    let answer = port.ask_with("GET /v1/secrets/a", "Connection: close\r\n", "");
    let refused = String::from_iter(answer);
    let why = Refusal::Registering.to_string();
    assert!(refused.contains(&why), "{refused}");
}
