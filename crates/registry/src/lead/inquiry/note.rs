//! What the witnesses' note asks of a recovery, if the registry may lack what they have confirmed.

use kedge_core::foundings::sets;
use kedge_witness::Note;

use super::{
    Review,
    histories::{Choice, has_passed},
};
use crate::{
    admin::Missing,
    lead::claims,
    state::{Command, WitnessStep},
};

impl<'a> Review<'a> {
    pub(super) fn note(&self) -> Option<&'a Note> {
        claims::word(self.cx).ok()?.note
    }

    /// † Those that old disks name have been told of their successors, and of nothing since.
    pub(super) fn later_witnesses(&self) -> Option<Command> {
        let named = &self.note()?.witnesses;
        (named.edition > self.cx.state().witnesses().edition)
            .then(|| Command::Witness(WitnessStep::Follow(named.clone())))
    }

    /// † Or former admins could put old disks back, and accept the loss of their successors.
    pub(super) fn require_noted_admins(&self) -> Result<(), String> {
        let line = sets(&self.cx.state().view.policy.successions);
        let mut line = [&self.cx.trust.admins].into_iter().chain(line);
        match self.note().map(|it| it.admins) {
            Some((set, key)) if !line.any(|it| it.hash() == set) => Err(format!(
                "the witnesses know of later admins than those who signed, such as key {key:.8}: have those sign `kedge recover`"
            )),
            _ => Ok(()),
        }
    }

    pub(super) fn risk_of_lost_orders(&self, choice: &Choice) -> Option<String> {
        let (era, epoch) = self.note()?.ordered;
        // † Only a key node's view tells. This log lacks the note, and may have counted up to that epoch anew.
        let is_kept = self.is_shown(era, epoch) && has_passed(choice.view, era, epoch);
        (!is_kept).then(|| {
            "the witnesses remember an order or a recovery that no key node has shown: bring back a node with a current disk"
                .into()
        })
    }

    /// † These disks may have the writes that an accepted loss gave up, and those come back only by name.
    pub(super) fn require_name_to_undo_a_loss(&self, choice: &Choice) -> Result<(), String> {
        let undoes_one = self
            .note()
            .is_some_and(|it| it.founding > choice.view.founding());
        if !undoes_one || self.inquiry.keep.is_some() {
            return Ok(());
        }
        let nodes = self.panel.witnesses.values().filter(|it| it.may_be_whole());
        let best = nodes.max_by_key(|it| it.tip().map(|it| (it.term, it.height)));
        Err(format!(
            "these disks are from before an accepted loss, and would bring back what it gave up: bring back a node with a \
             current disk. To go on from an old one all the same{}, {}",
            String::from_iter(best.map(|it| format!(", such as node {}", it.node))),
            self.histories().how_to_keep()
        ))
    }

    /// † The admins sign for this very note, so an order that a host holds back covers no later one.
    pub(super) fn missing(&self, choice: &Choice) -> Option<Missing> {
        self.note().map(|note| Missing {
            rank: note.rank,
            version: note.written.version,
            were_removed: note.witnesses.members.is_empty(),
            actions: self.risk_of_lost_orders(choice).map(|_| note.actions),
        })
    }
}
