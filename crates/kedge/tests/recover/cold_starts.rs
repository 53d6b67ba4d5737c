//! A power cut after key nodes have stored writes that nothing has anchored.

use std::{
    fs,
    io::Write as _,
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, SystemTime},
};

use rustix::process::Signal;
use serde_json::json;

use crate::common::{
    Cluster, KEDGE, Run as _, Server,
    old::{Old, hand_out, servers, start_as},
    page,
    settings::await_ready,
    signal, wait_for, wait_until,
};

const SECOND: Duration = Duration::from_secs(1);

/// A dated write on a connection that has just had a quorum check, so it needs no replica. Its body is held back.
struct HeldWrite(Child);

impl HeldWrite {
    fn open(cluster: &Cluster, node: &Server, method: &str, path: &str, headers: &[&str]) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let mut curl = Command::new("curl");
        let request = |curl: &mut Command, path: &str| {
            curl.args(["-s", "--http1.1", "--noproxy", "*", "-m", "30"]);
            curl.args(["-H", &format!("Kedge-Time: {now}"), "-H", "Expect:"]);
            curl.arg("--cacert").arg(&cluster.manifest.ca);
            curl.arg("--cert").arg(&cluster.manifest.apps["demo"].pem);
            curl.arg(format!("{}{path}", node.url));
        };
        request(&mut curl, "/v1/secrets/warm");
        curl.args(["-X", "PUT", "-d", "x", "--next"]);
        request(&mut curl, path);
        curl.args(["-X", method, "-T", "-"]);
        curl.args(headers.iter().flat_map(|it| ["-H", it]));
        let curl = curl.stdin(Stdio::piped()).stdout(Stdio::null());
        Self(curl.spawn().unwrap())
    }
}

/// Lets the writes go while the replicas and the `deaf` stand still, and then kills every server.
fn cut_power_under(cluster: &mut Cluster, writes: Vec<(HeldWrite, String)>, deaf: &[Server]) {
    sleep(2 * SECOND);
    for server in cluster.manifest.registry.iter().chain(deaf) {
        signal(server.pid, Signal::STOP);
    }
    let mut curls = Vec::new();
    for (HeldWrite(mut curl), body) in writes {
        curl.stdin
            .take()
            .unwrap()
            .write_all(body.as_bytes())
            .unwrap();
        curls.push(curl);
    }
    sleep(2 * SECOND);
    servers(cluster).iter().for_each(|it| cluster.kill(it));
    curls.iter_mut().for_each(|it| drop(it.wait()));
}

fn batch(prefix: &str, count: usize, bytes: usize) -> String {
    let value = "AAAA".repeat(bytes / 3);
    let write = |index| json!({"name": format!("{prefix}/{index}"), "value": value});
    json!({"writes": Vec::from_iter((0..count).map(write))}).to_string()
}

/// Every node stores a renewal of `lock`, which would otherwise end 10 s after it was taken. Then the disks are slow.
fn renew_a_lock_as_the_power_fails(cluster: &mut Cluster) {
    let curl = cluster.curl("demo", 0);
    for part in 0..40 {
        let body = batch(&format!("old/{part}"), 100, 1000);
        curl.request("POST", "/v1/write", &[], body.as_bytes()).ok();
    }
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-xc", "-", "-o"]);
    let source = include_bytes!("cold_starts/slow_reads.c");
    compile.arg(cluster.path("slow.so")).feed(source).ok();
    curl.request("PUT", "/v1/secrets/lock?ttl=10", &[], b"mine")
        .ok();
    let (node, path) = (&cluster.manifest.nodes[0], "/v1/secrets/lock?ttl=3600");
    let renewal = HeldWrite::open(cluster, node, "PUT", path, &[]);
    cut_power_under(cluster, vec![(renewal, "renewed".into())], &[]);
    fs::write(cluster.path("slow"), "").unwrap();
    for mut server in servers(cluster) {
        if !server.id.is_empty() {
            let folder = cluster.path("").display().to_string();
            let preload = ["env", "-C", &folder, "LD_PRELOAD=./slow.so"];
            server.command.splice(..0, preload.map(String::from));
        }
        cluster.restart(&server);
    }
    // Release 0.6.0 waited for 15 s.
    sleep(22 * SECOND);
}

fn read_the_lock(cluster: &Cluster) -> u16 {
    wait_for("a read", || {
        let mut answers = (0..3).map(|node| cluster.curl("demo", node).get("lock").status);
        answers.find(|it| matches!(it, 200 | 404))
    })
}

fn await_writes(cluster: &Cluster, node: usize) {
    let curl = cluster.curl("demo", node);
    wait_until("a write", || curl.put("new", "x").status == 200);
}

#[test]
fn stores_that_open_slowly_are_waited_for_and_keep_their_writes() {
    let mut cluster = Cluster::start();
    renew_a_lock_as_the_power_fails(&mut cluster);
    let status = cluster.admin(&["status"]).text();
    assert!(status.contains("has opened its store"), "{status}");
    assert_eq!(cluster.status()["awaited"].as_array().unwrap().len(), 3);
    assert_ne!(page(&cluster.manifest.nodes[0], "/readyz"), "ready\n");

    fs::remove_file(cluster.path("slow")).unwrap();
    assert_eq!(read_the_lock(&cluster), 200);
    await_writes(&cluster, 0);
    assert_eq!(cluster.curl("demo", 0).get("lock").ok(), "renewed");
}

