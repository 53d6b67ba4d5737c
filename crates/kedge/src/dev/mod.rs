//! `kedge dev`: a whole cluster on loopback, from the same steps as in production.

mod migration;
mod plan;
mod processes;
mod setup;
mod witnesses;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_registry::admin::Status;
use kedge_server::{files, overview::Overview};
use serde_json::{Value, json};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::{
    migration::Migration,
    plan::{PAUSE, Plan},
    processes::Processes,
    setup::{APPS, Layout},
};
use crate::{
    operator::{Operator, Registry, app, backup::open::Opened, is_unavailable, machine},
    report::{self, Report, count, quoted},
};

pub use plan::Dev;

const MANIFEST: &str = "cluster.json";
/// It is in the folder until a restore has ended.
const RESTORING: &str = "restoring";
/// Far more than a start needs, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(120);

impl Dev {
    pub fn run(self, as_json: bool) -> Result<()> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let stopped = || stop.load(Ordering::Relaxed);

        let (folder, _lock) = claim(&self.dir)?;
        ensure!(
            !folder.join(RESTORING).try_exists()? || setup::has_cluster(&folder)?,
            "the restore to {} did not end; run it again",
            folder.display()
        );
        let plan = Plan::load_or_make(&folder, &self)?;
        let layout = Layout::prepare(&folder, &plan)?;
        plan.await_free_ports(&folder)?;
        let mut processes = Processes::start(&layout)?;
        let status = match await_service(&layout, &mut processes, stopped) {
            _ if stopped() => return Ok(()),
            result => result?,
        };

        let manifest = manifest(&layout, &processes, &status);
        files::write_private(&folder.join(MANIFEST), format!("{manifest:#}\n").as_bytes())?;
        let text = match as_json {
            true => format!("{manifest}\n"),
            false => welcome(&layout, &status),
        };
        report::print(text.as_bytes())?;

        while !stopped() {
            for exit in processes.newly_exited() {
                eprintln!("kedge: {exit}");
            }
            thread::sleep(PAUSE);
        }
        Ok(())
    }
}

/// Lays out a development cluster that holds what a backup does, without starting it.
pub fn restore(dir: &Path, opened: Opened<'_>) -> Result<Report> {
    let asked = Dev {
        dir: dir.into(),
        nodes: Some(3),
        registries: None,
        witnesses: None,
        regions: None,
        vault_ports: opened.contents.policy.vault.is_some(),
    };
    if !dir.join(RESTORING).exists() || setup::has_cluster(dir)? {
        machine::check_unused(dir)?;
    }
    // Or `kedge dev` would start an empty cluster there, if this is killed.
    files::write_private(&dir.join(RESTORING), b"")?;
    let (folder, _lock) = claim(dir)?;
    let plan = Plan::load_or_make(&folder, &asked)?;
    let mut report =
        setup::restore(&folder, &plan, opened).inspect_err(|_| _ = fs::remove_dir_all(&folder))?;
    fs::remove_file(folder.join(RESTORING))?;
    report.text = format!(
        "Restored {} to a development cluster. Start it with:\n  kedge dev --dir {}",
        count(
            report.json["secrets"].as_u64().unwrap_or(0) as usize,
            "secret"
        ),
        quoted(dir)
    );
    Ok(report)
}

/// Takes the folder for this run alone, and withdraws the last run's manifest.
fn claim(folder: &Path) -> Result<(PathBuf, File)> {
    let context = || format!("cannot use {} for the cluster", folder.display());
    fs::create_dir_all(folder).with_context(context)?;
    let folder = folder.canonicalize().with_context(context)?;
    ensure!(
        folder.to_str().is_some(),
        "{folder:?} is not UTF-8; choose another --dir"
    );
    let lock = File::create(folder.join("dev.lock")).with_context(context)?;
    // A run that was just killed keeps its lock for a moment.
    let deadline = Instant::now() + Duration::from_secs(2);
    while lock.try_lock().is_err() && Instant::now() < deadline {
        thread::sleep(PAUSE);
    }
    match lock.try_lock() {
        Err(fs::TryLockError::WouldBlock) => bail!(
            "another `kedge dev` is running in {}; stop it, or choose another --dir",
            folder.display()
        ),
        result => result.with_context(context)?,
    }
    match fs::remove_file(folder.join(MANIFEST)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).with_context(context),
        _ => Ok((folder, lock)),
    }
}

