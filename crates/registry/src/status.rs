//! Puts together what `kedge status` shows.

use std::{collections::BTreeSet, time::Duration};

use kedge_consensus::{ProcessStatus, Role};
use kedge_core::{
    format::Format,
    ids::IncarnationId,
    view::{Slot, SlotState},
};

use crate::{
    Registry,
    admin::{
        AuthorityStatus, Margin, NodeStatus, Obstacle, Outsider, Removal, ReplicaProcess,
        ReplicaStatus, Status, Worded,
    },
    census::Seated,
    lead::may_have_a_rival,
    roll::spare_at_a_restart,
};

/// The other replicas repeat their word of a clone twice in this time.
const CLONE_LAPSES: Duration = Duration::from_millis(1200);
/// Two such syncs in a row make a write late. Twice that holds up the audit trails, and so reads.
const SLOW_SYNC: Duration = Duration::from_secs(1);
/// So that one large snapshot is no finding.
const SLOW_FOR: Duration = Duration::from_secs(2);

/// When this replica's syncs were first and last seen to be slow, with no quick spell between.
#[derive(Default)]
pub(crate) struct SlowSyncs(Option<(Duration, Duration)>);

impl SlowSyncs {
    pub fn review(&mut self, writing_for: Duration, now: Duration) {
        self.0.take_if(|(_, last)| now > *last + 2 * SLOW_SYNC);
        if writing_for >= SLOW_SYNC {
            self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
        }
    }
}

impl Registry {
    /// Only a status shows it. `address` is one of those in the configuration.
    pub fn tried_authority(&mut self, address: String, attests: bool) {
        self.authorities.insert(address, (attests, self.now()));
    }

    /// What this replica knows now, without a quorum round.
    pub fn status(&self) -> Status {
        self.status_as(self.is_ready())
    }

    pub(crate) fn status_as(&self, confirmed: bool) -> Status {
        let state = self.state();
        let outsiders = self.census.outsiders.values();
        let group = self.group.status();
        let status = Status {
            cut_replicas: cut_pairs(&group.processes),
            stalled_replicas: self.stalled(&group.processes),
            replicas_without_note: self.without_note(&group.processes),
            confirmed,
            replica: self.me.slot,
            challenge: self.desk.challenge,
            actions: state.action_count(),
            view: state.view.clone(),
            stamp: state.stamp(self.leader_slot()),
            sequencer: (state.sequencer).and_then(|id| Some(state.slot_of(&id)?.1.node)),
            anchor_age_ms: self.census.anchored_at.map(|at| self.age_ms(at)),
            leader: self.group.leader().map(|peer| peer.slot),
            replicas: self.replicas(),
            blocked: self.blocked().filter(|_| !confirmed),
            called: None,
            restart_would_wait: state.view.format >= Format::V8
                && self.census.would_hold_up_a_restart(state, self.now()),
            restart_spares: (state.view.format >= Format::V8).then(|| spare_at_a_restart(state)),
            nodes: (state.view.slots.values())
                .map(|slot| self.node(slot))
                .collect(),
            outsiders: outsiders
                .map(|(outsider, at)| Outsider {
                    age_ms: self.age_ms(*at),
                    ..outsider.clone()
                })
                .collect(),
            margin: self.margin(),
            removal: self.removal(),
            dropped: (state.dropped.iter().map(|it| it.node))
                .filter(|it| state.view.seat_of_node(it).is_none())
                .collect(),
            issuers_of_dropped: state.dropped.iter().filter_map(|it| it.issuer).collect(),
            forgotten_successions: Vec::new(),
            receipts: Default::default(),
            witnesses: self.witness_report(),
            time_in_doubt: (self.freshness(state.time_ms).span()).filter(|it| it.is_wide()),
            wrong_clocks: self.time.wrong_clocks(),
            recovery: self.recovery_progress(),
            under_way: state.attempt(),
            objectors: state.descent.objections.keys().copied().collect(),
            authorities: (self.authorities.iter())
                .map(|(address, &(attests, at))| AuthorityStatus {
                    address: address.clone(),
                    attests,
                    age_ms: self.age_ms(at),
                })
                .collect(),
        };
        match confirmed {
            true => (status.lacking_a_region(self.lacks_a_region()))
                .awaiting(self.census.holding_up(state, self.now())),
            false => status,
        }
    }

