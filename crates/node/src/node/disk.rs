//! The states of a node's disk, from locked to checked, and every step between them.

use std::{mem, time::Duration};

use kedge_core::session::Stamp;

use crate::{
    knowledge::Known,
    opening::{EarlyBlocks, Opening},
    write::ledger::Ledger,
};

#[derive(Default)]
pub(super) enum Disk {
    /// It has not been read with the keys that this process has, if it has any.
    #[default]
    Locked,
    Opening(Opening, Glance),
    /// The store is open, but it may yet show that the registry was rolled back.
    Unchecked(Ledger, LogEnd, EarlyBlocks),
    /// A confirm that began after the store opened has found the registry not behind it. Only this state acknowledges.
    Checked(Ledger),
    /// A recovery has given up its keys. It is set aside at `empty_at`, unless another recovery wants it first.
    GivenUp {
        was: Box<Disk>,
        empty_at: Duration,
    },
}

/// A look at the log before the store opens, which may take seconds.
pub(super) struct Glance {
    key_count: usize,
    log_end: LogEnd,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum LogEnd {
    Unreadable,
    /// The registry must be at least this far.
    Read(Stamp),
    /// A confirm has found that it is.
    Confirmed,
}

impl Disk {
    pub fn ledger(&self) -> Option<&Ledger> {
        match self.contents() {
            Self::Unchecked(ledger, ..) | Self::Checked(ledger) => Some(ledger),
            _ => None,
        }
    }

    pub fn ledger_mut(&mut self) -> Option<&mut Ledger> {
        match self.contents_mut() {
            Self::Unchecked(ledger, ..) | Self::Checked(ledger) => Some(ledger),
            _ => None,
        }
    }

    pub fn checked_mut(&mut self) -> Option<&mut Ledger> {
        match self.contents_mut() {
            Self::Checked(ledger) => Some(ledger),
            _ => None,
        }
    }

    pub fn opening(&self) -> Option<&Opening> {
        match self.contents() {
            Self::Opening(opening, _) => Some(opening),
            _ => None,
        }
    }

    pub fn opening_mut(&mut self) -> Option<&mut Opening> {
        match self.contents_mut() {
            Self::Opening(opening, _) => Some(opening),
            _ => None,
        }
    }

    pub fn is_checked(&self) -> bool {
        matches!(self.contents(), Self::Checked(_))
    }

    pub fn is_given_up(&self) -> bool {
        matches!(self, Self::GivenUp { .. })
    }

    /// Whether the registry was found not behind the log, although the store may not be open yet.
    pub fn is_log_confirmed(&self) -> bool {
        self.log_end() == LogEnd::Confirmed
    }

    pub fn unconfirmed_log_end(&self) -> Option<Stamp> {
        match self.log_end() {
            LogEnd::Read(stamp) => Some(stamp),
            LogEnd::Unreadable | LogEnd::Confirmed => None,
        }
    }

    fn log_end(&self) -> LogEnd {
        match self {
            Self::Locked => LogEnd::Unreadable,
            Self::Opening(_, Glance { log_end, .. }) | Self::Unchecked(_, log_end, _) => *log_end,
            Self::Checked(_) => LogEnd::Confirmed,
            Self::GivenUp { was, .. } => was.log_end(),
        }
    }

    /// Its jobs still end while it is given up, and it can still be read.
    fn contents(&self) -> &Self {
        match self {
            Self::GivenUp { was, .. } => was,
            other => other,
        }
    }

    fn contents_mut(&mut self) -> &mut Self {
        match self {
            Self::GivenUp { was, .. } => was,
            other => other,
        }
    }
}

/// The steps.
impl Disk {
    /// Until the store is open, it reads the log's end again whenever there are more keys.
    pub fn unlock(&mut self, key_count: usize, read_log_end: impl FnOnce() -> Option<Stamp>) {
        let glance = || Glance {
            key_count,
            log_end: read_log_end().map_or(LogEnd::Unreadable, LogEnd::Read),
        };
        match self {
            Self::Locked => *self = Self::Opening(Opening::default(), glance()),
            Self::Opening(_, last) if last.key_count < key_count => *last = glance(),
            _ => {}
        }
    }

    pub fn on_opened(&mut self, ledger: Ledger) {
        let early = self.opening_mut().map(|it| mem::take(&mut it.early));
        *self.contents_mut() = Self::Unchecked(ledger, self.log_end(), early.unwrap_or_default());
    }

    /// The registry is not behind what this node knew when the confirm began.
    pub fn on_confirmed(&mut self, known: &Known) {
        let state = self.contents_mut();
        if let Self::Opening(_, Glance { log_end, .. }) | Self::Unchecked(_, log_end, _) = state
            && known.log_end.map(LogEnd::Read) == Some(*log_end)
        {
            *log_end = LogEnd::Confirmed;
        }
        *state = match mem::take(state) {
            Self::Unchecked(mut ledger, _, early) if known.store.is_some() => {
                (early.in_term(known.memory.term)).for_each(|block| ledger.add(block));
                ledger.repeat_ack();
                Self::Checked(ledger)
            }
            other => other,
        };
    }

    /// Only while no job runs, since a job's result is for the store that began it.
    pub fn close(&mut self) {
        *self.contents_mut() = Self::Locked;
    }

    /// It is not set aside before [`Self::on_company`].
    pub fn give_up(&mut self) {
        if !self.is_given_up() {
            let (was, empty_at) = (Box::new(mem::take(self)), Duration::MAX);
            *self = Self::GivenUp { was, empty_at };
        }
    }

    /// Another node runs in the recovery's era.
    pub fn on_company(&mut self, now: Duration) {
        if let Self::GivenUp {
            empty_at: at @ Duration::MAX,
            ..
        } = self
        {
            *at = now;
        }
    }

    /// Undoes [`Self::give_up`], for another recovery, or once the disk is empty.
    pub fn take_back(&mut self) {
        *self = mem::take(self.contents_mut());
    }
}
