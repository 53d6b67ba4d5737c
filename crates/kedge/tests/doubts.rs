//! A write that the agent has answered with 504 reaches the cluster after later ones.

use std::{
    cell::Cell,
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use crate::common::{Cluster, Curl, Running, wait_until};
use futures_util::{StreamExt as _, stream};
use kedge_agent::doubts::Doubts;
use kedge_client::{
    Action, Algorithm, Client, Code, Condition, Error, KeyChange, Material, Profile, Revise,
    SharedNonce, Write,
};
use kedge_core::{ids::Hash, write::WriteId};
use rustix::process::Signal;

/// Sends `late` and then `next`, but holds the former back until the latter is done. Says whether it still applies.
fn applies_late(cluster: &Cluster, agents: [&Doubts; 2], late: Write, next: Action) -> bool {
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, held) = (Client::from_profile(&profile).unwrap(), Cell::new(None));
        let send = |write, nonce| client.write_under(write, Some(nonce));
        let hold = |write, nonce| {
            held.set(Some((write, nonce)));
            async { Err(Error::new(Code::OutcomeUnknown, "it is held")) }
        };
        let next = Write::new(&late.name, next, Condition::Always);
        assert!(agents[0].write(&client, late, hold, || true).await.is_err());
        agents[1].write(&client, next, send, || true).await.unwrap();
        let (write, nonce) = held.take().unwrap();
        match send(write, nonce).await {
            Err(error) if error.code == Code::IdempotencyKeyReused => false,
            written => written.unwrap().version > 0,
        }
    })
}

fn always(name: &str, action: Action) -> Write {
    Write::new(name, action, Condition::Always)
}

#[test]
fn a_write_in_doubt_never_applies_after_the_agents_next_to_that_name() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let configure = Action::Revise(Revise::ConfigureApp(Default::default()));
    let create = Action::Key(KeyChange::Create(Default::default()));
    let rotate = || Action::Key(KeyChange::Rotate);
    let import = Action::ImportKey(Box::new(Material::new(Algorithm::Aes256, &[7; 32]).into()));
    for (late, next) in [
        (
            always("db", Action::Revise(Revise::Purge)),
            Action::put("new"),
        ),
        (always("", configure.clone()), configure),
        (always("key", Action::Key(KeyChange::Disable)), create),
        (always("key", import), Action::Key(KeyChange::Retire(1))),
        (always("key", Action::Key(KeyChange::Disable)), rotate()),
        (always("key", rotate()), Action::Key(KeyChange::Enable)),
    ] {
        assert!(!applies_late(&cluster, [&agent; 2], late, next));
    }
}

/// Leaves `write` in doubt without sending it, under a nonce of this date. Returns that.
async fn hold(agent: &Doubts, client: &Client, write: Write, date_ms: Option<u64>) -> SharedNonce {
    let held = Cell::new(None);
    let hold = |_, nonce: SharedNonce| {
        nonce.get_or_init(|| WriteId::new(0, date_ms, &mut rand::rng()).nonce);
        held.set(Some(nonce));
        async { Err(Error::new(Code::OutcomeUnknown, "it is held")) }
    };
    assert!(agent.write(client, write, hold, || true).await.is_err());
    held.take().unwrap()
}

async fn send_through(agent: &Doubts, client: &Client, write: Write) -> Result<u64, Error> {
    let send = |write, nonce| client.write_under(write, Some(nonce));
    Ok(agent.write(client, write, send, || true).await?.version)
}

async fn assert_is_ended(client: &Client, write: Write, nonce: SharedNonce) {
    let late = client.write_under(write, Some(nonce)).await;
    assert_eq!(late.unwrap_err().code, Code::IdempotencyKeyReused);
}