    fn lacks_a_region(&self) -> bool {
        let state = self.state();
        let storers = || self.census.storers(&state.view, self.now(), |_| true);
        state.is_open() && may_have_a_rival(&self.group) && state.are_of_one_region(&storers())
    }

    pub(crate) fn has_hung_disk(&self) -> bool {
        (self.slow_syncs.0).is_some_and(|(first, last)| last >= first + SLOW_FOR)
    }

    /// The slots whose disks hang, or are very slow.
    pub(crate) fn stalled(&self, processes: &[ProcessStatus]) -> Vec<u8> {
        let is_hung = |it: &&ProcessStatus| match IncarnationId(it.peer.incarnation) {
            id if id == self.id => self.has_hung_disk(),
            id => self.census.hung.contains_key(&id),
        };
        (processes.iter().filter(is_hung).map(|it| it.peer.slot)).collect()
    }

    pub(crate) fn lacks_note(&self) -> bool {
        !self.keeps_note
    }

    fn without_note(&self, processes: &[ProcessStatus]) -> Vec<u8> {
        let lacks_it = |it: &&ProcessStatus| match IncarnationId(it.peer.incarnation) {
            id if id == self.id => self.lacks_note(),
            id => self.census.without_note.contains_key(&id),
        };
        (processes.iter().filter(lacks_it).map(|it| it.peer.slot)).collect()
    }

    pub(crate) fn cloned_slots(&self) -> Vec<ReplicaStatus> {
        let mut replicas = self.heard_replicas();
        replicas.retain(|it| it.processes.len() > 1);
        replicas
    }

    pub(crate) fn blocked(&self) -> Option<String> {
        self.group.status().blocked.map(|why| why.to_string())
    }

    pub(crate) fn recovery_progress(&self) -> Option<Worded<Obstacle>> {
        let state = self.state();
        if state.recovery.is_some() {
            let note = self.recovery_note.clone();
            Some(note.unwrap_or_else(|| "the key nodes are being fenced".into()))
        } else {
            (state.blank && self.is_ready())
                .then(|| "the registry has lost its state: run `kedge recover`".into())
        }
    }

    fn age_ms(&self, at: Duration) -> u64 {
        millis(self.now().saturating_sub(at))
    }

    fn replicas(&self) -> Vec<ReplicaStatus> {
        let mut replicas = self.heard_replicas();
        let own = replicas.get_mut(usize::from(self.me.slot));
        if let Some((own, (clones, heard_at))) = own.zip(self.clones.as_ref())
            && self.now() < *heard_at + CLONE_LAPSES
        {
            own.processes.retain(|it| it.incarnation == self.id);
            let others = clones.iter().filter(|it| it.incarnation != self.id);
            own.processes.extend(others.cloned());
        }
        replicas
    }

    pub(crate) fn heard_replicas(&self) -> Vec<ReplicaStatus> {
        let processes = self.group.status().processes;
        let slots = (0..).zip(self.fellows.pinned());
        let replica = |(slot, &platform)| {
            let of_slot = processes.iter().filter(|it| it.peer.slot == slot);
            ReplicaStatus {
                slot,
                platform,
                processes: of_slot.filter_map(|it| self.process(it)).collect(),
            }
        };
        slots.map(replica).collect()
    }

    fn process(&self, process: &ProcessStatus) -> Option<ReplicaProcess> {
        let incarnation = IncarnationId(process.peer.incarnation);
        let me = (incarnation == self.id).then_some(&self.me);
        let fellow = me.or_else(|| self.fellows.get(&incarnation))?;
        let role = match process.role {
            Role::Leader => "leader",
            Role::Voter => "voter",
            Role::Learner => "learner",
            Role::Outside => "outside",
        };
        Some(ReplicaProcess {
            incarnation,
            region: fellow.region.clone(),
            release: fellow.release,
            role: role.into(),
            applied: process.applied.index,
            round_trip_ms: process.round_trip.map(millis),
        })
    }

    fn seated(&self, slot: &Slot) -> Option<&Seated> {
        self.census.seated.get(&slot.incarnation.as_ref()?.id)
    }

