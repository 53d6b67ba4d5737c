//! What the tests share: a cluster under checked load, with a past that no fault may bring back.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kedge_client::{Client, Code, Config, Error};
use kedge_core::derive::MasterSecret;
use kedge_core::ids::{AppName, Hash};
use kedge_core::log::Key;
use kedge_core::status::Refusal;
use kedge_lab::caller::Caller;
use kedge_lab::check::Report;
use kedge_lab::cluster::{App, Blocking, Cluster, Harmed, Id, Spec};
use kedge_lab::host::network::{Harm, Rule};
use kedge_lab::load::Load;
use kedge_lab::{reference, wait};
use kedge_server::config::{ConfigFile, NodeConfig};
use kedge_store::{FsDisk, Store};
use rayon::prelude::*;

pub const APP: &str = "billing";
/// Every server's disk from before `rotated` got its new value and `deleted` went.
pub const OLD_DISK: &str = "old";
pub const BIG_VALUE_BYTES: usize = 60_000;
const WRITERS: usize = 8;
/// How long a test's own library client tries.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Scene {
    pub cluster: Cluster,
    pub app: App,
    pub library: Blocking,
    load: Option<Load>,
}

/// Far enough apart for writes to take the path that they take across regions.
pub fn three_regions(nodes: usize) -> Spec {
    Spec::in_three_regions(nodes, 40.0)
}

impl Scene {
    pub fn start(spec: Spec) -> Result<Self> {
        let mut cluster = Cluster::start(spec)?;
        let app = cluster.app(APP)?;
        let library = cluster.library(&app)?;
        let load = Some(cluster.light_load()?);
        put(&library, "rotated", "old")?;
        put(&library, "deleted", "old")?;
        for node in cluster.nodes() {
            expect(&cluster.plain(&app, node)?, "deleted", Some("old"))?;
        }
        for server in [cluster.nodes(), cluster.replicas()].concat() {
            cluster[server].save_disk(OLD_DISK)?;
        }
        put(&library, "rotated", "new")?;
        wait::for_ok("the secret is deleted", || {
            Ok(found(library.delete("deleted"))?)
        })?;
        Ok(Self {
            cluster,
            app,
            library,
            load,
        })
    }

    pub fn plain(&self, node: Id) -> Result<Blocking> {
        self.cluster.plain(&self.app, node)
    }

    /// A library client of the instance `iNUMBER`, whose network lets it reach only this node.
    pub fn library_held_at(&mut self, node: Id, number: u32) -> Result<(Blocking, Harmed)> {
        let cluster = &mut self.cluster;
        let instance = cluster.instance(APP, number, cluster[node].region)?;
        let source = instance.source.context("clients have addresses")?;
        let others = cluster.ips(&cluster.others(&[node]));
        let held = Rule::new([source.to_string().parse()?], others, Harm::Cut);
        let held = cluster.harm(held.both_ways())?;
        let config = Config {
            seeds: [cluster.key_node(node)?.site.address.clone()].into(),
            timeout: TIMEOUT,
            ..cluster.access.library(&instance)?
        };
        let client = cluster.block_on(async { Client::new(config) });
        let client = cluster.blocking(Caller::Library(client));
        wait::for_ok("it has a lease", || Ok(client.derive("db", "tenant")?))?;
        Ok((client, held))
    }

    /// Waits until each node refuses for this reason, and shows that it then gives a plain client nothing.
    pub fn expect_refusal(&self, nodes: &[Id], why: &str) -> Result<()> {
        let mut clients = Vec::new();
        for &node in nodes {
            wait_for_refusal(&self.cluster, node, why)?;
            clients.push(self.plain(node)?);
        }
        clients.par_iter().for_each(assert_gets_nothing);
        Ok(())
    }

    /// Waits until every unrevoked node gives both kinds of client the right keys and the newest secrets.
    pub fn expect_service(&self) -> Result<()> {
        let nodes = self.cluster.nodes();
        self.cluster.wait_serving(&nodes)?;
        let key = self.cluster.reference()?.derive(APP, "db", "tenant");
        for client in self.clients()? {
            expect(&client, "rotated", Some("new"))?;
            expect(&client, "deleted", None)?;
            let listed = wait::for_ok("a list", || Ok(client.list("deleted")?))?;
            assert!(listed.is_empty(), "a deleted secret is listed");
            let derived = wait::for_ok("a key", || Ok(client.derive("db", "tenant")?))?;
            assert_eq!(derived, key);
            put(&client, "sign of life", "")?;
        }
        Ok(())
    }

    /// The library, and a plain client of each unrevoked node.
    pub fn clients(&self) -> Result<Vec<Blocking>> {
        let plain = self.cluster.nodes().into_iter().map(|it| self.plain(it));
        plain.chain([Ok(self.library.clone())]).collect()
    }

    /// Demands full service, and then checks every answer that the load has had.
    pub fn finish(&mut self) -> Result<Report> {
        self.expect_service()?;
        let load = self.load.take().context("the load has ended")?;
        let report = self.cluster.finish(load)?;
        report.assert_promises_kept();
        let answered = report.classes.iter().filter(|class| class.answered > 0);
        assert!(answered.count() >= 3, "the load did too little:\n{report}");
        Ok(report)
    }
}

pub fn put(client: &Blocking, name: &str, value: &str) -> Result<u64> {
    wait::for_ok(&format!("{name} is written"), || {
        Ok(client.put(name, value.to_owned())?.version)
    })
}

