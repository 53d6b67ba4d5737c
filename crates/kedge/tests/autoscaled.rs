//! The audit trails of nodes that come and go, and take their disks with them.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{
    Cluster, Curl, Run as _, Running, kedge, own_address,
    settings::reconfigure,
    signal,
    snapshots::{copy, put_back},
    wait_for, wait_until,
};

struct Spare {
    id: Value,
    curl: Curl,
    process: Running,
    folder: PathBuf,
}

fn spares<const N: usize>(cluster: &Cluster) -> [Spare; N] {
    let delegate = ["platform", "delegate", "--cap", "9", "--out", "issuer"];
    cluster.admin(&delegate).ok();
    std::array::from_fn(|number| {
        let (address, folder) = (own_address(), cluster.path(&format!("spare-{number}")));
        let line = format!("platform issue --region a --address {address} --leave-on-stop --json");
        let mut issue = kedge(cluster.path("issuer/issuer.toml"));
        let made = issue.args(line.split(' ')).arg("--out").arg(&folder).run();
        let pem = &cluster.manifest.apps["demo"].pem;
        Spare {
            id: made.json()["id"].take(),
            curl: Curl::new(&cluster.manifest.ca, pem, &format!("https://{address}")),
            process: Running::serve("node", &folder),
            folder,
        }
    })
}

fn read(curl: &Curl, id: &str) {
    let header = format!("X-Request-Id: {id}");
    wait_until("a read", || {
        curl.request("GET", "/v1/secrets/none", &[&header], b"")
            .status
            == 404
    });
}

/// Adds to `lines`, and returns the exit code.
fn export(cluster: &Cluster, lines: &mut Vec<Value>) -> i32 {
    let ran = cluster.admin(&["audit", "export", "--cursor", "cursor"]);
    let text = str::from_utf8(&ran.stdout).unwrap();
    lines.extend(text.lines().map(|it| it.parse::<Value>().unwrap()));
    ran.code.unwrap()
}

/// How often each request id is that of an answered read.
fn reads(lines: &[Value]) -> BTreeMap<&str, usize> {
    let mut counts = BTreeMap::new();
    for line in lines.iter().filter(|it| it["result"] == "not_found") {
        *counts
            .entry(line["request_id"].as_str().unwrap())
            .or_default() += 1;
    }
    counts
}

fn nodes_of<'a>(lines: &'a [Value], event: &str) -> Vec<&'a Value> {
    let lines = lines.iter().filter(|it| it["event"] == event);
    lines.map(|it| &it["node"]).collect()
}

#[test]
fn the_last_reads_of_nodes_that_leave_together_outlast_their_disks() {
    let (mut cluster, mut lines) = (Cluster::start(), Vec::new());
    let mut spares = spares::<3>(&cluster);
    read(&spares[0].curl, "early");
    wait_until("an export of it", || {
        export(&cluster, &mut lines) == 0 && !reads(&lines).is_empty()
    });
    for (spare, id) in spares.iter().zip(["a", "b", "c"]) {
        read(&spare.curl, id);
    }
    (spares.iter()).for_each(|it| signal(it.process.pid(), Signal::TERM));
    for spare in &mut spares {
        assert!(wait_for("its stop", || spare.process.exit()).success());
        fs::remove_dir_all(&spare.folder).unwrap();
    }

    // Until its stewards answer, a trail is awaited and not given up.
    let stewards = cluster.manifest.nodes.clone();
    stewards.iter().for_each(|it| cluster.kill(it));
    assert_eq!(export(&cluster, &mut lines), 5);
    stewards.iter().for_each(|it| cluster.restart(it));
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    let once = ["early", "a", "b", "c"].map(|it| (it, 1));
    assert_eq!(reads(&lines), once.into());
    assert!(nodes_of(&lines, "gap").is_empty(), "{lines:?}");
    let unclosed = nodes_of(&lines, "unclosed");
    assert!(spares.iter().all(|it| !unclosed.contains(&&it.id)));

    let folders = stewards.iter().map(|it| it.data.to_str().unwrap());
    let find = ["audit", "find", "--json", "--request-id", "c"];
    let found = cluster.admin(&Vec::from_iter(find.into_iter().chain(folders)));
    assert_eq!(found.json()["found"][0]["node"], spares[2].id);

    let counts = ["node_joined", "node_left"].map(|it| nodes_of(&lines, it).len());
    assert_eq!(counts, [6, 3]);
    let admin = cluster.admin(&["admin", "list", "--json"]).json()["you"].take();
    let log = cluster
        .admin(&["admin", "log", "--machines", "--json"])
        .json();
    for it in log["machines"].as_array().unwrap() {
        let is_spare = spares.iter().any(|spare| spare.id == it["node"]);
        assert_eq!(it["admins"], Value::from([admin.clone()]));
        assert_eq!(it["issuer"].is_string(), is_spare);
        assert_eq!(it["until_ms"].as_u64() > it["from_ms"].as_u64(), is_spare);
        assert!(it["from_ms"].as_u64() > Some(1_700_000_000_000), "{it}");
    }
}