#[test]
fn a_role_that_may_only_rotate_ends_its_rotation_in_doubt() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    (cluster.admin(&["app", "role", "demo", "rotor", "--rotate", "key"])).ok();
    (cluster.admin(&["app", "issue", "demo", "--role", "rotor", "--out", "r.toml"])).ok();
    let profile = Profile::load(cluster.path("r.toml")).unwrap();
    let owner = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (owner, create) = (
            Client::from_profile(&owner).unwrap(),
            KeyChange::Create(Default::default()),
        );
        owner.change_key("key", create).await.unwrap();
        let client = Client::from_profile(&profile).unwrap();
        let rotate = || always("key", Action::Key(KeyChange::Rotate));
        let nonce = hold(&agent, &client, rotate(), None).await;
        send_through(&agent, &client, rotate()).await.unwrap();
        assert_is_ended(&client, rotate(), nonce).await;
    });
}

#[test]
fn another_apps_write_leaves_a_write_in_doubt() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let profiles = ["demo", "other"].map(|it| &cluster.manifest.apps[it].profile);
    let profiles = profiles.map(|it| Profile::load(it).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [demo, other] = profiles.map(|it| Client::from_profile(&it).unwrap());
        tokio::try_join!(demo.ready(), other.ready()).unwrap();
        let put = |value| always("db", Action::put(value));
        let nonce = hold(&agent, &demo.for_one_app(Some("demo")), put("old"), None).await;
        for client in [&other, &demo] {
            let request = client.for_one_app(None);
            send_through(&agent, &request, put("new")).await.unwrap();
        }
        assert_is_ended(&demo, put("old"), nonce).await;
    });
}

#[test]
fn the_date_of_a_write_in_doubt_is_no_veto_on_the_next() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap().for_call([7; 16]);
        let (value, ttl_seconds) = ("held".into(), Some(1));
        let put = always("lock", Action::Put { value, ttl_seconds });
        client.write(put.clone()).await.unwrap();
        while client.get("lock").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let long_ago_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 - 600_000;
        let nonce = hold(&agent, &client, put.clone(), Some(long_ago_ms)).await;
        send_through(&agent, &client, put.clone()).await.unwrap();
        assert_is_ended(&client, put, nonce).await;
    });
}

#[test]
fn a_repeat_does_not_get_the_refusal_that_its_first_attempt_never_heard_of() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let quota = |most| (cluster.admin(&["app", "quota", "demo", "--max-secrets", most])).ok();
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let put = |name: &str| runtime.block_on(client.put(name, "value"));
    quota("1");
    let mut names = (0..).map(|it| format!("filler-{it}"));
    wait_until("the quota", || put(&names.next().unwrap()).is_err());
    let (call, write) = (
        client.clone().for_call([7; 16]),
        always("db", Action::put("value")),
    );
    let nonce = runtime.block_on(hold(&agent, &call, write.clone(), None));
    let unheard = runtime.block_on(call.write_under(write.clone(), Some(nonce)));
    assert_eq!(unheard.unwrap_err().code, Code::QuotaExceeded);
    quota("10000");
    wait_until("the room", || put("another").is_ok());
    (runtime.block_on(send_through(&agent, &call, write))).unwrap();
}

#[test]
fn a_write_is_ended_by_its_repeat_while_in_flight_and_by_a_call_that_only_reads() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, held) = (Client::from_profile(&profile).unwrap(), Cell::new(None));
        let send = |write, nonce| client.write_under(write, Some(nonce));
        let hold = |write, nonce| {
            held.set(Some((write, nonce)));
            async {
                tokio::task::yield_now().await;
                Err(Error::new(Code::OutcomeUnknown, "it is held"))
            }
        };
        let put = || always("db", Action::put("first"));
        for is_repeated in [true, false] {
            let first = agent.write(&client, put(), hold, || true);
            if is_repeated {
                tokio::join!(first, agent.write(&client, put(), send, || true))
                    .1
                    .unwrap();
            } else {
                assert!(first.await.is_err());
                agent.settle(&client, "db").await.unwrap();
            }
            let (write, nonce) = held.take().unwrap();
            assert_eq!(
                send(write, nonce).await.unwrap_err().code,
                Code::IdempotencyKeyReused
            );
        }
    });
}

