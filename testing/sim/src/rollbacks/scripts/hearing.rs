//! Nodes that alone remember a write, and that the registry's old state would not seat or give keys.

use kedge_core::ids::Hash;
use kedge_registry::admin::{Action, Recover, Revocation};
use kedge_store::Disk;

use super::{ANY, PAST_THE_TRIED_KEYS, SHOWN, cluster, excused, write_under_new_keys};
use crate::{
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
    let status = stage.status(0)?.unwrap();
    stage.recover(0, Recover::default(), &status);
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
    disk.remove("view").and(disk.remove("keys")).unwrap();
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

/// See docs/known-issues.md. Only its view could show the restoration.
#[test]
#[should_panic(expected = "the last write is gone")]
fn known_issue_a_restored_node_that_has_lost_its_view_is_not_heard() {
    let play = || {
        let mut stage = cluster(4, 0)?;
        let (revoked, write) = write_after_a_restoration(&mut stage)?;
        stage.strike_as(0, "ooo oooo");
        stage.lose_view(3);
        stage.strike_as(revoked, "bbb bbbr");
        stage.pass(5 * SECOND)?;
        stage.reads_back(write)
    };
    play().unwrap();
}
