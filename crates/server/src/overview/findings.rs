//! Reads the registry's status as an operator would: what is wrong, how badly, and what to do.

use std::collections::{BTreeMap, BTreeSet};

use kedge_core::{
    policy::{Fate, ReleaseState},
    status::{Refusal, Report},
    view::SlotState,
};
use kedge_registry::admin::{NodeStatus, Removal, ReplicaStatus, Status};

use super::{
    finding::{Finding, Health, count, finding, some_of},
    nodes::{Node, REJECTED, has_lost_values},
};

/// An idle sequencer anchors several times a second.
const STALLED_MS: u64 = 3_000;
/// Reports are up to half a second old, so a busy cluster's heights differ by less than this.
const LAGGING_BLOCKS: u64 = 2_000;

const KEEP_THE_STRANGER: &str = "keep its disk, which may have what the members lack; to go back to that history, or to use the machine and keep its folder, see docs/operate/recovery.md";

/// The worst first. Those of [`Health::Safe`] are only notes.
pub fn all(status: &Status, nodes: &[Node]) -> Vec<Finding> {
    if let Some(held) = super::raise::of_held(status) {
        return vec![held];
    }
    let mut findings = of_registry(status);
    findings.extend(of_authorities(status));
    if status.confirmed {
        let stop = super::witnesses::of_wait(status).or_else(|| of_lost_state(status, nodes));
        let stop = stop.or_else(|| super::roll::of_awaited(status));
        let stop = stop.or_else(|| super::roll::of_one_region(status));
        findings.extend(stop.or_else(|| of_majority(status, nodes)));
        findings.extend(super::roll::of_a_restart(status));
        findings.extend(super::roll::of_excuse(status));
        findings.extend(super::witnesses::of_silent(status));
        findings.extend(status.removal.iter().map(|it| removal(it, status)));
        findings.extend(of_registry_regions(status));
        findings.extend(lost_regions(status, nodes).into_iter().map(of_lost_region));
        findings.extend(of_nodes(status, nodes));
        findings.extend(super::links::findings(status));
        findings.extend(super::disks::findings(status));
        findings.extend(of_releases(status, nodes));
        findings.extend(of_revoked_replicas(status));
        findings.extend(of_client_cas(status));
        findings.extend(of_issuers(status));
        findings.extend(super::generations::findings(status));
        findings.extend(super::backups::findings(status));
        findings.extend(super::raise::findings(status.view.format));
    }
    findings.sort_by_key(|finding| finding.health);
    findings
}

pub fn is_voting(replica: &ReplicaStatus) -> bool {
    let mut roles = replica.processes.iter().map(|it| it.role.as_str());
    roles.any(|role| role == "leader" || role == "voter")
}

pub fn removal(removal: &Removal, status: &Status) -> Finding {
    let leaving = count(removal.leaving.len(), "node");
    let mut slots = status.view.slots.values();
    if slots.any(|it| it.leaving && !it.accepts_loss) && rest_lack_values(removal, status) {
        return finding(
            Health::Degraded,
            format!(
                "the removal of {leaving} waits: the rest lack values that may be on no other disk"
            ),
            format!(
                "start {}, or give those values up with `kedge node remove --accept-loss`",
                some_of(&removal.leaving)
            ),
        );
    }
    let head = status.stamp.head.height;
    let state = match removal.best_height {
        Some(best) if best >= head => {
            format!("{} of the rest must hold all the data", removal.needed)
        }
        Some(best) => format!("blocks {} to {head} are on none of the rest", best + 1),
        None => "none of the rest holds the data".into(),
    };
    let missing = match &removal.missing[..] {
        [] => "the nodes that leave".into(),
        missing => some_of(missing),
    };
    finding(
        Health::Degraded,
        format!("the removal of {leaving} waits: {state}"),
        format!(
            "bring back {missing}, or run `kedge node remove --cancel`{}",
            super::roll::way_past_a_removal(status)
        ),
    )
}

/// They go on without the values if they are a majority, and otherwise keep asking for them.
fn rest_lack_values(removal: &Removal, status: &Status) -> bool {
    let report = |node: &_| {
        let live = status.nodes.iter().find(|it| it.node == *node && it.live);
        live.and_then(|it| it.report.as_ref())
    };
    let asks = |node| report(node).is_some_and(|it| it.refusal == Some(Refusal::Copying));
    let has_source =
        (status.nodes.iter()).any(|it| report(&it.node).is_some_and(|it| it.height.is_some()));
    status.nodes.iter().any(has_lost_values)
        || (!has_source && !removal.missing.is_empty() && removal.missing.iter().all(asks))
}

