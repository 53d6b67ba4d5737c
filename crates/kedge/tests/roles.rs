//! Roles and shared prefixes, as real clients meet them.

use std::fs;

use crate::common::{Cluster, Ran, Run, Running, kedge, wait_until};
use kedge_client::{Client, Code, Error, Profile};
use kedge_core::query::Selection;

fn admin(cluster: &Cluster, line: &str) -> Ran {
    cluster.admin(&line.split(' ').collect::<Vec<_>>())
}

fn client(cluster: &Cluster, profile: &str, line: &str) -> Ran {
    kedge(cluster.path(profile)).args(line.split(' ')).run()
}

/// `demo` holds the secrets, and `api.toml` is a client of the app `shop` with the role `api`.
fn with_role(grants: &str) -> Cluster {
    let cluster = Cluster::start();
    for name in ["db/password", "db/user", "root/password"] {
        cluster.curl("demo", 0).put(name, name).ok();
    }
    admin(&cluster, "app create shop").ok();
    admin(&cluster, "app share demo db/ --with shop").ok();
    admin(&cluster, &format!("app role shop api {grants}")).ok();
    let issued = admin(
        &cluster,
        "app issue shop --role api --instance a --out api.toml",
    )
    .ok();
    let example = issued.split_whitespace().last().unwrap();
    client(&cluster, "api.toml", example).ok();
    cluster
}

#[test]
fn a_service_reads_one_shared_prefix_and_is_refused_another() {
    let cluster = with_role("--list @demo/ --write carts/ --derive carts/");
    let api = |line: &str| client(&cluster, "api.toml", line);
    let http = cluster.curl_with(&cluster.path("api.pem"), 1);
    assert_eq!(api("get @demo/db/user").ok(), "db/user");
    assert_eq!(
        api("list @demo/db/").ok(),
        "@demo/db/password\n@demo/db/user\n"
    );
    http.put("carts/1", "full").ok();
    api("derive carts/1").ok();

    for line in [
        "get @demo/root/password",
        "get @demo/root/none",
        "list @demo/",
    ] {
        api(line).fails(7, "does not share");
    }
    for line in ["get other", "list carts/", "watch carts/", "derive other"] {
        api(line).fails(7, "role may not");
    }
    let refused = [
        http.put("other", "x"),
        http.put("@demo/db/user", "x"),
        http.derive("other"),
    ];
    assert_eq!(refused.map(|it| it.status), [403; 3]);

    let can = |line: &str| {
        admin(
            &cluster,
            &format!("app can shop {line} --role api --instance a"),
        )
    };
    assert_eq!(
        can("read @demo/db/user").ok().trim(),
        "Yes: app demo shares it, and role api may list \"@demo/\""
    );
    assert!(
        can("write other")
            .text()
            .contains("it may under \"carts/\"")
    );
    admin(&cluster, "app issue shop --renew --out api.toml").ok();
    api("get other").fails(7, "role may not");
    admin(&cluster, "app revoke shop --instance a").ok();
    assert!(
        can("read carts/1")
            .text()
            .contains("No: this instance has been revoked")
    );
    assert_eq!(http.get("carts/1").status, 403);
}

#[test]
fn a_right_that_is_taken_away_ends_a_watch_and_a_lease() {
    let cluster = with_role("--watch @demo/db/ --derive keys/");
    let (mut command, log) = (kedge(cluster.path("api.toml")), cluster.path("watch.log"));
    let mut watch = Running::start(command.args(["watch", "@demo/db/"]), &log);
    wait_until("a change", || {
        cluster.curl("demo", 0).put("root/password", "new").ok();
        cluster.curl("demo", 0).put("db/user", "new").ok();
        fs::read_to_string(&log).unwrap().contains("@demo/db/user")
    });
    admin(&cluster, "app share demo --with shop --stop").ok();
    wait_until("the watch's end", || watch.exit().is_some());
    assert!(!fs::read_to_string(&log).unwrap().contains("root/"));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let api = library(&cluster);
    let derives = || runtime.block_on(api.derive("keys/a", "", 32)).is_ok();
    assert!(derives());
    admin(&cluster, "app role shop api --derive other/").ok();
    wait_until("the refusal", || !derives());
}

