//! Revocations, against hosts that stop the clock and keep the news from their node.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kedge_client::{Code, Error, KeyChange, Kind};
use kedge_core::status::Refusal;
use kedge_lab::caller::Caller;
use kedge_lab::cluster::{App, Blocking, Cluster, Harmed, Id, Spec};
use kedge_lab::host::network::Harm;
use kedge_lab::wait;

use crate::scene::*;

const LIMIT: Duration = Duration::from_secs(10);
/// How long clients go on asking after the limit.
const OVERTIME: Duration = Duration::from_secs(2);
/// How many large values each client writes after a revocation.
const LATER_WRITES: usize = 4;

#[test]
fn a_frozen_node_behind_a_frozen_relay_is_revoked() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let far = (scene.cluster[scene.cluster.sequencer()?].region + 1) % 3;
    let (victim, relay) = (Id::Node(far), Id::Node(far + 3));
    shun(&mut scene, victim, &[relay], |it| it.revoke(victim))?;
    scene.finish().map(drop)
}

#[test]
fn a_frozen_sequencer_is_revoked() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let victim = scene.cluster.sequencer()?;
    let terms = scene.cluster[victim].metric("kedge_terms_sequenced")?;
    assert!(terms > 0.0);
    let neighbours = scene.cluster.region(scene.cluster[victim].region);
    let relay = without(&neighbours, &[victim]).pop().unwrap();
    shun(&mut scene, victim, &[relay], |it| it.revoke(victim))?;
    assert_ne!(scene.cluster.sequencer()?, victim);
    scene.finish().map(drop)
}

#[test]
fn a_frozen_node_beside_a_frozen_sequencer_is_revoked() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let relay = scene.cluster.sequencer()?;
    let region = scene.cluster[relay].region;
    let victim = without(&[Id::Node(region), Id::Node(region + 3)], &[relay])[0];
    shun(&mut scene, victim, &[relay], |it| it.revoke(victim))?;
    scene.finish().map(drop)
}

#[test]
fn a_frozen_node_of_a_revoked_release_is_shunned_until_it_runs_another() -> Result<()> {
    let mut scene = Scene::start(three_regions(6))?;
    let (victim, relay) = (Id::Node(2), Id::Node(5));
    let build = allow_another_build(&scene.cluster)?;
    let allowed = std::mem::replace(&mut scene.cluster[victim].kedge, build.clone());
    scene.cluster[victim].restart()?;
    scene.cluster.wait_serving(&[victim])?;
    shun(&mut scene, victim, &[relay], |cluster| {
        admin(cluster, &["release", "revoke", &build.to_string_lossy()])?;
        cluster.watch_revoked(victim)
    })?;
    scene.finish()?;

    scene.cluster[victim].start()?;
    scene.expect_refusal(&[victim], &text(Refusal::Revoked))?;
    assert_eq!(scene.cluster.operator.status()?["margin"]["slots"], 6);
    scene.cluster[victim].kedge = allowed;
    scene.cluster[victim].restart()?;
    expect(&scene.plain(victim)?, "rotated", Some("new"))?;
    expect(&scene.plain(victim)?, "deleted", None)
}

#[test]
fn a_frozen_joiner_is_revoked_in_mid_copy() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let members = scene.cluster.nodes();
    // Several pieces, and too many blocks to replay.
    put_big(&scene.library, "state", 150)?;
    wait::until("the log is long", || {
        scene.cluster[members[0]]
            .metric("kedge_applied_height")
            .is_ok_and(|it| it > 100.0)
    })?;
    let cluster = &mut scene.cluster;
    let joiner = cluster.prepare_nodes(1)?[0];
    cluster.harm([cluster.rule(&[joiner], &members, Harm::DelayMs(400))])?;
    cluster[joiner].start()?;
    wait::until("the copy has begun", || {
        cluster[joiner]
            .metric("kedge_pieces_fetched")
            .is_ok_and(|it| it > 0.0)
    })?;
    // Its next questions are held back, to arrive after the revocation.
    let held = cluster.harm([cluster.rule(&[joiner], &members, Harm::Cut)])?;
    freeze_and_cut_off(cluster, &[joiner])?;

    cluster.revoke(joiner)?;
    let revoked_at = Instant::now();
    cluster.wait_serving(&members)?;
    cluster.mend(held)?;
    let asker = scene.plain(joiner)?;
    later_writes_miss(&mut scene, joiner)?;
    assert_eq!(last_answer(revoked_at, || asker.derive("db", "")), None);
    writes_past_the_limit_miss(&mut scene, joiner)?;
    scene.cluster[joiner].kill();
    let store = crate::scene::store_of(&scene.cluster, joiner)?;
    assert!(!store.is_whole(), "it has finished its copy");
    drop(store);
    assert_has_no_later_write(&scene.cluster, joiner)?;
    scene.finish().map(drop)
}