#[test]
fn a_trail_that_the_registry_takes_for_read_is_fetched_once_more_after_its_end() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "last");
    assert!(spare.process.stop(Signal::TERM).success());
    // To this cursor the registry's heads are no news, as if they had come too late.
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    let mut cursor: Value = fs::read_to_string(cluster.path("cursor"))
        .unwrap()
        .parse()
        .unwrap();
    let place = &mut cursor["trails"][spare.id.as_str().unwrap()];
    let chains = std::mem::replace(&mut place["chains"], json!({}));
    place["ended_ms"].take();
    let heads = chains.as_object().unwrap().iter();
    cursor["cut"] = heads
        .map(|(chain, it)| (chain, it["records"].clone()))
        .collect();
    fs::write(cluster.path("cursor"), cursor.to_string()).unwrap();
    for _ in 0..2 {
        export(&cluster, &mut lines);
        assert_eq!(reads(&lines), [("last", 2)].into());
    }
}

#[test]
fn a_killed_nodes_trail_is_read_from_its_steward_and_its_end_is_named() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "kept");
    wait_until("a steward to have it", || {
        let folders = cluster.manifest.nodes.iter();
        let find = ["audit", "find", "--json", "--request-id", "kept"].into_iter();
        let line = Vec::from_iter(find.chain(folders.map(|it| it.data.to_str().unwrap())));
        cluster.admin(&line).json()["matches"] != 0
    });
    spare.process.stop(Signal::KILL);
    fs::remove_dir_all(&spare.folder).unwrap();
    assert_eq!(export(&cluster, &mut lines), 5);
    assert_eq!(reads(&lines), [("kept", 1)].into());
    assert_eq!(nodes_of(&lines, "silent"), [&spare.id]);

    let id = spare.id.as_str().unwrap();
    cluster.admin(&["node", "remove", id]).ok();
    wait_until("its removal", || export(&cluster, &mut lines) != 5);
    assert_eq!(nodes_of(&lines, "unclosed"), [&spare.id]);
    assert_eq!((export(&cluster, &mut lines), reads(&lines).len()), (0, 1));
}

#[test]
fn where_every_node_may_go_a_steward_that_leaves_hands_on_what_it_keeps() {
    let (mut cluster, mut lines) = (Cluster::with(&["--nodes", "5"]), Vec::new());
    cluster.admin(&["node", "minimum", "2"]).ok();
    for node in 0..5 {
        reconfigure(&mut cluster, node, |it| it.leave_on_stop = true);
    }
    let mut left = Vec::new();
    for id in ["a", "b", "c"] {
        let nodes = cluster.manifest.nodes.clone();
        let keeps_last = |at: &usize| {
            let files = fs::read_dir(nodes[*at].data.join("audit-of-others"));
            let mut names = files
                .into_iter()
                .flatten()
                .map(|it| it.unwrap().file_name());
            let last = left.last().map_or("", |it: &usize| &nodes[*it].id);
            last.is_empty() || names.any(|it| it.to_string_lossy().starts_with(last))
        };
        let next = (0..5).find(keeps_last).unwrap();
        read(&cluster.curl("demo", next), id);
        cluster.stop(&nodes[next], Signal::TERM);
        fs::remove_dir_all(&nodes[next].data).unwrap();
        left.push(next);
    }
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    assert_eq!(reads(&lines), [("a", 1), ("b", 1), ("c", 1)].into());
    assert!(nodes_of(&lines, "gap").is_empty(), "{lines:?}");
}