#[test]
fn a_write_in_flight_is_in_doubt_once_its_caller_has_hung_up() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, gate) = (
            Client::from_profile(&profile).unwrap(),
            tokio::sync::Notify::new(),
        );
        let send = |write, nonce| client.write_under(write, Some(nonce));
        let hold = |write, nonce| async {
            gate.notified().await;
            send(write, nonce).await
        };
        let put = |value| always("db", Action::put(value));
        let second = async {
            agent
                .write(&client, put("second"), send, || true)
                .await
                .unwrap();
            gate.notify_one();
        };
        let (first, ()) =
            tokio::join!(biased; agent.write(&client, put("first"), hold, || false), second);
        assert_eq!(first.unwrap_err().code, Code::IdempotencyKeyReused);
    });
}

#[test]
fn a_write_that_is_overtaken_is_sent_anew_only_while_its_caller_waits() {
    let (cluster, agent) = (Cluster::start(), Doubts::default());
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let send = |write, nonce| client.write_under(write, Some(nonce));
        let put = |turn: usize, waits: bool| {
            let write = always("db", Action::put(["old", "new"][turn % 2]));
            agent.write(&client, write, send, move || waits)
        };
        // Under one lease the third has the first one's birth, like an attempt that was held.
        let mut turn = 0;
        while put(turn, false).await.is_ok() {
            turn += 1;
            assert!(turn < 200, "each undid a later write");
        }
        assert_eq!(
            client.get("db").await.unwrap().value,
            ["new", "old"][turn % 2]
        );
        for turn in turn..turn + 20 {
            let version = put(turn, true).await.unwrap().version;
            assert_eq!(client.get("db").await.unwrap().version, version);
        }
    });
}

#[test]
fn the_library_sends_an_overtaken_write_anew_and_a_held_one_is_refused() {
    let cluster = Cluster::start();
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let create = || Write::new("db", Action::put("leaked"), Condition::Absent);
        for _ in 0..20 {
            let version = client.write(create()).await.unwrap().version;
            assert_eq!(client.get("db").await.unwrap().version, version);
            client.delete("db").await.unwrap();
        }
        // Under one lease the last has the repeat's birth, like an attempt that was held.
        for turn in 0.. {
            assert!(turn < 10, "each brought a deleted secret back");
            client.renew_lease().await.unwrap();
            client.write(create()).await.unwrap();
            client
                .write(always("db", Action::Revise(Revise::Delete(None))))
                .await
                .unwrap();
            if let Err(error) = client.write_under(create(), None).await {
                assert!(error.is_overtaken(), "{error}");
                break;
            }
            client.delete("db").await.unwrap();
        }
        assert_eq!(client.get("db").await.unwrap_err().code, Code::NotFound);
    });
}

#[test]
fn a_late_kms_change_undoes_nothing_that_followed_its_repeat_under_another_id() {
    let (cluster, key) = (Cluster::start(), Action::Key);
    let disable = |id: &str| Write {
        idempotency_key: Some(format!("aws-{id}")),
        ..always("key", key(KeyChange::Disable))
    };
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        client
            .change_key("key", KeyChange::Create(Default::default()))
            .await
            .unwrap();
        let send = |id: String| client.write_under(disable(&id), Some(Default::default()));
        // Under one lease the last has the repeat's birth, like an attempt that was held.
        for turn in 0.. {
            assert!(turn < 3, "each undid a later call");
            client.renew_lease().await.unwrap();
            send(format!("repeat-{turn}")).await.unwrap();
            client.change_key("key", KeyChange::Enable).await.unwrap();
            if let Err(error) = send(format!("first-{turn}")).await {
                assert!(error.message.contains("overtaken"), "{error}");
                break;
            }
        }
        assert!(!client.key_state("key").await.unwrap().is_disabled);
    });
}