fn of_registry(status: &Status) -> Vec<Finding> {
    let mut findings = Vec::new();
    if let Some(obstacle) = &status.recovery {
        findings.push(finding(
            Health::Down,
            "a recovery is under way",
            obstacle.clone(),
        ));
    }
    if !status.confirmed {
        let usual = "start the replicas that are down, or mend the network between them";
        let remedy = status.blocked.as_deref().unwrap_or(usual);
        findings.push(finding(Health::Down, "the registry has no quorum", remedy));
    }
    let voting = status.replicas.iter().filter(|it| is_voting(it)).count();
    let health = match voting > status.replicas.len() / 2 + 1 {
        true => Health::Degraded,
        false => Health::AtRisk,
    };
    if status.replicas.len() == 1 {
        let remedy = "for production, make a cluster with 3 or 5";
        findings.push(finding(health, "the registry has one replica", remedy));
    }
    for replica in &status.replicas {
        let slot = replica.slot;
        // The replicas go by their folders, but only the view's machines get the roots.
        let is_forgotten = status.confirmed
            && status.recovery.is_none()
            && status.view.policy.replicas.get(usize::from(slot)) != Some(&replica.platform);
        let (problem, remedy) = match replica.processes.len() {
            _ if is_forgotten => (
                "has a machine whose `registry replace` a recovery has lost, so it gets no roots",
                format!(
                    "run `kedge registry replace {slot} --region REGION --out FOLDER` again, with the `--key` that `kedge key new` prints on its machine"
                ),
            ),
            // Replacing a slot takes a quorum.
            0 if !status.confirmed => ("is silent", "restart it, or mend its network".into()),
            0 => (
                "is silent",
                format!(
                    "restart it; if it is gone for good, run `kedge registry replace {slot} --region REGION --out FOLDER`, with the `--key` that `kedge key new` prints on its new machine"
                ),
            ),
            1 if is_voting(replica) || !status.confirmed => continue,
            1 => ("does not vote yet", "wait for it to catch up".into()),
            _ => (
                "runs twice",
                "stop one, and find out who copied its machine".into(),
            ),
        };
        findings.push(finding(
            health,
            format!("registry slot {slot} {problem}"),
            remedy,
        ));
    }
    findings
}

fn of_authorities(status: &Status) -> Option<Finding> {
    let failing = status.authorities.iter().filter(|it| !it.attests);
    let failing: Vec<_> = failing.map(|it| it.address.as_str()).collect();
    let (health, effect) = match failing.len() {
        0 => return None,
        all if all == status.authorities.len() => (
            Health::AtRisk,
            "no authority attests, so a server that stops can't start again",
        ),
        _ => (Health::Degraded, "not every authority attests"),
    };
    let (slot, failing) = (status.replica, failing.join(", "));
    Some(finding(
        health,
        format!("{effect}: registry slot {slot} has tried {failing}"),
        "start each, or mend its network; if one is gone for good, take it out of the replicas' `authorities`",
    ))
}

fn of_registry_regions(status: &Status) -> Option<Finding> {
    let mut regions = BTreeMap::<_, usize>::new();
    for replica in &status.replicas {
        *regions
            .entry(&replica.processes.first()?.region)
            .or_default() += 1;
    }
    let (region, _) = regions
        .iter()
        .find(|(_, count)| **count > status.replicas.len() / 2)?;
    (status.replicas.len() > 1).then(|| {
        finding(
            placement_health(regions.len()),
            format!("losing region {region} would stop the registry"),
            "spread its replicas over three regions, with `kedge registry replace`",
        )
    })
}

/// Those with key nodes in the view, from which no server is heard.
pub(super) fn lost_regions<'a>(status: &'a Status, nodes: &[Node]) -> BTreeSet<&'a String> {
    let slots = status
        .view
        .slots
        .values()
        .filter(|it| !status.view.is_banned(it));
    let mut lost = BTreeSet::from_iter(slots.map(|it| &it.region));
    let replicas = status.replicas.iter().flat_map(|it| &it.processes);
    let heard = nodes.iter().filter(|it| it.live && it.state != REJECTED);
    for region in heard
        .map(|it| &it.region)
        .chain(replicas.map(|it| &it.region))
    {
        lost.remove(region);
    }
    // Without a quorum, it may be this replica that is cut off.
    lost.retain(|_| status.confirmed);
    lost
}

fn of_lost_region(region: &String) -> Finding {
    finding(
        Health::Degraded,
        format!("region {region} is lost: none of its servers is heard"),
        "check its network and power; don't remove nodes that will come back",
    )
}