#[test]
fn a_revoked_client_is_refused_and_gets_no_secret_even_from_a_frozen_node() -> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let accomplice = without(&scene.cluster.nodes(), &[scene.cluster.sequencer()?])[0];
    let healthy = without(&scene.cluster.nodes(), &[accomplice])[0];
    let thief = App {
        name: APP.into(),
        instance: scene.cluster.instance(APP, 200, 0)?,
    };
    let (held, _) = scene.library_held_at(accomplice, 200)?;
    let plain_held = scene.cluster.plain(&thief, accomplice)?;
    let mut roaming = thief.clone();
    roaming.instance.source = scene.app.instance.source;
    let library = scene.cluster.library(&roaming)?;
    let plain = scene.cluster.plain(&roaming, healthy)?;
    for client in [&held, &plain_held, &library, &plain] {
        expect(client, "rotated", Some("new"))?;
    }

    freeze_and_cut_off(&mut scene.cluster, &[accomplice])?;
    // The frozen node does answer, so what stops it below is the revocation or the lease's end.
    held.derive("db", "")?;
    admin(
        &scene.cluster,
        &["app", "revoke", APP, "--instance", "i200"],
    )?;
    let at = Instant::now();
    let never: [&(dyn Fn() -> Option<Duration> + Sync); 6] = [
        &|| last_answer(at, || found(held.get("rotated"))),
        &|| last_answer(at, || held.list("")),
        &|| last_answer(at, || found(plain_held.get("rotated"))),
        &|| last_answer(at, || plain_held.derive("db", "")),
        &|| last_answer(at, || found(library.get("rotated"))),
        &|| last_answer(at, || plain.derive("db", "")),
    ];
    std::thread::scope(|scope| {
        let never = never.map(|ask| scope.spawn(ask));
        let keys =
            [&held, &library].map(|it| scope.spawn(|| last_answer(at, || it.derive("db", ""))));
        assert_eq!(never.map(|it| it.join().unwrap()), [None; 6]);
        let keys = keys.map(|it| it.join().unwrap());
        assert!(keys.iter().all(|last| *last < Some(LIMIT)), "{keys:?}");
    });
    scene.cluster[accomplice].ready()?;
    wait::for_ok("it is told why", || {
        let refusal = plain.get("rotated").unwrap_err();
        ensure!(refusal.code == Code::Forbidden, refusal);
        Ok(())
    })?;

    scene.cluster[accomplice].shim().mend_clocks()?;
    scene.cluster.mend_network()?;
    scene.finish().map(drop)
}

