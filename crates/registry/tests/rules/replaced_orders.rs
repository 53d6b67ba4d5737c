//! What the command of a recovery hears once another has taken its place.

use kedge_registry::admin::Answer;

use crate::{recovery::await_done, world::World};

#[test]
fn an_order_to_accept_a_loss_is_told_that_a_plain_one_has_taken_its_place() {
    let mut world = World::serving(3);
    world.stop_nodes([1, 2]);
    let lossy = world.recovery(|it| it.accept_loss = true);
    assert!(matches!(world.submit(&lossy, 3), Answer::Pending(_)));
    let plain = world.recovery(|_| {});
    assert!(matches!(world.submit(&plain, 3), Answer::Pending(_)));

    let answer = world.submit(&lossy, 3);
    let is_told = matches!(&answer, Answer::Refused(why) if why.contains("run it again"));
    assert!(is_told, "{answer:?}");
    let again = world.recovery(|it| it.accept_loss = true);
    await_done(&mut world, &again);
}
