//! Key nodes' disks go back in time, lose power and fill up.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::Result;
use kedge_core::status::Refusal;
use kedge_lab::cluster::{Blocking, Cluster, Id, Spec};
use kedge_lab::host::network::Harm;
use kedge_lab::wait;

use crate::scene::*;

#[test]
fn every_node_is_rolled_back_and_refuses_until_one_good_disk_returns() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    // More than the registry carries.
    put_big(&scene.library, "since", 80)?;
    let (nodes, keeper) = (scene.cluster.nodes(), Id::Node(4));
    // Now a majority needs every remaining disk, so the keeper's has all that is acknowledged.
    scene.cluster.kill_servers(&nodes[..2]);
    put(&scene.library, "last", "acknowledged")?;
    scene.cluster.kill_servers(&nodes);
    scene.cluster[keeper].save_disk("good")?;
    for &node in &nodes {
        scene.cluster[node].restore_disk(OLD_DISK)?;
    }
    assert!(is_on_disk(&scene.cluster, keeper, "deleted")?);
    assert!(!is_on_disk(&scene.cluster, keeper, "last")?);

    scene.cluster.start_servers(&nodes)?;
    scene.expect_refusal(&nodes, &text(Refusal::DataMissing))?;
    assert_gets_nothing(&scene.cluster.library(&scene.app)?);

    scene.cluster[keeper].kill();
    scene.cluster[keeper].restore_disk("good")?;
    scene.cluster[keeper].start()?;
    for client in scene.clients()? {
        expect(&client, "last", Some("acknowledged"))?;
    }
    scene.finish().map(drop)
}

#[test]
fn every_disk_is_rolled_back_under_running_nodes_and_no_old_value_is_served() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let nodes = scene.cluster.nodes();
    put(&scene.library, "since", "kept")?;
    // One at a time, so that each has a peer to repair it.
    for &node in &nodes {
        let plain = scene.plain(node)?;
        expect(&plain, "since", Some("kept"))?;
        let repairs = |cluster: &Cluster| cluster[node].metric("kedge_pieces_fetched");
        let before = repairs(&scene.cluster)?;
        scene.cluster[node].pause();
        scene.cluster[node].restore_disk(OLD_DISK)?;
        scene.cluster[node].resume();
        expect(&plain, "rotated", Some("new"))?;
        expect(&plain, "since", Some("kept"))?;
        assert!(repairs(&scene.cluster)? > before, "it repaired nothing");
        scene.cluster.wait_serving(&[node])?;
    }
    scene.finish().map(drop)
}

#[test]
fn every_process_loses_power_under_write_load_and_no_acknowledged_write_is_missing() -> Result<()> {
    let mut scene = Scene::start(with_power_loss(6))?;
    for round in 0..3 {
        let writers = [
            scene.library.clone(),
            scene.plain(Id::Node(round))?,
            scene.plain(Id::Node(round + 1))?,
        ];
        let counts = writers.each_ref().map(|_| AtomicUsize::new(0));
        let name = |writer, number| format!("{round}/{writer}/{number}");
        let is_dark = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for (writer, (client, count)) in writers.iter().zip(&counts).enumerate() {
                let is_dark = &is_dark;
                scope.spawn(move || {
                    while !is_dark.load(SeqCst) {
                        let written = client.put(&name(writer, count.load(SeqCst)), "kept");
                        count.fetch_add(written.is_ok().into(), SeqCst);
                    }
                });
            }
            let are_writing = || counts.iter().all(|count| count.load(SeqCst) >= 5);
            let cut = wait::until("all are writing", are_writing)
                .and_then(|()| cut_all_power(&mut scene.cluster));
            is_dark.store(true, SeqCst);
            cut
        })?;

        scene.cluster.start_servers(&scene.cluster.servers())?;
        for (writer, count) in counts.iter().enumerate() {
            for number in 0..count.load(SeqCst) {
                let reader = &writers[number % writers.len()];
                expect(reader, &name(writer, number), Some("kept"))?;
            }
        }
    }
    scene.finish().map(drop)
}