/// With fewer than three regions, no placement could do better.
fn placement_health(regions: usize) -> Health {
    if regions < 3 {
        Health::Safe
    } else {
        Health::Degraded
    }
}

/// These also cost the majority, but removing nodes would be the wrong cure.
fn of_lost_state(status: &Status, nodes: &[Node]) -> Option<Finding> {
    if !status.objectors.is_empty() && status.recovery.is_none() {
        let who = some_of(&status.objectors);
        let problem = format!("the registry is behind what the key nodes have seen, says {who}");
        return Some(finding(
            Health::Down,
            problem,
            Refusal::RegistryRolledBack.remedy(),
        ));
    }
    if nodes.iter().any(|node| node.serving) {
        return None;
    }
    let live = status.nodes.iter().filter(|node| node.live);
    let reports = live.filter_map(|node| Some((node.node, node.report.as_ref()?)));
    let rolled_back = Refusal::RegistryRolledBack;
    if (reports.clone()).any(|(_, it)| it.refusal.as_ref() == Some(&rolled_back)) {
        let problem = "the registry is behind what the key nodes have seen";
        return Some(finding(Health::Down, problem, rolled_back.remedy()));
    }
    let strangers = nodes
        .iter()
        .filter(|it| it.remedy == Some(Refusal::Stranger.remedy()));
    let strangers = Vec::from_iter(strangers.map(|it| it.id));
    let running = status.nodes.iter().filter(|it| it.live);
    let mut running = running
        .filter(|it| !strangers.contains(&it.node))
        .peekable();
    if running.peek().is_some()
        && running.all(|it| {
            (it.report.as_ref()).is_some_and(|it| it.refusal == Some(Refusal::AwaitingSecret))
        })
    {
        if let Some(node) = strangers.first() {
            return Some(finding(
                Health::Down,
                "only a history that was given up has the master secret",
                format!(
                    "move no data away; bring back a node with its disk, or run `kedge recover --accept-loss --keep {node}`"
                ),
            ));
        }
        return Some(finding(
            Health::Down,
            "no running key node has the master secret",
            "bring back a node with its disk, or a state that one has set aside (see docs/operate/recovery.md); \
             if none is left, restore a backup as a new cluster (see docs/operate/backup.md)",
        ));
    }
    let is_member = |node: &_| {
        let seat = status.view.seat_of_node(node);
        seat.is_some_and(|it| status.view.slots[&it].state == SlotState::Member)
    };
    let refusals = reports.map(|(node, it): (_, &Report)| (is_member(&node), it.refusal.as_ref()));
    is_data_lost(refusals).then(|| {
        finding(
            Health::Down,
            "no running key node has the anchored data",
            "bring back a node with a current disk, or accept the loss with `kedge recover --accept-loss`",
        )
    })
}

/// From the running nodes' refusals, each with whether it is a member. One that can't get the data may be starved
/// or cut off, so it takes the word of all members. A joiner that has caught up has the data too.
fn is_data_lost<'a>(nodes: impl Iterator<Item = (bool, Option<&'a Refusal>)>) -> bool {
    let (strangers, others): (Vec<_>, Vec<_>) =
        nodes.partition(|it| it.1.is_some_and(Refusal::is_stranger));
    // Strangers answer no peer, so a lone node beside them is never told that they lack it.
    if !strangers.is_empty() && others == [(true, Some(&Refusal::CatchingUp))] {
        return true;
    }
    let counts = |&(is_member, it): &_| is_member || it == Some(&Refusal::NoMajority);
    let mut refusals = others.into_iter().filter(counts).map(|(_, it)| it);
    let lacks_it = |it| matches!(it, Some(&Refusal::DataMissing | &Refusal::Disk(_)));
    refusals.clone().all(lacks_it) && refusals.any(|it| it == Some(&Refusal::DataMissing))
}

