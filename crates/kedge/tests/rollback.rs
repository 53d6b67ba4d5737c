//! `kedge rollback` against what reads gave at that time, under random changes and earlier rollbacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::common::{Cluster, Run};
use kedge_client::{Action, Client, Code, Condition, Profile, Revise, Selection, Values, Write};
use rand::{RngExt as _, SeedableRng as _, rngs::StdRng};
use serde_json::Value;

const NAMES: usize = 80;
const KEPT: u64 = 4;

type Reads = BTreeMap<String, bytes::Bytes>;

struct Moment {
    time_s: u32,
    reads: Reads,
    /// Each name's newest number.
    numbers: BTreeMap<String, u64>,
    /// Names that had a lifetime.
    ending: BTreeSet<String>,
    /// Names that were erased, or had a version destroyed, since.
    harmed: BTreeSet<String>,
}

fn names() -> impl Iterator<Item = String> {
    (0..NAMES).map(|it| format!("db/{it}"))
}

async fn reads(client: &Client) -> Reads {
    let read = client.read(Selection::prefix("db/")).await.unwrap();
    read.secrets
        .into_iter()
        .map(|it| (it.name, it.value))
        .collect()
}

async fn history(client: &Client, name: &str) -> (u64, Option<u64>) {
    let history = client
        .history(name, Values::Writers)
        .await
        .unwrap()
        .unwrap_or_default();
    (
        history.revisions.last().map_or(0, |it| it.number),
        history.expires_ms,
    )
}

async fn moment(client: &Client) -> Moment {
    let now = async || {
        client.put("clock", "tick").await.unwrap();
        let history = client
            .history("clock", Values::None)
            .await
            .unwrap()
            .unwrap();
        history.revisions.last().unwrap().created_s
    };
    // A second on either side, since two dates can be a little out of order.
    let time_s = now().await + 1;
    while now().await <= time_s + 1 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let (mut numbers, mut ending) = (BTreeMap::new(), BTreeSet::new());
    for name in names() {
        let (number, end_ms) = history(client, &name).await;
        numbers.insert(name.clone(), number);
        ending.extend(end_ms.map(|_| name));
    }
    Moment {
        time_s,
        reads: reads(client).await,
        numbers,
        ending,
        harmed: BTreeSet::new(),
    }
}

/// Says whether it may have lost a value for good.
async fn change(client: &Client, name: &str, dice: &mut StdRng) -> bool {
    let newest = history(client, name).await.0;
    let number = vec![newest.saturating_sub(dice.random_range(0..4) / 2)];
    let value = format!("{:x}", dice.random::<u64>()).into();
    let action = match dice.random_range(0..20) {
        0 => Action::Delete,
        1 => Action::Revise(Revise::Destroy(number)),
        2..7 => Action::Revise(Revise::Delete(Some(number))),
        7..13 => Action::Revise(Revise::Undelete(number)),
        13..15 => Action::Revise(Revise::Add {
            value,
            follows: None,
        }),
        15..17 => Action::Put {
            value,
            ttl_seconds: Some(90_000),
        },
        _ => Action::put(value),
    };
    let harms = matches!(action, Action::Delete | Action::Revise(Revise::Destroy(_)));
    let written = client
        .write(Write::new(name, action, Condition::Always))
        .await;
    assert!(written.err().is_none_or(|it| it.code == Code::NotFound));
    harms
}

