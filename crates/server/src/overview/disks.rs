//! Whether the servers' disks hold what is stored, and what the quotas promise.

use kedge_core::{
    policy::Quota,
    revise::KEPT_BY_PUT,
    status::{DiskSpace, Lost, of_most},
};
use kedge_registry::admin::Status;

use super::{
    finding::{Finding, Health, count, finding, some_of},
    nodes::has_lost_values,
};

pub fn findings(status: &Status) -> Vec<Finding> {
    let notes = [
        lost_app(status),
        lost_values(status),
        asides(status),
        without_note(status),
    ]
    .into_iter()
    .flatten();
    notes.chain(room(status)).collect()
}

fn without_note(status: &Status) -> Option<Finding> {
    let slots = &status.replicas_without_note;
    let effect = match slots.len() {
        0 => return None,
        few if 2 * few < status.replicas.len() => "",
        _ => ", and a power cut needs `kedge recover`",
    };
    // Any one machine can still be lost, and rolling restarts wait for that verdict.
    Some(finding(
        Health::Safe,
        format!(
            "registry slots {slots:?} cannot write the note of their logs' ranks, so they count as empty at a cold start{effect}"
        ),
        "make each one's own folder writable, or set its `note_folder` to a writable folder outside `data`",
    ))
}

fn asides(status: &Status) -> Option<Finding> {
    // They may have the last copy of what is lost.
    if status.nodes.iter().any(has_lost_values) {
        return None;
    }
    let live = status.nodes.iter().filter(|node| node.live);
    let keeping = live.filter(|node| node.report.as_ref().is_some_and(|it| it.asides > 0));
    let nodes = Vec::from_iter(keeping.map(|node| node.node));
    (!nodes.is_empty()).then(|| {
        finding(
            Health::Safe,
            format!(
                "{}: its data/set-aside/ keeps an earlier state, which takes room and has secrets and keys that may be destroyed since",
                some_of(&nodes)
            ),
            "remove that folder once you want nothing from it that a recovery left out",
        )
    })
}

fn lost_app(status: &Status) -> Option<Finding> {
    let lacking = status.nodes.iter().filter(|node| node.live);
    let lacking = lacking.filter_map(|it| Some((it.node, it.report.as_ref()?.lost.as_ref()?.app?)));
    let (nodes, lost): (Vec<_>, Vec<_>) = lacking.unzip();
    let lost = lost.first()?;
    let (name, _) = (status.view.policy.apps.iter()).find(|(_, it)| it.id == *lost)?;
    Some(finding(
        Health::Degraded,
        format!(
            "{}: it lacks records of app {name}, and so do most members; that app's reads and writes fail, and backups leave it out",
            some_of(&nodes)
        ),
        "bring back a node whose disk has them. If none has, restore a new backup as a new cluster, and there that app from an earlier one; or, if every app can lose its later writes, go back to a state that a node has set aside, in a folder without `+damaged` in its name: see docs/internals/storage.md#lost-records",
    ))
}

fn lost_values(status: &Status) -> Option<Finding> {
    let lacking = status.nodes.iter().filter(|node| has_lost_values(node));
    let reports = lacking.filter_map(|node| Some((node.node, node.report.as_ref()?)));
    let reports = reports.filter(|(_, it)| it.lost.as_ref().is_none_or(|it| it.values > 0));
    let (nodes, reports): (Vec<_>, Vec<_>) = reports.unzip();
    let name = |(app, version): &(_, u64)| {
        let mut apps = status.view.policy.apps.iter();
        match apps.find(|(_, it)| it.id == *app) {
            Some((name, _)) => format!("version {version} of app {name}"),
            None => format!("version {version}, a generation's seed"),
        }
    };
    let what = match reports.first()?.lost.as_deref() {
        Some(Lost { values, first, .. }) => format!(
            "{} ({}{})",
            count(*values as usize, "stored value"),
            Vec::from_iter(first.iter().map(name)).join(", "),
            if *values > first.len() as u64 {
                ", ..."
            } else {
                ""
            }
        ),
        None => "stored values".into(),
    };
    Some(finding(
        Health::Degraded,
        format!(
            "{}: it lacks {what}, and so do most members; only reads of what is missing fail",
            some_of(&nodes)
        ),
        "bring back a node whose disk has it, or have its app delete the secret or destroy that version; `kedge audit find` gives a version's name",
    ))
}

fn room(status: &Status) -> Vec<Finding> {
    let live = status.nodes.iter().filter(|node| node.live);
    let disks: Vec<_> = live
        .filter_map(|node| Some((node.node, node.report.as_ref()?.disk?)))
        .collect();
    let members = status.margin.members as usize;
    let most = |amount: fn(&DiskSpace) -> u64| {
        of_most(disks.iter().map(|(_, it)| amount(it)).collect(), members)
    };
    let (Some(capacity), Some(room)) = (most(|it| it.capacity), most(|it| it.room)) else {
        return Vec::new();
    };
    let mut findings = Vec::new();
    let short = disks.iter().filter(|(_, disk)| disk.is_short());
    let short: Vec<_> = short.map(|(node, _)| *node).collect();
    if !short.is_empty() {
        let (health, effect) = match room <= capacity / 32 {
            true => (Health::AtRisk, "most writes are refused"),
            false => (Health::Degraded, "the largest apps are refused first"),
        };
        findings.push(finding(
            health,
            format!(
                "{}: its disk is nearly full; most nodes have room for {}, and {effect}",
                some_of(&short),
                size(room)
            ),
            "enlarge the disks, or have apps delete secrets; if one has room, `df -i` may show that it has no inodes",
        ));
    }
    let quotas = status.view.policy.apps.values().map(|app| app.quota);
    let promised = quotas.map(promised).fold(0, u64::saturating_add);
    if promised > capacity {
        findings.push(finding(
            Health::Safe,
            format!(
                "the apps' quotas promise {}, with older versions, but the disks hold {}",
                size(promised),
                size(capacity)
            ),
            "enlarge the disks, or lower quotas with `kedge app quota`; else the largest apps are refused when the disks fill",
        ));
    }
    findings
}

/// The value before the newest counts in no quota, and nor do older ones, up to three quarters of it.
fn promised(quota: Quota) -> u64 {
    let older = u64::from(quota.versions > KEPT_BY_PUT) * (quota.bytes / 4 * 3);
    quota.bytes.saturating_mul(2).saturating_add(older)
}

fn size(bytes: u64) -> String {
    match bytes >> 20 {
        mebibytes @ ..10_240 => format!("{mebibytes} MiB"),
        mebibytes => format!("{} GiB", mebibytes >> 10),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_promises_room_for_the_versions_that_it_does_not_count() {
        let quota = |versions| Quota {
            secrets: 1,
            bytes: 400,
            versions,
            ..Quota::default()
        };
        assert_eq!([0, 2, 10].map(quota).map(promised), [800, 800, 1100]);
    }
}
