//! The upgrade from each real release, under load from that release's own clients.

mod common;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use common::{Cluster, Curl, KEDGE, Ran, Run, Running, Server, wait_for, wait_until};
use rustix::process::Signal;
use serde_json::Value;

/// An earlier release, built from its commit.
struct Old {
    executable: PathBuf,
    format: u8,
}

impl Old {
    fn build(commit: &str, format: u8) -> Self {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/build-release");
        let executable = Command::new(script).arg(commit).run().ok().trim().into();
        Self { executable, format }
    }

    fn first() -> Self {
        Self::build("aac122a", 1)
    }

    fn second() -> Self {
        Self::build("60f6308", 2)
    }

    fn last() -> Self {
        Self::build("9fd50b1", 3)
    }

    fn command(&self, profile: &Path) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg("--profile").arg(profile);
        command
    }

    fn admin(&self, cluster: &Cluster, arguments: &[&str]) -> Ran {
        self.command(&cluster.manifest.admin).args(arguments).run()
    }
}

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

/// Nodes and replicas in turn, so that each release meets the other in each role.
fn servers(cluster: &Cluster) -> Vec<Server> {
    let pairs = cluster
        .manifest
        .nodes
        .iter()
        .zip(&cluster.manifest.registry);
    pairs
        .flat_map(|(node, replica)| [node, replica])
        .cloned()
        .collect()
}

fn restart_as(cluster: &mut Cluster, index: usize, executable: &Path) -> Server {
    let mut server = servers(cluster).swap_remove(index);
    cluster.stop(&server, Signal::TERM);
    server.command[0] = executable.to_str().unwrap().into();
    cluster.restart(&server);
    server
}

fn await_log(server: &Server, saying: &str) {
    wait_until(saying, || {
        fs::read_to_string(&server.log).unwrap().contains(saying)
    });
}

/// What no step may change: each app's key, and the values and versions of secrets at rest.
fn facts(cluster: &Cluster, node: usize) -> Vec<String> {
    let of_app = |app| {
        let curl = cluster.curl(app, node);
        let listed = curl
            .request("GET", "/v1/secrets?prefix=kept", &[], b"")
            .json();
        [
            curl.derive("db/main").ok(),
            curl.get("kept").ok(),
            curl.get("kept?version=previous").ok(),
            listed["secrets"][0]["version"]
                .as_u64()
                .unwrap()
                .to_string(),
        ]
    };
    ["demo", "other"].map(of_app).concat()
}

#[test]
fn a_cluster_rolls_from_the_first_release_and_back_and_then_raises_its_format() {
    roll_back_and_forth_and_raise(&Old::first());
}

#[test]
fn a_cluster_rolls_from_the_second_release_and_back_and_then_raises_its_format() {
    roll_back_and_forth_and_raise(&Old::second());
}

#[test]
fn a_cluster_rolls_from_the_last_release_and_back_and_then_raises_its_format() {
    roll_back_and_forth_and_raise(&Old::last());
}

fn allow_this_release(old: &Old, cluster: &Cluster) {
    let allowed: Value = old
        .admin(cluster, &["release", "allow", KEDGE, "--json"])
        .json();
    let endorsement = Path::new(allowed["file"].as_str().unwrap());
    for server in servers(cluster) {
        let releases = server.data.with_file_name("releases");
        fs::copy(endorsement, releases.join(endorsement.file_name().unwrap())).unwrap();
    }
}

