//! What a caller can expect. Times are simulated: the links of `world`, and 2 ms for a sync.

use super::{
    ms,
    world::{Image, World},
};
use crate::{
    Authorisation, AuthoriseError, Blocked, Role,
    message::{Body, RaftKind},
};

#[test]
fn a_group_starts_unattended_and_survives_a_power_cut() {
    for slots in [1, 3, 5] {
        let mut world = World::running(slots, 0);
        world
            .live()
            .into_iter()
            .for_each(|host| world.restart(host));
        let took = world.commit();
        assert!(took < ms(800), "{took:?}");
        world.settle();
        assert_eq!(world.replica(0).machine().length, 3);
    }
}

#[test]
fn once_a_status_shows_a_restarted_replica_voting_two_others_can_go() {
    let mut world = World::running(5, 0);
    let leader = world.leader().unwrap();
    let others = Vec::from_iter((0..5).filter(|&host| host != leader));
    world.restart(others[0]);
    let restarted = world.peer(others[0]);
    world.until(|world| {
        let processes = world.replica(leader).status().processes;
        (processes.iter()).any(|it| it.peer == restarted && it.role == Role::Voter)
    });
    assert!(world.replica(others[0]).is_voting());
    others[1..3].iter().for_each(|&host| world.kill(host));
    world.commit();
}

#[test]
fn the_leader_moves_to_the_best_placed_region_and_stays() {
    let mut world = World::running(5, 0);
    let (leader, term) = (world.leader(), world.replica(0).applied().term);
    assert!(matches!(leader, Some(2 | 3)));
    world.weather.jitter = ms(20);
    world.run(ms(60_000));
    assert_eq!(
        (world.leader(), world.replica(0).applied().term),
        (leader, term)
    );
}

#[test]
fn overlapping_commits_take_one_round_trip_and_ignore_the_leaders_disk() {
    let mut world = World::running(5, 0);
    let leader = world.leader().unwrap();
    for leaders_sync in [2, 500] {
        world.hosts[leader].sync_time = ms(leaders_sync);
        world.commit_waits.clear();
        for _ in 0..200 {
            assert!(world.propose(leader, 1, 100));
            world.run(ms(1));
        }
        world.run(ms(1500));
        assert_eq!(world.commit_waits.len(), 200);
        assert!(
            world
                .commit_waits
                .iter()
                .all(|&wait| wait <= ms(65 + 2 * 2))
        );
    }
}

#[test]
fn a_confirm_takes_one_round_trip_from_any_replica() {
    let mut world = World::running(5, 0);
    for (host, round_trip) in [65, 65, 65, 65, 80].into_iter().enumerate() {
        world.confirm(host);
        world.until(|world| !world.is_waiting(host));
        assert_eq!(world.confirm_waits.last(), Some(&ms(round_trip)));
    }
}

#[test]
fn a_dead_leader_is_soon_replaced_whichever_clock_is_frozen() {
    for seed in 0..10 {
        for frozen in 0..5 {
            let mut world = World::running(5, seed);
            world.hosts[frozen].clock_rate = 0;
            let wait = world.random_wait(ms(2000));
            world.run(wait);
            world.until(|world| world.leader().is_some());
            world.kill(world.leader().unwrap());
            let outage = world.until(|world| world.leader().is_some());
            assert!(outage < ms(1000), "{outage:?}");
        }
    }
}

#[test]
fn a_deaf_leader_is_soon_replaced_unless_it_hears_again() {
    for (seed, deaf_ms) in (0..10).flat_map(|seed| [(seed, 350), (seed, 900)]) {
        let mut world = World::running(5, seed);
        let wait = world.random_wait(ms(2000));
        world.run(wait);
        let (leader, term) = (world.leader().unwrap(), world.replica(0).applied().term);
        world.weather.cuts = Vec::from_iter((0..5).map(|from| (from, leader)));
        world.run(ms(deaf_ms));
        if deaf_ms == 350 {
            world.weather.cuts.clear();
            world.run(ms(2000));
        }
        let follower = (leader + 1) % 5;
        let is_replaced = world.replica(follower).applied().term > term;
        assert_eq!(is_replaced, deaf_ms == 900, "seed {seed}");
    }
}

