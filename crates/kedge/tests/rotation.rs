//! New generations of the master secret, on a running cluster.

use std::{fs, process::Command};

use crate::common::{Cluster, Curl, KEDGE, Load, Ran, Run, Running, kedge, wait_for, wait_until};
use kedge_core::generations::{CHOICES, PER_ERA};
use rustix::process::Signal;
use serde_json::{Value, json};

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&Vec::from_iter(line.split(' ')))
}

fn derive(curl: &Curl, generation: Value) -> crate::common::Answer {
    let body = json!({"path": "db", "generation": generation}).to_string();
    curl.request("POST", "/v1/derive", &[], body.as_bytes())
}

fn by_library(mut command: Command, generation: &str) -> Ran {
    command
        .args(["derive", "db", "--json", "--generation", generation])
        .run()
}

#[test]
fn a_rotation_changes_no_key_and_its_own_last_through_restarts_joins_and_restores() {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    let curl = cluster.curl("demo", 0);
    let first = curl.derive("db").json();
    assert_eq!(derive(&curl, "newest".into()).json(), first);
    assert_eq!(derive(&curl, 1.into()).status, 400);
    admin(&cluster, "backup --out before").ok();

    let revoked = cluster.manifest.nodes[3].clone();
    admin(&cluster, &format!("node revoke {}", revoked.id)).ok();
    let load = Load::start(&cluster.manifest.apps["other"].profile);
    load.await_progress();
    assert_eq!(
        admin(&cluster, "secret rotate --json").json()["generation"],
        1
    );
    load.await_progress();
    assert_eq!(load.finish(), Vec::<String>::new());
    assert!(
        admin(&cluster, "status")
            .text()
            .contains("no backup has generation 1")
    );

    let second = derive(&curl, "newest".into()).json();
    assert!(
        second["generation"] == 1 && second["key"] != first["key"],
        "{second}"
    );
    assert_eq!(by_library(cluster.kedge("demo"), "newest").json(), second);
    let batch = br#"{"requests": [{"path": "db", "generation": "newest"}, {"path": "db"}, {"path": "db", "generation": 1}]}"#;
    let expected = json!({"keys": [second, first, second]});
    for node in 0..3 {
        let curl = cluster.curl("demo", node);
        assert_eq!(
            curl.request("POST", "/v1/derive/batch", &[], batch).json(),
            expected
        );
    }
    let socket = cluster.path("agent.sock");
    let mut agent = cluster.kedge("demo");
    let _agent = Running::start(
        agent.arg("agent").arg("--socket").arg(&socket),
        &cluster.path("agent.log"),
    );
    wait_until("the agent", || socket.exists());
    let through = Curl::through(&socket);
    assert_eq!(
        through
            .request("POST", "/v1/derive/batch", &[], batch)
            .json(),
        expected
    );
    assert_eq!(derive(&through, "newest".into()).json(), second);
    assert_eq!(cluster.kedge("demo").arg("list").run().ok(), "");

    admin(&cluster, "secret retire 1 --app demo").fails(1, "before the newest");
    admin(&cluster, "secret retire 0 --app demo").ok();
    assert_eq!(
        [curl.derive("db").status, derive(&curl, 1.into()).status],
        [403, 200]
    );
    cluster.curl("other", 0).derive("db").ok();
    admin(&cluster, "secret restore 0 --app demo").ok();
    assert_eq!(curl.derive("db").json(), first);

    let wiped = cluster.manifest.nodes[0].clone();
    cluster.kill(&wiped);
    fs::remove_dir_all(&wiped.data).unwrap();
    cluster.run_again(KEDGE);
    for node in 0..3 {
        let curl = cluster.curl("demo", node);
        let answer = wait_for("a key", || {
            Some(derive(&curl, 1.into())).filter(|it| it.status != 503)
        });
        assert_eq!(answer.json(), second);
    }

    cluster
        .kedge("demo")
        .args(["keys", "create", "old"])
        .run()
        .ok();
    admin(&cluster, "backup --out after --after before").ok();
    // The first cluster goes on, and so do two restores of its backup.
    let go_on = |folder: &str| {
        let run = |profile: &str, line: &str| {
            let mut command = kedge(cluster.path(&format!("{folder}/{profile}.toml")));
            command.args(line.split(' ')).arg("--json").run().json()
        };
        let demo = || kedge(cluster.path(&format!("{folder}/apps/demo.toml")));
        assert_eq!(by_library(demo(), "newest").json(), second);
        let numbers = [
            run("cluster/admin", "secret rotate")["generation"].as_u64(),
            run("apps/demo", "keys rotate old")["version"].as_u64(),
            run("apps/demo", "keys create new")["version"].as_u64(),
        ];
        assert_eq!(by_library(demo(), "1").json(), second);
        numbers.map(Option::unwrap)
    };
    let restored = ["one", "two"].map(|folder| {
        admin(&cluster, &format!("restore before after --dev {folder}")).ok();
        let mut dev = Command::new(KEDGE);
        let mut dev = Running::start(
            dev.args(["dev", "--dir"]).arg(cluster.path(folder)),
            &cluster.path(&format!("{folder}.log")),
        );
        wait_until("the clone to serve", || {
            cluster.path(folder).join("cluster.json").exists()
        });
        let numbers = go_on(folder);
        dev.stop(Signal::TERM);
        numbers
    });
    // It has had a cold start, so its numbers leap too. A key's go on from the generations'.
    let (own, leap) = (go_on("dev"), u64::from(PER_ERA) + CHOICES);
    for (place, number) in own.into_iter().enumerate() {
        assert!((u64::from(PER_ERA)..=2 * leap).contains(&number), "{own:?}");
        assert!(
            restored.iter().all(|it| it[place] != number),
            "{restored:?}"
        );
    }
    for (one, two) in restored[0].into_iter().zip(restored[1]) {
        assert!(one != two && one.min(two) > 64_000, "{restored:?}");
    }
}