fn of_majority(status: &Status, nodes: &[Node]) -> Option<Finding> {
    let margin = &status.margin;
    let min_nodes = count(status.view.policy.min_nodes.into(), "key node");
    let restore = super::links::mend_nodes_disks(status).unwrap_or_else(|| {
        "bring back the silent members, or run `kedge node remove` on those that are gone for good"
            .into()
    });
    let (restore, slow_log) = (restore.as_str(), super::links::mend_replicas_disks(status));
    let all_up = margin.members_storing == margin.members;
    let stalled = status.anchor_age_ms.is_none_or(|age| age > STALLED_MS);
    // An empty registry does not know of the secret, and the recovery says what it waits for.
    if !status.view.secret.is_anchored() && status.recovery.is_some() {
        return None;
    }
    Some(if !status.view.secret.is_anchored() {
        let problem = "the master secret is not yet made";
        finding(Health::Down, problem, format!("start at least {min_nodes}"))
    } else if margin.spare < 0 {
        let short = count(margin.spare.unsigned_abs() as usize, "more key node");
        // The registry removes no last member, and without a majority no joiner becomes one.
        let remedy = match do_only_leavers_run(status) {
            _ if status.recovery.is_some() => {
                "bring back the silent members, or end the recovery first"
            }
            true => {
                "only members that are being removed still run: bring back another, or run \
                 `kedge node remove --cancel`, and then remove those that are gone for good"
            }
            false => restore,
        };
        finding(Health::Down, format!("a majority needs {short}"), remedy)
    } else if stalled {
        let remedy = "if this lasts, check the network between the key nodes, and their disks";
        let remedy = slow_log.as_deref().unwrap_or(remedy);
        finding(Health::Down, "no block is being anchored", remedy)
    } else if !nodes.iter().any(|node| node.serving) {
        let remedy = slow_log.as_deref().unwrap_or("follow the nodes' remedies");
        finding(Health::Down, "no key node serves", remedy)
    } else if margin.spare == 0 {
        let remedy = if all_up { "add key nodes" } else { restore };
        finding(
            Health::AtRisk,
            "losing one more key node would stop the cluster",
            remedy,
        )
    } else if !margin.critical_regions.is_empty() {
        let regions = BTreeSet::from_iter(nodes.iter().map(|node| &node.region));
        let critical = margin.critical_regions.join(" or ");
        finding(
            placement_health(regions.len()),
            format!("losing region {critical} would stop the cluster"),
            match all_up {
                true => "run key nodes in three regions, with fewer than half in each",
                false => restore,
            },
        )
    } else {
        return None;
    })
}

fn do_only_leavers_run(status: &Status) -> bool {
    let live = BTreeSet::from_iter(status.nodes.iter().filter(|it| it.live).map(|it| it.node));
    let slots = status.view.slots.values();
    let mut running = slots.filter(|it| it.state == SlotState::Member && live.contains(&it.node));
    running.clone().next().is_some() && running.all(|it| it.is_removed())
}

/// By a node's own report. One that has yet to report, or to catch up, may turn out to be empty.
fn shows_the_data(height: Option<u64>, refusal: Option<&Refusal>) -> bool {
    use Refusal::{AwaitingSecret, CatchingUp, DataMissing};
    let lacks_it =
        |it: &Refusal| it.is_stranger() || matches!(it, AwaitingSecret | CatchingUp | DataMissing);
    height.is_some() && !refusal.is_some_and(lacks_it)
}

fn of_nodes(status: &Status, nodes: &[Node]) -> Vec<Finding> {
    let mut by_cause = BTreeMap::<_, Vec<&Node>>::new();
    let has_all_data = |node: &NodeStatus| {
        node.report.as_ref().is_some_and(|it| {
            // † A stranger may have the last copy of what the members have gone on without.
            let lacks_some = has_lost_values(node) || it.lost.is_some();
            node.live && !lacks_some && shows_the_data(it.height, it.refusal.as_ref())
        })
    };
    let may_need_strangers = status.recovery.is_some()
        || of_lost_state(status, nodes).is_some()
        || !status.nodes.iter().any(has_all_data);
    for node in nodes {
        let behind = node
            .height
            .map(|it| status.stamp.head.height.saturating_sub(it));
        let cause = match (&node.reason, node.remedy) {
            (Some(reason), Some(remedy))
                if may_need_strangers && remedy == Refusal::Stranger.remedy() =>
            {
                (reason.as_str(), KEEP_THE_STRANGER)
            }
            (Some(reason), Some(remedy)) => (reason.as_str(), remedy),
            _ if behind > Some(LAGGING_BLOCKS) => {
                ("it lags behind the head", "check its disk and network")
            }
            _ => continue,
        };
        by_cause.entry(cause).or_default().push(node);
    }
    let describe = |((reason, remedy), nodes): ((&str, &str), Vec<&Node>)| {
        let ids: Vec<_> = nodes.iter().map(|node| node.id).collect();
        let mut problem = match nodes[..] {
            [node] if !node.address.is_empty() => {
                format!("{} at {}: {reason}", some_of(&ids), node.address)
            }
            _ => format!("{}: {reason}", some_of(&ids)),
        };
        if let Some(least) = nodes.iter().filter_map(|node| node.copied_percent).min() {
            problem += &format!(" (at least {least}% done)");
        }
        // Anyone can be turned away, and the cluster is none the worse for it.
        let harmless = nodes.iter().all(|node| node.state == REJECTED);
        finding(
            if harmless {
                Health::Safe
            } else {
                Health::Degraded
            },
            problem,
            remedy,
        )
    };
    by_cause.into_iter().map(describe).collect()
}

