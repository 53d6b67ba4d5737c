//! What clients cost the servers as they come in, and as they move.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use kedge_client::Client;
use kedge_lab::cluster::{Blocking, Cluster, Spec};
use kedge_lab::wait;

use crate::{APP, total};

fn settled(nodes: usize, clients: usize) -> Result<(Cluster, Vec<Blocking>)> {
    let cluster = Cluster::start(Spec {
        hostile: false,
        ..Spec::new(nodes)
    })?;
    let app = cluster.app(APP)?;
    let fleet = Result::<Vec<_>>::from_iter((0..clients).map(|_| cluster.library(&app)))?;
    wait_for_sessions(&cluster, clients * nodes.min(2))?;
    Ok((cluster, fleet))
}

fn wait_for_sessions(cluster: &Cluster, fewest: usize) -> Result<()> {
    wait::for_ok("the clients rest", || {
        ensure!(total(cluster, "kedge_sessions ")? >= fewest as u64);
        Ok(())
    })
}

#[test]
fn clients_that_keep_arriving_share_their_rounds_of_the_registry() -> Result<()> {
    const NEWCOMERS: u64 = 400;
    let (cluster, _fleet) = settled(1, 300)?;
    let config = cluster.access.library(&cluster.instance(APP, 0, 0)?)?;
    let arrive = async |number: u64| {
        tokio::time::sleep(Duration::from_millis(4 * number)).await;
        Client::new(config.clone()).derive("db", "", 32).await
    };
    let before = total(&cluster, "kedge_confirms_total")?;
    cluster.block_on(try_join_all((0..NEWCOMERS).map(arrive)))?;
    let rounds = total(&cluster, "kedge_confirms_total")? - before;
    assert!(rounds < NEWCOMERS / 2, "{rounds}");
    Ok(())
}

#[test]
fn a_node_that_returns_draws_its_share_slowly_and_for_one_handshake_each() -> Result<()> {
    const CLIENTS: usize = 150;
    let (mut cluster, _fleet) = settled(3, CLIENTS)?;
    let node = cluster.nodes()[2];
    cluster[node].kill();
    wait_for_sessions(&cluster, 2 * CLIENTS)?;
    cluster[node].start()?;
    cluster.wait_serving(&[node])?;
    let (began, count) = (Instant::now(), |name| cluster[node].metric(name));
    // Its share is two thirds.
    wait::for_ok("half of the clients are back", || {
        ensure!(count("kedge_sessions ")? >= CLIENTS as f64 / 2.0);
        Ok(())
    })?;
    assert!(began.elapsed() > Duration::from_secs(8));
    wait::for_ok("each handshake has made a session", || {
        ensure!(count("kedge_handshakes_total")? < 1.2 * count("kedge_sessions ")?);
        Ok(())
    })
}
