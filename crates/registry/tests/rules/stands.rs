//! What replicas answer while their leader is late.

use kedge_core::{
    bearer::TokenText,
    clock::MAX_TIME_GAP_MS,
    ended::Ending,
    format::Format,
    ids::AppId,
    login::Petition,
    policy::Quota,
    session::{Confirm, Horizon, Stamp, ToNode, ToRegistry},
};
use kedge_registry::admin::{Action, Call};

use crate::world::World;

/// Above the scripted nodes' own.
const FIRST_ID: u64 = 1 << 40;

/// A stand, with the leader's state and the true time when it was asked for.
struct Stood {
    horizon: Horizon,
    due: Stamp,
    unix_ms: u64,
}

fn ask(world: &mut World, replica: usize, id: u64, epoch: u64) {
    let confirm = Confirm {
        id,
        epoch,
        nonces: None,
        report: None,
        takes_stand: true,
    };
    let from = world.nodes[0].boot.id;
    world.send_as(from, replica, ToRegistry::Confirm(confirm));
}

fn petition(id: u64) -> ToRegistry {
    let petition = Petition::LogOut(TokenText::from(String::new()));
    ToRegistry::Petition(id, Box::new(petition))
}

fn stands(world: &World) -> impl Iterator<Item = (u64, Horizon)> {
    world.nodes[0].boot.heard.iter().filter_map(|it| match it {
        ToNode::Stands(id, horizon) => Some((*id, *horizon)),
        _ => None,
    })
}

/// A node that hears of no later epoch asks each replica in turn.
fn keep_asking(world: &mut World, epoch: u64, ms: u64) -> Vec<Stood> {
    world.nodes[0].boot.heard.clear();
    let (mut asked, mut due) = (Vec::new(), world.stamp());
    for turn in 0..ms / 3 {
        due = world.leader().map_or(due, |_| world.stamp());
        asked.push((due, world.unix_ms()));
        let replica = turn as usize % world.replicas.len();
        ask(world, replica, FIRST_ID + turn, epoch);
        world.run(3);
    }
    let stood = stands(world).filter_map(|(id, horizon)| {
        let &(due, unix_ms) = asked.get(id.checked_sub(FIRST_ID)? as usize)?;
        Some(Stood {
            horizon,
            due,
            unix_ms,
        })
    });
    stood.collect()
}

fn with_a_late_leader(replicas: usize) -> World {
    let mut world = World::with_replicas(replicas).with_members(4);
    world.run(3000);
    let leader = world.leader().unwrap();
    world.replicas[leader].lag_ms = 120;
    world
}

fn begin(world: &mut World, action: Action) {
    let order = world.draft(action);
    let call = Call::Order(Box::new(world.keys.endorse(order)));
    world.begin_call(world.session(&world.keys.admins[0]), call);
}

/// With three replicas, one follower applies it before the other has seen it.
fn with_an_order_on_its_way(replicas: usize) -> World {
    let mut world = with_a_late_leader(replicas);
    let leader = world.leader().unwrap();
    world.replicas[leader].near = (replicas == 3).then_some((leader + 1) % 3);
    world.replicas[leader].lag_ms = if replicas == 3 { 400 } else { 120 };
    world.called = Some(leader);
    let apps = vec![("a".parse().unwrap(), Quota::default())];
    begin(&mut world, Action::CreateApps(apps));
    world
}

#[test]
fn a_quorum_stands_in_one_round_trip_once_the_leader_is_gone() {
    for (replica, round_trip) in [(1, 64), (2, 140), (4, 64)] {
        let mut world = World::serving(4);
        world.run(3000);
        let (leader, before) = (world.leader().unwrap(), world.stamp());
        assert_eq!(leader % 3, 0);
        world.replicas[leader].is_cut_off = true;
        world.nodes[0].region = replica % 3;
        ask(&mut world, replica, FIRST_ID, before.epoch);
        let took = world.until(1000, |it| stands(it).next().is_some());
        assert!(took <= round_trip + 20, "{took} ms");
    }
}

#[test]
fn nobody_stands_beside_a_prompt_leader_or_at_format_6() {
    let mut world = World::serving(4);
    world.run(3000);
    let epoch = world.view().epoch;
    assert!(keep_asking(&mut world, epoch, 1000).is_empty());

    let mut world = World::at_format(5, Format::V6).with_members(4);
    let (leader, epoch) = (world.leader().unwrap(), world.view().epoch);
    world.replicas[leader].lag_ms = 120;
    assert!(keep_asking(&mut world, epoch, 1000).is_empty());
}

