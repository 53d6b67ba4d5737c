//! The scenarios in `testing/retries.toml`, which the Python package passes too.

#[allow(dead_code, reason = "each test program uses a part")]
mod fake;

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use fake::{Cluster, Script, Step, until};
use kedge_client::{Client, Code, Config, Error, Reason};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Scenario {
    ask: Ask,
    answers: Vec<String>,
    #[serde(default)]
    wait_s: u16,
    timeout_s: Option<f64>,
    gives: String,
    reason: Option<String>,
    attempts: Option<[f64; 2]>,
    takes_s: Option<[f64; 2]>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Ask {
    Read,
    Write,
    Watch,
    Follow,
}

fn code(name: &str) -> Code {
    serde_json::from_value(name.into()).unwrap()
}

impl Scenario {
    fn step(&self, answer: &str) -> Step {
        let (name, reason) = answer.split_once('/').unwrap_or((answer, ""));
        let wait_s = self.wait_s;
        let reasons = [
            Reason::LostValue,
            Reason::ClocksDisagree,
            Reason::PastRate { wait_s },
        ];
        match name {
            "ok" => Step::Serve,
            "hang_up" => Step::HangUp,
            "silence" => Step::Silence,
            _ => Step::Fail(kedge_core::error::Error {
                code: code(name),
                message: "as told".into(),
                reason: reasons.into_iter().find(|it| it.name() == reason),
                part: None,
            }),
        }
    }

    async fn run(self, name: String) {
        let cluster = Cluster::start(&["a", "a"]).await;
        let client = Client::new(Config {
            timeout: Duration::from_secs_f64(self.timeout_s.unwrap_or(20.0)),
            ..cluster.config()
        });
        until("it has both nodes", async || cluster.connections() == 2).await;
        let mut watch = client.watch("", None).await.unwrap();
        let steps = self.answers.iter().map(|it| self.step(it)).collect();
        cluster.state.lock().script = Script { steps, attempts: 0 };
        let attempts = || cluster.state.lock().script.attempts;
        let began = Instant::now();
        let ask = async {
            match self.ask {
                Ask::Read => drop(client.get("name").await?),
                Ask::Write => drop(client.put("name", "value").await?),
                Ask::Watch => drop(client.watch("", None).await?),
                Ask::Follow => {
                    while watch.starts() == 1 {
                        watch.next_through_outages().await?;
                    }
                }
            }
            Ok::<_, Error>(())
        };
        let result = ask.await;
        let measures = [
            ("seconds", began.elapsed().as_secs_f64(), self.takes_s),
            ("attempts", attempts() as f64, self.attempts),
        ];
        let expected = (self.gives != "ok").then(|| code(&self.gives));
        let error = result.err();
        assert_eq!(
            error.as_ref().map(|it| it.code),
            expected,
            "{name}: {error:?}"
        );
        if let Some(reason) = self.reason.as_deref() {
            assert_eq!(
                error.unwrap().reason.map(Reason::name),
                Some(reason),
                "{name}"
            );
        }
        for (measure, found, bounds) in measures {
            let [least, most] = bounds.unwrap_or([0.0, f64::MAX]);
            assert!((least..=most).contains(&found), "{name}: {found} {measure}");
        }
    }
}

#[tokio::test]
async fn the_library_retries_as_the_shared_table_says() {
    let table = include_str!("../../../testing/retries.toml");
    let scenarios: BTreeMap<String, Scenario> = toml::from_str(table).unwrap();
    let tasks = tokio::task::LocalSet::new();
    let start = |(name, it): (String, Scenario)| (name.clone(), tasks.spawn_local(it.run(name)));
    let mut failed = Vec::new();
    for (name, run) in Vec::from_iter(scenarios.into_iter().map(start)) {
        failed.extend(tasks.run_until(run).await.err().map(|_| name));
    }
    assert_eq!(failed, [""; 0]);
}
