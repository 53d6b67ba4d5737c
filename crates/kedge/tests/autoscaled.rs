//! The audit trails of nodes that come and go, and take their disks with them.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead as _, BufReader},
    net::TcpStream,
    path::{Path, PathBuf},
    process::Stdio,
};

use kedge_server::config::{ConfigFile as _, NodeConfig};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{
    Cluster, Curl, Run as _, Running, kedge, own_address,
    settings::{config_of, reconfigure},
    signal,
    snapshots::{copy, put_back},
    wait_for, wait_until,
};

struct Spare {
    id: Value,
    address: String,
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
            address: address.to_string(),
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

/// A node serves a read, and gets this order. The registry then loses its disks. Returns that node's id, and an export.
fn export_after_an_emptied_registry(order: &str) -> (Cluster, String, Vec<Value>) {
    let (mut cluster, mut lines) = (Cluster::with(&["--nodes", "4"]), Vec::new());
    let revoked = cluster.manifest.nodes[3].id.clone();
    read(&cluster.curl("demo", 3), "early");
    wait_until("the registry to know of it", || {
        let verified = cluster.admin(&["audit", "verify", "--node", &revoked, "."]);
        verified.text().contains("its end is cut off")
    });
    cluster.admin(&["node", order, &revoked]).ok();
    if order == "remove" {
        wait_until("it to be gone", || cluster.status()["margin"]["slots"] == 3);
    }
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
    (cluster, revoked, lines)
}

#[test]
fn a_removed_nodes_trail_that_an_emptied_registry_has_forgotten_is_one_gap() {
    let (cluster, removed, mut lines) = export_after_an_emptied_registry("remove");
    export(&cluster, &mut lines);
    let gaps = nodes_of(&lines, "gap");
    assert_eq!(gaps.iter().filter(|it| ***it == removed).count(), 1);
}

#[test]
fn a_revoked_nodes_trail_that_an_emptied_registry_has_forgotten_is_a_gap() {
    let (cluster, revoked, mut lines) = export_after_an_emptied_registry("revoke");
    // Once, and not for a machine that this registry knows never to have joined.
    let unlisted = ["node", "revoke", "--unlisted", &"ab".repeat(16)];
    cluster.admin(&unlisted).ok();
    export(&cluster, &mut lines);
    let gaps = nodes_of(&lines, "gap");
    assert_eq!(gaps.iter().filter(|it| ***it == revoked).count(), 1);
    assert!(!gaps.contains(&&json!(unlisted[3])));
}

#[test]
fn a_copy_that_grows_after_its_trails_end_is_fetched_again() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "last");
    assert!(spare.process.stop(Signal::TERM).success());
    let folders = (cluster.manifest.nodes.iter()).map(|it| it.data.join("audit-of-others"));
    let copies = folders.flat_map(|it| files_in(&it));
    let copies = Vec::from_iter(copies.map(|it| (fs::read(&it).unwrap(), it)));
    for (whole, path) in &copies {
        fs::write(path, &whole[..50]).unwrap();
    }
    wait_until("its end", || export(&cluster, &mut lines) != 5);
    assert!(reads(&lines).is_empty());
    for (whole, path) in &copies {
        fs::write(path, whole).unwrap();
    }
    for _ in 0..2 {
        export(&cluster, &mut lines);
        assert_eq!(reads(&lines), [("last", 1)].into());
    }
}

#[test]
fn neither_a_new_key_nor_a_leavers_return_during_an_export_is_a_loss() {
    let mut cluster = Cluster::with(&["--nodes", "4"]);
    // Trails are printed in this order.
    let mut order = [0, 1, 2, 3];
    order.sort_by_key(|it| cluster.manifest.nodes[*it].id.clone());
    let [busy, other, _, leaver] = order;
    let node = cluster.manifest.nodes[leaver].clone();
    let mut config = NodeConfig::load(&config_of(&node)).unwrap();
    config.leave_on_stop = true;
    config.save(&config_of(&node)).unwrap();
    cluster.stop(&node, Signal::TERM);
    cluster.restart(&node);
    read(&cluster.curl("demo", leaver), "before");
    let names = json!({"names": Value::from_iter((0..500).map(|it| format!("{it:0300}")))});
    let json = ["Content-Type: application/json", "X-Request-Id: many"];
    wait_until("more lines than a pipe takes", || {
        (cluster.curl("demo", busy)).request(
            "POST",
            "/v1/read",
            &json,
            names.to_string().as_bytes(),
        );
        cluster.admin(&["audit", "export"]).stdout.len() > 200_000
    });
    let node = cluster.manifest.nodes[leaver].clone();
    cluster.stop(&node, Signal::TERM);

    let mut command = kedge(&cluster.manifest.admin);
    let command = command.args(["audit", "export"]).stdout(Stdio::piped());
    let mut export = command.spawn().unwrap();
    let lines = BufReader::new(export.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|it| it.unwrap().parse::<Value>().unwrap());
    lines.find(|it| it["event"] == "get").unwrap();
    cluster.admin(&["root", "replace"]).ok();
    cluster.restart(&node);
    wait_until("records of both under the new key", || {
        read(&cluster.curl("demo", other), "other");
        read(&cluster.curl("demo", leaver), "returned");
        let stays = cluster.manifest.nodes.iter().filter(|it| it.id != node.id);
        let find = ["audit", "find", "--json", "--request-id", "returned"].into_iter();
        let line = Vec::from_iter(find.chain(stays.map(|it| it.data.to_str().unwrap())));
        cluster.admin(&line).json()["matches"] != 0
    });
    let lines = Vec::from_iter(lines);
    let is_odd = |it: &&Value| it["event"] == "gap" || it["event"] == "unclosed";
    assert_eq!(lines.iter().find(is_odd), None);
    assert!(reads(&lines).contains_key("other"));
    assert!(matches!(export.wait().unwrap().code(), Some(0 | 5)));
}

