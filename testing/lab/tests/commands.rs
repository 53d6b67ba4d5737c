//! The `kedge-lab` commands, as a user runs them.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use kedge_lab::host::network::Subnet;
use kedge_lab::host::process::{Group, find_program};
use kedge_lab::layout::{Manifest, Operator};
use kedge_lab::record::{self, SECOND};
use kedge_lab::wait;
use serde_json::Value;

const SMALL: &str = "name = 'small'\nnodes = 3\nregistries = 3\napps = 3\nclients = 12\nplain_share = 0.3\nsecrets = 60\n\
    [[phase]]\nseconds = 2\nderive_per_s = 100\nget_per_s = 100\nput_per_s = 40\ncas_per_s = 10\nlist_per_s = 10\n";

fn lab(folder: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kedge-lab"));
    command.current_dir(folder).args(args.split(' '));
    command
}

#[track_caller]
fn finish(command: &mut Command, codes: &[i32]) -> String {
    let Output {
        status,
        stdout,
        stderr,
    } = command.output().unwrap();
    let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(
        codes.contains(&status.code().unwrap()),
        "{status}\n{stderr}\n{stdout}"
    );
    stdout
}

fn report(command: &mut Command, codes: &[i32]) -> Value {
    serde_json::from_str(&finish(command.arg("--json"), codes)).unwrap()
}

fn answered(report: &Value) -> u64 {
    let classes = report["classes"].as_array().unwrap();
    classes
        .iter()
        .map(|class| class["answered"].as_u64().unwrap())
        .sum()
}

/// A busy test machine may miss the bounds on waits, but no figure may be "never".
#[test]
fn a_small_harborline_keeps_every_promise_and_recovers_from_every_fault() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(
        folder.path().join("w.toml"),
        include_str!("../../workloads/harborline.toml"),
    )
    .unwrap();
    let args =
        "run w.toml --nodes 6 --scale 0.005 --secrets 1000 --clients 60 --seconds 48 --out out";
    let report = report(&mut lab(folder.path(), args), &[0, 2]);
    assert_eq!(report["undecided_secrets"], 0);
    for figure in report["figures"].as_array().unwrap() {
        assert!(figure["value"].is_number(), "{report:#}");
    }
    assert!(answered(&report) > 16_000, "{report:#}");
    let waits = fs::read_to_string(folder.path().join("out/waits.csv")).unwrap();
    assert!(waits.contains("\n47,derive,"), "{waits}");
}

#[test]
fn every_kind_of_fault_leaves_every_answer_right() {
    let workloads = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
    let report = report(&mut lab(&workloads, "run every-fault.toml"), &[0]);
    assert!(answered(&report) > 8000, "{report:#}");
}

#[test]
fn each_abuse_reaches_the_nodes_and_leaves_the_others_answers_right() {
    let workloads = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
    let args = "run abuse.toml --nodes 3 --scale 0.001 --secrets 200 --clients 30 --seconds 40";
    let report = report(&mut lab(&workloads, args), &[0, 2]);
    let events = report["events"].as_array().unwrap().iter();
    let got_through = |event: &&Value| {
        let signs = ["× connected", "× key", " revoked"];
        signs
            .iter()
            .any(|sign| event[1].as_str().unwrap().contains(sign))
    };
    assert!(events.filter(got_through).count() >= 10, "{report:#}");
}

#[test]
fn a_cold_fleet_logs_in_and_reads_its_own_apps_secrets() {
    let workloads = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
    let args =
        "run cold-logins.toml --nodes 3 --scale 0.002 --secrets 200 --clients 24 --seconds 3";
    let report = report(&mut lab(&workloads, args), &[0, 2]);
    assert!(answered(&report) > 500, "{report:#}");
}

#[test]
fn a_missed_expectation_exits_2_and_a_mistake_exits_3() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(
        folder.path().join("w.toml"),
        format!("{SMALL}[expect]\nget_p99_ms = 0\n"),
    )
    .unwrap();
    let printed = finish(&mut lab(folder.path(), "run w.toml"), &[2]);
    assert_eq!(printed.matches("MISSED").count(), 1, "{printed}");
    finish(&mut lab(folder.path(), "run w.toml --scale 0"), &[3]);
    finish(&mut lab(folder.path(), "run w.toml --scales 1"), &[3]);
}

