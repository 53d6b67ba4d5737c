//! What must outlast the loss of the registry's disks, and what waits for a master secret.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::common::{Cluster, Curl, Ran, Run, Running, archive, kedge, wait_for, wait_until};
use kedge_client::{Client, Code, Profile};
use kedge_server::{
    files::{ClientCaKey, Stored},
    genesis::{Memory, RegistryMemo},
    x509::{Ca, Certified},
};
use rustix::process::Signal;

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&Vec::from_iter(line.split(' ')))
}

fn lose_the_registrys_disks(cluster: &mut Cluster) {
    let replicas = cluster.manifest.registry.clone();
    for replica in &replicas {
        cluster.kill(replica);
        fs::remove_dir_all(&replica.data).unwrap();
    }
    replicas.iter().for_each(|replica| cluster.restart(replica));
}

fn recover(cluster: &Cluster) {
    wait_until("the advice", || {
        admin(cluster, "status").text().contains("--accept-empty")
    });
    admin(cluster, "recover --accept-empty").ok();
    let node = cluster.curl("demo", 0);
    wait_until("service", || node.get("kept").body == b"value");
}

fn await_memos(cluster: &Cluster, folders: &[&Path], is_current: fn(&RegistryMemo) -> bool) {
    let trust = Profile::load(&cluster.manifest.admin).unwrap().trust_root;
    let has_noted = |folder: &&Path| {
        let memory = Memory::of(folder, &trust).unwrap();
        memory.registry().is_some_and(|it| is_current(it))
    };
    wait_until("the folders to note it", || folders.iter().all(has_noted));
}

#[test]
fn revocations_that_said_done_outlast_the_registry_and_a_power_loss() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let thieves = ["a", "b", "c"];
    for it in thieves {
        let line = format!("app issue demo --instance {it} --out {it}.toml");
        admin(&cluster, &line).ok();
    }
    for it in thieves {
        let revoked = admin(&cluster, &format!("app revoke demo --instance {it} --json"));
        assert_eq!(revoked.json()["saved"], true);
    }
    let release = |cluster: &Cluster, verb| {
        admin(
            cluster,
            &format!("release {verb} {} --json", "ab".repeat(32)),
        )
        .json()
    };
    release(&cluster, "allow");
    release(&cluster, "deprecate");
    let nodes = cluster.manifest.nodes.clone();
    nodes.iter().for_each(|it| cluster.kill(it));

    let alone = admin(&cluster, "app revoke demo --instance d --issued-elsewhere").ok();
    assert!(alone.starts_with("In the registry only"), "{alone}");
    assert_eq!(release(&cluster, "allow")["saved"], false);

    lose_the_registrys_disks(&mut cluster);
    nodes.iter().for_each(|it| cluster.restart(it));
    recover(&cluster);
    for it in thieves {
        let mut get = kedge(cluster.path(&format!("{it}.toml")));
        get.args(["get", "kept"]).run().fails(7, "revoked");
    }
}

#[test]
fn a_new_admin_whose_profile_is_unused_recovers_an_empty_registry() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let replicas = cluster.manifest.registry.clone();
    let folders = Vec::from_iter(replicas.iter().map(|it| it.data.parent().unwrap()));
    let key = admin(&cluster, "admin new --out next.toml --json").json()["key"].take();
    let key = key.as_str().unwrap();
    admin(&cluster, &format!("admin set {key} --threshold 1")).ok();
    await_memos(&cluster, &folders, |it| !it.successions.is_empty());
    cluster.manifest.admin = cluster.path("next.toml");
    lose_the_registrys_disks(&mut cluster);
    recover(&cluster);
}

#[test]
fn replicas_that_were_all_replaced_form_a_group_from_empty_disks() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let folders = [0, 1, 2].map(|slot| cluster.path(&format!("new-{slot}")));
    let mut running = Vec::new();
    for (slot, old) in cluster.manifest.registry.clone().iter().enumerate() {
        cluster.stop(old, Signal::TERM);
        let line = format!(
            "registry replace {slot} --region {} --out new-{slot}",
            ["a", "b", "c"][slot]
        );
        admin(&cluster, &line).ok();
        running.push(Running::serve("registry", &folders[slot]));
        cluster.await_safe();
    }
    let paths = folders.each_ref().map(|it| it.as_path());
    await_memos(&cluster, &paths, |it| it.roots.former_replicas.len() == 3);
    drop(running);
    let _running = folders.map(|folder| {
        fs::remove_dir_all(folder.join("data")).unwrap();
        Running::serve("registry", &folder)
    });
    recover(&cluster);
}

