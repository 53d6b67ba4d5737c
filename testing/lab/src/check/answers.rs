//! Judges answers: one key per derive, apps kept apart, lists in order, and each secret linearizable.

use kedge_history::{Entry, Fact, Verdict};
use rayon::prelude::*;

use super::{Promise, Violation};
use crate::record::{Answer, Condition, Micros, Page, Record, Request};
use crate::reference::Reference;
use crate::value::{self, Content};

/// What the checks keep of each record: 24 bytes a derive, and about 70 for the rest.
#[derive(Default)]
pub struct Answers {
    derives: Vec<Derive>,
    entries: Vec<Entry>,
    pages: Vec<Listing>,
    violations: Vec<Violation>,
}

/// The outcome of the checks, with the number of secrets whose search ran out of time.
pub struct Judgement {
    pub violations: Vec<Violation>,
    pub undecided: usize,
}

#[derive(Clone, Copy)]
struct Derive {
    request: (u32, u32, u64),
    key: u64,
}

struct Listing {
    /// The app, the first key asked for, and the times.
    asked: Entry,
    page: Page,
}

impl Answers {
    /// `clock_error` widens the request's interval, for records made on machines whose clocks differ.
    pub fn add(&mut self, record: Record, clock_error: Micros) {
        let (app, call, ret) = (
            record.app,
            record.sent().saturating_sub(clock_error),
            record.ended() + clock_error,
        );
        let entry = |key, fact| Entry {
            app,
            key,
            call,
            ret,
            fact,
        };
        let (key, fact) = match (record.request, record.answer) {
            (_, Answer::Refused) => return,
            (Request::Derive { path, context }, Answer::Key(key)) => {
                return self.derives.push(Derive {
                    request: (app, path, context),
                    key: u64::from_le_bytes(key),
                });
            }
            (Request::List { from }, Answer::Page(page)) => {
                return self.pages.push(Listing {
                    asked: entry(from, Fact::Absent),
                    page: *page,
                });
            }
            (
                Request::Get { key, previous },
                Answer::Value {
                    version,
                    content: Content::Write(write),
                },
            ) => match previous {
                true => (key, Fact::SawPrevious { version, write }),
                false => (
                    key,
                    Fact::Saw {
                        version,
                        write: Some(write),
                    },
                ),
            },
            (
                Request::Get { key, .. },
                Answer::Value {
                    content: Content::OtherApp(other),
                    ..
                },
            ) => {
                let detail = format!(
                    "{} returned a value of {}",
                    describe(app, key),
                    value::app_name(other)
                );
                return self.violations.push(Violation {
                    promise: Promise::Isolation,
                    detail,
                });
            }
            (Request::Get { key, previous }, Answer::NotFound) => (
                key,
                if previous {
                    Fact::NoPrevious
                } else {
                    Fact::Absent
                },
            ),
            (Request::Delete { key, .. }, Answer::NotFound) => (key, Fact::Absent),
            (request, answer) => match write_fact(request, &answer) {
                Some(found) => found,
                None if answer == Answer::Unknown => return,
                None => {
                    let detail = format!(
                        "{} asked {request:?} and got {answer:?}",
                        value::app_name(app)
                    );
                    return self.violations.push(Violation {
                        promise: Promise::Refuse,
                        detail,
                    });
                }
            },
        };
        self.entries.push(entry(key, fact));
    }

    pub fn add_derive_to_match(
        &mut self,
        reference: &Reference,
        request: (u32, u32, u64),
        key: [u8; 8],
    ) {
        let derive = Derive {
            request,
            key: u64::from_le_bytes(key),
        };
        let (app, path, context) = request;
        let (path, context) = value::derive_request(path, context);
        let right = reference.derive(&value::app_name(app), &path, &context);
        if value::fingerprint(&right) != derive.key {
            self.violations.push(Violation {
                promise: Promise::SameKey,
                detail: format!("{derive} did not give the key that the master secret gives"),
            });
        }
    }

    pub fn merge(mut self, mut other: Self) -> Self {
        self.derives.append(&mut other.derives);
        self.entries.append(&mut other.entries);
        self.pages.append(&mut other.pages);
        self.violations.append(&mut other.violations);
        self
    }