#[test]
fn a_leader_whose_clock_or_disk_stops_gives_way() {
    for stops_clock in [true, false] {
        let mut world = World::running(5, 0);
        let leader = world.leader().unwrap();
        match stops_clock {
            true => world.hosts[leader].clock_rate = 0,
            false => world.hosts[leader].sync_time = ms(60_000),
        }
        world.commit();
        world.until(|world| world.leader().is_some_and(|new| new != leader));
    }
}

#[test]
fn handing_over_abandons_nothing() {
    let mut world = World::running(5, 0);
    let leader = world.leader().unwrap();
    world.propose(leader, 10, 0);
    world.replica(leader).hand_over();
    let took = world.until(|world| world.leader().is_some_and(|new| new != leader));
    assert!(took < ms(300), "{took:?}");
    assert_eq!((world.history.len(), world.abandoned), (11, 0));
}

#[test]
fn logs_stay_bounded_and_a_straggler_gets_a_snapshot() {
    let mut world = World::running(3, 0);
    world.isolate(&[2]);
    for _ in 0..100 {
        assert!(world.propose(1, 200, 1000));
        world.run(ms(50));
        let stored: usize = world.hosts[0].disk.iter().map(|record| record.len()).sum();
        assert!(stored < 2 << 20);
    }
    world.weather.cuts.clear();
    world.hold(|_, _, body| {

        matches!(body, Body::Raft(message) if matches!(message.kind, RaftKind::Snapshot { .. }))
    });
    world.until(|world| world.held() > 0);
    world.release();
    world.settle();
    assert_eq!(world.replica(2).machine().length, 20_002);
}

#[test]
fn a_refused_machine_loses_its_vote_to_its_replacement() {
    let mut world = World::running(3, 0);
    let (old, new) = (world.peer(1), world.add_host(1, Image::new()));
    for host in [0, 2] {
        world.replica(host).refuse(old.incarnation);
    }
    world.until(|world| world.role(new) == Role::Voter);
    world.kill(1);
    world.settle();
}

#[test]
fn an_admin_can_answer_for_a_dead_slot() {
    let mut world = World::running(5, 0);
    (0..4).for_each(|host| world.restart(host));
    world.kill(4);
    let answer_for = |dead| Authorisation {
        dead,
        ..Authorisation::default()
    };
    assert_eq!(
        world.replica(0).authorise(answer_for(vec![5])),
        Err(AuthoriseError::NoSuchSlot(5))
    );
    assert_eq!(
        world.replica(0).authorise(answer_for(vec![2, 3, 4])),
        Err(AuthoriseError::TooManyDead)
    );
    world.replica(0).authorise(answer_for(vec![3])).unwrap();
    world.run(ms(5000));
    assert_eq!(
        world.replica(0).status().blocked,
        Some(Blocked::Silent(vec![4]))
    );

    world.replica(0).authorise(answer_for(vec![4])).unwrap();
    world.settle();
    world.restart(4);
    world.settle();
}

#[test]
fn a_majority_of_empty_disks_needs_an_admin() {
    for empty in [2, 3] {
        let mut world = World::running(3, 0);
        world.restart(2);
        (0..empty).for_each(|host| world.restart_from(host.into(), Image::new()));
        world.run(ms(5000));
        assert_eq!(
            world.replica(0).status().blocked,
            Some(Blocked::Empty((0..empty).collect()))
        );

        if empty == 3 {
            world.history = Default::default();
        }
        let leave = Authorisation {
            accept_empty: true,
            ..Authorisation::default()
        };
        world.replica(0).authorise(leave).unwrap();
        world.settle();
        assert_eq!(world.history.len(), if empty == 3 { 1 } else { 2 });
    }
}

#[test]
fn an_admin_can_found_a_group_above_a_number() {
    for slots in [1, 5] {
        let mut world = World::running(slots, 0);
        let above = |group| Authorisation {
            group_above: Some(group),
            ..Authorisation::default()
        };
        assert_eq!(
            world.replica(0).authorise(above(u64::MAX)),
            Err(AuthoriseError::GroupTooLarge(u64::MAX))
        );
        world.replica(0).authorise(above(700)).unwrap();
        world.until(|world| world.replica(0).group() > Some(700));
        world.settle();
        assert!(world.replica(0).applied().group() > 700);
        assert_eq!(world.history.len(), 2);
    }
}
