//! Where `recover --accept-loss` loses more than it must.

use super::cluster;
use crate::rollbacks::stage::SECOND;

#[test]
fn an_accepted_loss_drops_no_write_of_a_whole_node_unasked() {
    let play = |seed| {
        let mut stage = cluster(3, seed)?;
        let shared = stage.mark();
        stage.pass(2 * SECOND)?;
        let abandoned = stage.mark();
        stage.strike_as(shared, "bbb bbb");
        stage.pass(4 * SECOND)?;
        let second = stage.mark();
        stage.pass(2 * SECOND)?;
        let later = stage.mark();
        stage.pass(2 * SECOND)?;
        stage.strike_as(second, "bbb rrr");
        stage.demand_recovery()?;
        stage.strike_as(later, "rrr bbb");
        stage.strike_as(abandoned, "... .b.");
        stage.demand_recovery()
    };
    (0..4).try_for_each(play).unwrap();
}
