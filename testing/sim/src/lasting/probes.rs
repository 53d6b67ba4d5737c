//! What the probes and `status` say while a disk hangs.

use kedge_core::{status::Refusal, write::Outcome};
use kedge_server::overview::{Health, Overview};

use super::{scenes::in_three_regions, *};
use crate::{
    clients::{Kind, PROBE_CLIENT, Served},
    world::DISK_DELAY,
};

/// By each replica: the verdict, and all the findings' words.
fn overviews(world: &World) -> Vec<(Health, String)> {
    let words = |it: &Overview| {
        let findings = it.findings.iter();
        String::from_iter(findings.map(|it| format!("{} -> {}\n", it.problem, it.remedy)))
    };
    let replicas = world.processes.iter().filter_map(|it| it.registry());
    let overviews = replicas.map(|it| Overview::of(&it.status()));
    overviews.map(|it| (it.health, words(&it))).collect()
}

#[track_caller]
fn all_say(world: &World, health: Health, words: &str) {
    for (said, findings) in overviews(world) {
        assert!(
            said == health && findings.contains(words),
            "{said:?}: {findings}"
        );
    }
}

fn ask(world: &mut World, machine: MachineId, kind: Kind) -> Checked<bool> {
    let pid = world.machines[machine].running[0];
    let number = world.begin(PROBE_CLIENT, kind, Some(pid));
    world.run_for(SECOND)?;
    let operation = &world.clients.operations[number];
    let is_done = matches!(
        operation.answer,
        Some(Served::Value(_) | Served::Written(Outcome::Done { .. }))
    );
    Ok(is_done && operation.attempts == 1)
}

fn write_for(world: &mut World, span: Duration, gap_ms: u64) -> Checked {
    world.set_load(Some(Load::Puts(Duration::from_millis(gap_ms))));
    world.run_for(span)?;
    world.set_load(None);
    Ok(())
}

#[test]
fn a_node_whose_disk_hangs_is_not_ready_and_refuses_the_writes_that_it_could_not_answer() -> Checked
{
    let mut world = in_three_regions(3, 3)?;
    let hung = world.nodes().end - 1;
    let (pid, id) = (world.machines[hung].running[0], world.machines[hung].node);
    let write_refusal = |world: &World| {
        let standing = world.processes[pid].gate().expect("it runs").standing();
        standing.service_refusal().cloned()
    };
    assert!(world.processes[pid].is_ready());
    world.machines[hung].disk_delay = HUNG;
    write_for(&mut world, 6 * SECOND, 200)?;
    assert!(!world.processes[pid].is_ready());
    all_say(
        &world,
        Health::AtRisk,
        &format!("mend the disk of node {id:.8}"),
    );
    assert_eq!(write_refusal(&world), None);

    write_for(&mut world, 5 * SECOND, 3)?;
    assert_eq!(write_refusal(&world), Some(Refusal::hung_disk()));
    assert!(ask(&mut world, hung, Kind::Get("any".into()))?);
    Ok(())
}

#[test]
fn steady_writes_make_no_disk_pass_for_a_hung_one() -> Checked {
    let mut world = in_three_regions(3, 3)?;
    world.set_disk_delay(world.nodes(), SECOND / 10);
    write_for(&mut world, 6 * SECOND, 3)?;
    for (_, findings) in overviews(&world) {
        assert!(!findings.contains("stores nothing"), "{findings}");
    }
    Ok(())
}

#[test]
fn nodes_whose_reads_wait_for_the_replicas_disks_are_not_ready_and_those_are_named() -> Checked {
    let mut world = in_three_regions(3, 3)?;
    world.set_disk_delay(0..2, HUNG);
    for _ in 0..7 {
        for pid in Vec::from_iter(world.running_nodes()) {
            world.begin(PROBE_CLIENT, Kind::Get("any".into()), Some(pid));
        }
        world.run_for(SECOND)?;
    }
    for pid in Vec::from_iter(world.running_nodes()) {
        let service = &world.processes[pid].port().serving.service;
        assert!(
            service
                .aversion()
                .is_some_and(|it| it.contains("audit trail"))
        );
        assert_eq!(service.unreadiness(), service.aversion());
    }
    all_say(
        &world,
        Health::Down,
        "mend the disks of registry slots [0, 1]",
    );
    all_say(&world, Health::Down, "recorded its audit trail");
    Ok(())
}

#[test]
fn a_replica_is_named_while_its_syncs_are_slow_though_each_ends() -> Checked {
    let mut world = in_three_regions(3, 3)?;
    let named = |world: &World| {
        let all = overviews(world);
        all.iter()
            .filter(|it| it.1.contains("registry slot 2 stores"))
            .count()
    };
    // No sync lasts 3 s, and a quarter take under 0.75.
    world.set_disk_delay([2], 3 * SECOND);
    let mut times = 0;
    for _ in 0..20 {
        world.run_for(SECOND)?;
        times += usize::from(named(&world) == 3);
    }
    assert!(times >= 10, "{times} of 20");
    world.set_disk_delay([2], DISK_DELAY);
    world.run_for(6 * SECOND)?;
    assert_eq!(named(&world), 0);
    Ok(())
}

#[test]
fn a_witness_whose_disk_hangs_puts_the_cluster_at_risk() -> Checked {
    let mut world = in_three_regions(3, 3)?;
    name_witnesses(&mut world)?;
    let is_named = |world: &World| {
        overviews(world)
            .iter()
            .any(|it| it.1.contains("witness at"))
    };
    write_for(&mut world, 5 * SECOND, 20)?;
    // A new term asks more of a witness than its last note, with no write to bring one.
    let leader = world.leader().expect("one leads");
    world.processes[leader].backlog = Some(Vec::new());
    world.run_for(2 * SECOND)?;
    world.resume(leader);
    world.run_for(8 * SECOND)?;
    assert!(!is_named(&world));
    world.witnesses[1].disk_delay = HUNG;
    write_for(&mut world, 5 * SECOND, 500)?;
    all_say(&world, Health::AtRisk, "the witness at witness-1:1");
    Ok(())
}
