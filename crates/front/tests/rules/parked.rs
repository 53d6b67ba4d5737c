//! The library's reads that come together share a confirm, and no later one has a part in it.

use std::{collections::BTreeMap, ops::Range};

use kedge_core::error::Code;

use super::*;

fn send_gets(stream: &mut impl Write, ids: Range<u64>, epoch: u64) {
    let mut bytes = Vec::new();
    for id in ids {
        let (name, which) = (["a", "missing"][id as usize % 2], frames::Which::Current);
        let request = frames::Request::Get { name, which };
        frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    }
    stream.write_all(&bytes).unwrap();
}

/// The failure of each of the next answers, in the order of their ids.
fn failures(stream: &mut impl Read, count: usize) -> Vec<Option<Code>> {
    let mut found = BTreeMap::new();
    while found.len() < count {
        let (id, error) = next_answer(stream);
        assert!(found.insert(id, error.map(|it| it.code)).is_none());
    }
    found.into_values().collect()
}

#[test]
fn reads_share_only_a_round_that_began_after_they_came() {
    let mut port = Port::start();
    port.store("a", "v".repeat(4000).leak());
    let mut stream = port.connect(Hello::new(None, Need::Only).protocols());
    send_gets(&mut stream, 2..102, port.script.view.epoch);
    let first_round = port.next_request();
    send_gets(&mut stream, 102..122, port.script.view.epoch);
    let Request::Confirm { token, .. } = port.next_request() else {
        panic!("a read asks for a confirm")
    };
    port.grant(first_round);
    assert_eq!(
        failures(&mut stream, 100),
        [None, Some(Code::NotFound)].repeat(50)
    );
    let result = Err(Refusal::Removed);
    port.front.reply(Reply::Confirmed { token, result });
    assert_eq!(failures(&mut stream, 20), [Some(Code::Unavailable); 20]);
}

/// How many of 20 reads are refused at this rate, if the node grants so many rounds.
fn refused_at(reads: u32, rounds: usize) -> usize {
    let mut port = Port::start();
    let rates = Rates {
        reads: Some(reads),
        ..Rates::default()
    };
    (port.script).change_policy(PolicyChange::Rates(caller().app, rates));
    port.script.confirm();
    let mut stream = port.connect(Hello::new(None, Need::Only).protocols());
    send_gets(&mut stream, 1..21, port.script.view.epoch);
    (0..rounds).for_each(|_| port.grant_confirm());
    let failures = failures(&mut stream, 20).into_iter();
    assert!(port.requests.try_recv().is_err());
    failures.filter(|it| *it == Some(Code::Overloaded)).count()
}

#[test]
fn each_is_charged_and_an_app_past_its_rate_waits_for_no_round() {
    assert!((15..20).contains(&refused_at(1, 1)));
    assert_eq!(refused_at(0, 0), 20);
}
