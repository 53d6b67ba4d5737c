//! The first node dies with a value half spread: the sequencer has it, and this node never gets it.

use std::sync::Arc;

use bytes::Bytes;
use kedge_core::log::{Block, Effect, Key, Record, ValueRef};
use kedge_node::{Answer, Ask, Message, Outline, Piece, Spread};

use crate::script::*;

#[test]
fn an_outline_without_its_value_earns_no_ack_until_the_block_is_fetched() {
    let mut script = Script::serving();
    let (value, digests) = (Bytes::from("value"), secret().digest_key());
    let (version, len, hash) = (1, 5, digests.value_hash(&value));
    let key = Key::secret(caller().app.id(), "name");
    let record = Record::plain(key, ValueRef { version, len, hash }, None, None);
    let mut header = child_of(&script.header).header().clone();
    (header.version, header.digest) = (version, digests.record(&record));
    let block = Block::new(header, vec![Effect::Put { record, value }], Vec::new());
    let outline = Outline {
        height: block.head().height,
        listing: block.bytes().slice(..block.values_start()),
        pieces: Arc::new(vec![Piece(Some(hash), Bytes::new())]),
    };
    let news = Spread {
        block: None,
        ..script.news_of(&block)
    };
    script.hear(script.process(SEQUENCER), Message::Outlined(news, outline));
    let next = child_of(block.header());
    script.spread(&next);
    let (peer, id, ask) = script.await_question();
    assert!(matches!(ask, Ask::Blocks { .. }));
    assert!(!script.has_acked(&block) && !script.has_acked(&next));

    let (blocks, anchored) = (vec![block], script.stamp.head);
    let answer = Answer::Blocks { blocks, anchored };
    script.hear(peer, Message::Answer { id, answer });
    script.pass(MOMENT);
    assert!(script.has_acked(&next));
}
