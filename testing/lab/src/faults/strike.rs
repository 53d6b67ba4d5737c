//! What each fault does to a cluster, and how it is undone.

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::{
    abuse::Abuser,
    damage::{Damage, DamageKind, START_DISK, damage},
};
use crate::cluster::{Cluster, Harmed, Id};
use crate::host::disk;
use crate::host::network::{Harm, Rule};
use crate::record;
use crate::workload::{Action, Direction, Fault};

/// What ends a fault.
pub enum Undo {
    /// It was over at once.
    Nothing,
    Start,
    Resume,
    Mend(Harmed),
    MendClocks,
    FreeDisk,
    /// Puts back the disks saved under this name, with a restart.
    RestoreDisk(String),
    EndClones(Vec<Id>),
    /// `None` if another machine does the abuse.
    EndAbuse(Option<Abuser>),
}

const SLOWDOWN: u32 = 10;
const MAX_CLOCK_SHIFT_S: f64 = 3600.0;
/// For each of drops, replays and flipped bits.
const TAMPERED_SHARE: f64 = 0.01;
const CORRUPT_BITS: usize = 16;

pub fn strike(
    cluster: &mut Cluster,
    fault: &Fault,
    victims: &[Id],
    is_last_rollback: impl Fn(Id) -> bool,
    rng: &mut ChaCha8Rng,
) -> Result<Undo> {
    let (action, lasts) = (fault.action, fault.for_s.is_some());
    if let Some(damage) = damage(action) {
        return damage_disks(
            cluster,
            damage,
            &cluster.here(victims),
            lasts,
            is_last_rollback,
            rng,
        );
    }
    if let Some((abuse, amount)) = fault.with.zip(fault.amount) {
        let mut nodes = cluster.nodes();
        nodes.retain(|node| victims.contains(node));
        let start = || Abuser::start(cluster, abuse, amount, &nodes);
        return Ok(Undo::EndAbuse(cluster.abuses().then(start).transpose()?));
    }
    if let Some(rules) = rules(cluster, fault, victims, rng) {
        return Ok(Undo::Mend(cluster.harm(rules)?));
    }
    if matches!(action, Action::Kill | Action::Restart | Action::PowerLoss) {
        cluster.kill_servers(victims);
    }
    match action {
        Action::Remove => cluster.remove(victims)?,
        Action::Revoke => victims.iter().try_for_each(|&id| cluster.revoke(id))?,
        Action::RaiseFormat => cluster.order(&["format", "raise"])?,
        _ => {}
    }
    let mut clones = Vec::new();
    for id in cluster.here(victims) {
        match action {
            Action::PowerLoss => cluster[id].cut_power()?,
            Action::Pause => cluster[id].pause(),
            Action::Slow => cluster[id].slow(SLOWDOWN),
            Action::Clone => clones.push(cluster.boot_clone(id)?),
            Action::FillDisk => cluster[id].shim().set_disk_full(true)?,
            Action::SkewClock => cluster[id]
                .shim()
                .skew_wall_clock(rng.random_range(-MAX_CLOCK_SHIFT_S..MAX_CLOCK_SHIFT_S))?,
            Action::JumpClock => cluster[id]
                .shim()
                .jump_clocks(rng.random_range(0.0..MAX_CLOCK_SHIFT_S))?,
            Action::SlowClock => cluster[id]
                .shim()
                .set_clock_rate(1.0 / f64::from(SLOWDOWN))?,
            Action::FreezeClock => cluster[id].shim().set_clock_rate(0.0)?,
            _ => {}
        }
    }
    Ok(match action {
        Action::Kill => Undo::Start,
        Action::Restart | Action::PowerLoss if lasts => Undo::Start,
        Action::Restart | Action::PowerLoss | Action::Add => {
            cluster.start_servers(victims)?;
            Undo::Nothing
        }
        Action::Pause | Action::Slow => Undo::Resume,
        Action::Clone => Undo::EndClones(clones),
        Action::FillDisk => Undo::FreeDisk,
        Action::Revoke | Action::Remove | Action::RaiseFormat => Undo::Nothing,
        _ => Undo::MendClocks,
    })
}

impl Undo {
    /// A server that gave up meanwhile is started again, as its supervisor would do.
    pub fn apply(self, cluster: &mut Cluster, victims: &[Id]) -> Result<()> {
        let victims = &cluster.here(victims)[..];
        match self {
            Self::Nothing | Self::EndAbuse(_) => return Ok(()),
            Self::Start => {}
            Self::Resume => victims.iter().for_each(|&id| cluster[id].resume()),
            Self::Mend(harmed) => return cluster.mend(harmed),
            Self::MendClocks => {
                return victims
                    .iter()
                    .try_for_each(|&id| cluster[id].shim().mend_clocks());
            }
            Self::FreeDisk => victims
                .iter()
                .try_for_each(|&id| cluster[id].shim().set_disk_full(false))?,
            Self::RestoreDisk(name) => {
                cluster.kill_servers(victims);
                for &id in victims {
                    cluster[id].restore_disk(&name)?;
                    std::fs::remove_dir_all(cluster[id].saved_disk(&name))?;
                }
            }
            // The clone has taken the slot, and only a new boot takes it back.
            Self::EndClones(clones) => {
                cluster.kill_servers(&[&clones, victims].concat());
                clones
                    .iter()
                    .try_for_each(|&id| cluster[id].tamper_disk(disk::wipe))?;
            }
        }
        cluster.start_servers(victims)
    }
}

