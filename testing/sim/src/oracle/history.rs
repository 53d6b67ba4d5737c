//! P2, as clients see it. The log proposes an order of the writes, and every answer must fit it at
//! some point after all that had been seen when its request began. That is linearizability.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use kedge_core::{
    ids::AppId,
    limits::MAX_PAGE,
    log::{Block, Effect, Head, Header},
    session::MAX_LIFETIME_LAG_MS,
    write::{Action, Outcome, Write},
};
use kedge_store::Page;

use super::{batches::outcome_of, require};
use crate::{
    clients::{Kind, Operation, Served},
    violation::Checked,
};

const MARK: &[u8] = b"\xf5written by\xf5";

/// A value that names the operation that writes it.
pub(crate) fn marked_value(operation: usize, len: usize) -> Bytes {
    let mut value = [MARK, &(operation as u32).to_be_bytes()].concat();
    value.resize(len.max(value.len()), operation as u8);
    value.into()
}

/// The operations whose values are in these bytes.
pub(super) fn marks_in(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let numbers = (bytes.windows(MARK.len() + 4)).filter_map(|it| it.strip_prefix(MARK));
    numbers.filter_map(|number| Some(u32::from_be_bytes(number.try_into().ok()?) as usize))
}

/// Its number, and its value or `None` for a delete.
pub(super) type Version = (u64, Option<Bytes>);

#[derive(Clone)]
pub(crate) struct History {
    /// The newest version that a client has seen.
    pub floor: u64,
    pub head: Head,
    /// The highest given out up to the head.
    pub version: u64,
    /// The latest cluster time that any node was told.
    pub latest_ms: u64,
    may_fall: bool,
    /// By the version whose lifetime it is.
    ends: HashMap<u64, u64>,
    /// Secrets that may come back: the value, its end, and the version at which it expired.
    expired: BTreeMap<(AppId, String), (Bytes, u64, u64)>,
    /// Versions that a read found gone before the log said so, each with the number of operations by then.
    hidden: HashMap<u64, usize>,
    /// Each with the highest version up to it.
    chain: Vec<(Head, u64)>,
    /// Every name starts deleted, at version 0.
    names: BTreeMap<(AppId, String), Vec<Version>>,
    /// The version that each put made.
    puts: BTreeMap<usize, u64>,
    /// The operation that was told that it made each version.
    owners: HashMap<u64, usize>,
    /// Each batch's first version, by its last.
    pub batches: BTreeMap<u64, u64>,
    /// By write id.
    made: HashMap<[u8; 16], u64>,
}

impl Default for History {
    fn default() -> Self {
        let head = Header::genesis().head();
        Self {
            floor: 0,
            head,
            version: 0,
            latest_ms: 0,
            may_fall: false,
            ends: HashMap::new(),
            expired: BTreeMap::new(),
            hidden: HashMap::new(),
            chain: vec![(head, 0)],
            names: BTreeMap::new(),
            puts: BTreeMap::new(),
            owners: HashMap::new(),
            batches: BTreeMap::new(),
            made: HashMap::new(),
        }
    }
}

impl History {
    pub fn newest_version(&self, app: AppId, name: &str) -> u64 {
        let versions = self.versions(app, name);
        versions[versions.len() - 1].0
    }

    pub fn has_ended(&self, version: u64) -> bool {
        (self.ends.get(&version)).is_some_and(|end_ms| *end_ms <= self.latest_ms)
    }

    /// A secret that the log still has, though it ends before this time.
    pub fn alive_past(&self, time_ms: u64) -> Option<&str> {
        let mut names = self.names.iter();
        let ended = |(version, _): &Version| self.ends.get(version).is_some_and(|it| *it < time_ms);
        let found = names.find(|(_, versions)| versions.last().is_some_and(ended))?;
        Some(&found.0.1)
    }

    pub fn is_new(&self, block: &Block) -> bool {
        block.head().height > self.head.height
    }

