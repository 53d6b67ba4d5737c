//! One instance offers far more writes than the links carry, and others go on as usual.

use std::time::Duration;

use kedge_core::timing::OTHER_ON_TIME;
use rand::seq::IndexedRandom;

use crate::{
    clients::{Kind, Load, Operation},
    cuts::settled,
    violation::Checked,
    world::{Ending, Pid, World},
};

/// Library clients, each in the region that its number gives. The last is of another app.
const FLOODER: usize = 1;
const SIBLING: usize = 3;
const STRANGER: usize = 5;
const STEP: Duration = Duration::from_millis(1);
const FLOOD_BYTES_A_STEP: usize = 64 << 10;

impl World {
    fn write_through(&mut self, nodes: &[Pid], client: usize, bytes: usize) -> usize {
        let node = nodes.choose(&mut self.rng).copied();
        let write = self.put(format!("n/{}", self.clients.operations.len()), bytes);
        self.begin(client, Kind::Write(write), node)
    }

    /// The longest waits of the sibling and the stranger, while 64 MB a second are offered to `flooded`.
    fn waits_beside_flood(
        &mut self,
        flooded: &[Pid],
        value_bytes: usize,
        ms: u32,
    ) -> Checked<[Duration; 2]> {
        let (mut open, mut longest) = (Vec::new(), [Duration::ZERO; 2]);
        for step in 0..ms + 500 {
            if step < ms && !flooded.is_empty() {
                for _ in 0..FLOOD_BYTES_A_STEP / value_bytes {
                    self.write_through(flooded, FLOODER, value_bytes);
                }
            }
            if step < ms && step % 20 == 0 {
                for (index, client) in [SIBLING, STRANGER].into_iter().enumerate() {
                    let near = self.sides(client % 3).0.into_iter();
                    let near = Vec::from_iter(near.map(|it| self.machines[it].running[0]));
                    open.push((index, self.write_through(&near, client, 1024)));
                }
            }
            self.run_for(STEP)?;
            let operations = &self.clients.operations;
            for (index, number) in open.extract_if(.., |it| operations[it.1].answer.is_some()) {
                longest[index] = longest[index].max(self.now - operations[number].started_at);
            }
        }
        for (index, _) in open {
            longest[index] = Duration::MAX;
        }
        Ok(longest)
    }
}

fn leaves_the_others_their_speed(flooded_nodes: usize) -> Checked {
    let mut world = settled(9, 0)?;
    // It keeps the clients' leases fresh.
    world.set_load(Some(Load::Puts(10 * STEP)));
    world.run_for(1000 * STEP)?;
    let quiet = world.waits_beside_flood(&[], 0, 500)?;
    let flooded = Vec::from_iter(world.in_service().take(flooded_nodes));
    let version = world.oracle.history.floor;
    let waits = world.waits_beside_flood(&flooded, 16 << 10, 1500)?;
    let written = world.oracle.history.floor - version;
    println!("quiet {quiet:?}, beside the flood {waits:?}, with {written} written in 2 s");
    assert!(waits[1] < 2 * quiet[1], "the other app waits for the flood");
    assert!(
        waits[0] < 4 * quiet[0],
        "the other instance waits behind the flood"
    );
    assert!(written > 1500, "the flood has under 10 MB a second");
    let is_told = |it: &Operation| it.client == FLOODER && it.refused > 0;
    assert!(
        world.clients.operations.iter().any(is_told),
        "the flood is never told to slow down"
    );
    Ok(())
}

#[test]
fn a_flood_through_every_node_leaves_the_others_their_speed() -> Checked {
    leaves_the_others_their_speed(9)
}

#[test]
fn a_flood_through_one_node_leaves_the_others_their_speed() -> Checked {
    leaves_the_others_their_speed(1)
}

#[test]
fn values_larger_than_a_nodes_credit_do_not_shut_the_other_app_out() -> Checked {
    let mut world = settled(60, 0)?;
    world.set_load(Some(Load::Puts(10 * STEP)));
    world.run_for(1000 * STEP)?;
    let flooded = Vec::from_iter(world.in_service());
    let waits = world.waits_beside_flood(&flooded, 60 << 10, 1000)?;
    println!("beside the flood {waits:?}");
    assert!(waits[1] < 180 * STEP);
    Ok(())
}

#[test]
fn writes_beyond_a_nodes_credit_wait_out_a_fail_over_and_are_on_time() -> Checked {
    let mut world = settled(30, 0)?;
    world.set_load(Some(Load::Puts(10 * STEP)));
    world.run_for(1000 * STEP)?;
    let sequencer = world.sequencer().expect("the cluster serves");
    let node = Vec::from_iter(world.in_service().find(|it| *it != sequencer));
    world.end_all(world.processes[sequencer].machine, Ending::Kill);
    let writes = Vec::from_iter((0..100).map(|_| world.write_through(&node, STRANGER, 1024)));
    world.run_for(OTHER_ON_TIME)?;
    for write in writes.iter().map(|it| &world.clients.operations[*it]) {
        assert!(write.answer.is_some() && write.refused == 0);
    }
    Ok(())
}
