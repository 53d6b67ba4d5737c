//! Reads of more than one value, each from one state.

pub(crate) mod json;

use std::collections::BTreeSet;

use bytes::Bytes;
use kedge_core::{
    frames::{self, Listed},
    ids::AppId,
    limits::{self, MAX_ANSWER_BYTES},
    log::{Key, Record, Revision, Settings, Space, ValueKind, ValueRef},
    policy::Sight,
    query::{History, Kept, Named, Secrets, Values},
    stages::remaining_labels,
};

use crate::{
    ReadError, Reader,
    file::Source,
    index::{Entry, NAME_START, PackedKey, pack, pack_parts},
    reader::MAX_HIDDEN,
    state::{Located, State},
};

const QUICK_READS: usize = 64;
/// How often one page passes [`MAX_HIDDEN`] names, which makes two million.
const MAX_STRETCHES: usize = 128;
/// A writer's name is read with its value. This holds 128 of the largest.
const READ_FOR_WRITERS: usize = 8 * MAX_ANSWER_BYTES;

/// What one read of many secrets asks of one app, by the names that they are stored under.
pub struct Wanted<'a> {
    pub sight: Sight<'a>,
    pub names: Vec<&'a str>,
    pub prefixes: Vec<&'a str>,
}

fn apps(wanted: &[Wanted<'_>]) -> impl Iterator<Item = AppId> {
    wanted.iter().map(|it| it.sight.app)
}

/// A secret whose value is yet to be read.
struct Picked {
    name: String,
    version: u64,
    key: PackedKey,
    located: Located,
}

/// Where a pick ended early: after this name.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Stop {
    last: String,
    /// It has passed too many names that no read shows.
    has_room: bool,
}

/// What one lock gave.
struct Picks {
    version: u64,
    picked: Vec<Picked>,
    stop: Option<Stop>,
}

impl Reader {
    /// Like [`Self::list`], but with the names that have only a history. Or else those of the binned secrets.
    pub fn names(
        &self,
        sight: Sight<'_>,
        prefix: &str,
        after: Option<&str>,
        of_binned: bool,
    ) -> Result<frames::Page, ReadError> {
        let version = |record: &Record<()>| {
            let remains = record.remains();
            let record = remains.as_ref().unwrap_or(record);
            (!record.expired && record.binned_s().is_some() == of_binned).then_some(record.version)
        };
        let page = self.list_by(sight, prefix, after, limits::MAX_PAGE, version)?;
        let listed = |(name, version)| Listed { name, version };
        Ok(frames::Page {
            secrets: page.secrets.into_iter().map(listed).collect(),
            next: page.next,
            version: page.version,
        })
    }

    pub fn settings(&self, app: AppId) -> Result<Settings, ReadError> {
        let entry = self.verified([app])?.index.get(&pack(&Key::settings(app)));
        let details = entry.and_then(|entry| entry.held.details);
        Ok(details.map(|it| it.settings).unwrap_or_default())
    }

    /// Up to `limit` of the records in this key's app and space, from it on.
    pub fn records_from(&self, from: &Key, limit: usize) -> Vec<Record> {
        let (start, mut records) = (pack(from), Vec::new());
        self.0.state.read().index.scan(&start, |key, entry| {
            let is_wanted = key.starts_with(&start[..NAME_START]) && records.len() < limit;
            records.extend(is_wanted.then(|| entry.record(key)));
            is_wanted
        });
        records
    }