/// The hashes are spelled out, since agents of different releases must agree on them.
#[test]
fn a_late_vault_write_undoes_nothing_although_its_repeat_was_built_from_another_read() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster);
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    let (label, document) = ("kedge agent call", r#"{"value":"first"}"#);
    let (change, tags) = (Default::default(), Some(BTreeMap::from([("a", "b")])));
    let configure = Revise::Configure {
        change,
        labels: None,
        unchanged_since: None,
    };
    for (path, body, call, late) in [
        (
            "data",
            format!(r#"{{"data":{document}}}"#),
            Hash::of(label, &("put", document, None::<u64>)),
            Action::put("first"),
        ),
        (
            "metadata",
            r#"{"custom_metadata":{"a":"b"}}"#.into(),
            Hash::of(label, &("metadata", change, tags)),
            Action::Revise(configure),
        ),
    ] {
        let in_call = client.clone().for_call(call.truncated());
        // Under one lease the late one is born before the repeat, like an attempt that was held.
        for turn in 0.. {
            assert!(turn < 10, "each undid a later write");
            let name = format!("{path}-{turn}");
            runtime.block_on(client.renew_lease()).unwrap();
            let repeat = agent.request(
                "POST",
                &format!("/v1/secret/{path}/{name}"),
                &[],
                body.as_bytes(),
            );
            assert!(repeat.status < 300);
            runtime
                .block_on(client.write(always(&name, Action::put("later"))))
                .unwrap();
            let sent = in_call.write_under(always(&name, late.clone()), Some(Default::default()));
            if let Err(error) = runtime.block_on(sent) {
                assert!(error.message.contains("overtaken"), "{error}");
                assert_eq!(agent.get(&name).ok(), "later");
                break;
            }
        }
    }
}

/// As when a program calls Python's `put` or `delete` again.
#[test]
fn a_late_write_undoes_nothing_although_its_repeat_had_another_idempotency_key() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster);
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::from_profile(&profile).unwrap() });
    for (method, body, late) in [
        ("PUT", "first", Action::put("first")),
        ("DELETE", "", Action::Delete),
    ] {
        // Under one lease the late one is born before the repeat, like an attempt that was held.
        for turn in 0.. {
            assert!(turn < 10, "each undid a later write");
            let name = format!("{method}-{turn}");
            agent.put(&name, "before").ok();
            runtime.block_on(client.renew_lease()).unwrap();
            let (path, key) = (
                format!("/v1/secrets/{name}"),
                format!("Idempotency-Key: repeat-{name}"),
            );
            agent.request(method, &path, &[&key], body.as_bytes()).ok();
            agent.put(&name, "later").ok();
            let first = Write {
                idempotency_key: Some(format!("first-{name}")),
                ..always(&name, late.clone())
            };
            let sent = client.write_under(first, Some(Default::default()));
            if let Err(error) = runtime.block_on(sent) {
                assert!(error.message.contains("overtaken"), "{error}");
                assert_eq!(agent.get(&name).ok(), "later");
                break;
            }
        }
    }
}

#[test]
fn deleting_a_doomed_transit_key_ends_the_changes_in_doubt() {
    let cluster = Cluster::start();
    let (_running, agent) = agent(&cluster);
    let call = |method, path, body: &str| agent.request(method, path, &[], body.as_bytes()).status;
    let key = "/v1/transit/keys/k";
    assert!(call("POST", key, "{}") < 300);
    assert!(
        call(
            "POST",
            "/v1/transit/keys/k/config",
            r#"{"deletion_allowed":true}"#
        ) < 300
    );
    assert_eq!(call("DELETE", key, ""), 204);
    let signal_nodes = |which| {
        cluster
            .manifest
            .nodes
            .iter()
            .for_each(|it| crate::common::signal(it.pid, which))
    };
    signal_nodes(Signal::STOP);
    let status = call("POST", "/v1/keys/k", r#"{"action":"disable"}"#);
    signal_nodes(Signal::CONT);
    assert_eq!(status, 504);
    wait_until("the delete", || call("DELETE", key, "") == 204);
    // A change is sent only if no earlier one is in doubt. Otherwise it gets 503.
    signal_nodes(Signal::STOP);
    let status = call("POST", "/v1/keys/k", r#"{"action":"disable"}"#);
    signal_nodes(Signal::CONT);
    assert_eq!(status, 504);
}

fn agent(cluster: &Cluster) -> (Running, Curl) {
    let (mut command, socket) = (cluster.kedge("demo"), cluster.path("socket"));
    command.args(["agent", "--socket"]).arg(&socket);
    let running = Running::start(&mut command, &cluster.path("agent.log"));
    let agent = Curl::through(&socket);
    wait_until("the agent", || agent.get("db").status == 404);
    (running, agent)
}

#[test]
fn a_forced_delete_needs_no_spare_idempotency_key() {
    let cluster = Cluster::start();
    (cluster.admin(&["app", "quota", "demo", "--max-secrets", "10"])).ok();
    let (_running, agent) = agent(&cluster);
    wait_until("the agent", || agent.put("db", "leaked").status == 200);
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        let keyed = |key: u32| {
            client.write(Write {
                idempotency_key: Some(key.to_string()),
                ..always("other", Action::Delete)
            })
        };
        let written = stream::iter(0..1_000_000).map(keyed).buffer_unordered(512);
        let has_none = async |it: Result<_, Error>| {
            it.is_err_and(|it| it.message.contains("idempotency keys"))
        };
        assert!(written.any(has_none).await);
    });
    let body = br#"{"SecretId": "db", "ForceDeleteWithoutRecovery": true}"#;
    wait_until("the delete", || {
        agent.request(
            "POST",
            "/",
            &["X-Amz-Target: secretsmanager.DeleteSecret"],
            body,
        );
        agent.get("db").status == 404
    });
}

