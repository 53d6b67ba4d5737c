//! Reads of more than one value, each from one state.

use std::collections::BTreeSet;

use bytes::Bytes;
use kedge_core::{
    frames::{self, Listed},
    ids::AppId,
    limits,
    log::{Key, Record, Revision, Space, ValueRef},
    query::{Found, History, Kept, MAX_ANSWER_BYTES, Named, Query, Secrets, Selection, Values},
};

use crate::{
    ReadError, Reader,
    file::Source,
    index::{Entry, NAME_START, pack, pack_parts},
    reader::MAX_HIDDEN,
    state::Located,
};

const QUICK_READS: usize = 64;

impl Reader {
    pub fn query(&self, app: AppId, query: &Query) -> Result<Found, ReadError> {
        Ok(match query {
            Query::History { name, values } => {
                Found::History(self.history(&Key::secret(app, name), *values)?)
            }
            Query::Names { prefix, after } => {
                let version = |record: &Record<()>| (!record.expired).then_some(record.version);
                let page =
                    self.list_by(app, prefix, after.as_deref(), limits::MAX_PAGE, version)?;
                let listed = |(name, version)| Listed { name, version };
                Found::Names(frames::Page {
                    secrets: page.secrets.into_iter().map(listed).collect(),
                    next: page.next,
                    version: page.version,
                })
            }
            Query::Secrets(selection) => Found::Secrets(self.secrets(app, selection)?),
            Query::Settings => {
                let entry = self.verified()?.index.get(&pack(&Key::settings(app)));
                let details = entry.and_then(|entry| entry.held.details);
                Found::Settings(Some(details.map(|it| it.settings).unwrap_or_default()))
            }
        })
    }

    fn secrets(&self, app: AppId, selection: &Selection) -> Result<Secrets, ReadError> {
        // A thread that may not wait for the disk may not work for long either.
        let most = match self.2 {
            Source::Cache => QUICK_READS,
            Source::Disk => limits::MAX_PAGE,
        };
        if selection.names.len() + selection.prefixes.len() > most {
            return Err(ReadError::NotCached);
        }
        let state = self.verified()?;
        let (mut found, mut room) = (Vec::new(), MAX_ANSWER_BYTES);
        let (mut last, mut hidden, mut is_full) = (Vec::new(), 0, false);
        let after = selection.after.as_deref();
        // The least key above the last page's.
        let least = after.map(|name| [pack_parts(app, Space::Secret, name), vec![0]].concat());
        let least = least.unwrap_or_default();
        for (part, is_prefix) in parts(selection) {
            let part = pack_parts(app, Space::Secret, part);
            let mut visit = |key: &[u8], entry: Entry| {
                let entry = self.as_seen(entry);
                let current = entry.held.current();
                match current.and_then(|it| Some((it.version, entry.slot(it.readable()?)?))) {
                    Some((version, slot)) => {
                        let len = slot.value.len as usize;
                        is_full = found.len() == most || len > room;
                        if is_full {
                            return false;
                        }
                        room -= len;
                        found.push((key.to_vec(), version, state.locate(slot)));
                    }
                    None => hidden += 1,
                }
                key.clone_into(&mut last);
                is_full = hidden == MAX_HIDDEN;
                !is_full
            };
            if is_prefix {
                let start = (&part).max(&least);
                (state.index).scan(start, |key, it| key.starts_with(&part) && visit(key, it));
            } else if let Some(entry) = state.index.get(&part).filter(|_| part >= least) {
                visit(&part, entry);
            }
            if is_full {
                break;
            }
        }
        let version = state.applied.version;
        drop(state);
        if is_full && most == QUICK_READS {
            return Err(ReadError::NotCached);
        }

        let name = |key: &[u8]| String::from_utf8_lossy(&key[NAME_START..]).into_owned();
        let read = |(key, version, located): (Vec<u8>, _, _)| {
            Ok(Named {
                value: self.value(&key, &located)?,
                name: name(&key),
                version,
            })
        };
        let secrets: Vec<_> = found.into_iter().map(read).collect::<Result<_, _>>()?;
        let next = is_full.then(|| name(&last));
        let is_missing = |name: &&String| {
            Some(name.as_str()) > after
                && next.as_ref().is_none_or(|next| *name <= next)
                && secrets.binary_search_by(|it| it.name.cmp(name)).is_err()
        };
        let missing = BTreeSet::from_iter(selection.names.iter().filter(is_missing));
        Ok(Secrets {
            missing: missing.into_iter().cloned().collect(),
            secrets,
            next,
            version,
        })
    }

    fn history(&self, key: &Key, values: Values) -> Result<Option<History>, ReadError> {
        let (key, state) = (pack(key), self.verified()?);
        let entry = state.index.get(&key).map(|entry| self.as_seen(entry));
        let Some(entry) = entry.filter(|entry| !entry.held.expired) else {
            return Ok(None);
        };
        let (record, details) = (&entry.held, entry.held.details.as_deref());
        let locate = |value: ValueRef| Some(state.locate(entry.slot(value)?));
        let labels = details.and_then(|details| locate(details.labels?));
        let (newest, mut room) = (record.revisions.last(), MAX_ANSWER_BYTES);
        let wanted = |revision: &Revision| {
            let is_wanted = match values {
                Values::None => false,
                Values::Newest => Some(revision) == newest,
                Values::Number(number) => revision.number == number,
                Values::All => true,
            };
            let value = revision.readable().filter(|_| is_wanted)?;
            // A kilobyte at the least, which bounds the reads from disk too.
            room = room.checked_sub((value.len as usize).max(1 << 10))?;
            locate(value)
        };
        let located: Vec<_> = record.revisions.iter().rev().map(wanted).collect();
        drop(state);

        let read = |located: Option<Located>| -> Result<Option<Bytes>, ReadError> {
            let read = |located| self.value(&key, &located);
            located.map(read).transpose()
        };
        let kept = |(revision, located): (&Revision, _)| {
            Ok(Kept {
                number: revision.number,
                version: revision.version,
                created_s: revision.created_s,
                deleted_s: revision.deleted_s,
                is_destroyed: revision.value.is_none(),
                value: read(located)?,
            })
        };
        let revisions = record.revisions.iter().zip(located.into_iter().rev());
        let time = |revision: Option<&Revision>| revision.map_or(0, |it| it.created_s);
        Ok(Some(History {
            version: record.version,
            revisions: revisions.map(kept).collect::<Result<_, _>>()?,
            settings: details.map(|details| details.settings),
            labels: read(labels)?.unwrap_or_default(),
            created_s: details.map_or(time(record.revisions.first()), |it| it.created_s),
            updated_s: details.map_or(time(newest), |it| it.updated_s),
        }))
    }
}

/// The names and prefixes in order, without those that a prefix covers. Each says whether it is a prefix.
fn parts(selection: &Selection) -> Vec<(&str, bool)> {
    let names = selection.names.iter().map(|it| (it.as_str(), false));
    let prefixes = selection.prefixes.iter().map(|it| (it.as_str(), true));
    let mut parts: Vec<_> = names.chain(prefixes).collect();
    parts.sort_unstable_by_key(|&(part, is_prefix)| (part, !is_prefix));
    parts.dedup_by(|(part, _), (kept, is_prefix)| {
        part == kept || (*is_prefix && part.starts_with(*kept))
    });
    parts
}