/// Writes `PREFIX0` and so on, each nearly as large as a value can be.
pub fn put_big(client: &Blocking, prefix: &str, count: usize) -> Result<()> {
    let value = "x".repeat(BIG_VALUE_BYTES);
    let write = |first| {
        let mut mine = (first..count).step_by(WRITERS);
        mine.try_for_each(|n| put(client, &format!("{prefix}{n}"), &value).map(drop))
    };
    std::thread::scope(|scope| {
        let writers = Vec::from_iter((0..WRITERS).map(|first| scope.spawn(move || write(first))));
        writers.into_iter().try_for_each(|it| it.join().unwrap())
    })
}

/// The client may be refused for a while, but its first answer must be right.
#[track_caller]
pub fn expect(client: &Blocking, name: &str, value: Option<&str>) -> Result<()> {
    let secret = wait::for_ok(&format!("{name} is read"), || Ok(found(client.get(name))?))?;
    let got = secret.map(|it| String::from_utf8_lossy(&it.value).into_owned());
    assert_eq!(got.as_deref(), value, "the value of {name}");
    Ok(())
}

#[track_caller]
pub fn assert_gets_nothing(client: &Blocking) {
    let (read, key) = (found(client.get("rotated")), client.derive("db", "tenant"));
    assert!(read.is_err(), "a read was answered: {read:?}");
    assert!(key.is_err(), "a key was derived");
    let written = client.put("refused", "");
    assert!(written.is_err(), "a write was acknowledged: {written:?}");
}

pub fn found<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(error) if error.code == Code::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub fn wait_for_refusal(cluster: &Cluster, server: Id, why: &str) -> Result<()> {
    wait::for_ok(&format!("{server} says {why:?}"), || {
        let said = cluster[server].ready().err().context("it is ready")?;
        ensure!(format!("{said:#}").contains(why), said);
        Ok(())
    })
}

pub fn text(refusal: Refusal) -> String {
    refusal.to_string()
}

/// How often the replicas together have logged this.
pub fn registry_logged(cluster: &Cluster, text: &str) -> usize {
    let count = |replica| cluster[replica].log().matches(text).count();
    cluster.replicas().into_iter().map(count).sum()
}

pub fn without(all: &[Id], these: &[Id]) -> Vec<Id> {
    Vec::from_iter(all.iter().copied().filter(|id| !these.contains(id)))
}

pub fn admin(cluster: &Cluster, args: &[&str]) -> Result<String> {
    wait::for_ok(&args.join(" "), || cluster.operator.run(args))
}

/// Allows an executable with another measurement, and gives every server the endorsement.
pub fn allow_another_build(cluster: &Cluster) -> Result<PathBuf> {
    let build = cluster.folder().join("another-kedge");
    // In a process of its own: a file that this one had open for writing could not be run by a fork.
    let copy = r#"cp "$0" "$1" && echo another build >>"$1""#;
    let mut shell = Command::new("sh");
    shell.args(["-c", copy]);
    let copied = shell.args([&cluster.operator.kedge, &build]).status()?;
    ensure!(copied.success(), "cannot copy the executable");
    let path = build.to_string_lossy();
    let allowed = admin(cluster, &["release", "allow", &path, "--json"])?;
    let file = serde_json::from_str::<serde_json::Value>(&allowed)?["file"].take();
    let file: PathBuf = serde_json::from_value(file)?;
    for server in [cluster.nodes(), cluster.replicas()].concat() {
        let releases = cluster[server].folder.join("releases");
        std::fs::copy(&file, releases.join(file.file_name().unwrap()))?;
    }
    Ok(build)
}

/// The hash of the master secret that the registry has as claimed or anchored.
pub fn named_hash(cluster: &Cluster) -> Result<Hash> {
    let hash = cluster.operator.status()?["secret_hash"].take();
    Ok(serde_json::from_value(hash)?)
}

/// The master secret on a node's disk, opened with keys that no real host has.
pub fn secret_on_disk(cluster: &Cluster, node: Id) -> Result<Option<MasterSecret>> {
    let config = NodeConfig::load(&cluster[node].config())?;
    let keys = reference::disk_keys(cluster.folder(), &config)?;
    Ok(kedge_node::stored_secret(
        &FsDisk::new(&config.data)?,
        &keys,
    ))
}

/// Whether a stopped node's disk has this secret, in its state or in a block that it has yet to apply.
pub fn is_on_disk(cluster: &Cluster, node: Id, name: &str) -> Result<bool> {
    let store = store_of(cluster, node)?;
    let key = Key::secret(APP.parse::<AppName>()?.id(), name);
    let headers = store.stored_headers();
    let mut blocks = headers.iter().filter_map(|it| store.block(&it.head().hash));
    Ok(store.record(&key).is_some()
        || blocks.any(|block| block.effects().iter().any(|effect| *effect.key() == key)))
}

/// The node must have ended.
pub fn store_of(cluster: &Cluster, node: Id) -> Result<Store> {
    let config = NodeConfig::load(&cluster[node].config())?;
    let keys = reference::disk_keys(cluster.folder(), &config)?;
    let secret = secret_on_disk(cluster, node)?.context("it has no master secret")?;
    let disk = Arc::new(FsDisk::new(&config.data)?);
    Ok(Store::open(disk, &keys, secret.digest_key(), &keys[0])?)
}
