//! The command says what it has done, and the agent's folders and their service keep up.

use std::{
    fs,
    io::{BufRead as _, BufReader, Write as _},
    net::TcpListener,
    os::unix::fs::{MetadataExt, PermissionsExt},
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use crate::common::{
    Cluster, Curl, KEDGE, Ran, Run, Running, kedge, own_ip, signal, wait_for, wait_until,
};
use futures_util::FutureExt as _;
use kedge_client::{Action, Client, Condition, Credential, Profile, Revise, Write};
use rustix::process::Signal;
use serde_json::json;

fn admin(cluster: &Cluster, line: &str) {
    cluster.admin(&Vec::from_iter(line.split(' '))).ok();
}

/// A shell's line, in which `k` is the command as the app `demo`.
fn shell(cluster: &Cluster, line: &str) -> Command {
    let mut shell = Command::new("sh");
    let line = format!(r#"k() {{ exec "$0" "$@"; }}; {line}"#);
    shell
        .args(["-c", &line, KEDGE])
        .current_dir(cluster.path(""));
    shell.env("KEDGE_PROFILE", &cluster.manifest.apps["demo"].profile);
    shell
}

fn put(cluster: &Cluster, app: &str, name: &str, value: &str) {
    let mut command = cluster.kedge(app);
    command.args(["put", name]).feed(value.as_bytes()).ok();
}

fn agent(cluster: &Cluster, options: &str) -> Running {
    let mut command = shell(cluster, &format!("k agent --socket socket {options}"));
    Running::start(&mut command, &cluster.path("agent.log"))
}

#[track_caller]
fn await_file(cluster: &Cluster, name: &str, text: &str) {
    let has = || fs::read(cluster.path(name)).is_ok_and(|it| it == text.as_bytes());
    wait_until(&format!("{name} to have {text}"), has);
}

/// No node then answers a read for over a minute.
fn use_up_reads(cluster: &Cluster) {
    admin(cluster, "app rates demo --reads 5");
    let names = Vec::from_iter((0..1000).map(|it| it.to_string()));
    let body = json!({"names": names}).to_string();
    for node in 0..3 {
        let curl = cluster.curl("demo", node);
        wait_until("the rate", || {
            curl.request("POST", "/v1/read", &[], body.as_bytes())
                .status
                == 429
        });
    }
}

#[test]
fn a_change_is_never_called_not_applied() {
    let cluster = Cluster::start();
    for line in ["k keys create key", "echo x | k put name"] {
        let ran = shell(&cluster, &format!("{line} >/dev/full")).run();
        ran.fails(6, "standard output");
    }
    shell(&cluster, "k get name >/dev/full")
        .run()
        .fails(1, "standard output");
    use_up_reads(&cluster);
    assert!(
        shell(&cluster, "k keys rotate key")
            .run()
            .ok()
            .contains("is 2")
    );
}

#[test]
fn a_job_that_ends_at_once_renews_and_leaves_the_file_to_its_readers() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 40s --out job.toml",
    );
    let job = |line: &str| {
        let mut command = kedge(cluster.path("job.toml"));
        command
            .args(line.split(' '))
            .current_dir(cluster.path(""))
            .run()
    };
    let first = fs::read(cluster.path("job.pem")).unwrap();
    wait_until("a renewal", || {
        job("derive path").ok();
        fs::read(cluster.path("job.pem")).unwrap() != first
    });
    fs::write(cluster.path("copy.pem"), "").unwrap();
    fs::set_permissions(cluster.path("copy.pem"), PermissionsExt::from_mode(0o640)).unwrap();
    job("login --out copy.pem").ok();
    assert_eq!(
        cluster.path("copy.pem").metadata().unwrap().mode() & 0o777,
        0o640
    );
}

#[test]
fn a_renewal_goes_to_the_file_that_the_profile_names_now() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(&cluster, "app issue demo --renewable --out old.toml");
    let _agent = agent(&cluster, "--profile old.toml");
    wait_until("the agent", || cluster.path("socket").exists());
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 30s --out new.toml",
    );
    let first = fs::read(cluster.path("new.pem")).unwrap();
    fs::rename(cluster.path("new.toml"), cluster.path("old.toml")).unwrap();
    wait_until("a renewal", || {
        fs::read(cluster.path("new.pem")).unwrap() != first
    });
}

#[test]
fn a_folder_is_open_to_its_group_comes_back_and_follows_a_new_share() {
    let cluster = Cluster::start();
    put(&cluster, "demo", "db/tls/key", "one");
    put(&cluster, "other", "rates/vat", "21");
    shell(&cluster, "umask 077; k agent --once --render db/=db")
        .run()
        .ok();
    for folder in ["db", "db/..data", "db/tls"] {
        assert_eq!(
            cluster.path(folder).metadata().unwrap().mode() & 0o777,
            0o750
        );
    }
    let _agent = agent(&cluster, "--render db/=db --render @other/rates/=rates");
    put(&cluster, "demo", "db/tls/key", "two");
    await_file(&cluster, "db/tls/key", "two");
    fs::rename(cluster.path("db"), cluster.path("gone")).unwrap();
    await_file(&cluster, "db/tls/key", "two");

    let log = cluster.path("watch.log");
    let mut watch = Running::start(&mut shell(&cluster, "k watch @other/rates/"), &log);
    wait_until("the watch", || {
        fs::read_to_string(&log).unwrap().contains("Watching")
    });
    admin(&cluster, "app share other rates/ --with demo");
    await_file(&cluster, "rates/vat", "21");
    wait_until("the watch to end", || watch.exit().is_some());
}

