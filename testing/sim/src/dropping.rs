//! Most key nodes die or fall silent, after `kedge node minimum N --drop-silent`.

mod clones;
mod unstored;

use std::time::Duration;

use kedge_core::{
    ids::{NodeId, Nonce},
    status::Refusal,
    view::SlotState,
    write::Outcome,
};
use kedge_registry::admin::{Action, Logbook, Order, Revocation};
use kedge_server::overview::Overview;
use kedge_testkit::MemDisk;
use rand::{SeedableRng, seq::SliceRandom};

use crate::{
    clients::{Kind, Load, PROBE_CLIENT, Served},
    cuts::settled,
    disasters::{copy_disks, order_recovery, recovery, restart_from},
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{Ending, Event, Input, Layout, MachineId, World, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(100);

#[derive(Debug, Clone, Copy)]
enum Fate {
    Killed,
    Paused,
    CutOff,
}

fn loaded(nodes: usize, floor: u16, seed: u64) -> Checked<World> {
    let mut world = settled(nodes, seed)?;
    world.order(Action::DropSilentAbove(floor));
    world.await_orders()?;
    world.run_for(2 * SECOND)?;
    world.set_load(Some(Load::Mixed(SECOND / nodes as u32)));
    let lead_in = SECOND + world.up_to(SECOND);
    world.run_for(lead_in)?;
    Ok(world)
}

impl World {
    fn befall(&mut self, fate: Fate, victims: &[MachineId]) {
        let all = Vec::from_iter(0..self.machines.len());
        for &victim in victims {
            let pid = self.machines[victim].running[0];
            match fate {
                Fate::Killed => self.end(pid, Ending::Kill),
                Fate::Paused => _ = self.processes[pid].backlog.get_or_insert_default(),
                Fate::CutOff => {
                    let ways = [(vec![victim], all.clone()), (all.clone(), vec![victim])];
                    self.network.cuts.extend(ways.map(|(from, to)| Cut {
                        from,
                        to,
                        until: Duration::MAX,
                        holds: false,
                    }));
                }
            }
        }
    }

    fn leave(&mut self, leavers: &[MachineId]) {
        for &leaver in leavers {
            let pid = self.machines[leaver].running[0];
            let stop = Event::Input(pid, Input::Stop { leave: true });
            self.after(Duration::ZERO, stop);
        }
    }

    fn revive(&mut self, machines: &[MachineId]) {
        self.network.cuts.clear();
        for &machine in machines {
            match self.machines[machine].running.first() {
                Some(&pid) => self.resume(pid),
                None => _ = self.boot(machine),
            }
        }
    }

    /// `status` advises a recovery's loss to nodes that say that they lack the data.
    fn awaits_the_others(&self, machine: MachineId) -> bool {
        self.processes[self.machines[machine].running[0]].refusal() == Some(Refusal::NoMajority)
    }

    fn member_count(&self) -> usize {
        let slots = self
            .oracle
            .view()
            .into_iter()
            .flat_map(|it| it.slots.values());
        slots.filter(|it| it.state == SlotState::Member).count()
    }

    /// Until each of these nodes has acknowledged a write. All must derive meanwhile.
    fn await_a_write(&mut self, nodes: &[MachineId]) -> Checked<Duration> {
        let (start, mut owing, mut open) = (self.now, nodes.to_vec(), Vec::new());
        while !owing.is_empty() {
            for &machine in &owing {
                let write = self.put(format!("drop/{}", self.clients.operations.len()), 1024);
                let pid = self.machines[machine].running[0];
                open.push((
                    machine,
                    self.begin(PROBE_CLIENT, Kind::Write(write), Some(pid)),
                ));
            }
            self.run_for(STEP)?;
            let all_derive = nodes.iter().all(|&it| self.derives(it));
            require!(Progress, all_derive, "a survivor refuses to derive");
            require!(Progress, self.now < start + PATIENCE, "no write is done");
            for &(machine, number) in &open {
                let answer = &self.clients.operations[number].answer;
                if matches!(answer, Some(Served::Written(Outcome::Done { .. }))) {
                    owing.retain(|&it| it != machine);
                }
            }
        }
        Ok(self.now - start)
    }
}

/// Seven tenths go, and in every other seed the sequencer with them.
fn writes_resume(nodes: usize, fate: Fate, seeds: u64, limit: Duration) -> Checked {
    let mut slowest = Duration::ZERO;
    for seed in 0..seeds {
        let left = nodes * 3 / 10;
        let mut world = loaded(nodes, left as u16, seed)?;
        let sequencer = world.processes[world.sequencer().expect("it serves")].machine;
        let mut all = Vec::from_iter(world.nodes());
        all.shuffle(&mut world.rng);
        all.sort_by_key(|&it| (it == sequencer) == (seed % 2 == 0));
        let (survivors, victims) = all.split_at(left);
        world.befall(fate, victims);
        let pause = world.await_a_write(survivors)?;
        println!("{nodes} nodes, seed {seed}, {fate:?}: {pause:?}");
        slowest = slowest.max(pause);
        (victims.iter()).for_each(|&it| world.machines[it].retired = true);
        for region in 0..world.layout.regions {
            // Its last member keeps a slot until another takes its place.
            if (survivors.iter()).all(|&it| world.machines[it].region != region) {
                let joiner = world.add_node_in(region);
                world.boot(joiner);
            }
        }
        world.demand_progress(5 * SECOND)?;
    }
    require!(Progress, slowest <= limit, "writes paused for {slowest:?}");
    Ok(())
}

#[test]
fn writes_resume_two_seconds_after_most_nodes_are_killed() -> Checked {
    writes_resume(30, Fate::Killed, 8, 2 * SECOND)?;
    writes_resume(200, Fate::Killed, 2, 2 * SECOND)
}

#[test]
fn writes_resume_four_seconds_after_most_nodes_fall_silent() -> Checked {
    writes_resume(30, Fate::CutOff, 8, 4 * SECOND)?;
    writes_resume(200, Fate::Paused, 2, 4 * SECOND)
}

/// Six of nine have been dropped, and the other three have gone on. Returns those, and the six.
fn after_a_drop(world: &mut World, fate: Fate) -> Checked<(Vec<MachineId>, Vec<MachineId>)> {
    let mut survivors = Vec::from_iter(world.nodes());
    let victims = survivors.split_off(3);
    world.befall(fate, &victims);
    world.await_a_write(&survivors)?;
    world.run_for(SECOND)?;
    assert_eq!(world.member_count(), 3);
    Ok((survivors, victims))
}

#[test]
fn dropped_nodes_return_by_themselves() -> Checked {
    for (seed, fate) in (0..6).zip([Fate::Paused, Fate::CutOff, Fate::Killed].repeat(2)) {
        let mut world = loaded(9, 3, seed)?;
        let (_, victims) = after_a_drop(&mut world, fate)?;
        world.run_for(10 * SECOND * (seed as u32 / 3))?;
        world.revive(&victims);
        let boots = world.processes.len();
        println!(
            "{fate:?}: back after {:?}",
            world.await_service(10 * SECOND)?
        );
        world.demand_progress(PATIENCE)?;
        assert_eq!((world.member_count(), world.processes.len()), (9, boots));
    }
    Ok(())
}

#[test]
fn the_first_nodes_back_from_an_outage_do_not_drop_the_others() -> Checked {
    for (seed, fate) in (0..).zip([Fate::Paused, Fate::Killed]) {
        let mut world = loaded(9, 3, seed)?;
        let all = Vec::from_iter(world.nodes());
        world.befall(fate, &all);
        world.run_for(5 * SECOND)?;
        let before = world.oracle.views.len();
        world.revive(&all[..3]);
        world.run_for(3 * SECOND / 2)?;
        world.revive(&all[3..]);
        world.demand_progress(PATIENCE)?;
        assert!((world.oracle.views.values().skip(before)).all(|it| it.slots.len() == 9));
    }
    Ok(())
}

#[test]
fn nodes_on_old_disks_cannot_drop_those_that_have_the_head() -> Checked {
    let mut world = loaded(9, 3, 0)?;
    let old = copy_disks(&world, world.nodes());
    world.run_for(SECOND)?;
    let holders = Vec::from_iter(world.nodes().skip(3));
    world.await_a_write(&holders)?;
    world.befall(Fate::Killed, &holders);
    (old[..3].iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(20 * SECOND)?;
    assert_eq!(world.member_count(), 9);
    world.demand_progress(PATIENCE)
}

/// The first three of nine miss some seconds, with a write in them or not, and then the others die.
fn outlive_the_rest(fate: Fate, has_write: bool) -> Checked<(World, Vec<MachineId>)> {
    let mut world = loaded(9, 3, 0)?;
    world.set_load(None);
    world.run_for(60 * SECOND)?;
    let nodes = Vec::from_iter(world.nodes());
    let (left, lost) = nodes.split_at(3);
    world.await_a_write(&nodes)?;
    world.run_for(SECOND)?;
    world.befall(fate, left);
    if has_write {
        world.await_a_write(lost)?;
    }
    world.run_for(4 * SECOND)?;
    world.befall(Fate::Killed, lost);
    world.run_for(SECOND)?;
    Ok((world, left.into()))
}

#[test]
fn survivors_that_have_missed_only_empty_blocks_go_on() -> Checked {
    for fate in [Fate::Killed, Fate::CutOff] {
        let (mut world, left) = outlive_the_rest(fate, false)?;
        world.revive(&left);
        world.run_for(10 * SECOND)?;
        assert_eq!(world.member_count(), 3, "{fate:?}");
        world.await_a_write(&left)?;
        world.demand_progress(PATIENCE)?;
    }
    Ok(())
}

/// The other has stepped, and so has no blocks to give.
#[test]
fn a_survivor_that_has_missed_a_write_soon_copies_it_from_the_only_other() -> Checked {
    for (seed, fate) in (0..4).zip([Fate::Killed, Fate::CutOff].repeat(2)) {
        let mut world = loaded(12, 3, seed)?;
        world.set_load(None);
        world.run_for(60 * SECOND)?;
        let nodes = Vec::from_iter(world.nodes());
        world.befall(fate, &nodes[..1]);
        world.await_a_write(&nodes[1..])?;
        world.run_for(SECOND)?;
        world.befall(Fate::Killed, &nodes[1..2]);
        world.run_for(4 * SECOND)?;
        world.befall(Fate::Killed, &nodes[2..]);
        world.boot(nodes[1]);
        world.run_for(15 * SECOND)?;
        world.revive(&nodes[..1]);
        world.run_for(15 * SECOND)?;
        assert_eq!(world.member_count(), 3, "{fate:?}: it is still copying");
    }
    Ok(())
}

#[test]
fn cold_survivors_with_every_write_lack_no_data_and_wait_only_for_the_admins() -> Checked {
    let (mut world, left) = outlive_the_rest(Fate::Killed, false)?;
    let disks = copy_disks(&world, world.replicas());
    (disks.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.revive(&left);
    world.run_for(20 * SECOND)?;
    assert!(left.iter().all(|&it| world.awaits_the_others(it)));
    let lost = world.nodes().skip(left.len());
    (lost.clone()).for_each(|it| world.machines[it].retired = true);
    world.order(Action::RemoveWithLoss(
        lost.map(|it| world.machines[it].node).collect(),
    ));
    world.await_orders()?;
    world.demand_progress(PATIENCE)
}

#[test]
fn status_advises_no_removal_while_a_recovery_bars_it() -> Checked {
    let mut world = settled(5, 0)?;
    world.befall(Fate::Killed, &Vec::from_iter(world.nodes().skip(2)));
    let advises_removal = |world: &mut World| -> Checked<bool> {
        world.run_for(10 * SECOND)?;
        let findings = Overview::of(&world.ready_leader().unwrap().status()).findings;
        let short = findings
            .iter()
            .find(|it| it.problem.starts_with("a majority needs"));
        Ok(short.unwrap().remedy.contains("node remove"))
    };
    assert!(advises_removal(&mut world)?);
    order_recovery(&mut world, false);
    assert!(!advises_removal(&mut world)?);
    Ok(())
}

#[test]
fn old_disks_that_step_over_empty_blocks_serve_nothing_for_another_nodes_removal() -> Checked {
    let mut world = loaded(9, 3, 0)?;
    world.set_load(None);
    world.run_for(60 * SECOND)?;
    let nodes = Vec::from_iter(world.nodes());
    let mut old = copy_disks(&world, nodes[0]..nodes[6]);
    world.run_for(SECOND)?;
    old.extend(copy_disks(&world, world.replicas()));
    world.await_a_write(&nodes)?;
    world.befall(Fate::Killed, &nodes[6..]);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(10 * SECOND)?;
    world.order(Action::Remove(vec![world.machines[nodes[8]].node]));
    world.run_for(15 * SECOND)?;
    assert!(nodes[..6].iter().all(|&it| world.awaits_the_others(it)));
    Ok(())
}

#[test]
fn survivors_that_have_missed_a_write_wait() -> Checked {
    let (mut world, left) = outlive_the_rest(Fate::Killed, true)?;
    world.revive(&left);
    world.run_for(20 * SECOND)?;
    assert_eq!(world.member_count(), 9);
    world.demand_progress(PATIENCE)
}

#[test]
fn a_registry_that_went_back_with_a_few_nodes_does_not_drop_those_that_remember() -> Checked {
    let mut world = loaded(9, 3, 0)?;
    let others = Vec::from_iter(world.nodes().skip(3));
    let old = copy_disks(&world, 0..others[0]);
    world.run_for(SECOND)?;
    world.befall(Fate::Killed, &others);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(20 * SECOND)?;
    world.revive(&others);
    order_recovery(&mut world, false);
    world.demand_progress(PATIENCE)
}

/// Then the three die too, and the registry goes back to before the drop.
fn after_a_forgotten_drop(world: &mut World) -> Checked<(Vec<MachineId>, Vec<MachineId>)> {
    world.set_load(None);
    world.run_for(SECOND)?;
    let victims = Vec::from_iter(world.nodes().skip(3));
    world.befall(Fate::Paused, &victims);
    world.run_for(SECOND)?;
    let old = copy_disks(world, world.replicas());
    let (survivors, _) = after_a_drop(world, Fate::Killed)?;
    world.befall(Fate::Killed, &survivors);
    (old.iter()).for_each(|(machine, disk)| restart_from(world, *machine, disk));
    Ok((survivors, victims))
}

#[test]
fn a_recovery_does_not_go_on_from_the_dropped_majority() -> Checked {
    let mut world = loaded(9, 3, 0)?;
    world.excuse_the_absent()?;
    let (survivors, victims) = after_a_forgotten_drop(&mut world)?;
    order_recovery(&mut world, false);
    world.run_for(5 * SECOND)?;
    world.revive(&victims);
    world.run_for(30 * SECOND)?;
    // The roll call waits for them too, and would hide the loss of this rule.
    let leader = world.processes[world.leader().unwrap()].registry().unwrap();
    let advice = leader.status().recovery.expect("the recovery has ended");
    assert!(advice.contains("could have gone on"), "{advice}");
    world.revive(&survivors);
    world.demand_progress(PATIENCE)
}

/// The same servers would see the same after a power cut in which the other three died.
#[test]
fn dropped_nodes_serve_nothing_under_a_registry_from_before_the_drop() {
    let mut world = loaded(9, 3, 0).unwrap();
    let (_, victims) = after_a_forgotten_drop(&mut world).unwrap();
    world.revive(&victims);
    world.set_load(Some(Load::Mixed(STEP)));
    world.run_for(10 * SECOND).unwrap();
}

/// Six of nine are dropped, and the rest take a write and die. The six come back under replicas from before the drop.
fn return_of_the_dropped(fates: &[Fate]) -> Checked<World> {
    let mut world = loaded(9, 3, 0)?;
    world.set_load(None);
    world.run_for(SECOND)?;
    let mut survivors = Vec::from_iter(world.nodes());
    let victims = survivors.split_off(3);
    fates.iter().for_each(|it| world.befall(*it, &victims));
    world.run_for(SECOND)?;
    let old = copy_disks(&world, world.replicas());
    world.await_a_write(&survivors)?;
    world.befall(Fate::Killed, &survivors);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(SECOND)?;
    world.revive(&victims);
    world.set_load(Some(Load::Mixed(STEP)));
    world.run_for(20 * SECOND)?;
    Ok(world)
}

#[test]
fn a_majority_that_was_paused_has_not_run_on() -> Checked {
    let world = return_of_the_dropped(&[Fate::CutOff, Fate::Paused])?;
    assert_eq!(world.ready_leader().unwrap().status().awaited().len(), 3);
    Ok(())
}

#[test]
fn members_that_were_cut_off_wait_for_those_that_could_have_gone_on() -> Checked {
    let world = return_of_the_dropped(&[Fate::CutOff])?;
    assert_eq!(world.ready_leader().unwrap().status().awaited().len(), 3);
    Ok(())
}

/// An issuer's nodes would make a recovery wait in any case.
pub(crate) fn without_an_issuer(nodes: usize) -> Checked<World> {
    dealt_without_an_issuer(nodes, 3, 0)
}

fn dealt_without_an_issuer(nodes: usize, min_nodes: u16, seed: u64) -> Checked<World> {
    let layout = Layout {
        replicas: 3,
        regions: 3,
        min_nodes,
        tuning: Default::default(),
    };
    let mut world = World::new(layout, SeedableRng::seed_from_u64(seed));
    world.keys.uses_issuer = false;
    world.start(nodes);
    world.await_service(PATIENCE)?;
    world.run_for(12 * SECOND)?;
    Ok(world)
}

/// The third goes on alone, takes a write and dies. Without the admins' leave it could not have, so no count shows that.
fn give_up_two_of_three(fates: &[Fate]) -> Checked<(World, Vec<MachineId>)> {
    let mut world = without_an_issuer(3)?;
    let mut survivor = Vec::from_iter(world.nodes());
    let victims = survivor.split_off(1);
    fates.iter().for_each(|it| world.befall(*it, &victims));
    world.run_for(SECOND)?;
    let old = copy_disks(&world, world.replicas());
    let nodes = victims.iter().map(|it| world.machines[*it].node);
    world.order(Action::RemoveWithLoss(nodes.collect()));
    world.await_a_write(&survivor)?;
    world.befall(Fate::Killed, &survivor);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(2 * SECOND)?;
    Ok((world, victims))
}

#[test]
fn two_of_three_that_were_paused_and_given_up_wait_for_the_third() -> Checked {
    let (mut world, victims) = give_up_two_of_three(&[Fate::CutOff, Fate::Paused])?;
    world.revive(&victims);
    world.set_load(Some(Load::Mixed(STEP)));
    world.run_for(10 * SECOND)?;
    assert_eq!(world.ready_leader().unwrap().status().awaited().len(), 1);
    Ok(())
}

#[test]
fn an_emptied_registry_does_not_recover_from_two_of_three_that_have_run_on() -> Checked {
    let (mut world, victims) = give_up_two_of_three(&[Fate::CutOff])?;
    unaware(&mut world);
    (world.replicas()).for_each(|it| restart_from(&mut world, it, &MemDisk::default()));
    order_recovery(&mut world, true);
    world.run_for(5 * SECOND)?;
    world.revive(&victims);
    world.run_for(30 * SECOND)?;
    let advice = world.ready_leader().expect("it leads").status().recovery;
    let advice = advice.expect("the recovery has ended");
    assert!(advice.contains("has lost some of its state"), "{advice}");
    Ok(())
}

/// Returns the six that were cut off and ousted, beside replicas that have gone back to before that.
fn oust_during_a_cut(mut world: World, is_revoked: bool) -> Checked<(World, Vec<MachineId>)> {
    let mut survivors = Vec::from_iter(world.nodes());
    let victims = survivors.split_off(3);
    world.befall(Fate::CutOff, &victims);
    world.run_for(SECOND)?;
    let old = copy_disks(&world, world.replicas());
    let nodes = Vec::from_iter(victims.iter().map(|it| world.machines[*it].node));
    match is_revoked {
        true => (nodes.iter()).for_each(|it| world.order(Action::Revoke(Revocation::Node(*it)))),
        false => world.order(Action::Remove(nodes)),
    }
    world.await_a_write(&survivors)?;
    world.befall(Fate::Killed, &survivors);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(SECOND)?;
    Ok((world, victims))
}

/// With default settings. One admin's revocations oust members as well as the threshold's removal does.
#[test]
fn members_that_admins_ousted_during_a_cut_serve_nothing_under_old_replicas() -> Checked {
    for is_revoked in [false, true] {
        let (mut world, victims) = oust_during_a_cut(without_an_issuer(9)?, is_revoked)?;
        // That is the next test.
        world.oracle.are_revocations_forgotten = true;
        world.revive(&victims);
        world.run_for(10 * SECOND)?;
        assert_eq!(world.ready_leader().unwrap().status().awaited().len(), 3);
    }
    Ok(())
}

/// A limit: no server that runs knows of their revocations.
#[test]
#[should_panic(expected = "gave the revoked")]
fn known_issue_revoked_members_give_each_other_blocks_under_old_replicas() {
    let mut world = without_an_issuer(9).unwrap();
    world.befall(Fate::CutOff, &[world.nodes().end - 1]);
    world.run_for(SECOND / 2).unwrap();
    let (mut world, victims) = oust_during_a_cut(world, true).unwrap();
    world.revive(&victims);
    world.run_for(10 * SECOND).unwrap();
}

/// Six of nine, which would otherwise skip the roll call under old replicas.
/// Returns the six, who are still cut off, and the height that was applied when the replicas' disks were copied.
fn lower_the_minimum_during_a_cut(seed: u64) -> Checked<(World, Vec<MachineId>, u64)> {
    let mut world = dealt_without_an_issuer(9, 9, seed)?;
    let mut survivors = Vec::from_iter(world.nodes());
    let victims = survivors.split_off(3);
    world.befall(Fate::CutOff, &victims);
    world.run_for(SECOND)?;
    let old = copy_disks(&world, world.replicas());
    let height = world.oracle.history.head.height;
    world.order(Action::DropSilentAbove(3));
    world.set_load(Some(Load::Mixed(STEP)));
    world.run_for(20 * SECOND)?;
    assert_eq!(world.member_count(), 9);
    let mut answers = world.clients.operations.iter().map(|it| &it.answer);
    assert!(!answers.any(|it| matches!(it, Some(Served::Written(Outcome::Done { .. })))));
    world.befall(Fate::Killed, &survivors);
    (old.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
    world.run_for(SECOND)?;
    Ok((world, victims, height))
}

#[test]
fn a_minimum_that_was_lowered_during_a_cut_drops_no_majority() -> Checked {
    let (world, victims, height) = lower_the_minimum_during_a_cut(0)?;
    go_on_without_carried_blocks(world, &victims, height)
}

/// The three may have applied blocks that only the registry carried. The six then put others in their place.
fn go_on_without_carried_blocks(mut world: World, victims: &[MachineId], height: u64) -> Checked {
    assert_eq!(world.oracle.history.floor, 0, "a client has seen a write");
    world.cut_back(height);
    world.revive(victims);
    world.run_for(10 * SECOND)?;
    world.await_a_write(victims).map(drop)
}

#[test]
fn no_read_shows_a_write_that_only_a_minority_has_applied() -> Checked {
    let mut applied = 0;
    for seed in 0..12 {
        let (world, victims, height) = lower_the_minimum_during_a_cut(seed)?;
        applied += usize::from(world.oracle.history.last_write() > 0);
        go_on_without_carried_blocks(world, &victims, height)?;
    }
    assert!(applied > 0, "no deal had a carried write");
    Ok(())
}

type Ousting = fn(&mut World, &[MachineId]) -> Checked;

/// Even under the standing excuse.
fn recovery_waits_after(oust: Ousting, signers: fn(&mut World)) -> Checked {
    let mut world = without_an_issuer(9)?;
    world.excuse_the_absent()?;
    // The roll call waits for them too, and would hide the loss of this rule.
    recovery_waits_in(world, oust, signers, "could have gone on")
}

/// Six of nine die, and never hear of what `oust` does to them. The other three go on, and die too. The registry
/// is emptied, and a recovery hears only the six, which are a majority of the members that they remember.
fn recovery_waits_in(
    mut world: World,
    oust: Ousting,
    signers: fn(&mut World),
    why: &str,
) -> Checked {
    let mut survivors = Vec::from_iter(world.nodes());
    let victims = survivors.split_off(3);
    oust(&mut world, &victims)?;
    world.await_a_write(&survivors)?;
    world.run_for(2 * SECOND)?;
    signers(&mut world);
    world.befall(Fate::Killed, &survivors);
    (world.replicas()).for_each(|it| restart_from(&mut world, it, &MemDisk::default()));
    order_recovery(&mut world, true);
    world.run_for(5 * SECOND)?;
    world.revive(&victims);
    world.set_load(Some(Load::Mixed(STEP)));
    world.run_for(30 * SECOND)?;
    assert!(world.admin.pending().is_some(), "the recovery has ended");
    let leader = world.processes[world.leader().unwrap()].registry().unwrap();
    let advice = leader.status().recovery.expect("the recovery has ended");
    assert!(advice.contains(why), "{advice}");
    world.revive(&survivors);
    world.await_orders()?;
    world.run_for(3 * SECOND)?;
    world.await_a_write(&survivors).map(drop)
}

fn kill(world: &mut World, victims: &[MachineId]) -> Checked<Vec<NodeId>> {
    world.befall(Fate::Killed, victims);
    world.run_for(SECOND)?;
    Ok(victims.iter().map(|it| world.machines[*it].node).collect())
}

const DROP: Ousting = |world, victims| {
    kill(world, victims)?;
    world.order(Action::DropSilentAbove(3));
    Ok(())
};

/// Four are enough, since the three are a majority of the rest.
const REMOVE: Ousting = |world, victims| {
    let nodes = kill(world, victims)?;
    world.order(Action::Remove(nodes[..4].to_vec()));
    Ok(())
};

const REVOKE: Ousting = |world, victims| {
    for node in kill(world, victims)? {
        world.order(Action::Revoke(Revocation::Node(node)));
    }
    Ok(())
};

const LEAVE: Ousting = |world, victims| {
    kill(world, &victims[4..])?;
    world.leave(&victims[..4]);
    world.run_for(3 * SECOND)
};

fn unaware(world: &mut World) {
    world.admin.logbook = Logbook::default();
}

#[test]
fn a_recovery_does_not_go_on_from_a_majority_that_its_signers_have_ousted() -> Checked {
    ([DROP, REMOVE, REVOKE].into_iter()).try_for_each(|it| recovery_waits_after(it, |_| {}))
}

#[test]
fn nor_from_one_that_they_have_seen_to_be_gone() -> Checked {
    recovery_waits_after(REMOVE, |world| {
        unaware(world);
        let status = world.ready_leader().expect("it serves").status();
        world.admin.logbook.note(&status);
    })
}

#[test]
fn nor_from_one_with_nodes_that_have_left_in_good_order() -> Checked {
    recovery_waits_after(LEAVE, unaware)
}

/// Its signers can't know that nobody went on with it.
#[test]
fn a_recovery_waits_for_a_dead_node_after_an_abandoned_proposal_to_remove_the_rest() -> Checked {
    let mut world = without_an_issuer(3)?;
    let machines = Vec::from_iter(world.nodes());
    let (rest, last) = machines.split_at(2);
    let dead = kill(&mut world, last)?[0];
    world.await_a_write(rest)?;
    let removal = Action::Remove(rest.iter().map(|it| world.machines[*it].node).collect());
    let status = world.ready_leader().expect("it serves").status();
    let proposal = Order::new(removal, &status, Nonce::random(&mut world.rng));
    world.admin.logbook.note_order(&proposal);
    order_recovery(&mut world, false);
    world.run_for(30 * SECOND)?;
    let advice = world.ready_leader().expect("it leads").status().recovery;
    let advice = advice.expect("the recovery has ended");
    assert!(advice.contains(&format!("such as {dead:.8}")), "{advice}");
    world.admin.give_up();
    world.order(Action::Recover(recovery(|it| it.accept_loss = true)));
    world.await_orders()?;
    world.run_for(3 * SECOND)?;
    world.await_a_write(rest)?;
    world.demand_progress(PATIENCE)?;
    world.read_everything()
}

#[test]
fn a_recovery_does_not_go_on_from_a_restarted_majority_whose_removal_no_signer_knows_of() -> Checked
{
    recovery_waits_in(without_an_issuer(9)?, DROP, unaware, "have not answered")
}

#[test]
fn nor_from_one_that_was_cut_off_and_has_run_on() {
    let cut_off: Ousting = |world, victims| {
        world.befall(Fate::CutOff, victims);
        world.order(Action::DropSilentAbove(3));
        Ok(())
    };
    recovery_waits_in(
        without_an_issuer(9).unwrap(),
        cut_off,
        unaware,
        "have not answered",
    )
    .unwrap();
}

/// Of 20 nodes 6 die, and then 8 are stopped with `leave_on_stop`. Returns how many of those still run.
fn scale_in_beside_the_dead(mut world: World) -> Checked<usize> {
    let all = Vec::from_iter(world.nodes());
    let (dead, leavers, rest) = (&all[..6], &all[6..14], &all[14..]);
    world.befall(Fate::Killed, dead);
    world.run_for(2 * SECOND)?;
    world.leave(leavers);
    let end = world.now + 25 * SECOND;
    while world.now < end {
        let pause = world.await_a_write(rest)?;
        require!(Progress, pause < 2 * SECOND, "writes paused for {pause:?}");
    }
    let runs = |it: &&MachineId| !world.machines[**it].running.is_empty();
    Ok(leavers.iter().filter(runs).count())
}

#[test]
fn a_leaver_that_the_majority_needs_stays_until_the_dead_are_dropped() -> Checked {
    assert_eq!(scale_in_beside_the_dead(settled(20, 0)?)?, 1);
    assert_eq!(scale_in_beside_the_dead(loaded(20, 3, 0)?)?, 0);
    Ok(())
}

/// Five of seven nodes are sound. Three of those were dropped in a brief silence, and then two disks failed.
fn return_beside_failed_disks(are_those_removed: bool) -> Checked {
    let mut world = loaded(7, 3, 0)?;
    let all = Vec::from_iter(world.nodes());
    let (failed, silent) = (&all[..2], &all[4..]);
    world.befall(Fate::Paused, silent);
    world.run_for(10 * SECOND)?;
    assert_eq!(world.member_count(), 4);
    for &machine in failed {
        world.machines[machine].disk.set_syncs_fail(true);
    }
    world.revive(silent);
    world.run_for(10 * SECOND)?;
    if are_those_removed {
        let nodes = failed.iter().map(|it| world.machines[*it].node).collect();
        world.order(Action::Remove(nodes));
        world.await_orders()?;
    }
    world.await_a_write(&all[2..4]).map(drop)
}

/// A known issue: see docs/reference/known-issues.md.
#[test]
#[should_panic(expected = "no write is done")]
fn known_issue_dropped_members_cannot_return_beside_failed_disks() {
    return_beside_failed_disks(false).unwrap();
}

#[test]
fn writes_resume_once_the_failed_disks_that_kept_dropped_members_out_are_removed() -> Checked {
    return_beside_failed_disks(true)
}
