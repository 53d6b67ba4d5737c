//! What arrives in a session's datagrams, from a stranger or from an end that has the keys.

use std::{net::Ipv4Addr, time::Duration};

use kedge_core::{
    crypto::{Cipher, SecretKey},
    frames::datagram::{
        self, MAX_MESSAGE_BYTES, Message, Session, Side, Unopened,
        opening::{Fitness, Heard, Knock, Lobby},
    },
};

/// Each line is one datagram: its number, how many times its body repeats, and its plain text.
pub fn datagrams(input: &[u8]) {
    let mut node = Session::new(&[1; _], Side::Node);
    assert!(
        node.open(&mut input.to_vec())
            .is_err_and(|why| why != Unopened::Unfinished)
    );
    let cipher = Cipher::new(&SecretKey::from_bytes([1; 32]));
    for line in input.split(|&byte| byte == b'\n') {
        let [number, times, kind, place, body @ ..] = line else {
            continue;
        };
        let header = [&node.id.to_le_bytes()[..], &[*number, 0, 0, 0]].concat();
        let body = body[..body.len().min(16)].repeat((*times).into());
        let mut sealed = [&header[..], &[*kind, *place], &body].concat();
        cipher.seal((*number).into(), &header, &mut sealed, header.len());
        if let Ok(message) = node.open(&mut sealed.clone()) {
            if let Message::Frames(frames) = message {
                assert!(frames.len() <= MAX_MESSAGE_BYTES);
                datagram::pack(&frames).for_each(|message| node.seal(&message, &mut Vec::new()));
            }
            assert!(node.open(&mut sealed) == Err(Unopened::Replayed));
        }
        assert!(node.unfinished_bytes() <= 4 * MAX_MESSAGE_BYTES);
    }
}

pub fn datagram_seeds() -> Vec<Vec<u8>> {
    let pieces = b"\x02\x01\x00\x11end\n\x01\xea\x00\x01piece";
    let others = b"\x00\x01\x00\x00\x03\0\0\0\x01\x07\x09\n\x01\x08\x01\x00t\n\x02\x01\x03\x00";
    vec![pieces.into(), others.into()]
}

/// Each line is one datagram of an opening: its sender, the seconds that pass, how long a welcome it gets, whether it has
/// its token, its id, its kind, place and length, and how long it is itself.
pub fn opening(input: &[u8]) {
    let key = || SecretKey::from_bytes([1; 32]);
    let (mut lobby, mut knock) = (Lobby::new(key()), Knock::new(0));
    let (mut now, mut credits) = (Duration::ZERO, [0; 4]);
    lobby.hear(input, Ipv4Addr::UNSPECIFIED.into(), now);
    knock.hear(input);
    for line in input.split(|&byte| byte == b'\n') {
        let &[
            sender,
            seconds,
            welcome,
            has_token,
            id,
            a,
            b,
            c,
            d,
            low,
            high,
            ..,
        ] = line
        else {
            continue;
        };
        let (from, id) = (
            Ipv4Addr::from_bits((sender % 4).into()).into(),
            u64::from(id % 16),
        );
        let token = datagram::token(&key(), id, from) * u64::from(has_token % 2);
        let mut sent = [
            &id.to_le_bytes()[..],
            &[0xff; 4],
            &[a, b, c, d],
            &token.to_le_bytes(),
        ]
        .concat();
        sent.resize(usize::from(u16::from_le_bytes([low, high])) % 2048, 0);
        now += Duration::from_secs((seconds % 8).into());
        knock.hear(&sent);
        let reply = match lobby.hear(&sent, from, now) {
            Some(Heard::Reply(reply)) => reply,
            Some(Heard::Tap(visitor)) => lobby.here(visitor, Fitness::Well),
            Some(Heard::Hello(visitor, _)) => {
                lobby.welcome(visitor, &vec![0; 32 * usize::from(welcome)], ())
            }
            Some(Heard::Finish(visitor, ..)) if token != 0 => visitor.decline(),
            Some(Heard::Finish(..)) => panic!("it has no token"),
            None => Vec::new(),
        };
        let credit = &mut credits[usize::from(sender % 4)];
        *credit = (*credit + sent.len())
            .checked_sub(reply.len())
            .expect("it gets no more than it sent");
    }
}

pub fn opening_seeds() -> Vec<Vec<u8>> {
    let hello = b"\0\0\x40\0\0\0\0\xdc\x05\xb0\x04\n\0\0\x40\0\0\0\x01\xdc\x05\xb0\x04\n";
    let finish = b"\0\0\0\x01\0\x02\0\x09\0\x21\0";
    let long_welcome = b"\0\0\x70\0\0\0\0\x09\0\xb0\x04\n".repeat(4);
    let to_client = b"\0\0\0\0\0\x03\0\0\0\x18\0\n\0\0\0\0\0\x01\0\x09\0\x21\0";
    vec![
        [&hello[..], finish].concat(),
        long_welcome,
        to_client.into(),
        [
            &b"\0\0\0\0\0\x04\0\0\0\x18\0\n"[..],
            hello,
            b"\0\0\0\x01\0\x06\0\0\0\x18\0",
        ]
        .concat(),
    ]
}
