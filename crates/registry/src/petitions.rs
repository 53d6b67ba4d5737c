//! Passes clients' [petitions](kedge_core::login) to the driver, which has the keys and the parsers for them.

use kedge_core::{
    clock::Span,
    ended::Ending,
    epoch::ForeignEpoch,
    ids::IncarnationId,
    login::{Petition, Publication, Ruling},
    session::ToNode,
};

use crate::{
    Hearing, Output, Registry,
    message::Errand,
    rounds::{Ask, Question},
};

impl Registry {
    /// From a node that has a slot.
    pub(crate) fn petition(&mut self, from: IncarnationId, id: u64, petition: Box<Petition>) {
        match *petition {
            Petition::Key | Petition::KeyOf(_) => self.hold_hearing(from, id, *petition, 0, None),
            // Without a round, a replica that is behind would let a revoked client log in.
            Petition::Sealed { .. }
            | Petition::LogIn { .. }
            | Petition::LogOut(_)
            | Petition::IsEndKept(..) => self.rounds.push(Question {
                from,
                is_stranger: false,
                ask: Ask::Petition(id, petition),
            }),
        }
    }

    pub(crate) fn hold_hearing(
        &mut self,
        from: IncarnationId,
        id: u64,
        petition: Petition,
        time_ms: u64,
        now: Option<Span>,
    ) {
        if let Petition::IsEndKept(token, epoch) = &petition {
            let ruling = Ruling::EndKept(self.is_end_kept(token, *epoch));
            let answer = ToNode::Ruling(id, ruling.into());
            return self.outputs.push_back(Output::ToNode(from, answer));
        }
        let view = self.state().view.clone();
        let hearing = Hearing {
            from,
            id,
            petition,
            view,
            time_ms,
            now,
            keepers_heard: self.state().keepers_heard.clone(),
            awaits_witnesses: self.could_lose_a_publication(),
        };
        self.outputs.push_back(Output::Hear(Box::new(hearing)));
    }

    /// No node needs the list itself: a rollback that is noticed needs a recovery, and that ends every token.
    fn is_end_kept(&self, token: &Ending, epoch: ForeignEpoch) -> bool {
        let Some(epoch) = self.state().view.own_epoch(epoch) else {
            return false;
        };
        // † A mark tells of a rollback as a saved view does, and a roll call hears one of any majority.
        let is_noted = self.have_most_noted(epoch, |it| it.saved_epoch.max(it.marked_epoch));
        // † Only the registry says which tokens have ended.
        is_noted && self.state().view.has_ended(token)
    }

    /// Its keeper repeats it until it shows in the view.
    pub fn publish(&mut self, publication: Box<Publication>) {
        self.tell_leader(Errand::Publish(publication));
    }

    /// Its node repeats it until it shows in the view.
    pub fn end_token(&mut self, token: Ending) {
        self.tell_leader(Errand::EndToken(token));
    }
}
