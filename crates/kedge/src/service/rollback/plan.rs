//! What it takes to make one secret as it was at some time.
//!
//! Its history has the old values. Only the nodes' recent changes tell whether it was erased or
//! undeleted since, so they say what a read gave then.

use kedge_client::{History, Kept};
use kedge_core::{
    query::{End, Shown, Turn},
    revise::Past,
    stages::Note,
};

use crate::{report::timestamp, service::together::kinds};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Bring back the version with this number.
    Restore(u64),
    /// It did not exist then.
    Hide,
    /// AWS's delete had hidden every version then.
    Delete,
    /// Its value is right, but versions that were deleted then can be read.
    HideOlder,
    Lost(Loss),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Loss {
    NoLongerKept,
    Destroyed,
    Erased,
    Ended,
    Damaged,
    /// An import at this later time has brought the version that another store had.
    Imported(u32),
    /// These four may be as they were.
    PerhapsOtherKind,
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
    /// It had this earlier end. The present one stays only if the value does, which has then been renewed.
    WasShorter(u64),
    /// The one that it had is over.
    Ended,
    /// It has one, and nothing tells whether it had.
    Unknown,
}

/// One secret's changes after the time.
pub struct Since {
    first: Turn,
    first_version: u64,
    /// With its version.
    last: (u64, Turn),
    was_erased: bool,
    /// The first version at which an erasure or an expiry may have taken its versions.
    cut: Option<u64>,
    /// Before the first change, if the nodes know.
    past: Option<Past>,
    /// The versions of the changes that left what a read gives as it was.
    unseen: Vec<u64>,
    /// Whether a value has come where a read gave none.
    was_undeleted: bool,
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
    /// Whether its last change left it unseen, with a lifetime that ends by this time.
    fn has_ended_by(&self, time_s: u32) -> bool {
        let Turn { after, end, .. } = self.last.1;
        after == Shown::Nothing && matches!(end, End::At(end_s) if end_s <= time_s)
    }

    /// Whether this is still the history that the first change was made to.
    fn has_kept(&self, history: &History, latest_s: u32) -> bool {
        let ended = self.has_ended_by(latest_s).then_some(self.last.0 + 1);
        // † An expiry leaves the versions of a deleted secret of that name, and no gap in the numbers shows it.
        (self.cut.or(ended)).is_none_or(|cut| {
            (history.revisions.iter()).any(|it| (self.first_version..cut).contains(&it.version))
        })
    }

    /// Whether this version is known to have been the newest at the first change.
    fn followed(&self, then: &Kept) -> bool {
        (self.past.as_ref()).is_some_and(|it| it.newest == then.number)
    }

    /// Whether its first change was an import of a secret that its source had by this time.
    fn has_imported(&self, history: &History, time_s: u32) -> bool {
        let is_old = |it: &Kept| it.version >= self.first_version && it.created_s <= time_s;
        self.first.before.is_none() && history.revisions.iter().any(is_old)
    }

    /// Whether the secret has the value that it had, by their hashes.
    fn is_back(&self, history: &History) -> bool {
        let (version, Turn { after, .. }) = self.last;
        current(history).is_some_and(|it| (it.version..=history.version).contains(&version))
            && self.first.before.is_some_and(|it| it.is_same_value(after))
    }
}

