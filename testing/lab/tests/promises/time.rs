//! Every host lies about the time.

use anyhow::{Result, ensure};
use kedge_client::{Client, Reason};
use kedge_core::write::{Action, Condition, Write};
use kedge_lab::cluster::{Cluster, Spec};
use kedge_lab::wait;

use crate::scene::*;

const DAY: u32 = 86_400;

#[test]
fn a_faked_outage_gets_a_secret_refused_and_the_admin_brings_it_back() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let app = cluster.app(APP)?;
    let config = (cluster.access).library(&cluster.instance(APP, 0, 0)?)?;
    let writer = cluster.block_on(async { Client::new(config) });
    let (value, ttl_seconds) = ("value".into(), Some(DAY));
    let write = Write::new(
        "token",
        Action::Put { value, ttl_seconds },
        Condition::Always,
    );
    wait::for_ok("the secret is written", || {
        Ok(cluster.block_on(writer.write(write.clone()))?)
    })?;

    let servers = [cluster.replicas(), cluster.nodes()].concat();
    cluster.kill_servers(&servers);
    for &server in &servers {
        (cluster[server].shim()).skew_wall_clock(f64::from(7 * DAY))?;
    }
    cluster.start_servers(&servers)?;
    let library = cluster.library(&app)?;
    let expect_veto = || {
        wait::until("the reader's clock vetoes", || {
            let refusal = found(library.get("token")).expect_err("it is answered");
            refusal.reason == Some(Reason::ClocksDisagree)
        })
    };
    expect_veto()?;
    put(&library, "since", "")?;
    for &server in &servers {
        cluster[server].shim().mend_clocks()?;
    }
    wait::for_ok("status names the remedy", || {
        ensure!(
            cluster
                .operator
                .run(&["status"])?
                .contains("kedge time set")
        );
        Ok(())
    })?;
    expect_veto()?;

    admin(&cluster, &["time", "set"])?;
    wait::for_ok("the secret is back", || Ok(library.get("token")?))?;
    expect(&library, "token", Some("value"))
}

#[test]
fn a_backup_that_was_dated_ahead_does_not_pass_for_a_new_one() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let servers = [cluster.replicas(), cluster.nodes()].concat();
    cluster.kill_servers(&servers);
    for &server in &servers {
        (cluster[server].shim()).skew_wall_clock(f64::from(DAY / 2))?;
    }
    cluster.start_servers(&servers)?;
    put(&cluster.library(&cluster.app(APP)?)?, "name", "")?;
    let file = cluster.folder().join("backup");
    admin(&cluster, &["backup", "--out", &file.to_string_lossy()])?;
    for &server in &servers {
        cluster[server].shim().mend_clocks()?;
    }
    admin(&cluster, &["time", "set"])?;
    wait::for_ok("status doubts the backup's age", || {
        let status = cluster.operator.run(&["status"])?;
        ensure!(status.contains("its age is unknown"), "{status}");
        Ok(())
    })
}

#[test]
fn replicas_that_boot_with_clocks_ahead_hide_nothing_and_status_says_so() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let app = cluster.app(APP)?;
    put(&cluster.library(&app)?, "name", "value")?;
    let replicas = cluster.replicas();
    cluster.kill_servers(&replicas);
    for &replica in &replicas {
        (cluster[replica].shim()).skew_wall_clock(f64::from(DAY / 2))?;
    }
    cluster.start_servers(&replicas)?;
    wait::for_ok("status names the doubt", || {
        let status = cluster.operator.run(&["status"])?;
        ensure!(
            status.contains("the servers' clocks say anything"),
            "{status}"
        );
        Ok(())
    })?;
    let library = cluster.library(&app)?;
    put(&library, "name", "newer")?;
    expect(&library, "name", Some("newer"))
}

#[test]
fn a_script_sets_no_time_that_the_key_nodes_clocks_dispute() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(3))?;
    let servers = [cluster.replicas(), cluster.nodes()].concat();
    cluster.kill_servers(&servers);
    // To the servers, it is this machine's clock that is wrong.
    for &server in &servers {
        (cluster[server].shim()).skew_wall_clock(f64::from(DAY / 2))?;
    }
    cluster.start_servers(&servers)?;
    put(&cluster.library(&cluster.app(APP)?)?, "name", "")?;
    let refusal = cluster.operator.run(&["time", "set"]).err();
    ensure!(refusal.is_some_and(|it| format!("{it:#}").contains("add --yes")));
    admin(&cluster, &["time", "set", "--yes"]).map(drop)
}