#[test]
fn a_replacement_that_a_recovery_has_lost_is_named_until_it_is_repeated() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let (nodes, replicas) = (
        cluster.manifest.nodes.clone(),
        cluster.manifest.registry.clone(),
    );
    nodes.iter().for_each(|it| cluster.kill(it));
    cluster.stop(&replicas[0], Signal::TERM);
    let replace = |cluster: &Cluster, out| {
        let line = format!("registry replace 0 --region a --out {out} --json");
        admin(cluster, &line).json()["saved"].take()
    };
    assert_eq!(replace(&cluster, "lost"), false);
    let folder = cluster.path("lost");
    let running = Running::serve("registry", &folder);
    let mut folders = Vec::from_iter(replicas[1..].iter().map(|it| it.data.parent().unwrap()));
    folders.push(&folder);
    await_memos(&cluster, &folders, |it| {
        !it.roots.former_replicas.is_empty()
    });

    drop(running);
    replicas[1..].iter().for_each(|it| cluster.kill(it));
    folders
        .iter()
        .for_each(|it| fs::remove_dir_all(it.join("data")).unwrap());
    let running = Running::serve("registry", &folder);
    replicas[1..]
        .iter()
        .chain(&nodes)
        .for_each(|it| cluster.restart(it));
    recover(&cluster);
    wait_until("the finding", || {
        admin(&cluster, "status")
            .text()
            .contains("a recovery has lost")
    });

    drop(running);
    assert_eq!(replace(&cluster, "again"), true);
    let _running = Running::serve("registry", &cluster.path("again"));
    cluster.await_safe();
}

fn lay_out(home: &Path) {
    let mut init = Command::new(crate::common::KEDGE);
    init.arg("init").arg(home);
    init.args(["--authority", &crate::common::own_address()]);
    for region in ["a", "b", "c"] {
        init.args([
            "--registry",
            &format!("{region}={}", crate::common::own_address()),
        ]);
    }
    init.args(["--seed", &crate::common::own_address()])
        .run()
        .ok();
}

fn issue(home: &Path, out: &Path) -> Ran {
    let mut issue = kedge(home.join("admin.toml"));
    issue.args(["app", "issue", "pay", "--json", "--out"]);
    issue.arg(out).run()
}

#[test]
fn no_certificate_is_issued_before_there_is_a_master_secret() {
    let folder = tempfile::tempdir().unwrap();
    let (home, out) = (folder.path().join("prod"), folder.path().join("early.toml"));
    lay_out(&home);
    let _authority = Running::serve("authority", &home.join("authority-0"));
    let _replicas =
        [0, 1, 2].map(|slot| Running::serve("registry", &home.join(format!("registry-{slot}"))));
    wait_until("the registry", || {
        let mut list = kedge(home.join("admin.toml"));
        list.args(["app", "list"]).run().code == Some(0)
    });
    issue(&home, &out).fails(1, "master secret");
    assert!(!out.with_extension("pem").exists());
}

/// Runs a copy of `home`, in which nothing has ever run, until it serves the app `pay`.
fn begin(home: &Path, copy: &Path) -> Vec<Running> {
    Command::new("cp").arg("-a").args([home, copy]).run().ok();
    let mut servers = vec![Running::serve("authority", &copy.join("authority-0"))];
    for (role, number) in ["registry", "node"]
        .iter()
        .flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        servers.push(Running::serve(role, &copy.join(format!("{role}-{number}"))));
    }
    let admin = |arguments: &[&str]| kedge(copy.join("admin.toml")).args(arguments).run().ok();
    admin(&["status", "--wait", "2m"]);
    admin(&["app", "create", "pay"]);
    servers
}

/// A cluster that has never run, with two clients' profiles. Returns those, and the first node's URL.
fn with_early_clients(home: &Path) -> ([PathBuf; 2], String) {
    let addresses = [(); 3].map(|()| crate::common::own_address());
    lay_out(home);
    for (number, address) in addresses.iter().enumerate() {
        let mut issue = kedge(home.join("admin.toml"));
        issue.args([
            "platform",
            "issue",
            "--region",
            ["a", "b", "c"][number],
            "--address",
            address,
        ]);
        issue
            .arg("--out")
            .arg(home.join(format!("node-{number}")))
            .run()
            .ok();
    }
    let profiles = ["early", "foreign"].map(|it| home.with_file_name(it).join("client.toml"));
    profiles.iter().for_each(|it| drop(issue(home, it).ok()));
    // Like one from a user's own CA, or from an earlier release.
    let pem = profiles[1].with_extension("pem");
    let mut grant = Certified::from_pem(&fs::read_to_string(&pem).unwrap())
        .unwrap()
        .grant;
    grant.secret = None;
    let ca = Ca::for_clients(&ClientCaKey::read(&home.join("client-ca.key")).unwrap().0);
    let made = ca.issue_client(&grant).unwrap();
    fs::write(&pem, made.certificate + &made.key).unwrap();
    (profiles, format!("https://{}", addresses[0]))
}