#[test]
fn one_read_pages_through_own_and_shared_secrets_in_order() {
    let cluster = with_role("--list @demo/db/ --write 0 --list 0 --write z --list z");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let (api, large) = (library(&cluster), "x".repeat(60_000));
    let mut names = vec!["@demo/db/password".to_owned(), "@demo/db/user".into()];
    for number in 0..12 {
        cluster
            .curl("demo", 0)
            .put(&format!("db/{number:02}"), &large)
            .ok();
        names.push(format!("@demo/db/{number:02}"));
        for own in [format!("0{number:02}"), format!("z{number:02}")] {
            runtime.block_on(api.put(&own, large.clone())).unwrap();
            names.push(own);
        }
    }
    names.sort();
    let selection = Selection {
        prefixes: ["z", "@demo/db/", "0"].map(String::from).into(),
        ..Selection::default()
    };
    let read = runtime.block_on(api.read(selection)).unwrap().secrets;
    assert_eq!(Vec::from_iter(read.into_iter().map(|it| it.name)), names);
}

fn library(cluster: &Cluster) -> Client {
    Client::new(
        Profile::load(cluster.path("api.toml"))
            .unwrap()
            .config()
            .unwrap(),
    )
}

#[test]
fn a_prefix_that_no_name_has_is_refused() {
    let cluster = Cluster::start();
    for prefix in ["/db/", "db//", "./db", "db/../x"] {
        for order in ["role demo api --read", "share demo --with other"] {
            admin(&cluster, &format!("app {order} {prefix}")).fails(2, "no name starts with");
        }
    }
    admin(&cluster, "app role demo api --read db/. --derive /db//").ok();
}

#[test]
fn a_watch_from_before_a_share_ends_if_its_names_have_changed_their_meaning() {
    let cluster = Cluster::start();
    admin(&cluster, "app create other").ok();
    for (app, profile) in [("shop", "api.toml"), ("mall", "mall.toml")] {
        admin(&cluster, &format!("app create {app}")).ok();
        admin(
            &cluster,
            &format!("app issue {app} --write --out {profile}"),
        )
        .ok();
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let shop = library(&cluster);
    let put = |name| runtime.block_on(shop.put(name, "x")).unwrap().version;
    let share = |line| admin(&cluster, &format!("app share {line}")).ok();
    // The first name that it tells of.
    let first = |client: &Client, prefix, after| {
        let first = async {
            let mut watch = client.watch(prefix, Some(after)).await?;
            loop {
                if let Some(change) = watch.next().await?.changes.first() {
                    return Ok(change.name.clone());
                }
            }
        };
        let first = runtime.block_on(tokio::time::timeout(crate::common::PATIENCE, first));
        first.expect("it stays silent").map_err(|it: Error| it.code)
    };

    let (_, before) = (put("@demo/own"), put("@other/moved"));
    runtime.block_on(shop.delete("@other/moved")).unwrap();
    let moved = put("a");
    share("other db/ --with shop");
    put("b");
    assert_eq!(first(&shop, "", moved), Ok("b".into()));
    assert_eq!(first(&shop, "@", before), Err(Code::TooOld));

    let before = put("c");
    share("shop @ --with mall");
    let shared = put("d");
    let mut running = runtime.block_on(shop.watch("", Some(shared))).unwrap();
    share("demo db/ --with shop");
    let after = put("e");
    let mall = Profile::load(cluster.path("mall.toml")).unwrap();
    let mall = Client::new(mall.config().unwrap());
    cluster.curl("demo", 0).put("db/new", "x").ok();
    put("@x");
    for (client, prefix) in [(&shop, ""), (&shop, "@demo/db/"), (&mall, "@shop/@")] {
        assert_eq!(first(client, prefix, shared), Err(Code::TooOld), "{prefix}");
    }
    assert_eq!(first(&shop, "@demo/db/", after), Ok("@demo/db/new".into()));
    assert_eq!(first(&mall, "@shop/@", after), Ok("@shop/@x".into()));
    assert_eq!(first(&shop, "e", before), Ok("e".into()));
    wait_until("the running watch's end", || {
        let next = runtime.block_on(running.next());
        next.is_err_and(|it| it.code == Code::TooOld)
    });
}
