//! The recent changes to secrets, by app, from which watches and timelines are answered.
//!
//! For each app, every change after its floor and through the newest version is here. Versions are
//! positions in the one log, so a watch can go on at any node whose floor is low enough.

mod recalled;

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet, VecDeque},
    ops::Range,
};

use kedge_core::{
    audit::WriteRecord,
    error::{Code, Error},
    frames::Change,
    ids::{AppId, Hash},
    log::{Block, ERA_SHIFT, Entry, Header, Space},
    query::{CLOCK_SLACK_S, Period, Shown, Timeline, Turn},
    status::Refusal,
};
use parking_lot::RwLock;
use recalled::Recalled;
use tokio::sync::watch;

/// About 200,000 changes. The app with the most loses its oldest first.
const MAX_BYTES: usize = 16 << 20;
/// Bounds one reply, and how long the node's thread can wait for the lock.
const MAX_SCAN: usize = 1024;
const MAX_REPLY_BYTES: usize = 16 << 10;
/// A timeline's page is as large as so many replies.
const REPLIES_A_PAGE: usize = 8;
/// How far a change's date can be ahead of a time that this node learns afterwards.
const SKEW_S: u32 = 2;

#[derive(Default)]
pub struct History(RwLock<Recent>);

#[derive(Default)]
struct Recent {
    /// `None` until the first block.
    head: Option<Hash>,
    height: u64,
    floor: u64,
    /// No change up to the floor has a later date. `None` until some time is known.
    floor_s: Option<u32>,
    /// Whether a write has come since the floor.
    has_write: bool,
    through: u64,
    /// The versions above the floor that cold starts and failovers have leapt over, in order.
    leaps: Vec<Range<u64>>,
    bytes: usize,
    apps: HashMap<AppId, AppChanges>,
}

#[derive(Default)]
struct AppChanges {
    changes: VecDeque<Noted>,
    /// The changes' names, one after the other. A string for each would cost every write an allocation on every node.
    names: VecDeque<u8>,
    /// How many bytes have left `names`, modulo 2^32.
    names_start: u32,
    floor: u64,
    floor_s: u32,
    bytes: usize,
    /// The versions of each batch among the changes.
    batches: VecDeque<std::ops::RangeInclusive<u64>>,
    /// The version at which each `@OWNER/` came to mean another app's secrets.
    mounts: HashMap<Box<str>, u64>,
    changed: watch::Sender<()>,
}

struct Noted {
    version: u64,
    /// Of its block.
    height: u64,
    /// Counts as `names_start` does.
    name_start: u32,
    name_len: u16,
    deleted: bool,
    /// The others are only in timelines.
    is_watched: bool,
    turn: Turn,
    past: Recalled,
}

pub struct Changes {
    pub changes: Vec<Change>,
    pub through: u64,
    /// Whether there is more to scan already.
    pub more: bool,
}

