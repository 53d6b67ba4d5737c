use std::time::Duration;

use kedge_core::{
    beacon::{Answer, Query, Tally, place},
    format::Format,
    ids::{NodeId, Nonce},
    lease::Roster,
    wire,
};
use kedge_registry::admin::{Action, Revocation};

use crate::world::World;

/// Whom these replicas vouch for, of the nodes in `roster`.
fn vouched(world: &World, slots: &[usize], roster: &Roster) -> Option<Vec<NodeId>> {
    let (trust, mut tally) = (&world.keys.trust, Tally::default());
    let queries = [Query {
        cluster: trust.cluster(),
        takes_pause: true,
        nonce: Nonce([7; 16]),
        signer: None,
        places: roster.0.iter().map(|it| place(&it.address)).collect(),
    }];
    slots.iter().find_map(|&slot| {
        let (_, replica) = world.replicas[slot].process.as_ref()?;
        let datagrams =
            replica
                .bearing()
                .answer(&queries, &mut Duration::default(), &mut rand::rng());
        let answer: Answer = wire::decode(&datagrams[0]).unwrap();
        let (testimony, finding) = answer.verify(&trust.registry, &trust.cluster()).unwrap();
        let members = &tally.record(testimony, finding)?.members;
        Some(members.iter().map(|(_, node)| *node).collect())
    })
}

#[test]
fn a_client_that_reaches_both_sides_of_a_cut_believes_the_majority() {
    let mut world = World::serving(4);
    let (roster, old) = (Roster::of(&world.view()), world.leader().unwrap());
    let others: Vec<_> = (0..5).filter(|&slot| slot != old).collect();
    let old_first = [&[old][..], &others].concat();
    assert_eq!(vouched(&world, &old_first, &roster).unwrap().len(), 4);
    assert_eq!(vouched(&world, &old_first[..2], &roster), None);

    // With its clock stopped, it goes on thinking that it leads.
    world.replicas[old].is_cut_off = true;
    world.replicas[old].frozen_at = Some(world.now);
    let deposed = world.replicas[old].process.take();
    world.until(5000, |it| it.leader().is_some());
    let revoked = roster.0[0].node;
    world.order(Action::Revoke(Revocation::Node(revoked)));
    world.run(500);
    assert!(deposed.as_ref().unwrap().1.is_leading());
    world.replicas[old].process = deposed;
    for slots in [old_first, vec![others[0], others[1], old]] {
        let members = vouched(&world, &slots, &roster).unwrap();
        assert!(members.len() == 3 && !members.contains(&revoked));
    }
}

#[test]
fn the_replicas_vouch_while_they_have_no_leader() {
    let mut world = World::serving(4);
    let roster = Roster::of(&world.view());
    world.kill_replica(world.leader().unwrap());
    assert_eq!(world.leader(), None);
    assert_eq!(vouched(&world, &[0, 1, 2, 3, 4], &roster).unwrap().len(), 4);
}

#[test]
fn a_registry_that_is_recovering_vouches_for_nobody() {
    let mut world = World::serving(3);
    let roster = Roster::of(&world.view());
    world.stop_nodes(0..3);
    let order = world.recovery(|_| {});
    world.submit(&order, 3);
    world.until(5000, |it| {
        it.leader().is_some() && it.status().recovery.is_some()
    });
    assert_eq!(vouched(&world, &[0, 1, 2, 3, 4], &roster), None);
}

#[test]
fn a_crowd_is_given_turns_if_it_takes_them() {
    let pauses_ms = |takes_pause| {
        let world = World::with_replicas(3).with_members(3);
        let query = Query {
            cluster: world.keys.trust.cluster(),
            nonce: Nonce([7; 16]),
            signer: None,
            places: Vec::new(),
            takes_pause,
        };
        let datagram = query.encode();
        assert!(Format(datagram[0]) <= Format::OLDEST_REPLAYED);
        let queries = vec![Query::decode(&datagram).unwrap(); 3];
        let bearing = world.replicas[0].process.as_ref().unwrap().1.bearing();
        let answers = bearing.answer(&queries, &mut Duration::from_secs(1), &mut rand::rng());
        let pause_ms = |it: &Vec<u8>| wire::decode::<Answer>(it).unwrap().finding.pause_ms;
        Vec::from_iter(answers.iter().map(pause_ms))
    };
    assert_eq!(pauses_ms(true), [1000, 1002, 1004]);
    assert_eq!(pauses_ms(false), [0; 3]);
}
