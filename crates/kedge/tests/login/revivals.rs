//! No new name, bundle or file of keys ends a revocation.

use super::*;

const KEEPER: &str = "--keeper kedge://demo/*/*";

fn add(cluster: &Cluster, name: &str, rest: &str) -> Ran {
    let stars = "/*".repeat(rest.matches("--claim").count());
    let terms = format!("--issuer https://ci --keys keys.json --map oidc://{name}{stars},app=demo");
    admin(cluster, &format!("ca add-issuer {name} {terms} {rest}"))
}

/// Writes `NAME.pem`.
fn log_in(cluster: &Cluster, name: &str, key: &EncodingKey, audience: &str) -> Ran {
    write_token(cluster, key, |it| it["aud"] = audience.into());
    let profile = format!("{name}.toml");
    if !cluster.path(&profile).exists() {
        admin(
            cluster,
            &format!("ca profile {name} --token-file token --out {profile}"),
        )
        .ok();
    }
    run(cluster, &profile, &format!("login --out {name}.pem"))
}

fn publish(cluster: &Cluster, name: &str, file: &str) -> Ran {
    (cluster
        .kedge("demo")
        .args(["publish", name])
        .arg(cluster.path(file)))
    .run()
}

fn withdraw_the_files_key(cluster: &Cluster, name: &str) {
    fs::rename(cluster.path("keys.json"), cluster.path("old.json")).unwrap();
    write_keys(cluster, &[&new_key()]);
    publish(cluster, name, "keys.json").ok();
    fs::rename(cluster.path("old.json"), cluster.path("keys.json")).unwrap();
}

#[test]
fn a_revoked_client_stays_out_under_each_name_of_its_issuer() {
    let (cluster, key) = with_issuer(MAP);
    add(&cluster, "new", "--audience own --claim run --claim repo").ok();
    add(&cluster, "short", "--audience own --claim run").ok();
    log_in(&cluster, "new", &key, "own").ok();
    let connected = cluster.curl_with(&cluster.path("new.pem"), 1);
    connected.derive("k").ok();

    let (uri, why) = (
        "oidc://ci/team%2Fapi/7",
        "revoked, as oidc://ci/team%2Fapi/7",
    );
    admin(&cluster, &format!("app revoke demo --instance {uri}")).ok();
    assert_eq!(connected.derive("k").status, 403);
    for name in ["new", "short"] {
        log_in(&cluster, name, &key, "own").fails(7, why);
    }

    let next = new_key();
    write_keys(&cluster, &[&next]);
    add(&cluster, "new", "--claim run --claim repo").ok();
    add(&cluster, "third", "--audience own --claim run").ok();
    let keys = fs::read_to_string(cluster.path("keys.json")).unwrap();
    fs::write(
        cluster.path("keys.json"),
        keys.replace(r#""kty""#, r#""kid":"2","kty""#),
    )
    .unwrap();
    add(&cluster, "other-id", "--audience own --claim run").ok();
    for name in ["new", "third", "other-id"] {
        log_in(&cluster, name, &next, "own").fails(7, why);
    }
    admin(&cluster, &format!("app restore demo --instance {uri}")).ok();
    log_in(&cluster, "new", &next, "own").ok();
}

#[test]
fn listings_that_have_shared_a_key_stay_one_issuer_though_called_separate() {
    let (cluster, key) = with_issuer(MAP);
    admin(
        &cluster,
        "app revoke demo --instance oidc://ci/team%2Fapi/7",
    )
    .ok();
    let next = new_key();
    write_keys(&cluster, &[&next]);
    let terms = format!("--audience own --claim run --separate {KEEPER}");
    add(&cluster, "new", &terms).ok();
    log_in(&cluster, "new", &next, "own").ok();
    for keys in [&[&next, &key][..], &[&next]] {
        write_keys(&cluster, keys);
        publish(&cluster, "new", "keys.json").ok();
    }
    log_in(&cluster, "new", &next, "own").fails(7, "revoked, as oidc://ci/");
}

#[test]
fn an_issuer_with_the_same_url_and_other_keys_is_another_until_it_replaces_the_first() {
    let (cluster, _) = with_issuer(MAP);
    admin(
        &cluster,
        "app revoke demo --instance oidc://ci/team%2Fapi/7",
    )
    .ok();
    let other = new_key();
    write_keys(&cluster, &[&other]);
    add(
        &cluster,
        "staging",
        "--audience kedge --claim repo --claim run --separate",
    )
    .ok();
    log_in(&cluster, "staging", &other, "kedge").ok();
    admin(&cluster, "ca revoke ci").ok();
    log_in(&cluster, "staging", &other, "kedge").fails(7, "revoked, as oidc://ci/");
}

#[test]
fn a_revoked_issuers_tokens_have_no_other_way_in() {
    let (cluster, key) = with_issuer(MAP);
    add(&cluster, "twin", "--audience kedge --claim run").ok();
    admin(&cluster, "ca revoke ci").fails(1, "has the same key");
    admin(&cluster, "ca revoke twin --only").ok();
    add(&cluster, "moved", "--audience own --claim run").fails(1, "(twin) is revoked");
    admin(&cluster, "ca revoke ci").ok();
    add(&cluster, "twin", "--claim run").ok();
    log_in(&cluster, "twin", &key, "kedge").ok();
}

#[test]
fn a_stale_file_is_refused_also_for_a_revoked_issuer_or_under_a_new_name() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    withdraw_the_files_key(&cluster, "ci");
    let terms = "--claim repo --claim run";
    add(&cluster, "new", terms).fails(1, "ci has other keys");
    admin(&cluster, "ca revoke ci").ok();
    for name in ["ci", "new"] {
        add(&cluster, name, terms).fails(1, "ci has other keys");
    }
}