#[test]
fn a_cursor_with_thousands_of_silent_nodes_goes_on_and_forgets_those_that_nobody_knows() {
    let (cluster, mut lines) = (Cluster::start(), Vec::new());
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    let text = || fs::read_to_string(cluster.path("cursor")).unwrap();
    let mut cursor: Value = text().parse().unwrap();
    for number in 1..=7000 {
        let place = json!({"chains": {}, "kept": [], "was_silent": true});
        cursor["trails"][format!("{number:032x}")] = place;
    }
    fs::write(cluster.path("cursor"), cursor.to_string()).unwrap();
    wait_until("a whole export", || export(&cluster, &mut lines) == 0);
    assert!(nodes_of(&lines, "caught_up").len() >= 7000);
    wait_until("a small cursor", || {
        export(&cluster, &mut lines) == 0 && text().len() < 5000
    });
}

#[test]
fn a_node_that_was_off_at_a_cursors_first_run_gives_nothing_from_before_its_since() {
    let (mut cluster, mut lines) = (Cluster::start(), Vec::new());
    let time_of = |cluster: &Cluster, node, id| {
        wait_for("its record", || {
            read(&cluster.curl("demo", node), id);
            let all = cluster.admin(&["audit", "export"]).text();
            let line = all.lines().rfind(|it| it.contains(id))?;
            Some(line.parse::<Value>().unwrap()["time"].as_str()?.to_owned())
        })
    };
    time_of(&cluster, 2, "too-old");
    let off = cluster.manifest.nodes[2].clone();
    cluster.stop(&off, Signal::TERM);
    let stopped = time_of(&cluster, 0, "stopped");
    let since = wait_for("a later time", || {
        Some(time_of(&cluster, 0, "later")).filter(|it| *it > stopped)
    });
    let first = ["audit", "export", "--cursor", "cursor", "--since", &since];
    assert_eq!(cluster.admin(&first).code, Some(5));
    cluster.restart(&off);
    read(&cluster.curl("demo", 2), "new");
    wait_until("its trail", || {
        export(&cluster, &mut lines) == 0 && reads(&lines).contains_key("new")
    });
    assert!(!reads(&lines).contains_key("too-old"));
}

#[test]
fn a_node_that_is_stopped_before_it_has_a_view_does_not_pass_its_earlier_boots_for_handed_over() {
    let mut cluster = Cluster::start();
    let [mut spare] = spares(&cluster);
    read(&spare.curl, "earlier");
    let data = spare.folder.join("data");
    wait_until("a file", || !files_in(&data.join("audit")).is_empty());
    spare.process.stop(Signal::KILL);
    let servers = [&cluster.manifest.registry[..], &cluster.manifest.nodes[..]].concat();
    servers.iter().for_each(|it| cluster.kill(it));
    spare.process = Running::serve("node", &spare.folder);
    wait_until("its port", || TcpStream::connect(&spare.address).is_ok());
    assert_eq!(spare.process.stop(Signal::TERM).code(), Some(1));
}

#[test]
fn a_leaver_that_only_another_spare_relieves_leaves_it_a_copy_and_exits_with_1() {
    let cluster = Cluster::start();
    for steward in &cluster.manifest.nodes {
        fs::write(steward.data.join("audit-of-others"), "no folder").unwrap();
    }
    let [mut leaver, other] = spares(&cluster);
    read(&other.curl, "serves");
    read(&leaver.curl, "last");
    assert_eq!(leaver.process.stop(Signal::TERM).code(), Some(1));
    let data = other.folder.join("data");
    let find = ["audit", "find", "--json", "--request-id", "last"];
    let found = cluster.admin(&[&find[..], &[data.to_str().unwrap()]].concat());
    assert_ne!(found.json()["matches"], 0);
}