#[test]
fn a_node_that_is_killed_before_it_has_sealed_any_record_is_named() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    let (id, data) = (spare.id.as_str().unwrap(), spare.folder.join("data"));
    let head = || {
        let verify = ["audit", "verify", "--json", "--node", id, "."];
        cluster.admin(&verify).json()["chains"][0].clone()
    };
    wait_until("its chain's anchor", || !head().is_null());
    // From here on it may serve, and no reader can tell whether it has.
    spare.process.stop(Signal::KILL);
    assert_eq!(head()["anchored"], 0);
    fs::remove_dir_all(data).unwrap();
    cluster.admin(&["node", "remove", id]).ok();
    wait_until("its removal", || export(&cluster, &mut lines) != 5);
    for _ in 0..3 {
        assert_eq!(nodes_of(&lines, "unclosed"), [&spare.id]);
        assert_eq!(export(&cluster, &mut lines), 0);
    }
}

#[test]
fn a_trail_that_the_registry_has_forgotten_is_read_from_its_steward() {
    let (mut cluster, mut lines) = (Cluster::start(), Vec::new());
    read(&cluster.curl("demo", 0), "early");
    let with_replicas_stopped = |cluster: &mut Cluster, each: fn(&Path, &Path)| {
        let replicas = cluster.manifest.registry.clone();
        for (number, it) in replicas.iter().enumerate() {
            cluster.stop(it, Signal::TERM);
            let old = cluster.path(&format!("old-{number}"));
            each(it.data.parent().unwrap(), &old);
        }
        replicas.iter().for_each(|it| cluster.restart(it));
    };
    with_replicas_stopped(&mut cluster, copy);
    read(&cluster.curl("demo", 0), "between");
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "forgotten");
    assert!(spare.process.stop(Signal::TERM).success());
    fs::remove_dir_all(&spare.folder).unwrap();
    with_replicas_stopped(&mut cluster, put_back);
    wait_until("the advice", || {
        cluster.admin(&["status"]).text().contains("kedge recover")
    });
    cluster.admin(&["recover"]).ok();
    (0..3).for_each(|node| read(&cluster.curl("demo", node), "late"));

    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    assert_eq!(export(&cluster, &mut lines), 0);
    assert_eq!(reads(&lines).get("forgotten"), Some(&1));
    let folders = (cluster.manifest.nodes.iter()).map(|it| it.data.to_str().unwrap());
    let find = ["audit", "find", "--json", "--request-id", "forgotten"];
    let found = cluster.admin(&Vec::from_iter(find.into_iter().chain(folders)));
    assert_eq!(found.json()["found"][0]["node"], spare.id);
}

#[test]
fn a_trail_whose_steward_was_dropped_is_awaited() {
    let (mut cluster, mut lines) = (Cluster::with(&["--nodes", "4"]), Vec::new());
    (cluster.admin(&["node", "minimum", "3", "--drop-silent"])).ok();
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "last");
    assert!(spare.process.stop(Signal::TERM).success());
    let nodes = cluster.manifest.nodes.clone();
    let copies = nodes.iter().map(|it| it.data.join("audit-of-others"));
    let mut copies = copies.zip(&nodes).filter(|it| it.0.exists());
    let steward = copies.next().unwrap().1;
    // A slow steward is passed over, so others may have a copy too.
    copies.for_each(|it| fs::remove_dir_all(it.0).unwrap());
    cluster.stop(steward, Signal::TERM);
    wait_until("the drop", || {
        !cluster.status()["nodes"].to_string().contains(&steward.id)
    });
    assert_eq!(export(&cluster, &mut lines), 5);
    assert!(nodes_of(&lines, "silent").contains(&&spare.id));

    cluster.restart(steward);
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    assert_eq!(reads(&lines), [("last", 1)].into());
    assert!(nodes_of(&lines, "gap").is_empty(), "{lines:?}");
}

#[test]
fn a_leaver_that_returns_with_an_empty_disk_has_its_earlier_reads_exported() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "early");
    wait_until("the registry to know of it", || {
        let id = spare.id.as_str().unwrap();
        let verified = cluster.admin(&["audit", "verify", "--node", id, "."]);
        verified.text().contains("its end is cut off")
    });
    assert!(spare.process.stop(Signal::TERM).success());
    fs::remove_dir_all(spare.folder.join("data")).unwrap();
    spare.process = Running::serve("node", &spare.folder);
    read(&spare.curl, "late");
    wait_until("every node's trail", || export(&cluster, &mut lines) != 5);
    assert!(
        nodes_of(&lines, "gap").is_empty(),
        "it reports a gap that a steward can fill"
    );
    wait_until("an export of both reads", || {
        export(&cluster, &mut lines) == 0 && reads(&lines).contains_key("late")
    });
    assert_eq!(reads(&lines), [("early", 1), ("late", 1)].into());
}

