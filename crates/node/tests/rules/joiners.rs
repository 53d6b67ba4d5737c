//! What a joiner tells the registry, whose window goes by that.

use std::sync::Arc;

use kedge_core::{
    ids::Nonce,
    log::{Digest, Header},
    seats::Seat,
    session::{ToNode, ToRegistry},
    status::{Refusal, Report},
    view::{Change, Slot, SlotState},
};
use kedge_node::{Message, Output, exchange_binding};
use kedge_store::Disk;
use kedge_testkit::script::*;

fn joiner() -> Script {
    in_state(SlotState::Joining)
}

fn in_state(state: SlotState) -> Script {
    let mut script = Script::serving();
    make(&mut script, state);
    script
}

fn make(script: &mut Script, state: SlotState) {
    let slot = Slot {
        state,
        ..Slot::clone(&script.view.slots[&ME])
    };
    script.change(Change::Slot(ME, Arc::new(slot)));
    script.confirm();
}

/// Its last report after three seconds, in each half of which `step` is taken.
fn report_after(script: &mut Script, step: impl Fn(&mut Script)) -> Report {
    for _ in 0..6 {
        step(script);
        script.confirm();
        script.pass(SECOND / 2);
    }
    reports(script).last().unwrap()
}

fn reports(script: &Script) -> impl Iterator<Item = Report> {
    script.outputs.iter().filter_map(|it| match it {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => confirm.report.clone(),
        _ => None,
    })
}

fn claims_to_store(report: &Report) -> bool {
    report.height.is_some()
        || (matches!(report.refusal, Some(Refusal::Copying | Refusal::CatchingUp))
            && !report.is_idle)
}

fn tries_to_register(script: &mut Script) -> bool {
    script.outputs.clear();
    let (id, nonce, ready) = (0, Nonce::default(), true);
    script.tell(ToNode::Pong { id, nonce, ready });
    script.pass(2 * SECOND);
    (script.outputs.iter()).any(|it| matches!(it, Output::Attest(_)))
}

#[test]
fn a_joiner_claims_to_store_blocks_only_while_it_acknowledges_them() {
    let mut script = joiner();
    assert!(claims_to_store(&report_after(&mut script, Script::commit)));
    assert!(claims_to_store(&report_after(&mut script, |_| {})));

    script.held_syncs = Some(Vec::new());
    assert!(!claims_to_store(&report_after(&mut script, Script::commit)));
    script.finish_syncs();
    script.finish_syncs();
    script.held_syncs = None;
    assert!(claims_to_store(&report_after(&mut script, Script::commit)));

    let is_cut_off = |script: &mut Script| script.anchor(&child_of(&script.header));
    assert!(!claims_to_store(&report_after(&mut script, is_cut_off)));
}

/// The stored height may be waiting for its ack, and would then never show that it lags.
#[test]
fn a_joiner_that_withholds_an_ack_says_at_once_that_it_is_idle() {
    let mut script = joiner();
    report_after(&mut script, Script::commit);
    script.pass(SECOND);
    let (mut script, skipped) = crate::acks::offer_a_copy(script, 1);
    let next = child_of(skipped.header());
    script.spread(&next);
    script.pass(10 * MOMENT);
    assert!(!script.has_acked(&next));
    assert!(reports(&script).last().unwrap().is_idle);

    script.anchor(&skipped);
    assert!(claims_to_store(&report_after(&mut script, Script::commit)));
}

#[test]
fn an_idle_joiner_tells_its_true_state() {
    let mut script = joiner();
    let unmatched = block(Header {
        digest: Digest([7; 16]),
        ..child_of(&script.header).header().clone()
    });
    script.held_syncs = Some(Vec::new());
    script.spread(&unmatched);
    script.anchor(&unmatched);
    report_after(&mut script, |_| {});
    let report = reports(&script).find(|it| it.is_idle).unwrap();
    assert_eq!(report.refusal, Some(Refusal::Copying));
}

#[test]
fn a_joiner_on_trial_claims_to_store_blocks_only_once_the_sequencer_hears_it() {
    let mut script = in_state(SlotState::Trial);
    let mut claims = |is_heard: bool| {
        let commit = |script: &mut Script| {
            let block = child_of(&script.header);
            let mut news = script.news_of(&block);
            news.route.heard = is_heard.then_some(ME).into_iter().collect();
            script.hear(script.process(SEQUENCER), Message::Spread(news));
            script.anchor(&block);
        };
        report_after(&mut script, commit);
        script.outputs.clear();
        report_after(&mut script, commit);
        reports(&script).any(|it| claims_to_store(&it))
    };
    assert!(!claims(false));
    assert!(claims(true));
}

#[test]
fn a_joiner_that_was_sent_back_asks_again_only_once_its_disk_works() {
    let mut script = joiner();
    script.held_syncs = Some(Vec::new());
    report_after(&mut script, Script::commit);
    script.tell(ToNode::Denied(Refusal::Waiting));
    assert!(!tries_to_register(&mut script));
    assert!(matches!(script.refusal(), Some(Refusal::Disk(_))));

    script.finish_syncs();
    script.finish_syncs();
    assert!(tries_to_register(&mut script));
}

