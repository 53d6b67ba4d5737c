//! Makes a release's archive. `KEDGE_TO_RECORD` names another executable than this build's.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{
    questions::{Asker, DEMO, Known, Question, WITNESSES, archive_of},
    recorder::{ADMIN, OTHER, Recorder, command},
};
use crate::common::{Cluster, KEDGE, Run, Server, archive::tar, wait_until};

fn keep_a_copy(folder: &Path) {
    let folders = [folder, &folder.with_extension("old")];
    Command::new("cp").arg("-a").args(folders).run().ok();
}

fn go_back(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::rename(folder.with_extension("old"), folder).unwrap();
}

impl Recorder {
    pub fn servers(&self) -> Vec<Server> {
        let manifest = &self.cluster.manifest;
        [&manifest.registry[..], &manifest.nodes[..3]].concat()
    }

    fn cut_the_power(&mut self) {
        self.servers().iter().for_each(|it| self.cluster.kill(it));
    }

    fn start(&mut self) {
        let servers = self.servers();
        servers.iter().for_each(|it| self.cluster.restart(it));
    }

    fn set_policy(&mut self) {
        let key = rcgen::KeyPair::generate().unwrap();
        let mut ca = rcgen::CertificateParams::default();
        ca.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        let pem = ca.self_signed(&key).unwrap().pem();
        fs::write(self.cluster.path("own-ca.pem"), pem).unwrap();
        self.demo("keys create tokens --kind p256", "");
        let jwks = self.demo("keys jwks tokens", "");
        fs::write(self.cluster.path("jwks.json"), jwks).unwrap();
        let [job, auditor] =
            ["job", "auditor"].map(|it| self.new_key(&format!("delegate new --out {it}.toml")));
        fs::create_dir(self.cluster.path("backups")).unwrap();
        let holders = ["a", "b", "c"].map(|it| self.new_key(&format!("key new backups/{it}.key")));
        for line in [
            "app create billing gone",
            "app quota billing --max-secrets 77 --versions 4",
            "app rates billing --derives 500",
            "app revoke gone",
            "app share other db/ --with demo",
            "app role demo narrow --read db/ --derive db",
            "app issue demo --instance narrow --role narrow --lifetime 10y --out narrow.toml",
            "app issue demo --instance revoked --lifetime 10y --out revoked.toml",
            "app revoke demo --instance revoked",
            "ca add own-ca.pem --map spiffe://example.org/{app}",
            "ca add-issuer ci --issuer https://ci.example --audience kedge --keys jwks.json --map oidc://ci/deploy,app=demo",
            "ca renewals on",
            "node minimum 3",
            &format!("node revoke {}", self.cluster.manifest.nodes[3].id),
            &format!("delegate add {job} --backup"),
            &format!("delegate add {auditor} --audit"),
            &format!("backup escrow {} --threshold 2", holders.join(" ")),
        ] {
            self.admin(line);
        }
    }

    fn write_secrets(&mut self) {
        for value in ["first", "second\n", "third"] {
            let version = self.demo("put db/password", value);
            self.will_ask(&format!("get db/password --version {version}"), "");
        }
        self.asker.run(DEMO, "put binary", b"\0\xff\r\n\x80").ok();
        self.asker.run(OTHER, "put db/shared", b"lent").ok();
        self.demo("put café/鍵", "named oddly");
        self.demo("put empty --allow-empty", "");
        self.demo("put lasts --ttl 4000000000", "for decades");
        self.demo("put ended --ttl 1", "for a second");
        self.demo("put deleted", "gone");
        self.demo("--request-id order-7731 delete deleted", "");
        self.demo("put plain", "no JSON");
        let value = |it: u8| json!({"data": {"user": "shop", "n": it}});
        for (path, body) in [
            ("data/json", value(1)),
            ("data/json", value(2)),
            ("data/json", value(3)),
            ("destroy/json", json!({"versions": [1]})),
            ("delete/json", json!({"versions": [2]})),
            ("metadata/json", json!({"max_versions": 5})),
            ("metadata/json", json!({"custom_metadata": {"team": "a"}})),
            ("data/plain", json!({"data": {"value": "still none"}})),
            ("destroy/plain", json!({"versions": [1]})),
        ] {
            let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
            let answer = (self.asker.agent).request("POST", &path, &[], body.as_bytes());
            assert!(matches!(answer.status, 200 | 204), "{path}");
        }
        let paths = [
            "data/json",
            "data/json?version=1",
            "data/json?version=2",
            "metadata/json",
            "data/plain",
            "metadata/plain",
        ];
        (self.data).extend(paths.map(|it| Question::Vault(format!("secret/{it}"))));
        for line in [
            "list",
            "history db/password",
            "get binary",
            "get café/鍵",
            "get empty",
            "get lasts",
            "get ended",
            "get deleted",
            "get plain",
            "get given-up",
            "get last",
            "get @other/db/shared",
            "derive db --context tenant-7 --length 48",
        ] {
            self.will_ask(line, "");
        }
    }