impl History {
    /// `now_s` gives cluster time, if this node knows it.
    pub fn apply(&self, block: &Block, now_s: impl Fn() -> Option<u32>) {
        let header = block.header();
        let written = WriteRecord::all(block.audit()).next();
        let written_s = written.map(|it| (it.time_ms / 1000) as u32);
        let mut recent = self.0.write();
        let first = block.entries().next().map(|it| it.version());
        let before = first.map_or(header.version, |first| first.saturating_sub(1));
        // After a state copy the changes in between are unknown, and a recovery may have undone some.
        if recent.head != Some(header.parent)
            || recent.through >> ERA_SHIFT != header.version >> ERA_SHIFT
        {
            recent.floor = before;
            (recent.floor_s, recent.has_write) = ((recent.floor == 0).then_some(0), false);
            recent.leaps.clear();
        } else if before > recent.through {
            let leap = recent.through + 1..before;
            recent.leaps.push(leap);
        }
        recent.date_floor(written_s, &now_s);
        (recent.head, recent.through) = (Some(block.head().hash), header.version);
        recent.height = header.height;
        // Only an app's destruction deletes with no writer.
        let block_s = LazyCell::new(|| written_s.or_else(&now_s).unwrap_or(0));
        let mut writes = WriteRecord::all(block.audit()).peekable();
        // The date of its write, and whether it is the last effect of that.
        let mut write_of = |entry: &Entry<'_>| {
            // The usual put bears its own.
            let is_needed = matches!(entry, Entry::Whole(_));
            while (writes.next_if(|it| is_needed && it.version < entry.version())).is_some() {}
            let told =
                |it: &WriteRecord<'_>| ((it.time_ms / 1000) as u32, it.version == entry.version());
            writes.peek().map_or_else(|| (*block_s, false), told)
        };
        let batches = block.receipts().iter().filter_map(|it| it.outcome.parts());
        let mut batches =
            std::collections::BTreeMap::from_iter(batches.map(|it| (it.last(), it.all())));
        let (mut first_version, mut lead, mut past) = (before + 1, None, None);
        for entry in block.entries() {
            let (app, space, name) = entry.key();
            if let Some(batch) = batches.remove(&entry.version()) {
                recent.apps.entry(app).or_default().batches.push_back(batch);
            }
            if space == Space::Settings && name.starts_with(b"@") {
                let mounts = &mut recent.apps.entry(app).or_default().mounts;
                mounts.insert(String::from_utf8_lossy(name).into(), entry.version());
            }
            if space != Space::Secret {
                continue;
            }
            let (version, (date_s, ends_write)) = (entry.version(), write_of(&entry));
            past = block.past(version).or(past);
            if entry.leaves_secret().is_some() {
                let past = Recalled::of(past.take(), &entry);
                let turn = Turn::of(&entry, block.former(version), (first_version, lead), date_s);
                // A rollback looks for a change at or before each version of a history.
                if lead.is_some_and(|it| it.key.parts() == entry.key()) {
                    recent.push((app, name), first_version, turn, past.clone(), false);
                }
                recent.push((app, name), version, turn, past, turn.is_news());
                (first_version, lead) = (version + 1, None);
            } else if let Entry::Whole(effect) = entry {
                let other = lead.filter(|it| it.key != *effect.key());
                lead = effect.record().or(other);
                let Some(record) = effect.record() else {
                    continue;
                };
                let may_undelete = record.brought().is_none() || record.current().is_none();
                let (at, turn) = match Turn::of_unseen(record, first_version, date_s) {
                    Some(turn) => (first_version, turn),
                    None if ends_write && (past.is_some() || may_undelete) => {
                        (version, Turn::of_other_versions(record, date_s))
                    }
                    None => continue,
                };
                recent.push(
                    (app, name),
                    at,
                    turn,
                    Recalled::of(past.take(), &entry),
                    false,
                );
                (first_version, lead) = (version + 1, None);
            }
        }
        recent.trim();
    }

    /// The changes up to this block are unknown.
    pub fn skip_to(&self, header: &Header) {
        let mut recent = self.0.write();
        (recent.head, recent.floor, recent.through) =
            (Some(header.head().hash), header.version, header.version);
        (recent.floor_s, recent.has_write) = ((header.version == 0).then_some(0), false);
        recent
            .apps
            .values()
            .for_each(|app| _ = app.changed.send(()));
    }

    pub fn subscribe(&self, app: AppId) -> watch::Receiver<()> {
        self.0
            .write()
            .apps
            .entry(app)
            .or_default()
            .changed
            .subscribe()
    }

    /// The newest version.
    pub fn through(&self) -> u64 {
        self.0.read().through
    }

    pub fn since(&self, app: AppId, prefix: &str, after: u64) -> Result<Changes, Error> {
        self.between(app, prefix, after, u64::MAX)
    }

    pub fn between(
        &self,
        app: AppId,
        prefix: &str,
        after: u64,
        last: u64,
    ) -> Result<Changes, Error> {
        let recent = self.0.read();
        let mut found = Changes {
            changes: Vec::new(),
            through: after.max(recent.through.min(last)),
            more: false,
        };
        let app = recent.apps.get(&app);
        if after < recent.floor.max(app.map_or(0, |app| app.floor)) {
            let why = "this node no longer has the changes after that version; list the secrets again, and watch from the list's version";
            return Err(Error::new(Code::TooOld, why));
        }
        let leap = recent.leaps.partition_point(|it| it.end <= after);
        if recent.leaps.get(leap).is_some_and(|it| it.contains(&after)) {
            let why = "that version is not of this cluster's history, whose disks may have been rolled back; list the secrets again, and watch from the list's version";
            return Err(Error::new(Code::TooOld, why));
        }
        let Some(app @ AppChanges { changes, .. }) = app else {
            return Ok(found);
        };
        let start = changes.partition_point(|change| change.version <= after);
        let mut bytes = 0;
        let is_wanted = |change: &&Noted| change.version <= last;
        for (scanned, change) in changes.range(start..).take_while(is_wanted).enumerate() {
            if change.is_watched && app.name(change).take(prefix.len()).eq(prefix.as_bytes()) {
                bytes += weight(change);
                found.changes.push(app.change(change));
            }
            let is_full = scanned >= MAX_SCAN || bytes >= MAX_REPLY_BYTES;
            // † A reply has all of a batch or none of it.
            if is_full && !app.is_amid_batch(change.version) {
                (found.through, found.more) = (change.version, true);
                break;
            }
        }
        Ok(found)
    }

    /// Like [`Self::between`], for the changes that batches made. `None` if they are forgotten, or too many.
    pub fn batched(&self, app: AppId, prefix: &str, after: u64, last: u64) -> Option<Vec<Change>> {
        let (recent, none) = (self.0.read(), AppChanges::default());
        let app = recent.apps.get(&app).unwrap_or(&none);
        let batches = app.batches_after(after).take_while(|it| *it.end() <= last);
        let mut changes = batches.flat_map(|batch| {
            let start = app
                .changes
                .partition_point(|it| it.version < *batch.start());
            (app.changes.range(start..)).take_while(|it| batch.contains(&it.version))
        });
        let found = (changes.by_ref().take(MAX_SCAN * REPLIES_A_PAGE))
            .filter(|it| it.is_watched && app.name(it).take(prefix.len()).eq(prefix.as_bytes()))
            .map(|it| app.change(it))
            .collect();
        (after >= recent.floor.max(app.floor) && changes.next().is_none()).then_some(found)
    }

    /// Each `@OWNER/` that has come to mean another app's secrets since this version, which [`Self::since`] has taken.
    pub fn mounts_since(&self, app: AppId, after: u64) -> Vec<Box<str>> {
        let recent = self.0.read();
        let mounts = recent.apps.get(&app).into_iter().flat_map(|it| &it.mounts);
        let later = mounts.filter(|(_, version)| **version > after);
        later.map(|(mount, _)| mount.clone()).collect()
    }

    /// For a period that begins after cluster time was last set, which was at this height. If the time had long been
    /// ahead, what came before can bear a date that is no longer in the future.
    pub fn check_order(&self, app: AppId, period: &Period, set_at: u64) -> Result<(), Error> {
        let recent = self.0.read();
        let changes = recent.apps.get(&app).into_iter().flat_map(|it| &it.changes);
        let mut dates = (changes.take_while(|it| it.height <= set_at)).map(|it| it.turn.time_s);
        let latest_s = period.clock_s.saturating_add(CLOCK_SLACK_S);
        if dates.any(|it| period.after_s < it && it <= latest_s) {
            let why = "a change from before cluster time was set is dated after that time";
            return Err(Error::new(Code::TooOld, why));
        }
        Ok(())
    }

    /// The period's prefix is as the app stores it.
    pub fn timeline(&self, app: AppId, period: &Period) -> Result<Timeline, Error> {
        let (recent, mut page) = (self.0.read(), Timeline::default());
        let app = recent.apps.get(&app);
        let floor = recent.floor.max(app.map_or(0, |app| app.floor));
        let floor_s = (recent.floor_s.unwrap_or(u32::MAX)).max(app.map_or(0, |app| app.floor_s));
        // † A rollback takes the lack of a change for proof that there was none.
        let has_all = period
            .after
            .map_or(floor_s <= period.after_s, |after| after >= floor);
        if period.needs_all && !has_all {
            let why = "the key nodes no longer remember every change since then";
            return Err(Error::new(Code::TooOld, why));
        }
        let Some(app @ AppChanges { changes, .. }) = app else {
            return Ok(page);
        };
        let after = period.after.unwrap_or(0).max(floor);
        let start = changes.partition_point(|change| change.version <= after);
        let is_early = |it: &&Noted| period.after.is_none() && it.turn.time_s <= period.after_s;
        let (mut bytes, mut told) = (0, HashSet::new());
        for (scanned, change) in changes.range(start..).skip_while(is_early).enumerate() {
            if app
                .name(change)
                .take(period.prefix.len())
                .eq(period.prefix.as_bytes())
            {
                bytes += weight(change);
                let listed = app.change(change);
                // Only that of a secret's first change after the time matters.
                if change.turn.time_s <= period.after_s {
                    told.remove(&listed.name);
                } else if period.with_pasts
                    && told.insert(listed.name.clone())
                    && let Some(past) = change.past.whole()
                {
                    bytes += past.weight();
                    page.pasts.push((change.version, past));
                }
                page.changes.push((listed, change.turn));
            }
            if scanned == REPLIES_A_PAGE * MAX_SCAN || bytes >= REPLIES_A_PAGE * MAX_REPLY_BYTES {
                page.next = Some(change.version);
                break;
            }
        }
        Ok(page)
    }

    /// Call it once the confirmed head is applied.
    pub fn check_current(&self, (era, height): (u32, u64)) -> Result<(), Refusal> {
        let recent = self.0.read();
        let reached = ((recent.through >> ERA_SHIFT) as u32, recent.height);
        // † A boot, a copy or a recovery can bring the state to the head with no block to tell of it.
        (reached >= (era, height))
            .then_some(())
            .ok_or(Refusal::CatchingUp)
    }
}

