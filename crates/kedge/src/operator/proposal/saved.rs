//! An order is "Done" only once it would outlast the loss of the registry's disks.

use kedge_registry::admin::Status;
use serde_json::json;

use crate::{operator::Registry, report::Report};

/// `status` is from before the order.
pub fn await_saved(registry: &Registry, status: &Status, mut report: Report) -> Report {
    let epoch = report.json["epoch"].as_u64();
    // Before the genesis there is nothing to recover from. An emptied registry only looks so.
    let has_begun = status.view.secret.is_anchored() || status.recovery.is_some();
    let Some(epoch) = epoch.filter(|_| has_begun) else {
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
