//! Who can be a keeper, and that the listed keys follow its source.

use super::*;

const KEEPER: &str = "--keeper kedge://other/keeper/read";

#[test]
fn only_the_keepers_own_certifier_can_make_one() {
    let cluster = Cluster::start();
    admin(&cluster, "root replace").ok();
    fs::remove_file(cluster.path("dev/cluster/client-ca.key")).unwrap();
    let keys = ["job", "other"].map(|name| {
        let made = admin(&cluster, &format!("--json delegate new --out {name}.toml")).ok();
        let made: Value = serde_json::from_str(&made).unwrap();
        let key = made["key"].as_str().unwrap();
        admin(&cluster, &format!("delegate add {key} --certify other")).ok();
        key.to_owned()
    });
    let issue = |by: &str| {
        let line = format!("app issue other --instance keeper --out by-{by}.toml");
        run(&cluster, &format!("{by}.toml"), &line).ok();
    };
    issue("job");
    write_keys(&cluster, &[&new_key()]);
    trust(&cluster, &format!("{MAP} {KEEPER}"));
    issue("other");
    write_keys(&cluster, &[&new_key()]);
    run(&cluster, "by-other.toml", "publish ci keys.json").fails(7, "can't certify");
    run(&cluster, "by-job.toml", "publish ci keys.json").ok();

    // The last to certify it has left, so the log says nothing of the next.
    fs::remove_file(cluster.path("by-job.toml")).unwrap();
    fs::remove_file(cluster.path("by-job.pem")).unwrap();
    issue("job");
    admin(&cluster, &format!("delegate remove {}", keys[0])).ok();
    trust(&cluster, &format!("{MAP} {KEEPER}"));
    run(&cluster, "by-other.toml", "publish ci keys.json").ok();
}

#[test]
fn a_keeper_that_cannot_save_its_renewals_puts_its_keys_back() {
    let (cluster, withdrawn) = with_issuer(&format!("{MAP} {KEEPER}"));
    admin(&cluster, "ca renewals on").ok();
    let terms = "--instance keeper --renewable --lifetime 12s --out keeper.toml";
    admin(&cluster, &format!("app issue other {terms}")).ok();
    write_keys(&cluster, &[&new_key()]);
    fs::rename(cluster.path("keys.json"), cluster.path("source.json")).unwrap();
    let (mut command, log) = (kedge(cluster.path("keeper.toml")), cluster.path("log"));
    (command.args(["publish", "ci", "--follow"])).arg(cluster.path("source.json"));
    let _keeper = Running::start(&mut command, &log);
    let count = |words| fs::read_to_string(&log).unwrap().matches(words).count();
    wait_until("the rotation", || count("Done") == 1);

    // No file's mode stops root.
    fs::remove_file(cluster.path("keeper.pem")).unwrap();
    fs::create_dir(cluster.path("keeper.pem")).unwrap();
    wait_until("a warning", || count("only until this process ends") > 0);
    write_keys(&cluster, &[&withdrawn]);
    let said = trust(&cluster, &format!("{MAP} {KEEPER}"));
    assert!(said.contains("To overrule it"), "{said}");
    wait_until("the mend", || count("Done") == 2);
    run(&cluster, "ci.toml", "login").fails(7, "no listed key");
}

#[test]
fn a_keepers_older_file_does_not_undo_one_that_was_published_by_hand() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    fs::rename(cluster.path("keys.json"), cluster.path("source.json")).unwrap();
    write_keys(&cluster, &[&new_key()]);
    run(&cluster, "keeper.toml", "publish ci keys.json").ok();

    let (mut command, log) = (kedge(cluster.path("keeper.toml")), cluster.path("log"));
    (command.args(["publish", "ci", "--follow"])).arg(cluster.path("source.json"));
    let _keeper = Running::start(&mut command, &log);
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    wait_until("a verdict", || has_said("Done") || has_said("copy is old"));
    run(&cluster, "ci.toml", "login").fails(7, "no listed key");
}
