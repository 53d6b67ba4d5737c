//! Uses each feature that stores something only from format 5 on.

use std::{fs, net::TcpListener};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use super::{
    questions::{Question, run_the_drill},
    recorder::{ADMIN, OTHER, Recorder},
};
use crate::common::{Run, Running, own_address, own_ip, wait_until};

impl Recorder {
    pub fn set_newer_policy(&mut self) {
        let added = "\n[apps.filed]\nmax_secrets = 9\n[apps.filed.roles.api]\nwrite = [\"a/\"]\n";
        let policy = self.admin("policy export") + added;
        fs::write(self.cluster.path("policy.toml"), policy).unwrap();
        for line in [
            "policy apply policy.toml --yes",
            "app quota billing --min-destroy-wait 14d",
            "app role demo rotator --rotate cards",
            "app lease-decrypts demo cards",
            "node minimum 3 --drop-silent",
            "app quota other --keep-deleted 30d",
        ] {
            self.admin(line);
        }
        self.asker.run(OTHER, "put kept", b"for a month").ok();
        self.asker.run(OTHER, "delete kept", b"").ok();
    }

    pub fn drop_a_member(&self) {
        self.admin("platform delegate --cap 1 --out issuer");
        let issue = format!(
            "platform issue --region a --address {} --out dropped",
            own_address()
        );
        self.asker.run("issuer/issuer.toml", &issue, b"").ok();
        let node = Running::serve("node", &self.cluster.path("dropped"));
        let list = || self.asker.run(ADMIN, "--json node list", b"").json();
        wait_until("a fourth member", || {
            let nodes = self.cluster.status()["nodes"].take();
            (nodes.as_array().unwrap().iter())
                .filter(|it| it["state"] == "member")
                .count()
                == 4
        });
        drop(node);
        wait_until("its drop", || list()["dropped"][0].is_string());
    }

    /// Returns its address.
    pub fn hold_a_drill(&self) -> String {
        let (backups, ip) = ("backups/full backups/more", own_ip());
        self.admin(&format!(
            "backup share {backups} --key backups/c.key --out c.share"
        ));
        self.admin(&format!(
            "restore {backups} --share backups/a.share --share c.share --drill --out drill \
             --min-nodes 1 --authority {ip}:7400 --registry a={ip}:7410 --node a={ip}:7443"
        ));
        drop(run_the_drill(&self.cluster));
        ip
    }

    pub fn write_several(&mut self) {
        self.demo("put tls/old", "replaced");
        let writes = json!({"writes": [
            {"name": "tls/certificate", "value": "Y2VydA=="},
            {"name": "tls/key", "value": "a2V5", "if_absent": true},
            {"name": "tls/old", "delete": true},
        ]});
        self.demo("write - --idempotency-key pair", &writes.to_string());
        for line in ["get tls/certificate", "history tls/key", "get tls/old"] {
            self.will_ask(line, "");
        }
    }

    pub fn make_newer_keys(&mut self) {
        let pem = rcgen::KeyPair::generate().unwrap().serialize_pem();
        let entry = |byte| {
            let key = BASE64_STANDARD.encode([byte; 32]);
            json!({"key": key, "hmac_key": key, "creation_time": 1_700_000_000})
        };
        let backup = json!({"policy": {
            "name": "transit", "type": 0, "latest_version": 2, "min_decryption_version": 1,
            "keys": {"1": entry(1), "2": entry(2)},
            "derived": false, "kdf": 0, "convergent_encryption": false, "deletion_allowed": false,
        }});
        let (backup, hex) = (BASE64_STANDARD.encode(backup.to_string()), "3c".repeat(32));
        for (line, input) in [
            ("create mac --kind hmac", ""),
            ("create p384 --kind p384", ""),
            ("create rsa --kind rsa2048", ""),
            ("create oaep --kind oaep2048", ""),
            ("import own-aes --aes - --encoding hex", &hex),
            ("import own-mac --hmac - --encoding hex", &hex),
            ("import own-p256 --pkcs8 -", &pem),
            ("import transit --vault-backup -", &backup),
            ("rotate own-aes", ""),
            ("rotate mac --every 10y", ""),
        ] {
            self.demo(&format!("keys {line}"), input);
            let key = line.split(' ').nth(1).unwrap();
            self.will_ask(&format!("keys show {key}"), "");
            self.will_ask(&format!("keys hmac {key}"), "message");
        }
        for key in ["rsa", "oaep", "own-aes", "transit"] {
            let sealed = self.demo(&format!("keys encrypt {key}"), "4242");
            self.will_ask(&format!("keys decrypt {key}"), &sealed);
        }
        for key in ["p384", "rsa", "own-p256"] {
            let signature = self.demo(&format!("keys sign {key}"), "message");
            self.will_ask(&format!("keys verify {key} {signature}"), "message");
        }
    }

