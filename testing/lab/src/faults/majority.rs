//! Notes when the faults in force leave the cluster no way to answer.

use std::collections::BTreeSet;

use crate::record;
use crate::timeline::Span;
use crate::workload::{Action, Fault};
use crate::{cluster::Id, faults::damage::damage};

#[derive(Default)]
pub struct Outages {
    pub majority_down: Vec<Span>,
    pub all_nodes_down: Vec<Span>,
}

impl Outages {
    /// Takes each fault in force with its victims.
    pub fn track<'a>(
        &mut self,
        nodes: &[Id],
        drop_silent_above: Option<usize>,
        replicas: &[Id],
        in_force: impl Iterator<Item = (&'a Fault, &'a [Id])>,
    ) {
        let most = |group: &[Id], holds: &dyn Fn(&Id) -> bool| {
            2 * group.iter().filter(|id| holds(id)).count() > group.len()
        };
        let (mut stopped, mut useless) = (BTreeSet::<Id>::new(), BTreeSet::<Id>::new());
        let mut all_are_silent = true;
        for (fault, victims) in in_force {
            use Action::*;
            let is_hit = |id: &Id| victims.contains(id);
            let cut_too = if fault.nodes_only { &[] } else { replicas };
            all_are_silent &=
                !fault.nodes_only && fault.action != FillDisk && damage(fault.action).is_none();
            match fault.action {
                Kill | Restart | Pause | PowerLoss => stopped.extend(victims),
                Partition | PartitionOneWay
                    if most(nodes, &is_hit) && (fault.nodes_only || most(replicas, &is_hit)) =>
                {
                    useless.extend(nodes.iter().chain(cut_too).filter(|id| !is_hit(id)))
                }
                Partition | PartitionOneWay | FillDisk => useless.extend(victims),
                action if damage(action).is_some() => useless.extend(victims),
                _ => {}
            }
        }
        let is_up = |id: &Id| !stopped.contains(id) && !useless.contains(id);
        let up = nodes.iter().filter(|id| is_up(id)).count();
        let may_shrink = all_are_silent && drop_silent_above.is_some_and(|floor| 2 * up > floor);
        let has_majorities = (most(nodes, &is_up) || may_shrink) && most(replicas, &is_up);
        mark(&mut self.majority_down, !has_majorities);
        let none_runs = nodes.iter().all(|node| stopped.contains(node));
        mark(&mut self.all_nodes_down, none_runs);
    }
}

fn mark(spans: &mut Vec<Span>, holds: bool) {
    match (holds, spans.last_mut().filter(|span| span.to.is_none())) {
        (false, Some(open)) => open.to = Some(record::now()),
        (true, None) => spans.push(Span {
            from: record::now(),
            to: None,
        }),
        _ => {}
    }
}