    pub fn last_write(&self) -> u64 {
        let newest = self.names.values().filter_map(|it| Some(it.last()?.0));
        newest.max().unwrap_or(0)
    }

    pub fn contradicts(&self, block: &Block) -> bool {
        (self.chain.get(block.head().height as usize))
            .is_some_and(|(known, _)| *known != block.head())
    }

    /// Forgets all that came after this height.
    pub fn cut_back(&mut self, height: u64) {
        self.chain.truncate(height as usize + 1);
        (self.head, self.version) = self.chain[self.chain.len() - 1];
        let version = self.version;
        (self.names.values_mut()).for_each(|versions| versions.retain(|(it, _)| *it <= version));
        self.puts.retain(|_, it| *it <= version);
        self.batches.retain(|last, _| *last <= version);
        self.made.retain(|_, it| *it <= version);
        self.hidden.clear();
        self.expired.retain(|_, (.., at)| *at <= version);
    }

    /// A secret that has expired and is still kept, though it ends after this time.
    pub fn expired_before(&self, time_ms: u64) -> Option<&str> {
        let mut expired = self.expired.iter();
        let found = expired.find(|(_, (_, end_ms, _))| *end_ms > time_ms)?;
        Some(&found.0.1)
    }

    /// Cluster time has gone back, so what reads have hidden may show again.
    pub fn unhide(&mut self) {
        self.may_fall = true;
        self.hidden.clear();
    }

    /// No two nodes ever apply different blocks at a height. Returns whether the block is new.
    pub fn p2_one_chain(&mut self, block: &Block) -> Checked<bool> {
        let head = block.head();
        if let Some((known, _)) = self.chain.get(head.height as usize) {
            require!(
                P2Saved,
                *known == head,
                "{head:?} is applied, and so was {known:?}"
            );
            return Ok(false);
        }
        let follows = block.header().parent == self.head.hash;
        require!(P2Saved, follows, "{head:?} does not follow {:?}", self.head);
        tracing::debug!(
            "anchored {block:?}, up to version {}",
            block.header().version
        );
        (self.head, self.version) = (head, block.header().version);
        self.chain.push((head, self.version));
        for effect in block.effects() {
            let (key, version) = (effect.key(), effect.version());
            let name = (key.app, key.name.to_string());
            let Some(exists) = effect.leaves_secret() else {
                if matches!(effect, Effect::Erase { .. }) {
                    self.expired.remove(&name);
                }
                continue;
            };
            let value = self.value_after(effect, &name).filter(|_| exists);
            let before = self.newest_version(key.app, &key.name);
            require!(
                P2Saved,
                !exists || !self.hidden.contains_key(&before),
                "a read found version {before} of {} expired, and a write then replaced it",
                key.name
            );
            let name = self.names.entry(name);
            let versions = name.or_insert_with(|| vec![(0, None)]);
            let rises = versions[versions.len() - 1].0 < version;
            require!(
                P2Saved,
                rises,
                "version {version} of {} is not its highest",
                key.name
            );
            versions.push((version, value));
        }
        self.p2_a_batch_has_one_block(block)?;
        self.p2_at_most_once(block)?;
        Ok(true)
    }

    fn value_after(&mut self, effect: &Effect, name: &(AppId, String)) -> Option<Bytes> {
        let Effect::Put { record, .. } = effect else {
            return None;
        };
        if record.expired {
            let (_, value) = self.names.get(name)?.last()?;
            let kept = (value.clone()?, record.expires_ms?, record.version);
            self.expired.insert(name.clone(), kept);
            return None;
        }
        (self.ends).extend(record.expires_ms.map(|end_ms| (record.version, end_ms)));
        let kept = self.expired.remove(name);
        effect.secret().or(kept.map(|it| it.0))
    }