impl AppChanges {
    /// Forgets the oldest changes. Returns the bytes that they had.
    fn cut_to(&mut self, bytes: usize) -> usize {
        let (before, mut name_bytes) = (self.bytes, 0);
        while let Some(change) = self.changes.pop_front_if(|_| self.bytes > bytes) {
            self.bytes -= weight(&change);
            self.floor = change.version;
            self.floor_s = self.floor_s.max(change.turn.time_s);
            name_bytes += u32::from(change.name_len);
        }
        while (self.batches.pop_front_if(|it| *it.end() <= self.floor)).is_some() {}
        self.batches.shrink_to(2 * self.batches.len());
        self.names.drain(..name_bytes as usize);
        self.names_start = self.names_start.wrapping_add(name_bytes);
        self.names.shrink_to(2 * self.names.len());
        self.changes.shrink_to(2 * self.changes.len());
        before - self.bytes
    }

    fn batches_after(&self, version: u64) -> impl Iterator<Item = &std::ops::RangeInclusive<u64>> {
        let start = self.batches.partition_point(|it| *it.end() <= version);
        self.batches.range(start..)
    }

    fn is_amid_batch(&self, version: u64) -> bool {
        (self.batches_after(version).next()).is_some_and(|it| it.contains(&version))
    }

    fn change(&self, noted: &Noted) -> Change {
        let name = Vec::from_iter(self.name(noted).copied());
        Change {
            name: String::from_utf8_lossy(&name).into(),
            version: noted.version,
            deleted: noted.deleted,
        }
    }