#[test]
fn a_service_hears_of_a_change_despite_a_restart_a_stale_pid_a_failure_and_a_full_log() {
    let cluster = Cluster::start();
    put(&cluster, "demo", "db/key", "one");
    let first = agent(
        &cluster,
        "--render db/=db --on-change 'cp db/key tried; false'",
    );
    await_file(&cluster, "tried", "one");
    drop(first);

    // Above any process id.
    fs::write(cluster.path("pid"), "4999999").unwrap();
    let fails_once = "'mkdir once && exit 1; cp db/key loaded'";
    let options = format!("--render db/=db --pid-file pid --on-change {fails_once} 2>/dev/full");
    let _second = agent(&cluster, &options);
    await_file(&cluster, "loaded", "one");
    wait_until("the socket", || {
        Curl::through(&cluster.path("socket")).get("db/key").status == 200
    });
}

#[test]
fn a_command_that_closes_or_thins_its_folder_runs_once_for_each_change() {
    let cluster = Cluster::start();
    put(&cluster, "demo", "db/key", "one");
    let command = "'cat db/key >>runs; chmod -R go= db; rm db/key; touch removed'";
    let _agent = agent(&cluster, &format!("--render db/=db --on-change {command}"));
    await_file(&cluster, "removed", "");
    await_file(&cluster, "db/key", "one");
    put(&cluster, "demo", "db/key", "two");
    await_file(&cluster, "runs", "onetwo");
}

#[test]
fn an_owner_renews_a_file_whose_group_it_is_not_in() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(&cluster, "app issue demo --renewable --out job.toml");
    // Only root can set that up. The copy is in reach of any user.
    let renew = r#"[ "$(id -u)" = 0 ] || exit 0; cp "$0" kedge; chmod 755 .; chown 64123 . job.*
        for group in 0 64124; do
            chgrp $group job.pem; chmod 640 job.pem; cp job.pem old.pem
            setpriv --reuid 64123 --regid 64123 --clear-groups ./kedge --profile job.toml renew || exit 1
            cmp -s job.pem old.pem && exit 1
        done
        [ "$(stat -c %g job.pem)" = 64124 ]"#;
    shell(&cluster, renew).run().ok();
}

#[test]
fn a_restore_goes_on_past_a_name_that_a_share_has_taken() {
    let cluster = Cluster::start();
    admin(&cluster, "app create ops");
    for name in ["@ops/db/copy", "later"] {
        put(&cluster, "demo", name, "good");
    }
    admin(&cluster, "app share ops db/ --with demo");
    admin(&cluster, "backup --out file");
    put(&cluster, "demo", "later", "bad");
    let restored = cluster.admin(&["restore", "file", "--app", "demo"]);
    assert_eq!(restored.code, Some(3), "{}", restored.stderr);
    assert!(restored.text().contains("@ops/db/copy"));
    assert_eq!(shell(&cluster, "k get later").run().ok(), "good");
}

#[test]
fn an_agent_whose_role_is_gone_is_not_healthy() {
    let cluster = Cluster::start();
    admin(&cluster, "app role demo api --read db/");
    admin(&cluster, "app issue demo --role api --out job.toml");
    let _agent = agent(&cluster, "--profile job.toml");
    let curl = Curl::through(&cluster.path("socket"));
    let is_healthy = || curl.request("GET", "/v1/sys/health", &[], b"").status == 200;
    wait_until("health", is_healthy);
    admin(&cluster, "app role demo api --delete");
    wait_until("its end", || !is_healthy());
    admin(&cluster, "app role demo api --read db/");
    wait_until("its return", is_healthy);
}

