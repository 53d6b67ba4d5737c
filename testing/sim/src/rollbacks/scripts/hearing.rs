//! Nodes that alone remember a write, and that the registry's old state would not seat or give keys.

use std::collections::BTreeSet;

use kedge_core::{ids::Hash, status::Refusal};
use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_store::Disk;

use super::{
    ANY, LARGE, PAST_THE_TRIED_KEYS, SHOWN, cluster, excused, large_values, lose_view_and_keys,
    write_under_new_keys,
};
use crate::{
    clients::{Kind, PROBE_CLIENT},
    oracle::forks::name_of,
    rollbacks::stage::{SECOND, Stage},
    violation::Checked,
};

fn the_last_node_objects(stage: &mut Stage) -> Checked {
    stage.pass(5 * SECOND)?;
    let node = stage.world.machines[stage.world.nodes().end - 1].node;
    assert_eq!(stage.status(0)?.unwrap().objectors, [node]);
    Ok(())
}

fn a_plain_recovery_waits(stage: &mut Stage, because: &str) -> Checked {
    a_recovery_waits(stage, Recover::default(), because)
}

fn a_recovery_waits(stage: &mut Stage, terms: Recover, because: &str) -> Checked {
    let status = stage.status(0)?.unwrap();
    stage.recover(0, terms, &status);
    for _ in 0..25 {
        stage.pursue_recovery()?;
        stage.pass(SECOND)?;
    }
    let problems = stage.problems()?;
    assert!(
        stage.count(ANY) == 0 && problems.contains(because),
        "{problems}"
    );
    Ok(())
}

/// Its view is in the history that is served, so only its log shows the loss.
#[test]
fn a_node_that_is_turned_away_tells_how_far_its_log_went() -> Checked {
    let mut stage = excused(4, 0)?;
    let (old, machine) = (stage.mark(), stage.world.nodes().end - 1);
    stage.write()?;
    stage.pass(2 * SECOND)?;
    stage.strike_as(old, "bbb bbbo");
    stage.goes_on()?;
    let view = stage.status(0)?.unwrap().view;
    let release = *view.policy.releases.keys().next().unwrap();
    let node = stage.world.machines[machine].node;
    assert!(stage.order(0, Action::Remove(vec![node]))?);
    assert!(stage.order(0, Action::DeprecateRelease(release))?);
    stage.pass(3 * SECOND)?;
    stage.start(machine);
    the_last_node_objects(&mut stage)?;
    a_plain_recovery_waits(&mut stage, "gets no keys")
}

#[test]
fn a_node_without_view_and_keys_stops_the_cluster_and_its_loss_is_shown() -> Checked {
    let mut stage = cluster(3, 0)?;
    // Its files under the old keys must show nothing.
    let machine = stage.world.nodes().end - 1;
    stage.stop(machine);
    stage.pass(3 * SECOND)?;
    let old = stage.mark();
    for _ in 0..PAST_THE_TRIED_KEYS {
        let unused = Revocation::Release(Hash::of("release", &stage.world.now));
        assert!(stage.order(0, Action::Revoke(unused))?);
    }
    stage.start(machine);
    stage.pass(3 * SECOND)?;
    write_under_new_keys(&mut stage, 0)?;
    let disk = stage.world.machines[machine].disk.clone();
    lose_view_and_keys(&disk);
    disk.sync().unwrap();
    stage.world.forks().node_is_damaged(machine, true);
    stage.world.forks().node_forgets_its_writes(machine);
    stage.strike_as(old, "bbb bbo");
    stage.world.boot(machine);
    the_last_node_objects(&mut stage)?;
    stage.demand_recovery()?;
    assert_eq!(stage.count(SHOWN), 1);
    Ok(())
}

/// The last node is revoked and restored before a write. Returns a snapshot from between the two orders, and that write.
fn write_after_a_restoration(stage: &mut Stage) -> Checked<(usize, usize)> {
    assert!(stage.order(0, Action::Revoke(the_last_node(stage)))?);
    stage.pass(2 * SECOND)?;
    let revoked = stage.mark();
    assert!(stage.order(0, Action::Restore(the_last_node(stage)))?);
    stage.strike_as(0, "... ...r");
    stage.goes_on()?;
    stage.pass(3 * SECOND)?;
    stage.are_writing = false;
    let write = stage.write()?;
    stage.pass(SECOND)?;
    Ok((revoked, write))
}

fn the_last_node(stage: &Stage) -> Revocation {
    Revocation::Node(stage.world.machines[stage.world.nodes().end - 1].node)
}

