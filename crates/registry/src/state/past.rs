//! Keeps the record of the [past](Past), and gives it up once the disks may have left a history behind.

use std::borrow::Cow;

use kedge_core::{
    format::Format,
    ids::NodeId,
    status::Refusal,
    view::{Change, View},
};

use super::State;
use crate::{
    candidate::MAX_SLOTS,
    roll_rule::{NO_LONE_MEMBER, Past, Roster},
};

impl State {
    /// `view` is this state's, or an earlier one.
    pub fn past(&self, view: &View) -> Cow<'_, Past> {
        match self.view.format >= Format::V8 {
            true => Cow::Borrowed(&self.past),
            false => Cow::Owned(self.unrecorded_past(view)),
        }
    }

    /// As much as earlier formats tell.
    fn unrecorded_past(&self, view: &View) -> Past {
        let mut past = Past::of_view(&Roster::of(view));
        if self.has_any_left(view) {
            past.lose();
        }
        past
    }

    fn has_any_left(&self, view: &View) -> bool {
        let has_left = |node: &NodeId| view.seat_of_node(node).is_none();
        self.trails_ended_ms.keys().any(has_left)
            || self.departed.iter().any(|it| it.1 == Refusal::Removed)
    }

    /// With the first members.
    pub(super) fn begin_past(&mut self) {
        self.begin_past_with(u16::MAX);
    }

    /// Earlier formats keep no former minimum, so it takes the default for that.
    pub(super) fn begin_past_at_the_raise(&mut self) {
        if !self.has_any_left(&self.view) {
            self.begin_past_with(NO_LONE_MEMBER);
        }
    }

    fn begin_past_with(&mut self, at_most: u16) {
        let view = &self.view;
        // † Nobody is known to have vouched for a cold start before now.
        if view.format >= Format::V8 && view.secret.is_anchored() && view.branches.0.is_empty() {
            let fewest = Roster::of(view).fewest().min(at_most);
            self.change(Change::FewestEver(Some(fewest)));
            self.past = Past::of_view(&Roster::of(&self.view));
        }
    }

    /// Before a batch of changes becomes an epoch.
    pub(super) fn lower_fewest_ever(&mut self) {
        let Some(known) = self.view.fewest_ever else {
            return;
        };
        let fewest = Roster::of(&self.view).fewest();
        if self.past.count() > MAX_SLOTS {
            self.lose_the_past();
        } else if fewest < known {
            self.change(Change::FewestEver(Some(fewest)));
        }
    }

    /// After each new epoch.
    pub(super) fn note_past(&mut self) {
        match self.view.format >= Format::V8 {
            true => self.past.note(&Roster::of(&self.view)),
            false => self.past = Past::default(),
        }
    }

    /// Whether the end of this probation would give the record up.
    pub fn lacks_a_voucher(&self) -> bool {
        self.is_on_probation() && self.view.fewest_ever.is_some() && !self.descent.is_vouched
    }

    /// Members that have run on have shown that the branch of this epoch has left no block behind.
    pub(super) fn vouch(&mut self, branch: u64) {
        self.descent.is_vouched |=
            self.is_on_probation() && branch == self.view.branches.since_epoch();
    }

    pub(super) fn lose_the_past(&mut self) {
        if self.view.fewest_ever.is_some() {
            self.change(Change::FewestEver(None));
        }
    }
}
