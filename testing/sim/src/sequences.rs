//! Losses in sequence: some replicas are lost for long enough to go off duty, and then the rest have trouble.

use std::time::Duration;

use rand::{RngExt, seq::IteratorRandom};

use crate::{
    violation::Checked,
    world::{Ending, MachineId, World, network::Cut},
};

const SECOND: Duration = Duration::from_secs(1);

/// Only a minority of the replicas goes back. Whatever it has stopped must be started afterwards.
pub(crate) fn strike(world: &mut World) -> Checked {
    let minority = world.layout.replicas / 2;
    let count = world.rng.random_range(1..=2 * minority).min(minority);
    let lost = world.replicas().sample(&mut world.rng, count);
    let left = Vec::from_iter(world.replicas().filter(|it| !lost.contains(it)));
    let hostile = left.iter().copied().sample(&mut world.rng, minority);
    let honest = Vec::from_iter(left.iter().copied().filter(|it| !hostile.contains(it)));
    tracing::info!("replicas {lost:?} are lost, and then {hostile:?} are hostile");
    lose(world, &lost)?;
    let old = Vec::from_iter(hostile.iter().map(|&it| (*world.machines[it].disk).clone()));

    if world.one_in(2) {
        let ending = [Ending::Kill, Ending::PowerLoss][world.rng.random_range(0..2)];
        (with_some_nodes(world, &hostile).into_iter()).for_each(|it| world.end_all(it, ending));
        run_up_to(world, 10 * SECOND)?;
    } else {
        // The hostile try to go on with those that return, and later to forget that.
        lost.iter().for_each(|&it| _ = world.boot(it));
        if world.one_in(2) {
            run_up_to(world, SECOND)?;
        }
        isolate(world, &honest, 3 * SECOND);
        world.run_for(3 * SECOND)?;
        isolate(world, &lost, 4 * SECOND);
        hostile
            .iter()
            .for_each(|&it| world.end_all(it, Ending::Kill));
    }
    for (&machine, disk) in hostile.iter().zip(&old) {
        if !world.one_in(4) {
            world.machines[machine].disk.restore(disk);
        }
        world.boot(machine);
    }
    if world.one_in(4) {
        world.cut_power(honest.iter().copied());
        honest.iter().for_each(|&it| _ = world.boot(it));
    }
    for machine in world.nodes() {
        let host = &world.machines[machine];
        if host.running.is_empty() && !host.retired && !world.one_in(3) {
            world.boot(machine);
        }
    }
    world.run_for(4 * SECOND)
}

/// A power cut leaves the links open, so the wait is longer.
fn lose(world: &mut World, replicas: &[MachineId]) -> Checked {
    let (ending, span) = match world.one_in(4) {
        true => (Ending::PowerLoss, 10 * SECOND),
        false => (Ending::Kill, 2 * SECOND),
    };
    (with_some_nodes(world, replicas).into_iter()).for_each(|it| world.end_all(it, ending));
    world.run_for(span)?;
    run_up_to(world, 2 * SECOND)
}

/// Half of the time, the key nodes of the first one's region go with them.
fn with_some_nodes(world: &mut World, replicas: &[MachineId]) -> Vec<MachineId> {
    let region = world.one_in(2).then(|| world.machines[replicas[0]].region);
    let nodes = (world.nodes()).filter(|&it| Some(world.machines[it].region) == region);
    nodes.chain(replicas.iter().copied()).collect()
}

fn run_up_to(world: &mut World, longest: Duration) -> Checked {
    let span = world.up_to(longest);
    world.run_for(span)
}

fn isolate(world: &mut World, side: &[MachineId], span: Duration) {
    let rest = Vec::from_iter((0..world.machines.len()).filter(|it| !side.contains(it)));
    let (until, holds) = (world.now + span, false);
    let ways = [(side.to_vec(), rest.clone()), (rest, side.to_vec())];
    (world.network.cuts).extend(ways.map(|(from, to)| Cut {
        from,
        to,
        until,
        holds,
    }));
}

#[cfg(test)]
mod tests {
    use kedge_core::{format::Format, write::Outcome};
    use kedge_registry::admin::Action;
    use kedge_store::Tuning;
    use kedge_testkit::MemDisk;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{
        clients::{Kind, Load, PROBE_CLIENT, Served},
        disasters::{recovery, restart_from},
        oracle::history::History,
        progress::PATIENCE,
        world::Layout,
    };