fn rules(
    cluster: &Cluster,
    fault: &Fault,
    victims: &[Id],
    rng: &mut ChaCha8Rng,
) -> Option<Vec<Rule>> {
    let mut others = cluster.others(victims);
    // A server that shares a victim's machine is on its side.
    others.retain(|&id| {
        victims
            .iter()
            .all(|&victim| cluster[victim].ip != cluster[id].ip)
    });
    others.retain(|&id| !fault.nodes_only || cluster[id].node.is_some());
    let mut loses_sent = || {
        fault
            .loses
            .map_or_else(|| rng.random(), |lost| lost == Direction::Sent)
    };
    let everyone = || {
        cluster
            .ips(&cluster.servers())
            .into_iter()
            .chain(cluster.client_ips())
    };
    Some(match fault.action {
        Action::Partition => cluster.rule(victims, &others, Harm::Cut).both_ways().into(),
        Action::PartitionOneWay if loses_sent() => vec![cluster.rule(victims, &others, Harm::Cut)],
        Action::PartitionOneWay => vec![cluster.rule(&others, victims, Harm::Cut)],
        Action::PartitionPartial => {
            let half: Vec<_> = others
                .sample(rng, others.len().div_ceil(2))
                .copied()
                .collect();
            cluster.rule(victims, &half, Harm::Cut).both_ways().into()
        }
        Action::TamperNetwork => [Harm::Drop, Harm::Replay, Harm::FlipBit]
            .into_iter()
            .flat_map(|harm| {
                Rule::new(cluster.ips(victims), everyone(), harm(TAMPERED_SHARE)).both_ways()
            })
            .collect(),
        Action::RedirectNetwork => {
            let redirect = |&victim: &Id| {
                let harm = Harm::Redirect(cluster[another(cluster, victim, rng)?].ip);
                Some(Rule::new(everyone(), [cluster[victim].ip], harm))
            };
            victims.iter().filter_map(redirect).collect()
        }
        _ => return None,
    })
}

fn damage_disks(
    cluster: &mut Cluster,
    Damage { kind, live }: Damage,
    victims: &[Id],
    lasts: bool,
    is_last_rollback: impl Fn(Id) -> bool,
    rng: &mut ChaCha8Rng,
) -> Result<Undo> {
    if !live {
        cluster.kill_servers(victims);
    }
    let backup = format!("before-{}", record::now());
    if lasts {
        victims
            .iter()
            .try_for_each(|&id| cluster[id].save_disk(&backup).map(drop))?;
    }
    for (position, &id) in victims.iter().enumerate() {
        let start = cluster[id].saved_disk(START_DISK);
        match kind {
            DamageKind::Rollback if !live && is_last_rollback(id) => {
                cluster[id].take_disk(START_DISK)?
            }
            DamageKind::Rollback => cluster[id].restore_disk(START_DISK)?,
            DamageKind::Wipe => cluster[id].tamper_disk(disk::wipe)?,
            DamageKind::Corrupt => {
                cluster[id].tamper_disk(|data| disk::corrupt(data, CORRUPT_BITS, rng))?
            }
            DamageKind::Truncate => cluster[id].tamper_disk(|data| disk::truncate(data, rng))?,
            DamageKind::Splice => {
                cluster[id].tamper_disk(|data| disk::splice(&start, data, rng))?
            }
            // Victims swap in pairs. One without a partner gets a copy of some other server's disk.
            DamageKind::Swap => match victims.get(position ^ 1) {
                Some(&partner) if position % 2 == 0 => {
                    let (theirs, scratch) =
                        (cluster[partner].data(), cluster[id].saved_disk("swap"));
                    cluster[id].tamper_disk(|data| disk::swap(data, &theirs, &scratch))?;
                }
                Some(_) => cluster[id].tamper_disk(|_| Ok(()))?,
                None => {
                    let theirs = cluster
                        [another(cluster, id, rng).context("there is no other disk to swap in")?]
                    .data();
                    cluster[id].tamper_disk(|data| disk::restore(&theirs, data))?;
                }
            },
        }
    }
    if !live {
        cluster.start_servers(victims)?;
    }
    Ok(if lasts {
        Undo::RestoreDisk(backup)
    } else {
        Undo::Nothing
    })
}

/// A different, running server of the same kind.
fn another(cluster: &Cluster, than: Id, rng: &mut ChaCha8Rng) -> Option<Id> {
    let mut kin = if matches!(than, Id::Replica(_)) {
        cluster.replicas()
    } else {
        cluster.nodes()
    };
    kin.retain(|&id| id != than && cluster[id].is_running());
    kin.choose(rng).copied()
}
