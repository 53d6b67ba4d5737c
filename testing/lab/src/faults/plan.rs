//! Turns a workload's faults, listed and random, into strikes on named servers. The seed decides everything.

use kedge_core::witnesses;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::workload::{Action, Fault, RandomFaults, Target, Workload};
use crate::{
    cluster::Id,
    faults::damage::{Damage, damage},
};

#[derive(Clone, Debug, PartialEq)]
pub struct Strike {
    pub fault: Fault,
    /// `None` for targets that depend on who leads, which is known only when the time comes.
    pub victims: Option<Vec<Id>>,
}

struct Planner<'a> {
    workload: &'a Workload,
    rng: ChaCha8Rng,
    /// The unrevoked key nodes, as of the strike being planned.
    nodes: Vec<usize>,
    next_node: usize,
}

/// One in this many random kills, restarts and power losses takes every server.
const TOTAL_OUTAGE_ODDS: u32 = 8;

/// In time order.
pub fn plan(workload: &Workload) -> Vec<Strike> {
    let mut planner = Planner {
        workload,
        rng: ChaCha8Rng::seed_from_u64(!workload.seed),
        nodes: (0..workload.nodes).collect(),
        next_node: workload.nodes,
    };
    // The flag asks for a restart of the same servers, that many seconds later.
    let mut faults: Vec<_> = workload
        .faults
        .iter()
        .map(|fault| (fault.clone(), None))
        .collect();
    if let Some(random) = &workload.random_faults {
        faults.extend(planner.draw_faults(random));
    }
    faults.sort_by(|a, b| a.0.at_s.total_cmp(&b.0.at_s));
    let mut strikes = Vec::new();
    for (fault, restart_after) in faults {
        let victims = planner.victims(&fault);
        let restart = restart_after.map(|after: f64| Strike {
            fault: Fault {
                at_s: fault.at_s + after,
                action: Action::Restart,
                ..fault.clone()
            },
            victims: victims.clone(),
        });
        strikes.push(Strike { fault, victims });
        strikes.extend(restart);
    }
    strikes.sort_by(|a, b| a.fault.at_s.total_cmp(&b.fault.at_s));
    strikes
}

