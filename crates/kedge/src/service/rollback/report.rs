//! A rollback's plan, and what the command says of it.

use std::collections::{BTreeMap, BTreeSet};

use kedge_client::{Code, Error, History, Kept};
use kedge_core::revise::Past;
use serde_json::{Value, json};

use super::plan::{Lifetime, Step, current};
use crate::{
    exit,
    report::{Report, examples, table, timestamp},
};

#[derive(Default)]
pub struct Plan {
    /// Each history is empty if the secret has been erased, and has the lifetime that the secret is to get.
    pub entries: BTreeMap<String, (Step, History)>,
    /// `None` if there are more than a page of names, and nothing else needed them all.
    pub unchanged: Option<usize>,
    /// Of those that are restored, or as they were, the lifetimes that don't simply stay.
    pub lifetimes: BTreeMap<String, Lifetime>,
    /// Of the same, those that AWS's readers get as text, although they may have been binary.
    pub as_text: BTreeSet<String>,
    /// And those with one of AWS's stages on a version that was made or deleted since.
    pub staged: BTreeSet<String>,
    /// Of the entries, the versions that were hidden then.
    pub pasts: BTreeMap<String, Past>,
    /// Those with an older version that can be read, and may have been deleted then.
    pub perhaps_opened: BTreeSet<String>,
    /// Why it can't say which secrets have been erased or undeleted.
    pub blind: Option<Error>,
}

/// By name. A write's error, or its version.
pub type Outcomes = BTreeMap<String, Result<u64, Error>>;

impl Plan {
    /// How many of these are as they were.
    pub fn leaves(&self, names: &[String]) -> usize {
        names
            .iter()
            .filter(|it| !self.entries.contains_key(*it))
            .count()
    }

    pub fn writes(&self) -> impl Iterator<Item = (&str, &(Step, History))> {
        let entries = self.entries.iter().map(|(name, it)| (name.as_str(), it));
        entries.filter(|(_, (step, _))| !matches!(step, Step::Lost(_)))
    }

    /// Takes in a plan that was made afterwards. What that has found, others have changed meanwhile.
    pub fn add_what_is(&mut self, left: Self, outcomes: &mut Outcomes) {
        for (name, (step, history)) in left.entries {
            let newest = history.revisions.last().map(|it| it.version);
            let is_told = match outcomes.get(&name) {
                Some(outcome) => outcome.as_ref().ok() == newest.as_ref(),
                None => self.entries.contains_key(&name),
            };
            if !is_told {
                outcomes.insert(name.clone(), Err(Error::new(Code::VersionMismatch, "")));
                self.entries.insert(name, (step, history));
            }
        }
        self.staged.extend(left.staged);
    }

    /// Takes in secrets that others have changed since the plan was begun.
    pub fn leave_alone(&mut self, changed: BTreeSet<String>, outcomes: &mut Outcomes) {
        for name in changed {
            outcomes.insert(name.clone(), Err(Error::new(Code::VersionMismatch, "")));
            (self.entries.entry(name)).or_insert((Step::Hide, History::default()));
        }
    }

