//! The rights that have ended since a backup. Only the old registry can tell of them.

use std::sync::Arc;

use kedge_backup::Label;
use kedge_client::Profile;
use kedge_core::{
    format::Format,
    policy::{Moment, Policy},
};
use kedge_registry::admin::{Answer, Call, Status};
use serde_json::json;

use super::old;
use crate::report::Report;

#[derive(Default)]
pub struct Since {
    taken: Vec<String>,
    /// Those among whom the old registry has revoked some that it did not name.
    unnamed: Vec<String>,
    is_whole: bool,
    /// That registry's, if it answered.
    pub era: Option<u32>,
}

impl Since {
    /// Adds them to the backup's policy.
    pub fn take(profile: Option<Profile>, label: &Label, policy: &mut Arc<Policy>) -> Self {
        let Some(status) = later_status(profile, label) else {
            return Self::default();
        };
        let unnamed = policy.clients_in_doubt(&status.view.policy);
        let at = Moment::of(status.stamp.time_ms);
        let is_settled =
            status.confirmed && status.recovery.is_none() && status.objectors.is_empty();
        Self {
            taken: Arc::make_mut(policy).cut_off_as(&status.view.policy, at),
            is_whole: is_settled && unnamed.is_empty(),
            unnamed,
            era: Some(status.view.era),
        }
    }

    pub fn add_to(&self, report: &mut Report) {
        if !self.taken.is_empty() {
            report.text += "\nThese were revoked or ended after the backup, and stay so:\n  ";
            report.text += &self.taken.join("\n  ");
        }
        if !self.is_whole {
            report.text += "\nThe old registry did not tell all that was revoked or ended since the backup, so this can't know it. Repeat those orders, also for roles, shares and mappings, before clients can reach the new cluster.";
        }
        for clients in &self.unnamed {
            report.text += &format!("\n  Its `kedge admin log` has changes to {clients}.");
        }
        report.json["revoked_since"] = json!(self.taken);
        report.json["knows_all_revocations"] = self.is_whole.into();
    }
}

fn later_status(profile: Option<Profile>, label: &Label) -> Option<Status> {
    let (_, registry, mut status) = old::reach(profile, label)?;
    if status.view.format >= Format::V6
        && let Ok(Answer::Status(whole)) = registry.call(None, Call::WholeStatus)
    {
        status = *whole;
    }
    // A drill begins with every real CA revoked, and a registry on old disks lacks keys that were added since.
    let is_later = !status.view.policy.custody.is_drill
        && label
            .mark
            .is_none_or(|it| (status.view.era, status.view.epoch) >= (it.era, it.epoch));
    is_later.then_some(status)
}
