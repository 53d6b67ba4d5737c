use kedge_core::{
    audit::AuditHead,
    beacon,
    ended::Ending,
    ids::*,
    lease::{Roster, nonce_leaf},
    policy::Quota,
    session::*,
    status::Refusal,
    view::ViewUpdate,
    wire,
};
use kedge_registry::admin::{Action, Answer, Call, Revocation};

use crate::world::World;

const ID: u64 = u64::MAX;

fn ask(world: &mut World, node: usize, epoch: u64, nonces: Option<Hash>) {
    world.nodes[node].boot.heard.clear();
    let confirm = Confirm {
        id: ID,
        epoch,
        nonces,
        report: None,
        takes_stand: false,
    };
    world.send(node, ToRegistry::Confirm(confirm));
}

fn answer(world: &World, node: usize) -> Option<Confirmed> {
    world.nodes[node].boot.heard.iter().find_map(|it| match it {
        ToNode::Confirmed(confirmed) if confirmed.id == ID => Some(*confirmed.clone()),
        _ => None,
    })
}

#[test]
fn a_lease_and_the_beacon_name_the_last_epoch_that_did_more_than_end_tokens() {
    let mut world = World::serving(3);
    let shown = |world: &mut World| {
        ask(world, 0, 0, Some(nonce_leaf(&Nonce::default())));
        world.run(500);
        let query = beacon::Query {
            cluster: world.keys.trust.cluster(),
            takes_pause: true,
            nonce: Nonce::default(),
            signer: None,
            places: Vec::new(),
        };
        let bearing = world.process(0).unwrap().bearing();
        let said = bearing.answer(&[query], &mut Default::default(), &mut rand::rng());
        let (said, trust) = (wire::decode::<beacon::Answer>(&said[0]), &world.keys.trust);
        let said = said.unwrap().verify(&trust.registry, &trust.cluster());
        let lease = answer(world, 0).unwrap().lease.unwrap();
        [
            lease.terms.unverified().epoch,
            said.unwrap().0.stand.as_ref().unwrap().epoch,
        ]
    };
    for lifetime_s in [900, 600] {
        world.must(crate::vault::open(lifetime_s));
        world.run(500);
        let view = world.view();
        assert_eq!(shown(&mut world), [view.epoch; 2]);
        for number in 0..2 {
            let token = Ending {
                series: view.token_series().unwrap(),
                minute: (world.unix_ms() / 1000 + u64::from(lifetime_s)) / 60,
                app: AppId::default(),
                id: [number; 8],
            };
            world.process(0).unwrap().end_token(token);
            world.until(1000, |it| it.view().ended_tokens.has(&token));
            world.run(500);
            assert_eq!(shown(&mut world), [view.epoch; 2]);
        }
    }
}

#[test]
fn a_confirm_takes_one_round_trip_and_is_never_behind_the_leader() {
    let mut world = World::serving(6);
    for (node, round_trip) in [64, 64, 80].into_iter().enumerate().cycle().take(30) {
        let before = world.stamp();
        ask(&mut world, node, before.epoch, None);
        let took = world.until(1000, |it| answer(it, node).is_some());
        let confirmed = answer(&world, node).unwrap();
        assert!(took <= round_trip + 10, "{took} ms");
        assert!(!confirmed.stamp.is_behind(&before));
        assert!(confirmed.view.is_none() && confirmed.lease.is_none());
    }
}

#[test]
fn one_signature_leases_a_whole_round() {
    let mut world = World::serving(6);
    let nonce = |node: usize| Nonce([node as u8; 16]);
    for node in 0..6 {
        world.nodes[node].boot.home = 0;
        world.nodes[node].region = 0;
        ask(
            &mut world,
            node,
            0,
            (node > 0).then(|| nonce_leaf(&nonce(node))),
        );
    }
    world.run(200);
    let (trust, view) = (&world.keys.trust, world.view());
    let lease = |node| answer(&world, node).unwrap().lease;
    assert_eq!(lease(0), None);
    for node in 1..6 {
        let own = lease(node).unwrap();
        let terms = own
            .verify(&nonce(node), &trust.registry, &trust.cluster())
            .unwrap();
        assert_eq!(
            (terms.epoch, terms.roster),
            (view.epoch, Roster::of(&view).hash())
        );
        assert_eq!(own.terms, lease(1).unwrap().terms);
        assert!(
            own.verify(&nonce(0), &trust.registry, &trust.cluster())
                .is_err()
        );
    }
}

