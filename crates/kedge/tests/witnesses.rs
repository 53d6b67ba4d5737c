//! Witnesses on real processes.

use std::fs;

use kedge_core::{trust::TrustRoot, wire};
use kedge_net::{Badge, BootKey, Connection, Endpoint};
use kedge_server::files::Stored;
use serde_json::{Value, json};

use crate::common::{
    Cluster, Load, Run, Server,
    snapshots::{copy, put_back, while_stopped},
    wait_for, wait_until,
};

fn start() -> Cluster {
    Cluster::with(&["--nodes", "3", "--witnesses", "3"])
}

#[track_caller]
fn put(cluster: &Cluster, value: &str) -> u64 {
    wait_for("a write", || {
        let answer = cluster.curl("demo", 0).put("name", value);
        (answer.status == 200).then(|| answer.json()["version"].as_u64().unwrap())
    })
}

/// The first answer, which must be right.
#[track_caller]
fn get(cluster: &Cluster) -> String {
    let answer = || Some(cluster.curl("demo", 0).get("name"));
    wait_for("an answer", || {
        answer().filter(|it| ![0, 503].contains(&it.status))
    })
    .ok()
}

fn await_advice(cluster: &Cluster, advice: &str) {
    wait_until(advice, || {
        cluster.admin(&["status"]).text().contains(advice)
    });
}

fn name(witness: &Server) -> String {
    let id = fs::read_to_string(witness.data.join("id")).unwrap();
    format!("{}@{}", id.trim(), witness.address)
}

#[test]
fn a_rollback_of_every_disk_is_noticed_and_its_loss_is_shown() {
    let mut cluster = start();
    assert_eq!(cluster.status()["guarantee"], "witnesses");
    put(&cluster, "old");
    while_stopped(&mut cluster, copy);
    let load = Load::start(&cluster.manifest.apps["other"].profile);
    load.await_progress();
    load.finish();
    let version = put(&cluster, "new");
    cluster.admin(&["app", "revoke", "other"]).ok();

    for witness in cluster.manifest.witnesses.clone() {
        cluster.kill(&witness);
        cluster.restart(&witness);
    }
    while_stopped(&mut cluster, put_back);
    await_advice(&cluster, "the registry has gone back");
    for node in 0..3 {
        assert_ne!(cluster.curl("demo", node).get("name").status, 200);
        assert_ne!(cluster.curl("other", node).derive("db/main").status, 200);
    }
    let stopped = cluster.admin(&["recover", "--accept-loss"]);
    stopped.fails(
        1,
        &format!("the last write had version {version}, and orders up to"),
    );
    let loss = stopped.stderr.split_once("--lose ").unwrap().1;
    let loss = loss.split('`').next().unwrap();
    cluster
        .admin(&["recover", "--accept-loss", "--lose", loss])
        .ok();
    assert_eq!(get(&cluster), "old");
    assert!(put(&cluster, "newer") > version);
}

#[test]
fn a_power_cut_needs_no_admin_beside_a_dead_member_and_a_dead_witness() {
    let mut cluster = start();
    put(&cluster, "value");
    let manifest = cluster.manifest.clone();
    let all = [manifest.witnesses, manifest.registry, manifest.nodes].concat();
    all.iter().for_each(|it| cluster.kill(it));
    all[1..8].iter().for_each(|it| cluster.restart(it));
    assert_eq!(get(&cluster), "value");
    put(&cluster, "later");
    await_advice(
        &cluster,
        "and without one more, writes and restarts would wait",
    );
}