#[test]
fn a_late_write_undoes_nothing_although_its_repeat_added_a_condition() {
    let cluster = Cluster::start();
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::from_profile(&profile).unwrap();
        // Under one lease the late one is born before the repeat, like an attempt that was held.
        for turn in 0.. {
            assert!(turn < 10, "each undid a later write");
            let name = &format!("db-{turn}");
            let read = Condition::Version(client.put(name, "first").await.unwrap().version);
            client.renew_lease().await.unwrap();
            client.put_if(name, "old", read).await.unwrap();
            client.put(name, "new").await.unwrap();
            let late = client.write_under(always(name, Action::put("old")), None);
            if late.await.is_err_and(|it| it.is_overtaken()) {
                assert_eq!(client.get(name).await.unwrap().value, "new");
                break;
            }
        }
    });
}

#[test]
fn a_write_that_was_overtaken_twice_gets_the_lock_before_one_that_came_meanwhile() {
    let cluster = Cluster::start();
    let profile = Profile::load(&cluster.manifest.apps["demo"].profile).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let [far, near] = [(); 2].map(|()| Client::from_profile(&profile).unwrap());
        // A lease may be renewed in between, or the machine be too slow for the sequencer's patience.
        for turn in 0.. {
            assert!(turn < 20, "the near one always won");
            let (name, far) = (&format!("lock-{turn}"), far.clone().for_one_write());
            let lock = || Write::new(name, Action::put("held"), Condition::Absent);
            far.renew_lease().await.unwrap();
            near.write(lock()).await.unwrap();
            near.delete(name).await.unwrap();
            let is_overtaken = async || {
                far.write_under(lock(), None)
                    .await
                    .is_err_and(|it| it.is_overtaken())
            };
            if !is_overtaken().await || !is_overtaken().await {
                continue;
            }
            tokio::try_join!(far.renew_lease(), near.renew_lease()).unwrap();
            let back = async {
                tokio::time::sleep(Duration::from_millis(140)).await;
                far.write_under(lock(), None).await
            };
            if let (Err(error), Ok(_)) = tokio::join!(near.write(lock()), back) {
                assert_eq!(error.code, Code::VersionMismatch);
                break;
            }
        }
    });
}

#[test]
fn a_plain_write_that_tells_its_birth_undoes_nothing_after_its_repeat() {
    let cluster = Cluster::start();
    let node = cluster.curl("demo", 0);
    let status = node.request("GET", "/v1/status", &[], b"");
    let birth = format!("Kedge-Height: {}", status.json()["height"]);
    let put = |value: &str| node.request("PUT", "/v1/secrets/db", &[&birth], value.as_bytes());
    assert_eq!([put("old").status, put("new").status], [200; 2]);
    assert_eq!(put("old").status, 429);
    assert_eq!(node.get("db").ok(), "new");

    // A repeat need not tell its own.
    ["first", "later"]
        .iter()
        .for_each(|it| drop(node.put("db", it).ok()));
    assert_eq!(put("first").status, 429);
}
