//! What admins do to a running cluster.

use std::{fs, path::Path, process::Command};

use crate::common::{Cluster, Curl, Ran, Run, Running, kedge, wait_until};
use kedge_core::attest::PlatformCredential;
use kedge_server::files::Stored;
use rustix::process::Signal;
use serde_json::Value;

fn run_as(cluster: &Cluster, profile: &str, line: &str) -> Ran {
    let mut command = kedge(cluster.path(profile));
    command
        .current_dir(cluster.path(""))
        .args(line.split(' '))
        .run()
}

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

fn node_in(cluster: &Cluster, id: &Value) -> Value {
    let nodes = cluster.status()["nodes"].take();
    let found = nodes
        .as_array()
        .unwrap()
        .iter()
        .find(|node| node["id"] == *id);
    found.cloned().unwrap_or_default()
}

fn openssl(folder: &Path, line: &str) {
    Command::new("openssl")
        .current_dir(folder)
        .args(line.split(' '))
        .run()
        .ok();
}

const NEW_KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

#[test]
fn new_admins_need_two_signatures_but_revoke_with_one() {
    let mut cluster = Cluster::start();
    let new_key =
        |name| text(&admin(&cluster, &format!("admin new --json --out {name}")).json()["key"]);
    let keys = ["a", "b", "c"].map(new_key).join(" ");
    run_as(&cluster, "a", "app list").fails(1, "admin");
    admin(&cluster, &format!("admin set {keys} --threshold 2")).ok();
    admin(&cluster, "app create by-old-key").fails(1, "admin");

    let propose = |line: &str| {
        let proposed = run_as(&cluster, "a", &format!("{line} --json"));
        proposed.fails(8, "");
        let path = text(&proposed.json()["proposal"]);
        format!("proposal sign {}", path.rsplit('/').next().unwrap())
    };
    let sign = propose("app create payments");
    run_as(&cluster, "a", &sign).fails(8, "");
    assert!(!run_as(&cluster, "b", "app list").ok().contains("payments"));
    run_as(&cluster, "b", &sign).ok();
    assert!(run_as(&cluster, "c", "app list").ok().contains("payments"));

    run_as(&cluster, "c", "app revoke other").ok();
    assert_eq!(cluster.curl("other", 0).derive("db/main").status, 403);

    let address = crate::common::own_address();
    let sign = propose(&format!(
        "platform issue --region a --address {address} --out unused"
    ));
    run_as(&cluster, "c", &format!("{sign} --out extra")).ok();
    let _extra = Running::serve("node", &cluster.path("extra"));
    let manifest = &cluster.manifest;
    let extra = Curl::new(
        &manifest.ca,
        &manifest.apps["demo"].pem,
        &format!("https://{address}"),
    );
    wait_until("the new node to serve", || {
        extra.derive("db/main").status == 200
    });

    let key = text(&run_as(&cluster, "b", "admin list --json").json()["you"]);
    run_as(
        &cluster,
        "c",
        &propose(&format!("admin set {key} --threshold 1")),
    )
    .ok();
    run_as(&cluster, "b", "app create alone").ok();
    let log = run_as(&cluster, "b", "admin log").ok();
    assert!(
        log.contains("revoke app other") && log.contains("alone"),
        "{log}"
    );

    // What the first admin endorsed still reboots.
    cluster.manifest.admin = cluster.path("b");
    for server in [
        cluster.manifest.nodes[0].clone(),
        cluster.manifest.registry[0].clone(),
    ] {
        cluster.stop(&server, Signal::TERM);
        cluster.restart(&server);
    }
    wait_until("the old node to serve", || {
        cluster.curl("demo", 0).derive("db/main").status == 200
    });
    wait_until("the old replica to be ready", || {
        crate::common::metric(&cluster.manifest.registry[0], "kedge_registry_ready") == Some(1.0)
    });
}