#[test]
fn a_frozen_node_leases_a_revoked_client_sixteen_decrypts_and_a_disabled_key_ends_in_time()
-> Result<()> {
    let mut scene = Scene::start(Spec::new(3))?;
    let accomplice = without(&scene.cluster.nodes(), &[scene.cluster.sequencer()?])[0];
    let library = |it: &Blocking| match &it.caller {
        Caller::Library(client) => client.clone(),
        _ => unreachable!("it was made so"),
    };
    let owner = library(&scene.library);
    let sealed = scene.cluster.block_on(async {
        (owner.change_key("card", KeyChange::Create(Kind::Aes256))).await?;
        owner.encrypt("card", "4242", "").await
    })?;
    admin(&scene.cluster, &["app", "lease-decrypts", APP, "card"])?;
    let thief = scene.library_held_at(accomplice, 200)?.0;
    let honest = scene.library_held_at(accomplice, 201)?.0;
    // Its node has then applied all that the two leases name.
    expect(&honest, "rotated", Some("new"))?;
    let (thief, honest) = (library(&thief), library(&honest));

    let cluster = &mut scene.cluster;
    freeze_and_cut_off(cluster, &[accomplice])?;
    cluster.cut(&[accomplice], &without(&cluster.nodes(), &[accomplice]))?;
    admin(cluster, &["app", "revoke", APP, "--instance", "i200"])?;
    let tries = (0..40).map(|_| thief.decrypt("card", sealed.clone(), ""));
    let (before, stolen, disabled) = cluster.block_on(async {
        let before = honest.decrypt("card", sealed.clone(), "").await;
        let disabling = async {
            let done = owner.change_key("card", KeyChange::Disable).await;
            done.map(|_| Instant::now())
        };
        let (stolen, disabled) = tokio::join!(futures_util::future::join_all(tries), disabling);
        (before, stolen, disabled)
    });
    assert_eq!(before?, "4242");
    // A request that the library sent twice counts twice.
    let stolen = stolen.into_iter().flatten().count();
    assert!((1..=16).contains(&stolen), "it got {stolen}");

    // It has 15 left, so only its lease's end stops it.
    std::thread::sleep(LIMIT.saturating_sub(disabled?.elapsed()));
    assert!(
        cluster
            .block_on(honest.decrypt("card", sealed, ""))
            .is_err()
    );
    cluster[accomplice].ready()?;
    cluster[accomplice].shim().mend_clocks()?;
    cluster.mend_network()?;
    scene.finish().map(drop)
}

/// Revokes a serving node while it and its `relays` are frozen and cut off from the registry, but not from
/// clients or other nodes. The relays thaw after the limit, still cut off, and then rejoin.
/// Returns with the victim stopped.
fn shun(
    scene: &mut Scene,
    victim: Id,
    relays: &[Id],
    revoke: impl FnOnce(&mut Cluster) -> Result<()>,
) -> Result<()> {
    let plain = scene.plain(victim)?;
    let stamping = scene.cluster.stamping(&scene.app, victim)?;
    let (library, _) = scene.library_held_at(victim, 200)?;
    let (courier, _) = scene.library_held_at(relays[0], 201)?;
    expect(&plain, "rotated", Some("new"))?;
    stamping.derive("db", "")?;
    let relays_cut = freeze_and_cut_off(&mut scene.cluster, relays)?;
    freeze_and_cut_off(&mut scene.cluster, &[victim])?;
    // If the victim is the sequencer, the relay still holds this write for it when it thaws.
    let stranded = std::thread::spawn(move || courier.put("stranded", "in the relay"));
    // A frozen node does answer while the lease lasts, so what stops it below is the lease's end.
    library.derive("db", "")?;
    stamping.derive("db", "")?;

    revoke(&mut scene.cluster)?;
    let at = Instant::now();
    let healthy = without(&scene.cluster.nodes(), relays);
    std::thread::scope(|scope| {
        let keys = [&library, &stamping]
            .map(|it| scope.spawn(move || last_answer(at, || it.derive("db", ""))));
        let never = [
            scope.spawn(|| last_answer(at, || found(library.get("rotated")))),
            scope.spawn(|| last_answer(at, || library.put("refused", ""))),
            scope.spawn(|| last_answer(at, || found(plain.get("rotated")))),
            scope.spawn(|| last_answer(at, || plain.derive("db", ""))),
        ];
        scene.cluster.wait_serving(&healthy)?;
        later_writes_miss(scene, victim)?;
        assert_eq!(never.map(|it| it.join().unwrap()), [None; 4]);
        let last_key = keys
            .map(|it| it.join().unwrap())
            .into_iter()
            .flatten()
            .max();
        assert!(last_key < Some(LIMIT), "a key came after {last_key:?}");
        anyhow::Ok(())
    })?;

    writes_past_the_limit_miss(scene, victim)?;
    let _either_way = stranded.join().unwrap();

    // Every retry that the relays had put off now comes due, under the old view.
    for &relay in relays {
        scene.cluster[relay].ready()?;
        scene.cluster[relay].shim().mend_clocks()?;
    }
    for &relay in relays {
        wait_for_refusal(&scene.cluster, relay, &text(Refusal::NoRegistry))?;
    }
    scene.cluster.mend(relays_cut)?;
    scene.cluster.wait_serving(relays)?;

    // It never heard the news, and its own time-outs never ran.
    scene.cluster[victim].ready()?;
    scene.cluster[victim].kill();
    assert!(is_on_disk(&scene.cluster, victim, "rotated")?);
    assert_has_no_later_write(&scene.cluster, victim)?;
    scene.cluster[victim].shim().mend_clocks()?;
    scene.cluster.mend_network()
}

