//! Reads under a [`Permit`]: each name is judged, and found in the app that stores it.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock},
};

use bytes::Bytes;
use kedge_core::{
    error::{Code, Error},
    format::Format,
    ids::AppId,
    limits,
    log::Key,
    policy::{App, Caller, Place, Policy, Right},
    query::{Found, MAX_ANSWER_BYTES, Query, Secrets, Selection},
    revise::COPIES_FOLDER,
    session::MAX_LIFETIME_LAG_MS,
    view::View,
};
use kedge_store::{Page, ReadError, Reader, Which};

use super::Permit;

/// Each costs a page of its own.
const MAX_APPS_A_READ: usize = 8;

struct Judge<'a> {
    policy: &'a Policy,
    app: &'a App,
    caller: &'a Caller,
}

/// The part of a selection for each app, by its mount.
type Parts<'a> = BTreeMap<&'a str, (AppId, Selection)>;

impl Permit {
    /// Returns the version and the value.
    pub fn get(&self, caller: &Caller, name: &str, which: Which) -> Result<(u64, Bytes), Error> {
        limits::check_name(name)?;
        let found = self.read(
            caller,
            |judge| judge.allow(Right::Read, name),
            |reader, place| reader.get(&Key::secret(place.app, place.name), which),
        )?;
        found.ok_or_else(|| match which {
            Which::Current => Error::new(Code::NotFound, "no secret has this name"),
            _ => Error::new(
                Code::NotFound,
                "this version does not exist, or is no longer kept",
            ),
        })
    }

    pub fn list(
        &self,
        caller: &Caller,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Page, Error> {
        let list = |reader: &Reader, Place { app, mount, name }| {
            let mut page = reader.list(app, name, unmount(after, mount), limit)?;
            let names = page.secrets.iter_mut().map(|(name, _)| name);
            remount(names.chain(&mut page.next), mount);
            Ok(page)
        };
        self.read(caller, |judge| judge.allow(Right::List, prefix), list)
    }

    /// The version from which a watch of `prefix` starts now.
    pub fn version_for_watch(&self, caller: &Caller, prefix: &str) -> Result<u64, Error> {
        self.read(
            caller,
            |judge| judge.allow(Right::Watch, prefix),
            |reader, place| Ok(reader.list(place.app, place.name, None, 1)?.version),
        )
    }

    pub fn query(&self, caller: &Caller, query: &Query) -> Result<Found, Error> {
        match query {
            Query::History { name, values } => self.read(
                caller,
                |judge| judge.allow(Right::Read, name),
                |reader, Place { app, name, .. }| {
                    let (name, values) = (name.into(), *values);
                    reader.query(app, &Query::History { name, values })
                },
            ),
            Query::Names { prefix, after } => self.read(
                caller,
                |judge| judge.allow(Right::List, prefix),
                |reader, Place { app, mount, name }| {
                    let (prefix, after) = (name.into(), unmount(after.as_deref(), mount));
                    let after = after.map(String::from);
                    let mut found = reader.query(app, &Query::Names { prefix, after })?;
                    if let Found::Names(page) = &mut found {
                        let names = page.secrets.iter_mut().map(|it| &mut it.name);
                        remount(names.chain(&mut page.next), mount);
                    }
                    Ok(found)
                },
            ),
            Query::Settings => {
                let settings = |reader: &Reader, app| reader.query(app, query);
                let found = self.read(caller, |judge| Ok(judge.app.id), settings)?;
                let view = self.gate.standing().view.clone();
                let has_none = view.is_some_and(|view| view.format < Format::V2);
                Ok(if has_none {
                    Found::Settings(None)
                } else {
                    found
                })
            }
            Query::Secrets(asked) => {
                let mut page = self.read(caller, |judge| judge.split(asked), gather)?;
                // A deleted value that the caller may not read counts as missing.
                let hidden = page.secrets.extract_if(.., |it| {
                    it.name.contains(COPIES_FOLDER)
                        && self.gate.allow(caller, Right::Read, &it.name).is_err()
                });
                let hidden = hidden.map(|it| it.name);
                page.missing
                    .extend(hidden.filter(|it| asked.names.contains(it)));
                Ok(Found::Secrets(page))
            }
        }
    }

    fn read<P, T>(
        &self,
        caller: &Caller,
        judge: impl Fn(&Judge<'_>) -> Result<P, Error>,
        read: impl FnOnce(&Reader, P) -> Result<T, ReadError>,
    ) -> Result<T, Error> {
        assert!(self.read, "a read needs a permit that waited for the head");
        let judge_by = |view: &View| {
            let (policy, app) = (&view.policy, view.authorize(caller, self.gate.time_ms())?);
            judge(&Judge {
                policy,
                app,
                caller,
            })
        };
        let before = self.gate.standing();
        let (right, view) = before.reading()?;
        // No block that is anchored after this head treats those secrets as there.
        let ended_before_ms = self.time_ms.saturating_sub(MAX_LIFETIME_LAG_MS);
        let mut reader = right.reader.hiding_before(ended_before_ms);
        if self.is_cached_only {
            reader = reader.cached_only();
        }
        let result = read(&reader, judge_by(view)?);
        let after = self.gate.standing();
        if !Arc::ptr_eq(&before, &after) {
            judge_by(after.reading()?.1)?;
        }
        result.map_err(|error| match error {
            ReadError::NotCached => Error::new(Code::Overloaded, error.to_string()),
            _ => Error::new(
                Code::Unavailable,
                format!("this node is repairing its data ({error}); try another node"),
            ),
        })
    }
}

impl Judge<'_> {
    fn allow<'n>(&self, right: Right, name: &'n str) -> Result<Place<'n>, Error> {
        self.policy.allow(self.app, self.caller, right, name)
    }

    fn split<'n>(&self, asked: &'n Selection) -> Result<Parts<'n>, Error> {
        let names = asked.names.iter().map(|name| (Right::Read, name));
        let prefixes = asked.prefixes.iter().map(|prefix| (Right::List, prefix));
        let mut parts = Parts::new();
        for (right, name) in names.chain(prefixes) {
            let is_deleted = name.starts_with(COPIES_FOLDER);
            let needed = if is_deleted { Right::List } else { right };
            let Place { app, mount, name } = self.allow(needed, name)?;
            let (_, part) = parts
                .entry(mount)
                .or_insert_with(|| (app, Selection::default()));
            match right {
                Right::Read => part.names.push(name.into()),
                _ => part.prefixes.push(name.into()),
            }
        }
        if parts.len() > MAX_APPS_A_READ {
            let why = "one read takes the secrets of at most 8 apps; split it";
            return Err(Error::new(Code::TooLarge, why));
        }
        if parts.is_empty() {
            parts.insert("", (self.app.id, Selection::default()));
        }
        for (mount, (_, part)) in &mut parts {
            part.after = unmount(asked.after.as_deref(), mount).map(String::from);
        }
        Ok(parts)
    }
}

