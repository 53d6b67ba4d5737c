//! How soon a node answers that is new, or back from a cut, however much it has to fetch.

use std::{sync::mpsc, time::Duration};

use kedge_core::{
    error::Code,
    generations::NEWEST,
    named::{self, KeyChange, KeyOp, KeyUse, KeyUses},
    query::{Found, Query, Selection, Values},
    status::Refusal,
    write::{self, Condition, Write},
};
use kedge_registry::admin::Action;
use kedge_service::{Answer, Call, Request};

use crate::{
    clients::{Kind, Load, PROBE_CLIENT},
    cuts::settled,
    oracle::require,
    progress::PATIENCE,
    violation::Checked,
    world::{
        Ending, Event, Input, Pid, World,
        network::{Cut, one_way},
    },
};

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(20);

type Asking = fn(&World) -> Kind;

const DERIVE: Asking = |_| Kind::Derive("hot/0".into());
const GET: Asking = |_| Kind::Get("hot/0".into());
const LIST: Asking = |_| Kind::List("hot/");
const PUT: Asking = |world| Kind::Write(world.put("hot/0".into(), 100));

impl World {
    /// Repeats each request at its node, and returns how long the first answer to each took to leave.
    fn first_answers(&mut self, asked: &[(Pid, Asking)]) -> Checked<Vec<Duration>> {
        let (start, mut firsts) = (self.now, vec![None; asked.len()]);
        let mut begun = vec![Vec::<usize>::new(); asked.len()];
        while firsts.contains(&None) {
            require!(
                Progress,
                self.now < start + PATIENCE,
                "first answers: {firsts:?}"
            );
            for ((&(pid, kind), first), begun) in asked.iter().zip(&mut firsts).zip(&mut begun) {
                let back = one_way(0, self.machines[self.processes[pid].machine].region);
                // A second attempt goes to any node.
                let mut all = begun.iter().map(|it| &self.clients.operations[*it]);
                match all.any(|it| it.answer.is_some() && it.attempts == 1) {
                    true => _ = first.get_or_insert(self.now - start - back),
                    false => begun.push(self.begin(PROBE_CLIENT, kind(self), Some(pid))),
                }
            }
            self.run_for(STEP)?;
        }
        Ok(firsts.into_iter().flatten().collect())
    }

    /// Its copy does not end within a test.
    fn start_slow_joiner(&mut self) -> Pid {
        self.piece_delay = 60 * SECOND;
        let machine = self.add_node();
        self.boot(machine)
    }

    fn find(&mut self, pid: Pid, query: Query) -> Checked<Result<Found, Code>> {
        let told = self.send_query(pid, query, 0)?;
        self.run_for(SECOND)?;
        Ok(told.try_recv().expect("it answers within a second"))
    }

    /// On a new connection, under the lease of this epoch. No time passes.
    pub(crate) fn send_query(
        &mut self,
        pid: Pid,
        query: Query,
        lease: u64,
    ) -> Checked<mpsc::Receiver<Result<Found, Code>>> {
        let (caller, (tell, told)) = (
            self.clients.all[PROBE_CLIENT].caller.clone(),
            mpsc::channel(),
        );
        let port = self.processes[pid].port();
        let task = port
            .serving
            .connect((*caller).clone(), |client, _| async move {
                let answered = client
                    .answer(Request::Query(&query), Call::new(lease))
                    .await;
                let found = answered.result.map(|answer| match answer {
                    Answer::Found(found) => found.0,
                    _ => unreachable!("an answer is of its request's kind"),
                });
                let _ = tell.send(found.map_err(|it| it.code));
            });
        port.tasks.push(task);
        self.run_service(pid)?;
        Ok(told)
    }

    pub(crate) fn change_key(&mut self, pid: Pid, change: KeyChange) -> Checked {
        let write = Write::new("key", write::Action::Key(change), Condition::Always);
        let caller = self.clients.all[PROBE_CLIENT].caller.clone();
        let gate = self.processes[pid].gate().expect("it runs");
        let request = kedge_node::Request::Write {
            token: 0,
            caller,
            floor: gate.standing().epoch(),
            id: None,
            write: gate.take_write(write).expect("it takes writes"),
        };
        self.after(
            Duration::ZERO,
            Event::Input(pid, Input::Request(request.into())),
        );
        self.run_for(SECOND)
    }
}

/// With more blocks than a new node would replay.
fn busy(nodes: usize, seed: u64) -> Checked<World> {
    let mut world = settled(nodes, seed)?;
    world.network.connections = Some(Default::default());
    world.set_load(Some(Load::Mixed(STEP / 2)));
    world.run_for(6 * SECOND)?;
    Ok(world)
}

#[test]
fn a_joiner_answers_everything_while_it_copies() -> Checked {
    let mut late = Vec::new();
    for seed in 0..6 {
        let mut world = busy(3 + seed as usize, seed)?;
        let joiner = world.start_slow_joiner();
        let firsts = world.first_answers(&[DERIVE, GET, LIST, PUT].map(|it| (joiner, it)))?;
        println!("seed {seed}: derive, get, list and put after {firsts:.2?}");
        if firsts[0] > SECOND || firsts.iter().any(|it| *it > 2 * SECOND) {
            late.push(seed);
        }
        world.run_for(3 * SECOND)?;
        assert_eq!(world.processes[joiner].refusal(), Some(Refusal::Copying));
        (world.oracle.answers).p2_answers_have_an_order(&world.clients)?;
    }
    require!(Progress, late.is_empty(), "late in seeds {late:?}");
    Ok(())
}

