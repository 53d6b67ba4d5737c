use anyhow::{Result, ensure};
use kedge_client::{Client, Code, Condition, Credential};
use kedge_lab::caller::Caller;
use kedge_lab::cluster::{App, Blocking, Cluster, Harmed, Spec};
use kedge_lab::host::network::{Harm, Rule};
use kedge_lab::wait;

use crate::{APP, total};

/// A cluster, and its only client.
fn start(nodes: usize) -> Result<(Cluster, Blocking)> {
    let cluster = Cluster::start(Spec::new(nodes))?;
    let client = cluster.library(&cluster.app(APP)?)?;
    Ok((cluster, client))
}

fn wait_for_links(cluster: &Cluster, sessions: u64, connections: u64) -> Result<()> {
    wait::for_ok("the client has the links that it should", || {
        let has = (
            total(cluster, "kedge_sessions")?,
            total(cluster, "kedge_connections")?,
        );
        ensure!(has == (sessions, connections), "it has {has:?}");
        Ok(())
    })
}

pub fn harm(cluster: &mut Cluster, harms: &[Harm]) -> Result<Harmed> {
    let rule = |&harm| Rule::new(cluster.client_ips(), cluster.ips(&cluster.nodes()), harm);
    let rules: Vec<_> = harms.iter().map(rule).flat_map(Rule::both_ways).collect();
    cluster.harm(rules)
}

fn library(client: &Blocking) -> &Client {
    match &client.caller {
        Caller::Library(library) => library,
        _ => unreachable!("it was made so"),
    }
}

fn expect_service(cluster: &Cluster, client: &Blocking, bytes: usize) -> Result<()> {
    let key = cluster.reference()?.derive(APP, "db", "tenant");
    assert_eq!(client.derive("db", "tenant")?, key);
    let value: Vec<u8> = (0..bytes).map(|_| rand::random()).collect();
    let version = client.put("secret", value.clone())?.version;
    let read = client.get("secret")?;
    assert!(read.version == version && read.value == value);
    assert_eq!(client.list("secret")?.len(), 1);
    Ok(())
}

#[test]
fn a_quiet_client_needs_no_connection_ping_or_handshake_even_to_fail_over() -> Result<()> {
    let (mut cluster, client) = start(3)?;
    wait_for_links(&cluster, 2, 0)?;
    for bytes in [0, 1000, 1200, 16 << 10] {
        expect_service(&cluster, &client, bytes)?;
    }
    let count = |op| total(&cluster, &format!("kedge_requests_total{{op=\"{op}\""));
    wait::for_ok("leases are renewed with no ping between them", || {
        let (pings, leases) = (count("status")?, count("lease")?);
        wait::until("it renews", || {
            count("lease").is_ok_and(|it| it > leases + 3)
        })?;
        ensure!(count("status")? == pings);
        Ok(())
    })?;

    let served_by = |cluster: &Cluster| {
        let node = cluster.block_on(client.caller.derive("db", "tenant"))?.node;
        let is_it = |&id: &_| cluster.key_node(id).is_ok_and(|it| it.id == node);
        anyhow::Ok(cluster.nodes().into_iter().find(is_it).unwrap())
    };
    let victim = served_by(&cluster)?;
    cluster[victim].kill();
    let spare = served_by(&cluster)?;
    assert_eq!(cluster[spare].metric("kedge_connections")?, 0.0);

    drop(client);
    wait_for_links(&cluster, 0, 0)
}

#[test]
fn what_no_datagram_holds_gets_a_connection() -> Result<()> {
    let (cluster, reader) = start(1)?;
    let [writer, watcher] = [(); 2].map(|()| cluster.library(&cluster.app(APP).unwrap()).unwrap());
    wait_for_links(&cluster, 3, 0)?;
    let mut watch = cluster.block_on(library(&watcher).watch("", None))?;
    let version = writer.put("large", vec![7; 60_000])?.version;
    assert_eq!(reader.get("large")?.value, vec![7; 60_000]);
    while cluster
        .block_on(watch.next())?
        .changes
        .first()
        .map(|it| it.version)
        != Some(version)
    {}
    assert_eq!(total(&cluster, "kedge_connections")?, 3);
    Ok(())
}