    pub fn restore_a_key(&mut self, backup: &str) {
        for holder in ["a", "b"] {
            self.admin(&format!(
                "backup share {backup} --key backups/{holder}.key --out {holder}.share"
            ));
        }
        let options = "--share a.share --share b.share --app demo --key signs --as restored";
        self.demo(&format!("restore {backup} {options}"), "");
        self.will_ask("keys show restored", "");
        self.will_ask("keys sign restored", "message");
    }

    pub fn write_as_aws(&mut self) {
        let call = |target: &str, input: Value| {
            let answer = self.asker.ask(&Question::Aws(target.into(), input));
            assert_eq!(answer["status"], 200, "{answer}");
            answer
        };
        let tags = [json!({"TagKey": "team", "TagValue": "a"})];
        let made = json!({"Description": "cards", "Tags": tags});
        let key = &call("TrentService.CreateKey", made)["output"]["KeyMetadata"]["KeyId"];
        let alias = json!({"AliasName": "alias/a", "TargetKeyId": key});
        call("TrentService.CreateAlias", alias);
        let secret = json!({"Name": "staged", "SecretString": "now", "Description": "in two"});
        call("secretsmanager.CreateSecret", secret);
        let next = json!({"SecretId": "staged", "SecretString": "next", "VersionStages": ["NEXT"]});
        call("secretsmanager.PutSecretValue", next);
        let staged = json!({"SecretId": "staged", "VersionStage": "NEXT"});
        let questions = [
            ("TrentService.DescribeKey", json!({"KeyId": "alias/a"})),
            ("TrentService.ListResourceTags", json!({"KeyId": key})),
            (
                "secretsmanager.DescribeSecret",
                json!({"SecretId": "staged"}),
            ),
            ("secretsmanager.GetSecretValue", staged),
        ];
        (self.data).extend(questions.map(|(target, it)| Question::Aws(target.into(), it)));
    }

    /// The other app's agent stands in for Vault.
    pub fn import_a_history(&mut self) {
        for value in [br#"{"n":1}"#, br#"{"n":2}"#] {
            self.asker.run(OTHER, "put moved/a", value).ok();
        }
        let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr();
        let (address, token) = (address.unwrap().to_string(), self.cluster.path("token"));
        let mut agent = self.cluster.kedge("other");
        agent.args(["agent", "--listen", &address, "--token-file"]);
        let _vault = Running::start(agent.arg(&token), &self.cluster.path("vault.log"));
        wait_until("the import", || {
            let mut import = self.cluster.kedge("demo");
            import.env("VAULT_ADDR", format!("http://{address}"));
            import.env(
                "VAULT_TOKEN",
                fs::read_to_string(&token).unwrap_or_default(),
            );
            import.args(["import", "--vault", "secret/moved", "--history"]);
            import.run().code == Some(0)
        });
        let paths = ["secret/metadata/moved/a", "secret/data/moved/a?version=1"];
        self.data.extend(paths.map(|it| Question::Vault(it.into())));
    }
}