#[test]
fn every_registry_machine_can_be_replaced() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let mut replacements = Vec::new();
    for (slot, old) in cluster.manifest.registry.clone().iter().enumerate() {
        cluster.kill(old);
        let made = admin(
            &cluster,
            &format!("registry replace {slot} --region a --out new-{slot} --json"),
        )
        .json();
        replacements.push(Running::serve(
            "registry",
            &cluster.path(&format!("new-{slot}")),
        ));
        cluster.await_safe();
        assert_eq!(cluster.status()["registry"][slot]["platform"], made["id"]);
    }
    wait_until("service", || {
        cluster.curl("demo", 1).get("kept").body == b"value"
    });
    admin(&cluster, "app create later").ok();
}

#[test]
fn a_slots_present_key_is_not_said_to_replace_it() {
    let mut cluster = Cluster::start();
    let replace = |cluster: &Cluster, key: &str, out: &str| {
        let line = format!("registry replace 0 --region a --key {key} --out {out}");
        admin(cluster, &line)
    };
    let old = cluster.manifest.registry[0].clone();
    let file = old.data.with_file_name("platform.key");
    let first = PlatformCredential::read(&file).unwrap().certificate;
    let first = first.unverified().key.to_string();
    cluster.kill(&old);
    replace(&cluster, &first, "same").fails(1, "would shut nobody out");
    assert!(!cluster.path("same").exists());

    let key = admin(&cluster, "key new new.key").ok();
    let said = replace(&cluster, key.trim(), "new").ok();
    assert!(said.contains("old machine is shut out"), "{said}");
    // As after a run that was cut short.
    let said = replace(&cluster, key.trim(), "again").ok();
    assert!(said.starts_with("Nothing changed"), "{said}");

    let config = cluster.path("again/server.toml");
    let mut settings: toml_edit::DocumentMut =
        fs::read_to_string(&config).unwrap().parse().unwrap();
    settings["credential"] = toml_edit::value(cluster.path("new.key").to_str().unwrap());
    fs::write(config, settings.to_string()).unwrap();
    let _running = Running::serve("registry", &cluster.path("again"));
    cluster.await_safe();
    replace(&cluster, key.trim(), "same").fails(1, "would shut nobody out");
}

#[test]
fn an_issuer_adds_nodes_up_to_its_cap_until_it_is_revoked() {
    let cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let issuer = admin(&cluster, "platform delegate --cap 1 --out issuer --json").json();
    let scale_up = |name: &str| {
        let address = crate::common::own_address();
        let line = format!(
            "platform issue --region a --address {address} --leave-on-stop --out {name} --json"
        );
        let id = run_as(&cluster, "issuer/issuer.toml", &line).json()["id"].take();
        let curl = Curl::new(
            &cluster.manifest.ca,
            &cluster.manifest.apps["demo"].pem,
            &format!("https://{address}"),
        );
        (id, curl, Running::serve("node", &cluster.path(name)))
    };
    let (first, curl, mut process) = scale_up("first");
    wait_until("the first to serve", || curl.get("kept").body == b"value");

    let (second, curl, _process) = scale_up("second");
    wait_until("the cap", || {
        node_in(&cluster, &second)["reason"]
            .to_string()
            .contains("cap of 1")
    });
    assert!(text(&node_in(&cluster, &second)["address"]).ends_with(":7443"));
    assert_ne!(curl.get("kept").status, 200);

    assert!(process.stop(Signal::TERM).success());
    assert_ne!(node_in(&cluster, &first)["state"], "member");
    wait_until("the second to serve", || curl.get("kept").body == b"value");

    admin(
        &cluster,
        &format!("platform revoke-issuer {}", text(&issuer["issuer"])),
    )
    .ok();
    assert_ne!(curl.get("kept").status, 200);
    assert_eq!(cluster.status()["margin"]["slots"], 3);
}

