//! When a node mints, reports and derives from a later generation.

use kedge_core::{
    derive::{DeriveRequest, MasterSecret},
    error::Code,
    generations::{Generation, GenerationChange, NEWEST, OWNER, Rotation},
    ids::Hash,
    log::{Block, Digest, Effect, Header, Record, ValueRef},
    policy::PolicyChange,
    session::ToRegistry,
};
use kedge_node::{Message, Output};

use kedge_testkit::script::{
    ME, OTHER, SECOND, SEQUENCER, Script, block, caller, child_of, key, secret,
};

const FIRST: Rotation = Rotation {
    number: 1,
    order: Hash([1; 32]),
};

fn change(script: &mut Script, change: GenerationChange) {
    script.change_policy(PolicyChange::Generations(change));
    script.confirm();
}

/// The next block, with this seed for [`FIRST`].
fn minted(script: &Script, seed: &MasterSecret) -> Block {
    let (value, digests) = (seed.key().expose().to_vec(), secret().digest_key());
    let mut header: Header = child_of(&script.header).header().clone();
    header.version += 1;
    let stored = ValueRef {
        version: header.version,
        len: 32,
        hash: digests.value_hash(&value),
    };
    let record = Record::plain(FIRST.key(), stored, None, None);
    header.digest ^= digests.record(&record);
    let value = value.into();
    Block::new(header, vec![Effect::Put { record, value }], Vec::new())
}

fn derive(script: &Script, generation: u32) -> Result<u32, Code> {
    let request = DeriveRequest {
        path: "a",
        context: "",
        length: 32,
        generation,
    };
    let (gate, caller, mut answer) = (script.node.gate(), caller(), Vec::new());
    let keys = gate.leased(&caller, 0, 1, 0).unwrap().unwrap();
    keys.derive(&request, &mut answer).map_err(|it| it.code)?;
    Ok(request.split(&mut &answer[..]).unwrap().1)
}

fn reported(script: &mut Script) -> Option<(u32, Hash)> {
    script.outputs.clear();
    for _ in 0..4 {
        script.pass(SECOND / 4);
        script.confirm();
    }
    let mut reports = script.outputs.iter().filter_map(|it| match it {
        Output::Registry {
            message: ToRegistry::Confirm(confirm),
            ..
        } => confirm.report.as_ref(),
        _ => None,
    });
    reports.next_back().expect("it reports").seed
}

#[test]
fn a_seed_is_reported_once_it_is_stored_and_used_once_it_is_anchored() {
    for is_the_one in [true, false] {
        let (mut script, seed) = (Script::serving(), MasterSecret::from_key(key(9)));
        change(&mut script, GenerationChange::Order(FIRST));
        let block = minted(&script, &seed);
        script.spread(&block);
        script.carry(&block);
        assert_eq!(reported(&mut script), None);
        assert!(script.stamp.stored < block.head().height);
        script.anchor(&block);
        assert_eq!(reported(&mut script), Some((1, seed.hash())));
        assert_eq!(
            [derive(&script, 1), derive(&script, NEWEST)],
            [Err(Code::Invalid), Ok(0)]
        );

        let hash = if is_the_one {
            seed.hash()
        } else {
            Hash([9; 32])
        };
        change(
            &mut script,
            GenerationChange::Anchor(
                1,
                Generation {
                    hash,
                    since_ms: 0,
                    version: 0,
                },
            ),
        );
        let expected = is_the_one.then_some(1).ok_or(Code::Unavailable);
        assert_eq!([derive(&script, 1), derive(&script, NEWEST)], [expected; 2]);
        assert_eq!(derive(&script, 0), Ok(0));
    }
}

