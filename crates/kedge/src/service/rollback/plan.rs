//! What it takes to make one secret as it was at some time.
//!
//! Its history has the old values. Only the nodes' recent changes tell whether it was erased or
//! undeleted since, so they say what a read gave then.

use kedge_client::{History, Kept};
use kedge_core::query::{End, Shown, Turn};

/// A lifetime that is put back ends a few seconds later than it did.
const SAME_END_MS: u64 = 10_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Bring back the version with this number.
    Restore(u64),
    /// It did not exist then.
    Hide,
    Lost(Loss),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    NoLongerKept,
    Destroyed,
    Erased,
    /// These three may be as they were.
    PerhapsErased,
    PerhapsHidden,
    Misdated,
}

/// What becomes of the lifetime of a secret that a read gave at the time, and is to give again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    Stays,
    /// It is to end then, in Unix time, or never.
    Becomes(Option<u64>),
    /// It has one, and nothing tells whether it had.
    Unknown,
}

/// One secret's changes after the time.
#[derive(Clone, Copy)]
pub struct Since {
    first: Turn,
    first_version: u64,
    /// With its version.
    last: (u64, Turn),
    was_erased: bool,
}

#[derive(Clone, Copy)]
pub struct Judge {
    /// The secret is to be as it was at the end of this second.
    pub time_s: u32,
    /// A later date came from a cluster time that was ahead.
    pub latest_s: u32,
    /// Whether the nodes remember every change since the time.
    pub sees_all: bool,
}

impl Since {
    /// `None` if this change is not after the time. Then none before it is, whatever its date says.
    pub fn then(earlier: Option<Self>, last: (u64, Turn), time_s: u32) -> Option<Self> {
        (last.1.time_s > time_s).then(|| Self {
            first: earlier.map_or(last.1, |it| it.first),
            first_version: earlier.map_or(last.0, |it| it.first_version),
            last,
            was_erased: last.1.erases || earlier.is_some_and(|it| it.was_erased),
        })
    }

    /// Whether the secret has the value that it had, by their hashes.
    fn is_back(&self, history: &History) -> bool {
        let (version, Turn { after, .. }) = self.last;
        current(history).is_some_and(|it| it.version == version)
            && self.first.before.is_some_and(|it| it.is_same_value(after))
    }
}

impl Judge {
    /// `None` if it is as it was. The history is empty if there is none.
    pub fn step(&self, history: &History, since: Option<&Since>) -> Option<Step> {
        let then = (history.revisions.iter()).rposition(|it| it.created_s <= self.time_s);
        let next = history.revisions.get(then.map_or(0, |at| at + 1));
        let is_out_of_order = |next: &Kept| {
            let mut later = history
                .revisions
                .iter()
                .filter(|it| it.number > next.number);
            later.any(|it| it.created_s < next.created_s)
        };
        if next.is_some_and(|it| it.created_s > self.latest_s || is_out_of_order(it))
            || since.is_some_and(|it| it.first.time_s > self.latest_s)
        {
            return Some(Step::Lost(Loss::Misdated));
        }
        let then = then.map(|at| &history.revisions[at]);
        // † A version with one of AWS's stages outlasts later ones, so any number can be missing.
        let is_dropped = next.is_some_and(|it| it.number > then.map_or(0, |it| it.number) + 1);
        let then = then.filter(|_| !is_dropped);
        match self.sees_all {
            // A read may have given a later version, which has expired since.
            true => by_changes(
                history,
                then.filter(|it| it.deleted_s.is_none_or(|at| at > self.time_s)),
                is_dropped,
                since?,
            ),
            false => self.by_history(history, then, is_dropped, since),
        }
    }

    /// Whether the history dates a change after the time, and the nodes don't remember it as such.
    pub fn is_missed(&self, history: &History, since: Option<&Since>) -> bool {
        let is_later = |it: &&Kept| self.time_s < it.created_s && it.created_s <= self.latest_s;
        match since {
            None => has_changed_since(history, self.time_s),
            Some(since) => (history.revisions.iter().filter(is_later))
                .any(|it| !it.is_destroyed && it.version < since.first_version),
        }
    }

    /// An end that has moved later stays, as each rotation moves it.
    pub fn lifetime(&self, history: &History, since: Option<&Since>, now_ms: u64) -> Lifetime {
        let Some(since) = since.filter(|_| self.sees_all) else {
            return Lifetime::Stays;
        };
        match (since.first.end, history.expires_ms) {
            (End::Never | End::Unknown, None) => Lifetime::Stays,
            (End::Never, Some(_)) => Lifetime::Becomes(None),
            (End::Unknown, Some(_)) => Lifetime::Unknown,
            (End::At(end_s), present_ms) => match 1000 * u64::from(end_s) {
                end_ms if present_ms.is_some_and(|it| it + SAME_END_MS >= end_ms) => {
                    Lifetime::Stays
                }
                end_ms if end_ms > now_ms => Lifetime::Becomes(Some(end_ms)),
                end_ms => {
                    let left_ms = end_ms.saturating_sub(1000 * u64::from(self.time_s));
                    Lifetime::Becomes(Some(now_ms + left_ms))
                }
            },
        }
    }