fn freeze_and_cut_off(cluster: &mut Cluster, nodes: &[Id]) -> Result<Harmed> {
    for &node in nodes {
        cluster[node].shim().set_clock_rate(0.0)?;
    }
    cluster.cut(nodes, &cluster.replicas())
}

/// From the revocation on, nothing reaches the victim from a plain client, or under a new lease.
fn later_writes_miss(scene: &mut Scene, victim: Id) -> Result<()> {
    // The scene's own library may hold an older lease, which names the victim until it ends.
    let library = scene.cluster.library(&scene.app)?;
    expect(&library, "rotated", Some("new"))?;
    assert_misses(scene, victim, |scene| {
        let sequencer = wait::for_ok("another node sequences", || {
            let sequencer = scene.cluster.sequencer()?;
            scene.cluster.serves(sequencer).map(|()| sequencer)
        })?;
        put_big(&scene.plain(sequencer)?, "later", LATER_WRITES)?;
        put_big(&library, "later", LATER_WRITES)
    })
}

/// Nor, once the limit has passed, from a library that knew the victim.
fn writes_past_the_limit_miss(scene: &mut Scene, victim: Id) -> Result<()> {
    assert_misses(scene, victim, |scene| {
        put_big(&scene.library, "later", LATER_WRITES)
    })
}

/// Counts what all servers send to the victim during these writes of large values.
fn assert_misses(
    scene: &mut Scene,
    victim: Id,
    write: impl FnOnce(&Scene) -> Result<()>,
) -> Result<()> {
    let sent = |cluster: &mut Cluster| -> Result<u64> {
        let (flows, servers) = (cluster.flows()?, cluster.ips(&cluster.servers()));
        let to_victim = |from| flows.get(&(from, cluster[victim].ip));
        Ok(servers
            .into_iter()
            .filter_map(to_victim)
            .map(|it| it.bytes)
            .sum())
    };
    let before = sent(&mut scene.cluster)?;
    assert!(before > 0, "the hosts count nothing");
    write(scene)?;
    let bytes = sent(&mut scene.cluster)? - before;
    assert!(bytes < BIG_VALUE_BYTES as u64, "it was sent {bytes} bytes");
    Ok(())
}

fn assert_has_no_later_write(cluster: &Cluster, victim: Id) -> Result<()> {
    for name in (0..LATER_WRITES).map(|n| format!("later{n}")) {
        assert!(!is_on_disk(cluster, victim, &name)?, "it has {name}");
    }
    Ok(())
}

/// Asks until well past the limit, and returns how long after `since` the last answered request was sent.
fn last_answer<T>(since: Instant, ask: impl Fn() -> Result<T, Error>) -> Option<Duration> {
    let mut last = None;
    loop {
        let sent = since.elapsed();
        last = ask().ok().map(|_| sent).or(last);
        // Only after asking, so that however slow the machine is, one request comes after the limit.
        if sent > LIMIT + OVERTIME {
            return last;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
