//! Servers that run, and yet could not stand in for one that fails: their links are cut, or their disks hang.

use kedge_core::{ids::NodeId, seats::Seat, status::Unheard};
use kedge_registry::admin::Status;

use super::finding::{Finding, Health, finding, some_of};

const MEND: &str = "mend the network or the firewall between them, and check their addresses";

pub fn findings(status: &Status) -> Vec<Finding> {
    let serving = status.nodes.iter().filter(|it| it.live).filter_map(|node| {
        let report = node.report.as_ref().filter(|it| it.refusal.is_none())?;
        let seat = status.view.seat_of_node(&node.node)?;
        Some((seat, node.node, &report.unheard))
    });
    let serving = Vec::from_iter(serving);
    let running = status.replicas.iter().filter(|it| !it.processes.is_empty());
    let running = Vec::from_iter(running.map(|it| it.slot));
    let cut = status.cut_replicas.iter().map(|(one, other)| {
        let problem = format!("registry slots {one} and {other} can't reach each other");
        finding(health(running.len()), problem, MEND)
    });
    let stalled = status.stalled_replicas.iter().map(|slot| {
        let problem =
            format!("registry slot {slot} stores nothing new, or takes over a second to sync");
        finding(health(running.len()), problem, "mend or replace its disk")
    });
    let to_replicas = (running.iter()).filter_map(|&slot| to_replica(slot, &running, &serving));
    let all = cut
        .chain(stalled)
        .chain(of_hung_nodes(status))
        .chain(to_replicas);
    all.chain(between_nodes(&serving)).collect()
}

/// The margin leaves them out, and so says how bad it is.
fn of_hung_nodes(status: &Status) -> Option<Finding> {
    let hung = hung_nodes(status);
    let problem = format!("{}: it stores nothing new", some_of(&hung));
    (!hung.is_empty()).then(|| finding(Health::Degraded, problem, "mend or replace its disk"))
}

fn hung_nodes(status: &Status) -> Vec<NodeId> {
    let live = status.nodes.iter().filter(|it| it.live);
    let hung = live.filter(|it| it.report.as_ref().is_some_and(|it| it.waits.is_disk_hung()));
    hung.map(|it| it.node).collect()
}

/// What to do first, if so many replicas' disks are slow that each commit waits for one.
pub(super) fn mend_replicas_disks(status: &Status) -> Option<String> {
    let slots = &status.stalled_replicas;
    let running = status.replicas.iter().filter(|it| !it.processes.is_empty());
    let sound = running.filter(|it| !slots.contains(&it.slot)).count();
    (!slots.is_empty() && 2 * sound <= status.replicas.len())
        .then(|| format!("mend the disks of registry slots {slots:?}"))
}

/// The same for key nodes, if any that the majority could use are hung.
pub(super) fn mend_nodes_disks(status: &Status) -> Option<String> {
    let hung = hung_nodes(status);
    (!hung.is_empty()).then(|| format!("mend the disk of {}", some_of(&hung)))
}

type Serving<'a> = (Seat, NodeId, &'a Unheard);

/// Of three, each is needed once another fails.
fn health(servers: usize) -> Health {
    match servers {
        ..=3 => Health::AtRisk,
        _ => Health::Degraded,
    }
}

fn to_replica(slot: u8, running: &[u8], nodes: &[Serving]) -> Option<Finding> {
    let cut_off = nodes.iter().filter(|it| it.2.replicas.contains(&slot));
    let hears = |it: &Serving| {
        running
            .iter()
            .filter(|slot| !it.2.replicas.contains(slot))
            .count()
    };
    let health = match cut_off.clone().map(hears).min()? {
        ..=1 => Health::AtRisk,
        _ => Health::Degraded,
    };
    let who = some_of(&Vec::from_iter(cut_off.map(|it| it.1)));
    Some(finding(
        health,
        format!("{who} can't reach registry slot {slot}"),
        "check `registry` in the nodes' `server.toml`, and the network between them",
    ))
}

/// One end's word may be from before the other began to serve, so that must miss somebody too. It need
/// not be the same link: each node pings only six others, and in a large cluster few ping each other.
fn between_nodes(nodes: &[Serving]) -> Option<Finding> {
    let misses = |one: &Serving, other: &Serving| one.2.peers.contains(other.0);
    let misses_any =
        |one: &&Serving| !one.2.peers.is_empty() && nodes.iter().any(|it| misses(one, it));
    let missing = Vec::from_iter(nodes.iter().filter(misses_any));
    let is_cut = |one: &&&Serving| missing.iter().any(|it| misses(one, it) || misses(it, one));
    let ends = Vec::from_iter(missing.iter().filter(is_cut).map(|it| it.1));
    let problem = format!("{} can't reach another of them", some_of(&ends));
    (!ends.is_empty()).then(|| finding(health(nodes.len()), problem, MEND))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn unheard(replicas: &[u8], peers: &[Seat]) -> Unheard {
        Unheard {
            replicas: replicas.into(),
            peers: peers.iter().copied().collect(),
        }
    }

    fn nodes(all: &[Unheard]) -> Vec<Serving<'_>> {
        let node = |(seat, it)| (seat, NodeId([seat as u8; 16]), it);
        (0..).zip(all).map(node).collect()
    }

    #[test]
    fn a_node_that_reaches_one_replica_puts_the_cluster_at_risk() {
        let health = |replicas| {
            let all = [unheard(replicas, &[]), Unheard::default()];
            to_replica(1, &[0, 1, 2], &nodes(&all)).map(|it| it.health)
        };
        assert_eq!(health(&[2]), None);
        assert_eq!(health(&[1]), Some(Health::Degraded));
        assert_eq!(health(&[1, 2]), Some(Health::AtRisk));
    }

    #[test]
    fn a_node_that_is_cut_from_many_shows_although_none_of_its_contacts_pings_it() {
        let mut all = vec![Unheard::default(); 20];
        (10..14).for_each(|seat| all[seat] = unheard(&[], &[0]));
        assert!(
            between_nodes(&nodes(&all)).is_none(),
            "it may have just begun to serve"
        );
        all[0] = unheard(&[], &[1, 2, 3]);
        assert!(between_nodes(&nodes(&all)).is_some());
    }

    #[test]
    fn a_link_is_cut_if_both_its_ends_say_so() {
        let health = |peers| {
            let all = [Unheard::default(), unheard(&[], &[2]), unheard(&[], peers)];
            between_nodes(&nodes(&all)).map(|it| it.health)
        };
        assert_eq!((health(&[]), health(&[1])), (None, Some(Health::AtRisk)));
    }
}
