//! AWS's delete and restore, and the note in a secret's labels, beside earlier releases.

use std::process::Command;

use crate::common::{Cluster, Curl, Running, archive, old::Old, wait_until};
use kedge_client::{Action, Client, Condition, Profile, Revise, Values, Write};
use kedge_core::{
    revise::Amendment,
    stages::{Deletion, Note},
};
use serde_json::{Value, json};

/// It has put "one" and "two" into "db".
fn agent(cluster: &Cluster, mut command: Command) -> (Running, Curl) {
    let socket = cluster.path("socket");
    command.args(["agent", "--socket"]).arg(&socket);
    let running = Running::start(&mut command, &cluster.path("agent.log"));
    let curl = Curl::through(&socket);
    let direct = cluster.curl("demo", 0);
    wait_until("writes", || direct.put("other", "").status == 200);
    wait_until("the agent", || curl.get("other").status == 200);
    for value in ["one", "two"] {
        direct.put("db", value).ok();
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

/// `note` gets the history's version.
fn set_note(cluster: &Cluster, note: impl Fn(u64) -> Note) {
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let history = client.history("db", Values::None).await.unwrap().unwrap();
        let amendment = Amendment {
            labels: note(history.version).within(&[]).unwrap(),
            unchanged_since: history.version,
            ..Amendment::default()
        };
        let amend = Action::Revise(Revise::Amend(amendment.into()));
        client
            .write(Write::new("db", amend, Condition::Always))
            .await
            .unwrap();
    });
}

#[test]
fn at_format_5_a_secret_whose_newest_version_is_destroyed_can_be_deleted() {
    for is_old in [true, false] {
        let cluster = match is_old {
            true => Cluster::of_release(&Old::of_format(5).executable),
            false => archive::open(&archive::archives().join("0.5.0.tar.gz")),
        };
        let (_running, agent) = agent(&cluster, cluster.kedge("demo"));
        vault(&agent, "destroy", &[2]);
        aws(&agent, "DeleteSecret", json!({}));
        assert!(previous(&agent).is_null());
        let first = agent.request("GET", "/v1/secret/data/db?version=1", &[], b"");
        assert!(is_old || first.status == 404);
        aws(&agent, "RestoreSecret", json!({}));
        assert_eq!(previous(&agent), "one");
    }
}

#[test]
fn an_old_sequencer_restores_all_that_a_new_one_has_deleted() {
    let cluster = Cluster::of_release(&Old::of_format(5).executable);
    let (_running, agent) = agent(&cluster, cluster.kedge("demo"));
    vault(&agent, "delete", &[1, 2]);
    set_note(&cluster, |version| Note {
        deletion: Some(Deletion {
            version,
            time_s: 1,
            numbers: vec![1, 2],
        }),
        ..Note::default()
    });
    aws(&agent, "RestoreSecret", json!({}));
    assert_eq!(previous(&agent), "one");
}

#[test]
fn at_format_6_an_old_agent_reads_and_is_told_why_it_cannot_write() {
    for format in [4, 5] {
        let cluster = Cluster::start();
        let old = Old::of_format(format).command(&cluster.manifest.apps["demo"].profile);
        let (_running, agent) = agent(&cluster, old);
        for refused in [
            agent.put("db", "three"),
            agent.request("DELETE", "/v1/secret/data/db", &[], b""),
        ] {
            assert_eq!(refused.status, 400);
            assert!(String::from_utf8_lossy(&refused.body).contains("upgrade this agent"));
        }
        assert_eq!(agent.get("db").ok(), "two");
    }
}

#[test]
#[should_panic(expected = "it shows the note")]
fn known_issue_an_agent_of_0_4_0_shows_an_imports_note_as_metadata() {
    let (cluster, imported) = (Cluster::start(), Some(2));
    let old = Old::of_format(4).command(&cluster.manifest.apps["demo"].profile);
    let (_running, agent) = agent(&cluster, old);
    set_note(&cluster, |_| Note {
        imported,
        ..Note::default()
    });
    let metadata = agent
        .request("GET", "/v1/secret/metadata/db", &[], b"")
        .json();
    assert!(
        metadata["data"]["custom_metadata"].is_null(),
        "it shows the note"
    );
}
