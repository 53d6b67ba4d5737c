//! An upgrade as an orchestrator does it, which knows nothing but SIGTERM and `/readyz`.
//!
//! Errors are counted, not lateness, so a slow machine only takes longer. Retries would hide a crash, so the plain
//! clients ask once.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Result, ensure};
use kedge_client::{Client, Config, Error};
use kedge_lab::caller::{Caller, NOT_SENT, Protocol};
use kedge_lab::cluster::{Blocking, Cluster, Id, Spec};
use kedge_lab::wait;

use crate::scene::*;

const PAUSE: Duration = Duration::from_millis(2);

/// A node's place at a load balancer: a count that is odd while the node is out of it.
type Rotation = AtomicU32;
type Ask = fn(&Blocking) -> Result<(), Error>;

const ASKS: [Ask; 3] = [
    |client| client.put("upgrade", "under way").map(drop),
    |client| client.get("rotated").map(drop),
    |client| client.derive("db", "tenant").map(drop),
];

#[derive(Default)]
struct Tally {
    answered: u32,
    /// Asked before its node was told to stop, and answered after.
    drained: u32,
    errors: Vec<Error>,
}

#[test]
fn a_rolling_upgrade_and_its_rollback_paced_by_readyz_miss_no_request() -> Result<()> {
    // With three replicas, one stop too early loses the quorum.
    let mut scene = Scene::start(Spec {
        replicas: 3,
        ..three_regions(3)
    })?;
    let cluster = &mut scene.cluster;
    let rotations: [Rotation; 3] = Default::default();
    let always_in = Rotation::default();
    let mut clients = Vec::new();
    for (number, rotation) in rotations.iter().enumerate() {
        let [http1, http2, library] = patient_clients(cluster, number)?;
        clients.extend([(http1, rotation), (http2, rotation), (library, &always_in)]);
    }

    let is_over = &AtomicBool::new(false);
    let tallies: Vec<Tally> = std::thread::scope(|scope| {
        let _also_in_a_panic = SetOnDrop(is_over);
        let asking = clients.iter().flat_map(|(client, rotation)| {
            ASKS.map(|ask| scope.spawn(move || keep_asking(|| ask(client), rotation, is_over)))
        });
        let asking = Vec::from_iter(asking);
        upgrade_and_roll_back(cluster, &rotations)?;
        is_over.store(true, SeqCst);
        anyhow::Ok(asking.into_iter().map(|it| it.join().unwrap()).collect())
    })?;

    let errors = Vec::from_iter(tallies.iter().flat_map(|it| &it.errors));
    let first = &errors[..errors.len().min(10)];
    assert!(errors.is_empty(), "{} failed: {first:#?}", errors.len());
    assert!(tallies.iter().all(|it| it.answered > 0));
    assert!(tallies.iter().any(|it| it.drained > 0));
    scene.finish().map(drop)
}

fn upgrade_and_roll_back(cluster: &mut Cluster, rotations: &[Rotation]) -> Result<()> {
    let builds = [
        allow_another_build(cluster)?,
        cluster.operator.kedge.clone(),
    ];
    for build in builds {
        let before = hand_overs(cluster);
        for server in cluster.servers() {
            cluster[server].kedge = build.clone();
            restart(cluster, server, rotations)?;
        }
        let measurement = admin(cluster, &["release", "measure", &build.to_string_lossy()])?;
        let running = cluster.operator.status()?["releases"][measurement.trim()].take();
        assert_eq!([&running["nodes"], &running["replicas"]], [3, 3]);

        // An office can move by itself to a server that has had its turn. Then that one gets another.
        let holders = [Cluster::sequencer, Cluster::registry_leader];
        for (office, holder) in holders.into_iter().enumerate() {
            let has_passed = |cluster: &Cluster| hand_overs(cluster)[office] > before[office];
            for _ in 0..2 {
                if !has_passed(cluster) {
                    restart(cluster, holder(cluster)?, rotations)?;
                }
            }
            ensure!(
                has_passed(cluster),
                "{} did not hand over",
                holder(cluster)?
            );
        }
    }
    Ok(())
}

/// How often a sequencer, and a leader of the registry, have passed on their office without a time-out.
fn hand_overs(cluster: &Cluster) -> [usize; 2] {
    ["reason=Resigned", "handed over the lead"].map(|it| registry_logged(cluster, it))
}

fn restart(cluster: &mut Cluster, server: Id, rotations: &[Rotation]) -> Result<()> {
    let turn = || {
        if let Id::Node(number) = server {
            rotations[number].fetch_add(1, SeqCst);
        }
    };
    turn();
    cluster[server].stop()?;
    cluster[server].start()?;
    cluster.wait_ready(&[server])?;
    turn();
    if let Id::Replica(_) = server {
        assert_eq!(cluster[server].metric("kedge_registry_voting")?, 1.0);
    }
    Ok(())
}

/// In the region of this node: plain clients of it alone, and the library.
fn patient_clients(cluster: &Cluster, number: usize) -> Result<[Blocking; 3]> {
    let node = Id::Node(number);
    let instance = cluster.instance(APP, 200 + number as u32, cluster[node].region)?;
    let plain = |protocol| {
        let only = [cluster.key_node(node)?.clone()].into();
        let mut plain = cluster.access.plain(&instance, only, protocol)?;
        plain.timeout = wait::PATIENCE;
        anyhow::Ok(Caller::from(plain))
    };
    let config = Config {
        timeout: wait::PATIENCE,
        ..cluster.access.library(&instance)?
    };
    let library = Caller::Library(cluster.block_on(async { Client::new(config) }));
    let callers = [plain(Protocol::Http1)?, plain(Protocol::Http2)?, library];
    Ok(callers.map(|it| cluster.blocking(it)))
}

fn keep_asking(
    ask: impl Fn() -> Result<(), Error>,
    rotation: &Rotation,
    is_over: &AtomicBool,
) -> Tally {
    let mut tally = Tally::default();
    while !is_over.load(SeqCst) {
        let turn = rotation.load(SeqCst);
        if turn.is_multiple_of(2) {
            let outcome = ask();
            let was_stopped = rotation.load(SeqCst) != turn;
            match outcome {
                Ok(()) => {
                    tally.answered += 1;
                    tally.drained += u32::from(was_stopped);
                }
                // The node had gone before the request left, so a balancer would just pick another.
                Err(error) if was_stopped && error.message.contains(NOT_SENT) => {}
                Err(error) => tally.errors.push(error),
            }
        }
        std::thread::sleep(PAUSE);
    }
    tally
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}
