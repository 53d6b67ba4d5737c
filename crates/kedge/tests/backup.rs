//! Backups of running clusters, and restores on new machines and in place.

use std::{fs, path::Path, process::Command};

use crate::common::{
    Cluster, Curl, KEDGE, Load, Ran, Run, Running, kedge, own_ip, wait_for, wait_until,
};
use rustix::process::Signal;

/// `kedge` in `folder`, with this profile if any.
fn run(folder: &Path, profile: Option<&str>, line: &str) -> Ran {
    let mut command = profile.map_or(Command::new(KEDGE), kedge);
    let command = command.current_dir(folder).env_remove("KEDGE_PROFILE");
    command.args(line.split(' ')).run()
}

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&Vec::from_iter(line.split(' ')))
}

fn put(cluster: &Cluster, app: &str, line: &str, value: &str) {
    let mut command = cluster.kedge(app);
    command
        .arg("put")
        .args(line.split(' '))
        .feed(value.as_bytes())
        .ok();
}

fn get(cluster: &Cluster, app: &str, name: &str) -> Option<String> {
    let got = cluster.kedge(app).args(["get", name]).run();
    (got.code != Some(3)).then(|| got.ok())
}

fn field(ran: Ran, name: &str) -> String {
    ran.ok();
    ran.json()[name].as_str().unwrap().into()
}

#[test]
fn every_machine_is_lost_and_two_of_three_holders_bring_the_cluster_back() {
    let (mut old, safe) = (Cluster::start(), tempfile::tempdir().unwrap());
    let safe = safe.path();
    let alone = |line: &str| run(safe, None, line);
    let holders =
        ["a", "b", "c"].map(|it| field(alone(&format!("key new {it}.key --json")), "key"));
    admin(
        &old,
        &format!("backup escrow {} --threshold 2", holders.join(" ")),
    )
    .ok();
    let job = field(admin(&old, "delegate new --out job.toml --json"), "key");
    let as_job = |line: &str| run(&old.path(""), Some("job.toml"), line);
    as_job("backup --out full").fails(1, "not one of the cluster's admins");
    admin(&old, &format!("delegate add {job} --backup")).ok();
    for line in ["status", "admin log", "app create more", "audit verify ."] {
        assert_ne!(as_job(line).code, Some(0), "{line}");
    }

    for (name, value) in [("kept", "1"), ("changed", "2"), ("deleted", "3")] {
        put(&old, "demo", name, value);
    }
    put(&old, "other", "kept", "of another app");
    admin(&old, "app issue demo --instance gone --out gone.toml").ok();
    admin(&old, "app lease-decrypts demo card/ root").ok();
    admin(&old, "app lease-derives other off").ok();
    let key = old.kedge("demo").args(["derive", "db/main"]).run().ok();
    assert!(admin(&old, "status").text().contains("there is no backup"));
    let load = Load::start(&old.manifest.apps["other"].profile);
    load.await_progress();
    as_job("backup --out full").ok();
    assert_eq!(load.finish(), Vec::<String>::new());
    assert!(!admin(&old, "status").text().contains("backup"));

    put(&old, "demo", "changed", "new");
    old.kedge("demo").args(["delete", "deleted"]).run().ok();
    admin(&old, "app revoke demo --instance gone").ok();
    admin(&old, "app lease-decrypts demo card/").ok();
    let more = as_job("backup --out more --after full --json").json();
    assert!(more["after"].is_string(), "{more}");
    let lost = old.curl("demo", 0).put("lost", "after the backup").json()["version"].as_u64();
    as_job("backup --out last --after more").ok();
    run(&old.path(""), None, "backup verify full last").fails(1, "backup last: it is an increment");
    let base = fs::read(old.path("last")).unwrap();
    fs::write(old.path("last"), &base[..base.len() - 1]).unwrap();
    as_job("backup --out third --after last").fails(1, "backup last: it is cut short");
    admin(&old, &format!("delegate remove {job}")).ok();
    as_job("backup --out third").fails(1, "not one of the cluster's admins");

    for name in [
        "full",
        "more",
        "gone.toml",
        "gone.pem",
        "dev/apps/demo.toml",
        "dev/apps/demo.pem",
    ] {
        fs::copy(
            old.path(name),
            safe.join(Path::new(name).file_name().unwrap()),
        )
        .unwrap();
    }
    old.dev.stop(Signal::TERM);
    drop(old);

    assert!(
        alone("backup verify full more")
            .ok()
            .contains("by its checksums")
    );
    for it in ["a", "c"] {
        alone(&format!(
            "backup share full more --key {it}.key --out {it}.share"
        ))
        .ok();
    }
    let ip = own_ip();
    let shape = format!(
        "--out new --old-is-dead --authority {ip}:7400 --registry a={ip}:7410 --registry b={ip}:7420 \
         --registry c={ip}:7430 --node a={ip}:7440 --node b={ip}:7450"
    );
    let restore = |files: &str| alone(&format!("restore {files} {shape}"));
    restore("full more --share a.share --share a.share")
        .fails(1, "takes 2 of its escrow holders' shares, and has 1");
    let shares = "--share a.share --share c.share";
    let whole = fs::read(safe.join("full")).unwrap();
    fs::write(safe.join("cut"), &whole[..whole.len() - 30]).unwrap();
    restore(&format!("cut more {shares}")).fails(1, "backup cut: it is cut short");
    alone("backup verify cut").fails(1, "backup cut: it is cut short");
    restore(&format!("more {shares}")).fails(1, "backup more: it is an increment");
    assert!(!safe.join("new").exists());
    restore(&format!("full more {shares}")).ok();

    let new_admin = |line: &str| run(safe, Some("new/admin.toml"), line);
    new_admin(&format!(
        "platform issue --region c --address {ip}:7460 --out new/node-2"
    ))
    .ok();
    let servers = [
        "authority-0",
        "registry-0",
        "registry-1",
        "registry-2",
        "node-0",
        "node-1",
        "node-2",
    ];
    let serve = |name: &str| {
        Running::serve(
            name.split('-').next().unwrap(),
            &safe.join("new").join(name),
        )
    };
    let mut servers = servers.map(serve);
    wait_until("a node to join the restored ones", || {
        let status = new_admin("status --json");
        status.code == Some(0) && status.json()["margin"]["members_storing"] == 3
    });
    let leased = new_admin("app role demo --json").json()["leased_decrypts"].take();
    assert_eq!(leased, serde_json::json!(["card/"]));
    assert!((new_admin("app list").ok()).contains("App other has its leases turned off"));
    new_admin("repoint demo.toml gone.toml").ok();
    // The joiner must have it all too.
    servers[4].stop(Signal::KILL);
    let demo = |line: &str| run(safe, Some("demo.toml"), line);
    let put = || {
        kedge(safe.join("demo.toml"))
            .args(["put", "later", "--json"])
            .feed(b"x")
    };
    let written = wait_for("a write", || Some(put()).filter(|it| it.code == Some(0)));
    assert!(written.json()["version"].as_u64() > lost.map(|it| it + (2 << 40)));
    assert_eq!(demo("derive db/main").ok(), key);
    assert_eq!(demo("list").ok(), "changed\nkept\nlater\n");
    assert_eq!(demo("get changed").ok(), "new");
    assert_eq!(demo("get changed --version previous").ok(), "2");
    run(safe, Some("gone.toml"), "get kept").fails(7, "revoked");
}

