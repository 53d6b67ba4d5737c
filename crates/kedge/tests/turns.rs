//! No order, preview, join or restart holds a thread that answers quorum checks or clients, however large the policy.

mod meter;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use meter::Meter;
use rustix::process::Signal;
use serde_json::json;

use crate::common::{Cluster, KEDGE, Ran, Run, Running, Server, own_address, wait_for, wait_until};

/// Of CPU time. A node that waits this long for most replicas' pongs takes itself for cut off.
const LONGEST_TURN: Duration = Duration::from_millis(50);

struct Size {
    /// Each has a role, and a revoked client.
    apps: usize,
    /// This many apps each share a prefix with `readers` others.
    owners: usize,
    readers: usize,
    /// Of a root, and as many of its intermediate.
    mappings: usize,
    /// Of [`Self::listed`] revoked clients each.
    lists: usize,
    listed: usize,
    joiners: usize,
    /// The one step that must be too long, until its known issue is fixed.
    known_issue: Option<&'static str>,
}

const TARGET: Size = Size {
    apps: 5000,
    owners: 2,
    readers: 5000,
    mappings: 5000,
    lists: 1,
    listed: 20_000,
    joiners: 1,
    known_issue: None,
};

/// With `demo` and `other`, 100,000 apps, 8 MiB of roles and shares, 100,000 mappings and 2,000,000 revoked clients.
const LIMITS: Size = Size {
    apps: 99_998,
    owners: 85,
    readers: 5000,
    mappings: 49_999,
    lists: 15,
    listed: 125_000,
    joiners: 8,
    known_issue: Some("app restore demo --from-file"),
};

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn no_turn_is_long_under_the_targets_policy() {
    run(&TARGET);
}

#[test]
#[ignore = "needs a release build, 12 GB and ten minutes"]
fn no_turn_is_long_at_the_limits() {
    run(&LIMITS);
}

fn run(size: &Size) {
    let mut site = Site::start();
    site.fill(size);
    site.order_one_of_each(size);
    site.join_and_restart(size);
    if let Some(step) = size.known_issue {
        let known = site.long.extract_if(.., |it| it.starts_with(step));
        assert!(known.count() > 0, "take `{step}` off the known issues");
    }
    assert!(site.long.is_empty(), "{:#?}", site.long);
}

struct Site {
    cluster: Cluster,
    executable: PathBuf,
    meters: Vec<(PathBuf, Meter)>,
    long: Vec<String>,
}

impl Site {
    /// `KEDGE_TURNS_OF` can name another build's executable.
    fn start() -> Self {
        let executable = std::env::var_os("KEDGE_TURNS_OF").map_or(KEDGE.into(), PathBuf::from);
        let mut site = Self {
            cluster: Cluster::of_release(&executable),
            executable,
            meters: Vec::new(),
            long: Vec::new(),
        };
        // So that the meter shares a thread with every other client.
        for node in site.cluster.manifest.nodes.clone() {
            let path = node.data.with_file_name("server.toml");
            let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            config.insert("threads".into(), 1.into());
            fs::write(path, config.to_string()).unwrap();
            site.restart(&node);
        }
        for replica in site.cluster.manifest.registry.clone() {
            site.watch(&replica);
        }
        site.long.clear();
        site
    }

    fn fill(&mut self, size: &Size) {
        for apps in parts(size.apps, 30_000) {
            self.order(&format!(
                "app create {}",
                lines(apps, |it| format!("app{it}"))
            ));
        }
        for apps in parts(size.apps, 50_000) {
            self.apply(lines(apps, |it| {
                format!("[apps.app{it}.roles.api]\nread = ['db/']\nderive = ['keys/']")
            }));
        }
        for owners in parts(size.owners, 45_000 / size.readers) {
            self.apply(shares(size, owners, "a/"));
        }
        self.make_certificates();
        for (name, app) in [("root", "demo"), ("lower", "app0")] {
            let terms =
                format!("--keeper spiffe://corp/one --map spiffe://corp/one,app={app},write");
            self.order(&format!("ca add {name}.pem --name {name} {terms}"));
            self.apply(mappings(size, name, app, ""));
        }
        self.revoke(
            "app0",
            lines(0..size.apps, |it| format!("kedge://app{it}/gone/read")),
        );
        for list in 0..size.lists {
            let pod = |it| {
                format!(
                    "spiffe://corp/team{0}/svc{0}/pod{list}-{it}",
                    it % size.mappings
                )
            };
            self.revoke("demo", lines(0..size.listed, pod));
        }
    }

