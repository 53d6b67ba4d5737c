//! Giving a signed order to the registry, and waiting until it holds.

use std::{
    io::{IsTerminal, stderr, stdin},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Result, bail, ensure};
use kedge_core::{
    custody::CustodyChange,
    error::{Code, Error},
    format::Format,
    ids::{Hash, NodeId, Nonce},
    roots::RootChange,
    trust::Endorsed,
    view::SlotState,
    wire,
};
use kedge_registry::admin::{self, Action, Destruction, Loss, Order, Revocation};
use kedge_registry::overlap;
use kedge_server::overview::findings;
use serde_json::json;

use super::{
    propose, recovered,
    saved::{Shown, await_saved},
};
use crate::{
    operator::{Operator, Registry, origin, proposal::Change},
    report::{Report, count, one_line},
};

const CARRIED_OUT: &str =
    "nothing changed: this proposal was carried out earlier, and is not carried out twice";

pub fn submit(operator: &mut Operator, order: &Endorsed<Order>) -> Result<Report> {
    let action = &order.statement.action;
    let registry = Registry::connect(operator)?;
    let status = registry.status(operator)?;
    // Another CA may have been revoked since this was proposed, which the registry checks only from format 6.
    overlap::check_order(&status.view.policy, action).map_err(anyhow::Error::msg)?;
    let before = origin::foresee(&registry, &status, action)?;
    // Even an order that changes nothing waits here until what it asks for holds.
    let (epoch, receipts) = registry.carry_out_with_receipts(order)?;
    if receipts != admin::Receipts::default() {
        operator.note(|it| it.receipts.include(&receipts))?;
    }
    let once_saved = |shown, report| await_saved(&registry, &status, shown, report);
    let at = |epoch, action| Shown { epoch, action };
    // The registry may have gone back since that status, and on to lower epochs.
    let is_past = epoch != status.view.epoch && status.view.has_been_through(epoch);
    let was_earlier = is_past && before.changes;
    if let Action::Rotate = action {
        // † A node that has been revoked since knows that generation.
        ensure!(!was_earlier, CARRIED_OUT);
        let (made, report) = await_rotation(&registry, operator, order.statement.hash(), &status)?;
        return once_saved(vec![at(epoch, None), at(made, None)], report);
    }
    if let Action::Custody(CustodyChange::Roots(_)) | Action::RaiseFormat(_) = action {
        // So that `app issue` knows that `client-ca.key` is retired, and `recover` knows of the raise.
        registry.status(operator)?;
    }
    let shown = match action {
        Action::Remove(nodes) | Action::RemoveWithLoss(nodes) => {
            at(await_removal(&registry, operator, nodes)?, None)
        }
        _ => at(epoch, Some(action)),
    };
    ensure!(!was_earlier, CARRIED_OUT);
    // With a threshold of one nobody has seen its plan, and nobody expects a loss of it.
    if let Action::CreateApps(_) = action {
        for lost in &before.takes_away {
            eprintln!("kedge: this takes away {}", one_line(lost));
        }
    }
    once_saved(vec![shown], outcome(action, before.changes, epoch))
}

pub fn outcome(action: &Action, changed: bool, epoch: u64) -> Report {
    if !changed {
        let json = json!({"changed": false, "unchanged": action.to_string(), "epoch": epoch});
        let text = format!("Nothing changed, since this was so already: {action}");
        return Report::new(text, json);
    }
    let json = json!({"changed": true, "done": action.to_string(), "epoch": epoch});
    let next = next_step(action).map(|step| format!("\n{step}"));
    let text = match action {
        Action::ApplyPolicy(settings) => {
            format!(
                "Done: {} of policy",
                count(settings.list().map_or(0, |it| it.len()), "change")
            )
        }
        _ => format!("Done: {action}{}", next.unwrap_or_default()),
    };
    Report::new(text, json)
}