#[test]
fn the_separate_steps_share_a_load_and_the_check_needs_every_write() {
    let temporary = tempfile::tempdir().unwrap();
    let folder = temporary.path();
    let (subnet, _claim) = Subnet::claim().unwrap();
    let servers = [
        ("authority", 0),
        ("registry", 0),
        ("node", 0),
        ("node", 1),
        ("node", 2),
    ];
    let line =
        |(host, (role, _))| format!("{role} local {}:7300\n", subnet.server(0, host).unwrap());
    fs::write(
        folder.join("hosts"),
        (0..).zip(servers).map(line).collect::<String>(),
    )
    .unwrap();
    fs::write(folder.join("w.toml"), SMALL).unwrap();
    finish(&mut lab(folder, "layout hosts --out c"), &[0]);

    let group = Group::new().unwrap();
    let _running = servers.map(|(role, number)| {
        let mut serve = Command::new(find_program("kedge").unwrap());
        serve
            .args(["serve", role])
            .arg(folder.join(format!("c/{role}-{number}/server.toml")));
        group.spawn(serve.stderr(Stdio::null())).unwrap()
    });
    let operator = Operator {
        kedge: find_program("kedge").unwrap(),
        folder: folder.join("c"),
    };
    wait::for_ok("the cluster is up", || operator.run(&["status"])).unwrap();
    let both = |step: &str| {
        std::thread::scope(|scope| {
            for share in 0..2 {
                let args = format!("{step} w.toml --cluster c --share {share}/2");
                scope.spawn(move || finish(&mut lab(folder, &args), &[0]));
            }
        })
    };
    both("preload --records before");
    both(&format!(
        "load --records during --start-at {}",
        record::now() / SECOND + 10
    ));

    let whole = report(
        &mut lab(
            folder,
            "check w.toml during --earlier before --node c/node-1",
        ),
        &[0],
    );
    assert!(answered(&whole) > 0, "{whole:#}");
    // Without the first writes, the values that were read are ones that nobody sent.
    let partial = report(&mut lab(folder, "check w.toml during"), &[1]);
    assert_eq!(partial["violations"][0]["promise"], "saved");
}

#[test]
fn bench_prints_every_figure_of_every_operation() {
    let args = "bench --seconds 1 --clients 2 --in-flight 2 --client-threads 1 --server-threads 1";
    let printed = finish(&mut lab(Path::new("."), args), &[0]);
    let rates = printed
        .lines()
        .filter_map(|line| line.split_once(".per_cpu_s "));
    let named: Vec<_> = rates
        .filter(|(_, rate)| rate.parse::<f64>().unwrap() > 0.0)
        .map(|(name, _)| name)
        .collect();
    let all = "derive_plain derive batch hmac get_plain get put_plain put list connect";
    assert_eq!(named.join(" "), all);
}

#[test]
fn bench_times_newcomers_with_certificates_and_with_tokens() {
    let args = "bench --arrivals 10 --seconds 1 --clients 20 --client-threads 1 --server-threads 1";
    let printed = finish(&mut lab(Path::new("."), args), &[0]);
    let counts = (printed.lines()).filter_map(|line| line.split_once(".handshakes "));
    let ways = counts.filter(|(_, count)| count.parse::<f64>().unwrap() >= 0.5);
    assert_eq!(Vec::from_iter(ways.map(|it| it.0)), ["arrival", "login"]);
}

#[test]
fn compare_times_the_chosen_rows_and_refuses_an_unknown_one() {
    let args = "compare --runs 1 --seconds 1 --only bare3.http2,agent_one,command";
    let printed = finish(&mut lab(Path::new("."), args), &[0]);
    let rows = printed.lines().filter_map(|line| line.split(' ').next());
    let expected = ["row", "bare3.http2", "kedge3.agent_one", "kedge3.command"];
    assert_eq!(rows.collect::<Vec<_>>(), expected);
    finish(&mut lab(Path::new("."), "compare --only nothing"), &[3]);
}

#[test]
fn the_servers_die_with_a_lab_that_is_killed() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("w.toml"), SMALL).unwrap();
    let group = Group::new().unwrap();
    let run = group
        .spawn(lab(folder.path(), "run w.toml --seconds 600 --out out").stderr(Stdio::null()))
        .unwrap();
    let log = folder.path().join("out/node-0/server.log");
    wait::until("a node starts", || log.exists()).unwrap();
    let address = &Manifest::read(&folder.path().join("out")).unwrap().nodes[0]
        .site
        .address;
    let ports = [address.clone(), address.replace(":7200", ":7201")];
    let listening = || {
        ports
            .iter()
            .filter(|port| TcpStream::connect(port).is_ok())
            .count()
    };
    wait::until("the node and its proxy listen", || listening() == 2).unwrap();
    run.end().unwrap();
    wait::until("both have gone", || listening() == 0).unwrap();
}