    fn name(&self, change: &Noted) -> impl Iterator<Item = &u8> {
        let start = change.name_start.wrapping_sub(self.names_start) as usize;
        self.names
            .range(start..start + usize::from(change.name_len))
    }
}

impl Recent {
    fn date_floor(&mut self, written_s: Option<u32>, now_s: impl Fn() -> Option<u32>) {
        let skewed = |time_s: u32| time_s.saturating_add(SKEW_S);
        match (self.floor_s, written_s) {
            (None, _) => self.floor_s = written_s.or_else(now_s).map(skewed),
            // A replay can come to a write that is older than the first time that was known.
            // But one from a time that was set back says nothing of the changes before it.
            (Some(floor_s), Some(written_s))
                if !self.has_write && now_s().map(skewed) >= Some(floor_s) =>
            {
                self.floor_s = Some(floor_s.min(skewed(written_s)));
            }
            _ => {}
        }
        self.has_write |= written_s.is_some();
    }

    fn push(
        &mut self,
        (app, name): (AppId, &[u8]),
        version: u64,
        turn: Turn,
        past: Recalled,
        is_watched: bool,
    ) {
        let app = self.apps.entry(app).or_default();
        let change = Noted {
            version,
            height: self.height,
            name_start: app.names_start.wrapping_add(app.names.len() as u32),
            name_len: name.len() as u16,
            deleted: turn.after == Shown::Nothing,
            is_watched,
            turn,
            past,
        };
        app.names.extend(name);
        self.bytes += weight(&change);
        app.bytes += weight(&change);
        app.changes.push_back(change);
        if app.changed.receiver_count() > 0 {
            app.changed.send_replace(());
        }
    }

