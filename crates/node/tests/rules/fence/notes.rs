//! What a node says for a folder that is behind its note.

use kedge_core::{
    format::Format,
    log::{Header, Highest},
    policy::PolicyChange,
    session::{Links, ToNode, ToRegistry},
};
use kedge_node::{Output, Reached};
use kedge_testkit::script::*;

fn store_a_write(script: &mut Script) {
    let header = Header {
        version: script.header.version + 1,
        term: script.stamp.term,
        floor: script.view.epoch,
        ..child_of(&script.header).header().clone()
    };
    let block = block(header);
    script.spread(&block);
    script.anchor(&block);
    script.confirm();
    script.pass(SECOND);
}

/// It starts with a note that is so many terms, versions and epochs ahead of its folder and the registry.
fn behind_by(ahead: [u64; 3]) -> Script {
    let mut script = Script::serving();
    store_a_write(&mut script);
    let noted = <[u64; 3]>::from(script.node.take_reached().unwrap());
    let Header { term, version, .. } = script.header;
    assert_eq!(noted, [term, version, script.view.epoch]);
    script.reboot();
    (script.node).recall(
        Reached::from([0, 1, 2].map(|it| noted[it] + ahead[it])),
        Format::NEWEST,
    );
    script
}

fn answer_to_the_roll(script: &mut Script) -> Option<Links> {
    script.start_cold(1 << 24);
    last_answer(script)
}

fn last_answer(script: &mut Script) -> Option<Links> {
    script.stamp.sequencer = None;
    for _ in 0..5 {
        script.confirm();
        script.pass(SECOND);
    }
    script.outputs.iter().rev().find_map(|it| match it {
        Output::Registry {
            message: ToRegistry::Links(it),
            ..
        } => Some(it.clone()),
        _ => None,
    })
}

#[test]
fn it_answers_a_roll_call_only_for_what_the_registry_has() {
    let told = |ahead| {
        let mut script = behind_by(ahead);
        let links = answer_to_the_roll(&mut script)?;
        let above = links.tail_version.map(|it| it - script.header.version);
        Some((links.is_unchecked, above))
    };
    assert_eq!(told([0, 0, 0]), Some((false, None)));
    assert_eq!(told([0, 5, 0]), Some((true, Some(5))));
    assert_eq!(told([0, 0, 100]), None);
    assert_eq!(told([1, 5, 0]), None);
}

#[test]
fn the_standing_excuse_covers_what_it_lacks() {
    let mut script = behind_by([0, 5, 100]);
    script.change_policy(PolicyChange::ExcuseAbsent(true));
    assert!(!answer_to_the_roll(&mut script).unwrap().is_unchecked);
}

#[test]
fn the_note_stays_until_the_cluster_has_gone_on() {
    let mut script = behind_by([0, 5, 0]);
    answer_to_the_roll(&mut script);
    assert_eq!(script.node.take_reached(), None);
    script.begin_term(SEQUENCER);
    store_a_write(&mut script);
    assert!(script.node.take_reached().is_some());
}

#[test]
fn a_recovery_is_told_what_the_folder_lacks() {
    let mut script = behind_by([0, 5, 0]);
    script.pass(SECOND);
    let (term, version) = (script.header.term, script.header.version + 5);
    let fenced = script.fence();
    assert!(fenced.disk.is_some());
    assert_eq!(fenced.noted.map(|it| it.epoch), Some(script.header.floor));
    assert_eq!(fenced.highest_stored, Some(Highest { term, version }));
}

#[test]
fn so_is_one_whose_accepted_loss_may_have_lapsed() {
    let mut script = behind_by([0, 5, 0]);
    script.pass(SECOND);
    script.tell(ToNode::Fence {
        attempt: Default::default(),
        keeps_all: false,
    });
    script.admit(1);
    script.pass(SECOND);
    let last = script.outputs.iter().rev().find_map(|it| match it {
        Output::Registry {
            message: ToRegistry::Fenced(it),
            ..
        } => Some(it),
        _ => None,
    });
    let fenced = last.unwrap();
    assert!(fenced.disk.is_some() && fenced.noted.is_some() && fenced.highest_stored.is_some());
}

#[test]
fn nor_for_a_term_whose_start_the_registry_may_not_have_committed() {
    for is_unsure in [false, true] {
        let mut script = behind_by([1, 5, 0]);
        let earlier = script.stamp.term;
        script.stamp.term += 1;
        script.start_cold(1 << 24);
        script.view.branches.0[0].unsure_term = is_unsure.then_some(earlier);
        assert_eq!(last_answer(&mut script).is_none(), is_unsure);
    }
}

/// See docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "the roll call waits for it")]
fn known_issue_a_lost_disk_with_a_write_in_flight_holds_up_a_cold_start() {
    let links = answer_to_the_roll(&mut behind_by([0, 1, 0])).unwrap();
    assert!(!links.is_unchecked, "the roll call waits for it");
}
