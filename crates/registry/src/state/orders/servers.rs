//! Orders about the servers: their releases, their slots, their format and their time.

use std::collections::BTreeSet;

use kedge_core::{
    custody::CustodyChange,
    format::Format,
    ids::{Hash, NodeId, PublicKey},
    policy::{PolicyChange, ReleaseState, Subject},
    roots::RootChange,
    view::{Slot, SlotState, View},
};

use super::{
    plan::{Planned, Planner, Refusal, Step, unfit_unless},
    signed::require,
};
use crate::admin::SetTime;

impl Planner<'_> {
    pub(super) fn set_release(&mut self, release: Hash, new: ReleaseState) -> Planned {
        let now = self.policy.releases.get(&release).copied();
        self.about(format!("release {release}"));
        self.replaces(now, new);
        require(
            now != Some(ReleaseState::Revoked),
            "that release is revoked: restore it, or build another",
        )?;
        let set = Step::Set(PolicyChange::Release(release, new));
        self.within_limits(Vec::from_iter((now != Some(new)).then_some(set)))
    }

    pub(super) fn replace_replica(&mut self, slot: u8, platform: NodeId) -> Planned {
        let policy = self.policy;
        self.about(format!("replica {slot}"));
        // † Its successor starts empty, and nobody is left to give it the log or the later roots.
        unfit_unless(
            policy.replicas.len() != 1,
            "the registry's only replica can't be replaced: move its folder and its key to the new machine, or restore a backup as a new cluster",
        )?;
        // Folders remember either kind as a former replica, also after `node restore`.
        unfit_unless(
            !policy.custody.roots.former_replicas.contains(&platform)
                && !policy.standings.contains_key(&Subject::Node(platform)),
            "that platform has been a replica before, or revoked: make a new key on its machine",
        )?;
        let former = policy.replicas.get(usize::from(slot));
        let former = former.ok_or_else(|| format!("there is no registry slot {slot}"))?;
        require(
            !policy.replicas.contains(&platform) && !policy.banned_platforms.contains(&platform),
            "that platform is revoked or has a registry slot: issue a new one",
        )?;
        let roots = |change| Step::Set(PolicyChange::Custody(CustodyChange::Roots(change)));
        Ok(vec![
            Step::Set(PolicyChange::Replica { slot, platform }),
            roots(RootChange::Depart(*former)),
            // The one that leaves knows the present root.
            roots(RootChange::Order),
            Step::GuardDisks,
        ])
    }

    pub(super) fn set_min_nodes(&mut self, count: u16, drop_above: Option<u16>) -> Planned {
        let before = (self.policy.min_nodes, self.policy.drop_silent_above);
        self.about("min_nodes");
        let changes = before != (count, drop_above);
        match before {
            // As at format 4.
            (min_nodes, None) => self.rests_on(Some(min_nodes), changes),
            _ => self.rests_on(before, changes),
        }
        if before.1.is_some() && drop_above.is_none() {
            self.takes_away(["the dropping of silent members".into()]);
        }
        require(count > 0, "min_nodes must be at least 1")?;
        let mut steps = vec![Step::SetMinimum(count), Step::RetireBanned];
        let drop_silent = Step::Set(PolicyChange::DropSilentAbove(drop_above));
        steps.extend((before.1 != drop_above).then_some(drop_silent));
        Ok(steps)
    }

    /// A refusal leaves no record, so that an autoscaler's retries don't fill the admin log.
    pub(super) fn remove_as(&mut self, issuer: PublicKey, nodes: &[NodeId]) -> Planned {
        let own = self.state.issuers().filter(|it| it.1 == issuer);
        let own = BTreeSet::from_iter(own.map(|(node, _)| node));
        if let Some(node) = nodes.iter().find(|it| !own.contains(it)) {
            let why = format!("node {node} is not this issuer's, or has left already");
            return Err(Refusal::Unfit(why));
        }
        let floor = (self.state.drop_floor()).unwrap_or(self.state.minimum().into());
        let goes = |it: &Slot| {
            it.state == SlotState::Member && !it.is_removed() && nodes.contains(&it.node)
        };
        // † Or one key could shrink the majority to a single machine.
        unfit_unless(
            self.view.spare_among(floor, goes).len() == self.state.count(goes),
            &format!(
                "that would leave fewer than {floor} members, or end one of their three regions: \
                 add nodes first, or have the admins remove these"
            ),
        )?;
        Ok(vec![Step::Remove(nodes.into())])
    }

    pub(super) fn remove(&mut self, nodes: &[NodeId], accepts_loss: bool) -> Planned {
        let view = self.view;
        let slot_of = |node| view.slots.values().find(|it| it.node == node);
        let is_done = |it: &Slot| {
            if accepts_loss {
                it.accepts_loss
            } else {
                it.is_removed()
            }
        };
        self.about("removal");
        let changes = (nodes.iter()).any(|&it| slot_of(it).is_none_or(|it| !is_done(it)));
        // † A leftover proposal must not excuse them at a later restart, after they have come back and stored more.
        match accepts_loss && view.format >= Format::V6 {
            true => self.rests_on(view.branches.since_epoch(), changes),
            false => self.rests_on((), changes),
        }
        self.takes_away(
            accepts_loss
                .then(|| "any writes and revocations that only these nodes remember".into()),
        );
        let is_unknown =
            |it: &&NodeId| slot_of(**it).is_none() && self.state.find_dropped(it).is_none();
        if let Some(node) = nodes.iter().find(is_unknown) {
            return Err(format!("node {node} has no slot: see `kedge node list`").into());
        }
        let staying = self.state.count(|slot| {
            slot.state == SlotState::Member && !slot.leaving && !nodes.contains(&slot.node)
        });
        require(
            staying > 0 || !view.secret.is_anchored(),
            "that would leave no member, and so no data: add nodes first",
        )?;
        match self.shrinks_the_majority(nodes) {
            Some(_) if accepts_loss => self.takes_away([
                "later writes, if the replicas go back to before this removal and the removed nodes have not heard of it".into(),
            ]),
            Some(why) => return Err(Refusal::Unfit(why)),
            None => {}
        }
        let mut steps = vec![Step::Remove(nodes.into())];
        steps.extend(accepts_loss.then(|| Step::AcceptLoss(nodes.into())));
        Ok(steps)
    }

    /// Why only an accepted loss can remove these nodes.
    fn shrinks_the_majority(&self, nodes: &[NodeId]) -> Option<String> {
        let lasts = |it: &Slot| it.state == SlotState::Member && !it.is_removed();
        let left = (self.state).count(|it| lasts(it) && !nodes.contains(&it.node));
        let minimum = self.state.minimum();
        // † So few could store a write while the removed run on unawares, and those would skip the roll call under old replicas.
        let is_smaller = left / 2 < usize::from(minimum) / 2;
        let is_due = self.view.format >= Format::V7 && self.view.secret.is_anchored();
        let remedy = match minimum > self.policy.min_nodes {
            true => "Most members have not yet saved the lower minimum: bring them back",
            false => "Add nodes first, or lower `kedge node minimum` while most members run",
        };
        (is_due && is_smaller && left < self.state.count(lasts)).then(|| {
            format!(
                "that would leave {left} of at least {minimum} members, and a rollback of the registry could \
                 then lose their writes unnoticed. {remedy}, or agree to that with --accept-loss"
            )
        })
    }

    pub(super) fn excuse_absent(&mut self, stands: bool) -> Planned {
        self.about("absent members");
        self.replaces(Some(self.policy.excuses_absent), stands);
        Ok(vec![Step::Set(PolicyChange::ExcuseAbsent(stands))])
    }

    pub(super) fn cancel_removal(&mut self) -> Planned {
        self.about("removal");
        self.rests_on((), self.view.slots.values().any(|it| it.is_removed()));
        Ok(vec![Step::CancelRemoval])
    }

    pub(super) fn raise_format(&mut self, format: Format) -> Planned {
        let now = self.view.format;
        self.rests_on((), now < format);
        require(
            format.is_known() && format >= now,
            format!("the format is {now}, and can't become {format}"),
        )?;
        // A node may have rebooted into an older release since a replica checked.
        check_nodes(self.view, format, &self.signed.readers)?;
        let mut steps = vec![Step::Raise(format)];
        steps.extend((self.policy.custody.guards.is_empty()).then_some(Step::GuardDisks));
        Ok(steps)
    }

    pub(super) fn set_time(&mut self, time: SetTime) -> Planned {
        self.about("time");
        Ok(vec![Step::SetTime(time)])
    }
}

/// Whether the release of every slot is among `readers`.
pub(crate) fn check_nodes(
    view: &View,
    format: Format,
    readers: &BTreeSet<Hash>,
) -> Result<(), String> {
    let mut slots = view.incarnations();
    match slots.find(|(_, _, current)| !readers.contains(&current.release)) {
        Some((_, slot, current)) => Err(format!(
            "node {} has release {:.16}, which is not known to read format {format}: \
             upgrade, start or remove that node first",
            slot.node, current.release
        )),
        None => Ok(()),
    }
}
