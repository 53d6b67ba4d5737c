//! `kedge rollback`: makes the secrets under a prefix as they were at some time, by new writes.
//!
//! Each write is on the condition that its secret is still as the plan showed it. Nothing is erased,
//! so a rollback can itself be rolled back.

mod plan;
mod report;

use std::{
    collections::{BTreeMap, BTreeSet},
    process::ExitCode,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures_util::{StreamExt as _, TryStreamExt as _, stream};
use kedge_client::{Change, Client, Code, Condition, Error, History, Kept, Part, Values};
use kedge_core::{
    query::{CLOCK_SLACK_S, Found, Period, Query, Turn},
    revise::{COPIES_FOLDER, Past},
    write::{Restore, To},
};

use self::{
    plan::{Judge, Lifetime, Loss, Since, Step, current, shows_hidden},
    report::{Outcomes, Plan},
};
use super::{
    patience::Patience,
    together::{Writer, kinds},
};
use crate::report::{confirm, count};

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

impl Rollback {
    pub async fn run(self, client: &Client, json: bool) -> Result<ExitCode> {
        let patience = Patience::new();
        let mut asker = Asker { client, patience };
        let first_page = || client.list_page(&self.prefix, None, 1);
        let planned_from = asker.patience.persist(first_page).await?.version;
        let mut plan = asker.plan(&self.prefix, self.to).await?;
        let (shown, writes) = (plan.report(self.to, None), plan.writes().count());
        if !self.dry_run && writes == 0 {
            super::vouch::vouch_for_reads(client, &format!("{}-", self.prefix)).await?;
        }
        if self.dry_run || writes == 0 {
            return shown.print(json);
        }
        if !self.yes {
            shown.print(json)?;
            confirm(&format!("Change {}?", count(writes, "secret")))?;
        }
        // The question may have outlasted the first one.
        asker.patience = Patience::new();
        let mut outcomes = asker.carry_out(&plan, self.to).await;
        if plan.blind.is_none() && outcomes.values().all(Result::is_ok) {
            match asker.plan_by_changes(&self.prefix, self.to).await {
                Ok(left) => plan.add_what_is(left, &mut outcomes),
                // A large job pushes the earlier changes out by itself.
                Err(error) if error.code == Code::TooOld => {
                    let since = Period {
                        after: Some(planned_from),
                        with_pasts: false,
                        ..period(&self.prefix, self.to, true)
                    };
                    match asker.changed_by_others(since, &outcomes).await {
                        Ok(changed) => plan.leave_alone(changed, &mut outcomes),
                        Err(error) => plan.blind = Some(error),
                    }
                }
                Err(error) => plan.blind = Some(error),
            }
        }
        plan.report(self.to, Some(&outcomes)).print(json)
    }
}

impl Asker<'_> {
    async fn plan(&self, prefix: &str, time_s: u32) -> Result<Plan, Error> {
        let listed = |prefix, after| Query::Names { prefix, after };
        if let Ok(mut plan) = self.plan_by_changes(prefix, time_s).await {
            let (names, are_all) = self.names(prefix, listed, 1).await?;
            plan.unchanged = are_all.then(|| plan.leaves(&names));
            return Ok(plan);
        }
        let binned = |prefix, after| Query::Binned { prefix, after };
        let (names, _) = self.names(prefix, listed, usize::MAX).await?;
        let (deleted, _) = self.names(prefix, binned, usize::MAX).await?;
        let all = names.iter().cloned().chain(deleted);
        let mut plan = self.plan_for(all, prefix, time_s).await?;
        plan.unchanged = Some(plan.leaves(&names));
        Ok(plan)
    }

    /// While the nodes remember every change since the time, no other secret needs a look.
    async fn plan_by_changes(&self, prefix: &str, time_s: u32) -> Result<Plan, Error> {
        let changes = self.changes(prefix, time_s, true).await?;
        let mut plan = self.plan_for(changes.into_keys(), prefix, time_s).await?;
        plan.blind.take().map_or(Ok(plan), Err)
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
            let past = judge.past(&history, since);
            let is_too_open = shows_hidden(&history, &past);
            let mut lifetime = kept.map_or(Lifetime::Stays, |_| {
                judge.lifetime(&history, since, now().as_millis() as u64)
            });
            let step = match lifetime {
                Lifetime::Becomes(_) => kept.map(Step::Restore),
                // The same value may have been put again, with a later end.
                Lifetime::Ended if history.expires_ms.is_some() => {
                    (self.unless_done(&name, &history, step).await?)
                        .map(|_| Step::Lost(Loss::Ended))
                }
                Lifetime::Ended => Some(Step::Lost(Loss::Ended)),
                _ => self.unless_done(&name, &history, step).await?,
            };
            // Or a token would be served for as long as the one that replaced it.
            if let (Lifetime::WasShorter(end_ms), Some(Step::Restore(_))) = (lifetime, step) {
                lifetime = Lifetime::Becomes(Some(end_ms));
            }
            if let Lifetime::Becomes(end_ms) = lifetime {
                history.expires_ms = end_ms;
            }
            let step = step.or(is_too_open.then_some(Step::HideOlder));
            let kept = kept.filter(|_| !matches!(step, Some(Step::Lost(_))));
            Ok::<_, Error>((name, step, history, past, kept.map(|it| (it, lifetime))))
        };
        let mut judged = stream::iter(histories)
            .map(needed)
            .buffer_unordered(AT_ONCE);
        while let Some((name, step, history, past, kept)) = judged.try_next().await? {
            if (changes.get(&name)).is_some_and(|it| judge.may_have_opened(&history, it, step)) {
                plan.perhaps_opened.insert(name.clone());
            }
            if let Some((number, lifetime)) = kept {
                if lifetime != Lifetime::Stays {
                    plan.lifetimes.insert(name.clone(), lifetime);
                }
                if !keeps_kind(&history, number, step.is_some()) {
                    plan.as_text.insert(name.clone());
                }
                if kinds::is_restaged_since(&history, (time_s, &past), step.is_none()) {
                    plan.staged.insert(name.clone());
                }
            }
            plan.pasts.extend(step.map(|_| (name.clone(), past)));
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
        let note = |change: Change, turn, past| {
            let earlier = changes.remove(&change.name);
            let since = judge.since(earlier, (change.version, turn), past);
            changes.extend(since.map(|it| (change.name, it)));
        };
        (self.each_change(period(prefix, after_s, needs_all), note)).await?;
        Ok(changes)
    }

    /// The secrets that have changed in this period, and not only before or by their own write.
    async fn changed_by_others(
        &self,
        period: Period,
        outcomes: &Outcomes,
    ) -> Result<BTreeSet<String>, Error> {
        let (mut changed, mut touched) = (BTreeSet::new(), BTreeSet::new());
        let own = |name: &str| outcomes.get(name)?.as_ref().ok().copied();
        let note = |Change { name, version, .. }, turn: Turn, _| match own(&name) {
            Some(own) if version <= own => {}
            // Its own write may have set labels, with a later version.
            Some(_) if turn.before == Some(turn.after) => _ = touched.insert(name),
            _ => _ = changed.insert(name),
        };
        self.each_change(period, note).await?;
        for (name, history) in self.histories(touched).await? {
            let newest = history.revisions.last().map(|it| it.version);
            changed.extend((newest > own(&name)).then_some(name));
        }
        changed.retain(|it| !it.starts_with(COPIES_FOLDER));
        Ok(changed)
    }

    async fn each_change(
        &self,
        mut period: Period,
        mut note: impl FnMut(Change, Turn, Option<Past>),
    ) -> Result<(), Error> {
        loop {
            let ask = || self.client.query(Query::Timeline(period.clone()));
            let Found::Timeline(page) = self.patience.persist(ask).await? else {
                unreachable!("a query's answer is of its kind")
            };
            let mut pasts = BTreeMap::from_iter(page.pasts);
            for (change, turn) in page.changes {
                let past = pasts.remove(&change.version);
                note(change, turn, past);
            }
            period.after = page.next;
            if period.after.is_none() {
                return Ok(());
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
        let Some(Step::Restore(number)) = step else {
            return Ok(step);
        };
        let then = match self.value(name, number).await {
            Err(error) if error.is_lost_value() => return Ok(Some(Step::Lost(Loss::Damaged))),
            then => then?,
        };
        let Some(now) = current(history).filter(|_| then.is_some()) else {
            return Ok(step);
        };
        let is_same = match self.value(name, now.number).await {
            Err(error) if error.is_lost_value() => false,
            now => now? == then,
        };
        // A write helps only if it gives the secret its old kind.
        let kind = is_binary(history, number).filter(|_| keeps_kind(history, number, true));
        let is_done = is_same && (kind.is_none() || kind == is_binary(history, now.number));
        Ok(step.filter(|_| !is_done))
    }

    async fn carry_out(&self, plan: &Plan, time_s: u32) -> Outcomes {
        let parts = plan.writes().map(|(name, (step, history))| {
            let past = plan.pasts.get(name).cloned().unwrap_or_default();
            part(name, *step, history, (time_s, past))
        });
        let writer = Writer::new(self.client, &self.patience).keyed();
        let mut outcomes: Outcomes = writer.write(parts.collect()).collect().await;
        // A write that found nothing to do did not find the secret of the plan.
        for outcome in outcomes.values_mut().filter(|it| matches!(it, Ok(0))) {
            *outcome = Err(Error::new(Code::VersionMismatch, "its history has changed"));
        }
        outcomes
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

/// The one write that takes this step.
fn part(name: &str, step: Step, history: &History, (time_s, past): (u32, Past)) -> Part {
    let (to, labels) = match step {
        Step::Restore(number) if is_hidden_on_top(history, number) => (To::Kept(number), None),
        Step::Restore(number) => {
            let labels = labels_for(history, number);
            let noted = is_binary(history, number)
                .and_then(|_| kinds::noting_put_back(history, labels.as_ref(), time_s));
            (To::Kept(number), noted.or(labels))
        }
        Step::Delete => (To::Deleted, None),
        Step::HideOlder => (To::Same, None),
        _ => (To::Hidden, None),
    };
    let restore = Restore {
        to,
        unchanged_since: history.version,
        expires_ms: history.expires_ms,
        labels,
        past,
    };
    let condition = current(history).map_or(Condition::Absent, |it| Condition::Version(it.version));
    Part::restore(name, restore).only_if(condition)
}

/// Whether the secret is sure to end as a `SecretBinary` if this version was one.
fn keeps_kind(history: &History, number: u64, is_written: bool) -> bool {
    match is_binary(history, number) {
        _ if is_hidden_on_top(history, number) => true,
        Some(true) if is_written => labels_for(history, number).is_some(),
        Some(true) => is_binary(history, newest(history)) == Some(true),
        kind => kind.is_some(),
    }
}

fn period(prefix: &str, after_s: u32, needs_all: bool) -> Period {
    Period {
        prefix: prefix.into(),
        after_s,
        after: None,
        needs_all,
        clock_s: now_s(),
        with_pasts: true,
    }
}

fn judge(time_s: u32) -> Judge {
    Judge {
        time_s,
        latest_s: now_s().saturating_add(CLOCK_SLACK_S),
        sees_all: true,
    }
}

fn newest(history: &History) -> u64 {
    history.revisions.last().map_or(0, |it| it.number)
}

fn numbered(history: &History, number: u64) -> Option<&Kept> {
    history.revisions.iter().find(|it| it.number == number)
}

/// It then only has to be undeleted.
fn is_hidden_on_top(history: &History, number: u64) -> bool {
    number == newest(history) && current(history).is_none()
}

fn is_binary(history: &History, number: u64) -> Option<bool> {
    kinds::is_binary(
        &history.labels,
        number,
        numbered(history, number)?.created_s,
    )
}

/// Those that a copy of this version needs, if any.
fn labels_for(history: &History, number: u64) -> Option<bytes::Bytes> {
    is_binary(history, number).filter(|it| *it)?;
    kinds::binary_after(history.clone(), newest(history))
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
    } else if let Ok(ago) = kedge_core::clock::parse_duration(text.trim_end_matches(" ago")) {
        now().checked_sub(ago)
    } else {
        // A time that names no zone may be a local one.
        let time = kedge_core::clock::parse_time(text).ok();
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
    assert_eq!(
        parse_time("2020-01-01T02:00:00+02:00").unwrap(),
        1_577_836_800
    );
    assert_eq!(parse_time(" 1577836800\r").unwrap(), 1_577_836_800);
    assert!(u64::from(parse_time("20m ago").unwrap()).abs_diff(now().as_secs() - 1200) < 100);
    for unclear in [
        "30",
        "",
        "2020-01-01 00:00:00",
        "2020-01-01T00:00:00+02",
        "2100-01-01T00:00:00Z",
    ] {
        assert!(parse_time(unclear).is_err(), "{unclear}");
    }
}
