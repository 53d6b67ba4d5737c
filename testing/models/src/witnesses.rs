//! Witnesses, held to the guarantee of `docs/operate/witnesses.md`.
//!
//! The registry's disks are one log, which goes back to a copy from any moment. Its history is a set of events: writes, accepted
//! losses, and the replacement of a witness. The key nodes show a recovery either that log or their own newest.

use stateright::{Model, Property};

use crate::set::Set;
use crate::{Case, Rules};

const KEPT: &str = "nothing is served without an acknowledged write, unless its loss was shown";
const STAYS_LOST: &str = "a write that was given up returns only by name";
const HEIRS_RULE: &str = "former admins never rule again";
const UNATTENDED: &str = "a mere power cut needs no admin";
const RESTARTED: &str = "it restarts unattended after a write";
const RECOVERED: &str = "a plain recovery finds a write that the registry lacked";
const LOST: &str = "a shown loss is accepted";
const FOLLOWED: &str = "old disks are led to the new witness";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    AnswerOnceWitnessed,
    TwoOfThree,
    TellOnceDurable,
    /// A witness takes no note under a lower claim than its own.
    ClaimsShutOut,
    CompareRanks,
    /// A group's rank rises only once it has been admitted.
    RankStandsStill,
    EmptiedWitnessIsAnother,
    PlainRecoveryHasTheNote,
    LossNamesTheNote,
    /// A new group serves only once the witnesses have a note of it.
    ServeOnceConfirmed,
    UndoingNeedsAName,
    NotedAdminsSign,
    /// A change of witnesses needs most of the former ones too.
    TellTheFormer,
    FollowTheNote,
}

#[derive(Clone, Copy, Default)]
pub struct Size {
    pub writes: u8,
    pub starts: u8,
    pub recoveries: u8,
    pub has_clones: bool,
    pub replaces: bool,
    pub has_heirs: bool,
}

#[derive(Clone)]
pub struct Witnesses {
    size: Size,
    rules: Rules<Rule>,
}

pub fn cases() -> Vec<Case> {
    let size = |writes, starts, recoveries| Size {
        writes,
        starts,
        recoveries,
        ..Size::default()
    };
    let with_clones = |size| Size {
        has_clones: true,
        ..size
    };
    let replacing = |size| Size {
        replaces: true,
        ..size
    };
    let with_heirs = |size| Size {
        has_heirs: true,
        ..size
    };
    let safe = |name: &str, size, reaches| {
        let rules = Rules::all();
        Case::safe(
            &format!("witnesses/{name}"),
            Witnesses { size, rules },
            reaches,
        )
    };
    let needs = |rule, broken, size| {
        Case::needs("witnesses", rule, broken, |rules| Witnesses { size, rules })
    };
    vec![
        safe("clones", with_clones(size(2, 1, 0)), &[RESTARTED]),
        safe("recovery", size(2, 1, 1), &[RECOVERED, LOST]),
        safe("two-starts", size(1, 2, 1), &[RECOVERED, LOST]),
        safe("replacement", replacing(size(1, 1, 1)), &[FOLLOWED]),
        safe("heirs", with_heirs(size(1, 1, 1)), &[LOST]),
        safe("two-recoveries", size(1, 2, 2), &[LOST]).large(),
        safe("clones-and-losses", with_clones(size(2, 2, 1)), &[LOST]).large(),
        needs(Rule::AnswerOnceWitnessed, KEPT, size(1, 1, 0)),
        needs(Rule::TwoOfThree, KEPT, size(1, 1, 0)),
        needs(Rule::TellOnceDurable, UNATTENDED, size(1, 1, 0)),
        needs(Rule::ClaimsShutOut, KEPT, with_clones(size(1, 1, 0))),
        needs(Rule::CompareRanks, KEPT, size(1, 1, 0)),
        needs(Rule::RankStandsStill, KEPT, size(1, 2, 0)),
        needs(Rule::EmptiedWitnessIsAnother, KEPT, size(1, 1, 0)),
        needs(Rule::PlainRecoveryHasTheNote, KEPT, size(1, 1, 1)),
        needs(Rule::LossNamesTheNote, KEPT, size(1, 1, 1)),
        needs(Rule::ServeOnceConfirmed, KEPT, size(1, 2, 0)),
        needs(Rule::UndoingNeedsAName, STAYS_LOST, size(1, 2, 2)),
        needs(Rule::NotedAdminsSign, HEIRS_RULE, with_heirs(size(0, 1, 1))),
        needs(Rule::TellTheFormer, KEPT, replacing(size(1, 1, 0))),
        needs(Rule::FollowTheNote, KEPT, replacing(size(1, 1, 1))),
    ]
}

