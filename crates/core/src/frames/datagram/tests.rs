use std::collections::BTreeSet;

use proptest::prelude::*;

use super::*;

fn ends() -> (Session, Session) {
    let exported = std::array::from_fn(|index| index as u8);
    let end = |side| Session::new(&exported, side);
    (end(Side::Client), end(Side::Node))
}

fn sealed(session: &mut Session, message: &Message<'_>) -> Vec<Vec<u8>> {
    let mut out = Vec::new();
    session.seal(message, &mut out);
    out.chunks(DATAGRAM_BYTES).map(Vec::from).collect()
}

/// Python's `cryptography` sealed these, as the module describes it.
#[test]
fn each_kind_of_datagram_keeps_its_bytes() {
    let (mut client, _) = ends();
    for (message, bytes) in [
        (
            Message::Frames(b"a".into()),
            "00010203040506070000000064fe831678b8e8abd3c1997c4bc0d0c544e3d6",
        ),
        (
            Message::Token {
                token: 7,
                datagram_bytes: TOKEN_DATAGRAM_BYTES,
            },
            "000102030405060701000000e4940cab6c0d9dcbebe54209bd675c95cb5913d225cd81f6d108",
        ),
        (
            Message::TooLong(7),
            "00010203040506070200000089aebe27ae82ac720938ed0a0e1dde9a795ea7af3042e86a93cb",
        ),
        (
            Message::Bye,
            "0001020304050607030000007b07699acc5ac2a996086991aedd5e3a20e7",
        ),
        (
            Message::First(b"a".into()),
            "00010203040506070400000002c969784606ce0627f0a5c91cc77ce25e9a67",
        ),
        (
            Message::Ruling(b"a".into()),
            "000102030405060705000000d0f4088691f720bb048000a7ba6c16bdd6c5df",
        ),
    ] {
        assert_eq!(hex::encode(sealed(&mut client, &message).concat()), bytes);
    }
}

#[test]
fn a_datagram_opens_once_unaltered_and_only_at_the_other_end() {
    let (mut client, mut node) = ends();
    let message = Message::Frames(b"secret frames".into());
    let datagram = sealed(&mut client, &message).remove(0);
    assert!(!datagram.windows(6).any(|it| it == b"secret"));
    assert_eq!(session_of(&datagram), Some(node.id));
    for bit in 0..8 * datagram.len() {
        let mut altered = datagram.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        assert!(node.open(&mut altered) == Err(Unopened::Forged));
    }
    assert!(client.open(&mut datagram.clone()) == Err(Unopened::Forged));
    assert!(node.open(&mut datagram.clone()) == Ok(message));
    assert!(node.open(&mut datagram.clone()) == Err(Unopened::Replayed));
    assert_eq!(session_of(&reset(node.id)), None);
}

#[test]
fn a_token_is_as_long_as_asked_and_a_spent_session_seals_nothing() {
    let (mut client, mut node) = ends();
    for datagram_bytes in [TOKEN_DATAGRAM_BYTES, 500, DATAGRAM_BYTES] {
        let token = 7;
        let message = Message::Token {
            token,
            datagram_bytes,
        };
        let mut datagram = sealed(&mut client, &message).concat();
        assert_eq!(datagram.len(), datagram_bytes);
        assert!(node.open(&mut datagram) == Ok(message));
    }
    client.sealed = MAX_NUMBER;
    assert!(sealed(&mut client, &Message::Bye).is_empty());
}

#[test]
fn unfinished_messages_are_bounded() {
    let (mut client, mut node) = ends();
    let longest = Message::Frames(vec![1; MAX_MESSAGE_BYTES].into());
    for _ in 0..20 {
        let mut piece = sealed(&mut client, &longest).remove(3);
        assert!(node.open(&mut piece) == Err(Unopened::Unfinished));
    }
    assert_eq!(node.unfinished_bytes(), MAX_UNFINISHED * MAX_MESSAGE_BYTES);
}

