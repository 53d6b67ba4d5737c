//! The first half of `kedge format raise`, for replicas that are held because an earlier release wrote their logs.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use kedge_core::{
    error::{Code, Error},
    ids::Hash,
    trust::Endorsed,
};
use kedge_registry::{
    admin::{Answer, Call, Order, Status},
    held::is_held,
};
use kedge_server::overview::Overview;

use super::{Operator, Registry, registry::is_serving};

/// For servers that have just been started.
const START_PATIENCE: Duration = Duration::from_secs(15);
/// For a cold start, and for the key nodes to check their disks.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(100);

/// The status of the held replica that knows most, or `None` if none is held. Every slot but the `dead` must answer,
/// since a migration ends the way back, and the registry could not start after it.
pub fn held_status(operator: &Operator, dead: &[u8]) -> Result<Option<Status>> {
    let (registry, start) = (Registry::connect(operator)?, Instant::now());
    loop {
        let statuses = status_of_each(&registry, operator);
        let is_silent = |slot: &u8| statuses.iter().all(|it| it.replica != *slot);
        let silent = slots(operator).find(|it| is_silent(it) && !dead.contains(it));
        let has_quorum = statuses.iter().any(|it| it.confirmed);
        if silent.is_some() && !has_quorum && start.elapsed() < START_PATIENCE {
            thread::sleep(PAUSE);
            continue;
        }
        check_releases(&statuses)?;
        let held = statuses.into_iter().filter(is_held);
        let newest = held.max_by_key(|it| (it.view.era, it.actions));
        if let Some(slot) = silent.filter(|_| newest.is_some()) {
            bail!(
                "registry slot {slot} is silent: start it with this release first. If it is gone for good, add `--dead {slot}`"
            );
        }
        return Ok(newest);
    }
}

/// Gives the order to each held replica, and waits until the cluster can take it as any other order.
pub fn carry_out(operator: &Operator, order: &Endorsed<Order>) -> Result<()> {
    let (registry, start) = (Registry::connect(operator)?, Instant::now());
    let mut statuses = status_of_each(&registry, operator);
    if !statuses.iter().any(is_held) {
        return Ok(());
    }
    let needs_recovery = |it: &Status| !is_held(it) && !it.objectors.is_empty();
    while start.elapsed() < PATIENCE && !statuses.iter().any(needs_recovery) {
        check_releases(&statuses)?;
        for slot in statuses
            .iter()
            .filter(|it| is_held(it))
            .map(|it| it.replica)
        {
            // Another replica's copy may have migrated their group meanwhile.
            let is_still_held = || {
                registry
                    .status_from(Some(slot))
                    .is_ok_and(|it| is_held(&it))
            };
            match registry.call(Some(slot), Call::Order(Box::new(order.clone()))) {
                Ok(Answer::Refused(why)) if is_still_held() => {
                    bail!("registry slot {slot} refuses: {why}")
                }
                _ => crate::exit::note_change(),
            }
        }
        thread::sleep(PAUSE);
        statuses = status_of_each(&registry, operator);
        if !statuses.is_empty() && statuses.iter().all(is_ready) {
            return Ok(());
        }
    }
    if statuses.iter().any(is_serving) {
        eprintln!("kedge: the data is migrated, and the cluster serves.");
        return Ok(());
    }
    let findings = statuses.iter().flat_map(|it| Overview::of(it).findings);
    let obstacle = match findings.min_by_key(|it| it.health) {
        Some(worst) => format!("{}; {}", worst.problem, worst.remedy),
        None => "no replica answers".into(),
    };
    let why = format!(
        "the migration has begun, but the cluster does not serve yet: {obstacle}. Once it does, run `kedge format raise` again"
    );
    bail!(Error::new(Code::OutcomeUnknown, why))
}

/// A held replica may know only of itself, so each of the others is asked for its own row.
pub fn with_every_replica(mut status: Status, registry: &Registry, operator: &Operator) -> Status {
    if is_held(&status) {
        for other in status_of_each(registry, operator) {
            let rows = status.replicas.iter_mut().zip(other.replicas);
            for (row, own) in rows.filter(|(_, it)| it.slot == other.replica) {
                *row = own;
            }
        }
    }
    status
}

fn slots(operator: &Operator) -> impl Iterator<Item = u8> {
    (0..).take(operator.trust().replicas.len())
}

/// Of the replicas that answer.
pub(super) fn status_of_each(registry: &Registry, operator: &Operator) -> Vec<Status> {
    let ask = |slot| registry.status_from(Some(slot)).ok();
    thread::scope(|scope| {
        let asked = Vec::from_iter(slots(operator).map(|slot| scope.spawn(move || ask(slot))));
        (asked.into_iter().filter_map(|it| it.join().ok()?)).collect()
    })
}

fn release_of(status: &Status) -> Option<Hash> {
    let replica = status.replicas.get(usize::from(status.replica))?;
    Some(replica.processes.first()?.release)
}

fn check_releases(statuses: &[Status]) -> Result<()> {
    let Some(held) = statuses.iter().find(|it| is_held(it)) else {
        return Ok(());
    };
    let release = release_of(held).context("a replica does not name its release")?;
    for status in statuses {
        ensure!(
            release_of(status) == Some(release),
            "registry slot {} runs another release than slot {}, which waits for a migration: upgrade it first",
            status.replica,
            held.replica
        );
    }
    Ok(())
}

/// Whether the cluster serves, and no key node's slot still has a process of the earlier release.
fn is_ready(status: &Status) -> bool {
    let mut processes = status.view.incarnations();
    is_serving(status) && processes.all(|(.., it)| Some(it.release) == release_of(status))
}
