//! The promises about what is on disk, checked by opening what a power loss would leave.

use std::sync::Arc;

use kedge_core::{
    crypto::SecretKey,
    derive::MasterSecret,
    log::{Block, Head},
    session::Stamp,
    view::{SlotState, View},
};
use kedge_store::Store;
use kedge_testkit::MemDisk;

use super::{MAX_NODES, require};
use crate::{
    violation::Checked,
    world::{MachineId, Pid, World},
};

/// Opening disks is slow, so one block with writes in this many is checked, or each while nodes join.
const SAMPLE: u64 = 24;

impl World {
    /// At the moment at which the first node may acknowledge its writes.
    pub(super) fn p2_on_a_majority_of_disks(&self, block: &Block) -> Checked {
        let has_joiner = self.oracle.view().is_some_and(|view| {
            view.slots
                .values()
                .any(|slot| slot.state != SlotState::Member)
        });
        let is_sampled = has_joiner || u64::from(block.head().hash.0[0]) % SAMPLE == 0;
        if !is_sampled || self.nodes().len() > MAX_NODES {
            return Ok(());
        }
        // The anchor was judged by one of the views since the block was made.
        let floor = block.header().floor;
        let since = self.oracle.views.range(..=floor).next_back();
        // A recovery adopts blocks from one disk. Nobody serves until an anchor of its era covers them.
        if since.map(|(_, view)| view.era) != self.oracle.view().map(|view| view.era) {
            return Ok(());
        }
        let views = self
            .oracle
            .views
            .range(since.map_or(0, |(epoch, _)| *epoch)..);
        let staying = |view: &View| {
            let counted = view
                .slots
                .values()
                .filter(|it| it.state != SlotState::Trial);
            counted.filter(|slot| !slot.leaving).count()
        };
        let slots = views
            .clone()
            .map(|(_, view)| staying(view))
            .min()
            .unwrap_or(0);
        let is_on_trial = |&pid: &Pid| {
            let id = &self.processes[pid].id;
            let mut states = (views.clone()).map(|(_, it)| Some(it.slots[&it.seat_of(id)?].state));
            states.all(|it| it == Some(SlotState::Trial))
        };
        // A host may destroy what was stored, which is why it takes a majority.
        let holders = self.nodes().filter(|&machine| {
            let host = &self.machines[machine];
            !host.running.iter().any(is_on_trial)
                && (host.tampered_at.is_some() || self.has_block(machine, &host.disk, block.head()))
        });
        let holders = holders.take(slots / 2 + 1).count();
        require!(
            P2Saved,
            2 * holders > slots,
            "{block:?} may be acknowledged, and is on {holders} disks of {slots}"
        );
        Ok(())
    }

    /// Whoever is registered keeps the anchored secret and no other.
    pub(crate) fn p5_losers_have_wiped(&self, pid: Pid) -> Checked {
        let process = &self.processes[pid];
        let held = self.secret_on(process.machine, &process.mount.disk.after_power_loss());
        let (held, host) = (held.map(|it| it.hash()), &self.machines[process.machine]);
        let is_forged = held.is_some_and(|hash| self.oracle.forged.contains(&hash));
        require!(
            P6SafeJoins,
            !is_forged,
            "{} keeps a forged secret",
            process.name
        );
        require!(
            P5OneGenesis,
            held == self.oracle.secret || (held.is_none() && host.tampered_at.is_some()),
            "{} serves, and its disk has the secret {held:?}",
            process.name
        );
        Ok(())
    }

    /// A slot becomes a member only with the true secret safe on its disk.
    pub(super) fn p6_members_hold_the_secret(&self, old: &View, new: &View) -> Checked {
        let is_member = |view: &View, machine: MachineId| {
            let seat = view.seat_of_node(&self.machines[machine].node);
            seat.is_some_and(|seat| view.slots[&seat].state == SlotState::Member)
        };
        for machine in self.nodes() {
            let host = &self.machines[machine];
            if is_member(new, machine) && !is_member(old, machine) && host.tampered_at.is_none() {
                let held = self.secret_on(machine, &host.disk.after_power_loss());
                require!(
                    P6SafeJoins,
                    held.map(|secret| secret.hash()) == self.oracle.secret,
                    "machine {machine} became a member without the secret on its disk"
                );
            }
        }
        Ok(())
    }

