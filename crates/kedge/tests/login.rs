//! Clients that log in with a token or renew themselves, and CAs whose keys change.

mod keepers;
mod revivals;

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use crate::common::{Cluster, Ran, Run, Running, kedge, wait_until};
use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use kedge_client::{Client, Code, Profile};
use serde_json::{Value, json};

const MAP: &str = "--map oidc://ci/team%2Fapi/*,app=demo,write";
const OTHER_MAP: &str = "--map oidc://ci/*,app=demo";

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

fn run(cluster: &Cluster, profile: &str, line: &str) -> Ran {
    let mut command = kedge(cluster.path(profile));
    command
        .current_dir(cluster.path(""))
        .args(line.split(' '))
        .run()
}

fn new_key() -> EncodingKey {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    EncodingKey::from_ec_der(&key.serialize_der())
}

fn write_keys(cluster: &Cluster, keys: &[&EncodingKey]) {
    let jwk = |key| Jwk::from_encoding_key(key, Algorithm::ES256).unwrap();
    let set = json!({"keys": Vec::from_iter(keys.iter().copied().map(jwk))});
    fs::write(cluster.path("keys.json"), set.to_string()).unwrap();
}

fn write_token(cluster: &Cluster, key: &EncodingKey, edit: impl FnOnce(&mut Value)) {
    let end = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 600;
    let mut claims =
        json!({"iss": "https://ci", "aud": ["kedge"], "exp": end, "repo": "team/api", "run": 7});
    edit(&mut claims);
    let token = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, key).unwrap();
    kedge_client::files::replace(&cluster.path("token"), (token + "\r\n").as_bytes(), 0o644)
        .unwrap();
}

fn trust(cluster: &Cluster, rest: &str) -> String {
    let terms = "--issuer https://ci --audience kedge --keys keys.json --claim repo --claim run";
    admin(cluster, &format!("ca add-issuer ci {terms} {rest}")).ok()
}

fn certify(cluster: &Cluster, file: &str, rest: &str) {
    let request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
    let line = format!("{request} -subj /CN={file} -keyout {file}.key -out {file}.crt {rest}");
    let mut openssl = Command::new("openssl");
    openssl
        .current_dir(cluster.path(""))
        .args(line.split(' '))
        .run()
        .ok();
}

fn with_issuer(options: &str) -> (Cluster, EncodingKey) {
    let (cluster, key) = (Cluster::start(), new_key());
    write_keys(&cluster, &[&key]);
    write_token(&cluster, &key, |_| {});
    trust(&cluster, options);
    admin(&cluster, "ca profile ci --token-file token --out ci.toml").ok();
    (cluster, key)
}

/// Derives without a pause for this long, and fails at the first error.
fn keep_deriving(cluster: &Cluster, profile: &str, seconds: u64) {
    let profile = Profile::load(cluster.path(profile)).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let mut watch = client.watch("", None).await.unwrap();
        let end = SystemTime::now() + Duration::from_secs(seconds);
        while SystemTime::now() < end {
            client.derive("k", "", 32).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        client.put("last", "1").await.unwrap();
        while watch.next().await.unwrap().changes.is_empty() {}
    });
}