#[test]
fn a_stand_bounds_the_head_and_the_time_that_only_the_leader_knows_to_be_committed() {
    let mut world = with_a_late_leader(5);
    let epoch = world.view().epoch;
    let stood = keep_asking(&mut world, epoch, 1500);
    assert!(stood.len() > 100);
    for Stood { horizon, due, .. } in stood {
        assert!(horizon.height >= due.head.height && horizon.time_ms >= due.time_ms);
    }
}

#[test]
fn no_view_stands_once_an_order_is_committed() {
    for replicas in [5, 3] {
        let mut world = with_an_order_on_its_way(replicas);
        let epoch = world.view().epoch;
        for it in keep_asking(&mut world, epoch, 1500) {
            assert_eq!(it.horizon.epoch, it.due.epoch);
        }
        assert!(world.view().epoch > epoch);
    }
}

#[test]
fn a_view_stands_while_tokens_end() {
    let mut world = with_a_late_leader(5);
    world.must(crate::vault::open(900));
    world.run(2000);
    let view = world.view();
    for number in 0..4 {
        let token = Ending {
            series: view.token_series().unwrap(),
            minute: world.unix_ms() / 60_000 + 15,
            app: AppId::default(),
            id: [number; 8],
        };
        let leader = world.leader().unwrap();
        world.process(leader).unwrap().end_token(token);
        // None of the followers will hear that it is committed.
        let is_last = number == 3;
        world.run(if is_last { 230 } else { 1000 });
        world.replicas[leader].is_cut_off = is_last;
    }
    let (epoch, follower) = (world.view().epoch, (world.leader().unwrap() + 1) % 5);
    assert!(epoch >= view.epoch + 3);
    ask(&mut world, follower, FIRST_ID, epoch);
    world.until(250, |it| stands(it).next().is_some());
    assert!(stands(&world).all(|it| it.1.epoch == view.epoch));
}

#[test]
fn no_login_is_heard_by_a_view_that_the_quorum_has_left() {
    let mut world = with_an_order_on_its_way(3);
    let (epoch, far) = (world.view().epoch, (world.leader().unwrap() + 2) % 3);
    world.until(1000, |it| it.view().epoch > epoch);
    world.send_as(world.nodes[0].boot.id, far, petition(1));
    world.until(2000, |it| !it.hearings.is_empty());
    assert_eq!(world.hearings, [epoch + 1]);
}

#[test]
fn no_view_stands_once_an_anchor_has_ended_a_removal() {
    let mut world = with_a_late_leader(5);
    let leaver = (1..4).find(|&it| Some(it) != world.sequencer()).unwrap();
    let (node, epoch) = (world.nodes[leaver].id(), world.view().epoch + 1);
    begin(&mut world, Action::Remove(vec![node]));
    let stood = keep_asking(&mut world, epoch, 2000);
    assert!(world.slot(leaver).is_none());
    assert!(stood.iter().all(|it| it.horizon.epoch >= it.due.epoch));
}

#[test]
fn a_stands_time_keeps_up_with_the_clocks_while_the_log_stands_still() {
    let mut world = with_a_late_leader(5);
    (world.replicas.iter_mut()).for_each(|it| it.sync_ms = 60_000);
    let (epoch, began_ms) = (world.view().epoch, world.unix_ms());
    let stood = keep_asking(&mut world, epoch, 6000);
    assert!(stood.iter().any(|it| it.unix_ms > began_ms + 4000));
    for it in stood {
        // The votes have travelled.
        assert!(it.horizon.time_ms + MAX_TIME_GAP_MS + 500 >= it.unix_ms);
    }
}

#[test]
fn nothing_stands_during_a_dispute() {
    let mut world = with_a_late_leader(5);
    let mut seen = world.stamp().mark();
    seen.head.height += 1000;
    world.send(1, ToRegistry::Object(seen));
    world.until(2000, |it| {
        it.nodes[0]
            .boot
            .heard
            .iter()
            .any(|it| matches!(it, ToNode::Disputed))
    });
    let epoch = world.view().epoch;
    assert!(keep_asking(&mut world, epoch, 600).is_empty());
}

#[test]
fn a_login_is_heard_once_and_without_the_leader() {
    let mut world = World::serving(4);
    world.run(3000);
    let leader = world.leader().unwrap();
    world.replicas[leader].is_cut_off = true;
    world.send(1, petition(1));
    assert!(world.until(1000, |it| !it.hearings.is_empty()) <= 80);
    world.run(3000);
    assert_eq!(world.hearings.len(), 1);
}