    fn is_storing(&self, slot: &Slot) -> bool {
        let is_hung = |it: &Seated| {
            it.report
                .as_ref()
                .is_some_and(|it| it.0.waits.is_disk_hung())
        };
        (self.seated(slot)).is_some_and(|it| it.is_storing(self.now()) && !is_hung(it))
    }

    fn node(&self, slot: &Slot) -> NodeStatus {
        let seated = self.seated(slot);
        let report = seated.and_then(|it| it.report.as_ref());
        NodeStatus {
            node: slot.node,
            live: seated.is_some_and(|it| it.live_report(self.now()).is_some()),
            age_ms: report.map(|&(_, at)| self.age_ms(at)),
            report: report.map(|(report, _)| report.clone()),
        }
    }

    fn margin(&self) -> Margin {
        let (state, view) = (self.state(), &self.state().view);
        let is_member = |slot: &Slot| slot.state == SlotState::Member;
        let counts = |slot: &Slot| slot.state != SlotState::Trial;
        let (slots, members) = (state.count(counts), state.count(is_member));
        let storing = state.count(|slot| counts(slot) && self.is_storing(slot));
        let members_storing = state.count(|slot| is_member(slot) && self.is_storing(slot));
        let spare = |storing: usize, of: usize| storing as i32 - (of / 2 + 1) as i32;
        let regions: BTreeSet<_> = view.slots.values().map(|slot| &slot.region).collect();
        let is_critical = |region: &&String| {
            let elsewhere = |slot: &Slot| slot.region != **region && self.is_storing(slot);
            !view.is_quorum(&self.census.storers(view, self.now(), elsewhere))
        };
        // With members in three regions, those that store a block must span two.
        let homes = view.slots.values().filter(|it| is_member(it));
        let homes = BTreeSet::from_iter(homes.map(|it| &it.region));
        let abroad = homes.iter().filter(|_| homes.len() >= 3).map(|&home| {
            state.count(|it| is_member(it) && it.region != *home && self.is_storing(it)) as i32 - 1
        });
        let of_majority = spare(storing, slots).min(spare(members_storing, members));
        Margin {
            slots: slots as u32,
            members: members as u32,
            members_storing: members_storing as u32,
            spare: abroad.fold(of_majority, i32::min),
            critical_regions: regions.into_iter().filter(is_critical).cloned().collect(),
        }
    }

    fn removal(&self) -> Option<Removal> {
        let slots = self.state().view.slots.values();
        let members = slots.filter(|slot| slot.state == SlotState::Member);
        let (leaving, staying): (Vec<_>, Vec<_>) = members.partition(|slot| slot.leaving);
        let missing = staying.iter().filter(|slot| !self.is_storing(slot));
        let height = |slot| self.seated(slot)?.live_report(self.now())?.height;
        (!leaving.is_empty()).then(|| Removal {
            leaving: leaving.iter().map(|slot| slot.node).collect(),
            needed: staying.len() as u32 / 2 + 1,
            missing: missing.map(|slot| slot.node).collect(),
            best_height: staying.iter().filter_map(|slot| height(slot)).max(),
        })
    }
}

pub(crate) fn cut_pairs(processes: &[ProcessStatus]) -> Vec<(u8, u8)> {
    let pairs = (processes.iter()).flat_map(|one| processes.iter().map(move |other| (one, other)));
    let cut = pairs.filter_map(|(one, other)| {
        let (low, high) = (one.peer.slot, other.peer.slot);
        let is_cut = !one.hears.contains(&high) && !other.hears.contains(&low);
        (low < high && is_cut).then_some((low, high))
    });
    cut.collect()
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use kedge_consensus::{Peer, Position};

    use super::*;

    fn process(slot: u8, hears: &[u8]) -> ProcessStatus {
        let (incarnation, stored) = ([slot; 32], Position::default());
        ProcessStatus {
            peer: Peer { slot, incarnation },
            role: Role::Voter,
            applied: stored,
            stored: Some(stored),
            round_trip: None,
            hears: hears.into(),
            is_fit: true,
        }
    }

    #[test]
    fn a_replica_tells_of_the_others_cut_links() {
        let processes = [process(0, &[1, 2]), process(1, &[0]), process(2, &[0])];
        assert_eq!(cut_pairs(&processes), [(1, 2)]);
    }
}