#[test]
fn no_bundle_gains_a_revoked_ca_or_one_under_it() {
    let cluster = Cluster::start();
    certify(&cluster, "root", "-days 2");
    for (name, issuer) in [("stolen", "root"), ("below", "stolen"), ("good", "root")] {
        certify(
            &cluster,
            name,
            &format!("-CA {issuer}.crt -CAkey {issuer}.key"),
        );
        let both = ["root", name].map(|it| fs::read(cluster.path(&format!("{it}.crt"))).unwrap());
        fs::write(cluster.path(&format!("{name}.pem")), both.concat()).unwrap();
    }
    let add = |rest: &str| {
        admin(
            &cluster,
            &format!("ca add --map spiffe://corp/{{app}} {rest}"),
        )
    };
    add(&format!("root.crt --name corp {KEEPER}")).ok();
    add("stolen.crt --name stolen").ok();
    admin(&cluster, "ca revoke stolen").ok();
    for (name, why) in [
        ("stolen", "has the same key"),
        ("below", "an intermediate under it"),
    ] {
        publish(&cluster, "corp", &format!("{name}.pem")).fails(1, why);
        add(&format!("{name}.pem --name other")).fails(1, why);
        add(&format!("{name}.crt")).fails(1, why);
    }
    publish(&cluster, "corp", "good.pem").ok();
    admin(&cluster, "ca restore stolen").ok();
    publish(&cluster, "corp", "stolen.pem").ok();

    admin(&cluster, "ca revoke corp --only").ok();
    admin(&cluster, "ca revoke stolen").ok();
    admin(&cluster, "ca restore corp").fails(1, "(stolen) is revoked");
    add("stolen.pem --name corp").fails(1, "(stolen) is revoked");
    // Whichever was revoked last.
    let listed = admin(&cluster, "ca list").ok();
    let corp = &listed.lines().find(|it| it.contains("corp: ")).unwrap()[..64];
    for _ in 0..3 {
        admin(&cluster, &format!("ca revoke {corp}")).ok();
    }
    admin(&cluster, "ca restore corp").fails(1, "(stolen) is revoked");

    add("good.crt --name stolen").ok();
    add("stolen.pem --name corp").fails(1, "is revoked");
    add("root.crt --name other").fails(1, "(corp) is revoked");
}

#[test]
fn a_retired_cas_successor_goes_on_rotating() {
    let (cluster, key) = with_issuer(&format!("{MAP} {KEEPER}"));
    add(
        &cluster,
        "new",
        &format!("--audience own --claim run {KEEPER}"),
    )
    .ok();
    write_keys(&cluster, &[&key, &new_key()]);
    publish(&cluster, "ci", "keys.json").ok();
    admin(&cluster, "ca revoke ci").ok();
    publish(&cluster, "new", "keys.json").ok();

    certify(&cluster, "root", "-days 2");
    certify(&cluster, "first", "-CA root.crt -CAkey root.key");
    for name in ["root", "first"] {
        admin(
            &cluster,
            &format!("ca add {name}.crt --name {name} --map spiffe://corp/{{app}} {KEEPER}"),
        )
        .ok();
    }
    admin(&cluster, "ca revoke root --only").ok();
    certify(&cluster, "next", "-CA root.crt -CAkey root.key");
    publish(&cluster, "first", "next.crt").ok();
    admin(&cluster, "ca revoke first").ok();
    let listed = admin(&cluster, "ca list").ok();
    let root = &listed.lines().find(|it| it.contains("root: ")).unwrap()[..64];
    admin(&cluster, &format!("ca revoke {root}")).ok();
    admin(&cluster, "ca restore first").ok();
}

