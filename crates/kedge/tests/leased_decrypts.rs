//! Decrypts under a lease, through each interface. The audit trail tells which waited for no confirm.

use crate::common::{Cluster, Curl, Run, Running, wait_for, wait_until};
use serde_json::{Value, json};

/// For each decrypt with this key, in order.
fn were_leased(cluster: &Cluster, key: &str, count: usize) -> Vec<bool> {
    wait_for("the records", || {
        let text = cluster.admin(&["audit", "export"]).ok();
        let lines = text
            .lines()
            .map(|it| serde_json::from_str::<Value>(it).unwrap());
        let own = lines.filter(|it| it["event"] == "decrypt" && it["name"] == key);
        Some(Vec::from_iter(own.map(|it| it["detail"]["leased"] == true)))
            .filter(|it| it.len() >= count)
    })
}

fn post(curl: &Curl, path: &str, headers: &[&str], body: Value) -> Value {
    let answer = curl.request("POST", path, headers, body.to_string().as_bytes());
    serde_json::from_str(&answer.ok()).unwrap()
}

#[test]
fn each_interface_leases_the_decrypts_of_the_named_keys_and_shows_that() {
    let cluster = Cluster::start();
    let admin = |line: &str| cluster.admin(&Vec::from_iter(line.split(' ')));
    let keys = |line: &str| {
        cluster
            .kedge("demo")
            .arg("keys")
            .args(line.split(' '))
            .run()
    };
    for key in [
        "card/vault",
        "card/aws",
        "card/stamped",
        "card/plain",
        "root",
    ] {
        keys(&format!("create {key}")).ok();
    }
    admin("app lease-decrypts demo card/*").fails(2, "no pattern");
    assert!(
        admin("app lease-decrypts demo card/")
            .ok()
            .contains("16 from each frozen process")
    );
    for line in ["app list", "app role demo", "admin log"] {
        assert!(
            admin(line)
                .ok()
                .contains(r#"decrypts with the keys {"card/"}"#),
            "{line}"
        );
    }
    assert!(keys("show card/aws").ok().contains("under a lease"));
    assert_eq!(keys("show root --json").json()["leases_decrypts"], false);

    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("agent.sock"));
    command.args(["agent", "--socket"]).arg(&socket);
    let _agent = Running::start(&mut command, &cluster.path("agent.log"));
    let (agent, plain) = (Curl::through(&socket), cluster.curl("demo", 0));
    wait_until("the agent", || agent.put("up", "yes").status == 200);
    let vault = |key: &str| {
        let run =
            |op, body| post(&agent, &format!("/v1/transit/{op}/{key}"), &[], body)["data"].take();
        let sealed = run("encrypt", json!({"plaintext": "NDI0Mg=="}));
        run("decrypt", json!({"ciphertext": sealed["ciphertext"]}))["plaintext"].take()
    };
    let aws = |key: &str| {
        let run = |op, body| {
            post(
                &agent,
                "/",
                &[&format!("X-Amz-Target: TrentService.{op}")],
                body,
            )
        };
        let sealed = run("Encrypt", json!({"KeyId": key, "Plaintext": "NDI0Mg=="}));
        run(
            "Decrypt",
            json!({"CiphertextBlob": sealed["CiphertextBlob"]}),
        )["Plaintext"]
            .take()
    };
    let http = |key: &str, header| {
        let run = |op, data| {
            post(
                &plain,
                "/v1/use",
                &[header],
                json!({"op": op, "key": key, "data": data}),
            )["data"]
                .take()
        };
        run("decrypt", run("encrypt", json!("NDI0Mg==")))
    };
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let stamp = format!("Kedge-Time: {now}");
    let check = |key: &str, decrypt: &dyn Fn(&str) -> Value| {
        (0..5).for_each(|_| assert_eq!(decrypt(key), "NDI0Mg=="));
        were_leased(&cluster, key, 5).contains(&true)
    };
    assert!(check("card/vault", &vault) && check("card/aws", &aws));
    assert!(check("card/stamped", &|key| http(key, &stamp)));
    assert!(!check("card/plain", &|key| http(key, "Accept: */*")));
    assert!(!check("root", &vault));

    admin("app lease-decrypts demo --stop").ok();
    assert!(!admin("app list").ok().contains("decrypts"));
    keys("create card/later").ok();
    assert!(!check("card/later", &vault));
}
