//! The agent keeps a secret's kind, and passes on its callers' time.

use std::time::{Duration, SystemTime};

use crate::common::{Cluster, Curl, Run, Running, wait_for, wait_until};
use serde_json::{Value, json};

fn agent(cluster: &Cluster, options: &[&str]) -> (Running, Curl) {
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command
        .args(["agent", "--socket"])
        .arg(&socket)
        .args(options);
    let running = Running::start(&mut command, &cluster.path("agent.log"));
    let curl = Curl::through(&socket);
    wait_until("the agent", || curl.put("up", "yes").status == 200);
    (running, curl)
}

#[track_caller]
fn vault(agent: &Curl, path: &str, body: Value) {
    let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
    let status = agent.request("POST", &path, &[], body.as_bytes()).status;
    assert!([200, 204].contains(&status), "{path}: {status}");
}

fn ask(agent: &Curl, target: &str, input: &Value) -> Value {
    let (target, body) = (format!("X-Amz-Target: {target}"), input.to_string());
    serde_json::from_slice(&agent.request("POST", "/", &[&target], body.as_bytes()).body).unwrap()
}

#[test]
fn a_destroyed_secret_keeps_its_kind() {
    let mut cluster = Cluster::start();
    let destroy = |agent: &Curl, name: &str, value, number: u64| {
        agent.put(name, value).ok();
        vault(
            agent,
            &format!("destroy/{name}"),
            json!({"versions": [number]}),
        );
    };
    let (running, before) = agent(&cluster, &[]);
    for name in ["noted", "json-since"] {
        destroy(&before, name, "plain", 1);
    }
    destroy(&before, "json-since", "{}", 2);
    drop(running);

    cluster.dev.stop(rustix::process::Signal::TERM);
    cluster.run_again(crate::common::KEDGE);
    let (_running, agent) = agent(&cluster, &[]);
    let json = r#"{"value":"new"}"#;
    for (name, stored) in [("noted", "new"), ("json-since", json)] {
        vault(
            &agent,
            &format!("metadata/{name}"),
            json!({"custom_metadata": {"a": "b"}}),
        );
        vault(
            &agent,
            &format!("data/{name}"),
            json!({"data": {"value": "new"}}),
        );
        assert_eq!(agent.get(name).ok(), stored, "{name}");
    }
}

#[test]
fn a_write_heeds_what_came_since_the_agents_last() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster, &[]);
    let write = |value| vault(&agent, "data/kind", json!({"data": {"value": value}}));
    write("one");
    write("two");
    cluster.curl("demo", 0).put("kind", "plain").ok();
    write("three");
    assert_eq!(agent.get("kind").ok(), "three");
}

#[test]
fn a_rollback_after_other_edits_gets_the_old_bytes() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster, &[]);
    let old = r#"{ "b": {"y": "\u0031", "x": 2}, "a": 1 }"#;
    agent.put("edited", old).ok();
    let edits = [
        json!({"a": 2}),
        json!({"a": 3}),
        serde_json::from_str(old).unwrap(),
    ];
    for (cas, data) in (1..).zip(edits) {
        vault(
            &agent,
            "data/edited",
            json!({"data": data, "options": {"cas": cas}}),
        );
    }
    assert_eq!(agent.get("edited").ok(), old);
}

#[test]
fn a_new_key_of_an_old_name_signs_as_its_own_kind() {
    let cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--min-destroy-wait", "0s"])).ok();
    let (_running, agent) = agent(&cluster, &[]);
    let keys = |line: &str| {
        cluster
            .kedge("demo")
            .arg("keys")
            .args(line.split(' '))
            .run()
            .ok()
    };
    // In base64. A P-256 signature is longer than an Ed25519 one only in ASN.1.
    let kinds = [
        ("ed25519", 88..=88),
        ("p256", 92..=96),
        ("ed25519", 88..=88),
        ("rsa2048", 344..=344),
    ];
    for (kind, length) in kinds {
        keys(&format!("create jwt --kind {kind}"));
        let signed = agent.request(
            "POST",
            "/v1/transit/sign/jwt",
            &[],
            br#"{"input": "NDI0Mg=="}"#,
        );
        let signature = signed.json()["data"]["signature"].take();
        let signature = signature.as_str().unwrap().rsplit(':').next().unwrap();
        assert!(length.contains(&signature.len()), "{kind}: {signature}");
        keys("destroy jwt --wait 0s");
        wait_until("its end", || {
            cluster
                .kedge("demo")
                .args(["keys", "destroy", "jwt", "--confirm"])
                .run()
                .code
                == Some(0)
        });
    }
}

