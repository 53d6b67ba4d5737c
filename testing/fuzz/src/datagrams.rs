//! What arrives in a session's datagrams, from a stranger or from an end that has the keys.

use kedge_core::{
    crypto::{Cipher, SecretKey},
    frames::datagram::{self, MAX_MESSAGE_BYTES, Message, Session, Side, Unopened},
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