/// Carries out a signed recovery. One that finds a loss stops short of it, and a second names it.
pub(super) fn submit_recovery(
    operator: &mut Operator,
    logbook: &admin::Logbook,
    order: &Endorsed<Order>,
    recover: &admin::Recover,
) -> Result<Report> {
    let registry = Registry::connect(operator)?;
    let call = logbook.call_to_recover(order.clone());
    let outcome = registry.recover(recover.challenge, call);
    if outcome.is_err()
        && let Ok(status) = registry.any_status()
        && let Some(advice) = upgrade_first(recover.known.format, status.view.format)
    {
        eprintln!("kedge: {advice}");
    }
    let epoch = match outcome.map_err(anyhow::Error::downcast::<Loss>) {
        Ok(epoch) => epoch,
        Err(Ok(loss)) => return agree(operator, &registry, recover, loss),
        Err(Err(error)) => return Err(error),
    };
    let status = registry.status(operator)?;
    operator.check_genesis(&status.view)?;
    ensure!(
        status.view.secret.is_anchored(),
        "the registry runs again, but no key node has shown it a master secret; if the cluster ever \
         served, start the key nodes that have their disks, and run `kedge recover` again"
    );
    Ok(recovered::report(recover, &status, epoch))
}

/// A replica of an earlier release takes a key node that it can't read for a silent one.
fn upgrade_first(known: Format, of_the_registry: Format) -> Option<String> {
    (of_the_registry < known).then(|| {
        format!(
            "the cluster had format {known}, and the replicas are back at {of_the_registry}. If their release went back too, \
             they can't read the key nodes: upgrade them, and run `kedge recover` again, before you accept any loss."
        )
    })
}

fn agree(
    operator: &mut Operator,
    registry: &Registry,
    earlier: &admin::Recover,
    loss: Loss,
) -> Result<Report> {
    eprintln!(
        "kedge: going on loses {}, and whatever only silent nodes or lost disks had. A key node that has any of that keeps it in its set-aside folder.",
        loss.explain()
    );
    let mut typed = String::new();
    if stdin().is_terminal() && stderr().is_terminal() {
        eprint!(
            "To agree, type `lose it`. Otherwise the recovery waits for a node with a current disk: "
        );
        stdin().read_line(&mut typed)?;
    }
    // † Only an admin who has seen this loss can agree to it.
    ensure!(
        typed.trim() == "lose it",
        "nothing is lost yet, and the recovery waits for a node with a current disk; to agree to this loss, run `{}`",
        agreeing_command(earlier, &loss)
    );
    let status = registry.any_status()?;
    let recover = admin::Recover {
        told: Some(loss),
        ..earlier.clone()
    };
    propose_recovery(operator, recover, &status)
}

const REMOVAL_PATIENCE: Duration = Duration::from_secs(20);

/// Returns an epoch at which they are no members.
fn await_removal(registry: &Registry, operator: &mut Operator, nodes: &[NodeId]) -> Result<u64> {
    let deadline = Instant::now() + REMOVAL_PATIENCE;
    loop {
        let status = registry.status(operator)?;
        let ours = |node: &NodeId| nodes.contains(node);
        let Some(removal) = status
            .removal
            .as_ref()
            .filter(|it| it.leaving.iter().any(ours))
        else {
            // One that has joined again since is no member yet.
            let mut members = status
                .view
                .slots
                .values()
                .filter(|it| it.state == SlotState::Member);
            return match members.find(|it| ours(&it.node)).map(|it| it.node) {
                Some(node) => {
                    bail!("the removal was called off, and node {node} is still in the cluster")
                }
                None => Ok(status.view.epoch),
            };
        };
        if Instant::now() > deadline {
            let finding = findings::removal(removal, &status);
            let why = format!("{}; {}", finding.problem, finding.remedy);
            bail!(Error::new(Code::OutcomeUnknown, why));
        }
        thread::sleep(Duration::from_millis(100));
    }
}

/// A change of sequencer, and the wait for slow nodes.
const PATIENCE: Duration = Duration::from_secs(30);

const PAUSE: Duration = Duration::from_millis(100);