#[test]
fn views_travel_as_changes_unless_the_whole_is_asked_for() {
    let mut world = World::serving(3);
    let before = world.view().epoch;
    world.must(Action::CreateApps(vec![(
        "a".parse().unwrap(),
        Quota::default(),
    )]));
    ask(&mut world, 1, before, None);
    ask(&mut world, 2, 0, None);
    world.run(200);
    let update = |node| answer(&world, node).unwrap().view.unwrap();
    assert!(matches!(update(1), ViewUpdate::Changes { batches, .. } if batches.len() == 1));
    assert!(matches!(update(2), ViewUpdate::Whole(signed) if signed.view == world.view()));
}

#[test]
fn a_replica_that_is_cut_off_confirms_nothing_and_gives_no_keys() {
    let mut world = World::serving(5);
    let leader = world.leader().unwrap();
    let node = world
        .nodes
        .iter()
        .position(|it| it.boot.home == leader)
        .unwrap();
    world.replicas[leader].is_cut_off = true;
    world.replicas[leader].frozen_at = Some(world.now);
    world.must(Action::Revoke(Revocation::Node(world.nodes[node].id())));
    ask(&mut world, node, 0, Some(Hash::default()));
    let attestation = world.nodes[node].boot.attestation.clone().unwrap();
    world.send(node, world.nodes[node].registration(attestation));
    world.run(3000);
    world.replicas[leader].is_cut_off = false;
    world.replicas[leader].frozen_at = None;
    world.until(3000, |it| it.denial(node) == Some(Refusal::Revoked));
    let is_grant = |it: &ToNode| matches!(it, ToNode::Confirmed(_) | ToNode::Admitted(_));
    assert!(!world.nodes[node].boot.heard.iter().any(is_grant));
}

#[test]
fn strangers_cannot_crowd_out_a_node() {
    let mut world = World::serving(3);
    let home = world.nodes[0].boot.home;
    for _ in 0..50_000 {
        world.send_as(IncarnationId([7; 32]), home, ToRegistry::Leave);
    }
    ask(&mut world, 0, 0, None);
    world.until(100, |it| answer(it, 0).is_some());
}

#[test]
fn wrong_clocks_on_a_minority_or_on_all_nodes_do_not_advance_the_time() {
    let mut world = World::serving(5);
    for wrong in [2, 5] {
        world.script(0..wrong, |it| it.clock_ahead_ms = 1 << 40);
        world.replicas[1].frozen_at = Some(0);
        world.run(3000);
        let behind = world.unix_ms() - world.stamp().time_ms;
        assert!(behind < 1300, "{behind} ms");
    }
}

#[test]
fn audit_heads_only_grow_and_outlive_their_node() {
    let mut world = World::serving(4);
    let head = |chain, batches| AuditHead {
        chain: Nonce([chain; 16]),
        batches,
        records: batches,
        hash: Hash::default(),
    };
    for reported in [head(1, 1), head(1, 5), head(1, 3), head(2, 1)] {
        world.script([1], |it| it.audit = Some(reported));
        world.run(1000);
    }
    let node = world.nodes[1].id();
    world.must(Action::Revoke(Revocation::Node(node)));
    let Answer::Audit(trails) = world.call(Call::Audit(Vec::new())) else {
        panic!()
    };
    let trails: Vec<_> = trails
        .iter()
        .map(|it| (it.node, &it.heads[..], it.keys.len()))
        .collect();
    assert_eq!(trails, [(node, &[head(1, 5), head(2, 1)][..], 1)]);
}

#[test]
fn from_format_7_a_confirm_names_the_head_that_the_log_has() {
    use kedge_core::format::Format;
    for format in [Format::V6, Format::V7] {
        let mut world = World::at_format(3, format).with_members(3);
        let head = AuditHead {
            chain: Nonce([1; 16]),
            batches: 1,
            records: 0,
            hash: Hash::default(),
        };
        let named = |world: &World| {
            world.nodes[1].boot.heard.iter().find_map(|it| match it {
                ToNode::Confirmed(it) => it.audit_head,
                _ => None,
            })
        };
        world.script([1], |it| it.audit = Some(head));
        world.until(3000, |it| named(it).is_some() || format < Format::V7);
        let trails = world.call(Call::Audit(vec![world.nodes[1].id()])).trails();
        assert!(format < Format::V7 || trails.unwrap()[0].heads == [head]);
        world.run(2000);
        assert_eq!(named(&world), (format >= Format::V7).then_some(head));
    }
}

