//! What has happened to secrets since some time. No history tells of an erasure, or when a version was undeleted.

use serde::{Deserialize, Serialize};

use super::Period;
use crate::{
    error::{Code, Error},
    format::since_6,
    log::{Effect, Entry, Record, Revision, ValueRef},
    revise::{Copied, Former, Past},
};

/// How far a client's clock may be from cluster time.
pub const CLOCK_SLACK_S: u32 = 60;
/// How far a write's date can be ahead of cluster time.
const DATES_LEAD_S: u32 = 5;
/// A correction from further ahead casts doubt only on the changes that came before it.
const LONGEST_AHEAD_S: u32 = 7 * 86_400;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub name: String,
    pub version: u64,
    pub deleted: bool,
}

/// Changes in the order of their versions, from the first that is dated after the time asked for.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub changes: Vec<(Change, Turn)>,
    /// The next page's `after`.
    pub next: Option<u64>,
    /// By the version of each secret's first change here, if it is known. Before format 6 only a plain put tells it.
    #[serde(with = "since_6")]
    pub pasts: Vec<(u64, Past)>,
}

/// When a secret changed, and what a read gave on either side of that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub time_s: u32,
    /// `None` if the change does not tell, as the erasure of a shown secret does not, nor an import with old dates.
    pub before: Option<Shown>,
    pub after: Shown,
    /// Of the lifetime that it had before.
    pub end: End,
    pub erases: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Never,
    At(u32),
    /// Below format 4, before a put with a lifetime.
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shown {
    Nothing,
    /// With 32 bits of its keyed hash, or 0 if those are not known.
    Value(u32),
}

impl Period {
    /// Whether dates can tell what came after its time. `corrections` are the policy's.
    pub fn check_dates(&self, corrections: &[(u32, u32)], now_s: u32) -> Result<(), Error> {
        let doubt = |why: &str| Err(Error::new(Code::TooOld, why));
        if self.after_s > now_s.saturating_add(DATES_LEAD_S)
            || self.clock_s > now_s.saturating_add(CLOCK_SLACK_S)
        {
            return doubt("cluster time is behind this machine's clock, so dates may be too early");
        }
        // Nothing tells since when a corrected time had been wrong. After it, the wrong dates show by themselves
        // only while they are all in the future.
        let is_near = |late_s: u32| late_s <= self.clock_s.saturating_add(LONGEST_AHEAD_S);
        let casts_doubt = |&(early_s, late_s): &(u32, u32)| {
            self.after_s < early_s || (self.after_s < late_s && is_near(late_s))
        };
        match corrections.iter().any(casts_doubt) {
            true => doubt("cluster time was set since, or across that time, so dates may be wrong"),
            false => Ok(()),
        }
    }
}

