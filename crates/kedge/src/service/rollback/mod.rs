//! `kedge rollback`: makes the secrets under a prefix as they were at some time, by new writes.
//!
//! Each write is on the condition that its secret is still as the plan showed it. Nothing is erased,
//! so a rollback can itself be rolled back.

mod plan;

use std::{
    collections::BTreeMap,
    ops::ControlFlow::{self, Break, Continue},
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use kedge_client::{
    Action, Client, Code, Condition, Error, History, Kept, Part, Values, Write, Written,
};
use kedge_core::{
    query::{CLOCK_SLACK_S, Found, Period, Query},
    revise::{COPIES_FOLDER, Revise},
};
use serde_json::{Value, json};

use self::plan::{Judge, Lifetime, Since, Step, current};
use super::{
    patience::Patience,
    together::{Groups, write_together},
};
use crate::{
    exit,
    report::{Report, confirm, count, examples, table, timestamp},
};

const AT_ONCE: usize = 64;

#[derive(Args)]
pub struct Rollback {
    /// The secrets whose names start so; '' is all
    prefix: String,
    /// A time as `kedge history` shows it, such as 2030-01-31T14:05:00Z, or how long ago, such as 20m
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: u32,
    /// Only show what it would do
    #[arg(long)]
    dry_run: bool,
    // Lets a script roll back. Off, since a wrong time or prefix changes many secrets. Use it after --dry-run.
    // See journal/switches-that-stay-off.md.
    /// Don't ask first
    #[arg(long, conflicts_with = "dry_run")]
    yes: bool,
}

struct Asker<'a> {
    client: &'a Client,
    patience: Patience,
}

#[derive(Default)]
struct Plan {
    /// Each history is empty if the secret has been erased, and has the lifetime that the secret is to get.
    entries: BTreeMap<String, (Step, History)>,
    /// `None` if there are more than a page of names, and nothing else needed them all.
    unchanged: Option<usize>,
    /// Of those that are restored, or as they were, the lifetimes that don't simply stay.
    lifetimes: BTreeMap<String, Lifetime>,
    /// Why it can't say which secrets have been erased or undeleted.
    blind: Option<Error>,
}

/// By name. A write's error, or its version.
type Outcomes = BTreeMap<String, Result<u64, Error>>;

impl Rollback {
    pub async fn run(self, client: &Client, json: bool) -> Result<ExitCode> {
        let patience = Patience::new();
        let asker = Asker { client, patience };
        let plan = asker.plan(&self.prefix, self.to).await?;
        let (shown, writes) = (plan.report(self.to, None), plan.writes().count());
        if self.dry_run || writes == 0 {
            return shown.print(json);
        }
        if !self.yes {
            shown.print(json)?;
            confirm(&format!("Change {}?", count(writes, "secret")))?;
        }
        // The question may have outlasted the first one.
        let patience = Patience::new();
        let asker = Asker { client, patience };
        let outcomes = asker.carry_out(&plan).await?;
        plan.report(self.to, Some(&outcomes)).print(json)
    }
}

