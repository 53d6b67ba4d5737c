//! How far this node's log has got, for a note outside its data folder.
//!
//! A volume that is not mounted yet shows an empty folder, or an old one. Its node may be the only one that has the
//! last writes, so that folder must not answer for it. A folder that is truly lost looks the same. So the node tells
//! the registry what the note says, and nothing waits for it if the others have all of that.

use kedge_core::{
    branches::Mark,
    format::Format,
    log::{ERA_SHIFT, Head, Header, Highest},
};

use super::Node;

/// The last stored block that had a write, or followed an order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reached {
    term: u64,
    version: u64,
    epoch: u64,
}

#[derive(Default)]
pub(super) struct Progress {
    noted: Reached,
    is_news: bool,
    /// Whether the folder is yet to show that it has that block, or has gone on without it.
    is_lacking: bool,
    /// Whether the cluster's replicas are known to read [`Self::lacked_epoch`]. An empty folder has no view to tell.
    may_tell_epoch: bool,
}

/// What a registry that has started cold may have lost, as far as only the note can tell.
pub(super) enum Shortfall {
    Nothing,
    WritesUpTo(u64),
    /// An order or a term, for which no other member's word can stand in.
    History,
}

impl Reached {
    fn mark(&self) -> Mark {
        Mark::of_epoch((self.version >> ERA_SHIFT) as u32, self.epoch)
    }

    fn of(header: &Header) -> Self {
        Self {
            term: header.term,
            version: header.version,
            epoch: header.floor,
        }
    }
}

impl From<[u64; 3]> for Reached {
    fn from([term, version, epoch]: [u64; 3]) -> Self {
        Self {
            term,
            version,
            epoch,
        }
    }
}

impl From<Reached> for [u64; 3] {
    fn from(it: Reached) -> Self {
        [it.term, it.version, it.epoch]
    }
}

impl Progress {
    pub fn on_opened(&mut self, tip: &Header) {
        self.is_lacking &= Reached::of(tip) < self.noted;
        if self.is_lacking {
            tracing::warn!(
                "its data directory lacks blocks that it had stored, so a restarted cluster may wait for this node. \
                 Mount its volume. If those are gone for good, delete its note `reached-node-…`, and restart it"
            );
        }
    }

    pub fn lacked_epoch(&self) -> Option<Mark> {
        (self.is_lacking && self.may_tell_epoch).then(|| self.noted.mark())
    }

    pub fn lacked(&self) -> Option<Highest> {
        let Reached { term, version, .. } = self.noted;
        self.is_lacking.then_some(Highest { term, version })
    }
}

impl Node {
    /// Before its store opens: what [`Self::take_reached`] last gave in an earlier boot, and the highest format seen.
    pub fn recall(&mut self, noted: Reached, format: Format) {
        self.progress.may_tell_epoch = format >= Format::V8;
        (self.progress.noted, self.progress.is_lacking) = (noted, noted != Reached::default());
    }

    /// What to note, if that has changed. The data folder has synced it.
    pub fn take_reached(&mut self) -> Option<Reached> {
        std::mem::take(&mut self.progress.is_news).then_some(self.progress.noted)
    }

    /// This block is synced.
    pub(super) fn note_stored(&mut self, head: Head) {
        let Some(new) = (self.disk.ledger().and_then(|it| it.header_of(head))).map(Reached::of)
        else {
            return;
        };
        let stamp = &self.knowledge.stamp;
        let has_gone_on = self.may_vote()
            && self.cx.view.branches.on_probation(stamp.stored).is_none()
            && head.height >= stamp.head.height;
        let it = &mut self.progress;
        let differs = (new.version, new.epoch) != (it.noted.version, it.noted.epoch);
        // † A start on the wrong folder must not lower the note, nor may a tail that a roll call has set aside.
        if (differs || it.is_lacking) && (new >= it.noted || has_gone_on) {
            (it.noted, it.is_news, it.is_lacking) = (new, true, false);
        }
    }

    pub(super) fn shortfall(&self) -> Shortfall {
        let (view, noted) = (&self.cx.view, self.progress.noted);
        let start = view.branches.on_probation(self.knowledge.stamp.stored);
        let is_excused = view.policy.excuses_absent
            || view.policy.custody.witnesses.are_in_force()
            || (self.cx.seat).is_some_and(|it| view.slots[&it].accepts_loss);
        let is_owed = self.progress.is_lacking && !is_excused && !view.has_left(&noted.mark());
        let Some(start) = start.filter(|_| is_owed) else {
            return Shortfall::Nothing;
        };
        // † Its silence holds everything up, as that of a member that is off.
        if !view.has_been_through(noted.epoch) || noted.term > start.after.term {
            return Shortfall::History;
        }
        // † They may have been acknowledged. As with a log that can't be opened, another member must have them.
        let has_more = noted.version > start.version.least();
        // † Versions say nothing across terms, and an earlier one's stray tail may have the higher.
        let has_rivals = (view.branches).ends_a_doubt(noted.term, self.knowledge.stamp.stored);
        match (has_more, has_rivals) {
            (false, _) => Shortfall::Nothing,
            (true, false) => Shortfall::WritesUpTo(noted.version),
            (true, true) => Shortfall::History,
        }
    }
}
