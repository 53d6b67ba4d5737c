//! A private network with its own name servers, and a cluster in it whose servers go by name.

use std::{
    fs,
    net::UdpSocket,
    path::PathBuf,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use tempfile::TempDir;

use crate::common::{Curl, KEDGE, Ran, Run, Running, kedge, unshared, wait_until};

pub const SERVERS: [&str; 5] = ["authority-0", "registry-0", "node-0", "node-1", "node-2"];

/// Packets to 10.66.0.0/16 and fd66::/64 vanish without an error.
const NETWORK: &str = "
ip link set lo up
ip link add void type veth peer name void-end; ip link set void up; ip link set void-end up
ip address add 10.65.0.1/24 dev void; ip address add fd65::1/64 dev void nodad
for it in 10.65.0.2 fd65::2; do ip neighbour add $it lladdr 02:00:00:00:00:66 dev void; done
ip route add 10.66.0.0/16 via 10.65.0.2; ip route add fd66::/64 via fd65::2
echo 'hosts: files dns' >nsswitch.conf; : >hosts; : >resolv.conf
for it in nsswitch.conf hosts resolv.conf; do mount --bind $it /etc/$it; done";

const INSTALL: &str = "
kedge init prod --authority authority-0.test:7400 --registry a=registry-0.test:7410 --seed node-0.test:7500 \
  --admins 1 --threshold 1
for it in 0 1 2; do admin platform issue --region a --address node-$it.test:75${it}0 --threads 1 --out prod/node-$it; done";

pub struct Site {
    pub servers: Vec<Running>,
    folder: TempDir,
}

impl Site {
    /// Runs the calling test again in namespaces of its own.
    pub fn enter(test: impl FnOnce(Self)) {
        unshared("-rmn", || {
            let (servers, folder) = (Vec::new(), TempDir::new().unwrap());
            let site = Self { servers, folder };
            site.sh(NETWORK).ok();
            test(site)
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// `admin` and `shop` are `kedge` with those profiles.
    pub fn sh(&self, script: &str) -> Ran {
        let words = r#"PATH=$PATH:/usr/sbin; kedge() { "$0" "$@"; }
            admin() { kedge --profile prod/admin.toml "$@"; }; shop() { kedge --profile shop.toml "$@"; }"#;
        let mut sh = Command::new("sh");
        sh.args(["-ec", &format!("{words}\n{script}"), KEDGE]);
        sh.current_dir(&self.folder).run()
    }

    /// Gives every server's name these addresses.
    pub fn hosts(&self, addresses: &[&str]) {
        let names = SERVERS.map(|it| format!("{it}.test")).join(" ");
        let lines = addresses.iter().map(|it| format!("{it} {names}\n"));
        fs::write(self.path("hosts"), String::from_iter(lines)).unwrap();
    }

    /// Makes and starts the cluster, with the app `shop` and its secret `password`.
    pub fn install(&mut self) {
        self.sh(INSTALL).ok();
        self.start();
        self.sh("admin app create shop; admin app issue shop --write --out shop.toml")
            .ok();
        wait_until("the app", || {
            self.sh("printf one | shop put password").code == Some(0)
        });
    }

    pub fn start(&mut self) {
        let serve = |name: &str| {
            Running::serve(
                name.split('-').next().unwrap(),
                &self.path("prod").join(name),
            )
        };
        self.servers = SERVERS.map(serve).into();
        for node in &SERVERS[2..] {
            let log = self.path("prod").join(node).with_extension("log");
            wait_until(node, || {
                fs::read_to_string(&log).unwrap().contains("INFO serving")
            });
        }
    }

    pub fn agent(&self, options: &[&str]) -> (Running, Curl) {
        let (mut command, socket) = (kedge(self.path("shop.toml")), self.path("agent.sock"));
        command
            .args(["agent", "--socket"])
            .arg(&socket)
            .args(options);
        (
            Running::start(&mut command, &self.path("agent.log")),
            Curl::through(&socket),
        )
    }
}

/// Gives 127.0.0.1 for every name, until the returned flag silences it.
pub fn name_server(ip: &str) -> Arc<AtomicBool> {
    const HEADER_BYTES: usize = 12;
    /// Of the name in the question: type A, class IN, one second to live, and four bytes.
    const RECORD: [u8; 16] = [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, 1];
    let (socket, is_dead) = (
        UdpSocket::bind((ip, 53)).unwrap(),
        Arc::new(AtomicBool::new(false)),
    );
    let flag = is_dead.clone();
    thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, asker)) = socket.recv_from(&mut query) {
            let name_bytes = query[HEADER_BYTES..]
                .iter()
                .position(|it| *it == 0)
                .unwrap()
                + 1;
            let question = &query[HEADER_BYTES..][..name_bytes + 4];
            let count = u8::from(question[name_bytes..][..2] == [0, 1]);
            let header = [query[0], query[1], 0x81, 0x80, 0, 1, 0, count, 0, 0, 0, 0];
            let answer = [&header, question, &RECORD.repeat(count.into())].concat();
            if !is_dead.load(SeqCst) {
                socket.send_to(&answer, asker).unwrap();
            }
        }
    });
    flag
}