impl Asker<'_> {
    async fn plan(&self, prefix: &str, time_s: u32) -> Result<Plan, Error> {
        let listed = |prefix, after| Query::Names { prefix, after };
        // While the nodes remember every change since the time, no other secret needs a look.
        if let Ok(changes) = self.changes(prefix, time_s, true).await {
            let (names, are_all) = self.names(prefix, listed, 1).await?;
            let mut plan = self.plan_for(changes.into_keys(), prefix, time_s).await?;
            if plan.blind.is_none() {
                plan.unchanged = are_all.then(|| plan.leaves(&names));
                return Ok(plan);
            }
        }
        let (names, mut deleted) = (self.names(prefix, listed, usize::MAX).await?.0, Vec::new());
        if self.patience.persist(|| self.client.has_format_5()).await? {
            let binned = |prefix, after| Query::Binned { prefix, after };
            deleted = self.names(prefix, binned, usize::MAX).await?.0;
        }
        let all = names.iter().cloned().chain(deleted);
        let mut plan = self.plan_for(all, prefix, time_s).await?;
        plan.unchanged = Some(plan.leaves(&names));
        Ok(plan)
    }

    /// For these secrets, and any others that the nodes remember a change to.
    async fn plan_for(
        &self,
        names: impl Iterator<Item = String>,
        prefix: &str,
        time_s: u32,
    ) -> Result<Plan, Error> {
        let (mut plan, mut histories) = (Plan::default(), self.histories(names).await?);
        // After the histories, so that these tell of all that is in them.
        let changes = match self.changes(prefix, time_s, true).await {
            Ok(changes) => changes,
            Err(error) => {
                let some = match error.code {
                    Code::TooOld => self.changes(prefix, time_s, false).await?,
                    _ => BTreeMap::new(),
                };
                plan.blind = Some(error);
                some
            }
        };
        let unlisted = changes.keys().filter(|it| !histories.contains_key(*it));
        let mut unlisted = self.histories(Vec::from_iter(unlisted.cloned())).await?;
        histories.append(&mut unlisted);
        let mut judge = judge(time_s);
        // A node may have started while the time was set back, or since it was ahead.
        let is_missed = |(name, it)| judge.is_missed(it, changes.get(name));
        if plan.blind.is_none() && histories.iter().any(is_missed) {
            let why = "the key nodes don't remember a change that a history shows";
            plan.blind = Some(Error::new(Code::TooOld, why));
        }
        judge.sees_all = plan.blind.is_none();
        let needed = async |(name, mut history): (String, History)| {
            let since = changes.get(&name);
            let step = judge.step(&history, since);
            let kept = match step {
                Some(Step::Restore(number)) => Some(number),
                Some(_) => None,
                None => current(&history).map(|it| it.number),
            };
            let lifetime = kept.map_or(Lifetime::Stays, |_| {
                judge.lifetime(&history, since, now().as_millis() as u64)
            });
            let step = match lifetime {
                Lifetime::Becomes(end_ms) => {
                    history.expires_ms = end_ms;
                    kept.map(Step::Restore)
                }
                _ => self.unless_done(&name, &history, step).await?,
            };
            Ok::<_, Error>((name, step, history, lifetime))
        };
        let mut judged = stream::iter(histories)
            .map(needed)
            .buffer_unordered(AT_ONCE);
        while let Some((name, step, history, lifetime)) = judged.try_next().await? {
            if lifetime != Lifetime::Stays {
                plan.lifetimes.insert(name.clone(), lifetime);
            }
            plan.entries.extend(step.map(|it| (name, (it, history))));
        }
        Ok(plan)
    }

    /// Those on a listing's first so many pages, and whether that is all of them.
    async fn names(
        &self,
        prefix: &str,
        query: fn(String, Option<String>) -> Query,
        pages: usize,
    ) -> Result<(Vec<String>, bool), Error> {
        let (mut names, mut after) = (Vec::new(), None);
        for _ in 0..pages {
            let ask = || self.client.query(query(prefix.into(), after.clone()));
            let Found::Names(page) = self.patience.persist(ask).await? else {
                unreachable!("a query's answer is of its kind")
            };
            let more = page.secrets.into_iter().map(|it| it.name);
            names.extend(more.filter(|it| !it.starts_with(COPIES_FOLDER)));
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        Ok((names, after.is_none()))
    }

    async fn histories(
        &self,
        names: impl IntoIterator<Item = String>,
    ) -> Result<BTreeMap<String, History>, Error> {
        let names = names
            .into_iter()
            .filter(|it| !it.starts_with(COPIES_FOLDER));
        let read = async |name: String| {
            let history = self.history(&name, Values::Writers).await?;
            Ok((name, history))
        };
        let histories = stream::iter(names).map(read).buffer_unordered(AT_ONCE);
        histories.try_collect().await
    }

    async fn changes(
        &self,
        prefix: &str,
        after_s: u32,
        needs_all: bool,
    ) -> Result<BTreeMap<String, Since>, Error> {
        let (mut changes, judge) = (BTreeMap::new(), judge(after_s));
        let mut period = Period {
            prefix: prefix.into(),
            after_s,
            after: None,
            needs_all,
            clock_s: now_s(),
        };
        loop {
            let ask = || self.client.query(Query::Timeline(period.clone()));
            let Found::Timeline(page) = self.patience.persist(ask).await? else {
                unreachable!("a query's answer is of its kind")
            };
            for (change, turn) in page.changes {
                let earlier = changes.remove(&change.name);
                let since = judge.since(earlier, (change.version, turn));
                changes.extend(since.map(|it| (change.name, it)));
            }
            period.after = page.next;
            if period.after.is_none() {
                return Ok(changes);
            }
        }
    }

    /// A value that is the same again needs no write, so a second run does only what is left.
    async fn unless_done(
        &self,
        name: &str,
        history: &History,
        step: Option<Step>,
    ) -> Result<Option<Step>, Error> {
        if let (Some(Step::Restore(number)), Some(now)) = (step, current(history)) {
            let value = async |number| match self.value(name, number).await {
                Err(error) if error.is_lost_value() => Ok(None),
                value => value,
            };
            let then = value(number).await?;
            if then.is_some() && then == value(now.number).await? {
                return Ok(None);
            }
        }
        Ok(step)
    }

    async fn carry_out(&self, plan: &Plan) -> Result<Outcomes, Error> {
        let has_format_5 = self.patience.persist(|| self.client.has_format_5()).await?;
        let begin = async |(name, (step, history)): (&str, &(Step, History))| {
            (name.to_owned(), self.begin(name, *step, history).await)
        };
        let (mut outcomes, mut puts) = (Outcomes::new(), Vec::new());
        let mut begun = stream::iter(plan.writes())
            .map(begin)
            .buffer_unordered(AT_ONCE);
        while let Some((name, begun)) = begun.next().await {
            match begun {
                Ok(Continue(put)) => puts.push(put),
                Ok(Break(version)) => _ = outcomes.insert(name, Ok(version)),
                Err(error) => _ = outcomes.insert(name, Err(error)),
            }
        }
        let Groups { groups, at_once } = Groups::new(puts, has_format_5, AT_ONCE);
        let left_s = |end_ms: u64| (end_ms / 1000).saturating_sub(now().as_secs()).max(1);
        let write = async |mut group: Vec<Part>| {
            for put in &mut group {
                let end_ms = plan.entries[&put.name].1.expires_ms;
                put.ttl_seconds = end_ms.map(|it| left_s(it).try_into().unwrap_or(u32::MAX));
            }
            write_together(group, async |write| self.send(write).await).await
        };
        let written = stream::iter(groups).map(write).buffer_unordered(at_once);
        let end = async |(name, written): (String, Result<u64, Error>)| {
            let (step, history) = &plan.entries[&name];
            let written = match written {
                Err(error) => Err(self.give_up(&name, *step, history, error).await),
                done => done,
            };
            (name, written)
        };
        let ended = stream::iter(written.concat().await).map(end);
        outcomes.extend(ended.buffer_unordered(AT_ONCE).collect::<Vec<_>>().await);
        Ok(outcomes)
    }

    /// Hides or undeletes, which no write of several secrets can. Gives the new version, or the put that is left to do.
    async fn begin(
        &self,
        name: &str,
        step: Step,
        history: &History,
    ) -> Result<ControlFlow<u64, Part>, Error> {
        let unchanged =
            current(history).map_or(Condition::Absent, |it| Condition::Version(it.version));
        let revise = |revise| self.write(name, Action::Revise(revise), unchanged);
        let Step::Restore(number) = step else {
            return revise(Revise::Delete(None)).await.map(Break);
        };
        let changed = || Error::new(Code::VersionMismatch, "its history has changed");
        let newest = history.revisions.last().map_or(0, |it| it.number);
        let is_hidden = is_hidden(history, number);
        // No condition tells one hidden version from another.
        if (is_hidden || current(history).is_none())
            && self.history(name, Values::Writers).await?.version != history.version
        {
            return Err(changed());
        }
        if is_hidden {
            let version = revise(Revise::Undelete(vec![number])).await?;
            if number == newest {
                return (version > 0).then_some(Break(version)).ok_or_else(changed);
            }
        }
        let write_anew = async {
            let value = self.value(name, number).await?.ok_or_else(changed)?;
            if current(history).is_none() && history.expires_ms.is_none() {
                let follows = Some(newest);
                return revise(Revise::Add { value, follows }).await.map(Break);
            }
            Ok(Continue(Part::put(name, value).only_if(unchanged)))
        };
        match write_anew.await {
            Err(error) => Err(self.give_up(name, step, history, error).await),
            begun => begun,
        }
    }

    /// Hides again a version that was undeleted only to be read.
    async fn give_up(&self, name: &str, step: Step, history: &History, error: Error) -> Error {
        if let Step::Restore(number) = step
            && is_hidden(history, number)
        {
            let hide = Action::Revise(Revise::Delete(Some(vec![number])));
            if let Err(failure) = self.write(name, hide, Condition::Always).await {
                return failure.in_doubt("its old version was undeleted, and may still be");
            }
        }
        error
    }

    async fn write(&self, name: &str, action: Action, condition: Condition) -> Result<u64, Error> {
        Ok(self
            .send(Write::new(name, action, condition))
            .await?
            .version)
    }

    async fn send(&self, mut write: Write) -> Result<Written, Error> {
        // A second try after an unknown outcome must not be taken for another's change.
        write.idempotency_key = Some(format!("rollback-{:032x}", rand::random::<u128>()));
        self.patience
            .persist(|| self.client.write(write.clone()))
            .await
    }

    async fn history(&self, name: &str, values: Values) -> Result<History, Error> {
        let history = self.patience.persist(|| self.client.history(name, values));
        Ok(history.await?.unwrap_or_default())
    }

    async fn value(&self, name: &str, number: u64) -> Result<Option<bytes::Bytes>, Error> {
        let history = self.history(name, Values::Number(number)).await?;
        Ok(history.revisions.into_iter().find_map(|it| it.value))
    }
}