/// Creates the apps, and returns once every node that is not revoked serves.
fn await_service(
    layout: &Layout,
    processes: &mut Processes,
    stopped: impl Fn() -> bool,
) -> Result<Status> {
    let mut operator = Operator::load(&layout.admin)?;
    let registry = Registry::connect(&operator)?;
    let mut migration = Migration::default();
    let deadline = Instant::now() + PATIENCE;
    loop {
        let obstacle = match registry.any_status() {
            Ok(status) if migration.is_due(&status) => {
                migration.run(&mut operator);
                continue;
            }
            Ok(status) => {
                let mut missing = APPS
                    .map(|name| name.parse().expect("a valid name"))
                    .to_vec();
                missing.retain(|name| !status.view.policy.apps.contains_key(name));
                if status.confirmed && !missing.is_empty() {
                    app::create(&mut operator, missing, app::Limits::default())?;
                    continue;
                }
                if status.confirmed {
                    processes.dismiss(&status.view.policy.banned_platforms);
                }
                let Overview {
                    nodes, findings, ..
                } = Overview::of(&status);
                let serves = |id| nodes.iter().any(|node| node.id == id && node.serving);
                if status.confirmed && processes.nodes().all(|(id, _)| serves(id)) {
                    operator.learn(&status)?;
                    witnesses::name_once(layout, &mut operator, &status, deadline)?;
                    layout.issue_certificates(&operator)?;
                    return Ok(status);
                }
                let lines = findings
                    .iter()
                    .map(|it| format!("\n  {}; {}", it.problem, it.remedy));
                lines.collect()
            }
            Err(error) if is_unavailable(&error) => format!("{error:#}"),
            Err(error) => return Err(error),
        };
        if let Some(exit) = processes.newly_exited().pop() {
            bail!("{exit}");
        }
        ensure!(
            Instant::now() < deadline && !stopped(),
            "the cluster did not come up (its logs are in {}): {obstacle}",
            layout.logs.display()
        );
        thread::sleep(PAUSE);
    }
}

fn manifest(layout: &Layout, processes: &Processes, status: &Status) -> Value {
    let describe = |process: &processes::Process| {
        let server = &process.server;
        let mut entry = json!({
            "pid": process.pid(),
            "command": server.command,
            "log": server.log,
            "metrics": format!("http://{}", server.address.metrics()),
            "data": server.folder.join(machine::DATA),
            "region": server.region,
        });
        if let Some(id) = server.node {
            entry["id"] = json!(id);
            entry["url"] = json!(format!("https://{}", server.address));
        }
        if let Some(port) = server.vault_port {
            entry["vault_url"] = json!(format!(
                "https://{}",
                machine::Address::loopback(port.get())
            ));
        }
        if let Some(witness) = witnesses::running_at(server) {
            (entry["id"], entry["address"]) = (json!(witness.id), json!(witness.address));
        }
        entry
    };
    let each = |role: &str| -> Vec<_> { processes.of_role(role).map(describe).collect() };
    let apps = APPS.iter().map(|&name| {
        let profile = layout.app(name);
        let files = json!({"profile": profile, "pem": profile.with_extension("pem")});
        (name.to_owned(), files)
    });
    let authority = processes.of_role("authority").next().expect("there is one");
    json!({
        "ca": layout.ca,
        "admin": layout.admin,
        "apps": serde_json::Map::from_iter(apps),
        "secret_hash": status.view.secret.hash(),
        "authority": {"pid": authority.pid(), "command": authority.server.command},
        "registry": each("registry"),
        "nodes": each("node"),
        "witnesses": each("witness"),
    })
}

fn welcome(layout: &Layout, status: &Status) -> String {
    let kedge = quoted(&layout.executable);
    let demo = layout.app(APPS[0]);
    let serves = |server: &&setup::Server| {
        server
            .node
            .is_some_and(|id| status.view.seat_of_node(&id).is_some())
    };
    let nodes: Vec<_> = layout.servers.iter().filter(serves).collect();
    let Some(node) = nodes.first().map(|server| &server.address) else {
        return "Every key node of this cluster is revoked. Choose another --dir.\n".into();
    };
    let replica = layout.servers.iter().find(|it| it.role == "registry");
    // curl reads what follows a colon in --cert as a password.
    let pem = demo
        .with_extension("pem")
        .to_string_lossy()
        .replace('\\', r"\\")
        .replace(':', r"\:");
    let curl = format!(
        r"curl -sSw '\n' --cacert {} --cert {}",
        quoted(&layout.ca),
        quoted(pem)
    );
    format!(
        "Kedge is serving, with {} and {}. In another terminal, try:\n\n  \
         export KEDGE_PROFILE={demo}\n  \
         {kedge} derive db/main --context tenant-7\n  \
         printf hunter2 | {kedge} put db/password\n  \
         {kedge} get db/password\n  \
         {curl} https://{node}/v1/secrets/db/password\n  \
         {curl} https://{node}/v1/derive -d '{{\"path\": \"db/main\", \"context\": \"tenant-7\"}}'\n  \
         {kedge} --profile {admin} status\n\n\
         A live map of the nodes is at http://{metrics}/\n\
         Addresses, process ids and logs are listed in {manifest}\n\
         Ctrl-C stops the cluster, and keeps its keys and secrets for the next run.\n",
        count(nodes.len(), "key node"),
        count(status.replicas.len(), "registry replica"),
        demo = quoted(&demo),
        admin = quoted(&layout.admin),
        metrics = replica.expect("there is one").address.metrics(),
        manifest = layout.folder.join(MANIFEST).display(),
    )
}
