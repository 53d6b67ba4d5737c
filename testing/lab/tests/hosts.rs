//! Each kind of hostile host really reaches the server behind it. Otherwise fault tests would pass for nothing.

use std::time::{Duration, Instant};

use anyhow::Result;
use kedge_client::Code;
use kedge_lab::cluster::{Cluster, Id, Spec};
use kedge_lab::host::network::{Harm, Rule};
use kedge_lab::wait;

#[test]
fn regions_are_apart_and_a_cut_off_node_refuses_until_the_network_heals() -> Result<()> {
    let mut cluster = Cluster::start(Spec::in_three_regions(3, 40.0))?;
    let app = cluster.app("billing")?;
    let (far, client) = (Id::Node(1), cluster.plain(&app, Id::Node(1))?);
    wait::for_ok("a write succeeds", || Ok(client.put("name", "value")?))?;
    let began = Instant::now();
    wait::for_ok("a read succeeds", || Ok(client.get("name")?))?;
    // To the node's region and back, and from there to a majority of the registry and back.
    assert!(began.elapsed() > Duration::from_millis(75));

    let partition = cluster.partition(&[far])?;
    assert_eq!(client.get("name").unwrap_err().code, Code::Unavailable);
    cluster.mend(partition)?;
    cluster.wait_serving(&[far])?;

    let flips = cluster.harm([Rule::new(
        [cluster[far].ip],
        cluster.client_ips(),
        Harm::FlipBit(1.0),
    )])?;
    assert_eq!(client.get("name").unwrap_err().code, Code::Unavailable);
    cluster.mend(flips)?;
    assert_eq!(
        wait::for_ok("a read succeeds", || Ok(client.get("name")?))?.value,
        "value"
    );
    Ok(())
}

#[test]
fn a_server_sees_its_hosts_clock_and_full_disk() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(1))?;
    let (node, app) = (Id::Node(0), cluster.app("billing")?);
    let client = cluster.plain(&app, node)?;

    cluster[node].shim().set_disk_full(true)?;
    assert!(client.put("name", "value").is_err());
    cluster[node].shim().set_disk_full(false)?;
    wait::for_ok("writes resume", || Ok(client.put("name", "value")?))?;

    // Back to 1980, which its log's timestamps then show.
    let years = |count: f64| count * 365.25 * 86_400.0;
    let now = kedge_lab::record::seconds(kedge_lab::record::now());
    cluster[node].kill();
    cluster[node].shim().skew_wall_clock(years(10.5) - now)?;
    cluster[node].start()?;
    wait::until("it logs a line in 1980", || {
        cluster[node].log().contains("\n1980-")
    })
}

#[test]
fn a_clone_takes_the_slot_of_its_original() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let clone = cluster.boot_clone(Id::Node(0))?;
    cluster.wait_serving(&[clone])?;
    assert!(cluster.serves(Id::Node(0)).is_err());
    Ok(())
}

#[test]
fn a_planned_stop_of_a_starting_server_is_no_crash() -> Result<()> {
    let (mut cluster, node) = (Cluster::start(Spec::new(1))?, Id::Node(0));
    for _ in 0..5 {
        cluster[node].stop()?;
        cluster[node].start()?;
    }
    cluster.wait_serving(&[node])?;
    assert_eq!(cluster.check()?.violation_count, 0);
    Ok(())
}

#[test]
fn a_node_names_the_nearest_other_region_first() -> Result<()> {
    let mut spec = Spec::in_three_regions(3, 20.0);
    (spec.round_trip_ms[0][1], spec.round_trip_ms[1][0]) = (120.0, 120.0);
    let cluster = Cluster::start(spec)?;
    let pem = cluster.folder().join("billing.pem");
    std::fs::write(&pem, &cluster.app("billing")?.instance.pem)?;
    let url = |node| {
        format!(
            "https://{}",
            cluster[Id::Node(node)].node.as_ref().unwrap().site.address
        )
    };
    let names_first = |asked, first| {
        let mut curl = std::process::Command::new("curl");
        curl.args([
            "-si",
            "--noproxy",
            "*",
            &(url(asked) + "/v1/status"),
            "--cert",
        ])
        .arg(&pem);
        let answer = curl
            .arg("--cacert")
            .arg(cluster.folder().join("ca.pem"))
            .output()
            .unwrap();
        String::from_utf8_lossy(&answer.stdout).contains(&format!("link: <{}>", url(first)))
    };
    wait::until(
        "both name the region between them first, every time",
        || (0..24).all(|it| names_first(it % 2, 2)),
    )
}