#[test]
fn a_write_is_on_a_majority_of_disks_when_it_is_acknowledged() -> Result<()> {
    let mut scene = Scene::start(with_power_loss(6))?;
    let nodes = scene.cluster.nodes();
    for (name, is_plain) in [("plain", true), ("library", false)] {
        let sequencer = scene.cluster.sequencer()?;
        let client: Blocking = match is_plain {
            true => scene.plain(sequencer)?,
            false => scene.library_held_at(sequencer, 200)?.0,
        };
        // An answer that came too early would now beat the block by far more than the power cut takes.
        let (all, followers) = (scene.cluster.servers(), without(&nodes, &[sequencer]));
        let slow = scene.cluster.rule(&all, &followers, Harm::DelayMs(150));
        scene.cluster.harm([slow])?;
        put(&client, name, "saved")?;
        cut_all_power(&mut scene.cluster)?;

        let mut regions = Vec::new();
        for &node in &nodes {
            assert!(!is_on_disk(&scene.cluster, node, "never written")?);
            if is_on_disk(&scene.cluster, node, name)? {
                regions.push(scene.cluster[node].region);
            }
        }
        assert!(2 * regions.len() > nodes.len(), "disks in {regions:?}");
        assert!(regions.iter().any(|region| *region != regions[0]));

        scene.cluster.mend_network()?;
        scene.cluster.start_servers(&all)?;
        scene.cluster.wait_serving(&nodes)?;
        expect(&scene.library, name, Some("saved"))?;
    }
    scene.finish().map(drop)
}

#[test]
fn a_block_that_only_the_registry_carries_outlasts_a_power_loss() -> Result<()> {
    let mut scene = Scene::start(with_power_loss(6))?;
    let (nodes, sequencer) = (scene.cluster.nodes(), scene.cluster.sequencer()?);
    let (client, value) = (scene.plain(sequencer)?, "carried".repeat(400));
    expect(&client, "carried", None)?;
    // Empty blocks still get through, so the write does not find the sequencer's flight full.
    let (all, followers) = (scene.cluster.servers(), without(&nodes, &[sequencer]));
    let drops = scene
        .cluster
        .rule(&all, &followers, Harm::DropLarger(value.len()));
    scene.cluster.harm([drops])?;
    assert!(
        client.put("carried", value.clone()).is_err(),
        "one disk was enough"
    );
    cut_all_power(&mut scene.cluster)?;
    scene.cluster.mend_network()?;
    scene.cluster[sequencer].restore_disk(OLD_DISK)?;
    for &node in &nodes {
        assert!(!is_on_disk(&scene.cluster, node, "carried")?);
    }
    scene.cluster.start_servers(&all)?;
    expect(&client, "carried", Some(&value))?;
    scene.finish().map(drop)
}

#[test]
fn full_disks_acknowledge_nothing_and_service_returns_with_the_space() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let (nodes, first) = (scene.cluster.nodes(), scene.cluster.sequencer()?);
    let [second, last] = without(&nodes, &[first])[..] else {
        unreachable!()
    };
    scene.cluster[first].shim().set_disk_full(true)?;
    expect_only_keys(&scene, first)?;
    put(&scene.library, "one is full", "kept")?;
    put(&scene.plain(last)?, "one is full", "kept")?;

    scene.cluster[second].shim().set_disk_full(true)?;
    for client in [scene.plain(last)?, scene.library.clone()] {
        let written = client.put("two are full", "unknown");
        assert!(written.is_err(), "one disk in three acknowledged a write");
    }
    expect_only_keys(&scene, second)?;

    for node in [first, second] {
        scene.cluster[node].shim().set_disk_full(false)?;
    }
    scene.expect_service()?;
    // What the two have written since must carry the cluster through a restart.
    scene.cluster.kill_servers(&nodes);
    scene.cluster.start_servers(&[first, second])?;
    expect(&scene.plain(first)?, "one is full", Some("kept"))?;
    scene.cluster[last].start()?;
    scene.finish().map(drop)
}

