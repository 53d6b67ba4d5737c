//! AWS's delete and restore at format 6.

use crate::common::{Cluster, Curl, Running, archive, old::Old, wait_until};
use serde_json::{Value, json};

/// It has put "one" and "two" into "db".
fn agent(cluster: &Cluster) -> (Running, Curl) {
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("socket"));
    command.args(["agent", "--socket"]).arg(&socket);
    let running = Running::start(&mut command, &cluster.path("agent.log"));
    let curl = Curl::through(&socket);
    wait_until("the agent", || curl.put("other", "").status == 200);
    for value in ["one", "two"] {
        curl.put("db", value).ok();
    }
    (running, curl)
}

fn aws(agent: &Curl, operation: &str, mut input: Value) -> Value {
    input["SecretId"] = "db".into();
    let target = format!("X-Amz-Target: secretsmanager.{operation}");
    let answer = agent.request("POST", "/", &[&target], input.to_string().as_bytes());
    serde_json::from_slice(&answer.body).unwrap()
}

fn previous(agent: &Curl) -> Value {
    aws(
        agent,
        "GetSecretValue",
        json!({"VersionStage": "AWSPREVIOUS"}),
    )["SecretString"]
        .take()
}

fn vault(agent: &Curl, verb: &str, versions: &[u64]) {
    let (path, body) = (
        format!("/v1/secret/{verb}/db"),
        json!({"versions": versions}),
    );
    assert_eq!(
        agent
            .request("POST", &path, &[], body.to_string().as_bytes())
            .status,
        204
    );
}

#[test]
fn at_format_6_a_secret_whose_newest_version_is_destroyed_can_be_deleted() {
    for is_old in [true, false] {
        let cluster = match is_old {
            true => Cluster::of_release(&Old::of_format(6).executable),
            false => archive::open(&archive::archives().join("0.6.0.tar.gz")),
        };
        let (_running, agent) = agent(&cluster);
        vault(&agent, "destroy", &[2]);
        aws(&agent, "DeleteSecret", json!({}));
        assert!(previous(&agent).is_null());
        let first = agent.request("GET", "/v1/secret/data/db?version=1", &[], b"");
        assert_eq!(first.status, 404);
        aws(&agent, "RestoreSecret", json!({}));
        assert_eq!(previous(&agent), "one");
    }
}