    pub fn judge(mut self) -> Judgement {
        self.check_derives();
        self.spread_pages();
        self.entries
            .par_sort_unstable_by_key(|entry| (entry.app, entry.key, entry.ret));
        let failures: Vec<_> = self
            .entries
            .par_chunk_by(|a, b| (a.app, a.key) == (b.app, b.key))
            .filter_map(|entries| {
                kedge_history::check(entries)
                    .err()
                    .map(|verdict| (entries[0], verdict))
            })
            .collect();
        let mut judgement = Judgement {
            violations: self.violations,
            undecided: 0,
        };
        for (entry, verdict) in failures {
            match verdict {
                Verdict::Undecided => judgement.undecided += 1,
                Verdict::Illegal(why) => {
                    let detail = format!("{}: {why}", describe(entry.app, entry.key));
                    judgement.violations.push(Violation {
                        promise: Promise::Saved,
                        detail,
                    });
                }
            }
        }
        judgement
    }

    fn check_derives(&mut self) {
        let mut derives = std::mem::take(&mut self.derives);
        derives.par_sort_unstable_by_key(|derive| (derive.request, derive.key));
        derives.dedup_by_key(|derive| (derive.request, derive.key));
        for keys in derives
            .chunk_by(|a, b| a.request == b.request)
            .filter(|keys| keys.len() > 1)
        {
            let detail = format!("{} gave {} different keys", keys[0], keys.len());
            self.violations.push(Violation {
                promise: Promise::SameKey,
                detail,
            });
        }
        derives.par_sort_unstable_by_key(|derive| derive.key);
        for sharers in derives
            .chunk_by(|a, b| a.key == b.key)
            .filter(|sharers| sharers.len() > 1)
        {
            let detail = format!("{} and {} gave the same key", sharers[0], sharers[1]);
            self.violations.push(Violation {
                promise: Promise::Isolation,
                detail,
            });
        }
    }

    /// A page is a read of every name in its range: of those that it shows, and of those that it leaves out.
    fn spread_pages(&mut self) {
        let mut known: Vec<(u32, u32)> = self
            .entries
            .iter()
            .map(|entry| (entry.app, entry.key))
            .collect();
        known.par_sort_unstable();
        known.dedup();
        for Listing { asked, page } in std::mem::take(&mut self.pages) {
            let keys = || page.entries.iter().map(|&(key, _)| key);
            let ordered = keys().is_sorted_by(|a, b| a < b) && keys().all(|key| key >= asked.key);
            let Some(last) = (if page.more {
                keys().next_back()
            } else {
                Some(u32::MAX)
            })
            .filter(|_| ordered) else {
                let detail = format!(
                    "a list from {} is out of order: {page:?}",
                    describe(asked.app, asked.key)
                );
                self.violations.push(Violation {
                    promise: Promise::Saved,
                    detail,
                });
                continue;
            };
            let onwards = &known[known.partition_point(|&name| name < (asked.app, asked.key))..];
            let in_range = onwards
                .iter()
                .take_while(|&&name| name <= (asked.app, last))
                .map(|&(_, key)| key);
            let left_out = in_range.filter(|key| {
                page.entries
                    .binary_search_by_key(key, |&(key, _)| key)
                    .is_err()
            });
            let shown = page
                .entries
                .iter()
                .map(|&(key, version)| (key, Some(version)));
            for (key, version) in shown.chain(left_out.map(|key| (key, None))) {
                let seen = version.map_or(Fact::Absent, |version| Fact::Saw {
                    version,
                    write: None,
                });
                let facts = [
                    seen,
                    Fact::Listed {
                        version,
                        through: page.version,
                    },
                ];
                self.entries
                    .extend(facts.map(|fact| Entry { key, fact, ..asked }));
            }
        }
    }
}

fn write_fact(request: Request, answer: &Answer) -> Option<(u32, Fact)> {
    let (key, put, condition) = match request {
        Request::Put {
            key,
            write,
            condition,
        } => (key, Some(write), condition),
        Request::Delete { key, condition } => (key, None, condition),
        _ => return None,
    };
    let fact = match (answer, condition) {
        (&Answer::Written { version }, _) => Fact::Write {
            put,
            condition,
            version: Some(version),
        },
        (Answer::Unknown, _) => Fact::Write {
            put,
            condition,
            version: None,
        },
        (Answer::Mismatch, Condition::Version(version)) => Fact::NotVersion(version),
        (Answer::Mismatch, Condition::Absent) => Fact::Present,
        _ => return None,
    };
    Some((key, fact))
}

fn describe(app: u32, key: u32) -> String {
    format!("{} of {}", value::secret_name(key), value::app_name(app))
}

impl std::fmt::Display for Derive {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (app, path, context) = self.request;
        write!(
            f,
            "derive {:?} of {}",
            value::derive_request(path, context),
            value::app_name(app)
        )
    }
}