    /// One page. `after` and the page's names have their sights' mounts.
    pub fn secrets(
        &self,
        wanted: &[Wanted<'_>],
        after: Option<&str>,
    ) -> Result<Secrets, ReadError> {
        // A thread that may not wait for the disk may not work for long either.
        let most = match self.2 {
            Source::Cache => QUICK_READS,
            Source::Disk => limits::MAX_PAGE,
        };
        let asked = wanted.iter().map(|it| it.names.len() + it.prefixes.len());
        if asked.sum::<usize>() > most {
            return Err(ReadError::NotCached);
        }
        let mut picks = self.pick_all(&*self.verified(apps(wanted))?, wanted, after, most);
        if self.2 == Source::Disk && picks.stop.as_ref().is_some_and(|it| it.has_room) {
            picks = self.pick_past_hidden(wanted, after)?;
        }
        let (version, mut picked) = (picks.version, picks.picked);
        let mut next = picks.stop.map(|it| it.last);

        picked.sort_by(|a, b| a.name.cmp(&b.name));
        // A lost value fails only the page that begins with it, so that a reader can go on after it.
        let mut later = picked.iter().skip(1);
        let lost = later.position(|it| it.located.placed.is_missing());
        let (mut bytes, count) = (0, lost.map_or(most, |at| most.min(at + 1)));
        let fitting = picked.iter().take(count).take_while(|it| {
            bytes += it.located.placed.value.secret_len();
            bytes <= MAX_ANSWER_BYTES
        });
        let fitting = fitting.count();
        let last = (fitting < picked.len()).then(|| picked[fitting - 1].name.clone());
        next = next.into_iter().chain(last).min();
        if next.is_some() && most == QUICK_READS {
            return Err(ReadError::NotCached);
        }

        let is_on_page = |name: &String| {
            Some(name.as_str()) > after && next.as_ref().is_none_or(|next| name <= next)
        };
        let read = |it: Picked| {
            Ok(Named {
                value: self.value(&it.key, &it.located)?.0,
                name: it.name,
                version: it.version,
            })
        };
        let picked = picked.into_iter().filter(|it| is_on_page(&it.name));
        let secrets: Vec<_> = picked.map(read).collect::<Result<_, _>>()?;
        let names = wanted.iter().flat_map(|wanted| {
            (wanted.names.iter()).map(|name| wanted.sight.name(name.as_bytes()))
        });
        let is_missing = |name: &String| secrets.binary_search_by(|it| it.name.cmp(name)).is_err();
        let missing = BTreeSet::from_iter(names.filter(is_on_page).filter(is_missing));
        Ok(Secrets {
            missing: missing.into_iter().collect(),
            secrets,
            next,
            version,
        })
    }

    /// The name with which that page begins, if it is near.
    pub fn first_name(&self, wanted: &[Wanted<'_>], after: Option<&str>) -> Option<String> {
        let picks = self.pick_all(&*self.verified(apps(wanted)).ok()?, wanted, after, 1);
        picks.picked.into_iter().map(|it| it.name).min()
    }

    /// Every app's part is picked under one lock, so the page is of one moment.
    fn pick_all(
        &self,
        state: &State,
        wanted: &[Wanted<'_>],
        after: Option<&str>,
        most: usize,
    ) -> Picks {
        let mut picked = Vec::new();
        let pick = |wanted| self.pick(state, wanted, after, most, &mut picked);
        let stop = wanted.iter().filter_map(pick).min();
        Picks {
            version: state.applied.version,
            picked,
            stop,
        }
    }

    /// Blocks wait for the lock, so it seeks the names in stretches. Those, and the ones that have
    /// changed meanwhile, are then picked at one moment.
    fn pick_past_hidden(
        &self,
        wanted: &[Wanted<'_>],
        after: Option<&str>,
    ) -> Result<Picks, ReadError> {
        let (changed, most) = (self.note_changes(), limits::MAX_PAGE);
        let (mut found, mut stop) = (Vec::new(), None::<Stop>);
        for _ in 0..MAX_STRETCHES {
            let from = stop.as_ref().map(|it| it.last.as_str()).or(after);
            let picks = self.pick_all(&*self.verified(apps(wanted))?, wanted, from, most);
            stop = picks.stop;
            let is_passed = |it: &Picked| stop.as_ref().is_none_or(|stop| it.name <= stop.last);
            found.extend(picks.picked.into_iter().filter(is_passed).map(|it| it.key));
            if found.len() > most || !stop.as_ref().is_some_and(|it| it.has_room) {
                break;
            }
        }
        let state = self.verified(apps(wanted))?;
        let changed = changed.lock();
        let keys = || found.iter().chain(changed.earlier.keys());
        let by_name = Vec::from_iter(wanted.iter().map(|wanted| {
            let start = pack_parts(wanted.sight.app, Space::Secret, "");
            let names = keys().filter_map(|key| str::from_utf8(key.strip_prefix(&start[..])?).ok());
            let is_listed = |name: &&str| {
                wanted.prefixes.iter().any(|it| name.starts_with(it)) && wanted.sight.shows(name)
            };
            Wanted {
                sight: wanted.sight,
                names: names
                    .filter(is_listed)
                    .chain(wanted.names.iter().copied())
                    .collect(),
                prefixes: Vec::new(),
            }
        }));
        let mut picks = self.pick_all(&state, &by_name, after, most);
        picks.stop = picks.stop.into_iter().chain(stop).min();
        Ok(picks)
    }

    /// Adds up to a page of one app's secrets. If there may be more, says where it stopped.
    fn pick(
        &self,
        state: &State,
        wanted: &Wanted<'_>,
        after: Option<&str>,
        most: usize,
        picked: &mut Vec<Picked>,
    ) -> Option<Stop> {
        let (sight, full) = (wanted.sight, picked.len() + most);
        let (mut last, mut hidden, mut room) = (Vec::new(), 0, MAX_ANSWER_BYTES);
        let mut is_full = false;
        for (part, is_prefix) in parts(wanted) {
            let mut visit = |key: &[u8], entry: Entry| {
                let current = entry.held.current();
                match current.and_then(|it| Some((it.version, entry.placed(it.readable()?)?))) {
                    Some((version, placed)) => {
                        let len = placed.value.secret_len();
                        is_full = picked.len() == full || len > room;
                        if is_full {
                            return false;
                        }
                        room -= len;
                        picked.push(Picked {
                            name: sight.name(&key[NAME_START..]),
                            version,
                            key: key.to_vec(),
                            located: state.locate(placed),
                        });
                    }
                    None => hidden += 1,
                }
                key.clone_into(&mut last);
                is_full = hidden == MAX_HIDDEN;
                !is_full
            };
            if is_prefix {
                self.scan(state, sight, part, after, visit);
            } else if Some(part) > sight.unmount(after) {
                let key = pack_parts(sight.app, Space::Secret, part);
                if let Some(entry) = state.index.get(&key) {
                    visit(&key, self.as_seen(entry));
                }
            }
            if is_full {
                return Some(Stop {
                    last: sight.next(&last[NAME_START..]),
                    has_room: hidden == MAX_HIDDEN,
                });
            }
        }
        None
    }

    /// For the sequencer: one of the record's values, if it still has that, even if no client may read it.
    pub fn stored(&self, key: &Key, value: ValueRef) -> Result<Option<Bytes>, ReadError> {
        let (key, state) = (pack(key), self.verified([key.app])?);
        let placed = state.index.get(&key).and_then(|it| it.placed(value));
        let located = placed.map(|it| state.locate(it));
        drop(state);
        located.map(|it| Ok(self.value(&key, &it)?.0)).transpose()
    }

    pub fn history(&self, key: &Key, values: Values) -> Result<Option<History>, ReadError> {
        let (key, state) = (pack(key), self.verified([key.app])?);
        let entry = state.index.get(&key).map(|entry| self.as_seen(entry));
        let remains = entry.as_ref().and_then(|it| it.held.remains());
        let is_shown = |entry: &Entry| match values {
            Values::Writers => !entry.held.expired || remains.is_some(),
            _ => !entry.held.is_gone(),
        };
        let Some(entry) = entry.filter(is_shown) else {
            return Ok(None);
        };
        // † Or a new secret would pass for the deleted one, and AWS's restore would serve that one's value.
        let is_blank = values != Values::Writers && entry.held.has_only_inherited();
        let labels = (entry.held.details.as_ref()).and_then(|it| entry.placed(it.labels?));
        let (labels, has_expired) = (labels.map(|it| state.locate(it)), remains.is_some());
        let shown = remains.or(is_blank.then(|| Record {
            revisions: Default::default(),
            ..entry.held.clone()
        }));
        let record = shown.as_ref().unwrap_or(&entry.held);
        let details = record.details.as_deref();
        let locate = |value: ValueRef| Some(state.locate(entry.placed(value)?));
        let (newest, for_writers) = (record.revisions.last(), values == Values::Writers);
        let for_kind = values == Values::KIND;
        if for_writers && self.2 == Source::Cache && record.revisions.len() > QUICK_READS / 4 {
            return Err(ReadError::NotCached);
        }
        let mut room = if for_writers {
            READ_FOR_WRITERS
        } else {
            MAX_ANSWER_BYTES
        };
        let wanted = |revision: &Revision| {
            let value = match values {
                Values::None => None,
                Values::KIND => revision.value.filter(|_| Some(revision) == newest),
                Values::Newest => revision.readable().filter(|_| Some(revision) == newest),
                Values::Number(number) => revision.readable().filter(|_| revision.number == number),
                Values::All => revision.readable(),
                Values::Writers => revision.value.filter(|it| it.writer_len() > 0),
            }?;
            // A kilobyte at the least, which bounds the reads from disk too.
            room = room.checked_sub(value.secret_len().max(1 << 10))?;
            locate(value)
        };
        let located: Vec<_> = record.revisions.iter().rev().map(wanted).collect();
        drop(state);

        let read = |located: Option<Located>| -> Result<_, ReadError> {
            let read = located.map(|located| self.value(&key, &located));
            Ok(read.transpose()?.unzip())
        };
        let kept = |(revision, located): (&Revision, _)| {
            let (value, writer): (Option<Bytes>, Option<Bytes>) = match read(located) {
                // Neither promises every version's, and the history is needed to mend this one.
                Err(ReadError::Lost) if for_writers || for_kind || values == Values::All => {
                    (None, None)
                }
                read => read?,
            };
            let writer = writer.filter(|_| for_writers);
            let noted = record
                .kind_of(revision)
                .filter(|_| revision.value.is_none());
            let is_object = value.as_deref().filter(|_| for_kind).map(json::is_object);
            Ok(Kept {
                number: revision.number,
                version: revision.version,
                created_s: revision.created_s,
                deleted_s: revision.deleted_s.or(record.binned_s()),
                is_destroyed: revision.value.is_none(),
                is_object: is_object.or(noted.map(|it| it == ValueKind::JsonObject)),
                // † Deleted values were read too, for their writers' names or their kind.
                value: value.filter(|_| !for_writers && !for_kind),
                writer: writer.map(|name| String::from_utf8_lossy(&name).into()),
            })
        };
        let revisions = record.revisions.iter().zip(located.into_iter().rev());
        let time = |revision: Option<&Revision>| revision.map_or(0, |it| it.created_s);
        let mut labels = read(labels)?.0.unwrap_or_default();
        if has_expired {
            labels = remaining_labels(record, &labels);
        }
        Ok(Some(History {
            version: record.version,
            revisions: revisions.map(kept).collect::<Result<_, _>>()?,
            settings: details.map(|details| details.settings),
            labels,
            expires_ms: record.expires_ms.filter(|_| for_writers),
            created_s: details.map_or(time(record.revisions.first()), |it| it.created_s),
            updated_s: details.map_or(time(newest), |it| it.updated_s),
            kept: 0,
        }))
    }
}

/// The names and prefixes in order, without those that a prefix covers. Each says whether it is a prefix.
fn parts<'a>(wanted: &Wanted<'a>) -> Vec<(&'a str, bool)> {
    let names = wanted.names.iter().map(|it| (*it, false));
    let prefixes = wanted.prefixes.iter().map(|it| (*it, true));
    let mut parts: Vec<_> = names.chain(prefixes).collect();
    parts.sort_unstable_by_key(|&(part, is_prefix)| (part, !is_prefix));
    parts.dedup_by(|(part, _), (kept, is_prefix)| {
        part == kept || (*is_prefix && part.starts_with(*kept))
    });
    parts
}
