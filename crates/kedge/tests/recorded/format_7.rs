//! Uses each feature that stores something only from format 7 on.

use std::{fs, thread, time::Duration};

use jsonwebtoken::{Algorithm, EncodingKey, Header, jwk::Jwk};
use rustix::process::Signal;
use serde_json::json;

use super::{
    questions::{Question, WITNESSES, Witnesses},
    recorder::{ADMIN, Recorder, command},
};
use crate::common::{Curl, Running, own_address, own_ip, wait_for, wait_until};

/// No command shows that a killed replica has gone off duty, which takes 2 s.
const OFF_DUTY_AFTER: Duration = Duration::from_secs(20);

impl Recorder {
    /// Returns questions for its clients.
    pub fn map_roles_and_choices(&self) -> Vec<Question> {
        let new_key = |file: &str| {
            let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
            let key = EncodingKey::from_ec_der(&pair.serialize_der());
            let set = json!({"keys": [Jwk::from_encoding_key(&key, Algorithm::ES256).unwrap()]});
            fs::write(self.cluster.path(file), set.to_string()).unwrap();
            key
        };
        let key = new_key("pods.json");
        new_key("twin.json");
        let in_2100 = 4_102_444_800_u64;
        let claims = json!({
            "iss": "https://pods.example", "aud": "kedge", "exp": in_2100, "space": "demo", "account": "narrow",
        });
        let token = jsonwebtoken::encode(&Header::new(Algorithm::ES256), &claims, &key).unwrap();
        fs::write(self.cluster.path("pod.jwt"), token).unwrap();
        let terms = "--issuer https://pods.example --audience kedge --claim space --claim account";
        for line in [
            &format!(
                "ca add-issuer pods {terms} --keys pods.json \
                 --map oidc://pods/demo/*,app=other,choice --map oidc://pods/{{app}}/{{role}}"
            ),
            &format!(
                "ca add-issuer twin {terms} --keys twin.json --separate --map oidc://twin/*/*,app=billing"
            ),
            "ca profile pods --token-file pod.jwt --out pod.toml",
            "ca profile pods --token-file pod.jwt --app other --out chooser.toml",
            "app lease-derives other off",
        ] {
            self.admin(line);
        }
        let asked = [
            ("pod.toml", "get db/password", 0),
            ("pod.toml", "get binary", 7),
            ("chooser.toml", "get db/shared", 0),
        ];
        asked.map(|it| self.ends_with(it)).into()
    }

    /// An ended token is listed for at most an hour, so a later release can only be asked to read that list.
    pub fn open_vaults_port(&self) -> Vec<Question> {
        self.admin("vault open --lifetime 1h --mount secret=kv2:tls --mount databases=kv1:db");
        let token = wait_for("the port", || self.asker.log_in("demo"));
        let ask = |method, path| self.asker.port().request(method, path, &[&token], b"");
        assert_eq!(ask("POST", "/v1/auth/token/revoke-self").status, 204);
        assert_eq!(ask("GET", "/v1/databases/password").status, 403);
        let asked = [
            ("demo", "databases/password"),
            ("other", "databases/shared"),
        ];
        (asked.map(|(app, path)| Question::Port(app.into(), path.into()))).into()
    }

    /// Needs a later root than the first. Returns questions for the delegate.
    pub fn limit_a_duty(&self) -> Vec<Question> {
        let (ca_key, aside) = ("dev/cluster/client-ca.key", "client-ca.aside");
        let key = self.new_key("delegate new --out engineer.toml");
        fs::rename(self.cluster.path(ca_key), self.cluster.path(aside)).unwrap();
        self.admin(&format!(
            "delegate add {key} --certify demo --role narrow --until 2100-01-01T00:00:00Z"
        ));
        let issue = "app issue demo --role narrow --lifetime 10y --out on-call.toml";
        self.asker.run("engineer.toml", issue, b"").ok();
        fs::rename(self.cluster.path(aside), self.cluster.path(ca_key)).unwrap();
        let asked = [
            ("on-call.toml", "get db/password", 0),
            ("on-call.toml", "get binary", 7),
            ("engineer.toml", "app issue demo --write --out wide.toml", 1),
        ];
        asked.map(|it| self.ends_with(it)).into()
    }

    fn ends_with(&self, (profile, line, code): (&str, &str, i32)) -> Question {
        let ran = self.asker.run(profile, line, b"");
        assert_eq!(ran.code, Some(code), "{ran:?}");
        command(profile, line, "")
    }

    /// A node serves a read with the id `handed`, and goes with its disk.
    pub fn hand_over_a_trail(&self) {
        let address = own_address();
        let issue =
            format!("platform issue --region b --address {address} --leave-on-stop --out spare");
        self.asker.run("issuer/issuer.toml", &issue, b"").ok();
        let mut node = Running::serve("node", &self.cluster.path("spare"));
        let manifest = &self.cluster.manifest;
        let url = format!("https://{address}");
        let curl = Curl::new(&manifest.ca, &manifest.apps["demo"].pem, &url);
        wait_until("the spare node", || curl.get("plain").status == 200);
        (curl.request("GET", "/v1/secrets/plain", &["X-Request-Id: handed"], b"")).ok();
        assert!(node.stop(Signal::TERM).success());
    }

    /// They are not `kedge dev`'s, whose ports change when an archive is opened, since the registry stores their addresses.
    pub fn name_witnesses(&mut self) -> Witnesses {
        fs::create_dir(self.cluster.path("witnesses")).unwrap();
        let addresses = WITNESSES.map(|folder| {
            let address = format!("{}:7420", own_ip());
            self.admin(&format!("witness new --address {address} --out {folder}"));
            (folder, address)
        });
        let witnesses = Witnesses::run(&mut self.cluster);
        let names = addresses.map(|(folder, address)| {
            let file = self.cluster.path(folder).join("data/id");
            let id = wait_for("a witness", || fs::read_to_string(&file).ok());
            format!("{}@{address}", id.trim())
        });
        self.admin(&format!("witness set {}", names.join(" ")));
        witnesses
    }

    /// Cuts the power once the last replica is off duty.
    pub fn end_without_a_replica(&mut self) {
        let mut servers = self.servers();
        let last = servers.remove(self.cluster.manifest.registry.len() - 1);
        self.cluster.kill(&last);
        thread::sleep(OFF_DUTY_AFTER);
        self.asker
            .run(ADMIN, "app create after-the-shift", b"")
            .ok();
        servers.iter().for_each(|it| self.cluster.kill(it));
    }
}