    fn make_keys(&mut self) {
        self.demo("keys create cards", "");
        let sealed = self.demo("keys encrypt cards", "under a retired version");
        self.will_ask("keys decrypt cards", &sealed);
        for line in [
            "keys rotate cards",
            "keys retire cards --below 2",
            "keys create signs --kind ed25519",
            "keys create disabled",
            "keys disable disabled",
            "keys create doomed",
            "keys destroy doomed --wait 7d",
        ] {
            self.demo(line, "");
        }
        for key in ["cards", "signs", "tokens", "disabled", "doomed"] {
            self.will_ask(&format!("keys show {key}"), "");
            self.will_ask(&format!("keys hmac {key}"), "message");
        }
        self.will_ask("keys list", "");
        self.will_ask("keys jwks tokens", "");
        self.will_ask("keys sign signs", "message");
    }

    /// Returns the new generation.
    fn rotate(&mut self) -> u64 {
        self.admin("secret rotate");
        let newest = json!({"path": "db", "generation": "newest"}).to_string();
        let curl = self.cluster.curl("demo", 0);
        let key = curl.request("POST", "/v1/derive", &[], newest.as_bytes());
        let generation = key.json()["generation"].as_u64().unwrap();
        self.will_ask(&format!("derive db --generation {generation}"), "");
        self.demo("keys rotate cards", "");
        let sealed = self.demo("keys encrypt cards --associated-data card-1", "4242");
        self.will_ask("keys decrypt cards --associated-data card-1", &sealed);
        self.demo("keys rotate tokens", "");
        let signature = self.demo("keys sign tokens", "message");
        self.will_ask(&format!("keys verify tokens {signature}"), "message");
        generation
    }

    /// A dismissal also replaces the registry's root.
    fn change_admins(&self) {
        let list: Value = serde_json::from_str(&self.admin("--json admin list")).unwrap();
        let first = list["keys"][0].as_str().unwrap();
        let [second, dismissed] =
            ["second", "dismissed"].map(|it| self.new_key(&format!("admin new --out {it}.toml")));
        self.admin(&format!(
            "admin set {first} {second} {dismissed} --threshold 1"
        ));
        self.asker.run("dismissed.toml", "admin list", b"").ok();
        self.admin(&format!("admin set {first} {second} --threshold 1"));
    }

    fn lose_the_registry(&mut self) {
        self.cut_the_power();
        for replica in &self.cluster.manifest.registry {
            fs::remove_dir_all(&replica.data).unwrap();
        }
        self.start();
        wait_until("the advice to recover", || {
            (self.asker.run(ADMIN, "status", b"").text()).contains("kedge recover")
        });
        self.admin("recover --accept-empty");
        self.await_safe();
    }

    fn lose_a_write(&mut self) {
        let nodes = self.cluster.manifest.nodes[..3].to_vec();
        self.cut_the_power();
        nodes.iter().for_each(|it| keep_a_copy(&it.data));
        self.start();
        self.await_safe();
        // Too large for the registry to carry.
        self.demo("put given-up", &"x".repeat(8000));
        self.cut_the_power();
        nodes.iter().for_each(|it| go_back(&it.data));
        self.start();
        wait_until("a plain recovery to refuse", || {
            (self.asker.run(ADMIN, "recover", b"").stderr).contains("accept-loss")
        });
        self.accept_the_loss("recover --accept-loss");
    }

    /// The third node is off while all others go back, and write something else.
    fn keep_one_of_two_histories(&mut self) {
        // Or the others would wait for it.
        self.admin("node excuse --accept-loss");
        let mut others = self.servers();
        let third = others.pop().unwrap();
        let folders = Vec::from_iter(others.iter().map(|it| it.data.parent().unwrap()));
        self.cut_the_power();
        folders.iter().for_each(|it| keep_a_copy(it));
        self.start();
        self.await_safe();
        self.demo("put forked", "in the history that goes");
        self.cut_the_power();
        folders.iter().for_each(|it| go_back(it));
        others.iter().for_each(|it| self.cluster.restart(it));
        let curl = self.cluster.curl("demo", 0);
        wait_until("a second history", || {
            curl.put("forked", "kept").status == 200
        });
        self.cluster.restart(&third);
        wait_until("the objection", || curl.get("forked").status == 503);
        let kept = &self.cluster.manifest.nodes[0].id;
        self.accept_the_loss(&format!("recover --accept-loss --keep {kept}"));
        assert_eq!(self.demo("get forked", ""), "kept");
        self.will_ask("get forked", "");
    }

    fn accept_the_loss(&self, recover: &str) {
        let stopped = self.asker.run(ADMIN, recover, b"");
        stopped.fails(1, "--lose ");
        let shown = stopped.stderr.split_once("--lose ").unwrap().1;
        let loss = shown.split('`').next().unwrap();
        self.admin(&format!("{recover} --lose {loss}"));
        self.await_safe();
    }