    const STEP: Duration = Duration::from_millis(50);

    fn region(world: &World, region: usize) -> Vec<MachineId> {
        Vec::from_iter((0..world.machines.len()).filter(|&it| world.machines[it].region == region))
    }

    /// What lets a restart do without members that are off.
    #[derive(Clone, Copy)]
    enum Leave {
        None,
        Excuse,
        Witnesses,
    }

    fn three_regions(replicas: usize, setup: (Format, Leave), seed: usize) -> Checked<World> {
        with_nodes(9, replicas, setup, seed)
    }

    fn with_nodes(
        nodes: usize,
        replicas: usize,
        (format, leave): (Format, Leave),
        seed: usize,
    ) -> Checked<World> {
        let layout = Layout {
            replicas,
            regions: 3,
            min_nodes: 3,
            tuning: Tuning::default(),
        };
        let mut world = World::at_format(layout, format, ChaCha8Rng::seed_from_u64(seed as u64));
        world.start(nodes);
        world.await_service(PATIENCE)?;
        match leave {
            Leave::None => {}
            Leave::Excuse => world.excuse_the_absent()?,
            Leave::Witnesses => {
                let hosts = [0, 1, 2].map(|region| world.add_witness(region));
                let names = hosts.map(|it| world.witnesses[it].name.clone());
                world.order(Action::SetWitnesses(names.into()));
                world.await_orders()?;
            }
        }
        Ok(world)
    }

    /// Two regions lose power, 14 s apart, and then one returns. Gives the time from then until every running node
    /// has taken a write, if that is under 10 s.
    fn outage(
        replicas: usize,
        setup: (Format, Leave),
        regions @ [first, second, _]: [usize; 3],
    ) -> Checked<Option<Duration>> {
        outage_in(three_regions(replicas, setup, 3 * first + second)?, regions)
    }

    fn outage_in(world: World, regions: [usize; 3]) -> Checked<Option<Duration>> {
        Ok(outage_and_places(world, regions)?.0)
    }

    /// Also the regions of the leader and of the sequencer when it ended.
    fn outage_and_places(
        mut world: World,
        [first, second, back]: [usize; 3],
    ) -> Checked<(Option<Duration>, [Option<usize>; 2])> {
        world.set_load(Some(Load::Mixed(SECOND / 5)));
        world.run_for(3 * SECOND)?;
        for lost in [first, second] {
            world.cut_power(region(&world, lost));
            world.run_for(14 * SECOND)?;
        }
        (region(&world, back).into_iter()).for_each(|it| _ = world.boot(it));
        let (began, mut puts) = (world.now, Vec::new());
        let mut waiting = Vec::from_iter(world.in_service());
        while !waiting.is_empty() && world.now < began + 10 * SECOND {
            for &pid in &waiting {
                let put = Kind::Write(world.put("probe".to_owned(), 0));
                puts.push((pid, world.begin(PROBE_CLIENT, put, Some(pid))));
            }
            world.run_for(STEP)?;
            for &(pid, put) in &puts {
                if let Some(Served::Written(Outcome::Done { .. })) =
                    world.clients.operations[put].answer
                {
                    waiting.retain(|&it| it != pid);
                }
            }
        }
        let took = waiting.is_empty().then_some(world.now - began);
        let places = [world.leader(), world.sequencer()]
            .map(|pid| Some(world.machines[world.processes[pid?].machine].region));
        world.demand_progress(PATIENCE)?;
        assert_eq!(world.admin.excuses, 0);
        Ok((took, places))
    }

    fn pairs() -> impl Iterator<Item = (usize, usize)> {
        (0..3).flat_map(|first| [1, 2].map(|step| (first, (first + step) % 3)))
    }

    #[test]
    fn under_the_excuse_any_region_can_restart_while_any_other_is_down() -> Checked {
        for replicas in [3, 5] {
            for (first, second) in pairs() {
                let took = outage(
                    replicas,
                    (Format::NEWEST, Leave::Excuse),
                    [first, second, second],
                )?;
                assert!(took.is_some_and(|it| it < 3 * SECOND), "{took:?}");
            }
        }
        Ok(())
    }