#[test]
fn only_a_good_token_of_a_mapped_and_unrevoked_client_logs_in() {
    let (cluster, key) = with_issuer(MAP);
    let derive = || run(&cluster, "ci.toml", "derive k");
    assert_eq!(
        derive().ok(),
        cluster.kedge("demo").args(["derive", "k"]).run().ok()
    );
    let faults: [(fn(&mut Value), _); 7] = [
        (|it| it["iss"] = "https://other".into(), "issuer is not"),
        (|it| it["aud"] = "vault".into(), "audience is not"),
        (|it| it["exp"] = 1000.into(), "has expired"),
        (|it| it["nbf"] = it["exp"].clone(), "not yet valid"),
        (|it| it["run"] = Value::Null, "no text in its claim"),
        (
            |it| it["repo"] = "team/web".into(),
            "matches oidc://ci/team%2Fweb/7",
        ),
        (|it| it["repo"] = "team%2Fapi".into(), "no mapping"),
    ];
    for (edit, why) in faults {
        write_token(&cluster, &key, edit);
        derive().fails(7, why);
    }
    write_token(&cluster, &new_key(), |_| {});
    derive().fails(7, "no listed key");

    write_token(&cluster, &key, |_| {});
    run(&cluster, "ci.toml", "login --out ci.pem").ok();
    let plain = cluster.curl_with(&cluster.path("ci.pem"), 1);
    plain.put("name", "value").ok();
    admin(
        &cluster,
        "app can demo write name --instance oidc://ci/team%2Fapi/7",
    )
    .ok();
    admin(&cluster, "app can demo write name --certificate ci.pem").ok();
    admin(
        &cluster,
        "app revoke demo --instance oidc://ci/team%2Fapi/a+b",
    )
    .fails(1, "no client has it");
    for (revoke, why) in [
        (
            "app {} demo --certificate ci.pem",
            "instance has been revoked",
        ),
        ("ca {} ci", "no token issuer"),
    ] {
        admin(&cluster, &revoke.replace("{}", "revoke")).ok();
        run(&cluster, "ci.toml", "login").fails(7, why);
        assert_ne!(plain.derive("k").status, 200);
        admin(&cluster, &revoke.replace("{}", "restore")).ok();
        wait_until("the restoration", || plain.derive("k").status == 200);
    }
    trust(&cluster, "--map oidc://ci/other/*,app=demo");
    run(&cluster, "ci.toml", "login").fails(7, "no mapping");
    assert_ne!(plain.derive("k").status, 200);

    trust(&cluster, MAP);
    admin(
        &cluster,
        &format!("ca add-issuer ci --issuer x --keys keys.json {OTHER_MAP}"),
    )
    .fails(1, "another CA is named");
    let mut profile = Profile::load(cluster.path("ci.toml")).unwrap();
    profile.login.as_mut().unwrap().secret = Some(Default::default());
    fs::write(cluster.path("old.toml"), profile.to_toml()).unwrap();
    run(&cluster, "old.toml", "login").fails(7, "another master secret");
}

#[test]
fn the_audit_trail_has_each_login_renewal_and_refusal() {
    let (cluster, key) = with_issuer(MAP);
    run(&cluster, "ci.toml", "derive k").ok();
    write_token(&cluster, &key, |it| it["aud"] = "vault".into());
    run(&cluster, "ci.toml", "login").fails(7, "audience is not");
    admin(&cluster, "ca renewals on").ok();
    admin(
        &cluster,
        "app issue demo --instance web --renewable --out web.toml",
    )
    .ok();
    run(&cluster, "web.toml", "renew").ok();

    let folders = (cluster.manifest.nodes.iter()).map(|it| it.data.to_str().unwrap());
    let find = Vec::from_iter(["audit", "find", "--json"].into_iter().chain(folders));
    let has = |event: &str, result: &str, instance: &Value, detail: &str| {
        let found = cluster.admin(&find).json();
        found["found"].as_array().unwrap().iter().any(|it| {
            it["event"] == event
                && it["result"] == result
                && it["instance"] == *instance
                && it["detail"].to_string().contains(detail)
        })
    };
    wait_until("the derive's record", || {
        has("derive", "ok", &"oidc://ci/team%2Fapi/7".into(), "1")
    });
    for (event, result, instance, detail) in [
        ("login", "ok", "oidc://ci/team%2Fapi/7", "from 127."),
        ("login", "forbidden", "", "audience is not"),
        ("renew", "ok", "web", "from 127."),
    ] {
        wait_until(event, || has(event, result, &instance.into(), detail));
    }
}

#[test]
fn no_token_is_sealed_to_a_key_that_the_registry_did_not_sign() {
    let (cluster, _) = with_issuer(MAP);
    // To this client, the nodes have good certificates and offer a key that is not the registry's.
    let mut profile = Profile::load(cluster.path("ci.toml")).unwrap();
    profile.trust_root.registry = profile.trust_root.authority;
    fs::write(cluster.path("wary.toml"), profile.to_toml()).unwrap();
    run(&cluster, "wary.toml", "login").fails(5, "not the registry's");
}

