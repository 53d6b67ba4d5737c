//! Kept versions, their quota, and undoing a bad deploy.

use std::thread;

use crate::common::{Cluster, Ran, Run, kedge, wait_until};
use serde_json::{Value, json};

fn run(cluster: &Cluster, profile: &str, line: &str, input: &str) -> Ran {
    let mut command = kedge(cluster.path(&format!("{profile}.toml")));
    command.args(line.split(' ')).feed(input.as_bytes())
}

fn with_app(options: &str, instances: &[&str]) -> Cluster {
    let cluster = Cluster::start();
    let admin = |line: String| cluster.admin(&Vec::from_iter(line.split(' '))).ok();
    admin(format!("app create pay {options}"));
    for name in instances {
        admin(format!(
            "app issue pay --write --instance {name} --out {name}.toml"
        ));
    }
    cluster
}

fn history(cluster: &Cluster, name: &str) -> Vec<Value> {
    let mut history = run(cluster, "ops", &format!("history --json {name}"), "").json();
    std::mem::take(history["versions"].as_array_mut().unwrap())
}

/// A time after all writes so far, and before all later ones.
fn moment(cluster: &Cluster) -> u64 {
    let now = || {
        run(cluster, "ops", "put clock", "tick").ok();
        history(cluster, "clock")[0]["written"].as_u64().unwrap()
    };
    let moment = now();
    wait_until("later seconds", || now() > moment + 1);
    moment
}

fn actions(ran: &Ran) -> Value {
    let action = |it: &Value| {
        (
            it["name"].as_str().unwrap().to_owned(),
            it["action"].clone(),
        )
    };
    ran.json()["secrets"]
        .as_array()
        .unwrap()
        .iter()
        .map(action)
        .collect()
}

#[test]
fn a_deploy_by_two_pods_is_undone_and_what_cannot_be_is_named() {
    let cluster = with_app("--versions 3", &["ops", "pod-1", "pod-2"]);
    let ask = |who, line: &str, input| run(&cluster, who, line, input);
    for name in [
        "db/twice",
        "db/thrice",
        "db/erased",
        "db/anew",
        "db/same",
        "other",
    ] {
        ask("ops", &format!("put {name}"), "good").ok();
    }
    let good = moment(&cluster);
    for pod in ["pod-1", "pod-2"] {
        for name in ["db/twice", "db/thrice", "db/new", "other"] {
            ask(pod, &format!("put {name}"), "bad").ok();
        }
    }
    ask("pod-1", "put db/thrice", "bad").ok();
    ask("pod-1", "delete db/erased", "").ok();
    ask("pod-1", "delete db/anew", "").ok();
    ask("pod-1", "put db/anew", "bad").ok();
    let writers = history(&cluster, "db/twice")
        .into_iter()
        .map(|it| it["writer"].clone());
    assert_eq!(Vec::from_iter(writers), ["pod-2", "pod-1", "ops"]);
    let bad = moment(&cluster);

    let rollback = format!("rollback db/ --to {good}");
    let plan = json!({"db/twice": "restore", "db/new": "hide", "db/thrice": "lost", "db/erased": "lost", "db/anew": "lost"});
    assert_eq!(
        actions(&ask("ops", &format!("{rollback} --json --dry-run"), "")),
        plan
    );
    ask("ops", &rollback, "yes\n").fails(1, "--yes");
    assert_eq!(ask("ops", "get db/twice", "").ok(), "bad");

    let done = ask("ops", &format!("{rollback} --json --yes"), "");
    assert_eq!((actions(&done), done.code), (plan, Some(3)));
    let values = ["db/twice", "db/new", "db/anew", "other"]
        .map(|it| ask("ops", &format!("get {it}"), "").text());
    assert_eq!(values, ["good", "", "bad", "bad"]);

    ask("ops", &format!("rollback db/ --to {bad} --yes"), "");
    for name in ["db/twice", "db/new"] {
        assert_eq!(ask("ops", &format!("get {name}"), "").ok(), "bad");
    }
}

#[test]
fn a_rollback_leaves_alone_what_changes_after_its_plan() {
    let cluster = with_app("--versions 10", &["ops"]);
    let put = |name, value| run(&cluster, "ops", &format!("put db/{name}"), value).ok();
    let _ = [put("a", "good"), put("b", "good")];
    let good = moment(&cluster);
    let _ = [put("a", "bad"), put("b", "bad")];

    // `script` gives it a terminal, at which it waits for an answer.
    let (log, answer) = (cluster.path("terminal.txt"), cluster.path("answer"));
    let line = format!(
        r#"'{}' --profile ops.toml rollback db/ --to {good}"#,
        crate::common::KEDGE
    );
    let shell = r#"(until [ -e answer ]; do sleep 0.1; done; echo yes) | timeout 120 script -qefc "$0" terminal.txt"#;
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", shell, &line])
        .current_dir(cluster.path(""));
    let asking = thread::spawn(move || command.run());
    let is_asking = || std::fs::read_to_string(&log).is_ok_and(|it| it.contains("Type yes"));
    wait_until("the question", is_asking);
    put("b", "mended by hand");
    std::fs::write(answer, "").unwrap();

    assert_eq!(asking.join().unwrap().code, Some(4));
    assert_eq!(run(&cluster, "ops", "get db/a", "").ok(), "good");
    assert_eq!(run(&cluster, "ops", "get db/b", "").ok(), "mended by hand");
}

#[test]
fn old_versions_give_way_before_a_put_is_refused() {
    let cluster = with_app("--max-bytes 8000", &["ops"]);
    let value = "x".repeat(1000);
    for _ in 0..12 {
        run(&cluster, "ops", "put a", &value).ok();
    }
    // Five take 4,768 bytes, and six would pass three quarters of the quota.
    assert_eq!(history(&cluster, "a").len(), 5);
    run(&cluster, "ops", "put b", &value.repeat(3)).ok();
    run(&cluster, "ops", "put a", &value.repeat(4)).ok();
    assert_eq!(history(&cluster, "a").len(), 2);
}

#[test]
fn a_plan_reads_only_the_histories_of_what_has_changed() {
    let cluster = with_app("--versions 2", &["ops"]);
    let many = Value::from_iter((0..1500).map(|it| (format!("many/{it}"), "old")));
    run(&cluster, "ops", "import --as-is -", &many.to_string()).ok();
    let line = format!("rollback many/ --json --dry-run --to {}", moment(&cluster));
    run(&cluster, "ops", "put many/999", "new").ok();
    let plan = run(&cluster, "ops", &line, "");
    assert_eq!(
        (plan.code, actions(&plan)),
        (Some(0), json!({"many/999": "restore"}))
    );
    let trail = crate::common::wait_for("the read's record", || {
        let trail = cluster.admin(&["audit", "export"]).ok();
        let is_read = |it: &str| it.contains(r#""event":"get""#) && it.contains("many/999");
        trail.lines().any(is_read).then_some(trail)
    });
    assert!(trail.matches(r#""event":"list""#).count() < 500);
}
