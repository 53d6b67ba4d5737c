//! P2 from the clients' answers alone, by the checker that the lab uses. It needs no log, so it also
//! holds `history`, which trusts the log, to account.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::AppId,
    limits::MAX_PAGE,
    write::{Action, Condition, Outcome},
};
use kedge_history::{Entry, Fact, Micros, Verdict};
use kedge_store::Page;

use super::{
    batches::{Step, outcome_of, steps},
    history::marks_in,
    require,
};
use crate::{
    clients::{Clients, Kind, Served},
    violation::Checked,
};

#[derive(Default)]
pub(crate) struct Answers {
    /// With their operations' numbers, in the order in which they came.
    seen: Vec<(usize, Duration, Served)>,
    /// After a loss or a fall in cluster time that the admins ordered, answers need not follow from earlier ones.
    pub is_closed: bool,
}

/// By app and name.
type Secrets<'a> = BTreeMap<(AppId, &'a str), Vec<Entry>>;

impl Answers {
    pub fn add(&mut self, number: usize, now: Duration, served: &Served) {
        if !self.is_closed {
            self.seen.push((number, now, served.clone()));
        }
    }

    pub fn p2_answers_have_an_order(&self, clients: &Clients) -> Checked {
        let mut secrets = self.writes(clients);
        for (number, at, served) in &self.seen {
            let operation = &clients.operations[*number];
            let app = clients.all[operation.client].caller.app.id();
            let entry = |fact| entry(operation.started_at, *at, fact);
            let (name, fact) = match (&operation.kind, served) {
                (Kind::Get(name), Served::Value(Some((version, value)))) => {
                    let write = marks_in(value).next().map(write_id);
                    (
                        name,
                        Fact::Saw {
                            version: *version,
                            write,
                        },
                    )
                }
                (Kind::Get(name), Served::Value(None)) => (name, Fact::Absent),
                (Kind::Write(write), Served::Written(outcome)) => {
                    for (place, step) in steps(write).into_iter().enumerate() {
                        let fact = match outcome_of(place, *outcome) {
                            Some(Outcome::NotFound) => Fact::Absent,
                            Some(Outcome::VersionMismatch { current }) => {
                                version_or_absent(current)
                            }
                            _ => continue,
                        };
                        secrets
                            .entry((app, step.name))
                            .or_default()
                            .push(entry(fact));
                    }
                    continue;
                }
                (Kind::List(prefix), Served::Page(page)) => {
                    add_page(&mut secrets, (app, prefix), page, entry);
                    continue;
                }
                _ => continue,
            };
            secrets.entry((app, name)).or_default().push(entry(fact));
        }
        for ((_, name), entries) in secrets {
            let why = kedge_history::check(&entries)
                .err()
                .map(|verdict| match verdict {
                    Verdict::Illegal(why) => why,
                    Verdict::Undecided => "the search for an order ran out of time".into(),
                });
            require!(
                P2Saved,
                why.is_none(),
                "{name}: {}",
                why.unwrap_or_default()
            );
        }
        self.p2_no_page_shows_a_part(clients)
    }

    fn p2_no_page_shows_a_part(&self, clients: &Clients) -> Checked {
        let (mut batches, mut pages) = (Vec::new(), Vec::new());
        for (number, _, served) in &self.seen {
            let operation = &clients.operations[*number];
            let app = clients.all[operation.client].caller.app.id();
            match (&operation.kind, served) {
                (Kind::Write(write), Served::Written(Outcome::BatchDone(versions))) => {
                    let steps = steps(write).into_iter().enumerate();
                    let made =
                        steps.filter_map(|(at, it)| Some(((app, it.name), versions.of(at)?)));
                    batches.push(made.collect());
                }
                (_, Served::Page(page)) => {
                    let shown = page.secrets.iter().map(|it| ((app, &*it.0), it.1));
                    pages.push(shown.collect());
                }
                _ => {}
            }
        }
        let torn = kedge_history::check_batches(&batches, &pages).err();
        require!(P2Saved, torn.is_none(), "{}", torn.unwrap_or_default());
        Ok(())
    }