impl Judge {
    /// Adds a change. `None` if it is not after the time. Then none before it is, whatever its date says.
    pub fn since(
        &self,
        earlier: Option<Since>,
        last: (u64, Turn),
        past: Option<Past>,
    ) -> Option<Since> {
        let (version, turn) = last;
        // But a new secret can be imported with its old dates, and those don't undo an erasure.
        let may_be_new = |it: &Since| {
            (it.was_erased || it.has_ended_by(self.latest_s)) && it.first.time_s <= self.latest_s
        };
        let is_backdated = turn.time_s <= self.time_s;
        if is_backdated && !earlier.as_ref().is_some_and(may_be_new) {
            return None;
        }
        let has_ended = earlier
            .as_ref()
            .is_some_and(|it| it.has_ended_by(turn.time_s));
        let mut since = earlier.unwrap_or(Since {
            first: turn,
            first_version: version,
            last,
            was_erased: false,
            cut: None,
            past,
            unseen: Vec::new(),
            was_undeleted: false,
        });
        // What an import brings then has old numbers and dates, but was not here.
        if (since.cut.is_some() || has_ended) && (turn.before.is_none() || is_backdated) {
            since.past = Some(Past::default());
        }
        since.last = last;
        since.was_erased |= turn.erases || is_backdated;
        since.cut = since
            .cut
            .or((has_ended || since.was_erased).then_some(version));
        match turn.before {
            Some(before) if before == turn.after => since.unseen.push(version),
            before => since.was_undeleted |= before == Some(Shown::Nothing),
        }
        Some(since)
    }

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
        let is_dropped = next.is_some_and(|it| it.number > then.map_or(0, |it| it.number) + 1)
            && !(since.filter(|_| self.sees_all).zip(then))
                .is_some_and(|(it, then)| it.followed(then));
        let then = then.filter(|_| !is_dropped);
        match self.sees_all {
            true => self.by_changes(history, then, is_dropped, since?),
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

    pub fn lifetime(&self, history: &History, since: Option<&Since>, now_ms: u64) -> Lifetime {
        let Some(since) = since.filter(|_| self.sees_all) else {
            return Lifetime::Stays;
        };
        match (since.first.end, history.expires_ms) {
            (End::Never | End::Unknown, None) => Lifetime::Stays,
            (End::Never, Some(_)) => Lifetime::Becomes(None),
            (End::Unknown, Some(_)) => Lifetime::Unknown,
            (End::At(end_s), present_ms) => match 1000 * u64::from(end_s) {
                end_ms if end_ms <= now_ms => Lifetime::Ended,
                end_ms if present_ms >= Some(end_ms + 1000) => Lifetime::WasShorter(end_ms),
                end_ms if present_ms >= Some(end_ms) => Lifetime::Stays,
                end_ms => Lifetime::Becomes(Some(end_ms)),
            },
        }
    }

    /// Which of the history's revisions were hidden at the time, as far as that is known.
    pub fn past(&self, history: &History, since: Option<&Since>) -> Past {
        let since = since.filter(|_| self.sees_all);
        let Some((since, mut past)) = since.and_then(|it| Some((it, it.past.clone()?))) else {
            return Past::default();
        };
        // After an erasure or an expiry, later revisions can have the same numbers.
        let old = (history.revisions.iter()).rfind(|it| it.created_s <= self.time_s);
        past.newest = past.newest.min(old.map_or(0, |it| it.number));
        past.hidden.retain(|it| *it <= past.newest);
        past.deletion
            .take_if(|_| since.cut.is_some() && old.is_none());
        past
    }

    /// Whether an older version can be read, of which nothing tells if it could at the time.
    pub fn may_have_opened(&self, history: &History, since: &Since, step: Option<Step>) -> bool {
        let mut old = (history.revisions.iter()).filter(|it| it.created_s <= self.time_s);
        let (Some(then), None) = (old.next_back(), &since.past) else {
            return false;
        };
        let is_put = |version: &u64| history.revisions.iter().any(|it| it.version == *version);
        let is_open = |it: &Kept| match step {
            Some(Step::Restore(_)) if !is_live(then) => !it.is_destroyed,
            _ => is_live(it),
        };
        let was_shown = since.first.before != Some(Shown::Nothing);
        let is_left = !was_shown && is_live(then) && current(history) != Some(then);
        (since.was_undeleted || !since.unseen.iter().all(is_put)) && (is_left || old.any(is_open))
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

    fn by_changes(
        &self,
        history: &History,
        then: Option<&Kept>,
        is_dropped: bool,
        since: &Since,
    ) -> Option<Step> {
        let has_kept = since.has_kept(history, self.latest_s);
        let then = then.filter(|it| has_kept && it.deleted_s.is_none_or(|at| at > self.time_s));
        match then {
            _ if since.first.before == Some(Shown::Nothing) => {
                hide_or_delete(history, &self.past(history, Some(since)))
            }
            // † Hiding it and bringing back what was never current here could each be what is meant.
            _ if has_kept && since.has_imported(history, self.time_s) => {
                Some(Step::Lost(Loss::Imported(since.first.time_s)))
            }
            // A value that can be read is compared byte for byte instead.
            _ if since.is_back(history) && !then.is_some_and(is_live) => {
                self.by_kind(history, then, has_kept)
            }
            Some(then) => restore(history, then),
            None if !has_kept => Some(Step::Lost(Loss::Erased)),
            None if is_dropped => Some(Step::Lost(Loss::NoLongerKept)),
            // An import does not tell what came before its newest version, but its history does.
            None if since.first.before.is_none() && !history.revisions.is_empty() => hide(history),
            None => Some(Step::Lost(Loss::Erased)),
        }
    }

    /// For a secret that has its old bytes again, from another write.
    fn by_kind(&self, history: &History, then: Option<&Kept>, has_kept: bool) -> Option<Step> {
        let kind = |it: &Kept| kinds::is_binary(&history.labels, it.number, it.created_s);
        match then.filter(|it| !it.is_destroyed) {
            Some(then) => (kind(then) != current(history).and_then(kind))
                .then_some(Step::Restore(then.number)),
            None if kinds::was_put_back(history, self.time_s) => None,
            None if has_kept && kinds::is_of_one_kind_since(history, self.time_s) => None,
            None => Some(Step::Lost(Loss::PerhapsOtherKind)),
        }
    }
}

/// For a secret that no read gave.
fn hide_or_delete(history: &History, past: &Past) -> Option<Step> {
    let note = Note::of(&history.labels).unwrap_or_default();
    let stands = note
        .deletion_at(history.revisions.last()?.version)
        .is_some();
    let is_new = |it: &Kept| is_live(it) && !past.shows(it.number);
    let is_open = shows_hidden(history, past) || (!stands && history.revisions.iter().any(is_new));
    match past.deletion.is_some() && is_open {
        true => Some(Step::Delete),
        false => hide(history),
    }
}

/// Whether a version can be read that was hidden in this past.
pub fn shows_hidden(history: &History, past: &Past) -> bool {
    (history.revisions.iter()).any(|it| is_live(it) && past.hides(it.number))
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
        !matches!(
            self,
            Self::PerhapsOtherKind | Self::PerhapsErased | Self::PerhapsHidden | Self::Misdated
        )
    }

    pub fn why(self) -> String {
        let why = match self {
            Self::Imported(time_s) => &format!(
                "it was imported only at {}, with its older dates; give that time or a later one, or delete it",
                timestamp(1000 * u64::from(time_s))
            ),
            Self::PerhapsOtherKind => {
                "it has its old bytes, but nothing tells whether they were text or a SecretBinary"
            }
            Self::NoLongerKept => "it has been overwritten more often than versions are kept",
            Self::Destroyed => "that version was destroyed",
            Self::Erased => "a delete or its lifetime has erased it since",
            Self::Ended => "the lifetime that it had then is over",
            Self::Damaged => "no disk has that version's value any more",
            Self::PerhapsErased => "a delete has erased it since, if it existed then",
            Self::PerhapsHidden => "nothing tells whether it was hidden then",
            Self::Misdated => {
                "it was written while cluster time was ahead, before that time or since"
            }
        };
        why.into()
    }
}

#[cfg(test)]
mod tests;