    fn order_one_of_each(&mut self, size: &Size) {
        self.apply(shares(size, 0..size.owners.min(9), "b/"));
        self.apply(mappings(size, "root", "demo", ",write"));
        self.step("a mapped client's requests", |site| {
            let curl = site.cluster.curl_with(&site.cluster.path("one.pem"), 0);
            let names = json!({"names": Vec::from_iter((0..1000).map(|it| it.to_string()))});
            let write = |it| json!({"name": format!("{it}"), "value": "AAAA"});
            let writes = json!({"writes": Vec::from_iter((0..100).map(write))});
            for (path, body) in [("/v1/write", writes), ("/v1/read", names)] {
                curl.request("POST", path, &[], body.to_string().as_bytes())
                    .ok();
            }
        });
        let key = |site: &Self, line| site.run(line)["key"].as_str().unwrap().to_owned();
        let (job, heir) = (
            key(self, "key new job.key"),
            key(self, "admin new --out heir"),
        );
        let serials = lines(0..2000, |it| format!("--serial=10{it:08x}"));
        let admin = self.run("admin list")["keys"][0].clone();
        let admin = admin.as_str().unwrap();
        let release = "ab".repeat(32);
        for line in [
            "status",
            "app list",
            "app usage",
            "admin log --all",
            "app quota app7 --max-secrets 5",
            "app rates app7 --reads 5",
            "app role app7 api --read other/",
            "app lease-decrypts app7 cards/",
            "app revoke app7 --instance thief --expires-within 1d",
            "app restore app7 --instance thief",
            &format!("app revoke app7 {serials}"),
            &format!("app restore app7 {serials}"),
            "app restore demo --from-file list.txt",
            "app revoke app8",
            "app destroy app8",
            "app restore app8",
            "app prune",
            "ca revoke lower",
            "ca restore lower",
            "ca renewals on",
            &format!("delegate add {job} --audit"),
            &format!("delegate remove {job}"),
            &format!("release revoke {release} --unlisted"),
            "node minimum 2",
            "secret rotate",
            "root replace",
            &format!("admin set {admin} {heir} --threshold 1"),
        ] {
            self.order(line);
        }
    }

    fn join_and_restart(&mut self, size: &Size) {
        let mut joiners = Vec::new();
        self.step("joins", |site| {
            for number in 0..size.joiners {
                let (address, out) = (own_address(), format!("joiner-{number}"));
                site.run(&format!(
                    "platform issue --region a --address {address} --threads 1 --out {out}"
                ));
                let mut command = Command::new(&site.executable);
                command.args(["serve", "node", "--stop-with-stdin"]);
                command.arg(site.cluster.path(&out).join("server.toml"));
                joiners.push(Running::start(
                    &mut command,
                    &site.cluster.path(&(out + ".log")),
                ));
            }
            site.await_serving(3 + size.joiners);
        });
        let manifest = self.cluster.manifest.clone();
        for server in manifest.nodes[..1].iter().chain(&manifest.registry) {
            self.restart(server);
        }
    }

    /// The others are measured meanwhile. It is itself once it is ready, since nothing waits for it before.
    fn restart(&mut self, server: &Server) {
        self.meters.retain(|it| it.0 != server.data);
        self.step("a restart", |site| {
            site.cluster.stop(server, Signal::TERM);
            site.cluster.restart(server);
            wait_until("it to be ready", || {
                let mut curl = Command::new("curl");
                let ready = format!("{}/readyz", server.metrics);
                curl.args(["-sf", "--noproxy", "*", &ready]).run().code == Some(0)
            });
            site.await_serving(3);
        });
        self.watch(server);
    }

    fn watch(&mut self, server: &Server) {
        let manifest = &self.cluster.manifest;
        let mut all = manifest.nodes.iter().chain(&manifest.registry);
        let server = all.find(|it| it.data == server.data).unwrap();
        let meters = Meter::all_of(&self.cluster, server).into_iter();
        self.meters
            .extend(meters.map(|it| (server.data.clone(), it)));
    }

    fn await_serving(&self, nodes: usize) {
        wait_until("the nodes to serve", || {
            let status = self.try_run("status");
            let status: serde_json::Value =
                serde_json::from_slice(&status.stdout).unwrap_or_default();
            let all = status["nodes"].as_array().into_iter().flatten();
            all.filter(|it| it["serving"] == true).count() >= nodes
        });
    }

