//! The node whose secret wins the claim dies, at each step on the way to the anchor.

use anyhow::{Context, Result, ensure};
use kedge_core::ids::Hash;
use kedge_lab::cluster::{Cluster, Harmed, Id, Spec};
use kedge_lab::wait;

use crate::scene::*;

const HOLDS: &str = "holds the claimed secret";

/// How far the winner's secret has got.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    Claimed,
    OnItsDisk,
    OnOneMoreDisk,
    OnAMajorityUnreported,
    Anchored,
}

#[test]
fn the_winner_dies_with_the_secret_only_in_memory() -> Result<()> {
    the_winner_dies_at(Step::Claimed)
}

#[test]
fn the_winner_dies_with_the_secret_on_its_disk_alone() -> Result<()> {
    the_winner_dies_at(Step::OnItsDisk)
}

#[test]
fn the_winner_dies_after_passing_the_secret_to_one_node() -> Result<()> {
    the_winner_dies_at(Step::OnOneMoreDisk)
}

#[test]
fn the_winner_dies_before_the_registry_hears_that_a_majority_hold_the_secret() -> Result<()> {
    the_winner_dies_at(Step::OnAMajorityUnreported)
}

#[test]
fn the_winner_dies_just_after_the_anchor() -> Result<()> {
    the_winner_dies_at(Step::Anchored)
}

/// The disks may be old ones, whose claim has had other founders since.
#[test]
fn after_the_registry_loses_power_only_an_anchored_secret_lasts() -> Result<()> {
    [Step::Claimed, Step::OnOneMoreDisk, Step::Anchored]
        .into_iter()
        .try_for_each(|step| the_winner_dies(step, true))
}

fn the_winner_dies_at(step: Step) -> Result<()> {
    the_winner_dies(step, false)
}

fn the_winner_dies(step: Step, registry_loses_power: bool) -> Result<()> {
    // Two holders are then never a majority, and four survivors are enough.
    let mut cluster = Cluster::prepare(Spec {
        min_nodes: 4,
        ..Spec::new(5)
    })?;
    let nodes = cluster.nodes();
    cluster.start_servers(&cluster.others(&nodes))?;
    cluster.create_probe_app()?;
    let app = cluster.app(APP)?;
    // Genesis moves only as far as the hosts open links and free space.
    let mut walls = Vec::new();
    for &node in &nodes {
        walls.push(cluster.cut(&[node], &nodes)?);
        cluster[node].shim().set_disk_full(true)?;
    }
    cluster.start_servers(&nodes)?;
    let winner = wait::for_ok("a claim wins", || {
        let holds = |&node: &Id| cluster[node].log().contains(HOLDS);
        nodes.iter().copied().find(holds).context("none has")
    })?;
    let claim = wait::for_ok("status shows the claim", || named_hash(&cluster))?;
    let survivors = without(&nodes, &[winner]);
    advance(&mut cluster, step, (winner, &survivors), &walls, claim)?;

    cluster[winner].kill();
    assert_eq!(
        hash_on_disk(&cluster, winner)?,
        Some(claim).filter(|_| step > Step::Claimed)
    );
    if step < Step::Anchored {
        assert_eq!(cluster.operator.status()?["margin"]["members"], 0);
        assert_gets_nothing(&cluster.plain(&app, survivors[0])?);
    }
    if registry_loses_power {
        let replicas = cluster.replicas();
        cluster.kill_servers(&replicas);
        cluster.start_servers(&replicas)?;
    }
    cluster.mend_network()?;
    for &node in &nodes {
        cluster[node].shim().set_disk_full(false)?;
    }
    cluster.wait_serving(&survivors)?;
    let anchored = named_hash(&cluster)?;
    let lasts = step >= Step::OnOneMoreDisk && (step == Step::Anchored || !registry_loses_power);
    assert_eq!(anchored == claim, lasts, "whether the first claim lasted");
    let library = cluster.library(&app)?;
    put(&library, "first", "kept")?;

    cluster[winner].start()?;
    let key = cluster.reference()?.derive(APP, "db", "tenant");
    let plain = nodes.iter().map(|&node| cluster.plain(&app, node));
    for client in plain.chain([Ok(library)]) {
        let client = client?;
        assert_eq!(
            wait::for_ok("a key", || Ok(client.derive("db", "tenant")?))?,
            key
        );
        expect(&client, "first", Some("kept"))?;
    }
    for &node in &nodes {
        assert_eq!(hash_on_disk(&cluster, node)?, Some(anchored));
    }
    let wiped = cluster[winner].metric("kedge_claims_wiped")?;
    assert_eq!(wiped, f64::from(step >= Step::OnItsDisk && !lasts));
    cluster.check()?.assert_promises_kept();
    Ok(())
}

fn advance(
    cluster: &mut Cluster,
    step: Step,
    (winner, others): (Id, &[Id]),
    walls: &[Harmed],
    claim: Hash,
) -> Result<()> {
    let heirs = match step {
        Step::Claimed => return Ok(()),
        Step::OnItsDisk => &[],
        Step::OnOneMoreDisk => &others[..1],
        Step::OnAMajorityUnreported | Step::Anchored => &others[..2],
    };
    let holders = [heirs, &[winner]].concat();
    for (&node, &wall) in cluster.nodes().iter().zip(walls) {
        if holders.contains(&node) {
            cluster.mend(wall)?;
        }
    }
    for &heir in heirs {
        wait::until("an heir has it", || cluster[heir].log().contains(HOLDS))?;
    }
    if step == Step::OnAMajorityUnreported {
        cluster.cut(heirs, &cluster.replicas())?;
    }
    for &holder in &holders {
        cluster[holder].shim().set_disk_full(false)?;
    }
    for &holder in &holders {
        wait::for_ok("it is on a disk", || {
            ensure!(hash_on_disk(cluster, holder)? == Some(claim));
            Ok(())
        })?;
    }
    if step == Step::Anchored {
        wait::for_ok("it is anchored", || {
            ensure!(cluster.operator.status()?["margin"]["members"] == 3);
            Ok(())
        })?;
    }
    Ok(())
}

fn hash_on_disk(cluster: &Cluster, node: Id) -> Result<Option<Hash>> {
    Ok(secret_on_disk(cluster, node)?.map(|secret| secret.hash()))
}