#[test]
fn a_development_clusters_admin_undoes_a_bad_deploy_and_clones_the_cluster() {
    let cluster = Cluster::start();
    for name in ["db/changed", "db/deleted", "db/same", "web/changed"] {
        put(&cluster, "demo", name, "good");
    }
    put(&cluster, "other", "db/changed", "the other's");
    let keys = |line: &str| run(&cluster.path(""), Some("dev/apps/demo.toml"), line).ok();
    keys("keys create db/key");
    keys("keys create db/rsa --kind rsa2048");
    fs::write(cluster.path("key.hex"), "07".repeat(32)).unwrap();
    let import = "keys import db/imported --aes key.hex --encoding hex";
    keys(import);
    admin(&cluster, "backup --out file").ok();
    admin(&cluster, "backup --out file").fails(1, "exists");
    assert!(
        admin(&cluster, "backup verify file")
            .ok()
            .contains("read 5 secrets")
    );
    for name in ["db/changed", "db/new", "web/changed"] {
        put(&cluster, "demo", name, "bad");
    }
    cluster
        .kedge("demo")
        .args(["delete", "db/deleted"])
        .run()
        .ok();

    let restore = |flags: &str| {
        admin(
            &cluster,
            &format!("restore file --app demo --prefix db/{flags}"),
        )
        .ok()
    };
    let counts = "1 created, 1 replaced, 1 unchanged, 0 deleted";
    assert!(restore(" --dry-run").contains(counts));
    assert_eq!(get(&cluster, "demo", "db/changed").unwrap(), "bad");
    assert!(restore("").contains(counts));
    assert_eq!(get(&cluster, "demo", "db/new").unwrap(), "bad");
    assert!(restore(" --prune").contains("0 replaced, 3 unchanged, 1 deleted"));
    let values =
        ["db/changed", "db/deleted", "db/new", "web/changed"].map(|it| get(&cluster, "demo", it));
    assert_eq!(
        values.each_ref().map(Option::as_deref),
        [Some("good"), Some("good"), None, Some("bad")]
    );
    admin(&cluster, "restore file --app missing").fails(1, "no app missing");
    admin(&cluster, "backup share file --out share").ok();
    let mut as_other = cluster.kedge("other");
    as_other
        .current_dir(cluster.path(""))
        .args("restore file --share share --app demo".split(' '));
    as_other.run().fails(1, "does not name app demo");

    admin(&cluster, "restore file --dev clone").ok();
    let mut dev = Command::new(KEDGE);
    dev.args(["dev", "--dir"]).arg(cluster.path("clone"));
    let mut dev = Running::start(&mut dev, &cluster.path("clone.log"));
    wait_until("the clone to serve", || {
        cluster.path("clone/cluster.json").exists()
    });
    let clone = |line| run(&cluster.path(""), Some("clone/apps/demo.toml"), line).ok();
    assert_eq!(clone("get web/changed"), "good");
    let ip = own_ip();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let again = format!("restore file --out again --old-is-dead --share share {shape}");
    run(&cluster.path(""), Some("clone/cluster/admin.toml"), &again).fails(1, "still serves");
    for line in [
        "keys hmac db/key",
        "keys hmac db/imported",
        "keys sign db/rsa",
        import,
    ] {
        assert_eq!(clone(line), keys(line));
    }
    assert_eq!(
        clone("derive a"),
        cluster.kedge("demo").args(["derive", "a"]).run().ok()
    );
    dev.stop(Signal::TERM);
}

