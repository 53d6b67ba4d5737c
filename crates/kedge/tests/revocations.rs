//! Revoking, restoring and destroying on a running cluster.

use std::fs;

use crate::common::{Cluster, Ran, wait_until};

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

#[test]
fn a_revoked_app_loses_nothing_until_its_destruction_is_confirmed() {
    let cluster = Cluster::start();
    admin(&cluster, "app create old").ok();
    admin(&cluster, "app issue old --write --out old.toml").ok();
    let old = cluster.curl_with(&cluster.path("old.pem"), 0);
    old.put("name", "value").ok();
    cluster.curl("demo", 0).put("name", "bystander").ok();
    let key = old.derive("path").ok();

    let announce = || {
        admin(&cluster, "app revoke old").ok();
        let announced = admin(&cluster, "app destroy old --wait 5s").ok();
        assert!(announced.contains("every secret of app old"), "{announced}");
        assert_eq!(old.get("name").status, 403);
        wait_until("the wait's end", || {
            admin(&cluster, "status").text().contains("in 0 h 0 min")
        });
    };
    admin(&cluster, "app destroy old").fails(1, "revoke it first");
    announce();
    admin(&cluster, "app restore old").ok();
    assert_eq!(
        (old.get("name").ok(), old.derive("path").ok()),
        ("value".into(), key)
    );
    admin(&cluster, "app destroy old --confirm").fails(1, "announce it first");

    announce();
    admin(&cluster, "app destroy old --confirm").ok();
    admin(&cluster, "app restore old").fails(1, "was destroyed");
    assert_eq!(cluster.curl("demo", 1).get("name").ok(), "bystander");
}

#[test]
fn a_file_of_100_000_instances_is_revoked_whole_in_small_orders() {
    let cluster = Cluster::start();
    admin(
        &cluster,
        "app issue demo --instance i-77777 --out stolen.toml",
    )
    .ok();
    let stolen = cluster.curl_with(&cluster.path("stolen.pem"), 1);
    let list = String::from_iter((0..100_000).map(|it| format!("i-{it}\r\n")));
    fs::write(cluster.path("list.txt"), format!("\u{feff}{list}")).unwrap();
    stolen.derive("path").ok();

    let revoke = || {
        admin(
            &cluster,
            "--json app revoke demo --from-file list.txt --issued-elsewhere",
        )
        .json()
    };
    assert_eq!(revoke()["changed"], true);
    assert_eq!(stolen.derive("path").status, 403);
    assert_eq!(revoke()["changed"], false);
    cluster.curl("demo", 1).put("name", "value").ok();
    let apps = admin(&cluster, "--json app list").json();
    assert_eq!(apps["apps"]["demo"]["revoked_clients"], 100_000);

    admin(&cluster, "app restore demo --instance i-77777").ok();
    stolen.derive("path").ok();
    let log = admin(&cluster, "admin log --all").ok();
    let lists = log.split("the list of ").skip(1);
    let sizes = lists.map(|it| it.split(' ').next().unwrap().parse().unwrap());
    let sizes: Vec<usize> = sizes.collect();
    assert_eq!(sizes.iter().sum::<usize>(), 2 * 100_000, "{log}");
    assert!(sizes.iter().all(|it| *it <= 2048));
}

#[test]
fn a_cluster_whose_every_node_was_revoked_comes_back_whole() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("name", "value").ok();
    let nodes = cluster.manifest.nodes.clone();
    for node in &nodes {
        cluster.kill(node);
        admin(&cluster, &format!("node revoke {}", node.id)).ok();
    }
    assert!(
        admin(&cluster, "status")
            .text()
            .contains("kedge node restore")
    );
    for node in &nodes {
        admin(&cluster, &format!("node restore {:.8}", node.id)).ok();
        cluster.restart(node);
    }
    cluster.await_safe();
    assert_eq!(cluster.curl("demo", 2).get("name").ok(), "value");
}

#[test]
fn a_revocation_fails_if_it_misses_an_issued_name_by_a_keystroke() {
    let cluster = Cluster::start();
    admin(&cluster, "app issue demo --instance api").ok();
    fs::write(cluster.path("list.txt"), "pai\n").unwrap();
    for target in ["--instance apl", "--from-file list.txt"] {
        let mistyped = admin(&cluster, &format!("app revoke demo {target}"));
        assert_eq!(mistyped.code, Some(3), "{}", mistyped.text());
    }
    admin(
        &cluster,
        "app revoke demo --instance apl --instance api --issued-elsewhere",
    )
    .ok();
}

/// A copy of `client-ca.key` may have certified any name, on no record.
#[test]
fn a_mistyped_revocation_fails_in_a_script_too() {
    let cluster = Cluster::start();
    let revoke = |option: &str, variable: &str| {
        let mut command = crate::common::kedge(cluster.path("dev/cluster/admin.toml"));
        command.args(format!("app revoke demo --instance apl {option}").split_whitespace());
        crate::common::Run::run(command.env("KEDGE_ISSUED_ELSEWHERE", variable)).code
    };
    let codes = [("", "0"), ("--issued-elsewhere", "0"), ("", "1")].map(|it| revoke(it.0, it.1));
    assert_eq!(codes, [3, 0, 0].map(Some));
}

#[expect(dead_code, reason = "its `main` only prints")]
#[path = "../examples/revocations.rs"]
mod example;

#[test]
fn the_example_that_measures_revocations_takes_a_new_admins_profile() {
    let cluster = Cluster::start();
    let profile = cluster.manifest.admin.to_str().unwrap();
    let said = example::measure(&[profile, "demo", "10", "1"].map(String::from)).unwrap();
    assert!(said.starts_with("10 orders, 0 not done"), "{said}");
}
