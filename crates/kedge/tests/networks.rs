//! Ordinary trouble with names and addresses: dead name servers, moved servers, and IPv6.

mod site;

/// These fail on a machine that allows no namespaces, or has no `ip`.
mod in_a_mount_namespace {
    use std::{
        process::Command,
        sync::atomic::Ordering::SeqCst,
        time::{Duration, Instant},
    };

    use kedge_client::{Client, Profile};

    use super::site::{Site, name_server};
    use crate::common::{Run, wait_until};

    #[test]
    fn a_dead_name_server_stops_no_agent_command_or_revocation() {
        Site::enter(|mut site| {
            let [first_is_dead, _] = ["127.0.0.53", "127.0.0.54"].map(name_server);
            site.sh("printf 'nameserver 127.0.0.5%s\n' 3 4 >resolv.conf")
                .ok();
            site.install();
            first_is_dead.store(true, SeqCst);
            let (_agent, curl) = site.agent(&[]);
            let began = Instant::now();
            assert_eq!(site.sh("shop get password").ok(), "one");
            assert!(
                began.elapsed() > Duration::from_secs(4),
                "no look-up was slow"
            );
            site.sh("admin app revoke shop --instance stolen --issued-elsewhere")
                .ok();
            assert_eq!(curl.get("password").ok(), "one");
        });
    }

    #[test]
    fn a_backup_is_taken_while_look_ups_are_slow() {
        Site::enter(|mut site| {
            let [first_is_dead, _] = ["127.0.0.53", "127.0.0.54"].map(name_server);
            site.sh("printf 'nameserver 127.0.0.5%s\n' 3 4 >resolv.conf")
                .ok();
            site.install();
            first_is_dead.store(true, SeqCst);
            site.sh("admin backup --out nightly.backup").ok();
        });
    }

    #[test]
    fn commands_blame_the_name_servers_when_all_are_dead() {
        Site::enter(|mut site| {
            let is_dead = name_server("127.0.0.53");
            site.sh("echo nameserver 127.0.0.53 >resolv.conf").ok();
            site.install();
            is_dead.store(true, SeqCst);
            for command in ["shop get password", "admin app list"] {
                site.sh(command).fails(5, "the name servers");
            }
        });
    }

    #[test]
    fn a_running_client_finds_a_cluster_that_has_moved_whole() {
        Site::enter(|mut site| {
            site.sh("ip address add 10.66.0.1/32 dev lo").ok();
            site.hosts(&["10.66.0.1"]);
            site.install();
            let (_agent, curl) = site.agent(&[]);
            wait_until("the agent", || curl.get("password").status == 200);
            site.servers.clear();
            wait_until("its lease to end", || curl.derive("k").status != 200);
            assert_ne!(curl.get("password").status, 200);

            site.sh(
                "ip address del 10.66.0.1/32 dev lo; sed -i s/:75/:76/ prod/node-?/server.toml",
            )
            .ok();
            site.hosts(&["127.0.0.1"]);
            site.start();
            wait_until("the new addresses", || curl.get("password").status == 200);
        });
    }

    #[test]
    fn a_client_does_not_wait_for_an_address_that_drops_packets() {
        Site::enter(|mut site| {
            site.hosts(&["fd66::1", "fd66::2", "10.66.0.1", "127.0.0.1"]);
            site.install();
            let mut profile = Profile::load(site.path("shop.toml")).unwrap();
            profile.seeds = vec!["node-0.test:7500".into()];
            tokio::runtime::Runtime::new().unwrap().block_on(async {
                for _ in 0..20 {
                    let client = Client::from_profile(&profile).unwrap();
                    client.derive("k", "", 32).await.unwrap();
                }
            });
        });
    }

    #[test]
    fn servers_with_names_and_the_manifests_agent_serve_both_families() {
        Site::enter(|mut site| {
            site.sh("ip address add fd00::1 dev lo; echo 1 >/proc/sys/net/ipv6/bindv6only")
                .ok();
            site.hosts(&["fd00::1"]);
            site.install();
            let mut words = include_str!("../../../deploy/kubernetes.yaml").split_whitespace();
            let _agent = site.agent(&[words.find(|it| it.starts_with("--metrics=")).unwrap()]);
            for pod in ["[fd00::1]", "10.65.0.1"] {
                let mut probe = Command::new("curl");
                probe.args(["-f", "--noproxy", "*", &format!("http://{pod}:9464/readyz")]);
                wait_until("the kubelet's probe", || probe.run().code == Some(0));
            }

            // With no node among its seeds, a client needs the beacon's datagrams too.
            site.hosts(&["10.65.0.1"]);
            let mut profile = Profile::load(site.path("shop.toml")).unwrap();
            profile.seeds.retain(|it| it.starts_with("registry@"));
            tokio::runtime::Runtime::new().unwrap().block_on(async {
                let client = Client::from_profile(&profile).unwrap();
                client.get("password").await.unwrap();
            });
        });
    }
}
