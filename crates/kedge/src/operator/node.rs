//! `kedge node`: the key nodes, and how they leave.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, bail};
use clap::{Subcommand, value_parser};
use kedge_core::{
    crypto::SigningKey,
    error::{Code, Error},
    ids::{NodeId, Nonce},
    trust::Endorsed,
    view::SlotState,
};
use kedge_registry::admin::{Action, Order, Revocation, Status};
use kedge_server::{
    files::IssuerCredential,
    overview::nodes::{self, Node, has_lost_values},
};
use serde_json::json;

use super::{
    Operator, Registry, is_unavailable,
    proposal::{self, Change, submit::outcome},
};
use crate::report::{Report, count, table};

const SHORTEST_PREFIX: usize = 6;

#[derive(Subcommand)]
pub enum Command {
    /// List the key nodes, and those that want to join
    List,
    /// Cut a node off at once, and ban its platform
    Revoke {
        /// The node's id, or its first 6 digits or more
        id: String,
        // Bans ahead of time. Off, since a mistyped id would say Done and ban nothing. Use it for a machine that has not
        // joined. See journal/trying-it-as-a-new-user.md.
        /// Ban a platform that the registry does not list. Needs the whole id
        #[arg(long)]
        unlisted: bool,
    },
    /// Undo a revocation. The node then needs a restart
    Restore {
        /// The node's id, or its first 6 digits or more
        id: String,
    },
    /// Remove nodes, alive or dead, once the others are shown to hold all the data. An issuer can remove its own
    Remove {
        #[arg(required_unless_present = "cancel", value_name = "ID")]
        ids: Vec<String>,
        /// Call off a removal that is still waiting
        #[arg(long, conflicts_with = "ids")]
        cancel: bool,
        // Lets such a member go. Off, since the value goes with it. Use it when its disk is lost for good. See
        // journal/bugs/lost-values-and-removals.md.
        /// Give up what only these members may have: a value that the others have lost, or writes that a restarted cluster waits to hear of. Also needed to go far below the minimum
        #[arg(long, conflicts_with = "cancel")]
        accept_loss: bool,
    },
    /// Let every restart and recovery go on without the members that are off
    Excuse {
        // A power cut that kills a node then needs no admin. Off, since a rollback then goes unnoticed while the nodes
        // that could tell are off. Use it where nobody restores disks. See journal/bugs/silence-was-taken-for-consent.md.
        /// Agree that old disks under the other servers can then bring back older values and revoked clients, unnoticed
        #[arg(long, required_unless_present = "cancel")]
        accept_loss: bool,
        /// Wait for those members again
        #[arg(long, conflicts_with = "accept_loss")]
        cancel: bool,
    },
    /// Set the number of nodes below which none may leave
    Minimum {
        #[arg(value_parser = value_parser!(u16).range(1..))]
        count: u16,
        // Keeps the cluster serving when most nodes die. Off, since whoever controls the network can then shrink it to
        // this many. Use it wherever machines come and go without an admin. See journal/dropping-silent-members.md.
        /// Take the slots of silent members, down to this number. They join again if they come back
        #[arg(long)]
        drop_silent: bool,
    },
}

impl Command {
    pub fn run(self, operator: &mut Operator) -> Result<Report> {
        if let Self::Remove {
            ids,
            cancel: false,
            accept_loss: false,
        } = &self
            && let Some(issuer) = operator.issuer()?
        {
            return remove_as_issuer(operator, issuer, ids);
        }
        let registry = Registry::connect(operator)?;
        let status = registry.status(operator)?;
        let action = match self {
            Self::List => return Ok(list(&nodes::all(&status), &status.dropped)),
            Self::Revoke { id, unlisted } => Action::Revoke(Revocation::Node(match unlisted {
                true => id.parse()?,
                false => find(&status, &id)?,
            })),
            Self::Restore { id } => {
                let node = id.parse().or_else(|_| find(&status, &id))?;
                Action::Restore(Revocation::Node(node))
            }
            Self::Remove { cancel: true, .. } => Action::CancelRemoval,
            Self::Remove {
                ids, accept_loss, ..
            } => {
                let ids = ids.iter().map(|id| find(&status, id));
                let ids = ids.collect::<Result<Vec<_>>>()?;
                if !accept_loss {
                    spare_last_holders(&ids, &status)?;
                    spare_the_awaited(&ids, &status)?;
                }
                match accept_loss {
                    true => Action::RemoveWithLoss(ids),
                    false => Action::Remove(ids),
                }
            }
            Self::Excuse { accept_loss, .. } => Action::ExcuseAbsent(accept_loss),
            Self::Minimum { count, drop_silent } => match drop_silent {
                true => Action::DropSilentAbove(count),
                false => Action::SetMinNodes(count),
            },
        };
        proposal::propose(
            operator,
            Change::Order(proposal::draft(action, &status)),
            None,
        )
    }
}

