//! The folders of clusters that real releases made, as a power cut under writes left them. Their keys protect nothing.
//!
//! Each also has `data.old` beside every data folder: a copy from before its apps had any secret.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{copy_data, destroyed_keys, kill_all, vault};
use crate::common::{
    Cluster, KEDGE, archive,
    old::{Facts, Old, hand_out, servers},
    wait_until,
};

#[derive(Serialize, Deserialize)]
pub struct Known {
    pub format: u8,
    facts: Facts,
    /// How many of the writes to `n/0`, `n/1` and so on were acknowledged.
    written: u32,
}

impl Known {
    #[track_caller]
    pub fn check(&self, cluster: &Cluster) {
        self.facts.check(cluster);
        let curl = cluster.curl("demo", 2);
        for number in 0..self.written {
            assert_eq!(curl.get(&format!("n/{number}")).ok(), number.to_string());
        }
    }
}

fn archive_of(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/migration/{name}.tar.gz"))
}

/// Only its authority runs, and this release is not yet allowed.
pub fn unpack(name: &str) -> (Cluster, Known) {
    let mut cluster = archive::unpack(&archive_of(name));
    cluster.start_authority_as(KEDGE.as_ref());
    let known = fs::read(cluster.path("known.json")).unwrap();
    (cluster, serde_json::from_slice(&known).unwrap())
}

/// Like [`unpack`], with this release allowed.
pub fn stopped(name: &str) -> (Cluster, Known) {
    let (cluster, known) = unpack(name);
    allow_offline(&cluster, KEDGE.as_ref());
    (cluster, known)
}

pub fn allow_offline(cluster: &Cluster, executable: &Path) {
    let executable = executable.to_str().unwrap();
    let allowed = cluster.admin(&["release", "allow", executable, "--offline", "--json"]);
    hand_out(cluster, &allowed);
}

/// `last` runs the cluster after the release of `format` has made it. What `more` leaves in `more/` is kept too.
fn record(name: &str, (format, last): (u8, u8), more: fn(&Old, &Cluster)) {
    if archive_of(name).exists() {
        return;
    }
    let mut cluster = Cluster::of_release(&Old::of_format(format).executable);
    let old = Old::of_format(last);
    if last != format {
        cluster.run_again(&old.executable);
    }
    old.admin(&cluster, &["status", "--wait", "2m"]).ok();
    servers(&cluster).iter().for_each(copy_data);
    let facts = Facts::write(&cluster);
    old.admin(&cluster, &["app", "create", "last"]).ok();
    fs::create_dir(cluster.path("more")).unwrap();
    more(&old, &cluster);
    let curl = cluster.curl("demo", 2);
    let written = thread::scope(|scope| {
        let put = |it: &u32| curl.put(&format!("n/{it}"), &it.to_string()).status == 200;
        let writer = scope.spawn(move || (0..).take_while(put).count() as u32);
        wait_until("writes", || curl.get("n/9").status == 200);
        kill_all(&mut cluster);
        writer.join().unwrap()
    });
    let known = json!(Known {
        format,
        facts,
        written
    });
    fs::write(cluster.path("known.json"), known.to_string()).unwrap();
    let paths = "known.json more dev/dev.toml dev/cluster dev/apps".split(' ');
    let (pack, paths) = (["--sort=name", "-czf"], Vec::from_iter(paths));
    archive::tar(&cluster, &pack, &archive_of(name), &paths);
}

/// Two must sign, and the second is `dev/cluster/second.toml`.
fn add_an_admin(old: &Old, cluster: &Cluster) {
    let second = "dev/cluster/second.toml";
    let made = old.admin(cluster, &["admin", "new", "--json", "--out", second]);
    let listed = old.admin(cluster, &["admin", "list", "--json"]).json();
    let keys = [listed["keys"][0].clone(), made.json()["key"].clone()];
    let [first, second] = keys.each_ref().map(|it| it.as_str().unwrap());
    (old.admin(
        cluster,
        &["admin", "set", first, second, "--threshold", "2"],
    ))
    .ok();
}

/// `more/full`, and `more/second` after a change of holders.
fn take_backups(old: &Old, cluster: &Cluster) {
    let admin = |line: &str| old.admin(cluster, &Vec::from_iter(line.split(' ')));
    admin("backup --out more/full").ok();
    let holder = admin("key new more/key --json").json();
    let holder = holder["key"].as_str().unwrap();
    admin(&format!("backup escrow {holder} --threshold 1")).ok();
    admin("backup --out more/second --after more/full").ok();
}

fn use_vault(old: &Old, cluster: &Cluster) {
    vault::record(cluster, old.command(&cluster.manifest.apps["demo"].profile));
}

#[test]
#[ignore = "builds five releases, and records each archive that is missing"]
fn record_the_earlier_releases() {
    record("0.1.0", (1, 1), |_, _| ());
    record("0.1.0-vault", (1, 1), use_vault);
    record("0.2.0", (2, 2), |_, _| ());
    record("0.2.0-run-by-0.4.0", (2, 4), |_, _| ());
    record("0.3.0", (3, 3), |_, _| ());
    record("0.3.0-backups", (3, 3), take_backups);
    record("0.3.0-two-admins", (3, 3), add_an_admin);
    record("0.4.0", (4, 4), |_, _| ());
    record("0.5.0", (5, 5), |_, _| ());
    record("0.5.0-destroyed-key", (5, 5), destroyed_keys::record);
    record("0.5.0-two-admins", (5, 5), add_an_admin);
}
