//! Which key this node writes under: that of the last view which it has checked, and no other.
//!
//! An admission comes before any check of the registry, so its keys only open files.

use std::time::Duration;

use kedge_core::{guard::Guard, ids::IncarnationId, keying::Keying};

use super::{Node, disk::Disk};
use crate::{aside::start_empty, knowledge::Known};

const RETRY: Duration = Duration::from_secs(1);

impl Node {
    /// For a view that has been checked against `known`. Returns whether the disk is in step with it.
    pub(super) fn follow_keys(&mut self, known: &Known, stored: u64, is_current: bool) -> bool {
        let (view, note) = (self.cx.view.clone(), &mut self.enrolment.key_note);
        if note.is_awaited() || view.epoch == 0 {
            return true;
        }
        let keying = Keying::at(&view, stored);
        // Blocks that have not been checked against this view may be of another founding.
        let is_misdated = known.store.is_some()
            && note.get().map_or(view.era > 0, |Keying { given_at, .. }| {
                (given_at.era, given_at.founding) != (keying.given_at.era, keying.given_at.founding)
            });
        match note.get() {
            Some(noted) if !noted.is_in(&view) => {
                // † Only a recovery gives keys up, and only a check of this very note shows that one has.
                let is_given_up = is_current
                    && known.keying.as_ref() == Some(noted)
                    && view.era > noted.given_at.era;
                if is_given_up {
                    self.disk.give_up();
                }
                return false;
            }
            // † Or it could not tell that a later founding has given up this era's blocks.
            _ if is_misdated => note.set(keying, &mut self.cx),
            Some(noted) if noted.covers(&keying) => {}
            _ if keying.is_first() => {}
            _ => note.set(keying, &mut self.cx),
        }
        if self.enrolment.write_as_in(&view, &self.setup) {
            self.give_store_its_key();
        }
        // An admission may be newer than the round.
        let (held, guards) = (self.enrolment.guards(), &view.policy.custody.guards);
        self.has_stray_guards =
            is_current && known.guards == held.len() && held.iter().any(|it| !guards.contains(it));
        true
    }

    /// The guards that this process has keys under. Its replicas must be held to each.
    pub fn guards(&self) -> &[Guard] {
        self.enrolment.guards()
    }

    /// † Another history's guard would bar this one's later replicas. What its keys have opened goes with it.
    pub(super) fn drop_stray_guards(&mut self) {
        // A recovery may go on to adopt it. A job's result is for the store that began it.
        self.has_stray_guards &= !self.role.is_fenced() && !self.knowledge.is_rolled_back();
        if self.cx.jobs == 0 && std::mem::take(&mut self.has_stray_guards) {
            self.close_store();
            self.enrolment.drop_stray_guards();
        }
    }

    pub(super) fn close_store(&mut self) {
        self.disk.close();
        self.catch_up = Default::default();
        self.role.step_down();
    }

    /// A node that runs alone keeps its disk, since the admins may be going back to it.
    pub(super) fn note_company(&mut self, peer: &IncarnationId, era: u32) {
        if era == self.cx.view.era && self.cx.seat_of(peer).is_some() {
            self.disk.on_company(self.cx.now);
        }
    }

    /// Before it takes another block.
    pub(super) fn give_store_its_key(&mut self) {
        if let Some((ledger, key)) = self.disk.ledger_mut().zip(self.enrolment.present_key()) {
            ledger.store.add_key(key.clone());
        }
    }

    /// † Its next boot could not read what it has, so it must not vouch for that.
    pub(super) fn give_up_the_disk(&mut self) {
        let Disk::GivenUp { empty_at, .. } = &mut self.disk else {
            return;
        };
        // A job's result is for the store that began it.
        if self.cx.jobs > 0 || !self.cx.every(empty_at, RETRY) {
            return;
        }
        self.close_store();
        if let Err(error) = start_empty(&*self.setup.disk, self.cx.view.era) {
            return tracing::warn!("cannot set its data aside, and waits: {error}");
        }
        self.disk.take_back();
        let view = self.cx.view.clone();
        (self.enrolment.key_note).set(Keying::of(&view), &mut self.cx);
        self.enrolment.write_as_in(&view, &self.setup);
        self.enrolment.drop_stray_guards();
        self.rounds.want();
    }
}