#[test]
fn a_burst_beyond_the_window_is_answered_in_full() -> Result<()> {
    let (cluster, client) = start(1)?;
    client.put("secret", vec![1; 2000])?;
    wait_for_links(&cluster, 1, 0)?;
    let reads = (0..2000).map(|_| library(&client).get("secret"));
    let read = cluster.block_on(futures_util::future::try_join_all(reads))?;
    assert!(read.iter().all(|it| it.value == vec![1; 2000]));
    Ok(())
}

#[test]
fn a_crowd_is_served_in_batches_also_by_a_node_that_falls_behind() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        hostile: false,
        threads: 2.try_into().ok(),
        ..Spec::new(1)
    })?;
    let (app, node) = (cluster.app(APP)?, cluster.nodes()[0]);
    let crowd: Vec<_> = (0..300)
        .map(|_| cluster.library(&app))
        .collect::<Result<_>>()?;
    wait_for_links(&cluster, 300, 0)?;
    let key = cluster.reference()?.derive(APP, "db", "tenant");
    let ask = async |(number, client): (usize, &Blocking)| {
        let (name, client) = (format!("secret-{number}"), library(client));
        client.put(&name, name.clone()).await?;
        for _ in 0..10 {
            ensure!(client.derive("db", "tenant", key.len()).await?[..] == key);
        }
        ensure!(client.get(&name).await?.value == name);
        Ok(())
    };
    for factor in [1, 4] {
        cluster[node].slow(factor);
        let all = crowd.iter().enumerate().map(ask);
        cluster.block_on(futures_util::future::try_join_all(all))?;
    }
    Ok(())
}

#[test]
fn a_crowd_is_served_in_datagrams_by_a_node_whose_clock_freezes() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(1))?;
    let (app, node) = (cluster.app(APP)?, cluster.nodes()[0]);
    let crowd: Vec<_> = (0..300)
        .map(|_| cluster.library(&app))
        .collect::<Result<_>>()?;
    crowd[0].put("secret", "value")?;
    wait_for_links(&cluster, 300, 0)?;
    let ask = async |client: &Blocking| {
        for _ in 0..10 {
            library(client).derive("db", "tenant", 32).await?;
        }
        ensure!(library(client).get("secret").await?.value == "value");
        Ok(())
    };
    for rate in [1.0, 0.0] {
        cluster[node].shim().set_clock_rate(rate)?;
        cluster.block_on(futures_util::future::try_join_all(crowd.iter().map(ask)))?;
    }
    let renewals = || total(&cluster, "kedge_requests_total{op=\"lease\",result=\"ok\"");
    let before = renewals()?;
    wait::until("all have renewed", || {
        renewals().is_ok_and(|it| it > before + 300)
    })?;
    assert_eq!(total(&cluster, "kedge_connections")?, 0);
    Ok(())
}

#[test]
fn a_client_whose_udp_is_cut_off_goes_on_over_tls_and_rests_again_afterwards() -> Result<()> {
    let (mut cluster, deriver) = start(3)?;
    let others = [(); 2].map(|()| cluster.library(&cluster.app(APP).unwrap()).unwrap());
    wait_for_links(&cluster, 6, 0)?;
    let blocked = harm(&mut cluster, &[Harm::CutDatagrams])?;
    deriver.derive("db", "tenant")?;
    let version = others[0].put_if("once", "", Condition::Absent)?.version;
    assert_eq!(others[1].get("once")?.version, version);

    let newcomer = cluster.library(&cluster.app(APP)?)?;
    wait::until("each has a spare again", || {
        total(&cluster, "kedge_connections").is_ok_and(|it| it >= 8)
    })?;
    expect_service(&cluster, &newcomer, 1000)?;
    cluster.mend(blocked)?;
    wait::until("some rest again", || {
        total(&cluster, "kedge_connections").is_ok_and(|it| it < 6)
    })
}

