//! `admin set` in a cluster of release 0.6.0, beside one of this release.

use crate::common::{Cluster, KEDGE, Run, kedge, old::Old};

/// Whether the proposer, and the last signer, are told that a departing admin's clients stay in.
fn are_told(cluster: &Cluster, options: &str) -> [bool; 2] {
    let run = |profile: &str, line: &str| {
        let mut command = kedge(cluster.path(profile));
        command.args(line.split_whitespace());
        command.current_dir(cluster.path("")).run()
    };
    let first = "dev/cluster/admin.toml";
    let [a, b, c] = ["a", "b", "c"].map(|name| {
        let key = run(first, &format!("admin new --json --out {name}")).json()["key"].take();
        key.as_str().unwrap().to_owned()
    });
    run(first, &format!("admin set {a} {b} {c} --threshold 2")).ok();
    let set = format!("admin set {a} {b} --threshold 2 --json {options}");
    let proposed = run("a", &set).json();
    let file = proposed["proposal"].as_str().unwrap();
    std::fs::rename(file, cluster.path("proposal")).unwrap();
    let signed = run("b", "proposal sign proposal");
    assert_eq!(signed.code, Some(0), "{}", signed.stderr);
    [
        proposed["clients_stay"] == true,
        signed.text().contains("stay in") && signed.text().contains(&format!("each of: {c}")),
    ]
}

#[test]
fn admin_set_says_when_the_departing_admins_clients_stay_in() {
    let old = Old::of_format(6).executable;
    for (options, stay) in [("", false), ("--keep-clients", true)] {
        for release in [&*old, KEDGE.as_ref()] {
            let cluster = Cluster::of_release_with(release, &["--nodes", "1"]);
            assert_eq!(are_told(&cluster, options), [stay; 2]);
        }
    }
}
