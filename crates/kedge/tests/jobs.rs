//! An operator's job that exits with 0 has done all of its work.

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, SystemTime},
};

use crate::common::{Cluster, Curl, KEDGE, Ran, Run, Running, metric, signal, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};

/// A shell's line, in which `admin` and `demo` are the command with those profiles.
fn shell(cluster: &Cluster, line: &str) -> Ran {
    let mut shell = Command::new("sh");
    let define = |name| {
        format!(
            r#"{name}() {{ "$0" --profile dev/{} "$@"; }}"#,
            match name {
                "admin" => "cluster/admin.toml",
                _ => "apps/demo.toml",
            }
        )
    };
    let line = [define("admin"), define("demo"), line.into()].join("; ");
    shell
        .args(["-ec", &line, KEDGE])
        .current_dir(cluster.path(""))
        .run()
}

#[test]
fn after_a_change_of_holders_the_next_backup_is_full_and_a_long_chain_opens() {
    let cluster = Cluster::start();
    let chain =
        "admin backup --out 0; for n in $(seq 40); do admin backup --out $n --after $((n-1)); done";
    shell(&cluster, chain).ok();
    shell(&cluster, "ulimit -Sn 32; admin backup verify $(seq 0 40)").ok();
    let holder = shell(&cluster, "admin key new holder.key --json").json();
    shell(
        &cluster,
        &format!("admin backup escrow {} --threshold 1", holder["key"]),
    )
    .ok();
    let after =
        |line| shell(&cluster, &format!("admin backup --json {line}")).json()["after"].take();
    assert_eq!(after("--out full --after 40"), Value::Null);
    assert_ne!(after("--out more --after full"), Value::Null);
}

#[test]
fn an_app_is_restored_from_its_own_cluster_with_its_lifetimes_also_when_it_is_full() {
    let (cluster, other) = (Cluster::start(), Cluster::start());
    let deploy = "admin app quota demo --max-secrets 2; echo x | demo put a; echo x | demo put b; admin backup --out file; \
        echo x | demo put a --ttl 9999; demo delete b; echo y | demo put z";
    shell(&cluster, deploy).ok();
    let expires = || shell(&cluster, "demo history a --json").json()["expires"].take();
    shell(&cluster, "admin restore file --app demo --prune").ok();
    assert_eq!(
        (shell(&cluster, "demo list").ok(), expires()),
        ("a\nb\n".into(), Value::Null)
    );

    shell(&cluster, "echo x | demo put a --ttl 9999").ok();
    let import = r#"printf '{"a": "x\\n"}' | demo import -"#;
    shell(&cluster, import).fails(4, "lifetimes");
    shell(&cluster, &format!("{import} --overwrite")).ok();
    assert_eq!(expires(), Value::Null);

    shell(
        &other,
        "admin backup --out file; admin backup share file --out share",
    )
    .ok();
    let [file, share] = ["file", "share"].map(|it| other.path(it).display().to_string());
    let foreign = format!("admin restore '{file}' --share '{share}' --app demo --prune");
    shell(&cluster, &foreign).fails(1, "another cluster");
}