    /// With some of the changes at most, it does what the history shows, unless they contradict that.
    fn by_history(
        &self,
        history: &History,
        then: Option<&Kept>,
        is_dropped: bool,
        since: Option<&Since>,
    ) -> Option<Step> {
        let Some(then) = then else {
            return match since {
                Some(since) if since.was_erased => Some(Step::Lost(Loss::PerhapsErased)),
                _ if is_dropped => Some(Step::Lost(Loss::NoLongerKept)),
                _ => hide(history),
            };
        };
        if then.deleted_s.is_some_and(|at| at <= self.time_s) {
            return hide(history);
        }
        // It was hidden at a time that nothing records: before an undelete, or by the agent of 0.1.0.
        let was_hidden = |Since { first, .. }: &Since| {
            first.before == Some(Shown::Nothing)
                && then.deleted_s.is_none_or(|at| at >= first.time_s)
        };
        if since.is_some_and(was_hidden) || (then.created_s == 0 && then.deleted_s.is_some()) {
            return Some(Step::Lost(Loss::PerhapsHidden));
        }
        restore(history, then)
    }
}

fn by_changes(
    history: &History,
    then: Option<&Kept>,
    is_dropped: bool,
    since: &Since,
) -> Option<Step> {
    match then {
        _ if since.first.before == Some(Shown::Nothing) => hide(history),
        // A value that can be read is compared byte for byte instead.
        _ if since.is_back(history) && !then.is_some_and(is_live) => None,
        _ if since.was_erased || history.revisions.is_empty() => Some(Step::Lost(Loss::Erased)),
        Some(then) => restore(history, then),
        None if is_dropped => Some(Step::Lost(Loss::NoLongerKept)),
        // It has expired, and was made again.
        None => Some(Step::Lost(Loss::Erased)),
    }
}

fn hide(history: &History) -> Option<Step> {
    current(history).map(|_| Step::Hide)
}

fn restore(history: &History, then: &Kept) -> Option<Step> {
    match then.is_destroyed {
        true => Some(Step::Lost(Loss::Destroyed)),
        false => (current(history) != Some(then)).then_some(Step::Restore(then.number)),
    }
}

pub fn current(history: &History) -> Option<&Kept> {
    history.revisions.last().filter(|it| is_live(it))
}

fn has_changed_since(history: &History, time_s: u32) -> bool {
    (history.revisions.last()).is_some_and(|it| {
        it.created_s > time_s || (!it.is_destroyed && it.deleted_s > Some(time_s))
    })
}

fn is_live(version: &Kept) -> bool {
    !version.is_destroyed && version.deleted_s.is_none()
}

impl Loss {
    pub fn is_certain(self) -> bool {
        matches!(self, Self::NoLongerKept | Self::Destroyed | Self::Erased)
    }

    pub fn why(self) -> &'static str {
        match self {
            Self::NoLongerKept => "it has been overwritten more often than versions are kept",
            Self::Destroyed => "that version was destroyed",
            Self::Erased => "a delete or its lifetime has erased it since",
            Self::PerhapsErased => "a delete has erased it since, if it existed then",
            Self::PerhapsHidden => "nothing tells whether it was hidden then",
            Self::Misdated => {
                "it was written while cluster time was ahead, before that time or since"
            }
        }
    }
}

#[test]
fn it_does_not_guess_at_a_version_whose_date_is_wrong_or_missing() {
    let step = |dates: &[(u32, Option<u32>)]| {
        let kept = |(number, &(created_s, deleted_s))| Kept {
            number,
            created_s,
            deleted_s,
            ..Kept::default()
        };
        let history = History {
            revisions: (1..).zip(dates).map(kept).collect(),
            ..History::default()
        };
        let judge = Judge {
            time_s: 50,
            latest_s: 100,
            sees_all: false,
        };
        judge.step(&history, None)
    };
    let (misdated, hidden) = (Step::Lost(Loss::Misdated), Step::Lost(Loss::PerhapsHidden));
    assert_eq!(step(&[(10, None), (900, None)]), Some(misdated));
    assert_eq!(step(&[(10, None), (90, None), (60, None)]), Some(misdated));
    assert_eq!(
        step(&[(900, None), (40, None), (60, None)]),
        Some(Step::Restore(2))
    );
    assert_eq!(step(&[(0, Some(60))]), Some(hidden));
}

#[test]
fn a_version_that_is_dated_after_the_time_must_be_among_the_changes() {
    let kept = |(version, created_s)| Kept {
        version,
        number: version,
        created_s,
        ..Kept::default()
    };
    let history = History {
        revisions: [(1, 10), (2, 60), (3, 70)].map(kept).into(),
        ..History::default()
    };
    let turn = Turn {
        time_s: 70,
        before: None,
        after: Shown::Value(0),
        end: End::Never,
        erases: false,
    };
    let judge = Judge {
        time_s: 50,
        latest_s: 100,
        sees_all: true,
    };
    let is_missed =
        |first| judge.is_missed(&history, Since::then(None, (first, turn), 50).as_ref());
    assert_eq!([2, 3].map(is_missed), [false, true]);
}

#[test]
fn a_version_is_not_restored_if_a_dropped_one_may_have_replaced_it_by_then() {
    let step = |numbers: [u64; 2]| {
        let kept = |(number, created_s)| Kept {
            number,
            created_s,
            ..Kept::default()
        };
        let history = History {
            revisions: std::iter::zip(numbers, [10, 60]).map(kept).collect(),
            ..History::default()
        };
        let judge = Judge {
            time_s: 50,
            latest_s: 100,
            sees_all: false,
        };
        judge.step(&history, None)
    };
    assert_eq!(step([1, 2]), Some(Step::Restore(1)));
    assert_eq!(step([1, 3]), Some(Step::Lost(Loss::NoLongerKept)));
}
