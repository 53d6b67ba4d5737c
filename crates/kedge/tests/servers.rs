//! `kedge serve` on a machine that is less than tidy: shared folders, taken ports, bad disks and planned stops.

use std::{fs, net::TcpListener, path::Path, process::Command};

use crate::common::{
    Cluster, KEDGE, Run, Running,
    settings::{await_ready, config_of, reconfigure},
    signal, wait_until,
};
use kedge_server::config::{ConfigFile, NodeConfig, ReplicaConfig};
use rustix::process::Signal;

#[test]
fn a_server_that_cannot_start_says_why_and_harms_nothing() {
    let cluster = Cluster::start();
    let (node, replica) = (&cluster.manifest.nodes[0], &cluster.manifest.registry[0]);
    let serve =
        |role: &str, config: &Path| Command::new(KEDGE).args(["serve", role]).arg(config).run();
    serve("node", &config_of(node)).fails(1, "another process is using the data directory");
    serve("registry", &config_of(replica)).fails(1, "another process is using the data directory");

    let refuses = |saying: &str, change: &dyn Fn(&mut NodeConfig)| {
        let mut config = NodeConfig::load(&config_of(node)).unwrap();
        config.data = cluster.path("other-data");
        change(&mut config);
        config.save(&cluster.path("other.toml")).unwrap();
        serve("node", &cluster.path("other.toml")).fails(1, saying);
    };
    refuses("free it, or change `peer.listen`", &|_| {});
    refuses("as the data directory", &|config| {
        config.data = cluster.path("dev.log")
    });
    refuses("kedge release allow", &|config| {
        config.releases = cluster.path("nowhere")
    });
    refuses("this cluster has 3 replicas", &|config| {
        config.registry.truncate(2)
    });
    refuses("is a registry replica's", &|config| {
        config.credential = replica.data.with_file_name("platform.key")
    });
    cluster.curl("demo", 0).put("still", "serving").ok();
}

#[test]
fn servers_come_back_from_missing_damaged_and_emptied_disks() {
    let mut cluster = Cluster::start();
    cluster.curl("demo", 0).put("kept", "value").ok();
    let harms: [fn(&Path); 3] = [
        |data| fs::remove_dir_all(data).unwrap(),
        |data| rewrite_files(data, |bytes| bytes.iter().map(|byte| !byte).collect()),
        |data| rewrite_files(data, |_| Vec::new()),
    ];
    for (index, harm) in harms.into_iter().enumerate() {
        for server in
            [&cluster.manifest.registry, &cluster.manifest.nodes].map(|all| all[index].clone())
        {
            cluster.kill(&server);
            harm(&server.data);
            cluster.restart(&server);
            await_ready(&server);
        }
        assert_eq!(cluster.curl("demo", index).get("kept").ok(), "value");
    }
}

#[test]
fn a_booting_node_passes_over_a_silent_authority_and_a_wrong_address() {
    let mut cluster = Cluster::start();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    reconfigure(&mut cluster, 0, |config| {
        let wrong = [
            silent.local_addr().unwrap().to_string(),
            config.registry[0].clone(),
        ];
        config.authorities = [&wrong[..], &wrong, &wrong, &config.authorities].concat();
        config.names = vec!["keys.example".into()];
    });

    let port = cluster.manifest.nodes[0].url.rsplit(':').next().unwrap();
    let mut curl = Command::new("curl");
    curl.args([
        "-sSf",
        "--noproxy",
        "*",
        "--resolve",
        &format!("keys.example:{port}:127.0.0.1"),
    ]);
    curl.arg("--cacert")
        .arg(&cluster.manifest.ca)
        .arg("--cert")
        .arg(&cluster.manifest.apps["demo"].pem);
    curl.arg(format!("https://keys.example:{port}/v1/secrets"))
        .run()
        .ok();
}

#[test]
fn a_planned_stop_gives_up_the_slot_only_with_leave_on_stop() {
    let mut cluster = Cluster::with(&["--nodes", "5"]);
    reconfigure(&mut cluster, 4, |config| config.leave_on_stop = true);
    for node in &cluster.manifest.nodes[3..] {
        signal(node.pid, Signal::TERM);
        wait_until("a planned stop", || {
            fs::read_to_string(&node.log)
                .unwrap()
                .contains("INFO stopped")
        });
    }
    assert_eq!(cluster.status()["margin"]["slots"], 4);
    cluster.curl("demo", 0).put("after", "the stops").ok();
}

#[test]
fn status_is_not_safe_while_no_authority_attests() {
    let cluster = Cluster::start();
    cluster.await_safe();
    let authority = &cluster.manifest.authority;
    signal(authority.pid, Signal::KILL);
    let status = cluster.admin(&["status", "--wait", "3s"]);
    status.fails(5, "");
    wait_until("the verdict", || {
        let text = cluster.admin(&["status"]).text();
        text.starts_with("AT RISK") && text.contains("no authority attests")
    });
    cluster.curl("demo", 0).put("still", "serving").ok();

    let mut command = Command::new(&authority.command[0]);
    command
        .args(&authority.command[1..])
        .arg("--stop-with-stdin");
    let _authority = Running::start(&mut command, &cluster.path("authority.log"));
    cluster.await_safe();
}

#[test]
fn status_shows_a_clone_of_the_replica_that_answers() {
    let cluster = Cluster::start();
    cluster.await_safe();
    let original = &cluster.manifest.registry[0];
    let mut config = ReplicaConfig::load(&config_of(original)).unwrap();
    config.listen.set_port(0);
    (config.data, config.metrics) = (cluster.path("clone/data"), None);
    fs::create_dir(cluster.path("clone")).unwrap();
    config.save(&cluster.path("clone/server.toml")).unwrap();
    let clone = Running::serve("registry", &cluster.path("clone"));

    let mut page = Command::new("curl");
    page.args(["-sf", "--noproxy", "*"]);
    page.arg(format!("{}/status.json", original.metrics));
    wait_until("the clone to be reported", || {
        let texts = [page.run().text(), cluster.admin(&["status"]).text()];
        (texts.iter()).all(|text| text.contains("registry slot 0 runs twice"))
    });
    drop(clone);
    cluster.await_safe();
}

fn rewrite_files(folder: &Path, change: fn(&[u8]) -> Vec<u8>) {
    for entry in fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            rewrite_files(&path, change);
        } else {
            fs::write(&path, change(&fs::read(&path).unwrap())).unwrap();
        }
    }
}
