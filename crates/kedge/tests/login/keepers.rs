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
    let file = fs::File::open(cluster.path("keys.json")).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1))
        .unwrap();
    run(&cluster, "keeper.toml", "publish ci keys.json").ok();

    let (mut command, log) = (kedge(cluster.path("keeper.toml")), cluster.path("log"));
    (command.args(["publish", "ci", "--follow"])).arg(cluster.path("source.json"));
    let _keeper = Running::start(&mut command, &log);
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    wait_until("a verdict", || has_said("Done") || has_said("copy is old"));
    run(&cluster, "ci.toml", "login").fails(7, "no listed key");
}

#[test]
fn an_order_from_a_fast_clock_bars_no_keeper() {
    let (cluster, _) = with_issuer(MAP);
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    let mut compile = Command::new("cc");
    compile
        .args("-shared -fPIC -xc -o clock.so -".split(' '))
        .current_dir(cluster.path(""));
    compile.feed(include_bytes!("../common/clock.c")).ok();
    fs::write(cluster.path("later"), "").unwrap();
    let terms = "--issuer https://ci --keys keys.json --claim repo --claim run";
    let mut order = kedge(&cluster.manifest.admin);
    order
        .current_dir(cluster.path(""))
        .env("LD_PRELOAD", "./clock.so");
    order
        .args(format!("ca add-issuer ci {terms} {MAP} {KEEPER}").split(' '))
        .run()
        .ok();
    write_keys(&cluster, &[&new_key()]);
    run(&cluster, "keeper.toml", "publish ci keys.json").ok();
}

#[test]
fn a_keepers_older_file_brings_back_no_key_that_an_order_has_withdrawn() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    fs::rename(cluster.path("keys.json"), cluster.path("source.json")).unwrap();
    write_keys(&cluster, &[&new_key()]);
    trust(&cluster, &format!("{MAP} {KEEPER}"));

    let (mut command, log) = (kedge(cluster.path("keeper.toml")), cluster.path("log"));
    (command.args(["publish", "ci", "--follow"])).arg(cluster.path("source.json"));
    let _keeper = Running::start(&mut command, &log);
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    wait_until("a verdict", || has_said("Done") || has_said("copy is old"));
    run(&cluster, "ci.toml", "login").fails(7, "no listed key");
}

#[test]
fn a_publish_that_has_to_wait_reports_no_change_and_outlasts_an_earlier_one() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    let as_of_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(
        run(&cluster, "keeper.toml", "publish ci keys.json")
            .ok()
            .starts_with("Nothing")
    );

    write_keys(&cluster, &[&new_key()]);
    let profile = Profile::load(cluster.path("keeper.toml")).unwrap();
    let held = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let keeper = Client::from_profile(&profile)
            .unwrap()
            .credential()
            .await
            .unwrap();
        let (notary, ca) = (profile.notary().unwrap(), "ci".parse().unwrap());
        let file = fs::read_to_string(cluster.path("keys.json")).unwrap();
        (notary.publish_copy(&keeper, &ca, &file, kedge_client::Dates::as_of(as_of_ms))).await
    });
    assert_eq!(held.unwrap_err().code, Code::Invalid);
}
