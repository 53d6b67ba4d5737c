//! The sealed exchange, from both ends.

use std::sync::atomic::Ordering::Relaxed;

use kedge_core::{
    derive::MasterSecret,
    ids::{ClusterId, IncarnationId, Nonce},
    session::ToRegistry,
    status::Refusal,
    view::{Change, SecretState},
};
use kedge_node::{Answer, Ask, Message, Output, exchange_binding};

use kedge_testkit::script::*;

struct Exchange {
    secret: MasterSecret,
    cluster: ClusterId,
    holder: IncarnationId,
    joiner: IncarnationId,
    nonce: Nonce,
}

#[test]
fn a_sealed_reply_counts_only_for_its_own_exchange_and_the_anchored_secret() {
    let forgeries: [fn(&mut Exchange); 5] = [
        |it| it.secret = MasterSecret::from_key(key(9)),
        |it| it.cluster = ClusterId([9; 32]),
        |it| it.holder = IncarnationId([9; 32]),
        |it| it.joiner = IncarnationId([9; 32]),
        |it| it.nonce = Nonce([9; 16]),
    ];
    let mut script = Script::joining();
    for (forge, rejected) in forgeries.into_iter().zip(1..) {
        reply(&mut script, forge);
        assert_eq!(script.refusal(), Some(Refusal::AwaitingSecret));
        let counters = &script.node.gate().counters;
        assert_eq!(counters.replies_rejected.load(Relaxed), rejected);
    }
    reply(&mut script, |_| {});
    assert_eq!(script.refusal(), Some(Refusal::CatchingUp));
}

#[test]
fn only_the_peer_that_was_asked_can_answer() {
    let mut script = Script::joining();
    let (asked, id, nonce) = script.await_secret_question();
    let mut peers = [SEQUENCER, OTHER].map(|seat| script.process(seat));
    peers.sort_by_key(|peer| *peer == asked);
    let expected = [Refusal::AwaitingSecret, Refusal::CatchingUp];
    for (holder, refusal) in peers.into_iter().zip(expected) {
        let binding = exchange_binding(&root().cluster(), &holder, &script.process(ME), nonce);
        let answer = seal(&secret(), &binding);
        script.hear(holder, Message::Answer { id, answer });
        assert_eq!(script.refusal(), Some(refusal));
    }
}

#[test]
fn a_holder_seals_the_secret_only_after_a_new_confirm_shows_the_asker() {
    let (mut script, nonce) = (Script::serving(), Nonce::default());
    let ask = Ask::Secret { nonce };
    let (asker, question) = (script.process(OTHER), Message::Ask { id: 1, ask });
    let secrets_sent = |script: &Script| {
        let answers = script.sent().filter_map(|(_, message)| match message {
            Message::Answer { answer, .. } => Some(answer),
            _ => None,
        });
        answers.filter(|it| matches!(it, Answer::Secret(_))).count()
    };
    script.hear(asker, question.clone());
    script.pass(4 * SECOND);
    assert_eq!(secrets_sent(&script), 0);

    script.hear(asker, question.clone());
    script.confirm();
    assert_eq!(secrets_sent(&script), 1);

    script.hear(asker, question);
    script.change(Change::Vacate(OTHER));
    script.confirm();
    assert_eq!(secrets_sent(&script), 1);
}

fn reply(script: &mut Script, forge: fn(&mut Exchange)) {
    let (holder, id, nonce) = script.await_secret_question();
    let mut it = Exchange {
        secret: secret(),
        cluster: root().cluster(),
        holder,
        joiner: script.process(ME),
        nonce,
    };
    forge(&mut it);
    let binding = exchange_binding(&it.cluster, &it.holder, &it.joiner, it.nonce);
    let answer = seal(&it.secret, &binding);
    script.hear(holder, Message::Answer { id, answer });
}

#[test]
fn a_node_claims_each_secret_once_and_holds_whichever_wins() {
    for winner in 0..3 {
        let mut script = Script::before_the_genesis();
        let claims = [(); 3].map(|()| {
            script.confirm();
            script.await_new(|output| match output {
                Output::Registry {
                    message: ToRegistry::Claim { hash },
                    ..
                } => Some(*hash),
                _ => None,
            })
        });
        assert_eq!(std::collections::BTreeSet::from(claims).len(), 3);
        let (generation, hash) = (0, claims[winner]);
        for state in [
            SecretState::Claimed(hash),
            SecretState::Anchored { generation, hash },
        ] {
            script.change(Change::Secret(state));
            script.confirm();
        }
        assert_eq!(script.refusal(), Some(Refusal::CatchingUp));
    }
}
