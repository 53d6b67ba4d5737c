//! What one app may make every node hold.

use std::sync::Arc;

use kedge_core::{
    ids::{Hash, Nonce},
    limits::MIN_IDEMPOTENCY_KEYS,
    policy::{PolicyChange, Quota},
    session::ToNode,
    write::{Action, Condition, Outcome, Write, WriteId},
};
use kedge_node::{ClientWrite, Forwarded, HashedWrite, Message, Output};

use crate::script::*;

#[test]
fn an_apps_idempotency_keys_are_limited_and_those_it_has_still_answer() {
    let mut script = Script::sequencing();
    let quota = Quota {
        secrets: 1,
        ..Quota::default()
    };
    script.change_policy(PolicyChange::App(caller().app, quota));
    let keys: Vec<_> = (0..MIN_IDEMPOTENCY_KEYS).collect();
    for keys in keys.chunks(1000) {
        let outcomes = delete_under(&mut script, keys);
        assert!(outcomes.iter().all(|it| *it == Outcome::NotFound));
    }
    assert_eq!(
        delete_under(&mut script, &[0, MIN_IDEMPOTENCY_KEYS]),
        [Outcome::NotFound, Outcome::TooManyIdempotencyKeys]
    );
}

/// Has the node, as the sequencer, decide one delete under each key.
fn delete_under(script: &mut Script, keys: &[u64]) -> Vec<Outcome> {
    // A key's lifetime needs cluster time that is moving.
    for _ in 0..2 {
        script.stamp.time_ms += 1;
        script.confirm();
    }
    let (birth, caller) = (script.stamp.head.height, Arc::new(caller()));
    let forward = |&key: &u64| Forwarded {
        ticket: key,
        job: Some(ClientWrite {
            caller: caller.clone(),
            id: WriteId {
                birth,
                nonce: Nonce(Hash::of("id", &(birth, key)).truncated()),
            },
            hashed: Arc::new(HashedWrite {
                request_hash: [0; 16],
                value_hash: [0; 16],
                write: Write {
                    idempotency_key: Some(key.to_string()),
                    ..Write::new("name", Action::Delete, Condition::Always)
                },
            }),
        }),
    };
    let (term, writes) = (script.stamp.term, keys.iter().map(forward).collect());
    script.outputs.clear();
    script.hear(script.process(OTHER), Message::Forward { term, writes });
    loop {
        script.pass(MOMENT);
        let block = script.last_block().unwrap();
        script.anchor(&block);
        script.tell(ToNode::Notice(script.stamp));
        let receipts = script.outputs.iter().flat_map(|output| match output {
            Output::Applied(block) => block.receipts(),
            _ => &[],
        });
        let outcomes: Vec<_> = receipts.map(|receipt| receipt.outcome).collect();
        if outcomes.len() == keys.len() {
            return outcomes;
        }
    }
}