#[test]
fn a_witness_that_lost_its_disk_counts_only_once_the_admins_name_it_again() {
    let mut cluster = start();
    put(&cluster, "value");
    let [emptied, off, third] =
        <[Server; 3]>::try_from(cluster.manifest.witnesses.clone()).unwrap();
    cluster.kill(&emptied);
    fs::remove_dir_all(&emptied.data).unwrap();
    cluster.restart(&emptied);
    cluster.kill(&off);
    await_advice(&cluster, "only reads and derives go on");
    assert_eq!(get(&cluster), "value");
    cluster.curl("demo", 0).derive("db/main").ok();
    assert_ne!(cluster.curl("demo", 0).put("other", "value").status, 200);

    cluster.restart(&off);
    let names = [&emptied, &off, &third].map(name);
    cluster
        .admin(&["witness", "set", &names[0], &names[1], &names[2]])
        .ok();
    cluster.kill(&third);
    put(&cluster, "later");

    cluster.kill(&cluster.manifest.witnesses[1].clone());
    cluster.admin(&["witness", "remove", "--accept-loss"]).ok();
    assert_eq!(cluster.status()["guarantee"], "roll_call");
    put(&cluster, "last");
}

#[test]
fn witnesses_outlast_new_admins_and_are_removed_in_a_running_cluster() {
    let mut cluster = start();
    let key = cluster.admin(&["key", "new", "heir.key"]).ok();
    let own = cluster.admin(&["admin", "list", "--json"]).json();
    let own = own["keys"][0].as_str().unwrap();
    cluster
        .admin(&["admin", "set", own, key.trim(), "--threshold", "1"])
        .ok();
    put(&cluster, "value");
    while_stopped(&mut cluster, |_, _| {});
    assert_eq!(get(&cluster), "value");

    cluster.admin(&["witness", "remove"]).ok();
    for witness in cluster.manifest.witnesses.clone() {
        cluster.kill(&witness);
    }
    put(&cluster, "later");
    cluster.await_safe();
}

#[test]
fn a_repeat_that_finds_nothing_to_do_still_waits_for_the_witnesses() {
    let mut cluster = start();
    put(&cluster, "old");
    let folder = tempfile::tempdir().unwrap();
    let file = |name: &str, text: &str| {
        fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name).display().to_string()
    };
    let policy = file("policy.toml", &cluster.admin(&["policy", "export"]).ok());
    let secrets = file("secrets.env", "name=new\n");
    let share = ["app", "share", "demo", "--with", "other", "name"];
    cluster.admin(&share).ok();
    let off = cluster.manifest.witnesses[..2].to_vec();
    off.iter().for_each(|it| cluster.kill(it));

    let apply = |it: &Cluster| it.admin(&["policy", "apply", &policy, "--yes"]);
    let import = |it: &Cluster| {
        it.kedge("demo")
            .args(["import", &secrets, "--overwrite"])
            .run()
    };
    assert_ne!(cluster.curl("demo", 0).put("name", "new").status, 200);
    std::thread::scope(|scope| {
        scope.spawn(|| import(&cluster).fails(6, "witnesses"));
        apply(&cluster).fails(6, "the witnesses have not confirmed");
        apply(&cluster).fails(6, "the witnesses have not confirmed");
    });
    off.iter().for_each(|it| cluster.restart(it));
    assert!(apply(&cluster).ok().contains("Nothing to change"));
    assert!(import(&cluster).ok().contains("1 unchanged"));
}

#[test]
fn a_client_that_may_not_write_cannot_vouch_for_an_import_to_the_witnesses() {
    for (cluster, has_witnesses) in [(start(), true), (Cluster::start(), false)] {
        put(&cluster, "old");
        fs::write(cluster.path("secrets.env"), "name=old\n").unwrap();
        (cluster.admin(&["app", "role", "demo", "job", "--read", "name"])).ok();
        (cluster.admin(&["app", "issue", "demo", "--role", "job", "--out", "job.toml"])).ok();
        let import = |flags: &[&str]| {
            let mut import = crate::common::kedge(cluster.path("job.toml"));
            (import
                .arg("import")
                .arg(cluster.path("secrets.env"))
                .args(flags))
            .run()
        };
        assert!(import(&["--dry-run"]).ok().contains("1 unchanged"));
        match has_witnesses {
            true => import(&[]).fails(7, "add --dry-run"),
            false => assert!(import(&[]).ok().contains("1 unchanged")),
        }
    }
}

