//! The check that needs no leader: each voter names a bound on what its log can lead to, and a quorum's highest counts.
//!
//! The epoch, the height and cluster time only rise along a log. So a bound misses a commit only if the entries that it
//! counts do. A round is followed only for such answers, since one that has the commit raises the result.

use super::raft::{Config, Entry};
use super::{Registry, Rule, State};
use crate::set::Set;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Ask,
    Answer { process: u8 },
}

#[derive(Clone, Copy, PartialEq, Hash)]
pub(super) struct Canvass {
    /// The newest commit when the round started.
    due: u8,
    /// What the first answer named.
    config: Option<Config>,
    stale: Set,
}

impl Registry {
    pub(super) fn stand_steps(&self, state: &State, offer: &mut impl FnMut(Step)) {
        let Some(round) = state.canvass else {
            return (state.committed > 0)
                .then(|| offer(Step::Ask))
                .unwrap_or(());
        };
        for process in state.alive().minus(round.stale).iter() {
            let Some((config, bound)) = self.stand_of(state, process) else {
                continue;
            };
            let is_alike = round.config.is_none_or(|it| it == config);
            if (is_alike || !self.rules.on(Rule::SameVoters)) && !bound.chain.has(round.due) {
                offer(Step::Answer { process });
            }
        }
    }

    pub(super) fn take_stand_step(&self, state: &mut State, step: Step) {
        state.canvass = match step {
            Step::Ask => Some(Canvass {
                due: state.committed,
                config: None,
                stale: Set::default(),
            }),
            Step::Answer { process } => state.canvass.map(|round| Canvass {
                config: (round.config).or(self.stand_of(state, process).map(|it| it.0)),
                stale: round.stale.with(process),
                ..round
            }),
        };
    }

    pub(super) fn accepted_stale_stand(&self, state: &State) -> bool {
        let is_accepted = |it: Canvass| it.config.is_some_and(|of| self.elects(of, it.stale));
        state.canvass.is_some_and(is_accepted)
    }

    /// The last applied entries of the voters that would make a quorum now, while no leader runs.
    pub(super) fn standing_alone(&self, state: &State) -> impl Iterator<Item = Entry> {
        let others = state.alive().minus(state.leaders());
        let config_of = move |process| self.stand_of(state, process).map(|it| it.0);
        let has_quorum = move |process| {
            let alike = others.filter(|it| config_of(it) == config_of(process));
            config_of(process).is_some_and(|config| self.elects(config, alike))
        };
        (others.filter(has_quorum).iter()).map(|it| state.entry(state.process(it).commit))
    }

    fn elects(&self, config: Config, standing: Set) -> bool {
        let slots = standing.intersection(config.voters).len();
        config
            .halves()
            .all(|voters| standing.is_majority_of(voters))
            && 2 * slots > self.size.slots
    }

    /// Its voters, and the last entry that its bound counts.
    fn stand_of(&self, state: &State, process: u8) -> Option<(Config, Entry)> {
        let own = *state.process(process);
        let own = match own.pledged {
            Some(group) => self.in_group(state, process, group)?,
            None => own,
        };
        let applied = state.entry(own.commit);
        let waiting = state.binding(own.log, own.commit).iter();
        let mut waiting = waiting.map(|it| state.entry(it));
        let mut duties = state.binding(own.log, applied.known).iter();
        let voters = applied.config.voters.union(applied.config.outgoing);
        let is_on_duty = duties.all(|it| state.entry(it).off_duty == applied.off_duty)
            && (voters.iter()).all(|it| !applied.off_duty.has(state.process(it).slot));
        let stands = waiting.all(|it| it.config == applied.config)
            && (is_on_duty || !self.rules.on(Rule::StandOnDuty));
        let bound = match self.rules.on(Rule::BoundWhatWaits) {
            true => state.entry(own.log),
            false => applied,
        };
        stands.then_some((applied.config, bound))
    }
}