#[test]
fn an_issuers_dead_nodes_go_without_an_admin() {
    let cluster = Cluster::start();
    admin(&cluster, "platform delegate --cap 1 --out issuer").ok();
    let as_issuer = |line: &str| run_as(&cluster, "issuer/issuer.toml", line);
    let scale_up = |name: &str| {
        let address = crate::common::own_address();
        let line = format!("platform issue --region a --address {address} --out {name} --json");
        let id = as_issuer(&line).json()["id"].take();
        let process = Running::serve("node", &cluster.path(name));
        wait_until("it to join", || node_in(&cluster, &id)["state"] == "member");
        (id, process)
    };
    let (first, mut process) = scale_up("first");
    process.stop(Signal::KILL);
    let other = &cluster.manifest.nodes[0].id;
    as_issuer(&format!("node remove {other}")).fails(1, "not this issuer's");
    as_issuer(&format!("node remove {:.8}", text(&first))).ok();
    assert_eq!(cluster.status()["margin"]["slots"], 3);

    let (second, mut process) = scale_up("second");
    let is_suggested = || cluster.status().to_string().contains("--drop-silent");
    assert!(is_suggested());
    admin(&cluster, "node minimum 3 --drop-silent").ok();
    assert!(!is_suggested());
    process.stop(Signal::KILL);
    let _third = scale_up("third");
    assert_eq!(
        admin(&cluster, "node list --json").json()["dropped"][0],
        second
    );
    admin(&cluster, &format!("node revoke {:.8}", text(&second))).ok();
}

#[test]
fn an_issuer_whose_nodes_were_all_dropped_can_be_revoked() {
    let cluster = Cluster::start();
    let made = admin(&cluster, "platform delegate --cap 1 --out issuer --json").json();
    let address = crate::common::own_address();
    let line = format!("platform issue --region a --address {address} --out only --json");
    let id = run_as(&cluster, "issuer/issuer.toml", &line).json()["id"].take();
    let mut process = Running::serve("node", &cluster.path("only"));
    wait_until("it to join", || node_in(&cluster, &id)["state"] == "member");
    admin(&cluster, "node minimum 3 --drop-silent").ok();
    process.stop(Signal::KILL);
    wait_until("its drop", || {
        admin(&cluster, "node list --json").json()["dropped"][0] == id
    });
    let line = format!("platform revoke-issuer {}", text(&made["issuer"]));
    admin(&cluster, &line).ok();
}

#[test]
fn removing_a_dead_majority_restores_service() {
    let mut cluster = Cluster::start();
    let survivor = cluster.curl("demo", 0);
    survivor.put("kept", "value").ok();
    let [_, b, c] = &cluster.manifest.nodes.clone()[..] else {
        unreachable!()
    };
    // With `b` gone first, no block can be anchored that the survivor lacks.
    cluster.kill(b);
    wait_until("a write", || survivor.put("other", "value").status == 200);
    cluster.kill(c);
    let removal = ["node", "remove", &b.id, &c.id, "--accept-loss"];
    cluster.admin(&removal[..4]).fails(1, "would leave 1 of");
    cluster.admin(&removal).ok();
    wait_until("a write", || survivor.put("later", "value").status == 200);
    assert_eq!(survivor.get("kept").ok(), "value");
}

#[test]
fn a_users_own_ca_is_mapped_to_apps() {
    let cluster = Cluster::start();
    let folder = cluster.path("");
    openssl(
        &folder,
        &format!("req -x509 {NEW_KEY} -subj /CN=own -keyout ca.key -out ca.pem"),
    );
    let client = |name: &str, path: &str| {
        let uses = "-addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth";
        let uri = format!("-addext subjectAltName=URI:spiffe://example.org/{path}");
        let files = format!("-CA ca.pem -CAkey ca.key -keyout {name}.pem -out {name}.pem");
        openssl(
            &folder,
            &format!("req -x509 {NEW_KEY} -subj /CN={name} {uses} {uri} {files}"),
        );
        cluster.curl_with(&folder.join(format!("{name}.pem")), 0)
    };
    let writer = client("writer", "ns/prod/sa/rotator");
    let reader = client("reader", "ns/prod/sa/demo");
    let stranger = client("stranger", "ns/test/sa/demo");
    assert_ne!(reader.derive("db/main").status, 200);

    let maps = "--map spiffe://example.org/ns/*/sa/rotator,app=demo,write --map spiffe://example.org/ns/prod/sa/{app}";
    admin(&cluster, &format!("ca add reader.pem {maps}")).fails(1, "not a CA's certificate");
    let added = admin(&cluster, &format!("ca add ca.pem {maps}")).ok();
    assert!(added.contains(&maps.replace("--map ", "")), "{added}");
    wait_until("the CA to count", || {
        writer.put("shared", "value").status == 200
    });
    assert_eq!(reader.get("shared").ok(), "value");
    assert_eq!(
        reader.derive("db/main").ok(),
        cluster.curl("demo", 1).derive("db/main").ok()
    );
    assert_eq!(reader.put("shared", "changed").status, 403);
    assert_ne!(stranger.get("shared").status, 200);

    admin(
        &cluster,
        "app revoke demo --instance spiffe://example.org/ns/prod/sa/rotator",
    )
    .ok();
    assert_eq!(writer.get("shared").status, 403);
    reader.get("shared").ok();

    let cas = admin(&cluster, "ca list --json").json();
    let own = cas["cas"]
        .as_array()
        .unwrap()
        .iter()
        .find(|ca| ca["subject"] == "CN=own");
    admin(
        &cluster,
        &format!("ca revoke {}", text(&own.unwrap()["id"])),
    )
    .ok();
    assert_ne!(reader.get("shared").status, 200);
    cluster.curl("demo", 0).get("shared").ok();
}