proptest! {
    #[test]
    fn the_window_admits_each_recent_number_once(numbers in prop::collection::vec(0..400u32, 0..600)) {
        let (mut window, mut seen) = (Window::default(), BTreeSet::new());
        for number in numbers {
            let is_recent = seen.last().is_none_or(|newest| number + 128 > *newest);
            prop_assert_eq!(window.is_new(number), is_recent && !seen.contains(&number));
            if window.is_new(number) {
                window.note(number);
                seen.insert(number);
            }
        }
    }

    #[test]
    fn frames_arrive_whole_in_any_order_or_are_said_to_be_too_long(
        lengths in prop::collection::vec(prop_oneof![0..60usize, 1100..1200usize, 0..20_000usize], 1..=MAX_UNFINISHED),
        seed: u64,
    ) {
        use rand::{SeedableRng, seq::SliceRandom};
        let (mut client, mut node) = ends();
        let (mut all, mut expected) = (Vec::new(), BTreeSet::new());
        for (id, length) in (0..).zip(lengths) {
            let (value, start): (Vec<_>, _) = ((0..length).map(|it| (it / 7) as u8).collect(), all.len());
            frames::encode(&ReplyFrame { id, reply: Reply::Keys(&value) }, &mut all);
            expected.insert((id, Some(all[start..].to_vec()).filter(|it| it.len() <= MAX_MESSAGE_BYTES)));
        }
        let mut datagrams: Vec<_> = pack(&all).flat_map(|it| sealed(&mut node, &it)).collect();
        datagrams.shuffle(&mut rand::rngs::StdRng::seed_from_u64(seed));
        for datagram in &mut datagrams {
            match client.open(datagram) {
                Ok(Message::TooLong(id)) => prop_assert!(expected.remove(&(id, None))),
                Ok(Message::Frames(run)) => {
                    let mut run = &run[..];
                    while let Some((id, length)) = frames::outline(run) {
                        prop_assert!(expected.remove(&(id, run.split_off(..length).map(Vec::from))));
                    }
                    prop_assert!(run.is_empty());
                }
                other => prop_assert!(other == Err(Unopened::Unfinished)),
            }
        }
        prop_assert!(expected.is_empty() && client.unfinished_bytes() == 0);
    }
}

#[test]
fn an_answer_never_arrives_without_the_version_that_goes_ahead_of_it() {
    let long = vec![0; MAX_MESSAGE_BYTES];
    let answers = [20, BODY_BYTES - 12, 5000, MAX_MESSAGE_BYTES - 12];
    for (before, answer) in (BODY_BYTES - 60..BODY_BYTES).flat_map(|it| answers.map(|to| (it, to)))
    {
        let (mut all, first) = (Vec::new(), Reply::Keys(&long[..before]));
        let mut add = |id, reply| {
            frames::encode(&ReplyFrame { id, reply }, &mut all);
            all.len()
        };
        let start = add(1, first);
        add(0, Reply::reached(7));
        add(2, Reply::Keys(&long[..answer]));
        match pack_replies(&all).last().unwrap() {
            Message::Frames(last) => assert!(last.ends_with(&all[start..]), "{before}, {answer}"),
            last => assert!(last == Message::TooLong(2) && all.len() - start > MAX_MESSAGE_BYTES),
        }
    }
}

#[test]
fn only_what_a_client_will_ask_again_goes_stale() {
    let encoded = |requests: &[Request<'_>]| {
        let mut bytes = Vec::new();
        for request in requests.iter().cloned() {
            frames::encode(
                &RequestFrame {
                    id: 1,
                    request_id: "",
                    epoch: 1,
                    request,
                },
                &mut bytes,
            );
        }
        bytes
    };
    let derive = Request::Derive(crate::derive::DeriveRequest {
        path: "a",
        context: "",
        length: 32,
        generation: 0,
    });
    let lease = Request::Lease {
        seen: None,
        nonce: Default::default(),
        roster: None,
        signer: None,
    };
    let derives = encoded(&[derive.clone(), derive.clone()]);
    assert_eq!(stale_derives(&derives, STALE), None);
    assert_eq!(stale_derives(&derives, 2 * STALE), Some(2));
    let mixed = encoded(&[derive.clone(), lease, Request::Ping]);
    assert_eq!(stale_derives(&mixed, SUPERSEDED), None);
    assert_eq!(stale_derives(&mixed, 2 * SUPERSEDED), Some(1));
    let with_a_read = encoded(&[
        derive,
        Request::Get {
            name: "a",
            which: frames::Which::Current,
        },
    ]);
    assert_eq!(stale_derives(&with_a_read, 2 * SUPERSEDED), None);
}