/// Waits until the generation of this order is anchored, or that of a later one which took its place. Returns an epoch that shows it.
fn await_rotation(
    registry: &Registry,
    operator: &mut Operator,
    order: Hash,
    before: &admin::Status,
) -> Result<(u64, Report)> {
    let (deadline, old) = (Instant::now() + PATIENCE, &before.view.policy.generations);
    loop {
        let view = registry.status(operator)?.view;
        let generations = &view.policy.generations;
        let own = generations.ordered.filter(|it| it.order == order);
        let is_new = |number: &u32| !old.anchored.contains_key(number);
        let made = own
            .map(|it| it.number)
            .or(generations.anchored.keys().copied().find(is_new));
        match made {
            Some(number) if generations.anchored.contains_key(&number) => {
                let is_newest = generations.anchored.keys().last() == Some(&number);
                let state = if is_newest { "the newest" } else { "made" };
                let text = format!(
                    "Done: generation {number} is {state}. No earlier backup has it, so take one now."
                );
                let done = Action::Rotate.to_string();
                let json = json!({"changed": true, "done": done, "generation": number, "epoch": view.epoch});
                return Ok((view.epoch, Report::new(text, json)));
            }
            _ if generations.pending(view.era).is_none() => {
                bail!("a later rotation or a recovery has ended this one; see `kedge secret list`")
            }
            _ if Instant::now() > deadline => {
                let why = "this takes effect once a majority of key nodes store blocks; see `kedge status`";
                bail!(Error::new(Code::OutcomeUnknown, why))
            }
            _ => thread::sleep(PAUSE),
        }
    }
}

/// What an admin must know once an action is done.
fn next_step(action: &Action) -> Option<String> {
    match action {
        Action::Destroy(app, Destruction::Announce { .. }) => Some(format!(
            "Nothing is gone yet. After the wait, which `kedge status` shows, run \
             `kedge app destroy {app} --confirm`.\nAny admin can call it off with --cancel."
        )),
        Action::Custody(CustodyChange::Roots(RootChange::Order)) | Action::ReplaceAdmins(_) => Some(
            "Client certificates from before a new root count until `kedge root retire`: see docs/operate/custody.md.".into()),
        Action::Revoke(Revocation::Node(_) | Revocation::Issuer(_)) => Some(
            "If a node's keys were stolen, run `kedge root replace` next: see docs/operate/custody.md.".into(),
        ),
        Action::Restore(Revocation::Node(_) | Revocation::Issuer(_) | Revocation::Release(_)) => {
            Some("Restart the nodes that were cut off.".into())
        }
        Action::Custody(CustodyChange::Disown(key)) => Some(format!(
            "To bring an app's clients back, run `kedge delegate add {key} --certify APP`."
        )),
        Action::SetWitnesses(members) if !members.is_empty() => Some(
            "They cover every copy of a disk that is made from now on. Never restore a witness's own disk, and destroy any that you have replaced.".into(),
        ),
        Action::AbandonWitnesses => Some(
            "Destroy those witnesses: with them, old disks could still start unnoticed. Then name three new ones.".into(),
        ),
        Action::SetMinNodes(_) => Some("Without --drop-silent, silent members keep their slots.".into()),
        _ => None,
    }
}

fn agreeing_command(earlier: &admin::Recover, loss: &Loss) -> String {
    let dead = String::from_iter(earlier.dead.iter().map(|slot| format!(" --dead {slot}")));
    let empty = if earlier.accept_empty {
        " --accept-empty"
    } else {
        ""
    };
    let keep = String::from_iter(earlier.keep.map(|node| format!(" --keep {node}")));
    let name = hex::encode(wire::encode(loss));
    format!("kedge recover{dead}{empty} --accept-loss{keep} --lose {name}")
}

pub fn clock_ms() -> Result<u64> {
    let since = SystemTime::now().duration_since(UNIX_EPOCH)?;
    Ok(since.as_millis().try_into()?)
}

pub fn propose_recovery(
    operator: &mut Operator,
    recover: admin::Recover,
    status: &admin::Status,
) -> Result<Report> {
    let mut logbook = operator.note(|it| it.note(status))?;
    ensure!(
        recover.keep.is_none() || logbook.has_foundings(),
        "--keep needs format 5; follow the steps under \"Rival admins\" in docs/operate/recovery.md instead"
    );
    let (key, nonce) = (
        operator.key()?.signer().public(),
        Nonce::random(&mut rand::rng()),
    );
    let order = logbook.recovery(recover, status, operator.trust(), &key, clock_ms()?, nonce);
    operator.note(|it| *it = logbook)?;
    propose(operator, Change::Order(order), None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_from_before_a_raise_are_to_be_upgraded_before_any_loss() {
        assert!(upgrade_first(Format::V8, Format::V6).is_some_and(|it| it.contains("upgrade")));
        assert_eq!(upgrade_first(Format::V8, Format::V8), None);
    }
}