#[test]
fn the_library_outlives_its_certificates_with_no_failed_request() {
    let (cluster, _) = with_issuer(&format!("{MAP} --lifetime 10s"));
    keep_deriving(&cluster, "ci.toml", 14);
}

#[test]
fn a_keeper_hears_done_only_once_the_witnesses_know() {
    let mut cluster = Cluster::with(&["--nodes", "3", "--witnesses", "3"]);
    write_keys(&cluster, &[&new_key()]);
    trust(&cluster, &format!("{MAP} --keeper kedge://other/keeper/*"));
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    let publish = |cluster: &Cluster| run(cluster, "keeper.toml", "publish ci keys.json");
    write_keys(&cluster, &[&new_key()]);
    assert!(publish(&cluster).ok().starts_with("Done"));

    let off = cluster.manifest.witnesses[..2].to_vec();
    off.iter().for_each(|it| cluster.kill(it));
    write_keys(&cluster, &[&new_key()]);
    assert!(
        publish(&cluster)
            .stderr
            .contains("its witnesses have not confirmed")
    );
    cluster.restart(&off[0]);
    publish(&cluster).ok();
}

#[test]
fn a_keeper_rotates_an_issuers_keys_and_a_withdrawn_keys_clients_log_in_again() {
    let (cluster, old) = with_issuer(&format!("{MAP} --keeper kedge://other/keeper/*"));
    admin(
        &cluster,
        "app issue other --instance keeper --out keeper.toml",
    )
    .ok();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let profile = Profile::load(cluster.path("ci.toml")).unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let write = || {
        runtime
            .block_on(client.put("name", "value"))
            .map_err(|it| it.code)
    };
    write().unwrap();

    let new = new_key();
    fs::rename(cluster.path("keys.json"), cluster.path("first.json")).unwrap();
    write_keys(&cluster, &[&old, &new]);
    run(&cluster, "ci.toml", "publish ci keys.json").fails(7, "--keeper");
    let publish = || run(&cluster, "keeper.toml", "publish ci keys.json");
    assert!(publish().ok().starts_with("Done") && publish().ok().starts_with("Nothing"));
    write().unwrap();
    write_keys(&cluster, &[&new]);
    publish().ok();
    wait_until("the old key's end", || {
        write().err() == Some(Code::Forbidden)
    });
    write_token(&cluster, &new, |_| {});
    wait_until("a new login", || write().is_ok());
    assert!(
        admin(&cluster, "admin log")
            .ok()
            .contains("keeper \"kedge://other/keeper/read\"")
    );

    let terms = "--issuer https://ci --keys first.json --claim repo --claim run";
    admin(&cluster, &format!("ca add-issuer ci {terms} {MAP}")).fails(1, "newer than");

    admin(&cluster, "app revoke other --instance keeper").ok();
    write_keys(&cluster, &[&old]);
    publish().fails(7, "revoked");
}