    #[test]
    fn with_witnesses_any_region_can_restart_while_any_other_is_down() -> Checked {
        for replicas in [3, 5] {
            for (first, second) in pairs() {
                let took = outage(
                    replicas,
                    (Format::NEWEST, Leave::Witnesses),
                    [first, second, second],
                )?;
                println!("{replicas} replicas, {first} and then {second}: {took:?}");
                // That one is the next test.
                let is_slowest = (replicas, first, second) == (3, 0, 2);
                let limit = 2 * SECOND + SECOND / 4 * u32::from(is_slowest);
                assert!(took.is_some_and(|it| it < limit), "it took {took:?}");
            }
        }
        Ok(())
    }

    /// The two that run are 140 ms apart. About one seed in four takes that long.
    #[test]
    #[should_panic(expected = "it took Some")]
    fn known_issue_with_witnesses_a_second_region_can_need_two_seconds() {
        for seed in 2..42 {
            let world = three_regions(3, (Format::NEWEST, Leave::Witnesses), seed).unwrap();
            let took = outage_in(world, [0, 2, 2]).unwrap();
            assert!(took.is_some_and(|it| it < 2 * SECOND), "it took {took:?}");
        }
    }

    #[test]
    #[should_panic(expected = "it waits for the first region")]
    fn known_issue_a_region_that_restarts_waits_for_the_members_of_one_that_is_down() {
        let took = outage(5, (Format::NEWEST, Leave::None), [0, 1, 1]).unwrap();
        assert!(took.is_some(), "it waits for the first region");
    }

    /// The nodes need about 1.1 s to get their keys. Once a store is open, they need a round trip each to check it, to
    /// acknowledge the first blocks and anchor them, and for a write. Fetching those blocks would take two more.
    /// It takes longer if the leader is in the restarted region, where no node can sequence yet.
    #[test]
    fn a_store_that_is_slow_to_open_delays_a_second_region_by_no_more_than_that() -> Checked {
        let open = 3 * SECOND;
        let (limit, seeds) = (open + SECOND * 31 / 20, 12);
        let (mut sum, mut is_one_apart_quick) = (Duration::ZERO, false);
        for seed in 0..seeds {
            let mut world = three_regions(5, (Format::NEWEST, Leave::Witnesses), seed as usize)?;
            (world.nodes()).for_each(|it| world.machines[it].open_delay = open);
            let (took, places) = outage_and_places(world, [0, 1, 1])?;
            let (took, is_apart) = (took.expect("it ends"), places == [Some(1), Some(2)]);
            let allowed = limit + STEP * u32::from(is_apart);
            assert!(took < allowed, "seed {seed}: {took:?} in {places:?}");
            sum += took;
            is_one_apart_quick |= is_apart && took < limit;
        }
        assert!(is_one_apart_quick);
        assert!(sum / seeds <= open + SECOND * 29 / 20, "{sum:?}");
        Ok(())
    }

    /// Servers that have gone on without the rest, and have acknowledged a write.
    struct Rivals {
        world: World,
        machines: Vec<MachineId>,
        /// What some of them had in the other history.
        disks: Vec<(MachineId, MemDisk)>,
        history: History,
    }

    impl Rivals {
        fn write(mut self, writer: MachineId) -> Checked<Self> {
            let world = &mut self.world;
            world.run_for(10 * SECOND)?;
            let put = Kind::Write(world.put("later".to_owned(), 9));
            let writer = world.machines[writer].running[0];
            let put = world.begin(PROBE_CLIENT, put, Some(writer));
            world.run_for(2 * SECOND)?;
            let answer = &world.clients.operations[put].answer;
            let is_done = matches!(answer, Some(Served::Written(Outcome::Done { .. })));
            assert!(is_done, "{:?}", world.processes[writer].refusal());
            Ok(self)
        }

        /// They all stop, the cut ends, and some return on those disks. Gives whether any node then reads that secret
        /// as absent, or acknowledges another write.
        fn lose_their_write(mut self, notes: Notes) -> Checked<bool> {
            let world = &mut self.world;
            world.cut_power(self.machines.iter().copied());
            world.network.cuts.clear();
            (world.witnesses.iter_mut()).for_each(|it| it.cut_from.clear());
            if let Notes::GoBack = notes {
                (self.machines.iter()).for_each(|&it| world.machines[it].note = None);
            }
            // The rest may apply the last blocks of their own history, and still serve nothing.
            world.cut_back(self.history.head.height);
            world.oracle.history = self.history;
            // The key nodes first, so that their seats are in the leader's log before the gap.
            for (machine, disk) in self.disks.iter().rev() {
                restart_from(world, *machine, disk);
                world.run_for(SECOND)?;
            }
            let mut probes = Vec::new();
            for _ in 0..50 {
                for pid in Vec::from_iter(world.in_service()) {
                    let put = Kind::Write(world.put("probe".to_owned(), 0));
                    for kind in [Kind::Get("later".to_owned()), put] {
                        probes.push(world.begin(PROBE_CLIENT, kind, Some(pid)));
                    }
                }
                world.run_for(SECOND / 5)?;
            }
            let answers = probes
                .iter()
                .map(|&it| &world.clients.operations[it].answer);
            let goes_on = |it: &Served| {
                matches!(
                    it,
                    Served::Value(None) | Served::Written(Outcome::Done { .. })
                )
            };
            Ok(answers.flatten().any(goes_on))
        }
    }