impl Turn {
    /// For an entry that a watch reports. `written_s` is the date of its write.
    ///
    /// A write with several values has unreported effects first. `first_version` follows the last reported one, and
    /// `lead` is the last record that was stored since.
    pub fn of(
        entry: &Entry<'_>,
        former: Option<Former>,
        (first_version, lead): (u64, Option<&Record>),
        written_s: u32,
    ) -> Self {
        let hidden = former.filter(|it| !it.was_shown).map(|_| Shown::Nothing);
        let (newest, before, end) = match entry {
            Entry::Puts(record) => {
                let newest = record.puts.newest().expect("it has a revision");
                (
                    newest,
                    record.puts.previous_hash().map(Shown::hashed),
                    End::Never,
                )
            }
            Entry::Whole(Effect::Put { record, .. }) if !record.revisions.is_empty() => {
                let mut older = record.revisions.iter().rev();
                let newest = *older.next().expect("it has a revision");
                let end_s = record.expires_ms.map(seconds);
                let lead = lead.filter(|it| it.key == record.key);
                let led = lead.map(|it| it.current().map_or(Shown::Nothing, Shown::of));
                let is_put = newest.value.is_some_and(|it| it.version == record.version);
                let (time_s, before, after) = match (record.expired, newest.is_live()) {
                    (true, _) => (
                        end_s.unwrap_or(0),
                        hidden.unwrap_or(Shown::of(&newest)),
                        Shown::Nothing,
                    ),
                    (_, false) => {
                        let value = newest.value.map_or(Shown::Value(0), Shown::value);
                        let deleted_s = newest.deleted_s.filter(|it| *it != Copied::UNFINISHED);
                        (
                            deleted_s.unwrap_or(written_s),
                            led.unwrap_or(value),
                            Shown::Nothing,
                        )
                    }
                    _ if !is_put => (written_s, Shown::Nothing, Shown::of(&newest)),
                    _ => {
                        let untold = end_s.map_or(End::Never, |_| End::Unknown);
                        let end = former.map_or(untold, |it| known(it.expires_ms));
                        let beside = replaced(older.next(), &newest, first_version).map(Shown::of);
                        let put = Self::of_put(&newest, led.or(hidden).or(beside), end);
                        return put.minding_old_dates(record, first_version, written_s);
                    }
                };
                let before = Some(before);
                return Self {
                    time_s,
                    before,
                    after,
                    end: known(record.expires_ms),
                    erases: false,
                };
            }
            Entry::Whole(_) => {
                return Self {
                    time_s: written_s,
                    before: hidden,
                    after: Shown::Nothing,
                    end: End::Unknown,
                    erases: true,
                };
            }
        };
        let end = former.map_or(end, |it| known(it.expires_ms));
        Self::of_put(&newest, before, end)
    }

    /// For a record that no watch reports, if it has new revisions of which the newest can't be read.
    pub fn of_unseen(record: &Record, first_version: u64, written_s: u32) -> Option<Self> {
        let turn = Self {
            time_s: written_s,
            before: Some(Shown::Nothing),
            after: Shown::Nothing,
            end: End::Never,
            erases: false,
        };
        (record.current().is_none() && record.revisions.last()?.version >= first_version)
            .then(|| turn.minding_old_dates(record, first_version, written_s))
    }

    /// For a write that has left the newest revision as it was.
    pub fn of_other_versions(record: &Record, written_s: u32) -> Self {
        let shown = record.current().map_or(Shown::Nothing, Shown::of);
        Self {
            time_s: written_s,
            before: Some(shown),
            after: shown,
            end: known(record.expires_ms),
            erases: false,
        }
    }

    fn minding_old_dates(self, record: &Record, first_version: u64, written_s: u32) -> Self {
        let newest_first = record.revisions.iter().rev();
        let mut brought = newest_first.take_while(|it| it.version >= first_version);
        // † A new secret's import has its old dates, at which it was not here.
        match record.details.is_some() && brought.any(|it| it.created_s < written_s) {
            true => Self {
                time_s: written_s,
                before: None,
                ..self
            },
            false => self,
        }
    }

    fn of_put(new: &Revision, before: Option<Shown>, end: End) -> Self {
        Self {
            time_s: new.created_s,
            before: before.or((new.number == 1).then_some(Shown::Nothing)),
            after: Shown::of(new),
            end,
            erases: false,
        }
    }

    /// The expiry of a secret that is hidden or deleted already is no news to its watchers.
    pub fn is_news(&self) -> bool {
        self.erases || (self.before, self.after) != (Some(Shown::Nothing), Shown::Nothing)
    }

    /// With the hashes, a caller could test guesses at a value that is deleted.
    pub fn without_hashes(self) -> Self {
        let blank = |it| match it {
            Shown::Value(_) => Shown::Value(0),
            nothing => nothing,
        };
        Self {
            before: self.before.map(blank),
            after: blank(self.after),
            ..self
        }
    }
}

fn seconds(time_ms: u64) -> u32 {
    u32::try_from(time_ms / 1000).unwrap_or(u32::MAX)
}

fn known(end_ms: Option<u64>) -> End {
    end_ms.map(seconds).map_or(End::Never, End::At)
}