#[test]
fn a_running_client_moves_to_the_group_that_still_gives_it_a_right() {
    let groups = |writer, other| {
        format!("--map oidc://ci/{writer}/*,app=demo,write --map oidc://ci/{other}/*,app=demo")
    };
    let (cluster, key) = with_issuer(&groups("devs", "oncall"));
    write_token(&cluster, &key, |it| it["repo"] = json!(["devs", "oncall"]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let profile = Profile::load(cluster.path("ci.toml")).unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let writes = || runtime.block_on(client.put("name", "value")).is_ok();
    assert!(writes());
    trust(&cluster, &groups("oncall", "devs"));
    wait_until("a new login", writes);
}

#[test]
fn a_bundles_own_client_rotates_its_roots() {
    let cluster = Cluster::start();
    let read = |name: &str| fs::read_to_string(cluster.path(name)).unwrap();
    let own = read(cluster.manifest.apps["demo"].profile.to_str().unwrap());
    for name in ["a", "b"] {
        let leaf = format!(
            "-CA {name}-root.crt -CAkey {name}-root.key -addext basicConstraints=CA:FALSE \
             -addext subjectAltName=URI:spiffe://corp/demo/{name}"
        );
        for (file, rest) in [(format!("{name}-root"), "-days 2"), (name.into(), &leaf)] {
            certify(&cluster, &file, rest);
        }
        let profile = own.replace("demo.pem\"", &format!("{name}.crt\"\nkey = \"{name}.key\""));
        fs::write(cluster.path(&format!("{name}.toml")), profile).unwrap();
    }
    let terms = "--name spire --map spiffe://corp/{app}/* --keeper spiffe://corp/demo/*";
    admin(&cluster, &format!("ca add a-root.crt {terms}")).ok();
    let served = || ["a.toml", "b.toml"].map(|it| run(&cluster, it, "derive k").code == Some(0));
    wait_until("the first root", || served() == [true, false]);

    let both = read("a-root.crt") + &read("b-root.crt");
    fs::write(cluster.path("both.pem"), &both[..both.len() - 99]).unwrap();
    run(&cluster, "a.toml", "publish spire both.pem").fails(1, "cannot use this file");
    fs::write(cluster.path("both.pem"), both).unwrap();
    run(&cluster, "a.toml", "publish spire both.pem").ok();
    wait_until("both roots", || served() == [true, true]);
    run(&cluster, "b.toml", "publish spire b-root.crt").ok();
    wait_until("the second root", || served() == [false, true]);
}

#[test]
fn a_renewal_needs_the_admins_leave_and_escapes_no_revocation() {
    let cluster = Cluster::start();
    admin(&cluster, "app issue demo --out fixed.toml").ok();
    admin(
        &cluster,
        "app issue demo --renewable --instance a --out a.toml",
    )
    .ok();
    run(&cluster, "a.toml", "renew").fails(7, "ca renewals on");
    admin(&cluster, "ca renewals on").ok();
    run(&cluster, "fixed.toml", "renew").fails(7, "--renewable");

    let read = || fs::read_to_string(cluster.path("a.pem")).unwrap();
    let first = read();
    for _ in 0..2 {
        run(&cluster, "a.toml", "renew").ok();
    }
    assert_ne!(first, read());
    let plain = cluster.curl_with(&cluster.path("a.pem"), 0);
    wait_until("the node to hear", || plain.derive("k").status == 200);
    assert_eq!(plain.put("name", "value").status, 403);
    let serial = kedge_server::x509::Certified::from_pem(&first)
        .unwrap()
        .serial;
    for [cut, undo] in [
        ["revoke", "restore"].map(|it| format!("app {it} demo --serial {}", hex::encode(&serial))),
        ["revoke", "restore"].map(|it| format!("app {it} demo --instance a")),
        ["off", "on"].map(|it| format!("ca renewals {it}")),
    ] {
        admin(&cluster, &cut).ok();
        assert_ne!(plain.derive("k").status, 200, "{cut}");
        run(&cluster, "a.toml", "renew").fails(7, "");
        admin(&cluster, &undo).ok();
    }

    admin(
        &cluster,
        "app issue demo --renewable --write --lifetime 12s --out brief.toml",
    )
    .ok();
    keep_deriving(&cluster, "brief.toml", 15);
    run(&cluster, "brief.toml", "derive k").ok();
}

#[test]
fn an_agent_logs_in_past_dead_servers_and_keeps_its_files_current() {
    let (mut cluster, _) = with_issuer(MAP);
    let plain = cluster.curl("demo", 2);
    plain.put("db/password", "one").ok();
    for server in [&cluster.manifest.nodes[0], &cluster.manifest.registry[0]].map(Clone::clone) {
        cluster.kill(&server);
    }
    let read = |name| fs::read_to_string(cluster.path(name)).unwrap_or_default();
    let mut agent = kedge(cluster.path("ci.toml"));
    agent
        .current_dir(cluster.path(""))
        .args(["agent", "--socket", "socket", "--render", "db/=live"]);
    let _agent = Running::start(
        agent.args(["--on-change", "cat live/* >seen"]),
        &cluster.path("agent.log"),
    );
    wait_until("the first files", || read("seen") == "one");
    plain.put("db/user", "two").ok();
    wait_until("a new file", || read("seen") == "onetwo");
    run(&cluster, "ci.toml", "delete db/password").ok();
    wait_until("a file to go", || read("seen") == "two");
    run(&cluster, "ci.toml", "agent --render db/=once --once").ok();
    assert_eq!(read("once/user"), "two");
}

#[test]
fn a_restored_cluster_takes_logins_and_renewed_certificates() {
    let (cluster, _) = with_issuer(MAP);
    admin(&cluster, "ca renewals on").ok();
    admin(&cluster, "app issue demo --renewable --out a.toml").ok();
    run(&cluster, "a.toml", "renew").ok();
    let key = run(&cluster, "a.toml", "derive k").ok();
    admin(&cluster, "backup --out all").ok();
    admin(&cluster, "restore all --dev copy").ok();
    let mut dev = Command::new(crate::common::KEDGE);
    let _dev = Running::start(
        dev.args(["dev", "--dir"]).arg(cluster.path("copy")),
        &cluster.path("copy.log"),
    );
    wait_until("the copy to serve", || {
        cluster.path("copy/cluster.json").exists()
    });
    run(
        &cluster,
        "copy/cluster/admin.toml",
        "repoint --to-drill a.toml ci.toml",
    )
    .ok();
    let derive = |profile| run(&cluster, profile, "derive k").ok();
    assert_eq!(
        ["a.toml", "ci.toml"].map(derive),
        [key.clone(), key.clone()]
    );
    run(&cluster, "a.toml", "renew").ok();
    assert_eq!(derive("a.toml"), key);
}

#[test]
fn a_login_profile_puts_back_its_own_apps_secrets_and_no_others() {
    let (cluster, _) = with_issuer(MAP);
    let plain = cluster.curl("demo", 0);
    plain.put("db", "good").ok();
    admin(&cluster, "backup --out all").ok();
    admin(&cluster, "backup share all --out share").ok();
    plain.put("db", "bad").ok();
    let restore = |app| {
        run(
            &cluster,
            "ci.toml",
            &format!("restore all --share share --app {app}"),
        )
    };
    restore("other").fails(1, "does not name app other");
    restore("demo").ok();
    assert_eq!(plain.get("db").ok(), "good");
}

#[test]
fn logins_follow_the_root_and_a_retired_ones_certificates_end() {
    let (cluster, _) = with_issuer(MAP);
    let key = run(&cluster, "ci.toml", "derive k").ok();
    run(&cluster, "ci.toml", "login --out old.pem").ok();
    admin(&cluster, "root replace").ok();
    fs::write(cluster.path("both.pem"), admin(&cluster, "root ca").ok()).unwrap();
    admin(&cluster, "repoint ci.toml").ok();
    run(&cluster, "ci.toml", "login --out new.pem").ok();
    let statuses = || {
        ["old.pem", "new.pem"].map(|pem| {
            let url = &cluster.manifest.nodes[0].url;
            crate::common::Curl::new(&cluster.path("both.pem"), &cluster.path(pem), url)
                .derive("k")
                .status
        })
    };
    wait_until("both to be served", || statuses() == [200, 200]);
    admin(&cluster, "root retire").ok();
    wait_until("the old one to end", || statuses() == [0, 200]);
    assert_eq!(run(&cluster, "ci.toml", "derive k").ok(), key);
}

#[test]
fn clusters_with_the_default_audience_take_none_of_each_others_tokens() {
    let (clusters, key) = ([Cluster::start(), Cluster::start()], new_key());
    let add = |cluster: &Cluster| {
        let terms = "--issuer https://ci --keys keys.json --claim repo --claim run";
        let line = format!("--json ca add-issuer ci {terms} {MAP}");
        admin(cluster, &line).json()["audience"].clone()
    };
    let audiences = clusters.each_ref().map(|cluster| {
        write_keys(cluster, &[&key]);
        add(cluster)
    });
    let cluster = &clusters[0];
    admin(cluster, "ca profile ci --token-file token --out ci.toml").ok();
    write_token(cluster, &key, |it| it["aud"] = audiences[1].clone());
    run(cluster, "ci.toml", "derive k").fails(7, "audience is not");
    write_token(cluster, &key, |it| it["aud"] = audiences[0].clone());
    run(cluster, "ci.toml", "derive k").ok();
}

#[test]
fn an_issuer_keeps_its_audience_when_its_keys_are_listed_again() {
    let (cluster, key) = with_issuer(MAP);
    write_keys(&cluster, &[&key, &new_key()]);
    let terms = "--issuer https://ci --keys keys.json --claim repo --claim run";
    admin(&cluster, &format!("ca add-issuer ci {terms} {MAP}")).ok();
    run(&cluster, "ci.toml", "derive k").ok();
}

/// A listener that accepts nothing is what a paused node's port is. The best of ten leaves out this machine's stalls.
#[test]
fn a_policy_file_names_a_mapping_that_is_dead_or_that_shadows_another() {
    let (cluster, _) = with_issuer(MAP);
    let plan = |first: &str| {
        let mappings = json!([first, MAP.trim_start_matches("--map ")]);
        fs::write(
            cluster.path("policy.toml"),
            format!("[cas.ci]\nmappings = {mappings}"),
        )
        .unwrap();
        admin(&cluster, "policy plan policy.toml --json")
    };
    plan("oidc://ci/team/api/*,app=demo").fails(1, "no client could match");
    let losses = |first| plan(first).json()["takes_away"].as_array().unwrap().len();
    assert_eq!(losses("oidc://ci/*/7,app=demo"), 1);
    // Also the logins whose list it would give a second app.
    assert_eq!(losses("oidc://ci/*/7,app=other,write"), 2);
    assert_eq!(losses("oidc://ci/*/7,app=demo,write"), 0);
    assert_eq!(losses("oidc://ci/web/*,app=demo"), 0);
}

#[test]
fn a_login_hardly_waits_for_a_paused_node() {
    let (cluster, _) = with_issuer(MAP);
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut profile = Profile::load(cluster.path("ci.toml")).unwrap();
    profile.seeds.retain(|it| it.starts_with("registry@"));
    profile.seeds.push(paused.local_addr().unwrap().to_string());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let first_key = async || {
        let (began, client) = (std::time::Instant::now(), Client::from_profile(&profile));
        client.unwrap().derive("k", "", 32).await.unwrap();
        began.elapsed()
    };
    let best = (0..10).map(|_| runtime.block_on(first_key())).min();
    assert!(best < Some(Duration::from_millis(250)), "{best:?}");
}

/// The connections that its nodes have taken, however they ended.
fn callers(cluster: &Cluster) -> f64 {
    let names = ["kedge_handshakes_total", "kedge_handshakes_failed_total"];
    let counts = |node| names.map(|name| crate::common::metric(node, name).unwrap());
    cluster.manifest.nodes.iter().flat_map(counts).sum()
}

#[test]
fn a_login_and_the_first_key_take_one_handshake() {
    let (cluster, _) = with_issuer(MAP);
    let node = &cluster.manifest.nodes[0];
    let mut profile = Profile::load(cluster.path("ci.toml")).unwrap();
    profile.seeds = vec![node.url.replace("https://", "")];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let first_key = async || {
        let (before, client) = (callers(&cluster), Client::from_profile(&profile).unwrap());
        client.derive("k", "", 32).await.unwrap();
        (callers(&cluster) - before) as u32
    };
    // A stall of this machine makes a client dial again.
    assert_eq!((0..5).map(|_| runtime.block_on(first_key())).min(), Some(1));
}

#[test]
fn logins_that_no_node_can_carry_use_up_their_credit() {
    let (mut cluster, _) = with_issuer(MAP);
    for replica in cluster.manifest.registry.clone() {
        cluster.kill(&replica);
    }
    let nodes = cluster.manifest.nodes.iter();
    let mut profile = Profile::load(cluster.path("ci.toml")).unwrap();
    profile.seeds = Vec::from_iter(nodes.map(|it| it.url.replace("https://", "")));
    let before = callers(&cluster);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let error = client.derive("k", "", 32).await.unwrap_err();
        assert_eq!(error.code, Code::Unavailable);
        tokio::time::sleep(Duration::from_secs(4)).await;
    });
    // Eight, and a probe in 2 s on average.
    let handshakes = callers(&cluster) - before;
    assert!((5.0..=17.0).contains(&handshakes), "{handshakes}");
}