    /// Without outcomes, it says what would be done.
    pub fn report(&self, time_s: u32, outcomes: Option<&Outcomes>) -> Report {
        let describe = |(name, (step, history)): (&String, &(Step, History))| {
            let numbered = |number| history.revisions.iter().find(|it| it.number == number);
            let (mut action, mut detail) = match *step {
                Step::Restore(number) => {
                    let then = numbered(number).map(origin).unwrap_or_default();
                    let lifetime = match self.lifetimes.get(name) {
                        Some(Lifetime::Becomes(None)) => ", with no lifetime".into(),
                        Some(Lifetime::Becomes(Some(end))) => {
                            format!(", until {}", timestamp(*end))
                        }
                        _ => String::new(),
                    };
                    ("restore", format!("to {then}{lifetime}"))
                }
                Step::Hide => ("hide", "it did not exist then".into()),
                Step::Delete => ("hide", "with every version, as DeleteSecret had".into()),
                Step::HideOlder => (
                    "hide",
                    "only the older versions that were deleted then".into(),
                ),
                Step::Lost(loss) if loss.is_certain() => ("lost", loss.why()),
                Step::Lost(loss) => ("perhaps_lost", loss.why()),
            };
            let outcome = outcomes.and_then(|it| it.get(name.as_str()));
            match (outcome, current(history)) {
                (Some(Err(error)), _) if error.code == Code::VersionMismatch => {
                    (action, detail) = ("left_alone", "it was changed meanwhile".into());
                }
                (Some(Err(error)), _) => (action, detail) = ("failed", error.message.clone()),
                (_, Some(now)) => detail += &format!("; it was at {}", origin(now)),
                _ => {}
            }
            let version = outcome.and_then(|it| it.as_ref().ok());
            json!({"name": name, "action": action, "detail": detail, "version": version})
        };
        let secrets = Vec::from_iter(self.entries.iter().map(describe));
        let total = |action: &str| secrets.iter().filter(|it| it["action"] == action).count();
        let cell = |it: &Value| it.as_str().unwrap_or_default().to_owned();
        let row = |it: &Value| {
            [
                cell(&it["name"]),
                cell(&it["action"]).replace('_', " "),
                cell(&it["detail"]),
            ]
        };
        let mut text = match secrets.is_empty() {
            true => String::new(),
            false => table(["NAME", "ACTION", "DETAIL"], secrets.iter().map(row)),
        };
        let lost = total("lost") + total("perhaps_lost");
        let verbs = outcomes.map_or(["To restore", "to hide"], |_| ["Restored", "hidden"]);
        text += &format!(
            "{}: {}; {}: {}; can't be brought back: {}; as at {} already: {}.\n",
            verbs[0],
            total("restore"),
            verbs[1],
            total("hide"),
            lost,
            timestamp(1000 * u64::from(time_s)),
            (self.unchanged).map_or("all the others".into(), |it| it.to_string()),
        );
        let (left_alone, failed) = (total("left_alone"), total("failed"));
        if left_alone + failed > 0 {
            text += &format!(
                "Changed meanwhile: {left_alone}; failed: {failed}. To include them, run it again.\n"
            );
        }
        let unknown = self
            .lifetimes
            .iter()
            .filter(|it| *it.1 == Lifetime::Unknown);
        let ending = Vec::from_iter(unknown.map(|it| it.0.clone()));
        let [as_text, staged, opened] = [&self.as_text, &self.staged, &self.perhaps_opened]
            .map(|it| Vec::from_iter(it.clone()));
        let differences = [
            (
                &ending,
                "keep a lifetime that they may not have had then, so put again any that must stay",
            ),
            (
                &as_text,
                "may have been a SecretBinary, and come as text, so put those again through AWS's interface",
            ),
            (
                &staged,
                "have one of AWS's stages on a version that was made or deleted since, so move or remove that stage, or undelete its version",
            ),
            (
                &opened,
                "may show older versions that were deleted then, which nothing records before format 6, so check `kedge history` and delete those",
            ),
        ];
        let differences = differences.iter().filter(|it| !it.0.is_empty());
        let differences = String::from_iter(
            differences.map(|(names, how)| format!("These {how}:{}\n", examples(names))),
        );
        text += &differences;
        if let Some(error) = &self.blind {
            text += &format!(
                "Secrets that were erased or undeleted since then may be missing here, and others misjudged: {error}."
            );
        }
        let mut errors = outcomes
            .into_iter()
            .flatten()
            .filter_map(|it| it.1.as_ref().err());
        let exit = match (failed, left_alone) {
            _ if errors.any(|it| it.code == Code::OutcomeUnknown) => exit::OUTCOME_UNKNOWN,
            (1.., _) => exit::FAILED,
            (_, 1..) => exit::CONFLICT,
            _ if lost > 0 || self.blind.is_some() || !differences.is_empty() => exit::NOT_FOUND,
            _ => 0,
        };
        let json = json!({
            "to": time_s,
            "done": outcomes.is_some(),
            "secrets": secrets,
            "unchanged": self.unchanged,
            "unsure_lifetimes": ending,
            "unsure_kinds": self.as_text,
            "later_stages": self.staged,
            "unsure_versions": self.perhaps_opened,
            "shows_all_erased": self.blind.is_none(),
        });
        Report { text, json, exit }
    }
}

fn origin(it: &Kept) -> String {
    let time =
        (it.created_s > 0).then(|| format!(" of {}", timestamp(1000 * u64::from(it.created_s))));
    let writer = it.writer.as_ref().map(|writer| format!(" by {writer}"));
    format!(
        "version {}{}",
        it.version,
        String::from_iter(time.into_iter().chain(writer))
    )
}

#[test]
fn a_secret_that_was_changed_after_the_plan_is_named_even_if_the_plan_lacks_it() {
    let plan_of = |entries: &[(&str, u64)]| {
        let entry = |&(name, version): &(&str, u64)| {
            let revisions = vec![Kept {
                version,
                ..Kept::default()
            }];
            (
                name.into(),
                (
                    Step::Hide,
                    History {
                        revisions,
                        ..History::default()
                    },
                ),
            )
        };
        Plan {
            entries: entries.iter().map(entry).collect(),
            ..Plan::default()
        }
    };
    let exit = |left| {
        let (mut plan, mut outcomes) =
            (plan_of(&[("a", 1)]), Outcomes::from([("a".into(), Ok(2))]));
        plan.add_what_is(plan_of(&[left]), &mut outcomes);
        plan.report(0, Some(&outcomes)).exit
    };
    assert_eq!(
        [("a", 2), ("a", 3), ("b", 3)].map(exit),
        [0, exit::CONFLICT, exit::CONFLICT]
    );
}