/// One page from each app's, which ends where the first of those does.
fn gather(reader: &Reader, parts: Parts<'_>) -> Result<Secrets, ReadError> {
    let (mut all, is_merged) = (None::<Secrets>, parts.len() > 1);
    for (mount, (app, part)) in parts {
        let Found::Secrets(mut page) = reader.query(app, &Query::Secrets(part))? else {
            unreachable!("the store answers in kind");
        };
        let names = page.secrets.iter_mut().map(|it| &mut it.name);
        remount(names.chain(&mut page.missing).chain(&mut page.next), mount);
        if let Some(mut earlier) = all {
            page.secrets.append(&mut earlier.secrets);
            page.missing.append(&mut earlier.missing);
            page.next = page.next.into_iter().chain(earlier.next).min();
            page.version = page.version.min(earlier.version);
        }
        all = Some(page);
    }
    let mut page = all.unwrap_or_default();
    if is_merged {
        page.secrets.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        page.missing.sort_unstable();
        let mut bytes = 0;
        let fitting = page.secrets.iter().take(limits::MAX_PAGE).take_while(|it| {
            bytes += it.value.len();
            bytes <= MAX_ANSWER_BYTES
        });
        let fitting = fitting.count();
        let last = (fitting < page.secrets.len()).then(|| page.secrets[fitting - 1].name.clone());
        page.next = page.next.into_iter().chain(last).min();
        if let Some(next) = &page.next {
            page.secrets.retain(|it| it.name <= *next);
            page.missing.retain(|name| name <= next);
        }
    }
    Ok(page)
}

/// The same place in the order of names, as the app that stores them knows it.
fn unmount<'a>(after: Option<&'a str>, mount: &str) -> Option<&'a str> {
    /// Longer than a name, and of the last character there is.
    static END: LazyLock<String> =
        LazyLock::new(|| char::MAX.to_string().repeat(limits::MAX_NAME_BYTES / 4 + 1));
    let after = after?;
    (after.strip_prefix(mount)).or_else(|| (after > mount).then_some(END.as_str()))
}

fn remount<'a>(names: impl Iterator<Item = &'a mut String>, mount: &str) {
    if !mount.is_empty() {
        names.for_each(|name| name.insert_str(0, mount));
    }
}