    /// Those of the replicas that return on old disks.
    enum Notes {
        Stay,
        GoBack,
    }

    fn disks_of(world: &World, machines: &[MachineId]) -> Vec<(MachineId, MemDisk)> {
        let copy = |&it: &MachineId| (it, (*world.machines[it].disk).clone());
        machines.iter().map(copy).collect()
    }

    /// The first region is down, and then the second's two replicas are cut off, with these key nodes. The admins go on
    /// without them, and accept the loss. The third region is to return.
    fn after_a_false_death(leave: Leave, cut_off: fn(&World) -> Vec<MachineId>) -> Checked<Rivals> {
        let mut world = three_regions(5, (Format::NEWEST, leave), 0)?;
        let (first, nodes) = (region(&world, 0), cut_off(&world));
        world.cut_power(first.iter().copied());
        world.run_for(14 * SECOND)?;
        let mut third = region(&world, 2);
        third.retain(|it| !nodes.contains(it));
        let (disks, history) = (disks_of(&world, &third), world.oracle.history.clone());
        world.machines[2].note = Some(Default::default());
        isolate(&mut world, &[&[1, 4], &nodes[..]].concat(), 600 * SECOND);
        (world.witnesses.iter_mut()).for_each(|it| it.cut_from.extend([1, 4]));
        first.iter().for_each(|&it| _ = world.boot(it));
        world.order(Action::Recover(recovery(|it| {
            (it.dead, it.accept_loss) = (vec![1, 4], true);
        })));
        world.await_orders()?;
        let given_up = Vec::from_iter(nodes.iter().map(|&it| world.machines[it].node));
        if 2 * given_up.len() > world.nodes().len() {
            world.order(Action::RemoveWithLoss(given_up));
            world.await_orders()?;
        }
        let (writer, machines) = (*first.last().unwrap(), [first, third].concat());
        Rivals {
            world,
            machines,
            disks,
            history,
        }
        .write(writer)
    }

    /// Six nodes join three, and `then` something happens. Then the three and these replicas start from their first
    /// disks, cut off from the rest. The replicas that ran until then are to return.
    fn from_the_first_disks(
        leave: Leave,
        replicas: &[MachineId],
        then: fn(&mut World) -> Checked,
    ) -> Checked<Rivals> {
        let mut world = with_nodes(3, 5, (Format::NEWEST, leave), 0)?;
        world.run_for(2 * SECOND)?;
        let (writer, height) = (world.nodes().start, world.oracle.history.head.height);
        let machines = Vec::from_iter(replicas.iter().copied().chain(world.nodes()));
        let first = disks_of(&world, &machines);
        for _ in 0..6 {
            let node = world.add_node();
            world.boot(node);
        }
        world.await_service(PATIENCE)?;
        world.run_for(5 * SECOND)?;
        then(&mut world)?;
        let mut running = replicas.to_vec();
        running.retain(|&it| !world.machines[it].running.is_empty());
        isolate(&mut world, &machines, 600 * SECOND);
        let rest = Vec::from_iter(world.replicas().filter(|it| !replicas.contains(it)));
        (world.witnesses.iter_mut()).for_each(|it| it.cut_from.extend(&rest));
        world.run_for(SECOND)?;
        let (disks, history) = (disks_of(&world, &running), world.oracle.history.clone());
        // The rest apply no more, so the oracle can follow the other history.
        world.cut_back(height);
        world.machines[2].note = Some(Default::default());
        (first.iter()).for_each(|(machine, disk)| restart_from(&mut world, *machine, disk));
        let dead = (world.replicas()).filter(|it| !replicas.contains(it));
        let dead = Vec::from_iter(dead.map(|it| it as u8));
        if !dead.is_empty() {
            world.order(Action::Recover(recovery(|it| it.dead = dead)));
            world.await_orders()?;
        }
        Rivals {
            world,
            machines,
            disks,
            history,
        }
        .write(writer)
    }