fn remove_as_issuer(
    operator: &Operator,
    issuer: IssuerCredential,
    ids: &[String],
) -> Result<Report> {
    let key = SigningKey::from_seed(&issuer.seed);
    let registry = Registry::connect_as(operator, &key)?;
    let members = registry.members().map_err(|error| match is_unavailable(&error) {
        true => error,
        false => anyhow!("the registry does not know this issuer: it has no nodes, or is revoked, or the format is below 5"),
    })?;
    let known = (members.nodes.iter().map(|it| it.node)).chain(members.absent.iter().copied());
    // The registry refuses a whole id that is not this issuer's.
    let ids = (ids.iter()).map(|id| id.trim().parse().or_else(|_| find_among(known.clone(), id)));
    let action = Action::RemoveAsIssuer(Box::new(issuer.issuer), ids.collect::<Result<_>>()?);
    action
        .check_format(members.format)
        .map_err(anyhow::Error::msg)?;
    let order = Order::by_delegate(action, &members, Nonce::random(&mut rand::rng()));
    let order = Endorsed::unsigned(order, Vec::new()).signed_by(&key, &operator.trust().cluster());
    let epoch = registry.carry_out(&order)?;
    Ok(outcome(&order.statement.action, true, epoch))
}

/// The removal would wait for those values. This says so before it is ordered.
fn spare_last_holders(ids: &[NodeId], status: &Status) -> Result<()> {
    let lacking = status.nodes.iter().filter(|it| has_lost_values(it));
    let lacking = Vec::from_iter(lacking.map(|it| it.node));
    let mut members = (status.view.slots.values()).filter(|it| it.state == SlotState::Member);
    let holder = members.find(|it| ids.contains(&it.node) && !lacking.contains(&it.node));
    match holder.filter(|_| !lacking.is_empty()) {
        Some(holder) => bail!(
            "other members have lost values, which `kedge status` names, and node {} may have the last copy; \
             start it until they are mended, or give them up with --accept-loss. Nothing was changed",
            holder.node
        ),
        None => Ok(()),
    }
}

/// The cluster would go on waiting for them.
fn spare_the_awaited(ids: &[NodeId], status: &Status) -> Result<()> {
    let is_off = |node: &NodeId| !status.nodes.iter().any(|it| it.node == *node && it.live);
    match (status.awaited().iter()).find(|it| ids.contains(it) && is_off(it)) {
        Some(node) => bail!(
            "the cluster has restarted, and node {node} may be the only one to remember the last writes; \
             start it, or give up whatever only it has with --accept-loss. Nothing was changed"
        ),
        None => Ok(()),
    }
}

fn list(nodes: &[Node], dropped: &[NodeId]) -> Report {
    let rows = nodes.iter().map(|node| {
        let doing = match (&node.reason, node.copied_percent) {
            (Some(reason), Some(percent)) => format!("{reason} ({percent}%)"),
            (Some(reason), None) => reason.clone(),
            (None, _) if node.sequencer => "serving, sequencer".into(),
            (None, _) => "serving".into(),
        };
        [
            node.id.to_string(),
            node.region.clone(),
            node.address.clone(),
            node.state.into(),
            node.height.map_or("-".into(), |height| height.to_string()),
            node.release.map_or("-".into(), |hash| format!("{hash:.8}")),
            doing,
        ]
    });
    let header = [
        "NODE", "REGION", "ADDRESS", "STATE", "HEIGHT", "RELEASE", "NOW",
    ];
    let mut text = table(header, rows);
    if !dropped.is_empty() {
        let count = count(dropped.len(), "node");
        text +=
            &format!("\nDropped as silent, and free to join again: {count}, which --json names.");
    }
    Report::new(text, json!({"nodes": nodes, "dropped": dropped}))
}

/// A mistyped id must fail, or an operator would believe that a stolen machine was cut off.
fn find(status: &Status, given: &str) -> Result<NodeId> {
    let gone = (status.view.policy.banned_platforms.iter()).chain(&status.dropped);
    let listed = nodes::all(status).into_iter().map(|node| node.id);
    find_among(gone.copied().chain(listed), given)
}

fn find_among(known: impl Iterator<Item = NodeId>, given: &str) -> Result<NodeId> {
    let prefix = given.trim().to_ascii_lowercase();
    let mut known = BTreeSet::from_iter(known);
    known.retain(|id| prefix.len() >= SHORTEST_PREFIX && id.to_string().starts_with(&prefix));
    match Vec::from_iter(known)[..] {
        [id] => Ok(id),
        [] => {
            let why = format!("no node has the id {given:?}; `kedge node list` shows them");
            bail!(Error::new(Code::NotFound, why))
        }
        _ => bail!("several nodes' ids start with {given:?}; give more digits"),
    }
}