#[test]
fn a_certificate_that_names_no_secret_gets_no_keys_of_a_second() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let (home, (profiles, url)) = (path("prod"), with_early_clients(&path("prod")));
    let derive = |profile: &Path| kedge(profile).args(["derive", "k"]).run();
    let plain = Curl::new(
        &home.join("ca.pem"),
        &profiles[0].with_extension("pem"),
        &url,
    );
    let derive_plainly = || settled(&plain).status;

    let first = begin(&home, &path("first"));
    for profile in &profiles {
        let has_pin = || fs::read_dir(profile.parent().unwrap()).unwrap().count() == 3;
        wait_until("a key", || derive(profile).code == Some(0) && has_pin());
    }
    assert_eq!((derive_plainly(), plain.get("absent").status), (403, 404));
    drop(first);

    let _second = begin(&home, &path("second"));
    for profile in &profiles {
        derive(profile).fails(7, "another master secret");
    }
    assert_eq!(derive_plainly(), 403);
    let renew = |profile: &Path| {
        let mut renew = kedge(path("second/admin.toml"));
        renew
            .args(["app", "issue", "pay", "--renew", "--out"])
            .arg(profile)
            .run()
    };
    renew(&profiles[0]).fails(1, "another master secret");
    // An admin who renews a copy elsewhere does not see the pin.
    let copy = path("client.toml");
    for kind in ["toml", "pem"] {
        fs::copy(profiles[0].with_extension(kind), copy.with_extension(kind)).unwrap();
    }
    renew(&copy).ok();
    fs::copy(
        copy.with_extension("pem"),
        profiles[0].with_extension("pem"),
    )
    .unwrap();
    assert_eq!(derive_plainly(), 200);
    derive(&profiles[0]).fails(7, "another master secret");
}

#[test]
fn a_client_that_starts_before_its_cluster_is_never_forbidden_a_key() {
    let folder = tempfile::tempdir().unwrap();
    let (home, copy) = (folder.path().join("prod"), folder.path().join("first"));
    let ([early, _], _) = with_early_clients(&home);
    let mut issue = kedge(home.join("admin.toml"));
    issue
        .args(["app", "issue", "pay", "--renew", "--renewable", "--out"])
        .arg(&early)
        .run()
        .ok();
    let profile = Profile::load(&early).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let derive = |client: &Client| runtime.block_on(client.derive("k", "", 32)).map(drop);
    assert_eq!(derive(&client).unwrap_err().code, Code::Unavailable);
    let _servers = begin(&home, &copy);
    wait_until("a key", || {
        let derived = derive(&client);
        assert!(
            !(derived.as_ref()).is_err_and(|it| it.message.contains("names no")),
            "{derived:?}"
        );
        derived.is_ok()
    });

    // Nor with a renewed certificate that it has only in memory.
    kedge(copy.join("admin.toml"))
        .args(["ca", "renewals", "on"])
        .run()
        .ok();
    let mut config = profile.config().unwrap();
    config.credential = runtime
        .block_on(profile.notary().unwrap().renew(&config.credential))
        .unwrap();
    derive(&runtime.block_on(async { Client::new(config) })).unwrap();
}

fn settled(client: &Curl) -> crate::common::Answer {
    wait_for("an answer", || {
        Some(client.derive("k")).filter(|it| [200, 403].contains(&it.status))
    })
}

/// It keeps nothing, and the servers are as at their first start.
#[test]
#[should_panic(expected = "it gets another key")]
fn known_issue_a_plain_client_of_your_own_ca_gets_keys_of_a_second_secret() {
    let folder = tempfile::tempdir().unwrap();
    let home = folder.path().join("prod");
    let ([_, foreign], url) = with_early_clients(&home);
    let plain = Curl::new(&home.join("ca.pem"), &foreign.with_extension("pem"), &url);
    let [first, second] = ["first", "second"].map(|copy| {
        let _servers = begin(&home, &folder.path().join(copy));
        settled(&plain).json()["key"].take()
    });
    assert!(second.is_null() || first == second, "it gets another key");
}

#[test]
fn in_a_migrated_cluster_a_replaced_replica_joins_a_recovery_from_empty_disks() {
    let mut cluster = archive::open(&archive::archives().join("0.2.0.tar.gz"));
    cluster.curl("demo", 0).put("kept", "value").ok();
    let (old, new) = (cluster.manifest.registry.remove(1), cluster.path("new"));
    cluster.stop(&old, Signal::TERM);
    admin(&cluster, "registry replace 1 --region b --out new").ok();
    let running = Running::serve("registry", &new);
    cluster.await_safe();
    drop(running);
    fs::remove_dir_all(new.join("data")).unwrap();
    lose_the_registrys_disks(&mut cluster);
    let _running = Running::serve("registry", &new);
    recover(&cluster);
}
