//! A follower whose disk hangs acknowledges nothing, and still answers from its state.

use super::{ms, world::World};

fn follows_a_log_of_several_messages(world: &mut World, hung: usize) {
    let leader = world.leader().unwrap();
    for _ in 0..10 {
        assert!(world.propose(leader, 4, 100_000));
        world.run(ms(100));
    }
    world.run(ms(1000));
    let committed = world.history.len();
    assert_eq!(world.replica(hung).machine().length, committed);
}

#[test]
fn a_former_leader_whose_disk_hangs_goes_on_following() {
    let mut world = World::running(3, 0);
    let hung = world.leader().unwrap();
    world.hosts[hung].sync_time = ms(600_000);
    world.commit();
    world.until(|world| world.leader().is_some_and(|it| it != hung));
    follows_a_log_of_several_messages(&mut world, hung);
}

#[test]
fn a_follower_whose_disk_hangs_catches_up_after_a_cut() {
    let mut world = World::running(3, 0);
    let hung = (world.leader().unwrap() + 1) % 3;
    world.hosts[hung].sync_time = ms(600_000);
    world.isolate(&[hung]);
    world.commit();
    world.weather.cuts.clear();
    follows_a_log_of_several_messages(&mut world, hung);
}