    fn writes<'a>(&self, clients: &'a Clients) -> Secrets<'a> {
        let mut done = BTreeMap::new();
        for (number, at, served) in &self.seen {
            if let Served::Written(outcome @ (Outcome::Done { .. } | Outcome::BatchDone(_))) =
                served
            {
                done.entry(*number).or_insert((*outcome, *at));
            }
        }
        let mut secrets = Secrets::new();
        for (number, operation) in clients.operations.iter().enumerate() {
            let (Kind::Write(write), call) = (&operation.kind, operation.started_at) else {
                continue;
            };
            if operation.frame.is_some() {
                // One of the real library's attempts, whose call is an operation too.
                continue;
            }
            let (outcome, ret) = done.get(&number).copied().unzip();
            // What a recovery has lost may fail when it is repeated.
            if outcome.is_none() && operation.has_failed() && !self.is_closed {
                continue;
            }
            let app = clients.all[operation.client].caller.app.id();
            for (place, step) in steps(write).into_iter().enumerate() {
                let version = match outcome.and_then(|it| outcome_of(place, it)) {
                    Some(Outcome::Done { version }) => Some(version),
                    Some(_) => continue,
                    None => None,
                };
                let entries = secrets.entry((app, step.name)).or_default();
                entries.push(entry(
                    call,
                    ret.unwrap_or(call),
                    fact_of(&step, number, version),
                ));
                // To match a version is to see it.
                if let (Condition::Version(matched), Some(ret)) = (step.condition, ret) {
                    entries.push(entry(call, ret, version_or_absent(Some(matched))));
                }
            }
            // A lifetime is a delete of which nobody is told.
            if let Action::Put {
                ttl_seconds: Some(_),
                ..
            } = write.action
            {
                let (put, version, condition) = (None, None, kedge_history::Condition::None);
                secrets.entry((app, &write.name)).or_default().push(entry(
                    call,
                    call,
                    Fact::Write {
                        put,
                        condition,
                        version,
                    },
                ));
            }
        }
        secrets
    }
}

/// A page is a read of every name in its range.
fn add_page<'a>(
    secrets: &mut Secrets<'a>,
    (app, prefix): (AppId, &'a str),
    page: &'a Page,
    entry: impl Fn(Fact) -> Entry,
) {
    let listed = BTreeMap::from_iter(page.secrets.iter().map(|(name, it)| (name.as_str(), *it)));
    for name in listed.keys() {
        secrets.entry((app, name)).or_default();
    }
    let last = page.secrets.get(MAX_PAGE - 1);
    for ((of, name), entries) in secrets.range_mut((app, prefix)..) {
        if *of != app || !name.starts_with(prefix) || last.is_some_and(|it| **name > *it.0) {
            break;
        }
        let (version, through) = (listed.get(name).copied(), page.version);
        entries.extend(
            [
                version_or_absent(version),
                Fact::Listed { version, through },
            ]
            .map(&entry),
        );
    }
}

fn fact_of(step: &Step<'_>, number: usize, version: Option<u64>) -> Fact {
    let condition = match step.condition {
        Condition::Absent => kedge_history::Condition::Absent,
        // The workload takes it from the log, so perhaps no client has ever seen that version.
        Condition::Version(matched) if version.is_some() => {
            kedge_history::Condition::Version(matched)
        }
        _ => kedge_history::Condition::None,
    };
    let put = step.is_put.then(|| write_id(number));
    Fact::Write {
        put,
        condition,
        version,
    }
}

fn version_or_absent(version: Option<u64>) -> Fact {
    version.map_or(Fact::Absent, |version| Fact::Saw {
        version,
        write: None,
    })
}

/// The checker keeps 0 for a write that it can't name.
fn write_id(operation: usize) -> u64 {
    operation as u64 + 1
}

fn entry(call: Duration, ret: Duration, fact: Fact) -> Entry {
    let [call, ret] = [call, ret].map(|it| it.as_micros() as Micros);
    Entry {
        app: 0,
        key: 0,
        call,
        ret,
        fact,
    }
}

#[test]
fn a_stale_read_has_no_order() -> Checked {
    let mut world = crate::regressions::cluster(3, 0)?;
    world.set_load(None);
    for is_write in [true, false, true, false] {
        let kind = match is_write {
            true => Kind::Write(world.put("name".into(), 1)),
            false => Kind::Get("name".into()),
        };
        world.begin(0, kind, None);
        world.run_for(Duration::from_secs(5))?;
    }
    let answers = &mut world.oracle.answers;
    answers.p2_answers_have_an_order(&world.clients)?;
    let [.., first, _, second] = &mut answers.seen[..] else {
        unreachable!()
    };
    second.2 = first.2.clone();
    let violation = answers
        .p2_answers_have_an_order(&world.clients)
        .unwrap_err();
    assert!(violation.what.starts_with("name: "), "{violation:?}");
    Ok(())
}