/// Its exit code, and each name's action.
fn roll_back(cluster: &Cluster, time_s: u32) -> (Option<i32>, BTreeMap<String, String>) {
    let line = format!("rollback db/ --to {time_s} --yes --json");
    let ran = cluster.kedge("demo").args(line.split(' ')).run();
    let text = |it: &Value| it.as_str().unwrap().to_owned();
    let entry = |it: &Value| (text(&it["name"]), text(&it["action"]));
    (
        ran.code,
        ran.json()["secrets"]
            .as_array()
            .unwrap()
            .iter()
            .map(entry)
            .collect(),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn each_secret_is_as_it_was_or_is_named_as_lost_for_a_reason() {
    let (cluster, mut dice) = (Cluster::start(), StdRng::seed_from_u64(1));
    cluster
        .admin(&["app", "quota", "demo", "--versions", &KEPT.to_string()])
        .ok();
    let mut config = Profile::load(&cluster.manifest.apps["demo"].profile)
        .unwrap()
        .config()
        .unwrap();
    config.timeout = crate::common::PATIENCE;
    let (client, mut moments) = (Client::new(config), Vec::<Moment>::new());
    let mut seen = BTreeSet::new();
    for round in 0..8 {
        for name in names().flat_map(|it| vec![it; 3]) {
            if dice.random_bool(0.6) && change(&client, &name, &mut dice).await {
                moments
                    .iter_mut()
                    .for_each(|it| _ = it.harmed.insert(name.clone()));
            }
        }
        moments.push(moment(&client).await);
        if round < 2 {
            continue;
        }
        let then = &moments[dice.random_range(round - 2..round)];
        let mut before = BTreeMap::new();
        for name in names() {
            before.insert(name.clone(), history(&client, &name).await);
        }
        let (code, actions) = roll_back(&cluster, then.time_s);
        let (now, mut lost) = (reads(&client).await, actions.clone());
        lost.retain(|_, action| action == "lost");
        assert_eq!(
            code,
            Some(if lost.is_empty() { 0 } else { 3 }),
            "{actions:?}"
        );
        for name in names() {
            let (number, end_ms) = before[&name];
            let is_pushed_out =
                then.reads.contains_key(&name) && number >= then.numbers[&name] + KEPT;
            match lost.contains_key(&name) {
                true => assert!(
                    is_pushed_out
                        || (then.reads.contains_key(&name) && then.harmed.contains(&name)),
                    "{name} is not lost"
                ),
                false => assert_eq!(
                    now.get(&name),
                    then.reads.get(&name),
                    "{name} in round {round}"
                ),
            }
            assert_eq!(
                history(&client, &name).await.1.is_some(),
                match now.contains_key(&name) && !lost.contains_key(&name) {
                    true => then.ending.contains(&name),
                    false => end_ms.is_some(),
                },
                "{name}"
            );
        }
        assert_eq!(
            roll_back(&cluster, then.time_s),
            (code, lost),
            "the second run"
        );
        seen.extend(actions.into_values());
    }
    assert_eq!(Vec::from_iter(seen), ["hide", "lost", "restore"]);
}

#[test]
fn a_rollback_that_cannot_see_erasures_does_not_succeed() {
    let cluster = Cluster::start();
    for line in [
        "app role demo ops --list db/ --write db/",
        "app issue demo --role ops --out ops.toml",
    ] {
        cluster.admin(&Vec::from_iter(line.split(' '))).ok();
    }
    let mut command = crate::common::kedge(cluster.path("ops.toml"));
    let ran = command.args("rollback db/ --to 1m --yes".split(' ')).run();
    assert!(
        ran.code == Some(3) && ran.text().contains("may be missing"),
        "{ran:?}"
    );
}

#[test]
fn a_lifetime_that_was_cut_short_is_put_back() {
    let cluster = Cluster::start();
    let demo = |line: &str| cluster.kedge("demo").args(line.split(' ')).feed(b"same");
    let put = |ttl: u32| {
        demo(&format!("put db/a --ttl {ttl}")).ok();
        let history = demo("history db/a --json").json();
        let written = history["versions"][0]["written"].as_u64().unwrap();
        (written, history["expires"].as_u64().unwrap())
    };
    let (time, end) = put(90_000);
    crate::common::wait_until("a later second", || {
        demo("put clock").ok();
        demo("history clock --json").json()["versions"][0]["written"].as_u64() > Some(time)
    });
    put(900);
    assert_eq!(roll_back(&cluster, time as u32).0, Some(0));
    assert!(demo("history db/a --json").json()["expires"].as_u64() >= Some(end));
}
