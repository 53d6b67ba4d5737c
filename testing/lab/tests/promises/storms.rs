//! More handshakes than a node can make.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::future::join_all;
use hyper::Request;
use kedge_lab::caller::{Connection, Protocol};
use kedge_lab::cluster::{Id, Spec};
use kedge_lab::host::process::raise_file_limit;
use kedge_lab::wait;
use tokio::time::{sleep, timeout};

use crate::scene::*;

const CROWD: u32 = 1500;
/// Far less than the slowed node needs for the whole crowd, so the storm feeds itself.
const CROWDS_PATIENCE: Duration = Duration::from_millis(300);
const ANSWERS_IN_THE_STORM: usize = 10;

#[test]
fn a_crowd_that_redials_on_time_out_drives_no_client_away_and_leaves_nothing_behind() -> Result<()>
{
    raise_file_limit();
    let mut scene = Scene::start(Spec::new(3))?;
    let node = Id::Node(0);
    let address = scene.cluster.key_node(node)?.site.address.clone();
    let key = scene.cluster.reference()?.derive(APP, "db", "tenant");
    let tls = (scene.cluster.access).tls(&scene.app.instance, Protocol::Http1)?;
    let dial = |source| Connection::open(tls.clone(), Protocol::Http1, source, &address);
    let sources = Vec::from_iter((0..CROWD).map(|n| scene.cluster.access.source(0, n % 100)));

    let (library, _) = scene.library_held_at(node, 200)?;
    let mut plain = scene.cluster.block_on(dial(sources[0]))?;
    scene.cluster[node].slow(10);

    let (is_over, time_outs) = (AtomicBool::new(false), AtomicUsize::new(0));
    let redial = async |source| {
        while !is_over.load(Relaxed) {
            let visit = async { derive(&mut dial(source).await?, &address, &key).await };
            match timeout(CROWDS_PATIENCE, visit).await {
                Ok(_) => sleep(CROWDS_PATIENCE).await,
                Err(_) => drop(time_outs.fetch_add(1, Relaxed)),
            }
        }
    };
    let storm = || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let crowd = join_all(sources.iter().map(|&source| redial(source)));
        runtime.enable_all().build().unwrap().block_on(crowd);
    };
    std::thread::scope(|scope| {
        let _ends_the_storm = SetOnDrop(&is_over);
        scope.spawn(storm);
        let has_redialled = |times| time_outs.load(Relaxed) > times * CROWD as usize;
        wait::until("the crowd has timed out", || has_redialled(2))?;
        let mut answers = 0;
        wait::until("the old clients have had their answers", || {
            let on_the_old_connection = derive(&mut plain, &address, &key);
            let is_served = scene.cluster.block_on(on_the_old_connection).unwrap();
            let leased = library.derive("db", "tenant");
            let leased = leased.inspect(|derived| assert_eq!(*derived, key));
            answers += usize::from(is_served && leased.is_ok());
            answers >= ANSWERS_IN_THE_STORM && has_redialled(6)
        })
    })?;

    scene.cluster[node].resume();
    expect(&scene.plain(node)?, "rotated", Some("new"))?;
    wait::for_ok("the crowd's connections are gone", || {
        let open = scene.cluster[node].metric("kedge_connections ")?;
        ensure!(open < f64::from(CROWD / 10), "{open} are open");
        Ok(())
    })?;
    scene.finish().map(drop)
}

/// Whether the node answered. It may refuse, but a key must be right.
async fn derive(connection: &mut Connection, address: &str, key: &[u8]) -> Result<bool> {
    ensure!(connection.ready().await, "the node closed the connection");
    let request = Request::post("/v1/derive").header("content-type", "application/json");
    let request = request.body(r#"{"path": "db", "context": "tenant"}"#.into())?;
    let response = timeout(wait::PATIENCE, connection.send(address, request)).await??;
    if response.status().is_success() {
        let body: serde_json::Value = serde_json::from_slice(response.body()).unwrap();
        assert_eq!(body["key"], BASE64_STANDARD.encode(key));
    }
    Ok(response.status().is_success())
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
