//! Reads of more than one value, each from one state.

use bytes::Bytes;
use kedge_core::{
    frames::{self, Listed},
    ids::AppId,
    limits,
    log::{Key, Record, Revision, ValueRef},
    query::{Found, History, Kept, MAX_ANSWER_BYTES, Query, Values},
};

use crate::{ReadError, Reader, index::pack, state::Located};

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
            Query::Settings => {
                let entry = self.verified()?.index.get(&pack(&Key::settings(app)));
                let details = entry.and_then(|entry| entry.held.details);
                Found::Settings(Some(details.map(|it| it.settings).unwrap_or_default()))
            }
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