#[test]
fn a_keys_version_is_used_only_once_it_is_witnessed() {
    let mut cluster = start();
    let post = |it: &Cluster, node, path: &str, body: Value| {
        let (curl, body) = (it.curl("demo", node), body.to_string());
        curl.request("POST", &format!("/v1/{path}"), &[], body.as_bytes())
    };
    let change = |it: &Cluster, key: &str, body| post(it, 0, &format!("keys/{key}"), body);
    let make = |it: &Cluster, node, op: &str, key: &str| {
        post(
            it,
            node,
            "use",
            json!({"op": op, "key": key, "data": "YQ=="}),
        )
    };
    let (create, rotate) = (json!({"action": "create"}), json!({"action": "rotate"}));
    put(&cluster, "value");
    change(&cluster, "still", create.clone()).ok();
    change(&cluster, "sealer", create.clone()).ok();
    change(
        &cluster,
        "signer",
        json!({"action": "create", "kind": "p256"}),
    )
    .ok();
    for node in 0..3 {
        let version = change(&cluster, "still", rotate.clone()).json()["version"].take();
        assert_eq!(
            make(&cluster, node, "encrypt", "still").json()["version"],
            version
        );
    }
    let sealed = make(&cluster, 1, "encrypt", "sealer").json()["data"].take();

    let off = cluster.manifest.witnesses[..2].to_vec();
    off.iter().for_each(|it| cluster.kill(it));
    std::thread::scope(|scope| {
        for (key, body) in [("fresh", &create), ("sealer", &rotate), ("signer", &rotate)] {
            let cluster = &cluster;
            scope.spawn(move || assert_eq!(change(cluster, key, body.clone()).status, 504));
        }
    });
    // Neither has heard a witness's word on these keys.
    for server in [&cluster.manifest.registry[2], &cluster.manifest.nodes[2]].map(Server::clone) {
        cluster.kill(&server);
        cluster.restart(&server);
    }
    let changed = [
        ("encrypt", "fresh", 1),
        ("encrypt", "sealer", 2),
        ("sign", "signer", 2),
    ];
    for node in 0..3 {
        wait_until("an unchanged key's use", || {
            make(&cluster, node, "encrypt", "still").status == 200
        });
        for (op, key, _) in changed {
            assert_eq!(make(&cluster, node, op, key).status, 503, "{key} at {node}");
        }
        let public = cluster
            .curl("demo", node)
            .request("GET", "/v1/jwks/signer", &[], b"");
        assert_eq!(public.status, 503);
        let opening = json!({"op": "decrypt", "key": "sealer", "data": sealed});
        assert_eq!(post(&cluster, node, "use", opening).json()["data"], "YQ==");
    }

    off.iter().for_each(|it| cluster.restart(it));
    for node in 0..3 {
        for (op, key, version) in changed {
            let made = || Some(make(&cluster, node, op, key)).filter(|it| it.status != 503);
            assert_eq!(wait_for("a use", made).json()["version"], version);
        }
    }
}

#[test]
fn a_witness_gets_only_an_address_at_which_it_has_answered() {
    let mut cluster = start();
    let witnesses = cluster.manifest.witnesses.clone();
    let set_first = |cluster: &Cluster, first: &str| {
        let others = [&witnesses[1], &witnesses[2]].map(name);
        cluster.admin(&["witness", "set", first, &others[0], &others[1]])
    };
    let astray = name(&witnesses[0]).replace(&witnesses[0].address, &witnesses[1].address);
    set_first(&cluster, &astray).fails(1, "still answers there");

    let renamed = name(&witnesses[0]).replace("127.0.0.1", "localhost");
    cluster.kill(&witnesses[0]);
    await_advice(&cluster, "without one more");
    set_first(&cluster, &astray).fails(6, "no witness with that id answers");
    let mut set = crate::common::kedge(&cluster.manifest.admin);
    set.args(["witness", "set", &renamed]);
    set.args([&witnesses[1], &witnesses[2]].map(name));
    let set = std::thread::spawn(move || set.run());
    std::thread::sleep(std::time::Duration::from_secs(5));
    cluster.restart(&witnesses[0]);
    set.join().unwrap().ok();
    await_advice(&cluster, "localhost");
}

