//! Runs a model and compares what the checker finds with what it must find.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// The rules that a model obeys: all, but for those switched off.
#[derive(Clone, Debug)]
pub struct Rules<R> {
    off: Vec<R>,
}

impl<R: PartialEq> Rules<R> {
    pub fn all() -> Self {
        Self { off: Vec::new() }
    }

    pub fn without(mut self, rule: R) -> Self {
        self.off.push(rule);
        self
    }

    pub fn on(&self, rule: R) -> bool {
        !self.off.contains(&rule)
    }
}

/// A model at one size, and the result that it must give.
pub struct Case {
    pub name: String,
    /// Too slow for the test suite.
    pub large: bool,
    depth_first: bool,
    expected: Expected,
    explore: Box<dyn Fn(Search) -> Outcome>,
}

/// What the checker found.
#[derive(Debug)]
pub struct Outcome {
    pub states: usize,
    /// Each broken invariant with the steps that break it. Exploration stops soon after the first.
    pub violations: Vec<(&'static str, Vec<String>)>,
    /// The `sometimes` properties that held in some state.
    pub reached: Vec<&'static str>,
}

enum Expected {
    Safe { reaches: &'static [&'static str] },
    Breaks(&'static str),
}

impl Case {
    /// Explores the model. On one thread the result is repeatable, and a small case's counterexample is a shortest one.
    pub fn run(&self, threads: usize) -> Result<Outcome, String> {
        let outcome = (self.explore)(Search {
            threads,
            depth_first: self.depth_first,
        });
        let complaint = match self.expected {
            Expected::Safe { .. } if !outcome.violations.is_empty() => {
                Some("an invariant broke".to_owned())
            }
            Expected::Safe { reaches } => reaches
                .iter()
                .find(|state| !outcome.reached.contains(state))
                .map(|state| format!("never reached \"{state}\"")),
            Expected::Breaks(invariant) => (!outcome
                .violations
                .iter()
                .any(|(broken, _)| *broken == invariant))
            .then(|| format!("no counterexample to \"{invariant}\"")),
        };
        match complaint {
            Some(complaint) => Err(format!("{}: {complaint}: {outcome:#?}", self.name)),
            None => Ok(outcome),
        }
    }

    /// Complete exploration must break no invariant, and must pass through the states that `reaches` names.
    pub(crate) fn safe(name: &str, model: impl Explore, reaches: &'static [&'static str]) -> Self {
        Self::new(name.to_owned(), model, Expected::Safe { reaches })
    }

    /// The model of `family`, built with `rule` off, must break `invariant`.
    pub(crate) fn needs<R: Debug + PartialEq, M: Explore>(
        family: &str,
        rule: R,
        invariant: &'static str,
        build: impl FnOnce(Rules<R>) -> M,
    ) -> Self {
        let name = format!("{family}/without-{rule:?}");
        Self::breaks(&name, build(Rules::all().without(rule)), invariant)
    }

    /// The checker must find a counterexample to `invariant`.
    pub(crate) fn breaks(name: &str, model: impl Explore, invariant: &'static str) -> Self {
        Self::new(name.to_owned(), model, Expected::Breaks(invariant))
    }

    pub(crate) fn large(self) -> Self {
        Self {
            large: true,
            ..self.depth_first()
        }
    }

    pub(crate) fn depth_first(self) -> Self {
        Self {
            depth_first: true,
            ..self
        }
    }

    fn new(name: String, model: impl Explore, expected: Expected) -> Self {
        Self {
            name,
            large: false,
            depth_first: false,
            expected,
            explore: Box::new(move |search| model.explore(search)),
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Search {
    threads: usize,
    /// Needs far less memory, but its counterexamples are long.
    depth_first: bool,
}

pub(crate) trait Explore: 'static {
    fn explore(&self, search: Search) -> Outcome;
}

impl<M> Explore for M
where
    M: Model + Clone + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    fn explore(&self, search: Search) -> Outcome {
        let builder = self
            .clone()
            .checker()
            .threads(search.threads)
            .finish_when(HasDiscoveries::AnyFailures);
        if search.depth_first {
            outcome(builder.spawn_dfs().join())
        } else {
            outcome(builder.spawn_bfs().join())
        }
    }
}

fn outcome<M: Model<State: Clone + PartialEq, Action: Clone + Debug + PartialEq>>(
    checker: impl Checker<M>,
) -> Outcome {
    let mut found = checker.discoveries();
    let mut outcome = Outcome {
        states: checker.unique_state_count(),
        violations: Vec::new(),
        reached: Vec::new(),
    };
    for property in checker.model().properties() {
        let Some(path) = found.remove(property.name) else {
            continue;
        };
        if property.expectation == Expectation::Sometimes {
            outcome.reached.push(property.name);
        } else {
            let steps = path
                .into_actions()
                .iter()
                .map(|step| format!("{step:?}"))
                .collect();
            outcome.violations.push((property.name, steps));
        }
    }
    outcome
}
