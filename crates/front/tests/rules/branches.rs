//! Library clients of a registry that has started cold.

use kedge_core::frames::{LEASE_IS_STALE, Reply, ReplyFrame, RequestFrame, Which};

use super::*;

/// The message of the error that it gets.
pub fn refusal_of(port: &mut Port, epoch: u64, request: frames::Request<'_>) -> String {
    let (mut stream, mut bytes) = (port.connect(Hello::without_hints().protocols()), Vec::new());
    let id = 1;
    frames::encode(&RequestFrame::new(id, epoch, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    port.while_confirming(|| {
        loop {
            let mut bytes = vec![0; 4];
            stream.read_exact(&mut bytes).unwrap();
            let length = u32::from_le_bytes(bytes[..].try_into().unwrap());
            bytes.resize(4 + length as usize, 0);
            stream.read_exact(&mut bytes[4..]).unwrap();
            match frames::decode::<ReplyFrame>(&bytes).unwrap().unwrap().0 {
                ReplyFrame { id: 0, .. }
                | ReplyFrame {
                    reply: Reply::Directions(_),
                    ..
                } => {}
                ReplyFrame {
                    reply: Reply::Refused(error, _),
                    ..
                } => return error.message,
                _ => return String::new(),
            }
        }
    })
}

#[test]
fn nothing_is_read_under_a_lease_from_before_the_cold_start() {
    let mut port = Port::start();
    port.store("a", "value");
    let before = port.script.view.epoch;
    port.script.start_cold(1 << 24);
    port.script.confirm();
    port.script.commit_in_term();
    port.script.confirm();
    let (name, which) = ("a", Which::Current);
    for (epoch, expected) in [(before, LEASE_IS_STALE), (port.script.view.epoch, "")] {
        let get = frames::Request::Get { name, which };
        assert_eq!(refusal_of(&mut port, epoch, get), expected);
    }
}