#[test]
fn a_returned_leavers_last_reads_are_exported_although_the_registry_missed_them() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "early");
    wait_until("an export of it", || {
        export(&cluster, &mut lines) == 0 && !reads(&lines).is_empty()
    });
    let signal_replicas = |it| (cluster.manifest.registry.iter()).for_each(|at| signal(at.pid, it));
    read(&spare.curl, "last");
    signal_replicas(Signal::STOP);
    assert!(spare.process.stop(Signal::TERM).success());
    signal_replicas(Signal::CONT);
    fs::remove_dir_all(spare.folder.join("data")).unwrap();
    spare.process = Running::serve("node", &spare.folder);
    read(&spare.curl, "late");
    wait_until("an export of the new boot", || {
        export(&cluster, &mut lines) == 0 && reads(&lines).contains_key("late")
    });
    let once = ["early", "last", "late"].map(|it| (it, 1));
    assert_eq!(reads(&lines), once.into());
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten();
    entries.map(|it| it.unwrap().path()).collect()
}

#[test]
fn a_leaver_hands_over_what_its_steward_has_lost_but_not_the_writes_that_it_has_recorded() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "early");
    let writes = (0..100).map(|it| json!({"name": format!("{it:0300}"), "value": "eA=="}));
    let writes = json!({"writes": Value::from_iter(writes)}).to_string();
    let curl = cluster.curl("demo", 0);
    wait_until("a write", || {
        let json = ["Content-Type: application/json"];
        (curl.request("POST", "/v1/write", &json, writes.as_bytes())).status == 200
    });
    wait_until("an export of both", || {
        export(&cluster, &mut lines);
        nodes_of(&lines, "put").len() >= 100 && !reads(&lines).is_empty()
    });
    let bytes = |it: &PathBuf| fs::metadata(it).unwrap().len();
    let own = files_in(&spare.folder.join("data/audit"));
    assert!(own.iter().map(bytes).sum::<u64>() < 10_000);

    for steward in &cluster.manifest.nodes {
        for copy in files_in(&steward.data.join("audit-of-others")) {
            let mut spoilt = fs::read(&copy).unwrap();
            spoilt.iter_mut().skip(130).for_each(|it| *it ^= 1);
            fs::write(copy, spoilt).unwrap();
        }
    }
    assert!(spare.process.stop(Signal::TERM).success());
    fs::remove_dir_all(&spare.folder).unwrap();
    fs::remove_file(cluster.path("cursor")).unwrap();
    lines.clear();
    wait_until("every node's trail", || export(&cluster, &mut lines) != 5);
    assert_eq!(reads(&lines), [("early", 1)].into());
}

#[test]
fn a_node_that_no_steward_has_relieved_exits_with_1_although_it_stays_a_member() {
    let mut cluster = Cluster::start();
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "only-here");
    (cluster.manifest.nodes.clone().iter()).for_each(|it| cluster.kill(it));
    signal(spare.process.pid(), Signal::TERM);
    let stopped = wait_for("its stop", || {
        let exit = spare.process.exit();
        exit.is_none()
            .then(|| signal(spare.process.pid(), Signal::INT));
        exit
    });
    assert_eq!(stopped.code(), Some(1));
}

#[test]
#[should_panic(expected = "the export passes for whole")]
fn known_issue_an_emptied_registry_forgets_a_revoked_nodes_trail() {
    let (mut cluster, mut lines) = (Cluster::with(&["--nodes", "4"]), Vec::new());
    let revoked = cluster.manifest.nodes[3].id.clone();
    read(&cluster.curl("demo", 3), "early");
    wait_until("the registry to know of it", || {
        let verified = cluster.admin(&["audit", "verify", "--node", &revoked, "."]);
        verified.text().contains("its end is cut off")
    });
    cluster.admin(&["node", "revoke", &revoked]).ok();
    let replicas = cluster.manifest.registry.clone();
    replicas.iter().for_each(|it| cluster.kill(it));
    for replica in &replicas {
        fs::remove_dir_all(&replica.data).unwrap();
        cluster.restart(replica);
    }
    wait_until("the advice", || {
        cluster.admin(&["status"]).text().contains("--accept-empty")
    });
    cluster.admin(&["recover", "--accept-empty"]).ok();
    (0..3).for_each(|node| read(&cluster.curl("demo", node), "late"));
    wait_until("every node's trail", || export(&cluster, &mut lines) != 5);
    assert!(
        reads(&lines).contains_key("early") || !nodes_of(&lines, "gap").is_empty(),
        "the export passes for whole"
    );
}