    /// Each pass cuts all of the largest apps, since a search of thousands for each would cost more than the writes.
    fn trim(&mut self) {
        while self.bytes > MAX_BYTES {
            let most = self.apps.values().map(|app| app.bytes).max().unwrap_or(0);
            let level = most - most.div_ceil(16);
            for app in self.apps.values_mut().filter(|app| app.bytes > level) {
                self.bytes -= app.cut_to(level);
            }
        }
    }
}

/// What it takes in a reply.
fn weight(change: &Noted) -> usize {
    size_of::<Change>() + usize::from(change.name_len) + change.past.heap_bytes()
}

#[cfg(test)]
pub(crate) mod tests {
    use kedge_core::log::{Effect, Header, Key};

    use super::*;

    pub const BUSY: AppId = AppId([1; 8]);
    const QUIET: AppId = AppId([2; 8]);

    pub fn block_after(parent: &Header, deletes: &[(AppId, &str)]) -> Block {
        let versions = parent.version + 1..;
        let effects = deletes
            .iter()
            .zip(versions)
            .map(|(&(app, name), version)| Effect::Delete {
                key: Key::secret(app, name),
                version,
            });
        let header = Header {
            height: parent.height + 1,
            parent: parent.head().hash,
            version: parent.version + deletes.len() as u64,
            ..Header::default()
        };
        Block::new(header, effects.collect(), Vec::new())
    }

    fn versions(
        history: &History,
        app: AppId,
        prefix: &str,
        after: u64,
    ) -> Result<(Vec<u64>, u64), Code> {
        let found = history
            .since(app, prefix, after)
            .map_err(|error| error.code)?;
        Ok((
            found.changes.iter().map(|change| change.version).collect(),
            found.through,
        ))
    }

    fn has_all(history: &History, app: AppId, after_s: u32) -> bool {
        let period = Period {
            prefix: String::new(),
            after_s,
            after: None,
            needs_all: true,
            clock_s: 0,
            with_pasts: true,
        };
        history.timeline(app, &period).is_ok()
    }

    #[test]
    fn a_watch_goes_on_across_a_leap_but_not_from_within_it() {
        let (history, kept) = (
            History::default(),
            block_after(&Header::genesis(), &[(BUSY, "a")]),
        );
        history.apply(&kept, || None);
        let (key, version) = (Key::secret(BUSY, "b"), 1000);
        let header = Header {
            version,
            ..block_after(kept.header(), &[]).header().clone()
        };
        history.apply(
            &Block::new(header, vec![Effect::Delete { key, version }], Vec::new()),
            || None,
        );
        for after in [1, 999] {
            assert_eq!(versions(&history, BUSY, "", after), Ok((vec![1000], 1000)));
        }
        for lost in [2, 998] {
            assert_eq!(versions(&history, BUSY, "", lost), Err(Code::TooOld));
        }
    }

    #[test]
    fn a_timeline_is_whole_only_from_when_the_node_has_followed_the_log() {
        let (history, copied) = (
            History::default(),
            block_after(&Header::genesis(), &[(BUSY, "a")]),
        );
        history.skip_to(copied.header());
        let idle = block_after(copied.header(), &[]);
        history.apply(&idle, || None);
        assert!(!has_all(&history, BUSY, 1000));
        history.apply(&block_after(idle.header(), &[]), || Some(100));
        assert_eq!(
            [99, 1000].map(|it| has_all(&history, BUSY, it)),
            [false, true]
        );
    }

