//! Volumes that come and go while their servers run. Moving a folder into `data`'s place is the same to them as a mount.

use std::{
    fs,
    os::unix::fs::symlink,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use crate::common::{Answer, Cluster, Curl, Run, Server, signal, wait_for, wait_until};
use kedge_core::status::Refusal;
use rustix::process::Signal;

/// From the advice of `status`.
const BEHIND: &str = "mount their volumes";
const EMPTY: &str = "--accept-empty";

fn servers(cluster: &Cluster) -> Vec<Server> {
    [&cluster.manifest.nodes[..], &cluster.manifest.registry].concat()
}

fn while_paused(servers: &[Server], change: impl Fn(&Server)) {
    servers.iter().for_each(|it| signal(it.pid, Signal::STOP));
    servers.iter().for_each(change);
    servers.iter().for_each(|it| signal(it.pid, Signal::CONT));
}

fn copy_as(cluster: &Cluster, name: &str) {
    while_paused(&servers(cluster), |it| {
        let paths = [&it.data, &it.data.with_file_name(name)];
        Command::new("cp").arg("-a").args(paths).run().ok();
    });
}

fn replace(server: &Server, [away, back]: [&str; 2]) {
    fs::rename(&server.data, server.data.with_file_name(away)).unwrap();
    fs::create_dir_all(server.data.with_file_name(back)).unwrap();
    fs::rename(server.data.with_file_name(back), &server.data).unwrap();
}

fn mount(servers: &[Server]) {
    change(servers, |it| replace(it, ["hidden", "volume"]));
}

pub fn remove_note(data: &Path) {
    let files = fs::read_dir(data.parent().unwrap()).unwrap();
    let notes =
        (files.flatten()).filter(|it| it.file_name().to_string_lossy().starts_with("reached-"));
    notes.for_each(|it| fs::remove_file(it.path()).unwrap());
}

fn lose_power(cluster: &mut Cluster, meanwhile: impl Fn(&Server)) {
    let all = servers(cluster);
    all.iter().for_each(|it| cluster.kill(it));
    all.iter().for_each(meanwhile);
    all.iter().for_each(|it| cluster.restart(it));
}

/// Through each node, so that every disk has it.
fn put(cluster: &Cluster, value: &str) {
    for node in 0..3 {
        let put = || cluster.curl("demo", node).put("name", value);
        wait_until("a write", || put().status == 200);
    }
}

fn first_answer(cluster: &Cluster) -> String {
    let get = || Some(cluster.curl("demo", 0).get("name"));
    let answer = wait_for("an answer", || {
        get().filter(|it| ![0, 503].contains(&it.status))
    });
    answer.ok().to_string()
}

fn await_record(cluster: &Cluster, name: &str) {
    wait_until("an audit record", || {
        cluster.curl("demo", 0).get(name);
        let data = cluster.manifest.nodes[0].data.to_str().unwrap();
        let found = cluster.admin(&["--json", "audit", "find", "--app", "demo", data]);
        found.text().contains(name)
    });
}

fn await_ready(server: &Server) {
    wait_until("readiness", || {
        crate::common::page(server, "/readyz") == "ready\n"
    });
}

fn new_starts(server: &Server) -> usize {
    let log = fs::read_to_string(&server.log).unwrap();
    log.matches("starts again").count()
}

/// Changes what these servers' paths lead to, and waits until each has left its folder.
fn change(servers: &[Server], how: impl Fn(&Server)) {
    let before = Vec::from_iter(servers.iter().map(new_starts));
    while_paused(servers, how);
    for (server, before) in servers.iter().zip(before) {
        wait_until("a new start", || new_starts(server) > before);
    }
}

/// Only a boot that has not yet been given its slot, and so has no certificate, may hang up in place of a 503.
#[track_caller]
fn assert_unavailable(cluster: &Cluster, node: usize, ask: impl Fn(&Curl) -> Answer) {
    let readiness = || {
        Some(crate::common::page(
            &cluster.manifest.nodes[node],
            "/readyz",
        ))
    };
    let why = wait_for("its start", || readiness().filter(|it| !it.is_empty()));
    let (curl, asked_at) = (cluster.curl("demo", node), Instant::now());
    let status = ask(&curl).status;
    let unseated = [Refusal::Registering, Refusal::Waiting];
    let hung_up = status == 0 && asked_at.elapsed() < Duration::from_secs(5);
    assert!(
        status == 503 || hung_up && unseated.iter().any(|it| why.contains(&it.to_string())),
        "node {node} says {status}, and at /readyz: {why}"
    );
}

/// Every node refuses, both until `status` gives this advice and then.
#[track_caller]
fn assert_refuses(cluster: &Cluster, advice: &str) {
    wait_until(advice, || {
        let is_given = cluster.admin(&["status"]).text().contains(advice);
        (0..3).for_each(|node| assert_unavailable(cluster, node, |it| it.get("name")));
        is_given
    });
}

/// Each server has the value "old" in the folder `copy`, and "true" in its `data`.
fn with_old_copies(copy: &str) -> Cluster {
    let cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, copy);
    put(&cluster, "true");
    cluster
}

