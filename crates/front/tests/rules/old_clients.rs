//! Clients whose hello names a format before 6.

use std::io::Write as _;

use kedge_core::{
    derive::DeriveRequest,
    error::{Code, Error},
    format::Format,
    frames::{
        Request::{Batch, Derive, Get, Ping, Status},
        Which,
    },
    write::{Action, Condition, Write, WriteId},
};

use super::*;

/// Releases 0.4.0 and 0.5.0, and those that named nothing else.
fn old_hellos() -> [Vec<Vec<u8>>; 3] {
    let hellos: [&[&str]; 3] = [
        &["kedge/1", "kedge/1 need only", "kedge/1 hints"],
        &["kedge/1", "kedge/1 need only", "kedge/1 format \x05"],
        &["kedge/1"],
    ];
    hellos.map(|offers| offers.iter().map(|it| Vec::from(*it)).collect())
}

fn hello_of_0_6_0() -> Vec<Vec<u8>> {
    ["kedge/1", "kedge/1 format \x06"].map(Vec::from).into()
}

fn reads() -> [frames::Request<'static>; 3] {
    let derive = DeriveRequest {
        path: "path",
        context: "",
        length: 32,
        generation: 0,
    };
    let (name, which) = ("a", Which::Current);
    [Derive(derive), Batch(vec![derive]), Get { name, which }]
}

fn says_to_upgrade(error: Option<Error>) -> bool {
    error.is_some_and(|it| it.code == Code::Invalid && it.message.contains("upgrade this agent"))
}

#[test]
fn an_old_clients_write_goes_no_further_at_any_format() {
    for format in [Format::V6, Format::V7] {
        let mut port = Port::of(Script::serving_at(format));
        for hello in old_hellos() {
            let id = WriteId::new(0, None, &mut rand::rng());
            let write = Write::new("a", Action::Delete, Condition::Always);
            // The scripted node fails at any request but a confirm.
            assert!(says_to_upgrade(
                port.ask_offering(hello, frames::Request::Write { id, write })
            ));
        }
    }
}

#[test]
fn an_old_client_reads_and_derives_until_format_7() {
    for format in [Format::V6, Format::V7] {
        let mut port = Port::of(Script::serving_at(format));
        port.store("a", "value");
        for request in reads() {
            assert_eq!(port.ask_offering(hello_of_0_6_0(), request.clone()), None);
            for hello in old_hellos() {
                let error = port.ask_offering(hello, request.clone());
                match format {
                    Format::V6 => assert_eq!(error, None),
                    _ => assert!(says_to_upgrade(error)),
                }
            }
        }
    }
}

#[test]
fn at_format_7_an_old_client_gets_no_key_that_needs_no_confirm() {
    let mut port = Port::of(Script::serving_at(Format::V7));
    // Or this machine's clock would end the node's lease.
    port.script.unix_ms = u64::MAX / 2;
    port.script.pass(script::MOMENT);
    port.script.confirm();
    let [derive, batch, _] = reads();
    for request in [derive, batch] {
        let mut bytes = Vec::new();
        let frame = frames::RequestFrame::new(1, port.script.view.epoch, request);
        frames::encode(&frame, &mut bytes);
        // No confirm is granted meanwhile.
        let ask = |hello| {
            let mut stream = port.connect(hello);
            stream.write_all(&bytes).unwrap();
            next_answer(&mut stream).1
        };
        assert_eq!(ask(hello_of_0_6_0()), None);
        assert!(old_hellos().map(ask).into_iter().all(says_to_upgrade));
    }
}

#[test]
fn a_node_keeps_one_old_client_of_each_app_and_none_that_is_revoked() {
    let mut port = Port::of(Script::serving_at(Format::V6));
    port.ask_offering(hello_of_0_6_0(), Ping);
    port.ask("GET /v1/status").next();
    assert!(port.front.old_clients().is_empty());

    let [of_0_4_0, of_0_5_0, earlier] = old_hellos();
    port.ask_offering(of_0_4_0, Ping);
    port.ask_offering(of_0_5_0, Status);
    let revocation = PolicyChange::RevokeInstance(caller().app, caller().instance);
    port.script.change_policy(revocation);
    port.script.confirm();
    assert!(port.ask_offering(earlier, Ping).is_some());
    let heard = port.front.old_clients().into_iter();
    let heard = Vec::from_iter(heard.map(|it| (it.app, it.format)));
    assert_eq!(heard, [(caller().app, Format::V5)]);
}
