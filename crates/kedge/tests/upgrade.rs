//! The rolling upgrade from the real releases 0.6.0 and 0.7.0, under load from their own clients.

use std::{
    fs,
    ops::Range,
    path::Path,
    process::Command,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
};

use crate::common::{
    Cluster, Curl, KEDGE, Ran, Run, Running, Server, archive, metric,
    old::{Facts, Old, await_log, hand_out, servers, start_as},
    wait_for, wait_until,
};
use rustix::process::Signal;

const WITH_WITNESSES: &[&str] = &["--nodes", "3", "--witnesses", "3"];

/// The old library, in a process that outlives every server.
fn old_agent(old: &Old, cluster: &Cluster) -> (Running, Curl) {
    let socket = cluster.path("agent.sock");
    let mut command = old.command(&cluster.manifest.apps["demo"].profile);
    command.args(["agent", "--socket"]).arg(&socket);
    let agent = Running::start(&mut command, &cluster.path("agent.log"));
    let curl = Curl::through(&socket);
    wait_until("the agent", || curl.derive("db/main").status == 200);
    (agent, curl)
}

/// A new client each time: writes on the condition of the last version, and reads it back.
fn command_round(old: &Old, profile: &Path, round: u64, last: &mut u64) {
    let (mut put, value) = (old.command(profile), round.to_string());
    put.args(["put", "by-command", "--json"]);
    match *last {
        0 => put.arg("--create"),
        _ => put.args(["--if-version", &last.to_string()]),
    };
    let written = put.feed(value.as_bytes());
    written.ok();
    let version = written.json()["version"].as_u64().unwrap();
    assert!(version > std::mem::replace(last, version));
    assert_eq!(
        old.command(profile).args(["get", "by-command"]).run().ok(),
        value
    );
}

fn agent_round(agent: &Curl, round: u64, key: &str) {
    let (name, value) = (format!("by-agent/{}", round % 7), round.to_string());
    agent.put(&name, &value).ok();
    assert_eq!(agent.get(&name).ok(), value);
    if let Some(earlier) = round.checked_sub(7) {
        let previous = agent.get(&format!("{name}?version=previous"));
        assert_eq!(previous.ok(), earlier.to_string());
    }
    let passing = format!("/v1/secrets/passing?ttl={}", 60 + round);
    let once = format!("Idempotency-Key: round-{round}");
    let put = || agent.request("PUT", &passing, &[&once], b"soon gone").ok();
    assert_eq!(put(), put());
    agent.request("DELETE", &passing[..19], &[], b"").ok();
    assert_eq!(agent.derive("db/main").ok(), key);
}

