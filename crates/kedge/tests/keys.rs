//! Named keys on real processes.

use std::{fs, path::Path, process::Command, thread, time::Duration};

use crate::common::{Cluster, Ran, Run, Server, kedge, signal, wait_until};
use futures_util::future::try_join_all;
use kedge_client::{Client, Code, Error, KeyChange, KeyOp, KeyUse, Kind, Profile};
use rustix::process::Signal;
use tokio::runtime::Runtime;

const TENANTS: usize = 1000;

fn library(runtime: &Runtime, cluster: &Cluster) -> Client {
    let _inside = runtime.enter();
    Client::from_profile(&Profile::load(&cluster.manifest.apps["demo"].profile).unwrap()).unwrap()
}

fn run(profile: &Path, line: &str, input: &str) -> Ran {
    (kedge(profile).arg("keys").args(line.split(' '))).feed(input.as_bytes())
}

fn allow_short_waits(cluster: &Cluster) {
    (cluster.admin(&["app", "quota", "demo", "--min-destroy-wait", "1s"])).ok();
}

/// Through the outages that the test makes.
async fn persist<T>(ask: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let deadline = tokio::time::Instant::now() + crate::common::PATIENCE;
    loop {
        match ask().await {
            Err(error)
                if matches!(
                    error.code,
                    Code::Unavailable | Code::Overloaded | Code::OutcomeUnknown
                ) =>
            {
                assert!(tokio::time::Instant::now() < deadline, "{error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            answer => return answer,
        }
    }
}

fn copy(from: &Path, to: &Path) {
    let _ = fs::remove_dir_all(to);
    Command::new("cp").arg("-a").args([from, to]).run().ok();
}

#[test]
fn a_thousand_tenants_rotate_under_faults_and_a_destroyed_key_stays_so_when_disks_go_back() {
    let (runtime, mut cluster) = (Runtime::new().unwrap(), Cluster::start());
    let client = library(&runtime, &cluster);
    let names = Vec::from_iter((0..TENANTS).map(|number| format!("tenant/{number}")));
    let for_all = |change| {
        let (client, names) = (client.clone(), names.clone());
        let handle = runtime.handle().clone();
        thread::spawn(move || {
            handle.block_on(async move {
                let change = async |name: &String| {
                    let write = kedge_client::Write {
                        idempotency_key: Some(format!("{change:?} {name}")),
                        ..kedge_client::Write::new(
                            name,
                            kedge_client::Action::Key(change),
                            kedge_client::Condition::Always,
                        )
                    };
                    persist(async || client.write(write.clone()).await).await
                };
                try_join_all(names.iter().map(change)).await.map(drop)
            })
        })
    };
    let use_all = |op, data: &[bytes::Bytes]| {
        let uses = Vec::from_iter(
            (names.iter().zip(data))
                .map(|(name, data)| KeyUse::new(op, name, data.clone(), name.clone())),
        );
        let results = runtime.block_on(persist(async || client.use_keys(uses.clone()).await));
        Vec::from_iter(
            results
                .unwrap()
                .into_iter()
                .map(|it| it.map(|it| (it.data, it.version)).map_err(|it| it.code)),
        )
    };
    let data = |results: Vec<Result<_, _>>, version| {
        assert!(
            results
                .iter()
                .all(|it| matches!(it, Ok((_, its)) if *its == version)),
            "{:?}",
            results.last()
        );
        Vec::from_iter(
            results
                .into_iter()
                .flatten()
                .map(|(data, _): (bytes::Bytes, u32)| data),
        )
    };
    let cards =
        Vec::from_iter((0..TENANTS).map(|number| bytes::Bytes::from(format!("card {number}"))));
    for_all(KeyChange::Create(Kind::Aes256))
        .join()
        .unwrap()
        .unwrap();
    let first = data(use_all(KeyOp::Encrypt, &cards), 1);

    let node = |cluster: &Cluster, index: usize| cluster.manifest.nodes[index].clone();
    let saved = |server: &Server| server.data.with_extension("saved");
    let rotating = for_all(KeyChange::Rotate);
    for index in 0..3 {
        let server = node(&cluster, index);
        cluster.kill(&server);
        copy(&server.data, &saved(&server));
        assert_eq!(data(use_all(KeyOp::Decrypt, &first), 1), cards);
        cluster.restart(&server);
        cluster.await_safe();
    }
    rotating.join().unwrap().unwrap();
    let second = data(use_all(KeyOp::Rewrap, &first), 2);
    for_all(KeyChange::Retire(2)).join().unwrap().unwrap();
    assert!(
        use_all(KeyOp::Decrypt, &first)
            .iter()
            .all(|it| *it == Err(Code::Invalid))
    );
    assert_eq!(data(use_all(KeyOp::Decrypt, &second), 2), cards);

    let change = |change| runtime.block_on(client.change_key(&names[7], change));
    allow_short_waits(&cluster);
    change(KeyChange::Destroy(2)).unwrap();
    wait_until("the wait's end", || change(KeyChange::Confirm).is_ok());
    let roll_back = |cluster: &mut Cluster, nodes: &[usize]| {
        let servers = Vec::from_iter(nodes.iter().map(|&index| node(cluster, index)));
        servers.iter().for_each(|server| cluster.kill(server));
        servers
            .iter()
            .for_each(|server| copy(&saved(server), &server.data));
        servers.iter().for_each(|server| cluster.restart(server));
    };
    roll_back(&mut cluster, &[0, 1]);
    cluster.await_safe();
    let mut opened = use_all(KeyOp::Decrypt, &second);
    assert_eq!(opened.remove(7), Err(Code::NotFound));
    assert_eq!(data(opened, 2).len(), TENANTS - 1);

    // Now each disk has the seed again, and none has the head that the registry names.
    roll_back(&mut cluster, &[0, 1, 2]);
    for server in &cluster.manifest.nodes {
        wait_until("a node to be admitted", || {
            fs::read_to_string(&server.log)
                .unwrap()
                .matches("checked the disk")
                .count()
                >= 3
        });
    }
    for client in [client.clone(), library(&runtime, &cluster)] {
        let opened =
            runtime.block_on(client.decrypt(&names[7], first[7].clone(), names[7].clone()));
        assert_eq!(opened.map_err(|it| it.code), Err(Code::Unavailable));
    }
}

#[test]
fn a_leased_use_needs_no_registry_and_another_clients_disabling_stops_it() {
    let (runtime, cluster) = (Runtime::new().unwrap(), Cluster::start());
    let (client, profile) = (
        library(&runtime, &cluster),
        &cluster.manifest.apps["demo"].profile,
    );
    run(profile, "create cards", "").ok();
    let encrypt = || {
        runtime
            .block_on(client.encrypt("cards", "4242", ""))
            .map_err(|it| it.code)
    };
    encrypt().unwrap();
    let replicas = |how| (cluster.manifest.registry.iter()).for_each(|it| signal(it.pid, how));
    replicas(Signal::STOP);
    let meanwhile = encrypt();
    replicas(Signal::CONT);
    meanwhile.unwrap();

    run(profile, "disable cards", "").ok();
    wait_until("the refusal", || encrypt() == Err(Code::Forbidden));
    run(profile, "enable cards", "").ok();
    encrypt().unwrap();
}

#[test]
fn roles_part_the_operations_and_each_use_and_change_is_audited() {
    let cluster = Cluster::start();
    let admin = |line: &str| cluster.admin(&Vec::from_iter(line.split(' ')));
    admin("app role demo till --encrypt cards/ --verify tokens").ok();
    admin("app issue demo --role till --instance till-1 --out till.toml").ok();
    admin("app issue demo --instance reader --out reader.toml").ok();
    let (till, demo) = (
        cluster.path("till.toml"),
        &cluster.manifest.apps["demo"].profile,
    );
    for line in [
        "create cards/7",
        "create other",
        "create tokens --kind p256",
    ] {
        run(demo, line, "").ok();
    }
    let sealed = run(&till, "encrypt cards/7 --associated-data row-1", "4242").ok();
    assert_eq!(
        run(demo, "decrypt cards/7 --associated-data row-1", &sealed).ok(),
        "4242"
    );
    run(&till, "decrypt cards/7 --associated-data row-1", &sealed).fails(7, "may not decrypt");
    for line in [
        "encrypt other",
        "encrypt missing",
        "rotate cards/7",
        "sign tokens",
        "show other",
        "list",
    ] {
        run(&till, line, "x").fails(7, "role may not");
    }
    run(&cluster.path("reader.toml"), "disable other", "").fails(7, "--write");
    assert_eq!(run(&till, "list cards/", "").ok(), "cards/7\n");
    let verify = format!(
        "verify tokens {}",
        run(demo, "sign tokens", "pay 5").ok().trim()
    );
    run(&till, &verify, "pay 5").ok();
    run(&till, &verify, "pay 6").fails(4, "does not match");
    assert_eq!(
        admin("app can demo decrypt cards/7 --role till").code,
        Some(7)
    );

    // A key is no secret, a right over keys is none over secrets, and apps are apart.
    assert_eq!(kedge(demo).arg("list").run().ok(), "");
    kedge(demo)
        .args(["get", "cards/7"])
        .run()
        .fails(3, "no secret");
    kedge(&till)
        .args(["get", "cards/7"])
        .run()
        .fails(7, "role may not");
    run(
        &cluster.manifest.apps["other"].profile,
        "decrypt cards/7",
        &sealed,
    )
    .fails(3, "no key");

    let mut find = vec!["audit", "find", "--json", "--name", "cards/7"];
    find.extend(
        cluster
            .manifest
            .nodes
            .iter()
            .map(|it| it.data.to_str().unwrap()),
    );
    let expected = [
        "decrypt forbidden",
        "decrypt not_found",
        "decrypt ok",
        "encrypt ok",
        "key_create ok",
        "key_rotate forbidden",
    ];
    wait_until("the records", || {
        let found = cluster.admin(&find).json()["found"].take();
        let text =
            |it: &serde_json::Value| format!("{} {}", it["event"], it["result"]).replace('"', "");
        let found = Vec::from_iter(found.as_array().unwrap().iter().map(text));
        expected
            .iter()
            .all(|it| found.iter().any(|found| found == it))
    });
}

#[test]
fn a_destruction_waits_can_be_called_off_and_frees_the_name_for_another_seed() {
    let cluster = Cluster::start();
    let key = |line: &str, input: &str| run(&cluster.manifest.apps["demo"].profile, line, input);
    key("create k", "").ok();
    key("create k", "").fails(4, "exists");
    let sealed = key("encrypt k", "4242").ok();
    key("destroy k --confirm", "").fails(4, "not been announced");
    assert!(key("destroy k", "").ok().contains("to be destroyed"));
    key("decrypt k", &sealed).fails(7, "to be destroyed");
    key("destroy k --confirm", "").fails(4, "not over");
    key("destroy k --wait 0s", "").fails(4, "call that off");
    key("destroy k --cancel", "").ok();
    assert_eq!(
        key("decrypt k", &format!("\u{feff}{}\r\n", sealed.trim())).ok(),
        "4242"
    );
    key("retire k --below 2", "").fails(4, "rotate first");

    key("destroy k --wait 0s", "").fails(4, "at least 1d");
    let at_once = br#"{"action": "destroy", "wait": 0}"#;
    assert_eq!(
        cluster
            .curl("demo", 0)
            .request("POST", "/v1/keys/k", &[], at_once)
            .status,
        412
    );
    allow_short_waits(&cluster);

    // A client whose clock says that the wait is not over is believed.
    key("destroy k --wait 1s", "").ok();
    let (early, confirm) = (
        "Date: Wed, 01 Jan 2020 00:00:00 GMT",
        br#"{"action": "confirm"}"#,
    );
    let curl = cluster.curl("demo", 0);
    let from = key("show k --json", "").json()["destroy_from"]
        .as_u64()
        .unwrap();
    wait_until("cluster time to pass it", || {
        curl.put("clock", "").ok();
        let history = curl.request("GET", "/v1/history/clock", &[], b"").json();
        history["versions"][0]["written"].as_u64() > Some(from)
    });
    assert_eq!(
        curl.request("POST", "/v1/keys/k", &[early], confirm).status,
        412
    );
    assert_eq!(curl.request("POST", "/v1/keys/k", &[], confirm).status, 400);
    let late = "Date: Fri, 01 Jan 2100 00:00:00 GMT";
    curl.request("POST", "/v1/keys/k", &[late], confirm).ok();
    key("decrypt k", &sealed).fails(3, "no key");
    key("create k", "").ok();
    key("decrypt k", &sealed).fails(1, "another key's");
}

#[test]
fn status_shows_the_keys_that_are_to_be_destroyed_until_that_is_called_off() {
    let mut cluster = Cluster::start();
    let profile = cluster.manifest.apps["demo"].profile.clone();
    for line in ["create cards", "create tokens", "destroy tokens"] {
        run(&profile, line, "").ok();
    }
    wait_until("the report", || cluster.status()["doomed_keys"] == 1);
    let nodes = cluster.manifest.nodes.clone();
    nodes.iter().for_each(|it| cluster.kill(it));
    nodes.iter().for_each(|it| cluster.restart(it));
    cluster.await_safe();
    assert!(cluster.admin(&["status"]).ok().contains("1 of app demo"));
    assert_eq!(run(&profile, "list --to-be-destroyed", "").ok(), "tokens\n");
    run(&profile, "destroy tokens --cancel", "").ok();
    wait_until("the report", || cluster.status()["doomed_keys"] == 0);
}

#[test]
fn keys_go_on_rotating_by_themselves_while_each_node_fails() {
    let (mut cluster, runtime) = (Cluster::start(), Runtime::new().unwrap());
    let client = library(&runtime, &cluster);
    let names = Vec::from_iter((0..50).map(|it| format!("tenant/{it}")));
    for change in [KeyChange::Create(Kind::Aes256), KeyChange::RotateEvery(2)] {
        let changes = names.iter().map(|name| client.change_key(name, change));
        runtime.block_on(try_join_all(changes)).unwrap();
    }
    let use_key = |op, name, data: &bytes::Bytes| {
        let ask = async || {
            client
                .use_key(KeyUse::new(op, name, data.clone(), ""))
                .await
        };
        runtime.block_on(persist(ask)).unwrap()
    };
    let (card, mut sealed) = ("4242".into(), Vec::new());
    for server in cluster.manifest.nodes.clone() {
        cluster.kill(&server);
        let before = Vec::from_iter(
            names
                .iter()
                .map(|it| (it, use_key(KeyOp::Encrypt, it, &card))),
        );
        for (name, old) in &before {
            wait_until("a rotation", || {
                use_key(KeyOp::Encrypt, name, &card).version > old.version
            });
        }
        sealed.extend(before);
        cluster.restart(&server);
        cluster.await_safe();
    }
    for (name, old) in sealed {
        assert_eq!(use_key(KeyOp::Decrypt, name, &old.data).data, card);
    }
}

#[test]
fn a_role_can_rotate_a_key_and_change_nothing_else() {
    let cluster = Cluster::start();
    let (owner, rotator) = (
        &cluster.manifest.apps["demo"].profile,
        cluster.path("rotator.toml"),
    );
    (cluster.admin(&["app", "role", "demo", "job", "--rotate", "k"])).ok();
    let out = rotator.to_str().unwrap();
    (cluster.admin(&["app", "issue", "demo", "--role", "job", "--out", out])).ok();
    run(owner, "create k", "").ok();
    run(&rotator, "rotate k", "").ok();
    for line in [
        "destroy k",
        "disable k",
        "retire k --below 2",
        "create k2",
        "rotate k --every 0",
    ] {
        run(&rotator, line, "").fails(7, "may not manage");
    }
    assert!(
        run(owner, "rotate k --every 90d", "")
            .ok()
            .contains("every 90d")
    );
    run(owner, "create slow --kind p384", "").ok();
    run(owner, "rotate slow --every 90d", "").fails(4, "does not rotate by itself");
}

#[test]
fn a_node_imports_no_private_key_with_anothers_public_key() {
    use kedge_client::{Action, Condition, KeyImport, Material, Write};
    let (runtime, cluster) = (Runtime::new().unwrap(), Cluster::start());
    let client = library(&runtime, &cluster);
    let import = |material: Material| {
        let action = Action::ImportKey(KeyImport::from(material).into());
        let written = runtime.block_on(client.write(Write::new("k", action, Condition::Always)));
        written.map(drop).map_err(|it| it.code)
    };
    let rsa = [(); 2].map(|()| Material::generate(Kind::Rsa2048).unwrap());
    let p256 = [1, 2].map(|it| Material::of_scalar(Kind::P256, &[it]).unwrap());
    for [mut mixed, other] in [rsa.clone(), p256] {
        mixed.public_key = other.public_key;
        assert_eq!(import(mixed), Err(Code::Invalid));
    }
    assert_eq!(import(rsa[0].clone()), Ok(()));
}

#[test]
fn status_names_an_app_whose_key_cannot_rotate() {
    let cluster = Cluster::start();
    let profile = &cluster.manifest.apps["demo"].profile;
    run(profile, "create k", "").ok();
    (cluster.admin(&["app", "quota", "demo", "--max-bytes", "1"])).ok();
    run(profile, "rotate k --every 1s", "").ok();
    wait_until("the report", || cluster.status()["overdue_apps"] == 1);
    assert!((cluster.admin(&["status"]).ok()).contains("overdue in app demo"));
    run(profile, "rotate k --every 1d", "").ok();
    wait_until("its end", || cluster.status()["overdue_apps"] == 0);
}