#[test]
fn a_callers_date_vetoes_through_the_agent_and_its_caches() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster, &["--cache-secrets", "600"]);
    agent.put("hour?ttl=3600", "value").ok();
    let date = |time| format!("Date: {}", httpdate::fmt_http_date(time));
    let (now, hours) = (SystemTime::now(), Duration::from_secs(2 * 3600));
    for path in ["/v1/secrets/hour", "/v1/secret/data/hour", "/v1/secrets"] {
        agent.request("GET", path, &[], b"").ok();
        let ahead = agent.request("GET", path, &[&date(now + hours)], b"");
        assert_eq!(ahead.status, 503, "{path}");
    }
    let stale = agent.request("PUT", "/v1/secrets/late?ttl=5", &[&date(now - hours)], b"x");
    let refusal: Value = serde_json::from_slice(&stale.body).unwrap();
    assert_eq!(refusal["reason"], "clocks_disagree");
}

#[test]
fn an_agent_with_a_role_is_denied_nothing_that_it_was_not_asked_for() {
    let mut cluster = Cluster::start();
    for order in [
        "app role demo api --read up --write up",
        "app issue demo --instance pod --role api --out pod.toml",
    ] {
        cluster.admin(&Vec::from_iter(order.split(' '))).ok();
    }
    cluster.manifest.apps.get_mut("demo").unwrap().profile = cluster.path("pod.toml");
    let (_running, agent) = agent(&cluster, &[]);
    for change in ["delete", "undelete", "destroy"] {
        vault(&agent, &format!("{change}/up"), json!({"versions": [1]}));
    }
    agent.request("GET", "/v1/sys/seal-status", &[], b"").ok();
    assert_eq!(agent.get("asked").status, 403);
    let denied = wait_for("that denial's record", || {
        let trail = cluster.admin(&["audit", "export"]).ok();
        let records = trail.lines().flat_map(serde_json::from_str::<Value>);
        let denials = records.filter(|it| it["instance"] == "pod" && it["result"] == "forbidden");
        let events = Vec::from_iter(denials.map(|it| it["event"].clone()));
        events.contains(&json!("get")).then_some(events)
    });
    assert!(denied.iter().all(|it| it == "get"), "{denied:?}");
}

#[test]
fn what_aws_clients_store_outlasts_a_restart() {
    let mut cluster = Cluster::start();
    let (running, curl) = agent(&cluster, &[]);
    let key = &ask(&curl, "TrentService.CreateKey", &json!({}))["KeyMetadata"]["Arn"];
    let get = |curl: &Curl, stage| {
        let input = json!({"SecretId": "up", "VersionStage": stage});
        ask(curl, "secretsmanager.GetSecretValue", &input)["SecretString"].take()
    };
    assert_eq!(get(&curl, "AWSCURRENT"), "yes");
    let writes = [
        (
            "TrentService.CreateAlias",
            json!({"AliasName": "alias/a", "TargetKeyId": key}),
        ),
        (
            "TrentService.UpdateKeyDescription",
            json!({"KeyId": key, "Description": "cards"}),
        ),
        (
            "TrentService.CreateKey",
            json!({"KeySpec": "HMAC_256", "KeyUsage": "GENERATE_VERIFY_MAC"}),
        ),
        (
            "secretsmanager.PutSecretValue",
            json!({"SecretId": "up", "SecretString": "next", "VersionStages": ["AWSPENDING"]}),
        ),
    ];
    for (target, input) in &writes {
        wait_until(target, || ask(&curl, target, input)["__type"].is_null());
    }
    drop(running);
    cluster.dev.stop(rustix::process::Signal::TERM);
    cluster.run_again(crate::common::KEDGE);
    let (_running, curl) = agent(&cluster, &[]);
    let described = ask(
        &curl,
        "TrentService.DescribeKey",
        &json!({"KeyId": "alias/a"}),
    );
    assert_eq!(described["KeyMetadata"]["Description"], "cards");
    assert_eq!(get(&curl, "AWSPENDING"), "next");
}