/// Runs `steps` while old clients ask without pause. No request may fail. `steps` is given a
/// function that waits for both clients to get further.
fn under_load(old: &Old, cluster: &mut Cluster, steps: impl FnOnce(&mut Cluster, &dyn Fn())) {
    let (_agent, agent) = old_agent(old, cluster);
    let key = agent.derive("db/main").ok();
    let profile = cluster.manifest.apps["demo"].profile.clone();
    let (rounds, is_over) = (<[AtomicU64; 2]>::default(), AtomicBool::new(false));
    let repeat = |count: &AtomicU64, round: &mut dyn FnMut(u64)| {
        while !is_over.load(SeqCst) {
            round(count.load(SeqCst));
            count.fetch_add(1, SeqCst);
        }
    };
    thread::scope(|scope| {
        let _also_in_a_panic = SetOnDrop(&is_over);
        let mut last = 0;
        let [commands, calls] = &rounds;
        let (profile, repeat) = (&profile, &repeat);
        let clients = [
            scope.spawn(move || {
                repeat(commands, &mut |it| {
                    command_round(old, profile, it, &mut last)
                })
            }),
            scope.spawn(|| repeat(calls, &mut |round| agent_round(&agent, round, &key))),
        ];
        let await_progress = || {
            for (count, client) in rounds.iter().zip(&clients) {
                let goal = count.load(SeqCst) + 2;
                wait_until("progress", || {
                    assert!(!client.is_finished(), "a request failed");
                    count.load(SeqCst) >= goal
                });
            }
        };
        await_progress();
        steps(cluster, &await_progress);
        await_progress();
    });
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

fn restart_as(cluster: &mut Cluster, index: usize, executable: &Path) -> Server {
    let server = servers(cluster).swap_remove(index);
    replace(cluster, server, executable)
}

fn replace(cluster: &mut Cluster, server: Server, executable: &Path) -> Server {
    let unreadable = metric(&server, "kedge_link_unreadable_messages_total");
    assert_eq!(unreadable, Some(0.0), "{}", server.log.display());
    cluster.stop(&server, Signal::TERM);
    start_as(cluster, &server, executable);
    server
}

#[test]
fn a_cluster_rolls_from_the_last_release_and_back_and_then_raises_its_format() {
    let old = Old::of_format(7);
    roll_back_and_forth_and_raise(&old, Cluster::of_release(&old.executable));
}

#[test]
fn so_does_one_with_witnesses() {
    let old = Old::of_format(7);
    let cluster = Cluster::of_release_with(&old.executable, WITH_WITNESSES);
    let cluster = roll_back_and_forth_and_raise(&old, cluster);
    assert_eq!(cluster.status()["guarantee"], "witnesses");
}

#[test]
fn so_does_one_of_0_6_0() {
    let old = Old::of_format(6);
    roll_back_and_forth_and_raise(&old, Cluster::of_release(&old.executable));
}

/// Its trust root is of format 1, and its logs begin at format 4.
#[test]
fn so_does_a_cluster_of_the_first_release_that_0_6_0_has_migrated() {
    let old = Old::of_format(6);
    let cluster = archive::open_with(&archive::archives().join("0.1.0.tar.gz"), &old.executable);
    wait_until("format 6", || {
        old.admin(&cluster, &["format", "raise"]).code == Some(0)
    });
    old.admin(&cluster, &["status", "--wait", "2m"]).ok();
    let read = |cluster: &Cluster| cluster.curl("demo", 0).get("db/password").ok();
    let before = read(&cluster);
    assert_eq!(read(&roll_back_and_forth_and_raise(&old, cluster)), before);
}

#[test]
fn the_last_release_goes_on_from_this_ones_cold_start_and_recovery() {
    goes_on_from_this_release(7, &["--nodes", "3"]);
}

#[test]
fn it_goes_on_with_witnesses_too() {
    goes_on_from_this_release(7, WITH_WITNESSES);
}

#[test]
fn release_0_6_0_goes_on_too() {
    goes_on_from_this_release(6, &["--nodes", "3"]);
}

/// A roll leaves out all that servers store and send only after a power cut, or in a recovery.
fn goes_on_from_this_release(format: u8, layout: &[&str]) {
    let old = Old::of_format(format);
    let mut cluster = Cluster::of_release_with(&old.executable, layout);
    for (round, executable) in [KEDGE.as_ref(), &*old.executable]
        .repeat(2)
        .iter()
        .enumerate()
    {
        let facts = Facts::write(&cluster);
        cluster.run_again(executable);
        cluster.await_safe();
        if round == 2 {
            for replica in cluster.manifest.registry.clone() {
                cluster.kill(&replica);
                fs::remove_dir_all(&replica.data).unwrap();
            }
            for replica in cluster.manifest.registry.clone() {
                cluster.restart(&replica);
            }
            wait_until("the advice", || {
                cluster.admin(&["status"]).text().contains("kedge recover")
            });
            cluster.admin(&["recover", "--accept-empty"]).ok();
            cluster.await_safe();
        }
        facts.check(&cluster);
        assert_eq!(cluster.status()["format"], old.format);
        old.admin(&cluster, &["admin", "log"]).ok();
    }
}

#[test]
fn either_releases_command_names_the_member_that_eithers_registry_waits_for() {
    [6, 7]
        .map(Old::of_format)
        .iter()
        .for_each(name_the_awaited_member);
}

fn name_the_awaited_member(old: &Old) {
    let mut cluster = Cluster::of_release(&old.executable);
    hand_out(
        &cluster,
        &old.admin(&cluster, &["release", "allow", KEDGE, "--json"]),
    );
    Facts::write(&cluster);
    let mut others = servers(&cluster);
    let off = others.remove(0);
    let finding = format!("waits for node {:.8}", off.id);
    for executable in [&*old.executable, KEDGE.as_ref()] {
        servers(&cluster).iter().for_each(|it| cluster.kill(it));
        others
            .iter()
            .for_each(|it| start_as(&mut cluster, it, executable));
        wait_until("the roll call", || {
            let statuses = [cluster.admin(&["status"]), old.admin(&cluster, &["status"])];
            statuses.iter().all(|it| it.text().contains(&finding))
        });
        start_as(&mut cluster, &off, executable);
        cluster.await_safe();
    }
}

/// What the old command reads from the key nodes themselves.
fn run_errands(old: &Old, cluster: &Cluster, file: &str) {
    old.admin(cluster, &["app", "usage"]).ok();
    old.admin(cluster, &["audit", "export"]).ok();
    old.admin(cluster, &["backup", "--out", file]).ok();
    old.admin(cluster, &["backup", "verify", file]).ok();
}

fn roll_back_and_forth_and_raise(old: &Old, mut cluster: Cluster) -> Cluster {
    let (new, facts) = (Path::new(KEDGE), Facts::write(&cluster));
    hand_out(
        &cluster,
        &old.admin(&cluster, &["release", "allow", KEDGE, "--json"]),
    );

    under_load(old, &mut cluster, |cluster, await_progress| {
        let mut orders = 0;
        let mut roll = |cluster: &mut Cluster, indices: &[usize], executable: &Path| {
            for &index in indices {
                restart_as(cluster, index, executable);
                old.admin(cluster, &["status", "--wait", "2m"]).ok();
                orders += 1;
                let app = format!("app-{orders}");
                cluster.admin(&["app", "create", &app]).ok();
                old.admin(cluster, &["app", "revoke", &app, "--instance", "one"])
                    .ok();
                await_progress();
            }
            facts.check(cluster);
            run_errands(old, cluster, &format!("backup-{orders}"));
        };
        let roll_witnesses = |cluster: &mut Cluster, which: Range<usize>, executable: &Path| {
            let witnesses = cluster.manifest.witnesses.clone();
            for witness in witnesses.get(which).unwrap_or_default() {
                replace(cluster, witness.clone(), executable);
                old.admin(cluster, &["status", "--wait", "2m"]).ok();
                await_progress();
            }
        };
        let raise = |cluster: &Cluster| cluster.admin(&["format", "raise"]);
        cluster.restart_authority_as(new);
        roll_witnesses(cluster, 0..3, new);
        roll(cluster, &[0, 1, 2, 3, 4], new);
        raise(cluster).fails(1, "registry slot 2");
        roll(cluster, &[5], new);
        cluster.restart_authority_as(&old.executable);
        roll(cluster, &[5, 4, 3, 2, 1, 0], &old.executable);
        roll_witnesses(cluster, 0..3, &old.executable);
        roll(cluster, &[1, 3, 5, 0, 2], new);
        raise(cluster).fails(1, "the authority at");
        cluster.restart_authority_as(new);
        let refused = wait_for("the replicas to ask the authority again", || {
            Some(raise(cluster)).filter(|it| !it.stderr.contains("the authority at"))
        });
        refused.fails(1, "not known to read format 8");
        roll_witnesses(cluster, 1..3, new);
        roll(cluster, &[4], new);
        if let Some(old) = cluster.manifest.witnesses.first().cloned() {
            wait_until("the raise to name the old witness", || {
                let refused = raise(cluster);
                refused.fails(1, "read format 8");
                (refused.stderr).contains(&format!("the witness at {}", old.address))
            });
            // It has met the question that it can't read.
            cluster.stop(&old, Signal::TERM);
            start_as(cluster, &old, new);
        }
        assert_eq!(cluster.status()["format"], old.format);
        let names_risks = |cluster: &Cluster| {
            let findings = cluster.status()["findings"].to_string();
            findings.contains("until the format is raised")
        };
        assert!(names_risks(cluster));
        wait_for("the raise", || {
            (raise(cluster).code == Some(0)).then_some(())
        });
        assert_eq!(cluster.status()["format"], 8);
        assert!(!names_risks(cluster));
        await_progress();
        facts.check(cluster);

        let sayings = [
            "can't read this cluster's format, 8",
            "the log file has format 8",
        ];
        for (index, saying) in sayings.into_iter().enumerate() {
            await_log(&restart_as(cluster, index, &old.executable), saying);
            await_progress();
            let server = servers(cluster).swap_remove(index);
            cluster.stop(&server, Signal::TERM);
            start_as(cluster, &server, new);
            cluster.await_safe();
        }
    });

    cluster.run_again(KEDGE);
    facts.check(&cluster);

    cluster.admin(&["backup", "--out", "backup"]).ok();
    let verified = cluster.admin(&["backup", "verify", "backup", "--json"]);
    assert!(verified.json()["secrets"].as_u64() > Some(0));
    cluster
}

#[test]
fn earlier_releases_clients_work_with_a_new_cluster() {
    [6, 7]
        .map(Old::of_format)
        .iter()
        .for_each(ask_a_new_cluster);
}

fn ask_a_new_cluster(old: &Old) {
    let mut cluster = Cluster::start();
    assert_eq!(cluster.status()["format"], 8);
    under_load(old, &mut cluster, |cluster, _| {
        let derive = |mut kedge: Command| kedge.args(["derive", "db/main"]).run().ok();
        let profile = &cluster.manifest.apps["demo"].profile;
        assert_eq!(derive(old.command(profile)), derive(cluster.kedge("demo")));
        assert!(
            old.command(profile)
                .arg("list")
                .run()
                .ok()
                .contains("by-command")
        );

        let mut watch = old.command(profile);
        let log = cluster.path("watch.log");
        let _watch = Running::start(watch.args(["watch", "passing"]), &log);
        wait_until("changes", || {
            fs::read_to_string(&log).unwrap().matches("passing").count() > 4
        });
    });
}

#[test]
fn an_earlier_releases_audit_cursor_goes_on_after_a_cold_start() {
    [6, 7]
        .map(Old::of_format)
        .iter()
        .for_each(go_on_from_a_cursor);
}

fn go_on_from_a_cursor(old: &Old) {
    let mut cluster = Cluster::of_release(&old.executable);
    cluster.run_again(&old.executable);
    let export = ["audit", "export", "--cursor", "place"];
    cluster.curl("demo", 0).put("before", "1").ok();
    // The nodes were killed, which an export may rightly report, once.
    let lines_of = |ran: Ran| {
        let lines = ran.text();
        let code = if lines.contains(r#""event":"unclosed""#) {
            3
        } else {
            0
        };
        assert_eq!(ran.code, Some(code), "{lines}");
        lines
    };
    wait_until("its record", || {
        lines_of(old.admin(&cluster, &export)).contains(r#""before""#)
    });
    cluster.run_again(KEDGE);
    cluster.curl("demo", 0).put("after", "2").ok();
    wait_until("the next record", || {
        let lines = lines_of(cluster.admin(&export));
        assert!(!lines.contains(r#""before""#));
        lines.contains(r#""after""#)
    });
    cluster.kill(&cluster.manifest.nodes[2].clone());
    cluster.admin(&export).fails(5, "gave no trail");
    old.admin(&cluster, &export).fails(5, "gave no trail");
}
