//! `kedge-lab run` with a toll for each packet.

use std::fs;
use std::ops::Range;
use std::process::Command;

use serde_json::Value;

/// The share of 500 derives a second that were on time, and the most packets that one second brought to the node.
fn run(toll_us: u32) -> (f64, u64) {
    let folder = tempfile::tempdir().unwrap();
    let workload = format!(
        "name = 'toll'\nnodes = 1\nregistries = 1\napps = 3\nclients = 100\nsecrets = 3\nplain_share = 1.0\n\
         toll = {{ node_us = {toll_us}, node_cores = 1, replica_us = 0, replica_cores = 1 }}\n\
         [[phase]]\nseconds = 3\nderive_per_s = 500\n"
    );
    fs::write(folder.path().join("w.toml"), workload).unwrap();
    let mut lab = Command::new(env!("CARGO_BIN_EXE_kedge-lab"));
    lab.current_dir(folder.path());
    let output = lab.args("run w.toml --json --out out".split(' ')).output();
    let output = output.unwrap();
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(report["violation_count"], 0);
    let packets = fs::read_to_string(folder.path().join("out/packets.csv")).unwrap();
    let tcp_to_nodes = |row: &str| row.split(',').nth(2)?.parse().ok();
    let most = packets.lines().filter_map(tcp_to_nodes).max().unwrap();
    (report["figures"][0]["value"].as_f64().unwrap(), most)
}

#[test]
#[ignore = "needs root, /dev/net/tun and three cores"]
fn packets_that_cost_more_than_a_core_has_make_requests_late() {
    let (free, packets) = run(0);
    assert!(free > 0.8 && packets >= 400, "{free} {packets}");
    let (dear, _) = run(2000);
    assert!(dear < 0.6, "{dear}");
}

#[test]
#[ignore = "needs root and /dev/net/tun"]
fn the_wire_carries_out_a_partition_and_a_small_tunnel_is_blamed_for_its_queue() {
    let folder = tempfile::tempdir().unwrap();
    let report = |tunnel_us: u32, rest: &str| {
        let workload = format!(
            "name = 'toll'\nnodes = 1\nregistries = 1\napps = 3\nclients = 20\nsecrets = 3\n\
             toll = {{ tunnel = {{ us = {tunnel_us}, packets = 999, clients_only = true }} }}\n\
             [[phase]]\nseconds = 4\nget_per_s = 100\n{rest}"
        );
        fs::write(folder.path().join("w.toml"), workload).unwrap();
        let mut lab = Command::new(env!("CARGO_BIN_EXE_kedge-lab"));
        let output = lab.current_dir(&folder).args(["run", "w.toml", "--json"]);
        serde_json::from_slice::<Value>(&output.output().unwrap().stdout).unwrap()
    };
    let cut = report(1, "[[fault]]\nat_s = 1\ndo = 'partition'\ntarget = 'all'");
    let first = &cut["causes"][0];
    assert!(
        first["when"] == "as a fault began" && first["with_queue"] == 0,
        "{cut}"
    );
    let jammed = report(10_000, "derive_per_s = 100");
    assert!(
        jammed["causes"][0]["with_queue"].as_u64() > Some(100),
        "{jammed}"
    );
}

fn figure_of_a_plain_flood(name: &str) -> f64 {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_kedge-lab"));
    lab.args(["run", "../workloads/toll/plain-3x.toml", "--json"]);
    let report: Value = serde_json::from_slice(&lab.output().unwrap().stdout).unwrap();
    assert_eq!(report["violation_count"], 0);
    let figures = report["figures"].as_array().unwrap();
    let figure = figures.iter().find(|it| it["name"] == name);
    figure.unwrap()["value"].as_f64().unwrap()
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
fn a_flood_of_plain_clients_stops_no_node() {
    assert_eq!(figure_of_a_plain_flood("max_nodes_stopped"), 0.0);
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
#[should_panic(expected = "a sequencer is replaced")]
fn known_issue_a_flood_of_plain_clients_ends_a_term_in_most_runs() {
    for _ in 0..3 {
        let ended = figure_of_a_plain_flood("max_terms_ended");
        assert!(ended <= 2.0, "it has got worse: {ended}");
        assert!(ended == 0.0, "a sequencer is replaced");
    }
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
fn known_issue_a_flood_of_plain_clients_leaves_little_on_time() {
    // A third of them would be the capacity.
    let (share, _) = share_on_time("plain-3x", 10..20);
    assert!(share < 0.25, "{share}");
}

/// Of the derives in these seconds. Also whether the workload's own bounds were met.
fn share_on_time(workload: &str, seconds: Range<u32>) -> (f64, bool) {
    let folder = tempfile::tempdir().unwrap();
    let (mut lab, out) = (
        Command::new(env!("CARGO_BIN_EXE_kedge-lab")),
        folder.path().join("out"),
    );
    lab.args([
        "run",
        &format!("../workloads/toll/{workload}.toml"),
        "--out",
    ]);
    let status = lab.arg(&out).output().unwrap().status;
    assert!(matches!(status.code(), Some(0 | 2)), "{status}");
    let waits = fs::read_to_string(out.join("waits.csv")).unwrap();
    let total = |column| -> f64 {
        let count = |second| {
            let start = format!("{second},derive,");
            let row = waits.lines().find_map(|it| it.strip_prefix(&start));
            row?.split(',').nth(column)?.parse::<f64>().ok()
        };
        seconds.clone().map(|it| count(it).unwrap()).sum()
    };
    (total(2) / total(0), status.success())
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
fn known_issue_a_rush_of_new_clients_is_not_all_in_2_s_after_it() {
    let (share, meets_bounds) = share_on_time("arrivals-5x", 22..23);
    assert!(meets_bounds && (0.5..0.95).contains(&share), "{share}");
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
fn the_dials_of_a_fleet_that_has_outgrown_its_tunnels_do_not_keep_them_full() {
    let (share, _) = share_on_time("tunnel", 57..62);
    assert!(share > 0.9, "{share}");
}

#[test]
#[ignore = "needs root, /dev/net/tun and six cores"]
fn a_takeovers_backlog_does_not_wait_for_a_cold_links_window() {
    let folder = tempfile::tempdir().unwrap();
    let (mut lab, out) = (
        Command::new(env!("CARGO_BIN_EXE_kedge-lab")),
        folder.path().join("out"),
    );
    lab.args([
        "run",
        "../workloads/late/backlog-after-a-takeover.toml",
        "--server-threads",
        "1",
        "--out",
    ]);
    assert!(lab.arg(&out).output().unwrap().status.success());
    let waits = fs::read_to_string(out.join("waits.csv")).unwrap();
    let median_ms = |second| {
        let row = waits
            .lines()
            .find_map(|it| it.strip_prefix(&format!("{second},put,")));
        row.unwrap()
            .split(',')
            .nth(3)
            .unwrap()
            .parse::<f64>()
            .unwrap()
    };
    // Each was over 1,000 while the link's own connection carried it alone.
    assert!(median_ms(5) < 750.0 && median_ms(12) < 500.0, "{waits}");
}