#[test]
fn patches_that_wait_for_each_other_share_an_outage() {
    let statuses = six_in_an_outage("PATCH", "data/a", r#"{"data": {"a": 1}}"#);
    assert_eq!(statuses, ["503"; 6]);
}

#[test]
fn writes_of_a_secrets_settings_do_not_wait_for_each_other() {
    let statuses = six_in_an_outage("POST", "metadata/a", r#"{"max_versions": 3}"#);
    assert!(statuses.iter().all(|it| it.starts_with('5')));
}

fn six_in_an_outage(method: &str, path: &str, body: &str) -> [String; 6] {
    let cluster = Cluster::start();
    let _agent = agent(&cluster, "");
    let send = |method: &str| {
        let body = format!("-H 'Content-Type: application/merge-patch+json' -d '{body}'");
        let target = format!("--unix-socket socket http://agent/v1/secret/{path}");
        let line = format!("curl -s -o /dev/null -w '%{{http_code}}' -X {method} {body} {target}");
        shell(&cluster, &line).run().text()
    };
    wait_until("the agent", || send("POST").starts_with('2'));
    (cluster.manifest.nodes.iter()).for_each(|it| signal(it.pid, Signal::STOP));
    let began = std::time::Instant::now();
    let statuses = thread::scope(|scope| {
        [(); 6]
            .map(|()| scope.spawn(|| send(method)))
            .map(|it| it.join().unwrap())
    });
    let took = began.elapsed();
    (cluster.manifest.nodes.iter()).for_each(|it| signal(it.pid, Signal::CONT));
    // In turn they take 29 s.
    assert!(took.as_secs() < 22, "{took:?}");
    statuses
}

#[test]
fn an_agent_is_not_ready_while_a_change_waits_for_the_rate() {
    let (cluster, metrics) = (Cluster::start(), format!("{}:9100", own_ip()));
    let _agent = agent(&cluster, &format!("--render db/=db --metrics {metrics}"));
    let is_ready = || is_ready(&metrics);
    wait_until("the agent", is_ready);
    use_up_reads(&cluster);
    put(&cluster, "demo", "db/key", "one");
    wait_until("it to say so", || !is_ready());
    assert!(!cluster.path("db/key").exists());
}

/// Imports from a Vault with the secrets `pay/db` and `pay/mail/key`, which gives this 404 for a path that ends so.
fn import(cluster: &Cluster, path: &str, (ending, absent): (&'static str, &'static str)) -> Ran {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    let answer = move |path: &str| match path {
        _ if path.ends_with(ending) => (404, absent),
        _ if path.contains("/mounts/") => (200, r#"{"data": {"path": "kv/", "type": "kv"}}"#),
        "/v1/kv/?list=true" => (200, r#"{"data": {"keys": ["pay/"]}}"#),
        "/v1/kv/pay/?list=true" => (200, r#"{"data": {"keys": ["db", "mail/"]}}"#),
        "/v1/kv/pay/mail/?list=true" => (200, r#"{"data": {"keys": ["key"]}}"#),
        "/v1/kv/pay" => (404, r#"{"errors": []}"#),
        _ => (200, r#"{"data": {"word": "x"}}"#),
    };
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
            let path = head.first().and_then(|it| it.split(' ').nth(1));
            let (status, body) = answer(path.unwrap_or_default());
            let _ = write!(
                &stream,
                "HTTP/1.1 {status} X\r\nConnection: close\r\n\r\n{body}"
            );
        }
    });
    let mut command = cluster.kedge("demo");
    command
        .env("VAULT_ADDR", address)
        .env("VAULT_TOKEN", "token");
    command.args(["import", "--dry-run", "--vault", path]).run()
}

#[test]
fn an_import_leaves_out_only_what_vault_calls_missing_and_reads_only_its_folder() {
    let cluster = Cluster::start();
    let deleted = ("/db", r#"{"errors": []}"#);
    import(&cluster, "kv/pay", deleted).fails(0, "\"pay/db\"");
    for other in [
        ("/db", r#"{"errors": ["no handler for route"]}"#),
        ("/mail/?list=true", "404 page not found"),
    ] {
        import(&cluster, "kv/pay", other).fails(1, "does not say that it is missing");
    }
    for path in ["./kv/pay", "team/kv/pay"] {
        import(&cluster, path, deleted).fails(1, path);
    }
}

#[test]
fn an_unknown_tools_wrapper_is_refused() {
    let cluster = Cluster::start();
    let import = |json: &str, options| {
        let line = format!("echo '{json}' | k import - {options}");
        shell(&cluster, &line).run()
    };
    for wrapped in [
        r#"{"Result": {"db": "password"}}"#,
        r#"{"success": true, "count": 1, "secrets": ["password"]}"#,
        r#"{"rows": [{"name": "db", "value": "password"}]}"#,
    ] {
        import(wrapped, "").fails(1, "--as-is");
        import(wrapped, "--as-is --dry-run").ok();
    }
    assert_eq!(shell(&cluster, "k list").run().ok(), "");
    import(r#"{"db": {"user": "a"}}"#, "").fails(0, "\"db\"");
    import(r#"{"token": "t", "data": {"A": "1"}}"#, "").ok();
}

#[test]
#[should_panic(expected = "the wrapper was stored as a secret")]
fn known_issue_a_wrapper_that_looks_like_a_json_secret_is_imported_as_one() {
    let cluster = Cluster::start();
    let import = r#"echo '{"exported": {"db": "password"}}' | k import -"#;
    shell(&cluster, import).run();
    let names = shell(&cluster, "k list").run().ok();
    assert!(
        !names.contains("exported"),
        "the wrapper was stored as a secret"
    );
}

#[test]
fn a_wrapper_that_looks_like_a_json_secret_is_stored_whole_with_a_note() {
    let cluster = Cluster::start();
    let import = r#"echo '{"exported": {"db": "password"}}' | k import -"#;
    shell(&cluster, import).run().fails(0, "\"exported\"");
    let stored = shell(&cluster, "k get exported").run().json();
    assert_eq!(stored, json!({"db": "password"}));
}

#[test]
fn a_folder_is_given_to_another_prefix_only_once_its_agent_has_stopped() {
    let cluster = Cluster::start();
    let render = |prefix: &str| {
        put(&cluster, "demo", &format!("{prefix}/{prefix}-key"), "one");
        let line = format!("k agent --once --render {prefix}/=folder");
        shell(&cluster, &line).run()
    };
    put(&cluster, "demo", "db/db-key", "one");
    let mut first = agent(&cluster, "--render db/=folder");
    await_file(&cluster, "folder/db-key", "one");
    render("mail").fails(1, "another prefix");
    render("db").ok();
    first.stop(Signal::TERM);
    render("mail").ok();
    assert!(cluster.path("folder/mail-key").exists() && !cluster.path("folder/db-key").exists());
}

#[test]
fn a_service_hears_of_changes_that_another_renderer_made() {
    let cluster = Cluster::start();
    let start = |name: &str| {
        let options = format!("--render db/=db --on-change 'cat db/key >>{name}'");
        let line = format!("k agent --socket {name}.sock {options}");
        Running::start(
            &mut shell(&cluster, &line),
            &cluster.path(&format!("{name}.log")),
        )
    };
    // How many services have a note of the present version.
    let notes = || {
        let version = fs::read_link(cluster.path("db/..data")).unwrap();
        let names = fs::read_dir(cluster.path("db")).unwrap().flatten();
        let names = names.map(|it| it.file_name().into_string().unwrap());
        let notes = names.filter(|it| it.starts_with("..told-"));
        (notes.filter(|it| it.ends_with(version.to_str().unwrap()))).count()
    };
    let hears = |name: &str, values: &str| {
        await_file(&cluster, name, values);
        wait_until("the note", || notes() > 0);
    };
    put(&cluster, "demo", "db/key", "1");
    let mut worker = start("worker");
    hears("worker", "1");
    worker.stop(Signal::TERM);
    put(&cluster, "demo", "db/key", "2");
    let mut web = start("web");
    hears("web", "2");
    web.stop(Signal::TERM);
    let worker = start("worker");
    hears("worker", "12");
    wait_until("both notes", || notes() == 2);

    // A service that starts now gets a value of which its agent never hears.
    signal(worker.pid(), Signal::STOP);
    put(&cluster, "demo", "db/key", "3");
    let once = shell(&cluster, "k agent --once --render db/=db").run();
    put(&cluster, "demo", "db/key", "2");
    signal(worker.pid(), Signal::CONT);
    once.ok();
    hears("worker", "122");

    // A file that another renderer has only put back is no change.
    signal(worker.pid(), Signal::STOP);
    let thin = "rm db/..data/key";
    let again = format!("{thin} && (k agent --once --render db/=db) && {thin}");
    let thinned = shell(&cluster, &again).run();
    signal(worker.pid(), Signal::CONT);
    thinned.ok();
    await_file(&cluster, "db/key", "2");
    hears("worker", "122");
    assert_eq!(fs::read(cluster.path("worker")).unwrap(), b"122");
}

#[test]
fn two_agents_that_first_start_after_a_change_both_tell_their_service() {
    let cluster = Cluster::start();
    put(&cluster, "demo", "db/key", "old");
    shell(&cluster, "k agent --once --render db/=db").run().ok();
    put(&cluster, "demo", "db/key", "new");
    for (name, notes) in [("first", 1), ("second", 2)] {
        let mut agent = agent(
            &cluster,
            &format!("--render db/=db --on-change 'touch {name}'"),
        );
        wait_until("its note", || {
            let names = fs::read_dir(cluster.path("db")).unwrap().flatten();
            let names = names.map(|it| it.file_name().into_string().unwrap());
            names.filter(|it| it.starts_with("..told-")).count() == notes
        });
        agent.stop(Signal::TERM);
        assert!(
            cluster.path(name).exists(),
            "the {name} service is not told"
        );
    }
}

#[test]
fn a_folder_keeps_nothing_of_an_app_that_came_and_went_during_a_render() {
    let cluster = Cluster::start();
    let pem = |app: &str| cluster.manifest.apps[app].profile.with_extension("pem");
    let [own, other] = ["demo", "other"].map(|app| {
        put(&cluster, app, "db/key", app);
        fs::read(pem(app)).unwrap()
    });
    let _agent = agent(&cluster, "--render db/=db");
    await_file(&cluster, "db/key", "demo");
    let move_to = |app: &str, bytes| {
        kedge_client::files::replace(&pem("demo"), bytes, 0o600).unwrap();
        let curl = Curl::through(&cluster.path("socket"));
        wait_until("the move", || {
            let status = curl.request("GET", "/v1/status", &[], b"");
            status.status == 200 && status.json()["app"] == app
        });
    };
    let render = stall_a_render(&cluster, || {
        put(&cluster, "demo", "db/key", "newer");
        thread::sleep(std::time::Duration::from_secs(2));
        move_to("other", &other);
    });
    move_to("demo", &own);
    drop(render);
    await_file(&cluster, "db/key", "newer");
}

#[test]
fn an_agent_that_is_refused_keeps_its_folder_from_another_prefix() {
    let cluster = Cluster::start();
    admin(&cluster, "app issue demo --instance first --out first.toml");
    put(&cluster, "demo", "db/db-key", "one");
    let _first = agent(&cluster, "--profile first.toml --render db/=folder");
    await_file(&cluster, "folder/db-key", "one");
    admin(&cluster, "app revoke demo --instance first");
    let log = || fs::read_to_string(cluster.path("agent.log")).unwrap();
    wait_until("its watch to fail", || log().contains("revoked"));
    let other = "k agent --once --render mail/=folder";
    shell(&cluster, other).run().fails(1, "another prefix");
}

#[test]
fn login_goes_on_from_a_renewal_that_the_profile_cannot_keep() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    let issue = "app issue demo --renewable --out job.toml";
    admin(&cluster, &format!("{issue} --lifetime 30s"));
    let read = |name| fs::read_to_string(cluster.path(name)).unwrap();
    let inline = read("job.toml").replace(r#""job.pem""#, &format!("'''{}'''", read("job.pem")));
    kedge_client::files::replace(&cluster.path("inline.toml"), inline.as_bytes(), 0o600).unwrap();
    let login = |profile| {
        let line = format!("k --profile {profile} login --out out.pem");
        shell(&cluster, &line).run().ok();
        Credential::from_pem(&read("out.pem")).unwrap()
    };
    let end = std::time::Instant::now() + std::time::Duration::from_secs(36);
    while std::time::Instant::now() < end {
        login("inline.toml");
        thread::sleep(std::time::Duration::from_secs(1));
    }
    let renewed = cluster.curl_with(&cluster.path("out.pem"), 0);
    renewed.derive("key").ok();

    // What an admin issues for that key takes its place.
    admin(&cluster, &format!("{issue} --renew --lifetime 1h"));
    let issued = Credential::from_pem(&read("job.pem")).unwrap();
    // A first use renews it, which keeps its key and its serial number.
    assert!(issued.is_same_issue(login("job.toml").certificate()));
}

fn a_second_between_writes(cluster: &Cluster) -> u64 {
    let now = || {
        put(cluster, "demo", "clock", "tick");
        let history = shell(cluster, "k history clock --json").run().json();
        history["versions"][0]["written"].as_u64().unwrap()
    };
    let time = now();
    wait_until("a later second", || now() > time);
    time
}

/// A client that may not watch is as blind as one that goes back further than the nodes remember.
#[test]
#[should_panic(expected = "the erased secret is not named")]
fn known_issue_a_rollback_without_the_recent_changes_misses_an_erased_secret() {
    let cluster = Cluster::start();
    admin(&cluster, "app role demo ops --list db/ --write db/");
    admin(&cluster, "app issue demo --role ops --out ops.toml");
    put(&cluster, "demo", "db/erased", "one");
    let time = a_second_between_writes(&cluster);
    shell(&cluster, "k delete db/erased").run().ok();
    let rollback = format!("k --profile ops.toml rollback db/ --to {time} --dry-run");
    let ran = shell(&cluster, &rollback).run();
    assert_eq!(ran.code, Some(3));
    assert!(
        ran.text().contains("db/erased"),
        "the erased secret is not named"
    );
}

#[test]
fn a_long_page_is_of_one_moment() {
    let cluster = Cluster::start();
    let import = "seq -f 'N%04g=x' 0 4999 | k import -";
    shell(&cluster, import).run().ok();
    let is_done = AtomicBool::new(false);
    let is_of_its_version = |_| {
        let page = (cluster.curl("demo", 0)).request("GET", "/v1/secrets?limit=9000", &[], b"");
        let page = page.json();
        let mut listed = page["secrets"].as_array().into_iter().flatten();
        listed.all(|it| it["version"].as_u64() <= page["version"].as_u64())
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                put(&cluster, "demo", "N4999", "y");
            }
        });
        let are_right = (0..40).all(is_of_its_version);
        is_done.store(true, Relaxed);
        assert!(are_right);
    });
}

#[test]
fn a_folder_follows_a_certificate_into_another_app_and_a_subfolders_file_comes_back() {
    let cluster = Cluster::start();
    for line in [
        "app create prod",
        "app issue prod --write --out prod.toml",
        "app issue demo --out job.toml",
    ] {
        admin(&cluster, line);
    }
    put(&cluster, "demo", "db/tls/key", "staging");
    let store = "printf prod | k --profile prod.toml put db/tls/key";
    shell(&cluster, store).run().ok();
    let _agent = agent(&cluster, "--profile job.toml --render db/=db");
    await_file(&cluster, "db/tls/key", "staging");
    fs::rename(cluster.path("prod.pem"), cluster.path("job.pem")).unwrap();
    await_file(&cluster, "db/tls/key", "prod");
    // Until a look at the folder has passed, which its own changes set off.
    thread::sleep(std::time::Duration::from_secs(3));
    fs::remove_file(cluster.path("db/tls/key")).unwrap();
    await_file(&cluster, "db/tls/key", "prod");
}

#[test]
fn an_agents_caches_and_watches_follow_its_certificate_into_another_app() {
    let cluster = Cluster::start();
    admin(&cluster, "app create prod");
    admin(&cluster, "app issue prod --out prod.toml");
    admin(&cluster, "app issue demo --out job.toml");
    put(&cluster, "demo", "password", "staging");
    let too_long = shell(&cluster, r#"timeout 20 "$0" agent --cache-keys 86401"#).run();
    assert!(too_long.stderr.contains("0..=86400"), "{}", too_long.stderr);
    let _agent = agent(
        &cluster,
        "--profile job.toml --cache-keys 600 --cache-secrets 600",
    );
    let curl = Curl::through(&cluster.path("socket"));
    let key = || {
        curl.request("POST", "/v1/derive", &[], br#"{"path": "a"}"#)
            .json()["key"]
            .clone()
    };
    let watch = "curl -si --max-time 2 --unix-socket socket http://agent/v1/watch";
    let is_watching =
        |app: &str| (shell(&cluster, watch).run().text()).contains(&format!("kedge-app: {app}"));
    wait_until("the agent", || is_watching("demo"));
    let former = key();
    assert_eq!(curl.get("password").status, 200);

    fs::rename(cluster.path("prod.pem"), cluster.path("job.pem")).unwrap();
    wait_until("the new app", || is_watching("prod"));
    wait_until("its key, and none of the former's secrets", || {
        key() != former && curl.get("password").status == 404
    });
}

#[test]
fn the_agent_makes_no_key_for_a_refused_encryption() {
    let cluster = Cluster::start();
    let (_agent, curl) = (agent(&cluster, ""), Curl::through(&cluster.path("socket")));
    wait_until("the agent", || {
        curl.request("GET", "/v1/status", &[], b"").status == 200
    });
    let body = br#"{"plaintext": "aGk=", "key_version": 2}"#;
    let encrypted = curl.request("POST", "/v1/transit/encrypt/typo", &[], body);
    let key = curl.request("GET", "/v1/keys/typo", &[], b"");
    assert_eq!((encrypted.status, key.status), (400, 404));
    let deleted = curl.request("POST", "/v1/transit/keys/typo/soft-delete", &[], b"{}");
    assert_eq!(deleted.status, 400);
}

#[test]
fn the_agent_passes_on_a_keyed_writes_date() {
    let cluster = Cluster::start();
    let (_agent, curl) = (agent(&cluster, ""), Curl::through(&cluster.path("socket")));
    let put = |target, headers: &[&str]| curl.request("PUT", target, headers, b"x").status == 200;
    wait_until("the agent", || put("/v1/secrets/a?ttl=1", &[]));
    wait_until("its end", || curl.get("a").status == 404);
    // By this writer's clock nothing has ended, and its key may be forgotten. By the agent's, the put applies.
    let date = shell(
        &cluster,
        "LC_ALL=C date -ud '20 minutes ago' '+Date: %a, %d %b %Y %T GMT'",
    );
    let date = { date }.run().ok();
    let headers = [date.trim(), "Idempotency-Key: k"];
    let dated = curl.request("PUT", "/v1/secrets/a", &headers, b"x");
    assert_eq!((dated.status, curl.get("a").status), (504, 404));
    assert!(put("/v1/secrets/a", &headers[1..]));
}

#[test]
fn a_running_client_renews_after_its_seeds_have_gone() {
    let mut cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 40s --out job.toml",
    );
    let seed = cluster.manifest.nodes[0].clone();
    let mut profile = Profile::load(cluster.path("job.toml")).unwrap();
    profile.seeds = vec![seed.url.replace("https://", "")];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    runtime.block_on(client.ready()).unwrap();
    cluster.kill(&seed);
    let end_ms = client.expires_ms();
    wait_until("a renewal", || client.expires_ms() > end_ms);
}

#[test]
fn a_prune_at_a_terminal_asks_before_it_erases() {
    let cluster = Cluster::start();
    admin(&cluster, "backup --out file");
    put(&cluster, "demo", "newer", "x");
    let prune = "--profile dev/cluster/admin.toml restore file --app demo --prune";
    for (answer, left) in [("no", "newer\n"), ("yes", "")] {
        // `script` gives it a terminal.
        let line = format!(r#"echo {answer} | script -qec "'$0' {prune}" /dev/null"#);
        shell(&cluster, &line).run();
        assert_eq!(shell(&cluster, "k list").run().ok(), left);
    }
    put(&cluster, "demo", "newer", "x");
    let line = format!(r#"echo no | script -qec "'$0' {prune} --yes" /dev/null"#);
    shell(&cluster, &line).run().ok();
    assert_eq!(shell(&cluster, "k list").run().ok(), "");
}

fn is_ready(metrics: &str) -> bool {
    let url = format!("http://{metrics}/readyz");
    let mut curl = Command::new("curl");
    curl.args(["-sf", "--noproxy", "*", &url]).run().code == Some(0)
}

/// Holds the next render of `db` before its read while `first` runs, and after its read until the file is dropped.
fn stall_a_render(cluster: &Cluster, first: impl FnOnce()) -> fs::File {
    let turn = fs::File::open(cluster.path("db")).unwrap();
    turn.lock().unwrap();
    first();
    // A render reads the old files, to compare.
    shell(cluster, "mkfifo db/..data/pipe").run().ok();
    drop(turn);
    let pipe = cluster.path("db/..data/pipe");
    fs::OpenOptions::new().write(true).open(pipe).unwrap()
}

#[test]
fn a_slow_render_that_lacks_a_change_does_not_make_an_agent_ready() {
    change_during_a_slow_render(1);
}

/// A watch holds fewer changes than these for its reader.
#[test]
fn a_watch_that_has_to_resume_after_a_slow_render_does_not_make_an_agent_ready() {
    change_during_a_slow_render(400);
}

fn change_during_a_slow_render(earlier_writes: usize) {
    let (cluster, metrics) = (Cluster::start(), format!("{}:9100", own_ip()));
    let _agent = agent(&cluster, &format!("--render db/=db --metrics {metrics}"));
    wait_until("the agent", || is_ready(&metrics));
    let curl = cluster.curl("demo", 0);
    let render = stall_a_render(&cluster, || {
        (0..earlier_writes).for_each(|_| _ = curl.put("db/early", "x").ok());
    });
    put(&cluster, "demo", "db/password", "new");
    let turn = fs::File::open(cluster.path("db")).unwrap();
    let next_turn = thread::spawn(move || turn.lock().map(|()| turn).unwrap());
    thread::sleep(std::time::Duration::from_secs(4));
    wait_until("it to be late", || !is_ready(&metrics));
    drop(render);
    let _turn = next_turn.join().unwrap();
    for _ in 0..20 {
        assert!(!is_ready(&metrics) || cluster.path("db/password").exists());
        thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn an_agent_is_not_ready_before_its_ping_has_timed_out() {
    let (cluster, metrics) = (Cluster::start(), format!("{}:9100", own_ip()));
    let _agent = agent(&cluster, &format!("--metrics {metrics}"));
    wait_until("the agent", || is_ready(&metrics));
    let nodes = &cluster.manifest.nodes;
    nodes.iter().for_each(|it| signal(it.pid, Signal::STOP));
    wait_until("it to fail", || !is_ready(&metrics));
    let log = fs::read_to_string(cluster.path("agent.log")).unwrap();
    nodes.iter().for_each(|it| signal(it.pid, Signal::CONT));
    assert!(log.contains("no node answers this agent in time"), "{log}");
    wait_until("the agent", || is_ready(&metrics));
}

#[test]
fn a_rollback_hides_a_deleted_secret_of_which_the_next_write_left_nothing() {
    let cluster = Cluster::start();
    let (_agent, curl) = (agent(&cluster, ""), Curl::through(&cluster.path("socket")));
    let vault = |method, path: &str, body: &str| {
        let path = format!("/v1/secret/{path}");
        curl.request(method, &path, &[], body.as_bytes()).status
    };
    wait_until("the setting", || {
        vault("POST", "config", r#"{"max_versions": 1}"#) == 204
    });
    let write = || assert_eq!(vault("POST", "data/db/old", r#"{"data": {"a": "b"}}"#), 200);
    write();
    assert_eq!(vault("DELETE", "data/db/old", ""), 204);
    let time = a_second_between_writes(&cluster);
    write();
    let rollback = format!("k rollback db/ --to {time} --yes");
    shell(&cluster, &rollback).run().ok();
    assert_eq!(curl.get("db/old").status, 404);
}

#[test]
fn an_agent_is_not_ready_while_its_clock_alone_has_ended_a_files_lifetime() {
    let (cluster, metrics) = (Cluster::start(), format!("{}:9100", own_ip()));
    let mut compile = shell(&cluster, "cc -shared -fPIC -xc -o clock.so -");
    compile.feed(include_bytes!("common/clock.c")).ok();
    let token = (cluster.curl("demo", 0)).request("PUT", "/v1/secrets/db/a?ttl=300", &[], b"x");
    assert_eq!(token.status, 200);
    let line = format!("k agent --socket socket --render db/=db --metrics {metrics}");
    let mut command = shell(&cluster, &line);
    command.env("LD_PRELOAD", "./clock.so");
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    wait_until("the agent", || is_ready(&metrics));

    fs::write(cluster.path("later"), "").unwrap();
    thread::sleep(std::time::Duration::from_secs(15));
    let log = || fs::read_to_string(cluster.path("agent.log")).unwrap();
    wait_until("the veto", || log().contains("s after cluster time"));
    assert!(!is_ready(&metrics));
    assert_eq!(fs::read(cluster.path("db/a")).unwrap(), b"x");
    fs::remove_file(cluster.path("later")).unwrap();
    wait_until("the agent again", || is_ready(&metrics));
}

#[test]
fn an_agent_is_not_ready_while_its_watch_is_silent() {
    let (cluster, metrics) = (Cluster::start(), format!("{}:9100", own_ip()));
    let _agent = agent(&cluster, &format!("--render db/=db --metrics {metrics}"));
    let log = || fs::read_to_string(cluster.path("agent.log")).unwrap();
    let ready = format!("curl -sf --noproxy '*' http://{metrics}/readyz");
    wait_until("the agent", || {
        shell(&cluster, &ready).run().code == Some(0)
    });
    let (before, nodes) = (log().len(), &cluster.manifest.nodes);
    nodes.iter().for_each(|it| signal(it.pid, Signal::STOP));
    let news = wait_for("it to say so", || {
        let first = log()[before..]
            .lines()
            .find(|it| it.contains("is not current"))?
            .to_owned();
        Some(first)
    });
    nodes.iter().for_each(|it| signal(it.pid, Signal::CONT));
    assert!(news.contains("it waits for the cluster"), "{news}");
}

#[test]
fn a_running_client_keeps_its_renewal_when_the_first_certificate_is_put_back() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 40s --out job.toml",
    );
    let first = fs::read(cluster.path("job.pem")).unwrap();
    let profile = Profile::load(cluster.path("job.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let first_end_ms = client.expires_ms().unwrap();
    let ends_after = |end_ms| client.expires_ms() > Some(end_ms);
    wait_until("a renewal", || ends_after(first_end_ms));
    // Until the client has seen the file that it saved.
    thread::sleep(std::time::Duration::from_secs(3));
    let end_ms = client.expires_ms().unwrap();
    kedge_client::files::replace(&cluster.path("job.pem"), &first, 0o600).unwrap();
    wait_until("the next renewal", || {
        assert!(ends_after(first_end_ms));
        ends_after(end_ms)
    });
}

#[test]
fn a_command_saves_its_renewal_in_a_folder_that_it_may_not_write_or_says_that_it_cannot() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    fs::create_dir(cluster.path("etc")).unwrap();
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 75s --out etc/job.toml",
    );
    let pem = || fs::read(cluster.path("etc/job.pem")).unwrap();
    // Root heeds modes only without this capability.
    let drop = if rustix::process::geteuid().is_root() {
        "setpriv --bounding-set=-dac_override"
    } else {
        ""
    };
    let derive = |mode: &str| {
        let line = format!(
            r#"chmod {mode} etc/job.pem; chmod 500 etc; {drop} "$0" --profile etc/job.toml derive a; chmod 700 etc"#
        );
        shell(&cluster, &line).run().stderr
    };
    let first = pem();
    wait_until("a warning", || {
        derive("400").contains("lasts only until this process ends")
    });
    assert_eq!(pem(), first);
    wait_until("a saved renewal", || {
        derive("600").is_empty() && pem() != first
    });
}

#[test]
fn a_keeper_that_has_no_news_renews_its_certificate() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    admin(
        &cluster,
        "app issue demo --renewable --lifetime 40s --out job.toml",
    );
    let pem = || fs::read(cluster.path("job.pem")).unwrap();
    let (first, mut command) = (pem(), kedge(cluster.path("job.toml")));
    command.args(["publish", "spire", "missing.pem", "--follow"]);
    let _keeper = Running::start(&mut command, &cluster.path("keeper.log"));
    wait_until("a renewal", || pem() != first);
}

#[test]
fn a_watch_that_is_polled_only_briefly_gets_to_another_node() {
    let mut cluster = Cluster::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    let client = Client::from_profile(&profile).unwrap();
    let mut watch = runtime.block_on(client.watch("", None)).unwrap();
    let node = runtime.block_on(watch.next()).unwrap().node.to_string();
    let nodes = cluster.manifest.nodes.clone();
    cluster.kill(nodes.iter().find(|it| it.id == node).unwrap());
    wait_until("a write", || runtime.block_on(client.put("a", "x")).is_ok());
    wait_until("its change", || {
        let next = watch.next().now_or_never();
        next.is_some_and(|it| it.is_ok_and(|it| !it.changes.is_empty()))
    });
}

#[test]
fn a_renewal_does_not_overwrite_an_admins_new_certificate() {
    let cluster = Cluster::start();
    admin(&cluster, "ca renewals on");
    let request = "openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes \
        -keyout job.key -subj /CN=x -out job.csr";
    shell(&cluster, request).run().ok();
    let issue = "app issue demo --out job.toml";
    admin(
        &cluster,
        &format!("{issue} --write --renewable --csr job.csr"),
    );
    let mut profile = Profile::load(cluster.path("job.toml")).unwrap();
    profile.key = Some("job.key".into());
    let credential = || profile.config().unwrap().credential;
    let (old, notary) = (credential(), profile.notary().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let renewed = runtime.block_on(notary.renew(&old)).unwrap();
    admin(&cluster, &format!("{issue} --renew --read-only"));
    let issued = credential();
    profile.save_renewed(&renewed).unwrap();
    assert_eq!(credential(), issued);
}

#[test]
fn a_secret_that_was_destroyed_with_no_note_keeps_its_kind() {
    assert_eq!(written_after_a_bare_destroy("old"), "new");
    let json = written_after_a_bare_destroy(r#"{"value":"old"}"#);
    assert_eq!(json, r#"{"value":"new"}"#);
}

fn written_after_a_bare_destroy(old: &str) -> String {
    let cluster = Cluster::start();
    let (_agent, curl) = (agent(&cluster, ""), Curl::through(&cluster.path("socket")));
    put(&cluster, "demo", "password", old);
    let destroy = Action::Revise(Revise::Destroy(vec![1]));
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let write = Write::new("password", destroy, Condition::Always);
        Client::from_profile(&profile)
            .unwrap()
            .write(write)
            .await
            .unwrap();
    });
    let body = br#"{"data": {"value": "new"}}"#;
    wait_until("the write", || {
        curl.request("POST", "/v1/secret/data/password", &[], body)
            .status
            == 200
    });
    curl.get("password").ok()
}