#[test]
fn a_script_cannot_declare_a_cluster_dead_until_it_is_stopped() {
    let (old, ip) = (Cluster::start(), own_ip());
    admin(&old, "backup --out b").ok();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let restore = || admin(&old, &format!("restore b --out new --old-is-dead {shape}"));
    restore().fails(1, "the old cluster still serves");
    assert!(!old.path("new").exists());
    old.admin(&["release", "revoke", crate::common::KEDGE]).ok();
    restore().ok();
    let written = old.kedge("demo").args(["put", "late"]).feed(b"lost");
    assert_ne!(written.code, Some(0));
}

#[test]
fn a_script_must_declare_a_drill_and_no_client_moves_to_it_by_mistake() {
    let (old, ip) = (Cluster::start(), own_ip());
    put(&old, "demo", "name", "value");
    admin(&old, "backup --out b").ok();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let restore = format!("restore b --out new --min-nodes 1 {shape}");
    for undeclared in [&restore, &format!("{restore} --yes")] {
        admin(&old, undeclared).fails(1, "Add --drill");
    }
    assert!(!old.path("new").exists());
    admin(&old, &format!("{restore} --drill")).ok();
    let _servers = ["authority", "registry", "node"]
        .map(|role| Running::serve(role, &old.path(&format!("new/{role}-0"))));
    let by = |profile, line: &str| run(&old.path(""), Some(profile), line);
    let drill = |line: &str| by("new/admin.toml", line);
    drill("app issue demo --out checker.toml").ok();
    wait_until("the drill to serve", || {
        by("checker.toml", "get name").text() == "value"
    });
    assert!(drill("status").text().contains("restored as a drill"));
    drill("backup --out rehearsed").ok();
    drill("backup share rehearsed --out share").ok();
    let put_back = "restore rehearsed --share share --app demo --prune";
    admin(&old, put_back).fails(1, "of a drill");
    drill(put_back).ok();

    let profile = || fs::read(old.path("dev/apps/demo.toml")).unwrap();
    let before = profile();
    drill("repoint checker.toml dev/apps/demo.toml").fails(1, "is a drill");
    assert!(profile() == before);
    let (pem, url) = (&old.manifest.apps["demo"].pem, format!("https://{ip}:7443"));
    let moved_by_hand = Curl::new(&old.path("new/ca.pem"), pem, &url);
    assert!([0, 403].contains(&moved_by_hand.put("name", "lost").status));
    assert_eq!(by("checker.toml", "get name").ok(), "value");
    put(&old, "demo", "name", "goes on");

    // Both refusals can be lifted on purpose.
    let ca = admin(&old, "ca list --json").json()["cas"][0]["id"].take();
    drill(&format!("ca restore {}", ca.as_str().unwrap())).ok();
    drill("repoint --to-drill dev/apps/demo.toml").ok();
    assert_eq!(get(&old, "demo", "name").unwrap(), "value");
    assert_eq!(moved_by_hand.get("name").ok(), "value");
}

