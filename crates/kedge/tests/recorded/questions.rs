//! Questions to a cluster, and the answers that a release gave to them.

use std::{
    env,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::common::{Cluster, Curl, Ran, Run, Running, kedge, wait_for, wait_until};

pub const DEMO: &str = "dev/apps/demo.toml";
const CHECKER: &str = "drill/checker.toml";
pub const WITNESSES: [&str; 3] = ["witnesses/a", "witnesses/b", "witnesses/c"];

pub fn archive_of(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/recorded/{release}.tar.gz"))
}

/// Returns once it serves the backups' last write.
pub fn run_the_drill(cluster: &Cluster) -> [Running; 3] {
    let servers = ["authority", "registry", "node"]
        .map(|role| Running::serve(role, &cluster.path(&format!("drill/{role}-0"))));
    let (admin, checker) = (cluster.path("drill/admin.toml"), cluster.path(CHECKER));
    wait_until("the drill's registry", || {
        let status = kedge(&admin).args(["status", "--json"]).run();
        let status = serde_json::from_slice::<Value>(&status.stdout).unwrap_or_default();
        let Some(format) = status["format"].as_u64() else {
            return false;
        };
        format >= 6 || kedge(&admin).args(["format", "raise"]).run().code == Some(0)
    });
    if !checker.exists() {
        let issue = ["app", "issue", "demo", "--lifetime", "10y", "--out"];
        kedge(admin).args(issue).arg(&checker).run().ok();
    }
    wait_until("the drill to serve", || {
        kedge(&checker).args(["get", "last"]).run().text() == "write"
    });
    servers
}

/// Those that a cluster's folder has, running.
pub struct Witnesses {
    _running: Vec<Running>,
}

impl Witnesses {
    /// An archive's have fixed addresses, so its clusters take turns. One that outlasted its turn would tell the next
    /// one's witnesses of a later state, and that cluster would then have gone back.
    pub fn run(cluster: &mut Cluster) -> Self {
        let folders = WITNESSES.map(|it| cluster.path(it));
        if let Ok(id) = fs::read_to_string(folders[0].join("data/id")) {
            let lock = env::temp_dir().join(format!("kedge-witness-{}", id.trim()));
            let file = cluster.turn.insert(File::create(lock).unwrap());
            file.lock().unwrap();
        }
        let folders = folders.iter().filter(|it| it.exists());
        Self {
            _running: folders.map(|it| Running::serve("witness", it)).collect(),
        }
    }
}

/// `known.json`
#[derive(Default, Serialize, Deserialize)]
pub struct Known {
    /// A restored cluster answers these too.
    pub data: Vec<(Question, Value)>,
    /// These are asked with the old cluster's own certificates.
    pub access: Vec<(Question, Value)>,
    /// Lists to which an upgrade may add.
    pub records: Vec<(Question, Value)>,
    pub last_version: u64,
    pub last_generation: u64,
    /// Where the cluster in `drill/` ran.
    pub drill_ip: Option<String>,
}

impl Known {
    pub fn read(cluster: &Cluster) -> Self {
        serde_json::from_slice(&fs::read(cluster.path("known.json")).unwrap()).unwrap()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    Command {
        profile: String,
        line: String,
        input: String,
    },
    /// A path of Vault's interface, under `/v1/`.
    Vault(String),
    /// An app, and such a path at a key node's port.
    Port(String, String),
    /// An AWS call's target and input.
    Aws(String, Value),
}

/// One release's command and agent, in a cluster's folder.
pub struct Asker {
    executable: PathBuf,
    folder: PathBuf,
    pub agent: Curl,
    _agent: Running,
    port: Option<Curl>,
}

impl Asker {
    pub fn new(executable: &Path, cluster: &Cluster) -> Self {
        let (mut command, socket) = (Command::new(executable), cluster.path("agent.sock"));
        command.arg("--profile").arg(cluster.path(DEMO));
        command.args(["agent", "--socket"]).arg(&socket);
        let running = Running::start(&mut command, &cluster.path("agent.log"));
        let agent = Curl::through(&socket);
        wait_until("the agent", || agent.derive("db").status == 200);
        let manifest = &cluster.manifest;
        let port = |url: &String| Curl::new(&manifest.ca, &manifest.apps["demo"].pem, url);
        Self {
            port: manifest.nodes[0].vault_url.as_ref().map(port),
            executable: executable.into(),
            folder: cluster.path(""),
            agent,
            _agent: running,
        }
    }

    pub fn run(&self, profile: &str, line: &str, input: &[u8]) -> Ran {
        let mut command = Command::new(&self.executable);
        command.current_dir(&self.folder);
        command.args(["--profile", profile]).args(line.split(' '));
        command.feed(input)
    }

    pub fn port(&self) -> &Curl {
        self.port.as_ref().expect("a port for Vault's clients")
    }

    /// Returns the header with its token.
    pub fn log_in(&self, app: &str) -> Option<String> {
        let jwt = fs::read_to_string(self.folder.join("pod.jwt")).unwrap();
        let body = json!({"role": app, "jwt": jwt}).to_string();
        let answer = (self.port()).request("POST", "/v1/auth/pods/login", &[], body.as_bytes());
        let token = (![0, 503].contains(&answer.status)).then(|| answer.json())?;
        let token = token["auth"]["client_token"]
            .as_str()
            .unwrap_or_else(|| panic!("{token}"));
        Some(format!("X-Vault-Token: {token}"))
    }

    pub fn ask(&self, question: &Question) -> Value {
        match question {
            Question::Command {
                profile,
                line,
                input,
            } => {
                let ran = self.run(profile, &format!("--json {line}"), input.as_bytes());
                let printed = serde_json::Deserializer::from_slice(&ran.stdout).into_iter();
                let printed: Vec<Value> = printed.map(Result::unwrap).collect();
                json!({"code": ran.code, "printed": printed})
            }
            Question::Vault(path) => {
                let answer = self.agent.request("GET", &format!("/v1/{path}"), &[], b"");
                json!({"status": answer.status, "data": answer.json()["data"]})
            }
            Question::Port(app, path) => {
                let token = wait_for("a login", || self.log_in(app));
                let answer = (self.port()).request("GET", &format!("/v1/{path}"), &[&token], b"");
                json!({"status": answer.status, "data": answer.json()["data"]})
            }
            Question::Aws(target, input) => {
                let (target, body) = (format!("X-Amz-Target: {target}"), input.to_string());
                let answer = self.agent.request("POST", "/", &[&target], body.as_bytes());
                let output = serde_json::from_slice(&answer.body).unwrap_or(Value::Null);
                json!({"status": answer.status, "output": output})
            }
        }
    }

    pub fn must_answer(&self, known: &[(Question, Value)]) {
        self.compare(known, Lists::Same);
    }

    pub fn must_still_list(&self, known: &[(Question, Value)]) {
        self.compare(known, Lists::MayGrow);
    }

    fn compare(&self, known: &[(Question, Value)], lists: Lists) {
        assert!(!known.is_empty());
        for (question, then) in known {
            let now = self.ask(question);
            let is_kept = keeps(&now, then, lists);
            assert!(is_kept, "{question:?} gave\n{then}\nand now gives\n{now}");
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Lists {
    Same,
    MayGrow,
}

/// A later release may add fields.
fn keeps(now: &Value, then: &Value, lists: Lists) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(key, it)| keeps(&now[key], it, lists))
        }
        (Value::Array(now), Value::Array(then)) => {
            let mut rest = now.iter();
            (lists == Lists::MayGrow || now.len() == then.len())
                && then.iter().all(|it| rest.any(|now| keeps(now, it, lists)))
        }
        _ => now == then,
    }
}