/// The leader takes heads four times a second. Each leave comes at another moment of that beat.
#[test]
fn a_leavers_last_audit_head_outlasts_its_slot() {
    for moment in (0..250).step_by(25) {
        let mut world = World::serving(4);
        let last = AuditHead {
            chain: Nonce([1; 16]),
            batches: 1,
            records: 1,
            hash: Hash::default(),
        };
        world.script(0..4, |it| it.is_eager = true);
        world.run(moment);
        world.script([3], |it| it.audit = Some(last));
        world.run(20);
        world.send(3, ToRegistry::Leave);
        world.until(10_000, |it| it.slot(3).is_none());
        world.run(1000);
        let Answer::Audit(trails) = world.call(Call::Audit(vec![world.nodes[3].id()])) else {
            panic!()
        };
        assert!(
            trails[0].heads == [last],
            "the leaver's last head is not kept"
        );
        assert!(
            trails[0]
                .ended_ms
                .is_some_and(|it| it <= world.stamp().time_ms)
        );
    }
}

#[test]
fn a_replica_whose_disk_hangs_is_named_in_the_status() {
    let mut world = World::serving(3);
    let slot = (world.leader().unwrap() + 1) % 5;
    world.replicas[slot].sync_ms = 6000;
    world.until(5000, |it| it.status().stalled_replicas == [slot as u8]);
    world.replicas[slot].sync_ms = 2;
    world.until(5000, |it| it.status().stalled_replicas.is_empty());
}

#[test]
fn no_slot_is_replaced_beside_one_whose_disk_hangs() {
    use kedge_core::format::Format;
    for format in [Format::OLDEST, Format::NEWEST] {
        let mut world = World::at_format(3, format).with_members(3);
        let [hung, sound] = [1, 2].map(|it| (world.leader().unwrap() + it) % 3);
        world.replicas[hung].sync_ms = 60_000;
        world.run(5000);
        let (slot, platform) = (sound as u8, kedge_core::ids::NodeId([7; 16]));
        let replace = kedge_registry::admin::Action::ReplaceReplica { slot, platform };
        world.must_refuse(replace, "quorum");
    }
}

/// The restarted process could be a clone, beside a first that still makes a quorum with the silent slot.
#[test]
#[should_panic(expected = "two of three replicas have no quorum")]
fn known_issue_a_replica_that_restarts_just_after_another_has_died_stops_the_registry() {
    let mut world = World::with_replicas(3).with_members(3);
    world.kill_replica(2);
    world.run(500);
    world.kill_replica(1);
    world.start_replica(1);
    world.run(20_000);
    let is_ready = world.process(0).unwrap().is_ready();
    assert!(is_ready, "two of three replicas have no quorum");
}

#[test]
fn a_voter_that_is_only_unfit_to_lead_is_not_replaced_beside_a_dead_one() {
    let mut world = World::at_format(3, kedge_core::format::Format::OLDEST).with_members(3);
    let [unfit, dead] = [1, 2].map(|it| (world.leader().unwrap() + it) % 3);
    world.break_links(unfit, 2);
    world.kill_replica(dead);
    world.run(3000);
    let (slot, platform) = (unfit as u8, kedge_core::ids::NodeId([7; 16]));
    let replace = kedge_registry::admin::Action::ReplaceReplica { slot, platform };
    world.must_refuse(replace, "quorum");
}

#[test]
fn confirms_that_have_piled_up_get_one_view_and_few_answers() {
    let mut world = World::serving(3);
    world.run(2000);
    world.nodes[0].boot.heard.clear();
    let piled = ID - 999..=ID;
    for id in piled.clone() {
        let confirm = Confirm {
            id,
            epoch: 0,
            nonces: id.is_multiple_of(2).then(|| Hash::of("nonces", &id)),
            report: None,
            takes_stand: false,
        };
        world.send(0, ToRegistry::Confirm(confirm));
    }
    world.run(300);
    let answers = world.nodes[0].boot.heard.iter().filter_map(|it| match it {
        ToNode::Confirmed(confirmed) if piled.contains(&confirmed.id) => Some(confirmed),
        _ => None,
    });
    let answers = Vec::from_iter(answers);
    assert_eq!(answers.iter().filter(|it| it.view.is_some()).count(), 1);
    assert!(answers.len() <= 16 && answers[0].view.is_some());
    let [.., leased, newest] = &answers[..] else {
        panic!("the newest confirm, or the newest with nonces, has no answer");
    };
    assert!(newest.id == ID && leased.id == ID - 1 && leased.lease.is_some());
}