impl Plan {
    /// How many of these are as they were.
    fn leaves(&self, names: &[String]) -> usize {
        names
            .iter()
            .filter(|it| !self.entries.contains_key(*it))
            .count()
    }

    fn writes(&self) -> impl Iterator<Item = (&str, &(Step, History))> {
        let entries = self.entries.iter().map(|(name, it)| (name.as_str(), it));
        entries.filter(|(_, (step, _))| !matches!(step, Step::Lost(_)))
    }

    /// Without outcomes, it says what would be done.
    fn report(&self, time_s: u32, outcomes: Option<&Outcomes>) -> Report {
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
                Step::Lost(loss) if loss.is_certain() => ("lost", loss.why().into()),
                Step::Lost(loss) => ("perhaps_lost", loss.why().into()),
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
        if !ending.is_empty() {
            text += &format!(
                "These keep a lifetime that they may not have had then, so put again any that must stay:{}\n",
                examples(&ending)
            );
        }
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
            _ if lost > 0 || self.blind.is_some() || !ending.is_empty() => exit::NOT_FOUND,
            _ => 0,
        };
        let json = json!({
            "to": time_s,
            "done": outcomes.is_some(),
            "secrets": secrets,
            "unchanged": self.unchanged,
            "unsure_lifetimes": ending,
            "shows_all_erased": self.blind.is_none(),
        });
        Report { text, json, exit }
    }
}