    #[test]
    fn a_change_from_before_a_correction_is_not_taken_for_a_later_one() {
        let (history, mut parent) = (History::default(), Header::genesis());
        // Two while the time is ahead, and one after it was set back to 1,000.
        for date_s in [1500, 9_000_000, 1600] {
            let block = block_after(&parent, &[(BUSY, "a")]);
            history.apply(&block, || Some(date_s));
            parent = block.header().clone();
        }
        let is_sure = |app, after_s, clock_s| {
            let period = Period {
                prefix: String::new(),
                after_s,
                after: None,
                needs_all: true,
                clock_s,
                with_pasts: true,
            };
            history.check_order(app, &period, 2).is_ok()
        };
        assert!(!is_sure(BUSY, 1100, 1700));
        assert!(
            is_sure(BUSY, 1550, 1700) && is_sure(BUSY, 1100, 1200) && is_sure(QUIET, 1100, 1700)
        );
    }

    #[test]
    fn only_a_replayed_write_lowers_the_floors_date() {
        let floor_after = |writes: &[(u32, u32)]| {
            let mut recent = Recent::default();
            recent.date_floor(None, || Some(100));
            for &(written_s, now_s) in writes {
                recent.date_floor(Some(written_s), || Some(now_s));
            }
            recent.floor_s.map(|it| it - SKEW_S)
        };
        assert_eq!(floor_after(&[(50, 101)]), Some(50));
        assert_eq!(floor_after(&[(50, 50), (51, 120)]), Some(100));
        assert_eq!(floor_after(&[(110, 110), (50, 120)]), Some(100));
    }

    #[test]
    fn a_skipped_block_makes_older_watches_too_old() {
        let history = History::default();
        let first = block_after(
            &Header::genesis(),
            &[(BUSY, "a/1"), (QUIET, "a/2"), (BUSY, "b")],
        );
        history.apply(&first, || None);
        assert_eq!(versions(&history, BUSY, "a/", 0), Ok((vec![1], 3)));

        let skipped = block_after(first.header(), &[(BUSY, "a/3")]);
        history.apply(&block_after(skipped.header(), &[(BUSY, "a/4")]), || None);
        assert_eq!(versions(&history, BUSY, "a/", 3), Err(Code::TooOld));
        assert_eq!(versions(&history, BUSY, "a/", 4), Ok((vec![5], 5)));
    }

    #[test]
    fn a_history_that_the_state_has_left_behind_answers_no_watch() {
        let history = History::default();
        history.apply(&block_after(&Header::genesis(), &[(BUSY, "a")]), || None);
        assert_eq!(history.check_current((0, 1)), Ok(()));
        for copied_or_recovered in [(0, 2), (1, 0)] {
            assert_eq!(
                history.check_current(copied_or_recovered),
                Err(Refusal::CatchingUp)
            );
        }
    }

    #[test]
    fn a_busy_app_loses_only_its_own_past_and_pages_have_no_gaps() {
        let history = History::default();
        let mut block = block_after(&Header::genesis(), &[(QUIET, "a")]);
        history.apply(&block, || None);
        let name = "n".repeat(500);
        for _ in 0..40 {
            block = block_after(block.header(), &[(BUSY, &name[..]); 1000]);
            history.apply(&block, || Some(100));
        }
        assert_eq!(versions(&history, BUSY, "", 1), Err(Code::TooOld));
        assert_eq!(versions(&history, QUIET, "", 0), Ok((vec![1], 40_001)));
        let is_whole =
            [(BUSY, 99), (BUSY, 100), (QUIET, 99)].map(|it| has_all(&history, it.0, it.1));
        assert_eq!(is_whole, [false, true, true]);

        let (mut seen, mut after) = (Vec::new(), 39_000);
        while after < 40_001 {
            let (page, through) = versions(&history, BUSY, "", after).unwrap();
            seen.extend(page);
            after = through;
        }
        assert_eq!(seen, Vec::from_iter(39_001..=40_001));
    }
}
