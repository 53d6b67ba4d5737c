//! A host boots a platform a second time, from a copy of its disk.

use anyhow::{Result, ensure};
use kedge_core::status::Refusal;
use kedge_lab::cluster::Spec;
use kedge_lab::wait;

use crate::scene::*;

#[test]
fn a_second_boot_of_the_sequencer_replaces_the_first_and_counts_once() -> Result<()> {
    let mut scene = Scene::start(three_regions(3))?;
    let original = scene.cluster.sequencer()?;
    let others = without(&scene.cluster.nodes(), &[original]);
    let (held, _) = scene.library_held_at(original, 200)?;
    // The first boot must not learn of the second.
    scene.cluster[original].shim().set_clock_rate(0.0)?;
    let deaf = scene.cluster.cut(&[original], &scene.cluster.replicas())?;
    let clone = scene.cluster.boot_clone(original)?;
    let through_clone = scene.plain(clone)?;
    expect(&through_clone, "deleted", None)?;
    put(&through_clone, "since", "the clone")?;
    scene.cluster[original].ready()?;
    assert!(found(held.get("since")).is_err());
    assert!(found(scene.plain(original)?.get("since")).is_err());

    // Two processes of three now run, but only one platform.
    scene.cluster.kill_servers(&others);
    scene.cluster[original].shim().mend_clocks()?;
    scene.cluster.mend(deaf)?;
    assert!(through_clone.put("two boots", "").is_err());
    scene.expect_refusal(&[original], &text(Refusal::Replaced))?;
    assert_eq!(scene.cluster.operator.status()?["margin"]["slots"], 3);

    // The first boot's disk is now an old one.
    scene.cluster[clone].kill();
    scene.cluster[original].restart()?;
    scene.cluster.start_servers(&others)?;
    expect(&scene.plain(original)?, "since", Some("the clone"))?;
    scene.finish().map(drop)
}

#[test]
fn a_second_boot_of_the_registrys_leader_gets_no_second_vote() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let original = scene.cluster.registry_leader()?;
    let others = without(&scene.cluster.replicas(), &[original]);
    let clone = scene.cluster.boot_clone(original)?;
    wait::for_ok("the registry sees both boots", || {
        // Two boots of one slot never dial each other.
        let status = scene.cluster[others[0]].page("/status.json")?;
        let status: serde_json::Value = serde_json::from_str(&status)?;
        let slots = status["registry"].as_array().into_iter().flatten();
        let processes = slots.filter_map(|slot| slot["processes"].as_array());
        ensure!(
            processes.flatten().count() == 4,
            status["registry"].to_string()
        );
        Ok(())
    })?;
    scene.expect_service()?;

    // Two processes of three now run, but only one slot.
    scene.cluster.kill_servers(&others);
    assert!(found(scene.library.get("rotated")).is_err());
    for boot in [original, clone] {
        wait_for_refusal(&scene.cluster, boot, "no quorum")?;
    }
    scene.expect_refusal(&scene.cluster.nodes(), &text(Refusal::NoRegistry))?;

    scene.cluster.start_servers(&others)?;
    scene.finish().map(drop)
}