/// The revision that was the newest until `new` came, if that is the one beside it.
fn replaced<'a>(
    beside: Option<&'a Revision>,
    new: &Revision,
    first_version: u64,
) -> Option<&'a Revision> {
    // † A stage can keep an older revision in its place, and an import can bring one along.
    beside.filter(|it| it.number + 1 == new.number && it.version < first_version)
}

impl Shown {
    /// Whether both are known to be one value.
    pub fn is_same_value(self, other: Self) -> bool {
        matches!(self, Self::Value(1..)) && self == other
    }

    fn of(revision: &Revision) -> Self {
        revision.readable().map_or(Self::Nothing, Self::value)
    }

    fn value(value: ValueRef) -> Self {
        Self::hashed(*value.hash.first_chunk().expect("it is longer"))
    }

    fn hashed(hash: [u8; ValueRef::SHORT_HASH_BYTES]) -> Self {
        Self::Value(u32::from_le_bytes(hash))
    }
}

#[test]
fn dates_are_in_doubt_where_cluster_time_was_set_or_is_behind() {
    let is_sure = |after_s, corrections: &[_], now_s| {
        let period = Period {
            prefix: String::new(),
            after_s,
            after: None,
            needs_all: true,
            clock_s: 1000,
            with_pasts: false,
        };
        period.check_dates(corrections, now_s).is_ok()
    };
    let back_and_mended = [(50, 100), (80, 130)];
    let sure = [49, 70, 110, 130].map(|it| is_sure(it, &back_and_mended, 1000));
    assert_eq!(sure, [false, false, false, true]);
    let (far, near) = ([(800, 9_000_000)], [(800, 1100)]);
    assert!(is_sure(900, &far, 1000) && !is_sure(700, &far, 1000) && !is_sure(900, &near, 1000));
    assert!(is_sure(900, &[], 950) && !is_sure(990, &[], 950) && !is_sure(700, &[], 800));
}

#[test]
fn a_put_does_not_take_any_neighbour_for_what_it_replaced() {
    use crate::log::{Key, Record};
    let revision = |number, version, deleted_s| Revision {
        number,
        deleted_s,
        ..Revision::plain(ValueRef {
            version,
            len: 0,
            hash: [1; 16],
        })
    };
    let before = |number, version| {
        let record = Record {
            version: 30,
            revisions: [revision(number, version, Some(5)), revision(3, 30, None)].into(),
            ..Record::empty(Key::secret(Default::default(), "db"))
        };
        let value = Default::default();
        Turn::of(
            &Entry::Whole(&Effect::Put { record, value }),
            None,
            (29, None),
            9,
        )
        .before
    };
    assert_eq!(before(2, 20), Some(Shown::Nothing));
    assert_eq!([before(1, 10), before(2, 29)], [None, None]);
}

#[test]
fn a_write_of_several_values_goes_by_its_earlier_effects() {
    use crate::log::Key;
    let record = |version: u64, created_s| {
        let value = ValueRef {
            version,
            len: 0,
            hash: [version as u8; 16],
        };
        let mut record = Record::plain(Key::secret(Default::default(), "db"), value, None, None);
        (record.revisions[0].created_s, record.details) = (created_s, Some(Box::default()));
        record
    };
    let turn = |deleted_s, created_s| {
        let mut lead = record(7, 1);
        lead.revisions[0].deleted_s = deleted_s;
        let (record, value) = (record(30, created_s), Default::default());
        let effect = Effect::Put { record, value };
        let turn = Turn::of(&Entry::Whole(&effect), None, (29, Some(&lead)), 9);
        (turn.before, turn.time_s)
    };
    assert_eq!(turn(None, 9), (Some(Shown::Value(0x0707_0707)), 9));
    assert_eq!(turn(Some(6), 9), (Some(Shown::Nothing), 9));
    assert_eq!(turn(Some(Copied::UNFINISHED), 8), (None, 9));
}
