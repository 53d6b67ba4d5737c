//! `kedge-lab play`, with a loopback address standing in for each machine.

use std::fs;
use std::process::{Command, Output, Stdio};

use kedge_lab::host::network::Subnet;
use serde_json::Value;
use tempfile::TempDir;

const WORKLOAD: &str = "name = 'small'\nnodes = 3\nregistries = 1\napps = 3\nclients = 12\nsecrets = 60\n\
    [[phase]]\nseconds = 8\nderive_per_s = 100\nget_per_s = 100\nput_per_s = 40\ncas_per_s = 10\n\
    [[fault]]\nat_s = 1\ndo = 'add'\ntarget = 'nodes:1'\n\
    [[fault]]\nat_s = 4\ndo = 'rollback_disk'\ntarget = 'nodes:1'\n";
const ROLES: [&str; 9] = [
    "check",
    "load",
    "load",
    "authority",
    "registry",
    "node",
    "node",
    "node",
    "node",
];

/// Their folder, and the output of each machine, the check's first. The last machine gets `last_options` too.
fn play(workload: &str, last_options: &[&str]) -> (TempDir, Vec<Output>) {
    let folder = tempfile::tempdir().unwrap();
    let (subnet, _claim) = Subnet::claim().unwrap();
    let host = |number| subnet.server(0, number).unwrap();
    // Servers listen on every address, so the ports must be this test's own, and below the other labs' 7000.
    let first_port = 2000 + 30 * usize::from(host(0).octets()[1] - 100);
    let line = |(number, role)| {
        format!(
            "{role} local {}:{}\n",
            host(number),
            first_port + 3 * number
        )
    };
    let mut hosts: String = ROLES.iter().enumerate().map(line).collect();
    // Beside other servers, on the ports that the loads leave free.
    for number in 0..3 {
        let port = first_port + 3 + 2 * number;
        hosts += &format!("witness local {}:{port}\n", host(3 + number));
    }
    fs::write(folder.path().join("hosts"), hosts).unwrap();
    fs::write(folder.path().join("w.toml"), workload).unwrap();
    let start = |number| {
        let me = host(number);
        let args =
            format!("play w.toml --hosts hosts --json --server-threads 1 --me {me} --out {me}");
        let mut lab = Command::new(env!("CARGO_BIN_EXE_kedge-lab"));
        lab.current_dir(folder.path()).args(args.split(' '));
        lab.args(last_options.iter().filter(|_| number + 1 == ROLES.len()));
        lab.stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let machines: Vec<_> = (0..ROLES.len()).map(start).collect();
    let outputs = machines
        .into_iter()
        .map(|it| it.wait_with_output().unwrap());
    (folder, outputs.collect())
}

#[test]
fn machines_share_a_load_and_its_faults_and_one_checks_them_with_measured_clocks() {
    let (_, outputs) = play(WORKLOAD, &[]);
    assert!(outputs.iter().all(|it| it.status.success()), "{outputs:#?}");
    let report: Value = serde_json::from_slice(&outputs[0].stdout).unwrap();
    assert!(
        report["classes"][0]["answered"].as_u64() > Some(400),
        "{report:#}"
    );
    assert!(report["clock_error_ms"].as_f64() > Some(0.0), "{report:#}");
    for fault in [0, 1] {
        let served = report["faults"][fault]["served_after_s"]
            .as_array()
            .unwrap();
        assert!(
            matches!(&served[..], [node] if node[1].is_number()),
            "{report:#}"
        );
    }
}

#[test]
fn witnesses_on_other_machines_are_named_and_hear_of_the_writes() {
    let workload = WORKLOAD.split("[[fault]]").next().unwrap();
    let (folder, outputs) = play(&format!("witnesses = true\n{workload}"), &[]);
    assert!(outputs.iter().all(|it| it.status.success()), "{outputs:#?}");
    let files = kedge_lab::host::disk::files(folder.path()).into_iter();
    let metrics = files.filter(|it| it.to_string_lossy().contains("results/witness-"));
    let last_write = |file| {
        let text = fs::read_to_string(folder.path().join(file)).unwrap();
        let mut lines = text.lines();
        let version = lines.find_map(|it| it.strip_prefix("kedge_witness_version "))?;
        version.parse::<u64>().ok()
    };
    let told = Vec::from_iter(metrics.filter_map(last_write));
    let is_past_the_preload = |&version: &u64| version > 60;
    assert_eq!(told.len(), 3);
    assert!(told.iter().all(is_past_the_preload), "{told:?}");
}

#[test]
fn a_machine_with_another_workload_ends_the_run_everywhere() {
    let (_, outputs) = play(WORKLOAD, &["--seed", "2"]);
    assert!(
        outputs.iter().all(|it| it.status.code() == Some(3)),
        "{outputs:#?}"
    );
    let said = String::from_utf8_lossy(&outputs[0].stderr);
    assert!(said.contains("are not the check's"), "{said}");
}

/// Each restart ends a term, so the sequencer changes while the next is looked up.
#[test]
fn all_machines_strike_the_same_sequencer_while_it_keeps_changing() {
    let (mut workload, restarts) = (WORKLOAD.split("[[fault]]").next().unwrap().to_owned(), 8);
    for number in 0..restarts {
        let at_s = 1.0 + 0.7 * f64::from(number);
        workload += &format!("[[fault]]\nat_s = {at_s}\ndo = 'restart'\ntarget = 'sequencer'\n");
    }
    let (_, outputs) = play(&workload, &[]);
    assert!(outputs.iter().all(|it| it.status.success()), "{outputs:#?}");
    let struck = |output: &Output| {
        let said = String::from_utf8_lossy(&output.stderr);
        let victims = said.lines().filter_map(|it| it.split_once("sequencer ("));
        Vec::from_iter(victims.map(|(_, victim)| victim.to_owned()))
    };
    assert_eq!(struck(&outputs[0]).len(), restarts as usize, "{outputs:#?}");
    for server in &outputs[3..8] {
        assert_eq!(struck(server), struck(&outputs[0]));
    }
}
