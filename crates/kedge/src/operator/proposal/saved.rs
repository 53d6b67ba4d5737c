//! An order is "Done" only once it would outlast the loss of the registry's disks.

use kedge_core::view::View;
use serde_json::json;

use crate::{operator::Registry, report::Report};

/// `view` is from before the order.
pub fn await_saved(registry: &Registry, view: &View, mut report: Report) -> Report {
    let epoch = report.json["epoch"].as_u64();
    // Before the genesis there is nothing to recover from.
    let Some(epoch) = epoch.filter(|_| view.secret.is_anchored()) else {
        return report;
    };
    let is_saved = registry.is_saved(epoch);
    report.json["saved"] = json!(is_saved);
    if !is_saved {
        eprintln!(
            "kedge: only the registry has this order so far. It holds, and key nodes save it as they return. \
             If the registry needs `kedge recover` before then, repeat it afterwards."
        );
        if let Some(rest) = report.text.strip_prefix("Done:") {
            report.text = format!("In the registry only:{rest}");
        }
    }
    report
}
