//! What a caller can expect, in simulated time.

use super::world::World;

#[test]
fn a_group_starts_unattended_and_survives_a_power_cut() {
    for slots in [1, 3, 5] {
        let mut world = World::running(slots, 0);
        world
            .live()
            .into_iter()
            .for_each(|host| world.restart(host));
        world.settle();
        assert_eq!(world.replica(0).machine().length, 2);
    }
}