    fn apply(&mut self, policy: String) {
        fs::write(self.cluster.path("policy.toml"), &policy).unwrap();
        let name = format!("a policy of {}", policy.lines().next().unwrap());
        self.step(&name, |site| {
            drop(site.run("policy apply policy.toml --yes"))
        });
    }

    fn revoke(&mut self, app: &str, list: String) {
        fs::write(self.cluster.path("list.txt"), list).unwrap();
        self.order(&format!("app revoke {app} --from-file list.txt"));
    }

    fn order(&mut self, line: &str) {
        self.step(line, |site| drop(site.run(line)));
    }

    fn step(&mut self, name: &str, act: impl FnOnce(&mut Self)) {
        let (name, began) = (format!("{name:.50}").replace('\n', " "), Instant::now());
        act(self);
        let took = began.elapsed();
        // The second answer is to a question from after the step.
        let turn = |meter: &Meter| [(); 2].map(|()| wait_for(&meter.name, || meter.take()));
        let turns = self
            .meters
            .iter()
            .map(|(_, it)| (turn(it).into_iter().max().unwrap(), &it.name));
        let turns = Vec::from_iter(turns);
        let longest = |kind| {
            turns
                .iter()
                .filter(|it| it.1.contains(kind))
                .map(|it| it.0)
                .max()
        };
        let [replica, node, clients] =
            ["registry", "node", "clients"].map(|it| longest(it).unwrap_or_default());
        println!(
            "{name:52}{took:8.1?}  replicas {replica:4.0?}, nodes {node:4.0?}, clients {clients:4.0?}"
        );
        let long = turns.iter().filter(|it| it.0 >= LONGEST_TURN);
        (self.long).extend(long.map(|(turn, thread)| format!("{name}: {turn:.0?} at {thread}")));
    }

    fn run(&self, line: &str) -> serde_json::Value {
        let ran = self.try_run(line);
        ran.ok();
        ran.json()
    }

    fn try_run(&self, line: &str) -> Ran {
        let mut command = Command::new(&self.executable);
        command.arg("--profile").arg(&self.cluster.manifest.admin);
        command
            .env("KEDGE_ISSUED_ELSEWHERE", "1")
            .current_dir(self.cluster.path(""));
        let mut ran = command.arg("--json").args(line.split_whitespace()).run();
        ran.command.truncate(200);
        ran
    }

    /// A root, its intermediate, and the root's client `one`.
    fn make_certificates(&self) {
        let folder = self.cluster.path("");
        let signed = "-CA root.pem -CAkey root.key";
        openssl(&folder, "-subj /CN=root -keyout root.key -out root.pem");
        openssl(
            &folder,
            &format!("-subj /CN=lower -keyout lower.key -out lower.pem {signed}"),
        );
        let leaf = "-addext basicConstraints=CA:FALSE -addext subjectAltName=URI:spiffe://corp/one";
        openssl(
            &folder,
            &format!("-subj /CN=one -keyout one.key -out one.crt {signed} {leaf}"),
        );
        let both = ["one.crt", "one.key"].map(|it| fs::read(folder.join(it)).unwrap());
        fs::write(folder.join("one.pem"), both.concat()).unwrap();
    }
}

fn openssl(folder: &Path, options: &str) {
    let line = format!("req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes {options}");
    let mut openssl = Command::new("openssl");
    openssl.current_dir(folder).args(line.split(' ')).run().ok();
}

fn shares(size: &Size, owners: Range<usize>, prefix: &str) -> String {
    lines(owners, |owner| {
        let others = (0..size.readers).filter(|it| *it != owner);
        let readers = lines(others, |it| format!("app{it} = ['{prefix}']"));
        format!("[apps.app{owner}.shares]\n{readers}")
    })
}

/// That of the client `one` is the last.
fn mappings(size: &Size, ca: &str, app: &str, access: &str) -> String {
    let mapping = |it| format!("'spiffe://corp/team{it}/svc{it}/*,app={app}{access}',");
    let all = lines(0..size.mappings, mapping);
    format!("[cas.{ca}]\nmappings = [{all}'spiffe://corp/one,app={app},write']")
}

fn lines(numbers: impl Iterator<Item = usize>, line: impl Fn(usize) -> String) -> String {
    numbers.map(|it| line(it) + "\n").collect()
}

fn parts(count: usize, most: usize) -> impl Iterator<Item = Range<usize>> {
    (0..count)
        .step_by(most)
        .map(move |from| from..count.min(from + most))
}
