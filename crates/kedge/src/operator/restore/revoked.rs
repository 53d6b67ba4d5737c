//! The rights that have ended since a backup. Only the old registry can tell of them.

use std::sync::Arc;

use kedge_backup::{Kinship, Label};
use kedge_client::Profile;
use kedge_core::{
    branches::Cause,
    format::Format,
    policy::{Moment, Policy},
    witnesses::Witnesses,
};
use kedge_registry::admin::{Answer, Call, Highest, Status, WitnessReport};
use serde_json::json;

use super::old;
use crate::{operator::Operator, report::Report};

pub struct Since {
    taken: Vec<String>,
    /// Those that a registry of unknown age lacks, and the backup keeps.
    kept: Vec<String>,
    /// Those among whom the old registry has revoked some that it did not name.
    unnamed: Vec<String>,
    /// Why there may be more.
    doubt: Option<&'static str>,
    /// That registry's, if it answered.
    pub era: Option<u32>,
}

impl Since {
    /// Adds them to the backup's policy.
    pub fn take(profile: Option<Profile>, label: &Label, policy: &mut Arc<Policy>) -> Self {
        let mut since = Self {
            taken: Vec::new(),
            kept: Vec::new(),
            unnamed: Vec::new(),
            doubt: Some("It did not answer this profile"),
            era: None,
        };
        let policy = Arc::make_mut(policy);
        // Before it gets the other's dates, which are not its keepers' word on its own keys.
        policy.await_keepers();
        let Some((operator, status)) = whole_status(profile, label) else {
            return since;
        };
        let (view, at) = (&*status.view, Moment::of(status.stamp.time_ms));
        (since.unnamed, since.era) = (policy.clients_in_doubt(&view.policy), Some(view.era));
        let kinship = label.kinship(operator.trust().cluster(), view, status.stamp.head.height);
        since.doubt = match kinship {
            Kinship::Later(branches) => doubt_in(&status, &operator).or_else(|| {
                let witnesses = [&*policy, &*view.policy].map(|it| &it.custody.witnesses);
                doubt_of_starts(
                    branches.iter().map(|it| it.cause),
                    witnesses,
                    &status.witnesses,
                )
            }),
            Kinship::Restored => {
                Some("It was restored too, and may lack orders of the cluster before it")
            }
            Kinship::Unproven => Some("It may be older than the backup, or of another history"),
        };
        if kinship == Kinship::Unproven {
            since.taken = policy.take_endings_of(&view.policy, at);
            since.kept = policy.clone().cut_off_as(&view.policy, at);
        } else {
            since.taken = policy.cut_off_as(&view.policy, at);
        }
        let trusted = (policy.client_cas.keys()).filter(|it| view.policy.is_barred(it));
        since.kept.extend(trusted.map(|it| {
            format!("client CA {it}, which the last restore had revoked as a precaution")
        }));
        since
    }

    /// For the era in which the last known restore began.
    pub fn heed_restore_in(&mut self, restored_era: u32) {
        if self.era.is_some_and(|it| it < restored_era) {
            (self.doubt)
                .get_or_insert("A restored cluster has replaced it, and may have had more orders");
        }
    }

    pub fn add_to(&self, report: &mut Report) {
        if !self.taken.is_empty() {
            report.text += "\nThese were revoked or ended after the backup, and stay so:\n  ";
            report.text += &self.taken.join("\n  ");
        }
        let is_whole = self.doubt.is_none() && self.unnamed.is_empty();
        if !is_whole {
            report.text += "\nThe old registry did not tell all that was revoked or ended since the backup, so this can't know it. Repeat those orders, also for roles, shares and mappings, before clients can reach the new cluster.";
        }
        if let Some(doubt) = self.doubt {
            report.text += &format!("\n  {doubt}.");
        }
        if !self.kept.is_empty() {
            report.text += "\n  These are as in the backup, although it does not give them:\n    ";
            report.text += &self.kept.join("\n    ");
        }
        for clients in &self.unnamed {
            report.text += &format!("\n  Its `kedge admin log` has changes to {clients}.");
        }
        report.json["revoked_since"] = json!(self.taken);
        report.json["knows_all_revocations"] = is_whole.into();
    }
}

fn whole_status(profile: Option<Profile>, label: &Label) -> Option<(Operator, Status)> {
    let (operator, registry, mut status) = old::reach(profile, label)?;
    if status.view.format >= Format::V6
        && let Ok(Answer::Status(whole)) = registry.call(None, Call::WholeStatus)
    {
        status = *whole;
    }
    // A drill begins with every real CA revoked.
    (!status.view.policy.custody.is_drill).then_some((operator, status))
}

/// Whether it may not be the cluster's last state.
fn doubt_in(status: &Status, operator: &Operator) -> Option<&'static str> {
    let own = Highest::of(&status.view);
    if !status.confirmed || status.recovery.is_some() {
        Some("It has no quorum, or is being recovered")
    } else if !status.objectors.is_empty() || status.witnesses.missing.is_some() {
        Some("Key nodes or witnesses remember more than it does")
    } else if !(operator.logbook()).is_ok_and(|it| it.highest().max(own) == own) {
        Some("This profile remembers a restart or a recovery that it does not")
    } else {
        None
    }
}

/// Whether it may have lost orders where it began a branch. The witnesses are the backup's and its own.
fn doubt_of_starts(
    causes: impl IntoIterator<Item = Cause>,
    [before, now]: [&Witnesses; 2],
    report: &WitnessReport,
) -> Option<&'static str> {
    // † Its disks may be old ones, until the witnesses have cleared that start.
    let are_witnessed = before.are_in_force() && before == now && !report.are_awaited;
    causes.into_iter().find_map(|cause| match cause {
        Cause::Raise => None,
        // Only witnesses can tell a restart from a rollback of every disk.
        Cause::ColdStart if are_witnessed => None,
        Cause::ColdStart => {
            Some("It has restarted since the backup, and no witnesses vouch for its disks")
        }
        Cause::Recovery | Cause::Loss => Some("It has been recovered since the backup"),
    })
}

#[test]
fn only_witnesses_that_have_cleared_a_start_vouch_for_it() {
    use kedge_core::witnesses::{Witness, WitnessId};

    let witness = Witness {
        id: WitnessId::default(),
        address: "a:1".into(),
    };
    let none = Witnesses::default();
    let some = Witnesses {
        members: vec![witness],
        ..none.clone()
    };
    let is_whole = |cause, witnesses, are_awaited| {
        let report = WitnessReport {
            are_awaited,
            ..Default::default()
        };
        doubt_of_starts([Cause::Raise, cause], witnesses, &report).is_none()
    };
    assert!(is_whole(Cause::ColdStart, [&some, &some], false));
    assert!(!is_whole(Cause::ColdStart, [&some, &some], true));
    assert!(!is_whole(Cause::ColdStart, [&none, &some], false));
    assert!(!is_whole(Cause::ColdStart, [&none, &none], false));
    assert!(!is_whole(Cause::Loss, [&some, &some], false));
    assert!(is_whole(Cause::Raise, [&none, &none], false));
}