/// Only a note. An issuer stands for an autoscaler, which may end machines without warning.
fn of_issuers(status: &Status) -> Option<Finding> {
    let view = &status.view;
    let has_issuer = view.slots.values().any(|it| it.issuer.is_some());
    (has_issuer && view.drop_floor().is_none()).then(|| {
        finding(
            Health::Safe,
            "an issuer's nodes that die count against the majority and its cap until they are removed",
            "run `kedge node minimum N --drop-silent`, where N is the fewest members that you trust with the data",
        )
    })
}

fn of_releases(status: &Status, nodes: &[Node]) -> Option<Finding> {
    let states = &status.view.policy.releases;
    let deprecated = |node: &&Node| {
        node.release.and_then(|it| states.get(&it)) == Some(&ReleaseState::Deprecated)
    };
    let ids: Vec<_> = nodes
        .iter()
        .filter(deprecated)
        .map(|node| node.id)
        .collect();
    let problem = format!("{}: its release is deprecated", some_of(&ids));
    let remedy = "restart each in turn with an allowed release";
    (!ids.is_empty()).then(|| finding(Health::Degraded, problem, remedy))
}

fn of_revoked_replicas(status: &Status) -> Option<Finding> {
    let states = &status.view.policy.releases;
    let is_revoked = |replica: &&ReplicaStatus| {
        (replica.processes.iter()).any(|it| states.get(&it.release) == Some(&ReleaseState::Revoked))
    };
    let revoked = status.replicas.iter().filter(is_revoked);
    let slots: Vec<_> = revoked.map(|replica| replica.slot).collect();
    let problem = format!("registry slots {slots:?} run a revoked release");
    let remedy = "restart each in turn with an allowed release, or run `kedge release restore`";
    (!slots.is_empty()).then(|| finding(Health::AtRisk, problem, remedy))
}

pub(super) fn of_client_cas(status: &Status) -> Option<Finding> {
    let problem = "no client CA is trusted, so no client can connect";
    let remedy = "run `kedge ca add`, or `kedge ca restore`";
    (status.view.policy.client_cas.is_empty()).then(|| finding(Health::Down, problem, remedy))
}

/// For an admin's eyes, since it names apps.
pub fn of_destructions(status: &Status) -> impl Iterator<Item = Finding> {
    (status.view.policy.apps.iter()).filter_map(|(name, app)| {
        let Fate::Doomed { from_ms, .. } = app.fate else {
            return None;
        };
        let minutes = from_ms
            .saturating_sub(status.stamp.time_ms)
            .div_ceil(60_000);
        let wait = format!("{} h {} min", minutes / 60, minutes % 60);
        Some(finding(
            Health::Safe,
            format!("app {name} is to be destroyed; the wait ends in {wait}"),
            format!("`kedge app destroy {name}` with --confirm after that, or with --cancel"),
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_node_with_the_secret_makes_a_strangers_disk_spare() {
        let shows = |height, why| shows_the_data(height, Some(&why));
        assert!(shows_the_data(Some(9), None) && shows(Some(9), Refusal::NoMajority));
        assert!(!shows(Some(0), Refusal::CatchingUp) && !shows(Some(3), Refusal::DataMissing));
        assert!(!shows(None, Refusal::Registering));
        assert!(!shows(Some(0), Refusal::AwaitingSecret) && !shows(Some(9), Refusal::Stranger));
    }

    #[test]
    fn no_loss_is_advised_while_a_running_member_may_have_the_data() {
        let beside = |is_member, other| {
            let nodes = [
                (true, Some(&Refusal::DataMissing)),
                (is_member, Some(&other)),
            ];
            is_data_lost(nodes.into_iter())
        };
        assert!(beside(false, Refusal::Copying) && !beside(false, Refusal::NoMajority));
        let is_lost = |other| beside(true, other);
        assert!(is_lost(Refusal::DataMissing) && is_lost(Refusal::Stranger));
        assert!(!is_lost(Refusal::NoMajority) && !is_lost(Refusal::Opening));
        assert!(!is_data_lost([].into_iter()));
    }
}
