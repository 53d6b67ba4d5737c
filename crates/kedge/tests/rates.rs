//! Long jobs under a rate: the app's own, and that of a Vault from which it imports.

use std::{
    fs,
    time::{Duration, Instant},
};

use crate::common::vault::from_vault;
use crate::common::{Cluster, Run, wait_until};
use serde_json::{Value, json};

fn import(cluster: &Cluster, count: usize) -> Value {
    let lines: String = (0..count).map(|it| format!("N{it}=v{it}\n")).collect();
    fs::write(cluster.path("many.env"), lines).unwrap();
    let mut command = cluster.kedge("demo");
    command
        .args(["import", "--json"])
        .arg(cluster.path("many.env"));
    command.run().json()
}

#[test]
fn an_import_writes_only_what_is_left_and_a_long_read_waits_between_pages() {
    let cluster = Cluster::start();
    assert_eq!(import(&cluster, 3400)["created"], 3400);
    let rates = [
        "app",
        "rates",
        "demo",
        "--reads",
        "600",
        "--writes",
        "1",
        "--derives",
        "1",
    ];
    cluster.admin(&rates).ok();
    for node in 0..3 {
        wait_until("the rates", || {
            cluster.curl("demo", node).derive("a").status == 429
        });
    }
    let read = cluster.kedge("demo").args(["read", "--prefix", "N"]).run();
    assert_eq!(read.ok().lines().count(), 3400);
    let report = import(&cluster, 3405);
    assert_eq!([&report["created"], &report["unchanged"]], [5, 3400]);
}

#[test]
fn an_import_keeps_to_vaults_rate_and_to_what_its_token_may_read() {
    let cluster = Cluster::start();
    let mut refused_at = None;
    let team = from_vault(&cluster, "old/team", move |target| match target {
        "team/?list=true" => ("200 OK", json!({"keys": ["db"]})),
        "team/db" => match refused_at.replace(Instant::now()).map(|it| it.elapsed()) {
            None => ("429 Slow\r\nRetry-After: 2", json!(null)),
            Some(waited) if waited < Duration::from_secs(2) => ("400 Early", json!(null)),
            Some(_) => ("200 OK", json!({"a": 1})),
        },
        _ => ("403 Denied", json!(null)),
    });
    team.fails(0, "only what is under it");
    let one = from_vault(&cluster, "old/one", |target| match target {
        "one" => ("200 OK", json!({"b": 2})),
        _ => ("403 Denied", json!(null)),
    });
    one.fails(0, "only that secret");
    from_vault(&cluster, "old/none", |_| ("403 Denied", json!(null))).fails(7, "Vault denies");
    let for_a_day = |_: &str| ("429 Slow\r\nRetry-After: 86400", json!(null));
    from_vault(&cluster, "old", for_a_day).fails(1, "86400 s");
    assert_eq!(
        cluster.kedge("demo").arg("list").run().ok(),
        "one\nteam/db\n"
    );
}

#[test]
fn a_read_of_many_pages_has_every_secret_once_however_their_sizes_vary() {
    let cluster = Cluster::start();
    let size = |number: usize| match number {
        1500..1560 | 2900..2930 => 60_000,
        _ => number % 7 * 300,
    };
    let secrets = (0..3600).map(|it| (format!("p/{it:04}"), Value::from("x".repeat(size(it)))));
    let secrets: serde_json::Map<_, _> = secrets.collect();
    let mut import = cluster.kedge("demo");
    import
        .args(["import", "-"])
        .feed(json!(secrets).to_string().as_bytes())
        .ok();
    let read = cluster
        .kedge("demo")
        .args(["read", "--prefix", "p/", "p/2000"])
        .run()
        .ok();
    let found = read.lines().map(|line| Vec::from_iter(line.split('\t')));
    let expected = (0..3600).map(|it| (format!("p/{it:04}"), size(it).div_ceil(3) * 4));
    assert!(found.map(|it| (it[0].to_owned(), it[2].len())).eq(expected));
}

#[test]
fn a_tight_loop_on_429_gains_nothing_loses_nothing_and_stores_only_what_was_taken() {
    const RATE: u64 = 5;
    let cluster = Cluster::start();
    (cluster.admin(&[
        "app",
        "rates",
        "demo",
        "--writes",
        &RATE.to_string(),
        "--derives",
        "1",
    ]))
    .ok();
    wait_until("the rates", || {
        cluster.curl("demo", 0).derive("a").status == 429
    });
    let (began, mut statuses) = (Instant::now(), Vec::new());
    // Refusals add no debt, so the loop gets in again by itself.
    wait_until("a write passes after refusals", || {
        let (manifest, first) = (&cluster.manifest, statuses.len());
        let mut curl = std::process::Command::new("curl");
        curl.args([
            "-s",
            "--noproxy",
            "*",
            "-X",
            "PUT",
            "-d",
            "v",
            "-w",
            "\n%{http_code}\n",
        ]);
        curl.arg("--cacert").arg(&manifest.ca);
        curl.arg("--cert").arg(&manifest.apps["demo"].pem);
        curl.args(["--parallel", "--parallel-max", "32"]);
        curl.arg(format!(
            "{}/v1/secrets/n[{first}-{}]",
            manifest.nodes[0].url,
            first + 299
        ));
        let said = curl.run().ok();
        statuses.extend(said.lines().filter_map(|line| line.parse::<u16>().ok()));
        assert_eq!(statuses.len(), first + 300);
        statuses[..first].contains(&429) && statuses[first..].contains(&200)
    });
    let taken = statuses.iter().filter(|it| **it == 200).count();
    assert!(statuses.iter().all(|it| [200, 429].contains(it)));
    assert!(
        taken as u64 <= RATE * (began.elapsed().as_secs() + 2) + 1,
        "{taken}"
    );
    let stored = cluster.kedge("demo").arg("list").run().ok();
    assert_eq!(stored.lines().count(), taken);
}
