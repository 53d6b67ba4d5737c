//! The audit trail around an orderly stop.

use std::{fs, process::Command};

use crate::common::{Cluster, Ran, Run, settings::config_of, wait_for, wait_until};
use kedge_server::config::{ConfigFile as _, NodeConfig};
use rustix::process::Signal;

/// Of a secret that does not exist, so that only this node records the name.
fn read(cluster: &Cluster, node: usize, name: &str) {
    wait_until("a read", || {
        cluster.curl("demo", node).get(name).status == 404
    });
}

/// Returns an export that has this read.
fn read_and_export(cluster: &Cluster, node: usize, name: &str) -> String {
    read(cluster, node, name);
    wait_for("the read's record", || {
        Some(cluster.admin(&["audit", "export"]).text()).filter(|it| it.contains(name))
    })
}

fn says_cut_off(ran: &Ran) -> bool {
    ran.text().contains("cut off")
}

#[test]
fn a_node_that_has_left_fails_no_export_of_a_later_span() {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    let node = |cluster: &Cluster| cluster.manifest.nodes[3].clone();
    let leaver = node(&cluster);
    cluster.stop(&leaver, Signal::TERM);
    let mut config = NodeConfig::load(&config_of(&leaver)).unwrap();
    config.leave_on_stop = true;
    config.save(&config_of(&leaver)).unwrap();
    cluster.restart(&leaver);

    // An earlier copy of the trail is called cut off only once the registry has a later head.
    read_and_export(&cluster, 3, "first-read");
    let mut copy = Command::new("cp");
    copy.arg("-r")
        .args([leaver.data.join("audit"), cluster.path("copy")]);
    copy.run().ok();
    read_and_export(&cluster, 3, "last-read");
    wait_until("the registry to have its head", || {
        says_cut_off(&cluster.admin(&["audit", "verify", "copy"]))
    });
    cluster.stop(&node(&cluster), Signal::TERM);
    wait_until("it to be gone", || {
        // It gives up leaving if the others stall just then, and a removal ends the same.
        cluster.admin(&["node", "remove", &leaver.id]);
        cluster.status()["margin"]["slots"] == 3
    });

    for steward in &cluster.manifest.nodes {
        _ = fs::remove_dir_all(steward.data.join("audit-of-others"));
    }
    let export = wait_for("a verdict", || {
        Some(cluster.admin(&["audit", "export", "--since", "0s"]))
            .filter(|it| it.code == Some(0) || says_cut_off(it))
    });
    assert!(
        !says_cut_off(&export),
        "it reports a gap in a span that is whole"
    );
    assert!(says_cut_off(
        &cluster.admin(&["audit", "export", "--since", "1h"])
    ));
}

#[test]
fn a_boot_that_has_served_one_read_cannot_be_removed_unnoticed() {
    let mut cluster = Cluster::start();
    let node = |cluster: &Cluster| cluster.manifest.nodes[0].clone();
    let (id, trail) = (node(&cluster).id, node(&cluster).data.join("audit"));
    let files = || Vec::from_iter(fs::read_dir(&trail).unwrap().map(|it| it.unwrap().path()));
    read(&cluster, 0, "before");
    cluster.stop(&node(&cluster), Signal::TERM);
    let earlier = files();
    cluster.restart(&node(&cluster));
    read(&cluster, 0, "hidden");
    cluster.kill(&node(&cluster));
    for file in files().iter().filter(|it| !earlier.contains(it)) {
        fs::remove_file(file).unwrap();
    }
    let verified = cluster.admin(&["audit", "verify", "--node", &id, trail.to_str().unwrap()]);
    assert!(
        verified.code == Some(1) && says_cut_off(&verified),
        "{}",
        verified.text()
    );
}

/// A file in the folder's place stands for a full disk, on which the ballast lets only the store go on.
fn stop_without_room(is_mended_in_time: bool) {
    let mut cluster = Cluster::start();
    let node = |cluster: &Cluster| cluster.manifest.nodes[0].clone();
    let [trail, away] = ["audit", "../away"].map(|it| node(&cluster).data.join(it));
    cluster.stop(&node(&cluster), Signal::TERM);
    fs::create_dir_all(&trail).unwrap();
    fs::rename(&trail, &away).unwrap();
    fs::write(&trail, "").unwrap();
    cluster.restart(&node(&cluster));
    read(&cluster, 0, "without-room");

    let log = node(&cluster).log;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("its wait", || {
                fs::read_to_string(&log)
                    .unwrap()
                    .contains("waiting for the disk")
            });
            if is_mended_in_time {
                fs::remove_file(&trail).unwrap();
            }
        });
        cluster.stop(&node(&cluster), Signal::TERM);
    });
    if !is_mended_in_time {
        assert!(
            fs::read_to_string(&log)
                .unwrap()
                .contains("so the trail has a gap")
        );
        fs::remove_file(&trail).unwrap();
    }
    cluster.restart(&node(&cluster));
    let export = read_and_export(&cluster, 0, "with-room");
    assert!(
        export.contains("without-room"),
        "an answered read has no record"
    );
}

#[test]
fn a_planned_stop_waits_for_the_records_that_wait_for_room() {
    stop_without_room(true);
}

#[test]
#[should_panic(expected = "an answered read has no record")]
fn known_issue_a_planned_stop_drops_the_records_that_no_disk_takes() {
    stop_without_room(false);
}