#[test]
fn a_node_that_alone_remembers_its_restoration_stops_the_cluster() -> Checked {
    for letters in ["bbb bbbr", "bbb bbb."] {
        let mut stage = cluster(4, 0)?;
        let (revoked, write) = write_after_a_restoration(&mut stage)?;
        stage.strike_as(revoked, letters);
        the_last_node_objects(&mut stage)?;
        a_plain_recovery_waits(&mut stage, "undo that revocation")?;
        assert!(stage.order(0, Action::Restore(the_last_node(&stage)))?);
        stage.demand_recovery()?;
        stage.reads_back(write)?;
    }
    Ok(())
}

#[test]
fn a_restored_node_that_has_lost_its_view_is_heard_by_its_mark() {
    let play = || {
        let mut stage = cluster(4, 0)?;
        let (revoked, write) = write_after_a_restoration(&mut stage)?;
        stage.strike_as(0, "ooo oooo");
        stage.lose_view(3);
        stage.strike_as(revoked, "bbb bbbr");
        the_last_node_objects(&mut stage)?;
        a_plain_recovery_waits(&mut stage, "undo that revocation")?;
        assert!(stage.order(0, Action::Restore(the_last_node(&stage)))?);
        stage.demand_recovery()?;
        stage.reads_back(write)
    };
    play().unwrap();
}

#[test]
fn a_node_keeps_its_proof_through_a_boot_under_old_disks() -> Checked {
    let mut stage = cluster(4, 0)?;
    stage.strike_as(0, "... ...o");
    assert!(stage.order(0, Action::Revoke(the_last_node(&stage)))?);
    stage.pass(2 * SECOND)?;
    let revoked = stage.mark();
    assert!(stage.order(0, Action::Restore(the_last_node(&stage)))?);
    stage.strike_as(0, "... ...r");
    stage.goes_on()?;
    stage.strike_as(0, "ooo oooo");
    stage.lose_view(3);
    // Old disks seat it on probation, which must not take the place of its proof.
    stage.strike_as(0, "bbb ooor");
    stage.pass(3 * SECOND)?;
    stage.strike_as(revoked, "bbb bbbr");
    the_last_node_objects(&mut stage)
}

/// A node joins, stores a write and is removed. It runs on while the others go back to before it joined.
fn go_back_beside_a_removed_node(stage: &mut Stage, letters: &str) -> Checked<usize> {
    let old = stage.mark();
    stage.grow(1)?;
    stage.pass(3 * SECOND)?;
    let write = stage.write()?;
    let node = stage.world.machines[stage.world.nodes().end - 1].node;
    assert!(stage.order(0, Action::Remove(vec![node]))?);
    stage.pass(3 * SECOND)?;
    stage.strike_as(old, letters);
    assert_eq!(stage.refusal_of(3), Some(Refusal::Removed));
    Ok(write)
}

#[test]
fn a_removed_node_that_still_runs_stops_the_cluster() -> Checked {
    let mut stage = cluster(3, 0)?;
    let write = go_back_beside_a_removed_node(&mut stage, "bbb bbb.")?;
    the_last_node_objects(&mut stage)?;
    assert_eq!(stage.refusal_of(3), Some(Refusal::Removed));
    stage.demand_recovery()?;
    stage.reads_back(write)
}

#[test]
fn a_removed_node_that_still_runs_holds_up_a_recovery() -> Checked {
    let mut stage = cluster(3, 0)?;
    let write = go_back_beside_a_removed_node(&mut stage, "eee bbb.")?;
    stage.pass(5 * SECOND)?;
    let accept_empty = true;
    a_recovery_waits(
        &mut stage,
        Recover {
            accept_empty,
            ..Recover::default()
        },
        "restart it with its disk",
    )?;
    stage.demand_recovery()?;
    stage.reads_back(write)
}

/// The replicas and one node go back to before a write. The other two have stored it, and never heard that it was anchored.
#[test]
fn a_cold_start_keeps_a_write_that_members_have_only_stored() -> Checked {
    for seed in 0..4 {
        let mut stage = [cluster, excused][seed % 2](3, seed as u64)?;
        stage.are_writing = false;
        stage.pass(SECOND)?;
        let (old, write) = (stage.mark(), stage.world.clients.operations.len());
        // Too large for the registry to carry, so a majority stores it before it is anchored.
        let put = Kind::Write(stage.world.put(name_of(write), LARGE));
        stage.world.begin(PROBE_CLIENT, put, None);
        let mut stored = old;
        while stage.world.clients.operations[write].answer.is_none() {
            let holders = BTreeSet::from_iter(large_values(&stage.world).iter().map(|it| it.0));
            if stored == old && holders.len() >= 2 {
                stored = stage.mark();
            }
            stage.world.run_for(SECOND / 5000)?;
        }
        stage.strike_as(0, "ooo ooo");
        stage.strike_as(stored, "ooo obb");
        stage.strike_as(old, "bbb b..");
        stage.goes_on()?;
        stage.reads_back(write)?;
        assert_eq!(stage.count(ANY), 0);
    }
    Ok(())
}