fn judge(time_s: u32) -> Judge {
    Judge {
        time_s,
        latest_s: now_s().saturating_add(CLOCK_SLACK_S),
        sees_all: true,
    }
}

fn is_hidden(history: &History, number: u64) -> bool {
    (history.revisions.iter()).any(|it| it.number == number && it.deleted_s.is_some())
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

fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn now_s() -> u32 {
    now().as_secs().try_into().unwrap_or(u32::MAX)
}

fn parse_time(text: &str) -> Result<u32> {
    let how = "give a time in UTC, such as 2030-01-31T14:05:00Z, Unix seconds, or how long ago, such as 20m";
    let text = text.trim();
    let time = if let Ok(seconds) = text.parse::<u32>() {
        // Nobody means 1970 by `--to 30`.
        (seconds >= 1_000_000_000).then(|| Duration::from_secs(seconds.into()))
    } else if let Ok(ago) = humantime::parse_duration(text.trim_end_matches(" ago")) {
        now().checked_sub(ago)
    } else {
        // The weak form would take a time without a zone for UTC.
        let time = humantime::parse_rfc3339(text).ok();
        time.and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok())
    };
    let time = time.context(how)?;
    ensure!(
        time < now() + Duration::from_secs(CLOCK_SLACK_S.into()),
        "that is in the future; times are in UTC"
    );
    Ok(time.as_secs().try_into()?)
}

#[test]
fn a_time_is_never_guessed_at() {
    assert_eq!(parse_time("2020-01-01T00:00:00Z").unwrap(), 1_577_836_800);
    assert_eq!(parse_time(" 1577836800\r").unwrap(), 1_577_836_800);
    assert!(u64::from(parse_time("20m ago").unwrap()).abs_diff(now().as_secs() - 1200) < 100);
    for unclear in [
        "30",
        "",
        "2020-01-01 00:00:00",
        "2020-01-01T00:00:00+02:00",
        "2100-01-01T00:00:00Z",
    ] {
        assert!(parse_time(unclear).is_err(), "{unclear}");
    }
}