fn roll_back_and_forth_and_raise(old: &Old) {
    let (new, mut cluster) = (Path::new(KEDGE), Cluster::of_release(&old.executable));
    for (app, value) in [("demo", "1"), ("demo", "2"), ("other", "3"), ("other", "4")] {
        cluster.curl(app, 0).put("kept", value).ok();
    }
    let known = facts(&cluster, 0);
    let check_facts =
        |cluster: &Cluster| (0..3).for_each(|it| assert_eq!(facts(cluster, it), known));
    allow_this_release(old, &cluster);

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
            check_facts(cluster);
        };
        let raise = |cluster: &Cluster| cluster.admin(&["format", "raise"]);
        cluster.restart_authority_as(new);
        roll(cluster, &[0, 1, 2, 3, 4], new);
        raise(cluster).fails(1, "registry slot 2");
        roll(cluster, &[5], new);
        cluster.restart_authority_as(&old.executable);
        roll(cluster, &[5, 4, 3, 2, 1, 0], &old.executable);
        roll(cluster, &[1, 3, 5, 0, 2], new);
        raise(cluster).fails(1, "the authority at");
        cluster.restart_authority_as(new);
        let refused = wait_for("the replicas to ask the authority again", || {
            Some(raise(cluster)).filter(|it| !it.stderr.contains("the authority at"))
        });
        refused.fails(1, "not known to read format 5");
        roll(cluster, &[4], new);
        assert_eq!(cluster.status()["format"], old.format);
        let names_risks = |cluster: &Cluster| {
            let findings = cluster.status()["findings"].to_string();
            findings.contains("until the format is raised")
        };
        assert!(names_risks(cluster));
        wait_for("the raise", || {
            (raise(cluster).code == Some(0)).then_some(())
        });
        assert_eq!(cluster.status()["format"], 5);
        assert!(!names_risks(cluster));
        await_progress();
        check_facts(cluster);

        for (index, saying) in [(0, "can't read this cluster's format"), (1, "has format 5")] {
            await_log(&restart_as(cluster, index, &old.executable), saying);
            await_progress();
            restart_as(cluster, index, new);
            cluster.await_safe();
        }
    });

    cluster.run_again(KEDGE);
    check_facts(&cluster);

    let profile = std::fs::read_to_string(&cluster.manifest.admin).unwrap();
    assert!(
        !profile.contains("ADMIN KEY"),
        "it still has the registry's root"
    );
    cluster.admin(&["backup", "--out", "backup"]).ok();
    let verified = cluster.admin(&["backup", "verify", "backup", "--json"]);
    assert!(verified.json()["secrets"].as_u64() > Some(0));
}

#[test]
fn the_first_releases_clients_work_with_a_new_cluster() {
    use_a_new_cluster(&Old::first());
}

#[test]
fn the_second_releases_clients_work_with_a_new_cluster() {
    use_a_new_cluster(&Old::second());
}

#[test]
fn the_last_releases_clients_work_with_a_new_cluster() {
    use_a_new_cluster(&Old::last());
}