    fn p2_at_most_once(&mut self, block: &Block) -> Checked {
        for effect in block.effects() {
            if let Effect::Put { value, .. } = effect
                && let Some(number) = marks_in(value).next()
            {
                let end = self.end_of_write(effect.version());
                let is_first = self.puts.insert(number, end).is_none_or(|it| it == end);
                require!(P2Saved, is_first, "operation {number} was applied twice");
            }
        }
        for receipt in block.receipts() {
            if let Outcome::Done { version } = receipt.outcome {
                let first = *self.made.entry(receipt.write).or_insert(version);
                require!(
                    P2Saved,
                    first == version,
                    "one id made versions {first} and {version}"
                );
            }
        }
        Ok(())
    }

    /// No put is in the log that its client was told had failed.
    pub fn p2_failed_writes_change_nothing(&self, operations: &[Operation]) -> Checked {
        for (&number, version) in &self.puts {
            require!(
                P2Saved,
                !operations[number].has_failed(),
                "operation {number} failed, yet made version {version}"
            );
        }
        Ok(())
    }

    /// `begun` counts the operations so far.
    pub fn p2_linearizable(
        &mut self,
        (number, begun): (usize, usize),
        operation: &Operation,
        app: AppId,
        served: &Served,
    ) -> Checked {
        self.p2_no_answer_ends_in_a_batch(served)?;
        let floor = operation.floor;
        let seen = match (&operation.kind, served) {
            (Kind::Get(name), Served::Value(found)) => {
                let version = found.as_ref().map(|(version, _)| *version);
                self.p2_hidden_stays_hidden(number, version)?;
                let end_ms = version.and_then(|version| self.ends.get(&version));
                require!(
                    Time,
                    end_ms.is_none_or(|it| it + MAX_LIFETIME_LAG_MS >= operation.time_floor_ms)
                        || self.may_fall,
                    "operation {number} found {name}, which ended at {end_ms:?}"
                );
                let logged = self.first_fit(app, name, floor, |version, value| {
                    found.as_ref().map(|it| (it.0, &it.1)) == value.map(|value| (version, value))
                });
                let ended =
                    || self.first_fit(app, name, floor, |it, _| self.may_hide(app, name, it));
                match logged {
                    None if found.is_none() => ended().inspect(|it| self.hide(*it, begun)),
                    logged => logged,
                }
            }
            (Kind::List(prefix), Served::Page(page)) => {
                for (_, version) in &page.secrets {
                    self.p2_hidden_stays_hidden(number, Some(*version))?;
                }
                let hidden = self.hidden_from(app, prefix, page);
                (hidden.iter().flatten()).for_each(|it| self.hide(*it, begun));
                hidden.map(|_| page.version).filter(|it| *it >= floor)
            }
            (Kind::Watch(prefix, after), Served::Changes(told)) => {
                self.p2_watch_misses_nothing(app, prefix, (*after, told.through), &told.changes)?;
                Some(told.through).filter(|it| *it >= floor || told.more)
            }
            (Kind::Write(write), Served::Written(outcome)) => {
                self.fit_write(number, app, write, floor, *outcome)
            }
            _ => return Ok(()),
        };
        require!(
            P2Saved,
            seen.is_some(),
            "the answer to operation {number} fits no state at or after version {floor}"
        );
        self.floor = self.floor.max(seen.unwrap_or(0));
        Ok(())
    }

    /// Whether its lifetime has ended, and no write has been seen to replace it since.
    fn may_hide(&self, app: AppId, name: &str, version: u64) -> bool {
        let next = at_and_after(self.versions(app, name), version).get(1);
        self.has_ended(version) && next.is_none_or(|(_, value)| value.is_none())
    }

    fn hide(&mut self, version: u64, begun: usize) {
        self.hidden.entry(version).or_insert(begun);
    }

    fn p2_hidden_stays_hidden(&self, number: usize, found: Option<u64>) -> Checked {
        let hidden_before = found.and_then(|version| self.hidden.get(&version));
        require!(
            P2Saved,
            hidden_before.is_none_or(|begun| number < *begun),
            "operation {number} found version {found:?}, which an earlier read found expired"
        );
        Ok(())
    }