#[test]
fn a_link_from_an_earlier_try_proves_no_address_and_spoils_none() {
    let cluster = start();
    let witnesses = &cluster.manifest.witnesses;
    let [first, second, third] = [0, 1, 2].map(|it| name(&witnesses[it]));
    cluster.admin(&["witness", "remove"]).ok();
    let astray = first.replace(&witnesses[0].address, &witnesses[1].address);
    let set = |first: &str| cluster.admin(&["witness", "set", first, &second, &third]);
    set(&astray).fails(6, "no witness with that id answers");
    set(&first).ok();
}

#[test]
fn a_loss_from_before_a_restart_begins_after_the_last_write_that_is_kept() {
    let mut cluster = start();
    let kept = put(&cluster, "kept");
    while_stopped(&mut cluster, copy);
    put(&cluster, "lost");
    while_stopped(&mut cluster, put_back);
    await_advice(&cluster, "the registry has gone back");
    let shown = cluster.admin(&["recover", "--accept-loss"]).stderr;
    assert!(shown.contains(&format!("after version {kept};")), "{shown}");
}

#[tokio::test]
async fn a_witness_takes_nothing_from_a_link_that_is_no_replicas() {
    let cluster = start();
    let witness = &cluster.manifest.witnesses[0];
    let trust = TrustRoot::read(&witness.data.with_file_name("trust-root.pem")).unwrap();
    let record = || fs::read(witness.data.join("record")).unwrap();
    let claim = kedge_witness::Claim {
        number: u64::MAX,
        ..Default::default()
    };
    // A request, in the envelope of a replica's message.
    let message = wire::encode(&(0u8, kedge_witness::Request::Claim(claim)));
    for badge in [Badge::Admin, Badge::Witness] {
        let endpoint = Endpoint::new(&BootKey::generate(), badge, trust.cluster(), trust.registry);
        let mut link = Connection::open(&endpoint, &witness.address).await.unwrap();
        link.send(message.clone().into()).await.unwrap();
        let answer = tokio::time::timeout(std::time::Duration::from_secs(1), link.receive(1 << 16));
        assert!(!matches!(answer.await, Ok(Ok(_))));
    }
    let stored = kedge_witness::file::Contents::read(&record()).unwrap();
    assert!(stored.record.claim < claim);
    let mut curl = std::process::Command::new("curl");
    curl.args(["-fs", "--noproxy", "*"]);
    curl.args(["readyz", "metrics"].map(|it| format!("{}/{it}", witness.metrics)));
    assert!(curl.run().ok().contains("kedge_witness_replicas 3"));
}

/// A folder in the place of its draft fails that write as a full disk would.
#[test]
fn a_witness_starts_although_it_can_make_no_file() {
    let mut cluster = start();
    let witnesses = cluster.manifest.witnesses[..2].to_vec();
    for witness in &witnesses {
        cluster.kill(witness);
        fs::create_dir_all(witness.data.join("id.new/in-the-way")).unwrap();
    }
    fs::remove_file(witnesses[1].data.join("id")).unwrap();
    witnesses.iter().for_each(|it| cluster.restart(it));
    cluster.kill(&cluster.manifest.witnesses[2].clone());
    put(&cluster, "value");
    let is_warned = |it: &Server| {
        fs::read_to_string(&it.log)
            .unwrap()
            .contains("cannot write")
    };
    assert_eq!(
        Vec::from_iter(witnesses.iter().map(is_warned)),
        [false, true]
    );
}
