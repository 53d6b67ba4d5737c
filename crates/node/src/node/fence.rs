//! This node's part in a recovery: it stops, and tells all that it knows.

use std::time::Duration;

use kedge_core::{
    ids::Nonce,
    keying::Keying,
    log::Highest,
    session::{DiskReport, Fenced, ToRegistry},
};

use super::{
    Node,
    role::{Fence, Role},
};
use crate::{
    opening::Opening,
    write::{ledger::Ledger, relay::Relay},
};

const RETRY: Duration = Duration::from_millis(300);

impl Node {
    pub(super) fn on_fence(&mut self, attempt: Nonce, keeps_all: bool, slot: u8) {
        match &mut self.role {
            Role::Fenced(fence) if fence.attempt == attempt => {
                (fence.keeps_all, fence.slot) = (keeps_all, slot)
            }
            _ => {
                self.role = Role::Fenced(Fence {
                    attempt,
                    keeps_all,
                    slot,
                    next_report: Duration::ZERO,
                    term_ends: None,
                    has_keys: false,
                });
                self.disk
                    .ledger_mut()
                    .into_iter()
                    .for_each(Ledger::on_fence);
                self.disk.take_back();
                self.relay = Relay::default();
            }
        }
    }

    /// A store passes over the files that it has no key for, and a rolled-back registry gives too few.
    pub(super) fn reopen_for_fence(&mut self) {
        // A job's result is for the store that began it.
        if self.role.is_fenced() && self.has_unused_keys() && self.cx.jobs == 0 {
            self.close_store();
        }
    }

    fn has_unused_keys(&self) -> bool {
        let keys = self.enrolment.disk_keys().len();
        (self.disk.ledger())
            .is_some_and(|it| it.opened_with < keys && !it.store.unread_files().is_empty())
    }

    pub(super) fn answer_fence(&mut self) {
        let (has_unused_keys, served) = (self.has_unused_keys(), self.service_to_tell());
        let Role::Fenced(fence) = &mut self.role else {
            return;
        };
        if !self.cx.every(&mut fence.next_report, RETRY) {
            return;
        }
        // Each view that the recovery adopts may call for more.
        self.enrolment.ask_again();
        let saved = self.knowledge.signed_view();
        let noted = self.enrolment.key_note.get();
        let tells_more = |it: &&Keying| {
            saved.is_none_or(|saved| !it.is_in(&saved.view) || it.given_at.era > saved.view.era)
        };
        let keying = noted.filter(tells_more).cloned();
        let key_generation = self.enrolment.key_generation();
        let disk = match self.disk.ledger() {
            // † Without all its keys, a full disk seems older than it is, or empty.
            _ if !fence.has_keys || has_unused_keys => None,
            Some(ledger) => {
                fence.term_ends.take_if(|(tip, _)| *tip != ledger.tip());
                let read = || (ledger.tip(), ledger.term_ends());
                Some(DiskReport {
                    anchored: ledger.applied(),
                    // † A damaged value hides no write, and peers mend it afterwards.
                    tip: (ledger.store.has_all_records()).then(|| ledger.tip_header().clone()),
                    term_ends: fence.term_ends.get_or_insert_with(read).1.clone(),
                    applied_version: Some(ledger.store.applied().version),
                    other_tip: match ledger.store.has_all_records() {
                        // † A copy has the higher term, and would hide the original.
                        true => ledger.outranked_write().cloned(),
                        false => Some(ledger.tip_header().clone()),
                    },
                    applied: Some(ledger.store.applied().clone()),
                    key_generation,
                })
            }
            None if self.secret.as_ref().is_some_and(|it| it.lacks_anchored())
                && !self.enrolment.lacks_noted_keys()
                && saved.is_none_or(|it| self.enrolment.has_keys(&it.view)) =>
            {
                Some(DiskReport {
                    anchored: self.knowledge.stamp.head,
                    tip: None,
                    term_ends: Vec::new(),
                    applied_version: None,
                    applied: None,
                    other_tip: None,
                    key_generation,
                })
            }
            None => None,
        };
        let [view, unproven] = self.knowledge.views_to_show(self.cx.now);
        // A store that can't be opened still shows how far its log went.
        let log_ends = [
            self.disk.unconfirmed_log_end(),
            self.knowledge.noted_log_end(),
        ];
        let log_ends = log_ends
            .into_iter()
            .flatten()
            .filter(|it| it.head.height > 0);
        let stamps = log_ends.chain(self.knowledge.testimony());
        let stamp = stamps.max_by_key(|it| (it.era, it.head.height));
        // † A folder that is behind its note is no answer, unless the others have all that it lacks.
        let lacked = self.progress.lacked();
        let highest_stored = match self.disk.opening().and_then(Opening::highest_stored) {
            Some(own) => Some(lacked.map_or(own, |it| Highest {
                term: it.term.max(own.term),
                version: it.version.max(own.version),
            })),
            None => lacked.filter(|_| disk.is_some()),
        };
        // † The order's accepted loss may have lapsed, which only the leader knows.
        let tells_all = fence.keeps_all || self.progress.lacked_epoch().is_some();
        let report = ToRegistry::Fenced(Box::new(Fenced {
            attempt: fence.attempt,
            view,
            unproven,
            keying,
            stamp,
            disk,
            served,
            noted: self.progress.lacked_epoch(),
            was_paused: self.cx.was_paused(),
            highest_stored: highest_stored.filter(|_| tells_all && fence.has_keys),
        }));
        // † The replica that fenced it may be gone, and only an answer to this lifts the fence.
        let best = self.replicas.best(self.cx.now);
        if best != fence.slot {
            self.cx.tell_registry(best, report.clone());
        }
        self.cx.tell_registry(fence.slot, report);
        // The view that the recovery adopts may revoke this node, and nothing else of its report counts then.
        if let Some(proof) = self.cx.proofs.kept() {
            self.cx.tell_registry(fence.slot, ToRegistry::Prove(proof));
        }
    }
}
