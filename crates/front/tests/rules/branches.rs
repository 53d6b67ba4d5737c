//! Library clients of a registry that has started cold.

use kedge_core::{
    branches::{BranchId, Seen},
    format::Format,
    frames::{LEASE_IS_STALE, Reply, ReplyFrame, RequestFrame, Which},
};

use super::*;

/// The message of the error that it gets.
pub fn refusal_of(port: &mut Port, epoch: u64, request: frames::Request<'_>) -> String {
    let answer = answer_to(port, Format::NEWEST, epoch, request);
    match frames::decode::<ReplyFrame>(&answer)
        .unwrap()
        .unwrap()
        .0
        .reply
    {
        Reply::Refused(error, _) => error.message,
        _ => String::new(),
    }
}

/// Its whole frame, for a client that reads formats up to this one.
fn answer_to(port: &mut Port, format: Format, epoch: u64, request: frames::Request<'_>) -> Vec<u8> {
    let hello = Hello {
        format,
        ..Hello::without_hints()
    };
    let (mut stream, mut bytes) = (port.connect(hello.protocols()), Vec::new());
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
            let frame = frames::decode::<ReplyFrame>(&bytes).unwrap().unwrap().0;
            if frame.id != 0 && !matches!(frame.reply, Reply::Directions(_)) {
                return bytes;
            }
        }
    })
}

fn lease_after(branch: Option<BranchId>) -> frames::Request<'static> {
    frames::Request::Lease {
        nonce: Default::default(),
        roster: None,
        signer: None,
        seen: Some(Seen {
            branch,
            ..Seen::default()
        }),
    }
}

#[test]
fn a_lease_comes_with_its_branch_if_the_client_reads_that_and_is_judged_by_it() {
    let mut port = Port::start();
    port.script.start_cold(1 << 24);
    port.script.confirm();
    port.script.commit_in_term();
    port.script.confirm();
    let epoch = port.script.view.epoch;
    let own = Some(BranchId(epoch));
    for (format, expected) in [(Format::V7, None), (Format::V8, own)] {
        let answer = answer_to(&mut port, format, 0, lease_after(None));
        let frame = frames::decode::<ReplyFrame>(&answer).unwrap().unwrap().0;
        assert!(matches!(frame.reply, Reply::Leased { branch, .. } if branch == expected));
        assert!(Format::needed_by(&frame) <= format);
    }
    assert_eq!(refusal_of(&mut port, epoch, lease_after(own)), "");
    let refusal = refusal_of(&mut port, epoch, lease_after(Some(BranchId(0))));
    assert!(refusal.contains("rolled back"), "{refusal}");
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