#[test]
fn servers_that_begin_on_old_copies_refuse_until_their_volumes_come() {
    let mut cluster = with_old_copies("beneath");
    lose_power(&mut cluster, |it| replace(it, ["volume", "beneath"]));
    assert_refuses(&cluster, BEHIND);
    lose_power(&mut cluster, |_| {});
    assert_refuses(&cluster, BEHIND);
    mount(&servers(&cluster));
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn servers_that_begin_on_empty_folders_refuse_until_their_volumes_come() {
    let mut cluster = Cluster::start();
    put(&cluster, "true");
    lose_power(&mut cluster, |it| replace(it, ["volume", "beneath"]));
    assert_refuses(&cluster, EMPTY);
    mount(&servers(&cluster));
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn servers_refuse_while_old_volumes_hide_what_they_wrote() {
    let cluster = with_old_copies("volume");
    mount(&servers(&cluster));
    assert_refuses(&cluster, BEHIND);
    change(&servers(&cluster), |it| replace(it, ["volume", "hidden"]));
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn old_volumes_that_come_one_at_a_time_need_no_admin_and_get_every_write() {
    let mut cluster = with_old_copies("volume");
    await_record(&cluster, "read-beneath");
    for server in servers(&cluster) {
        mount(std::slice::from_ref(&server));
        await_ready(&server);
        cluster.await_safe();
        assert_eq!(first_answer(&cluster), "true");
    }
    put(&cluster, "later");
    await_record(&cluster, "read-on-the-volume");
    change(&servers(&cluster), |it| replace(it, ["volume", "hidden"]));
    assert_refuses(&cluster, BEHIND);
    lose_power(&mut cluster, |it| replace(it, ["hidden", "volume"]));
    assert_eq!(first_answer(&cluster), "later");
}

#[test]
fn a_server_is_ready_only_on_the_volume_that_its_path_now_leads_to() {
    let cluster = Cluster::start();
    put(&cluster, "true");
    for server in servers(&cluster) {
        let one = std::slice::from_ref(&server);
        while_paused(one, |it| replace(it, ["hidden", "empty"]));
        await_ready(&server);
        assert_ne!(fs::read_dir(&server.data).unwrap().count(), 0);
    }
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn a_power_cut_with_one_old_or_empty_disk_of_each_kind_needs_no_admin() {
    let mut cluster = with_old_copies("old");
    for (index, disk) in ["old", "empty"].into_iter().enumerate() {
        let manifest = &cluster.manifest;
        let struck = [&manifest.nodes, &manifest.registry].map(|it| it[index].data.clone());
        lose_power(&mut cluster, |it| {
            if struck.contains(&it.data) {
                replace(it, ["lost", disk]);
            }
        });
        assert_eq!(first_answer(&cluster), "true");
        cluster.await_safe();
    }
}

/// Every other server is restored with its note, so only the first node's note can tell.
fn with_a_late_volume(beneath: &str) -> Cluster {
    let mut cluster = with_old_copies("old");
    let late = cluster.manifest.nodes[0].data.clone();
    lose_power(&mut cluster, |it| match it.data == late {
        true => replace(it, ["volume", beneath]),
        false => {
            replace(it, ["lost", "old"]);
            remove_note(&it.data);
        }
    });
    let awaited = "the cluster has restarted, and waits for";
    wait_until("the node's word", || {
        let log = fs::read_to_string(&cluster.manifest.nodes[0].log).unwrap();
        log.contains("Mount its volume")
    });
    assert_refuses(&cluster, awaited);
    cluster
}

#[test]
fn a_folder_that_is_behind_its_note_answers_neither_a_roll_call_nor_a_recovery() {
    let cluster = with_a_late_volume("empty");
    (cluster.admin(&["recover"])).fails(6, "members that have not answered");
    mount(&cluster.manifest.nodes[..1]);
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn a_volume_that_is_gone_for_good_is_given_up_with_its_note() {
    let mut cluster = with_a_late_volume("old");
    let node = cluster.manifest.nodes[0].clone();
    cluster.kill(&node);
    remove_note(&node.data);
    cluster.restart(&node);
    assert_eq!(first_answer(&cluster), "old");
}

#[test]
fn replicas_that_are_restored_for_good_go_on_after_a_plain_recovery() {
    let mut cluster = with_old_copies("volume");
    mount(&cluster.manifest.registry);
    assert_refuses(&cluster, BEHIND);
    cluster.admin(&["recover"]).ok();
    assert_eq!(first_answer(&cluster), "true");
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn nodes_that_refuse_the_registry_for_a_fork_beneath_still_see_their_volumes() {
    let mut cluster = Cluster::start();
    put(&cluster, "old");
    copy_as(&cluster, "beneath");
    let go_unnoticed = |cluster: &mut Cluster, folders| {
        lose_power(cluster, |server| {
            replace(server, folders);
            remove_note(&server.data);
        })
    };
    go_unnoticed(&mut cluster, ["volume", "beneath"]);
    assert_eq!(first_answer(&cluster), "old");
    // A branch is saved with the view a moment after it serves.
    cluster.admin(&["app", "create", "beneath"]).ok();
    go_unnoticed(&mut cluster, ["beneath", "volume"]);
    put(&cluster, "true");

    let nodes = &cluster.manifest.nodes;
    change(nodes, |it| replace(it, ["volume", "beneath"]));
    assert_refuses(&cluster, "the registry is behind");
    mount(nodes);
    // Two histories have been served, and the objection stays on record.
    assert_refuses(&cluster, "kedge recover");
}

#[test]
fn servers_follow_a_link_that_is_turned_to_another_folder() {
    let mut cluster = with_old_copies("copy");
    let turn = |server: &Server, to| {
        let link = server.data.with_file_name("link");
        symlink(to, &link).unwrap();
        fs::rename(link, &server.data).unwrap();
    };
    lose_power(&mut cluster, |server| {
        fs::rename(&server.data, server.data.with_file_name("volume")).unwrap();
        turn(server, "volume");
    });
    cluster.await_safe();
    change(&servers(&cluster), |it| turn(it, "copy"));
    assert_refuses(&cluster, BEHIND);
    change(&servers(&cluster), |it| turn(it, "volume"));
    assert_eq!(first_answer(&cluster), "true");
}

#[test]
fn a_link_to_a_volume_that_is_not_there_is_named_as_the_cause() {
    let mut cluster = Cluster::start();
    let server = cluster.manifest.nodes[0].clone();
    let volume = server.data.with_file_name("volume");
    cluster.kill(&server);
    fs::remove_dir_all(&server.data).unwrap();
    symlink(&volume, &server.data).unwrap();
    let mut start = Command::new(&server.command[0]);
    start.args(&server.command[1..]).run().fails(1, "is a link");
    assert!(!volume.exists());
}

#[test]
fn servers_whose_folders_are_all_deleted_save_everything_again() {
    let mut cluster = Cluster::start();
    put(&cluster, "true");
    let all = servers(&cluster);
    while_paused(&all, |it| fs::remove_dir_all(&it.data).unwrap());
    let has = |server: &Server, start: &str| {
        let mut names = fs::read_dir(&server.data).into_iter().flatten().flatten();
        names.any(|it| it.file_name().to_string_lossy().starts_with(start))
    };
    wait_until("checkpoints", || {
        (cluster.manifest.nodes.iter()).all(|it| has(it, "index-") && has(it, "secret"))
    });
    put(&cluster, "later");
    cluster.await_safe();
    assert!(all.iter().all(|it| new_starts(it) == 0));
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "later");
}

#[test]
fn replicas_without_a_place_for_their_notes_are_named_and_trust_no_disk() {
    let mut cluster = Cluster::start();
    put(&cluster, "true");
    let notes = cluster.path("notes");
    for replica in cluster.manifest.registry.clone() {
        let file = replica.data.with_file_name("server.toml");
        let settings = fs::read_to_string(&file).unwrap();
        fs::write(file, format!("note_folder = {notes:?}\n{settings}")).unwrap();
        cluster.stop(&replica, Signal::TERM);
        cluster.restart(&replica);
        await_ready(&replica);
    }
    let warns = |cluster: &Cluster, words| cluster.admin(&["status"]).text().contains(words);
    wait_until("a warning", || warns(&cluster, "[0, 1, 2] cannot write"));
    lose_power(&mut cluster, |_| {});
    assert_refuses(&cluster, BEHIND);
    cluster.admin(&["recover"]).ok();

    fs::create_dir(notes).unwrap();
    wait_until("no warning", || !warns(&cluster, "note_folder"));
    lose_power(&mut cluster, |_| {});
    assert_eq!(first_answer(&cluster), "true");
}

/// These fail on a machine that allows no mount namespace.
mod in_a_mount_namespace {
    use super::*;
    use crate::common::unshared;

    fn bind(server: &Server) {
        let paths = [&server.data.with_file_name("volume"), &server.data];
        Command::new("mount").arg("--bind").args(paths).run().ok();
    }

    fn detach(server: &Server) {
        let mut command = Command::new("umount");
        command.arg("-l").arg(&server.data).run().ok();
    }

    #[test]
    fn an_admin_whose_folder_is_read_only_can_revoke_a_node_and_not_remove_one() {
        unshared("-rm", || {
            let cluster = Cluster::start();
            let (folder, own) = (cluster.path("read-only"), cluster.path("dev/cluster"));
            fs::create_dir(&folder).unwrap();
            for file in fs::read_dir(own).unwrap().map(Result::unwrap) {
                if file.path().is_file() {
                    fs::copy(file.path(), folder.join(file.file_name())).unwrap();
                }
            }
            let mut mount = Command::new("mount");
            mount
                .args(["--bind", "-o", "ro"])
                .args([&folder, &folder])
                .run()
                .ok();
            let order = |verb| {
                let arguments = ["node", verb, &cluster.manifest.nodes[2].id];
                crate::common::kedge(folder.join("admin.toml"))
                    .args(arguments)
                    .run()
            };
            order("remove").fails(1, "a later recovery must know");
            order("revoke").ok();
        });
    }

    #[test]
    fn no_write_is_taken_under_the_mount_points_of_detached_volumes() {
        unshared("-rm", || {
            let mut cluster = Cluster::start();
            lose_power(&mut cluster, |server| {
                replace(server, ["volume", "beneath"]);
                bind(server);
            });
            put(&cluster, "true");
            let all = servers(&cluster);
            change(&all, |server| {
                detach(server);
                fs::write(server.data.join("not-mounted"), "").unwrap();
            });
            assert_refuses(&cluster, EMPTY);
            assert_unavailable(&cluster, 0, |it| it.put("name", "hidden"));
            change(&all, bind);
            assert_eq!(first_answer(&cluster), "true");
            while_paused(&all, detach);
        });
    }

    #[test]
    fn disks_without_inodes_are_warned_of_and_reads_and_deletes_go_on_even_after_a_restart() {
        unshared("-rm", || {
            let mut cluster = Cluster::with(&["--nodes", "1"]);
            let node = cluster.manifest.nodes[0].clone();
            let kill = |cluster: &mut Cluster| cluster.kill(&cluster.manifest.nodes[0].clone());
            let shell = |line: &str| {
                let (mut command, line) = (
                    Command::new("sh"),
                    format!("cd '{}'/..; {line}", node.data.display()),
                );
                command.args(["-ec", &line]).run().ok();
            };
            kill(&mut cluster);
            shell(
                "cp -a data old; mount -t tmpfs -o size=256m,nr_inodes=300 small data; rm -rf old/ballast*; cp -a old/. data",
            );
            cluster.restart(&node);
            let (curl, value) = (cluster.curl("demo", 0), "x".repeat(60_000));
            for name in ["kept", "deleted"] {
                wait_until("a write", || curl.put(name, &value).status == 200);
            }
            wait_until("its ballast", || node.data.join("ballast").exists());
            let fill = "mkdir -p data/other; seq -f data/other/$$-%g 300 | xargs touch || true";
            shell(fill);
            wait_until("a warning", || {
                cluster.admin(&["status"]).text().contains("no inodes")
            });
            wait_until("a refusal", || {
                String::from_utf8_lossy(&curl.put("more", &value).body).contains("nearly full")
            });

            // A boot begins new files.
            kill(&mut cluster);
            shell(fill);
            cluster.restart(&node);
            let ask = |method, name| {
                curl.request(method, &format!("/v1/secrets/{name}"), &[], b"")
                    .status
            };
            wait_until("a delete", || {
                [200, 404].contains(&ask("DELETE", "deleted"))
            });
            assert_eq!([ask("GET", "kept"), ask("GET", "deleted")], [200, 404]);
            shell("rm -r data/other");
            wait_until("a write", || curl.put("more", &value).status == 200);
            kill(&mut cluster);
            detach(&node);
        });
    }

    #[test]
    fn a_node_that_is_stuck_for_room_serves_again_by_the_advice_of_status() {
        unshared("-rm", || {
            let mut cluster = Cluster::start();
            let restart_on_an_empty_disk = |cluster: &mut Cluster| {
                let small = cluster.manifest.nodes[0].clone();
                cluster.kill(&small);
                let mut mount = Command::new("mount");
                mount.args(["-t", "tmpfs", "-o", "size=8m", "small"]);
                mount.arg(&small.data).run().ok();
                cluster.restart(&small);
                await_ready(&small);
            };
            restart_on_an_empty_disk(&mut cluster);
            put(&cluster, "true");
            let (other, value) = (cluster.curl("demo", 1), "x".repeat(60_000));
            let names = Vec::from_iter((0..160).map(|it| format!("large-{it}")));
            for name in &names {
                wait_until("a write", || other.put(name, &value).status == 200);
            }
            let says =
                |words| wait_until(words, || cluster.admin(&["status"]).text().contains(words));
            says("even emptied");
            for name in &names {
                let path = format!("/v1/secrets/{name}");
                other.request("DELETE", &path, &[], b"").ok();
            }
            says("move all but `audit/`");
            restart_on_an_empty_disk(&mut cluster);
            assert_eq!(first_answer(&cluster), "true");
            let small = cluster.manifest.nodes[0].clone();
            cluster.kill(&small);
            [&small; 2].into_iter().for_each(detach);
        });
    }
}