    fn fit_write(
        &mut self,
        number: usize,
        app: AppId,
        write: &Write,
        floor: u64,
        outcome: Outcome,
    ) -> Option<u64> {
        if let Action::Batch(parts) = &write.action {
            return parts.iter().enumerate().try_fold(0, |seen, (place, part)| {
                let fit = match outcome_of(place, outcome) {
                    Some(Outcome::NotFound)
                        if part.value.is_some() || !part.condition.holds(None) =>
                    {
                        None
                    }
                    Some(own) => self.fit_write(number, app, &part.alone(), floor, own),
                    None => Some(0),
                };
                Some(fit?.max(seen))
            });
        }
        let (name, condition) = (&write.name, write.condition);
        match outcome {
            Outcome::Done { version } => {
                let pair = (self.versions(app, name).windows(2)).find(|it| it[1].0 == version)?;
                let ((before, old), (_, new)) = (&pair[0], &pair[1]);
                let is_own = match &write.action {
                    Action::Put { value, .. } => new.as_ref() == Some(value),
                    Action::Delete => new.is_none() && old.is_some(),
                    Action::Revise(_)
                    | Action::Key(_)
                    | Action::LabelKey { .. }
                    | Action::ImportKey(_)
                    | Action::Batch(_) => false,
                };
                let fits = is_own && condition.holds(old.as_ref().map(|_| *before));
                let owner = *self.owners.entry(version).or_insert(number);
                (fits && version > floor && owner == number).then_some(version)
            }
            Outcome::VersionMismatch { current } => self
                .first_fit(app, name, floor, |version, it| {
                    it.map(|_| version) == current
                })
                .filter(|_| !condition.holds(current)),
            Outcome::NotFound => self.first_fit(app, name, floor, |_, value| value.is_none()),
            Outcome::Forbidden => Some(0),
            _ => None,
        }
    }

    /// The lowest version of the name that `fits`, and was not yet replaced at `floor`.
    fn first_fit(
        &self,
        app: AppId,
        name: &str,
        floor: u64,
        fits: impl Fn(u64, Option<&Bytes>) -> bool,
    ) -> Option<u64> {
        let mut later = at_and_after(self.versions(app, name), floor).iter();
        Some(
            later
                .find(|(version, value)| fits(*version, value.as_ref()))?
                .0,
        )
    }

    /// The versions that the page leaves out because they have ended. `None` if it is wrong otherwise.
    fn hidden_from(&self, app: AppId, prefix: &str, page: &Page) -> Option<Vec<u64>> {
        let (mut listed, mut hidden) = (page.secrets.iter().peekable(), Vec::new());
        for (name, versions) in self.names_under(app, prefix) {
            let (version, value) = &at_and_after(versions, page.version)[0];
            if listed.peek().is_none() && page.secrets.len() == MAX_PAGE {
                break;
            }
            let is_it = |it: &&(String, u64)| (&it.0, it.1) == (name, *version);
            if value.is_some() && listed.next_if(is_it).is_none() {
                hidden.push(self.may_hide(app, name, *version).then_some(*version)?);
            }
        }
        listed.next().is_none().then_some(hidden)
    }

    pub(super) fn names_under<'a>(
        &'a self,
        app: AppId,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a String, &'a Vec<Version>)> {
        let names = self.names.range((app, prefix.to_owned())..);
        let names = names.take_while(move |((of, name), _)| *of == app && name.starts_with(prefix));
        names.map(|((_, name), versions)| (name, versions))
    }

    fn versions(&self, app: AppId, name: &str) -> &[Version] {
        static NEVER_WRITTEN: [Version; 1] = [(0, None)];
        (self.names.get(&(app, name.to_owned()))).map_or(&NEVER_WRITTEN, Vec::as_slice)
    }
}

fn at_and_after<T>(versions: &[(u64, T)], position: u64) -> &[(u64, T)] {
    &versions[versions.partition_point(|(version, _)| *version <= position) - 1..]
}