#[test]
fn a_joiner_derives_the_newest_generation_while_it_copies() -> Checked {
    let mut world = busy(3, 0)?;
    world.order(Action::Rotate);
    world.run_for(5 * SECOND)?;
    let member = world.sequencer().expect("the cluster serves");
    let expected = world.derive_at(member, NEWEST).expect("it serves");
    assert!(expected.0 > 0);
    let joiner = world.start_slow_joiner();
    world.run_for(2 * SECOND)?;
    assert_eq!(world.processes[joiner].refusal(), Some(Refusal::Copying));
    assert_eq!(world.derive_at(joiner, NEWEST), Some(expected));
    Ok(())
}

#[test]
fn a_joiner_answers_queries_and_uses_named_keys_as_a_member_does() -> Checked {
    let mut world = busy(3, 0)?;
    world.set_load(None);
    let member = world.sequencer().expect("the cluster serves");
    let joiner = world.start_slow_joiner();
    world.first_answers(&[(joiner, PUT)])?;
    // Until the load's short lifetimes have ended.
    world.run_for(10 * SECOND)?;
    world.change_key(joiner, KeyChange::Create(named::Kind::Aes256))?;
    let (uses, seen) = (vec![KeyUse::new(KeyOp::Hmac, "key", "text", "")], (0, 0));
    let hmac = Query::Use(KeyUses { uses, seen });
    let (name, values) = ("hot/0".into(), Values::All);
    for query in [
        hmac.clone(),
        Query::Key("key".into()),
        Query::History { name, values },
        Query::Secrets(Selection::prefix("cold/")),
    ] {
        let expected = world.find(member, query.clone())?;
        assert!(expected.as_ref().is_ok_and(|it| it.weight() > 0));
        assert!(world.find(joiner, query)? == expected);
    }
    for (change, works) in [(KeyChange::Disable, false), (KeyChange::Enable, true)] {
        world.change_key(member, change)?;
        let used = world.find(joiner, hmac.clone())?;
        assert!(matches!(used, Ok(Found::Used(it)) if it[0].is_ok() == works));
        let Ok(Found::Key(info)) = world.find(joiner, Query::KeyState("key".into()))? else {
            panic!("it has no state");
        };
        assert_eq!((info.state.is_disabled, info.versions.len()), (!works, 0));
    }
    assert_eq!(world.processes[joiner].refusal(), Some(Refusal::Copying));
    Ok(())
}

#[test]
fn a_roll_that_stops_a_member_for_each_ready_joiner_keeps_the_majority() -> Checked {
    for nodes in [3, 5, 9] {
        let mut world = busy(nodes, nodes as u64)?;
        let mut members = Vec::from_iter(world.running_nodes());
        loop {
            let joiner = world.start_slow_joiner();
            world.run_for(8 * SECOND)?;
            if !world.processes[joiner].is_ready() {
                break;
            }
            world.end(members.pop().expect("one is left"), Ending::Kill);
        }
        assert!(
            (nodes / 2 + 1..nodes).contains(&members.len()),
            "{} of {nodes}",
            members.len()
        );
        world.first_answers(&[(members[0], PUT)])?;
    }
    Ok(())
}

#[test]
fn a_member_that_has_lost_its_disk_answers_but_is_not_ready() -> Checked {
    let mut world = busy(5, 0)?;
    let machine = world.nodes().start;
    world.piece_delay = 60 * SECOND;
    crate::disasters::restart_from(&mut world, machine, &Default::default());
    let pid = world.machines[machine].running[0];
    world.run_for(4 * SECOND)?;
    world.first_answers(&[DERIVE, GET, PUT].map(|it| (pid, it)))?;
    assert!(!world.processes[pid].is_ready());
    Ok(())
}

#[test]
fn a_region_reads_about_a_second_after_a_cut_whatever_it_has_missed() -> Checked {
    let mut late = Vec::new();
    for seed in 0..6 {
        let mut world = busy(12, seed)?;
        let region = (world.home() + seed as usize) % 3;
        // The replicas too, or only the key nodes.
        let first = if seed % 2 == 0 {
            0
        } else {
            world.nodes().start
        };
        let (inside, outside): (Vec<_>, Vec<_>) =
            (first..world.machines.len()).partition(|it| world.machines[*it].region == region);
        for (from, to) in [(&inside, &outside), (&outside, &inside)] {
            let (from, to, until, holds) = (from.clone(), to.clone(), Duration::MAX, false);
            world.network.cuts.push(Cut {
                from,
                to,
                until,
                holds,
            });
        }
        world.set_load(Some(Load::Puts(STEP / 4)));
        let length = if seed < 3 { 5 } else { 12 } * SECOND + world.up_to(SECOND);
        world.run_for(length)?;
        world.set_load(Some(Load::Mixed(STEP)));
        // So that the backlog takes seconds.
        world.network.ocean_limit = Some(20);
        world.network.cuts.clear();
        let nodes = world.sides(region).0.into_iter();
        let asked = Vec::from_iter(nodes.map(|it| (world.machines[it].running[0], GET)));
        let firsts = world.first_answers(&asked)?;
        println!("seed {seed}: first reads after {firsts:.2?}");
        // Replicas that come back have their own backlog, and confirm slowly meanwhile.
        let limit = if first == 0 { 5 * SECOND / 4 } else { SECOND };
        if firsts.iter().any(|it| *it > limit) {
            late.push(seed);
        }
        world.network.ocean_limit = None;
        world.demand_progress(PATIENCE)?;
    }
    require!(Progress, late.is_empty(), "late in seeds {late:?}");
    Ok(())
}