/// The last witness replaces the one before it.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, PartialOrd)]
enum Edition {
    #[default]
    First,
    Changing,
    Second,
}

/// A claim, and a count of entries.
type Rank = (u8, u8);

/// Also a note, which says as much of it.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Log {
    rank: Rank,
    events: Set,
    /// What the admins were shown as lost, and what they have brought back with `--keep`.
    shown: Set,
    named: Set,
    foundings: Set,
    has_heirs: bool,
    edition: Edition,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Record {
    claim: u8,
    note: Log,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Group {
    claim: u8,
    log: Log,
    /// The witnesses that have stored its claim, those of them that were ahead, and their highest note.
    answered: Set,
    ahead: Set,
    furthest: Log,
    has_claim: bool,
    serves: bool,
    /// The witnesses that have confirmed the log's rank.
    confirmed: Set,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    disks: Log,
    /// Of the registry's disks and the key nodes'.
    copy: Log,
    /// The last log that served, unless the key nodes have gone back.
    nodes: Log,
    records: [Record; 4],
    /// The second runs on beside its clones, on disks of its own.
    groups: [Option<Group>; 2],
    /// The note for which the admins have signed `--accept-loss`.
    order: Option<Log>,
    acknowledged: Set,
    given_up: Set,
    heirs_took_office: bool,
    is_harmed: bool,
    has_followed: bool,
    has_found: bool,
    writes: u8,
    starts: u8,
    recoveries: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write(usize),
    NameHeirs,
    ReplaceAWitness,
    Sync,
    Tell(usize, u8),
    /// It serves from now on, and answers its writes.
    Confirm(usize),
    CopyEveryDisk,
    CutThePower,
    CloneTheReplicas,
    RollTheReplicasBack,
    RollTheNodesBack,
    /// To the start, which takes a second copy.
    RollEverythingBack,
    EmptyAWitness(u8),
    Start,
    Claim(u8),
    Admit,
    Follow,
    SignForALoss,
    Recover(Terms),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    by_heirs: bool,
    accepts_loss: bool,
    keeps: bool,
}

impl Model for Witnesses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let group = Group {
            has_claim: true,
            serves: true,
            ..Group::default()
        };
        vec![State {
            groups: [Some(group), None],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, group) in (0..).zip(state.groups) {
            match group {
                Some(group) if group.has_claim => self.admitted_steps(state, index, group, steps),
                Some(group) => self.claiming_steps(state, group, steps),
                None => {}
            }
        }
        if state.starts < self.size.starts {
            match state.groups[0] {
                Some(group) => {
                    steps.extend([Step::Sync, Step::CopyEveryDisk, Step::CutThePower]);
                    steps.extend(
                        (self.size.has_clones && group.serves).then_some(Step::CloneTheReplicas),
                    );
                }
                None => steps.extend([
                    Step::RollTheReplicasBack,
                    Step::RollTheNodesBack,
                    Step::RollEverythingBack,
                    Step::Start,
                ]),
            }
        } else {
            steps.push(Step::Sync);
        }
        if !self.rules.on(Rule::EmptiedWitnessIsAnother) {
            steps.push(Step::EmptyAWitness(0));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Write(index) => {
                next.groups[index]
                    .as_mut()?
                    .append(|it| it.events = it.events.with(state.writes));
                next.writes += 1;
            }
            Step::NameHeirs => next.groups[0].as_mut()?.append(|it| it.has_heirs = true),
            Step::ReplaceAWitness => next.groups[0]
                .as_mut()?
                .append(|it| it.edition = Edition::Changing),
            Step::Sync => next.disks = state.groups[0]?.log,
            Step::Tell(index, witness) => {
                let (group, record) = (
                    next.groups[index].as_mut()?,
                    &mut next.records[usize::from(witness)],
                );
                if group.claim < record.claim && self.rules.on(Rule::ClaimsShutOut) {
                    return None;
                }
                record.claim = record.claim.max(group.claim);
                if group.log.rank > record.note.rank {
                    record.note = group.log;
                }
                group.confirmed = group.confirmed.with(witness);
            }
            Step::Confirm(index) => next.serve(index)?,
            Step::CopyEveryDisk => next.copy = state.disks,
            Step::CutThePower => next.groups[0] = None,
            Step::CloneTheReplicas => {
                (next.groups, next.is_harmed) = ([None, state.groups[0]], true)
            }
            Step::RollTheReplicasBack => (next.disks, next.is_harmed) = (state.copy, true),
            Step::RollTheNodesBack => next.nodes = state.copy,
            Step::RollEverythingBack => {
                (next.disks, next.nodes, next.is_harmed) = (Log::default(), Log::default(), true)
            }
            Step::EmptyAWitness(witness) => next.records[usize::from(witness)] = Record::default(),
            Step::Start => {
                next.starts += 1;
                if !self.rules.on(Rule::RankStandsStill) {
                    // The next start finds this one's first entry.
                    next.disks.rank = (next.starts, 0);
                }
                next.groups[0] = Some(Group {
                    claim: next.starts,
                    log: state.disks,
                    ..Group::default()
                });
            }
            Step::Claim(witness) => {
                let (group, record) = (
                    next.groups[0].as_mut()?,
                    &mut next.records[usize::from(witness)],
                );
                (record.claim, group.answered) = (group.claim, group.answered.with(witness));
                if record.note.rank > group.log.rank {
                    group.ahead = group.ahead.with(witness);
                    group.furthest =
                        std::cmp::max_by_key(group.furthest, record.note, |it| it.rank);
                }
            }
            Step::Admit => {
                let group = next.groups[0].as_mut()?;
                *group = group.admitted_with(group.log);
            }
            Step::Follow => {
                let group = next.groups[0].as_mut()?;
                (group.log.edition, next.has_followed) = (group.furthest.edition, true);
            }
            Step::SignForALoss => next.order = Some(state.groups[0]?.furthest),
            Step::Recover(terms) => self.recover(&mut next, terms)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn served(state: &State) -> Option<Log> {
            state.groups[0].filter(|it| it.serves).map(|it| it.log)
        }
        vec![
            Property::<Self>::always(KEPT, |_, state| {
                served(state)
                    .is_none_or(|it| it.events.union(it.shown).includes(state.acknowledged))
            }),
            Property::<Self>::always(STAYS_LOST, |_, state| {
                served(state)
                    .is_none_or(|it| it.named.includes(it.events.intersection(state.given_up)))
            }),
            Property::<Self>::always(HEIRS_RULE, |_, state| {
                served(state).is_none_or(|it| it.has_heirs || !state.heirs_took_office)
            }),
            Property::<Self>::always(UNATTENDED, |_, state| {
                state.is_harmed || state.groups[0].is_none_or(|it| it.ahead.is_empty())
            }),
            Property::<Self>::sometimes(RESTARTED, |_, state| {
                served(state).is_some_and(|it| it.rank.0 > 0 && !state.acknowledged.is_empty())
            }),
            Property::<Self>::sometimes(RECOVERED, |_, state| {
                served(state).is_some() && state.has_found
            }),
            Property::<Self>::sometimes(LOST, |_, state| !state.given_up.is_empty()),
            Property::<Self>::sometimes(FOLLOWED, |_, state| {
                served(state).is_some() && state.has_followed
            }),
        ]
    }
}

impl Witnesses {
    fn lists(&self, edition: Edition) -> Vec<Set> {
        let (first, second) = (Set::below(3), Set::below(2).with(3));
        match edition {
            Edition::First => vec![first],
            Edition::Changing if self.rules.on(Rule::TellTheFormer) => vec![first, second],
            Edition::Changing | Edition::Second => vec![second],
        }
    }

    fn named(&self, edition: Edition) -> Set {
        (self.lists(edition).into_iter()).fold(Set::default(), Set::union)
    }

    fn are_most(&self, witnesses: Set, edition: Edition) -> bool {
        self.lists(edition)
            .into_iter()
            .all(|list| match self.rules.on(Rule::TwoOfThree) {
                true => witnesses.is_majority_of(list),
                false => !witnesses.intersection(list).is_empty(),
            })
    }

    fn admitted_steps(&self, state: &State, index: usize, group: Group, steps: &mut Vec<Step>) {
        let (log, is_clone) = (group.log, index == 1);
        if group.serves {
            steps.extend((state.writes < self.size.writes).then_some(Step::Write(index)));
            // Each happens once, in the first group.
            let is_first = !is_clone && state.starts == 0;
            steps.extend(
                (is_first && self.size.has_heirs && !log.has_heirs).then_some(Step::NameHeirs),
            );
            let may_replace = self.size.replaces && log.edition == Edition::First;
            steps.extend((is_first && may_replace).then_some(Step::ReplaceAWitness));
        }
        let is_durable = is_clone || state.disks == log;
        if is_durable || !self.rules.on(Rule::TellOnceDurable) {
            let untold = self.named(log.edition).minus(group.confirmed);
            steps.extend(untold.iter().map(|it| Step::Tell(index, it)));
        }
        let is_excused = match group.serves {
            true => !self.rules.on(Rule::AnswerOnceWitnessed),
            false => !self.rules.on(Rule::ServeOnceConfirmed),
        };
        if is_durable && (is_excused || self.are_most(group.confirmed, log.edition)) {
            steps.push(Step::Confirm(index));
        }
    }

    fn claiming_steps(&self, state: &State, group: Group, steps: &mut Vec<Step>) {
        let edition = group.log.edition;
        steps.extend(
            self.named(edition)
                .minus(group.answered)
                .iter()
                .map(Step::Claim),
        );
        if !self.are_most(group.answered, edition) {
            return;
        }
        if self.are_most(group.answered.minus(group.ahead), edition)
            || !self.rules.on(Rule::CompareRanks)
        {
            return steps.push(Step::Admit);
        }
        if state.recoveries == self.size.recoveries {
            return;
        }
        if group.furthest.edition > edition && self.rules.on(Rule::FollowTheNote) {
            return steps.push(Step::Follow);
        }
        steps.push(Step::SignForALoss);
        for by_heirs in [false, self.size.has_heirs] {
            let flags = [(false, false), (true, false), (true, true)];
            steps.extend(flags.map(|(accepts_loss, keeps)| {
                Step::Recover(Terms {
                    by_heirs,
                    accepts_loss,
                    keeps,
                })
            }));
        }
    }

    fn recover(&self, state: &mut State, terms: Terms) -> Option<()> {
        let group = state.groups[0]?;
        let (note, source) = (group.furthest, state.nodes);
        let undoes_a_loss = !source.foundings.includes(note.foundings);
        let is_whole = source.events.includes(note.events) && !undoes_a_loss;
        let signed = match terms.accepts_loss {
            true if self.rules.on(Rule::LossNamesTheNote) => {
                state.order.filter(|it| *it == note)?
            }
            // It may have been signed, and held back, at any time before.
            true => Log::default(),
            false if is_whole || !self.rules.on(Rule::PlainRecoveryHasTheNote) => Log::default(),
            false => return None,
        };
        let has_heirs =
            source.has_heirs || (note.has_heirs && self.rules.on(Rule::NotedAdminsSign));
        let lacks_a_name = undoes_a_loss && !terms.keeps && self.rules.on(Rule::UndoingNeedsAName);
        if (has_heirs && !terms.by_heirs) || lacks_a_name {
            return None;
        }
        let founding = Set::default()
            .with(state.recoveries)
            .filter(|_| terms.accepts_loss);
        let log = Log {
            shown: (source.shown.union(note.shown).union(signed.events)).minus(source.events),
            named: if terms.keeps {
                source.events
            } else {
                source.named
            },
            foundings: source.foundings.union(founding),
            has_heirs: terms.by_heirs,
            edition: group.log.edition,
            ..source
        };
        state.has_found |= !terms.accepts_loss && !group.log.events.includes(source.events);
        (state.groups[0], state.recoveries) =
            (Some(group.admitted_with(log)), state.recoveries + 1);
        Some(())
    }
}

impl Group {
    fn append(&mut self, change: impl FnOnce(&mut Log)) {
        change(&mut self.log);
        (self.log.rank.1, self.confirmed) = (self.log.rank.1 + 1, Set::default());
    }

    fn admitted_with(&self, log: Log) -> Self {
        let rank = (self.claim, 0);
        Self {
            claim: self.claim,
            log: Log { rank, ..log },
            has_claim: true,
            ..Self::default()
        }
    }
}

impl State {
    fn serve(&mut self, index: usize) -> Option<()> {
        let group = self.groups[index].as_mut()?;
        let log = group.log;
        group.serves = true;
        if log.edition == Edition::Changing {
            group.append(|it| it.edition = Edition::Second);
        }
        self.given_up = self
            .given_up
            .union(log.shown.intersection(self.acknowledged));
        self.acknowledged = self.acknowledged.union(log.events);
        self.heirs_took_office |= log.has_heirs;
        self.nodes = log;
        Some(())
    }
}