#[test]
fn a_sequencer_mints_once_and_only_for_an_order_of_this_era() {
    for (number, expected) in [(1, 1), (1001, 0)] {
        let mut script = Script::serving();
        change(
            &mut script,
            GenerationChange::Order(Rotation { number, ..FIRST }),
        );
        script.begin_term(ME);
        script.pass(SECOND);
        let blocks = script.sent().filter_map(|(_, message)| match message {
            Message::Spread(spread) => spread.block.as_ref(),
            _ => None,
        });
        let seeds = blocks
            .flat_map(Block::effects)
            .filter(|it| it.key().app == OWNER);
        assert_eq!(
            std::collections::BTreeSet::from_iter(seeds.map(Effect::version)).len(),
            expected
        );
    }
}

#[test]
fn only_a_node_with_its_data_denies_that_an_earlier_era_had_a_generation() {
    let mut script = Script::serving();
    script.view.era += 1;
    script.stamp.era += 1;
    script.replace(OTHER);
    script.confirm();
    script.commit();
    script.confirm();
    assert_eq!(script.refusal(), None);
    assert_eq!(derive(&script, 1), Err(Code::Invalid));

    let unmatched = block(Header {
        digest: Digest([7; 16]),
        ..child_of(&script.header).header().clone()
    });
    script.spread(&unmatched);
    script.anchor(&unmatched);
    script.confirm();
    assert!(script.refusal().is_some());
    assert_eq!(
        [0, 1, 1001].map(|it| derive(&script, it)),
        [Ok(0), Err(Code::Unavailable), Err(Code::Invalid)]
    );
}

#[test]
fn the_registry_carries_no_seed() {
    let mut script = Script::serving();
    change(&mut script, GenerationChange::Order(FIRST));
    script.begin_term(ME);
    script.pass(SECOND / 10);
    let has_seed = |message: &Message| {
        let Message::Spread(spread) = message else {
            return false;
        };
        let mut effects = spread.block.iter().flat_map(Block::effects);
        effects.any(|it| it.key().app == OWNER)
    };
    assert!(script.sent().any(|(_, message)| has_seed(message)));
    let carries = |it: &Output| {
        matches!(
            it,
            Output::Registry {
                message: ToRegistry::Carry { .. },
                ..
            }
        )
    };
    assert!(!script.outputs.iter().any(carries));
}

#[test]
fn a_generation_whose_anchoring_a_cold_start_has_lost_still_gives_its_keys() {
    let mut script = Script::serving();
    change(&mut script, GenerationChange::Order(FIRST));
    let block = minted(&script, &MasterSecret::from_key(key(9)));
    script.spread(&block);
    script.anchor(&block);
    script.confirm();
    assert_eq!(derive(&script, 1), Err(Code::Invalid));

    crate::leaps::start_cold(&mut script, |_| {});
    script.commit_in_term();
    script.confirm();
    assert_eq!(derive(&script, 1), Ok(1));
}

#[test]
fn a_seed_is_not_reported_before_its_block_is_marked() {
    let mut script = Script::serving();
    change(&mut script, GenerationChange::Order(FIRST));
    let block = minted(&script, &MasterSecret::from_key(key(9)));
    script.spread(&block);
    script.held_syncs = Some(Vec::new());
    script.anchor(&block);
    assert_eq!(reported(&mut script), None);
    script.finish_syncs();
    assert!(reported(&mut script).is_some());
}

#[test]
fn a_seed_gives_no_keys_unless_a_sequencer_has_seen_its_block_anchored() {
    for was_seen in [false, true] {
        let mut script = Script::serving();
        change(&mut script, GenerationChange::Order(FIRST));
        script.begin_term(ME);
        script.pass(SECOND / 2);
        if was_seen {
            script.anchor(&script.last_block().unwrap());
            script.confirm();
            script.pass(SECOND / 2);
        }
        // As a recovery keeps blocks that another history's failover may have dropped.
        script.anchor(&script.last_block().unwrap());
        script.stamp.sequencer = Some(script.process(SEQUENCER));
        crate::leaps::start_cold(&mut script, |_| {});
        script.commit_in_term();
        script.confirm();
        assert_eq!(
            derive(&script, 1),
            was_seen.then_some(1).ok_or(Code::Invalid)
        );
    }
}