#[test]
fn nothing_is_written_to_a_file_named_like_standard_output() {
    let cluster = Cluster::start();
    for line in [
        "backup --out -",
        "backup share b --out -",
        "app issue demo --out -",
        "delegate new --out -",
        "audit export --cursor -",
    ] {
        admin(&cluster, line).fails(2, "standard output");
    }
    assert!(!cluster.path("-").exists());
    assert!(
        admin(&cluster, "status")
            .text()
            .contains("there is no backup")
    );
}

#[test]
fn a_second_restore_begins_above_the_first_ones_recoveries() {
    let (old, ip) = (Cluster::start(), own_ip());
    admin(&old, "backup --out b").ok();
    admin(&old, "backup share b --out share").ok();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let [first, second] = ["first", "second"].map(|out| {
        let restore = format!("restore b --share share --out {out} --old-is-dead {shape} --json");
        let version = run(&old.path(""), None, &restore).json()["first_version"].as_u64();
        version.unwrap() >> kedge_core::log::ERA_SHIFT
    });
    assert!(second >= first + 512);

    // As after 65 restores.
    let mut files = std::fs::read_dir(old.path(""))
        .unwrap()
        .map(|it| it.unwrap().path());
    let note = files
        .find(|it| it.to_str().unwrap().contains("/restored-"))
        .unwrap();
    std::fs::write(&note, "8191").unwrap();
    let restore = |more| {
        run(
            &old.path(""),
            None,
            &format!("restore b --share share {more} {shape}"),
        )
    };
    restore("--out last --old-is-dead").fails(1, "restored-");
    restore("--out drill --drill").ok();
    std::fs::remove_file(note).unwrap();
    restore("--out last --old-is-dead").ok();
}

/// The era in which a restore begins, from a copy of the backup `b` that has no file beside it.
fn era_from_a_copy(old: &Cluster, profile: &str, out: &str, ip: &str) -> u64 {
    let copy = tempfile::tempdir().unwrap();
    let file = copy.path().join("b");
    fs::copy(old.path("b"), &file).unwrap();
    let line = format!(
        "restore {} --share share --out {out} --old-is-dead --json \
         --authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443",
        file.display()
    );
    let version = run(&old.path(""), Some(profile), &line).json()["first_version"].as_u64();
    version.unwrap() >> kedge_core::log::ERA_SHIFT
}

#[test]
fn a_restore_from_a_bare_copy_begins_above_all_that_its_profile_knows_of() {
    let (mut old, ip) = (Cluster::start(), own_ip().to_string());
    admin(&old, "backup --out b").ok();
    admin(&old, "backup share b --out share").ok();
    old.dev.stop(Signal::TERM);
    let restore = |profile, out| era_from_a_copy(&old, profile, out, &ip);
    let first = restore("dev/cluster/admin.toml", "first");
    assert!(restore("dev/cluster/admin.toml", "again") >= first + 512);
    assert!(restore("first/admin.toml", "by-its-folder") >= first + 512);

    // Another admin has only her profile, until a command notes the era beside it.
    let folder = old.path("first");
    let servers = ["authority", "registry"]
        .map(|role| Running::serve(role, &folder.join(format!("{role}-0"))));
    for name in ["asks", "remembers"] {
        fs::create_dir(old.path(name)).unwrap();
        fs::copy(folder.join("admin.toml"), old.path(name).join("admin.toml")).unwrap();
    }
    wait_until("the registry", || {
        run(&old.path("remembers"), Some("admin.toml"), "app list").code == Some(0)
    });
    assert!(restore("asks/admin.toml", "by-its-registry") >= first + 512);
    drop(servers);
    assert!(restore("remembers/admin.toml", "by-its-logbook") >= first + 512);
}

/// A limit: see docs/trust-model.md. Without a profile of the old cluster, `restore` can't reach it.
#[test]
#[should_panic(expected = "the old cluster takes a write")]
fn known_issue_an_old_cluster_that_is_out_of_reach_outlives_being_declared_dead() {
    let (old, ip) = (Cluster::start(), own_ip());
    admin(&old, "backup --out b").ok();
    admin(&old, "backup share b --out share").ok();
    let shape = format!("--authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443");
    let restore = format!("restore b --share share --out new --old-is-dead {shape}");
    run(&old.path(""), None, &restore).ok();
    let written = old.kedge("demo").args(["put", "late"]).feed(b"lost");
    assert!(written.code != Some(0), "the old cluster takes a write");
}