#[test]
fn reads_that_fail_on_every_disk_for_a_while_lose_nothing() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    put(&scene.library, "before", "kept")?;
    let nodes = scene.cluster.nodes();
    for &node in &nodes {
        scene.cluster[node].shim().set_reads_fail(true)?;
    }
    // Two start in the outage, and the third runs through it, for longer than its scrub rests.
    scene.cluster.kill_servers(&nodes[1..]);
    scene.cluster.start_servers(&nodes[1..])?;
    std::thread::sleep(Duration::from_secs(15));
    assert!(nodes.iter().all(|&it| scene.cluster[it].ready().is_err()));
    for &node in &nodes {
        scene.cluster[node].shim().set_reads_fail(false)?;
    }
    scene.expect_service()?;
    scene.cluster.kill_servers(&nodes);
    scene.cluster.start_servers(&nodes)?;
    expect(&scene.plain(nodes[0])?, "before", Some("kept"))?;
    scene.finish().map(drop)
}

#[test]
fn the_library_gets_leases_and_keys_while_every_disk_is_full() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let nodes = scene.cluster.nodes();
    for &node in &nodes {
        scene.cluster[node].shim().set_disk_full(true)?;
    }
    let key = scene.cluster.reference()?.derive(APP, "db", "tenant");
    // A node learns of its disk when it next writes, which takes a block.
    let are_refusing = || nodes.iter().all(|&it| scene.cluster[it].ready().is_err());
    wait::until("no node reads", are_refusing)?;
    let newcomer = scene.cluster.library(&scene.app)?;
    assert_eq!(
        wait::for_ok("a lease", || Ok(newcomer.derive("db", "tenant")?))?,
        key
    );
    // By then the lease and the anchor from before have both lapsed.
    let end = Instant::now() + Duration::from_secs(10);
    while Instant::now() < end {
        assert_eq!(scene.library.derive("db", "tenant")?, key);
        std::thread::sleep(Duration::from_millis(100));
    }
    for &node in &nodes {
        scene.cluster[node].shim().set_disk_full(false)?;
    }
    scene.finish().map(drop)
}

#[test]
fn restarted_nodes_give_keys_and_nothing_else_while_their_stores_open() -> Result<()> {
    let mut scene = Scene::start(three_regions(3))?;
    let nodes = scene.cluster.nodes();
    let key = scene.cluster.reference()?.derive(APP, "db", "tenant");
    scene.cluster.kill_servers(&nodes);
    for &node in &nodes {
        scene.cluster[node].shim().set_disk_stalled(true)?;
    }
    scene.cluster.start_servers(&nodes)?;
    for client in scene.clients()? {
        assert_eq!(
            wait::for_ok("a key", || Ok(client.derive("db", "tenant")?))?,
            key
        );
    }
    for &node in &nodes {
        wait_for_refusal(&scene.cluster, node, &text(Refusal::Opening))?;
        assert!(found(scene.plain(node)?.get("rotated")).is_err());
        scene.cluster[node].shim().set_disk_stalled(false)?;
    }
    scene.finish().map(drop)
}

/// Keys need no disk, so a node with a full one still gives the right ones, and nothing else.
fn expect_only_keys(scene: &Scene, node: Id) -> Result<()> {
    wait_for_refusal(&scene.cluster, node, "No space left")?;
    let client = scene.plain(node)?;
    assert!(found(client.get("rotated")).is_err());
    assert!(client.put("refused", "").is_err());
    let key = wait::for_ok("a key", || Ok(client.derive("db", "tenant")?))?;
    assert_eq!(key, scene.cluster.reference()?.derive(APP, "db", "tenant"));
    Ok(())
}

pub fn with_power_loss(nodes: usize) -> Spec {
    Spec {
        power_loss: true,
        ..three_regions(nodes)
    }
}

pub fn cut_all_power(cluster: &mut Cluster) -> Result<()> {
    let all = cluster.servers();
    assert!(all.iter().all(|&server| cluster[server].is_running()));
    cluster.kill_servers(&all);
    all.iter().try_for_each(|&it| cluster[it].cut_power())
}
