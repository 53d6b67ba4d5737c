//! How a new client comes in, and in how many trips.

use std::time::{Duration, Instant};

use anyhow::Result;
use kedge_client::{Client, Notary};
use kedge_lab::cluster::{Cluster, Spec};
use kedge_lab::host::network::Harm;
use kedge_lab::issuer::Issuer;

use crate::{APP, library::harm, total};

/// Long beside all else, also on a busy machine.
const ROUND_TRIP: Duration = Duration::from_millis(160);

fn start(spec: Spec) -> Result<Cluster> {
    let cluster = Cluster::start(spec)?;
    cluster.app(APP)?;
    Issuer::of(&cluster.operator.folder)?.introduce(&cluster.operator)?;
    Ok(cluster)
}

/// A new client in the first region, with its first key, and how long that took.
fn newcomer(cluster: &Cluster, logs_in: bool) -> Result<(Client, Duration)> {
    let config = cluster.access.library(&cluster.instance(APP, 0, 0)?)?;
    let login = Issuer::of(&cluster.operator.folder)?.login(APP, 0)?;
    let key = cluster.reference()?.derive(APP, "db", "");
    cluster.block_on(async {
        let notary = Notary {
            seeds: config.seeds.clone(),
            trust: config.trust.clone(),
            source: config.source,
        };
        let (began, client) = match logs_in {
            true => (
                Instant::now(),
                Client::logging_in(login, notary, config.region),
            ),
            false => (Instant::now(), Client::new(config)),
        };
        assert_eq!(client.derive("db", "", key.len()).await?[..], key);
        Ok((client, began.elapsed()))
    })
}

fn fewest_trips(cluster: &Cluster, logs_in: bool) -> Result<f32> {
    let waits = Result::<Vec<_>>::from_iter((0..8).map(|_| Ok(newcomer(cluster, logs_in)?.1)))?;
    Ok(waits.iter().min().unwrap().div_duration_f32(ROUND_TRIP))
}

#[test]
fn a_new_client_needs_no_connection_unless_udp_is_blocked() -> Result<()> {
    let mut cluster = start(Spec::new(1))?;
    for logs_in in [false, true] {
        // On a busy machine, TCP may win its race.
        let opens = |_| {
            let _client = newcomer(&cluster, logs_in).unwrap();
            total(&cluster, "kedge_connections").unwrap() == 0
        };
        assert!((0..20).any(opens));
    }
    harm(&mut cluster, &[Harm::CutDatagrams])?;
    for logs_in in [false, true] {
        assert!(fewest_trips(&cluster, logs_in)? < 1.0);
    }
    Ok(())
}

/// The hello's trip, the finish's, and a quorum's round. The beacons vouch meanwhile.
#[test]
fn a_client_whose_region_is_frozen_logs_in_and_has_its_key_after_three_trips() -> Result<()> {
    let mut cluster = start(Spec::in_three_regions(9, 1e3 * ROUND_TRIP.as_secs_f64()))?;
    for server in cluster.region(0) {
        cluster[server].pause();
    }
    let trips = fewest_trips(&cluster, true)?;
    assert!(trips < 3.8, "{trips}");
    Ok(())
}

#[test]
fn new_clients_get_in_although_datagrams_are_lost_damaged_or_repeated() -> Result<()> {
    let mut cluster = start(Spec::new(3))?;
    for harms in [
        &[Harm::Drop(0.05), Harm::FlipBit(0.05)][..],
        &[Harm::Replay(0.5)],
    ] {
        let harmed = harm(&mut cluster, harms)?;
        // The library may fall back on a connection, which these harms break.
        let fails = |number: &u32| newcomer(&cluster, number.is_multiple_of(2)).is_err();
        assert!((0..30).filter(fails).count() <= 2);
        cluster.mend(harmed)?;
    }
    Ok(())
}