#[test]
fn the_plan_of_a_wider_mapping_names_the_revoked_root() {
    let cluster = Cluster::with(&["--nodes", "1"]);
    certify(&cluster, "root", "-days 2");
    certify(&cluster, "team", "-CA root.crt -CAkey root.key");
    let add = |name: &str, more: &str| {
        format!("ca add {name}.crt --name {name} --map spiffe://corp/a,app=demo{more}")
    };
    for line in [
        add("root", ""),
        add("team", ""),
        "ca revoke root --only".into(),
    ] {
        admin(&cluster, &line).ok();
    }
    let listed = admin(&cluster, "ca list").ok();
    let root = &listed.lines().find(|it| it.contains("root: ")).unwrap()[..64];
    let key_of = |name| admin(&cluster, &format!("admin new --json --out {name}")).json();
    let [a, b] = ["a", "b"].map(|it| key_of(it)["key"].as_str().unwrap().to_owned());
    admin(&cluster, &format!("admin set {a} {b} --threshold 2")).ok();
    let names_it = |more: &str| {
        let proposed = run(&cluster, "a", &add("team", &format!(" {more}")));
        assert_eq!(proposed.code, Some(8), "{}", proposed.stderr);
        proposed.text().contains(root)
    };
    assert!(names_it("--map spiffe://corp/*,app=demo") && !names_it(KEEPER));
}

#[test]
fn a_leftover_proposal_brings_back_no_key_under_a_new_name() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    let key_of = |name| admin(&cluster, &format!("admin new --json --out {name}")).json();
    let [a, b] = ["a", "b"].map(|it| key_of(it)["key"].as_str().unwrap().to_owned());
    admin(&cluster, &format!("admin set {a} {b} --threshold 2")).ok();
    let rename =
        "ca add-issuer new --issuer https://ci --keys keys.json --map oidc://new/*,app=demo --json";
    let proposal = run(&cluster, "a", rename).json()["proposal"].take();
    write_keys(&cluster, &[&new_key()]);
    publish(&cluster, "ci", "keys.json").ok();
    let name = proposal.as_str().unwrap().rsplit('/').next().unwrap();
    run(&cluster, "b", &format!("proposal sign {name}")).fails(1, "has changed since");
}

#[test]
fn a_stale_file_is_refused_under_a_former_name() {
    let (cluster, _) = with_issuer(MAP);
    add(&cluster, "new", &format!("--claim run {KEEPER}")).ok();
    admin(&cluster, "ca revoke ci").ok();
    withdraw_the_files_key(&cluster, "new");
    add(&cluster, "ci", "--claim repo --claim run").fails(1, "new has other keys");
    admin(&cluster, "ca restore ci").fails(1, "that new has withdrawn");
}

#[test]
fn a_revoked_client_stays_out_where_name_and_keys_change_at_once() {
    let (cluster, _) = with_issuer(MAP);
    admin(
        &cluster,
        "app revoke demo --instance oidc://ci/team%2Fapi/7",
    )
    .ok();
    let next = new_key();
    write_keys(&cluster, &[&next]);
    add(&cluster, "new", "--audience own --claim repo --claim run").ok();
    log_in(&cluster, "new", &next, "own").fails(7, "revoked, as oidc://ci/");
    add(&cluster, "new", "--claim repo --claim run --lifetime 2h").ok();
    log_in(&cluster, "new", &next, "own").fails(7, "revoked, as oidc://ci/");
    add(&cluster, "new", "--claim repo --claim run --separate").ok();
    log_in(&cluster, "new", &next, "own").ok();
}

#[test]
fn an_overlap_shows_whatever_its_signatures_hash() {
    let cluster = Cluster::with(&["--nodes", "1"]);
    certify(&cluster, "root", "-days 2");
    certify(&cluster, "under", "-CA root.crt -CAkey root.key -sha512");
    for name in ["root", "under"] {
        admin(
            &cluster,
            &format!("ca add {name}.crt --name {name} --map spiffe://corp/{{app}}"),
        )
        .ok();
    }
    admin(&cluster, "ca revoke root").fails(1, "is an intermediate under it");
}

