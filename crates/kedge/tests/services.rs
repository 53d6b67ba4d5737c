//! The services' commands, the agent and the library, on a real cluster.

use std::{
    fs,
    io::{BufRead as _, BufReader, Write as _},
    net::TcpStream,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
};

use crate::common::{Cluster, Curl, Ran, Run, Running, kedge, signal, wait_until};
use kedge_client::{Client, Profile};
use rustix::process::Signal;
use serde_json::{Value, json};

fn demo(cluster: &Cluster, arguments: &[&str], input: &str) -> Ran {
    cluster.kedge("demo").args(arguments).feed(input.as_bytes())
}

/// Starts a command, and waits for the first line that it prints.
fn background(command: &mut Command, log: &Path) -> Running {
    let _ = fs::remove_file(log);
    let running = Running::start(command, log);
    wait_until("a first line", || {
        fs::read_to_string(log).unwrap().contains('\n')
    });
    running
}

fn start_agent(cluster: &Cluster, profile: &Path) -> (Running, Curl) {
    let socket = cluster.path("agent");
    let mut command = kedge(profile);
    let agent = background(
        command.args(["agent", "--socket"]).arg(&socket),
        &cluster.path("agent.log"),
    );
    (agent, Curl::through(&socket))
}

#[test]
fn the_commands_keep_bytes_and_tell_failures_apart() {
    let cluster = Cluster::start();
    let run = |arguments: &[&str], input: &str| demo(&cluster, arguments, input);
    let key = cluster.curl("demo", 0).derive("db/main").json();
    assert_eq!(run(&["derive", "db/main", "--json"], "").json(), key);
    assert_eq!(run(&["derive", "db/main"], "").ok().trim(), key["key"]);

    let (name, bytes) = ("a b+%41/é", b"\0\xff\r\n");
    let first = cluster
        .kedge("demo")
        .args(["put", name, "--create"])
        .feed(bytes)
        .ok();
    assert_eq!(run(&["get", name], "").stdout, bytes);
    assert_eq!(
        cluster.curl("demo", 1).get("a%20b+%2541/%C3%A9").body,
        bytes
    );
    run(&["put", name, "--create"], "lost").fails(4, "version");
    run(&["put", name], "").fails(1, "--allow-empty");
    run(&["put", name], &"x".repeat(1 << 20)).fails(1, "65,536");
    run(&["put", "a//b"], "lost").fails(1, "segment");
    let second = run(
        &["put", name, "--allow-empty", "--if-version", first.trim()],
        "",
    )
    .ok();
    assert_eq!(run(&["get", name], "").ok(), "");
    assert_eq!(
        run(&["get", name, "--version", "previous"], "").stdout,
        bytes
    );
    assert_eq!(run(&["list", "a b"], "").ok(), format!("{name}\n"));
    cluster
        .kedge("other")
        .args(["get", name])
        .run()
        .fails(3, "");
    run(&["delete", name, "--if-version", first.trim()], "").fails(4, second.trim());
    run(&["delete", name], "").ok();
    run(&["get", name, "--json"], "").fails(3, r#""code":"not_found""#);

    let once = ["put", "once", "--idempotency-key", "k"];
    assert_eq!(run(&once, "x").ok(), run(&once, "x").ok());
    run(&once, "y").fails(4, "idempotency key");
    assert!(run(&["status"], "").json().is_object());

    cluster
        .admin(&["app", "issue", "demo", "--instance", "r", "--out", "r.toml"])
        .ok();
    kedge(cluster.path("r.toml"))
        .args(["put", "once"])
        .feed(b"z")
        .fails(7, "");
    cluster
        .admin(&["app", "revoke", "demo", "--instance", "r"])
        .ok();
    kedge(cluster.path("r.toml"))
        .args(["derive", "x"])
        .run()
        .fails(7, "revoked");
}

#[test]
fn a_cluster_that_is_down_is_unavailable_and_names_the_cause() {
    let mut cluster = Cluster::start();
    cluster.dev.stop(Signal::TERM);
    demo(&cluster, &["put", "name"], "value").fails(5, "refused");
}

#[test]
fn read_prints_all_that_is_asked_for_or_nothing_and_no_deleted_copy_to_a_reader() {
    let cluster = Cluster::start();
    let names = ["app/a", "app/b", "other", ".vault-deleted/gone/1"];
    let [a, b, ..] = names.map(|name| demo(&cluster, &["put", name], "\n").ok());
    let read = demo(&cluster, &["read", "app/b", "--prefix", "app/"], "").ok();
    let (a, b) = (a.trim(), b.trim());
    assert_eq!(read.trim(), format!("app/a\t{a}\tCg==\napp/b\t{b}\tCg=="));
    demo(&cluster, &["read", "app/a", "app/c"], "").fails(3, "app/c");

    let reader = cluster.path("reader.toml");
    let issue = ["app", "issue", "demo", "--out", reader.to_str().unwrap()];
    cluster.admin(&issue).ok();
    let all = kedge(&reader).args(["read", "--prefix", ""]).run().ok();
    assert_eq!(all.lines().count(), 3, "{all}");
    let named = kedge(&reader).args(["read", names[3]]).run();
    named.fails(7, "deleted value");
}

#[test]
fn exec_sets_every_variable_or_runs_nothing() {
    let cluster = Cluster::start();
    let source = json!({
        "app/TOKEN": "a $b\n", "app/db/url": "u", "app-staging/X": "no", "login": {"port": 5432, "user": "é"},
        "nul": "a\u{0}", "clash/a-b": "1", "clash/a.b": "2", "loader/LD_PRELOAD": "x",
    });
    demo(&cluster, &["import", "-"], &source.to_string()).ok();
    let exec = |options: &str, script: &str| {
        let mut command = cluster.kedge("demo");
        command
            .arg("exec")
            .args(options.split(' '))
            .args(["--", "sh", "-c", script])
            .feed(b"input")
    };
    let options = "--prefix app --only TOKEN,db_url --field P=login#port --field U=login#user --secret S=app/db/url --derive K=k";
    let script = r#"printf '%s|' "$TOKEN" "$db_url" "$P" "$U" "$S" "$K" "$X" "$(cat)"; exit 42"#;
    let (ran, key) = (
        exec(options, script),
        demo(&cluster, &["derive", "k"], "").ok(),
    );
    assert_eq!(
        ran.text(),
        format!("a $b\n|u|5432|é|u|{}||input|", key.trim())
    );
    assert_eq!(ran.code, Some(42));
    for (options, set) in [
        ("--prefix loader", "KEDGE_SECRET_LD_PRELOAD=x\n"),
        ("--prefix loader --namespace APP_", "APP_LD_PRELOAD=x\n"),
        ("--prefix loader --prefix app --only TOKEN", ""),
    ] {
        assert_eq!(exec(options, "env | grep LD_PRELOAD").text(), set);
    }
    for (options, code, why) in [
        ("--secret A=missing", 3, "cannot set A"),
        ("--field A=login#missing", 3, "no field"),
        ("--prefix missing", 3, "no secret is under"),
        ("--secret A=nul", 1, "NUL"),
        (
            "--prefix clash",
            1,
            "two secrets would set KEDGE_SECRET_a_b",
        ),
        ("--prefix app --only TOKEN,OTHER", 3, "would set OTHER"),
        ("--prefix app --namespace=", 2, "a variable's name"),
    ] {
        let ran = exec(options, "echo ran");
        ran.fails(code, why);
        assert_eq!(ran.text(), "");
    }
    demo(
        &cluster,
        &["exec", "--derive", "K=k", "--", "/no/such/program"],
        "",
    )
    .fails(127, "cannot run");
}

#[test]
fn import_checks_first_and_overwrites_only_when_told() {
    let cluster = Cluster::start();
    let import = |options: &[&str], text: &str| {
        demo(
            &cluster,
            &[&["import", "-", "--json", "--prefix", "app"], options].concat(),
            text,
        )
    };
    let counts = |ran: Ran| {
        ["created", "replaced", "unchanged"].map(|fate| ran.json()[fate].as_u64().unwrap())
    };
    let oversized = format!("A=1\nB={}", "x".repeat(70_000));
    for (text, why) in [
        ("A=1\nB='2", "line 2"),
        ("A=1\nA=2", "twice"),
        (&oversized[..], "app/B"),
        ("# A=1", "no secrets"),
    ] {
        import(&[], text).fails(1, why);
    }
    let first = "\u{feff}A=pa$$word\r\nB=\"two\r\nlines\"\r\n";
    assert_eq!(counts(import(&["--dry-run"], first)), [2, 0, 0]);
    assert_eq!(demo(&cluster, &["list"], "").ok(), "");
    assert_eq!(counts(import(&[], first)), [2, 0, 0]);

    let second = r#"{"A": "new", "B": "two\nlines", "C": 3}"#;
    import(&[], second).fails(4, "--overwrite");
    assert_eq!(
        counts(import(&["--overwrite", "--dry-run"], second)),
        [0, 1, 2]
    );
    assert_eq!(demo(&cluster, &["get", "app/A"], "").ok(), "pa$$word");
    assert_eq!(counts(import(&["--overwrite"], second)), [0, 1, 2]);
    assert_eq!(demo(&cluster, &["get", "app/A"], "").ok(), "new");
}

#[test]
fn an_import_that_was_killed_resumes() {
    const SECRETS: usize = 20_000;
    let cluster = Cluster::start();
    let file = cluster.path("many.env");
    let lines = (0..SECRETS).map(|number| format!("N{number:05}={number}\n"));
    fs::write(&file, lines.collect::<String>()).unwrap();
    let mut first = Running::start(
        cluster.kedge("demo").arg("import").arg(&file),
        &cluster.path("import.log"),
    );
    wait_until("it has begun", || {
        cluster.curl("demo", 0).get("N00000").status == 200
    });
    first.stop(Signal::KILL);
    let rest = cluster
        .kedge("demo")
        .args(["--json", "import"])
        .arg(&file)
        .run();
    rest.ok();
    assert!(rest.json()["unchanged"].as_u64() > Some(0));
    assert_eq!(demo(&cluster, &["list"], "").ok().lines().count(), SECRETS);
    assert_eq!(demo(&cluster, &["get", "N19999"], "").ok(), "19999");
}

#[test]
fn the_agent_answers_as_a_node_does() {
    let cluster = Cluster::start();
    let profile = &cluster.manifest.apps["demo"].profile;
    let (mut killed, _) = start_agent(&cluster, profile);
    let second = kedge(profile)
        .args(["agent", "--socket"])
        .arg(cluster.path("agent"))
        .run();
    second.fails(1, "in use");
    killed.stop(Signal::KILL);
    let (mut agent, through) = start_agent(&cluster, profile);
    let mode = cluster
        .path("agent")
        .metadata()
        .unwrap()
        .permissions()
        .mode();
    assert_eq!(mode & 0o777, 0o600);

    through.put("a+b%20c", "value").ok();
    assert_eq!(through.put("large", &"x".repeat(65_537)).status, 413);
    let requests: [(_, _, &[&str], _); _] = [
        ("POST", "/v1/derive", &[], r#"{"path": "p", "length": 64}"#),
        (
            "POST",
            "/v1/derive",
            &[],
            r#"{"path": "p", "generation": 1}"#,
        ),
        ("POST", "/v1/derive", &[], r#"{"path": "p", "extra": 1}"#),
        (
            "POST",
            "/v1/derive/batch",
            &[],
            r#"{"requests": [{"path": "p"}, {"path": "q"}]}"#,
        ),
        ("POST", "/v1/derive/batch", &[], r#"{"requests": []}"#),
        ("GET", "/v1/secrets/a+b%20c", &[], ""),
        ("GET", "/v1/secrets/a+b%20c?version=previous", &[], ""),
        ("GET", "/v1/secrets?limit=1", &[], ""),
        ("GET", "/v1/secrets/a/../b", &[], ""),
        ("PUT", "/v1/secrets/a+b%20c", &["If-None-Match: *"], "lost"),
        ("PUT", "/v1/secrets/once", &["Idempotency-Key: k"], "once"),
        ("DELETE", "/v1/secrets/missing", &[], ""),
        ("DELETE", "/v1/derive", &[], ""),
    ];
    for (method, path, headers, body) in requests {
        let [ours, theirs] = [&through, &cluster.curl("demo", 0)].map(|curl| {
            let answer = curl.request(method, path, headers, body.as_bytes());
            (answer.status, String::from_utf8(answer.body).unwrap())
        });
        assert_eq!(ours, theirs, "{method} {path}");
    }
    assert!(agent.stop(Signal::TERM).success());
    assert!(!cluster.path("agent").exists());

    let token = cluster.path("token");
    let listen = |address| {
        kedge(profile)
            .args(["agent", "--listen", address, "--token-file"])
            .arg(&token)
            .run()
    };
    listen("0.0.0.0:0").fails(1, "only on loopback");
    fs::write(&token, "readable by all").unwrap();
    fs::set_permissions(&token, fs::Permissions::from_mode(0o644)).unwrap();
    listen("127.0.0.1:0").fails(1, "chmod 600");
}

#[test]
fn the_agent_takes_up_a_new_certificate_after_its_own_is_revoked() {
    let cluster = Cluster::start();
    let issue = |instance, out| {
        cluster
            .admin(&["app", "issue", "demo", "--instance", instance, "--out", out])
            .ok()
    };
    issue("old", "agent.toml");
    let (_agent, through) = start_agent(&cluster, &cluster.path("agent.toml"));
    let key = through.derive("path").ok();
    cluster
        .admin(&["app", "revoke", "demo", "--instance", "old"])
        .ok();
    wait_until("it is refused", || through.derive("path").status == 403);
    issue("new", "new.toml");
    fs::rename(cluster.path("new.toml"), cluster.path("agent.toml")).unwrap();
    wait_until("it is served again", || {
        through.derive("path").body == key.as_bytes()
    });
}

#[test]
fn writes_apply_once_and_a_watch_sees_each_while_nodes_pause_and_die() {
    let mut cluster = Cluster::with(&["--nodes", "5"]);
    let log = cluster.path("watch.log");
    let _watch = background(cluster.kedge("demo").args(["watch", "n/", "--json"]), &log);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mut config = Profile::load(&cluster.manifest.apps["demo"].profile)
        .unwrap()
        .config()
        .unwrap();
    config.timeout = crate::common::PATIENCE;
    let client = Client::new(config);

    let mut written = Vec::new();
    for fault in [Signal::STOP, Signal::KILL] {
        let in_use = runtime
            .block_on(client.derive("path", "", 32))
            .unwrap()
            .node
            .to_string();
        let node = cluster
            .manifest
            .nodes
            .iter()
            .find(|node| node.id == in_use)
            .unwrap()
            .clone();
        let mut writes = tokio::task::JoinSet::new();
        for number in written.len()..written.len() + 200 {
            let (client, name) = (client.clone(), format!("n/{number}"));
            writes.spawn(async move { (client.put(&name, "x").await.unwrap().version, name) });
        }
        signal(node.pid, fault);
        written.extend(runtime.block_on(writes.join_all()));
        if fault == Signal::STOP {
            // What it had queued arrives late, and must not apply again.
            signal(node.pid, Signal::CONT);
        } else {
            cluster.restart(&node);
        }
    }
    written.push((
        runtime.block_on(client.put("n/last", "x")).unwrap().version,
        "n/last".into(),
    ));
    written.sort();

    wait_until("the watch to catch up", || {
        fs::read_to_string(&log).unwrap().contains("n/last")
    });
    let text = fs::read_to_string(&log).unwrap();
    let seen = text
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let expected = written
        .iter()
        .map(|(version, name)| json!({"name": name, "version": version, "deleted": false}));
    assert_eq!(seen.collect::<Vec<_>>(), expected.collect::<Vec<_>>());
}

#[test]
fn connections_without_the_token_cannot_keep_a_service_from_the_agent() {
    let cluster = Cluster::start();
    let (address, token) = (crate::common::own_address(), cluster.path("token"));
    let mut command = Command::new("sh");
    let script = r#"ulimit -n 128 && exec "$0" agent --listen "$1" --token-file "$2""#;
    command
        .args(["-c", script, crate::common::KEDGE, &address])
        .arg(&token);
    command.env("KEDGE_PROFILE", &cluster.manifest.apps["demo"].profile);
    let _agent = background(&mut command, &cluster.path("agent.log"));
    let token = fs::read_to_string(token).unwrap();

    let connect = || BufReader::new(TcpStream::connect(&address).unwrap());
    let status = |stream: &mut BufReader<TcpStream>, token: &str| {
        let request =
            format!("HEAD /v1/status HTTP/1.1\r\nHost: k\r\nAuthorization: Bearer {token}\r\n\r\n");
        stream.get_mut().write_all(request.as_bytes()).unwrap();
        let head = stream.lines().map(Result::unwrap);
        Vec::from_iter(head.take_while(|line| !line.is_empty())).remove(0)
    };
    let mut early = connect();
    wait_until("service", || {
        status(&mut early, token.trim()).contains("200")
    });
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.extend([connect(), connect()]);
        assert!(status(strangers.last_mut().unwrap(), "wrong").contains("403"));
    }
    assert!(status(&mut connect(), token.trim()).contains("200"));
    assert!(status(&mut early, token.trim()).contains("200"));
}

#[test]
fn a_json_body_may_start_with_a_byte_order_mark() {
    let cluster = Cluster::start();
    let (_agent, agent) = start_agent(&cluster, &cluster.manifest.apps["demo"].profile);
    let post = |to: &Curl, path, json: &str| {
        let body = format!("\u{feff}{json}\r\n");
        to.request("POST", path, &[], body.as_bytes()).ok()
    };
    for to in [&cluster.curl("demo", 0), &agent] {
        assert_eq!(
            post(to, "/v1/derive", r#"{"path": "p"}"#),
            to.derive("p").ok()
        );
    }
    post(&agent, "/v1/secret/data/db", r#"{"data": {"user": "é"}}"#);
    assert_eq!(agent.get("db").json(), json!({"user": "é"}));
}

#[test]
fn import_refuses_what_only_stands_for_a_secret() {
    let cluster = Cluster::start();
    for (source, why) in [
        ("A=1\nB=ENC[AES256_GCM,data:AA==]", "sops"),
        (r#"{"A": "1", "B": "********"}"#, "masked"),
    ] {
        demo(&cluster, &["import", "-"], source).fails(1, why);
    }
    assert_eq!(demo(&cluster, &["list"], "").ok(), "");
    demo(&cluster, &["import", "-", "--as-is"], "B=********").ok();
    assert_eq!(demo(&cluster, &["get", "B"], "").ok(), "********");
}

#[test]
fn import_shows_no_proxy_a_vault_token() {
    let cluster = Cluster::start();
    let listen = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = |port: &std::net::TcpListener| format!("http://{}", port.local_addr().unwrap());
    let (vault, proxy) = (listen(), listen());
    let mut command = cluster.kedge("demo");
    command
        .args(["import", "--vault", "kv"])
        .env("VAULT_TOKEN", "token");
    command
        .env("VAULT_ADDR", url(&vault))
        .env("http_proxy", url(&proxy));
    command.env_remove("no_proxy").env_remove("NO_PROXY");
    let _import = Running::start(&mut command, &cluster.path("import.log"));
    vault.set_nonblocking(true).unwrap();
    proxy.set_nonblocking(true).unwrap();
    wait_until("Vault is asked", || {
        assert!(proxy.accept().is_err());
        vault.accept().is_ok()
    });
}

#[test]
fn a_long_listing_has_every_name_once_however_long_the_names_are() {
    let cluster = Cluster::start();
    for (folder, width) in [("short", 5), ("long", 490)] {
        let names: Vec<_> = (0..4500)
            .map(|it| format!("{folder}/{it:0width$}"))
            .collect();
        let source: serde_json::Map<_, _> =
            names.iter().map(|it| (it.clone(), json!("x"))).collect();
        demo(&cluster, &["import", "-"], &json!(source).to_string()).ok();
        assert!(
            demo(&cluster, &["list", folder], "")
                .ok()
                .lines()
                .eq(&names)
        );
    }
}
