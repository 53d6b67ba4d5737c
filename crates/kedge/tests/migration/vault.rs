//! What the agent of 0.1.0 stored for Vault's clients.

use std::{fs, process::Command};

use serde_json::{Value, json};

use super::{raise, recording, start_all};
use crate::common::{Answer, Cluster, Curl, KEDGE, Run, Running, kedge, wait_until};

const DELETED: [(&str, &str); 4] = [
    ("gone", "a"),
    ("gone", "b"),
    ("anew", "c"),
    ("gone/below", "d"),
];
/// Of both versions of `db`, and of each deleted value.
type Numbers = ([u64; 2], [u64; 4]);
const NUMBERS: &str = "more/numbers.json";

struct Agent(Curl, #[expect(dead_code, reason = "ends it")] Running);

impl Agent {
    fn start(cluster: &Cluster, mut command: Command) -> Self {
        let (socket, log) = (cluster.path("agent"), cluster.path("agent.log"));
        let running = Running::start(command.args(["agent", "--socket"]).arg(&socket), &log);
        let curl = Curl::through(&socket);
        wait_until("the agent", || curl.derive("key").status == 200);
        Self(curl, running)
    }

    fn ask(&self, method: &str, path: &str, body: Value) -> Answer {
        let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
        self.0.request(method, &path, &[], body.as_bytes())
    }

    fn read(&self, path: &str) -> Value {
        self.ask("GET", path, json!({})).json()["data"]["data"].take()
    }

    fn write(&self, name: &str, value: &str, cas: u64) -> u64 {
        let body = json!({"data": {"field": value}, "options": {"cas": cas}});
        let written = self.ask("POST", &format!("data/{name}"), body).json();
        written["data"]["version"].as_u64().unwrap()
    }
}

fn copies(cluster: &Cluster) -> Value {
    let path = "/v1/secrets?prefix=.vault-deleted/";
    cluster
        .curl("demo", 0)
        .request("GET", path, &[], b"")
        .json()["secrets"]
        .take()
}

pub fn record(cluster: &Cluster, old: Command) {
    let agent = Agent::start(cluster, old);
    let first = agent.write("db", "first", 0);
    let second = agent.write("db", "second", first);
    let deleted = DELETED.map(|(name, value)| {
        let number = agent.write(name, value, 0);
        let path = format!("data/{name}");
        assert_eq!(agent.ask("DELETE", &path, json!({})).status, 204);
        number
    });
    cluster.curl("demo", 0).put("anew", "live").ok();
    assert_eq!(copies(cluster).as_array().unwrap().len(), DELETED.len());
    let numbers: Numbers = ([first, second], deleted);
    fs::write(cluster.path(NUMBERS), json!(numbers).to_string()).unwrap();
}

#[test]
fn vaults_clients_keep_their_numbers_and_deleted_values() {
    let (mut cluster, _) = recording::stopped("0.1.0-vault");
    let numbers = fs::read(cluster.path(NUMBERS)).unwrap();
    let ([first, second], deleted): Numbers = serde_json::from_slice(&numbers).unwrap();
    start_all(&mut cluster, KEDGE);
    raise(&cluster);

    let reader = cluster.path("reader.toml");
    let issue = ["app", "issue", "demo", "--out", reader.to_str().unwrap()];
    cluster.admin(&issue).ok();
    let copy = copies(&cluster)[0]["name"].take();
    let got = kedge(&reader).args(["get", copy.as_str().unwrap()]).run();
    got.fails(7, "deleted value");

    let agent = Agent::start(&cluster, cluster.kedge("demo"));
    wait_until("the copies to move", || copies(&cluster) == json!([]));
    let gone = agent.ask("GET", "data/gone", json!({}));
    assert_eq!(gone.status, 404);
    assert_eq!(gone.json()["data"]["data"], Value::Null);
    assert_eq!(gone.json()["data"]["metadata"]["version"], deleted[1]);
    for ((name, value), number) in DELETED.into_iter().zip(deleted) {
        let (path, body) = (format!("undelete/{name}"), json!({"versions": [number]}));
        assert_eq!(agent.ask("POST", &path, body).status, 204);
        let found = agent.read(&format!("data/{name}?version={number}"));
        assert_eq!(found, json!({"field": value}));
    }
    let direct = cluster.curl("demo", 0);
    assert_eq!(agent.read("data/gone"), json!({"field": "b"}));
    assert_eq!(direct.get("gone").json(), json!({"field": "b"}));
    assert_eq!(direct.get("anew").ok(), "live");
    assert_eq!(agent.write("db", "third", second), second + 1);
    let oldest = agent.read(&format!("data/db?version={first}"));
    assert_eq!(oldest, json!({"field": "first"}));
}