/// Its reads have gone on without the renewal, and it lets no node lead.
fn stuck_under_release_0_6_0() -> Cluster {
    let old = Old::of_format(6);
    let mut cluster = Cluster::of_release(&old.executable);
    hand_out(
        &cluster,
        &old.admin(&cluster, &["release", "allow", KEDGE, "--json"]),
    );
    renew_a_lock_as_the_power_fails(&mut cluster);
    fs::remove_file(cluster.path("slow")).unwrap();
    assert_eq!(read_the_lock(&cluster), 404);
    assert_ne!(cluster.curl("demo", 0).put("new", "x").status, 200);
    cluster
}

fn upgrade(cluster: &mut Cluster, servers: &[Server]) {
    servers.iter().for_each(|it| cluster.kill(it));
    servers.iter().for_each(|it| start_as(cluster, it, KEDGE));
}

#[test]
fn an_upgrade_frees_a_cluster_that_0_6_0_left_stuck_and_revives_nothing() {
    let mut cluster = stuck_under_release_0_6_0();
    let all = servers(&cluster);
    upgrade(&mut cluster, &all);
    await_writes(&cluster, 0);
    assert_eq!(read_the_lock(&cluster), 404);
}

#[test]
fn so_does_a_recovery_once_the_replicas_are_upgraded() {
    let mut cluster = stuck_under_release_0_6_0();
    let replicas = cluster.manifest.registry.clone();
    upgrade(&mut cluster, &replicas);
    replicas.iter().for_each(await_ready);
    cluster.admin(&["recover"]).ok();
    await_writes(&cluster, 0);
    assert_eq!(read_the_lock(&cluster), 404);
}

/// These fail on a machine that allows no namespaces, or has no `ip` and `tc`.
mod in_a_mount_namespace {
    use kedge_server::config::{ConfigFile as _, NodeConfig};

    use super::*;
    use crate::common::{settings::config_of, unshared};

    fn run(line: &str) {
        Command::new("sh").args(["-ec", line]).run().ok();
    }

    /// Only the sequencer stores `bulk/…`. Returns its index, with every server off.
    fn cut_power_in_a_bulk_load(cluster: &mut Cluster) -> usize {
        cluster.await_safe();
        let (mut nodes, listed) = (
            cluster.manifest.nodes.clone(),
            cluster.admin(&["node", "list", "--json"]).json(),
        );
        let leads = |it: &&serde_json::Value| it["sequencer"] == true;
        let id = &listed["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .find(leads)
            .unwrap()["id"];
        let index = nodes.iter().position(|it| *id == *it.id).unwrap();
        let holder = nodes.remove(index);
        let write = |part| {
            let held = HeldWrite::open(cluster, &holder, "POST", "/v1/write", &[]);
            (held, batch(&format!("bulk/{part}"), 12, 60_000))
        };
        let writes = (0..4).map(write).collect();
        cut_power_under(cluster, writes, &nodes);
        index
    }

    fn peer_ports(cluster: &Cluster) -> Vec<u16> {
        let port = |it| NodeConfig::load(&config_of(it)).unwrap().peer.listen.port();
        cluster.manifest.nodes.iter().map(port).collect()
    }

    fn has_the_bulk(status_of: impl Fn(&str) -> u16) -> bool {
        (0..4).any(|part| status_of(&format!("bulk/{part}/0")) == 200)
    }

    #[test]
    fn a_large_tail_lands_over_narrow_links() {
        unshared("-rmn", || {
            run("ip link set lo up");
            let mut cluster = Cluster::start();
            let holder = cut_power_in_a_bulk_load(&mut cluster);
            run("ip link set lo mtu 9000 gso_max_segs 1
                 tc qdisc add dev lo root handle 1: htb
                 tc class add dev lo parent 1: classid 1:1 htb rate 1mbit
                 tc qdisc add dev lo parent 1:1 bfifo limit 50000");
            for port in peer_ports(&cluster) {
                run(&format!(
                    "for side in sport dport; do
                       tc filter add dev lo parent 1: protocol ip u32 match ip $side {port} 0xffff flowid 1:1
                     done"
                ));
            }
            servers(&cluster).iter().for_each(|it| cluster.restart(it));
            await_writes(&cluster, holder);
            let curl = cluster.curl("demo", holder);
            // On these links service can lapse again. See docs/reference/known-issues.md.
            let answer =
                |name: &str| Some(curl.get(name).status).filter(|it| !matches!(it, 503 | 504));
            assert!(has_the_bulk(|name| wait_for("a read", || answer(name))));
        });
    }

    #[test]
    fn a_holder_that_reaches_no_peer_hands_its_writes_over() {
        unshared("-rmn", || {
            run("ip link set lo up; ip rule add pref 9 lookup local; ip rule del pref 0");
            let mut cluster = Cluster::start();
            let holder = cut_power_in_a_bulk_load(&mut cluster);
            let rules = |cluster: &Cluster, verb| {
                for port in peer_ports(cluster) {
                    run(&format!(
                        "ip rule {verb} pref 1 ipproto tcp dport {port} prohibit"
                    ));
                }
            };
            rules(&cluster, "add");
            servers(&cluster).iter().for_each(|it| cluster.restart(it));
            // They take turns, so the first has all by then.
            let has_begun = |it: &&Server| {
                (fs::read_to_string(&it.log).unwrap()).contains("through the registry")
            };
            wait_until("both to take them", || {
                cluster.manifest.nodes.iter().filter(has_begun).count() == 2
            });
            cluster.kill(&cluster.manifest.nodes[holder].clone());
            rules(&cluster, "del");
            let other = (holder + 1) % 3;
            await_writes(&cluster, other);
            let curl = cluster.curl("demo", other);
            assert!(has_the_bulk(|name| curl.get(name).status));
        });
    }
}