    pub(crate) fn holds_secret(&self, pid: Pid) -> bool {
        let process = &self.processes[pid];
        self.secret_on(process.machine, &process.mount.disk)
            .is_some()
    }

    /// Whether the disk has a whole state, and the blocks from there to the head or to those that
    /// the registry carries.
    pub(crate) fn can_rebuild(&self, machine: MachineId, disk: &MemDisk, stamp: &Stamp) -> bool {
        let parent = |head: &Head| {
            let hash = *self
                .oracle
                .carried
                .get(head)
                .filter(|_| head.height > stamp.stored)?;
            Some(Head {
                height: head.height - 1,
                hash,
            })
        };
        std::iter::successors(Some(stamp.head), parent)
            .any(|head| self.reaches(machine, disk, head))
    }

    fn reaches(&self, machine: MachineId, disk: &MemDisk, head: Head) -> bool {
        self.open(machine, disk).is_some_and(|store| {
            let (stored, applied) = (store.stored_headers(), store.applied().head());
            let find = |hash| stored.iter().find(|header| header.head().hash == hash);
            let mut chain = std::iter::successors(find(head.hash), |it| find(it.parent));
            store.is_whole() && (applied == head || chain.any(|it| it.parent == applied.hash))
        })
    }

    fn has_block(&self, machine: MachineId, disk: &MemDisk, head: Head) -> bool {
        self.open(machine, disk).is_some_and(|store| {
            let applied = store.applied_block(head.height).map(|block| block.head());
            // Past the history, its effects are in a whole state, or in a partial one that applied it.
            let has_effects =
                store.is_whole() || self.oracle.applied.contains(&(head.height, machine));
            let is_covered =
                applied.is_none() && has_effects && store.applied().height >= head.height;
            store.block(&head.hash).is_some() || applied == Some(head) || is_covered
        })
    }

    pub(crate) fn open(&self, machine: MachineId, disk: &MemDisk) -> Option<Store> {
        let disk = disk.after_power_loss();
        let digest_key = self.secret_on(machine, &disk)?.digest_key();
        let (keys, tuning) = (self.disk_keys(machine)?, self.layout.tuning.clone());
        let seed = SecretKey::from_bytes([0; 32]);
        Store::open_tuned(Arc::new(disk), &keys, digest_key, &seed, tuning).ok()
    }

    pub(super) fn secret_on(&self, machine: MachineId, disk: &MemDisk) -> Option<MasterSecret> {
        kedge_node::stored_secret(disk, &self.disk_keys(machine)?)
    }

    fn disk_keys(&self, machine: MachineId) -> Option<Vec<SecretKey>> {
        let process = self.processes.iter().find(|it| it.machine == machine)?;
        // A change of admins makes one too, and so does a revocation that a recovery repeats.
        let guards = self
            .oracle
            .forks
            .iter()
            .flat_map(|it| it.guards.iter().flatten());
        let by_admins = guards.map(|it| it.key_generation).max().unwrap_or(0);
        let seen = self.oracle.forks.as_ref().map_or(0, |it| it.key_generation);
        let newest = self.oracle.view().map_or(0, |it| it.key_generation);
        let generation = seen.max(newest).max(by_admins + 2 * self.release + 1);
        let node_keys = (self.keys.root).node_keys(&self.machines[machine].node, generation);
        let views = self
            .processes
            .iter()
            .filter_map(|it| Some(it.registry()?.view()));
        let mut keys = kedge_node::DiskKeys::default();
        keys.add(&process.sealing_key, &node_keys, &[]);
        views.for_each(|it| keys.add(&process.sealing_key, &[], &it.policy.custody.guards));
        // The replicas may be down, or have gone back.
        for guards in self.oracle.forks.iter().flat_map(|it| &it.guards) {
            keys.add(&process.sealing_key, &[], guards);
        }
        Some(keys.all().to_vec())
    }
}
