//! P2 from the clients' answers alone, by the checker that the lab uses. It needs no log, so it also
//! holds `history`, which trusts the log, to account.

use std::{collections::BTreeMap, time::Duration};

use kedge_core::{
    ids::AppId,
    limits::MAX_PAGE,
    write::{Action, Condition, Outcome, Write},
};
use kedge_history::{Entry, Fact, Micros, Verdict};
use kedge_store::Page;

use super::{history::marks_in, require};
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
                (Kind::Write(write), Served::Written(Outcome::NotFound)) => {
                    (&write.name, Fact::Absent)
                }
                (Kind::Write(write), Served::Written(Outcome::VersionMismatch { current })) => {
                    (&write.name, version_or_absent(*current))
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
        Ok(())
    }

    fn writes<'a>(&self, clients: &'a Clients) -> Secrets<'a> {
        let mut done = BTreeMap::new();
        for (number, at, served) in &self.seen {
            if let Served::Written(Outcome::Done { version }) = served {
                done.entry(*number).or_insert((*version, *at));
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
            let (version, ret) = done.get(&number).copied().unzip();
            // What a recovery has lost may fail when it is repeated.
            if version.is_none() && operation.has_failed() && !self.is_closed {
                continue;
            }
            let app = clients.all[operation.client].caller.app.id();
            let entries = secrets.entry((app, &write.name)).or_default();
            entries.push(entry(
                call,
                ret.unwrap_or(call),
                fact_of(write, number, version),
            ));
            // To match a version is to see it.
            if let (Condition::Version(matched), Some(ret)) = (write.condition, ret) {
                entries.push(entry(call, ret, version_or_absent(Some(matched))));
            }
            // A lifetime is a delete of which nobody is told.
            if let Action::Put {
                ttl_seconds: Some(_),
                ..
            } = write.action
            {
                let (put, version, condition) = (None, None, kedge_history::Condition::None);
                entries.push(entry(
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

fn fact_of(write: &Write, number: usize, version: Option<u64>) -> Fact {
    let condition = match write.condition {
        Condition::Absent => kedge_history::Condition::Absent,
        // The workload takes it from the log, so perhaps no client has ever seen that version.
        Condition::Version(matched) if version.is_some() => {
            kedge_history::Condition::Version(matched)
        }
        _ => kedge_history::Condition::None,
    };
    let put = (!write.action.removes()).then(|| write_id(number));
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
