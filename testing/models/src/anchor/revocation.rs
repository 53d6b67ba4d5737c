//! One client's revocation, which hosts may keep from any sequencer for as long as they like.

use super::{Action, Anchor, Rule, State};
use crate::set::Set;

pub const CUT_OFF: &str = "once a revocation is done, only blocks that it judged are anchored";
pub const SAME_TERM: &str = "a revocation is done without a new term, past a block in flight";

#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Revocation {
    is_ordered: bool,
    /// The terms whose sequencer knows of it, and the blocks that they made since.
    terms: Set,
    blocks: Set,
    /// In the registry's belief.
    is_judged: bool,
    /// The admin has been told so.
    is_done: bool,
    pub is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Order,
    Learn { term: u8 },
    Done,
}

impl Anchor {
    pub(super) fn revocation_steps(&self, state: &State) -> impl Iterator<Item = Step> {
        let it = state.revocation;
        let ignorant = Set::below(state.terms.len() as u8).minus(it.terms);
        let learn =
            (ignorant.iter().map(|term| Step::Learn { term })).filter(move |_| it.is_ordered);
        let may_end = it.is_judged || (it.is_ordered && !self.rules.on(Rule::DoneOnceJudged));
        let order = (self.size.revokes && !it.is_ordered).then_some(Step::Order);
        learn.chain(order).chain(may_end.then_some(Step::Done))
    }

    /// `None` if the registry refuses the action.
    pub(super) fn follow_revocation(
        &self,
        before: &State,
        action: Action,
        after: &State,
    ) -> Option<Revocation> {
        let mut it = before.revocation;
        match action {
            Action::Revocation(Step::Order) => it.is_ordered = true,
            Action::Revocation(Step::Learn { term }) => it.terms = it.terms.with(term),
            Action::Revocation(Step::Done) => it.is_done = true,
            Action::Grant { .. } if it.is_ordered => {
                it.is_judged = true;
                if self.rules.on(Rule::TermBeginsInformed) {
                    it.terms = it.terms.with(before.terms.len() as u8);
                }
            }
            Action::Sequence { term } if it.terms.has(term) => {
                it.blocks = it.blocks.with(before.blocks.len() as u8);
            }
            Action::Anchor { block } | Action::Carry { block }
                if it.is_ordered && !self.rules.on(Rule::DoneOnceJudged) =>
            {
                it.blocks.has(block).then_some(())?;
            }
            Action::Anchor { block } => {
                it.is_judged |= match self.rules.on(Rule::BlocksOwnFloor) {
                    true => it.blocks.has(block),
                    false => it.terms.has(before.term(block)),
                };
            }
            _ => {}
        }
        let new = after.chain(after.head).minus(before.chain(before.head));
        it.is_broken |= it.is_done && !it.blocks.includes(new);
        Some(it)
    }
}

impl State {
    pub(super) fn is_cut_off_in_first_term(&self) -> bool {
        let unjudged = self.chain(self.head).minus(self.revocation.blocks);
        self.revocation.is_done && self.terms.len() == 1 && unjudged.len() > 1
    }
}
