//! How the admin log and the export word a machine's time in the cluster.

use kedge_registry::admin::{Tenure, TenureEnd, Tenures};
use serde_json::json;

use crate::report::{Report, count, table, timestamp};

pub fn report(tenures: &Tenures) -> Report {
    let mut list = Vec::from_iter(&tenures.list);
    list.sort_by_key(|it| it.from_ms);
    let rows = list.iter().map(|it| {
        let until = it.until_ms.zip(it.end);
        [
            it.node.to_string(),
            it.region.clone(),
            timestamp(it.from_ms),
            until.map_or("now".into(), |(time_ms, end)| {
                format!("{} ({})", timestamp(time_ms), ending(end))
            }),
            word_for(it),
        ]
    });
    let mut text = table(["NODE", "REGION", "FROM", "UNTIL", "ON THE WORD OF"], rows);
    if tenures.forgotten > 0 {
        let older = count(tenures.forgotten as usize, "older row");
        text = format!("The registry has forgotten {older}.\n{text}");
    }
    let json = json!({"machines": list, "forgotten": tenures.forgotten});
    Report::new(text, json)
}

pub fn word_for(tenure: &Tenure) -> String {
    let admins = Vec::from_iter(tenure.admins.iter().map(|it| format!("{it:.8}")));
    let issuer = (tenure.issuer).map_or(String::new(), |it| format!("issuer {it:.8}, for "));
    match admins.is_empty() {
        true => format!("{issuer}the admins; it may have joined earlier"),
        false => format!("{issuer}admins {}", admins.join(",")),
    }
}

pub fn ending(end: TenureEnd) -> &'static str {
    match end {
        TenureEnd::Left => "left",
        TenureEnd::Dropped => "dropped",
        TenureEnd::Revoked => "revoked",
    }
}