    fn await_safe(&self) {
        self.admin("status --wait 2m");
    }

    fn answers(&self, questions: impl IntoIterator<Item = Question>) -> Vec<(Question, Value)> {
        let with_answer = |question| {
            let mut answer = self.asker.ask(&question);
            // A listing's own version is the log's, which goes on rising.
            if let Some(secrets) = answer.pointer("/printed/0/secrets") {
                answer["printed"][0] = json!({"secrets": secrets});
            }
            let is_answered = matches!(answer["code"].as_u64(), Some(0 | 1 | 3 | 7))
                || matches!(answer["status"].as_u64(), Some(200 | 404));
            assert!(is_answered, "{question:?}: {answer}");
            (question, answer)
        };
        questions.into_iter().map(with_answer).collect()
    }
}

#[test]
#[ignore = "run once for each release, and commit the archive"]
fn record_this_release() {
    let executable = PathBuf::from(env::var_os("KEDGE_TO_RECORD").unwrap_or(KEDGE.into()));
    let version = Command::new(&executable).arg("--version").run().ok();
    let archive = archive_of(version.split_whitespace().nth(1).unwrap());
    assert!(!archive.exists(), "a release's archive is never replaced");
    let cluster = Cluster::of_release_with(&executable, &["--nodes", "4", "--vault-ports"]);
    let mut it = Recorder {
        asker: Asker::new(&executable, &cluster),
        cluster,
        data: Vec::new(),
    };
    it.set_policy();
    it.write_secrets();
    it.make_keys();
    it.set_newer_policy();
    it.write_several();
    it.make_newer_keys();
    it.write_as_aws();
    it.import_a_history();
    it.rotate();
    it.lose_the_registry();
    it.rotate();
    it.change_admins();
    it.lose_a_write();
    it.keep_one_of_two_histories();
    it.drop_a_member();
    it.hand_over_a_trail();
    let mut access = it.map_roles_and_choices();
    access.extend(it.open_vaults_port());
    access.extend(it.limit_a_duty());
    let witnesses = it.name_witnesses();
    it.admin("backup --out backups/full");
    it.restore_a_key("backups/full");
    let last_generation = it.rotate();
    it.admin("secret retire 0 --app other");
    let last_version = it.demo("put last", "write").parse().unwrap();
    it.admin("backup --out backups/more --after backups/full");
    it.admin("backup share backups/full backups/more --key backups/a.key --out backups/a.share");
    let drill_ip = Some(it.hold_a_drill());

    let mut data = std::mem::take(&mut it.data);
    data.push(command(OTHER, "derive db", ""));
    let by_certificate = [
        ("narrow.toml", "get db/password"),
        ("narrow.toml", "get binary"),
        ("revoked.toml", "get db/password"),
        (OTHER, "history kept"),
    ];
    access.extend(by_certificate.map(|(profile, line)| command(profile, line, "")));
    let trails = Vec::from_iter((0..4).map(|n| format!("dev/cluster/node-{n}/data"))).join(" ");
    let records = [
        "node list",
        "vault show",
        "app list",
        "app role demo",
        "app role filed",
        "admin list",
        "admin log --all",
        "ca list",
        "delegate list",
        "secret list",
        "admin log --machines",
        &format!("audit find --request-id handed {trails}"),
        &format!("audit find --name deleted {trails}"),
    ];
    let mut known = Known {
        data: it.answers(data),
        access: it.answers(access),
        records: it.answers(records.map(|line| command(ADMIN, line, ""))),
        last_version,
        last_generation,
        drill_ip,
    };
    let nodes = &mut known.records[0].1["printed"][0];
    *nodes = json!({"dropped": nodes["dropped"]});
    // That list empties within an hour.
    let port = known.records[1].1["printed"][0].as_object_mut().unwrap();
    assert_eq!(port.remove("ended_tokens"), Some(json!(1)));
    // The rest of those answers counts the trails, which grow.
    for ((_, answer), least) in known.records.iter_mut().rev().zip([2, 1]) {
        let found = &mut answer["printed"][0];
        assert!(found["found"][least - 1].is_object(), "{found}");
        *found = json!({"whole": found["whole"], "found": found["found"]});
    }
    let known = serde_json::to_string_pretty(&known).unwrap();
    fs::write(it.cluster.path("known.json"), known).unwrap();
    it.end_without_a_replica();
    drop(witnesses);
    it.cluster.dev.stop(Signal::TERM);
    let kept = "known.json backups dev/dev.toml dev/cluster dev/apps second.toml dismissed.toml \
                auditor.toml job.toml narrow.toml narrow.pem revoked.toml revoked.pem drill \
                pod.jwt pod.toml chooser.toml engineer.toml on-call.toml on-call.pem";
    let kept = Vec::from_iter(kept.split(' ').chain(WITNESSES));
    tar(&it.cluster, &["-czf"], &archive, &kept);
}