fn use_a_new_cluster(old: &Old) {
    let mut cluster = Cluster::start();
    assert_eq!(cluster.status()["format"], 5);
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
fn a_new_agent_on_the_first_releases_nodes_names_the_cause_and_is_not_healthy() {
    let cluster = Cluster::of_release(&Old::first().executable);
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let get = |path| Curl::through(&socket).request("GET", path, &[], b"");
    wait_until("the agent", || get("/v1/status").status == 200);
    let read = get("/v1/secret/data/db").json().to_string();
    assert!(read.contains("upgrade the key nodes first"), "{read}");
    assert_eq!(get("/v1/sys/health").status, 503);
}

/// Starts a new agent as the app `demo`, lets `change` make it `other`'s, and waits until its folder and caches follow.
fn move_an_agent(cluster: &Cluster, change: impl Fn(), caches: bool, patience: Duration) {
    for app in ["demo", "other"] {
        cluster.curl(app, 0).put("db/key", app).ok();
    }
    let (mut command, folder) = (cluster.kedge("demo"), cluster.path("db"));
    command.args(["agent", "--render", &format!("db/={}", folder.display())]);
    if caches {
        command.args(["--cache-keys", "9000", "--cache-secrets", "9000"]);
    }
    command.arg("--socket").arg(cluster.path("agent.sock"));
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&cluster.path("agent.sock"));
    let has = |value: &str| {
        fs::read_to_string(folder.join("key")).is_ok_and(|it| it == value)
            && agent.get("db/key").body == value.as_bytes()
    };
    wait_until("the first app's secret", || has("demo"));
    let former = agent.derive("key").ok();
    change();
    let end = Instant::now() + patience;
    while !has("other") || agent.derive("key").ok() == former {
        assert!(Instant::now() < end, "it keeps what was the former app's");
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn a_new_agent_follows_its_certificate_into_another_app_at_older_nodes() {
    let olds = [Old::second(), Old::last()];
    for (old, caches) in olds.iter().flat_map(|it| [(it, false), (it, true)]) {
        let cluster = Cluster::of_release(&old.executable);
        let pem = |app: &str| cluster.manifest.apps[app].profile.with_extension("pem");
        let patience = Duration::from_secs(120);
        let change = || fs::rename(pem("other"), pem("demo")).unwrap();
        move_an_agent(&cluster, change, caches, patience);
    }
}

/// A known issue: see journal/bugs/older-nodes-name-no-app.md.
#[test]
#[should_panic(expected = "it keeps what was the former app's")]
fn known_issue_before_0_3_0_nothing_names_the_app_of_your_own_cas_client() {
    let old = Old::second();
    let cluster = Cluster::of_release(&old.executable);
    let make = |options: &str| {
        let new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
        let mut shell = Command::new("sh");
        shell.current_dir(cluster.path(""));
        shell.args(["-c", &format!("{new} {options}")]).run().ok();
    };
    make("-subj /CN=ca -keyout ca.key -out ca.crt -addext keyUsage=keyCertSign");
    make(
        "-subj /CN=web -keyout web.pem -CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE \
        -addext subjectAltName=URI:spiffe://a/web -out crt && cat crt >>web.pem",
    );
    let ca = cluster.path("ca.crt").display().to_string();
    let map = |app: &str| {
        let mapping = format!("spiffe://a/web,app={app},write");
        (old.admin(&cluster, &["ca", "add", &ca, "--map", &mapping])).ok();
    };
    map("demo");
    let own = cluster.manifest.apps["demo"].profile.with_extension("pem");
    fs::rename(cluster.path("web.pem"), own).unwrap();
    wait_until("the mapping", || {
        cluster.curl("demo", 0).get("key").status == 404
    });
    move_an_agent(&cluster, || map("other"), true, Duration::from_secs(20));
}

#[test]
fn a_plain_secret_that_a_rollback_hid_at_older_nodes_stays_plain() {
    let cluster = Cluster::of_release(&Old::last().executable);
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    wait_until("the agent", || agent.derive("key").status == 200);
    agent.put("db/password", "old").ok();
    let rollback = ["rollback", "db/", "--to", "1h", "--yes"];
    assert_eq!(cluster.kedge("demo").args(rollback).run().code, Some(3));
    assert_eq!(agent.get("db/password").status, 404);
    let body = br#"{"data": {"value": "new"}}"#;
    (agent.request("POST", "/v1/secret/data/db/password", &[], body)).ok();
    assert_eq!(agent.get("db/password").ok(), "new");
}

#[test]
fn a_certificate_that_comes_and_goes_at_older_nodes_leaves_nothing_in_the_caches() {
    let cluster = Cluster::of_release(&Old::last().executable);
    let apps = ["demo", "other"].map(|app| {
        cluster.curl(app, 0).put("key", app).ok();
        cluster.manifest.apps[app].profile.with_extension("pem")
    });
    let pems = apps.each_ref().map(|it| fs::read(it).unwrap());
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--cache-secrets", "9000", "--socket"]);
    let _agent = Running::start(command.arg(&socket), &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    // A read of many is never cached.
    let read = || agent.request("POST", "/v1/read", &[], br#"{"names": ["key"]}"#);
    for _ in 0..3 {
        for (pem, (app, in_base64)) in pems
            .iter()
            .zip([("demo", "ZGVtbw=="), ("other", "b3RoZXI=")])
        {
            kedge_client::files::replace(&apps[0], pem, 0o600).unwrap();
            let is_right = |_| {
                wait_until("the move", || {
                    String::from_utf8_lossy(&read().body).contains(in_base64)
                });
                agent.get("key").body == app.as_bytes()
            };
            // The former connection may answer a few more.
            assert!((0..5).any(is_right), "it gives what is not {app}'s");
        }
    }
}

#[test]
fn a_watch_at_older_nodes_is_not_of_the_app_of_a_refused_certificate() {
    let old = Old::second();
    let cluster = Cluster::of_release(&old.executable);
    (old.admin(&cluster, &["app", "revoke", "other"])).ok();
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    wait_until("the agent", || agent.derive("key").status == 200);
    wait_until("the revocation", || {
        (0..3).all(|node| cluster.curl("other", node).get("key").status != 404)
    });
    let pem = |app: &str| cluster.manifest.apps[app].profile.with_extension("pem");
    fs::rename(pem("other"), pem("demo")).unwrap();
    let log = || fs::read_to_string(cluster.path("agent.log")).unwrap();
    wait_until("the new file", || log().contains("a new credential"));
    let head = wait_for("a watch", || {
        let mut curl = Command::new("curl");
        curl.args(["-si", "-m", "2", "http://agent/v1/watch", "--unix-socket"]);
        Some(curl.arg(&socket).run().text()).filter(|it| it.contains("kedge-app"))
    });
    assert!(head.contains("kedge-app: demo"), "{head}");
}

#[test]
fn a_rollback_at_older_nodes_hides_what_has_filled_the_quota() {
    let old = Old::last();
    let cluster = Cluster::of_release(&old.executable);
    let curl = cluster.curl("demo", 0);
    curl.put("db/bad", &"x".repeat(2000)).ok();
    (old.admin(&cluster, &["app", "quota", "demo", "--max-bytes", "1000"])).ok();
    wait_until("the quota", || curl.put("more", "x").status == 429);
    let rollback = ["rollback", "db/", "--to", "1h", "--yes"];
    cluster.kedge("demo").args(rollback).run();
    assert_eq!(curl.get("db/bad").status, 404);
}

#[test]
fn a_chain_that_the_last_release_took_past_a_change_of_holders_ends() {
    let old = Old::last();
    let cluster = Cluster::of_release(&old.executable);
    cluster.await_safe();
    let path = |name| cluster.path(name).display().to_string();
    let [key, full, second, third] = ["key", "full", "second", "third"].map(path);
    old.admin(&cluster, &["backup", "--out", &full]).ok();
    let holder = old.admin(&cluster, &["key", "new", &key, "--json"]).json();
    let holder = holder["key"].as_str().unwrap();
    (old.admin(&cluster, &["backup", "escrow", holder, "--threshold", "1"])).ok();
    (old.admin(&cluster, &["backup", "--out", &second, "--after", &full])).ok();
    let follows = |out: &str, after: &str| {
        let taken = cluster.admin(&["backup", "--json", "--out", out, "--after", after]);
        !taken.json()["after"].is_null()
    };
    assert!(!follows(&third, &second));
    let [fourth, fifth, sixth] = ["fourth", "fifth", "sixth"].map(path);
    assert!(follows(&fourth, &third) && follows(&fifth, &fourth));
    std::fs::remove_file(third).unwrap();
    assert!(!follows(&sixth, &fifth));
}

/// Every server runs this release, and the format is still the last one's.
fn rolled_but_not_raised() -> Cluster {
    let old = Old::last();
    let mut cluster = Cluster::of_release(&old.executable);
    allow_this_release(&old, &cluster);
    for index in 0..6 {
        restart_as(&mut cluster, index, Path::new(KEDGE));
        cluster.await_safe();
    }
    cluster
}

#[test]
#[should_panic(expected = "the watch went on past the share")]
fn known_issue_until_the_raise_a_watch_from_before_a_share_does_not_tell_of_it() {
    let cluster = rolled_but_not_raised();
    let before = cluster.curl("other", 0).put("db/old", "x").json()["version"].to_string();
    (cluster.admin(&["app", "share", "other", "db/", "--with", "demo"])).ok();
    cluster.curl("other", 0).put("db/new", "x").ok();
    let (mut command, log) = (cluster.kedge("demo"), cluster.path("watch.log"));
    command.args(["watch", "@other/db/", "--after", &before]);
    let mut watch = Running::start(&mut command, &log);
    let goes_on = || fs::read_to_string(&log).unwrap().contains("db/new");
    wait_until("its word", || goes_on() || watch.exit().is_some());
    assert!(!goes_on(), "the watch went on past the share");
}

#[test]
#[should_panic(expected = "it has no lifetime, after exit 0")]
fn known_issue_until_the_raise_a_rollback_misses_a_lifetime_that_was_taken_off() {
    let cluster = rolled_but_not_raised();
    let demo = |line: &str| cluster.kedge("demo").args(line.split(' ')).feed(b"x");
    let tick = || {
        demo("put clock").ok();
        let history = demo("history clock --json").json();
        history["versions"][0]["written"].as_u64().unwrap()
    };
    // Each node vouches for its memory from a few seconds after its start.
    let time = tick() + 6;
    demo("put db/token --ttl 90000").ok();
    let time = time.max(tick());
    wait_until("a later second", || tick() > time);
    demo("put db/token").ok();
    let code = demo(&format!("rollback db/ --to {time} --yes")).code;
    let ends = !demo("history db/token --json").json()["expires"].is_null();
    assert!(ends || code != Some(0), "it has no lifetime, after exit 0");
}

/// A known issue: see docs/recovery.md. Its replicas can't read an objection.
#[test]
#[should_panic(expected = "the old value is served")]
fn known_issue_a_registry_that_goes_back_to_the_last_release_hears_no_objection() {
    let (old, mut cluster) = (Old::last(), rolled_but_not_raised());
    let put = |cluster: &Cluster, value| {
        wait_until("a write", || {
            cluster.curl("demo", 0).put("name", value).status == 200
        })
    };
    let folders = |it: &Server| {
        let folder = it.data.parent().unwrap();
        (folder.to_owned(), folder.with_extension("old"))
    };
    put(&cluster, "old");
    let all = servers(&cluster);
    all.iter().for_each(|it| cluster.kill(it));
    for (folder, copy) in all.iter().map(folders) {
        Command::new("cp").arg("-a").args([folder, copy]).run().ok();
    }
    let start = |cluster: &mut Cluster, server: &Server, executable: &Path| {
        let mut server = server.clone();
        server.command[0] = executable.to_str().unwrap().into();
        cluster.restart(&server);
    };
    cluster.restart_authority_as(KEDGE.as_ref());
    (all.iter()).for_each(|it| start(&mut cluster, it, KEDGE.as_ref()));
    cluster.await_safe();
    wait_until("the raise", || {
        cluster.admin(&["format", "raise"]).code == Some(0)
    });
    put(&cluster, "new");

    servers(&cluster).iter().for_each(|it| cluster.kill(it));
    let (witness, others) = all.split_first().unwrap();
    for server in others {
        let (folder, copy) = folders(server);
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(copy, folder).unwrap();
        start(&mut cluster, server, &old.executable);
    }
    let read = |cluster: &Cluster| cluster.curl("demo", 1).get("name");
    wait_until("a read", || read(&cluster).status == 200);
    start(&mut cluster, witness, KEDGE.as_ref());
    await_log(witness, "the registry has been rolled back");
    thread::sleep(std::time::Duration::from_secs(3));
    let answer = wait_for("an answer", || {
        Some(read(&cluster)).filter(|it| it.status != 0)
    });
    assert!(
        answer.status != 200 || answer.ok() != "old",
        "the old value is served"
    );
}