impl Planner<'_> {
    fn draw_faults(&mut self, random: &RandomFaults) -> Vec<(Fault, Option<f64>)> {
        let actions = if random.actions.is_empty() {
            &Action::drawn_at_random()
        } else {
            &random.actions
        };
        let (mut faults, mut at_s) = (Vec::new(), 0.0);
        loop {
            at_s += random.mean_gap_s * self.rng.random_range(0.5..1.5);
            let lasts = self.rng.random_range(1.0..=random.max_for_s);
            let Some(&action) = actions
                .choose(&mut self.rng)
                .filter(|_| at_s + lasts < self.workload.seconds())
            else {
                return faults;
            };
            let fault = |at_s, action, target, for_s| Fault {
                at_s,
                action,
                target,
                for_s,
                nodes_only: false,
                loses: None,
                with: None,
                amount: None,
            };
            match (action, damage(action)) {
                // The cluster keeps its size, however long the run.
                (Action::Add | Action::Revoke | Action::Remove, _) => faults.extend([
                    (
                        fault(at_s, Action::Revoke, self.draw_target(Action::Revoke), None),
                        None,
                    ),
                    (
                        fault(at_s + lasts, Action::Add, Target::Nodes(1), None),
                        None,
                    ),
                ]),
                // Damage that a running server never notices would add up until no disk is good.
                (_, Some(Damage { live, .. })) => faults.push((
                    fault(at_s, action, self.draw_target(action), None),
                    live.then_some(lasts),
                )),
                (Action::Restart, _) => {
                    faults.push((fault(at_s, action, self.draw_target(action), None), None))
                }
                _ => faults.push((
                    fault(at_s, action, self.draw_target(action), Some(lasts)),
                    None,
                )),
            }
            at_s += lasts;
        }
    }

    /// A minority, apart from the rare outage of everything.
    fn draw_target(&mut self, action: Action) -> Target {
        let Workload {
            nodes,
            registries,
            regions,
            ..
        } = self.workload;
        let stops = matches!(action, Action::Kill | Action::Restart | Action::PowerLoss);
        if stops && self.rng.random_ratio(1, TOTAL_OUTAGE_ODDS) {
            return Target::Everything;
        }
        let mut minority = |of: usize| self.rng.random_range(1..=((of - 1) / 2).max(1));
        let mut targets = match action {
            Action::Revoke => vec![Target::Nodes(1), Target::Sequencer],
            _ => vec![
                Target::Nodes(1),
                Target::Nodes(minority(*nodes)),
                Target::Registry(minority(*registries)),
            ],
        };
        let damage = damage(action);
        if action != Action::Revoke && !damage.is_some_and(|damage| damage.live) {
            targets.extend([Target::Sequencer, Target::RegistryLeader]);
        }
        if action != Action::Revoke && damage.is_none() && regions.len() >= 3 {
            targets.extend(regions.choose(&mut self.rng).cloned().map(Target::Region));
        }
        targets.swap_remove(self.rng.random_range(0..targets.len()))
    }

    fn victims(&mut self, fault: &Fault) -> Option<Vec<Id>> {
        let workload = self.workload;
        let mut nodes = self.nodes.clone();
        let mut replicas: Vec<_> = (0..workload.registries).collect();
        let mut witnesses = Vec::new();
        match &fault.target {
            Target::Sequencer
            | Target::RegistryLeader
            | Target::LeaderRegion
            | Target::LeaderRegionNodes => return None,
            &Target::Replica(number) => (nodes, replicas) = (Vec::new(), vec![number]),
            Target::Seeds => {
                nodes.retain(|&node| Some(node) < workload.seed_nodes);
                replicas.clear();
            }
            Target::NodesIn(name) => {
                let regions = &workload.regions;
                nodes.retain(|node| regions[node % regions.len()] == *name);
                replicas.clear();
            }
            &Target::Nodes(count) if fault.action == Action::Add => {
                (nodes, replicas) = (
                    (self.next_node..self.next_node + count).collect(),
                    Vec::new(),
                );
                self.next_node += count;
                self.nodes.extend(&nodes);
            }
            &Target::Nodes(count) => (nodes, replicas) = (self.draw(&nodes, count), Vec::new()),
            &Target::Registry(count) => {
                (nodes, replicas) = (Vec::new(), self.draw(&replicas, count))
            }
            Target::Region(name) => {
                let regions = &workload.regions;
                nodes.retain(|node| regions[node % regions.len()] == *name);
                replicas.retain(|replica| regions[replica % regions.len()] == *name);
                // Witnesses are trusted not to go back.
                let stops = matches!(
                    fault.action,
                    Action::Kill | Action::PowerLoss | Action::Pause | Action::Partition
                );
                let all = (0..witnesses::COUNT).filter(|_| workload.witnesses && stops);
                witnesses.extend(all.filter(|witness| regions[witness % regions.len()] == *name));
            }
            Target::All => replicas.clear(),
            Target::Everything => {}
        }
        if matches!(fault.action, Action::Revoke | Action::Remove) {
            replicas.clear();
            self.nodes.retain(|node| !nodes.contains(node));
        }
        Some(
            nodes
                .into_iter()
                .map(Id::Node)
                .chain(replicas.into_iter().map(Id::Replica))
                .chain(witnesses.into_iter().map(Id::Witness))
                .collect(),
        )
    }

    fn draw(&mut self, from: &[usize], count: usize) -> Vec<usize> {
        from.sample(&mut self.rng, count).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn soak(seed: u64) -> Vec<Strike> {
        plan(&Workload {
            seed,
            ..Workload::parse(include_str!("../../../workloads/soak.toml")).unwrap()
        })
    }

    #[test]
    fn the_seed_fixes_the_faults() {
        assert_eq!(soak(1), soak(1));
        assert_ne!(soak(1), soak(2));
    }

    #[test]
    fn random_faults_use_every_action_spare_the_revoked_and_hit_a_minority_or_everything() {
        let strikes = soak(1);
        for action in Action::drawn_at_random() {
            assert!(
                strikes.iter().any(|strike| strike.fault.action == action),
                "{action}"
            );
        }
        let mut revoked = Vec::new();
        for Strike { fault, victims } in strikes {
            let victims = victims.unwrap_or_default();
            assert!(victims.iter().all(|victim| !revoked.contains(victim)));
            let replicas = victims
                .iter()
                .filter(|id| matches!(id, Id::Replica(_)))
                .count();
            let few = replicas <= 2
                && (victims.len() - replicas <= 7 || matches!(fault.target, Target::Region(_)));
            assert!(few || fault.target == Target::Everything, "{fault:?}");
            if fault.action == Action::Revoke {
                revoked.extend(victims);
            }
        }
    }
}
