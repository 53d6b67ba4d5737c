//! What arrives on links.

use bytes::Bytes;
use kedge_core::{
    attest::{Attestation, Evidence},
    beacon,
    derive::DeriveRequest,
    frames::{self, Reply, ReplyFrame, Request, RequestFrame, RosterUpdate},
    hello::{Hello, Need},
    ids::{Hash, Nonce},
    lease::Roster,
    log::{Block, Header},
    session::{ToNode, ToRegistry},
    wire,
    write::{Action, Condition, Write, WriteId},
};
use kedge_node::{Envelope, Message, Route, Spread};
use kedge_registry::{PeerMessage, admin};
use kedge_testkit::store::Write::Signed;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    registry::{KEYS, stranger_seeds},
    store::TRUTH,
};

pub fn messages(input: &[u8]) {
    if let Some(envelope) = decode::<Envelope>(input) {
        envelope.weight();
    }
    if let Some(evidence) = decode::<Evidence>(input) {
        let _ = evidence.attest(&KEYS.trust, &KEYS.admins[0]);
    }
    decode::<Result<Attestation, String>>(input);
    decode::<ToRegistry>(input);
    decode::<ToNode>(input);
    decode::<PeerMessage>(input);
    decode::<admin::Request>(input);
    decode::<admin::Reply>(input);
    decode::<beacon::Query>(input);
    beacon::Query::decode(input);
    if let Some(answer) = decode::<beacon::Answer>(input) {
        answer.verify(&KEYS.trust.registry, &KEYS.trust.cluster());
    }
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let block = TRUTH.last();
    let message = Message::Spread(Spread {
        term: 1,
        block: Some(block.clone()),
        anchored: block.head(),
        stored: 1,
        route: Route::default(),
    });
    let (era, epoch) = (0, 1);
    let envelope = wire::encode(&Envelope {
        era,
        epoch,
        message,
    });
    [vec![envelope], stranger_seeds()].concat()
}

/// Hashes and signatures cover encodings, so what decodes must encode to something stable.
fn decode<T: Serialize + DeserializeOwned>(input: &[u8]) -> Option<T> {
    let value = wire::decode(input).ok()?;
    let again = wire::encode(&value);
    assert_eq!(wire::encode(&wire::decode::<T>(&again).unwrap()), again);
    Some(value)
}

/// The input is a body, since no fuzzer would find the hash for its header.
pub fn blocks(body: &[u8]) {
    let header = Header {
        body: Hash::of_bytes(body),
        ..Header::genesis()
    };
    for bytes in [body.into(), [&wire::encode(&header), body].concat()] {
        if let Ok(block) = Block::decode(Bytes::from(bytes)) {
            let (effects, receipts) = (block.effects().into(), block.receipts().into());
            let rebuilt = Block::new(header.clone(), effects, receipts);
            assert!(rebuilt.effects() == block.effects());
            assert!(block.values_start() <= block.bytes().len());
        }
    }
}

pub fn block_seeds() -> Vec<Vec<u8>> {
    let mut truth = TRUTH.clone();
    let puts = truth.block(&[1, 1, 2, 1, 1].map(|n| Signed(n, 9, 3)));
    let body = |block: &Block| {
        wire::decode_prefix::<Header>(block.bytes())
            .unwrap()
            .1
            .into()
    };
    vec![body(TRUTH.last()), body(&puts)]
}

pub fn frames(input: &[u8]) {
    if let Some(hello) = Hello::read(input.split(|&byte| byte == b',')) {
        let protocols = hello.protocols();
        assert_eq!(
            Hello::read(protocols.iter().map(Vec::as_slice)),
            Some(hello)
        );
    }
    let framed = [&(input.len() as u32).to_le_bytes(), input].concat();
    for bytes in [input, &framed] {
        if let Ok(Some((RequestFrame { request, .. }, used))) = frames::decode(bytes) {
            assert!(used <= bytes.len());
            let _ = match request {
                Request::Derive(request) => request.check(),
                Request::Write { write, .. } => write.check(),
                _ => Ok(()),
            };
        }
        if let Ok(Some((ReplyFrame { reply, .. }, _))) = frames::decode(bytes)
            && let Reply::Lease { lease, roster } | Reply::Leased { lease, roster, .. } = reply
        {
            let (nonce, trust) = (Nonce::default(), &KEYS.trust);
            assert!((lease.verify(&nonce, &trust.registry, &trust.cluster())).is_err());
            let roster = roster.apply(&Roster::default());
            RosterUpdate::between(&Roster::default(), &roster);
        }
    }
}

pub fn frame_seeds() -> Vec<Vec<u8>> {
    let derive = DeriveRequest {
        path: "a/b",
        context: "c",
        length: 32,
        generation: 0,
    };
    let write = Request::Write {
        id: WriteId {
            may_be_repeated: false,
            series: None,
            call: None,
            birth: 1,
            nonce: Nonce::default(),
        },
        write: Write::new("name", Action::put("value"), Condition::Absent),
    };
    let (id, epoch) = (1, 1);
    let (nonce, need) = (Some(Nonce::default()), Need::Extra);
    [Request::Batch(vec![derive; 2]), write]
        .map(|request| wire::encode(&RequestFrame::new(id, epoch, request)))
        .into_iter()
        .chain([Hello::new(nonce, need).protocols().join(&b',')])
        .collect()
}
