//! What it takes to make one secret as it was at some time, judged from its history alone.

use kedge_client::{History, Kept};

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
    /// A delete has no time, and this one lies between the writes on either side of the time.
    PerhapsErased,
}

/// `None` if it is as it was at the end of second `time_s`.
pub fn step(history: &History, time_s: u32) -> Option<Step> {
    let (oldest, newest) = (history.revisions.first()?, history.revisions.last()?);
    let hide = is_live(newest).then_some(Step::Hide);
    match (history.revisions.iter()).rfind(|it| it.created_s <= time_s) {
        None if oldest.number == 1 => hide,
        None => Some(Step::Lost(Loss::NoLongerKept)),
        Some(then) if then.deleted_s.is_some_and(|at| at <= time_s) => hide,
        Some(then) if then.is_destroyed => Some(Step::Lost(Loss::Destroyed)),
        Some(then) if then == newest && is_live(newest) => None,
        Some(then) => Some(Step::Restore(then.number)),
    }
}

pub fn is_live(version: &Kept) -> bool {
    !version.is_destroyed && version.deleted_s.is_none()
}

/// Where a time lies among the versions.
#[derive(Debug, Clone, Copy)]
pub struct Bracket {
    /// The highest that is known to be no later.
    pub before: u64,
    /// The lowest that is known to be later.
    pub after: u64,
}

impl Bracket {
    pub const OPEN: Self = Self {
        before: 0,
        after: u64::MAX,
    };

    pub fn narrow(&mut self, history: &History, time_s: u32) {
        for it in &history.revisions {
            if it.created_s > time_s {
                self.after = self.after.min(it.version);
            // Hiding a version, or bringing it back, gives it a later one.
            } else if history.settings.is_none() {
                self.before = self.before.max(it.version);
            }
        }
    }

    /// What a delete at this version lost, given the history that the name has now.
    pub fn loss(self, version: u64, history: Option<&History>, time_s: u32) -> Option<Loss> {
        let oldest = history.and_then(|it| it.revisions.first());
        let is_erased = oldest.is_none_or(|it| it.version > version && it.created_s > time_s);
        is_erased.then_some(match version > self.after {
            true => Loss::Erased,
            false => Loss::PerhapsErased,
        })
    }
}

impl Loss {
    pub fn why(self) -> &'static str {
        match self {
            Self::NoLongerKept => "it has been overwritten more often than versions are kept",
            Self::Destroyed => "that version was destroyed",
            Self::Erased => "a delete has erased it since",
            Self::PerhapsErased => "a delete has erased it, before that time or since",
        }
    }
}