#[test]
fn an_agent_sends_no_write_that_it_cannot_note() {
    let cluster = Cluster::start();
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    command.arg("--calls-file").arg(cluster.path("later/calls"));
    let _running = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    wait_until("the agent", || agent.get("db").status == 404);
    let refused = agent.request("POST", "/v1/secret/data/db", &[], br#"{"data": {}}"#);
    assert_eq!(refused.status, 503);
    assert!(String::from_utf8_lossy(&refused.body).contains("--calls-file"));
    assert_eq!(agent.get("db").status, 404);

    std::fs::create_dir(cluster.path("later")).unwrap();
    vault(&agent, "data/db", json!({"data": {}}));
}

#[test]
fn an_agent_replaces_no_other_file_with_its_calls() {
    let cluster = Cluster::start();
    let (token, pipe) = (cluster.path("token"), cluster.path("pipe"));
    std::fs::write(&token, "precious").unwrap();
    assert!(
        std::process::Command::new("mkfifo")
            .arg(&pipe)
            .status()
            .unwrap()
            .success()
    );
    for path in [&token, &pipe] {
        let (mut command, log) = (cluster.kedge("demo"), cluster.path("agent.log"));
        command
            .args(["agent", "--socket"])
            .arg(cluster.path("agent.sock"));
        let _running = Running::start(command.arg("--calls-file").arg(path), &log);
        let refusal = format!("cannot use {path:?} as --calls-file");
        wait_until("the refusal", || {
            std::fs::read_to_string(&log).unwrap().contains(&refusal)
        });
    }
    assert_eq!(std::fs::read(&token).unwrap(), b"precious");
}

#[test]
fn a_failed_first_notice_fails_readyz_and_not_servingz() {
    let cluster = Cluster::start();
    let render = format!("--render=db/={}", cluster.path("files").display());
    let direct = cluster.curl("demo", 0);
    direct.put("db/password", "old").ok();
    let mut once = cluster.kedge("demo");
    once.args(["agent", &render, "--once"]).run().ok();
    direct.put("db/password", "new").ok();

    let (address, tried) = (crate::common::own_address(), cluster.path("tried"));
    let metrics = format!("--metrics={address}");
    let fail = format!("--on-change=touch '{}'; false", tried.display());
    let _running = agent(&cluster, &[&render, &metrics, &fail]);
    let passes = |page| {
        let url = format!("http://{address}/{page}");
        let mut curl = std::process::Command::new("curl");
        curl.args(["-fs", "--noproxy", "*", &url]).run().code == Some(0)
    };
    wait_until("its first try", || tried.exists() && passes("servingz"));
    assert!(!passes("readyz"));
}

#[test]
fn a_deleted_secret_shows_the_stages_that_a_restore_brings_back() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster, &[]);
    let aws = |operation: &str, mut input: Value| {
        input["SecretId"] = "db".into();
        ask(&agent, &format!("secretsmanager.{operation}"), &input)
    };
    for value in ["former", "current"] {
        agent.put("db", value).ok();
    }
    for stage in ["AWSPENDING", "hidden"] {
        let put = json!({"SecretString": stage, "VersionStages": [stage]});
        aws("PutSecretValue", put);
    }
    vault(&agent, "delete/db", json!({"versions": [6]}));
    let shown = || {
        let stages = aws("DescribeSecret", json!({}))["VersionIdsToStages"].take();
        (stages, aws("ListSecretVersionIds", json!({})))
    };
    let before = shown();
    assert_eq!(before.0.as_object().unwrap().len(), 3, "{before:?}");
    aws("DeleteSecret", json!({}));
    assert_eq!(shown(), before);
    let pending = aws("GetSecretValue", json!({"VersionStage": "AWSPENDING"}));
    assert_eq!(pending["__type"], "InvalidRequestException");
    aws("RestoreSecret", json!({}));
    assert_eq!(shown(), before);
}

#[test]
fn vaults_metadata_shows_how_few_versions_a_secret_keeps() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster, &[]);
    let shown = || {
        let metadata = agent.request("GET", "/v1/secret/metadata/up", &[], b"");
        metadata.json()["data"]["max_versions"].take()
    };
    assert_eq!(shown(), 0);
    cluster
        .admin(&["app", "quota", "demo", "--versions=3"])
        .ok();
    wait_until("the app's number", || shown() == 3);
    vault(&agent, "config", json!({"max_versions": 5}));
    assert_eq!(shown(), 5);
}

#[test]
fn a_call_that_finds_nothing_to_do_still_waits_for_the_witnesses() {
    let mut cluster = Cluster::with(&["--nodes", "3", "--witnesses", "3"]);
    let (_running, agent) = agent(&cluster, &[]);
    let transit = |method, path: &str, body: &str| {
        let path = format!("/v1/transit/keys/{path}");
        agent.request(method, &path, &[], body.as_bytes()).status
    };
    assert_eq!(transit("POST", "doomed", "{}"), 200);
    assert_eq!(
        transit("POST", "doomed/config", r#"{"deletion_allowed": true}"#),
        200
    );
    let off = cluster.manifest.witnesses[..2].to_vec();
    off.iter().for_each(|it| cluster.kill(it));
    std::thread::scope(|scope| {
        for line in ["keys create new", "keys destroy doomed"] {
            let mut command = cluster.kedge("demo");
            scope.spawn(move || assert_ne!(command.args(line.split(' ')).run().code, Some(0)));
        }
        assert_ne!(cluster.curl("demo", 0).put("new", "value").status, 200);
    });
    let restore = || {
        let target = ["X-Amz-Target: secretsmanager.RestoreSecret"];
        agent
            .request("POST", "/", &target, br#"{"SecretId": "new"}"#)
            .status
    };
    let statuses = || {
        std::thread::scope(|scope| {
            [
                scope.spawn(restore),
                scope.spawn(|| transit("POST", "new", r#"{"type": "hmac"}"#)),
                scope.spawn(|| transit("DELETE", "doomed", "")),
            ]
            .map(|it| it.join().unwrap())
        })
    };
    assert_eq!(agent.get("new").ok(), "value");
    let unwitnessed = statuses();
    assert!(unwitnessed.iter().all(|it| *it >= 500), "{unwitnessed:?}");
    off.iter().for_each(|it| cluster.restart(it));
    wait_until("the witnesses", || statuses() == [200, 200, 204]);
}