#[test]
fn a_keeper_publishes_its_last_file_again_after_another_has_failed() {
    let (cluster, _) = with_issuer(&format!("{MAP} {KEEPER}"));
    let (mut command, file) = (cluster.kedge("demo"), cluster.path("keys.json"));
    command.args(["publish", "ci", "--follow"]).arg(&file);
    let (log, keys) = (cluster.path("keeper.log"), fs::read(&file).unwrap());
    let _keeper = Running::start(&mut command, &log);
    let count = |words| fs::read_to_string(&log).unwrap().matches(words).count();
    wait_until("the first", || count("Nothing changed") == 1);
    let failures = count("trying again");
    fs::write(&file, "another").unwrap();
    wait_until("the failure", || count("trying again") > failures);
    fs::write(&file, keys).unwrap();
    wait_until("the second", || count("Nothing changed") == 2);
}

/// Makes `root.crt`, and these intermediates under it.
fn with_intermediates(names: &[&str]) -> Cluster {
    let cluster = Cluster::start();
    certify(&cluster, "root", "-days 2");
    (names.iter()).for_each(|it| certify(&cluster, it, "-CA root.crt -CAkey root.key"));
    cluster
}

fn bundle(cluster: &Cluster, file: &str, names: [&str; 2]) {
    let both = names.map(|it| fs::read(cluster.path(&format!("{it}.crt"))).unwrap());
    fs::write(cluster.path(file), both.concat()).unwrap();
}

const ADD: &str = "ca add --map spiffe://corp/{app}";

#[test]
fn a_bundle_and_a_revocation_of_one_of_its_roots_do_not_both_pass_at_once() {
    let cluster = with_intermediates(&["stolen"]);
    bundle(&cluster, "both.pem", ["root", "stolen"]);
    admin(&cluster, &format!("{ADD} root.crt --name corp {KEEPER}")).ok();
    for _ in 0..10 {
        admin(&cluster, &format!("{ADD} stolen.crt --name stolen")).ok();
        let codes = std::thread::scope(|scope| {
            let published = scope.spawn(|| publish(&cluster, "corp", "both.pem").code);
            [
                admin(&cluster, "ca revoke stolen").code,
                published.join().unwrap(),
            ]
        });
        assert_ne!(codes, [Some(0); 2]);
        publish(&cluster, "corp", "root.crt").ok();
    }
}

#[test]
fn no_bundle_gains_a_ca_that_may_be_under_a_revoked_one() {
    let cluster = with_intermediates(&["middle"]);
    certify(&cluster, "near", "-CA middle.crt -CAkey middle.key");
    certify(&cluster, "other", "-days 2");
    admin(&cluster, &format!("{ADD} root.crt --name root")).ok();
    admin(&cluster, &format!("{ADD} other.crt --name other {KEEPER}")).ok();
    admin(&cluster, "ca revoke root").ok();
    bundle(&cluster, "both.pem", ["other", "near"]);
    admin(&cluster, &format!("{ADD} both.pem --name other")).fails(1, "may be under it");
    let said = publish(&cluster, "other", "both.pem").stderr;
    assert!(said.contains("may be under it"), "{said}");
    admin(&cluster, &format!("{ADD} near.crt --name near")).ok();
}

#[test]
fn one_of_two_revoked_bundles_that_bar_each_other_can_be_restored() {
    let cluster = with_intermediates(&["a", "shared", "b"]);
    for name in ["a", "b"] {
        bundle(&cluster, "bundle.pem", [name, "shared"]);
        admin(&cluster, &format!("{ADD} bundle.pem --name team-{name}")).ok();
    }
    admin(&cluster, "ca revoke team-a --only").ok();
    admin(&cluster, "ca revoke team-b").ok();
    admin(&cluster, "ca restore team-a").fails(1, "--shared");
    admin(&cluster, "ca restore team-a --shared").ok();
    admin(&cluster, "ca restore team-b").ok();
}

#[test]
fn a_proposal_names_the_other_cas_mapping_and_the_keeper_that_it_takes_away() {
    let cluster = with_intermediates(&["team"]);
    admin(
        &cluster,
        &format!("{ADD},write root.crt --name corp {KEEPER}"),
    )
    .ok();
    let other = admin(&cluster, "admin new --json --out other").json()["key"].take();
    let own = admin(&cluster, "admin list --json").json()["you"].take();
    admin(
        &cluster,
        &format!("admin set {own} {other} --threshold 2").replace('"', ""),
    )
    .ok();
    for (rest, loss) in [
        (" team.crt", "may match first"),
        (",write root.crt --name corp", "the keeper"),
    ] {
        let lost = admin(&cluster, &format!("{ADD}{rest} --json")).json()["takes_away"].take();
        assert!(lost.to_string().contains(loss), "{lost}");
    }
}