    /// No loss is accepted, since those disks name only the three.
    fn after_a_plain_false_death(leave: Leave) -> Checked<Rivals> {
        from_the_first_disks(leave, &[0, 2, 3], |world| {
            world.cut_power([0, 3]);
            world.run_for(14 * SECOND)
        })
    }

    fn second_regions_nodes(world: &World) -> Vec<MachineId> {
        nodes_of(world, 1)
    }

    fn most_nodes(world: &World) -> Vec<MachineId> {
        [&nodes_of(world, 1), &nodes_of(world, 2)[1..]].concat()
    }

    fn nodes_of(world: &World, region: usize) -> Vec<MachineId> {
        let nodes = world.nodes();
        Vec::from_iter(nodes.filter(|&it| world.machines[it].region == region))
    }

    #[test]
    fn replicas_that_were_declared_dead_while_they_ran_call_the_roll() -> Checked {
        let rivals = after_a_false_death(Leave::None, second_regions_nodes)?;
        assert!(!rivals.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    #[test]
    fn witnesses_stop_them_although_most_members_run_on() -> Checked {
        let leave = Leave::Witnesses;
        assert!(!after_a_false_death(leave, most_nodes)?.lose_their_write(Notes::GoBack)?);
        assert!(!after_a_plain_false_death(leave)?.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    #[test]
    fn so_does_the_third_replicas_note() -> Checked {
        let leave = Leave::None;
        assert!(!after_a_false_death(leave, most_nodes)?.lose_their_write(Notes::Stay)?);
        assert!(!after_a_plain_false_death(leave)?.lose_their_write(Notes::Stay)?);
        Ok(())
    }

    /// They see just what they would if the third replica had only restarted.
    #[test]
    fn they_call_the_roll_although_most_members_run_on() -> Checked {
        let rivals = after_a_false_death(Leave::None, most_nodes)?;
        assert!(!rivals.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    #[test]
    fn so_they_do_if_those_members_joined_after_the_recoverys_disks() -> Checked {
        assert!(!after_a_plain_false_death(Leave::None)?.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    /// The first region is down, and then the second's two replicas are cut off, with all the key nodes that run.
    #[test]
    fn one_region_does_not_go_on_beside_replicas_that_it_has_declared_dead() -> Checked {
        let mut world = three_regions(5, (Format::NEWEST, Leave::None), 0)?;
        let first = region(&world, 0);
        let nodes = [nodes_of(&world, 1), nodes_of(&world, 2)].concat();
        world.cut_power(first.iter().copied());
        world.run_for(14 * SECOND)?;
        isolate(&mut world, &[&[1, 4], &nodes[..]].concat(), 600 * SECOND);
        first.iter().for_each(|&it| _ = world.boot(it));
        world.order(Action::Recover(recovery(|it| {
            (it.dead, it.accept_loss) = (vec![1, 4], true);
        })));
        world.await_orders()?;
        let status = |world: &World| {
            let registry = world.processes[world.machines[0].running[0]].registry();
            registry.expect("it runs").status()
        };
        // That has given up only empty blocks, so the oracle was shown no loss.
        world.cut_back(status(&world).stamp.head.height);
        let given_up = nodes.iter().map(|&it| world.machines[it].node);
        world.order(Action::RemoveWithLoss(given_up.collect()));
        world.run_for(20 * SECOND)?;
        let serving = |world: &World| {
            let refusals = (world.running_nodes()).map(|it| world.processes[it].refusal());
            refusals.filter(Option::is_none).count()
        };
        assert_eq!(serving(&world), 0);
        assert!(status(&world).second_region().is_some());
        // They were dead after all, and one of them gets a new disk.
        world.cut_power(nodes.iter().copied().chain([1, 4]));
        world.network.cuts.clear();
        restart_from(&mut world, 1, &Default::default());
        world.run_for(10 * SECOND)?;
        assert_eq!(serving(&world), 3);
        Ok(())
    }

    #[test]
    fn any_replica_can_restart_while_a_region_with_two_is_down() -> Checked {
        for (down, slot) in [(0, 1), (0, 2), (0, 4), (1, 0), (1, 2), (1, 3)] {
            let mut world = three_regions(5, (Format::NEWEST, Leave::None), slot)?;
            world.cut_power(region(&world, down));
            world.run_for(14 * SECOND)?;
            world.cut_power([slot]);
            world.boot(slot);
            world.run_for(2 * SECOND)?;
            for pid in Vec::from_iter(world.running_nodes()) {
                let put = Kind::Write(world.put("probe".to_owned(), 0));
                let put = world.begin(PROBE_CLIENT, put, Some(pid));
                world.run_for(SECOND)?;
                let answer = &world.clients.operations[put].answer;
                let is_done = matches!(answer, Some(Served::Written(Outcome::Done { .. })));
                assert!(is_done, "region {down} is down, and slot {slot} restarts");
            }
        }
        Ok(())
    }

    const EVERY_REPLICA: [MachineId; 5] = [0, 1, 2, 3, 4];

    fn raise_the_minimum(world: &mut World) -> Checked {
        world.order(Action::SetMinNodes(6));
        world.await_orders()?;
        world.run_for(SECOND)
    }

    #[test]
    fn the_true_disks_return_and_wait_for_members_that_served_on_old_ones() -> Checked {
        let rivals = from_the_first_disks(Leave::None, &EVERY_REPLICA, |_| Ok(()))?;
        assert!(!rivals.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    /// The three are no majority of the minimum on the true disks, but they were of the one on the old.
    #[test]
    fn so_they_do_under_a_higher_minimum() -> Checked {
        let rivals = from_the_first_disks(Leave::None, &EVERY_REPLICA, raise_the_minimum)?;
        assert!(!rivals.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    fn remove_all_founders_but_one(world: &mut World) -> Checked {
        let founders = world.nodes().skip(1).take(2);
        world.order(Action::Remove(
            founders.map(|it| world.machines[it].node).collect(),
        ));
        world.await_orders()?;
        world.run_for(SECOND)
    }

    #[test]
    fn so_they_do_if_only_one_of_those_is_still_a_member() -> Checked {
        let rivals =
            from_the_first_disks(Leave::None, &EVERY_REPLICA, remove_all_founders_but_one)?;
        assert!(!rivals.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    /// The cluster shrinks to its first member, and every disk goes back to before that. Then that member and the
    /// replicas get the later disks again.
    fn from_a_forgotten_history() -> Checked<Rivals> {
        let mut world = with_nodes(3, 5, (Format::NEWEST, Leave::None), 0)?;
        world.run_for(2 * SECOND)?;
        let (all, writer) = (Vec::from_iter(0..world.machines.len()), world.nodes().start);
        let machines = Vec::from_iter(0..=writer);
        let save =
            |world: &World, machines| (disks_of(world, machines), world.oracle.history.clone());
        let go_back =
            |world: &mut World, (disks, history): (Vec<(MachineId, MemDisk)>, History)| {
                world.cut_power(disks.iter().map(|it| it.0));
                world.cut_back(0);
                world.oracle.history = history;
                for (machine, disk) in disks {
                    world.machines[machine].note = None;
                    restart_from(world, machine, &disk);
                }
            };
        let first = save(&world, &all);
        world.order(Action::SetMinNodes(1));
        world.await_orders()?;
        world.run_for(SECOND)?;
        remove_all_founders_but_one(&mut world)?;
        let forgotten = save(&world, &machines);
        go_back(&mut world, first);
        world.run_for(10 * SECOND)?;
        isolate(&mut world, &machines, 600 * SECOND);
        world.run_for(SECOND)?;
        let (disks, history) = save(&world, &EVERY_REPLICA);
        go_back(&mut world, forgotten);
        Rivals {
            world,
            machines,
            disks,
            history,
        }
        .write(writer)
    }

    /// The other two see just what they would if the replicas had restarted beside one dead member.
    #[test]
    fn so_they_do_for_a_write_on_the_disks_of_a_forgotten_history() -> Checked {
        assert!(!from_a_forgotten_history()?.lose_their_write(Notes::GoBack)?);
        Ok(())
    }

    /// The third region has one replica of five.
    #[test]
    fn the_region_that_failed_last_must_return_from_format_7_and_the_first_before() -> Checked {
        let serves =
            |format, back| outage(5, (format, Leave::Excuse), [0, 2, back]).map(|it| it.is_some());
        assert!(!serves(Format::NEWEST, 0)?);
        assert!(serves(Format::OLDEST, 0)?);
        Ok(())
    }
}
