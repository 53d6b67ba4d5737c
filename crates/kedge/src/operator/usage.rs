//! `kedge app usage` and `kedge app slow`, which ask every key node.

use anyhow::{Result, ensure};
use kedge_core::{
    ids::{AppName, NodeId},
    usage::{AppUsage, Gauge, SlowRequest, Usages},
    wire,
};
use kedge_server::errand::Errand;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{Operator, Registry};
use crate::{
    exit,
    report::{Report, one_line, table, timestamp},
};

pub fn usage(operator: &Operator, only: Option<AppName>) -> Result<Report> {
    let (answers, exit) = ask_all::<Usages>(operator, Errand::Usage)?;
    let mut apps = Usages::new();
    for (app, at_node) in answers.into_iter().flat_map(|it| it.1) {
        let all = apps.entry(app).or_default();
        all.stored = (all.stored.into_iter().chain(at_node.stored)).max_by_key(|it| it.height);
        all.rates = std::array::from_fn(|kind| all.rates[kind].max(at_node.rates[kind]));
        all.refusals.add(at_node.refusals);
    }
    if let Some(only) = only {
        apps.retain(|app, _| *app == only);
        ensure!(
            exit != 0 || !apps.is_empty(),
            "there is no app {only}; see `kedge app list`"
        );
    }
    let cell = |it: Option<Gauge>| it.map_or("-".into(), |it| format!("{}/{}", it.used, it.limit));
    let row = |(app, it): (&AppName, &AppUsage)| {
        let [derives, reads, writes] = it.rates.map(Some).map(cell);
        [
            app.to_string(),
            cell(it.stored.map(|it| it.secrets)),
            cell(it.stored.map(|it| it.bytes)),
            derives,
            reads,
            writes,
            it.refusals.overloaded.to_string(),
            it.refusals.quota_exceeded.to_string(),
        ]
    };
    let describe = |(app, it): (&AppName, &AppUsage)| {
        let json = json!({
            "secrets": it.stored.map(|it| it.secrets), "bytes": it.stored.map(|it| it.bytes),
            "derives": it.rates[0], "reads": it.rates[1], "writes": it.rates[2],
            "refusals": it.refusals,
        });
        (app.to_string(), json)
    };
    let header = [
        "APP",
        "SECRETS",
        "BYTES",
        "DERIVES/S",
        "READS/S",
        "WRITES/S",
        "OVERLOADED",
        "OVER QUOTA",
    ];
    Ok(Report {
        text: table(header, apps.iter().map(row)),
        json: json!({"apps": Value::from_iter(apps.iter().map(describe))}),
        exit,
    })
}

pub fn slow(operator: &Operator, only: Option<AppName>, limit: usize) -> Result<Report> {
    let (answers, exit) = ask_all::<Vec<SlowRequest>>(operator, Errand::SlowRequests)?;
    let all = (answers.iter()).flat_map(|(node, log)| log.iter().map(move |it| (node, it)));
    let mut all = Vec::from_iter(all.filter(|it| only.as_ref().is_none_or(|app| *app == it.1.app)));
    if all.is_empty() && only.is_some() && exit == 0 {
        // It refuses a name that no app has.
        usage(operator, only)?;
    }
    all.sort_by_key(|it| it.1.time_ms);
    let describe = |&(node, it): &(&NodeId, &SlowRequest)| {
        let result = it.result.map_or(json!("abandoned"), |it| {
            it.err().map_or(json!("ok"), |it| json!(it))
        });
        let (time, ms) = (
            timestamp(it.time_ms),
            it.spent.phases().map(|it| it.1).sum::<f64>() as u64,
        );
        let long = it.spent.phases().filter(|it| it.1 >= 1.0);
        let row = [
            time.clone(),
            node.to_string(),
            it.app.to_string(),
            it.instance.clone(),
            it.kind.clone(),
            result.as_str().unwrap_or_default().into(),
            ms.to_string(),
            Vec::from_iter(long.map(|(name, ms)| format!("{name} {}", ms as u64))).join(", "),
            it.request_id.clone().unwrap_or("-".into()),
        ];
        let json = json!({
            "time": time, "node": node, "app": it.app, "instance": it.instance, "kind": it.kind, "result": result,
            "ms": ms, "phases": Value::from_iter(it.spent.phases()), "request_id": it.request_id,
        });
        (row, json)
    };
    let (rows, requests): (Vec<_>, Vec<_>) = all[all.len().saturating_sub(limit)..]
        .iter()
        .map(describe)
        .unzip();
    let header = [
        "TIME", "NODE", "APP", "INSTANCE", "KIND", "RESULT", "MS", "WHERE", "REQUEST",
    ];
    Ok(Report {
        text: table(header, rows),
        json: json!({"requests": requests}),
        exit,
    })
}

/// With the exit code, which says whether all have answered.
fn ask_all<T: DeserializeOwned>(
    operator: &Operator,
    errand: Errand,
) -> Result<(Vec<(NodeId, T)>, u8)> {
    let registry = Registry::connect(operator)?;
    let members = registry.members()?;
    let absent =
        (members.absent.iter()).map(|it| (*it, Err(anyhow::anyhow!("no process has its slot"))));
    let (mut answers, mut exit) = (Vec::new(), 0);
    for (node, answer) in registry
        .short_errands(operator, &members, &errand)?
        .into_iter()
        .chain(absent)
    {
        match answer.and_then(|bytes| Ok(wire::decode(&bytes)?)) {
            Ok(answer) => answers.push((node, answer)),
            Err(why) => {
                eprintln!(
                    "kedge: node {node} is left out: {}",
                    one_line(&format!("{why:#}"))
                );
                exit = exit::UNAVAILABLE;
            }
        }
    }
    Ok((answers, exit))
}