#[test]
fn a_restore_that_was_killed_starts_no_empty_cluster_and_can_be_run_again() {
    let cluster = Cluster::start();
    shell(
        &cluster,
        "admin backup --out file; mkdir copy; touch copy/restoring",
    )
    .ok();
    shell(&cluster, r#"timeout 60 "$0" dev --dir copy"#).fails(1, "did not end");
    shell(
        &cluster,
        "admin restore file --dev copy; test ! -e copy/restoring",
    )
    .ok();
}

#[test]
fn an_export_skips_nothing_after_a_pause_a_torn_line_or_a_planted_file() {
    let cluster = Cluster::start();
    let export = "admin audit export --since 1s --cursor place >>trail";
    shell(
        &cluster,
        &format!("{export}; echo x | demo put late; printf torn >>trail"),
    )
    .ok();
    let written =
        shell(&cluster, "demo history late --json").json()["versions"][0]["written"].take();
    let old = SystemTime::UNIX_EPOCH + Duration::from_secs(written.as_u64().unwrap() + 3);
    thread::sleep(old.duration_since(SystemTime::now()).unwrap_or_default());
    let has = |name: &str| {
        let trail = fs::read_to_string(cluster.path("trail")).unwrap();
        let mut lines = trail.lines().filter(|it| *it != "torn");
        lines.any(|it| serde_json::from_str::<Value>(it).unwrap()["name"] == name)
    };
    wait_until("the write's line", || {
        shell(&cluster, export).code == Some(0) && has("late")
    });

    // No file may pass 64 KiB here, so the first node's trail can't be kept.
    let nodes = &cluster.manifest.nodes;
    let first = (0..3).min_by_key(|it| &nodes[*it].id).unwrap();
    // A node gives only a file that begins as its own trail does.
    let own = fs::read_dir(nodes[first].data.join("audit")).unwrap();
    let mut own = own.map(|it| it.unwrap().path().display().to_string());
    let own = own.find(|it| it.ends_with(".audit")).unwrap();
    let name = format!(
        "{}-{}.audit",
        own.rsplit_once('-').unwrap().0,
        "9".repeat(12)
    );
    fs::write(name, [fs::read(&own).unwrap(), vec![0; 1 << 20]].concat()).unwrap();
    cluster.curl("demo", (first + 1) % 3).get("elsewhere");
    wait_until("another node's line", || {
        shell(&cluster, &format!("trap '' XFSZ; ulimit -f 128; {export}")).fails(5, "no trail");
        has("elsewhere")
    });
}

/// Until the admin log has so many orders with these words.
fn await_orders(cluster: &Cluster, words: &str, count: usize) {
    wait_until("the order", || {
        shell(cluster, "admin admin log")
            .text()
            .matches(words)
            .count()
            >= count
    });
}

#[test]
fn an_order_that_waits_tells_what_another_admin_has_made_of_it() {
    let cluster = Cluster::start();
    let nodes = &cluster.manifest.nodes;
    nodes[1..]
        .iter()
        .for_each(|it| signal(it.pid, Signal::STOP));
    thread::scope(|scope| {
        let removal =
            scope.spawn(|| shell(&cluster, &format!("admin node remove {}", nodes[0].id)));
        await_orders(&cluster, "remove node", 1);
        shell(&cluster, "admin node remove --cancel").ok();
        let rotations = [1, 2].map(|count| {
            let rotation = scope.spawn(|| shell(&cluster, "admin secret rotate"));
            await_orders(&cluster, "generation", count);
            rotation
        });
        nodes[1..]
            .iter()
            .for_each(|it| signal(it.pid, Signal::CONT));
        // On a busy machine either may give up waiting first.
        let removal = removal.join().unwrap();
        assert!(
            removal.code == Some(6) || removal.stderr.contains("called off"),
            "{removal:?}"
        );
        for rotation in rotations.map(|it| it.join().unwrap()) {
            assert!(matches!(rotation.code, Some(0 | 6)), "{rotation:?}");
        }
    });
}

#[test]
fn a_librarys_refused_write_is_counted_as_refused() {
    let cluster = Cluster::start();
    let line = "admin app quota demo --max-secrets 1; echo x | demo put a; echo x | demo put b";
    shell(&cluster, line).fails(1, "quota");
    let name = r#"kedge_requests_total{op="put",result="quota_exceeded"}"#;
    let is_counted = |node| metric(node, name).is_some_and(|it| it > 0.0);
    wait_until("the count", || {
        cluster.manifest.nodes.iter().any(is_counted)
    });
}

#[test]
fn what_has_expired_since_the_backup_counts_as_not_in_it() {
    let cluster = Cluster::start();
    shell(
        &cluster,
        "echo good | demo put a --ttl 8; admin backup --out file; echo bad | demo put a",
    )
    .ok();
    let restore = |flag| {
        shell(
            &cluster,
            &format!("admin restore file --app demo --json {flag}"),
        )
        .json()
    };
    wait_until("its end", || restore("--dry-run")["replaced"] == 0);
    assert_eq!(restore("--prune")["deleted"], 1);
    shell(&cluster, "demo get a").fails(3, "");
}

#[test]
fn a_restore_takes_no_key_twice_and_a_repointed_profile_names_the_replicas() {
    let cluster = Cluster::start();
    let shape = "--authority h:1000 --registry a=h:2000 --node a=h:3000 --node a=h:4000 --node-key k --node-key k";
    let restore =
        format!("admin backup --out file; admin key new k; admin restore file --out new {shape}");
    shell(&cluster, &restore).fails(1, "the same key");
    let repoint = r#"sed -i -E 's/, "registry@[^"]*"//g' dev/apps/demo.toml; if grep registry@ dev/apps/demo.toml; then exit 1; fi
        admin repoint dev/apps/demo.toml; grep registry@ dev/apps/demo.toml"#;
    shell(&cluster, repoint).ok();
}

#[test]
fn signing_a_change_of_admins_again_says_that_it_is_done() {
    let cluster = Cluster::start();
    let key = |line| shell(&cluster, line).json()["key"].take();
    let [ann, bob] = [
        "admin admin new --out ann.toml --json",
        "admin admin new --out bob.toml --json",
    ]
    .map(key);
    let set = format!(
        r#"admin admin set {ann} {bob} --threshold 2; "$0" --profile ann.toml admin set {ann} {bob} --threshold 1"#
    );
    shell(&cluster, &set).fails(8, "");
    let sign = r#"cp kedge-*.proposal copy; "$0" --profile bob.toml proposal sign copy"#;
    shell(&cluster, sign).ok();
    assert!(shell(&cluster, sign).ok().contains("Nothing changed"));
}

/// Alters a bit in the middle of the one long value, on every disk.
fn lose_a_value(cluster: &mut Cluster, name: &str) {
    const BYTES: u64 = 60_000;
    let nodes = cluster.manifest.nodes.clone();
    let logs = Vec::from_iter(nodes.iter().map(|node| {
        let files = fs::read_dir(&node.data)
            .unwrap()
            .map(|it| it.unwrap().path());
        files
            .filter(|it| it.to_string_lossy().contains("/log-v1-"))
            .max()
            .unwrap()
    }));
    let sizes = || Vec::from_iter(logs.iter().map(|it| it.metadata().unwrap().len()));
    let before = sizes();
    shell(
        cluster,
        &format!("head -c {BYTES} /dev/zero | demo put {name}; admin backup --out file"),
    )
    .ok();
    wait_until("every disk", || {
        sizes()
            .iter()
            .zip(&before)
            .all(|(now, then)| *now > then + BYTES)
    });
    // The frame that applies the put goes out with a later block.
    for _ in 0..2 {
        let then = sizes();
        wait_until("a later block", || {
            sizes().iter().zip(&then).all(|(now, then)| now > then)
        });
    }
    nodes.iter().for_each(|it| cluster.kill(it));
    for (log, size) in logs.iter().zip(before) {
        let mut bytes = fs::read(log).unwrap();
        bytes[(size + BYTES / 2) as usize] ^= 1;
        fs::write(log, bytes).unwrap();
    }
    nodes.iter().for_each(|it| cluster.restart(it));
    for node in 0..3 {
        wait_until("its loss", || {
            let answer = cluster.curl("demo", node).get(name);
            String::from_utf8_lossy(&answer.body).contains(kedge_core::error::LOST_VALUE)
        });
    }
}

#[test]
fn a_value_that_no_disk_has_can_be_replaced_and_destroyed() {
    let mut cluster = Cluster::start();
    lose_a_value(&mut cluster, "db");
    let import = r#"printf '{"db": "new", "other": "x"}' | demo import - --overwrite --dry-run"#;
    assert!(
        shell(&cluster, import)
            .ok()
            .contains("1 created, 1 replaced")
    );
    shell(
        &cluster,
        "admin restore file --app demo; demo get db; demo history db",
    )
    .ok();
    let socket = cluster.path("socket");
    let mut command = cluster.kedge("demo");
    let _agent = Running::start(
        command.args(["agent", "--socket"]).arg(&socket),
        &cluster.path("agent.log"),
    );
    wait_until("the agent", || socket.exists());
    let destroyed = Curl::through(&socket).request(
        "POST",
        "/v1/secret/destroy/db",
        &[],
        br#"{"versions": [1]}"#,
    );
    assert_eq!(destroyed.status, 204);
}

#[test]
fn an_order_is_not_called_unavailable_for_what_follows_it() {
    let cluster = Cluster::start();
    shell(&cluster, "admin app create more >/dev/full").fails(6, "standard output");
    shell(&cluster, "demo keys create key").ok();
    let rotate = json!({"action": "rotate"}).to_string();
    let curl = cluster.curl("demo", 0);
    let answer = curl.request(
        "POST",
        "/v1/keys/key",
        &["If-Match: \"9\""],
        rotate.as_bytes(),
    );
    assert_eq!(answer.status, 400);
}

#[test]
fn a_prune_spares_a_secret_whose_value_the_backup_lacks() {
    let mut cluster = Cluster::start();
    lose_a_value(&mut cluster, "db");
    wait_until("a backup without it", || {
        let taken = shell(&cluster, "rm -f later; admin backup --out later");
        taken.text().contains("incomplete")
    });
    shell(&cluster, "printf mended | demo put db").ok();
    let ran = shell(&cluster, "admin restore later --app demo --prune");
    assert_eq!(shell(&cluster, "demo get db").ok(), "mended");
    assert!(
        ran.code == Some(3) && ran.text().contains("\"db\""),
        "{ran:?}"
    );
}