/// A registry that went back may have forgotten it, and a recovery needs its word.
#[test]
fn a_member_registers_whatever_its_disk_does_and_reports_a_sync_that_hangs() {
    let mut script = Script::serving();
    script.held_syncs = Some(Vec::new());
    assert!(report_after(&mut script, Script::commit).waits.sync_ms >= 2000);
    script.tell(ToNode::Denied(Refusal::Registering));
    assert!(tries_to_register(&mut script));
}

/// It goes on without a file only once it has seen a majority store blocks, and outside it sees none.
#[test]
fn a_joiner_whose_store_does_not_open_asks_again_now_and_then() {
    let mut script = joiner();
    let names = script.disk.list().unwrap();
    let segments = names.iter().filter(|it| it.contains("-v1-"));
    segments.for_each(|name| script.disk.wear_out(name, 0));
    script.reboot();
    make(&mut script, SlotState::Joining);
    assert!(matches!(script.refusal(), Some(Refusal::Disk(_))));

    let tries = [(); 3].map(|()| {
        script.tell(ToNode::Denied(Refusal::Waiting));
        let tries = (1..100).find(|_| tries_to_register(&mut script));
        script.admit(1);
        tries.expect("it never asks again")
    });
    assert!(
        1 < tries[0] && tries[0] < tries[1] && tries[1] < tries[2],
        "{tries:?}"
    );
}

#[test]
fn a_joiner_whose_every_ack_is_late_does_not_claim_to_store_blocks() {
    let mut script = joiner();
    script.held_syncs = Some(Vec::new());
    report_after(&mut script, Script::commit);
    script.outputs.clear();
    for _ in 0..3 {
        script.finish_syncs();
        report_after(&mut script, Script::commit);
    }
    assert!(!reports(&script).any(|it| claims_to_store(&it)));
}

#[test]
fn a_joiner_that_lacks_the_keys_to_open_its_store_asks_again() {
    let mut script = Script::joining();
    let (holder, id, nonce) = script.await_secret_question();
    script.change(Change::RotateKeys);
    make(&mut script, SlotState::Joining);
    let binding = exchange_binding(&root().cluster(), &holder, &script.process(ME), nonce);
    let answer = seal(&secret(), &binding);
    script.hear(holder, Message::Answer { id, answer });
    script.tell(ToNode::Denied(Refusal::Waiting));
    assert!(tries_to_register(&mut script));
}

/// Has members of these regions beside the node, which is of region `a`.
pub fn seat_members(script: &mut Script, regions: &str) {
    for (seat, region) in (1..).zip(regions.chars()) {
        if !script.view.slots.contains_key(&seat) {
            script.replace(seat);
        }
        let slot = Slot {
            region: region.into(),
            ..Slot::clone(&script.view.slots[&seat])
        };
        script.change(Change::Slot(seat, Arc::new(slot)));
    }
    script.confirm();
}

fn is_ready_without(script: &mut Script, unheard: Option<Seat>) -> bool {
    report_after(script, |script| {
        let block = child_of(&script.header);
        let (mut news, seats) = (script.news_of(&block), script.view.slots.keys().copied());
        news.route.heard = seats.filter(|it| Some(*it) != unheard).collect();
        script.hear(script.process(SEQUENCER), Message::Spread(news));
        script.anchor(&block);
    });
    script.node.gate().is_spare()
}

#[test]
fn of_two_joiners_for_two_lone_members_only_the_first_is_ready_early() {
    let is_ready = |members: &str, is_first| {
        let mut script = joiner();
        seat_members(&mut script, &format!("{members}b"));
        let seat = members.len() as Seat + 1;
        let mut other = Slot::clone(&script.view.slots[&seat]);
        other.state = SlotState::Joining;
        other.incarnation.as_mut().unwrap().since_epoch *= u64::from(is_first);
        script.change(Change::Slot(seat, Arc::new(other)));
        script.confirm();
        is_ready_without(&mut script, None)
    };
    assert!(is_ready("aaaabc", true) && !is_ready("aaaabc", false));
    assert!(is_ready("aaabbc", false));
}

#[test]
fn a_joiner_is_ready_early_only_if_any_stop_leaves_members_in_two_regions() {
    let is_ready = |regions: &str, unheard| {
        let mut script = joiner();
        seat_members(&mut script, regions);
        is_ready_without(&mut script, unheard)
    };
    assert!(is_ready("aaaaabc", None));
    assert!(!is_ready("aaaaabc", Some(7)));
    assert!(is_ready("aaaabbc", Some(7)));
    assert!(is_ready("aaaaaab", Some(7)));
}

#[test]
fn a_joiner_is_ready_early_only_if_a_stop_leaves_a_majority() {
    let is_ready = |unheard| {
        let mut script = joiner();
        seat_members(&mut script, "aaaa");
        is_ready_without(&mut script, unheard)
    };
    assert!(is_ready(None));
    assert!(!is_ready(Some(4)));
}