#[test]
fn a_client_from_a_signing_request_gets_only_what_the_admin_grants() {
    let cluster = Cluster::start();
    cluster.curl("demo", 0).put("shared", "value").ok();
    let greedy = "-addext subjectAltName=URI:kedge://other/x/write";
    openssl(
        &cluster.path(""),
        &format!("req -new {NEW_KEY} -subj /CN=x {greedy} -keyout x.key -out x.csr"),
    );
    admin(
        &cluster,
        "app issue demo --instance x --csr x.csr --out x.toml",
    )
    .ok();
    let both = ["x.pem", "x.key"].map(|name| fs::read(cluster.path(name)).unwrap());
    fs::write(cluster.path("x.pem"), both.concat()).unwrap();

    assert_eq!(run_as(&cluster, "x.toml", "get shared").ok(), "value");
    let client = cluster.curl_with(&cluster.path("x.pem"), 1);
    assert_eq!(client.put("shared", "changed").status, 403);
    admin(&cluster, "app revoke demo --instance x").ok();
    assert_eq!(client.get("shared").status, 403);
    cluster.curl("demo", 1).get("shared").ok();
}

#[test]
fn an_app_keeps_to_its_quota_and_its_name_is_never_reused() {
    let cluster = Cluster::start();
    let created = admin(&cluster, "app create small --max-secrets 1").ok();
    assert!(created.contains("app small (1 secrets"), "{created}");
    admin(&cluster, "app issue small --write --out small.toml").ok();
    let small = cluster.curl_with(&cluster.path("small.pem"), 0);
    small.put("first", "value").ok();
    assert_eq!(
        small.put("second", "value").json()["code"],
        "quota_exceeded"
    );
    admin(&cluster, "app quota small --max-secrets 2").ok();
    small.put("second", "value").ok();

    admin(&cluster, "app revoke smal").fails(3, "there is no app smal");
    admin(&cluster, "app revoke small").ok();
    assert_eq!(small.get("first").status, 403);
    admin(&cluster, "app create small").fails(1, "never reused");
}

#[test]
fn a_revocation_that_would_match_nothing_is_refused() {
    let cluster = Cluster::start();
    for (instance, code, saying) in [
        ("api-1\r", 2, "line ends"),
        ("api-1 ", 2, "no spaces"),
        ("demo/api-1", 1, "an instance's name"),
        ("kedge://demo/api-1", 1, "no CA's mapping"),
        ("spiffe://example.org/ns/*/sa/api", 1, "no pattern"),
    ] {
        cluster
            .admin(&["app", "revoke", "demo", "--instance", instance])
            .fails(code, saying);
    }
    let commands = [
        "platform revoke-issuer",
        "release deprecate",
        "release revoke",
    ];
    let mistyped = commands.map(|command| format!("{command} {}", "ab".repeat(32)));
    for line in &mistyped {
        admin(&cluster, line).fails(3, "--unlisted");
    }
    assert!(!admin(&cluster, "admin log").ok().contains("revoke"));
    for line in &mistyped {
        admin(&cluster, &format!("{line} --unlisted")).ok();
        admin(&cluster, line).ok();
    }
}