#[test]
fn lost_damaged_and_replayed_datagrams_change_no_answer() -> Result<()> {
    let (mut cluster, client) = start(1)?;
    wait_for_links(&cluster, 1, 0)?;
    harm(&mut cluster, &[Harm::Replay(1.0)])?;
    let mut version = client.put("count", "0")?.version;
    harm(&mut cluster, &[Harm::Drop(0.03), Harm::FlipBit(0.03)])?;
    let mut failures = 0;
    for count in 1..=30 {
        // The library may fall back on a connection, which these harms break.
        match client.put_if("count", count.to_string(), Condition::Version(version)) {
            Ok(written) => version = written.version,
            Err(error) => {
                assert!(matches!(
                    error.code,
                    Code::Unavailable | Code::OutcomeUnknown
                ));
                failures += 1;
                version = wait::for_ok("a read succeeds", || Ok(client.get("count")?))?.version;
            }
        }
    }
    assert!(failures < 15 && total(&cluster, "kedge_datagrams_refused_total")? > 0);
    Ok(())
}

#[test]
fn a_write_whose_answer_is_lost_is_not_said_to_have_failed() -> Result<()> {
    let cluster = &mut Cluster::start(Spec::new(1))?;
    let (app, nodes) = (cluster.app(APP)?, cluster.nodes());
    let client = cluster.library(&app)?;
    let witness = cluster.instance(APP, 1, 0)?;
    let witness = cluster.plain(
        &App {
            instance: witness,
            ..app.clone()
        },
        nodes[0],
    )?;
    wait_for_links(cluster, 1, 0)?;
    let source = app.instance.source.unwrap().to_string().parse()?;
    let deaf = cluster.harm([Rule::new(cluster.ips(&nodes), [source], Harm::Cut)])?;
    let write = std::thread::spawn(move || client.put("once", "applied"));
    wait::for_ok("it is applied", || Ok(witness.get("once")?))?;
    cluster.order(&["app", "revoke", APP, "--instance", "i0"])?;
    cluster.mend(deaf)?;
    let outcome = write.join().unwrap().map_err(|error| error.code);
    assert!(
        matches!(outcome, Ok(_) | Err(Code::OutcomeUnknown)),
        "{outcome:?}"
    );
    Ok(())
}

#[test]
fn a_resting_client_is_cut_off_by_its_revocation() -> Result<()> {
    let (cluster, client) = start(3)?;
    client.put("secret", "")?;
    wait_for_links(&cluster, 2, 0)?;
    cluster.order(&["app", "revoke", APP, "--instance", "i0"])?;
    assert_eq!(client.get("secret").unwrap_err().code, Code::Forbidden);
    wait::until("it gets no keys", || {
        (client.derive("db", "tenant")).is_err_and(|it| it.code == Code::Forbidden)
    })
}

#[test]
fn a_node_that_stops_sends_its_resting_clients_away() -> Result<()> {
    let (mut cluster, client) = start(3)?;
    for node in cluster.nodes() {
        wait_for_links(&cluster, 2, 0)?;
        cluster[node].stop()?;
        expect_service(&cluster, &client, 1000)?;
        cluster[node].start()?;
        cluster.wait_ready(&[node])?;
    }
    Ok(())
}

#[test]
fn a_replacement_that_the_cluster_refuses_leaves_the_old_certificate_all_its_uses() -> Result<()> {
    let (cluster, client) = start(1)?;
    let writer = cluster.library(&cluster.app(APP)?)?;
    writer.put("large", vec![7; 60_000])?;
    drop(writer);
    wait_for_links(&cluster, 1, 0)?;
    let stranger = rcgen::generate_simple_self_signed([])?;
    let pem = stranger.cert.pem() + &stranger.signing_key.serialize_pem();
    cluster.block_on(library(&client).set_credential(Credential::from_pem(&pem)?))?;
    assert_eq!(client.get("large")?.value, vec![7; 60_000]);
    expect_service(&cluster, &client, 0)
}
